//! The protocol's four requests.

use std::{
    ops::Range,
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use decant_core::api::objects::{ObjectError, ObjectReply, ObjectRequest};
use tokio::time::Instant;

use crate::{
    Error, Marker,
    backend::{self, Backend},
    folder::{self, Mount},
    key,
    lanes::{Deadline, Lanes, SMALL_BYTES},
};

/// A range ends here at the latest, since servers read its ends as signed numbers.
const BEYOND_ANY_OBJECT: u64 = 1 << 50;
/// The largest object that S3 takes in one request.
const LARGEST_OBJECT: u64 = 5 << 30;

pub(crate) struct Service {
    pub(crate) backend: Backend,
    pub(crate) marker: OnceLock<Marker>,
    pub(crate) lanes: Lanes,
    pub(crate) awaits_watermarks: AtomicBool,
    /// The folder that the store was last found in.
    mount: Mutex<Option<Mount>>,
}

enum Read {
    Data(Bytes),
    /// It is this large, and was left unread so as not to hold small requests up.
    Large(u64),
}

pub(crate) fn size(parts: &[Bytes]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

impl Service {
    pub(crate) fn new(backend: Backend) -> Self {
        Self {
            backend,
            marker: OnceLock::new(),
            awaits_watermarks: false.into(),
            lanes: Lanes::new(),
            mount: Mutex::default(),
        }
    }

    pub(crate) async fn serve(
        self: Arc<Self>,
        request: ObjectRequest,
    ) -> Result<ObjectReply, ObjectError> {
        let is_get = matches!(request, ObjectRequest::Get { .. });
        self.clone().dispatch(request).await.map_err(|error| match error {
            Error::Missing if is_get => ObjectError::Missing,
            Error::Replaced => ObjectError::Replaced,
            error => ObjectError::Unavailable(format!("{}: {error}", self.backend.address)),
        })
    }

    pub(crate) async fn dispatch(
        self: Arc<Self>,
        request: ObjectRequest,
    ) -> Result<ObjectReply, Error> {
        if self.awaits_watermarks.load(Relaxed) {
            // The store's own error says more, if it has one.
            self.confirm().await?;
            return Err(Error::Unreachable(
                "its mark of the directory is yet to be checked".into(),
            ));
        }
        let home = self.marker()?.home();
        let at_home = |key: &String| match key::check(key) {
            Ok(()) => Ok(format!("{home}{key}")),
            Err(why) => Err(Error::Options(why)),
        };
        let (began, this) = (Instant::now(), self.clone());
        match request {
            ObjectRequest::Put { key, parts } => {
                let (key, bytes) = (at_home(&key)?, size(&parts));
                let put = async move { this.put(&key, parts).await };
                self.lanes.upload(began, bytes, put).await.map(|()| ObjectReply::Stored)
            }
            ObjectRequest::Get { key, range } => {
                self.get(began, at_home(&key)?, range).await.map(ObjectReply::Data)
            }
            ObjectRequest::List { prefix } => {
                key::check_prefix(&prefix).map_err(Error::Options)?;
                self.list(began, &home, &prefix).await.map(ObjectReply::Listed)
            }
            ObjectRequest::Delete { keys } => {
                let keys: Vec<_> = keys.iter().map(at_home).collect::<Result<_, _>>()?;
                let _connection = self.lanes.enter_small(began).await?;
                self.backend.delete(&keys).await?;
                if self.backend.folder().is_some() {
                    self.confirm().await?;
                }
                Ok(ObjectReply::Deleted)
            }
        }
    }

    /// A folder that is unmounted looks like an empty one, and would take every write.
    pub(crate) async fn put(&self, key: &str, parts: Vec<Bytes>) -> Result<(), Error> {
        let Some(root) = self.backend.folder() else { return self.backend.put(key, parts).await };
        self.confirm().await?;
        self.backend.put(key, parts).await?;
        if self.folder_has(root, key).await? { Ok(()) } else { Err(Error::unmounted()) }
    }

    /// A file in the mount point of a folder that is unmounted doesn't count.
    pub(crate) async fn has(&self, key: &str) -> Result<bool, Error> {
        match self.backend.folder() {
            Some(root) => self.folder_has(root, key).await,
            None => Ok(self.backend.size(key).await.is_ok()),
        }
    }

    /// Checks that an object which was not found is really missing.
    async fn confirm_missing(&self, key: &str) -> Result<(), Error> {
        let Some(root) = self.backend.folder() else { return self.confirm().await };
        if self.folder_has(root, key).await? { Err(Error::unmounted()) } else { Ok(()) }
    }

    async fn folder_has(&self, root: &Path, key: &str) -> Result<bool, Error> {
        let (has_object, mount) =
            folder::has(root, &self.backend.heads, *self.marker()?, key).await?;
        let is_same = *self.mount().get_or_insert(mount) == mount;
        if is_same { Ok(has_object) } else { Err(Error::Replaced) }
    }

    pub(crate) fn mount(&self) -> MutexGuard<'_, Option<Mount>> {
        self.mount.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn get(
        self: &Arc<Self>,
        began: Instant,
        key: String,
        range: Option<Range<u64>>,
    ) -> Result<Bytes, Error> {
        let range = range.map(|range| range.start..range.end.min(BEYOND_ANY_OBJECT));
        // A range that no object could fill says nothing about this one's size.
        let asked = range.as_ref().map(|range| range.end.saturating_sub(range.start));
        let mut expected = asked.filter(|&bytes| bytes <= LARGEST_OBJECT).unwrap_or(0);
        loop {
            let (this, key, range) = (self.clone(), key.clone(), range.clone());
            let read = move |deadline: Arc<Deadline>| async move {
                match this.read(&key, range, expected > SMALL_BYTES, &deadline).await {
                    Err(Error::Missing) => {
                        this.confirm_missing(&key).await.and(Err(Error::Missing))
                    }
                    other => other,
                }
            };
            match self.lanes.download(began, self.backend.gets.time(), expected, read).await? {
                Read::Data(data) => return Ok(data),
                Read::Large(bytes) => expected = bytes,
            }
        }
    }

    async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        large: bool,
        deadline: &Deadline,
    ) -> Result<Read, Error> {
        let nothing = Read::Data(Bytes::new());
        if range.as_ref().is_some_and(Range::is_empty) {
            return self.backend.size(key).await.and(Ok(nothing));
        }
        let object = match (self.backend.open(key, range.clone()).await, range) {
            // The library has no error of its own for a range that begins after the object's end.
            (Err(error @ Error::Unreachable(_)), Some(range)) if error != Error::late() => {
                let beyond = self.backend.size(key).await.is_ok_and(|size| size <= range.start);
                return if beyond { Ok(nothing) } else { Err(error) };
            }
            (object, _) => object?,
        };
        match object.range.end - object.range.start {
            bytes if bytes > SMALL_BYTES && !large => Ok(Read::Large(bytes)),
            _ => Ok(Read::Data(backend::read(object, deadline).await?)),
        }
    }

    async fn list(
        &self,
        began: Instant,
        home: &str,
        prefix: &str,
    ) -> Result<Vec<(String, u64)>, Error> {
        let _connection = self.lanes.enter_small(began).await?;
        let mut entries = self.backend.list(&format!("{home}{prefix}")).await?;
        entries.iter_mut().for_each(|(key, _)| key.replace_range(..home.len(), ""));
        entries.retain(|(key, _)| key::is_valid(key));
        if entries.is_empty() || self.backend.folder().is_some() {
            self.confirm().await?;
        }
        Ok(entries)
    }

    /// Checks that this is still the cluster's store, so that what it lacks is really missing.
    async fn confirm(&self) -> Result<(), Error> {
        self.marker()?.find(&self.backend).await
    }

    pub(crate) fn marker(&self) -> Result<&Marker, Error> {
        let early = || Error::Unreachable("this node has not read the cluster's marker yet".into());
        self.marker.get().ok_or_else(early)
    }
}
