//! Deliveries in pieces, whose connection changes or moves halfway.

use std::{thread, time::Duration};

use anyhow::{Context, Result, ensure};
use decant_client::{Client, Config, Status};
use decant_e2e::puppet::{Noise, Order};
use decant_harness::{
    cluster::{Cluster, Plan},
    raw::RawClient,
    say_skipped,
};
use decant_wire::{ClientFrame, Delivery, DoorFrame, binary, typed};

use crate::{balancer::Balancer, config, plan, talk::PATIENCE};

/// Has `upset` do something to a client's node, a second into one of two downloads of four seconds.
fn download_through(upset: fn(&Cluster, &Balancer, &str) -> Result<()>) -> Result<Status> {
    const BYTES: usize = 800_000;
    let (cluster, balancer) = Balancer::start(Plan { nodes: 4, ..plan() })?;
    balancer.throttle(200_000);
    let config = config(&cluster, cluster.token("ann", &["*"], false));
    let config = Config { doors: vec![balancer.url.clone()], ..config };
    let client = cluster.tasks().block_on(Client::connect(config))?;
    let puppet = cluster.tasks().block_on(client.subscribe("puppet/loud".parse()?))?;
    let node = client.status().borrow().node.clone().context("it isn't connected")?;
    thread::scope(|scope| {
        let trouble = scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            upset(&cluster, &balancer, &node)
        });
        cluster.tasks().block_on(async {
            puppet.tell(&Order::Shout(BYTES)).await?;
            tokio::time::sleep(Duration::from_secs(2)).await;
            puppet.tell(&Order::Shout(BYTES)).await?;
            for number in 1..=2 {
                let push = tokio::time::timeout(PATIENCE, puppet.next_push()).await??;
                let noise = push.read::<Noise>()?.context("another push came")?;
                ensure!(noise.number == number && noise.text == "x".repeat(BYTES));
            }
            Ok(())
        })?;
        trouble.join().unwrap()
    })?;
    Ok(client.status().borrow().clone())
}

#[test]
fn a_download_outlasts_a_handover() -> Result<()> {
    let status = download_through(|cluster, _, node| cluster.drain(node).map(drop))?;
    ensure!((status.handovers, status.resumes) == (1, 0), "{status:?}");
    Ok(())
}

#[test]
fn a_download_whose_path_breaks_comes_whole_on_the_next() -> Result<()> {
    let status = download_through(|_, balancer, _| {
        balancer.hold(|piece| piece.connection == 0);
        Ok(())
    })?;
    ensure!(status.resumes == 1, "{status:?}");
    Ok(())
}

/// Reads on to the end of a delivery, and returns that with the number of `Moved` frames before it.
fn assemble(client: &mut RawClient, mut whole: Vec<u8>) -> Result<(Noise, usize)> {
    let mut moves = 0;
    loop {
        match client.wait_for(Some)? {
            DoorFrame::Piece { last, bytes } => {
                whole.extend_from_slice(&bytes);
                if last {
                    break;
                }
            }
            other => {
                ensure!(whole.is_empty(), "{other:?} came between two pieces");
                moves += usize::from(matches!(other, DoorFrame::Moved { .. }));
            }
        }
    }
    match binary::decode_door(&mut whole.into())? {
        DoorFrame::Deliver { delivery: Delivery::Push(push), .. } => {
            Ok((typed::decode(&push.body)?, moves))
        }
        other => anyhow::bail!("the pieces make {other:?}"),
    }
}

#[test]
fn a_socket_that_moves_between_two_pieces_gets_the_rest_and_later_ones() -> Result<()> {
    const BYTES: usize = 3_500_000;
    let cluster = Cluster::start(Plan { nodes: 4, ..plan() })?;
    if !cluster.moves_sockets() {
        say_skipped("moving sockets needs root");
        return Ok(());
    }
    let mut client = RawClient::stranger_at(&cluster, &cluster.doors()[0]);
    let (token, mut hello) = (cluster.token("ann", &["*"], false), Vec::new());
    let frame =
        ClientFrame::Hello { token, session: None, epoch: 0, window: 4 << 20, clock: false };
    binary::encode_client(&frame, &mut hello);
    client.socket.send(hello.into())?;
    let node = client.wait_for(|frame| match frame {
        DoorFrame::Welcome { node, .. } => Some(node),
        _ => None,
    })?;
    client.subscribe(&"puppet/loud".parse()?)?;
    client.tell(1, &Order::Shout(BYTES));
    let first = client.wait_for(|frame| match frame {
        DoorFrame::Piece { bytes, .. } => Some(bytes),
        _ => None,
    })?;
    cluster.drain(&node)?;
    cluster.kill(&node)?;

    let (before, _) = assemble(&mut client, first.into())?;
    client.tell(2, &Order::Shout(BYTES));
    let (after, moves) = assemble(&mut client, Vec::new())?;
    ensure!((before.number, after.number, moves) == (1, 2, 1));
    ensure!([before, after].iter().all(|it| it.text == "x".repeat(BYTES)));
    Ok(())
}
