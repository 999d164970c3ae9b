//! What can go wrong with the object store.

/// Why the store could not be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The options can't work.
    #[error("{0}")]
    Options(String),
    /// The store did not answer, or answered with an error. Trying again may help.
    #[error("{0}")]
    Unreachable(String),
    /// The store doesn't take the credentials, or they don't allow the request.
    #[error("access is denied: {0}")]
    Denied(String),
    /// The bucket or the folder doesn't exist.
    #[error("{0} doesn't exist")]
    Absent(&'static str),
    /// The store has no such object.
    #[error("it has no such object")]
    Missing,
    /// The store works, but the cluster's marker is not in it.
    #[error("this cluster's marker is not there")]
    Unmarked,
    /// The store has the marker or the objects of another cluster.
    #[error("it belongs to another cluster")]
    Foreign,
    /// The folder has the marker, but is not the one that was there before.
    #[error("another folder is mounted in its place")]
    Replaced,
}

impl Error {
    pub(crate) fn late() -> Self {
        Self::Unreachable("no answer in time".into())
    }

    pub(crate) fn unmounted() -> Self {
        Self::Unreachable("the folder was unmounted during the request".into())
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let cause = cause(&error);
        match error {
            _ if cause.starts_with("NoSuchBucket") => Self::Absent("the bucket"),
            NotFound { .. } => Self::Missing,
            PermissionDenied { .. } | Unauthenticated { .. } => Self::Denied(cause),
            _ => Self::Unreachable(cause),
        }
    }
}

/// The innermost cause of one of the library's long errors. A server's own message comes as XML.
fn cause(error: &object_store::Error) -> String {
    let mut cause: &dyn std::error::Error = error;
    while let Some(inner) = cause.source() {
        cause = inner;
    }
    let text = cause.to_string();
    let element = |name: &str| text.split_once(&format!("<{name}>"))?.1.split('<').next();
    match (element("Code"), element("Message")) {
        (Some(code), Some(message)) => format!("{code}: {message}"),
        (Some(code), None) => code.into(),
        (None, _) => text.chars().take(300).collect(),
    }
}
