//! A copy of the disk's bookmark in the machine's memory, which outlives a process that is killed.
//!
//! It can't be on the disk, since it would go back in time with that. Losing it is always safe: the
//! next run then vouches for nothing.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use decant_log_files::Bookmark;

const MEMORY: &str = "/dev/shm";
const PREFIX: &str = "decant-bookmark-";
const BOOKMARK: &str = "bookmark";
/// The file that names the data folder, by which a later node sees that the memo is of no more use.
const OWNER: &str = "folder";

pub(super) struct Memo {
    folder: PathBuf,
    data: PathBuf,
}

impl Memo {
    /// The memo of a data folder that this process has locked. Only Linux has a place for one.
    pub(super) fn of(data: &Path) -> Option<Self> {
        // A copy that has outlived a boot may lack the last syncs.
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        let data = data.canonicalize().ok()?;
        // In another container, a copy of the folder can have the same path while this one is in use.
        let name = [&boot, &identity_of(&data)?, data.as_os_str().as_encoded_bytes()].concat();
        let hash = xxhash_rust::xxh3::xxh3_128(&name);
        Some(Self { folder: Path::new(MEMORY).join(format!("{PREFIX}{hash:032x}")), data })
    }

    /// What the last run left. It must not be read twice, since it says nothing of what this run writes.
    pub(super) fn take(&self) -> Option<String> {
        let text = is_mine(&self.folder).then(|| fs::read_to_string(self.folder.join(BOOKMARK)))?;
        fs::remove_dir_all(&self.folder).ok().and(text.ok())
    }

    pub(super) fn keep(&self, bookmark: &Bookmark) -> io::Result<()> {
        remove_orphans();
        fs::create_dir(&self.folder)?;
        fs::write(self.folder.join(OWNER), self.data.as_os_str().as_encoded_bytes())?;
        let kept = bookmark.copy_to(File::create_new(self.folder.join(BOOKMARK))?);
        kept.inspect_err(|_| _ = fs::remove_dir_all(&self.folder))
    }
}

fn all() -> impl Iterator<Item = PathBuf> {
    let all = fs::read_dir(MEMORY).into_iter().flatten().flatten();
    let memos = all.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
    memos.map(|it| it.path()).filter(|it| is_mine(it))
}

/// The bookmarks of all data folders. One that was put back from a copy has another memo than before.
pub(super) fn read_all() -> impl Iterator<Item = String> {
    all().filter_map(|memo| fs::read_to_string(memo.join(BOOKMARK)).ok())
}

/// Removes the memos of data folders that are gone.
fn remove_orphans() {
    for memo in all() {
        let data = fs::read_to_string(memo.join(OWNER)).unwrap_or_default();
        if !data.is_empty() && Path::new(&data).try_exists().is_ok_and(|exists| !exists) {
            _ = fs::remove_dir_all(memo);
        }
    }
}

#[cfg(unix)]
fn identity_of(folder: &Path) -> Option<Vec<u8>> {
    use std::os::unix::fs::MetadataExt;

    let found = fs::metadata(folder).ok()?;
    Some([found.dev(), found.ino()].map(u64::to_le_bytes).concat())
}

#[cfg(not(unix))]
fn identity_of(_: &Path) -> Option<Vec<u8>> {
    None
}

/// Any user can make a folder of that name.
#[cfg(unix)]
fn is_mine(folder: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;

    let me = rustix::process::geteuid().as_raw();
    fs::symlink_metadata(folder).is_ok_and(|it| it.is_dir() && it.uid() == me)
}

#[cfg(not(unix))]
fn is_mine(_: &Path) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Two containers may share the machine's memory, and have their folders at the same path.
    #[test]
    fn a_copy_of_a_data_folder_at_the_same_path_has_a_memo_of_its_own() {
        let root = tempfile::tempdir().unwrap();
        let (data, moved) = (root.path().join("data"), root.path().join("moved"));
        fs::create_dir(&data).unwrap();
        let original = Memo::of(&data).unwrap().folder;
        assert_eq!(Memo::of(&data).unwrap().folder, original);
        fs::rename(&data, moved).unwrap();
        fs::create_dir(&data).unwrap();
        assert_ne!(Memo::of(&data).unwrap().folder, original);
    }
}
