"""`nodes` nodes of `mb` MiB each hold `times` as much sleeping state, in actors of `kb` KB. As in a
container, a node that uses more is killed. Every actor has a timer for the same moment, and then
gets a job's message. Meanwhile some players ask their awake actors, and others return to sleepers."""

import json
import os
import random
import re
import subprocess as sp
import threading
import time
from collections import defaultdict
from itertools import cycle
from pathlib import Path

from common import DECANT, DIR, Socket, arg, ip, rig_failed, say, verdict, wait_for
from rig import Cluster

NODES, LIMIT_MB, BYTES = arg("nodes", 3), arg("mb", 192), arg("kb", 100) * 1000
COUNT = arg("count", arg("times", 3) * NODES * (LIMIT_MB << 20) // BYTES + 1)
NO_CHANGE = {"bytes": 0, "to": [], "timer_ms": 0}
cluster = Cluster(NODES, f"memory_bytes={LIMIT_MB << 20}\nprotocol.replicas={min(NODES, 3)}")
phase = "import"
peaks, waits, store_mb = defaultdict(int), defaultdict(list), [0]


def supervise():
    """The kernel's own high-water mark misses no peak."""
    while True:
        for node in cluster.names:
            process = Path(f"/proc/{cluster.nodes[node].pid}")
            peak = int(re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text())[1]) >> 10
            (process / "clear_refs").write_text("5")
            peaks[phase] = max(peaks[phase], peak)
            if peak > LIMIT_MB and arg("kill", 1):
                verdict(True, f"{node} took {peak} of {LIMIT_MB} MiB in the phase '{phase}'")
        time.sleep(0.1)


def weigh_the_store():
    while True:
        sizes = sp.run(["du", "-sm", cluster.store], capture_output=True, check=False).stdout
        store_mb[0] = max(store_mb[0], int(sizes.split()[0]))
        assert store_mb[0] < arg("store_mb", 6000), "the store outgrows `store_mb`"
        time.sleep(2)


def play(sort, gap):
    link = Socket(ip("n1"), sort)
    for number in random.sample(range(COUNT), COUNT) if sort == "returning" else cycle(range(20)):
        began, during = time.time(), phase
        if sort == "returning":
            answer = link.ask(f"cell/{number}", "read", {}, patience=60)
        else:
            answer = link.ask(f"cell/p{number}", "add", NO_CHANGE, patience=60)
        assert answer["type"] == "answer", answer
        waits[during, sort].append(time.time() - began)
        if sort == "returning":
            link.send(type="leave", channel=len(link.channels) - 1)
            while link.receive(time.time() + 60)["type"] != "closed":
                pass
        time.sleep(gap)


def import_all(due):
    tally = {"adds": 0, "now_ms": 0, "generation": 0, "sent": {}, "got": {}, "fired": 0}
    tally |= {"timers": {"reset": int(due * 1000)}, "faults": []}
    timer = {"id": "0" * 15 + "1", "due_us": int(due * 1e6), "message": "ring"}
    state = {"tally": tally, "bulk": os.urandom(BYTES // 2).hex()}
    timers = [timer | {"body": {"name": "reset"}}]
    rest = json.dumps({"version": 1, "timers": timers, "state": state})[1:]
    step = (LIMIT_MB << 20) // 10 // BYTES
    for first in range(0, COUNT, step):
        with open(f"{DIR}/cells.jsonl", "w") as lines:
            numbers = range(first, min(first + step, COUNT))
            lines.writelines(f'{{"actor": "cell/{number}", {rest}\n' for number in numbers)
        code, _, errors = cluster.cli("import", lines.name)
        assert code == 0, errors
    os.remove(lines.name)


def command(*words):
    return sp.Popen([DECANT, *words], stdout=sp.PIPE, env=cluster.cli_env())


def has_come_to_rest():
    busy = [it["actors"] - it["asleep"] + it["memory"]["waiting"] for it in cluster.statuses()]
    return len(busy) == NODES and max(busy) < 250


def enter(name):
    global phase
    say(f"{phase}: the largest node had {peaks[phase]} MiB, and the store {store_mb[0]} MiB")
    for sort in ("awake", "returning"):
        if times := sorted(waits[phase, sort]):
            p50, p99, worst = (times[int((len(times) - 1) * it)] * 1000 for it in (0.5, 0.99, 1))
            say(f"  {len(times)} {sort}: p50 {p50:.1f}, p99 {p99:.1f}, worst {worst:.1f} ms")
    phase = name


threading.excepthook = lambda it: rig_failed(it.exc_value)
threading.Thread(target=supervise, daemon=True).start()
threading.Thread(target=weigh_the_store, daemon=True).start()
due = time.time() + arg("due", 90)
import_all(due)
assert time.time() < due - 15, "the import took too long for `due`"
enter("settling")
threading.Thread(target=play, args=("awake", 0.005), daemon=True).start()
threading.Thread(target=play, args=("returning", 0.05), daemon=True).start()
time.sleep(max(2, due - time.time() - 32))
enter("quiet")
time.sleep(due - time.time() - 1)
enter("timers")
time.sleep(3)
assert wait_for(has_come_to_rest, 400, 1)
enter("job")
job = command("job", "start", "reset", "cell", "add", json.dumps(NO_CHANGE))
say(job.communicate()[0].decode().strip())
enter("export")
right = 0
for line in command("export").stdout:
    head = line[:1000] + line[-1000:]
    right += all(it in head for it in (b'"adds":1,', b'"fired":1,', b'"faults":[]'))
enter("end")
verdict(
    job.returncode or right != COUNT,
    f"{right} of {COUNT} actors had their timer and their message once, and the largest node had "
    f"{max(peaks.values())} of {LIMIT_MB} MiB",
)
