//! What real-time actors may take back, and when.
//!
//! A client is *shown* their turns, and has seen one only once it is acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use decant_core::ids::NodeId;
use decant_wire::{Address, Code};

use super::{ChannelLog, Heard, History, Verdict, Violation, ensure};

/// The faults that may have rewound each actor. Each excuses one rewind.
#[derive(Default)]
pub(crate) struct Excuses {
    failed: BTreeSet<NodeId>,
    actors: BTreeMap<Address, Troubles>,
}

#[derive(Default)]
struct Troubles {
    /// Its last owner.
    node: Option<NodeId>,
    /// The nodes that failed while it was there.
    failed: BTreeSet<NodeId>,
    /// How often a node has warned that it goes back.
    announced: usize,
}

impl Excuses {
    pub(crate) fn note_owner(&mut self, actor: &Address, node: NodeId) {
        let troubles = self.actors.entry(actor.clone()).or_default();
        // One that was given up may go on beside the next.
        if !troubles.failed.contains(&node) {
            troubles.node = Some(node);
            troubles.failed.extend(self.failed.get(&node));
        }
    }

    /// The node has died with its actors on it, or the others have given it up.
    pub(crate) fn note_failure(&mut self, node: NodeId) {
        self.failed.insert(node);
        for troubles in self.actors.values_mut().filter(|it| it.node == Some(node)) {
            troubles.failed.insert(node);
        }
    }

    pub(crate) fn note_warning(&mut self, actor: &Address) {
        self.actors.entry(actor.clone()).or_default().announced += 1;
    }

    fn count(&self, actor: &Address) -> usize {
        self.actors.get(actor).map_or(0, |it| it.failed.len() + it.announced)
    }

    /// Those that can't touch a session that joins now. A node that was given up may still admit one.
    pub(crate) fn spent(&self, actor: &Address) -> usize {
        let node = self.actors.get(actor).and_then(|it| it.node);
        self.count(actor) - usize::from(node.is_some_and(|it| self.failed.contains(&it)))
    }

    /// Demands an excuse for one more rewind than the channel has heard of.
    pub(crate) fn check_one_more(&self, channel: &ChannelLog) -> Verdict {
        let is_excused = channel.spent_excuses + channel.rewinds() < self.count(&channel.actor);
        ensure!(is_excused, Rewinds, "{channel} went back, with no fault on its actor's node");
        Ok(())
    }
}

/// The deliveries of the turns that were seen. Any other must be followed by a rewind, before any
/// that lasts. With `at_rest`, a turn that wasn't seen was taken back.
pub(super) fn lasting(
    history: &History,
    channel: &ChannelLog,
    at_rest: bool,
) -> Result<Vec<Heard>, Violation> {
    let (mut lasting, mut taken_back, mut answered) = (Vec::new(), None, 0);
    for &heard in &channel.heard {
        match heard {
            Heard::Rewound { ran } => {
                ensure!(answered <= ran, Rewinds, "{channel} went back to {ran}, not {answered}");
                taken_back = None;
            }
            Heard::Answer { turn, .. } | Heard::Push(turn) if !history.has_seen(turn) => {
                taken_back = Some(heard);
            }
            _ => {
                let before = taken_back;
                ensure!(before.is_none(), Rewinds, "{channel} got {heard:?} after lost {before:?}");
                answered = heard.ask().unwrap_or(answered);
                lasting.push(heard);
            }
        }
    }
    if at_rest && taken_back.is_some() {
        // Only a client that has lost its connection or its session may have missed the news.
        let is_told_all =
            channel.was_too_slow || matches!(channel.closed, Some(Code::Ended | Code::Left));
        ensure!(!is_told_all, Rewinds, "{channel} never heard that {taken_back:?} was lost");
        history.excuses.check_one_more(channel)?;
    }
    Ok(lasting)
}
