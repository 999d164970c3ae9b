//! Ends the access of clients that are already connected, and shows an operator who they are.

use decant_wire::{Code, Failure};

use super::admission::refusal;
use super::{Gateway, refuse};
use crate::api::access::{ConnectionFilter, ConnectionInfo, ConnectionList, Refused, SubjectId};
use crate::api::client::Grant;
use crate::api::trust::{KeyName, Trust};
use crate::context::partition::Context;
use crate::ids::ConnectionId;

impl Gateway {
    /// Whether an operator has withdrawn what this grant gave.
    pub(super) fn check_grant(&self, cx: &mut Context, grant: &Grant) -> Result<(), Failure> {
        self.check_key(cx, &grant.key)?;
        match cx.bans.get(&grant.subject) {
            Some(ban) if ban.holds_at(cx.now.wall) => {
                Err(refusal(cx, Refused::Banned, Code::Denied, format!("banned: {}", ban.reason)))
            }
            _ => Ok(()),
        }
    }

    fn check_key(&self, cx: &mut Context, key: &KeyName) -> Result<(), Failure> {
        if self.trust.as_ref().is_some_and(|trust| !trust.accepts(key)) {
            let reason = "the key that signed the token was revoked; log in again";
            return Err(refusal(cx, Refused::BadToken, Code::Denied, reason));
        }
        Ok(())
    }

    /// Ends a connection and its sessions, if its grant no longer holds.
    pub(super) fn review(&mut self, cx: &mut Context, id: ConnectionId) {
        let connection = &self.connections[&id];
        let checked = connection.keys().try_for_each(|key| self.check_key(cx, key));
        let Err(why) = checked.and_then(|()| self.check_grant(cx, &connection.grant)) else {
            return;
        };
        let Some(connection) = self.remove(id) else { return };
        self.shared.disconnect_notices.add_denied(cx, &connection);
        refuse(cx, id, why);
    }

    pub(crate) fn enforce_ban(&mut self, cx: &mut Context, subject: &str) {
        for id in self.subjects.connections(SubjectId::of(subject)).to_vec() {
            self.review(cx, id);
        }
    }

    pub(crate) fn set_trust(&mut self, cx: &mut Context, trust: Trust) {
        let revoked =
            self.connections.iter().filter(|(_, it)| it.keys().any(|key| !trust.accepts(key)));
        let revoked: Vec<_> = revoked.map(|(id, _)| *id).collect();
        self.trust = Some(trust);
        revoked.into_iter().for_each(|id| self.review(cx, id));
    }

    pub(crate) fn list(&self, filter: &ConnectionFilter) -> ConnectionList {
        let is_wanted = |grant: &Grant| {
            filter.subject.as_ref().is_none_or(|subject| *subject == grant.subject)
                && filter.key.as_ref().is_none_or(|key| *key == grant.key)
                && (grant.backend || !filter.backends)
        };
        let mut found: Vec<_> =
            self.connections.values().filter(|it| is_wanted(&it.grant)).collect();
        let most = filter.limit();
        let more = found.len().saturating_sub(most);
        if more > 0 {
            found.select_nth_unstable_by_key(most, |&it| &it.grant.subject);
            found.truncate(most);
        }
        found.sort_unstable_by_key(|&it| &it.grant.subject);
        let connections = found.into_iter().map(|it| {
            let Grant { subject, backend, key, expires, .. } = &it.grant;
            ConnectionInfo {
                subject: subject.clone(),
                backend: *backend,
                key: key.clone(),
                expires: *expires,
                resumes: !it.plain,
                channels: it.channels.len(),
            }
        });
        ConnectionList { connections: connections.collect(), more }
    }
}
