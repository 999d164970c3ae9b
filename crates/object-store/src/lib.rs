//! The object store, which holds actors' state: an S3-compatible bucket, or a shared folder.
//!
//! [`Objects`] carries out the protocol's requests on threads of its own, and gives each exactly
//! one reply. It serves none until it knows its cluster's [`Marker`], which is how it tells the
//! cluster's store from an empty mount point, an emptied bucket or another cluster's prefix. Every
//! key is put under the marker's name, so no request can reach another cluster's objects.

mod backend;
mod backup;
mod bucket;
mod error;
mod folder;
mod hangs;
mod key;
mod lanes;
mod listing;
mod marker;
mod patience;
mod requests;
mod sign;
mod watermarks;
mod writes;

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use decant_core::api::objects::{ObjectError, ObjectReply, ObjectRequest, RequestId};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{backend::Backend, requests::Service};
pub use crate::{backup::Backup, error::Error, marker::Marker};

/// These only move bytes. Files are used, and large objects are signed, on further threads.
const THREADS: usize = 2;
/// A file that hangs keeps a few of those, so there may be more than the library's 512.
const MOST_SPARE_THREADS: usize = 4096;
/// They end after this long without work. They take turns, so a trickle of requests would keep all alive
/// for the library's 10 s.
const SPARE_THREADS_LAST: Duration = Duration::from_millis(500);

/// Which store a node uses.
#[derive(Debug, Clone)]
pub enum Options {
    /// A folder, by its absolute path.
    Folder(PathBuf),
    /// A bucket of S3, or of a server that speaks its protocol.
    Bucket(BucketOptions),
}

/// How to reach a bucket. What is `None` here comes from the usual `AWS_…` variables.
#[derive(Debug, Clone, Default)]
pub struct BucketOptions {
    /// Its name.
    pub bucket: String,
    /// What all keys of this cluster start with, without a slash at either end. It may be empty.
    pub prefix: String,
    /// The server's URL, if it is not Amazon's.
    pub endpoint: Option<String>,
    /// The bucket's region.
    pub region: Option<String>,
    /// With none here or in the environment, the instance's or the pod's own credentials are used.
    pub access_key: Option<AccessKey>,
    /// Whether uploads go without a checksum, for a server that refuses one.
    pub omits_checksums: bool,
}

/// An access key for a bucket.
#[derive(Clone)]
pub struct AccessKey {
    /// Its id.
    pub id: String,
    /// Its secret, which `Debug` leaves out.
    pub secret: String,
}

impl std::fmt::Debug for AccessKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("AccessKey").field("id", &self.id).finish_non_exhaustive()
    }
}

impl Options {
    /// Reads `s3://BUCKET/PREFIX` or `file:///PATH`.
    pub fn from_url(text: &str) -> Result<Self, Error> {
        let bad = || Error::Options("write it as s3://BUCKET/PREFIX or file:///PATH".into());
        let url = url::Url::parse(text).map_err(|_| bad())?;
        let extras = [url.query(), url.fragment(), url.password()];
        if extras.iter().any(Option::is_some) || !url.username().is_empty() || url.port().is_some()
        {
            return Err(bad());
        }
        match (url.scheme(), url.host_str()) {
            ("file", None) if text.starts_with("file:///") => {
                url.to_file_path().map(Self::Folder).map_err(|()| bad())
            }
            ("s3", Some(bucket)) => {
                let prefix = url.path().trim_matches('/');
                if !prefix.is_empty() {
                    key::check(prefix).map_err(Error::Options)?;
                }
                let (bucket, prefix) = (bucket.into(), prefix.into());
                Ok(Self::Bucket(BucketOptions { bucket, prefix, ..BucketOptions::default() }))
            }
            _ => Err(bad()),
        }
    }
}

/// A request that has ended.
#[derive(Debug)]
pub struct Finished {
    /// Its id.
    pub id: RequestId,
    /// Its reply.
    pub result: Result<ObjectReply, ObjectError>,
    /// `put`, `get`, `list` or `delete`.
    pub kind: &'static str,
    /// The bytes that it stored or read.
    pub bytes: u64,
    /// How long it took, with its wait for a connection.
    pub took: Duration,
}

/// A node's handle on the object store. Any thread may use it. Dropping the last clone stops it.
#[derive(Clone)]
pub struct Objects {
    service: Arc<Service>,
    on_finished: Arc<dyn Fn(Finished) + Send + Sync>,
    threads: Arc<Threads>,
}

impl Objects {
    /// Starts the threads, without asking the store anything. `on_finished` must not block.
    ///
    /// Each thread tells `set_thread_cache` whether the allocator should give it a cache. Hundreds of short-lived
    /// ones may read files at once, and their caches would fill a small node.
    pub fn open(
        options: Options,
        set_thread_cache: fn(bool),
        on_finished: impl Fn(Finished) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let service = Arc::new(Service::new(Backend::new(options)?));
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads(THREADS).thread_keep_alive(SPARE_THREADS_LAST);
        runtime.max_blocking_threads(MOST_SPARE_THREADS);
        // Only the lasting threads ever park.
        runtime.on_thread_start(move || set_thread_cache(false));
        runtime.on_thread_park(move || set_thread_cache(true));
        let runtime = runtime.thread_name("objects").enable_all().build();
        let runtime = runtime.map_err(|why| Error::Unreachable(format!("no threads: {why}")))?;
        let threads = Threads { handle: runtime.handle().clone(), runtime: Some(runtime) };
        Ok(Self { service, on_finished: Arc::new(on_finished), threads: Arc::new(threads) })
    }

    /// Where the store is, for people to read. It differs between any two stores that one machine
    /// can name.
    pub fn address(&self) -> &str {
        &self.service.backend.address
    }

    /// The time that requests get, in sum. It grows when the store has answered one of them late.
    pub fn patience(&self) -> Duration {
        self.service.backend.patience()
    }

    /// Whether the bucket gives its objects versions, so that it keeps those that are deleted.
    pub fn keeps_versions(&self) -> bool {
        self.service.backend.keeps_versions.load(Ordering::Relaxed)
    }

    /// Starts a request. It is tried once, and ends within three seconds, plus a second for each
    /// 4 MB that it moves. Requests get up to sixteen times that after others were late, and a read
    /// up to sixty-four times that while its bytes keep coming. A list gets three seconds for each page, and a
    /// delete for each hundred keys.
    pub fn submit(&self, id: RequestId, request: ObjectRequest) {
        let (service, on_finished) = (self.service.clone(), self.on_finished.clone());
        let (kind, sent) = match &request {
            ObjectRequest::Put { parts, .. } => ("put", requests::size(parts)),
            ObjectRequest::Get { .. } => ("get", 0),
            ObjectRequest::List { .. } => ("list", 0),
            ObjectRequest::Delete { .. } => ("delete", 0),
        };
        let began = Instant::now();
        self.threads.handle.spawn(async move {
            // In a task of its own, so that even a panic in the library leads to a reply.
            let result = tokio::spawn(service.clone().serve(request)).await;
            let result =
                result.unwrap_or_else(|why| Err(ObjectError::Unavailable(why.to_string())));
            let bytes = match &result {
                Ok(ObjectReply::Stored) => sent,
                Ok(ObjectReply::Data(data)) => data.len() as u64,
                _ => 0,
            };
            let is_replaced = result == Err(ObjectError::Replaced);
            on_finished(Finished { id, result, kind, bytes, took: began.elapsed() });
            // Only now, so that the protocol hears of the new folder before any reply from it.
            if is_replaced {
                *service.mount() = None;
            }
        });
    }

    /// Reads the whole object with this key, if there is one. It is tried once.
    pub async fn read(&self, key: String) -> Result<Option<bytes::Bytes>, Error> {
        self.run(|service| async move {
            match service.dispatch(ObjectRequest::Get { key, range: None }).await {
                Ok(ObjectReply::Data(bytes)) => Ok(Some(bytes)),
                Ok(_) | Err(Error::Missing) => Ok(None),
                Err(why) => Err(why),
            }
        })
        .await
    }

    /// Runs work on the store's own threads, to which its connections belong.
    async fn run<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        work: impl FnOnce(Arc<Service>) -> F,
    ) -> Result<T, Error> {
        let task = self.threads.handle.spawn(work(self.service.clone()));
        task.await.unwrap_or_else(|why| Err(Error::Unreachable(why.to_string())))
    }
}

struct Threads {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Drop for Threads {
    /// A thread may hang in a folder whose server is gone, so none is waited for.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
