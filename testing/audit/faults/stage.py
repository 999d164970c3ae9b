"""Where an episode is played: it does things to the cluster, and says what is promised meanwhile."""

import time
from concurrent.futures import ThreadPoolExecutor

from ..cluster.launcher import wait_for
from ..cluster.network import DIRECTORY, STORE

# The longest waits that docs/guarantees.md allows: with a node lost, and with none.
NODE_LOST_S, NO_NODE_LOST_S = 5, 2
# Long enough that a wait which ends only with the fault is over its bound.
LOST_FOR_S, OUTAGE_S = NODE_LOST_S + 1.5, NO_NODE_LOST_S + 2
DRAIN_S = 90
SETTLE_S = 60
LOAD_STEADY_S = 10


class Stuck(Exception):
    """The cluster did not come back, so no further episode would mean anything."""


class Missed(Exception):
    """A fault could not be placed where it was meant to be."""


def sick_among(statuses):
    return {node for node, status in statuses.items() if status and status["health"]["state"] != "well"}


class Stage:
    def __init__(self, cluster, findings, ledgers, matches, load):
        self.cluster, self.findings, self.ledgers, self.matches = cluster, findings, ledgers, matches
        self.load = load
        self.episodes, self.damages = [], []
        self.first_disks = {node: cluster.copy_disk(node) for node in cluster.names}
        self.objects, self.counters = {}, {}
        self.last_backup = None
        self.sick_when_settled = set()
        self.background = ThreadPoolExecutor(8)

    def play(self, name, episode, random):
        self.random = random
        self.nodes = random.sample(self.cluster.names, len(self.cluster.names))
        self.episode = {"name": name, "start": time.time(), "victims": [], "doors": [], "bounds": [], "steps": []}
        self.episodes.append(self.episode)
        before = self.identities()
        self.promise(NO_NODE_LOST_S)
        self.replaced = set()
        try:
            episode(self)
            self.mend()
            self.await_the_load()
            self.check_shares()
            self.take_stock()
            for node, identity in self.identities().items():
                if identity != before[node] and node not in {*self.episode["victims"], *self.replaced}:
                    self.flag("failed_over", f"{node} was given up, though nothing was done to it")
        finally:
            self.episode["end"] = self.episode["bounds"][-1]["end"] = time.time()

    def await_the_load(self):
        """Where nothing was promised, all clients may have had to dial at once. Their own stall must not count against the next bound."""
        if not self.episode["bounds"][-1]["seconds"] and not self.load.is_steady():
            self.say("wait for the load, which has stalled")
            wait_for(self.load.is_steady, LOAD_STEADY_S)

    def statuses(self):
        return {node: self.cluster.get(node, "/v1/status") for node in self.cluster.names}

    def check_shares(self):
        """A cluster that calls itself settled has given every node that isn't sick, new or uncordoned, its part of actors and doors."""
        statuses = self.statuses()
        sick = sick_among(statuses)
        # A node that has only just become well was no part of what was called settled.
        self.judge_shares({node: status for node, status in statuses.items() if node not in sick | self.sick_when_settled})
        if self.sick_when_settled - sick:
            self.mend()
            self.check_shares()

    def judge_shares(self, statuses):
        if not statuses:
            return
        actors = [status["actors"] for status in statuses.values() if status]
        owners = [door["owner"] for door in (self.cluster.get(self.nodes[0], "/v1/cluster") or {}).get("doors", [])]
        doors = [owners.count(node) for node in statuses]
        if sum(actors) > 100 * len(actors) and min(actors) < sum(actors) / len(actors) / 2 or max(doors) - min(doors) > 1:
            self.flag("unsettled", f"the cluster is called settled with actors {actors} and doors {doors}")

    def take_stock(self):
        """Notes the store's size, and counts what shows that sleeping and garbage collection are really at work."""
        objects, checked = self.cluster.store.objects(), self.findings.checked
        checked["objects_collected"] += len(self.objects.keys() - objects.keys())
        self.objects, self.episode["stored_bytes"] = objects, sum(objects.values())
        for node in self.cluster.names:
            if status := self.cluster.get(node, "/v1/status"):
                self.counters[status["id"]] = status["counters"]
        for counter in ("sleeps", "fetches", "compactions", "backfills", "early_sleeps"):
            checked[counter] = sum(counters[counter] for counters in self.counters.values())

    def identities(self):
        def identity(node):
            status = wait_for(lambda: self.cluster.get(node, "/v1/status"), 5)
            return status and status["id"]

        return {node: identity(node) for node in self.cluster.names}

    def ring_after(self, node):
        """The other nodes, in the order of their ids from this one's on."""
        ids = self.identities()
        ring = sorted(ids, key=lambda name: int(ids[name], 16))
        return ring[ring.index(node) + 1 :] + ring[: ring.index(node)]

    def say(self, text):
        self.episode["steps"].append([round(time.time(), 3), text])

    def flag(self, kind, text):
        self.say(f"VIOLATION {kind}: {text}")
        self.findings.add(kind, time.time(), text)

    def promise(self, seconds, except_by_way_of=()):
        """From now on nothing may wait for longer than `seconds`. None promises nothing."""
        now, bounds = time.time(), self.episode["bounds"]
        if bounds:
            bounds[-1]["end"] = now
        bounds.append({"start": now, "seconds": seconds, "except": list(except_by_way_of)})

    def harm(self, text, *nodes):
        self.say(f"{text} {' '.join(nodes)}")
        self.episode["victims"] += nodes
        self.findings.checked["faults"] += 1

    def sleep(self, least_s, most_s=None):
        time.sleep(self.random.uniform(least_s, most_s or least_s))

    def kill(self, *nodes):
        """Kills the process and leaves its kernel to answer, or switches the machine off."""
        if self.random.random() < 0.5:
            self.harm("kill", *nodes)
            self.cluster.kill(*nodes)
        else:
            self.harm("switch off", *nodes)
            self.cluster.switch_off(*nodes)

    def kill_a_taker_of_doors(self, node, witness):
        """Kills a node, and notes the doors that were on their way to it. It asks beside the kill, so that the kill's timing stays."""
        view = self.background.submit(self.cluster.get, witness, "/v1/cluster")
        self.kill(node)
        died = time.time()
        doors = [door for door in (view.result() or {}).get("doors", []) if door["owner"] == node and door["moving_from"]]
        self.episode["doors"] += [{"url": door["url"], "from": door["moving_from"], "died": died} for door in doors]

    def kill_everything(self):
        self.harm("kill the directory and", *self.nodes)
        self.cluster.kill(*self.nodes, *self.cluster.members)
        self.cluster.clear_memory(*self.nodes)

    def pause(self, *nodes):
        self.harm("pause", *nodes)
        self.cluster.pause(*nodes)

    def cut(self, node, reach=("peers", DIRECTORY), sending=True, hearing=True):
        others = [other for part in reach for other in (self.cluster.names if part == "peers" else [part])]
        way = "" if sending and hearing else " (what it sends)" if sending else " (what it hears)"
        self.harm(f"cut from {', '.join(reach)}{way}:", node)
        if sending:
            self.cluster.network.drop([node], others)
        if hearing:
            self.cluster.network.drop(others, [node])

    def separate(self, some, others):
        """A cut that must cost nobody a connection or a node."""
        self.harm(f"separate {' '.join(some)} from {' '.join(others)}")
        self.cluster.network.drop(some, others)
        self.cluster.network.drop(others, some)

    def rejoin(self, some, others):
        """Heals one cut, and leaves the rest."""
        self.say(f"rejoin {' '.join(some)} with {' '.join(others)}")
        self.cluster.network.let_pass(some, others)
        self.cluster.network.let_pass(others, some)

    def fail_directory(self):
        members = self.cluster.members
        how = self.random.choice(["kill", "pause", "kill two of"])
        self.harm(f"{how} the directory's members")
        if how == "pause":
            self.cluster.pause(*members)
        else:
            self.cluster.kill(*self.random.sample(list(members), 3 if how == "kill" else 2))

    def restore_directory(self):
        self.say("restore the directory")
        self.cluster.resume(*self.cluster.members)
        self.cluster.start(*self.cluster.members)

    def fail_store(self):
        how = self.random.choice(["kill", "pause", "cut off"] if self.cluster.network.isolated else ["kill", "pause"])
        self.harm(f"{how} the store")
        if how == "cut off":
            self.cluster.network.drop(self.cluster.names, [STORE])
        else:
            getattr(self.cluster, how)(STORE)

    def restore_store(self):
        self.say("restore the store")
        self.cluster.network.heal()
        self.cluster.resume(STORE)
        self.cluster.start(STORE)
        if not wait_for(self.cluster.store.serves, SETTLE_S):
            raise Missed("the S3 server did not come back")
        self.say("the store serves")

    def old_disk(self, node):
        """The node's disk as it is now, or as it was before the first episode, many runs of the node ago."""
        return self.first_disks[node] if self.random.random() < 0.5 else self.cluster.copy_disk(node)

    def spoil_disk(self, node, how, old_copy=None):
        self.say(f"{node}'s disk is {how}")
        if how == "corrupt":
            self.cluster.corrupt_disk(node, self.random)
        elif how != "kept":
            self.cluster.replace_disk(node, old_copy if how == "old" else None)

    def start(self, *names):
        self.say(f"start {' '.join(names)}")
        self.cluster.start(*names)

    def owner(self, actor):
        found = wait_for(lambda: self.cluster.where(self.random.choice(self.cluster.running()), [actor]), 5)
        if not found:
            raise Missed(f"nobody knows where {actor} is")
        return found[0]["node"]

    def drain(self, node, within_s=None, patience_s=3):
        status, answer = self.cluster.order(node, "drain", within_s and {"within_ms": round(1000 * within_s)}, patience_s)
        self.say(f"drain {node}: {status} {answer or ''}")
        if status != 200:
            self.flag("drain", f"the order to drain {node} was met with {status} {answer}")
        return time.time()

    def uncordon(self, node):
        self.say(f"uncordon {node}: {self.cluster.order(node, 'uncordon')}")

    def drain_status(self, node):
        return (self.cluster.get(node, "/v1/status") or {}).get("drain")

    def await_safe(self, node, since):
        def safe():
            drain = self.drain_status(node)
            return drain and drain["safe"] and drain

        if drain := wait_for(safe, since + DRAIN_S - time.time()):
            if drain["actors_left"] or drain["connections_left"] or drain["replicas_left"]:
                self.flag("drain", f"{node} says that it is safe, and isn't empty: {drain}")
            self.say(f"{node} is safe after {time.time() - since:.1f} s")
            self.findings.checked["drains"] += 1
            return True
        self.flag("drain", f"{node} was not safe after {DRAIN_S} s: {self.drain_status(node)}")
        return False

    def retire_all(self, orders):
        """Each of several drains is timed from its own order, and its machine goes while the others still drain."""
        waiting = dict(orders)
        while waiting:
            for node, since in list(waiting.items()):
                if (self.drain_status(node) or {}).get("safe") or time.time() > since + DRAIN_S:
                    self.retire(node, waiting.pop(node))
            time.sleep(0.05)

    def retire(self, node, since):
        """Switches a drained machine off the moment that it says it may, and throws its disk away."""
        if self.await_safe(node, since):
            self.cluster.switch_off(node)
            self.cluster.replace_disk(node)
            self.replaced.add(node)

    def unpark(self):
        for node in self.cluster.running():
            self.background.submit(self.cluster.order, node, "unpark")

    def mend(self):
        """Ends every fault, and waits until the cluster is whole."""
        cluster = self.cluster
        self.say("mend")
        cluster.network.heal()
        cluster.resume(*cluster.paused)

        def whole():
            for name, code in cluster.exited().items():
                self.flag("crashed", f"{name} exited with {code}")
            cluster.start(STORE, *cluster.members, *cluster.names)
            statuses = self.statuses()
            for node, status in statuses.items():
                if status and status.get("parked"):
                    cluster.order(node, "unpark")
                if status and status.get("drain"):
                    cluster.order(node, "uncordon")
            self.sick_when_settled = sick_among(statuses)
            return cluster.settled()

        self.unpark()
        if not wait_for(lambda: whole() and (time.sleep(0.5) or whole()), SETTLE_S):
            self.flag("unsettled", f"the cluster was not whole {SETTLE_S} s after the last fault ended")
            self.episode["statuses"] = cluster.describe()
            raise Stuck
