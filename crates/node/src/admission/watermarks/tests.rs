//! Starts without the store, on a real directory and a real folder. Each step is repeated until it has worked.

use std::time::Duration;

use decant_directory::{Backend, Options, embedded::Server};
use decant_object_store::Marker;

use super::*;

struct Site {
    directory: Directory,
    folder: tempfile::TempDir,
}

impl Site {
    async fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let server = Server::bind(([127, 0, 0, 1], 0).into(), folder.path()).await.unwrap();
        let backend = Backend::Embedded(server.address());
        tokio::spawn(server.run());
        let options = Options { backend, data_folder: None, may_found: true };
        std::fs::create_dir(folder.path().join("store")).unwrap();
        let site = Self { directory: Directory::start(options, drop).unwrap(), folder };
        while site.objects().propose(MARKER).await.is_err() {}
        site.write(1).await;
        site
    }

    /// Another node's way to the store.
    fn objects(&self) -> Objects {
        let options = decant_object_store::Options::Folder(self.folder.path().join("store"));
        let objects = Objects::open(options, drop, drop).unwrap();
        objects.serve(MARKER, Duration::from_secs(3600));
        objects
    }

    async fn write(&self, times: u32) {
        for _ in 0..times {
            while self.directory.transact(Txn::default()).await != Outcome::Won {}
        }
    }

    /// Stores the mark that a run would have left which the directory has lost, and which came as far as it has now.
    async fn leave_a_mark(&self) {
        let mark = self.directory.watermark().unwrap().to_string();
        while self.objects().replace_watermarks(Vec::new(), mark.clone()).await.is_err() {}
    }
}

const MARKER: Marker = Marker { cluster: 1, proposal: 1 };

impl Watermarks<'_> {
    async fn may_use_the_store(&self) -> bool {
        while matches!(*self.standing.borrow(), Standing::Unchecked(_)) {
            let _ = self.raise().await;
        }
        !self.objects.awaits_watermarks().load(Relaxed)
    }

    async fn until_raised(&self) {
        while self.raise().await != Ok(true) {
            sleep(LOOK_GAP).await;
        }
    }
}

async fn in_time(test: impl Future<Output = ()>) {
    tokio::time::timeout(Duration::from_secs(120), test).await.expect("a node waits for ever");
}

#[tokio::test]
async fn writes_without_the_store_take_no_old_directory_past_the_mark() {
    in_time(async {
        let site = Site::new().await;
        let objects = [(); 3].map(|()| site.objects());
        let [first, restarted, with_store] =
            objects.each_ref().map(|it| Watermarks::new(&site.directory, it));
        first.begin(None).await;
        site.write(3).await;
        site.leave_a_mark().await;
        site.write(3).await;
        restarted.begin(None).await;
        let stored = loop {
            if let Ok(stored) = with_store.read().await {
                break stored;
            }
        };
        with_store.begin(Some(stored.clone())).await;
        for node in [&first, &restarted, &with_store] {
            assert!(
                !node.may_use_the_store().await,
                "a node uses the store under an old directory"
            );
        }

        // The operator accepts the loss.
        std::fs::remove_file(site.folder.path().join(format!("store/_directory/{}", stored[0])))
            .unwrap();
        first.until_raised().await;
        restarted.until_raised().await;
    })
    .await;
}

#[tokio::test]
async fn a_sound_directory_passes_once_the_store_is_back() {
    in_time(async {
        let site = Site::new().await;
        site.leave_a_mark().await;
        let objects = [(); 2].map(|()| site.objects());
        let [first, second] = objects.each_ref().map(|it| Watermarks::new(&site.directory, it));
        first.begin(None).await;
        second.begin(None).await;
        site.write(3).await;
        assert!(first.may_use_the_store().await);
        first.until_raised().await;
        second.until_raised().await;
    })
    .await;
}

#[tokio::test]
async fn so_it_does_though_a_node_with_the_store_has_raised_the_mark_meanwhile() {
    in_time(async {
        let site = Site::new().await;
        let objects = [(); 2].map(|()| site.objects());
        let [old, new] = objects.each_ref().map(|it| Watermarks::new(&site.directory, it));
        old.begin(Some(Vec::new())).await;
        new.begin(None).await;
        site.write(3).await;
        old.until_raised().await;
        new.until_raised().await;
        assert!(new.may_use_the_store().await);
    })
    .await;
}

#[tokio::test]
async fn a_directory_below_the_stores_mark_is_closed() {
    in_time(async {
        let site = Site::new().await;
        let mark = format!("{}000", site.directory.watermark().unwrap());
        site.directory.heed(vec![mark.parse().unwrap()]);
        while !site.directory.problem().is_some_and(|it| it.contains("older than the mark")) {
            sleep(LOOK_GAP).await;
        }
        assert_eq!(site.directory.transact(Txn::default()).await, Outcome::Unknown);
    })
    .await;
}
