"""Plays the open bugs of cases.toml on real processes. Each is expected to fail. Needs root.

With --mended it plays those of mended.toml, which must pass.
`make known-issues` builds what they need first. The logs are in target/cases/logs.
"""

import argparse
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parent.parent
LOGS = PROJECT / "target/cases/logs"
LONGEST_CASE_S = 600


@dataclass(frozen=True)
class Case:
    name: str
    bug: str
    command: str
    control: str
    fails_with: str | None = None
    is_race: bool = False


class Verdict(Enum):
    SHOWED = "fails as expected"
    MISSED = "is a race, and did not show this time"
    HELD = "holds"
    MENDED = "PASSES: move it to mended.toml"
    WRONG = "FAILS FOR ANOTHER REASON"


def play(command: str, log: Path) -> tuple[int | None, str]:
    """The script's exit code, or None if it didn't end, and its last line."""
    # The nodes' data is in memory, so that a case's disks are only as slow as it makes them.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as work, log.open("w") as out:
        try:
            code = subprocess.run(
                [sys.executable, "-B", *shlex.split(command)],
                cwd=HERE,
                env={**os.environ, "PROJECT": str(PROJECT), "PYTHONPATH": str(HERE), "WORK": work},
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                timeout=LONGEST_CASE_S,
                check=False,
            ).returncode
        except subprocess.TimeoutExpired:
            code = None
    return code, log.read_text(errors="replace").rstrip().rpartition("\n")[2]


def judge(case: Case, is_control: bool, code: int | None, words: str) -> Verdict:
    if is_control or case.fails_with is None:
        return Verdict.HELD if code == 0 else Verdict.WRONG
    if code == 0:
        return Verdict.MISSED if case.is_race else Verdict.MENDED
    return Verdict.SHOWED if code == 1 and re.search(case.fails_with, words) else Verdict.WRONG


def check(case: Case, is_control: bool) -> Verdict:
    began = time.monotonic()
    log = LOGS / f"{case.name}{'-control' * is_control}.log"
    code, words = play(case.control if is_control else case.command, log)
    verdict = judge(case, is_control, code, words)
    seconds = time.monotonic() - began
    print(f"{case.name} {verdict.value} ({seconds:.0f} s)\n    {words[:240]}", flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="parts of the cases' names; all by default")
    parser.add_argument("--controls", action="store_true", help="leave the triggers out")
    parser.add_argument("--mended", action="store_true", help="play the cases of mended bugs")
    parser.add_argument("--jobs", type=int, default=3, help="give each about four cores")
    options = parser.parse_args()
    file = HERE / ("mended.toml" if options.mended else "cases.toml")
    table = tomllib.loads(file.read_text(encoding="utf-8"))
    cases = [
        Case(name, **fields)
        for name, fields in table.items()
        if any(part in name for part in options.names or [""])
    ]
    if not cases:
        parser.error("no case has such a name")
    if os.geteuid() != 0:
        parser.error("the cases make network namespaces, which needs root")
    LOGS.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda case: check(case, options.controls), cases))
    print()
    for verdict in Verdict:
        if names := [case.name for case, it in zip(cases, verdicts, strict=True) if it is verdict]:
            print(f"{len(names)} of {len(cases)}, {verdict.value}: {' '.join(names)}")
    return int(Verdict.MENDED in verdicts or Verdict.WRONG in verdicts)


if __name__ == "__main__":
    sys.exit(main())
