"""Machines as network namespaces on one Ethernet segment, and the programs that run on them."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LOGS = ROOT / "target/kubernetes"
# Only this run's mount namespace has that folder.
SCRATCH = Path("/run/scratch")
# The address of the test itself, of the control plane, and of the load balancer.
OUTSIDE = "10.0.0.1"
MACHINES = {f"m{number}": number for number in range(1, 9)}

_began = time.monotonic()


def say(text: str) -> None:
    print(f"{time.monotonic() - _began:6.1f}  {text.strip()}", flush=True)


def _inside(namespace: str | None) -> list[str]:
    return ["ip", "netns", "exec", namespace] if namespace else []


def shell(script: str, namespace: str | None = None) -> str:
    command = [*_inside(namespace), "sh", "-ec", script]
    done = subprocess.run(command, capture_output=True, text=True, cwd=SCRATCH, check=False)
    if done.returncode:
        raise RuntimeError(f"{script}\n{done.stdout}{done.stderr}")
    return done.stdout


def start(
    name: str, command: list[str], namespace: str | None = None, env: dict[str, str] | None = None
) -> subprocess.Popen[bytes]:
    """Starts a program. It ends with this run's namespace of processes, if not before."""
    with (LOGS / f"{name}.log").open("ab") as log:
        command = [*_inside(namespace), *command]
        return subprocess.Popen(command, stdout=log, stderr=log, cwd=SCRATCH, env=env)


def until(what: str, test: Callable[[], object], seconds: int = 300) -> None:
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {seconds} s: {what}")
        time.sleep(0.5)


def address_of(machine: str) -> str:
    return f"10.0.1.{MACHINES[machine]}"


def build_network() -> None:
    """Each machine routes its own pods' addresses, without NAT. Nothing has a route out."""
    shell(f"ip link set lo up; ip link add br0 up type bridge; ip addr add {OUTSIDE}/16 dev br0")
    for machine in MACHINES:
        shell(f"""ip netns add {machine}
            ip link add {machine} up master br0 type veth peer eth0 netns {machine}""")
        card = f"ip link set lo up; ip link set eth0 up; ip addr add {address_of(machine)}/16"
        shell(f"{card} dev eth0; sysctl -qw net.ipv4.ip_forward=1", machine)
    for here in [None, *MACHINES]:
        others = (it for it in MACHINES if it != here)
        routes = (f"ip route add 10.244.{MACHINES[it]}.0/24 via {address_of(it)}" for it in others)
        shell("\n".join(routes), here)


def plug_pod(machine: str, number: int) -> tuple[str, str]:
    """Returns the new pod's namespace and its address."""
    pod, address = f"pod{number}", f"10.244.{MACHINES[machine]}.{number}"
    shell(f"""ip netns add {pod}
        ip -n {machine} link add {pod} up type veth peer eth0 netns {pod}
        ip -n {machine} route add {address} dev {pod}""")
    card = f"ip link set lo up; ip link set eth0 up; ip addr add {address} dev eth0"
    shell(f"{card}; ip route add default via {address_of(machine)} dev eth0 onlink", pod)
    return pod, address


def unplug_pod(machine: str, pod: str) -> None:
    shell(f"ip -n {machine} link del {pod}; ip netns del {pod}")
