//! A cluster's keys and certificates, and the tokens that its clients present.

mod folder;
mod token;

pub use folder::{Credentials, CredentialsError, PEER_NAME, file};
pub use token::{BadKey, BadToken, Claims, Minter, Verifier};
