"""Cases of a developer's tools, as case=NAME. With trigger=0 each runs without its trigger."""

import http.client
import json
import os
import signal
import subprocess as sp
import threading
import time
from pathlib import Path

from common import ADMIN, ARGS, DECANT, DIR, Socket, arg, ip, program, token, verdict, wait_for
from rig import Cluster, pool

TRIGGER = arg("trigger", 1)


def is_answer(frame):
    return bool(frame) and frame["type"] == "answer"


class Dev:
    """One run of `GAME --dev --data FOLDER`."""

    def __init__(self, folder="dev", **env):
        self.folder, self.path = f"{DIR}/{folder}", Path(f"{DIR}/dev.log")
        with self.path.open("w") as out:
            self.process = sp.Popen(
                [program("studio"), "--dev", "--data", self.folder],
                stdout=out,
                stderr=out,
                env={**os.environ, **env},
            )
        wait_for(
            lambda: "credentials:  " in self.log() or self.process.poll() is not None, 20, 0.02
        )
        self.is_ready = "credentials:  " in self.log()

    def log(self):
        return self.path.read_text(errors="replace")

    def stop(self):
        self.process.send_signal(signal.SIGINT)
        return self.process.wait(30)

    def socket(self):
        return Socket("127.0.0.1", "ann", 7443, credentials=f"{self.folder}/credentials")


def request(node, port, path, body, headers):
    link = http.client.HTTPConnection(ip(node), port, timeout=70)
    link.request("POST" if body else "GET", path, body, headers)
    return link.getresponse().read().decode()


def metrics(node):
    return request(node, 7480, "/metrics", None, {"Authorization": f"Bearer {ADMIN}"})


def follow(cluster, actor):
    """Starts `decant actor tail`. The result gives its turns so far."""
    turns, remarks = Path(f"{DIR}/turns"), Path(f"{DIR}/remarks")
    with turns.open("w") as out, remarks.open("w") as errors:
        sp.Popen(
            [DECANT, "--json", "actor", "tail", actor],
            env=cluster.cli_env(),
            stdout=out,
            stderr=errors,
        )
    assert wait_for(lambda: "Following" in remarks.read_text(), 10, 0.01)
    return lambda: [json.loads(line) for line in turns.read_text().splitlines()]


def dev_edit():
    """`--dev --data` is started again with changed types."""
    edit = arg("edit", "new_field") if TRIGGER else "reordered"
    node = Dev()
    assert node.socket().ask("hero/1", "add", {"n": 5})["body"] == 5
    node.stop()
    node = Dev(EDIT=edit)
    if not node.is_ready:
        verdict(True, f"it exited with {node.process.poll()}: {node.log().splitlines()[-1]}")
    time.sleep(3)
    frame = node.socket().ask("hero/1", "add", {"n": 0})
    verdict(not is_answer(frame) or frame["body"] != 5, f"the hero with 5 gold then gave {frame}")


def tail_roll():
    """Followed actors take numbered messages while nodes are drained and replaced. Each gap_ms a
    tool asks the admin API for their turns."""
    cluster = Cluster(4, game="studio")
    actors = [f"room/{n}" for n in range(12)]
    sent = {}
    shown = {}
    told = set()
    done = threading.Event()
    cursors = {
        actor: cluster.api("actors/tail", {"actor": actor}, "n1")["next"] for actor in actors
    }

    def look():
        for actor in actors:
            tail = cluster.api("actors/tail", {"actor": actor, "after": cursors[actor]}, "n1", 5)
            cursors[actor] = tail["next"]
            shown.setdefault(actor, set()).update(
                turn["body"]["n"] for turn in tail["turns"] if turn["message"] == "add"
            )
            if tail["skipped"] or tail["missing"]:
                told.add(actor)

    def watch():
        while not done.wait(arg("gap_ms", 2000) / 1000):
            look()

    def play(actor):
        link = Socket(ip("n1"), actor)
        while not done.wait(0.02):
            sent[actor] = sent.get(actor, 0) + 1
            assert is_answer(link.ask(actor, "add", {"n": sent[actor]}, 30))

    tasks = [pool.submit(watch)] + [pool.submit(play, actor) for actor in actors]
    for node in ("n2", "n3", "n4"):
        time.sleep(1.3)
        assert cluster.cli("drain", node)[0] == 0
        if TRIGGER:
            cluster.signal(signal.SIGTERM, node)
            assert cluster.nodes[node].wait(60) == 0
            cluster.start(node)
        assert (
            wait_for(lambda node=node: cluster.cli("uncordon", node)[0] == 0, 30)
            and cluster.settle()
        )
    done.set()
    [task.result() for task in tasks]
    time.sleep(1)
    look()
    look()
    missed = {actor: sent[actor] - len(shown[actor]) for actor in actors}
    silently = sum(missed[actor] for actor in actors if actor not in told)
    verdict(
        silently,
        f"{sum(missed.values())} of {sum(sent.values())} turns were never shown, {silently} of "
        "them with no word in `skipped` or `missing`",
    )


def tail_call():
    """A followed actor gets a payment by HTTP."""
    cluster = Cluster(3, game="studio")
    read = follow(cluster, "room/7")
    if TRIGGER:
        request(
            "n1",
            7442,
            "/v1/call/room/7/add",
            '{"n": 100}',
            {
                "Authorization": f"Bearer {token('shop', backend=True)}",
                "Idempotency-Key": "order-1",
            },
        )
    else:
        Socket(ip("n1"), "shop").ask("room/7", "add", {"n": 100})
    time.sleep(1.5)
    turn = next(turn for turn in read() if turn["message"] == "add")
    verdict(
        turn["body"] != {"n": 100} or "shop" not in turn["from"],
        f"shown as from {turn['from']}, with the body {turn['body']}",
    )


def hung_turn():
    """A turn spins until it is abandoned. Without the trigger it spins for 2 s, and another
    panics."""
    cluster, seen = Cluster(3, game="studio"), 0
    link = Socket(ip("n1"), "bob", backend=False)
    ask = pool.submit(link.ask, "room/1", "op", {"spin_ms": 14000 if TRIGGER else 2000}, 30)
    for _ in range(24):
        time.sleep(0.5)
        seen = max(
            [seen]
            + [
                it["busy_us"]
                for it in json.loads(cluster.cli("--json", "top")[1])["handlers"]
                if it["message"] == "op"
            ]
        )
    frame = ask.result() if TRIGGER else link.ask("room/1", "op", {"spin_ms": 0})

    def total(name):
        lines = [line for node in cluster.names for line in metrics(node).splitlines()]
        return sum(
            float(line.split()[-1])
            for line in lines
            if line.startswith(name + "{") and 'message="op"' in line
        )

    failures, seconds = total("decant_turn_failures_total"), total("decant_turn_seconds_sum")
    verdict(
        not failures or seconds < 1 or seen < 1e6,
        f"the ask failed as {frame['code']}; the metrics have {failures:.0f} failures and "
        f"{seconds:.1f} s, and `top` had {seen / 1e6:.1f} s",
    )


# A job in the background ignores SIGINT, and its children would inherit that.
signal.signal(signal.SIGINT, signal.SIG_DFL)
CASES = {
    "dev_edit": dev_edit,
    "tail_roll": tail_roll,
    "tail_call": tail_call,
    "hung_turn": hung_turn,
}
CASES[ARGS["case"]]()
