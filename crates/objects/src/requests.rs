//! The protocol's four requests.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use decant_core::api::objects::{ObjectError, ObjectReply, ObjectRequest};
use tokio::time::Instant;

use crate::{
    Error, Marker,
    backend::Backend,
    key,
    lanes::{Lanes, SMALL_BYTES},
};

/// A range ends here at the latest, since servers read its ends as signed numbers.
const BEYOND_ANY_OBJECT: u64 = 1 << 50;
/// The largest object that S3 takes in one request.
const LARGEST_OBJECT: u64 = 5 << 30;

pub(crate) struct Service {
    pub(crate) backend: Backend,
    pub(crate) marker: OnceLock<Marker>,
    pub(crate) lanes: Lanes,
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
        Self { backend, marker: OnceLock::new(), lanes: Lanes::new() }
    }

    pub(crate) async fn serve(
        self: Arc<Self>,
        request: ObjectRequest,
    ) -> Result<ObjectReply, ObjectError> {
        let is_get = matches!(request, ObjectRequest::Get { .. });
        self.clone().dispatch(request).await.map_err(|error| match error {
            Error::Missing if is_get => ObjectError::Missing,
            error => ObjectError::Unavailable(format!("{}: {error}", self.backend.address)),
        })
    }

    async fn dispatch(self: Arc<Self>, request: ObjectRequest) -> Result<ObjectReply, Error> {
        self.marker()?;
        let (began, this) = (Instant::now(), self.clone());
        match request {
            ObjectRequest::Put { key, parts } => {
                key::check(&key).map_err(Error::Options)?;
                let bytes = size(&parts);
                let put = async move { this.change(this.backend.put(&key, parts)).await };
                self.lanes.upload(began, bytes, put).await.map(|()| ObjectReply::Stored)
            }
            ObjectRequest::Get { key, range } => {
                key::check(&key).map_err(Error::Options)?;
                self.get(began, key, range).await.map(ObjectReply::Data)
            }
            ObjectRequest::List { prefix } => {
                key::check_prefix(&prefix).map_err(Error::Options)?;
                self.list(began, &prefix).await.map(ObjectReply::Listed)
            }
            ObjectRequest::Delete { keys } => {
                keys.iter().try_for_each(|key| key::check(key)).map_err(Error::Options)?;
                let _connection = self.lanes.enter_small(began).await?;
                self.change(self.backend.delete(&keys)).await.map(|()| ObjectReply::Deleted)
            }
        }
    }

    /// A folder that is unmounted looks like an empty one, and would take every write.
    async fn change(&self, call: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
        if self.backend.folder().is_none() {
            return call.await;
        }
        self.confirm().await?;
        call.await?;
        self.confirm().await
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
            let read = async move {
                match this.read(&key, range, expected > SMALL_BYTES).await {
                    Err(Error::Missing) => this.confirm().await.and(Err(Error::Missing)),
                    other => other,
                }
            };
            match self.lanes.run(began, expected, read).await? {
                Read::Data(data) => return Ok(data),
                Read::Large(bytes) => expected = bytes,
            }
        }
    }

    async fn read(&self, key: &str, range: Option<Range<u64>>, large: bool) -> Result<Read, Error> {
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
            _ => Ok(Read::Data(object.bytes().await?)),
        }
    }

    async fn list(&self, began: Instant, prefix: &str) -> Result<Vec<(String, u64)>, Error> {
        let _connection = self.lanes.enter_small(began).await?;
        let mut entries = self.backend.list(prefix).await?;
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

    fn marker(&self) -> Result<&Marker, Error> {
        let early = || Error::Unreachable("this node has not read the cluster's marker yet".into());
        self.marker.get().ok_or_else(early)
    }
}
