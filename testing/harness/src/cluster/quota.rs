//! Takes CPU time away from a process, with a control group of either version.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};

use super::disk::Scratch;

/// Short enough that a process seems slow, and not stopped.
const PERIOD_US: f64 = 20_000.0;
/// The kernel's limits.
const LEAST_QUOTA_US: f64 = 1000.0;
const LONGEST_PERIOD_US: f64 = 1_000_000.0;

const VERSION_1: &str = "/sys/fs/cgroup/cpu";
const VERSION_2: &str = "/sys/fs/cgroup";

/// The control group of one machine's processes.
pub(super) struct Quota(PathBuf);

impl Quota {
    /// The group sets no limit yet. It is removed with the cluster's files.
    pub(super) fn new(scratch: &Scratch, machine: &str) -> Result<Self> {
        let is_version_1 = Path::new(VERSION_1).join("cpu.cfs_quota_us").exists();
        let cluster = scratch.path.file_name().unwrap_or_default().to_string_lossy();
        let root = Path::new(if is_version_1 { VERSION_1 } else { VERSION_2 });
        let path = root.join(format!("{cluster}-{machine}"));
        scratch.also_delete(&path)?;
        fs::create_dir(&path)
            .with_context(|| format!("making {}; a CPU quota needs root", path.display()))?;
        Ok(Self(path))
    }

    pub(super) fn admit(&self, pid: u32) -> Result<()> {
        self.write("cgroup.procs", &pid.to_string())
    }

    /// Allows this many cores, or lifts the limit.
    pub(super) fn set(&self, cores: Option<f64>) -> Result<()> {
        let period = cores.map_or(PERIOD_US, |cores| LEAST_QUOTA_US / cores);
        let period = period.clamp(PERIOD_US, LONGEST_PERIOD_US).round();
        let quota = cores.map(|cores| (cores * period).max(LEAST_QUOTA_US).round().to_string());
        if self.0.starts_with(VERSION_1) {
            self.write("cpu.cfs_period_us", &period.to_string())?;
            self.write("cpu.cfs_quota_us", quota.as_deref().unwrap_or("-1"))
        } else {
            self.write("cpu.max", &format!("{} {period}", quota.as_deref().unwrap_or("max")))
        }
    }

    fn write(&self, file: &str, value: &str) -> Result<()> {
        let path = self.0.join(file);
        fs::write(&path, value).with_context(|| format!("writing {value} to {}", path.display()))
    }
}
