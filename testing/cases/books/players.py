"""Plain players for short cases. Each keeps one connection, and asks each of its actors again half
a second after the answer."""

import threading
import time

from common import T0, Socket, say, wait_for


class Players:
    def __init__(self, places, actors, **body):
        self.waits = []
        self.breaks = []
        self.closes = []
        self.open = {}
        self.answered = []
        self.on = True
        self.body = body
        for n, place in enumerate(places):
            threading.Thread(
                target=self.play,
                args=(f"p{n}", place, actors(n) if callable(actors) else actors),
                daemon=True,
            ).start()

    def play(self, name, place, actors):
        count = 0
        while self.on:
            try:
                link = Socket(place[0], name, place[1])
            except OSError:
                time.sleep(0.2)
                continue
            if (link.welcome or {}).get("type") != "welcome":
                time.sleep(0.2)
                continue
            try:
                for n, actor in enumerate(actors):
                    link.send(type="join", channel=n, actor=actor, subscribe=False)
                due, heard, pinged = dict.fromkeys(range(len(actors)), 0), time.time(), 0
                while self.on:
                    for n in [n for n, at in due.items() if at < time.time()]:
                        del due[n]
                        count += 1
                        self.open.setdefault((name, actors[n]), time.time())
                        link.send(
                            type="ask",
                            channel=n,
                            name="op",
                            body={"id": f"x{name}.{count}", "pad": "", "answer_bytes": 0}
                            | self.body,
                        )
                    if time.time() > pinged + 0.5:
                        pinged = time.time()
                        link.send(type="ping")
                    if time.time() > heard + 15:
                        raise OSError("silent")
                    if not (frame := link.receive(time.time() + 0.1)):
                        time.sleep(0.01)
                        continue
                    heard = time.time()
                    if frame["type"] == "answer":
                        actor = actors[frame["channel"]]
                        self.waits.append(
                            (heard, heard - self.open.pop((name, actor), heard), name, actor)
                        )
                        due[frame["channel"]] = heard + 0.5
                        self.answered.append((actor, frame["body"].partition("~")[0]))
                    if frame["type"] in ("closed", "failed"):
                        self.closes.append((name, frame))
                        raise OSError(frame["code"])
            except OSError as why:
                self.breaks.append((round(time.time() - T0, 1), name, str(why)))
            link.socket.close()

    def longest(self, since=0):
        return max(
            [(round(wait, 1), *who) for at, wait, *who in self.waits if at > since]
            + [(round(time.time() - at, 1), *who) for who, at in list(self.open.items())],
            default=(0,),
        )

    def stuck(self, seconds=5):
        return sum(time.time() - at > seconds for at in list(self.open.values()))

    def line(self, since):
        return (
            f"answers {sum(it[0] > since for it in self.waits)}, longest wait "
            f"{self.longest(since)}, stuck {self.stuck()}, broken connections {len(self.breaks)}, "
            f"closed channels {len(self.closes)}"
        )

    def lost(self, c):
        self.on = False
        books = {
            actor: set(lines)
            for actor, lines in c.dump(sorted({actor for actor, _ in self.answered})).items()
        }
        return [
            it
            for it in self.answered
            if it[0].startswith("saved") and it[1] not in books.get(it[0], ())
        ]


def restarts(c, nodes=None):
    return {node: n for node in nodes or c.names if (n := c.log(node).count("restarting, because"))}


def watch(c, players, seconds, until=lambda: False, every=10):
    end = time.time() + seconds
    while time.time() < end:
        since = time.time()
        done = wait_for(until, min(every, end - since), 0.3)
        say(players.line(since), "restarts", restarts(c))
        if done:
            return True
