//! The object store's driver. One suite runs against a folder and against a real S3 server.

mod backups;
mod bucket;
mod folder;
mod suite;

use std::{
    ops::Range,
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use bytes::Bytes;
use decant_core::api::objects::{ObjectError, ObjectReply, ObjectRequest, RequestId};
use decant_object_store::{Finished, Marker, Objects, Options};

const MARKER: Marker = Marker { cluster: 7, proposal: 1 };

type Answer = Result<ObjectReply, ObjectError>;

/// A node's side of a store.
struct Client {
    objects: Objects,
    finished: Receiver<Finished>,
}

impl Client {
    /// One that has asked the store nothing yet.
    fn stranger(options: Options) -> Self {
        let (sender, finished) = mpsc::channel();
        let objects = Objects::open(options, drop, move |it| drop(sender.send(it))).unwrap();
        Self { objects, finished }
    }

    /// One that has made the store its cluster's.
    fn founder(options: Options) -> Self {
        let client = Self::stranger(options);
        wait(client.objects.check_access()).unwrap();
        wait(client.objects.propose(MARKER)).unwrap();
        wait(client.objects.verify(MARKER, 2)).unwrap();
        client.objects.serve(MARKER, Duration::MAX);
        client
    }

    fn next(&self) -> Finished {
        self.finished.recv_timeout(Duration::from_secs(300)).expect("every request gets a reply")
    }

    fn ask(&self, request: ObjectRequest) -> Answer {
        self.ask_all([request]).remove(0).result
    }

    /// Submits them all at once, and returns their replies in the same order.
    fn ask_all(&self, requests: impl IntoIterator<Item = ObjectRequest>) -> Vec<Finished> {
        let submit = |(id, request)| self.objects.submit(RequestId(id), request);
        let count = (0..).zip(requests).map(submit).count();
        let mut all: Vec<_> = (0..count).map(|_| self.next()).collect();
        all.sort_by_key(|finished| finished.id);
        assert!((0..).zip(&all).all(|(id, it)| it.id == RequestId(id)), "one got two replies");
        all
    }

    fn keys(&self, prefix: &str) -> Vec<String> {
        match self.ask(list(prefix)) {
            Ok(ObjectReply::Listed(entries)) => entries.into_iter().map(|it| it.0).collect(),
            other => panic!("listing {prefix:?} gave {other:?}"),
        }
    }
}

fn wait<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
}

fn put(key: &str, data: impl Into<Bytes>) -> ObjectRequest {
    ObjectRequest::Put { key: key.into(), parts: vec![data.into()] }
}

fn get(key: &str, range: Option<Range<u64>>) -> ObjectRequest {
    ObjectRequest::Get { key: key.into(), range }
}

fn list(prefix: &str) -> ObjectRequest {
    ObjectRequest::List { prefix: prefix.into() }
}

fn delete(keys: &[impl ToString]) -> ObjectRequest {
    ObjectRequest::Delete { keys: keys.iter().map(ToString::to_string).collect() }
}

fn data(bytes: impl Into<Bytes>) -> Answer {
    Ok(ObjectReply::Data(bytes.into()))
}

/// One request of each kind, about this key.
fn each_kind(key: &str) -> [ObjectRequest; 5] {
    [put(key, "new"), get(key, None), get(key, Some(0..2)), list(key), delete(&[key])]
}

#[track_caller]
fn assert_unavailable(all: &[Finished], words: &str) {
    for Finished { result, kind, .. } in all {
        let fits = matches!(result, Err(ObjectError::Unavailable(why)) if why.contains(words));
        assert!(fits, "a {kind} gave {result:?}");
    }
}
