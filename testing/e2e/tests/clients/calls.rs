//! What the libraries' calls promise, on a healthy cluster.

use std::time::Duration;

use anyhow::Result;
use arcade::{
    chat::{LONGEST_LINE, Said, Say},
    player::GetProfile,
};
use decant::data;
use decant_client::{Client, Code, Config, Error, Failure};
use decant_e2e::shop::{Buy, Offend, Shut};
use decant_harness::{
    cluster::Cluster,
    raw::{CHANNEL, RawClient},
};
use decant_wire::{ClientFrame, DoorFrame};

use crate::{config, one_node, program};

fn with_backend(test: impl AsyncFnOnce(&Cluster, Client) -> Result<()>) -> Result<()> {
    let cluster = one_node()?;
    cluster.tasks().block_on(async {
        let token = cluster.token("backend", &["lobby/*", "player/*", "shop/*"], true);
        test(&cluster, Client::connect(config(&cluster, token)).await?).await
    })
}

fn say(text: impl ToString) -> Say {
    Say { text: text.to_string() }
}

#[test]
fn the_typescript_calls_keep_their_promises() -> Result<()> {
    let cluster = one_node()?;
    let std::process::Output { status, stdout, stderr } =
        program::command(&cluster, &cluster.doors(), "calls").output()?;
    assert!(status.success(), "{}", String::from_utf8_lossy(&[stdout, stderr].concat()));
    Ok(())
}

#[test]
fn connecting_says_why_it_failed() -> Result<()> {
    with_backend(async |cluster, _| {
        let refused = Client::connect(config(cluster, "not a token".into())).await.err();
        assert!(matches!(refused, Some(Error::SessionOver(Failure { code: Code::Denied, .. }))));

        let connect_timeout = Duration::from_secs(3);
        let untrusted = Config { connect_timeout, ..Config::new(cluster.doors(), "") };
        let error = Client::connect(untrusted).await.err().unwrap();
        assert!(
            matches!(&error, Error::Unreachable(why) if why.contains("certificate")),
            "{error}"
        );
        Ok(())
    })
}

#[test]
fn a_failure_costs_only_its_own_message_or_channel() -> Result<()> {
    with_backend(async |_, client| {
        let uncovered = client.join("room/1".parse()?).await.err();
        assert!(matches!(uncovered, Some(Error::Closed(Failure { code: Code::Denied, .. }))));

        let lobby = client.join("lobby/main".parse()?).await?;
        let asked = lobby.ask(&GetProfile {}).await;
        assert!(matches!(asked, Err(Error::Failed { seq: 1, why }) if why.code == Code::Unknown));
        assert!(matches!(lobby.tell(&say("x".repeat(1 << 20))).await, Err(Error::TooLarge(_))));
        assert_eq!(lobby.tell(&GetProfile {}).await?, 2);
        assert!(matches!(lobby.next_push().await, Err(Error::Failed { seq: 2, .. })));

        let answer = lobby.start_ask(&say("still here")).await?;
        lobby.leave().await?;
        assert_eq!(answer.await?.node, "n1");
        assert!(matches!(lobby.tell(&say("late")).await, Err(Error::Closed(_))));
        Ok(())
    })
}

/// All has arrived before the first is read, so no timing gives the order away.
#[test]
fn answers_and_pushes_come_in_the_order_of_their_turns() -> Result<()> {
    with_backend(async |_, client| {
        let lobby = client.subscribe("lobby/main".parse()?).await?;
        let mut asks = Vec::new();
        for number in 0..50 {
            asks.push(lobby.ask_among_pushes(&say(number)).await?);
        }
        let failing = lobby.ask_among_pushes(&GetProfile {}).await?;
        lobby.ask(&say("last")).await?;
        let next_line = async || anyhow::Ok(lobby.next_push().await?.read::<Said>()?.unwrap().text);
        for (number, asked) in asks.iter().enumerate() {
            assert_eq!(next_line().await?, number.to_string());
            let answer = lobby.next_push().await?;
            assert!(answer.answer_to(asked)?.is_some() && answer.answer_to(&failing)?.is_none());
        }
        let failure = lobby.next_push().await;
        assert!(matches!(failure, Err(Error::Failed { seq, .. }) if seq == failing.seq()));
        assert_eq!(next_line().await?, "last");
        Ok(())
    })
}

#[test]
fn a_channel_whose_number_is_used_again_acknowledges_nothing_of_the_earlier_one() -> Result<()> {
    let cluster = one_node()?;
    let mut client = RawClient::joined(&cluster, "n1", "counter/1");
    client.ask("add")?;
    client.send(&ClientFrame::Leave { channel: CHANNEL });
    assert_eq!(client.failure().code, Code::Left);

    let actor = "counter/1".parse()?;
    client.send(&ClientFrame::Join {
        channel: CHANNEL,
        actor,
        subscribe: false,
        repeat: None,
        stamp: None,
    });
    client.post(None, "add", ());
    let frame = client.frame();
    assert!(
        matches!(&frame, Some(DoorFrame::Closed { ack: 0, why, .. }) if why.code == Code::Malformed),
        "{frame:?}"
    );
    Ok(())
}

#[test]
fn no_failure_is_taken_for_a_success() -> Result<()> {
    /// A client that is behind the game, and doesn't know that buying can fail.
    #[data]
    struct OldBuy(u64);
    #[data]
    struct Receipt {
        change: Option<u64>,
    }
    decant::message!(OldBuy, "buy" => Receipt);

    with_backend(async |cluster, client| {
        let shop = client.join("shop/1".parse()?).await?;
        assert_eq!(shop.ask(&Buy(1000)).await?, Err("too dear".into()));
        assert!(matches!(shop.ask(&OldBuy(1000)).await, Err(Error::Body(_))));

        shop.tell(&GetProfile {}).await?;
        assert!(matches!(shop.flush().await, Err(Error::Failed { seq: 3, .. })));
        shop.flush().await?;

        // Both messages are on their way before the shop shuts.
        cluster.pause("n1")?;
        shop.tell(&Shut {}).await?;
        shop.tell(&Buy(1)).await?;
        let (closed, resumed) =
            tokio::join!(biased; client.close(), async { cluster.resume("n1") });
        assert!(matches!(closed, Err(Error::Closed(Failure { code: Code::Ended, .. }))));
        resumed
    })
}

#[test]
fn closing_fails_for_a_channel_that_has_ended_before_unless_a_call_has_said_so() -> Result<()> {
    with_backend(async |cluster, _| {
        for flushes in [false, true] {
            let token = cluster.token("backend", &["shop/*"], true);
            let client = Client::connect(config(cluster, token)).await?;
            let shop = client.join(format!("shop/{flushes}").parse()?).await?;
            cluster.pause("n1")?;
            shop.tell(&Shut {}).await?;
            shop.tell(&Buy(1)).await?;
            cluster.resume("n1")?;
            shop.closed().await;
            let told = if flushes { shop.flush().await } else { client.close().await };
            assert!(matches!(told, Err(Error::Closed(Failure { code: Code::Ended, .. }))));
            client.close().await?;
        }
        Ok(())
    })
}

#[test]
fn closing_fails_if_a_tell_has_failed() -> Result<()> {
    with_backend(async |_, client| {
        client.join("shop/1".parse()?).await?.tell(&GetProfile {}).await?;
        assert!(matches!(client.close().await, Err(Error::Failed { seq: 1, .. })));
        Ok(())
    })
}

#[test]
fn each_tell_that_has_failed_is_named_once() -> Result<()> {
    with_backend(async |_, client| {
        let shop = client.join("shop/1".parse()?).await?;
        for _ in 0..4 {
            shop.tell(&GetProfile {}).await?;
        }
        assert!(matches!(shop.next_push().await, Err(Error::Failed { seq: 1, .. })));
        assert!(matches!(shop.flush().await, Err(Error::Failed { seq: 2, .. })));
        assert!(matches!(shop.leave().await, Err(Error::Failed { seq: 3, .. })));
        assert!(matches!(client.close().await, Err(Error::Failed { seq: 4, .. })));
        Ok(client.close().await?)
    })
}

#[test]
fn a_close_tells_an_ask_that_has_run_from_one_that_has_not() -> Result<()> {
    with_backend(async |_, client| {
        let shop = client.join("shop/1".parse()?).await?;
        let (ran, late) = tokio::join!(biased; shop.ask(&Offend {}), shop.ask(&Buy(1)));
        assert!(matches!(ran, Err(Error::Failed { seq: 1, why }) if why.code == Code::Ended));
        assert!(matches!(late, Err(Error::Closed(why)) if why.code == Code::Ended));
        Ok(())
    })
}

#[test]
fn a_sender_waits_while_nothing_is_acknowledged_and_closing_sends_the_rest() -> Result<()> {
    with_backend(async |cluster, client| {
        let token = cluster.token("listener", &["lobby/*"], false);
        let listener = Client::connect(config(cluster, token)).await?;
        let listener = listener.subscribe("lobby/main".parse()?).await?;
        let lobby = client.join("lobby/main".parse()?).await?;

        cluster.pause("n1")?;
        let mut said = 0;
        let wait = Duration::from_millis(200);
        while tokio::time::timeout(wait, lobby.tell(&say(said))).await.is_ok() {
            said += 1;
            assert!(said <= 1024, "no back-pressure");
        }
        cluster.resume("n1")?;
        for number in said..5000 {
            lobby.tell(&say(number)).await?;
        }
        client.close().await?;
        for number in 0..5000 {
            let said = listener.next_push().await?.read::<Said>()?.unwrap();
            assert_eq!(said.text, number.to_string());
        }
        Ok(())
    })
}

#[test]
fn unread_pushes_block_no_answer_and_end_with_a_reason_not_a_gap() -> Result<()> {
    with_backend(async |_, client| {
        let unread = client.subscribe("lobby/main".parse()?).await?;
        let lobby = client.join("lobby/main".parse()?).await?;
        let line = |number: usize| format!("{number:LONGEST_LINE$}");
        for number in 0..170_000 {
            lobby.tell(&say(line(number))).await?;
        }
        lobby.ask(&say("done")).await?;
        assert!(matches!(unread.closed().await, Error::Closed(why) if why.code == Code::TooSlow));
        let mut count = 0;
        while let Ok(push) = unread.next_push().await {
            assert_eq!(push.read::<Said>()?.unwrap().text, line(count));
            count += 1;
        }
        assert!((1..170_000).contains(&count));
        Ok(())
    })
}
