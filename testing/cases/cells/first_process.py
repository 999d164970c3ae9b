"""A node is process 1, as in the Dockerfile and the chart. It gets one SIGTERM `after` so many
seconds of its start, while the bucket takes 0.2 s for each answer. The game's `main` first `loads_ms`."""

import os
import signal
import time
from pathlib import Path

from bucket import Bucket, on_bucket
from common import arg, verdict, wait_for
from rig import ADD

cluster = on_bucket(3)
cluster.ask_all(range(100), "add", ADD)
Bucket.fault = lambda self, kind: time.sleep(0.2)
cluster.env.setdefault("n4", {})["LOADS_MS"] = arg("loads_ms", "0")
cluster.start(
    "n4", wrapper=["unshare", "-mpf", "--mount-proc", "--kill-child"], flags=["--supervised"]
)
outer = cluster.nodes["n4"].pid
game = int(wait_for(lambda: Path(f"/proc/{outer}/task/{outer}/children").read_text(), 5, 0.001))
time.sleep(arg("after", 0.2))
os.kill(game, signal.SIGTERM)
wait_for(lambda: "n4" not in cluster.alive(), 30)
status = cluster.status("n4")
verdict(
    "n4" in cluster.alive(),
    f"30 s after SIGTERM at the latest: exit code {cluster.nodes['n4'].poll()}, ready "
    f"{status.get('ready')}, drain {status.get('drain')}, actors {status.get('actors')}",
)
