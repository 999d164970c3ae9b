//! A cluster's keys and certificates, and the tokens that its clients present.

mod folder;
mod keys;
mod minter;
mod oidc;
mod revoked;
mod text;
mod token;
mod validity;

pub use folder::{Credentials, CredentialsError, PEER_NAME, file};
pub use keys::{BadKey, END_MARK, Keys, SECRET_PREFIX};
pub use minter::Minter;
pub use oidc::{BadPattern, Pattern, Provider, Rule};
pub use revoked::{BadLine, Revoked};
pub use text::{read_file, read_text};
pub use token::{BadToken, Claims, Genuine, MAX_SUBJECT_BYTES, Verifier};
pub use validity::validities;
