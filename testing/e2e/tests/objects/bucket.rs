//! A real S3 server, and nodes that use it.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use decant_harness::{
    check,
    cluster::{Cluster, DirectoryKind, Plan, StoreKind},
    eventually,
    raw::RawClient,
};
use decant_object_store::{AccessKey, BucketOptions};

use crate::*;

fn start(nodes: usize) -> Cluster {
    let (directory, store) = (DirectoryKind::Embedded, StoreKind::S3);
    let plan = Plan::new(env!("CARGO_BIN_EXE_scenario-node"));
    Cluster::start(Plan { nodes, directory, store, ..plan }).unwrap()
}

/// The `[snapshots]` table that the cluster gave its first node.
fn settings(cluster: &Cluster) -> toml::Value {
    let text = fs::read_to_string(cluster.data_dir("n1.toml")).unwrap();
    text.parse::<toml::Table>().unwrap().remove("snapshots").unwrap()
}

/// Another prefix in the cluster's bucket.
fn options(cluster: &Cluster, prefix: &str) -> Options {
    let settings = settings(cluster);
    let setting = |key: &str| settings[key].as_str().unwrap().to_owned();
    let Ok(Options::Bucket(bucket)) = Options::from_url(&setting("url")) else { panic!("no S3") };
    let secret = cluster.credentials().admin_token.clone();
    Options::Bucket(BucketOptions {
        prefix: format!("suite/{prefix}"),
        endpoint: Some(setting("endpoint")),
        access_key: Some(AccessKey { id: setting("access_key_id"), secret }),
        ..bucket
    })
}

#[test]
fn a_bucket_passes_the_suite() {
    let cluster = start(1);
    suite::run(&|prefix| options(&cluster, prefix));
}

#[test]
#[ignore = "it takes 3 GB of memory, and holds up the syncs of other tests"]
fn a_bucket_takes_a_gigabyte() {
    let cluster = start(1);
    suite::a_large_object_comes_back_whole(&|prefix| options(&cluster, prefix), 1024);
}

#[test]
fn a_frozen_or_dead_server_fails_every_request_once_and_in_time() {
    let cluster = start(1);
    let client = Client::founder(options(&cluster, "faults"));
    client.ask(put("key", "old")).unwrap();

    cluster.store().pause().unwrap();
    let sockets = || {
        let files = fs::read_dir("/proc/thread-self/fd").unwrap().flatten();
        let table = fs::read_to_string("/proc/thread-self/net/tcp").unwrap();
        let inodes: Vec<_> =
            table.lines().filter_map(|row| row.split_whitespace().nth(9)).collect();
        let targets = files.filter_map(|file| fs::read_link(file.path()).ok());
        targets.filter(|to| inodes.iter().any(|it| *to == *format!("socket:[{it}]"))).count()
    };
    let requests = (0..200).flat_map(|_| each_kind("other"));
    let (all, connections) = std::thread::scope(|scope| {
        let counted = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(1));
            sockets()
        });
        let large = put("large", vec![0; 8_000_000]);
        (client.ask_all([large].into_iter().chain(requests)), counted.join().unwrap())
    });
    assert_unavailable(&all, "");
    // Without namespaces, the connections of other tests are counted too.
    assert!(connections < 100 || cluster.skips_without_root(), "{connections} connections");
    assert!((5..7).contains(&all[0].took.as_secs()), "8 MB got {:?}", all[0].took);
    let longest = all[1..].iter().map(|it| it.took).max().unwrap();
    assert!((3..5).contains(&longest.as_secs()), "a small request got {longest:?}");

    cluster.store().resume().unwrap();
    eventually(|| check!(client.ask(get("key", None)) == data("old"), "it is not back")).unwrap();
    cluster.store().kill().unwrap();
    assert_unavailable(&client.ask_all(each_kind("other")), "");
    cluster.store().restart().unwrap();
    eventually(|| check!(client.ask(get("key", None)) == data("old"), "it is not back")).unwrap();
    assert!(client.finished.try_recv().is_err(), "a request got a second reply");
}

/// What happens to the bytes between a node and the server, in either direction.
#[derive(Default)]
struct Faults {
    /// The next time that this text passes, a bit of it is flipped.
    flips: Option<&'static str>,
    /// But first it passes unharmed this often.
    spares: usize,
    pause_per_64_kb: Duration,
}

/// The same place, reached through a proxy that has these faults.
fn by_way_of(faults: &Arc<Mutex<Faults>>, options: Options) -> Options {
    let Options::Bucket(bucket) = options else { panic!("no S3") };
    let server = bucket.endpoint.as_ref().unwrap().trim_start_matches("http://").to_owned();
    let (listener, faults) = (TcpListener::bind("127.0.0.1:0").unwrap(), faults.clone());
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    thread::spawn(move || {
        for node in listener.incoming().flatten() {
            let server = TcpStream::connect(&server).unwrap();
            for (from, to) in [(&node, &server), (&server, &node)] {
                let (from, to, faults) = (from.try_clone(), to.try_clone(), faults.clone());
                thread::spawn(move || pass_on(from.unwrap(), to.unwrap(), &faults));
            }
        }
    });
    Options::Bucket(BucketOptions { endpoint, ..bucket })
}

fn pass_on(mut from: TcpStream, mut to: TcpStream, faults: &Mutex<Faults>) {
    let mut bytes = vec![0; 64 << 10];
    while let Ok(count @ 1..) = from.read(&mut bytes) {
        let mut faults = faults.lock().unwrap();
        let find = |text: &str| memchr::memmem::find(&bytes[..count], text.as_bytes());
        if let Some(place) = faults.flips.and_then(find) {
            match faults.spares {
                0 => (bytes[place], faults.flips) = (bytes[place] ^ 1, None),
                _ => faults.spares -= 1,
            }
        }
        let pause = faults.pause_per_64_kb * count as u32 / bytes.len() as u32;
        drop(faults);
        thread::sleep(pause);
        _ = to.write_all(&bytes[..count]);
    }
    _ = to.shutdown(Shutdown::Write);
}

#[test]
fn an_upload_that_is_damaged_on_its_way_is_not_taken_as_stored() {
    let (cluster, faults) = (start(1), Arc::default());
    let client = Client::founder(by_way_of(&faults, options(&cluster, "uploads")));
    faults.lock().unwrap().flips = Some("treasure");
    assert_unavailable(&client.ask_all([put("key", "treasure")]), "");
    assert_eq!(client.ask(get("key", None)), Err(ObjectError::Missing));
    client.ask(put("key", "treasure")).unwrap();
    assert_eq!(client.ask(get("key", None)), data("treasure"));
}

#[test]
fn a_restore_reads_again_what_was_damaged_on_its_way() {
    let (cluster, faults) = (start(1), Arc::default());
    let (old, place) = (Client::founder(options(&cluster, "old")), options(&cluster, "backup"));
    let manifest = backups::write_part(&old, &place, 1, "treasure");
    wait(old.objects.close_backup(place.clone(), Some(manifest.clone()))).unwrap();

    let (new, place) = (Client::founder(options(&cluster, "new")), by_way_of(&faults, place));
    // The manifest is read twice, and it is the attempt's own copy that counts.
    for spares in [0, 1] {
        *faults.lock().unwrap() = Faults { flips: Some("777777"), spares, ..Faults::default() };
        assert_eq!(wait(new.objects.read_backup(place.clone())).as_ref(), Ok(&manifest));
        assert_eq!(faults.lock().unwrap().flips, None);
    }
    faults.lock().unwrap().flips = Some("treasure");
    assert_eq!(backups::restore(&new, &place), Ok("treasure".into()));
    assert_eq!(faults.lock().unwrap().flips, None);
}

/// This takes five seconds, where a read of its size usually gets three and a half.
#[test]
fn a_slow_read_ends_as_long_as_its_bytes_keep_coming() {
    let (cluster, faults) = (start(1), Arc::default());
    let client = Client::founder(by_way_of(&faults, options(&cluster, "slow")));
    let object = Bytes::from(vec![7; 32 * (64 << 10)]);
    client.ask(put("key", object.clone())).unwrap();
    faults.lock().unwrap().pause_per_64_kb = Duration::from_secs(5) / 32;
    let answer = client.ask(get("key", Some(0..object.len() as u64)));
    assert!(answer == data(object), "{:?}", answer.err());
}

/// Starts the stopped node `n4` with one setting changed. Returns its exit code and last words.
fn refusal(cluster: &Cluster, setting: &str) -> (Option<i32>, String) {
    let file = cluster.data_dir("changed.toml");
    let mut table = fs::read_to_string(cluster.data_dir("n4.toml")).unwrap().parse().unwrap();
    let own = ["peers", "clients", "admin"].map(|port| format!("{port}.listen=127.0.0.1:0"));
    for setting in own.iter().map(String::as_str).chain([setting]) {
        decant_harness::cluster::set(&mut table, setting).unwrap();
    }
    fs::write(&file, table.to_string()).unwrap();
    let mut node = std::process::Command::new("timeout");
    node.args(["-sKILL", "20"]).arg(&cluster.plan().program).arg("--config").arg(file);
    // A slim container has no authorities, and a server without TLS needs none.
    node.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", "/nowhere");
    let output = node.output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_wrong_address_bucket_or_key_stops_the_start_and_an_outage_stops_only_new_nodes() {
    let cluster = start(4);
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    assert_eq!(player.ask("add"), Ok(1));
    cluster.terminate_keeping_disk("n4").unwrap();
    fs::write(cluster.data_dir("secret"), "open-sesame").unwrap();
    let url = settings(&cluster)["url"].as_str().unwrap().to_owned();
    let cases = [
        ("snapshots.endpoint=http://127.0.0.1:1", 1, "Connection refused"),
        ("snapshots.url=s3://no-such-bucket/decant", 2, "the bucket doesn't exist"),
        (&format!("snapshots.url={url}2"), 2, "this cluster's marker is not there"),
        ("snapshots.access_key_id=nobody", 2, "access is denied: InvalidAccessKeyId"),
        ("snapshots.secret_access_key_file=secret", 2, "access is denied: SignatureDoesNotMatch"),
        ("snapshots.secret_access_key_file=open-sesame", 2, "can't read that file"),
    ];
    for (setting, code, words) in cases {
        let (exit, said) = refusal(&cluster, setting);
        assert!(exit == Some(code) && said.contains(words), "{setting} gave {exit:?}: {said}");
        assert!(!said.contains("open-sesame"), "{said}");
    }

    cluster.store().pause().unwrap();
    cluster.restart("n4").unwrap();
    eventually(|| check!(cluster.status("n4")?.ready, "n4 has not joined")).unwrap();
    cluster.wait_settled().unwrap();
    assert_eq!(player.ask("add"), Ok(2));

    assert!(cluster.terminate("n4").unwrap().success());
    let (exit, said) = refusal(&cluster, "name=new");
    assert!(exit == Some(1) && said.contains("no answer in time"), "{exit:?}: {said}");
}
