"""Judges all the records of a run, against the timeline of what was done to the cluster."""

import collections
import multiprocessing
import re

from .findings import PROMISES, Findings
from .history import Histories
from .matches import MatchRecord
from .record import STORE


class Summary:
    """What is left to judge of the records once each has been judged alone."""

    def __init__(self):
        self.findings = Findings()
        self.client_waits, self.actor_waits, self.breaks, self.stalls = [], [], [], []
        self.rewinds = []
        self.delays_ms = collections.Counter()
        self.effect_keys = {}

    def merge(self, other):
        self.findings.merge(other.findings)
        self.client_waits += other.client_waits
        self.actor_waits += other.actor_waits
        self.breaks += other.breaks
        self.rewinds += other.rewinds
        self.stalls += other.stalls
        self.delays_ms.update(other.delays_ms)
        self.effect_keys.update(other.effect_keys)


def judge_lines(lines, damages=()):
    summary = Summary()
    record = MatchRecord(lines, summary.findings, damages)
    histories = Histories(record)
    histories.check()
    summary.client_waits, summary.actor_waits = record.waits, histories.waits
    summary.breaks, summary.stalls, summary.delays_ms = record.breaks, record.stalls, record.delays_ms
    summary.effect_keys, summary.rewinds = histories.effect_keys, record.rewinds
    return summary


def judge_file(path, damages=()):
    with open(path) as lines:
        return judge_lines(lines, damages)


def judge_files(paths, damages=()):
    summary = Summary()
    with multiprocessing.get_context("spawn").Pool(len(paths)) as pool:
        for part in pool.starmap(judge_file, [(path, damages) for path in paths]):
            summary.merge(part)
    return summary


def stalled_between(stalls: list[tuple[float, float]], start: float, end: float) -> float:
    """For how many of those seconds any process of the load was stalled. Each stall is its end and its length."""
    seconds = 0.0
    for began, ended in sorted((at - length, min(at, end)) for at, length in stalls):
        seconds += max(0, ended - max(began, start))
        start = max(start, ended)
    return seconds


def judge_bounds(summary, episode):
    """Each bound holds for a stretch of time. Only the part of a wait that lies within it counts."""
    worst = 0
    for bound in (bound for bound in episode["bounds"] if bound["seconds"]):
        spared = set(bound["except"])
        # A wait whose way isn't known may have been by way of any node.
        if spared - {STORE}:
            spared.add(None)
        waits = (wait for wait in summary.client_waits + summary.actor_waits if spared.isdisjoint(wait.nodes))
        within = ((min(wait.end, bound["end"]) - max(wait.start, bound["start"]), wait) for wait in waits)
        longest, wait = max(within, key=lambda pair: pair[0], default=(0, None))
        worst = max(worst, longest)
        if longest > bound["seconds"]:
            text = f"{wait.what}, by way of {wait.nodes}, waited {longest:.2f} s where {bound['seconds']} s is promised"
            since = max(wait.start, bound["start"])
            text += f", and the load itself was stalled for {stalled_between(summary.stalls, since, since + longest):.1f} s of that"
            summary.findings.add("late", since, text)
    episode["worst_bounded_wait_s"] = round(worst, 3)


def judge_breaks(summary, episodes):
    """A connection may break only if the node that held it was harmed meanwhile.

    A client hears of its socket's move only from the new node. So one that has heard nothing since that node died may have been there.
    Only an episode that can't know where the sockets are notes such `doors`.
    """
    for broken in summary.breaks:
        during = [each for each in episodes if each["start"] <= broken.end and broken.start <= each["end"]]
        victims = {victim for episode in during for victim in episode["victims"]}
        if broken.why == "silent" and not broken.plain:
            victims.update(node for episode in during for node in episode.get("silenced", ()))
        moves = [move for episode in during for move in episode.get("doors", ())]
        may_have_moved = any((move["url"], move["from"]) == (broken.door, broken.node) and broken.start <= move["died"] for move in moves)
        if not (may_have_moved or (victims and broken.node in (None, *victims))):
            summary.findings.add("connection_broke", broken.end, f"{broken.client} at {broken.node}: {broken.why} {broken.details}".strip())


def judge_rewinds(summary, episodes):
    """A match may go back only if a node that ran it was harmed meanwhile. A clean stop is no such harm."""
    for rewind in summary.rewinds:
        during = [each for each in episodes if each["start"] <= rewind.end and rewind.start <= each["end"]]
        if all(episode.get("is_clean") or rewind.nodes.isdisjoint(episode["victims"]) for episode in during):
            summary.findings.add("rewound", rewind.end, f"{rewind.what} went back, and nothing was done to {sorted(rewind.nodes)}")


def judge_store(summary, episodes, now):
    """A long run must have seen sleeping and garbage collection."""
    if len(episodes) < 8:
        return
    for what in ("sleeps", "fetches", "objects_collected"):
        if not summary.findings.checked[what]:
            summary.findings.add("store", now, f"the run saw no {what}")


def judge_logs(summary, log, secrets, now):
    """The nodes' logs show each run of an effect, and must show no secret."""
    runs = collections.defaultdict(list)
    for cause, key in re.findall(r"audit-effect (\S+) (\S+)\n", log):
        runs[cause].append(key)
    for cause in runs.keys() | summary.effect_keys.keys():
        if set(runs[cause]) != {summary.effect_keys.get(cause)}:
            text = f"{cause} ran with the keys {runs[cause]}, and its result has {summary.effect_keys.get(cause)}"
            summary.findings.add("effect", now, text)
        summary.findings.checked["effects_run_again"] += len(runs[cause]) > 1
    if len(set(summary.effect_keys.values())) < len(summary.effect_keys):
        summary.findings.add("effect", now, "two effects have the same key")
    for name, secret in secrets.items():
        if secret in log:
            summary.findings.add("access", now, f"a log holds {name}")


def percentile(counts, share):
    left = share * counts.total()
    for value in sorted(counts):
        left -= counts[value]
        if left <= 0:
            return value
    return None


def report(summary, episodes=()):
    def during(time):
        return next((episode["name"] for episode in reversed(episodes) if episode["start"] <= time), None)

    findings = summary.findings
    worst_by_second = collections.defaultdict(int)
    for wait in summary.client_waits:
        worst_by_second[int(wait.start)] = max(worst_by_second[int(wait.start)], round(1000 * (wait.end - wait.start)))
    return {
        "passed": not findings.violations,
        "violations": {kind: findings.violations[kind] for kind in PROMISES},
        "examples": [
            {"kind": kind, "promises": PROMISES[kind], "time": time, "during": during(time), "text": text}
            for kind, examples in findings.examples.items()
            for time, text in examples
        ],
        "checked": {**dict(sorted(findings.checked.items())), "connections_broken": len(summary.breaks)},
        "delay_ms": {name: percentile(summary.delays_ms, share) for name, share in (("p50", 0.5), ("p99", 0.99), ("worst", 1))},
        "worst_delay_ms_by_second": dict(sorted(worst_by_second.items())),
        "longest_stall_of_the_load_s": round(max((seconds for _, seconds in summary.stalls), default=0), 2),
        "episodes": episodes,
    }
