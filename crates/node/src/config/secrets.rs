//! The `[credentials]` table, and what its files hold. Nothing that holds a secret has `Debug`.

use std::{collections::BTreeSet, fs, path::PathBuf};

use decant_admin::{AdminToken, Scope};
use decant_core::api::trust::{KeyName, PassKey, Trust};
use decant_credentials::{
    BadKey, BadLine, END_MARK, Keys, Revoked, SECRET_PREFIX, file, read_file,
};
use decant_edge::TlsIdentity;
use pem::{EncodeConfig, LineEnding};
use serde::Deserialize;

use super::{Config, ConfigError, named_tokens::NamedToken};

/// How the labels of PEM blocks end.
const CERTIFICATE: &str = "CERTIFICATE";
const PRIVATE_KEY: &str = "PRIVATE KEY";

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
    /// Takes all of `token.key` for one HS256 secret, so that a login service can keep the secret
    /// that it has. It is off by default because a raw public key looks the same, and anybody could
    /// then sign tokens with it. Turn it on only for a secret that `decant credentials` didn't
    /// make. There is no gain to measure. See `journal/access.md`.
    #[serde(default)]
    token_key_is_secret: bool,
    revoked_keys: Option<PathBuf>,
    admin_token: Option<PathBuf>,
    read_token: Option<PathBuf>,
}

#[derive(Clone, Default, PartialEq)]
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
    named_tokens: Vec<NamedToken>,
}

/// All in PEM.
#[derive(Clone, PartialEq)]
pub(crate) struct Certificates {
    pub(crate) ca: Vec<u8>,
    pub(crate) peer_certificate: Vec<u8>,
    pub(crate) peer_key: Vec<u8>,
}

/// What some of the files hold. A running node takes each part by itself, so that a fault in one
/// holds up no other, and least of all a revocation.
#[derive(Clone, PartialEq)]
pub(crate) enum Part {
    RevokedKeys(Vec<KeyName>, Option<BadLine>),
    TokenKey(Option<Vec<u8>>),
    AdminTokens(String, Option<String>),
    /// With what is wrong with a file that is left out.
    NamedTokens(Vec<NamedToken>, Option<String>),
    Certificates(Option<Certificates>),
    Door(Option<TlsIdentity>),
}

impl Part {
    pub(crate) fn read_all(config: &Config) -> [Result<Self, ConfigError>; 6] {
        let files = &config.credentials;
        let token_key = match config.oidc.is_empty() {
            true => files.read("token_key", &files.token_key, file::TOKEN_KEY).map(Some),
            false => files.read_if_any("token_key", &files.token_key, file::TOKEN_KEY),
        };
        [
            files.admin_tokens(),
            files.named_tokens(),
            files.revoked_keys(config),
            config.tls.then(|| files.certificates()).transpose().map(Self::Certificates),
            config.clients_use_tls().then(|| files.door()).transpose().map(Self::Door),
            token_key.map(Self::TokenKey),
        ]
    }

    /// Fails if the file says more than the part holds. A running node takes the part all the same.
    pub(crate) fn check_lines(&self) -> Result<(), ConfigError> {
        match self {
            Self::RevokedKeys(_, Some(line)) => Err(bad("revoked_keys", line)),
            Self::NamedTokens(_, Some(fault)) => Err(bad("dir", fault)),
            _ => Ok(()),
        }
    }
}

impl Secrets {
    pub(crate) fn load(config: &Config) -> Result<Self, ConfigError> {
        Part::read_all(config).into_iter().try_fold(Self::default(), |all, part| {
            let part = part?;
            part.check_lines()?;
            all.with(part, config)
        })
    }

    /// Fails if the part looks like a slip with the one that it is to replace.
    pub(crate) fn with(mut self, part: Part, config: &Config) -> Result<Self, ConfigError> {
        match part {
            Part::RevokedKeys(keys, _) if keys.is_empty() && !self.revoked_keys.is_empty() => {
                let why =
                    "the file is empty or gone; to trust its keys again, write `none` into it";
                return Err(bad("revoked_keys", why));
            }
            Part::RevokedKeys(keys, _) => self.revoked_keys = keys,
            Part::TokenKey(None) if self.token_key.is_some() => {
                return Err(bad(
                    "token_key",
                    "the file is gone; to be rid of its keys, revoke them",
                ));
            }
            Part::TokenKey(key) => {
                if let Some((new, old)) = key.as_ref().zip(self.token_key.as_ref()) {
                    check_whole("token_key", new, old)?;
                    let added = new.trim_ascii().strip_prefix(old.trim_ascii()).unwrap_or_default();
                    if config.credentials.token_key_is_secret && !added.is_empty() {
                        return Err(bad("token_key", BadKey::SeveralSecrets));
                    }
                }
                key.iter().try_for_each(|new| check_end(new, self.token_key.as_deref()))?;
                self.token_key = key;
            }
            Part::AdminTokens(admin, reader) => {
                check_whole("admin_token", admin.as_bytes(), self.admin_token.as_bytes())?;
                if let Some((new, old)) = reader.as_ref().zip(self.read_token.as_ref()) {
                    check_whole("read_token", new.as_bytes(), old.as_bytes())?;
                }
                (self.admin_token, self.read_token) = (admin, reader);
            }
            Part::NamedTokens(tokens, _) => self.named_tokens = tokens,
            Part::Certificates(certificates) => self.certificates = certificates,
            Part::Door(door) => self.door = door,
        }
        Ok(self)
    }

    /// Goes on distrusting these keys too.
    pub(crate) fn also_revoking(mut self, earlier: &[KeyName]) -> Self {
        self.revoked_keys.retain(|key| !earlier.contains(key));
        self.revoked_keys.splice(..0, earlier.iter().cloned());
        self
    }

    pub(crate) fn revoked_keys(&self) -> &[KeyName] {
        &self.revoked_keys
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
        let mut token =
            AdminToken::new(&self.admin_token).map_err(|why| bad("admin_token", why))?;
        if let Some(text) = &self.read_token {
            token.accept("read", Scope::Read, text).map_err(|why| bad("read_token", why))?;
        }
        // One that doesn't fit was named when it was read, and must not hold up the others.
        self.named_tokens.iter().for_each(|it| _ = it.add_to(&mut token));
        Ok(token)
    }

    pub(crate) fn admin_tls(&self) -> Option<decant_admin::Tls> {
        let Certificates { ca, peer_certificate, peer_key } = self.certificates.clone()?;
        Some(decant_admin::Tls { ca, certificate: peer_certificate, key: peer_key })
    }
}

impl Files {
    fn read_if_any(
        &self,
        key: &str,
        path: &Option<PathBuf>,
        default: &str,
    ) -> Result<Option<Vec<u8>>, ConfigError> {
        // A folder that can't be read doesn't say that the file is absent.
        let is_absent = |folder: &PathBuf| matches!(folder.join(default).try_exists(), Ok(false));
        let is_there = path.is_some() || !self.dir.as_ref().is_none_or(is_absent);
        is_there.then(|| self.read(key, path, default)).transpose()
    }

    fn admin_tokens(&self) -> Result<Part, ConfigError> {
        let text = |bytes: Vec<u8>| String::from_utf8_lossy(bytes.trim_ascii()).into_owned();
        let admin = self.read("admin_token", &self.admin_token, file::ADMIN_TOKEN)?;
        let reader = self.read_if_any("read_token", &self.read_token, file::READ_TOKEN)?;
        Ok(Part::AdminTokens(text(admin), reader.map(text)))
    }

    fn named_tokens(&self) -> Result<Part, ConfigError> {
        let Some(folder) = &self.dir else { return Ok(Part::NamedTokens(Vec::new(), None)) };
        let own = self.admin_tokens().ok().and_then(|part| match part {
            Part::AdminTokens(admin_token, read_token) => {
                Secrets { admin_token, read_token, ..Secrets::default() }.admin_token().ok()
            }
            _ => None,
        });
        let others = [&self.admin_token, &self.read_token].map(Option::as_deref);
        let found = NamedToken::all_in(folder, &others, own);
        let (tokens, fault) =
            found.map_err(|why| bad("dir", format!("can't list that folder: {why}")))?;
        Ok(Part::NamedTokens(tokens, fault))
    }

    fn revoked_keys(&self, config: &Config) -> Result<Part, ConfigError> {
        let bytes = self.read_if_any("revoked_keys", &self.revoked_keys, file::REVOKED_KEYS)?;
        let text = String::from_utf8_lossy(bytes.as_deref().unwrap_or_default());
        let issuers = Vec::from_iter(config.oidc.iter().map(|provider| provider.issuer.as_str()));
        let Revoked { keys, bad_line } = Revoked::parse(&text, &issuers);
        Ok(Part::RevokedKeys(keys.into_iter().map(KeyName).collect(), bad_line))
    }

    /// All files that the parts may be read from, and their folder.
    pub(crate) fn all_paths(&self) -> Vec<PathBuf> {
        let own = [
            (&self.ca, file::CA),
            (&self.peer_certificate, file::PEER_CERTIFICATE),
            (&self.peer_key, file::PEER_KEY),
            (&self.door_certificate, file::DOOR_CERTIFICATE),
            (&self.door_key, file::DOOR_KEY),
            (&self.token_key, file::TOKEN_KEY),
            (&self.revoked_keys, file::REVOKED_KEYS),
            (&self.admin_token, file::ADMIN_TOKEN),
            (&self.read_token, file::READ_TOKEN),
        ];
        let in_dir = |name| self.dir.as_ref().map(|dir| dir.join(name));
        let own = own.into_iter().filter_map(|(path, name)| path.clone().or_else(|| in_dir(name)));
        let listed = self.dir.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
        let named = listed.filter(|path| path.extension().is_some_and(|it| it == "token"));
        Vec::from_iter(BTreeSet::from_iter(own.chain(named).chain(self.dir.clone())))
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

    pub(super) fn certificates(&self) -> Result<Certificates, ConfigError> {
        let certificate = |key, path, default| self.pem(CERTIFICATE, key, path, default);
        let private = |key, path, default| self.pem(PRIVATE_KEY, key, path, default);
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
            certificate_pem: self.pem(
                CERTIFICATE,
                "door_certificate",
                certificate,
                file::DOOR_CERTIFICATE,
            )?,
            key_pem: self.pem(PRIVATE_KEY, "door_key", key, file::DOOR_KEY)?,
        })
    }

    /// The file's blocks with this label. One file may hold both a certificate and its key.
    fn pem(
        &self,
        label: &str,
        key: &str,
        path: &Option<PathBuf>,
        default: &str,
    ) -> Result<Vec<u8>, ConfigError> {
        let bytes = self.read(key, path, default)?;
        let text = String::from_utf8_lossy(&bytes);
        let (mut blocks, none) = (Vec::new(), || bad(key, "the file doesn't hold one in PEM form"));
        for (index, rest) in text.split("-----BEGIN").skip(1).enumerate() {
            // The parser's error may quote the file.
            match pem::parse(format!("-----BEGIN{rest}")) {
                Ok(block) => blocks.extend(Some(block).filter(|it| it.tag().ends_with(label))),
                Err(_) if index == 0 => return Err(none()),
                Err(_) => {
                    return Err(bad(key, "the file is cut short or damaged after its first block"));
                }
            }
        }
        let form = EncodeConfig::new().set_line_ending(LineEnding::LF);
        (!blocks.is_empty()).then(|| pem::encode_many_config(&blocks, form).into()).ok_or_else(none)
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
                read_file(path).map_err(|why| bad(key, format!("can't read that file: {why}")))
            }
            (None, Some(folder)) => read_file(folder.join(default))
                .map_err(|why| bad("dir", format!("can't read {default} in that folder: {why}"))),
            (None, None) => Err(bad(key, "set this or credentials.dir")),
        }
    }
}

/// Fails if `new` is only the beginning of `old`, and ends in the middle of a line.
fn check_whole(key: &str, new: &[u8], old: &[u8]) -> Result<(), ConfigError> {
    let rest = old.trim_ascii().strip_prefix(new.trim_ascii()).unwrap_or_default();
    if rest.first().is_some_and(|next| !next.is_ascii_whitespace()) {
        return Err(bad(key, "the file is cut short"));
    }
    Ok(())
}

/// A list of keys that is cut between two of them looks like a rotation, unless its end is marked. A file
/// of nothing but JSON shows its end by itself.
fn check_end(new: &[u8], old: Option<&[u8]>) -> Result<(), ConfigError> {
    let is_marked = |file: &[u8]| file.trim_ascii_end().ends_with(END_MARK.as_bytes());
    let text = String::from_utf8_lossy(new);
    let keys = text.matches(SECRET_PREFIX).count() + text.matches("-----BEGIN").count();
    let has_json = text.contains("\"kty\"");
    if !is_marked(new)
        && (keys + usize::from(has_json) > 1 || (keys == 1 && old.is_some_and(is_marked)))
    {
        let why =
            format!("the file may be cut short; if it is whole, end it in the line `{END_MARK}`");
        return Err(bad("token_key", why));
    }
    Ok(())
}

fn bad(key: &str, problem: impl ToString) -> ConfigError {
    ConfigError::key(&format!("credentials.{key}"), problem)
}
