//! The `[credentials]` table, and what its files hold. Nothing that holds a secret has `Debug`.

use std::{fs, path::PathBuf};

use decant_admin::AdminToken;
use decant_core::api::trust::{KeyName, PassKey, Trust};
use decant_credentials::{Keys, file};
use decant_edge::TlsIdentity;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde::Deserialize;

use super::{Config, ConfigError};

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Files {
    dir: Option<PathBuf>,
    ca: Option<PathBuf>,
    peer_certificate: Option<PathBuf>,
    peer_key: Option<PathBuf>,
    door_certificate: Option<PathBuf>,
    door_key: Option<PathBuf>,
    token_key: Option<PathBuf>,
    #[serde(default)]
    token_key_is_secret: bool,
    revoked_keys: Option<PathBuf>,
    admin_token: Option<PathBuf>,
    read_token: Option<PathBuf>,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Secrets {
    /// Absent when TLS is off.
    pub(crate) certificates: Option<Certificates>,
    /// Absent when TLS is off for clients.
    pub(crate) door: Option<TlsIdentity>,
    /// Absent when all tokens come from OIDC providers.
    token_key: Option<Vec<u8>>,
    revoked_keys: Vec<KeyName>,
    admin_token: String,
    read_token: Option<String>,
}

/// All in PEM.
#[derive(Clone, PartialEq)]
pub(crate) struct Certificates {
    pub(crate) ca: Vec<u8>,
    pub(crate) peer_certificate: Vec<u8>,
    pub(crate) peer_key: Vec<u8>,
}

impl Secrets {
    pub(crate) fn load(config: &Config) -> Result<Self, ConfigError> {
        let files = &config.credentials;
        let token_key = (config.oidc.is_empty() || files.has(&files.token_key, file::TOKEN_KEY))
            .then(|| files.read("token_key", &files.token_key, file::TOKEN_KEY));
        let admin_token = files.read("admin_token", &files.admin_token, file::ADMIN_TOKEN)?;
        let revoked_keys =
            files.read_if_any("revoked_keys", &files.revoked_keys, file::REVOKED_KEYS)?;
        Ok(Self {
            certificates: config.tls.then(|| files.certificates()).transpose()?,
            door: config.clients_use_tls().then(|| files.door()).transpose()?,
            token_key: token_key.transpose()?,
            revoked_keys: (revoked_keys.iter().flat_map(|text| text.lines()))
                .map(|line| KeyName(line.trim().into()))
                .collect(),
            admin_token: String::from_utf8_lossy(admin_token.trim_ascii()).into_owned(),
            read_token: files.read_if_any("read_token", &files.read_token, file::READ_TOKEN)?,
        })
    }

    /// The cluster's own keys for tokens, and all that the node trusts.
    pub(crate) fn trust(&self, config: &Config) -> Result<(Option<Keys>, Trust), ConfigError> {
        let read = if config.credentials.token_key_is_secret { Keys::secret } else { Keys::parse };
        let own =
            self.token_key.as_ref().map(read).transpose().map_err(|why| bad("token_key", why))?;
        let trust = Trust {
            own_keys: own
                .iter()
                .flat_map(Keys::fingerprints)
                .map(|it| KeyName(it.into()))
                .collect(),
            issuers: config.oidc.iter().map(|provider| provider.issuer.clone()).collect(),
            revoked_keys: self.revoked_keys.clone(),
            // It is the one secret that every node has, with or without TLS and keys of its own.
            pass_key: PassKey::derive(self.admin_token.as_bytes()),
        };
        Ok((own, trust))
    }

    pub(crate) fn admin_token(&self) -> Result<AdminToken, ConfigError> {
        let token = AdminToken::new(&self.admin_token).map_err(|why| bad("admin_token", why))?;
        match &self.read_token {
            None => Ok(token),
            Some(text) if text.trim() == self.admin_token => {
                Err(bad("read_token", "it is the admin token, and so would allow everything"))
            }
            Some(text) => {
                Ok(token.with_reader(&AdminToken::new(text).map_err(|why| bad("read_token", why))?))
            }
        }
    }

    pub(crate) fn admin_tls(&self) -> Option<decant_admin::Tls> {
        let Certificates { ca, peer_certificate, peer_key } = self.certificates.clone()?;
        Some(decant_admin::Tls { ca, certificate: peer_certificate, key: peer_key })
    }
}

impl Files {
    fn has(&self, path: &Option<PathBuf>, default: &str) -> bool {
        path.is_some() || self.dir.as_ref().is_some_and(|folder| folder.join(default).exists())
    }

    fn read_if_any(
        &self,
        key: &str,
        path: &Option<PathBuf>,
        default: &str,
    ) -> Result<Option<String>, ConfigError> {
        let bytes = self.has(path, default).then(|| self.read(key, path, default)).transpose()?;
        Ok(bytes.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
    }

    pub(super) fn paths_mut(&mut self) -> [&mut Option<PathBuf>; 10] {
        [
            &mut self.dir,
            &mut self.ca,
            &mut self.peer_certificate,
            &mut self.peer_key,
            &mut self.door_certificate,
            &mut self.door_key,
            &mut self.token_key,
            &mut self.revoked_keys,
            &mut self.admin_token,
            &mut self.read_token,
        ]
    }

    fn certificates(&self) -> Result<Certificates, ConfigError> {
        let certificate = |key, path, default| self.pem::<CertificateDer>(key, path, default);
        let private = |key, path, default| self.pem::<PrivateKeyDer>(key, path, default);
        let peer = &self.peer_certificate;
        Ok(Certificates {
            ca: certificate("ca", &self.ca, file::CA)?,
            peer_certificate: certificate("peer_certificate", peer, file::PEER_CERTIFICATE)?,
            peer_key: private("peer_key", &self.peer_key, file::PEER_KEY)?,
        })
    }

    fn door(&self) -> Result<TlsIdentity, ConfigError> {
        let (certificate, key) = (&self.door_certificate, &self.door_key);
        Ok(TlsIdentity {
            certificate_pem: self.pem::<CertificateDer>(
                "door_certificate",
                certificate,
                file::DOOR_CERTIFICATE,
            )?,
            key_pem: self.pem::<PrivateKeyDer>("door_key", key, file::DOOR_KEY)?,
        })
    }

    fn pem<T: PemObject>(
        &self,
        key: &str,
        path: &Option<PathBuf>,
        default: &str,
    ) -> Result<Vec<u8>, ConfigError> {
        let pem = self.read(key, path, default)?;
        // The parser's error may quote the file.
        T::from_pem_slice(&pem).map_err(|_| bad(key, "the file doesn't hold one in PEM form"))?;
        Ok(pem)
    }

    /// The path stays out of the error, in case someone wrote the secret itself in its place.
    fn read(
        &self,
        key: &str,
        path: &Option<PathBuf>,
        default: &str,
    ) -> Result<Vec<u8>, ConfigError> {
        match (path, &self.dir) {
            (Some(path), _) => {
                fs::read(path).map_err(|why| bad(key, format!("can't read that file: {why}")))
            }
            (None, Some(folder)) => fs::read(folder.join(default))
                .map_err(|why| bad("dir", format!("can't read {default} in that folder: {why}"))),
            (None, None) => Err(bad(key, "set this or credentials.dir")),
        }
    }
}

fn bad(key: &str, problem: impl ToString) -> ConfigError {
    ConfigError::key(&format!("credentials.{key}"), problem)
}
