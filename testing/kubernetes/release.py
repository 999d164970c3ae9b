"""One installation of the chart, and what an operator does with it."""

import re
import time

from .control_plane import Object, RefusedError, add_volume, api
from .machines import ROOT, SCRATCH, shell, until
from .players import Players


class Release:
    """It has a namespace of its own, and the values in the file of the same name."""

    def __init__(self, name: str, host: str, security: str) -> None:
        self.name, self.host = name, host
        self.keys, self.shared = SCRATCH / f"{name}-keys", SCRATCH / "volumes" / name
        self.most_away = 0
        shell(f"""kubectl create namespace {name}
            kubectl label namespace {name} pod-security.kubernetes.io/enforce={security}
            decant credentials {self.keys} --door {host}; rm {self.keys}/ca.key""")
        self.kubectl(f"create secret generic decant --from-file={self.keys}")
        add_volume(name, "ReadWriteMany")
        shell(f"install -d -o 10001 {self.shared}/store {self.shared}/backups")
        size = {"requests": {"storage": "1Gi"}}
        spec = {"accessModes": ["ReadWriteMany"], "volumeName": name, "resources": size}
        claim = {"metadata": {"name": "shared"}, "spec": spec}
        api(f"namespaces/{name}/persistentvolumeclaims", "POST", claim)

    def kubectl(self, words: str) -> str:
        return shell(f"kubectl --namespace {self.name} {words}")

    def helm(self, words: str) -> str:
        return shell(f"helm --namespace {self.name} {words}")

    def upgrade(self, *settings: str) -> None:
        values = f"--values {ROOT}/testing/kubernetes/{self.name}.yaml"
        values += "".join(f" --set {it}" for it in settings)
        self.helm(f"upgrade --install decant {ROOT}/deploy/kubernetes {values}")

    def decant(self, words: str) -> str:
        admin = ",".join(f"{it['status']['podIP']}:7480" for it in self.pods() if is_ready(it))
        return shell(f"decant --credentials {self.keys} --admin {admin} {words}")

    def players(self, staying: int) -> Players:
        token = shell(f"decant --credentials {self.keys} token --backend players 'counter/*'")
        return Players(self.host, self.keys / "ca.pem", token.strip(), staying)

    def pods(self, app: str = "decant") -> list[Object]:
        pods: list[Object] = api(f"namespaces/{self.name}/pods?labelSelector=app={app}")["items"]
        return pods

    def evict(self, pod: str) -> bool:
        """Returns whether the disruption budget allows it."""
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
        try:
            api(f"namespaces/{self.name}/pods/{pod}/eviction", "POST", eviction)
        except RefusedError as refusal:
            if refusal.status != 429:
                raise
            return False
        return True

    def settle(self, nodes: int, image: str) -> None:
        """Waits until every roll has ended. `most_away` is then the most nodes that stopped at once."""
        self.most_away = 0
        time.sleep(1)
        until(f"{nodes} nodes of {image}", lambda: self._is_settled(nodes, image), 600)

    def _is_settled(self, nodes: int, image: str) -> bool:
        pods = self.pods()
        self.most_away = max(
            self.most_away, sum("deletionTimestamp" in it["metadata"] for it in pods)
        )
        for it in api(f"/apis/apps/v1/namespaces/{self.name}/statefulsets")["items"]:
            counts = [
                it["status"].get(key)
                for key in ["replicas", "updatedReplicas", "availableReplicas"]
            ]
            if counts != [it["spec"]["replicas"]] * 3:
                return False
        others = self.pods("decant-forwarder") + self.pods("decant-etcd")
        images = [it["spec"]["containers"][0]["image"] for it in pods]
        return images == [image] * nodes and all(map(is_ready, pods + others))

    def holder(self) -> str:
        """The forwarder that has the address."""
        found = re.search(r"front .* is at ([\w-]+)", self.decant("status"))
        assert found, "no forwarder has the address"
        return found[1]


def is_ready(pod: Object) -> bool:
    conditions = {it["type"]: it["status"] for it in pod["status"].get("conditions", [])}
    return conditions.get("Ready") == "True" and "deletionTimestamp" not in pod["metadata"]
