//! Keeps a session's rights those of the token that holds it now.
//!
//! Handlers see that token's claims, which each attach brings. A message names the claims that it was
//! sent under, so it can't run under others by overtaking its attach.
//!
//! The actor admitted the session on the claims of its first token. A later token with the same claims
//! vouches for that too. One with other claims doesn't, so the session then ends if the key that did is
//! revoked. The gateway sees to the present token's key.
//!
//! An expired token only continues what it had. It can't give a session other claims, or a player who
//! has lost a right could join with its new token, and then bring the right back with the old one.

use decant_wire::{Code, Failure};
use serde::{Deserialize, Serialize};

use super::session::Session;
use super::sessions::Sessions;
use crate::actor::turns::turn::Input;
use crate::actor::{Actor, Report, Setup};
use crate::api::trust::KeyName;
use crate::ids::ClaimsMark;
use crate::mail::{Bearer, Envelope, Expiry, Mail, News, SessionMail};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Rights {
    /// Stands for the claims in the session's client.
    pub(in crate::actor) mark: ClaimsMark,
    /// The key of the last token that had the claims which the actor admitted.
    vouched_by: KeyName,
    have_claims_changed: bool,
    /// As its last message or attach said. Such a session may be a thief's, and uses none of its subject's limits.
    #[serde(skip)]
    pub(in crate::actor) has_expired_token: bool,
}

impl Rights {
    pub(in crate::actor) fn new(mark: ClaimsMark, vouched_by: KeyName) -> Self {
        Self { mark, vouched_by, ..Self::default() }
    }

    /// Whether they rest on a key that no gateway sees to.
    pub(in crate::actor) fn may_be_revoked(&self) -> bool {
        self.have_claims_changed
    }
}

impl Session {
    /// Takes on what its holder's token says. Returns whether that has changed anything.
    pub(in crate::actor) fn follow_bearer(&mut self, bearer: &Bearer) -> bool {
        let rights = &mut self.rights;
        if bearer.mark != rights.mark {
            (rights.mark, rights.have_claims_changed) = (bearer.mark, true);
            self.client.claims.clone_from(&bearer.claims);
        } else if !rights.have_claims_changed && bearer.key != rights.vouched_by {
            rights.vouched_by.clone_from(&bearer.key);
        } else {
            return false;
        }
        true
    }

    /// The expiry of the token with which this mail would change its claims, if it would.
    pub(in crate::actor) fn expiry_of_change(&self, mail: &Mail) -> Option<Expiry> {
        let Mail::Session(.., SessionMail::Attach { epoch, bearer, expiry, .. }) = mail else {
            return None;
        };
        let takes_over = self.is_open() && *epoch >= self.holder.epoch;
        (takes_over && bearer.mark != self.rights.mark).then_some(*expiry)
    }

    /// Whether it is open on the word of a key that is no longer trusted.
    pub(in crate::actor) fn is_revoked(&self, setup: &Setup) -> bool {
        self.rights.may_be_revoked()
            && self.is_open()
            && setup.trust.as_ref().is_some_and(|trust| !trust.accepts(&self.rights.vouched_by))
    }
}

impl Actor {
    /// Sees to the session, if this mail was refused for [`outdated_claims`]. That has closed its sender's channel.
    pub(in crate::actor) fn follow_outdated_claims(
        &mut self,
        Envelope { to, via, mail, .. }: &Envelope,
        report: &mut Report,
    ) {
        let Mail::Session(id, binding, SessionMail::Attach { epoch, .. }) = *mail else { return };
        let Sessions { all, feed, .. } = &self.runtime.sessions;
        let Some(session) = all.get(&id).filter(|it| it.binding == binding) else { return };
        if self.halt().is_some() || session.expiry_of_change(mail) != Some(Expiry::Final) {
            return;
        }
        let holder = session.holder;
        if (holder.node, holder.epoch.connection) == (*via, epoch.connection) {
            self.mailbox.take_findings(vec![Input::Leave { session: id, why: outdated_claims() }]);
        } else {
            // An expired token must end no session that is in other hands. Its holder knows whether it is.
            session.tell(feed, News::Missed(*to, holder.epoch), &mut report.outputs);
        }
    }
}

/// A session with this reason is closed behind its deliveries.
pub(in crate::actor) fn withdrawn() -> Failure {
    Failure::new(Code::Left, "the client's new token doesn't cover this actor")
}

pub(in crate::actor) fn revoked() -> Failure {
    let reason = "the key of the token that opened this channel was revoked; join again";
    Failure::new(Code::Denied, reason)
}

pub(in crate::actor) fn shut_out() -> Failure {
    Failure::new(Code::Denied, "the client was banned, or the key of its token was revoked")
}

pub(in crate::actor) fn outdated_claims() -> Failure {
    let reason =
        "the token has expired, and its claims aren't this channel's; renew it and join again";
    Failure::new(Code::Expired, reason)
}
