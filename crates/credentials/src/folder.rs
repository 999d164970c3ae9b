//! The folder of credentials that `docs/configuration.md` describes.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::{Claims, Minter, SECRET_PREFIX};

/// The name in every peer's certificate. It is not a host's, so that one certificate serves nodes
/// that come and go.
pub const PEER_NAME: &str = "decant";

/// The names of the files in the folder.
#[allow(missing_docs, reason = "each is named after its field in `Credentials`")]
pub mod file {
    pub const CA: &str = "ca.pem";
    pub const CA_KEY: &str = "ca.key";
    pub const PEER_CERTIFICATE: &str = "peer.pem";
    pub const PEER_KEY: &str = "peer.key";
    pub const DOOR_CERTIFICATE: &str = "door.pem";
    pub const DOOR_KEY: &str = "door.key";
    pub const TOKEN_KEY: &str = "token.key";
    /// No new folder has this one.
    pub const REVOKED_KEYS: &str = "revoked.keys";
    pub const ADMIN_TOKEN: &str = "admin.token";
    pub const READ_TOKEN: &str = "read.token";
}

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// The longest life that Apple's clients accept from a private authority.
const LIFETIME_DAYS: u32 = 824;

/// All that a cluster needs, as text. It has no `Debug`, so that it can't reach a log.
#[derive(Clone)]
pub struct Credentials {
    /// The certificate of the cluster's authority.
    pub ca: String,
    /// Its key, which no node needs.
    pub ca_key: String,
    /// What nodes show each other.
    pub peer_certificate: String,
    /// Its key.
    pub peer_key: String,
    /// What nodes show clients. It can't pass for a peer's.
    pub door_certificate: String,
    /// Its key.
    pub door_key: String,
    /// The secret that signs clients' tokens.
    pub token_key: String,
    /// The admin API's bearer token.
    pub admin_token: String,
    /// Another, which only reads, for Prometheus and the dashboard.
    pub read_token: String,
}

/// Credentials could not be made, written or read.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// A certificate can't be made.
    #[error("can't make a certificate: {0}; give host names or IP addresses")]
    Certificate(#[from] rcgen::Error),
    /// The folder has this file already.
    #[error("{0} exists, and credentials are never replaced; name a new folder")]
    Exists(PathBuf),
    /// A file can't be read, or can't be made.
    #[error("{0}: {1}")]
    File(PathBuf, io::Error),
}

impl Credentials {
    /// Fresh credentials. The door's certificate is good for these host names or IP addresses, and
    /// for the local machine.
    pub fn generate(door_names: &[String]) -> Result<Self, CredentialsError> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

        let ca_key = key_pair()?;
        let mut ca = params("Decant cluster authority", Vec::new())?;
        ca.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        ca.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let issuer = Issuer::from_params(&ca, &ca_key);
        let issue = |title, names, purposes| {
            let key = key_pair()?;
            let mut leaf = params(title, names)?;
            leaf.extended_key_usages = purposes;
            leaf.use_authority_key_identifier_extension = true;
            Ok::<_, rcgen::Error>((leaf.signed_by(&key, &issuer)?.pem(), key.serialize_pem()))
        };

        let (peer_certificate, peer_key) =
            issue("Decant peer", vec![PEER_NAME.into()], vec![ServerAuth, ClientAuth])?;
        let local = ["localhost".to_owned(), "127.0.0.1".to_owned()];
        let (door_certificate, door_key) =
            issue("Decant door", [door_names, &local].concat(), vec![ServerAuth])?;
        Ok(Self {
            ca: ca.self_signed(&ca_key)?.pem(),
            ca_key: ca_key.serialize_pem(),
            peer_certificate,
            peer_key,
            door_certificate,
            door_key,
            token_key: format!("{SECRET_PREFIX}{}", secret()),
            admin_token: secret(),
            read_token: secret(),
        })
    }

    /// Writes the files, for their owner's eyes only. Fails rather than replace one. Once it has
    /// returned, they outlast a loss of power.
    pub fn write(&self, folder: &Path) -> Result<(), CredentialsError> {
        // The folders that get a new entry: those that are made, and the one that they are made in.
        let way = Vec::from_iter(folder.ancestors().map(|it| Path::new(".").join(it)));
        let made = way.iter().take_while(|it| !it.exists()).count();
        let changed = way.into_iter().take(made + 1);
        fs::create_dir_all(folder).map_err(|why| CredentialsError::File(folder.into(), why))?;
        let files = [
            (file::CA, &self.ca),
            (file::CA_KEY, &self.ca_key),
            (file::PEER_CERTIFICATE, &self.peer_certificate),
            (file::PEER_KEY, &self.peer_key),
            (file::DOOR_CERTIFICATE, &self.door_certificate),
            (file::DOOR_KEY, &self.door_key),
            (file::TOKEN_KEY, &self.token_key),
            (file::ADMIN_TOKEN, &self.admin_token),
            (file::READ_TOKEN, &self.read_token),
        ];
        // Half of a new set beside half of an old one would fit nothing.
        if let Some(old) = files.iter().map(|(name, _)| folder.join(name)).find(|it| it.exists()) {
            return Err(CredentialsError::Exists(old));
        }
        for (name, text) in files {
            let path = folder.join(name);
            let mut options = fs::File::options();
            #[cfg(unix)]
            std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
            let new = options.write(true).create_new(true).open(&path);
            new.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
                .map_err(|why| CredentialsError::File(path, why))?;
        }
        // Windows can't open a folder as a file.
        for folder in changed.filter(|_| cfg!(unix)) {
            let synced = fs::File::open(&folder).and_then(|it| it.sync_all());
            synced.map_err(|why| CredentialsError::File(folder, why))?;
        }
        Ok(())
    }

    /// Reads what [`Credentials::write`] wrote.
    pub fn read(folder: &Path) -> Result<Self, CredentialsError> {
        let read = |name| {
            let path = folder.join(name);
            crate::read_text(&path).map_err(|why| CredentialsError::File(path, why))
        };
        Ok(Self {
            ca: read(file::CA)?,
            ca_key: read(file::CA_KEY)?,
            peer_certificate: read(file::PEER_CERTIFICATE)?,
            peer_key: read(file::PEER_KEY)?,
            door_certificate: read(file::DOOR_CERTIFICATE)?,
            door_key: read(file::DOOR_KEY)?,
            token_key: read(file::TOKEN_KEY)?,
            admin_token: read(file::ADMIN_TOKEN)?,
            read_token: read(file::READ_TOKEN)?,
        })
    }

    /// A token that the cluster accepts.
    ///
    /// # Panics
    /// If `token_key` was replaced by one that [`Minter::new`] refuses.
    pub fn mint(&self, claims: &Claims) -> String {
        Minter::new(&self.token_key).expect("the token key is a secret").mint(claims)
    }
}

/// Every handshake signs on the event loop, and the library's default, P-384, costs several times
/// more.
fn key_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(title: &str, names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, title);
    // A day back, for machines whose clocks are behind.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = params.not_before + DAY * LIFETIME_DAYS;
    Ok(params)
}

fn secret() -> String {
    let mut bytes = [0; 32];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
