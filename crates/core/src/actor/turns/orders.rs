//! Obeying each of an operator's [orders](crate::api::orders) once.

use super::run::Run;
use super::turn::{Entry, Input};
use crate::actor::Actor;
use crate::api::actors::{OrderedRemedy, Remedy};
use crate::api::operator::Refusal;
use crate::api::orders::Order;
use crate::encoding::encode_into;
use crate::time::WallTime;

impl Actor {
    /// What an order gets that must have no effect, since it is a repeat or has expired.
    pub(in crate::actor) fn outcome_if_spent(
        &self,
        order: Option<Order>,
        now: WallTime,
    ) -> Option<Result<(), Refusal>> {
        let order = order?;
        match self.runtime.receipts.orders.iter().any(|it| it.id == order.id) {
            true => Some(Ok(())),
            false => order.has_expired(now).then_some(Err(Refusal::Expired)),
        }
    }

    /// Applies a remedy, and logs its order with what it has changed. A repeat only succeeds.
    pub(in crate::actor) fn obey(
        &mut self,
        run: &mut Run,
        OrderedRemedy { remedy, order }: &OrderedRemedy,
    ) -> Result<(), Refusal> {
        if let Some(outcome) = self.outcome_if_spent(*order, run.time) {
            return outcome;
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
        if let Some(order) = order.filter(|_| !run.report.remedy_waits) {
            encode_into(&mut run.report.entries, &Entry::Obeyed(order));
            self.runtime.receipts.orders.push(order);
        }
        Ok(())
    }
}
