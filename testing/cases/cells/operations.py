"""Cases of an operator's tools: operations.py NAME [KEY=VALUE]..."""

import json
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import DECANT, DIR, Etcd, Socket, arg, ip, say, separate, sh, verdict
from rig import ADD, Cluster, etcd


def job(c):
    return json.loads(c.cli("--json", "job", "list")[1])[0]


def stuck_job():
    """The disks of one log are lost during a run of a repeating job. The actor that keeps the jobs
    loses nothing."""
    c = Cluster(5, start=False, game="steps")

    def start(nodes):
        """Each node reaches the store through a mount of its own, so that one alone can lose it."""
        for node in nodes:
            sh(f"mkdir -p {DIR}/{node}-store; mount --bind {c.store} {DIR}/{node}-store")
            c.start(node, url=f"file://{DIR}/{node}-store")

    start(c.names)
    assert c.settle()
    for first in range(0, 6000, 200):
        c.ask_all(range(first, first + 200), "do", {"steps": []})
    time.sleep(6)
    home = c.owner("decant.jobs/all")
    lost = next(it["replicas"] for it in c.api("cluster")["members"] if home not in it["replicas"])
    assert (
        c.cli(
            "job",
            "start",
            "daily",
            "cell",
            "do",
            '{"steps": ["Dice", {"Micros": 2000}]}',
            "--every",
            "10s",
        )[0]
        == 0
    )
    due = job(c)["next"]
    time.sleep(max(0, due - time.time() - 0.3))
    for node in lost:
        sh(f"umount -l {DIR}/{node}-store")
    time.sleep(max(0, due - time.time() + 0.15))
    c.kill(*lost)
    for node in lost * arg("wipe", 1):
        shutil.rmtree(f"{DIR}/{node}")
    start(lost)
    time.sleep(8)
    dead = sorted(
        {it["identity"]["name"] for it in c.api("cluster")["members"] if it["standing"] == "dead"}
    )
    if dead:
        code, *text = c.cli("salvage", *dead)
        assert code == 0, text
    assert c.settle()
    time.sleep(5)
    before = job(c)["runs"]
    time.sleep(35)
    runs = job(c)["runs"] - before
    verdict(
        runs == 0,
        f"a job of every 10 s had {runs} runs in 35 s; status exits with {c.cli('status')[0]}; the "
        f"list says: {c.cli('job', 'list')[1]}",
    )


def roll_bystander():
    """A node joins during a batch's drain, and loses etcd before the batch's command."""
    c = Cluster(6)
    c.ask_all(range(200), "add", ADD)
    # A plain client keeps the drain going until it leaves.
    player = Socket(ip("n1"), "maria", backend=False)
    command = f"{DECANT} status >{DIR}/seen 2>&1; echo exit $? >>{DIR}/seen"
    flags = ["--no-restart", "--timeout=40s", f"--admin={ip('n2')}:7480", "--exec", command]
    roll = ThreadPoolExecutor(1).submit(c.cli, "roll", "n1", *flags)
    time.sleep(1)
    victim = "n7" if arg("new", 1) else "n6"
    c.start(victim)
    time.sleep(8)
    separate([victim], ["etcd"])
    time.sleep(6)
    player.socket.close()
    say(*roll.result())
    seen = Path(f"{DIR}/seen").read_text().strip() if os.path.exists(f"{DIR}/seen") else "exit 0"
    verdict(not seen.endswith("exit 0"), f"status, as run by the roll's command: {seen[-300:]}")


def etcd_moved():
    """All nodes stop in order, and etcd is then moved by a snapshot."""
    c = Cluster(3)
    c.ask_all(range(50), "add", ADD)
    c.signal(signal.SIGTERM, *c.names)
    assert [it.wait(100) for it in c.nodes.values()] == [0, 0, 0]
    sh(f"etcdctl --endpoints {etcd.url} snapshot save {DIR}/etcd.db")
    etcd.kill()
    sh(f"cd {DIR}; etcdctl snapshot restore etcd.db --data-dir new --initial-cluster-token new")
    Etcd("new")
    for node in c.names * arg("empty", 1):
        shutil.rmtree(f"{DIR}/{node}")
    c.start(*c.names)
    time.sleep(6)
    code, *text = c.cli("directory", "recover", "--etcd", etcd.url, "--without", ",".join(c.names))
    whole = c.settle(20) and sum(it["adds"] == 1 for it in c.ask_all(range(50), "read").values())
    verdict(whole != 50, f"{int(whole)} of 50 actors came back; recover exited with {code}: {text}")


CASES = {"stuck_job": stuck_job, "roll_bystander": roll_bystander, "etcd_moved": etcd_moved}
CASES[sys.argv[1]]()
