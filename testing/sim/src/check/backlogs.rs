//! A client is closed as too slow only for pushes that it hasn't confirmed, or for answers that fill a node.
//!
//! The judge can't see what gateways report. But each message confirms all that its client had heard,
//! which gives the most that can have been unconfirmed at any turn.

use std::collections::{BTreeMap, VecDeque};

use decant_core::api::config::Config;
use decant_core::api::game::Output;
use decant_core::ids::SessionId;
use decant_wire::Message;

use super::{ChannelLog, Heard, History, Input, Record, TurnId, Verdict, ensure};
use crate::game::{Deed, Stamp};

/// No delivery of the game weighs more than this beyond its body, with its name and its bookkeeping.
const OVERHEAD_BYTES: usize = 128;
/// The same for one that a newer one may replace.
const KEYED_OVERHEAD_BYTES: usize = OVERHEAD_BYTES + 512;
/// No failure weighs more. Turns that fail are not in the history.
const FAILURE_BYTES: usize = 256;

#[derive(Default)]
struct Backlog {
    is_open: bool,
    is_subscribed: bool,
    /// The weight of what each turn delivered.
    turns: VecDeque<(TurnId, usize)>,
    bytes: usize,
    /// The most that it ever had, and that all of its actor's sessions had.
    peaks: (usize, usize),
}

pub(crate) fn check_backlogs(history: &History, all: &[ChannelLog], config: &Config) -> Verdict {
    let seen = history.seen();
    // A client isn't told of the failures that are dropped with its session.
    let failures = |it: &ChannelLog| it.sent.iter().filter(|deed| deed.fails()).count();
    let fetched = |it: &ChannelLog| -> usize {
        it.sent.iter().map(|deed| if let Deed::Fetch(bytes) = deed { *bytes } else { 0 }).sum()
    };
    let (pool, most) = (config.retention_pool_bytes(), config.most_pushes_bytes());
    for channel in all.iter().filter(|it| it.was_too_slow) {
        let Some(turns) = seen.get(&channel.actor) else { continue };
        let (Some((own, of_actor)), _) = peaks(turns, all, channel) else { continue };
        let failed = all.iter().filter(|it| it.actor == channel.actor).map(failures).sum::<usize>();
        // One node may have had all actors.
        let of_all = || seen.values().map(|it| peaks(it, all, channel).1).sum::<usize>();
        let of_player = all.iter().filter(|it| it.player == channel.player).filter_map(|it| {
            let (of_session, of_actor) = peaks(seen.get(&it.actor)?, all, it);
            Some(of_session.map_or(of_actor, |(own, _)| own))
        });
        let is_founded = of_actor + failed * FAILURE_BYTES > most
            || of_player.sum::<usize>() > most + config.quota_bytes()
            || of_all() > pool
            || (fetched(channel) > 0 && all.iter().map(fetched).sum::<usize>() > pool);
        ensure!(is_founded, Undisturbed, "{channel} was too slow, with {own} bytes unconfirmed");
    }
    Ok(())
}

/// The peaks of the channel's session, if its messages or its client say which that is, and that of the actor.
fn peaks(
    turns: &[(TurnId, &Record)],
    all: &[ChannelLog],
    channel: &ChannelLog,
) -> (Option<(usize, usize)>, usize) {
    let mut peak = 0;
    let (mut backlogs, mut own) = (BTreeMap::<SessionId, Backlog>::new(), channel.session);
    for &(id, turn) in turns {
        match turn.input {
            Input::Join { session, subscribed } => {
                let backlog = backlogs.entry(session).or_default();
                (backlog.is_open, backlog.is_subscribed) = (true, subscribed);
            }
            Input::Leave(session) => {
                let backlog = backlogs.entry(session).or_default();
                *backlog = Backlog { peaks: backlog.peaks, ..Backlog::default() };
            }
            Input::Client { session, stamp: Stamp::Client(number), .. } => {
                let Some(sender) = all.iter().rfind(|it| it.base < number) else { continue };
                own = if sender.base == channel.base { Some(session) } else { own };
                let heard = sender.heard_before[(number - sender.base - 1) as usize];
                backlogs.entry(session).or_default().confirm(sender.heard[..heard].last());
            }
            _ => {}
        }
        backlogs.iter_mut().for_each(|(session, it)| it.add(*session, id, turn));
        let total = backlogs.values().map(|it| it.bytes).sum();
        peak = peak.max(total);
        for it in backlogs.values_mut().filter(|it| it.is_open) {
            it.peaks = (it.peaks.0.max(it.bytes), it.peaks.1.max(total));
        }
    }
    (own.and_then(|it| backlogs.get(&it)).map(|it| it.peaks), peak)
}

impl Backlog {
    fn add(&mut self, me: SessionId, id: TurnId, turn: &Record) {
        let weight = |message: &Message| OVERHEAD_BYTES + message.body.len();
        let delivered = turn.outputs.iter().map(|output| match output {
            Output::Push { session, message } if *session == me => weight(message),
            Output::Broadcast(message) if self.is_subscribed => weight(message),
            Output::Newest { session, message, .. }
                if session.map_or(self.is_subscribed, |it| it == me) =>
            {
                KEYED_OVERHEAD_BYTES + message.body.len()
            }

            _ => 0,
        });
        // An answer weighs nothing here, but confirms what came before it.
        let asks = matches!(turn.input, Input::Client { session, ask: true, .. } if session == me);
        let bytes = delivered.sum::<usize>();
        if self.is_open && (asks || bytes > 0) {
            self.turns.push_back((id, bytes));
            self.bytes += bytes;
        }
    }

    /// Forgets the turns before that of the delivery. That one may have made more.
    fn confirm(&mut self, last: Option<&Heard>) {
        let Some(Heard::Answer { turn, .. } | Heard::Push(turn)) = last else { return };
        let Stamp::Turn(id, _) = turn else { return };
        let count = self.turns.iter().position(|(other, _)| other == id).unwrap_or(0);
        self.bytes -= self.turns.drain(..count).map(|(_, bytes)| bytes).sum::<usize>();
    }
}
