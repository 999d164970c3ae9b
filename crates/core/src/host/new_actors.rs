//! The limit on the actors that one subject's joins may create.
//!
//! The owner of the actor applies it, since only the owner knows that an address is new. So it
//! holds for each node, however many gateways the subject goes through.

use std::time::Duration;

use decant_wire::{Code, Failure};

use crate::api::access::{Buckets, Rate, Refused, SubjectId};
use crate::api::operator::Notice;
use crate::context::Context;
use crate::mail::{Envelope, Mail, Outgoing};

#[derive(Default)]
pub(super) struct NewActors(Buckets);

impl NewActors {
    /// Counts mail that would create an actor. Returns the answer to its sender if it may not.
    pub(super) fn refusal(&mut self, cx: &mut Context, envelope: &Envelope) -> Option<Outgoing> {
        let Mail::Join { client, .. } = &envelope.mail else { return None };
        let amount = cx.config.access.of(client.backend).new_actors_per_hour;
        let rate = Rate { amount, per: Duration::from_secs(3600) };
        if self.0.try_take(SubjectId::of(&client.subject), 1, rate, cx.now.instant) {
            return None;
        }
        cx.notice(Notice::Refused(Refused::NewActors));
        let reason = format!("a subject may create {amount} actors an hour on one node");
        envelope.refusal(0, Failure::new(Code::Limited, reason))
    }
}
