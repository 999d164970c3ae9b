"""Actors whose `on_delete` hangs are deleted. With ms=1000 it is only slow."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from common import arg, verdict
from rig import ADD, Cluster

cluster = Cluster(3, start=False)
for node in cluster.names:
    cluster.env[node]["DELETE_MS"] = str(arg("ms", 600_000))
cluster.start_all()
actors = [f"cell/{key}" for key in range(30)]
assert len(cluster.answers(actors, "add", ADD)) == len(actors)

with ThreadPoolExecutor(len(actors)) as pool:
    codes = list(pool.map(lambda actor: cluster.cli("actor", "delete", actor)[0], actors))
deleted = {actor for actor, code in zip(actors, codes, strict=True) if code == 0}
assert deleted, codes
time.sleep(3)
code, listing, errors = cluster.cli("quarantine")
assert code == 0, errors
left = deleted & set(re.findall(r"^cell/\d+", listing, re.MULTILINE))
verdict(left, f"{len(left)} of the {len(deleted)} deleted actors stayed in quarantine")
