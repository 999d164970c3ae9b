//! Telling cheaply whether any of some files may have changed.

use std::{
    fs::{File, Metadata},
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

/// How each file was when the stamps were taken, or why it couldn't be opened.
pub(super) struct Stamps(Vec<(PathBuf, Result<Stamp, io::ErrorKind>)>);

#[derive(PartialEq)]
struct Stamp {
    length: u64,
    modified: Option<SystemTime>,
    /// The inode and when it last changed, which no program can set back.
    #[cfg(unix)]
    inode: (u64, u64, i64, i64),
}

impl Stamps {
    pub(super) fn of(paths: Vec<PathBuf>) -> Self {
        Self(Vec::from_iter(paths.into_iter().map(|path| (path.clone(), stamp(&path)))))
    }

    pub(super) fn still_hold(&self) -> bool {
        self.0.iter().all(|(path, then)| stamp(path) == *then)
    }
}

/// It opens the file, since only that makes NFS ask its server.
fn stamp(path: &Path) -> Result<Stamp, io::ErrorKind> {
    #[cfg(unix)]
    use std::os::unix::fs::MetadataExt;
    let describe = |it: Metadata| Stamp {
        length: it.len(),
        modified: it.modified().ok(),
        #[cfg(unix)]
        inode: (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()),
    };
    // Windows can't open a folder as a file.
    let metadata =
        if cfg!(unix) { File::open(path).and_then(|it| it.metadata()) } else { path.metadata() };
    metadata.map(describe).map_err(|why| why.kind())
}

#[cfg(unix)]
#[test]
fn a_file_that_is_added_or_swapped_through_a_link_is_noticed_whatever_its_date() {
    use std::{fs, os::unix::fs::symlink};
    let folder = tempfile::tempdir().unwrap();
    let [old, new, link, absent] =
        ["old", "new", "link", "absent"].map(|it| folder.path().join(it));
    for path in [&old, &new] {
        File::create(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    symlink(&old, &link).unwrap();
    let [of_link, of_absent] = [&link, &absent].map(|it| Stamps::of(vec![it.clone()]));
    assert!(of_link.still_hold() && of_absent.still_hold());
    fs::remove_file(&link).and_then(|()| symlink(&new, &link)).unwrap();
    fs::write(&absent, "").unwrap();
    assert!(!of_link.still_hold() && !of_absent.still_hold());
}
