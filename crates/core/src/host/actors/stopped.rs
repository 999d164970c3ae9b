//! What an operator and a client are told of an actor that is halted or lost.

use decant_wire::Address;

use crate::api::actors::ActorName;
use crate::api::errors::{DataError, Halt};
use crate::api::quoting::for_a_shell;
use crate::api::warning::Warning;
use crate::ids::ActorId;
use crate::mail::{Envelope, Mail, Outgoing};

/// A copy of it costs nothing.
pub(crate) type StoppedActors = rpds::RedBlackTreeMapSync<ActorId, Stopped>;

/// An actor that is halted, or whose image is lost.
#[derive(Clone)]
pub(crate) struct Stopped {
    /// If its image can't be read, the address is unknown until a message for the actor arrives.
    pub(crate) address: Option<Address>,
    pub(crate) why: Halt,
}

impl Stopped {
    fn name(&self, id: ActorId) -> ActorName {
        self.address.clone().map_or(ActorName::Id(id), ActorName::Address)
    }

    pub(crate) fn warning(&self, id: ActorId) -> Warning {
        Warning::Halted { actor: self.name(id), why: self.why.clone() }
    }

    /// Describes why the actor can't run, and what an operator can do about it.
    pub(crate) fn advise(&self, id: ActorId) -> String {
        let name = for_a_shell(self.name(id));
        let advice = match self.why {
            Halt::WaitsForReader(_) | Halt::WaitsForRelease(_) => {
                "start a node of such a build, and it goes on by itself".into()
            }
            Halt::Closed(_) => "it goes on by itself once those quarantines are lifted".into(),
            Halt::Unreadable(DataError::DamagedObject(_)) => format!(
                "deleted data in it isn't erased until you put the object back, or see `decant actor show {name}`, \
                 and then resume, reset or delete it"
            ),
            Halt::Unreadable(_) | Halt::Broken(_) | Halt::TooManyParked => {
                format!("see `decant actor show {name}`, and then resume, reset or delete it")
            }
        };
        format!("{}; {advice}", self.warning(id))
    }

    /// The refusal for a client that tries to join. A client that has already joined waits instead.
    pub(in crate::host) fn refusal(&self, envelope: &Envelope) -> Option<Outgoing> {
        let Mail::Join { actor, .. } = &envelope.mail else { return None };
        envelope.refusal(0, self.why.refusal(actor))
    }
}
