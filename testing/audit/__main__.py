"""python3 -m testing.audit: see README.md."""

import argparse
import json
import os
import random
import resource
import socket
import sys
import tempfile
import time
from pathlib import Path

from .check import verdict
from .client.crowd import Load
from .client.load import Plan
from .client.matches import MatchPlan
from .cluster import machine
from .run import run


def drive(options):
    """Loads a cluster that somebody else runs and harms. Knowing no timeline, it reports breaks and delays unjudged."""
    # Fresh names, so that several drivers, and several runs, can share a cluster.
    prefix = os.urandom(3).hex()
    share = {"rate": options.rate / options.workers, "jars": options.idle_actors // options.workers}
    share.update(ledgers=options.ledgers, patience_s=options.patience, quirks=not options.steady, plain=options.plain)
    records = options.records or Path(tempfile.mkdtemp(prefix="audit-"))
    records.mkdir(parents=True, exist_ok=True)
    groups = [f"{prefix}w{worker}" for worker in range(options.workers)]
    doors, credentials = options.doors.split(","), str(options.credentials)
    plan = MatchPlan if options.matches else Plan
    crowd = Load([plan(doors, credentials, group, options.seed, record=f"{records}/{group}.record", **share) for group in groups])
    crowd.start()
    start = time.time()
    print(f"The load runs for {options.seconds} s from {start:.1f}. Its records go to {records}.", flush=True)
    time.sleep(options.seconds)
    summary = verdict.judge_files(crowd.finish())
    if options.max_delay:
        bound = {"start": start, "end": time.time(), "seconds": options.max_delay, "except": []}
        summary.actor_waits.clear()
        verdict.judge_bounds(summary, {"bounds": [bound]})
    per_second = round(summary.findings.checked["acknowledged"] / options.seconds)
    report = {"seed": options.seed, "start": start, "acknowledged_per_second": per_second, **verdict.report(summary)}
    options.out.write_text(json.dumps(report, indent=1))
    return report


def addresses(hosts):
    return [socket.gethostbyname(host) for host in hosts.split(",")]


def node(options):
    options.data.mkdir(parents=True, exist_ok=True)
    data, file = options.data.resolve(), Path(tempfile.mkdtemp(prefix="audit-")) / "node.toml"
    address, members = addresses(options.host)[0], addresses(options.etcd)
    name = options.name or options.host
    credentials = options.credentials.resolve()
    file.write_text(machine.node_configuration(name, address, members, data, credentials, options.snapshots, options.set))
    os.execv(options.program, [options.program, "--config", file])


def etcd(options):
    os.execvp("etcd", machine.etcd_command(addresses(options.host)[0], addresses(options.etcd), options.data))


def parser():
    top = argparse.ArgumentParser(prog="python3 -m testing.audit", description="Checks Decant's promises from outside.")
    commands = top.add_subparsers(required=True)

    def command(function, text):
        sub = commands.add_parser(function.__name__, help=text, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        sub.set_defaults(function=function)
        return sub.add_argument

    seed = {"type": int, "default": random.randrange(1 << 32), "help": "picks the faults and the load"}
    rate = {"type": float, "default": 2400, "help": "clients' messages a second, in all"}
    setting = {"action": "append", "default": [], "metavar": "KEY=VALUE", "help": "a further line of a node's file"}
    host = {"required": True, "help": "this machine's name or address"}
    members = {"required": True, "help": "the hosts of etcd's members, with commas"}
    credentials = {"type": Path, "required": True, "help": "the folder that `decant credentials` made"}

    add = command(run, "start a cluster here, harm it under load, and judge the record")
    add("--seed", **seed)
    add("--rate", **rate)
    add("--set", **setting)
    add("--only", metavar="PATTERN", help="play every episode whose name matches, in place of the standard draw")
    add("--rounds", type=int, default=1, help="how many times to draw")
    add("--nodes", type=int, default=6, help="at least 6")
    add("--idle-actors", type=int, default=12000, help="for each node")
    add("--slow-ledgers", action="store_true", help="give some ledgers slow turns or slow saves, so that moves have to wait for them")
    add("--no-doors", action="store_true", help="hand clients over, though sockets could move")
    add("--programs", type=Path, default="target/release", help="the folder of audit-game and decant")
    add("--s3-server", type=Path, default="target/tools/bin/weed", help="SeaweedFS, which `make audit` installs")
    add("--out", type=Path, default="target/audit", help="the folder for runs")

    add = command(drive, "load a running cluster of audit-game, and judge the record")
    add("--doors", required=True, help="URLs, with commas")
    add("--credentials", **credentials)
    add("--seconds", type=float, required=True)
    add("--out", type=Path, default="verdict.json", help="the verdict")
    add("--records", type=Path, help="a folder for the records")
    add("--seed", **seed)
    add("--rate", **rate)
    add("--workers", type=int, default=2, help="processes")
    add("--ledgers", type=int, default=24, help="for each worker, with three connections each")
    add("--idle-actors", type=int, default=0, help="in all")
    add("--plain", action="store_true", help="make half of the players plain clients")
    add("--matches", action="store_true", help="make three quarters of the ledgers real-time")
    add("--steady", action="store_true", help="no visitors, and no clients that drop or stall on purpose")
    add("--max-delay", type=float, help="seconds that a message may wait")
    add("--patience", type=float, default=60, help="seconds to wait at the end for what is owed")

    add = command(node, "become a node on this machine")
    add("--host", **host)
    add("--name", help="the node's name, if not the host's")
    add("--etcd", **members)
    add("--credentials", **credentials)
    add("--snapshots", required=True, metavar="URL", help="the object store: s3://BUCKET/PREFIX or file:///SHARED")
    add("--data", type=Path, required=True)
    add("--program", default="target/release/audit-game", help="the game")
    add("--set", **setting)

    add = command(etcd, "become a member of etcd on this machine")
    add("--host", **host)
    add("--etcd", **members)
    add("--data", type=Path, required=True)
    return top


def show(report):
    print("Checked:", ", ".join(f"{count:,} {what.replace('_', ' ')}" for what, count in report["checked"].items()))
    print("Delay in ms:", report["delay_ms"], "Longest stall of the load itself in s:", report["longest_stall_of_the_load_s"])
    for example in report["examples"]:
        print("{kind} (promise {promises}) at {time:.2f}, in {during}: {text}".format(**example))
    violations = {kind: count for kind, count in report["violations"].items() if count}
    outcome = "PASSED" if report["passed"] else f"FAILED {violations} {report.get('unfinished') or ''}"
    print(f"{outcome} with seed {report['seed']}")


if __name__ == "__main__":
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    arguments = parser().parse_args()
    result = arguments.function(arguments)
    show(result)
    sys.exit(0 if result["passed"] else 1)
