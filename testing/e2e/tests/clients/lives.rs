//! What the Rust client does while a fetch or an ask is still open.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_client::{Client, Error};
use decant_credentials::Claims;
use decant_e2e::{
    guest::WhoAmI,
    pitch::{Pitch, Referee, Wait},
};
use tokio::{sync::Barrier, time::timeout};

use crate::{config, one_node};

#[test]
fn a_client_leaves_though_an_ask_waits_and_gets_the_answers_that_exist() -> Result<()> {
    let cluster = one_node()?;
    cluster.tasks().block_on(async {
        let client = Client::connect(config(&cluster, cluster.token("ada", &["*"], true))).await?;
        let pitch = client.join(Pitch::at(1).address().clone()).await?;
        let waiting = pitch.start_ask(&Wait::ForRelease).await?;
        let answered = pitch.start_ask(&Referee::Count).await?;
        timeout(Duration::from_secs(20), pitch.leave()).await??;
        ensure!(answered.await? == 1);
        let waited = waiting.await;
        ensure!(matches!(waited, Err(Error::Failed { .. })), "{waited:?}");
        Ok(())
    })
}

#[test]
fn a_late_fetch_replaces_no_newer_token() -> Result<()> {
    let cluster = one_node()?;
    let token = |role: &str, seconds| {
        let mut claims = Claims::new("ada", ["*"], Duration::from_secs(seconds));
        claims.others.insert("role".into(), role.into());
        cluster.credentials().mint(&claims)
    };
    let (fetched, meeting) = (token("idle", 600), Arc::new(Barrier::new(2)));
    let at_service = meeting.clone();
    let config = config(&cluster, token("idle", 4)).renew_with(move || {
        let (fetched, meeting) = (fetched.clone(), at_service.clone());
        async move {
            meeting.wait().await;
            meeting.wait().await;
            Some(fetched)
        }
    });
    cluster.tasks().block_on(async {
        let client = Client::connect(config).await?;
        meeting.wait().await;
        client.set_token(token("playing", 600));
        meeting.wait().await;
        let guest = client.join("guest/1".parse()?).await?;
        let (.., role) = guest.ask(&WhoAmI("role".into())).await?;
        ensure!(role.as_deref() == Some("playing"), "{role:?}");
        Ok(())
    })
}
