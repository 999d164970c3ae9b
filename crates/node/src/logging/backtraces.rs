//! Logs one backtrace for each place at which the game's code panics.

use std::{
    collections::BTreeSet,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use backtrace::{Backtrace, BacktraceFrame, BacktraceSymbol};

use crate::tuning::observing::BACKTRACE_FRAMES;

static PLACES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
/// Whether a backtrace is being captured or resolved. Their library has one lock for both, and a turn that
/// slept on that lock would count as hung.
static IS_TRACING: AtomicBool = AtomicBool::new(false);

/// The right to capture and resolve a backtrace.
struct Tracing;

impl Tracing {
    /// Returns nothing for a place that has had its backtrace, or while another place has the right.
    fn begin(at: &str) -> Option<Self> {
        let mut places = PLACES.lock().unwrap_or_else(PoisonError::into_inner);
        if places.contains(at) || IS_TRACING.swap(true, SeqCst) {
            return None;
        }
        places.insert(at.into());
        Some(Self)
    }
}

impl Drop for Tracing {
    fn drop(&mut self) {
        IS_TRACING.store(false, SeqCst);
    }
}

/// Must be called from the panic's hook. Finding the frames' names takes long, so another thread does.
pub(crate) fn log_first_backtrace(at: &str) {
    let Some(right) = Tracing::begin(at) else { return };
    let (at, frames) = (at.to_owned(), Backtrace::new_unresolved());
    let log = move || {
        let backtrace = frames_of_the_game(frames.into());
        backtrace::clear_symbol_cache();
        drop(right);
        tracing::warn!(at, backtrace, "the first panic at this place");
    };
    // The panic has its own line, so a node that can start no thread only lacks the backtrace.
    drop(thread::Builder::new().name("backtrace".into()).spawn(log));
}

/// The frames between the panic's own and the protocol's, on one line. It resolves no further ones, since the
/// outermost are the C library's, whose symbols can take 30 MB.
fn frames_of_the_game(frames: Vec<BacktraceFrame>) -> String {
    let names = frames.into_iter().flat_map(|mut frame| {
        frame.resolve();
        Vec::from_iter(frame.symbols().iter().map(describe))
    });
    let names = names
        .skip_while(|it| !it.contains("__rust_end_short_backtrace"))
        .skip(1)
        .skip_while(|it| it.contains("rust_begin_unwind") || it.starts_with("core::panicking"))
        .take_while(|it| !it.starts_with("decant_core::"));
    Vec::from_iter(names.take(BACKTRACE_FRAMES)).join(" <- ")
}

fn describe(symbol: &BacktraceSymbol) -> String {
    let name = symbol.name().map_or_else(|| "<unknown>".into(), |it| format!("{it:#}"));
    match symbol.filename().zip(symbol.lineno()) {
        Some((file, line)) => format!("{name} ({}:{line})", file.display()),
        None => name,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_that_panics_during_anothers_backtrace_gets_its_own_at_its_next_panic() {
        let first = Tracing::begin("room.rs:1").unwrap();
        assert!(Tracing::begin("room.rs:2").is_none());
        drop(first);
        assert!(Tracing::begin("room.rs:1").is_none());
        assert!(Tracing::begin("room.rs:2").is_some());
    }
}
