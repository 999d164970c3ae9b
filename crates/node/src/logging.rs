//! Logs. A thread of its own writes them, so that a full pipe never holds up the loop.

use std::{io, sync::Mutex};

use decant_core::api::operator::Notice;
use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{Layer, filter::Targets, fmt, prelude::*};

use crate::config::{Log, LogFormat, LogLevel};

/// Lines beyond these are dropped.
const QUEUED_LINES: usize = 8192;
/// At `debug` and below these libraries print what they carry, credentials included.
const TALKATIVE: [&str; 8] =
    ["h2", "hyper", "hyper_util", "mio", "rustls", "tonic", "tower", "tungstenite"];

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Writes out the last lines when it is dropped, which matters most after a panic.
pub(crate) struct Logs;

impl Drop for Logs {
    fn drop(&mut self) {
        finish();
    }
}

/// Does nothing if the game has set up its own logs.
pub(crate) fn start(config: &Log) -> Logs {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    let quiet = TALKATIVE.map(|library| (library, level.min(Level::WARN)));
    let filter = Targets::new().with_default(level).with_targets(quiet);
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(QUEUED_LINES)
        .thread_name("logs")
        .finish(io::stderr());
    let lines = fmt::layer().with_writer(writer).with_target(false).with_ansi(false);
    let lines = match config.format {
        LogFormat::Text => lines.boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    let subscriber = tracing_subscriber::registry().with(lines).with(filter);
    if let (Ok(()), Ok(mut writer)) =
        (tracing::subscriber::set_global_default(subscriber), WRITER.lock())
    {
        *writer = Some(guard);
    }
    Logs
}

/// Writes out the last lines, before the process ends or is replaced.
pub(crate) fn finish() {
    if let Ok(mut writer) = WRITER.lock() {
        writer.take();
    }
}

pub(crate) fn log(notice: &Notice) {
    match notice {
        Notice::Move { id, range, peer, step } => tracing::info!(
            "move" = %id, step, %peer, first = %range.first, last = %range.last, "a move goes on"
        ),
        Notice::Info(text) => tracing::info!("{text}"),
        Notice::Warning(text) => tracing::warn!("{text}"),
        Notice::Pause(_) | Notice::Commit(_) | Notice::Refused(_) => {}
    }
}
