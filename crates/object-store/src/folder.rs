//! What is special about a folder.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use object_store::{local::LocalFileSystem, path::Path as ObjectPath};
use tokio::{task::spawn_blocking, time::sleep};
use walkdir::WalkDir;

use crate::{Error, Marker, key};
use crate::{lanes::Deadline, patience::Patience};

/// A draft that nobody has written to for this long was left by a crash. It goes sooner if it must be erased.
const ABANDONED: Duration = Duration::from_secs(3600);
/// A file is read in pieces of this size, so that a slow read can be told from one that hangs.
const PIECE_BYTES: usize = 256 << 10;
/// A file is synced whenever this much more of it has been written.
const SYNCED_BYTES: usize = 512 << 10;

/// Also returns the folder as a prefix. The library is not given it as a root, because then the
/// folder would have to be there now.
pub(crate) fn open(root: &Path) -> Result<(String, LocalFileSystem), Error> {
    let prefix = ObjectPath::from_absolute_path(root);
    let prefix = prefix.map_err(|why| Error::Options(why.to_string()))?;
    // Its cleanup of empty folders stays off: it wouldn't stop at the store's own, or at its parents.
    Ok((prefix.into(), LocalFileSystem::new().with_fsync(true)))
}

pub(crate) async fn require(root: &Path, patience: &Patience) -> Result<(), Error> {
    let root = root.to_owned();
    if patience.limit(blocking(move || root.try_exists())).await? {
        Ok(())
    } else {
        Err(Error::Absent("the folder"))
    }
}

/// Tells one mounted folder from another, by its device and inode.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mount(u64, u64);

/// Whether the folder with this marker has the object, and which folder that was. Both are looked
/// up through one handle, so the answer is right even if the folder is unmounted meanwhile.
pub(crate) async fn has(
    root: &Path,
    patience: &Patience,
    marker: Marker,
    key: &str,
) -> Result<(bool, Mount), Error> {
    let (root, key) = (root.to_owned(), key.to_owned());
    let look = move || match Opened::at(&root) {
        Ok(folder) if folder.has(&marker.key())? => Ok(Some((folder.has(&key)?, folder.mount()?))),
        Err(why) if why.kind() != io::ErrorKind::NotFound => Err(why),
        _ => Ok(None),
    };
    patience.limit(blocking(look)).await?.ok_or(Error::Unmarked)
}

#[cfg(unix)]
struct Opened(File);

#[cfg(unix)]
impl Opened {
    fn at(root: &Path) -> io::Result<Self> {
        File::open(root).map(Self)
    }

    fn has(&self, key: &str) -> io::Result<bool> {
        match rustix::fs::statat(&self.0, key, rustix::fs::AtFlags::empty()) {
            Ok(_) => Ok(true),
            Err(rustix::io::Errno::NOENT) => Ok(false),
            Err(why) => Err(why.into()),
        }
    }

    fn mount(&self) -> io::Result<Mount> {
        use std::os::unix::fs::MetadataExt;
        self.0.metadata().map(|folder| Mount(folder.dev(), folder.ino()))
    }
}

/// Other systems run only the development mode, whose folder is never unmounted.
#[cfg(not(unix))]
struct Opened(std::path::PathBuf);

#[cfg(not(unix))]
impl Opened {
    fn at(root: &Path) -> io::Result<Self> {
        Ok(Self(root.into()))
    }

    fn has(&self, key: &str) -> io::Result<bool> {
        self.0.join(key).try_exists()
    }

    fn mount(&self) -> io::Result<Mount> {
        Ok(Mount(0, 0))
    }
}

/// Writes an object as a draft, and renames that. The library would sync it all at once, and a log on the same
/// disk would wait behind that for many milliseconds.
pub(crate) async fn write(root: &Path, key: &str, parts: Vec<Bytes>) -> Result<(), Error> {
    let path = root.join(key);
    // A folder that another write has only just made may not be durable yet. Windows can't open one as a file.
    let above = Path::new(key).ancestors().skip(1).filter(|_| !cfg!(windows));
    let above = Vec::from_iter(above.map(|it| root.join(it)));
    blocking(move || {
        let (file, draft) = create_draft(&path)?;
        let written = write_in_pieces(file, &parts).and_then(|()| fs::rename(&draft, &path));
        written.inspect_err(|_| _ = fs::remove_file(&draft))?;
        above.iter().try_for_each(|folder| File::open(folder)?.sync_all())
    })
    .await
}

/// Its name is one that the library hides from lists.
fn create_draft(path: &Path) -> io::Result<(File, PathBuf)> {
    path.parent().into_iter().try_for_each(fs::create_dir_all)?;
    let mut number = 1;
    loop {
        let mut draft = path.as_os_str().to_owned();
        draft.push(format!("#{number}"));
        match File::create_new(&draft) {
            Err(why) if why.kind() == io::ErrorKind::AlreadyExists => number += 1,
            file => return Ok((file?, draft.into())),
        }
    }
}

fn write_in_pieces(mut file: File, parts: &[Bytes]) -> io::Result<()> {
    let mut unsynced = 0;
    for piece in parts.iter().flat_map(|part| part.chunks(PIECE_BYTES)) {
        if unsynced >= SYNCED_BYTES {
            file.sync_data()?;
            unsynced = 0;
        }
        file.write_all(piece)?;
        unsynced += piece.len();
    }
    file.sync_all()
}

pub(crate) async fn read(
    mut file: File,
    range: Range<u64>,
    deadline: &Deadline,
) -> Result<Bytes, Error> {
    let (mut bytes, mut done) = (vec![0; (range.end - range.start) as usize], 0);
    while done < bytes.len() {
        (file, bytes, done) = blocking(move || {
            let end = bytes.len().min(done + PIECE_BYTES);
            read_at(&file, &mut bytes[done..end], range.start + done as u64)?;
            Ok((file, bytes, end))
        })
        .await?;
        deadline.note_progress();
    }
    Ok(bytes.into())
}

#[cfg(unix)]
fn read_at(file: &File, into: &mut [u8], offset: u64) -> io::Result<()> {
    std::os::unix::fs::FileExt::read_exact_at(file, into, offset)
}

#[cfg(not(unix))]
fn read_at(mut file: &File, into: &mut [u8], offset: u64) -> io::Result<()> {
    io::Seek::seek(&mut file, io::SeekFrom::Start(offset))?;
    io::Read::read_exact(&mut file, into)
}

/// An object is written as `KEY#1` first, and such drafts are hidden from every list. So the
/// protocol can't collect one that a crash has left. It may have the state of an actor that is deleted later.
pub(crate) async fn keep_removing_drafts(root: PathBuf, erase_within: Duration) {
    let abandoned = ABANDONED.min(erase_within / 4);
    loop {
        let root = root.clone();
        _ = spawn_blocking(move || remove_drafts(&root, abandoned)).await;
        sleep(abandoned).await;
    }
}

fn remove_drafts(root: &Path, abandoned: Duration) {
    for entry in WalkDir::new(root).into_iter().flatten() {
        // One from far in the future was dated by a wrong clock, and may be of any age.
        let distance = || {
            let age = entry.metadata().ok()?.modified().ok()?.elapsed();
            Some(age.unwrap_or_else(|ahead| ahead.duration()))
        };
        if entry.file_name().to_str().is_some_and(is_draft)
            && distance().is_some_and(|it| it > abandoned)
        {
            // Another node may be quicker.
            let _ = fs::remove_file(entry.path());
        }
    }
}

pub(crate) fn is_draft(name: &str) -> bool {
    name.split_once('#').is_some_and(|(name, n)| key::is_name(name) && n.parse::<u32>().is_ok())
}

pub(crate) async fn blocking<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let result = spawn_blocking(call).await.unwrap_or_else(|why| Err(io::Error::other(why)));
    result.map_err(|why| Error::Unreachable(why.to_string()))
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_draft_from_far_in_the_future_is_removed() {
        let root = tempfile::tempdir().unwrap();
        let drafts = [("key#1", ABANDONED * 48), ("key#2", ABANDONED / 2)].map(|(name, ahead)| {
            let path = root.path().join(name);
            File::create(&path).unwrap().set_modified(SystemTime::now() + ahead).unwrap();
            path
        });
        remove_drafts(root.path(), ABANDONED);
        assert_eq!(drafts.map(|it| it.exists()), [false, true]);
    }
}
