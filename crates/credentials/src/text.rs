//! Reading a file of credentials, however an editor has saved it.

use std::{fs, io, path::Path};

use encoding_rs::Encoding;

/// The file's bytes. If it begins with a byte-order mark, they are its text as UTF-8, without the
/// mark. Any other file stays as it is, since a secret needn't be text.
pub fn read_file(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    let Some((encoding, mark)) = Encoding::for_bom(&bytes) else { return Ok(bytes) };
    let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes[mark..]);
    let why =
        || format!("it begins with the byte-order mark of {}, but isn't that", encoding.name());
    Ok(text.ok_or_else(|| io::Error::other(why()))?.into_owned().into_bytes())
}

/// The same for a file that must be text.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    String::from_utf8(read_file(path)?).map_err(|_| io::Error::other("it isn't text in UTF-8"))
}
