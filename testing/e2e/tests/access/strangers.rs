//! Connections that have shown no token cost little, and keep nobody out.

use std::{io::Write, net::TcpStream, sync::Arc};

use anyhow::{Context, Result, ensure};
use decant_client::{Client, Config};
use decant_harness::{
    check,
    cluster::Cluster,
    crowd::Crowd,
    eventually,
    raw::{RawClient, dial, trusting},
};
use decant_wire::{ClientFrame, json};
use futures_util::{SinkExt, StreamExt};
use tokio::{net::TcpSocket, task::JoinSet};
use tokio_rustls::TlsConnector;
use tungstenite::{
    Message, client::IntoClientRequest, protocol::frame::coding::CloseCode, stream::MaybeTlsStream,
};

use crate::{idlers, is_counted, log_in, many_files, player_token, start};

/// A connection to `n1` from another address of the loopback.
fn dial_from(cluster: &Cluster, source: [u8; 4]) -> Result<TcpStream> {
    let node = cluster.door_addresses()[0];
    let stream = cluster.tasks().block_on(async {
        let socket = TcpSocket::new_v4()?;
        socket.bind((source, 0).into())?;
        socket.connect(node).await?.into_std()
    });
    Ok(stream?)
}

#[test]
fn a_flood_of_bare_connections_pushes_out_only_its_own() -> Result<()> {
    let Some(_files) = many_files() else { return Ok(()) };
    let cluster = start(1, &["limits.connections=100", "limits.hello_ms=60000"])?;
    let crowd = Crowd::start(&cluster)?;
    let mut slow = RawClient::stranger(&cluster, "n1");
    let flood: Result<Vec<_>> = (0..1000).map(|_| dial_from(&cluster, [127, 9, 9, 9])).collect();
    let _flood = flood?;

    // This one is accepted behind the whole flood.
    log_in(&cluster, "n1", &player_token(&cluster, "late"))?;
    slow.hello(&player_token(&cluster, "oldest"), None)?;
    ensure!(cluster.refusals("n1", "evicted")? > 800);
    crowd.finish_undisturbed()
}

#[test]
fn behind_a_balancer_each_client_counts_by_its_own_address() -> Result<()> {
    let balancer =
        "balancer={ url = 'ws://balancer/', trusted = ['127.0.0.0/8'], header = 'X-Real-IP' }";
    let settings =
        [balancer, "clients.tls=false", "limits.strangers_per_address=3", "limits.hello_ms=60000"];
    let cluster = start(1, &settings)?;
    let url = cluster.client_url("n1").replace("wss:", "ws:");
    let open = |address: &str| -> Result<RawClient> {
        let mut request = url.as_str().into_client_request()?;
        request.headers_mut().insert("X-Real-IP", address.parse()?);
        let socket = tungstenite::client(request, MaybeTlsStream::Plain(dial(&url)))?.0;
        Ok(RawClient { socket, joins: Vec::new() })
    };
    let honest: Result<Vec<_>> = (1..=10).map(|last| open(&format!("192.0.2.{last}"))).collect();
    let flood: Result<Vec<_>> = (0..4).map(|_| open("203.0.113.7")).collect();
    let mut flood = flood?;

    let Message::Close(Some(close)) = flood[0].socket.read()? else { anyhow::bail!("no reason") };
    ensure!(close.code == CloseCode::Policy && close.reason.contains("too many"), "{close:?}");
    for (number, mut client) in honest?.into_iter().chain(flood.drain(1..)).enumerate() {
        client.hello(&player_token(&cluster, &number.to_string()), None)?;
    }
    Ok(())
}

#[test]
fn a_stranger_has_a_few_kilobytes_and_a_few_seconds() -> Result<()> {
    let cluster = start(1, &["limits.hello_ms=2000"])?;
    let mut silent = RawClient::stranger(&cluster, "n1");

    // Only the head of a text message of 1 MiB.
    let mut large = RawClient::stranger(&cluster, "n1");
    large.socket.get_mut().write_all(&[0x81, 0xff, 0, 0, 0, 0, 0, 0x10, 0, 0, 0, 0, 0, 0])?;
    large.socket.get_mut().flush()?;
    ensure!(large.read_close() == CloseCode::Size);

    let mut chatty = RawClient::stranger(&cluster, "n1");
    (0..400).try_for_each(|_| chatty.socket.write(Message::Pong(vec![0; 100].into())))?;
    chatty.socket.flush()?;
    ensure!(chatty.read_close() == CloseCode::Policy);
    ensure!(silent.read_close() == CloseCode::Policy);
    let counts = || {
        Ok::<_, anyhow::Error>([
            cluster.refusals("n1", "hello_too_large")?,
            cluster.refusals("n1", "hello_late")?,
        ])
    };
    eventually(|| check!(counts()? == [2, 1], "the counts are {:?}", counts()))
}

#[test]
fn five_thousand_plain_clients_of_one_address_log_in_at_once_and_at_the_first_try() -> Result<()> {
    let Some(_files) = many_files() else { return Ok(()) };
    let cluster = start(1, &[])?;
    let tls = TlsConnector::from(Arc::new(trusting(&cluster).with_no_client_auth()));
    let (node, url) = (cluster.door_addresses()[0], cluster.client_url("n1"));
    let (runtime, mut logins) = (tokio::runtime::Runtime::new()?, JoinSet::new());
    for number in 0..5000 {
        let token = player_token(&cluster, &number.to_string());
        let hello = json::encode_client(&ClientFrame::Hello {
            token,
            session: None,
            epoch: 0,
            window: 0,
            clock: false,
        });
        let (tls, url) = (tls.clone(), url.clone());
        let login = async move {
            let stream = tls.connect(node.ip().into(), tokio::net::TcpStream::connect(node).await?);
            let (mut socket, _) = tokio_tungstenite::client_async(url, stream.await?).await?;
            socket.send(hello.into()).await?;
            let answer = socket.next().await.context("no answer")??;
            check!(answer.to_text()?.contains("welcome"), "{answer}").map(|()| socket)
        };
        logins.spawn_on(login, runtime.handle());
    }
    let _open: Vec<_> = runtime.block_on(logins.join_all()).into_iter().collect::<Result<_>>()?;
    ensure!(cluster.refusals("n1", "evicted")? + cluster.refusals("n1", "hello_late")? == 0);
    Ok(())
}

/// The library dials up to three times while it waits, so some of its spare dials may be evicted.
#[test]
fn five_thousand_clients_of_one_address_log_in_at_once_and_hand_over() -> Result<()> {
    let Some(_files) = many_files() else { return Ok(()) };
    let cluster = start(4, &[])?;
    let tls = Some(Arc::new(trusting(&cluster).with_no_client_auth()));
    // The cluster's own runtime serves its directory, which these would starve.
    let (runtime, mut logins) = (tokio::runtime::Runtime::new()?, JoinSet::new());
    for number in 0..5000 {
        let token = player_token(&cluster, &number.to_string());
        let config = Config { tls: tls.clone(), ..Config::new([cluster.client_url("n1")], token) };
        logins.spawn_on(Client::connect(config), runtime.handle());
    }
    let clients: Result<Vec<_>, _> = runtime.block_on(logins.join_all()).into_iter().collect();
    let clients = clients?;

    cluster.drain("n1")?;
    let has_left =
        |client: &Client| client.status().borrow().node.as_ref().is_some_and(|it| it != "n1");
    eventually(|| check!(clients.iter().all(has_left), "a client has no new connection"))?;
    let resumes: u64 = clients.iter().map(|client| client.status().borrow().resumes).sum();
    check!(resumes == 0, "{resumes} connections were lost")
}

#[test]
fn idle_connections_to_the_admin_port_keep_no_operator_and_no_health_check_out() -> Result<()> {
    let Some(_files) = many_files() else { return Ok(()) };
    let cluster = start(1, &[])?;
    let _idlers = idlers(&cluster.admin_address("n1").to_string(), 600);
    ensure!(cluster.admin_get("n1", "/healthz", "none")?.starts_with("HTTP/1.1 200"));
    is_counted(&cluster, "admin_evicted")
}

#[test]
fn a_stranger_on_the_admin_port_gets_one_request_and_its_handshakes_take_turns() -> Result<()> {
    use std::io::{Read, Write};

    const HANDSHAKES: u32 = 200;
    let cluster = start(1, &[])?;
    let address = cluster.admin_address("n1").to_string();
    let (mut socket, mut answers) = (idlers(&address, 1).remove(0), String::new());
    socket.write_all("GET /healthz HTTP/1.1\r\n\r\n".repeat(5).as_bytes())?;
    socket.read_to_string(&mut answers)?;
    ensure!(answers.matches("HTTP/1.1 200").count() == 1, "it was told {answers}");

    let tls = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    );
    let tls = tls
        .with_safe_default_protocol_versions()?
        .with_root_certificates(rustls::RootCertStore::empty());
    let mut hello = Vec::new();
    rustls::ClientConnection::new(tls.with_no_client_auth().into(), "decant".try_into()?)?
        .write_tls(&mut hello)?;
    let (mut strangers, began) = (idlers(&address, HANDSHAKES as usize), std::time::Instant::now());
    strangers.iter_mut().try_for_each(|it| it.write_all(&hello))?;
    strangers.iter_mut().try_for_each(|it| it.read_exact(&mut [0]))?;
    let least = std::time::Duration::from_millis(2) * (HANDSHAKES - 1);
    ensure!(began.elapsed() >= least, "all were answered in {:?}", began.elapsed());
    Ok(())
}
