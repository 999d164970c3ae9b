//! Files on any system, for development mode.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    path::Path,
    sync::{Mutex, PoisonError},
};

/// Held from a seek until its read or write is done, because threads share the files.
static POSITIONS: Mutex<()> = Mutex::new(());

/// The file to lock, so that one process at a time uses `folder`. Windows can't lock a folder.
pub(crate) fn open_lock(folder: &Path) -> io::Result<File> {
    open(&folder.join("lock"), true)
}

/// Windows can't open a folder as a file.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(folder)?.sync_all() } else { Ok(()) }
}

pub(crate) fn open(path: &Path, create: bool) -> io::Result<File> {
    File::options().read(true).write(true).create(create).open(path)
}

/// Returns once the blocks are durable.
pub(crate) fn write_at(mut file: &File, blocks: &[u8], offset: u64) -> io::Result<()> {
    let held = POSITIONS.lock().unwrap_or_else(PoisonError::into_inner);
    file.seek(SeekFrom::Start(offset))?;
    file.write_all(blocks)?;
    drop(held);
    file.sync_data()
}

/// Replaces the first bytes of a file that needn't be durable.
pub(crate) fn overwrite(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    file.rewind()?;
    file.write_all(bytes)
}

pub(crate) fn read_at(mut file: &File, blocks: &mut [u8], offset: u64) -> io::Result<()> {
    let _held = POSITIONS.lock().unwrap_or_else(PoisonError::into_inner);
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(blocks)
}
