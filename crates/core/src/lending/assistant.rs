//! The gateway's work, for another thread than the node's.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};

use super::{Loan, Shared, lock};
use crate::api::door::DoorEvent;
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::driver::{Action, Event, Instructions};
use crate::partition::Partition;
use crate::time::{Instant, Now};

/// Works on a node's gateway while that is [lent](crate::Node::lend_gateway).
pub struct Assistant {
    pub(super) shared: Arc<Shared>,
}

/// A stretch of an assistant's work, in which the node can't have its gateway.
///
/// The actions that it gives out are for clients. They must be on their way before it [ends](Self::end).
pub struct Shift<'a> {
    assistant: &'a Assistant,
    loan: MutexGuard<'a, Loan>,
    now: Now,
    for_the_node: Vec<Action>,
}

impl Assistant {
    /// Whether the node has left it dispatches since its last shift.
    pub fn has_dispatches(&self) -> bool {
        !lock(&self.shared.trays).dispatches.is_empty()
    }

    /// Returns nothing unless the gateway is lent.
    pub fn begin_shift(&self, now: Instant) -> Option<Shift<'_>> {
        let loan = (!self.shared.is_wanted.load(Relaxed)).then(|| lock(&self.shared.loan))?;
        let lent_at = loan.partition.as_ref()?.1;
        let span = now.since(lent_at.instant);
        let now = Now { instant: lent_at.instant + span, wall: lent_at.wall + span };
        Some(Shift { assistant: self, loan, now, for_the_node: Vec::new() })
    }
}

impl Shift<'_> {
    /// Whether the node waits for the shift to end.
    pub fn is_interrupted(&self) -> bool {
        self.assistant.shared.is_wanted.load(Relaxed)
    }

    fn partition(&mut self) -> &mut Partition {
        &mut self.loan.partition.as_mut().expect("a shift has the gateway").0
    }

    /// Handles a few of the next `events`, and puts those of them that don't concern the gateway into `others`,
    /// for the node. Returns false if it has met one that the gateway's must not overtake. The node must then handle
    /// all the rest.
    pub fn handle(
        &mut self,
        events: &mut std::vec::IntoIter<Event>,
        others: &mut Vec<Event>,
        act: &mut dyn FnMut(Action),
    ) -> bool {
        let (count, now) = (events.len().min(PREFETCHED_EVENTS), self.now);
        let routine = events.as_slice()[..count].iter().take_while(|it| is_routine(it)).count();
        self.partition().prefetch(&events.as_slice()[..routine]);
        for event in events.take(routine) {
            match event {
                Event::Client(..) => self.partition().handle(now, event),
                other => others.push(other),
            }
        }
        self.sort_actions(act);
        routine == count
    }

    /// Handles a few of the dispatches that the node has left, and the attaches that are due. Returns
    /// whether it can go on with more.
    pub fn deliver(&mut self, act: &mut dyn FnMut(Action)) -> bool {
        let (dispatches, now) = (&mut self.loan.dispatches, self.now);
        if dispatches.is_empty() {
            *dispatches = std::mem::take(&mut lock(&self.assistant.shared.trays).dispatches).into();
        }
        let count = dispatches.len().min(PREFETCHED_EVENTS);
        let next = Instructions(dispatches.drain(..count).collect());
        self.partition().handle(now, Event::Instructions(next));
        self.sort_actions(act);
        count > 0
    }

    fn sort_actions(&mut self, act: &mut dyn FnMut(Action)) {
        let now = self.now;
        self.partition().advance(now);
        while let Some(action) = self.partition().poll_action() {
            match action {
                Action::Client(..) | Action::HoldLargeMessages(_) => act(action),
                other => self.for_the_node.push(other),
            }
        }
    }

    /// Returns whether the node has got something to do, so that it must make a pass.
    pub fn end(mut self) -> bool {
        let has_news = !self.for_the_node.is_empty();
        lock(&self.assistant.shared.trays).actions.append(&mut self.for_the_node);
        has_news
    }
}

fn is_routine(event: &Event) -> bool {
    matches!(
        event,
        Event::Client(..) | Event::Door(_, DoorEvent::Packets(_) | DoorEvent::Traced(_))
    )
}
