//! The operator's command that moves an address on a routed network. See `docs/doors.md`.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use decant_core::api::door::Ownership;

use crate::Hook;

const CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl Hook {
    /// Runs `command... VERB ADDRESS GENERATION` to its end.
    pub(crate) fn run(&self, verb: &str, ownership: Ownership) -> io::Result<()> {
        self.run_unless(verb, ownership, &AtomicBool::new(false))
    }

    /// The same, but it is killed once it `is_called_off`.
    pub(super) fn run_unless(
        &self,
        verb: &str,
        ownership: Ownership,
        is_called_off: &AtomicBool,
    ) -> io::Result<()> {
        let (program, arguments) =
            self.command.split_first().ok_or(io::Error::other("the hook is empty"))?;
        let failure =
            |what: String| io::Error::other(format!("the hook `{program} {verb}` {what}"));
        let mut child = Command::new(program)
            .args(arguments)
            .args([verb, &ownership.door.0.ip().to_string(), &ownership.generation.to_string()])
            .stdin(Stdio::null())
            .process_group(0)
            .spawn()
            .map_err(|error| failure(format!("can't be started: {error}")))?;
        let deadline = Instant::now() + self.timeout;
        while Instant::now() < deadline && !is_called_off.load(Ordering::Relaxed) {
            match child.try_wait()? {
                Some(status) if status.success() => return Ok(()),
                Some(status) => return Err(failure(format!("ended with {status}"))),
                None => thread::sleep(CHECK_INTERVAL),
            }
        }
        // A program that the hook has started must not act after a later call.
        crate::kernel::kill_group(&child)?;
        child.wait()?;
        Err(failure(match is_called_off.load(Ordering::Relaxed) {
            true => "was called off, since the door leaves".into(),
            false => format!("took more than {:?}; see the setting hook_timeout_s", self.timeout),
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Read, net::TcpListener};

    use decant_core::{api::door::DoorId, ids::Generation};

    use super::*;

    #[test]
    fn a_hook_that_times_out_leaves_no_program_running() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let script = format!("(sleep 10; echo late) >/dev/tcp/127.0.0.1/{port} & wait");
        let command = ["bash", "-c", &script].map(String::from).into();
        let door = DoorId("10.0.0.1:443".parse().unwrap());
        let hook = Hook { command, timeout: Duration::from_secs(3) };
        hook.run("announce", Ownership { door, generation: Generation(1) }).unwrap_err();
        listener.set_nonblocking(true).unwrap();
        let mut said = String::new();
        listener.accept().unwrap().0.read_to_string(&mut said).unwrap();
        assert_eq!(said, "");
    }

    #[test]
    fn a_hook_that_is_called_off_is_not_waited_for() {
        let command = ["sh", "-c", "sleep 60"].map(String::from).into();
        let door = DoorId("10.0.0.1:443".parse().unwrap());
        let hook = Hook { command, timeout: Duration::from_secs(180) };
        let ownership = Ownership { door, generation: Generation(1) };
        let began = Instant::now();
        let error = hook.run_unless("announce", ownership, &AtomicBool::new(true)).unwrap_err();
        assert!(error.to_string().contains("called off"), "{error}");
        assert!(began.elapsed() < Duration::from_secs(10));
    }
}
