//! Small files that are replaced whole.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use crate::Error;

/// Replaces a file so that a crash leaves either the old contents or the new.
pub fn replace(path: &Path, contents: &[u8]) -> Result<(), Error> {
    let draft = path.with_extension(format!("{:08x}.draft", fastrand::u32(..)));
    let write = || -> io::Result<()> {
        let mut file = create_private(&draft)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        // Windows can't open a folder as a file.
        let folder = path.parent().filter(|_| cfg!(unix));
        folder.map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    write().map_err(Error::file(path)).inspect_err(|_| drop(fs::remove_file(&draft)))
}

/// Replaces a file of text that changes often, and whose reader ignores spaces at its end.
///
/// A new file costs two commits of the file system's journal, which hold up all other syncs on the disk. A
/// disk writes one sector whole or not at all, so a text that fits is written over the old one.
pub(crate) fn replace_text(path: &Path, mut text: Vec<u8>) -> Result<(), Error> {
    const SECTOR_BYTES: usize = 512;
    text.resize(text.len().max(SECTOR_BYTES), b' ');
    let is_a_sector = |file: &File| file.metadata().is_ok_and(|it| it.len() == SECTOR_BYTES as u64);
    match File::options().write(true).open(path) {
        Ok(mut file) if text.len() == SECTOR_BYTES && is_a_sector(&file) => {
            file.write_all(&text).and_then(|()| file.sync_data()).map_err(Error::file(path))
        }
        _ => replace(path, &text),
    }
}

/// Makes or empties a file that only its user may read.
pub(crate) fn create_private(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.write(true).create(true).truncate(true).open(path)
}

/// Reads a file that need not exist.
pub(crate) fn read(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    match fs::read(path) {
        Ok(contents) => Ok(Some(contents)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::file(path)(error)),
    }
}
