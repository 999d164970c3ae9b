//! The control loop's side of a node's [partitions](crate::Partition): what it tells them, and what it knows of them.
//!
//! All that it knows may be a little old, since both ways are queues. What must be true of all partitions at one
//! moment is asked as a [question](questions).

mod alternatives;
mod leavers;
mod probes;
mod questions;
mod sessions;
mod sockets;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use self::questions::Sequel;
use self::{leavers::Leavers, questions::Questions, sessions::Sessions, sockets::Picks};
use crate::api::tuning::gateway::{ALTERNATIVES_LAG_PER_DOOR, ALTERNATIVES_LAST};
use crate::api::tuning::mail::ITEMS_PER_CHUNK;
use crate::cluster::routes::Change;
use crate::context::{self, Context};
use crate::driver::Action;
use crate::gateway::{Gateway, Pools};
use crate::ids::{ConnectionId, NodeId, Range, SessionId};
use crate::partition::{IsRealTime, Partition};
use crate::peer::Round;
use crate::peer::partition::{Instruction, Instructions, Outlook, Report, Reports, Tally, Tick};
use crate::pool::Pool;
use crate::time::Instant;

#[derive(Default)]
pub(crate) struct Partitions {
    all: Vec<Remote>,
    /// As they were last told.
    outlook: Option<Outlook>,
    alternatives_found: Instant,
    alternatives_last: Duration,
    pools: Pools,
    sessions: Sessions,
    picks: Picks,
    questions: Questions,
    leavers: Leavers,
    /// A neighbour that has the directory, which is asked about the dead while this node hasn't.
    pub(crate) informant: Option<NodeId>,
}

/// One partition.
#[derive(Default)]
struct Remote {
    outbox: Instructions,
    tally: Tally,
    /// The memory of the news that it has yet to handle, and whether that was too much when it last grew.
    undelivered: Pool,
    was_behind: bool,
    /// The channels whose news was dropped for that.
    missed: BTreeSet<SessionId>,
}

/// The subjects whose connections a drain has closed, and why.
pub(crate) type Cut = (Vec<String>, &'static str);

impl Partitions {
    pub(crate) fn add(&mut self, cx: &mut Context, is_real_time: IsRealTime) -> Partition {
        let number = self.all.len();
        assert!(self.outlook.is_none(), "a partition must hear all from the node's first pass on");
        assert!(number < ConnectionId::PARTITIONS, "an id can't name partition {number}");
        let (config, me, seed) = (cx.config.clone(), cx.me.clone(), cx.random.u64(..));
        let cx = context::partition::Context::new(config, me, seed, cx.now);
        self.all.push(Remote::default());
        let gateway = Gateway::new(number, self.pools.clone());
        Partition::new(number, cx, (gateway, self.all[number].undelivered.clone()), is_real_time)
    }

    /// A peer may name a partition that this node lacks.
    fn tell(&mut self, partition: usize, instruction: Instruction) {
        if let Some(it) = self.all.get_mut(partition) {
            it.outbox.list.push(instruction);
        }
    }

    pub(crate) fn tell_all(&mut self, instruction: Instruction) {
        self.all.iter_mut().for_each(|it| it.outbox.list.push(instruction.clone()));
    }

    /// Hands the driver all instructions so far.
    pub(crate) fn flush(&mut self, cx: &mut Context) {
        for number in 0..self.all.len() {
            self.settle_news(cx, number);
            let it = &mut self.all[number];
            if !it.outbox.list.is_empty() {
                // The next pass likely has as many, unless these are a burst.
                let list = Vec::with_capacity(it.outbox.list.len().min(ITEMS_PER_CHUNK));
                let next = Instructions { list, ..Instructions::default() };
                cx.act(Action::Instruct(number, std::mem::replace(&mut it.outbox, next)));
            }
        }
    }

    pub(crate) fn reroute(&mut self, cx: &Context, range: Range, change: Change) {
        self.tell_all(Instruction::Reroute(range, change, cx.routes.within(range).collect()));
    }

    pub(crate) fn take_digested(&mut self, round: Round, others: Vec<usize>) {
        let partition = round.0 as usize % ConnectionId::PARTITIONS;
        self.tell(partition, Instruction::Digested(round, others));
    }

    /// Tells them this subject's ban as the view has it, and has them enforce it.
    pub(crate) fn follow_ban(&mut self, cx: &Context, subject: &str) {
        let ban = cx.view.ban(subject).filter(|it| it.handlers.is_empty());
        self.tell_all(Instruction::Ban(subject.into(), ban.map(Box::new)));
    }

    /// Tells them what has changed of the node since the last pass.
    pub(crate) fn follow_node(&mut self, cx: &Context, takes_clients: bool) {
        let outlook = Outlook {
            takes_clients,
            is_leaving: cx.is_cordoned() && cx.view.active().next().is_some(),
            retry_after: cx.overload.retry_after(cx.now.instant),
            has_the_time: cx.clock.is_set(),
            reaches_directory: cx.view.reachable,
            address_key: cx.view.address_key(),
            version: cx.view.version(),
            longest_session_timeout: cx.longest_session_timeout(),
        };
        if self.outlook.as_ref() != Some(&outlook) {
            self.outlook = Some(outlook);
            self.tell_outlook(cx);
            self.tell_alternatives(cx);
        }
    }

    fn tell_outlook(&mut self, cx: &Context) {
        if let Some(outlook) = self.outlook.clone() {
            self.tell_all(Instruction::Outlook(Box::new((outlook, cx.clock.clone()))));
        }
    }

    /// Has it look for the alternatives again, since members or doors have changed. A look passes all doors, and in a
    /// large cluster's drain they change all the time.
    pub(crate) fn outdate_alternatives(&mut self, cx: &Context) {
        let lag = ALTERNATIVES_LAG_PER_DOOR * cx.config.doors.doors.len() as u32;
        self.alternatives_last = lag.min(ALTERNATIVES_LAST);
    }

    fn tell_alternatives(&mut self, cx: &Context) {
        (self.alternatives_found, self.alternatives_last) = (cx.now.instant, ALTERNATIVES_LAST);
        self.tell_all(Instruction::Alternatives(Arc::new(alternatives::find(cx))));
    }

    pub(crate) fn tick(&mut self, cx: &Context, counts_stragglers: bool) {
        self.tell_outlook(cx);
        // A drain keeps learning which nodes are full.
        if cx.is_cordoned() {
            self.outdate_alternatives(cx);
        }
        if cx.is_past(self.alternatives_found + self.alternatives_last) {
            self.tell_alternatives(cx);
        }
        let look = cx.ticks_of_look();
        self.tell_all(Instruction::Tick(Box::new(Tick {
            skips_senders: look.is_none(),
            skipped: look.map_or(0, |ticks| ticks - 1),
            notes_waits: cx.waits.ticks_of_call().is_some(),
            stretch: cx.stretch_of_resends(),
            other_partitions: self.all.len() as u32 - 1,
            lost: cx.paths.lost(cx.now.instant),
            counts_stragglers,
        })));
    }

    /// Sends a partition's mail, and takes in its reports.
    pub(crate) fn hear(&mut self, cx: &mut Context, batch: Reports) -> Vec<Cut> {
        let (Reports { partition, mut mail, reports }, mut cuts) = (batch, Vec::new());
        mail.empty_into(|chunk| chunk.for_each(|(to, traffic)| cx.send(to, traffic)));
        for report in reports {
            match report {
                Report::Tally(tally) => self.all[partition].tally = tally,
                Report::Claimed(session) => _ = self.sessions.insert(session, partition as u8),
                Report::Unclaimed(session) => _ = self.sessions.remove(&session),
                Report::Picked(id, weight) => _ = self.picks.weights.insert(id, weight),
                Report::Exported(id, exported) => _ = self.picks.exported.insert(id, exported),
                Report::Silence(actor, silence) => cx.look_into(actor, silence),
                Report::HasRoom(id) => self.tell(id.partition(), Instruction::HasRoom),
                Report::RealTime => cx.note_real_time(),
                Report::Answer(number, answer) => self.questions.take_answer(cx, number, answer),
                Report::Probe(session, spare, name) => self.probe(cx, (session, spare), &name),
                Report::Leavers { leavers, are_all } => {
                    self.take_leavers(cx, partition, leavers, are_all)
                }
                Report::Settled(id) => self.leavers.settle(id),
                Report::Cut(subjects, why) => cuts.push((subjects, why)),
            }
        }
        cuts
    }

    pub(crate) fn connection_count(&self) -> u64 {
        self.sum(|it| it.connections)
    }

    pub(crate) fn sum(&self, figure: fn(&Tally) -> u64) -> u64 {
        self.all.iter().map(|it| figure(&it.tally)).sum()
    }

    /// Whether one of them has yet to say that it refuses clients.
    pub(crate) fn may_take_clients(&self) -> bool {
        self.all.iter().any(|it| it.tally.takes_clients)
    }

    /// What the node's status says of the clients that were [ahead of their actors](crate::gateway::ahead).
    pub(crate) fn warning(&self) -> Option<String> {
        let count = self.sum(|it| it.subjects_ahead as u64);
        (count > 0).then(|| {
            format!(
                "the clients of {count} subject(s) have resumed with turns that their actors lack; \
                 unless they lie, disks have gone back and lost acknowledged turns"
            )
        })
    }
}
