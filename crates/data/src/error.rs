//! The one error of this crate.

use std::fmt::Display;

use serde::{de, ser};

/// A value can't be written, or bytes are not the value or the patch that was expected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(Box<str>);

/// A result with this crate's [`Error`](struct@Error).
pub type Result<T = (), E = Error> = std::result::Result<T, E>;

impl Error {
    /// An error that says `why`.
    #[cold]
    pub fn new(why: impl Display) -> Self {
        Self(why.to_string().into())
    }
}

impl ser::Error for Error {
    fn custom<T: Display>(why: T) -> Self {
        Self::new(why)
    }
}

impl de::Error for Error {
    fn custom<T: Display>(why: T) -> Self {
        Self::new(why)
    }
}
