//! What clients sent and got, against what their actors ran and sent.

use std::collections::BTreeMap;
use std::fmt;

use decant_core::api::game::Output;
use decant_core::ids::{AskId, SessionId};
use decant_wire::{Address, Code};

use super::rewinds::lasting;
use super::{History, Input, Record, TurnId, Verdict, Violation, ensure, same_order};
use crate::agenda::Micros;
use crate::game::{Deed, Note, Stamp};

/// A delivery, as a client keeps it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Heard {
    Answer { to: u64, turn: Stamp },
    Push(Stamp),
    Rewound { ran: u64 },
}

impl Heard {
    /// The message that this answers.
    pub(crate) fn ask(&self) -> Option<u64> {
        if let Self::Answer { to, .. } = self { Some(*to) } else { None }
    }
}

/// One channel, as its client saw it.
#[derive(Debug)]
pub(crate) struct ChannelLog {
    pub(crate) actor: Address,
    pub(crate) player: usize,
    /// When it sent the last message that was acknowledged, or else was opened.
    pub(crate) present_at: Micros,
    /// Known from the start if the client names its session.
    pub(crate) session: Option<SessionId>,
    /// The number of the first message is `base + 1`, so that a message names its channel.
    pub(crate) base: u64,
    pub(crate) sent: Vec<Deed>,
    /// For each of those, how many deliveries it had heard by then. The message confirms them.
    pub(crate) heard_before: Vec<usize>,
    pub(crate) acknowledged: u64,
    pub(crate) heard: Vec<Heard>,
    /// The messages that it was told had failed.
    pub(crate) failed: Vec<u64>,
    pub(crate) closed: Option<Code>,
    /// Whether it was closed for its backlog. That says `expired` if failures had to be dropped.
    pub(crate) was_too_slow: bool,
    /// How many of its actor's excuses for a rewind are older than the channel.
    pub(crate) spent_excuses: usize,
}

impl ChannelLog {
    pub(crate) fn rewinds(&self) -> usize {
        self.heard.iter().filter(|it| matches!(it, Heard::Rewound { .. })).count()
    }
}

impl fmt::Display for ChannelLog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "channel {} ({:?}) to {}", self.base, self.session, self.actor)
    }
}

/// One session, from its `Join` on, as its actor saw it.
#[derive(Default)]
struct Stay {
    subscribed: bool,
    run: Vec<u64>,
    due: Vec<Heard>,
    /// Those of `due` of which only the newest matters.
    replaceable: Vec<Heard>,
    /// The last of those that was a broadcast, and the last that was a push.
    newest: [Option<Heard>; 2],
    /// The asks that a later turn is to answer.
    deferred: BTreeMap<AskId, u64>,
    open: bool,
    ended_by_actor: bool,
}

/// Checks every channel. With `at_rest`, every committed turn has been seen.
/// Returns how many messages and deliveries there were.
pub(crate) fn check_channels(
    history: &History,
    channels: &[ChannelLog],
    at_rest: bool,
) -> Result<usize, Violation> {
    let mut stays: BTreeMap<SessionId, Vec<Stay>> = BTreeMap::new();
    for turns in history.seen().values() {
        let mut present = BTreeMap::new();
        for &(id, turn) in turns {
            follow(&mut present, id, turn);
            let (open, over) = std::mem::take(&mut present).into_iter().partition(|s| s.1.open);
            present = open;
            over.into_iter()
                .for_each(|(session, stay)| stays.entry(session).or_default().push(stay));
        }
        present
            .into_iter()
            .for_each(|(session, stay)| stays.entry(session).or_default().push(stay));
    }
    let mut checked = 0;
    for channel in channels {
        let numbers = channel.base + 1..=channel.base + channel.sent.len() as u64;
        let all = stays.values().flatten();
        let mut used = all.filter(|stay| stay.run.iter().any(|number| numbers.contains(number)));
        let stay = used.next();
        ensure!(used.next().is_none(), OnceInOrder, "{channel} ran in two sessions");
        check_messages(channel, stay.map_or(&[], |stay| &stay.run), at_rest)?;
        // A `Join` that is repeated after its session ended makes a new one.
        let candidates = channel.session.and_then(|session| stays.get(&session));
        let candidates =
            stay.map_or(candidates.map(Vec::as_slice), |s| Some(std::slice::from_ref(s)));
        let heard = lasting(history, channel, at_rest)?;
        let candidates = candidates.into_iter().flatten();
        let verdicts = candidates.map(|stay| check_stay(channel, &heard, stay, at_rest));
        verdicts.reduce(Result::or).unwrap_or(Ok(()))?;
        checked += channel.acknowledged as usize + channel.heard.len();
    }
    Ok(checked)
}

fn follow(present: &mut BTreeMap<SessionId, Stay>, id: TurnId, turn: &Record) {
    match turn.input {
        Input::Join { session, subscribed } => {
            present.insert(session, Stay { subscribed, open: true, ..Stay::default() });
        }
        Input::Leave(session) => present.entry(session).or_default().open = false,
        _ => {}
    }
    for output in &turn.outputs {
        for (id, stay) in present.iter_mut().filter(|(_, stay)| stay.open && !stay.ended_by_actor) {
            match output {
                Output::Push { session, message } if session == id => {
                    stay.due.push(Heard::Push(Note::read(&message.body).stamp));
                }
                Output::Broadcast(message) if stay.subscribed => {
                    stay.due.push(Heard::Push(Note::read(&message.body).stamp));
                }
                Output::Newest { session, message, .. }
                    if session.map_or(stay.subscribed, |it| it == *id) =>
                {
                    let heard = Heard::Push(Note::read(&message.body).stamp);
                    stay.due.push(heard);
                    stay.replaceable.push(heard);
                    stay.newest[usize::from(session.is_some())] = Some(heard);
                }
                Output::Answer { ask, body } => {
                    let turn = Note::read(body).stamp;
                    stay.due.extend(stay.deferred.remove(ask).map(|to| Heard::Answer { to, turn }));
                }
                Output::Close { session, .. } if session == id => stay.ended_by_actor = true,
                Output::End => stay.ended_by_actor = true,
                _ => {}
            }
        }
    }
    if let Input::Client { session, stamp: Stamp::Client(number), ask } = turn.input {
        let stay = present.entry(session).or_default();
        stay.run.push(number);
        if let Some(Output::Defer { ask, .. }) = turn.outputs.first() {
            stay.deferred.insert(*ask, number);
        } else if ask {
            stay.due.push(Heard::Answer { to: number, turn: Stamp::Turn(id, 0) });
        }
    }
    present.values_mut().for_each(|stay| stay.open &= !stay.ended_by_actor);
}

/// Whether the client was told all that there is to know.
fn is_final(channel: &ChannelLog) -> bool {
    // An actor that halts can't deliver a failure any more, and so acknowledges nothing beyond it.
    let may_lack_failure =
        channel.sent.iter().filter(|it| it.fails()).count() > channel.failed.len();
    channel
        .closed
        .is_some_and(|it| it != Code::Expired && !(it == Code::Halted && may_lack_failure))
}

fn check_messages(channel: &ChannelLog, run: &[u64], at_rest: bool) -> Verdict {
    let numbers = |count: u64, failing: bool| -> Vec<u64> {
        let sent = (channel.base + 1..).zip(&channel.sent).take(count as usize);
        sent.filter(|(_, deed)| deed.fails() == failing).map(|(number, _)| number).collect()
    };
    let may_run = if is_final(channel) { channel.acknowledged } else { u64::MAX };
    same_order(format_args!("turns of {channel}"), &numbers(may_run, false), run, false)?;
    let acknowledged = numbers(channel.acknowledged, false).len();
    let run = run.len();
    ensure!(!at_rest || run >= acknowledged, NothingLost, "{channel}: {run} of {acknowledged} ran");
    let (failed, told) = (numbers(channel.acknowledged, true).len(), channel.failed.len());
    ensure!(told >= failed, NothingLost, "{channel} was told of {told} of {failed} failures");
    let whole = channel.closed == Some(Code::Ended);
    same_order(
        format_args!("failures of {channel}"),
        &numbers(may_run, true),
        &channel.failed,
        whole,
    )
}

fn check_stay(channel: &ChannelLog, heard: &[Heard], stay: &Stay, at_rest: bool) -> Verdict {
    let ended = channel.closed == Some(Code::Ended);
    ensure!(
        !ended || !at_rest || stay.ended_by_actor,
        Undisturbed,
        "{channel} ended for no reason"
    );
    let was_replaced = |it: &Heard| {
        stay.replaceable.contains(it)
            && !heard.contains(it)
            && !(at_rest && stay.newest.contains(&Some(*it)))
    };
    let due: Vec<_> = stay.due.iter().copied().filter(|it| !was_replaced(it)).collect();
    // A client that leaves gives up what it hasn't read, but its library first waits for the answers.
    same_order(format_args!("deliveries of {channel}"), &due, heard, ended)?;
    // It doesn't wait for a second one, after a rewind.
    let had_answer = |ask| channel.heard.iter().any(|it| it.ask() == Some(ask));
    let unanswered = due[heard.len()..].iter().filter_map(Heard::ask).find(|it| !had_answer(*it));
    let has_waited = channel.session.is_some() && channel.closed == Some(Code::Left);
    ensure!(!has_waited || unanswered.is_none(), NothingLost, "{channel} left {unanswered:?} open");
    Ok(())
}
