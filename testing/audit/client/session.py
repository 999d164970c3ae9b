"""The plain and the resuming client of docs/client-protocol.md and clients/README.md.

Neither drops a repeat or sorts anything. They record what they were given, and the checker judges that.
"""

import asyncio
import collections
import contextlib
import itertools
import json
import time

from .websocket import Socket

DELIVERIES = ("answer", "failed", "push", "rewound", "skip")
BUSY_S, PATIENCE_S, NEXT_DIAL_S, DIAL_S = 0.7, 1.5, 0.4, 3.0
# The rules of "Silence": the first pause between probes, the wait after `alive`, and the longest silence.
PROBE_S, ALIVE_S, SILENCE_S = 0.5, 3.0, 45.0
# A stock client waits on a dead door for as long as TCP does. This is longer than any delay that is promised.
PLAIN_PATIENCE_S = 8.0


def cost_of(frame: dict) -> int:
    """A body's JSON is no shorter than its MessagePack, unless it is mostly short fractions."""
    return 512 + len(frame["name"]) + len(json.dumps(frame["body"]))


class Channel:
    def __init__(self, number, actor, subscribe):
        self.number, self.actor, self.subscribe = number, actor, subscribe
        self.binding = None
        self.closed = self.leaving = self.is_repeat = False
        self.join_sent_at = None
        self.sent = self.ack = self.received = self.confirmed = 0
        # The last message that this connection has carried, was asked credit for, and has given credit for.
        self.transmitted = self.wanted = self.credited = 0
        # The cost of each message that takes room in its window.
        self.in_window: dict[int, int] = {}
        self.unacknowledged = collections.deque()
        self.unanswered = set()

    def waiting(self):
        return not self.closed and (self.binding is None or bool(self.unacknowledged or self.unanswered))

    def join_frame(self):
        return {"type": "join", "channel": self.number, "actor": self.actor, "subscribe": self.subscribe}

    def next_join(self):
        self.is_repeat = self.join_sent_at is not None
        return self.dated_join()

    def dated_join(self):
        if self.is_repeat:
            return {**self.join_frame(), "repeat": max(0, int(1000 * (time.time() - self.join_sent_at)))}
        self.join_sent_at = time.time()
        return self.join_frame()


class Client:
    """What both kinds share: finding a door, keeping the record, and noticing silence."""

    def __init__(self, world, name, timed=True):
        self.world, self.name = world, name
        self.token = world.token(name)
        self.socket = self.node = None
        self.channels = {}
        self.over = False
        self.heard, self.pinged = time.time(), None
        self.hold_back = self.behind_until = self.window = 0
        self.on_push = self.on_answer = lambda frame: None
        self.note("client", {"plain": isinstance(self, PlainClient), "timed": timed})
        world.clients.add(self)

    def note(self, event, data):
        self.world.record.write(self.name, event, data)

    def join(self, actor, subscribe):
        channel = Channel(len(self.channels), actor, subscribe)
        self.channels[channel.number] = channel
        self.note("join", channel.join_frame())
        if self.socket:
            self.socket.send(channel.next_join())
        return channel

    def send(self, channel, name, body, ask=True):
        channel.sent += 1
        frame = {"type": "ask" if ask else "tell", "channel": channel.number, "seq": channel.sent, "name": name}
        frame["body"] = {"id": f"{self.name}.{channel.number}.{channel.sent}", **body}
        self.note("sent", frame)
        channel.unacknowledged.append(frame)
        if ask:
            channel.unanswered.add(channel.sent)
        self.transmit(channel, frame)

    def waiting(self):
        return not self.over and any(channel.waiting() for channel in self.channels.values())

    def finish(self):
        self.over = True
        self.world.clients.discard(self)
        if self.socket:
            self.socket.abort()
        self.socket = None

    async def first_to_open(self, urls):
        """Dials the next of `urls` every 0.4 s while none has answered."""
        dials = set()
        try:
            while True:
                dials.add(asyncio.create_task(asyncio.wait_for(Socket.dial(next(urls), self.world.tls), DIAL_S)))
                done, dials = await asyncio.wait(dials, timeout=NEXT_DIAL_S, return_when=asyncio.FIRST_COMPLETED)
                if winner := next((dial for dial in done if not dial.exception()), None):
                    dials |= done - {winner}
                    return winner.result()
                if done:
                    await asyncio.sleep(self.world.random.uniform(0.02, 0.1))
        finally:
            for rival in dials:
                rival.add_done_callback(discard)
                rival.cancel()

    async def log_in(self, urls):
        """A new connection, its welcome, and a queue of what it says next. A dial that runs out of time gives the next twice as much."""
        patience_s = DIAL_S
        while not self.over:
            socket, heard = await self.first_to_open(urls), asyncio.Queue()
            socket.on_frame = lambda frame, text: heard.put_nowait((frame, text))
            socket.on_close = lambda why: heard.put_nowait(({"type": "lost"}, why))
            socket.send(self.hello())
            try:
                async with asyncio.timeout(patience_s):
                    first, _ = await heard.get()
                if first["type"] == "welcome":
                    return socket, first, heard
            except asyncio.TimeoutError:
                patience_s = min(2 * patience_s, 30)
            except asyncio.CancelledError:
                socket.abort()
                raise
            socket.abort()
            await asyncio.sleep(self.world.random.uniform(0.02, 0.1))

    async def connect(self, urls, cause):
        if login := await self.log_in(itertools.cycle(urls)):
            self.adopt(*login, cause)

    def adopt(self, socket, welcome, early, cause):
        if self.over:
            return socket.abort()
        if self.socket:
            self.socket.abort()
        self.socket, self.doors, self.node, self.window = socket, welcome["doors"], welcome["node"], welcome["window"]
        self.behind_until = 0
        self.heard, self.pinged = time.time(), None
        self.note("connected", {"url": socket.url, "node": welcome["node"], "cause": cause})
        socket.on_frame, socket.on_close = self.receive, self.broke
        self.continue_channels()
        while not early.empty():
            frame, text = early.get_nowait()
            socket.on_close(text) if frame["type"] == "lost" else socket.on_frame(frame, text)

    def receive(self, frame, text):
        self.heard, self.pinged = time.time(), None
        kind = frame["type"]
        if kind == "pong":
            return
        self.world.record.write_text(self.name, "got", text)
        if kind == "error":
            return self.broke(text)
        if kind == "moved":
            self.node = frame["node"]
        if kind == "behind":
            self.behind_until = self.heard + frame["seconds"]
        if kind == "handover":
            return self.hand_over(frame["doors"], frame.get("pass"))
        if channel := self.channels.get(frame.get("channel")):
            self.update(channel, frame)

    def update(self, channel, frame):
        kind = frame["type"]
        if kind == "rewound":
            channel.unanswered.update(it["seq"] for it in channel.unacknowledged if it["type"] == "ask" and it["seq"] > frame["ran"])
        channel.ack = max(channel.ack, frame.get("ack", 0))
        while channel.unacknowledged and channel.unacknowledged[0]["seq"] <= channel.ack:
            channel.in_window.pop(channel.unacknowledged.popleft()["seq"], None)
        if kind in DELIVERIES:
            channel.received = frame["seq"]
            channel.unanswered.discard(frame.get("to"))
            if kind == "push":
                self.on_push(frame)
            elif kind == "answer":
                self.on_answer(frame)
        elif kind == "credit":
            channel.credited = frame["upto"]
        elif kind == "again":
            self.socket.send(channel.dated_join())
        elif kind == "joining":
            channel.join_sent_at += frame["waited"] / 1000
        elif kind == "joined":
            channel.binding = frame["binding"]
        elif kind == "closed":
            channel.closed, channel.in_window = True, {}

    def is_silent(self, now, patience_s):
        if self.pinged is None:
            if now - self.heard > BUSY_S:
                self.pinged = now
                self.socket.send({"type": "ping"})
        return self.pinged is not None and now > max(self.pinged + patience_s, self.behind_until)

    def forgive(self):
        """Our own process was stalled, so the silence says nothing about the door."""
        self.heard, self.pinged = time.time(), None

    def hand_over(self, doors, handover_pass):
        pass


def discard(dial):
    if not dial.cancelled() and not dial.exception():
        dial.result().abort()


class PlainClient(Client):
    """Sends and listens, as a browser's WebSocket would. It is over when its connection breaks."""

    def hello(self):
        return {"type": "hello", "token": self.token}

    def continue_channels(self):
        for channel in self.channels.values():
            self.socket.send(channel.next_join())

    def transmit(self, channel, frame):
        self.socket.send({key: value for key, value in frame.items() if key != "seq"}, self.hold_back)

    def broke(self, why):
        self.note("broke", {"why": why})
        self.finish()

    def tick(self, now):
        if self.socket and self.world.stopping:
            self.socket.write(b"")
        if self.socket and self.socket.transport.is_reading() and self.is_silent(now, PLAIN_PATIENCE_S):
            self.broke("silent")


class ResumingClient(Client):
    """Follows the seven steps of "A resuming client", and the rules of "Silence"."""

    def __init__(self, world, name, timed=True):
        super().__init__(world, name, timed)
        self.session = f"{world.random.getrandbits(64):016x}"
        self.epoch = 0
        self.dialling = self.doubt = None
        self.handover_pass = None

    def hello(self):
        self.epoch += 1
        token = (self.socket and self.handover_pass) or self.token
        epoch = self.epoch if self.node else 1
        return {"type": "hello", "version": 2, "token": token, "session": self.session, "epoch": epoch, "window": 4 << 20}

    def continue_channels(self):
        for channel in self.channels.values():
            channel.transmitted, channel.wanted, channel.credited, channel.in_window = channel.ack, 0, 0, {}
        for channel in self.channels.values():
            if channel.closed:
                continue
            if channel.binding is None:
                self.socket.send(channel.next_join())
                continue
            state = {"binding": channel.binding, "ack": channel.ack, "received": channel.received}
            self.socket.send({"type": "resume", "channel": channel.number, "actor": channel.actor, **state})
            self.transmit(channel)
            if channel.leaving:
                self.leave(channel)

    def transmit(self, channel, frame=None):
        """Sends what this connection has yet to carry, as far as the window and its credit allow."""
        if self.socket and channel.binding is not None and not channel.closed:
            channel.transmitted = max(channel.transmitted, channel.ack)
            while channel.transmitted < channel.sent and self.find_room(channel):
                self.socket.send({**channel.unacknowledged[channel.transmitted - channel.ack], "received": channel.received})
                channel.transmitted, channel.confirmed = channel.transmitted + 1, channel.received

    def find_room(self, channel: Channel) -> bool:
        """Whether the channel's next message may go. If not, it asks for credit."""
        seq = channel.transmitted + 1
        if seq <= channel.credited:
            return True
        costs = map(cost_of, itertools.islice(channel.unacknowledged, seq - 1 - channel.ack, None))
        cost = next(costs)
        in_all = sum(sum(it.in_window.values()) for it in self.channels.values())
        if sum(channel.in_window.values()) + cost <= self.window // 2 and in_all + cost <= self.window:
            channel.in_window[seq] = cost
            return True
        if seq > channel.wanted:
            most = max(cost, 2 * self.window)
            sums = list(itertools.takewhile(lambda it: it <= most, itertools.accumulate(costs, initial=cost)))
            channel.wanted = channel.transmitted + len(sums)
            self.socket.send({"type": "want", "channel": channel.number, "upto": channel.wanted, "bytes": sums[-1]})
        return False

    def leave(self, channel):
        if not channel.leaving:
            self.note("leave", {"channel": channel.number})
        channel.leaving = True
        if self.socket:
            self.socket.send({"type": "leave", "channel": channel.number})

    def update(self, channel, frame):
        super().update(channel, frame)
        self.transmit(channel)
        if channel.received - channel.confirmed >= 64:
            self.confirm(channel)

    def confirm(self, channel):
        if channel.received > channel.confirmed and not channel.closed and not channel.leaving:
            channel.confirmed = channel.received
            self.socket.send({"type": "ack", "channel": channel.number, "received": channel.received})

    def broke(self, why, event="broke"):
        self.note(event, {"why": why})
        lost = self.socket.url
        self.socket.abort()
        self.socket = None
        self.dial(self.doors_after(lost), "resume")

    def doors_after(self, last):
        others = sorted({*self.doors, *self.world.doors} - {last})
        return self.world.random.sample(others, len(others)) + [last]

    def receive(self, frame, text):
        self.drop_spare()
        super().receive(frame, text)

    def finish(self):
        self.drop_spare()
        super().finish()

    def drop_spare(self):
        if self.doubt:
            self.doubt.cancel()
        self.doubt = None

    async def ask_about_silence(self):
        """Dials beside a silent connection, and changes to the spare only if the cluster's answer says so."""
        urls = itertools.cycle(self.doors_after(self.socket.url))
        while True:
            spare, welcome, heard = await self.log_in(urls)
            answers = []
            try:
                why = await self.probe(spare, welcome, heard, answers)
            except asyncio.CancelledError:
                spare.abort()
                raise
            if why:
                self.doubt = None
                self.note("broke", {"why": why, "details": f"{welcome['node']} answered its probes with {answers}"})
                return self.adopt(spare, welcome, heard, "resume")
            spare.abort()

    async def probe(self, spare, welcome, heard, answers):
        """Why the old connection is given up, or None if the spare is of no use. Notes each answer, with the silence so far."""
        pause_s, give_up_at = PROBE_S, self.heard + SILENCE_S
        while time.time() < give_up_at:
            spare.send({"type": "probe", "node": self.node})
            again_at, pause_s = time.time() + pause_s, 1.5 * pause_s
            with contextlib.suppress(asyncio.TimeoutError):
                while True:
                    # `wait_for` would swallow a cancellation that comes with a frame.
                    async with asyncio.timeout(min(again_at, give_up_at) - time.time()):
                        frame, _ = await heard.get()
                    answers.append((frame["type"], round(time.time() - self.heard, 1)))
                    if frame["type"] == "gone":
                        return "gone"
                    if frame["type"] in ("lost", "error", "handover"):
                        return None
                    if frame["type"] == "moved":
                        welcome["node"] = frame["node"]
                    if frame["type"] == "flowing":
                        give_up_at = time.time() + SILENCE_S
                    if frame["type"] == "alive":
                        give_up_at = min(give_up_at, time.time() + ALIVE_S)
        return "silent"

    def drop(self):
        """Loses the connection on purpose."""
        if self.socket:
            self.broke("on purpose", event="dropped")

    def hand_over(self, doors, handover_pass):
        self.handover_pass = handover_pass
        self.dial(self.world.random.sample(doors, len(doors)) + self.world.doors, "handover")

    def dial(self, urls, cause):
        self.drop_spare()
        if self.dialling is None or self.dialling.done() or self.dialling is asyncio.current_task():
            self.dialling = asyncio.create_task(self.connect(urls, cause))

    def tick(self, now):
        if self.socket:
            for channel in self.channels.values():
                self.confirm(channel)
            if self.is_silent(now, PATIENCE_S) and not self.doubt and (self.dialling is None or self.dialling.done()):
                self.doubt = asyncio.create_task(self.ask_about_silence())
