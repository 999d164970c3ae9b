//! The operator's command that moves an address on a routed network. See `docs/doors.md`.

use std::{
    io,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use decant_core::api::door::Ownership;

use crate::Hook;

const CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl Hook {
    /// Runs `command... VERB ADDRESS GENERATION` to its end.
    pub(crate) fn run(&self, verb: &str, ownership: Ownership) -> io::Result<()> {
        let (program, arguments) =
            self.command.split_first().ok_or(io::Error::other("the hook is empty"))?;
        let failure =
            |what: String| io::Error::other(format!("the hook `{program} {verb}` {what}"));
        let mut child = Command::new(program)
            .args(arguments)
            .args([verb, &ownership.door.0.ip().to_string(), &ownership.generation.to_string()])
            .stdin(Stdio::null())
            .spawn()
            .map_err(|error| failure(format!("can't be started: {error}")))?;
        let deadline = Instant::now() + self.timeout;
        while Instant::now() < deadline {
            match child.try_wait()? {
                Some(status) if status.success() => return Ok(()),
                Some(status) => return Err(failure(format!("ended with {status}"))),
                None => thread::sleep(CHECK_INTERVAL),
            }
        }
        child.kill()?;
        child.wait()?;
        Err(failure(format!("took more than {:?}; see the setting hook_timeout_s", self.timeout)))
    }
}
