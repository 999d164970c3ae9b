"""An etcd of three members, of which one has a `fault`. The other two stay a sound majority. Then a
node is killed, and its actors must answer again."""

import contextlib
import json
import signal
import socket
import subprocess as sp
import threading
import time

from common import DIR, arg, plug, say, spawn, verdict
from rig import ADD, Cluster, etcd

fault = arg("fault", "stray")
keys = range(100)
members = {}
delays = {}
etcd.kill()
hosts = {f"m{n}": f"10.77.2.1{n}" for n in (1, 2, 3)}


def start_member(name, founders):
    plug(name, host := hosts[name])
    members[name] = spawn(
        name,
        [
            "etcd",
            f"--name={name}",
            f"--data-dir={DIR}/{name}-{len(founders)}",
            "--pre-vote",
            "--backend-batch-limit=100",
            "--logger=zap",
            "--log-level=error",
            *(
                f"--{flag}-urls=http://{host}:{port}"
                for flag, port in {
                    "listen-client": 2379,
                    "advertise-client": 2379,
                    "listen-peer": 2380,
                    "initial-advertise-peer": 2380,
                }.items()
            ),
            "--initial-cluster=" + ",".join(f"{it}=http://{hosts[it]}:2380" for it in founders),
        ],
    )


def etcdctl(name, *words):
    return json.loads(
        sp.run(
            ["etcdctl", f"--endpoints={hosts[name]}:2379", "-wjson", *words],
            capture_output=True,
            check=False,
        ).stdout
        or "null"
    )


def leads(name):
    return (it := etcdctl(name, "endpoint", "status")) and it[0]["Status"].get("leader") == it[0][
        "Status"
    ]["header"]["member_id"]


for name in hosts:
    start_member(name, hosts)


def carry(source, sink, name):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(delays.get(name, 0))
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(name):
    def serve():
        for near, _ in iter(listener.accept, None):
            try:
                far = socket.create_connection((hosts[name], 2379))
            except OSError:
                near.close()
                continue
            for one, other in (near, far), (far, near):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=(one, other, name), daemon=True).start()

    listener = socket.create_server(("10.77.0.1", 0))
    threading.Thread(target=serve, daemon=True).start()
    return f"http://10.77.0.1:{listener.getsockname()[1]}"


cluster = Cluster(5, start=False)
cluster.etcd = [relay(name) for name in hosts]
cluster.start_all()
assert len(cluster.ask_all(keys, "add", ADD)) == len(keys)
leader = next(filter(leads, hosts))
followers = [it for it in hosts if it != leader]
members[followers[0]].kill()
members[followers[0]].wait()
# Its machine is set up anew, and its etcd hasn't been told of the others.
if fault == "stray":
    start_member(followers[0], followers[:1])
# It is in another zone. The other follower then stalls a few times, for half a second.
delays[followers[0]] = 0.002
for _ in range(5):
    time.sleep(3)
    members[followers[1]].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    members[followers[1]].send_signal(signal.SIGCONT)
time.sleep(arg("wait", 0))
cluster.kill("n5")
began = time.time()
found = cluster.ask_all(keys, "read", patience=60, node="n1")
took = time.time() - began
say(cluster.problems())
verdict(
    len(found) < len(keys),
    f"{took:.1f} s after a node's death, {len(found)} of {len(keys)} actors have answered",
)
