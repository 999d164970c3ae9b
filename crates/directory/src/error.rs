//! What can go wrong with the directory.

use std::{
    io,
    path::{Path, PathBuf},
};

/// Why the directory could not be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The options can't work.
    #[error("{0}")]
    Options(String),
    /// A file could not be read or written.
    #[error("{}: {error}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What the system said.
        error: io::Error,
    },
    /// The store did not answer, or answered with an error. Trying again may help.
    #[error("the directory is unreachable: {0}")]
    Unreachable(String),
    /// A watch can't give every change, so the directory must be read afresh.
    #[error("the watch missed changes: {0}")]
    Gap(String),
    /// [`recover`](crate::recover) would not be safe, and did not finish.
    #[error("{0}")]
    Unsafe(String),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::File { path: path.to_owned(), error }
    }

    /// Transport errors say little at the top, so this keeps the innermost cause.
    pub(crate) fn unreachable(error: impl std::error::Error) -> Self {
        let mut cause: &dyn std::error::Error = &error;
        while let Some(inner) = cause.source() {
            cause = inner;
        }
        Self::Unreachable(cause.to_string())
    }
}
