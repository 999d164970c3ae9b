"""A whole cluster is stopped with one signal for each node."""

import signal

from ..cluster.launcher import wait_for
from .stage import SETTLE_S


def in_order(stage):
    """Once all have exited with 0, none of their disks is needed, and no match goes back."""
    cluster = stage.cluster
    stage.promise(None)
    stage.harm("SIGTERM:", *stage.nodes)
    stage.episode["is_clean"] = True
    for node in stage.nodes:
        cluster.signal(signal.SIGTERM, node)
        stage.sleep(0, 0.1)

    def codes():
        return [cluster.processes[node].poll() for node in stage.nodes]

    wait_for(lambda: None not in codes(), SETTLE_S)
    if any(code != 0 for code in codes()):
        stage.flag("drain", f"{SETTLE_S} s after SIGTERM to all, the exit codes were {codes()}")
        return cluster.kill(*stage.nodes)
    stage.say("all have exited, and lose their disks")
    cluster.switch_off(*stage.nodes)
    for node in stage.nodes:
        cluster.replace_disk(node)
    stage.start(*stage.nodes[:3])
    stage.sleep(0, 4)


CATALOGUE = {"stop:in_order": in_order}
