//! The process itself: its limits, and starting it anew.

use std::{env, os::unix::process::CommandExt, process::Command};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{development, logging};

/// Raises the limit on open files as far as is allowed, and returns it.
pub(crate) fn raise_file_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).is_ok();
    if raised { maximum } else { current }.unwrap_or(u64::MAX)
}

/// Runs the program again in this process, so that a supervisor sees nothing. To the cluster it is
/// a crash, which needs no tidying up.
pub(crate) fn restart(reason: &str) -> ! {
    tracing::warn!("restarting, because {reason}");
    logging::finish();
    // The path gives the process its usual name, but is gone if an upgrade has replaced the file.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()));
    let mut arguments = env::args_os();
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    let why = command.envs(development::inheritance()).exec();
    eprintln!("error: can't restart: {why}");
    std::process::exit(1)
}
