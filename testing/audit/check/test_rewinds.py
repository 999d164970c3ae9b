"""The checks of real-time actors can fail: a real record passes, and each error that is planted in it is named.

The record is of four ledgers as `drive --matches --plain --steady` loads them. The node of one match was cut off, and then killed.
"""

import copy
import json

from . import verdict
from .findings import Findings
from .matches import MatchRecord
from .test_planted import Planting, lines_of

MATCH, VICTIM = "d-0m", "n3"


class Rewinds(Planting):
    lines = lines_of("matches")

    def around_a_rewind(self, role):
        """What one channel got before its `rewound` and that frame's skip, that frame, and what it got afterwards."""
        rewound = self.got("rewound", role)[0]
        got = [it for it in self.events if it[1:3] == rewound[1:3] and it[3].get("channel") == rewound[3]["channel"]]
        place = got.index(rewound)
        return got[: place - 1], rewound, got[place + 1 :]

    def hide_the_rewind(self, role):
        """Makes a channel's numbers look as if nothing had happened."""
        before, rewound, after = self.around_a_rewind(role)
        last = max(event[3].get("seq", 0) for event in before)
        for event in (event for event in after if "seq" in event[3]):
            event[3]["seq"] += last - rewound[3]["seq"]
        self.events = [event for event in self.events if event is not rewound and (event[1], event[3].get("type")) != (rewound[1], "skip")]
        return after

    def collected(self):
        pages = [event[3]["body"] for event in self.got("answer", "scribe")]
        return [entry for page in pages for entry in page if entry["actor"] == MATCH]

    def taken_back(self):
        """The witness's pushes that are not in the history."""
        links = {entry["chain"] for entry in self.collected()}
        return [it for it in self.around_a_rewind("witness")[0] if it[3]["type"] == "push" and it[3]["body"]["chain"] not in links]

    def tellings(self, is_meant):
        bodies = [event[3]["body"] for event in self.got("push") + self.got("answer")]
        entries = [entry for body in bodies if body for entry in (body if isinstance(body, list) else [body])]
        return [entry for entry in entries if "chain" in entry and is_meant(entry)]

    def test_the_honest_record_passes_and_has_what_the_others_need(self):
        findings = self.summary().findings
        self.assertEqual(findings.violations, {})
        for what in ("rewinds", "plain_channels_rewound", "deliveries_taken_back", "answers_before_their_ack"):
            self.assertTrue(findings.checked[what], what)

    def test_a_rewind_needs_harm_to_the_node_of_its_match(self):
        end = self.events[-1][0]
        harm = {"start": 0, "end": end, "victims": [VICTIM]}
        cases = [({}, False), ({"victims": []}, True), ({"victims": ["n9"]}, True), ({"end": 1}, True), ({"is_clean": True}, True)]
        for change, is_counted in cases:
            summary = self.summary()
            verdict.judge_rewinds(summary, [{**harm, **change}])
            self.assertEqual(summary.findings.violations["rewound"], len(summary.rewinds) * is_counted, change)

    def test_a_rewind_before_the_first_turn_needs_harm_to_the_node_where_its_match_began(self):
        def complaints(birth, victims):
            turn = {"actor": "new-m", "n": 1, "node": "n2", "generation": 8, "at": 4e6, "kind": "open", "id": "ann.0.1"}
            turn.update(by="ann", to="", value=0, chain=1, birth=birth)
            events = [
                [1, "ann", "client", {"plain": False, "timed": True}],
                [1, "ann", "join", {"channel": 0, "actor": "match/new-m", "subscribe": True}],
                [3, "ann", "got", {"type": "joined", "channel": 0, "binding": 1}],
                [3, "ann", "got", {"type": "skip", "channel": 0, "seq": (1 << 32) - 1}],
                [3, "ann", "got", {"type": "rewound", "channel": 0, "seq": 1 << 32, "ack": 0, "ran": 0}],
                [4, "ann", "got", {"type": "push", "channel": 0, "seq": (1 << 32) + 1, "ack": 0, "name": "entry", "body": turn}],
                [5, "", "end", {}],
            ]
            summary = verdict.Summary()
            summary.rewinds = MatchRecord(map(json.dumps, events), Findings()).rewinds
            verdict.judge_rewinds(summary, [{"start": 0, "end": 5, "victims": victims}])
            return summary.findings.violations["rewound"]

        birth = {"node": "n1", "generation": 7, "at": 1e6}
        self.assertEqual(complaints(birth, ["n1"]), 0)
        self.assertEqual(complaints(birth, ["n2", "n3"]), 1)
        self.assertEqual(complaints(None, ["n1", "n2"]), 1)
        self.assertEqual(complaints({**birth, "node": "n2", "generation": 8}, ["n1", "n2"]), 1)
        self.assertEqual(complaints({**birth, "at": 3.5e6}, ["n1"]), 1)

    def test_later_turns_come_with_no_rewind(self):
        self.hide_the_rewind("witness")
        self.expect("taken_back", "it came with no rewind after")

    def test_a_client_never_learns_that_its_last_push_was_taken_back(self):
        after = self.hide_the_rewind("witness")
        self.events = [event for event in self.events if event not in after]
        self.expect("taken_back", "no rewind came")

    def test_a_channel_that_lost_nothing_is_not_told(self):
        self.hide_the_rewind("scribe")
        self.expect("rewound", "it heard of 0 rewinds")

    def test_a_skip_with_no_rewind(self):
        _, rewound, _ = self.around_a_rewind("scribe")
        rewound[3].update(type="skip")
        self.expect("lost", "no rewind came")

    def test_a_frozen_node_is_heard_after_the_rewind(self):
        stale, after = self.taken_back()[-1], self.around_a_rewind("witness")[2]
        [event for event in after if event[3]["type"] == "push"][3][3]["body"] = stale[3]["body"]
        self.expect("generation_fell", "it came after generation")
        self.expect("taken_back", "no rewind")

    def test_an_ack_overtakes_the_rewind(self):
        rewound = self.got("rewound", "player")[0]
        ack = {"type": "ack", "channel": rewound[3]["channel"], "ack": rewound[3]["ran"] + 1}
        self.events.insert(self.events.index(rewound), [*rewound[:3], ack])
        self.expect("taken_back", "was acknowledged")

    def test_a_saved_answer_is_taken_back(self):
        before, _, _ = self.around_a_rewind("player")
        next(event for event in before if event[3]["type"] == "answer")[3]["body"]["chain"] += 1
        self.expect("taken_back", "was saved")

    def test_an_answer_that_was_taken_back_does_not_come_again(self):
        before, rewound, _ = self.around_a_rewind("player")
        rewound[3]["ran"] = max(event[3].get("to", 0) for event in before) - 1
        self.expect("unanswered", rewound[1])

    def test_a_second_answer_to_an_ask_that_was_saved(self):
        before, _, after = self.around_a_rewind("player")
        first, second = (next(event[3] for event in part if event[3]["type"] == "answer") for part in (before, after))
        second.update(to=first["to"], body=first["body"])
        self.expect("duplicated", "a second reply")

    def test_seconds_are_taken_back(self):
        for index, event in enumerate(self.taken_back()):
            event[3]["body"]["at"] += index * 250_000
        self.expect("taken_back", "s of turns that were taken back")

    def test_a_plain_client_is_sent_a_rewind(self):
        closed = self.got("closed", "plain")[0]
        closed[3].update(type="rewound", seq=1 << 32, ran=closed[3]["ack"])
        self.expect("protocol", "it is plain")

    def test_a_message_counts_twice_or_never(self):
        notes = [entry for entry in self.collected() if entry["kind"] == "note"]
        first, second = [entry for entry in notes if entry["by"] == notes[0]["by"]][:2]
        first = copy.copy(first)
        for entry in self.tellings(lambda entry, id=second["id"]: entry["id"] == id):
            entry.update(id=first["id"], to=first["to"])
        self.expect("duplicated", "it ran before")
        self.expect("lost", "is not in the history")

    def test_loot_and_effects_of_a_turn_that_was_taken_back(self):
        for kind in ("letter", "result"):
            self.setUp()
            loot = self.tellings(lambda entry: entry["kind"] == kind and entry["value"])[0]["id"]
            for entry in self.tellings(lambda entry: (entry["kind"], entry["id"]) == (kind, loot)):
                entry["value"] += 1
            self.expect("taken_back", "it comes of another run")
