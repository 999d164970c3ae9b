"""Episodes in which a node drains while the writer of a log that it keeps is cut from the directory.

The cut lasts until the episode is mended, so a drain that waits for the writer's own way to the directory fails.
"""

import time
from functools import partial

from ..cluster.launcher import wait_for
from ..cluster.network import DIRECTORY, STORE
from .probes import Prober
from .stage import DRAIN_S, LOST_FOR_S, NODE_LOST_S, Missed

# Once a node is empty, its drain has this long to name the writer that holds it up.
NAMED_S = 2
# A write that was sent before a cut has landed by then, and its writer, which waits 0.7 s, hasn't yet turned to a replica.
IN_FLIGHT_S = 0.2


class Writer:
    """The owner of the 4 MB ledger."""

    def __init__(self, stage):
        self.stage, self.name = stage, stage.owner(stage.ledgers[0])

    def replicas(self, asking=None):
        """The others that keep its newest segment. Its own view of them is stale."""
        cluster = self.stage.cluster
        asking = asking or next(node for node in cluster.running() if node != self.name)
        members = wait_for(lambda: cluster.get(asking, "/v1/cluster"), 5)["members"]
        replicas = next(member["replicas"] for member in members if member["identity"]["name"] == self.name)
        return [replica for replica in replicas if replica != self.name]

    def counts_on(self, replica):
        """Whether any segment of its log names the replica. The admin API shows only the newest, so this asks etcd."""
        cluster = self.stage.cluster
        record = cluster.record(f"member/{cluster.get(self.name, '/v1/status')['id']}")
        return any(listed["name"] == replica for segment in record["segments"] for listed in segment["replicas"])

    def some_replica(self):
        return self.stage.random.choice(self.replicas())

    def cut(self):
        self.stage.separate([self.name], [DIRECTORY])

    def await_segment_without(self, replica, patience_s):
        if not wait_for(lambda: replica not in self.replicas(asking=replica), patience_s, every_s=0.005):
            raise Missed(f"{self.name} opened no segment without {replica}")

    def await_mid_drain(self, replica):
        """Returns between the new segment and the trim, or at any moment of the drain's first seconds."""
        if self.stage.random.random() < 0.5:
            self.await_segment_without(replica, DRAIN_S)
        else:
            self.stage.sleep(0, 2)

    def retire(self, *replicas, orders=None):
        orders = orders or {replica: self.stage.drain(replica) for replica in replicas}
        self.stage.retire_all(orders)
        gone = orders.keys() - self.stage.cluster.running()
        if not wait_for(lambda: gone.isdisjoint(self.replicas()), 1):
            self.stage.flag("drain", f"{sorted(gone)} said safe, and the log of {self.name} is at {self.replicas()}")

    def die(self):
        """Its disk goes too, so all that it acknowledged during the cut must be with the replicas that the directory names."""
        self.stage.promise(NODE_LOST_S)
        self.stage.kill(self.name)
        self.stage.spoil_disk(self.name, "empty")
        self.stage.sleep(LOST_FOR_S)

    def expect_named_unless_safe(self, replica, since):
        def drain():
            return self.stage.drain_status(replica) or {}

        def is_empty():
            status = drain()
            return status and status["actors_left"] == status["connections_left"] == 0

        def is_named_or_safe():
            status = drain()
            return status.get("safe") or f" of {self.name}" in (status.get("blocked") or "")

        if not wait_for(is_empty, since + DRAIN_S - time.time()):
            self.stage.flag("drain", f"{replica} was not empty after {DRAIN_S} s: {drain()}")
        elif not wait_for(is_named_or_safe, NAMED_S):
            self.stage.flag("drain", f"{replica} was empty for {NAMED_S} s, and didn't name {self.name}: {drain()}")
        self.stage.say(f"after {time.time() - since:.1f} s {replica} says: {drain().get('blocked')}")


def before(stage, writer):
    replica = writer.some_replica()
    writer.cut()
    writer.retire(replica)
    stage.sleep(3)


def midway(stage, writer):
    """The cut lands between the new segment and the trim. A trim follows an upload, so the store stands still until then."""
    replica = writer.some_replica()
    stage.cluster.pause(STORE)
    since = stage.drain(replica)
    writer.await_segment_without(replica, 5)
    writer.cut()
    time.sleep(IN_FLIGHT_S)
    is_midway = writer.counts_on(replica)
    stage.cluster.resume(STORE)
    if not is_midway:
        raise Missed(f"{writer.name} had trimmed its log before the cut")
    writer.retire(orders={replica: since})
    stage.sleep(3)


def writer_dies(stage, writer):
    writer.cut()
    writer.retire(writer.some_replica())
    stage.sleep(stage.random.choice([0, 2]))
    writer.die()


def both_replicas(stage, writer):
    writer.cut()
    writer.retire(*writer.replicas())
    stage.sleep(stage.random.choice([0, 2]))
    writer.die()


def stale_routes(stage, writer):
    """Its view still gives shards to two machines that are off, and players log in to new actors at it."""
    writer.cut()
    writer.retire(*writer.replicas())
    prober = Prober(stage)
    prober.run(prober.log_in(writer.name))


def replica_dies(stage, writer):
    """The writer can't learn that the first is dead, and must still let the second go."""
    first, second = stage.random.sample(writer.replicas(), 2)
    writer.cut()
    stage.drain(first)
    writer.await_mid_drain(first)
    stage.promise(NODE_LOST_S)
    stage.kill(first)
    stage.spoil_disk(first, "empty")
    stage.sleep(LOST_FOR_S)
    writer.retire(second)
    writer.die()


def cancel(stage, writer):
    replica = writer.some_replica()
    writer.cut()
    stage.drain(replica)
    writer.await_mid_drain(replica)
    stage.uncordon(replica)
    stage.sleep(0, 2)
    writer.retire(writer.some_replica())
    writer.die()


def cancels(stage, writer):
    """Each node that could replace a replica has itself been replaced for a drain, which was cancelled."""
    writer.cut()
    for _ in stage.nodes[3:]:
        replica = writer.some_replica()
        stage.drain(replica)
        writer.await_segment_without(replica, DRAIN_S)
        stage.uncordon(replica)
        stage.sleep(1, 2)
    writer.retire(writer.some_replica())
    stage.sleep(3)


def from_replica_too(stage, writer):
    """The two can speak only through a third node. The drain must end while both cuts last, and the log must do without that disk."""
    replica = writer.some_replica()
    stage.promise(None)
    stage.separate([writer.name], [DIRECTORY, replica])
    since = stage.drain(replica)
    writer.expect_named_unless_safe(replica, since)
    stage.promise(NODE_LOST_S)
    writer.retire(orders={replica: since})
    stage.sleep(3)
    writer.die()


def among_strangers(stage, writer):
    """Every node that could replace a replica has started since the cut."""
    replicas = writer.replicas()
    writer.cut()
    for node in stage.nodes:
        if node not in (writer.name, *replicas):
            stage.retire(node, stage.drain(node))
            stage.start(node)
            if not wait_for(lambda: (stage.cluster.get(node, "/v1/status") or {}).get("ready"), 20):
                raise Missed(f"{node} did not join")
    writer.retire(replicas[0])
    writer.die()


def from_successor_too(stage, writer):
    """Nor can it reach the next on the ring of ids, which would replace the replica. Messages between those two wait."""
    taken = writer.replicas()
    successor = next(node for node in stage.ring_after(writer.name) if node not in taken)
    stage.promise(None)
    stage.separate([writer.name], [DIRECTORY, successor])
    stage.sleep(0, 4)
    writer.retire(stage.random.choice(taken))
    stage.rejoin([writer.name], [successor])
    stage.promise(NODE_LOST_S)
    stage.sleep(3)


def play(stage, episode):
    episode(stage, Writer(stage))


EPISODES = (
    *(before, midway, writer_dies, both_replicas, replica_dies, cancel, cancels),
    *(from_replica_too, among_strangers, stale_routes, from_successor_too),
)
CATALOGUE = {f"writer_cut:{episode.__name__}": partial(play, episode=episode) for episode in EPISODES}
