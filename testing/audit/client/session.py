"""The plain and the resuming client of docs/client-protocol.md.

Neither drops a repeat or sorts anything. They record what they were given, and the checker judges that.
"""

import asyncio
import collections
import contextlib
import itertools
import time

from .websocket import Socket

DELIVERIES = ("answer", "failed", "push")
BUSY_S, PATIENCE_S, NEXT_DIAL_S, DIAL_S = 0.7, 1.5, 0.4, 3.0
# A stock client waits on a dead door for as long as TCP does. This is longer than any delay that is promised.
PLAIN_PATIENCE_S = 8.0


class Channel:
    def __init__(self, number, actor, subscribe):
        self.number, self.actor, self.subscribe = number, actor, subscribe
        self.binding = None
        self.closed = self.leaving = False
        self.sent = self.ack = self.received = self.confirmed = 0
        self.unacknowledged = collections.deque()
        self.unanswered = set()

    def waiting(self):
        return not self.closed and (self.binding is None or bool(self.unacknowledged or self.unanswered))

    def join_frame(self):
        return {"type": "join", "channel": self.number, "actor": self.actor, "subscribe": self.subscribe}


class Client:
    """What both kinds share: finding a door, keeping the record, and noticing silence."""

    def __init__(self, world, name, timed=True):
        self.world, self.name = world, name
        self.token = world.token(name)
        self.socket = None
        self.channels = {}
        self.over = False
        self.heard, self.pinged = time.time(), None
        self.hold_back = 0
        self.on_push = lambda frame: None
        self.note("client", {"plain": isinstance(self, PlainClient), "timed": timed})
        world.clients.add(self)

    def note(self, event, data):
        self.world.record.write(self.name, event, data)

    def join(self, actor, subscribe):
        channel = Channel(len(self.channels), actor, subscribe)
        self.channels[channel.number] = channel
        self.note("join", channel.join_frame())
        if self.socket:
            self.socket.send(channel.join_frame())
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
        while True:
            dials.add(asyncio.create_task(asyncio.wait_for(Socket.dial(next(urls), self.world.tls), DIAL_S)))
            done, dials = await asyncio.wait(dials, timeout=NEXT_DIAL_S, return_when=asyncio.FIRST_COMPLETED)
            if winner := next((dial for dial in done if not dial.exception()), None):
                for rival in dials | done - {winner}:
                    rival.add_done_callback(discard)
                    rival.cancel()
                return winner.result()
            if done:
                await asyncio.sleep(self.world.random.uniform(0.02, 0.1))

    async def connect(self, urls, cause):
        urls = itertools.cycle(urls)
        while not self.over:
            socket, heard = await self.first_to_open(urls), asyncio.Queue()
            socket.on_frame = lambda frame, text: heard.put_nowait((frame, text))
            socket.on_close = lambda why: heard.put_nowait(({"type": "lost"}, why))
            socket.send(self.hello())
            with contextlib.suppress(asyncio.TimeoutError):
                first, _ = await asyncio.wait_for(heard.get(), PATIENCE_S)
                if first["type"] == "welcome":
                    return self.adopt(socket, first, heard, cause)
            socket.abort()
            await asyncio.sleep(self.world.random.uniform(0.02, 0.1))

    def adopt(self, socket, welcome, early, cause):
        if self.over:
            return socket.abort()
        if self.socket:
            self.socket.abort()
        self.socket, self.doors = socket, welcome["doors"]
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
        if kind == "handover":
            return self.hand_over(frame["doors"], frame.get("pass"))
        if channel := self.channels.get(frame.get("channel")):
            self.update(channel, frame)

    def update(self, channel, frame):
        kind = frame["type"]
        channel.ack = max(channel.ack, frame.get("ack", 0))
        while channel.unacknowledged and channel.unacknowledged[0]["seq"] <= channel.ack:
            channel.unacknowledged.popleft()
        if kind in DELIVERIES:
            channel.received = frame["seq"]
            channel.unanswered.discard(frame.get("to"))
            if kind == "push":
                self.on_push(frame)
        elif kind == "joined":
            channel.binding = frame["binding"]
        elif kind == "closed":
            channel.closed = True

    def watch(self, now, patience_s):
        if self.pinged is None:
            if now - self.heard > BUSY_S:
                self.pinged = now
                self.socket.send({"type": "ping"})
        elif now - self.pinged > patience_s:
            self.broke("silent")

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
            self.socket.send(channel.join_frame())

    def transmit(self, channel, frame):
        self.socket.send({key: value for key, value in frame.items() if key != "seq"}, self.hold_back)

    def broke(self, why):
        self.note("broke", {"why": why})
        self.finish()

    def tick(self, now):
        if self.socket and self.world.stopping:
            self.socket.write(b"")
        if self.socket and self.socket.transport.is_reading():
            self.watch(now, PLAIN_PATIENCE_S)


class ResumingClient(Client):
    """Follows the seven steps of "A resuming client"."""

    def __init__(self, world, name, timed=True):
        super().__init__(world, name, timed)
        self.session = f"{world.random.getrandbits(64):016x}"
        self.epoch = 0
        self.dialling = None
        self.handover_pass = None

    def hello(self):
        self.epoch += 1
        token = (self.socket and self.handover_pass) or self.token
        return {"type": "hello", "token": token, "session": self.session, "epoch": self.epoch}

    def continue_channels(self):
        for channel in self.channels.values():
            if channel.closed:
                continue
            if channel.binding is None:
                self.socket.send(channel.join_frame())
                continue
            state = {"binding": channel.binding, "ack": channel.ack, "received": channel.received}
            self.socket.send({"type": "resume", "channel": channel.number, "actor": channel.actor, **state})
            self.send_unacknowledged(channel)

    def send_unacknowledged(self, channel):
        for frame in channel.unacknowledged:
            self.transmit(channel, frame)
        if channel.leaving:
            self.leave(channel)

    def transmit(self, channel, frame):
        if self.socket and channel.binding is not None:
            channel.confirmed = channel.received
            self.socket.send({**frame, "received": channel.received})

    def leave(self, channel):
        if not channel.leaving:
            self.note("leave", {"channel": channel.number})
        channel.leaving = True
        if self.socket:
            self.socket.send({"type": "leave", "channel": channel.number})

    def update(self, channel, frame):
        was_joining = channel.binding is None
        super().update(channel, frame)
        if was_joining and channel.binding is not None:
            self.send_unacknowledged(channel)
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
        others = sorted({*self.doors, *self.world.doors} - {lost})
        self.dial(self.world.random.sample(others, len(others)) + [lost], "resume")

    def drop(self):
        """Loses the connection on purpose."""
        if self.socket:
            self.broke("on purpose", event="dropped")

    def hand_over(self, doors, handover_pass):
        self.handover_pass = handover_pass
        self.dial(self.world.random.sample(doors, len(doors)) + self.world.doors, "handover")

    def dial(self, urls, cause):
        if self.dialling is None or self.dialling.done() or self.dialling is asyncio.current_task():
            self.dialling = asyncio.create_task(self.connect(urls, cause))

    def tick(self, now):
        if self.socket:
            for channel in self.channels.values():
                self.confirm(channel)
            self.watch(now, PATIENCE_S)
