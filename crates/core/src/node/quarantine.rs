//! Keeps a handler that hangs from running again, here or on any other node.
//!
//! A *quarantine* holds at one actor. A player whose messages keep hanging is also *barred* from
//! that handler on all actors, by a ban that names it.

use std::collections::BTreeMap;

use decant_wire::Address;

use crate::api::access::Ban;
use crate::api::directory::{BAN, Entry, LAST_LIFT, QUARANTINE, Txn};
use crate::api::tuning::operator::BAR_LASTS;
use crate::api::warning::Warning;
use crate::api::work::{Hung, Quarantine, Quarantined};
use crate::cluster::records;
use crate::cluster::writes::Write;
use crate::context::Context;

struct Declared {
    quarantine: Quarantine,
    write: Write,
    /// What that write expects.
    last_lift: Entry,
}

#[derive(Default)]
pub(super) struct Quarantines {
    /// Those that this node has declared, until its view shows them or a later lift.
    declared: BTreeMap<Address, Declared>,
    /// The bars that it is writing.
    bars: Vec<Write>,
}

impl Quarantines {
    pub(super) fn declare(&mut self, cx: &mut Context, hung: Hung) {
        let Hung { actor, task, player, bars_player, .. } = hung;
        if let Some(player) = player.as_ref().filter(|_| bars_player) {
            self.bar(cx, player, &task);
        }
        let new = Quarantine::new(task, player);
        let old = self
            .declared
            .get(&actor)
            .map(|it| &it.quarantine)
            .or(cx.view.quarantined().get(&actor));
        let quarantine = old.map(|old| old.and(&new)).unwrap_or(new);
        cx.warn(Warning::Quarantined { actor: actor.clone(), quarantine: quarantine.clone() });
        let write = vec![records::entry(format!("{QUARANTINE}{actor}"), &quarantine)];
        let last_lift = cx.view.entry(LAST_LIFT);
        let write = cx.submit(Txn { expect: vec![last_lift.clone()], write });
        let replaced = self.declared.insert(actor, Declared { quarantine, write, last_lift });
        replaced.into_iter().for_each(|old| cx.writes.abandon(old.write));
    }

    /// The write never replaces a ban that it hasn't seen, which may be an operator's. If it loses,
    /// the player's next hung turn brings another.
    fn bar(&mut self, cx: &mut Context, player: &str, handler: &str) {
        self.bars.retain(|write| cx.writes.verdict(*write).is_none());
        let (key, old, now) = (format!("{BAN}{player}"), cx.view.ban(player), cx.now.wall);
        let mut handlers = match old.as_ref().filter(|ban| ban.holds_at(now)) {
            Some(ban) if ban.handlers.is_empty() || ban.handlers.iter().any(|it| it == handler) => {
                return;
            }
            ban => ban.map(|ban| ban.handlers.clone()).unwrap_or_default(),
        };
        handlers.push(handler.into());
        let reason = format!("too many of its turns in {} never ended", handlers.join(", "));
        cx.warn(Warning::Barred { player: player.to_string(), reason: reason.clone() });
        let ban = Ban { since: now, until: Some(now + BAR_LASTS), reason, handlers };
        let expected = old.map_or((key.clone(), None), |old| records::entry(key.clone(), &old));
        self.bars.push(
            cx.submit(Txn { expect: vec![expected], write: vec![records::entry(key, &ban)] }),
        );
    }

    /// The quarantines that the directory lists, and those that this node has just declared.
    ///
    /// After a lift, a node can't tell whether a write of its own was lifted or has lost. It gives
    /// that one up, since a handler that still hangs brings another.
    pub(super) fn all(&mut self, cx: &mut Context) -> Quarantined {
        self.declared.retain(|actor, it| {
            let is_shown = cx.view.quarantined().get(actor) == Some(&it.quarantine);
            let is_over = is_shown || cx.view.entry(LAST_LIFT) != it.last_lift;
            if is_over {
                cx.writes.abandon(it.write);
            }
            !is_over
        });
        let mut all = cx.view.quarantined().clone();
        for (actor, it) in &self.declared {
            all.insert_mut(actor.clone(), it.quarantine.clone());
        }
        all
    }
}
