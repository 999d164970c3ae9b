"""What all rigs have alike. A script's settings are its arguments of the form KEY=VALUE.

Importing this starts the script anew in namespaces of its own. They have no route out, and all
that the script starts or mounts ends with it.
"""

import base64
import hmac
import http.client
import json
import os
import signal
import socket
import struct
import subprocess as sp
import sys
import time
import traceback
from pathlib import Path
from types import MappingProxyType

if not os.environ.get("IN_RIG"):
    unshare = ["unshare", "-nmpf", "--mount-proc", "--kill-child"]
    os.execvpe(
        "unshare", [*unshare, sys.executable, "-uB", *sys.argv], {**os.environ, "IN_RIG": "1"}
    )

PROJECT = os.environ["PROJECT"]
BIN = f"{PROJECT}/target/cases"
DECANT = f"{PROJECT}/target/release/decant"
DIR = "/run/data"
ARGS = dict(word.split("=", 1) for word in sys.argv[1:] if "=" in word)
T0 = time.time()
NOTHING = MappingProxyType({})
UPGRADE = (
    b"GET / HTTP/1.1\r\nHost: game\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


def arg(name, default):
    return type(default)(ARGS.get(name, default))


def program(game):
    return f"{PROJECT}/target/release/case-{game}"


def sh(script):
    return sp.run(["sh", "-ec", script], check=True, stdout=sp.PIPE, text=True).stdout.strip()


def say(*words, sep=" "):
    print(f"[{time.time() - T0:6.1f}]", *words, sep=sep, flush=True)


def verdict(has_shown, words):
    """Ends the script. The runner reads its exit code and this last line."""
    print(" ".join(words.split()), flush=True)
    os._exit(int(bool(has_shown)))


def rig_failed(*error):
    traceback.print_exception(*error)
    os._exit(2)


def wait_for(check, most, every=0.1):
    end = time.time() + most
    while not (result := check()) and time.time() < end:
        time.sleep(every)
    return result


sys.excepthook = rig_failed
sh(f"""mount -t tmpfs none /run; mkdir /run/netns {DIR}; mount --bind "$WORK" {DIR}
mount -t tmpfs none /dev/shm; ip link set lo up""")
doors = [f"--door=127.0.1.{n}" for n in range(1, 10)]
sp.run([DECANT, "credentials", f"{DIR}/cred", *doors], check=True, stdout=sp.DEVNULL)
ADMIN = Path(f"{DIR}/cred/admin.token").read_text().strip()


def token(subject, life=86400, backend=False, credentials=f"{DIR}/cred"):
    def b64(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    key = Path(f"{credentials}/token.key").read_bytes().strip()
    claims = {"sub": subject, "exp": int(time.time() + life), "actors": ["*"], "backend": backend}
    text = b64(b'{"alg":"HS256","typ":"JWT"}') + b"." + b64(json.dumps(claims).encode())
    return (text + b"." + b64(hmac.digest(key, text, "sha256"))).decode()


def make_hub():
    """The bridge that joins all machines. The script itself is at 10.77.0.1."""
    sh("""ip link add hub address 02:00:00:00:00:01 type bridge stp_state 0 mcast_snooping 0
    ip address add 10.77.0.1/16 dev hub; ip link set hub up; nft add table bridge cuts
    for hook in input forward output; do
        nft add chain bridge cuts $hook "{ type filter hook $hook priority 0; }"
    done""")


def mac(address):
    return "02:00:" + socket.inet_aton(address).hex(":")


def plug(machine, address):
    """Makes a machine, which is a network namespace on the hub, unless it exists."""
    if os.path.exists(f"/run/netns/{machine}"):
        return
    sh(f"""ip netns add {machine}
    ip link add {machine} type veth peer name eth0 address {mac(address)} netns {machine}
    ip link set {machine} master hub up; ip -n {machine} address add {address}/16 dev eth0
    ip -n {machine} link set lo up; ip -n {machine} link set eth0 up""")


def separate(some, others):
    for senders, receivers in (some, others), (others, some):
        rule = f"iifname {{ {', '.join(senders)} }} oifname {{ {', '.join(receivers)} }} drop"
        sh(f"nft 'insert rule bridge cuts forward {rule}'")


def heal():
    sh("nft flush table bridge cuts")


def spawn(machine, command, **options):
    inside = ["nsenter", f"--net=/run/netns/{machine}"]
    with open(f"{DIR}/{machine}.log", "a") as out:
        return sp.Popen([*inside, *command], stdout=out, stderr=out, **options)


class Etcd:
    """One member, on the machine `etcd`."""

    url = "http://10.77.2.1:2379"

    def __init__(self, name="etcd"):
        plug("etcd", "10.77.2.1")
        command = f"""etcd --data-dir={DIR}/{name} --initial-cluster-token={name}
            --listen-client-urls={self.url} --advertise-client-urls={self.url}
            --auto-compaction-mode=revision --auto-compaction-retention=10000
            --backend-batch-limit=100 --logger=zap --log-level=error"""
        self.process = spawn("etcd", command.split())

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)


def ip(node):
    return f"10.77.1.{node[1:]}"


class Nodes:
    """The nodes n1, n2 and so on, each on a machine of its own."""

    def __init__(self, game, count, extra="", zones=0, url=None):
        self.game = game
        self.names = [f"n{n + 1}" for n in range(count)]
        self.extra = extra
        self.zones = zones
        self.etcd = [Etcd.url]
        self.store = f"{DIR}/store"
        self.url = url or f"file://{self.store}"
        self.nodes = {}
        self.paused = set()
        self.env = {}
        os.makedirs(self.store)

    def zone(self, node):
        return int(node[1:]) % self.zones

    def start(self, *nodes, url=None, extra="", wrapper=(), flags=()):
        for node in nodes:
            plug(node, ip(node))
        for node in nodes:
            if node in self.alive():
                continue
            zone = f'zone="z{self.zone(node)}"' if self.zones else ""
            Path(f"{DIR}/{node}.toml").write_text(f"""
                name="{node}"
                data_dir="{node}"
                tls=false
                cores={arg("cores", 2)}
                credentials.dir="cred"
                peers.listen="{ip(node)}:7400"
                clients.listen="{ip(node)}:7442"
                admin.listen="{ip(node)}:7480"
                directory.etcd={json.dumps(self.etcd)}
                snapshots.url="{url or self.url}"
                {zone}
                {extra}
                {self.extra}""")
            command = [*wrapper, program(self.game), *flags, "--config", f"{DIR}/{node}.toml"]
            env = {"PATH": os.environ["PATH"], **self.env.get(node, {})}
            self.nodes[node] = spawn(node, command, env=env, cwd=DIR)

    def start_all(self):
        self.start(*self.names)
        assert self.settle(), f"the cluster did not start: {self.problems()}"
        assert wait_for(lambda: len(self.ready()) == len(self.names), 10)

    def preload(self, node, library, **env):
        """Has the node's next run load a library of `faults`."""
        self.env[node] = {"LD_PRELOAD": f"{BIN}/{library}.so", **env}

    def disk(self, *nodes, mb_per_s=0, sync_ms=0):
        """Slows these nodes' disks, or makes them quick again. Call it before they start, too."""
        for node in nodes:
            self.preload(node, "disk", DISK_FILE=f"{DIR}/{node}.disk")
            file = os.open(f"{DIR}/{node}.disk", os.O_RDWR | os.O_CREAT)
            os.ftruncate(file, 24)
            os.pwrite(file, struct.pack("2q", int(mb_per_s * 1e6), sync_ms * 1000), 0)
            os.close(file)

    def signal(self, number, *nodes):
        for node in nodes:
            if node in self.nodes:
                self.nodes[node].send_signal(number)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        self.paused -= set(nodes)
        for node in self.nodes.keys() & nodes:
            self.nodes.pop(node).wait()

    def pause(self, *nodes):
        self.signal(signal.SIGSTOP, *nodes)
        self.paused |= set(nodes)

    def resume(self, *nodes):
        self.signal(signal.SIGCONT, *nodes)
        self.paused -= set(nodes)

    def alive(self):
        return [node for node, process in list(self.nodes.items()) if process.poll() is None]

    def running(self):
        return [node for node in self.alive() if node not in self.paused]

    def api(self, path, body=None, node=None, timeout=2):
        error = "no node runs"
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        for it in [node] if node else self.running():
            try:
                link = http.client.HTTPConnection(ip(it), 7480, timeout=timeout)
                link.request(method, f"/v1/{path}", text, {"Authorization": f"Bearer {ADMIN}"})
                return json.load(link.getresponse())
            except (OSError, ValueError, http.client.HTTPException) as failure:
                error = repr(failure)
        return {"error": error}

    def order(self, node, verb):
        return self.api(f"nodes/{node}/{verb}", {}, node, 4)

    def status(self, node):
        return self.api("status", node=node)

    def owner(self, actor):
        found = self.api("where", {"actors": [actor]})
        return found[0]["node"] if isinstance(found, list) else None

    def cli_env(self):
        admins = ",".join(f"{ip(node)}:7480" for node in self.running())
        return {"DECANT_ADMIN": admins, "DECANT_CREDENTIALS": f"{DIR}/cred", "DECANT_NO_TLS": "1"}

    def cli(self, *words):
        """The exit code of a `decant` command, its output and its errors."""
        done = sp.run(
            [DECANT, *words],
            capture_output=True,
            text=True,
            timeout=120,
            env=self.cli_env(),
            check=False,
        )
        return done.returncode, done.stdout, done.stderr

    def is_settled(self):
        for node in self.alive():
            view = self.api("cluster", node=node)
            if not (view.get("settled") and view["directory_reachable"]):
                return False
            active = [it for it in view["members"] if it["standing"] == "active"]
            if sorted(it["identity"]["name"] for it in active) != sorted(self.alive()):
                return False
        return True

    def settle(self, most=90):
        return wait_for(self.is_settled, most, 0.2)

    def statuses(self):
        return [status for node in self.running() if "name" in (status := self.status(node))]

    def ready(self):
        return [it["name"] for it in self.statuses() if it["ready"] and not it["drain"]]

    def problems(self):
        return [f"{it['name']}: {problem}" for it in self.statuses() for problem in it["problems"]]

    def log(self, node):
        return Path(f"{DIR}/{node}.log").read_text(errors="replace")

    def answers(self, actors, name, body=NOTHING, patience=30, node=None):
        """The answers of those actors that give one in time."""
        link = Socket(ip(node or wait_for(self.ready, 30)[0]), "reader")
        waiting, end, results = dict(enumerate(actors)), time.time() + patience, {}
        for channel, actor in waiting.items():
            link.send(type="join", channel=channel, actor=actor, subscribe=False)
            link.send(type="ask", channel=channel, name=name, body=dict(body))
        while waiting and (frame := link.receive(end)):
            if frame["type"] in ("answer", "failed", "closed") and frame["channel"] in waiting:
                actor = waiting.pop(frame["channel"])
                link.send(type="leave", channel=frame["channel"])
                if frame["type"] == "answer":
                    results[actor] = frame["body"]
        link.socket.close()
        return results


def text_frame(frame):
    data = json.dumps(frame).encode()
    if len(data) < 126:
        size = bytes([128 | len(data)])
    elif len(data) < 65536:
        size = b"\xfe" + struct.pack(">H", len(data))
    else:
        size = b"\xff" + struct.pack(">Q", len(data))
    return b"\x81" + size + bytes(4) + data


class Socket:
    """A plain, blocking client."""

    def __init__(self, host, subject, port=7442, backend=True, patience=10, hello=(), **options):
        self.socket = socket.create_connection((host, port), patience)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(UPGRADE)
        self.data = b""
        self.text = b""
        self.channels = {}
        while b"\r\n\r\n" not in self.data:
            self.data += self.more()
        self.data = self.data.partition(b"\r\n\r\n")[2]
        usual = {"type": "hello", "token": token(subject, backend=backend, **options)}
        self.send(**usual | dict(hello))
        self.welcome = self.receive(time.time() + patience)

    def more(self):
        if not (data := self.socket.recv(1 << 18)):
            raise ConnectionError
        return data

    def send(self, **frame):
        self.socket.settimeout(30)
        self.socket.sendall(text_frame(frame))

    def receive(self, end):
        try:
            while True:
                if len(data := self.data) >= 2:
                    start = {126: 4, 127: 10}.get(data[1], 2)
                    size = int.from_bytes(data[2:start], "big") if start > 2 else data[1]
                    if len(data) >= start + size:
                        body, self.data = data[start : start + size], data[start + size :]
                        if data[0] & 15 in (0, 1):
                            self.text += body
                            if data[0] & 128:
                                text, self.text = self.text, b""
                                return json.loads(text)
                        if data[0] & 15 == 9:
                            self.socket.sendall(b"\x8a" + bytes([128 | size]) + bytes(4) + body)
                        continue
                self.socket.settimeout(max(0.001, end - time.time()))
                self.data += self.more()
        except (OSError, ValueError):
            return None

    def ask(self, actor, name, body, patience=10):
        """The frame that ends the ask, or None."""
        if actor not in self.channels:
            self.channels[actor] = len(self.channels)
            self.send(type="join", channel=self.channels[actor], actor=actor)
        self.send(type="ask", channel=self.channels[actor], name=name, body=body)
        end, outcomes = time.time() + patience, ("answer", "failed", "closed", "error")
        while (frame := self.receive(end)) and frame["type"] not in outcomes:
            pass
        return frame
