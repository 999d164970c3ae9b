//! Development mode: one node with its own keys and directory, on the loopback only.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::OnceLock,
    time::Duration,
};

use decant_core::api::config::Identity;
use decant_credentials::{Claims, Credentials};

use crate::{App, Config, Error, Mode, in_process, start::Started};

/// Hands the folder on when the process restarts itself, so that tokens and actors survive that.
const FOLDER_VARIABLE: &str = "DECANT_DEVELOPMENT_FOLDER";
const TOKEN_LIFE: Duration = Duration::from_secs(30 * 24 * 60 * 60);

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

#[cfg(unix)]
pub(crate) fn inheritance() -> Option<(&'static str, &'static PathBuf)> {
    FOLDER.get().map(|folder| (FOLDER_VARIABLE, folder))
}

/// Each run begins empty, because an edited handler can't replay the log of the one before.
pub(crate) fn run(port: u16, app: App) -> Result<(), Error> {
    let folder = match env::var_os(FOLDER_VARIABLE) {
        Some(inherited) => inherited.into(),
        None => {
            let folder = tempfile::Builder::new().prefix("decant-").tempdir()?.keep();
            Credentials::generate(&[])?.write(&folder.join("credentials"))?;
            folder
        }
    };
    let folder = FOLDER.get_or_init(|| folder);
    let credentials = Credentials::read(&folder.join("credentials"))?;
    let config = Config::parse(&settings(port), folder)?;
    let result = in_process(&config, || {
        let node = Started::new(&config, Mode::Development, app)?;
        let greeting = greeting(&node.identity, &credentials, folder);
        node.when_ready(move || println!("{greeting}"));
        node.run()
    });
    result.and(fs::remove_dir_all(folder).map_err(Error::from))
}

/// TLS is off, so that a browser's console can connect without trusting a certificate.
fn settings(port: u16) -> String {
    format!(
        r#"
        name = "dev"
        data_dir = "node"
        tls = false
        credentials.dir = "credentials"
        peers.listen = "127.0.0.1:0"
        clients.listen = "127.0.0.1:{port}"
        admin.listen = "127.0.0.1:0"
        directory.embedded = "127.0.0.1:0"
        protocol.copies = 1
        "#
    )
}

fn greeting(identity: &Identity, credentials: &Credentials, folder: &Path) -> String {
    let token = credentials.mint(&Claims::new("dev", ["*"], TOKEN_LIFE));
    [
        "Development mode: one node, one copy of its log, and nothing kept after Ctrl-C.".into(),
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
