"""The whole audit on this machine."""

import json
import random
import re
import shutil
import time
from dataclasses import replace

from .check import verdict
from .check.findings import Findings
from .client import token
from .client.crowd import Load
from .client.load import Plan, address_of
from .client.matches import MatchPlan
from .cluster import network
from .cluster.launcher import Cluster, wait_for
from .faults import attacks, changes, crowds, damage, disks, episodes, forgeries, mishaps, mobs, parking, phases, pressure, probes
from .faults import releases, rewinds, services, stops, stores, values, writers
from .faults.stage import Missed, Stage, Stuck

FAMILIES = (episodes, phases, crowds, probes, writers, stores, attacks, releases, damage, pressure, parking, rewinds)
CATALOGUE = {name: episode for family in FAMILIES for name, episode in family.CATALOGUE.items()}
# Each of these aims at a bug that random faults had missed.
# Starving several nodes comes last, since its backlog would count against the next episode's bound.
AIMED = {**values.CATALOGUE, **forgeries.CATALOGUE, **mishaps.CATALOGUE, **releases.TOGETHER}
AIMED.update({**changes.CATALOGUE, **disks.CATALOGUE, **mobs.CATALOGUE, **pressure.TOGETHER})
AIMED.update({**stops.CATALOGUE, **services.CATALOGUE, "mishap:cut_twice": mishaps.cut_twice})
CATALOGUE.update(AIMED)
# A standard run draws one episode from the catalogue for each of these patterns.
STANDARD = [
    *("drain", "terminate", "moves", "kill:(kept|empty)", "kill:(old|corrupt)", "pause.*", "cut:.*", "cut_.*", "outage"),
    *("drain_(too_many|with_.*)", "death_with_.*"),
    *("claiming:directory", "(prepared|fenced):.*", "(transferred|claiming|claimed):.*_(source|target)", "sockets:.*"),
    *(".*_outage|death_in_doubt", "death_(in_drain|after_drain|in_recovery)", "restart_all", "storm"),
    *("crowd:(calm|cancel)", "crowd:(death|directory)", "held_up", "roll", "hostile"),
]
# Then it plays all of these. They are not drawn, so that a seed that once found a bug still plays the same episodes first.
ALWAYS = [*writers.CATALOGUE, "coordinator_cut", "backlog", "directory_lost", "backlog:saved", "death_after_uncordon"]
ALWAYS += [*stores.CATALOGUE, *attacks.CATALOGUE, *releases.CATALOGUE, *damage.CATALOGUE, *pressure.CATALOGUE, *parking.CATALOGUE]
ALWAYS += [*rewinds.ALWAYS, *AIMED]
GROUPS = ("a", "b", "c")


def programme(options, isolated):
    """The names of the episodes to play, in order."""
    draw = random.Random(options.seed)
    possible = [name for name in CATALOGUE if isolated or not re.search("cut|starved", name)]
    possible = [name for name in possible if isolated and not options.no_doors or "sockets" not in name]
    names = []
    for _ in range(options.rounds):
        if options.only:
            chosen = [name for name in possible if re.fullmatch(options.only, name)]
        else:
            drawn = [name for name in possible if name not in rewinds.CATALOGUE and name not in AIMED]
            matches = ([name for name in drawn if re.fullmatch(pattern, name)] for pattern in STANDARD)
            chosen = [draw.choice(match) for match in matches if match]
        names += draw.sample(chosen, len(chosen))
    if not options.only:
        names += [name for name in ALWAYS if name in possible]
    if not names:
        raise SystemExit(f"--only matches none of: {' '.join(possible)}")
    return names


def play(stage, names, seed):
    """Returns why the programme was not finished, if it wasn't."""
    for index, name in enumerate(names):
        try:
            stage.play(name, CATALOGUE[name], random.Random(f"{seed}/{index}"))
        except Stuck:
            return f"the cluster did not recover from {name}"
        except Missed as missed:
            return f"{name} could not be played: {missed}"
        finally:
            steps = "; ".join(text for _, text in stage.episode["steps"] if text != "mend")
            print(f"{index + 1:3}/{len(names)} {name} ({time.time() - stage.episode['start']:.0f} s): {steps[:400]}", flush=True)
    return None


def secrets_of(cluster):
    secrets = {name: (cluster.credentials / name).read_text().strip() for name in ("token.key", "admin.token")}
    secrets.update({name: (cluster.credentials / name).read_text().splitlines()[1] for name in ("peer.key", "door.key")})
    return {**secrets, "the store's key": cluster.store.secret, "a client's token": token.mint(b"", "").partition(".")[0]}


def audit(options, cluster):
    names = programme(options, cluster.network.isolated)
    cluster.start(network.STORE, *cluster.members)
    if not wait_for(cluster.store.serves, 60):
        raise SystemExit(f"The S3 server did not start. Its log is in {cluster.folder}/logs.")
    cluster.start(*cluster.names)
    if not wait_for(cluster.settled, 60):
        raise SystemExit(f"The cluster did not start. Its logs are in {cluster.folder}/logs.")
    share = {"rate": options.rate / len(GROUPS), "jars": options.nodes * options.idle_actors // len(GROUPS)}
    share.update(plain=bool(cluster.doors), slow_ledgers=options.slow_ledgers)
    plans = [
        Plan(cluster.urls(), str(cluster.credentials), group, options.seed, record=str(cluster.folder / f"{group}.record"), **share)
        for group in GROUPS
    ]
    plans[0].large_ledger = True
    of_matches = replace(MatchPlan(**vars(plans[1])), group="d", record=str(cluster.folder / "d.record"), ledgers=16, jars=1)
    of_matches.rate /= 2
    crowd, findings = Load([*plans, of_matches]), Findings()
    crowd.start()
    time.sleep(2)
    stage = Stage(cluster, findings, [address_of(key) for plan in plans for key in plan.keys()], of_matches.matches(), crowd)
    first_bytes = sum(cluster.store.objects().values())
    unfinished = play(stage, names, options.seed)
    time.sleep(2)
    records = crowd.finish()
    log = "".join(cluster.log(node).read_text(errors="replace") for node in cluster.names)
    if not unfinished:
        stores.expect_no_garbage(stage, first_bytes)
        probes.lone_tells(stage)
        damage.salvage(stage, lambda: probes.lose_too_much(stage))
        try:
            disks.salvage_from_a_slow_replica(stage)
        except Missed as missed:
            unfinished = f"the salvage from a slow replica could not be played: {missed}"
        if stage.last_backup:
            damage.restore(stage, [plan.record for plan in plans])
    cluster.kill(*cluster.processes)

    summary = verdict.judge_files(records, stage.damages)
    summary.findings.merge(findings)
    for episode in stage.episodes:
        verdict.judge_bounds(summary, episode)
    verdict.judge_store(summary, stage.episodes, time.time())
    verdict.judge_breaks(summary, stage.episodes)
    verdict.judge_rewinds(summary, stage.episodes)
    verdict.judge_logs(summary, log, secrets_of(cluster), time.time())
    report = verdict.report(summary, stage.episodes)
    return {"seed": options.seed, **report, "passed": report["passed"] and not unfinished, "unfinished": unfinished}


def run(options):
    isolated = network.isolate()
    folder = options.out.resolve() / str(options.seed)
    shutil.rmtree(folder, ignore_errors=True)
    print(f"Seed {options.seed}. The records, logs and verdict go to {folder}.")
    if not isolated:
        print("Without root this runs on loopback: no cuts, and no doors, so drains hand clients over.")
    with_doors = isolated and not options.no_doors
    hub = network.Bridge() if isolated else network.Loopback()
    cluster = Cluster(folder, options.programs.resolve(), options.s3_server.resolve(), hub, options.nodes, options.set, with_doors)
    try:
        report = audit(options, cluster)
    finally:
        cluster.stop()
    (folder / "verdict.json").write_text(json.dumps(report, indent=1))
    if report["passed"]:
        for record in folder.glob("*.record"):
            record.unlink()
    return report
