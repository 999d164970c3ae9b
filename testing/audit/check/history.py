"""Judges each ledger's history against what was sent to it, by clients and by other ledgers."""

import collections
import re
import zlib

from .record import LEAVE_NO_ENTRY, NOTABLE_S, STORE, Wait, is_match

# The entries that each deed must lead to: their kind, and whether they belong at the note's `to` or at its own ledger.
CONSEQUENCES = {
    "send": [("letter", True)],
    "query": [("question", True), ("reply", False)],
    "spark": [("ash", True)],
    "work": [("result", False)],
    "arm": [("alarm", False)],
    "count": [("number", False)],
    "snooze": [("number", False)],
}
FROM_CLIENTS = {"open", "close", "note", *CONSEQUENCES}
# A ledger's state and each of its broadcasts have a turn's link in the field `chain`, and the store keeps both as MessagePack.
STORED_LINK = re.compile(b"\xa5chain\xce(.{4})", re.DOTALL)


def seconds(entry):
    return entry.at / 1e6


def link(chain, entry):
    return zlib.crc32(" ".join(map(str, entry[:-1])).encode(), chain)


class Histories:
    def __init__(self, record):
        self.record, self.findings = record, record.findings
        self.ledgers = {key: [entries[n] for n in sorted(entries)] for key, entries in record.histories.items()}
        # What ledgers waited for from each other and from their timers, by the nodes' own clocks.
        self.waits = []
        self.effect_keys = {}
        # For each sleeper, the numbers that it gave out, with the notes that they answer.
        self.numbers = collections.defaultdict(list)

    def flag(self, kind, key, entry, text):
        self.findings.add(kind, seconds(entry), f"the ledger {key}: {text}: {entry}")

    def check(self):
        for key, entries in self.ledgers.items():
            self.findings.checked["turns"] += len(entries)
            self.check_owners(key, entries)
            self.check_state(key, entries)
            self.check_ticks(key, entries)
        self.check_messages()
        self.check_consequences()
        self.check_sleepers()
        self.check_jars()

    def check_owners(self, key, entries):
        for before, entry in zip(entries, entries[1:]):
            if entry.generation < before.generation:
                self.flag("generation_fell", key, entry, f"after generation {before.generation}")
            elif entry.generation == before.generation and entry.node != before.node:
                self.flag("two_owners", key, entry, f"{before.node} had the same generation")
            if entry.at < before.at:
                self.flag("timer", key, entry, f"time went back from {before.at}")
            self.findings.checked["changes_of_owner"] += entry.node != before.node

    def check_state(self, key, entries):
        """Runs the ledger again here. A turn that nobody was told of, or a damaged state, breaks the chain or the sum."""
        cells = [index * 2654435761 & 0xFFFFFFFF for index in range(self.record.openings[key]["cells"])]
        n = chain = 0
        for entry in entries:
            if entry.n != n + 1:
                self.flag("lost", key, entry, f"nobody was told of turn {n + 1}")
            elif entry.chain != link(chain, entry):
                self.flag("wrong_state", key, entry, "it doesn't follow from the turn before")
            if entry.kind == "close" and entry.value != sum(cells):
                self.flag("wrong_state", key, entry, f"the cells should add up to {sum(cells)}")
            n, chain = entry.n, entry.chain
            cells[n * 7919 % len(cells)] ^= chain

    def check_ticks(self, key, entries):
        period, lateness, closed = self.record.openings[key]["every_ms"] * 1000, [], False
        for entry in entries:
            due = entries[0].at + (len(lateness) + 1) * period
            if entry.kind == "tick":
                lateness.append(entry.at - due)
                self.check_timer(key, entry, due)
                if closed or not period:
                    self.flag("timer", key, entry, "a tick of a timer that isn't set")
            elif entry.kind == "close":
                closed = True
                # A tick that was skipped leaves every later one a period behind, and not only those of a busy moment.
                if period and min(lateness[-8:], default=0) >= period:
                    self.flag("timer", key, entry, f"only {len(lateness)} ticks")
                elif period and entry.at - due > 8 * period:
                    self.flag("timer", key, entry, "the ticks had stopped")

    def check_timer(self, key, entry, due):
        self.findings.checked["timers"] += 1
        if entry.at < due:
            self.flag("timer", key, entry, f"it was not due until {due}")
        self.waited(due / 1e6, key, entry)

    def waited(self, start, key, entry, by_way_of=(None,)):
        if seconds(entry) - start > NOTABLE_S:
            self.waits.append(Wait(start, seconds(entry), f"{entry.kind} {entry.id} at {key}", by_way_of))

    def check_messages(self):
        channels = {channel.name: channel for channel in self.record.channels.values()}
        ran = collections.defaultdict(list)
        for key, entries in self.ledgers.items():
            for entry in (entry for entry in entries if entry.kind in FROM_CLIENTS):
                name, _, seq = entry.id.rpartition(".")
                channel = channels.get(name)
                sent = channel and channel.sent[int(seq) - 1 : int(seq)]
                if not sent or (sent[0].deed, sent[0].to) != (entry.kind, entry.to):
                    self.flag("invented", key, entry, "nobody sent this")
                elif channel.refused_for:
                    self.flag("invented", key, entry, "its channel was refused")
                elif channel.key != key or entry.by != channel.client.name:
                    self.flag("misrouted", key, entry, f"{channel.client.name} sent this to {channel.key}")
                else:
                    ran[name].append((int(seq), entry))
        for name, channel in channels.items():
            self.check_channel(channel, ran[name])
            if channel.refused_for and not self.is_stored_in(channel, channel.refused_for):
                self.findings.add("closed", channel.asked_at, f"{name} to {channel.key} was refused for an object that held nothing of it")

    def is_stored_in(self, channel, held):
        """Whether these bytes have a state or a turn of the channel's ledger. Its address proves little: its correspondents keep that too."""
        if channel.key not in self.ledgers:
            # Nobody writes to an actor that was never opened.
            return channel.actor.encode() in held
        links = {int.from_bytes(link, "big") for link in STORED_LINK.findall(held)}
        return any(entry.chain in links for entry in self.ledgers[channel.key])

    def check_channel(self, channel, ran):
        seen, highest = set(), 0
        for seq, entry in ran:
            if seq in seen:
                self.flag("duplicated", channel.key, entry, "it ran before")
            elif seq < highest:
                self.flag("reordered", channel.key, entry, f"it ran after number {highest}")
            seen.add(seq)
            highest = max(highest, seq)
        excused = channel.client.broke or channel.closed and not channel.leaving
        for seq, sent in enumerate(channel.sent, 1):
            what = f"{channel.name}.{seq} to {channel.key}"
            if seq <= max(channel.ack, highest) and seq not in seen and sent.deed not in LEAVE_NO_ENTRY:
                self.findings.add("lost", sent.time, f"{what} is not in the history")
            needs_reply = sent.ask or sent.deed == "panic"
            if not excused and (seq > channel.ack or needs_reply and seq not in channel.replied):
                self.findings.add("unanswered", sent.time, f"{what}, by way of {sent.nodes}")
                break
        last = self.ledgers[channel.key][-1].n if channel.key in self.ledgers else 0
        if channel.subscribed and not (excused or channel.may_lack_broadcasts) and channel.last_broadcast < last:
            text = f"{channel.name} heard broadcasts of {channel.key} up to {channel.last_broadcast} of {last}"
            self.findings.add("lost", self.record.end, text)

    def check_consequences(self):
        owed = {}
        for key, entries in self.ledgers.items():
            for entry in entries:
                for kind, elsewhere in CONSEQUENCES.get(entry.kind, ()):
                    owed[kind, entry.id] = (entry.to if elsewhere else key, key, entry)
        paid = set()
        for key, entries in self.ledgers.items():
            latest = {}
            for entry in entries:
                if entry.kind in FROM_CLIENTS or entry.kind == "tick":
                    continue
                debt = (entry.kind, entry.id)
                if debt in paid:
                    self.flag("duplicated", key, entry, "it ran before")
                elif debt not in owed:
                    self.flag("invented", key, entry, "no turn in any history caused this")
                else:
                    paid.add(debt)
                    self.check_consequence(key, entry, *owed[debt], latest)
        for debt in owed.keys() - paid:
            self.flag("lost", *owed[debt][1:], f"no {debt[0]} came of this")

    def check_consequence(self, key, entry, addressee, sender, cause, latest):
        if key != addressee:
            self.flag("misrouted", key, entry, f"it was meant for {addressee}")
        if entry.kind == "alarm":
            return self.check_timer(key, entry, cause.at + cause.value * 1000)
        if entry.kind == "number":
            return self.check_number(key, entry, cause)
        if is_match(sender) and entry.kind != "reply" and entry.value != cause.chain:
            self.flag("taken_back", key, entry, f"it comes of another run of {sender}'s turn than {cause}")
        if entry.kind == "result":
            self.findings.checked["effects"] += 1
            self.effect_keys[f"{entry.id}#{entry.value}"] = entry.by
            return self.waited(seconds(cause) + 0.1, key, entry)
        self.findings.checked["letters"] += 1
        if entry.kind in ("letter", "question"):
            if cause.n < latest.get(sender, 0):
                self.flag("reordered", key, entry, f"it ran after a letter of {sender}'s turn {latest[sender]}")
            latest[sender] = cause.n
            self.waited(seconds(cause), key, entry)

    def check_number(self, key, entry, cause):
        due = cause.at
        if cause.kind == "snooze":
            # The letter may have waited for the sleeper, whose timer counts only from then.
            set_at = int(entry.to)
            self.waited(seconds(cause), key, entry._replace(at=set_at), (None, STORE))
            due = set_at + 3000 * cause.value
        if entry.by != cause.to:
            self.flag("misrouted", key, entry, f"{cause.to} should have answered")
        if entry.at < due:
            self.flag("timer", key, entry, f"the sleeper's timer was not due until {due}")
        self.waited(due / 1e6, key, entry, (None, STORE))
        self.numbers[entry.by].append((entry.value, key, entry, cause))

    def check_sleepers(self):
        """A sleeper that woke with an old state gives a number twice, and one that ran a letter twice skips one."""
        for numbers in self.numbers.values():
            last, latest = 0, {}
            for number, key, entry, cause in sorted(numbers):
                self.findings.checked["letters_to_sleepers"] += 1
                if number != last + 1:
                    self.flag("wrong_state", key, entry, f"the sleeper's number before was {last}")
                if cause.kind == "count":
                    if cause.n < latest.get(key, 0):
                        self.flag("reordered", key, entry, f"it was counted after the letter of turn {latest[key]}")
                    latest[key] = cause.n
                last = number

    def check_jars(self):
        for jars, count in self.record.rounds:
            if count is None:
                self.findings.add("unanswered", self.record.end, f"not all of {jars} idle actors answered")
            elif count != {"right": jars, "wrong": 0}:
                self.findings.add("wrong_state", self.record.end, f"of {jars} idle actors: {count}")
        self.findings.checked["idle_actors"] += self.record.rounds[-1][0]
