//! A folder.

use std::{
    fs::{self, File},
    path::Path,
    time::SystemTime,
};

use decant_harness::{check, eventually};
use tempfile::tempdir;

use crate::*;

pub(crate) fn options(root: &Path, prefix: &str) -> Options {
    let folder = root.join("a folder").join(prefix);
    fs::create_dir_all(&folder).unwrap();
    Options::from_url(&format!("file://{}", folder.display())).unwrap()
}

#[test]
fn a_folder_passes_the_suite() {
    let root = tempdir().unwrap();
    suite::run(&|prefix| options(root.path(), prefix));
}

#[test]
#[ignore = "it takes 3 GB of memory, and holds up the syncs of other tests"]
fn a_folder_takes_a_gigabyte() {
    let root = tempdir().unwrap();
    suite::a_large_object_comes_back_whole(&|prefix| options(root.path(), prefix), 1024);
}

#[test]
fn a_folder_that_is_gone_or_unmounted_is_unavailable_and_takes_no_write() {
    let root = tempdir().unwrap();
    let (folder, away) = (root.path().join("mount"), root.path().join("away"));
    fs::create_dir(&folder).unwrap();
    let client = Client::founder(Options::Folder(folder.clone()));
    client.ask(put("a/key", "old")).unwrap();

    fs::rename(&folder, &away).unwrap();
    assert_unavailable(&client.ask_all(each_kind("a/key")), "marker is not there");
    // An empty mount point.
    fs::create_dir(&folder).unwrap();
    assert_unavailable(&client.ask_all(each_kind("a/key")), "marker is not there");
    fs::remove_dir(&folder).expect("it is still empty");

    fs::rename(&away, &folder).unwrap();
    assert_eq!(client.ask(get("a/key", None)), data("old"));
}

#[test]
fn the_folder_stays_when_its_last_object_is_deleted() {
    let root = tempdir().unwrap();
    let client = Client::stranger(options(root.path(), "mount"));
    wait(client.objects.propose(MARKER)).unwrap();
    wait(client.objects.withdraw(MARKER)).unwrap();
    assert!(root.path().join("a folder/mount").exists());
}

#[test]
fn a_draft_that_another_nodes_crash_leaves_is_erased_without_a_restart() {
    let root = tempdir().unwrap();
    let _founder = Client::founder(Options::Folder(root.path().into()));
    let other = Client::stranger(Options::Folder(root.path().into()));
    other.objects.serve(MARKER, Duration::from_secs(2));
    let home = root.path().join(format!("cluster-{MARKER}"));
    fs::create_dir_all(&home).unwrap();
    File::create(home.join("key#1")).unwrap();
    eventually(|| check!(!home.join("key#1").exists(), "the draft stays")).unwrap();
}

#[test]
fn what_a_crash_left_half_written_is_never_listed_and_goes_once_it_is_old() {
    let root = tempdir().unwrap();
    let home = root.path().join(format!("cluster-{MARKER}"));
    fs::create_dir(&home).unwrap();
    let [old, young, foreign, neighbours] =
        ["key#1", "key#2", "notes#one", "../key#1"].map(|name| home.join(name));
    for path in [&old, &foreign, &neighbours] {
        File::create(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    File::create(&young).unwrap();
    let client = Client::founder(Options::Folder(root.path().into()));
    eventually(|| check!(!old.exists(), "the old draft stays")).unwrap();
    assert!(
        client.keys("").is_empty() && young.exists() && foreign.exists() && neighbours.exists()
    );
}
