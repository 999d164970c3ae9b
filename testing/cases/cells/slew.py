"""One machine of five has a clock that is 4 s behind, and NTP slews it until it is right. drain=1
drains its node first."""

import time

from common import arg, verdict
from rig import ADD, Cluster

BEHIND = arg("ms", 4000)
PPM = arg("ppm", 60_000)
keys = range(50)
cluster = Cluster(5, start=False)
cluster.shift_clock("n1", -BEHIND)
cluster.start(*cluster.names)
assert cluster.settle()


def lead():
    return (
        min(it["now_ms"] for it in cluster.ask_all(keys, "add", ADD).values()) - time.time() * 1000
    ) / 1000


assert abs(lead()) < 0.3
if arg("drain", 1):
    assert cluster.cli("drain", "n1")[0] == 0
cluster.shift_clock("n1", -BEHIND, PPM, BEHIND)
time.sleep(BEHIND / PPM * 1000)
at_once = lead()
time.sleep(arg("after", 15))
later = lead()
verdict(
    max(at_once, later) > 0.5,
    f"no clock was ever ahead, and all are right now; cx.now() is {at_once:.1f} s ahead of them, "
    f"and {later:.1f} s after {arg('after', 15)} s more",
)
