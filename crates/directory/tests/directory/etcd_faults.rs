//! What only etcd can get wrong: members, compaction, cluster ids and TLS.

use std::{fs, path::Path, time::Duration};

use decant_core::api::directory::Outcome;
use decant_directory::{Backend, EtcdOptions, EtcdTls, recover};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::{
    Fixture,
    etcd::{Etcd, Member, PREFIX, options},
    node::{Node, absent, is},
    relay::Relay,
};

#[tokio::test]
async fn the_loss_of_any_one_member_is_worked_around() {
    let mut etcd = Etcd::start().await;
    let mut nodes = Vec::new();
    for member in &etcd.members {
        // Enough nodes that each member most likely has a watch.
        let others =
            etcd.members.iter().map(|other| other.client).filter(|at| *at != member.client);
        let backend = Backend::Etcd(options([member.client].into_iter().chain(others)));
        nodes.push(Node::join(backend.clone(), None).await);
        nodes.push(Node::join(backend, None).await);
    }
    nodes[0].swap(absent("shard"), is("shard", 0)).await;
    let mut generation = 0;
    let mut all_go_on = async || {
        for node in &mut nodes {
            generation += 1;
            node.swap(is("shard", generation - 1), is("shard", generation)).await;
        }
        for node in &mut nodes {
            node.sees(is("shard", generation)).await;
            node.until("it is reachable", |node| node.reachable).await;
            node.assert_never_went_back("shard");
        }
    };
    for step_from_leader in [1, 0] {
        let victim = (etcd.leader().await + step_from_leader) % 3;
        etcd.members[victim].signal("STOP");
        all_go_on().await;
        etcd.members[victim].signal("CONT");
        all_go_on().await;
    }
    let leader = etcd.leader().await;
    etcd.members[leader].kill();
    all_go_on().await;
}

#[tokio::test]
async fn a_member_of_another_etcd_is_passed_over_and_named() {
    let (etcd, other) = (Etcd::start().await, Etcd::start().await);
    let stray = other.members[other.leader().await].client;
    let mixed = options([stray, etcd.members[1].client, etcd.members[2].client]);
    let mut founder = Node::join(etcd.backend(), None).await;
    founder.swap(absent("shard"), is("shard", 1)).await;
    let mut node = Node::join(Backend::Etcd(mixed.clone()), None).await;
    assert_eq!(node.directory.cluster(), founder.directory.cluster());

    etcd.members.iter().for_each(|member| member.signal("STOP"));
    node.complains(&format!("{stray} belongs to another etcd")).await;
    etcd.members.iter().for_each(|member| member.signal("CONT"));
    node.swap(is("shard", 1), is("shard", 2)).await;
    node.sees(is("shard", 2)).await;

    let findings = decant_directory::check_members(&mixed).await;
    assert!(
        findings[0].1.as_ref().is_some_and(|it| it.contains("different etcds")),
        "{findings:?}"
    );
    let refusal = recover(&Backend::Etcd(mixed), &[], |_| Ok(())).await.unwrap_err();
    assert!(refusal.to_string().contains("different etcds"), "{refusal}");
}

#[tokio::test]
async fn a_node_behind_a_balancer_leaves_a_member_that_is_a_stray_or_has_no_leader() {
    let (etcd, mut other) = (Etcd::start().await, Etcd::start().await);
    let sound = etcd.members[etcd.leader().await].client;
    let relay = Relay::to(sound).await;
    let mut node = Node::join(Backend::Etcd(options([relay.address])), None).await;
    node.swap(absent("shard"), is("shard", 0)).await;
    other.leader().await;
    for (generation, complaint) in [(1, "can't be trusted"), (2, "no leader")] {
        relay.lead_to(other.members[0].client);
        relay.set_open(false);
        node.complains("no answer").await;
        relay.set_open(true);
        node.complains(complaint).await;

        relay.lead_to(sound);
        node.until("it is reachable", |node| node.reachable).await;
        node.swap(is("shard", generation - 1), is("shard", generation)).await;
        other.members[1..].iter_mut().for_each(Member::kill);
    }
}

#[tokio::test]
async fn a_pause_of_every_member_is_an_outage() {
    let etcd = Etcd::start().await;
    let mut node = Node::join(etcd.backend(), None).await;
    etcd.members.iter().for_each(|member| member.signal("STOP"));
    assert_eq!(node.attempt(&[absent("shard")], &[is("shard", 1)]).await, Outcome::Unknown);
    node.complains("no answer").await;

    etcd.members.iter().for_each(|member| member.signal("CONT"));
    node.swap(absent("shard"), is("shard", 1)).await;
    node.sees(is("shard", 1)).await;
}

#[tokio::test]
async fn an_etcd_that_takes_a_second_for_every_answer_is_waited_for() {
    let etcd = Etcd::start().await;
    let relay = Relay::to(etcd.members[etcd.leader().await].client).await;
    let mut node = Node::join(Backend::Etcd(options([relay.address])), None).await;
    relay.set_delay(Duration::from_secs(1));
    node.swap(absent("shard"), is("shard", 1)).await;
    node.sees(is("shard", 1)).await;
    node.until("it counts as reachable", |node| node.reachable).await;
}

#[tokio::test]
async fn a_node_that_was_cut_off_catches_up_across_a_compaction() {
    let etcd = Etcd::start().await;
    let member = &etcd.members[etcd.leader().await];
    let relay = Relay::to(member.client).await;
    let mut writer = Node::join(etcd.backend(), None).await;
    let mut node = Node::join(Backend::Etcd(options([relay.address])), None).await;
    writer.swap(absent("shard"), is("shard", 1)).await;

    // Compaction at the very revision of a deletion is where etcd 3.4 drops that event.
    for (from, to) in [(1, 1), (1, 4)] {
        writer.swap(absent("gone"), is("gone", to)).await;
        node.sees(is("gone", to)).await;
        relay.set_open(false);
        for generation in from..to {
            writer.swap(is("shard", generation), is("shard", generation + 1)).await;
        }
        writer.swap(is("gone", to), absent("gone")).await;
        let mut client = member.connect().await;
        let revision = client.get("any", None).await.unwrap().header().unwrap().revision();
        let physical = etcd_client::CompactionOptions::new().with_physical();
        client.compact(revision, Some(physical)).await.unwrap();
        node.complains("no answer").await;

        relay.set_open(true);
        node.sees(absent("gone")).await;
        node.sees(is("shard", to)).await;
    }
    node.assert_never_went_back("shard");
}

#[tokio::test]
async fn clusters_share_an_etcd_and_a_write_by_hand_is_seen() {
    let etcd = Etcd::start().await;
    let mut node = Node::join(etcd.backend(), None).await;
    let neighbour = EtcdOptions { prefix: "test-2".into(), ..etcd.options() };
    let mut neighbour = Node::join(Backend::Etcd(neighbour), None).await;
    neighbour.swap(absent("shard"), is("shard", 9)).await;
    node.swap(absent("shard"), is("shard", 1)).await;

    let mut by_hand = etcd.members[etcd.leader().await].connect().await;
    by_hand.put(format!("{PREFIX}note"), "hello", None).await.unwrap();
    node.sees(is("note", "hello")).await;
    assert_eq!(node.keys.len(), 2);
}

#[tokio::test]
async fn a_backup_in_a_new_etcd_is_refused_until_it_is_recovered() {
    let (mut etcd, folder) = (Etcd::start().await, tempfile::tempdir().unwrap());
    let mut node = Node::join(etcd.backend(), Some(folder.path())).await;
    node.swap(absent("shard"), is("shard", 1)).await;
    node.until("its mark is saved", |_| folder.path().join("directory-mark.json").exists()).await;
    drop(node);
    etcd.back_up().await;
    etcd.token = "second";
    etcd.restore().await;

    Node::start(etcd.backend(), None).complains("cluster id changed").await;
    let mut node = Node::start(etcd.backend(), Some(folder.path()));
    node.complains("cluster id changed").await;
    recover(&etcd.backend(), &[node.directory.memory()], |_| Ok(())).await.unwrap();
    node.sees(is("shard", 1)).await;
}

/// Makes an authority, and a certificate from it that serves for both ends.
fn certificates(folder: &Path) -> EtcdTls {
    let mut ca = CertificateParams::default();
    ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    ca.distinguished_name.push(DnType::CommonName, "authority");
    let ca = CertifiedIssuer::self_signed(ca, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let leaf = CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &ca).unwrap();
    let write = |name, text: String| {
        fs::write(folder.join(name), text).unwrap();
        folder.join(name)
    };
    EtcdTls {
        ca: write("ca.pem", ca.pem()),
        certificate: write("leaf.pem", leaf.pem()),
        key: write("leaf.key", key.serialize_pem()),
    }
}

#[tokio::test]
async fn with_tls_neither_end_talks_to_a_stranger() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [ours, theirs] = folders.each_ref().map(|folder| certificates(folder.path()));
    let etcd = Etcd::start_with(vec![
        "--client-cert-auth".into(),
        format!("--trusted-ca-file={}", ours.ca.display()),
        format!("--cert-file={}", ours.certificate.display()),
        format!("--key-file={}", ours.key.display()),
    ])
    .await;
    // The relay is at the address that the certificate names.
    let relay = Relay::to(etcd.members[0].client).await;
    let backend = |tls| Backend::Etcd(EtcdOptions { tls, ..options([relay.address]) });

    let mut node = Node::join(backend(Some(ours.clone())), None).await;
    node.swap(absent("shard"), is("shard", 1)).await;

    let forged = EtcdTls { ca: ours.ca.clone(), ..theirs.clone() };
    let trusting_another = EtcdTls { ca: theirs.ca, ..ours };
    for tls in [None, Some(forged), Some(trusting_another)] {
        let mut stranger = Node::start(backend(tls), None);
        stranger.complains("unreachable").await;
        assert_eq!(stranger.attempt(&[], &[is("shard", 0)]).await, Outcome::Unknown);
        assert_eq!(stranger.snapshots, 0);
    }
}

fn watchers_at(member: &Member) -> u32 {
    use std::io::Write;
    let mut stream = std::net::TcpStream::connect(member.client).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let metrics = std::io::read_to_string(stream).unwrap();
    let mut lines = metrics.lines();
    let count = lines.find_map(|it| it.strip_prefix("etcd_debugging_mvcc_watcher_total "));
    count.unwrap().parse().unwrap()
}

/// Otherwise etcd would go on sending every change to every node that has ever watched.
#[tokio::test]
async fn a_watch_that_is_given_up_ends_at_etcd_too() {
    let etcd = Etcd::start().await;
    let watchers = || etcd.members.iter().map(watchers_at).sum::<u32>();
    let mut node = Node::join(etcd.backend(), None).await;
    node.until("it watches", |_| watchers() == 1).await;
    node.directory.watch(None);
    node.until("etcd has no watcher", |_| watchers() == 0).await;
}

#[tokio::test]
async fn a_watch_leaves_a_silent_member_before_it_misses_a_change() {
    let etcd = Etcd::start().await;
    let mut node = Node::join(etcd.backend(), None).await;
    let watched = std::cell::Cell::new(None);
    let watches = |_: &Node| {
        watched.set(etcd.members.iter().find(|it| watchers_at(it) > 0));
        watched.get().is_some()
    };
    node.until("it watches", watches).await;
    let silent = watched.get().unwrap();
    silent.signal("STOP");
    let others = || etcd.members.iter().filter(|it| it.client != silent.client);
    node.until("it watches another member", |_| others().any(|it| watchers_at(it) > 0)).await;
}
