"""A cluster of real processes on this machine, and the things that can be done to it."""

import base64
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from . import machine
from .admin import Admin
from .network import DIRECTORY, STORE
from .store import Store

# Actors sleep, and garbage is collected and compacted, many times in every episode.
SETTINGS = {
    "protocol.hold_points": "true",
    "protocol.sleep_after_ms": "500",
    "protocol.checkpoint_interval_ms": "1000",
    "protocol.garbage_interval_ms": "1000",
    "protocol.erase_within_ms": "60000",
}
CLONE = "clone"


def wait_for(condition, patience_s, every_s=0.1):
    """The first true value of `condition`, or None."""
    deadline = time.time() + patience_s
    while not (value := condition()):
        if time.time() > deadline:
            return None
        time.sleep(every_s)
    return value


def key_and_value(setting):
    return [part.strip() for part in setting.split("=", 1)]


class Cluster:
    def __init__(self, folder, programs, s3_server, network, nodes, settings, with_doors):
        self.folder, self.programs, self.network = folder, programs, network
        self.addresses = {f"n{index}": f"{network.prefix}.1.{index}" for index in range(1, nodes + 1)}
        self.names = list(self.addresses)
        self.members = {f"etcd{index}": f"{network.prefix}.2.{index}" for index in (1, 2, 3)}
        self.doors = [f"{network.prefix}.128.{index + 1}" for index in range(3 * nodes)] if with_doors else []
        self.settings = [f"{key} = {value}" for key, value in {**SETTINGS, **dict(map(key_and_value, settings))}.items()]
        if self.doors:
            self.settings += [f"doors.addresses = {json.dumps(self.doors)}", 'doors.interface = "eth0"']
            self.settings += [f"doors.port = {machine.DOOR_PORT}"]
        self.credentials = folder / "credentials"
        self.processes, self.paused = {}, set()
        for part in ("logs", "disks"):
            (folder / part).mkdir(parents=True)
        hosts = [word for host in self.doors or self.addresses.values() for word in ("--door", host)]
        subprocess.run([programs / "decant", "credentials", self.credentials, *hosts], check=True, capture_output=True)
        self.admin = Admin(self.credentials)
        (folder / "store.key").write_text(os.urandom(16).hex())
        self.store = Store(s3_server, f"{network.prefix}.3.1", folder / "store.key")
        self.settings += self.store.settings()
        # The version of the game with which each node starts, and the name of what that release changes, if anything.
        self.versions, self.changes = dict.fromkeys(self.names, 1), dict.fromkeys(self.names, "")
        source = Path(__file__).with_name("disk_faults.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-ldl", "-o", folder / "disk_faults.so"], check=True)

    def urls(self):
        if self.doors:
            return [f"wss://{door}:{machine.DOOR_PORT}/" for door in self.doors]
        return [self.url(name) for name in self.names]

    def url(self, name):
        return f"wss://{self.addresses[name]}:{machine.CLIENT_PORT}/"

    def disk(self, name):
        return self.folder / "disks" / name

    def disk_fault(self, name):
        """The file that says what is wrong with a node's disk. See disk_faults.c."""
        return self.folder / f"{name}.fault"

    def program(self, change):
        """Nodes tell builds apart by a hash of the program, so each change gets a copy that ends in its name."""
        original, copy = self.programs / "audit-game", self.folder / "disks" / f"audit-game-{change}"
        if change and not copy.exists():
            copy.write_bytes(original.read_bytes() + change.encode())
            copy.chmod(0o755)
        return copy if change else original

    def log(self, name):
        return self.folder / "logs" / f"{name}.log"

    def running(self):
        return [name for name in self.names if name in self.processes and name not in self.paused]

    def start(self, *names):
        for name in names:
            if name in self.processes:
                continue
            members = list(self.members.values())
            if name in self.members:
                host, addresses = DIRECTORY, members
                command = machine.etcd_command(self.members[name], members, self.disk(name))
            elif name == STORE:
                host, addresses, command = STORE, [self.store.address], self.store.command(self.disk(STORE))
            else:
                host, addresses = name, [self.addresses[name]]
                command = self.node_command(name, host, self.addresses[name], self.disk(name), self.settings)
            self.spawn(name, host, addresses, command)

    def node_command(self, name, host, address, disk, settings):
        file, members = self.folder / f"{host}.toml", self.members.values()
        file.write_text(machine.node_configuration(name, address, members, disk, self.credentials, self.store.url(), settings))
        release = (f"AUDIT_VERSION={self.versions[name]}", f"AUDIT_CHANGE={self.changes[name]}")
        disk_faults = (f"LD_PRELOAD={self.folder / 'disk_faults.so'}", f"AUDIT_DISK_FAULT={self.disk_fault(host)}")
        return ["env", *release, *disk_faults, self.program(self.changes[name]), "--config", file]

    def spawn(self, name, host, addresses, command):
        self.network.plug(host, addresses)
        with open(self.log(name), "ab") as log:
            command = ["setpriv", "--pdeathsig", "KILL", *self.network.inside(host), *command]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    @contextmanager
    def clone(self, name):
        """Runs a copy of a node, with its disk and the address that it gives its peers, on another machine."""
        address, advertised = f"{self.network.prefix}.4.1", f'peers.advertise = "{self.addresses[name]}:{machine.PEER_PORT}"'
        self.spawn(CLONE, CLONE, [address], self.node_command(name, CLONE, address, self.copy_disk(name), [*self.settings, advertised]))
        try:
            yield
        finally:
            self.switch_off(CLONE)

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, *names):
        names = [name for name in names if name in self.processes]
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()
            self.paused.discard(name)

    def switch_off(self, *names):
        for name in names:
            self.network.unplug(name)
        self.kill(*names)
        self.clear_memory(*names)

    def clear_memory(self, *names):
        """All nodes share this machine's /dev/shm. What one has left there for its next run must not outlast a loss of power."""
        disks = {str(self.disk(name)) for name in names}
        for note in Path("/dev/shm").glob("decant-bookmark-*/folder"):
            with suppress(OSError):
                if note.read_text() in disks:
                    shutil.rmtree(note.parent)

    def pause(self, *names):
        self.signal(signal.SIGSTOP, *names)
        self.paused.update(names)

    def resume(self, *names):
        self.signal(signal.SIGCONT, *(name for name in names if name in self.paused))
        self.paused.difference_update(names)

    def exited(self):
        """The processes that ended by themselves since the last call, with their exit codes."""
        codes = {name: process.poll() for name, process in self.processes.items() if process.poll() is not None}
        self.kill(*codes)
        return codes

    def copy_disk(self, name):
        copy = self.disk(f"{name}-copy-{time.time_ns()}")
        copy.mkdir()
        for file in self.disk(name).iterdir():
            try:
                shutil.copy(file, copy)
            except FileNotFoundError:
                pass
        return copy

    def replace_disk(self, name, copy=None):
        shutil.rmtree(self.disk(name))
        if copy:
            shutil.copytree(copy, self.disk(name))

    def corrupt_disk(self, name, random):
        for path in self.disk(name).iterdir():
            if size := path.stat().st_size:
                with open(path, "r+b") as file:
                    for _ in range(20):
                        os.pwrite(file.fileno(), random.randbytes(16), random.randrange(size))

    def get(self, name, path):
        return self.admin.get(self.addresses[name], path)

    def order(self, name, verb, body=None, timeout_s=3):
        return self.admin.call(self.addresses[name], f"/v1/nodes/{name}/{verb}", body or {}, timeout_s)

    def where(self, name, actors):
        status, answer = self.admin.call(self.addresses[name], "/v1/where", {"actors": actors}, timeout_s=3)
        return answer if status == 200 else None

    def move(self, through, actor, to, timeout_s=15, **more):
        return self.admin.call(self.addresses[through], "/v1/move", {"actor": actor, "to": to, **more}, timeout_s)

    def delete(self, through, actor):
        return self.admin.call(self.addresses[through], "/v1/actors/delete", {"actor": actor}, timeout_s=20)

    def health(self, name):
        """What `/healthz` and `/readyz` say to someone without the token."""
        return [self.admin.call(self.addresses[name], path, timeout_s=3, token="")[0] for path in ("/healthz", "/readyz")]

    def command(self, *arguments, timeout_s):
        """Runs the `decant` command. Returns its exit code, or None if it did not end, and what it printed."""
        admin = ",".join(f"{self.addresses[name]}:{machine.ADMIN_PORT}" for name in self.running())
        env = {**os.environ, "DECANT_ADMIN": admin, "DECANT_CREDENTIALS": str(self.credentials)}
        try:
            done = subprocess.run([self.programs / "decant", *arguments], env=env, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            return None, ""
        return done.returncode, done.stdout + done.stderr

    def record(self, key):
        """A value in the directory, by a linearizable read."""
        request = json.dumps({"key": base64.b64encode(f"decant/{key}".encode()).decode()})
        with closing(http.client.HTTPConnection(self.members["etcd1"], machine.ETCD_CLIENT_PORT, timeout=3)) as etcd:
            etcd.request("POST", "/v3/kv/range", request)
            return json.loads(base64.b64decode(json.load(etcd.getresponse())["kvs"][0]["value"]))

    def is_member(self, name, asking):
        members = (self.get(asking, "/v1/cluster") or {}).get("members", [])
        return any(member["identity"]["name"] == name and member["standing"] != "dead" for member in members)

    def settled(self):
        """Whether every node is a member, and says that the cluster needs nothing more."""
        for name in self.names:
            view, status = self.get(name, "/v1/cluster"), self.get(name, "/v1/status")
            if not (view and view["settled"] and view["directory_reachable"]):
                return False
            if not (status and status["ready"] and not status["moves"] and len(view["members"]) == len(self.names)):
                return False
        return True

    def describe(self):
        return {name: [self.get(name, "/v1/status"), self.get(name, "/v1/cluster")] for name in self.names}

    def stop(self):
        self.kill(*self.processes)
        self.clear_memory(*self.names)
        self.store.clean_up()
        shutil.rmtree(self.folder / "disks")
