//! Attempts to break in.

use std::{
    io::{Read, Write},
    sync::Arc,
    time::Duration,
};

use decant_core::version::Version;
use decant_credentials::{Claims, Credentials, PEER_NAME};
use decant_harness::{
    cluster::Cluster,
    raw::{CHANNEL, RawClient, dial, trusting},
};
use decant_wire::{ClientFrame, Code};
use rustls::{
    ClientConfig, ClientConnection, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

use crate::{eventually, start};

fn claims() -> Claims {
    Claims::new("eve", ["counter/*"], Duration::from_secs(600))
}

#[test]
fn only_a_good_token_opens_a_connection() {
    let cluster = start(1, &[]);
    let expired = Claims { expires: claims().expires - 1200, ..claims() };
    let tokens = [
        String::new(),
        "a.b.c".to_owned(),
        cluster.credentials().admin_token.clone(),
        cluster.credentials().mint(&expired),
        Credentials::generate(&[]).unwrap().mint(&claims()),
    ];
    for token in tokens {
        let mut eve = RawClient::stranger(&cluster, "n1");
        assert_eq!(eve.hello(&token, None).unwrap_err().code, Code::Denied);
        assert_eq!(eve.frame(), None);
    }
    assert_eq!(
        RawClient::stranger(&cluster, "n1").join("counter/1").unwrap_err().code,
        Code::Denied
    );
    let status = cluster.status("n1").unwrap();
    assert_eq!((status.actors, status.tombstones), (0, 0));
    RawClient::stranger(&cluster, "n1")
        .hello(&cluster.credentials().mint(&claims()), None)
        .unwrap();
}

#[test]
fn a_token_reaches_only_its_actors_and_cannot_be_swapped_for_another() {
    let cluster = start(1, &[]);
    let token = cluster.token("eve", &["counter/eve"], false);
    for actor in ["counter/ada", "counter/eve2"] {
        let mut eve = RawClient::stranger(&cluster, "n1");
        eve.hello(&token, None).unwrap();
        assert_eq!(eve.join(actor).unwrap_err().code, Code::Denied);
    }
    let mut eve = RawClient::stranger(&cluster, "n1");
    eve.hello(&token, None).unwrap();
    eve.join("counter/eve").unwrap();
    let second = eve.hello(&cluster.token("ada", &["counter/*"], false), None);
    assert_eq!(second.unwrap_err().code, Code::Malformed);
}

#[test]
fn nobody_resumes_the_session_of_another_even_knowing_its_name_and_binding() {
    let cluster = start(1, &[]);
    let mut ada = RawClient::stranger(&cluster, "n1");
    ada.hello(&cluster.token("ada", &["counter/*"], false), Some("secret")).unwrap();
    let binding = ada.join("counter/1").unwrap();
    ada.post(Some(1), "add", ());
    assert_eq!(ada.answer(), Ok(1));

    let mut eve = RawClient::stranger(&cluster, "n1");
    eve.hello(&cluster.credentials().mint(&claims()), Some("secret")).unwrap();
    let actor = "counter/1".parse().unwrap();
    eve.send(&ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 1, received: 0 });
    eve.post(Some(2), "add", ());
    assert!(eve.answer().is_err(), "she got Ada's unread answer, or ran a message as Ada");

    ada.post(Some(2), "add", ());
    assert_eq!(ada.answer(), Ok(2));
}

/// Says a well-formed hello on the peers' port, and returns whether the node answered it.
fn poses_as_a_peer(cluster: &Cluster, tls: Option<ClientConfig>) -> bool {
    let node = cluster.overview().unwrap().members.remove(0).identity;
    let hello = (Version::OLDEST, "decant", fastrand::u64(..).to_le_bytes(), node.id, 1u64);
    let hello = postcard::to_stdvec(&hello).unwrap();
    let frame = [&(hello.len() as u32).to_le_bytes()[..], &hello].concat();
    let (mut socket, mut answer) = (dial(&node.peer_address), [0; 12]);
    let exchange = match tls {
        None => socket.write_all(&frame).and_then(|()| socket.read_exact(&mut answer)),
        Some(tls) => {
            let tls = ClientConnection::new(Arc::new(tls), PEER_NAME.try_into().unwrap()).unwrap();
            let mut stream = StreamOwned::new(tls, socket);
            stream.write_all(&frame).and_then(|()| stream.read_exact(&mut answer))
        }
    };
    exchange.is_ok() && answer.ends_with(b"decant")
}

#[test]
fn only_a_peers_certificate_opens_the_peers_port() {
    let cluster = start(1, &[]);
    let showing = |certificate: &str, key: &str| {
        let certificate = CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap();
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap();
        Some(trusting(&cluster).with_client_auth_cert(vec![certificate], key).unwrap())
    };
    let (ours, theirs) = (cluster.credentials(), Credentials::generate(&[]).unwrap());
    assert!(!poses_as_a_peer(&cluster, None));
    assert!(!poses_as_a_peer(&cluster, Some(trusting(&cluster).with_no_client_auth())));
    assert!(!poses_as_a_peer(&cluster, showing(&theirs.peer_certificate, &theirs.peer_key)));
    assert!(!poses_as_a_peer(&cluster, showing(&ours.door_certificate, &ours.door_key)));
    assert!(poses_as_a_peer(&cluster, showing(&ours.peer_certificate, &ours.peer_key)));
}

#[test]
fn secrets_never_reach_the_log() {
    let cluster = start(1, &["log.level=debug", "log.format=json"]);
    let credentials = cluster.credentials();
    let good = credentials.mint(&claims());
    let forged = Credentials::generate(&[]).unwrap().mint(&claims());
    let session = "the-name-of-a-session";

    let mut player = RawClient::stranger(&cluster, "n1");
    player.hello(&good, Some(session)).unwrap();
    player.join("counter/1").unwrap();
    RawClient::stranger(&cluster, "n1").hello(&forged, None).unwrap_err();
    let mut clumsy = RawClient::stranger(&cluster, "n1");
    clumsy.socket.send(format!(r#"{{"type":"{good}"}}"#).into()).unwrap();
    clumsy.failure();
    cluster.status("n1").unwrap();

    let log = eventually("both refusals are logged", || {
        Some(cluster.log("n1")).filter(|log| log.matches("refused a client").count() == 2)
    });
    let keys =
        [&credentials.peer_key, &credentials.door_key].map(|key| key.lines().nth(2).unwrap());
    let tokens = [&good, &forged].map(|token| token.rsplit('.').next().unwrap());
    let others = [credentials.token_key.as_str(), &credentials.admin_token, session];
    for secret in keys.into_iter().chain(tokens).chain(others) {
        assert!(!log.contains(secret), "{secret} is in:\n{log}");
    }
    serde_json::from_str::<serde_json::Value>(log.lines().next().unwrap()).unwrap();
}

#[test]
fn resuming_from_before_what_was_acknowledged_holds_up_nobody() {
    let cluster = start(1, &[]);
    let token = cluster.token("eve", &["counter/*"], false);
    let mut eve = RawClient::stranger(&cluster, "n1");
    eve.hello(&token, Some("mine")).unwrap();
    let binding = eve.join("counter/1").unwrap();
    eve.post(Some(1), "add", ());
    assert_eq!(eve.answer(), Ok(1));
    let message = decant_wire::Message { name: "add".into(), body: vec![0xc0].into() };
    eve.send(&ClientFrame::Send {
        channel: CHANNEL,
        seq: Some(2),
        received: 1,
        ask: true,
        message,
    });
    assert_eq!(eve.answer(), Ok(2));

    // The actor has forgotten the first answer, so asking for it again can never succeed.
    let mut again = RawClient::stranger(&cluster, "n1");
    again.hello(&token, Some("mine")).unwrap();
    let actor = "counter/1".parse().unwrap();
    again.send(&ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 2, received: 0 });

    let mut ada = RawClient::stranger(&cluster, "n1");
    ada.hello(&cluster.token("ada", &["counter/*"], false), Some("hers")).unwrap();
    ada.join("counter/1").unwrap();
    ada.post(Some(1), "add", ());
    assert_eq!(ada.answer(), Ok(3));
}
