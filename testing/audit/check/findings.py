"""What the checker found, and what it looked at."""

import collections

EXAMPLES = 5
# Each kind of violation, and the promises of docs/guarantees.md that it breaks.
PROMISES = {
    "lost": "1, 7",
    "duplicated": "1",
    "invented": "1, 7, 12",
    "unanswered": "1, 4",
    "misrouted": "1, 13",
    "reordered": "2",
    "closed": "2, 8",
    "protocol": "2",
    "two_histories": "3, 7",
    "two_owners": "3",
    "generation_fell": "3",
    "wrong_state": "4, 12",
    "connection_broke": "5",
    "move": "4, 6",
    "failed_over": "6",
    "late": "6, 8",
    "unsettled": "4, 8",
    "crashed": "8, 12",
    "restarted_empty": "9",
    "drain": "10",
    "timer": "11",
    "effect": "11",
    "bad_input": "12",
    "access": "13",
    "backup": "14",
    "sick": "19",
    "rewound": "20",
    "taken_back": "20",
    "store": "the object store",
    "release": "releases",
}


class Findings:
    def __init__(self):
        self.violations = collections.Counter()
        self.examples = collections.defaultdict(list)
        self.checked = collections.Counter()

    def add(self, kind, time, text):
        assert kind in PROMISES, kind
        self.violations[kind] += 1
        if len(self.examples[kind]) < EXAMPLES:
            self.examples[kind].append((time, text))

    def merge(self, other):
        self.violations.update(other.violations)
        self.checked.update(other.checked)
        for kind, examples in other.examples.items():
            self.examples[kind] = sorted(self.examples[kind] + examples)[: 2 * EXAMPLES]
