"""Reads one record, and judges what each client was told, frame by frame."""

import collections
import json
import re
import sys
from dataclasses import dataclass, field

Entry = collections.namedtuple("Entry", "n node generation at kind id by to value chain")
# Something waited from `start` to `end`. `nodes` are those that it depended on when it began, None where unknown.
Wait = collections.namedtuple("Wait", "start end what nodes")
Break = collections.namedtuple("Break", "start end client plain node why details door", defaults=["", None])
Sent = collections.namedtuple("Sent", "time ask deed to nodes")
# These `objects`, which are keys with what they held, were missing or damaged from `start` until they were `put_back`.
# At `end` no actor was stopped any more.
Damage = collections.namedtuple("Damage", "start put_back end objects")
# An actor goes on within this long of its object's return, as it does after a node's death.
GOES_ON_S = 5
# Shorter waits are only counted.
NOTABLE_S = 0.1
# Among the nodes of a wait that may have needed the object store.
STORE = "store"
LEAVE_NO_ENTRY = ("panic", "round", "collect")


def entry_of(body):
    return Entry._make(body[name] for name in Entry._fields)


def is_match(key):
    return key[-1] in "mw"


@dataclass
class Client:
    name: str
    plain: bool
    timed: bool
    heard: float
    born: float
    node: str = None
    door: str = None
    broke: bool = False


@dataclass
class Channel:
    client: Client
    name: str
    key: str
    subscribed: bool
    actor: str
    asked_at: float
    joined: bool = False
    # What the spoiled object had held for which its join was refused.
    refused_for: bytes = None
    leaving: bool = False
    closed: bool = False
    # Whether a rewind has come since its last broadcast.
    may_lack_broadcasts: bool = False
    owner: str = None
    ack: int = 0
    received: int = 0
    last_entry: int = 0
    last_broadcast: int = 0
    sent: list = field(default_factory=list)
    replied: set = field(default_factory=set)


class Record:
    def __init__(self, lines, findings, damages=()):
        self.findings, self.damages = findings, damages
        self.clients, self.channels = {}, {}
        self.histories = collections.defaultdict(dict)
        self.openings, self.rounds = {}, []
        self.waits, self.breaks, self.stalls = [], [], []
        self.delays_ms = collections.Counter()
        self.end = None
        for line in lines:
            self.now, name, event, data = json.loads(line)
            getattr(self, f"on_{event}")(name, data)
        if self.end is None:
            raise ValueError("the record is cut short")

    def flag(self, kind, channel, text):
        self.findings.add(kind, self.now, f"{channel.name} to {channel.key}: {text}")

    def on_client(self, name, data):
        self.clients[name] = Client(name, data["plain"], data["timed"], self.now, self.now)

    def on_connected(self, name, data):
        self.clients[name].node, self.clients[name].heard = data["node"], self.now
        self.clients[name].door = data["url"]
        self.findings.checked[f"connections_{data['cause']}"] += 1

    def on_broke(self, name, data):
        client = self.clients[name]
        client.broke = client.plain
        # A client that wasn't reading may not have heard where its socket went.
        node = client.node if client.timed else None
        self.breaks.append(Break(client.heard, self.now, name, client.plain, node, data["why"], data.get("details", ""), client.door))

    def on_dropped(self, name, data):
        self.findings.checked["connections_dropped_on_purpose"] += 1

    def on_stalled(self, name, data):
        self.stalls.append((self.now, data["seconds"]))

    def on_end(self, name, data):
        self.end = self.now

    def on_join(self, name, frame):
        number, key = frame["channel"], frame["actor"].partition("/")[2]
        self.channels[name, number] = Channel(self.clients[name], f"{name}.{number}", key, frame["subscribe"], frame["actor"], self.now)

    def on_leave(self, name, frame):
        self.channels[name, frame["channel"]].leaving = True

    def on_sent(self, name, frame):
        channel, body = self.channels[name, frame["channel"]], frame["body"]
        deed, start = sys.intern(body.get("deed", frame["name"])), self.now
        if deed == "open":
            self.openings[channel.key] = body
            start = channel.client.born
        elif deed == "round":
            self.rounds.append([body["jars"], None])
        nodes = (channel.client.node, channel.owner)
        channel.sent.append(Sent(start, frame["type"] == "ask", deed, body.get("to", ""), nodes))

    def on_got(self, name, frame):
        client, kind = self.clients[name], frame["type"]
        client.heard = self.now
        if kind == "moved":
            client.node = frame["node"]
            self.findings.checked["sockets_moved"] += 1
        elif kind in ("handover", "behind", "credit") and client.plain:
            self.findings.add("protocol", self.now, f"{name} is plain, and was sent {frame}")
        elif kind not in ("handover", "error", "behind", "credit", "resumed", "again", "joining", "alive", "gone", "flowing"):
            channel = self.channels.get((name, frame.get("channel")))
            if channel is None or channel.closed:
                return self.findings.add("protocol", self.now, f"{name} has no channel for {frame}")
            self.on_channel_frame(channel, kind, frame)

    def on_channel_frame(self, channel, kind, frame):
        if kind == "joined":
            channel.joined = True
            return
        self.acknowledge(channel, frame.get("ack", 0))
        if kind in ("skip", "rewound"):
            self.flag("protocol", channel, f"a ledger replaces nothing and takes nothing back: {frame}")
        elif kind == "closed":
            channel.closed = True
            channel.refused_for = self.spoiled_object(channel, frame)
            if channel.refused_for:
                self.findings.checked["joins_refused_for_damage"] += 1
                if frame["code"] == "expired":
                    self.findings.checked["joins_in_doubt_for_damage"] += 1
            # A leave that is sent again on a new connection may find the channel gone.
            elif not (channel.leaving and frame["code"] in ("left", "expired")):
                self.flag("closed", channel, frame)
        elif kind != "ack":
            self.deliver(channel, kind, frame)

    def spoiled_object(self, channel, frame):
        """Promise 18 stops an actor whose object can't be read. Its channels wait, and only a new one is refused.

        Returns what that object had held, if this close is such a refusal. Whose state that was is judged with the histories.
        """
        pattern = f"{re.escape(channel.actor)}: the object (\\S+) (is missing from the store|in the store is damaged)"
        ending = {"halted": "", "expired": "; an earlier copy of this join may be admitted"}.get(frame["code"])
        named = ending is not None and re.fullmatch(pattern + ending, frame.get("reason", ""))
        if channel.joined or channel.ack or not named:
            return None
        meanwhile = (it for it in self.damages if it.start <= self.now <= it.put_back + GOES_ON_S and channel.asked_at <= it.end)
        return next((held for it in meanwhile for key, held in it.objects.items() if key.endswith(f"/{named[1]}")), None)

    def acknowledge(self, channel, ack):
        if ack > len(channel.sent):
            return self.flag("invented", channel, f"ack {ack} of {len(channel.sent)} sent")
        for seq in range(channel.ack + 1, ack + 1):
            self.findings.checked["acknowledged"] += 1
            if not channel.sent[seq - 1].ask:
                self.time(channel, seq)
        channel.ack = max(channel.ack, ack)

    def time(self, channel, seq):
        sent = channel.sent[seq - 1]
        if channel.client.timed:
            self.delays_ms[round(1000 * (self.now - sent.time))] += 1
            if self.now - sent.time > NOTABLE_S:
                self.waits.append(Wait(sent.time, self.now, f"{channel.name}.{seq} to {channel.key}", sent.nodes))

    def count_delivery(self, channel, frame):
        self.findings.checked["deliveries"] += 1
        if not channel.joined:
            self.flag("protocol", channel, "a delivery before joined")
        if frame["seq"] != channel.received + 1:
            wrong = "duplicated" if frame["seq"] <= channel.received else "lost"
            self.flag(wrong, channel, f"delivery {frame['seq']} after {channel.received}")
        channel.received = frame["seq"]

    def deliver(self, channel, kind, frame):
        self.count_delivery(channel, frame)
        if kind != "push":
            self.reply(channel, kind, frame)
        elif frame["name"] == "counted":
            self.rounds[-1][1] = frame["body"]
        else:
            n = self.learn(channel, frame["body"])
            if not channel.subscribed:
                self.flag("misrouted", channel, "a broadcast, though it didn't subscribe")
            elif channel.last_broadcast and n != channel.last_broadcast + 1:
                wrong = "duplicated" if n <= channel.last_broadcast else "lost"
                self.flag(wrong, channel, f"broadcast {n} after {channel.last_broadcast}")
            channel.last_broadcast, channel.may_lack_broadcasts = n, False

    def reply(self, channel, kind, frame):
        to = frame["to"]
        if not 1 <= to <= len(channel.sent):
            return self.flag("invented", channel, f"a reply to {to}, which was never sent")
        if to in channel.replied:
            return self.flag("duplicated", channel, f"a second reply to {to}")
        channel.replied.add(to)
        sent = channel.sent[to - 1]
        if sent.ask:
            self.time(channel, to)
        if kind == "failed" or sent.deed == "panic":
            self.findings.checked["panics"] += 1
            if sent.deed != "panic" or frame.get("code") != "panicked":
                self.flag("bad_input", channel, f"a {sent.deed} was met with {frame}")
        elif not sent.ask:
            self.flag("invented", channel, f"an answer to the tell {to}")
        elif sent.deed not in LEAVE_NO_ENTRY:
            self.learn(channel, frame["body"], to)
            if frame["body"]["id"] != f"{channel.name}.{to}":
                self.flag("misrouted", channel, f"the answer to {to} is for {frame['body']['id']}")

    def learn(self, channel, body, to=None):
        entry = entry_of(body)
        if body["actor"] != channel.key:
            self.flag("misrouted", channel, f"an entry of {body['actor']}")
        if entry.n < channel.last_entry:
            self.flag("reordered", channel, f"turn {entry.n} was delivered after turn {channel.last_entry}")
        channel.last_entry, channel.owner = entry.n, sys.intern(entry.node)
        self.keep(channel, entry, to)
        return entry.n

    def keep(self, channel, entry, to):
        """Adds an entry to its ledger's history. Whoever is told of a turn must be told the same."""
        known = self.histories[channel.key].setdefault(entry.n, entry)
        if known != entry:
            self.flag("two_histories", channel, f"{entry}, and another client was told {known}")
