"""Cases of saves, effects and sessions, as case=NAME. With trigger=0 each runs without its
trigger."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import ARGS, DIR, Socket, arg, heal, ip, separate, verdict, wait_for
from rig import Cluster, etcd

TRIGGER = arg("trigger", 1)


def do(c, actor, *steps):
    return c.answers([actor], "do", {"steps": steps}).get(actor)


def notes(c, actor):
    return Counter(do(c, actor)["notes"])


def other(c, actor):
    return next(it for it in c.names if it != c.owner(actor))


def effects():
    return Counter(Path(f"{DIR}/effects").read_text().splitlines())


class Player(Socket):
    def __init__(self, node, name, actor):
        super().__init__(ip(node), name, backend=False)
        self.send(type="join", channel=0, actor=actor)
        self.receive(time.time() + 5)

    def tell(self, name, *steps):
        self.send(type="tell", channel=0, name=name, body={"steps": steps})

    def hear(self, seconds):
        end = time.time() + seconds
        return list(iter(lambda: self.receive(end), None))


def late_save():
    c = Cluster(4, game="steps")
    actor = "match/1"
    node = c.owner(actor)
    player = Player(other(c, actor), "player-ann", actor)
    time.sleep(1)
    for _ in range(10):
        player.tell("do", "Dice", "Push")
        time.sleep(0.005)
    player.tell("do", {"Micros": 4_500_000 if TRIGGER else 0})
    shown = player.hear(0.5)
    assert sum(it["type"] == "push" for it in shown) == 10
    time.sleep(3.5)
    c.kill(node)
    time.sleep(3)
    seen = [it["body"]["notes"]["dice"] for it in shown if it["type"] == "push"][-1]
    kept = notes(c, actor)["dice"]
    verdict(
        kept != seen,
        f"a client was shown the roll {seen} over 3.5 s before the crash, and the match has {kept}",
    )


def result_in_backlog():
    c = Cluster(3, game="steps")
    actor = "cell/1"
    do(
        c,
        "cell/writer",
        {"Times": [20, [{"Tell": ["1", [{"Micros": 500_000 if TRIGGER else 0}]]}]]},
    )
    do(c, actor, {"Effect": ["quick", 0]})
    time.sleep(1)
    assert "node" in c.api("move", {"actor": actor, "to": other(c, actor)}, timeout=20)
    assert wait_for(lambda: notes(c, actor)["result quick"], 40, 1)
    verdict(
        (runs := sum(effects().values())) != 1,
        f"an effect that had ended 1 s before the move ran {runs} times",
    )


def many_effects():
    c = Cluster(3, game="steps")
    actor, count = "cell/1", 6000 if TRIGGER else 4000
    do(c, actor, {"Times": [count, [{"Effect": ["mail", 2000]}]]})
    assert "node" in c.api("move", {"actor": actor, "to": other(c, actor)}, timeout=20)
    assert wait_for(lambda: notes(c, actor)["result mail"] == count, 40, 0.5)
    verdict((runs := sum(effects().values())) != count, f"{count} effects of 2 s ran {runs} times")


def paused_reader():
    """A client reads all that it gets, but its node stands still for a second."""
    c = Cluster(5, "protocol.retention_bytes=2000000", game="steps")
    actor = "cell/1"
    home = c.owner(actor)
    [replicas] = [
        it["replicas"] for it in c.api("cluster")["members"] if it["identity"]["name"] == home
    ]
    node = next(it for it in c.names if it not in replicas)
    reader, speaker = Player(node, "ann", actor), Socket(ip(home), "speaker")
    speaker.send(type="join", channel=0, actor=actor, subscribe=False)
    heard = ThreadPoolExecutor(1).submit(reader.hear, 8)
    for tick in range(60):
        if TRIGGER and tick == 20:
            c.pause(node)
        if TRIGGER and tick == 40:
            c.resume(node)
        speaker.send(type="tell", channel=0, name="do", body={"steps": [{"Shout": 200_000}]})
        time.sleep(0.05)
    frames = heard.result()
    pushes = sum(it["type"] == "push" for it in frames)
    verdict(
        pushes != 60,
        f"the reader got {pushes} of 60 pushes; closes: "
        f"{[it['code'] for it in frames if 'code' in it]}",
    )


def waiting_join():
    """While etcd is out, a join's node is cut from the others for longer than session_timeout."""
    c = Cluster(3, "protocol.session_timeout_ms=10000", game="steps")
    actor = "cell/1"
    node = other(c, actor)
    link = Socket(ip(node), "ann", backend=False)
    etcd.pause()
    separate([node], c.names)
    link.send(type="join", channel=0, actor=actor)
    threading.Timer(15 if TRIGGER else 3, heal).start()
    end = time.time() + 30
    while (frame := link.receive(end)) and frame["type"] not in ("joined", "closed", "error"):
        pass
    verdict(frame["type"] != "joined", f"the join got {frame}")


CASES = {
    "late_save": late_save,
    "result_in_backlog": result_in_backlog,
    "many_effects": many_effects,
    "paused_reader": paused_reader,
    "waiting_join": waiting_join,
}
CASES[ARGS["case"]]()
