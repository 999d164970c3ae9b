//! How the command fails: a sentence, and an exit code that a script can act on.

use std::{fmt::Display, process::ExitCode};

use decant_admin::ClientError;
use decant_core::api::operator::Refusal;
use serde::Serialize;

use crate::output::Output;

pub(crate) const EXIT_CODES: &str = "\
Exit codes:
  0    done
  1    failed for another reason
  2    bad arguments, a missing file, or no such node or actor
  3    no answer from the node; an order's outcome is unknown
  4    the admin token is wrong
  5    refused, void or undone
  6    the cluster has a problem
  7    not finished in time; a drain goes on
  130  interrupted; a drain goes on";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Failed = 1,
    Usage = 2,
    Unreachable = 3,
    Unauthorized = 4,
    Refused = 5,
    Unhealthy = 6,
    TimedOut = 7,
    Interrupted = 130,
}

#[derive(Debug, Serialize)]
pub(crate) struct Failure {
    pub(crate) kind: Kind,
    /// `None` when the command's own output has said it all.
    pub(crate) error: Option<String>,
}

impl Kind {
    pub(crate) fn because(self, why: impl Display) -> Failure {
        Failure { kind: self, error: Some(why.to_string()) }
    }
}

impl Failure {
    /// Adds a line that says how things stand, or what to do.
    pub(crate) fn and(self, advice: impl Display) -> Self {
        self.kind.because(format!("{}\n{advice}", self.error.unwrap_or_default()))
    }

    pub(crate) fn report(self, output: Output) -> ExitCode {
        match &self.error {
            Some(_) if output.json => output.result(&self, String::new),
            Some(error) => note!("decant: {error}"),
            None => {}
        }
        ExitCode::from(self.kind as u8)
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        let kind = match error {
            ClientError::Refused(Refusal::NoSuchActor | Refusal::BadQuery(_)) => Kind::Usage,
            ClientError::Refused(Refusal::TimedOut(_)) => Kind::TimedOut,
            ClientError::Refused(Refusal::StillInQuarantine) => Kind::Unhealthy,
            ClientError::Refused(_) => Kind::Refused,
            ClientError::Unauthorized | ClientError::ReadOnly => Kind::Unauthorized,
            ClientError::UnknownNode(_) | ClientError::BadRequest(_) => Kind::Usage,
            ClientError::Stuck(_) | ClientError::Unreachable { .. } => Kind::Unreachable,
            ClientError::BadAnswer(_) => Kind::Failed,
        };
        kind.because(error)
    }
}

impl From<decant_directory::Error> for Failure {
    fn from(error: decant_directory::Error) -> Self {
        use decant_directory::Error;
        let kind = match error {
            Error::Options(_) | Error::File { .. } => Kind::Usage,
            Error::Unreachable(_) | Error::Gap(_) => Kind::Unreachable,
            Error::Unsafe(_) => Kind::Refused,
        };
        kind.because(error)
    }
}

/// Runs `work` until Ctrl-C.
pub(crate) async fn interruptible<T>(
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => Err(Kind::Interrupted.because("interrupted")),
        ended = work => ended,
    }
}
