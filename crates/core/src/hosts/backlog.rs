//! The bound on the mail that waits for a lent host's thread.
//!
//! The loop takes mail in far faster than a thread that gets no core, and the pools of mail count only what a host has
//! taken. So the loop turns messages and letters away for a host that is far behind, and calls their senders back.

use super::partition::Input;
use crate::api::tuning::hosts::UNTAKEN_MAIL_BYTES;
use crate::callbacks;
use crate::context::Context;
use crate::mail::Envelope;
use crate::mail::turned_away::{Callback, TurnedAway};

#[derive(Default)]
pub(super) struct Backlog {
    /// The memory of all the mail that the host was ever given, and of what it is known to have taken.
    pub(super) given: u64,
    taken: u64,
    turned_away: TurnedAway,
}

fn most_bytes(cx: &Context) -> u64 {
    cx.config.pool_bytes(UNTAKEN_MAIL_BYTES) as u64
}

/// A host says how much it has taken once that has grown by this much, even if it has nothing else to say.
pub(super) fn bytes_to_report(cx: &Context) -> u64 {
    most_bytes(cx) / 4
}

impl Backlog {
    /// Whether a lent host gets this mail.
    pub(super) fn admits(&mut self, cx: &Context, envelope: &Envelope) -> bool {
        if self.room(cx) == 0
            && envelope.numbered().is_some()
            && let Some(call) = Callback::of(cx.view.address_key(), envelope)
        {
            self.turned_away
                .add(call, TurnedAway::places(&cx.config, cx.config.tuning.hosts.count));
            return false;
        }
        self.given += (size_of::<Input>() + envelope.weight()) as u64;
        true
    }

    pub(super) fn note_taken(&mut self, bytes: u64) {
        self.taken = bytes;
    }

    /// Those who are called take a round trip to fill the room, so it is offered only once in a tick.
    pub(super) fn tick(&mut self, cx: &mut Context) {
        let calls = self.turned_away.pop_within(self.room(cx) as usize);
        callbacks::send(cx, calls);
    }

    fn room(&self, cx: &Context) -> u64 {
        most_bytes(cx).saturating_sub(self.given - self.taken)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use decant_wire::Message;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::api::game::NoGame;
    use crate::cluster::routes::Route;
    use crate::driver::Action;
    use crate::hosts::Hosts;
    use crate::ids::{ActorId, Generation, Life, NodeId, Range, StreamId};
    use crate::log::Log;
    use crate::mail::{Content, Letter, Mail};
    use crate::time::{Instant, Now, WallTime};

    const LETTER_BYTES: usize = 100_000;

    fn letter(stream: u64) -> Envelope {
        let message = Message { name: "gift".into(), body: vec![0; LETTER_BYTES].into() };
        let letter = Letter {
            from: "hero/ann".parse().unwrap(),
            stream: StreamId(stream),
            seq: 1,
            acked: 0,
            content: Content::Tell(message, Life::default()),
            originator: Default::default(),
            salvaged_from: None,
            repetition: Default::default(),
            may_not_create: false,
        };
        let to = "hero/bob".parse().unwrap();
        let mail = Mail::Letter { to, letter, is_probe: false, made_at: None };
        Envelope { to: ActorId(1), via: NodeId(2), generation: Generation(1), mail }
    }

    /// Counts the calls that one tick makes.
    fn calls(cx: &mut Context, hosts: &mut Hosts) -> usize {
        hosts.tick(cx, &mut Log::default(), false);
        let is_call = |it: &Action| {
            let Action::Send { message, .. } = it else { return false };
            message.envelope().is_some_and(|it| matches!(it.mail, Mail::LettersWanted { .. }))
        };
        std::iter::from_fn(|| cx.poll_action()).filter(is_call).count()
    }

    #[test]
    fn a_host_whose_thread_stands_still_is_given_only_so_much_and_then_calls_for_the_rest() {
        let now = Now { instant: Instant(1), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        cx.routes.learn(Route { range: Range::ALL, owner: NodeId(2), generation: Generation(1) });
        let hosts = &mut Hosts::new(cx, Arc::new(NoGame));
        let mut host = hosts.lend(0).unwrap();
        (0..1000).for_each(|stream| hosts.receive(cx, letter(stream)));
        let (_, orders) = hosts.orders_for_lent(cx).remove(0);
        let given = orders.inputs.len();
        assert!((given - 1) * LETTER_BYTES < UNTAKEN_MAIL_BYTES, "it was given {given} letters");
        assert_eq!(calls(cx, hosts), 0);

        host.obey(now, orders);
        while let Some(batch) = host.poll_batch() {
            hosts.hear_lent(cx, &mut Log::default(), batch);
        }
        assert_eq!(given + (0..30).map(|_| calls(cx, hosts)).sum::<usize>(), 1000);
    }
}
