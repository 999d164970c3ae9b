"""The check of shares judges a node that has just become well, but only once the cluster has said again that it is settled."""

import itertools
import unittest
from unittest.mock import Mock, patch

from ..faults.stage import Stage

NAMES = ["n1", "n2", "n3"]


def violations(before, after, n2_before=1000):
    """The health and actors of n3 at each reading of `settled`, and from the last one on. The others end with 1,000 actors."""
    readings = itertools.chain(before, itertools.repeat(after))
    now = next(readings)

    def get(node, path):
        state, actors = now if node == "n3" else ("well", n2_before if node == "n2" and now != after else 1000)
        return {"health": {"state": state}, "actors": actors} if path == "/v1/status" else {"doors": []}

    def settled():
        nonlocal now
        now = next(readings)
        return True

    cluster = Mock(names=NAMES, members=[], paused=[], get=get, settled=settled, exited=dict, running=list)
    findings = Mock()
    stage = Stage(cluster, findings, [], [], None)
    stage.nodes, stage.episode = NAMES, {"steps": []}
    with patch("time.sleep", return_value=None):
        stage.mend()
        stage.check_shares()
    return [call.args[0] for call in findings.add.call_args_list]


class Shares(unittest.TestCase):
    def test_a_well_node_without_its_share_is_reported_though_it_gets_it_a_moment_later(self):
        self.assertEqual(violations([("well", 0)] * 3, ("well", 1000)), ["unsettled"])

    def test_a_node_that_becomes_well_after_the_last_reading_has_time_to_get_its_share(self):
        self.assertEqual(violations([("emptying", 0), ("emptying", 0), ("well", 0)], ("well", 1000)), [])

    def test_it_is_reported_if_the_cluster_is_then_called_settled_without_that(self):
        self.assertEqual(violations([("emptying", 0)] * 2, ("well", 0)), ["unsettled"])

    def test_a_node_that_becomes_well_excuses_no_other(self):
        self.assertEqual(violations([("emptying", 0), ("emptying", 0), ("well", 0)], ("well", 1000), n2_before=0), ["unsettled"])
