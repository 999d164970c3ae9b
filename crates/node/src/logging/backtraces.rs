//! Logs one backtrace for each place at which the game's code panics.

use std::{
    backtrace::Backtrace,
    collections::BTreeSet,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use crate::tuning::observing::BACKTRACE_FRAMES;

static PLACES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
/// Whether a backtrace is being captured or resolved. The standard library has one lock for both, and a turn that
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
    let (at, frames) = (at.to_owned(), Backtrace::force_capture());
    let log = move || {
        let backtrace = frames_of_the_game(&frames.to_string());
        drop(right);
        tracing::warn!(at, backtrace, "the first panic at this place");
    };
    // The panic has its own line, so a node that can start no thread only lacks the backtrace.
    drop(thread::Builder::new().name("backtrace".into()).spawn(log));
}

/// The frames between the panic's own and the protocol's, on one line.
fn frames_of_the_game(backtrace: &str) -> String {
    let mut frames = Vec::<String>::new();
    for line in backtrace.lines().map(str::trim) {
        match (line.strip_prefix("at "), frames.last_mut()) {
            (Some(place), Some(frame)) => *frame += &format!(" ({place})"),
            _ => frames.push(line.split_once(": ").map_or(line, |(_, name)| name).into()),
        }
    }
    let hook = frames.iter().position(|it| it.contains("__rust_end_short_backtrace"));
    let frames = frames.into_iter().skip(hook.map_or(0, |at| at + 1));
    let frames = frames
        .skip_while(|it| it.contains("rust_begin_unwind") || it.starts_with("core::panicking"))
        .take_while(|it| !it.starts_with("decant_core::"));
    Vec::from_iter(frames.take(BACKTRACE_FRAMES)).join(" <- ")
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
