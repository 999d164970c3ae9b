//! Clients whose links take many seconds for one delivery.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use decant_client::{Client, Config};
use decant_e2e::{
    puppet::{Noise, Order},
    troublemaker::{Add, Dawdle},
};
use decant_harness::{
    cluster::{Cluster, Plan},
    raw::RawClient,
};
use decant_wire::{Channel, ClientFrame, json, typed};

use crate::{balancer::Balancer, config, plan};

/// Has a push of this size come, while the client sends a move twice a second.
fn download(bytes: usize, bytes_per_second: u32) -> Result<()> {
    let (cluster, balancer) = Balancer::start(Plan { nodes: 1, ..plan() })?;
    balancer.throttle(bytes_per_second);
    cluster.tasks().block_on(async {
        let config = config(&cluster, cluster.token("ann", &["*"], false));
        let client =
            Client::connect(Config { doors: vec![balancer.url.clone()], ..config }).await?;
        let puppet = client.subscribe("puppet/loud".parse()?).await?;
        puppet.tell(&Order::Shout(bytes)).await?;
        let push = loop {
            match tokio::time::timeout(Duration::from_millis(500), puppet.next_push()).await {
                Ok(push) => break push?,
                Err(_) => _ = puppet.tell(&Order::Count).await?,
            }
            ensure!(client.status().borrow().resumes == 0, "it has reconnected");
        };
        ensure!(push.read::<Noise>()?.is_some_and(|it| it.text.len() == bytes));
        Ok(())
    })
}

#[test]
fn a_download_of_eight_seconds_costs_no_reconnect() -> Result<()> {
    download(2_000_000, 250_000)
}

/// The node has nothing left to send, so only the client can tell this from a broken path.
#[test]
fn a_long_download_that_a_proxy_has_buffered_costs_no_reconnect() -> Result<()> {
    download(100_000, 3000)
}

/// Each asks for more than the kernel buffers, so together they empty their node's pool of output.
#[test]
fn clients_that_read_steadily_are_not_closed_while_their_node_has_no_room_for_more() -> Result<()> {
    const BYTES: usize = 4_000_000;
    let settings = ["limits.player.delivered_bytes_per_second=100000000"];
    let (cluster, balancer) = Balancer::start(Plan { nodes: 1, ..plan() }.with(&settings))?;
    balancer.throttle(400_000);
    let fetch = |number: usize| -> Result<()> {
        let mut client = RawClient::stranger_at(&cluster, &balancer.url);
        client.hello(&cluster.token(&format!("reader-{number}"), &["*"], false), None)?;
        client.subscribe(&format!("puppet/{number}").parse()?)?;
        for _ in 0..2 {
            client.call(&Order::Shout(BYTES))?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let readers = Vec::from_iter((0..3).map(|number| scope.spawn(move || fetch(number))));
        readers.into_iter().try_for_each(|it| it.join().unwrap())
    })?;
    ensure!(cluster.refusals("n1", "stalled")? == 0, "a reader was taken for stalled");
    Ok(())
}

#[test]
fn eight_slow_downloads_hold_up_no_large_delivery_and_none_is_closed() -> Result<()> {
    download_eight_at_once(&Order::Shout(4_000_000))
}

#[test]
fn eight_slow_downloads_that_are_six_times_as_long_in_json_are_not_closed() -> Result<()> {
    download_eight_at_once(&Order::Beep(800_000))
}

/// Together they hold more than the edge would allow by itself.
fn download_eight_at_once(order: &Order) -> Result<()> {
    let (cluster, balancer) = Balancer::start(Plan { nodes: 1, ..plan() })?;
    balancer.throttle(150_000);
    let fetch = |url: &str, number: usize| -> Result<()> {
        let mut client = RawClient::stranger_at(&cluster, url);
        client.hello(&cluster.token(&format!("reader-{number}"), &["*"], false), None)?;
        client.subscribe(&format!("puppet/{number}").parse()?)?;
        client.call(order)?;
        Ok(())
    };
    thread::scope(|scope| {
        let (fetch, url) = (&fetch, &balancer.url);
        let slow = Vec::from_iter((0..8).map(|number| scope.spawn(move || fetch(url, number))));
        thread::sleep(Duration::from_secs(2));
        let began = Instant::now();
        fetch(&cluster.client_url("n1"), 8)?;
        println!("the quick download took {:?}", began.elapsed());
        ensure!(!slow.iter().any(|it| it.is_finished()), "it has waited for a slow download");
        balancer.throttle(100_000_000);
        slow.into_iter().try_for_each(|it| it.join().unwrap())
    })?;
    ensure!(cluster.refusals("n1", "stalled")? == 0, "a reader was taken for stalled");
    Ok(())
}

/// A second's answers are about a quarter of what a session may leave unread.
fn ask_a_thousand_times_at_once(bytes_per_second: u64) -> Result<()> {
    let rate = format!("limits.player.bytes_per_second={bytes_per_second}");
    let settings =
        [&rate, "limits.player.messages_per_second=100", "protocol.retention_bytes=524288"];
    let cluster = Cluster::start(Plan { nodes: 1, ..plan() }.with(&settings))?;
    cluster.tasks().block_on(async {
        let client = Client::connect(config(&cluster, cluster.token("ann", &["*"], false))).await?;
        let (puppet, mut asks) = (client.subscribe("puppet/loud".parse()?).await?, Vec::new());
        for _ in 0..1000 {
            asks.push(puppet.start_ask(&Order::Shout(1000)).await?);
        }
        for ask in asks {
            ask.await?;
        }
        Ok(())
    })
}

#[test]
fn a_burst_of_asks_beyond_the_rate_of_messages_gets_all_its_answers() -> Result<()> {
    ask_a_thousand_times_at_once(1 << 20)
}

#[test]
fn a_burst_of_asks_beyond_the_rate_of_bytes_gets_all_its_answers() -> Result<()> {
    ask_a_thousand_times_at_once(9000)
}

/// What it sends takes nine seconds at its rate, and another's pushes come to its limit in two.
fn upload_beyond_the_rate(flooders: usize) -> Result<()> {
    let settings = ["limits.player.bytes_per_second=300000", "protocol.retention_bytes=1048576"];
    let cluster = Cluster::start(Plan { nodes: 1, ..plan() }.with(&settings))?;
    flood(&cluster, flooders, &Dawdle("x".repeat(15_000).into()))?;
    cluster.tasks().block_on(async {
        let ann = Client::connect(config(&cluster, cluster.token("ann", &["*"], false))).await?;
        let shop = Client::connect(config(&cluster, cluster.token("shop", &["*"], true))).await?;
        let (room, counter) =
            (ann.subscribe("puppet/loud".parse()?).await?, ann.join("counter/1".parse()?).await?);
        let (speaker, began) = (shop.join("puppet/loud".parse()?).await?, Instant::now());
        let upload = async {
            for _ in 0..330 {
                counter.tell(&Add(Some("x".repeat(10_000)))).await?;
            }
            counter.flush().await?;
            room.ask(&Order::Show).await?;
            anyhow::Ok(())
        };
        let speak = async {
            loop {
                speaker.ask(&Order::Shout(10_000)).await?;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let listen = async {
            loop {
                room.next_push().await?;
            }
        };
        tokio::select! { end = upload => end, end = speak => end, end = listen => end }?;
        ensure!(
            began.elapsed() > Duration::from_secs(5),
            "its rate held for only {:?}",
            began.elapsed()
        );
        Ok(())
    })
}

#[test]
fn a_player_who_uploads_beyond_its_rate_is_not_closed_for_what_it_is_sent_meanwhile() -> Result<()>
{
    upload_beyond_the_rate(0)
}

/// The others fill half of the pool of input, so it isn't read ahead of its rate.
#[test]
fn a_player_who_uploads_beyond_its_rate_is_not_closed_beside_a_busy_actor() -> Result<()> {
    upload_beyond_the_rate(5)
}

/// Each player leaves 600 KB unconfirmed, and then sends as fast as it is read until its node ends.
fn flood(cluster: &Cluster, players: usize, message: &impl typed::Message) -> Result<()> {
    let (channel, message) = (Channel(2), typed::pack(message)?);
    let tell = ClientFrame::Send { channel, seq: None, received: 0, ask: false, message };
    for number in 0..players {
        let mut client = RawClient::resumable(cluster, &format!("flooder-{number}"), 1)?;
        client.subscribe(&format!("puppet/{number}").parse()?)?;
        client.call(&Order::Shout(600_000))?;
        let actor = "counter/flooded".parse()?;
        client.send(&ClientFrame::Join {
            channel,
            actor,
            subscribe: false,
            repeat: None,
            stamp: None,
        });
        let text = json::encode_client(&tell);
        thread::spawn(move || while client.socket.send(text.clone().into()).is_ok() {});
    }
    Ok(())
}

/// A window of each would be nearly twice the pool of input.
fn send_large_messages_beside_a_flood(limit: &str, rate: u64, bytes: usize) -> Result<()> {
    let setting = format!("limits.player.{limit}_per_second={rate}");
    let cluster = Cluster::start(Plan { nodes: 1, ..plan() }.with(&[&setting]))?;
    flood(&cluster, 12, &Add(Some("x".repeat(bytes))))?;
    cluster.tasks().block_on(async {
        let ann = Client::connect(config(&cluster, cluster.token("ann", &["*"], false))).await?;
        let (counter, large) = (ann.join("counter/1".parse()?).await?, "x".repeat(200_000));
        for _ in 0..6 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let add = Add(Some(large.clone()));
            let answer = tokio::time::timeout(Duration::from_secs(20), counter.ask(&add)).await;
            answer.context("the large message was held up")??;
        }
        anyhow::Ok(())
    })?;
    ensure!(cluster.refusals("n1", limit)? > 0, "nobody was over its rate");
    Ok(())
}

#[test]
fn players_who_send_beyond_their_rate_of_bytes_hold_up_no_large_message_of_another() -> Result<()> {
    send_large_messages_beside_a_flood("bytes", 500_000, 15_000)
}

#[test]
fn players_beyond_their_rate_of_messages_hold_up_no_large_message_of_another() -> Result<()> {
    send_large_messages_beside_a_flood("messages", 200, 1000)
}
