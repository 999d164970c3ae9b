"""The checker can fail: a real record passes, and each error that is planted in it is named.

The record is from `drive --workers 1 --ledgers 4 --rate 70 --steady --plain --idle-actors 10`, with a node killed.
"""

import json
import lzma
import time
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from ..faults.stage import Stage
from . import restored, verdict
from .findings import Findings
from .record import Break, Damage, Record, Wait


def lines_of(name):
    return lzma.decompress(Path(__file__).with_name(f"{name}.record.xz").read_bytes()).splitlines()


def state_after(entry):
    return b"\x8b\xa7entries\x01\xa5chain\xce" + entry["chain"].to_bytes(4, "big")


LINES = lines_of("honest")


class Planting(unittest.TestCase):
    def setUp(self):
        self.events = [json.loads(line) for line in self.lines]

    def summary(self, damages=()):
        return verdict.judge_lines(map(json.dumps, self.events), damages)

    def expect(self, kind, text, summary=None):
        examples = (summary or self.summary()).findings.examples
        self.assertTrue(any(text in example for _, example in examples.get(kind, ())), dict(examples))

    def got(self, kind, role=""):
        return [event for event in self.events if event[2] == "got" and event[3]["type"] == kind and role in event[1]]


class Planted(Planting):
    lines = LINES

    def bodies(self):
        return [event[3]["body"] for event in self.got("push") + self.got("answer") if "chain" in (event[3]["body"] or ())]

    def history(self, *kinds):
        """The entries of one ledger."""
        witness = self.got("answer", "witness")[0][1]
        return [event[3]["body"] for event in self.got("push", witness) if event[3]["body"]["kind"] in kinds]

    def rewrite(self, entry, **changes):
        """Changes a turn in every telling of it, as a runtime that really did wrong would."""
        turn = (entry["actor"], entry["n"])
        for body in [body for body in self.bodies() if (body["actor"], body["n"]) == turn]:
            body.update(changes)

    def two_from_one_sender(self, *kinds):
        entries = self.history(*kinds)
        first = next(entry for entry in entries if sum(other["by"] == entry["by"] for other in entries) > 1)
        return [entry for entry in entries if entry["by"] == first["by"]][:2]

    def swap(self, first, second):
        first_id, second_id = first["id"], second["id"]
        first_to, second_to = first["to"], second["to"]
        self.rewrite(first, id=second_id, to=second_to)
        self.rewrite(second, id=first_id, to=first_to)

    def test_the_honest_record_passes(self):
        self.assertEqual(self.summary().findings.violations, {})

    def test_an_acknowledged_message_that_never_ran(self):
        self.rewrite(self.history("note")[3], kind="tick", id="")
        self.expect("lost", "is not in the history")

    def test_a_message_that_ran_twice(self):
        first, second = self.two_from_one_sender("note")
        self.rewrite(second, id=first["id"], to=first["to"])
        self.expect("duplicated", "it ran before")

    def test_two_messages_swapped(self):
        self.swap(*self.two_from_one_sender("note"))
        self.expect("reordered", "it ran after number")

    def test_a_message_at_the_wrong_actor(self):
        here = self.history("note")[0]
        there = next(body for body in self.bodies() if body["kind"] == "note" and body["actor"] != here["actor"])
        self.rewrite(here, id=there["id"], by=there["by"], to=there["to"])
        self.expect("misrouted", "sent this to")

    def test_a_message_that_nobody_sent(self):
        self.rewrite(self.history("note")[0], id="nobody.0.1")
        self.expect("invented", "nobody sent this")

    def test_a_lost_delivery(self):
        self.events.remove(self.got("push", "witness")[40])
        self.expect("lost", "delivery")

    def test_a_repeated_delivery(self):
        event = self.got("answer", "player")[5]
        self.events.insert(self.events.index(event), event)
        self.expect("duplicated", "a second reply")

    def test_an_ask_with_no_answer(self):
        self.events.remove(self.got("answer", "witness")[-1])
        self.expect("unanswered", "witness")

    def test_a_turn_that_was_told_in_two_ways(self):
        self.got("answer", "player")[5][3]["body"]["node"] = "another"
        self.expect("two_histories", "another")

    def test_two_owners_of_one_generation(self):
        self.rewrite(self.history("note")[5], node="another")
        self.expect("two_owners", "the same generation")

    def test_a_generation_that_falls(self):
        self.rewrite(self.history("note")[5], generation=0)
        self.expect("generation_fell", "after generation")

    def test_a_broken_chain(self):
        self.rewrite(self.history("note")[5], chain=1)
        self.expect("wrong_state", "doesn't follow")

    def test_a_damaged_state(self):
        self.rewrite(self.history("close")[0], value=1)
        self.expect("wrong_state", "add up")

    def test_an_idle_actor_that_forgot(self):
        self.got("push", "shelf")[-1][3]["body"] = {"right": 9, "wrong": 1}
        self.expect("wrong_state", "idle actors")

    def test_a_letter_repeated_and_another_lost(self):
        first, second = self.two_from_one_sender("letter")
        self.rewrite(second, id=first["id"])
        self.expect("duplicated", "it ran before")
        self.expect("lost", "no letter came")

    def test_two_letters_swapped(self):
        self.swap(*self.two_from_one_sender("letter"))
        self.expect("reordered", "after a letter")

    def test_an_early_timer(self):
        tick = self.history("tick")[2]
        self.rewrite(tick, at=tick["at"] - 200_000)
        self.expect("timer", "not due")

    def test_a_skipped_tick(self):
        self.rewrite(self.history("tick")[2], kind="note", id="nobody.0.1")
        self.expect("timer", "ticks")

    def test_a_channel_that_closes_unasked(self):
        self.got("answer", "player")[-1][3].update(type="closed", code="expired")
        self.expect("closed", "expired")

    def damage(self, held=None):
        """An object is spoiled from the time 1 to 7. By default it held a state of the ledger that `refuse_a_join` joins."""
        return Damage(1, 7, 9, {"snapshots/a-1": held or state_after(self.history("note")[0])})

    def refuse_a_join(self, before=(), at=6, key=None, **changes):
        """Adds a client that joins a ledger and sends it a note at the time 5, and is refused."""
        key = key or self.history("note")[0]["actor"]
        reason = f"ledger/{key}: the object a-1 is missing from the store"
        refusal = {"type": "closed", "channel": 0, "ack": 0, "code": "halted", "reason": reason, **changes}
        self.events[:0] = [
            [5, "late", "client", {"plain": True, "timed": True}],
            [5, "late", "join", {"channel": 0, "actor": f"ledger/{key}", "subscribe": False}],
            [5, "late", "sent", {"type": "ask", "channel": 0, "name": "note", "body": {"deed": "note", "to": ""}}],
            *([at, "late", "got", frame] for frame in (*before, refusal)),
        ]

    def test_a_join_is_refused_only_for_an_object_that_is_spoiled_just_then(self):
        self.refuse_a_join()
        damage = self.damage()
        self.assertEqual(self.summary([damage]).findings.violations, {})
        another_key = {"snapshots/aa-1": damage.objects["snapshots/a-1"]}
        for damages in ([], *([damage._replace(**it)] for it in ({"start": 7}, {"end": 4}, {"objects": another_key}))):
            self.expect("closed", "halted", self.summary(damages))

    def test_a_join_is_left_in_doubt_only_for_such_an_object_and_only_in_those_words(self):
        missing = f"ledger/{self.history('note')[0]['actor']}: the object a-1 is missing from the store"
        doubt = "; an earlier copy of this join may be admitted"
        for reason, violations in ((missing + doubt, {}), (missing, {"closed": 1}), ("too many joins" + doubt, {"closed": 1})):
            self.setUp()
            self.refuse_a_join(code="expired", reason=reason)
            self.assertEqual(self.summary([self.damage()]).findings.violations, violations)

    def test_a_join_is_refused_long_after_its_object_is_back(self):
        for at, violations in ((11.9, {}), (12.1, {"closed": 1})):
            self.setUp()
            self.refuse_a_join(at=at)
            self.assertEqual(self.summary([self.damage()._replace(end=99)]).findings.violations, violations)

    def test_a_join_is_refused_for_the_object_of_another_ledger(self):
        here = self.history("note")[0]
        there = next(body for body in self.bodies() if body["actor"] != here["actor"])
        self.refuse_a_join()
        # The other ledger has written to this one, and so keeps its address.
        held = state_after(there) + f"ledger/{here['actor']}".encode()
        self.expect("closed", "held nothing of it", self.summary([self.damage(held)]))

    def test_a_join_of_a_new_actor_is_refused_only_for_an_object_that_names_it(self):
        self.refuse_a_join(key="unopened")
        self.assertEqual(self.summary([self.damage(b"\x0fledger/unopened\0")]).findings.violations, {})
        self.expect("closed", "held nothing of it", self.summary([self.damage()]))

    def test_a_spoiled_object_excuses_no_other_close(self):
        of_another = "ledger/another: the object a-1 is missing from the store"
        joined = {"type": "joined", "channel": 0, "binding": 1}
        for change in ({"code": "expired"}, {"reason": "it hangs"}, {"reason": of_another}, {"ack": 1}, {"before": [joined]}):
            self.setUp()
            self.refuse_a_join(**change)
            self.expect("closed", "late.0", self.summary([self.damage()]))

    def test_a_message_runs_though_its_channel_was_refused(self):
        self.refuse_a_join()
        self.rewrite(self.history("note")[0], id="late.0.1", by="late", to="")
        self.expect("invented", "its channel was refused", self.summary([self.damage()]))

    def test_effects_and_secrets_in_the_logs(self):
        honest = "".join(f"audit-effect {cause} {key}\n" for cause, key in self.summary().effect_keys.items())
        cases = [("effect", honest + "audit-effect uncommitted 1\n"), ("effect", honest.partition("\n")[2])]
        for kind, log in [(None, honest + honest), ("access", honest + "hunter2"), *cases]:
            summary = self.summary()
            verdict.judge_logs(summary, log, {"a key": "hunter2"}, 0)
            self.assertEqual(list(summary.findings.violations), [kind] if kind else [])

    def test_a_connection_may_break_only_at_a_harmed_node(self):
        for victims, end, count in ((["n1"], 9, 0), (["n2"], 9, 1), ([], 9, 1), (["n1"], 3, 1)):
            summary = verdict.Summary()
            summary.breaks = [Break(4, 5, "player", False, "n1", "reset")]
            verdict.judge_breaks(summary, [{"start": 0, "end": end, "victims": victims}])
            self.assertEqual(summary.findings.violations["connection_broke"], count)

    def test_or_at_the_door_that_a_harmed_node_was_taking(self):
        move = {"url": "wss://a", "from": "n1", "died": 4.5}
        for change, end, count in (({}, 9, 0), ({"url": "wss://b"}, 9, 1), ({"from": "n3"}, 9, 1), ({"died": 3.5}, 9, 1), ({}, 3, 1)):
            summary = verdict.Summary()
            summary.breaks = [Break(4, 5, "player", False, "n1", "reset", door="wss://a")]
            verdict.judge_breaks(summary, [{"start": 0, "end": end, "victims": ["n2"], "doors": [{**move, **change}]}])
            self.assertEqual(summary.findings.violations["connection_broke"], count)

    def test_a_restored_ledger(self):
        histories = Record(LINES, Findings()).histories
        key, end = next(iter(histories)), self.events[-1][0]
        half = histories[key][len(histories[key]) // 2]

        def standing(entries):
            last, ticks = entries[max(entries)], sum(entry.kind == "tick" for entry in entries.values())
            return {"entries": last.n, "ticks": ticks, "generation": 1 << 50, "restored_after": [last.n, last.chain]}

        honest = {name: standing(entries) for name, entries in histories.items()}
        self.assertFalse(restored.judge_lines(LINES, end, honest).violations)
        for text, began, change in [
            ("knew of before the backup", end, {"restored_after": [half.n, half.chain]}),
            ("the turn that caused it", 0, {"restored_after": [half.n, half.chain]}),
            ("never had", end, {"restored_after": [honest[key]["entries"], 7]}),
            ("not above the old", end, {"generation": 1}),
            ("besides its ticks", end, {"entries": honest[key]["entries"] + 1}),
        ]:
            summary = verdict.Summary()
            summary.findings = restored.judge_lines(LINES, began, {**honest, key: {**honest[key], **change}})
            self.expect("backup", text, summary)

    def test_a_wait_beyond_its_bound(self):
        for end, spared, count in ((5.9, [], 0), (6.1, [], 1), (6.1, ["n1"], 0), (6.1, ["n3"], 1)):
            summary = verdict.Summary()
            summary.client_waits = [Wait(0, end, "a note", ("n1", "n2"))]
            verdict.judge_bounds(summary, {"bounds": [{"start": 1, "end": 99, "seconds": 5, "except": spared}]})
            self.assertEqual(summary.findings.violations["late"], count)


class StalledLoad(unittest.TestCase):
    def complaints(self, stalled_s, answered_s, bound_s=None):
        """An episode ends while a client waits, and the next promises 2 s."""
        began, stage = time.time(), Stage.__new__(Stage)
        stage.load = SimpleNamespace(is_steady=lambda: time.time() >= began + stalled_s)
        stage.episode = {"bounds": [{"seconds": bound_s}], "steps": []}
        now = [began]
        with mock.patch("time.time", lambda: now[-1]), mock.patch("time.sleep", lambda seconds: now.append(now[-1] + seconds)):
            stage.await_the_load()
        summary = verdict.Summary()
        summary.client_waits.append(Wait(began - 5, began + answered_s, "a login", ("n1",)))
        verdict.judge_bounds(summary, {"bounds": [{"start": now[-1], "end": now[-1] + 60, "seconds": 2, "except": []}]})
        return summary.findings.violations["late"]

    def test_only_the_loads_own_stall_is_spared_and_only_where_nothing_was_promised(self):
        self.assertEqual(self.complaints(stalled_s=3, answered_s=4), 0)
        self.assertEqual(self.complaints(stalled_s=0, answered_s=2.1), 1)
        self.assertEqual(self.complaints(stalled_s=3, answered_s=5.5), 1)
        self.assertEqual(self.complaints(stalled_s=3, answered_s=4, bound_s=5), 1)
        self.assertEqual(self.complaints(stalled_s=99, answered_s=13), 1)
