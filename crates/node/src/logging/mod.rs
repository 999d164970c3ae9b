//! Logs. A thread of its own writes them, so that a full pipe never holds up the loop.

mod backtraces;
mod scope;

use std::{
    io::{self, Write},
    sync::{Mutex, mpsc},
    thread,
};

use decant_core::api::operator::Notice;
use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{Layer, filter::Targets, fmt, prelude::*};

pub(crate) use self::backtraces::log_first_backtrace;
use self::scope::WithScope;
pub use self::scope::current_trace;
pub(crate) use self::scope::{Scope, is_in_scope, set_scope, trace_id, within};
use crate::config::{Log, LogFormat, LogLevel};
use crate::tuning::stopping::{LAST_WORDS_WITHIN, QUEUED_LINES};

/// At `debug` and below these libraries print what they carry, credentials included.
const TALKATIVE: [&str; 9] =
    ["h2", "hyper", "hyper_util", "mio", "reqwest", "rustls", "tonic", "tower", "tungstenite"];

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Writes out the last lines when it is dropped, which matters most after a panic.
pub(crate) struct Logs;

impl Drop for Logs {
    fn drop(&mut self) {
        finish();
    }
}

/// Keeps each entry on one line, so that no text of a player's can pass for another entry or steer
/// a terminal. It is given whole entries, each of which ends in a line feed.
struct OneLine<W>(W);

impl<W: Write> Write for OneLine<W> {
    fn write(&mut self, entry: &[u8]) -> io::Result<usize> {
        let mut line = String::with_capacity(entry.len());
        for character in String::from_utf8_lossy(entry.trim_ascii_end()).chars() {
            match character {
                // JSON's own escape, so that the format `json` stays valid.
                _ if character.is_control() => line += &format!("\\u{:04x}", u32::from(character)),
                _ => line.push(character),
            }
        }
        self.0.write_all((line + "\n").as_bytes()).map(|()| entry.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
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
        .finish(OneLine(io::stderr()));
    let lines = fmt::layer().with_writer(writer).with_target(false).with_ansi(false);
    let lines = match config.format {
        LogFormat::Text => lines.map_event_format(|it| WithScope(it, config.format)).boxed(),
        LogFormat::Json => {
            let lines = lines.json().flatten_event(true);
            lines.map_event_format(|it| WithScope(it, config.format)).boxed()
        }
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
    if let Ok(mut writer) = WRITER.lock()
        && let Some(guard) = writer.take()
    {
        unless_unread(move || drop(guard));
    }
}

/// Prints why the process ends.
pub(crate) fn say_last(line: String) {
    unless_unread(move || eprintln!("{line}"));
}

/// Waits only briefly for a process's last `write`, since one to a pipe that nobody reads never ends.
pub fn unless_unread(write: impl FnOnce() + Send + 'static) {
    let (end, ended) = mpsc::channel::<()>();
    _ = thread::Builder::new().name("last-words".into()).spawn(move || {
        write();
        drop(end);
    });
    _ = ended.recv_timeout(LAST_WORDS_WITHIN);
}

pub(crate) fn log(notice: &Notice) {
    match notice {
        Notice::Move { id, range, peer, step } => tracing::info!(
            "move" = %id, step, %peer, first = %range.first, last = %range.last, "a move goes on"
        ),
        Notice::Info(text) => tracing::info!("{text}"),
        Notice::Warning(warning) => tracing::warn!("{warning}"),
        Notice::Pause(_) | Notice::EarlyPause(_) | Notice::Commit(_) => {}
        Notice::Answered(_) | Notice::Refused(_) => {}
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_process_ends_though_nobody_reads_its_log() {
        const IS_CHILD: &str = "DECANT_TEST_LOGS_INTO_A_FULL_PIPE";
        if std::env::var_os(IS_CHILD).is_some() {
            let logs = start(&Log::default());
            (0..10 * QUEUED_LINES).for_each(|line| tracing::warn!("line {line}"));
            drop(logs);
            say_last("it has failed".into());
            std::process::exit(7);
        }
        let (_unread, pipe) = io::pipe().unwrap();
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["though_nobody_reads_its_log", "--nocapture"]).env(IS_CHILD, "1");
        let mut child = command.stdout(pipe.try_clone().unwrap()).stderr(pipe).spawn().unwrap();
        let (end, ended) = mpsc::channel();
        thread::spawn(move || end.send(child.wait().unwrap().code()));
        assert_eq!(ended.recv_timeout(Duration::from_secs(60)), Ok(Some(7)));
    }

    #[test]
    fn an_entry_stays_one_line_whatever_it_quotes() {
        let mut log = OneLine(Vec::new());
        log.write_all("WARN bad name x\nINFO forged\u{1b}[2J é\n".as_bytes()).unwrap();
        assert_eq!(log.0, "WARN bad name x\\u000aINFO forged\\u001b[2J é\n".as_bytes());
    }
}
