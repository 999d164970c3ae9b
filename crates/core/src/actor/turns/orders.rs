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
    /// What an order gets that must have no effect, since it is a repeat, is void or has expired.
    pub(in crate::actor) fn outcome_if_spent(
        &self,
        order: Option<Order>,
        now: WallTime,
    ) -> Option<Result<(), Refusal>> {
        let order = order?;
        self.known_outcome(order).or(order.has_expired(now).then_some(Err(Refusal::Expired)))
    }

    fn known_outcome(&self, order: Order) -> Option<Result<(), Refusal>> {
        let has = |order: Order| self.runtime.receipts.orders.iter().any(|it| it.id == order.id);
        has(order).then_some(Ok(())).or(has(order.as_void()).then_some(Err(Refusal::Void)))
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
            Remedy::Settle(order) => return self.settle(run, *order),
            // The visit has loaded the state anew.
            Remedy::Resume => {}
        }
        if let Some(order) = order.filter(|_| !run.report.remedy_waits) {
            self.remember(run, order);
        }
        Ok(())
    }

    fn settle(&mut self, run: &mut Run, order: Order) -> Result<(), Refusal> {
        if let Some(outcome) = self.known_outcome(order) {
            return outcome;
        } else if order.may_be_forgotten(run.time) {
            return Err(Refusal::Forgotten);
        }
        self.remember(run, order.as_void());
        Err(Refusal::Void)
    }

    fn remember(&mut self, run: &mut Run, order: Order) {
        encode_into(&mut run.report.entries, &Entry::Obeyed(order));
        self.runtime.receipts.orders.push(order);
    }
}
