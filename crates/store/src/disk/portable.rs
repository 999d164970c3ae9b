//! Files on any system, for development mode. It begins empty at every run, so what is written
//! has to survive a restart of the process, but no loss of power.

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

pub(crate) fn sync_folder(_: &Path) -> io::Result<()> {
    Ok(())
}

pub(crate) fn open(path: &Path, create: bool) -> io::Result<File> {
    File::options().read(true).write(true).create(create).open(path)
}

pub(crate) fn write_at(mut file: &File, blocks: &[u8], offset: u64) -> io::Result<()> {
    let _held = POSITIONS.lock().unwrap_or_else(PoisonError::into_inner);
    file.seek(SeekFrom::Start(offset))?;
    file.write_all(blocks)
}

pub(crate) fn read_at(mut file: &File, blocks: &mut [u8], offset: u64) -> io::Result<()> {
    let _held = POSITIONS.lock().unwrap_or_else(PoisonError::into_inner);
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(blocks)
}
