//! What a player makes of deliveries that a real-time actor may take back.

use decant_wire::{Channel, Code, Failure};

use super::GENTLE_WAIT;
use crate::check::{Heard, Verdict, ensure};
use crate::world::World;

/// Whether a plain client's channel was closed because its actor went back to its last save.
pub(super) fn tells_of_a_rewind(why: &Failure) -> bool {
    why.code == Code::Expired && why.reason.contains("its last save")
}

impl World {
    /// Holds the actor to its answers to the messages up to this one.
    pub(super) fn settle_answers(&mut self, number: usize, channel: Channel, upto: u64) -> Verdict {
        let Some(open) = self.players.all[number].channels.get_mut(&channel) else { return Ok(()) };
        let settled: Vec<_> = open.unsettled.extract_if(.., |(to, _)| *to <= upto).collect();
        settled.into_iter().try_for_each(|(_, turn)| self.history().see(turn))
    }

    /// A rewind excuses the wait for an acknowledgement only while deliveries keep coming before it.
    pub(super) fn check_pause_in_deliveries(&mut self, number: usize, channel: Channel) -> Verdict {
        let (now, queued_until) = (self.now(), self.queued_until(number, channel));
        let open = self.players.all[number].channels.get_mut(&channel).expect("it is open");
        let last = std::mem::replace(&mut open.delivered_at, now);
        let Some(&(sent_at, was_awake)) = open.waiting.front() else { return Ok(()) };
        let pause = now - sent_at.max(queued_until).max(last);
        let is_in_time = pause < GENTLE_WAIT || !self.plan.is_prompt(was_awake);
        ensure!(is_in_time, Undisturbed, "p{number} heard nothing on {channel:?} for {pause} us");
        Ok(())
    }

    /// Whatever begins a new wait has the one before it judged first. Otherwise it would excuse an earlier standstill.
    pub(super) fn check_wait_so_far(&self, number: usize, channel: Channel) -> Verdict {
        let Some(open) = self.players.all[number].channels.get(&channel) else { return Ok(()) };
        let Some(&(sent_at, was_awake)) = open.waiting.front() else { return Ok(()) };
        let since = sent_at.max(self.queued_until(number, channel)).max(open.unblocked_at);
        let waited = self.now() - since;
        let is_in_time = waited < GENTLE_WAIT || !self.plan.is_prompt(was_awake);
        ensure!(is_in_time, Undisturbed, "p{number} waited {waited} us on {channel:?}");
        Ok(())
    }

    /// The actor has gone back to a save that has the channel's messages up to `ran`.
    pub(super) fn on_rewind(&mut self, number: usize, channel: Channel, ran: u64) -> Verdict {
        let index = self.players.all[number].channels[&channel].log;
        let log = &self.players.logs[index];
        self.history().excuses.check_one_more(log)?;
        let ack = log.acknowledged;
        ensure!(ack <= ran, Rewinds, "{log} went back to {ran}, after an ack of {ack}");
        self.totals.count("rewinds that clients heard of", 1);
        self.settle_answers(number, channel, ran)?;
        let now = self.now();
        let open = self.players.all[number].channels.get_mut(&channel).expect("it is open");
        open.unblocked_at = now;
        self.totals.count("answers taken back", open.unsettled.drain(..).count() as u64);
        let log = &mut self.players.logs[index];
        let ran = log.base + ran;
        log.failed.retain(|it| *it <= ran);
        log.heard.push(Heard::Rewound { ran });
        Ok(())
    }
}
