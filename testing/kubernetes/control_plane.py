"""The real API server, controller manager, scheduler and kube-proxy, and a client for the first."""

import json
import os
import ssl
from http.client import HTTPSConnection
from typing import Any

from .machines import MACHINES, OUTSIDE, SCRATCH, address_of, shell, start, until

Object = dict[str, Any]

# Rolls in batches, and the zone in a pod's labels. Both are alpha in 1.34.
GATES = "--feature-gates=MaxUnavailableStatefulSet=true,PodTopologyLabelsAdmission=true"


class RefusedError(Exception):
    def __init__(self, status: int, text: bytes) -> None:
        super().__init__(status, text)
        self.status = status


def api(path: str, method: str = "GET", body: Object | None = None) -> Object:
    trust = ssl.create_default_context(cafile=SCRATCH / "ca.crt")
    connection = HTTPSConnection(OUTSIDE, 6443, context=trust)
    kind = "merge-patch+json" if method == "PATCH" else "json"
    headers = {"Authorization": "Bearer test", "Content-Type": f"application/{kind}"}
    path = path if path.startswith("/") else f"/api/v1/{path}"
    connection.request(method, path, json.dumps(body) if body else None, headers)
    answer = connection.getresponse()
    text = answer.read()
    connection.close()
    if answer.status >= 300:
        raise RefusedError(answer.status, text)
    found: Object = json.loads(text)
    return found


def start_control_plane() -> None:
    _make_keys()
    start(
        "kube-etcd",
        [
            "etcd",
            "--data-dir=kube-etcd",
            "--listen-client-urls=http://127.0.0.1:3379",
            "--advertise-client-urls=http://127.0.0.1:3379",
            "--listen-peer-urls=http://127.0.0.1:3380",
        ],
    )
    server = f"""kube-apiserver {GATES} --etcd-servers=http://127.0.0.1:3379 --cert-dir=.
        --advertise-address={OUTSIDE} --tls-cert-file=tls.crt --tls-private-key-file=tls.key
        --token-auth-file=tokens --service-account-issuer=test --service-account-key-file=tls.key
        --service-account-signing-key-file=tls.key --service-cluster-ip-range=10.96.0.0/16"""
    start("kube-apiserver", server.split())
    until("the API server", lambda: shell("kubectl get --raw /readyz || true") == "ok")
    common = [GATES, "--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"]
    start("kube-scheduler", ["kube-scheduler", *common])
    # No kubelet renews the machines' leases. The last two flags make the autoscaler prompt.
    manager = """kube-controller-manager --controllers=*,-node-lifecycle-controller
        --flex-volume-plugin-dir=flex --horizontal-pod-autoscaler-sync-period=2s
        --horizontal-pod-autoscaler-cpu-initialization-period=0s"""
    start("kube-controller-manager", [*manager.split(), *common])
    for machine in MACHINES:
        _add_machine(machine)
    for number in range(16):
        add_volume(f"disk{number}", "ReadWriteOnce")


def add_volume(name: str, mode: str) -> None:
    folder = SCRATCH / "volumes" / name
    folder.mkdir(parents=True)
    spec = {
        "capacity": {"storage": "10Gi"},
        "accessModes": [mode],
        "hostPath": {"path": str(folder)},
    }
    api("persistentvolumes", "POST", {"metadata": {"name": name}, "spec": spec})


def _make_keys() -> None:
    new = "openssl req -x509 -newkey rsa:2048 -nodes -days 2"
    shell(f"""{new} -subj /CN=ca -keyout ca.key -out ca.crt -addext keyUsage=keyCertSign
        {new} -subj /CN=test -CA ca.crt -CAkey ca.key -keyout tls.key -out tls.crt \
            -addext subjectAltName=IP:{OUTSIDE} -addext basicConstraints=CA:FALSE
        echo test,admin,1,system:masters > tokens""")
    os.environ["KUBECONFIG"] = str(SCRATCH / "kubeconfig")
    shell(f"""kubectl config set-cluster test --server=https://{OUTSIDE}:6443 --certificate-authority=ca.crt
        kubectl config set-credentials test --token=test
        kubectl config set-context test --cluster=test --user=test
        kubectl config use-context test""")


def _add_machine(name: str) -> None:
    size = {"cpu": "8", "memory": "16Gi", "pods": "10"}
    labels = {
        "kubernetes.io/hostname": name,
        "topology.kubernetes.io/zone": f"z{MACHINES[name] % 3}",
    }
    status = {
        "capacity": size,
        "allocatable": size,
        "conditions": [{"type": "Ready", "status": "True"}],
        "addresses": [{"type": "InternalIP", "address": address_of(name)}],
    }
    api("nodes", "POST", {"metadata": {"name": name, "labels": labels}, "status": status})
    api(f"nodes/{name}", "PATCH", {"spec": {"taints": None}})
    # The last four flags keep it from changing anything outside its namespace.
    proxy = f"""kube-proxy --kubeconfig=kubeconfig --hostname-override={name} --proxy-mode=nftables
        --oom-score-adj=0 --conntrack-max-per-core=0 --conntrack-tcp-timeout-established=0
        --conntrack-tcp-timeout-close-wait=0"""
    start(f"kube-proxy-{name}", proxy.split(), name)
