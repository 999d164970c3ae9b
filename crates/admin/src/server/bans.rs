//! Bans. They are kept in the directory, where every node watches them.

use std::time::Duration;

use decant_core::api::{
    access::Ban,
    directory::{BAN, Txn},
    operator::{MemberStatus, Refusal, Standing},
    orders::Order,
};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use super::node::{Answer, Node};
use crate::{BanOutcome, BanRequest, Banned, ClientError};

/// Every node holds every ban.
const MOST_BYTES: usize = 1024;
/// How many expired bans are removed with each request that changes a ban.
const REMOVED_AT_ONCE: usize = 50;
const CONFIRMATION_TIME: Duration = Duration::from_secs(3);
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    /// The bans that hold now.
    pub(super) async fn bans(&self) -> Answer<Vec<Banned>> {
        let now = self.status().await?.wall_time;
        Ok(self.stored_bans("")?.map(|it| it.1).filter(|it| it.ban.holds_at(now)).collect())
    }

    pub(super) fn ban_of(&self, subject: &str) -> Answer<Option<Ban>> {
        Ok(self.stored_bans(subject)?.find(|(_, it)| it.subject == subject).map(|(_, it)| it.ban))
    }

    pub(super) async fn ban(
        &self,
        request: BanRequest,
        order: Option<Order>,
    ) -> Answer<BanOutcome> {
        let BanRequest { subject, seconds, reason } = request;
        let reason = reason.unwrap_or_else(|| "an operator gave no reason".into());
        if subject.is_empty() || subject.len() + reason.len() > MOST_BYTES {
            let rule = format!("name a subject, and keep it and the reason to {MOST_BYTES} bytes");
            return Err(ClientError::BadRequest(rule));
        }
        if seconds == Some(0) {
            return Err(ClientError::BadRequest("a ban must last a second or more".into()));
        }
        let status = self.status().await?;
        if seconds.is_some() && !status.is_wall_time_checked {
            return Err(Refusal::NotReady.into());
        }
        let since = status.wall_time;
        let until = seconds.map(|seconds| since + Duration::from_secs(seconds));
        self.store_ban(&subject, Some(Ban { since, until, reason, handlers: Vec::new() }), order)
            .await
    }

    pub(super) async fn lift_ban(&self, subject: &str, order: Option<Order>) -> Answer<BanOutcome> {
        if subject.len() > MOST_BYTES && self.ban_of(subject)?.is_none() {
            return Err(ClientError::BadRequest(format!("keep the subject to {MOST_BYTES} bytes")));
        }
        self.store_ban(subject, None, order).await
    }

    /// Each with its text in the directory.
    fn stored_bans(&self, prefix: &str) -> Answer<impl Iterator<Item = (String, Banned)> + use<>> {
        let entries = self.entries(&key(prefix))?.into_iter();
        Ok(entries.filter_map(|(key, text)| {
            let ban = serde_json::from_str(&text).ok()?;
            Some((text, Banned { subject: key[BAN.len()..].into(), ban }))
        }))
    }

    async fn store_ban(
        &self,
        subject: &str,
        ban: Option<Ban>,
        order: Option<Order>,
    ) -> Answer<BanOutcome> {
        self.store((key(subject), ban.as_ref().map(value)), Vec::new(), order).await?;
        let members = self.cluster().await?.members;
        let living = members
            .iter()
            .filter(|it| matches!(it.standing, Standing::Active | Standing::Draining));
        let silent = join_all(living.map(|member| self.unless_confirmed(member, subject, &ban)));
        let unconfirmed = silent.await.into_iter().flatten().collect();
        self.remove_old_bans().await?;
        Ok(BanOutcome { unconfirmed })
    }

    /// The member's name, if it doesn't come to know this ban in time.
    async fn unless_confirmed(
        &self,
        member: &MemberStatus,
        subject: &str,
        ban: &Option<Ban>,
    ) -> Option<String> {
        let peer = self.peers.at(&member.identity.admin_address);
        let confirmation = async {
            while !peer.ban_of(subject).await.is_ok_and(|known| known == *ban) {
                sleep(CONFIRMATION_INTERVAL).await;
            }
        };
        timeout(CONFIRMATION_TIME, confirmation).await.err().map(|_| member.identity.name.clone())
    }

    /// Removes expired bans. If one was renewed meanwhile, or the directory is down, that is left
    /// to the next request.
    async fn remove_old_bans(&self) -> Answer<()> {
        let status = self.status().await.ok().filter(|it| it.is_wall_time_checked);
        let Some(now) = status.map(|it| it.wall_time) else { return Ok(()) };
        let old =
            self.stored_bans("")?.filter(|(_, it)| !it.ban.holds_at(now)).take(REMOVED_AT_ONCE);
        let expect: Vec<_> = old.map(|(stored, it)| (key(&it.subject), Some(stored))).collect();
        let write: Vec<_> = expect.iter().map(|(key, _)| (key.clone(), None)).collect();
        if !write.is_empty() {
            self.directory()?.transact(Txn { expect, write }).await;
        }
        Ok(())
    }
}

fn key(subject: &str) -> String {
    format!("{BAN}{subject}")
}

fn value(ban: &Ban) -> String {
    serde_json::to_string(ban).expect("a ban is plain data")
}
