"""The checks of calls, jobs, exports and ticks notice each error that is planted in a record."""

import collections
import copy
import random
import unittest
from types import SimpleNamespace

from ..faults.services import ACCOUNTS_SHOWN, Call, Export, Services

BUSY, IDLE = "account/0", "account/1"


class Recorded(Services):
    """A record that passes, with no cluster behind it."""

    def __init__(self):
        self.flagged, self.outcomes, self.random = [], collections.Counter(), random.Random(1)
        findings = SimpleNamespace(checked=collections.Counter())
        self.stage = SimpleNamespace(findings=findings, flag=lambda it, _: self.flagged.append(it))
        self.imported = {f"account/{number}": 0 for number in range(ACCOUNTS_SHOWN)}
        self.final = {it: {"credits": ["job"], "origin": it} for it in self.imported}
        self.busy, self.jobs, self.late_answer = [BUSY], {"job": 1}, 1
        self.final[BUSY]["credits"].append("call")
        self.final[BUSY]["clock"] = {"firings": 2, "periods": 3, "ahead": 0, "behind": 0}
        self.calls = [Call("call", BUSY, "shop", True, [(200, 1), (200, 1)], 2)]
        self.lines = [{"actor": k, "state": copy.deepcopy(v)} for k, v in self.final.items()]
        self.exports = [Export(3, 0, self.lines)]

    def insist(self, actor, name, *_):
        return 200, self.final[actor] if name == "show" else self.late_answer

    def violations(self):
        for check in (self.check_accounts, self.check_exports, self.check_calls):
            check(self.final)
        return self.flagged


PLANTS = {
    "a call ran twice": ("duplicated", lambda it: it.final[BUSY]["credits"].append("call")),
    "a call is lost": ("lost", lambda it: it.final[BUSY]["credits"].pop()),
    "two answers differ": ("lost", lambda it: it.calls[0].replies.append((200, 2))),
    "a late repeat differs": ("duplicated", lambda it: setattr(it, "late_answer", 2)),
    "a job came twice": ("duplicated", lambda it: it.final[IDLE]["credits"].append("job")),
    "a job missed an actor": ("lost", lambda it: it.final[IDLE]["credits"].clear()),
    "an import is lost": ("lost", lambda it: it.final[IDLE].update(origin="")),
    "an export has an actor twice": ("duplicated", lambda it: it.lines.append(it.lines[0])),
    "an export lacks an actor": ("lost", lambda it: it.lines.pop()),
    "an export is stale": ("lost", lambda it: it.lines[0]["state"]["credits"].pop()),
    "a turn didn't last": ("two_histories", lambda it: it.lines[1]["state"]["credits"].append("x")),
    "a period counted twice": ("timer", lambda it: it.final[BUSY]["clock"].update(ahead=1)),
    "a period is lost": ("timer", lambda it: it.final[BUSY]["clock"].update(behind=1)),
}


class Planted(unittest.TestCase):
    def test_the_honest_record_passes(self):
        self.assertEqual(Recorded().violations(), [])

    def test_each_error_is_noticed(self):
        for name, (kind, plant) in PLANTS.items():
            with self.subTest(name):
                record = Recorded()
                plant(record)
                self.assertIn(kind, record.violations())
