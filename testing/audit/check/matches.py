"""Judges what real-time actors showed their clients, against the histories that they kept.

Those histories come from the answers to `collect`, and are then judged like any ledger's.
"""

import collections
from dataclasses import dataclass, field

from .record import Record, Wait, entry_of, is_match

# `to` is the ask that it answered, if any.
Shown = collections.namedtuple("Shown", "time n chain generation at to")
# A match went back between `start` and `end`, on one of `nodes`.
Rewind = collections.namedtuple("Rewind", "start end what nodes")
# An acknowledgement waits for the next save, so only longer waits are kept.
NOTABLE_ACK_S = 0.5
# The time between saves, a lease, and half a second for a commit.
MOST_TAKEN_BACK_S = 0.25 + 1.2 + 0.5
# A longer gap between two turns may be a frozen node, which finishes its pass on waking.
LONGEST_GAP_S = 0.3


@dataclass
class Spell:
    """What a channel was shown between two rewinds."""

    began: float
    shown: list = field(default_factory=list)
    has_skip: bool = False
    ended: float = None
    # The last of the client's messages that the rewind at its end left standing.
    ran: int = None


class MatchRecord(Record):
    def __init__(self, lines, findings, damages=()):
        self.spells, self.pages = {}, collections.defaultdict(dict)
        # For each match and generation, its node and when a client first heard of it.
        self.owners = collections.defaultdict(dict)
        self.rewinds, self.joined_at = [], {}
        super().__init__(lines, findings, damages)
        channels = [channel for channel in self.channels.values() if is_match(channel.key)]
        for channel in channels:
            self.keep_pages(channel)
        for channel in channels:
            self.judge_spells(channel)
        self.compare_rewinds(channels)

    def on_join(self, name, frame):
        super().on_join(name, frame)
        self.spells[self.channels[name, frame["channel"]].name] = [Spell(self.now)]

    def on_channel_frame(self, channel, kind, frame):
        if not is_match(channel.key):
            return super().on_channel_frame(channel, kind, frame)
        if kind == "joined":
            self.joined_at.setdefault(channel.name, self.now)
        if kind == "skip":
            self.skip(channel, frame)
        elif kind == "rewound":
            self.rewind(channel, frame)
        elif kind == "closed" and channel.client.plain and frame["code"] == "expired":
            self.acknowledge(channel, frame["ack"])
            self.end_spell(channel, channel.ack)
            channel.closed = True
        else:
            super().on_channel_frame(channel, kind, frame)

    def skip(self, channel, frame):
        if frame["seq"] <= channel.received:
            self.flag("duplicated", channel, f"a skip to {frame['seq']} after {channel.received}")
        channel.received, self.spells[channel.name][-1].has_skip = frame["seq"], True

    def rewind(self, channel, frame):
        ran = frame["ran"]
        self.count_delivery(channel, frame)
        if channel.client.plain:
            self.flag("protocol", channel, f"it is plain, and was sent {frame}")
        if ran < channel.ack:
            self.flag("taken_back", channel, f"a rewind to {ran}, after {channel.ack} was acknowledged")
        if ran > len(channel.sent):
            self.flag("invented", channel, f"a rewind to {ran} of {len(channel.sent)} sent")
        self.acknowledge(channel, frame["ack"])
        channel.replied.difference_update(range(ran + 1, len(channel.sent) + 1))
        channel.last_entry, channel.last_broadcast, channel.may_lack_broadcasts = 0, 0, True
        self.end_spell(channel, ran)

    def end_spell(self, channel, ran):
        spells = self.spells[channel.name]
        spells[-1].ended, spells[-1].ran = self.now, ran
        spells.append(Spell(self.now))
        self.findings.checked["plain_channels_rewound" if channel.client.plain else "rewinds"] += 1

    def acknowledge(self, channel, ack):
        """An answer alone settles nothing here, so asks too are timed until their acknowledgement."""
        if not is_match(channel.key) or ack > len(channel.sent):
            return super().acknowledge(channel, ack)
        for seq in range(channel.ack + 1, ack + 1):
            sent = channel.sent[seq - 1]
            self.findings.checked["acknowledged"] += 1
            self.findings.checked["answers_before_their_ack"] += seq in channel.replied
            if channel.client.timed and self.now - sent.time > NOTABLE_ACK_S:
                self.waits.append(Wait(sent.time, self.now, f"the ack of {channel.name}.{seq} to {channel.key}", sent.nodes))
        channel.ack = max(channel.ack, ack)

    def reply(self, channel, kind, frame):
        super().reply(channel, kind, frame)
        if kind != "failed" and isinstance(frame["body"], list):
            self.pages[channel.name][frame["to"]] = [entry_of(body) for body in frame["body"]]

    def learn(self, channel, body, to=None):
        """A match can lose its first node before it has shown a turn there, so its first turn says where it began."""
        if birth := body.get("birth"):
            node, _ = self.owners[channel.key].setdefault(birth["generation"], (birth["node"], birth["at"] / 1e6))
            if node != birth["node"]:
                self.flag("two_owners", channel, f"{node} had the same generation as {birth}")
        return super().learn(channel, body, to)

    def keep(self, channel, entry, to):
        if not is_match(channel.key):
            return super().keep(channel, entry, to)
        self.spells[channel.name][-1].shown.append(Shown(self.now, entry.n, entry.chain, entry.generation, entry.at / 1e6, to))
        node, _ = self.owners[channel.key].setdefault(entry.generation, (entry.node, self.now))
        if node != entry.node:
            self.flag("two_owners", channel, f"{node} had the same generation as {entry}")

    def keep_pages(self, channel):
        """Only the last answer to an ask that was acknowledged counts."""
        for to, page in self.pages[channel.name].items():
            for entry in page if to <= channel.ack and to in channel.replied else ():
                super().keep(channel, entry, to)
                self.owners[channel.key].setdefault(entry.generation, (entry.node, entry.at / 1e6))

    def judge_spells(self, channel):
        spells, generation = self.spells[channel.name], 0
        for spell in spells:
            for shown in spell.shown:
                if shown.generation < generation:
                    self.flag_shown("generation_fell", channel, shown, f"it came after generation {generation}")
                generation = shown.generation
            self.judge_shown(channel, spell)
        if spells[-1].has_skip and not channel.client.broke:
            self.findings.add("lost", self.end, f"{channel.name} to {channel.key}: deliveries were skipped, and no rewind came")
        for index in range(len(spells) - 1):
            self.note_rewind(channel, spells[: index + 1], spells[index + 1 :])

    def flag_shown(self, kind, channel, shown, text):
        self.findings.add(kind, shown.time, f"{channel.name} to {channel.key}: {shown}: {text}")

    def judge_shown(self, channel, spell):
        """A turn that is not in the history was taken back. Its client must learn of that before it hears of any later turn."""
        history, taken_back, span = self.histories.get(channel.key, {}), None, 0
        standing = channel.ack if spell.ran is None else spell.ran
        for shown in spell.shown:
            if shown.n in history and history[shown.n].chain == shown.chain:
                if taken_back:
                    return self.flag_shown("taken_back", channel, shown, f"it came with no rewind after {taken_back}")
                continue
            span += min(shown.at - taken_back.at, LONGEST_GAP_S) if taken_back else 0
            taken_back = shown
            self.findings.checked["deliveries_taken_back"] += 1
            if shown.to and shown.to <= standing:
                return self.flag_shown("taken_back", channel, shown, f"it is not in the history, though {standing} was saved")
        if span > MOST_TAKEN_BACK_S:
            self.flag_shown("taken_back", channel, taken_back, f"it is the last of {span:.2f} s of turns that were taken back")
        if taken_back and spell.ended is None and not channel.client.broke:
            self.flag_shown("taken_back", channel, taken_back, "it is not in the history, and no rewind came")

    def compare_rewinds(self, channels):
        """The resuming channels that were open to a match all along must have heard of equally many rewinds."""
        heard = collections.defaultdict(list)
        for channel in channels:
            if not channel.client.plain and not channel.closed:
                heard[channel.key].append((channel, self.spells[channel.name]))
        for others in heard.values():
            fullest = max((spells for _, spells in others), key=len)
            for channel, spells in others:
                if len(spells) < len(fullest) and self.joined_at.get(channel.name, self.end) < fullest[0].ended - MOST_TAKEN_BACK_S:
                    self.flag("rewound", channel, f"it heard of {len(spells) - 1} rewinds, and another of {len(fullest) - 1}")

    def note_rewind(self, channel, before, after):
        """Finds the nodes that can have lost the turns."""
        last = next((spell.shown[-1] for spell in reversed(before) if spell.shown), None)
        first = next((spell.shown[0] for spell in after if spell.shown), None)
        # By the turn's own time, since a client may read it seconds late.
        start, end = last.at if last else before[0].began, before[-1].ended
        least, most = last.generation if last else 0, first.generation if first else float("inf")
        nodes = {node for it, (node, since) in self.owners[channel.key].items() if least <= it < most and since <= end}
        self.rewinds.append(Rewind(start, end, f"{channel.key}, as {channel.name} heard,", nodes))
