//! Notices a call of the game's code that never returns.
//!
//! A thread can't be stopped, so it is abandoned: the protocol is told, restores the actor from its
//! image, and puts the handler in quarantine. Only an abort, or too many abandoned threads, restart
//! the process.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use decant_core::{
    api::{
        aborts::Abort,
        directory::{Outcome, TxnId},
        tuning::operator::BAR_LASTS,
        work::{Caller, DROP, Hung, LOAD, SAVE, is_effect_task},
    },
    driver::Event,
};
use decant_directory::Directory;
use decant_wire::Address;
use tokio::{sync::mpsc, time::sleep};

use super::{
    Gluttons, Roster, aborts,
    gluttons::Cause,
    rationing::Handler,
    thread::{Call, Notes, Owner, Permits},
    thread_state::Thread,
};
use crate::inbox::{Inbox, Input};
use crate::tuning::startup::LOOK_GAP;
use crate::tuning::workers::{
    GAP_WHILE_GROWING, LARGE_STATE_BYTES, LONGEST_GAP, LOOKS_PER_LIMIT, MOST_ABANDONED,
    SIEGE_HASTE, WAITS_FOR_STRAY,
};

/// The watchdog's transactions. The protocol counts its own from zero.
pub(crate) const TXN: TxnId = TxnId(u64::MAX);

/// An abandoned thread that spins gets only what no other wants.
const LOWEST_PRIORITY: i32 = 19;

/// What the admin API says once the node is about to restart.
#[derive(Clone, Default)]
pub(crate) struct Report(Arc<Mutex<Option<String>>>);

impl Report {
    pub(crate) fn get(&self) -> Option<String> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

pub(crate) struct Watchdog {
    pub(crate) roster: Roster,
    pub(crate) limit: Duration,
    pub(crate) report: Report,
    pub(crate) inbox: Inbox,
    pub(crate) directory: Directory,
    pub(crate) outcomes: mpsc::UnboundedReceiver<Outcome>,
    pub(crate) gluttons: Gluttons,
}

/// A call since the watchdog first saw it.
#[derive(Default)]
struct Suspect {
    call: u64,
    /// The thread's CPU time at the last look.
    cpu: Option<Duration>,
    watched: Duration,
    /// How much of that it slept or ran. The rest it waited for a core.
    own: Duration,
    /// The CPU time that other long calls of its handler had meanwhile.
    of_rivals: Duration,
}

impl Suspect {
    /// Returns the CPU time that it has used since the last look, unless this is the first.
    fn observe(&mut self, thread: Thread, call: u64, passed: Duration) -> Option<Duration> {
        if self.call != call {
            *self = Self { call, ..Self::default() };
            return None;
        }
        let state = thread.state()?;
        let used = state.cpu.saturating_sub(self.cpu.replace(state.cpu).unwrap_or(state.cpu));
        self.watched += passed;
        self.own += used + if state.waiting { passed } else { Duration::ZERO };
        Some(used)
    }

    /// On a busy machine a thread may mostly wait for a core, which is no fault of the game's. But
    /// calls that spin take the cores from each other, so that is no excuse for one that is `doubted`.
    fn has_hung(&self, limit: Duration, is_doubted: bool) -> bool {
        let is_crowded_out = self.own >= limit / 20 && self.own + self.of_rivals >= limit / 2;
        self.watched >= limit && (self.own >= limit / 2 || (is_doubted && is_crowded_out))
    }
}

/// Of the calls that don't end, the youngest is the likeliest to wait for the thread that has aborted.
async fn blame_for_a_stray(threads: &[Arc<Notes>], suspects: &HashMap<Thread, Suspect>) {
    let under_way = |notes: &Notes| {
        let call = notes.call();
        (call.actor.is_some() && !call.is_abandoned).then_some(call.number)
    };
    let calls: Vec<_> = threads.iter().filter_map(|it| Some((it, under_way(it)?))).collect();
    sleep(WAITS_FOR_STRAY).await;
    let waiting = calls.into_iter().filter(|(notes, number)| under_way(notes) == Some(*number));
    let age = |(notes, number): &(&Arc<Notes>, u64)| {
        suspects.get(&notes.thread).filter(|it| it.call == *number).map(|it| it.watched)
    };
    waiting.min_by_key(age).into_iter().for_each(|(notes, _)| aborts::blame(notes.thread));
}

impl Watchdog {
    /// Returns only if the node must restart, with the reason.
    pub(crate) async fn run(mut self) -> String {
        let mut suspects = HashMap::<Thread, Suspect>::new();
        let (mut has_sought, mut longest_gap) = (false, LONGEST_GAP);
        self.handle_last_run().await;
        loop {
            let before = Instant::now();
            let haste =
                if self.roster.rationing(|it| it.has_siege(before)) { SIEGE_HASTE } else { 1 };
            let gap = (self.limit / haste / LOOKS_PER_LIMIT).min(longest_gap);
            sleep(gap).await;
            // A process that was stopped must not condemn whichever actor happened to be running.
            let passed = before.elapsed().min(gap * 2);
            let mut threads = self.roster.lock().clone();
            if aborts::has_a_stray_aborted() && !std::mem::replace(&mut has_sought, true) {
                blame_for_a_stray(&threads, &suspects).await;
            }
            if let Some(notes) = threads.iter().find(|notes| aborts::was_caught_on(notes.thread)) {
                return self.handle_abort(notes).await;
            }
            let abandoned = threads.extract_if(.., |notes| notes.call().is_abandoned).count();
            if abandoned > MOST_ABANDONED {
                return format!("over {MOST_ABANDONED} turns never ended, and each holds a thread");
            }
            self.roster.rationing(|rationing| {
                rationing.abandoned = abandoned;
                rationing.forget_old_bars(before);
            });
            self.roster.hung_effects().retain(|_, (_, until)| until.is_none_or(|it| before < it));
            suspects.retain(|thread, _| threads.iter().any(|notes| notes.thread == *thread));
            self.look_at(&threads, &mut suspects, passed);
            let grows_fast = self.gluttons.look_at(threads.iter().map(|it| &**it));
            longest_gap = if grows_fast { GAP_WHILE_GROWING } else { LONGEST_GAP };
        }
    }

    /// None of the game's code runs meanwhile, since the node can't join without the directory either.
    async fn handle_last_run(&mut self) {
        if let Some((actor, abort, cause)) = self.gluttons.of_last_run() {
            let task = &abort.task;
            tracing::error!(
                "the last run was killed while {task:?} of {actor} took much memory, so that goes \
                 into quarantine; fix it, and then run `decant quarantine lift {}`",
                decant_core::api::quoting::for_a_shell(&actor)
            );
            while self.directory.cluster().is_none() {
                sleep(LOOK_GAP).await;
            }
            self.record(&actor, &abort, cause).await;
        }
        self.gluttons.forget();
    }

    fn look_at(
        &self,
        threads: &[Arc<Notes>],
        suspects: &mut HashMap<Thread, Suspect>,
        passed: Duration,
    ) {
        let (mut long_calls, mut by_handler) = (Vec::new(), HashMap::<Handler, Duration>::new());
        for notes in threads {
            let call = notes.call().clone();
            let Some(handler) = call.handler() else { continue };
            let suspect = suspects.entry(notes.thread).or_default();
            let Some(used) = suspect.observe(notes.thread, call.number, passed) else { continue };
            *by_handler.entry(handler.clone()).or_default() += used;
            long_calls.push((notes, call, handler, used));
        }
        for (notes, call, handler, used) in long_calls {
            let suspect = suspects.entry(notes.thread).or_default();
            suspect.of_rivals += by_handler[&handler] - used;
            let usual = limit_for(self.limit, &call.task, call.state_bytes);
            let (limit, is_doubted) = self.roster.rationing(|it| match call.caller() {
                // Few of players' calls are overdue at once, so honest ones can't crowd each other out.
                Caller::Player(_) => (it.limit_for(&handler, usual, Instant::now()), true),
                Caller::Originator(..) => {
                    (it.limit_for(&handler, usual, Instant::now()), it.has_hung(&handler))
                }
                _ => (usual, it.has_hung(&handler)),
            });
            if suspect.has_hung(limit, is_doubted) {
                self.abandon(notes, call, handler, suspect.watched);
            }
        }
    }

    fn abandon(&self, notes: &Arc<Notes>, call: Call, handler: Handler, took: Duration) {
        let hung = self.roster.rationing(|rationing| {
            let mut now = notes.call();
            let (id, actor) = (now.job, now.actor.clone().filter(|_| now.number == call.number)?);
            now.is_abandoned = true;
            rationing.overdue.retain(|other| !Arc::ptr_eq(other, notes));
            let bars_player = rationing.note_hang(handler.clone(), call.caller(), Instant::now());
            if let Some(Permits { of_owner, of_name }) = notes.swap_permits(None) {
                // The protocol can't hold back the effects that it has started already.
                if bars_player || call.player().is_none() {
                    let key = (Owner::of(&actor, call.player()), call.task.clone());
                    let until = bars_player.then(|| Instant::now() + BAR_LASTS);
                    self.roster.hung_effects().insert(key, (of_owner, until));
                }
                // Another effect of that name gets this one's place, until too many have hung.
                if rationing.is_stopped(&handler, call.caller()) {
                    of_name.forget();
                }
            }
            let (task, player) = (call.culprit().into(), call.player().map(Into::into));
            let sender = call.caller().sender().cloned();
            Some(Hung { id, actor, task, life: call.life, player, sender, bars_player })
        });
        if let Some(hung) = hung {
            if let Some(observer) = notes.observer.get().filter(|_| call.task != DROP) {
                observer.count_abandoned(&hung.actor, &call.task, took);
            }
            notes.thread.lower_priority(LOWEST_PRIORITY);
            notes.thread.confine();
            self.inbox.post(Input::Event(Event::Hung(hung)));
        }
    }

    /// The thread may have stopped inside the allocator, so the process can't go on.
    async fn handle_abort(&mut self, notes: &Notes) -> String {
        let mut call = notes.call().clone();
        if call.actor.is_none() {
            call = self.roster.last_effect().clone();
        }
        let (task, Some(actor)) = (call.culprit(), &call.actor) else {
            return "the game's code has aborted".into();
        };
        let text = format!(
            "a turn of {actor} for the message {task:?} has aborted; this node restarts once the \
             directory has that message in quarantine"
        );
        tracing::error!(%actor, "{text}");
        *self.report.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(text);
        self.record(actor, &call.abort(), Cause::TheCall).await;
        format!(
            "{task:?} is in quarantine for {actor}; fix the handler, and then run `decant quarantine lift {}`",
            decant_core::api::quoting::for_a_shell(actor)
        )
    }

    async fn record(&mut self, actor: &Address, abort: &Abort, cause: Cause) {
        let write = match cause {
            Cause::TheCall => Abort::write,
            Cause::Unknown => Abort::write_in_doubt,
        };
        let mut found = Vec::new();
        while let Some(txn) = write(abort, actor, &found) {
            self.directory.submit(TXN, txn);
            match self.outcomes.recv().await {
                Some(Outcome::Unknown) => {}
                Some(Outcome::Lost(entries)) => found = entries,
                Some(Outcome::Won) | None => break,
            }
        }
    }
}

/// A large state takes long to save, and an effect may block for a while. A load must not fail where the
/// save passed. The load of a hashed map of tagged enums takes over three times as long.
fn limit_for(turn: Duration, task: &str, state_bytes: usize) -> Duration {
    match task {
        LOAD if state_bytes > LARGE_STATE_BYTES => turn * 36,
        LOAD | SAVE | DROP => turn * 6,
        _ if is_effect_task(task) => turn * 6,
        _ => turn,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has had 2 s of a core by then, as an honest turn may need.
    #[test]
    #[should_panic(expected = "it still runs")]
    fn known_issue_a_turn_that_spins_on_a_fifth_of_a_core_is_abandoned_in_twice_its_time() {
        let limit = Duration::from_secs(5);
        let suspect = Suspect { watched: limit * 2, own: limit * 2 / 5, ..Suspect::default() };
        assert!(suspect.has_hung(limit, true), "it still runs");
    }

    #[test]
    fn a_large_state_that_was_saved_just_in_time_has_time_to_be_loaded() {
        let limit = |task, bytes| limit_for(Duration::from_secs(5), task, bytes);
        assert!(limit(LOAD, 300 << 20) > limit(SAVE, 300 << 20) * 4);
        assert_eq!(limit(LOAD, 1000), limit(SAVE, 1000));
    }
}
