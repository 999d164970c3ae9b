"""Judges the ledgers of a restored cluster against the record of the cluster that the backup was taken from."""

import collections
import json

from .findings import Findings
from .history import CONSEQUENCES, FROM_CLIENTS
from .record import Record


def told_before(lines, time):
    """The last turn of each ledger that some client had been told of by then."""
    last = collections.Counter()
    for now, _, event, frame in map(json.loads, lines):
        if now >= time:
            break
        if event == "got" and "actor" in (entry := frame.get("body") or {}):
            last[entry["actor"]] = max(last[entry["actor"]], entry["n"])
    return last


def judge_lines(lines, began, standings):
    """`standings` has each ledger's answer to a `look`, once the restored cluster is at rest."""
    findings, told = Findings(), told_before(lines, began)
    histories = {key: entries for key, entries in Record(lines, Findings()).histories.items() if key in standings}
    due, causes, kept = collections.Counter(), set(), {}

    def flag(key, text):
        findings.add("backup", began, f"the restored ledger {key} {text}. It says {standings[key]}")

    for key, entries in histories.items():
        n, chain = standings[key]["restored_after"]
        findings.checked["ledgers_restored"] += 1
        if n < told[key]:
            flag(key, f"lacks turn {told[key]}, which a client knew of before the backup began")
        if n not in entries or entries[n].chain != chain:
            flag(key, "goes on from a state that it never had")
        if standings[key]["generation"] <= max(entry.generation for entry in entries.values()):
            flag(key, "has a generation that is not above the old cluster's")
        kept[key] = [entry for entry in entries.values() if entry.n <= n and entry.kind != "tick"]
        for entry in kept[key]:
            due[key] += entry.kind in FROM_CLIENTS
            for kind, elsewhere in CONSEQUENCES.get(entry.kind, ()):
                due[entry.to if elsewhere else key] += 1
                causes.add((kind, entry.id))
    for key, entries in kept.items():
        findings.checked["turns_owed_at_the_backup"] += due[key] - len(entries)
        for entry in entries:
            if entry.kind not in FROM_CLIENTS and (entry.kind, entry.id) not in causes:
                flag(key, f"has {entry}, but the backup lacks the turn that caused it")
        if standings[key]["entries"] - standings[key]["ticks"] != due[key]:
            flag(key, f"should have {due[key]} turns besides its ticks")
    return findings


def judge_file(path, began, standings):
    with open(path) as lines:
        return judge_lines(lines.readlines(), began, standings)
