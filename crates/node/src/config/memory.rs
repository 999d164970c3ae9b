//! How much memory the process may use: its machine's, or less if a control group says so.

use std::{fs, path::Path};

/// The lowest of the machine's memory and the limits of the process's control groups. It is `None`
/// where the system doesn't say. `root` is the folder that has `proc` and `sys`.
pub(super) fn available(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let machine = read("proc/meminfo".as_ref()).lines().find_map(|line| {
        let kilobytes = line.strip_prefix("MemTotal:")?.strip_suffix("kB")?;
        Some(kilobytes.trim().parse::<u64>().ok()? << 10)
    });
    let mut limits = Vec::from_iter(machine);
    for (mount, files, group) in read("proc/self/cgroup".as_ref()).lines().filter_map(memory_group)
    {
        // A limit also binds the groups below it, and a container may see only its own, at the top.
        for folder in group.ancestors().map(|group| mount.join(group)) {
            for (file, label) in files {
                // Version 2 writes `max` for no limit, and version 1 a huge number.
                let text = read(&folder.join(file));
                let values = text.lines().filter_map(|line| line.strip_prefix(label));
                limits.extend(values.filter_map(|value| value.trim().parse::<u64>().ok()));
            }
        }
    }
    limits.into_iter().min()
}

/// The files of a group that have a limit, each with what begins that limit's line.
type Files = [(&'static str, &'static str); 2];

/// For a line of `/proc/self/cgroup` that concerns memory: where its groups are mounted, their files, and the process's group.
fn memory_group(line: &str) -> Option<(&Path, Files, &Path)> {
    let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
    let (mount, files) = if controllers.is_empty() {
        // Beyond the second, the kernel throttles the process.
        ("sys/fs/cgroup", [("memory.max", ""), ("memory.high", "")])
    } else if controllers.split(',').any(|controller| controller == "memory") {
        // The second covers the groups above a container's, which it can't see.
        let files = [("memory.limit_in_bytes", ""), ("memory.stat", "hierarchical_memory_limit ")];
        ("sys/fs/cgroup/memory", files)
    } else {
        return None;
    };
    Some((mount.as_ref(), files, group.as_ref()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINE: u64 = 64 << 30;

    fn available_with(groups: &str, limits: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        };
        write("proc/meminfo", "MemTotal:       67108864 kB\nMemFree:         1024 kB");
        write("proc/self/cgroup", groups);
        limits.iter().for_each(|(path, text)| write(&format!("sys/fs/cgroup/{path}"), text));
        available(root.path())
    }

    #[test]
    fn without_a_limit_it_is_the_machines() {
        assert_eq!(available_with("0::/", &[("memory.max", "max")]), Some(MACHINE));
        let none = [("memory/memory.limit_in_bytes", "9223372036854771712")];
        assert_eq!(available_with("4:memory:/", &none), Some(MACHINE));
        assert_eq!(available(tempfile::tempdir().unwrap().path()), None);
    }

    #[test]
    fn a_containers_limit_counts_in_both_versions() {
        assert_eq!(available_with("0::/", &[("memory.max", "1000")]), Some(1000));
        let groups = "5:cpu,cpuacct:/docker/ab\n4:memory:/docker/ab\n0::/docker/ab";
        assert_eq!(available_with(groups, &[("memory/memory.limit_in_bytes", "2000")]), Some(2000));
    }

    #[test]
    fn a_limit_above_a_container_counts_and_so_does_one_that_throttles() {
        let none = ("memory/memory.limit_in_bytes", "9223372036854771712");
        let stat = ("memory/memory.stat", "rss 7\nhierarchical_memory_limit 4000");
        assert_eq!(available_with("4:memory:/task/ab", &[none, stat]), Some(4000));
        let throttled = [("memory.max", "max"), ("memory.high", "5000")];
        assert_eq!(available_with("0::/", &throttled), Some(5000));
    }

    #[test]
    fn the_lower_of_a_units_limit_and_its_slices_counts() {
        let (unit, slice) = ("system.slice/decant.service/memory.max", "system.slice/memory.max");
        let groups = "0::/system.slice/decant.service";
        assert_eq!(available_with(groups, &[(unit, "3000"), (slice, "max")]), Some(3000));
        assert_eq!(available_with(groups, &[(unit, "3000"), (slice, "2000")]), Some(2000));
    }
}
