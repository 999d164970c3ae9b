"""Stand-ins for the kubelet of every machine, and for the cluster's DNS."""

import contextlib
import itertools
import subprocess
import threading
import time
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException

from .container import HOSTS, Container
from .control_plane import Object, RefusedError, api
from .machines import address_of, plug_pod, say, unplug_pod

RESTART_AFTER_S = 3


@dataclass
class Ending:
    """How a container ended. It `was_told` if its pod had been deleted."""

    pod: str
    image: str
    was_told: bool
    code: int


class Kubelet:
    def __init__(self) -> None:
        self.endings: list[Ending] = []
        self.pods: dict[str, Object] = {}
        self._numbers = itertools.count(2)
        HOSTS.touch()
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        while True:
            known = set(self.pods)
            scheduled = (it for it in api("pods")["items"] if "nodeName" in it["spec"])
            self.pods = {it["metadata"]["uid"]: it for it in scheduled}
            for uid in self.pods.keys() - known:
                threading.Thread(target=self._run_pod, args=[uid], daemon=True).start()
            _publish_names()
            time.sleep(0.3)

    def _run_pod(self, uid: str) -> None:
        pod = self.pods[uid]
        machine, name = pod["spec"]["nodeName"], pod["metadata"]["name"]
        path = f"namespaces/{pod['metadata']['namespace']}/pods/{name}"
        network, address = machine, address_of(machine)
        if not pod["spec"].get("hostNetwork"):
            network, address = plug_pod(machine, next(self._numbers))
        container = Container(pod, network, address)
        while True:
            code = self._tend(uid, path, container, container.start())
            was_told = self._grace(uid) is not None
            self.endings.append(Ending(name, container.spec["image"], was_told, code))
            if was_told or pod["spec"]["restartPolicy"] == "Never":
                break
            _report(path, address, "Running", is_ready=False)
            time.sleep(RESTART_AFTER_S)
        say(f"    {name} on {machine} exited with {code}")
        if network != machine:
            unplug_pod(machine, network)
        _report(path, address, "Failed" if code else "Succeeded", is_ready=False)
        if was_told:
            # The garbage collector may have been quicker.
            with contextlib.suppress(RefusedError):
                api(path, "DELETE", {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}})

    def _grace(self, uid: str) -> int | None:
        grace: int | None = self.pods[uid]["metadata"].get("deletionGracePeriodSeconds")
        return grace

    def _tend(
        self, uid: str, path: str, container: Container, process: subprocess.Popen[bytes]
    ) -> int:
        """Probes the container and passes a deletion on to it, until it exits."""
        readiness, liveness = (_Probe(container, f"{it}Probe") for it in ["readiness", "liveness"])
        reported, kill_at = None, None
        while process.poll() is None:
            if readiness.is_good() != reported:
                reported = bool(readiness.verdict)
                _report(path, container.address, "Running", is_ready=reported)
            if kill_at is None and (grace := self._grace(uid)) is not None:
                kill_at = time.monotonic() + grace
                process.terminate()
            if liveness.has_failed() or (kill_at and time.monotonic() > kill_at):
                process.kill()
            time.sleep(0.2)
        return process.returncode


class _Probe:
    def __init__(self, container: Container, key: str) -> None:
        self.container, self.spec = container, container.spec.get(key)
        self.verdict: bool | None = None
        self.failures, self.due = 0, 0.0

    def is_good(self) -> bool:
        self._ask_if_due()
        return self.verdict is True

    def has_failed(self) -> bool:
        self._ask_if_due()
        return self.verdict is False

    def _ask_if_due(self) -> None:
        if not self.spec or time.monotonic() < self.due:
            return
        self.due, get = time.monotonic() + self.spec["periodSeconds"], self.spec["httpGet"]
        port = next(
            it["containerPort"] for it in self.container.spec["ports"] if it["name"] == get["port"]
        )
        connection = HTTPConnection(self.container.address, port, self.spec["timeoutSeconds"])
        self.failures += 1
        with contextlib.suppress(OSError, HTTPException), contextlib.closing(connection):
            connection.request("GET", get["path"])
            if connection.getresponse().status == 200:
                self.failures, self.verdict = 0, True
        if self.failures >= self.spec["failureThreshold"]:
            self.verdict = False


def _report(path: str, address: str, phase: str, *, is_ready: bool) -> None:
    now = time.strftime("%FT%TZ", time.gmtime())
    ready = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}
    status = {"phase": phase, "podIP": address, "podIPs": [{"ip": address}], "conditions": [ready]}
    api(f"{path}/status", "PATCH", {"status": {"startTime": now, **status}})


def _publish_names() -> None:
    """Writes the names of services and their pods into the /etc/hosts that all containers share."""
    lines = []
    for part in api("/apis/discovery.k8s.io/v1/endpointslices")["items"]:
        metadata = part["metadata"]
        service = f"{metadata['labels']['kubernetes.io/service-name']}.{metadata['namespace']}.svc"
        for it in part["endpoints"] or []:
            if it["conditions"]["ready"]:
                lines.append(f"{it['addresses'][0]} {it.get('hostname')}.{service} {service}\n")
    text = "".join(sorted(lines))
    if text != HOSTS.read_text():
        HOSTS.write_text(text)
