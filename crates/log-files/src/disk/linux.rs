//! Files on Linux, with IO that bypasses the page cache.

use std::{
    fs::{File, OpenOptions},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

/// The file to lock, so that one process at a time uses `folder`.
pub(crate) fn open_lock(folder: &Path) -> io::Result<File> {
    File::open(folder)
}

/// Makes the names in `folder` survive a loss of power.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

pub(crate) fn open(path: &Path, create: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(create).mode(0o600);
    match options.custom_flags(libc::O_DSYNC | libc::O_DIRECT).open(path) {
        // Some file systems have no direct IO. Writes are just as durable without it.
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => {
            options.custom_flags(libc::O_DSYNC).open(path)
        }
        other => other,
    }
}

/// Returns once the blocks are durable.
pub(crate) fn write_at(file: &File, blocks: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(blocks, offset)
}

/// Replaces the first bytes of a file that needn't be durable.
pub(crate) fn overwrite(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, 0)
}

pub(crate) fn read_at(file: &File, blocks: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(blocks, offset)
}
