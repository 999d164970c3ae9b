"""Plain WebSocket clients, which count on actors of their own and check every answer."""

import itertools
import json
import ssl
import threading
import time
from collections import Counter
from pathlib import Path

from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

from .machines import say

PAUSE_S = 0.1
PATIENCE_S = 30


class Players:
    """Some stay on one connection throughout. Beside them, a visitor logs in ten times a second."""

    def __init__(self, host: str, authority: Path, token: str, staying: int) -> None:
        self.url, self.token = f"wss://{host}/", token
        self.trust = ssl.create_default_context(cafile=authority)
        self.counts: Counter[str] = Counter()
        self.slowest_s = 0.0
        self.failures: list[str] = []
        self.lock, self.is_over = threading.Lock(), threading.Event()
        self.threads = [threading.Thread(target=self._visit, daemon=True)]
        for number in range(staying):
            arguments = [f"staying{number}", None]
            self.threads.append(threading.Thread(target=self._play, args=arguments, daemon=True))
        for thread in self.threads:
            thread.start()

    def check(self) -> None:
        """Fails if anybody was cut off, or got a wrong answer or none."""
        with self.lock:
            counts = ", ".join(f"{count} {what}" for what, count in sorted(self.counts.items()))
            say(f"    {counts}; the slowest answer took {self.slowest_s * 1000:.0f} ms")
            assert not self.failures, f"{len(self.failures)} clients failed: {self.failures[:5]}"
            assert self.counts["answers"], "nobody has played"
            self.counts, self.slowest_s = Counter(), 0.0

    def finish(self) -> None:
        time.sleep(10 * PAUSE_S)
        self.is_over.set()
        for thread in self.threads:
            thread.join()
        self.check()

    def _visit(self) -> None:
        for number in itertools.count():
            if self.is_over.wait(PAUSE_S):
                return
            self._play(f"visitor{number}", 1)

    def _play(self, actor: str, rounds: int | None) -> None:
        try:
            with connect(self.url, ssl=self.trust, proxy=None, open_timeout=PATIENCE_S) as socket:
                socket.send(json.dumps({"type": "hello", "token": self.token}))
                socket.send(json.dumps({"type": "join", "channel": 0, "actor": f"counter/{actor}"}))
                for total in itertools.count(1):
                    asked = time.monotonic()
                    socket.send(
                        json.dumps(
                            {"type": "ask", "channel": 0, "name": "add", "body": {"amount": 1}}
                        )
                    )
                    while (frame := json.loads(socket.recv(PATIENCE_S)))["type"] != "answer":
                        assert frame["type"] not in ("failed", "closed", "error"), frame
                        self._count("sockets moved", frame["type"] == "moved")
                    assert frame["body"] == total, (frame, total)
                    self._count("answers", 1, time.monotonic() - asked)
                    if total == rounds or self.is_over.wait(PAUSE_S):
                        return self._count("logins", 1)
        except (AssertionError, OSError, WebSocketException) as why:
            self.failures.append(f"{actor}: {why!r}")

    def _count(self, what: str, more: int, waited_s: float = 0) -> None:
        with self.lock:
            self.counts[what] += more
            self.slowest_s = max(self.slowest_s, waited_s)
