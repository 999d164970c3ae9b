//! The folder that holds a cluster's files, and what can happen to a node's disk.

use std::{
    fs,
    io::Write,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};

/// What is on a node's disk when it next starts.
pub enum Disk {
    /// What it left there.
    Kept,
    /// Nothing.
    Empty,
    /// What was there earlier.
    Old(DiskImage),
}

/// The files of a data folder. They are held in memory, so that making one writes nothing.
pub struct DiskImage(Vec<(PathBuf, Vec<u8>)>);

impl DiskImage {
    pub(super) fn of(folder: &Path) -> Self {
        let read =
            |path: PathBuf| Some((path.strip_prefix(folder).ok()?.into(), fs::read(&path).ok()?));
        Self(files(folder).into_iter().filter_map(read).collect())
    }

    pub(super) fn write(&self, folder: &Path) -> Result<()> {
        for (name, bytes) in &self.0 {
            let path = folder.join(name);
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            fs::write(path, bytes)?;
        }
        Ok(())
    }
}

/// The room that a folder's files take.
pub fn used_bytes(folder: &Path) -> u64 {
    files(folder).iter().flat_map(fs::metadata).map(|file| file.blocks() * 512).sum()
}

/// A running node makes and deletes files meanwhile, so errors are expected and skipped.
fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// Where clusters keep their files: `$DECANT_LAB_DIR`, or `/var/tmp`, since `/tmp` is often memory.
pub fn data_root() -> Result<PathBuf> {
    Ok(std::path::absolute(
        std::env::var_os("DECANT_LAB_DIR").unwrap_or_else(|| "/var/tmp".into()),
    )?)
}

/// Whether a folder is in memory rather than on a disk.
pub fn is_memory(folder: &Path) -> bool {
    statfs(folder).is_ok_and(|found| found.filesystem_type() == TMPFS_MAGIC)
}

/// A fresh folder that is deleted when the lab ends, however it ends.
pub(super) struct Scratch {
    pub(super) path: PathBuf,
    /// Waits for its input to close, which the kernel sees to, and then cleans up.
    janitor: Child,
}

impl Scratch {
    /// The process `group` that uses the folder is killed before it is deleted.
    pub(super) fn new(group: u32) -> Result<Self> {
        let path = data_root()?.join(format!("decant-lab-{:08x}", fastrand::u32(..)));
        fs::create_dir(&path)
            .with_context(|| format!("making {}; set DECANT_LAB_DIR", path.display()))?;
        // A node that is still dying can make a file, and so defeat the first try.
        let script = r#"trap '' INT TERM HUP; others=$(cat); kill -KILL "-$1"
            for _ in 1 2 3; do rm -rf "$0" && break; sleep 1; done
            for it in $others; do for _ in 1 2 3; do rm -f "$it" || rmdir "$it" && break; sleep 1; done; done"#;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", script]).arg(&path).arg(group.to_string()).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { janitor: janitor.spawn()?, path })
    }

    /// Has a file or an empty folder elsewhere deleted with the folder. Its path must have no space in it.
    pub(super) fn also_delete(&self, file: &Path) -> Result<()> {
        let mut janitor = self.janitor.stdin.as_ref().context("the janitor is gone")?;
        Ok(writeln!(janitor, "{}", file.display())?)
    }

    /// Renames a folder away. Deleting it now would hold up the syncs of the nodes that remain.
    pub(super) fn discard(&self, folder: &Path) -> Result<()> {
        let bin = self.path.join("discarded");
        fs::create_dir_all(&bin)?;
        if folder.exists() {
            fs::rename(folder, bin.join(fastrand::u64(..).to_string()))?;
        }
        Ok(())
    }

    /// Frees the room of what was discarded.
    pub(super) fn sweep(&self) {
        for entry in fs::read_dir(self.path.join("discarded")).into_iter().flatten().flatten() {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        drop(self.janitor.stdin.take());
        let _ = self.janitor.wait();
    }
}
