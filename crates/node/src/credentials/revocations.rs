//! Keeps a copy of the revoked keys on the node's disk.
//!
//! A node starts with those keys and the ones in `revoked.keys`. So a restart changes nothing about when a key is
//! trusted again, and a file that was emptied by a slip brings none back.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use decant_core::api::trust::KeyName;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::{
    config::{Config, ConfigError, Secrets},
    findings::{Finding, Findings},
    tuning::credentials::INTERVAL,
};

const FILE: &str = "revoked";

/// The credentials with which a node starts.
pub(crate) fn load_secrets(config: &Config) -> Result<Secrets, ConfigError> {
    let secrets = Secrets::load(config)?;
    let kept = read(&config.data_dir).map_err(|why| {
        let advice = "check that `revoked.keys` is whole, and then delete that copy";
        let problem = format!("can't read its file `{FILE}`, a copy of the revoked keys: {why}");
        ConfigError::key("data_dir", format!("{problem}; {advice}"))
    })?;
    Ok(secrets.also_revoking(&kept))
}

/// Follows the keys that are in use. A disk that hangs or is full holds up no revocation.
pub(super) async fn keep(
    folder: PathBuf,
    mut secrets: watch::Receiver<Secrets>,
    findings: Findings,
) {
    let mut kept = Vec::new();
    loop {
        let keys = secrets.borrow_and_update().revoked_keys().to_vec();
        if keys != kept {
            let (folder, copy) = (folder.clone(), keys.clone());
            let Ok(written) = spawn_blocking(move || write(&folder, &copy)).await else { return };
            let warning = |why| format!("its disk takes no copy of the revoked keys: {why}");
            findings.set(FILE, written.as_ref().err().map(warning).map(Finding::Warning));
            if written.is_ok() {
                kept = keys;
                continue;
            }
            sleep(INTERVAL).await;
        } else if secrets.changed().await.is_err() {
            return;
        }
    }
}

fn read(folder: &Path) -> io::Result<Vec<KeyName>> {
    match fs::read_to_string(folder.join(FILE)) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(text?.lines().map(|line| KeyName(line.into())).collect()),
    }
}

fn write(folder: &Path, keys: &[KeyName]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    keys.iter().try_for_each(|key| writeln!(file, "{}", key.0))?;
    file.as_file().sync_all()?;
    file.persist(folder.join(FILE))?;
    // Windows can't open a folder as a file.
    if cfg!(unix) { fs::File::open(folder)?.sync_all() } else { Ok(()) }
}
