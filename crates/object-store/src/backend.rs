//! Single calls to the library, under the cluster's prefix.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{
    GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt, aws::AmazonS3,
    local::LocalFileSystem, path::Path,
};

use crate::hangs::Hangs;
use crate::lanes::{Deadline, SMALL_BYTES};
use crate::patience::Patience;
use crate::writes::Writes;
use crate::{Error, Options, bucket, folder, listing};

/// S3 takes a thousand, but some servers delete one after the other, at milliseconds for each.
const KEYS_IN_A_DELETE: usize = 100;

pub(crate) struct Backend {
    pub(crate) address: String,
    kind: Kind,
    /// Empty, or ends with a slash.
    prefix: String,
    pub(crate) gets: Patience,
    pub(crate) heads: Patience,
    lists: Patience,
    deletes: Patience,
    notes: Patience,
    writes: Writes,
    /// Whether the bucket has given the last upload a version.
    pub(crate) keeps_versions: Arc<AtomicBool>,
}

enum Kind {
    Bucket(AmazonS3),
    Folder(LocalFileSystem, PathBuf, Hangs),
}

impl Backend {
    pub(crate) fn new(options: Options) -> Result<Self, Error> {
        let (address, kind, mut prefix) = match options {
            Options::Bucket(options) => {
                let (address, store) = bucket::open(&options)?;
                (address, Kind::Bucket(store), options.prefix)
            }
            Options::Folder(root) => {
                let (prefix, store) = folder::open(&root)?;
                (
                    format!("file://{}", root.display()),
                    Kind::Folder(store, root, Hangs::default()),
                    prefix,
                )
            }
        };
        if !prefix.is_empty() {
            prefix.push('/');
        }
        let ([gets, heads, lists, deletes, notes], writes, keeps_versions) = Default::default();
        Ok(Self {
            address,
            kind,
            prefix,
            gets,
            heads,
            lists,
            deletes,
            notes,
            writes,
            keeps_versions,
        })
    }

    /// The time that one request of each kind gets. It grows when the store has answered late.
    pub(crate) fn patience(&self) -> Duration {
        let all = [&self.gets, &self.heads, &self.lists, &self.deletes, &self.notes];
        all.into_iter().map(Patience::time).sum()
    }

    /// The folder, if the store is one.
    pub(crate) fn folder(&self) -> Option<&PathBuf> {
        match &self.kind {
            Kind::Folder(_, root, _) => Some(root),
            Kind::Bucket(_) => None,
        }
    }

    /// One request, however large, so that a crash leaves no unfinished upload in a bucket.
    pub(crate) async fn put(&self, key: &str, parts: Vec<Bytes>) -> Result<(), Error> {
        self.putting(key, parts)?.await
    }

    /// The same for a few words, with a deadline of its own.
    pub(crate) async fn put_note(&self, key: &str, text: &'static str) -> Result<(), Error> {
        self.notes.limit(self.putting(key, vec![text.into()])?).await
    }

    fn putting(
        &self,
        key: &str,
        parts: Vec<Bytes>,
    ) -> Result<impl Future<Output = Result<(), Error>> + use<>, Error> {
        let (store, path, key) = (self.store(), self.path(key)?, key.to_owned());
        let (folder, keeps_versions) = (self.folder().cloned(), self.keeps_versions.clone());
        // The large ones have a lane of their own, and must not take all slots.
        let is_small = parts.iter().map(Bytes::len).sum::<usize>() as u64 <= SMALL_BYTES;
        let writes = (is_small && folder.is_some()).then(|| self.writes.clone());
        let put = async move {
            if let Some(root) = folder {
                return folder::write(&root, &key, parts).await;
            }
            let version = store.put(&path, parts.into_iter().collect()).await?.version;
            // A bucket whose versioning is suspended calls every version "null".
            keeps_versions.store(version.is_some_and(|it| it != "null"), Relaxed);
            Ok(())
        };
        Ok(async move {
            match writes {
                Some(writes) => writes.run(put).await,
                None => put.await,
            }
        })
    }

    /// Returns once the object's size is known, before its bytes are read.
    pub(crate) async fn open(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<GetResult, Error> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let (store, path) = (self.store(), self.path(key)?);
        let call = async move { Ok(store.get_opts(&path, options).await?) };
        match &self.kind {
            Kind::Bucket(_) => self.gets.limit(call).await,
            Kind::Folder(.., hangs) => self.gets.limit(hangs.clone().watch(key.into(), call)).await,
        }
    }

    pub(crate) async fn size(&self, key: &str) -> Result<u64, Error> {
        let (store, path) = (self.store(), self.path(key)?);
        self.heads.limit(async move { Ok(store.head(&path).await?.size) }).await
    }

    /// The keys that start with `prefix`, in order, and their objects' sizes.
    pub(crate) async fn list(&self, prefix: &str) -> Result<Vec<listing::Entry>, Error> {
        let mut entries = match &self.kind {
            Kind::Bucket(store) => {
                listing::bucket::list(store, &self.lists, &self.prefix, prefix).await?
            }
            Kind::Folder(_, root, _) => listing::folder::list(root, &self.lists, prefix).await?,
        };
        entries.sort_unstable();
        Ok(entries)
    }

    /// Each batch has a deadline of its own, so a slow store gets through any number of keys, and
    /// a frozen one is noticed at once. An object that can't be deleted keeps no other in the store.
    pub(crate) async fn delete(&self, keys: &[String]) -> Result<(), Error> {
        let mut outcome = Ok(());
        for batch in keys.chunks(KEYS_IN_A_DELETE) {
            let paths = batch.iter().map(|key| self.path(key)).collect::<Result<_, _>>()?;
            let call = delete_batch(self.store(), paths, self.folder().is_some());
            match self.deletes.limit(call).await {
                Err(error) if error == Error::late() => return Err(error),
                result => outcome = outcome.and(result),
            }
        }
        outcome
    }

    fn store(&self) -> Box<dyn ObjectStore> {
        match &self.kind {
            Kind::Bucket(store) => Box::new(store.clone()),
            Kind::Folder(store, ..) => Box::new(store.clone()),
        }
    }

    fn path(&self, key: &str) -> Result<Path, Error> {
        Path::parse(format!("{}{key}", self.prefix)).map_err(|why| Error::Options(why.to_string()))
    }
}

async fn delete_batch(
    store: Box<dyn ObjectStore>,
    paths: Vec<Path>,
    is_folder: bool,
) -> Result<(), Error> {
    let mut results = store.delete_stream(stream::iter(paths).map(Ok).boxed());
    let mut outcome = Ok(());
    while let Some(result) = results.next().await {
        match result.map_err(Error::from) {
            Ok(_) => {}
            // A bucket deletes a missing object without a word. Its 404 is about the whole request.
            Err(Error::Missing) if is_folder => {}
            Err(Error::Missing) => {
                return Err(Error::Unreachable("it answers a request to delete with 404".into()));
            }
            Err(error) => outcome = outcome.and(Err(error)),
        }
    }
    outcome
}

/// The bytes of an object that was [opened](Backend::open).
pub(crate) async fn read(object: GetResult, deadline: &Deadline) -> Result<Bytes, Error> {
    let mut pieces = match object.payload {
        GetResultPayload::File(file, _) => return folder::read(file, object.range, deadline).await,
        GetResultPayload::Stream(pieces) => pieces,
    };
    let mut bytes = Vec::with_capacity((object.range.end - object.range.start) as usize);
    while let Some(piece) = pieces.try_next().await? {
        bytes.extend_from_slice(&piece);
        deadline.note_progress();
    }
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use super::*;
    use crate::{AccessKey, BucketOptions};

    impl Backend {
        /// A bucket that gives these answers in turn.
        pub(crate) fn answering(status: u16, bodies: Vec<String>) -> Self {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
            std::thread::spawn(move || {
                for body in bodies {
                    let (mut stream, _) = listener.accept().unwrap();
                    BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
                    let head = format!("Connection: close\r\nContent-Length: {}", body.len());
                    write!(stream, "HTTP/1.1 {status} -\r\n{head}\r\n\r\n{body}").unwrap();
                    // A close with a body still unread would reset the connection.
                    _ = std::io::copy(&mut stream, &mut std::io::sink());
                }
            });
            let access_key = Some(AccessKey { id: "id".into(), secret: "secret".into() });
            let options =
                BucketOptions { bucket: "b".into(), endpoint, access_key, ..Default::default() };
            Self::new(Options::Bucket(options)).unwrap()
        }
    }

    #[tokio::test]
    async fn a_delete_that_a_bucket_answers_with_404_has_failed() {
        let deleted = Backend::answering(404, vec![String::new()]).delete(&["a".into()]).await;
        assert!(deleted.as_ref().is_err_and(|why| why.to_string().contains("404")), "{deleted:?}");
    }
}
