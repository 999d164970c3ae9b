//! One segment of a log: a writer that may not know that it is dead, three replicas that restart
//! with good, old or empty disks, and a coordinator that seals their replicas. Each replica may
//! free the batches that a checkpoint covers, without the directory.

use stateright::{Model, Property};

use crate::Recovers;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Sealing {
    /// How many batches the writer appends.
    pub batches: u8,
    /// Whether it takes checkpoints, so that replicas free batches.
    pub trims: bool,
    /// The rule that is broken, if any.
    pub flaw: Option<Flaw>,
}

/// A rule of the design, or its assumption, broken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A replica acknowledges what it has not synced.
    NoSync,
    /// A sealed replica takes more batches.
    AppendAfterSeal,
    /// A replica answers with what it has synced, and goes on to acknowledge what it had written.
    AnswerBeforeSync,
    /// Any two answers are enough, even from replicas that restarted.
    TrustRestarted,
    /// A replica that has restarted itself is trusted without a look at its disk.
    TrustOwnRestart,
    /// Two disks lose what they had synced.
    TwoBadDisks,
    /// A replica that has freed batches forgets the checkpoint when it restarts.
    FreeWithoutRecord,
    /// The writer tells of a checkpoint that the object store doesn't have yet.
    FreeBeforeUpload,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replica {
    written: u8,
    synced: u8,
    /// What the writer has heard from it.
    acknowledged: u8,
    /// The newest acknowledgement on its way, which outlives a restart.
    sent: u8,
    restarted: bool,
    /// Whether it has ever restarted without knowing how far its disk had got.
    is_doubted: bool,
    sealed: bool,
    /// How many batches the last checkpoint that it knows of covers, and how many it has freed.
    told: u8,
    freed: u8,
    answer: Option<Answer>,
}

/// What the coordinator heard from a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Answer {
    length: u8,
    checkpoint: u8,
    is_trusted: bool,
}

/// The replicas, of which the first is the writer, and the coordinator.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    appended: u8,
    committed: u8,
    /// How many batches the newest checkpoint in the object store covers.
    uploaded: u8,
    bad_disks: u8,
    recovered: Option<u8>,
}

/// One step, of the replica with this number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The writer makes a batch.
    Append,
    /// The replica writes the next batch.
    Write(usize),
    /// The replica syncs, and acknowledges.
    Sync(usize),
    /// The writer hears the replica's acknowledgement.
    Hear(usize),
    /// The object store takes a checkpoint of all that is committed.
    Upload,
    /// The replica hears of the last checkpoint.
    Tell(usize),
    /// The replica frees what that covers.
    Free(usize),
    /// The replica restarts, and finds this many batches on its disk.
    Restart(usize, u8),
    /// The replica restarts itself, and finds this many batches. It knows how many it had synced.
    RestartItself(usize, u8),
    /// The replica is sealed, and answers the coordinator.
    Seal(usize),
    /// The coordinator reads the longest replica, from this replica.
    Read(usize),
}

impl State {
    /// Once it has stopped, it never runs again.
    fn writer_runs(&self) -> bool {
        !self.replicas[0].restarted && !self.replicas[0].sealed
    }

    /// Whether neither what was committed nor what was recovered can change any more.
    fn is_over(&self) -> bool {
        self.recovered.is_some() && !self.writer_runs()
    }

    /// Clears what no later step reads. States that differ only in that have the same futures, and there
    /// would be too many to check each.
    fn forget_the_past(&mut self) {
        let writer_runs = self.writer_runs();
        for replica in &mut self.replicas {
            // One that has restarted takes nothing more anyway.
            replica.sealed &= !replica.restarted;
            if !writer_runs {
                (replica.acknowledged, replica.sent) = (0, 0);
            }
        }
        if self.is_over() {
            let replicas = [Replica { restarted: true, ..Replica::default() }; 3];
            *self = Self { replicas, appended: 0, uploaded: 0, bad_disks: 0, ..*self };
        }
    }
}

impl Sealing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn apply(&self, state: &mut State, step: Step) -> Option<()> {
        let writer_runs = state.writer_runs();
        match step {
            Step::Append if writer_runs && state.appended < self.batches => state.appended += 1,
            Step::Append => return None,
            Step::Write(number) => {
                let replica = &mut state.replicas[number];
                let open =
                    !replica.restarted && (!replica.sealed || self.has(Flaw::AppendAfterSeal));
                (open && replica.written < state.appended).then(|| replica.written += 1)?;
                if self.has(Flaw::NoSync) {
                    replica.sent = replica.written;
                }
            }
            Step::Sync(number) => {
                let replica =
                    Some(&mut state.replicas[number]).filter(|replica| !replica.restarted)?;
                (replica.synced, replica.sent) = (replica.written, replica.written);
            }
            Step::Hear(number) => {
                writer_runs.then_some(())?;
                state.replicas[number].acknowledged = state.replicas[number].sent;
                let mut heard = state.replicas.map(|replica| replica.acknowledged);
                heard.sort_unstable();
                state.committed = heard[1];
            }
            Step::Upload => {
                state.uploaded = (self.trims && writer_runs).then_some(state.committed)?
            }
            Step::Tell(number) => {
                let replica = &mut state.replicas[number];
                let early = self.has(Flaw::FreeBeforeUpload);
                let checkpoint = if early { state.committed } else { state.uploaded };
                replica.told = (!replica.restarted && !replica.sealed).then_some(checkpoint)?;
            }
            Step::Free(number) => {
                let replica = &mut state.replicas[number];
                replica.freed = Some(replica.told).filter(|told| *told <= replica.synced)?;
            }
            Step::Restart(number, found) | Step::RestartItself(number, found) => {
                let replica = &mut state.replicas[number];
                let is_whole = found >= replica.synced || self.has(Flaw::TrustOwnRestart);
                replica.is_doubted |= matches!(step, Step::Restart(..)) || !is_whole;
                state.bad_disks += u8::from(found < replica.synced);
                (state.bad_disks <= 1 + u8::from(self.has(Flaw::TwoBadDisks))).then_some(())?;
                (replica.written, replica.synced) = (found, found);
                // A disk that ends before what it had freed is from an earlier time.
                replica.freed = if found < replica.freed { 0 } else { replica.freed };
                replica.told = if self.has(Flaw::FreeWithoutRecord) { 0 } else { replica.freed };
                (replica.restarted, replica.sealed) = (true, false);
            }
            Step::Seal(number) => {
                let replica = &mut state.replicas[number];
                (replica.synced == replica.written || self.has(Flaw::AnswerBeforeSync))
                    .then_some(())?;
                let is_trusted = !replica.is_doubted || self.has(Flaw::TrustRestarted);
                let answer =
                    Answer { length: replica.synced, checkpoint: replica.told, is_trusted };
                (replica.sealed, replica.answer) = (true, Some(answer));
            }
            Step::Read(number) => {
                let answers: Vec<_> = state.replicas.iter().filter_map(|k| k.answer).collect();
                let trusted = answers.iter().filter(|answer| answer.is_trusted);
                (trusted.count() >= 2 || answers.len() == 3).then_some(())?;
                let longest = answers.iter().map(|answer| answer.length).max()?;
                let start = answers.iter().map(|answer| answer.checkpoint).max()?;
                let replica = &state.replicas[number];
                (replica.written >= longest && replica.freed <= start).then_some(())?;
                let recovered = if start <= state.uploaded { longest.max(start) } else { 0 };
                state.recovered.get_or_insert(recovered);
            }
        }
        Some(())
    }
}

impl Model for Sealing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_over() {
            return;
        }
        steps.extend([Step::Append, Step::Upload]);
        for (number, replica) in state.replicas.iter().enumerate() {
            let own = [
                Step::Write,
                Step::Sync,
                Step::Hear,
                Step::Tell,
                Step::Free,
                Step::Seal,
                Step::Read,
            ];
            steps.extend(own.map(|step| step(number)));
            steps.extend((0..=replica.written).map(|found| Step::Restart(number, found)));
            // The model would be too large if each of them could.
            let found = (0..=replica.written).filter(|_| number == 1);
            steps.extend(found.map(|found| Step::RestartItself(number, found)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, step)?;
        next.forget_the_past();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("nothing acknowledged is lost", |_, state: &State| {
            state.recovered.is_none_or(|recovered| recovered >= state.committed)
        })]
    }
}

impl Recovers for Sealing {
    fn is_repair(step: &Step) -> bool {
        matches!(step, Step::Sync(_) | Step::Seal(_) | Step::Read(_))
    }

    fn is_healthy(&self, state: &State) -> bool {
        state.recovered.is_some()
    }
}
