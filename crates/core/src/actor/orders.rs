//! Obeying each of an operator's [orders](crate::api::orders) once.

use super::Actor;
use super::run::Run;
use super::turn::{Entry, Input};
use crate::api::actors::{OrderedRemedy, Remedy};
use crate::api::operator::Refusal;
use crate::encoding::encode_into;

impl Actor {
    /// Applies a remedy, and logs its order with what it has changed. A repeat only succeeds.
    pub(super) fn obey(
        &mut self,
        run: &mut Run,
        OrderedRemedy { remedy, order }: &OrderedRemedy,
    ) -> Result<(), Refusal> {
        match order {
            Some(order) if self.runtime.receipts.orders.iter().any(|it| it.id == order.id) => {
                return Ok(());
            }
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
            self.runtime.receipts.orders.push(order);
        }
        Ok(())
    }
}
