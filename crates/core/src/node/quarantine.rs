//! Keeps a handler that hangs from running again, here or on any other node.

use std::collections::BTreeMap;

use decant_wire::Address;

use crate::api::directory::{QUARANTINE, Txn};
use crate::api::operator::Notice;
use crate::api::work::{EVERY_TASK, Hung};
use crate::cluster::records;
use crate::cluster::writes::Write;
use crate::context::Context;

/// The quarantines that this node has declared, until its view shows them.
#[derive(Default)]
pub(super) struct Quarantines(BTreeMap<Address, (String, Write)>);

impl Quarantines {
    pub(super) fn declare(&mut self, cx: &mut Context, Hung { actor, task, .. }: Hung) {
        // The directory holds one handler's name for each actor. If a second handler hangs, all are
        // quarantined, so that the first stays so.
        let has_other = self.all(cx).get(&actor).is_some_and(|other| *other != task);
        let task = if has_other { EVERY_TASK.into() } else { task };
        cx.notice(Notice::Warning(format!(
            "{task:?} never ended, and is in quarantine for {actor}; fix the handler, and then run \
             `decant quarantine lift {actor}`"
        )));
        let write = vec![records::entry(format!("{QUARANTINE}{actor}"), &task)];
        let write = cx.submit(Txn { expect: Vec::new(), write });
        self.0.insert(actor, (task, write)).into_iter().for_each(|(_, old)| cx.writes.abandon(old));
    }

    /// The quarantines that the directory lists, and those that this node has just declared.
    pub(super) fn all(&mut self, cx: &mut Context) -> BTreeMap<Address, String> {
        self.0.retain(|actor, (task, write)| {
            let is_shown = cx.view.quarantined().get(actor) == Some(task);
            if is_shown {
                cx.writes.abandon(*write);
            }
            !is_shown
        });
        let own = self.0.iter().map(|(actor, (task, _))| (actor.clone(), task.clone()));
        cx.view.quarantined().clone().into_iter().chain(own).collect()
    }
}
