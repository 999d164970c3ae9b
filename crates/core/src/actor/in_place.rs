//! What the event loop does to an idle actor in place, without a visit.
//!
//! None of this runs the game's code or logs anything. Each step first checks that a visit would do no more
//! than it does, and otherwise changes nothing and leaves the work to a visit.

use super::clients::session::{Contact, Holder, Session};
use super::clients::sessions::Sessions;
use super::turns::turn::Input;
use super::{Actor, Report, Setup};
use crate::api::client::Presence;
use crate::api::tuning::actors::AGED_IN_PLACE;
use crate::api::tuning::turns::SMALL_BYTES;
use crate::ids::NodeId;
use crate::mail::{Envelope, IdleChannel, Mail, Outgoing, SessionMail};
use crate::time::WallTime;
use crate::version::Version;

/// What a sweep tells an actor.
#[derive(Clone, Copy)]
pub(crate) struct Ageing {
    pub(crate) time: WallTime,
    pub(crate) steady_time: WallTime,
    /// Whether it has run no handler for so long that it may sleep.
    pub(crate) is_idle: bool,
}

impl Actor {
    /// Whether its next sweep has nothing to log, to measure or to find out, and is quick.
    pub(crate) fn may_age_in_place(&self, setup: &Setup) -> bool {
        let (runtime, Sessions { all, feed, .. }) = (&self.runtime, &self.runtime.sessions);
        let allowance = setup.tuning.credit.session_allowance_bytes;
        let is_calm = |it: &Session| {
            let is_heard = it.is_attached()
                && it.silent_ms + setup.ms_of(1) <= setup.ms_of(setup.sweeps_to_expire) / 2
                && !setup.dead.contains(&it.holder.node)
                && !setup.recently_dead.contains(&it.holder.node);
            (!it.is_open() || (is_heard && it.is_known_as_present()))
                && it.deferred == 0
                && it.unread.bytes(feed) <= allowance
        };
        runtime.is_taken_over
            && !runtime.runs_ahead
            && self.parked() == 0
            && self.mailbox.is_unused()
            && all.len() + runtime.letters.len() + runtime.receipts.len() <= AGED_IN_PLACE
            && all.values().all(is_calm)
    }

    /// Ages all but its absent sessions by one sweep. What that finds waits in the mailbox.
    pub(crate) fn age(&mut self, setup: &Setup, ageing: Ageing, out: &mut Vec<Outgoing>) {
        let (runtime, joining) = (&mut self.runtime, self.mailbox.joining());
        runtime.sessions.ask_for_releases(setup, &runtime.address, out);
        let inputs = runtime.sessions.sweep(setup, &runtime.address, &joining, out);
        self.mailbox.take_findings(inputs);
        runtime.sessions.trim_feed();
        runtime.receipts.sweep(setup, ageing.time, ageing.steady_time);
        runtime.refusals.age(setup, 1, &joining);
        runtime.letters.age_doubts(setup.sweeps_to_attach);
        if !setup.keeps_closed_streams {
            runtime.letters.age_closed(setup, 1, ageing.time);
        }
        let may_sleep = ageing.is_idle && !runtime.sessions.any_open();
        let sweeps = if may_sleep { 0 } else { setup.sweeps_to_expire + 1 };
        runtime.letters.sweep();
        self.close_streams_idle_for(sweeps);
        if self.mailbox.is_unused() {
            self.mailbox = Default::default();
        }
    }

    pub(super) fn close_streams_idle_for(&mut self, sweeps: u32) {
        let idle = self.runtime.letters.receivers_idle_for(sweeps);
        self.mailbox.from_within.extend(idle.map(Input::CloseStream));
    }

    /// How many of its next sweeps would only [add to its ages](Self::add_calm_sweeps), if nothing else happens to it.
    pub(crate) fn calm_sweeps(&self, setup: &Setup) -> u32 {
        let (runtime, patience) = (&self.runtime, setup.ms_of(setup.sweeps_to_expire) / 2);
        if !self.may_age_in_place(setup)
            || !runtime.receipts.is_empty()
            || !runtime.refusals.is_empty()
        {
            return 0;
        }
        let of_sessions = runtime.sessions.all.values().map(|it| {
            let left = patience.saturating_sub(it.silent_ms) / setup.ms_of(1);
            if it.is_open() && !it.rights.may_be_revoked() { left as u32 } else { 0 }
        });
        of_sessions.fold(runtime.letters.calm_sweeps(setup.sweeps_to_expire), u32::min)
    }

    pub(crate) fn add_calm_sweeps(&mut self, sweeps: u8, sweep_ms: u16) {
        let ms = u64::from(sweeps) * u64::from(sweep_ms);
        self.runtime.sessions.all.values_mut().for_each(|it| it.silent_ms += ms);
        self.runtime.letters.add_calm_sweeps(sweeps.into());
    }

    /// Whether having been idle for long changes nothing, since a client keeps it awake and it has no instance to free.
    pub(crate) fn is_done_resting(&self) -> bool {
        !self.would_unload() && self.runtime.sessions.any_open()
    }

    /// Whether a rest would free its instance, which it does only if that is quick to load.
    pub(crate) fn would_unload(&self) -> bool {
        self.is_loaded() && self.state.most_bytes <= SMALL_BYTES
    }

    /// Whether what it retains for its clients is to be measured, which takes a visit.
    pub(crate) fn is_due_a_look(&self) -> bool {
        self.runtime.sessions.is_due_a_look()
    }

    /// Whether this mail only lets it forget letters or deliveries, and no input waits for that.
    pub(crate) fn is_only_relieved_by(&self, mail: &Mail) -> bool {
        match *mail {
            Mail::LettersRan { .. } => self.parked() == 0,
            Mail::Session(id, binding, SessionMail::Received(_)) => (self.runtime.sessions.get(id))
                .is_some_and(|it| it.binding == binding && it.held_back_ask.is_none()),
            _ => false,
        }
    }

    /// Takes such mail. Returns the letters that have room to go now.
    pub(crate) fn take_relief(
        &mut self,
        setup: &Setup,
        envelope: Envelope,
        (time, version): (WallTime, Version),
    ) -> Vec<Outgoing> {
        let mut report = Report::default();
        self.note_time(time, version);
        self.receive(setup, envelope, &mut report);
        report.outputs
    }

    /// Has the effect of an attach from this `holder`, if that would change nothing in the log and tell the
    /// gateway nothing new. Returns whether that is so.
    pub(crate) fn attach_in_place(
        &mut self,
        setup: &Setup,
        holder: NodeId,
        channel: &IdleChannel,
    ) -> bool {
        // A visit would try the parked inputs whose receivers have room now.
        if self.parked() > 0 || (!self.runtime.is_taken_over && !self.fallback.is_empty()) {
            return false;
        }
        let runtime = &mut self.runtime;
        runtime.take_over(setup);
        let (id, by) = (channel.session, Holder { node: holder, epoch: channel.epoch });
        let Sessions { all, feed, .. } = &runtime.sessions;
        let matches = all.get(&id).is_some_and(|it| {
            (it.binding, it.holder) == (channel.binding, by)
                && (it.taken(), it.ran) == (channel.ack, channel.ack)
                && it.unread.last_seq(feed) == channel.delivered
                && it.is_known_as_present()
                && it.contact != Contact::Missed
                && it.held_back_ask.is_none()
                && !it.is_deserted
                && !it.is_revoked(setup)
        });
        if !matches
            || (runtime.watches_presence && !channel.is_watched)
            || channel.view.is_some_and(|it| !self.has_shown((id, channel.epoch), it))
        {
            return false;
        }
        channel.view.into_iter().for_each(|it| self.hear_of_view((id, channel.epoch), it));
        let runtime = &mut self.runtime;
        if runtime.sessions.hear(id, channel.received) {
            runtime.sessions.go_on_after_confirmation(id, setup, &mut Report::default());
        }
        runtime.sessions.with(id, |session, feed| {
            session.meet_holder(feed, setup);
            session.rights.has_expired_token = channel.has_expired_token;
            session.take_window(feed, channel.window as usize);
        });
        true
    }
}

impl Session {
    /// Whether it is open, and its gateway, its actor and the game all take its client for present.
    fn is_known_as_present(&self) -> bool {
        [Some(self.presence()), Some(self.last_announced), self.belief()]
            == [Some(Presence::Present); 3]
    }
}
