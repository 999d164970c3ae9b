//! Why a call has failed, and the guard that keeps panics from the caller.

use std::{
    cell::{Cell, RefCell},
    ffi::{CString, c_char},
    fmt::Display,
    panic::{AssertUnwindSafe, catch_unwind},
};

use decant_client::{Code, polled::Refusal};

use crate::types::{DecantCode, DecantScope};

pub(crate) type Result<T = ()> = std::result::Result<T, Error>;

#[derive(Debug)]
pub(crate) struct Error {
    pub(crate) code: DecantCode,
    pub(crate) scope: DecantScope,
    pub(crate) reason: String,
}

thread_local! {
    static LAST: RefCell<CString> = RefCell::default();
    static LAST_SCOPE: Cell<DecantScope> = const { Cell::new(DecantScope::Message) };
}

/// Runs a call of the C interface.
pub(crate) fn guard(call: impl FnOnce() -> Result) -> DecantCode {
    let outcome = catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(|panic| {
        let words = panic.downcast_ref::<String>().map(String::as_str);
        let words = words.or(panic.downcast_ref().copied()).unwrap_or_default();
        Err(Error::new(DecantCode::Internal, format!("the client library has panicked: {words}")))
    });
    let Err(Error { code, scope, reason }) = outcome else { return DecantCode::Ok };
    LAST_SCOPE.set(scope);
    let reason = CString::new(reason.replace('\0', "\\0")).unwrap_or_default();
    // The destructor of a static object runs after this thread's variables are gone.
    _ = LAST.try_with(|last| last.replace(reason));
    code
}

/// The reason of this thread's last failed call.
pub(crate) fn last() -> *const c_char {
    LAST.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

pub(crate) fn last_scope() -> DecantScope {
    LAST_SCOPE.get()
}

impl Error {
    pub(crate) fn new(code: DecantCode, reason: impl Display) -> Self {
        Self { code, scope: DecantScope::Message, reason: reason.to_string() }
    }

    pub(crate) fn invalid(reason: impl Display) -> Self {
        Self::new(DecantCode::Invalid, reason)
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NoChannel(_) => Self::invalid(refusal),
            Refusal::Backlog => Self::new(DecantCode::Backlog, refusal),
            Refusal::Other(error) => error.into(),
        }
    }
}

impl From<decant_client::Error> for Error {
    fn from(error: decant_client::Error) -> Self {
        use decant_client::Error::*;
        match error {
            Failed { why, .. } | Stale(why) => why.into(),
            Closed(why) => Self { scope: DecantScope::Channel, ..why.into() },
            SessionOver(why) => Self { scope: DecantScope::Session, ..why.into() },
            TooLarge(_) | TooDeep => Self::new(DecantCode::TooLarge, error),
            Config(_) => Self::invalid(error),
            // A polled client reads no body, and has events for the others.
            Body(_) | Unreachable(_) | Rewound { .. } => Self::new(DecantCode::Internal, error),
        }
    }
}

impl From<decant_client::Failure> for Error {
    fn from(why: decant_client::Failure) -> Self {
        let code = match why.code {
            Code::Malformed => DecantCode::Malformed,
            Code::TooLarge => DecantCode::TooLarge,
            Code::Unknown => DecantCode::Unknown,
            Code::Denied => DecantCode::Denied,
            Code::Panicked => DecantCode::Panicked,
            Code::Halted => DecantCode::Halted,
            Code::Left => DecantCode::Left,
            Code::Ended => DecantCode::Ended,
            Code::TooSlow => DecantCode::TooSlow,
            Code::Expired => DecantCode::Expired,
            Code::Superseded => DecantCode::Superseded,
            Code::Unavailable => DecantCode::Unavailable,
            Code::Limited => DecantCode::Limited,
        };
        Self::new(code, why.reason)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_an_error() {
        assert_eq!(guard(|| panic!("a {}", "bug\0")), DecantCode::Internal);
        LAST.with_borrow(|last| assert_eq!(last, c"the client library has panicked: a bug\\0"));
    }
}
