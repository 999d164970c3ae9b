//! The gateway's routine work, for another thread than the node's.
//!
//! The assistant's context has only the time, the configuration and the routes. So *routine* is what needs no
//! more: all that concerns the open channels of a connection that is admitted.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};

use decant_wire::ClientFrame;

use super::{Loan, Shared, Trays, lock};
use crate::api::client::ClientEvent;
use crate::api::door::DoorEvent;
use crate::api::game::Game;
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::driver::{Action, Event};
use crate::gateway::Gateway;
use crate::peer::PeerMessage;
use crate::time::Instant;

/// Works on a node's gateway while that is [lent](crate::Node::lend_gateway).
pub struct Assistant {
    pub(super) shared: Arc<Shared>,
    pub(super) game: Arc<dyn Game + Send + Sync>,
}

/// A stretch of an assistant's work, in which the node can't have its gateway.
///
/// The actions that it gives out are for clients. They must be on their way before it [ends](Self::end).
pub struct Shift<'a> {
    assistant: &'a Assistant,
    loan: MutexGuard<'a, Loan>,
    for_the_node: Vec<Action>,
    had_real_time: bool,
    needs_its_owner: bool,
}

impl Assistant {
    /// Whether the node has left it dispatches since its last shift.
    pub fn has_dispatches(&self) -> bool {
        !lock(&self.shared.trays).dispatches.is_empty()
    }

    /// Returns nothing unless the gateway is lent.
    pub fn begin_shift(&self, now: Instant) -> Option<Shift<'_>> {
        let mut loan = (!self.shared.is_wanted.load(Relaxed)).then(|| lock(&self.shared.loan))?;
        loan.gateway.as_ref()?;
        loan.cx.as_mut()?.run_on(now);
        let (for_the_node, had_real_time, needs_its_owner) = Default::default();
        Some(Shift { assistant: self, loan, for_the_node, had_real_time, needs_its_owner })
    }
}

impl Shift<'_> {
    /// Whether the node waits for the shift to end.
    pub fn is_interrupted(&self) -> bool {
        self.assistant.shared.is_wanted.load(Relaxed)
    }

    /// Handles a few of the next `events`, and puts those of them that don't concern the gateway into `others`,
    /// for the node. Returns false if it has met one that is no routine. The node must then handle all the rest.
    pub fn handle(
        &mut self,
        events: &mut std::vec::IntoIter<Event>,
        others: &mut Vec<Event>,
        act: &mut dyn FnMut(Action),
    ) -> bool {
        let Loan { gateway: Some(gateway), cx: Some(cx), .. } = &mut *self.loan else {
            unreachable!("a shift has the gateway")
        };
        gateway.prefetch_events(events.as_slice().iter().take(PREFETCHED_EVENTS));
        let mut is_routine = true;
        for _ in 0..events.len().min(PREFETCHED_EVENTS) {
            is_routine = self::is_routine(gateway, &events.as_slice()[0]);
            match is_routine.then(|| events.next()).flatten() {
                Some(Event::Client(id, event)) => {
                    self.had_real_time |= gateway.is_real_time(id, &event, &*self.assistant.game);
                    gateway.handle(cx, id, event);
                }
                Some(other) => others.push(other),
                None => break,
            }
        }
        self.sort_actions(act);
        is_routine
    }

    /// Handles a few of the dispatches that the node has left, and the attaches that are due. Returns
    /// whether it can go on with more.
    pub fn deliver(&mut self, act: &mut dyn FnMut(Action)) -> bool {
        let Loan { gateway: Some(gateway), cx: Some(cx), dispatches } = &mut *self.loan else {
            unreachable!("a shift has the gateway")
        };
        gateway.begin_pass(cx);
        if dispatches.is_empty() {
            let emptied = Vec::from(std::mem::take(dispatches));
            let tray = &mut lock(&self.assistant.shared.trays).dispatches;
            *dispatches = std::mem::replace(tray, emptied).into();
        }
        let count = dispatches.len().min(PREFETCHED_EVENTS);
        gateway.prefetch_dispatches(dispatches.iter().take(count));
        for _ in 0..count {
            self.needs_its_owner = gateway.may_free_overflow(&dispatches[0]);
            if self.needs_its_owner {
                break;
            }
            dispatches.pop_front().into_iter().for_each(|it| gateway.handle_dispatch(cx, it));
        }
        self.sort_actions(act);
        count > 0 && !self.needs_its_owner
    }

    fn sort_actions(&mut self, act: &mut dyn FnMut(Action)) {
        let cx = self.loan.cx.as_mut().expect("a shift has a context");
        while let Some(action) = cx.poll_action() {
            match action {
                Action::Client(..) | Action::HoldLargeMessages(_) => act(action),
                other => self.for_the_node.push(other),
            }
        }
        while let Some(traffic) = cx.poll_loopback() {
            let message = PeerMessage(traffic, cx.last_cut);
            self.for_the_node.push(Action::Send { to: cx.me.id, message });
        }
    }

    /// Returns whether the node has got something to do, so that it must make a pass.
    pub fn end(self) -> bool {
        let has_news = !self.for_the_node.is_empty() || self.needs_its_owner;
        let Trays { actions, had_real_time, needs_its_owner, .. } =
            &mut *lock(&self.assistant.shared.trays);
        actions.extend(Some(self.for_the_node).filter(|it| !it.is_empty()));
        *had_real_time |= self.had_real_time;
        *needs_its_owner |= self.needs_its_owner;
        has_news
    }
}

fn is_routine(gateway: &Gateway, event: &Event) -> bool {
    use ClientEvent::{Frame, Heard, InDoubt, Overdrawn, Silent, Written};
    use ClientFrame::{Ack, Leave, Piece, Queued, Seen, Send, Trace, Want};
    match event {
        Event::Client(
            id,
            Frame(Send { .. } | Ack { .. } | Want { .. } | Piece { .. })
            | Frame(Queued { .. } | Trace { .. } | Seen { .. } | Leave { .. })
            | Written
            | Overdrawn(_)
            | Silent
            | InDoubt
            | Heard,
        ) => !gateway.has_overflow(*id),
        Event::Door(_, DoorEvent::Packets(_) | DoorEvent::Traced(_)) => true,
        _ => false,
    }
}
