//! What is special about a folder.

use std::{
    fs::{self, File},
    io,
    path::Path,
    time::Duration,
};

use futures_util::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore, local::LocalFileSystem, path::Path as ObjectPath};
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

use crate::{Error, Marker, key, lanes::promptly};

/// A draft that nobody has written to for this long was left by a crash.
const ABANDONED: Duration = Duration::from_secs(3600);

/// Also returns the folder as a prefix. The library is not given it as a root, because then the
/// folder would have to be there now.
pub(crate) fn open(root: &Path) -> Result<(String, LocalFileSystem), Error> {
    let prefix = ObjectPath::from_absolute_path(root);
    let prefix = prefix.map_err(|why| Error::Options(why.to_string()))?;
    // To remove empty folders the library needs the root of all paths, and Windows has none.
    let store = LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(cfg!(unix));
    Ok((prefix.into(), store))
}

pub(crate) async fn require(root: &Path) -> Result<(), Error> {
    let root = root.to_owned();
    if promptly(blocking(move || root.try_exists())).await? {
        Ok(())
    } else {
        Err(Error::Absent("the folder"))
    }
}

/// Whether the folder with this marker has the object. Both are looked up through one handle, so
/// the answer is right even if the folder is unmounted and mounted again meanwhile.
pub(crate) async fn has(root: &Path, marker: Marker, key: &str) -> Result<bool, Error> {
    let (root, key) = (root.to_owned(), key.to_owned());
    let look = move || {
        let exists = lookup_in(&root)?;
        Ok((exists(&key)?, exists(&marker.key())?))
    };
    let look = move || match look() {
        Err::<_, io::Error>(why) if why.kind() == io::ErrorKind::NotFound => Ok((false, false)),
        found => found,
    };
    let (has_object, has_marker) = promptly(blocking(look)).await?;
    if has_marker { Ok(has_object) } else { Err(Error::Unmarked) }
}

#[cfg(unix)]
fn lookup_in(root: &Path) -> io::Result<impl Fn(&str) -> io::Result<bool>> {
    let root = File::open(root)?;
    Ok(move |key: &str| match rustix::fs::statat(&root, key, rustix::fs::AtFlags::empty()) {
        Ok(_) => Ok(true),
        Err(rustix::io::Errno::NOENT) => Ok(false),
        Err(why) => Err(why.into()),
    })
}

/// Other systems run only the development mode, whose folder is never unmounted.
#[cfg(not(unix))]
fn lookup_in(root: &Path) -> io::Result<impl Fn(&str) -> io::Result<bool>> {
    Ok(move |key: &str| root.join(key).try_exists())
}

/// The library syncs a file, its folder, and the folders that it made itself. One that another put
/// has only just made may not be durable yet.
pub(crate) async fn sync_way_to(root: &Path, key: &str) -> Result<(), Error> {
    // Windows can't open a folder as a file.
    if cfg!(windows) {
        return Ok(());
    }
    let above: Vec<_> = Path::new(key).ancestors().skip(2).map(|it| root.join(it)).collect();
    blocking(move || above.iter().try_for_each(|folder| File::open(folder)?.sync_all())).await
}

/// Finds at least the objects that start with `prefix`. The library can only list whole folders.
pub(crate) async fn list(store: &LocalFileSystem, prefix: &str) -> Result<Vec<ObjectMeta>, Error> {
    let (parent, start) = prefix.rsplit_once('/').unwrap_or(("", prefix));
    let parent = ObjectPath::parse(parent).map_err(|why| Error::Options(why.to_string()))?;
    let level = promptly(store.list_with_delimiter(Some(&parent))).await?;
    let mut found = level.objects;
    for folder in level.common_prefixes {
        // This also keeps out of `lost+found`, which only root may read.
        if folder.filename().is_some_and(|name| name.starts_with(start) && key::is_name(name)) {
            let mut objects = store.list(Some(&folder));
            while let Some(object) = promptly(objects.try_next()).await? {
                found.push(object);
            }
        }
    }
    Ok(found)
}

/// The library writes an object as `KEY#1` first, and hides such drafts from every list. So the
/// protocol can't collect one that a crash has left.
pub(crate) fn remove_abandoned_drafts(root: &Path) {
    for entry in WalkDir::new(root).into_iter().flatten() {
        let name = entry.file_name().to_str().and_then(|name| name.split_once('#'));
        let is_draft = name.is_some_and(|(name, n)| key::is_name(name) && n.parse::<u32>().is_ok());
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if is_draft && age().is_some_and(|age| age > ABANDONED) {
            // Another node may be quicker.
            let _ = fs::remove_file(entry.path());
        }
    }
}

async fn blocking<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let result = spawn_blocking(call).await.unwrap_or_else(|why| Err(io::Error::other(why)));
    result.map_err(|why| Error::Unreachable(why.to_string()))
}
