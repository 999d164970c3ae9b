//! The process itself: its limits, and starting it anew.

#[cfg(linux)]
mod first;
mod memo;

use std::{
    env,
    fs::File,
    io::{self, BufReader},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use decant_core::ids::NodeId;
use decant_log_files::Bookmark;

use self::memo::Memo;
use crate::logging;
use crate::tuning::clients::USUAL_FILE_LIMIT;

/// Tells the next run in this process why the last one ended.
const REASON_VARIABLE: &str = "DECANT_RESTARTED_BECAUSE";

/// Tells it whether the last one was cordoned. A supervised node also has that on its disk.
const CORDON_VARIABLE: &str = "DECANT_RESTARTED_CORDONED";

static IS_CORDONED: AtomicBool = AtomicBool::new(false);

/// Tells it how far the disk had got, so that a recovery can trust the disk as before.
const BOOKMARK_VARIABLE: &str = "DECANT_RESTARTED_AT";

static BOOKMARK: OnceLock<Bookmark> = OnceLock::new();

/// A variable that the next run in this process gets.
static HANDED_ON: OnceLock<(&str, PathBuf)> = OnceLock::new();

/// Has a restart set this variable. Only the first call counts.
pub(crate) fn hand_on(variable: &'static str, folder: PathBuf) {
    HANDED_ON.get_or_init(|| (variable, folder));
}

/// Says whether a restart must leave the node cordoned.
pub(crate) fn note_cordon(is_cordoned: bool) {
    IS_CORDONED.store(is_cordoned, Relaxed);
}

pub(crate) fn is_cordoned() -> bool {
    IS_CORDONED.load(Relaxed)
}

/// Takes the cordon of the last run over, and returns whether there was one. The disk's word counts
/// only if that run was in another process.
pub(crate) fn inherit_cordon(is_on_disk: bool) -> bool {
    note_cordon(env::var(CORDON_VARIABLE).map_or(is_on_disk, |it| it == true.to_string()));
    is_cordoned()
}

/// Has the next run told how far the disk in `folder` has got. Returns the earlier runs whose every
/// sync that has.
pub(crate) fn inherit_disk(mut bookmark: Bookmark, folder: &Path, me: NodeId) -> Vec<NodeId> {
    let memo = Memo::of(folder);
    let copy = memo.as_ref().and_then(Memo::take).filter(|it| bookmark.ends_at(it));
    let last = copy.or_else(|| env::var(BOOKMARK_VARIABLE).ok());
    let earlier = bookmark.follow(&last.unwrap_or_default(), me);
    if let Some(Err(why)) = memo.map(|memo| memo.keep(&bookmark)) {
        tracing::info!("after a kill, this node's disk won't count as the same: {why}");
    }
    BOOKMARK.get_or_init(|| bookmark);
    earlier
}

/// What earlier processes have said of their disks, since this machine was started.
pub(crate) fn all_bookmarks() -> Vec<String> {
    memo::read_all().chain(env::var(BOOKMARK_VARIABLE)).collect()
}

/// A number from the system's own source of randomness.
pub(crate) fn random() -> io::Result<u64> {
    Ok(getrandom::u64()?)
}

/// A hash of the program that runs, even if an upgrade has replaced its file.
pub(crate) fn hash_of_program() -> io::Result<u64> {
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    let program = File::open("/proc/self/exe").or_else(|_| File::open(env::current_exe()?));
    program
        .and_then(|it| io::copy(&mut BufReader::with_capacity(1 << 16, it), &mut hasher))
        .map_err(|why| {
            io::Error::other(format!(
                "can't read the node's own program, so let its user read it: {why}"
            ))
        })?;
    Ok(hasher.digest())
}

/// Why the node restarted itself, unless somebody else started this run.
pub(crate) fn last_restart() -> Option<String> {
    env::var(REASON_VARIABLE).ok()
}

/// Raises the limit on open files as far as is allowed, and returns it.
pub(crate) fn raise_file_limit() -> u64 {
    rlimit::increase_nofile_limit(u64::MAX).unwrap_or(USUAL_FILE_LIMIT)
}

/// Keeps every file and folder that the process makes from now on private to its user.
///
/// Libraries make some of them, and take no mode.
pub(crate) fn keep_files_private() {
    #[cfg(unix)]
    {
        use rustix::{fs::Mode, process::umask};

        let others = Mode::RWXG | Mode::RWXO;
        umask(umask(others) | others);
    }
}

/// Takes all capabilities from the calling thread for good, and so from the threads and programs
/// that it starts.
#[cfg(linux)]
pub(crate) fn drop_capabilities() -> io::Result<()> {
    use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_no_new_privs};

    // Otherwise a program that root starts would get them all back.
    set_no_new_privs(true)?;
    let none = CapabilitySet::empty();
    Ok(set_capabilities(
        None,
        CapabilitySets { effective: none, permitted: none, inheritable: none },
    )?)
}

/// Runs the program again in this process, so that a supervisor sees nothing. To the cluster it is
/// a crash, which needs no tidying up.
#[cfg(unix)]
pub(crate) fn restart(reason: &str) -> ! {
    use std::{collections::BTreeMap, ffi::CString, os::unix::ffi::OsStrExt};

    tracing::warn!("restarting, because {reason}");
    logging::finish();
    // The path gives the process its usual name, but is gone if an upgrade has replaced the file.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let program = program.unwrap_or_else(|| "/proc/self/exe".into());
    let mut variables: BTreeMap<_, _> = env::vars_os().collect();
    // A reason may quote a client, and a variable can't hold every text.
    let reason: String = reason.replace('\0', "").chars().take(500).collect();
    variables.insert(REASON_VARIABLE.into(), reason.into());
    variables.insert(CORDON_VARIABLE.into(), is_cordoned().to_string().into());
    variables.extend(BOOKMARK.get().map(|it| (BOOKMARK_VARIABLE.into(), it.to_string().into())));
    variables.extend(HANDED_ON.get().map(|(name, folder)| (name.into(), folder.into())));

    let text = |parts: &[&[u8]]| CString::new(parts.concat()).unwrap_or_default();
    let program = text(&[program.as_os_str().as_bytes()]);
    let arguments = Vec::from_iter(env::args_os().map(|it| text(&[it.as_bytes()])));
    let variables = variables.iter().map(|(key, it)| text(&[key.as_bytes(), b"=", it.as_bytes()]));
    let variables = Vec::from_iter(variables);
    #[cfg(linux)]
    first::keep_stops_over_a_restart();
    // `Command::exec` would first make SIGPIPE fatal again, while other threads still write to
    // sockets whose peers have gone.
    let Err(why) = nix::unistd::execve(&program, &arguments, &variables);
    eprintln!("error: can't restart: {why}");
    std::process::exit(1)
}

/// Windows can't replace a running program.
#[cfg(not(unix))]
pub(crate) fn restart(reason: &str) -> ! {
    tracing::error!("stopping, because {reason}");
    logging::finish();
    std::process::exit(1)
}
