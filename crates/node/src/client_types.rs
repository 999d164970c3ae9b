//! The files of `--write-types`.

use std::{fs, io, path::Path};

use decant_schema::clients::Interface;

/// The file's ending picks the language.
pub(crate) fn write(file: &Path, interface: &Interface) -> io::Result<()> {
    let name = file.file_stem().unwrap_or_default().to_string_lossy();
    let written = match file.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("ts" | "mts") => replace(file, &interface.typescript()),
        Some("cs") => replace(file, &interface.csharp(&name)),
        Some("hpp" | "hh" | "h") => replace(file, &interface.cpp(&name)),
        _ => Err(io::Error::other("its name must end in .ts, .cs or .hpp")),
    };
    written.map_err(|why| io::Error::other(format!("can't write {}: {why}", file.display())))
}

/// A mistyped name must not cost the game one of its own files.
fn replace(file: &Path, text: &str) -> io::Result<()> {
    let old = match fs::read_to_string(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        read => read?,
    };
    if !old.trim().is_empty() && !text.lines().take(1).all(|heading| old.contains(heading)) {
        return Err(io::Error::other("it exists, and --write-types didn't write it"));
    }
    file.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::write(file, text)
}
