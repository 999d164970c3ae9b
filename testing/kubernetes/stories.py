"""What happens to a release while its players play."""

import json
import os
import time

from .control_plane import api
from .kubelet import Kubelet
from .machines import MACHINES, OUTSIDE, ROOT, SCRATCH, address_of, say, shell, start, until
from .metrics import Metrics, start_metrics
from .release import Release

# The programs of the release before. Without those, today's build plays it.
PREVIOUS = os.environ.get("PREVIOUS")


def front(kubelet: Kubelet) -> None:
    """No plain WebSocket breaks, no login fails, and every pod that is stopped exits with 0."""
    say("install, behind a front")
    release = Release("front", "10.0.9.9", "privileged")
    release.upgrade("image=game:0", *([] if PREVIOUS else ["front.settings=hold_version=true"]))
    release.settle(6, "game:0")
    say(release.decant("nodes") + release.decant("doctor"))
    kubelet.endings.clear()
    players = release.players(40)
    for step in [_upgrade_decant, _roll, _go_back_from_a_crash, _evict, _back_up, _scale]:
        step(release)
        players.check()
        rough = [it for it in kubelet.endings if it.code and it.image != "game:broken"]
        # etcd ends itself by the signal that it was sent.
        assert all(it.image == "etcd:3.7" and it.was_told for it in rough), rough
    players.finish()
    say(release.decant("status"))
    _change_the_doors(release, kubelet)


def _change_the_doors(release: Release, kubelet: Kubelet) -> None:
    say("upgrade to other doors, which is refused")
    chart = f"{ROOT}/deploy/kubernetes --reuse-values"
    refusal = release.helm(f"upgrade decant {chart} --set front.doors=12 2>&1 || true")
    assert "no roll can change that" in refusal, refusal
    say("uninstall, and install with those doors")
    kubelet.endings.clear()
    release.helm("uninstall decant")
    until("the pods' end", lambda: not release.pods() + release.pods("decant-forwarder"), 120)
    assert [it.code for it in kubelet.endings] == [0] * 6, kubelet.endings
    release.upgrade("front.doors=12")
    release.settle(6, "game:1")
    say(release.decant("doctor"))


def _upgrade_decant(release: Release) -> None:
    def version() -> int:
        return int(json.loads(release.decant("status --json || true"))["upgrade"]["version"])

    say("upgrade Decant itself, and roll back")
    before = version()
    release.upgrade()
    release.settle(6, "game:1")
    release.helm("rollback decant")
    release.settle(6, "game:0")
    say("upgrade it again, and finish")
    release.upgrade()
    release.settle(6, "game:1")
    assert version() == before, "the version has risen by itself"
    release.decant("upgrade finish")
    until("the next version", lambda: version() == before + 1)


def _roll(release: Release) -> None:
    say("upgrade, in batches of two")
    release.upgrade("image=game:2")
    release.settle(6, "game:2")
    assert release.most_away == 2, release.most_away
    say("roll back")
    release.helm("rollback decant")
    release.settle(6, "game:1")
    assert release.most_away == 2, release.most_away


def _go_back_from_a_crash(release: Release) -> None:
    def broken() -> list[str]:
        pods = (
            it for it in release.pods() if it["spec"]["containers"][0]["image"] == "game:broken"
        )
        return [it["metadata"]["name"] for it in pods]

    say("upgrade to a game that can't start, and roll back")
    release.upgrade("image=game:broken")
    until("a batch of the broken game", lambda: len(broken()) == 2)
    time.sleep(15)
    assert len(broken()) == 2, "the roll has gone on"
    release.helm("rollback decant")
    # A StatefulSet replaces nothing while a whole batch is unready.
    # kubectl's own wait can miss the end of a pod whose name is taken again at once.
    release.kubectl(f"delete pod --wait=false --ignore-not-found {' '.join(broken())}")
    release.settle(6, "game:1")


def _evict(release: Release) -> None:
    say("evict three nodes, of which the budget allows two")
    assert [release.evict(f"decant-{number}") for number in range(3)] == [True, True, False]
    release.settle(6, "game:1")
    for name in [release.holder(), "decant-etcd-0"]:
        machine = api(f"namespaces/{release.name}/pods/{name}")["spec"]["nodeName"]
        say(f"drain the machine of {name}, and switch its network off")
        release.kubectl(f"drain {machine} --delete-emptydir-data")
        shell(f"ip link set {machine} down")
        release.settle(6, "game:1")
        shell(f"ip link set {machine} up; kubectl uncordon {machine}")


def _back_up(release: Release) -> None:
    say("back up")
    release.kubectl("create job now --from=cronjob/decant-backup")
    release.kubectl("wait job/now --for=condition=complete --timeout=120s")
    assert len(list(release.shared.glob("backups/*/manifest.json"))) == 1


def _scale(release: Release) -> None:
    say("turn autoscaling on, under a high load")
    start_metrics()
    Metrics.cpu = "2"
    scaling = [
        "nodes.replicas=4",
        "nodes.batch=1",
        "autoscaling.maxReplicas=7",
        "autoscaling.calmSeconds=0",
    ]
    release.upgrade(*scaling)
    release.settle(7, "game:1")
    assert release.most_away == 0, "turning it on has stopped nodes"
    release.upgrade(*scaling, "autoscaling.cpuPercent=40")
    release.settle(7, "game:1")
    assert release.most_away == 0, "an upgrade has undone the autoscaler's work"
    say("scale in, under a low load")
    Metrics.cpu = "10m"
    release.settle(4, "game:1")
    assert release.most_away == 1, release.most_away


def balancer(kubelet: Kubelet) -> None:
    """No login fails while a pod is evicted. HAProxy stands for the cloud's load balancer."""
    say("install, behind a Service, with an etcd of its own and restricted pods")
    etcd = f"""etcd --data-dir=own-etcd --listen-client-urls=https://{OUTSIDE}:2379
        --advertise-client-urls=https://{OUTSIDE}:2379 --client-cert-auth
        --trusted-ca-file=ca.crt --cert-file=tls.crt --key-file=tls.key"""
    start("own-etcd", etcd.split())
    release = Release("balancer", OUTSIDE, "restricted")
    release.kubectl("create secret generic own-etcd --from-file=ca.crt,tls.crt,tls.key")
    release.upgrade()
    release.settle(4, "game:1")
    _start_balancer(release)
    kubelet.endings.clear()
    players = release.players(0)
    say("evict two nodes, of which the budget allows one")
    assert [release.evict(f"decant-{number}") for number in range(2)] == [True, False]
    release.settle(4, "game:1")
    players.finish()
    assert [it.code for it in kubelet.endings] == [0], kubelet.endings


def _start_balancer(release: Release) -> None:
    service = api(f"namespaces/{release.name}/services/decant-clients")["spec"]
    port, health = service["ports"][0]["nodePort"], service["healthCheckNodePort"]
    # It checks as the chart's annotations ask, and hides no failure by a second try.
    lines = ["global", "maxconn 1000", "listen clients", f"bind {OUTSIDE}:443", "retries 0"]
    lines += [
        "timeout connect 3s",
        "timeout client 1h",
        "timeout server 1h",
        "option httpchk GET /healthz",
    ]
    lines += [
        f"server {it} {address_of(it)}:{port} check port {health} inter 5s fall 2"
        for it in MACHINES
    ]
    (SCRATCH / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    start("haproxy", ["haproxy", "-f", "haproxy.cfg"])
    # At first it takes every machine for a good one.
    time.sleep(10)
