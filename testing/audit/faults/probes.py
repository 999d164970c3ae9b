"""Bad input, break-ins, logins and a backlog, tried while the load runs; lone messages and the loss of too many disks, tried after it."""

import asyncio
import os
import socket as sockets
import ssl
import statistics
import time
from functools import partial

from ..client import token, websocket
from ..client.load import LARGE_CELLS
from ..client.websocket import BINARY, TEXT, Socket, encode
from ..cluster.launcher import wait_for
from ..cluster.machine import PEER_PORT
from .stage import NO_NODE_LOST_S

NOTE = {"id": "probe", "deed": "note", "to": "", "pad": 0}
# Well over `ack_delay_us`, and well under the 100 ms after which a node wakes anyway.
ACK_AFTER_ANSWER_S = 0.03


class Prober:
    def __init__(self, stage):
        self.stage, self.cluster = stage, stage.cluster
        self.tls = websocket.trusting(self.cluster.credentials / "ca.pem")
        self.secret = token.secret_in(self.cluster.credentials)
        self.sockets = []
        self.unanswered = {}

    def hello(self, subject=None, backend=False, **fields):
        """By default each is a player of its own, so that none meets a subject's limits."""
        claims = {"backend": True} if backend else {}
        return {"type": "hello", "token": token.mint(self.secret, subject or f"probe-{os.urandom(4).hex()}", **claims), **fields}

    async def open(self, *frames, node=None):
        """Sends frames, or raw bytes, on a new connection. Returns a function that waits for a frame of some types."""
        socket = await Socket.dial(self.cluster.url(node or self.stage.random.choice(self.cluster.running())), self.tls)
        self.sockets.append(socket)
        heard = asyncio.Queue()
        socket.on_frame = lambda frame, text: heard.put_nowait(frame)
        socket.on_close = lambda why: heard.put_nowait({"type": "hangup"})
        for frame in frames:
            socket.write(frame) if isinstance(frame, bytes) else socket.send(frame)

        async def until(*types, patience_s=5):
            try:
                while (frame := await asyncio.wait_for(heard.get(), patience_s))["type"] not in (*types, "hangup"):
                    pass
                return frame
            except asyncio.TimeoutError:
                return {"type": "silence"}

        return until

    async def expect(self, kind, what, frames, *wanted):
        until = await self.open(*frames)
        got = await until("error", "closed", "failed", "answer", "push")
        self.judge(kind, what, f"{got['type']} {got.get('code', '')}".strip() in wanted, got)

    def judge(self, kind, what, held, evidence):
        self.stage.findings.checked["probes"] += 1
        if not held:
            self.stage.flag(kind, f"{what}: {evidence}")

    async def bad_input(self):
        joined = [self.hello(), {"type": "join", "actor": "ledger/probed", "subscribe": False}]
        deep = encode(TEXT, b'{"type":"ask","name":"note","body":' + b"[" * 9999 + b"]" * 9999 + b"}")
        cases = {
            "no hello": (joined[1:], "error malformed", "error denied"),
            "not JSON": ([*joined, encode(TEXT, b"{")], "error malformed"),
            "random bytes": ([*joined, encode(BINARY, b"\x7f" + os.urandom(999))], "error malformed"),
            "an unknown field": ([*joined, {"type": "ping", "sender": "x"}], "error malformed"),
            "a message of 2 MiB": ([*joined, encode(TEXT, b" " * (2 << 20))], "error too_large", "hangup"),
            "a long name": ([joined[0], {"type": "join", "actor": "ledger/" + "x" * 300}], "error malformed", "error too_large"),
            "deep nesting": ([*joined, deep], "error malformed", "error too_large", "failed malformed"),
            "an unknown message": ([*joined, {"type": "ask", "name": "nothing"}], "failed unknown"),
            "a body of the wrong shape": ([*joined, {"type": "ask", "name": "note", "body": 7}], "failed malformed"),
            "a gap in seq": ([*joined, {"type": "ask", "seq": 9, "name": "note", "body": NOTE}], "error malformed", "closed malformed"),
            "a token of 9 KiB": ([{"type": "hello", "token": "x" * (9 << 10)}], "error too_large"),
            "a hello of 17 KiB": ([{"type": "hello", "token": "x" * (17 << 10)}], "hangup"),
            "65 channels": ([joined[0], *({**joined[1], "channel": n} for n in range(65))], "closed too_large"),
        }
        for what, (frames, *wanted) in cases.items():
            await self.expect("bad_input", what, frames, *wanted)

    async def slow_reader(self):
        """A client that acknowledges late gets every answer, without a gap, since its asks wait meanwhile."""
        until = await self.open(self.hello(session="slow"), {"type": "join", "actor": "ledger/slow", "subscribe": False})
        await until("joined")
        for _ in range(100):
            self.sockets[-1].send({"type": "ask", "name": "note", "body": {**NOTE, "pad": 60_000}})
        await asyncio.sleep(4)
        seq, frame = 0, {}
        while seq < 100 and (frame := await until("answer", "closed")).get("seq") == seq + 1:
            seq += 1
            self.sockets[-1].send({"type": "ack", "received": seq})
        self.judge("bad_input", "6 MB acknowledged late", seq == 100, str(frame)[:200])

    async def break_in(self):
        join, ask = {"type": "join", "actor": "ledger/probed"}, {"type": "ask", "name": "note", "body": NOTE}
        forged = {
            "no token": "",
            "another key": token.mint(b"k" * 32, "probe"),
            "an unsigned token": token.mint(b"", "probe", algorithm="none"),
            "an expired token": token.mint(self.secret, "probe", valid_s=-600),
            "a token for another service": token.mint(self.secret, "probe", aud="shop"),
        }
        for what, text in forged.items():
            await self.expect("access", what, [{"type": "hello", "token": text}, join, ask], "error denied")
        narrow = {"type": "hello", "token": token.mint(self.secret, "probe", ["ledger/probe"])}
        await self.expect("access", "an actor outside the token", [narrow, join, ask], "closed denied")
        private = [self.hello(), {**join, "actor": "ledger/private"}, ask]
        await self.expect("access", "an actor that refuses", private, "closed denied")
        letter = {**ask, "name": "cause", "body": {"kind": "letter", "id": "", "by": "", "to": "", "value": 0}}
        await self.expect("access", "a forged letter", [self.hello(), join, letter], "failed denied", "failed unknown")

        # An actor remembers the session of an earlier episode, and would refuse its channel's number.
        session = os.urandom(4).hex()
        owner = await self.open(self.hello("owner", session=session, epoch=1), join)
        owners_socket, binding = self.sockets[-1], (await owner("joined"))["binding"]
        resume = {"type": "resume", "actor": join["actor"], "binding": binding, "ack": 0, "received": 0}
        theft = [self.hello("thief", session=session, epoch=2), resume, {**ask, "seq": 1}]
        await self.expect("access", "another's session", theft, "closed expired", "closed denied", "error denied")
        owners_socket.send({**ask, "seq": 1})
        got = await owner("answer", "closed", "error")
        self.judge("access", "a session after an attempt on it", got.get("body", {}).get("by") == "owner", got)

    def break_in_behind(self):
        address = self.cluster.addresses[self.stage.nodes[0]]
        for path, body in (("/v1/status", None), ("/metrics", None), (f"/v1/nodes/{self.stage.nodes[0]}/drain", {})):
            status, _ = self.cluster.admin.call(address, path, body, timeout_s=5, token="wrong")
            self.judge("access", f"{path} with a wrong token", status == 401, status)
        for what, files in (("no", None), ("the door's", ("door.pem", "door.key"))):
            tls = websocket.trusting(self.cluster.credentials / "ca.pem")
            if files:
                tls.load_cert_chain(*(self.cluster.credentials / file for file in files))
            try:
                with tls.wrap_socket(sockets.create_connection((address, PEER_PORT), 3)) as peer:
                    outcome = peer.recv(99)
            except (ssl.SSLError, ConnectionError):
                outcome = b""
            except TimeoutError:
                outcome = "the link stayed open"
            self.judge("access", f"a peer with {what} certificate", outcome == b"", outcome)

    async def backlog(self, kind):
        """A 4 MB actor is fenced for 300 ms and moves, under 5,000 messages a second."""
        actor, sent = f"{kind}/hot-{len(self.stage.episodes)}", []
        opening = {"type": "ask", "name": "open", "body": {"id": "", "every_ms": 0, "cells": LARGE_CELLS}}
        # No single player may send so much.
        hello = {"type": "hello", "token": token.mint(self.secret, f"backend-{len(self.stage.episodes)}", backend=True)}
        until = await self.open(hello, {"type": "join", "actor": actor, "subscribe": False}, opening)
        home = (await until("answer"))["body"]["node"]
        target = next(node for node in self.stage.nodes if node != home)
        move = asyncio.create_task(asyncio.to_thread(self.cluster.move, home, actor, target, hold_ms=300))

        async def send():
            since, extra = time.time(), 500
            # It is done as soon as its last message is sent, or the reader might wait for one more.
            while extra > 0:
                await asyncio.sleep(0.002)
                while len(sent) < 5000 * (time.time() - since):
                    self.sockets[-1].send({"type": "ask", "name": "note", "body": {**NOTE, "id": str(len(sent))}})
                    sent.append(time.time())
                    extra -= move.done()

        sender, turns, waits = asyncio.create_task(send()), [], []
        while not sender.done() or len(turns) < len(sent):
            if (got := await until("answer", "failed", "closed", "error"))["type"] != "answer":
                return self.judge("unanswered", f"message {len(turns)} of a backlog of {len(sent)}", False, got)
            waits.append(time.time() - sent[len(turns)])
            turns.append(got["body"])
        self.stage.say(f"move {actor} to {target}: {move.result()}, under {len(sent)} messages; the worst waited {max(waits):.2f} s")
        wrong = [turn for index, turn in enumerate(turns) if (turn["id"], turn["n"]) != (str(index), index + 2)]
        self.judge("reordered", "a backlog", not wrong, wrong[:3])
        self.judge("move", "a move with a backlog", (turns[0]["node"], turns[-1]["node"]) == (home, target), move.result())
        self.judge("late", "a backlog", max(waits) < NO_NODE_LOST_S, max(waits))

    async def log_in(self, node):
        """Twenty players a second, for three seconds, each to an actor that never existed."""

        async def one(index):
            await asyncio.sleep(index / 20)
            since, join = time.time(), {"type": "join", "actor": f"ledger/new-{len(self.stage.episodes)}-{index}"}
            until = await self.open(self.hello(), join, {"type": "ask", "name": "note", "body": NOTE}, node=node)
            got = await until("answer", "closed", "error", patience_s=20)
            self.judge("unanswered", f"a login at {node}", got["type"] == "answer", got)
            return round(time.time() - since, 2)

        waits = sorted(await asyncio.gather(*map(one, range(60))))
        self.stage.say(f"the slowest logins at {node} took {waits[-8:]} s")
        self.judge("late", f"logins at {node}", waits[-1] <= NO_NODE_LOST_S, [wait for wait in waits if wait > NO_NODE_LOST_S])

    async def tell_alone(self, node):
        """Nothing else is sent, not even a ping, so a bare acknowledgement has no packet to share."""
        until = await self.open(self.hello(), {"type": "join", "actor": f"ledger/lone-{node}", "subscribe": False}, node=node)
        await until("joined")
        waits = {"ask": [], "tell": []}
        for kind, reply in [("ask", "answer"), ("tell", "ack")] * 9:
            await asyncio.sleep(0.02)
            since, seq = time.time(), sum(map(len, waits.values())) + 1
            self.sockets[-1].send({"type": kind, "name": "note", "body": NOTE})
            while (got := await until(reply, patience_s=NO_NODE_LOST_S))["type"] == reply and got["ack"] < seq:
                pass
            if got["type"] != reply:
                return self.judge("late", f"a lone {kind} at {node}", False, got)
            waits[kind].append(time.time() - since)
        ask, tell = map(statistics.median, waits.values())
        self.stage.say(f"at {node} an answer takes {1000 * ask:.1f} ms, and a bare ack {1000 * tell:.1f} ms")
        self.judge("late", f"bare acks at {node}", tell < ask + ACK_AFTER_ANSWER_S, waits)

    async def turns(self, actors):
        """The number of each actor's next turn, for those that answer."""
        return {actor: entry and entry["n"] for actor, entry in (await self.ask_each(actors, "note", NOTE)).items()}

    async def ask_each(self, actors, name, body):
        """Each actor's answer, or None if it gave none. Then `unanswered` has what came instead."""

        async def one(actor):
            frames = (self.hello(), {"type": "join", "actor": actor}, {"type": "ask", "name": name, "body": body})
            try:
                until = await asyncio.wait_for(self.open(*frames), 5)
                frame = await until("answer", "closed", patience_s=3)
            except (OSError, asyncio.TimeoutError) as error:
                frame = {"type": repr(error)}
            if "body" not in frame:
                self.unanswered[actor] = frame
            return frame.get("body")

        return dict(zip(actors, await asyncio.gather(*map(one, actors))))

    def run(self, *coroutines):
        async def in_turn():
            outcomes = [await coroutine for coroutine in coroutines]
            for socket in self.sockets:
                socket.abort()
            self.sockets.clear()
            return outcomes[-1]

        return asyncio.run(in_turn())


def hostile(stage):
    prober = Prober(stage)
    prober.run(prober.bad_input(), prober.slow_reader(), prober.break_in())
    prober.break_in_behind()


def backlog(stage, kind):
    prober = Prober(stage)
    prober.run(prober.backlog(kind))


def lone_tells(stage):
    prober = Prober(stage)
    prober.run(*map(prober.tell_alone, stage.cluster.names))


def lose_too_much(stage):
    """All but two disks are lost at once. An actor may stop, and then a node must say why, but none may forget."""
    cluster, prober = stage.cluster, Prober(stage)
    before = prober.run(prober.turns(stage.ledgers))
    cluster.kill(*cluster.names)
    for node in stage.nodes[2:]:
        cluster.replace_disk(node)
    cluster.start(*cluster.names)

    def problems():
        return [problem for node in cluster.names for problem in (cluster.get(node, "/v1/status") or {}).get("problems", [])]

    wait_for(problems, 10)
    time.sleep(4)
    after = prober.run(prober.turns(stage.ledgers))
    stopped = [actor for actor, n in after.items() if n is None]
    stage.findings.checked["actors_stopped_for_lost_disks"] += len(stopped)
    for actor, n in after.items():
        if n is not None and n <= (before[actor] or 0):
            stage.findings.add("restarted_empty", time.time(), f"{actor} ran turn {before[actor]}, and then turn {n}")
    code, text = cluster.command("status", timeout_s=20)
    if stopped and not (problems() and code == 6 and "replicas of its log" in text):
        stage.findings.add("restarted_empty", time.time(), f"{len(stopped)} ledgers stopped, and status gave {code}: {text}")


CATALOGUE = {"hostile": hostile, "backlog": partial(backlog, kind="shared"), "backlog:saved": partial(backlog, kind="ledger")}
