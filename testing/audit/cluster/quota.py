"""Takes CPU time away from a process, with a control group of either version."""

import contextlib
import os
import time
from pathlib import Path

VERSION_1, VERSION_2 = Path("/sys/fs/cgroup/cpu"), Path("/sys/fs/cgroup")
# The least that the kernel allows. With it the periods are short, so a process seems slow, and not stopped.
QUOTA_US = 1000


def cores_used(pid, seconds):
    def used():
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    before = used()
    time.sleep(seconds)
    return (used() - before) / seconds


@contextlib.contextmanager
def limited(pid, cores):
    is_version_1 = (VERSION_1 / "cpu.cfs_quota_us").exists()
    group = (VERSION_1 if is_version_1 else VERSION_2) / f"decant-audit-{os.urandom(4).hex()}"
    period_us = max(20_000, round(QUOTA_US / cores))
    quota_us = max(QUOTA_US, round(cores * period_us))
    group.mkdir()
    try:
        if is_version_1:
            (group / "cpu.cfs_period_us").write_text(str(period_us))
            (group / "cpu.cfs_quota_us").write_text(str(quota_us))
        else:
            (group / "cpu.max").write_text(f"{quota_us} {period_us}")
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            (group.parent / "cgroup.procs").write_text(member)
        group.rmdir()
