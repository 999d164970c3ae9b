//! Obeying each of an operator's [orders](crate::api::orders) once.

use bytes::Bytes;

use super::Actor;
use super::run::Run;
use super::runtime_state::RuntimeState;
use super::turn::{Entry, Input};
use crate::api::actors::{OrderedRemedy, Remedy};
use crate::api::operator::Refusal;
use crate::encoding::{encode_into, take, take_stored};

impl Actor {
    /// Applies a remedy, and logs its order with what it has changed. A repeat only succeeds.
    pub(super) fn obey(
        &mut self,
        run: &mut Run,
        OrderedRemedy { remedy, order }: &OrderedRemedy,
    ) -> Result<(), Refusal> {
        match order {
            Some(order) if self.runtime.obeyed.iter().any(|it| it.id == order.id) => return Ok(()),
            Some(order) if order.has_expired(run.time) => return Err(Refusal::Expired),
            _ => {}
        }
        match remedy {
            Remedy::Reset => self.end(run, Input::Reset),
            Remedy::Delete => self.delete(run, Input::Delete),
            Remedy::DeleteForGood => self.delete(run, Input::DeleteForGood),
            Remedy::Import(import) => self.import(run, import)?,
            Remedy::Parked(order) => self.treat_parked(run, *order),
            // The visit has loaded the state anew, which changes nothing.
            Remedy::Resume => return Ok(()),
        }
        if let Some(order) = *order {
            encode_into(&mut run.report.entries, &Entry::Obeyed(order));
            self.runtime.obeyed.push(order);
        }
        Ok(())
    }
}

impl RuntimeState {
    /// The orders follow the other fields, so they take no room where there are none.
    pub(super) fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        encode_into(&mut bytes, self);
        self.obeyed.iter().for_each(|order| encode_into(&mut bytes, order));
        bytes.into_boxed_slice().into()
    }

    pub(super) fn decode(mut bytes: &[u8]) -> postcard::Result<Self> {
        let mut runtime: Self = take_stored(&mut bytes)?;
        while !bytes.is_empty() {
            runtime.obeyed.push(take(&mut bytes)?);
        }
        Ok(runtime)
    }
}
