"""A bucket with one oddity, as `case` says. With trigger=0 it has none."""

import time

import bucket
from bucket import BUCKET, Bucket
from common import arg, verdict, wait_for
from rig import Cluster

TRIGGER = arg("trigger", 1)


def no_ranges():
    """It answers a ranged read with the status 200. A new node must refuse it, and say why."""
    Bucket.range_status = 200 if TRIGGER else 206
    cluster = Cluster(3, BUCKET, start=False, url="s3://bucket/game")
    cluster.start(*cluster.names)
    wait_for(lambda: not cluster.alive() or len(cluster.ready()) == 3, 60)
    is_refused = not cluster.alive() and "a read of a range of bytes fails" in cluster.log("n1")
    verdict(is_refused != bool(TRIGGER), f"these nodes run: {cluster.alive()}")


def slow():
    """Each request of one `kind` takes 3.4 s. A new node must join at its first start."""
    cluster, kind = bucket.on_bucket(3), arg("kind", "put")
    Bucket.fault = lambda _, it: it == kind and time.sleep(3.4 * TRIGGER)
    cluster.start("n4")
    wait_for(lambda: "n4" not in cluster.alive() or cluster.status("n4").get("ready"), 90)
    verdict(not cluster.status("n4").get("ready"), f"n4 says {cluster.log('n4')[-300:]}")


def versions():
    """It keeps old versions. Status and doctor must say so."""
    Bucket.keeps_versions = bool(TRIGGER)
    cluster = bucket.on_bucket(3)
    told = ["turn versioning off" in cluster.cli(it)[1] for it in ("status", "doctor")]
    verdict(told != [bool(TRIGGER)] * 2, f"whether status and doctor tell of versions: {told}")


{"no_ranges": no_ranges, "slow": slow, "versions": versions}[arg("case", "")]()
