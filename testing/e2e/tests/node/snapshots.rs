//! A node joins only if `snapshots.url` leads to its cluster's object store.

use std::{fs, path::Path};

use decant_harness::{cluster::Cluster, raw::RawClient};

use crate::{actor_on, eventually, start, start_changed};

fn markers(folder: &Path) -> usize {
    fs::read_dir(folder.join("_cluster")).map_or(0, Iterator::count)
}

fn url(folder: &Path) -> String {
    format!("snapshots.url=file://{}", folder.display())
}

fn names(cluster: &Cluster) -> Vec<String> {
    cluster.overview().unwrap().members.into_iter().map(|it| it.identity.name).collect()
}

#[test]
fn a_node_whose_folder_is_not_the_clusters_is_refused_and_never_joins() {
    let (cluster, other) = (start(3, &[]), start(1, &[]));
    assert_eq!(markers(&cluster.snapshots_dir()), 1, "the losing proposals are withdrawn");
    let local = tempfile::tempdir().unwrap();
    let cases = [
        (local.path().to_owned(), "a folder must be shared by all machines"),
        (local.path().join("absent"), "the folder doesn't exist"),
        (other.snapshots_dir(), "it belongs to another cluster"),
    ];
    for (folder, expected) in cases {
        let said = start_changed(&cluster, "n1", &["name=new", &url(&folder)]).refusal(2);
        assert!(said.contains("snapshots.url") && said.contains(expected), "{said}");
    }
    assert_eq!(fs::read_dir(local.path()).unwrap().count(), 0);
    assert_eq!(names(&cluster).len(), 3);

    let _new = start_changed(&cluster, "n1", &["name=new"]);
    eventually("it joins with the right folder", || {
        names(&cluster).contains(&"new".into()).then_some(())
    });
}

#[test]
fn a_second_cluster_is_refused_under_the_same_prefix() {
    let cluster = start(1, &[]);
    let second = start(1, &[]);
    second.kill("n1").unwrap();
    second.directory().kill_all().unwrap();
    fs::remove_dir_all(second.data_dir("directory")).unwrap();
    second.directory().start_all().unwrap();
    let said = start_changed(&second, "n1", &[&url(&cluster.snapshots_dir())]).refusal(2);
    assert!(said.contains("it belongs to another cluster"), "{said}");
    assert_eq!(markers(&cluster.snapshots_dir()), 1);
}

#[test]
fn a_node_that_has_read_the_marker_restarts_while_the_folder_is_gone() {
    let cluster = start(4, &[]);
    let mut player = RawClient::joined(&cluster, "n1", &actor_on(&cluster, "n2"));
    assert_eq!(player.ask("add"), Ok(1));
    let (folder, away) = (cluster.snapshots_dir(), cluster.data_dir("unmounted"));
    fs::rename(&folder, &away).unwrap();
    cluster.kill("n2").unwrap();
    cluster.restart("n2").unwrap();
    eventually("it has joined", || cluster.status("n2").ok().filter(|status| status.ready));
    assert!(cluster.log("n2").contains("starting without the object store"));
    assert!(!folder.exists(), "a node made the folder anew");

    fs::rename(&away, &folder).unwrap();
    assert_eq!(player.ask("add"), Ok(2));
}
