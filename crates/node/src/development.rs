//! Development mode: one node with its own keys and directory, on the loopback only.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use decant_core::api::config::Identity;
use decant_credentials::{Claims, Credentials};

use crate::tuning::credentials::TOKEN_LIFE;
use crate::{
    config::{Config, ConfigError, Mode, Snapshots},
    error::Error,
    process,
    start::{App, Started, in_process},
};

/// Hands the folder on when the process restarts itself, so that tokens and actors survive that.
const FOLDER_VARIABLE: &str = "DECANT_DEVELOPMENT_FOLDER";

static IS_DEVELOPMENT: AtomicBool = AtomicBool::new(false);

/// With no folder to keep, the run begins empty and leaves nothing behind.
pub(crate) fn run(port: u16, kept: Option<PathBuf>, app: App) -> Result<(), Error> {
    process::keep_files_private();
    IS_DEVELOPMENT.store(true, Relaxed);
    let is_kept = kept.is_some();
    let folder = match kept.or_else(|| env::var_os(FOLDER_VARIABLE).map(PathBuf::from)) {
        Some(folder) => folder,
        None => tempfile::Builder::new().prefix("decant-").tempdir()?.keep(),
    };
    let unusable = |why| ConfigError::key("--data", format!("{}: {why}", folder.display()));
    fs::create_dir_all(folder.join("snapshots")).map_err(unusable)?;
    let folder = &folder.canonicalize().map_err(unusable)?;
    process::hand_on(FOLDER_VARIABLE, folder.clone());
    let credentials = credentials_in(&folder.join("credentials"))?;
    let mut config = Config::parse(&settings(port), folder)?;
    config.snapshots = Snapshots::in_folder(&folder.join("snapshots"));
    let result = in_process(&config, || {
        let node = Started::new(&config, Mode::Development, app)?;
        let greeting = greeting(&node.identity, &credentials, folder, is_kept);
        node.when_ready(move || println!("{greeting}"));
        node.run()
    });
    if is_kept { result } else { result.and(fs::remove_dir_all(folder).map_err(Error::from)) }
}

/// Whether this process runs with `--dev`, where kept states follow edits that no cluster admits.
pub fn is_development() -> bool {
    IS_DEVELOPMENT.load(Relaxed)
}

/// New ones are written under another name first, so that no Ctrl-C leaves half a set.
fn credentials_in(folder: &Path) -> Result<Credentials, Error> {
    if !folder.exists() {
        let draft = folder.with_extension("new");
        if draft.exists() {
            fs::remove_dir_all(&draft)?;
        }
        Credentials::generate(&[])?.write(&draft)?;
        fs::rename(draft, folder)?;
    }
    Ok(Credentials::read(folder)?)
}

/// TLS is off, so that a browser's console can connect without trusting a certificate.
fn settings(port: u16) -> String {
    format!(
        r#"
        name = "dev"
        data_dir = "node"
        tls = false
        allow_rollback = true
        credentials.dir = "credentials"
        peers.listen = "127.0.0.1:0"
        clients.listen = "127.0.0.1:{port}"
        admin.listen = "127.0.0.1:0"
        directory.embedded = "127.0.0.1:0"
        protocol.replicas = 1
        # All clients share the one token that is printed.
        [limits.player]
        connections = 10_000
        sessions = 1_000_000
        new_actors_per_hour = 1_000_000
        messages_per_second = 1_000_000
        delivered_bytes_per_second = 1_000_000_000
        "#
    )
}

fn greeting(
    identity: &Identity,
    credentials: &Credentials,
    folder: &Path,
    is_kept: bool,
) -> String {
    let kept = match is_kept {
        true => format!("all kept in {}", folder.display()),
        false => "nothing kept after Ctrl-C (see --data)".into(),
    };
    let token = credentials.mint(&Claims::new("dev", ["*"], TOKEN_LIFE));
    [
        format!("Development mode: one node, one replica of its log, and {kept}."),
        format!("  url:          {}", identity.client_url),
        format!("  token:        {token}"),
        format!(
            "  dashboard:    http://{}/#token={}",
            identity.admin_address, credentials.admin_token
        ),
        format!("  credentials:  {}", folder.join("credentials").display()),
    ]
    .join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_of_credentials_is_whole_from_the_moment_that_it_exists() {
        for _ in 0..20 {
            let data = tempfile::tempdir().unwrap();
            let folder = data.path().join("credentials");
            Credentials::generate(&[]).unwrap().write(&folder.with_extension("new")).unwrap();
            std::thread::scope(|scope| {
                let run = scope.spawn(|| credentials_in(&folder).unwrap());
                while !folder.exists() && !run.is_finished() {}
                Credentials::read(&folder).unwrap();
            });
        }
    }
}
