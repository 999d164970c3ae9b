"""One bridge, a namespace for each machine, and no route out. The audit's own namespace holds the clients."""

import os
import random
import subprocess
import sys

INSIDE = "DECANT_AUDIT_ISOLATED"
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
CLIENTS, DIRECTORY, STORE = "clients", "directory", "store"


def isolate():
    """Runs this program again in namespaces of its own, so that all it makes ends with it. False if it may not."""
    if INSIDE in os.environ:
        return True
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        return False
    os.execvpe("unshare", [*UNSHARE, sys.executable, *sys.orig_argv[1:]], {**os.environ, INSIDE: "1"})


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Loopback:
    """What is left without root: no doors and no cuts."""

    isolated = False

    def __init__(self):
        self.prefix = f"127.{random.SystemRandom().randrange(1, 255)}"

    def plug(self, machine, addresses):
        pass

    def unplug(self, machine):
        pass

    def inside(self, machine):
        return []

    def heal(self):
        pass


class Bridge:
    isolated = True
    prefix = "10.88"

    def __init__(self):
        self.plugged = {}
        shell(f"""
            mkdir -p /run/netns; mount -t tmpfs none /run/netns
            ip link set lo up
            ip link add hub address 02:00:00:00:00:01 type bridge stp_state 0 mcast_snooping 0
            ip address add {self.prefix}.0.1/16 dev hub; ip link set hub up
            nft add table bridge cuts
            for hook in input forward output; do
              nft add chain bridge cuts $hook "{{ type filter hook $hook priority 0; }}"
            done""")

    def plug(self, machine, addresses):
        if machine in self.plugged:
            return
        self.plugged[machine] = addresses
        # A machine keeps its hardware address across a reboot.
        hardware = "02:00:" + ":".join(f"{int(part):02x}" for part in addresses[0].split("."))
        shell(f"""
            ip netns add {machine}
            ip link add {machine} type veth peer name eth0 address {hardware} netns {machine}
            ip link set {machine} master hub up
            for address in {" ".join(addresses)}; do ip -n {machine} address add $address/16 dev eth0; done
            ip -n {machine} link set lo up; ip -n {machine} link set eth0 up""")

    def unplug(self, machine):
        """Switches the machine off: its kernel sends nothing more, and forgets its routes."""
        if self.plugged.pop(machine, None):
            shell(f"ip link delete {machine}; ip netns delete {machine}")

    def inside(self, machine):
        return ["nsenter", f"--net=/run/netns/{machine}"]

    def drop(self, senders, receivers):
        self.rule("drop", senders, receivers)

    def let_pass(self, senders, receivers):
        self.rule("accept", senders, receivers)

    def rule(self, fate, senders, receivers):
        """Decides on every packet from one of `senders` to one of `receivers`. The newest rule wins."""
        rules = []
        for sender in senders:
            for receiver in set(receivers) - {sender}:
                if sender == CLIENTS:
                    rules.append(f'output oifname "{receiver}"')
                elif receiver == CLIENTS:
                    rules.append(f'input iifname "{sender}"')
                else:
                    rules.append(f'forward iifname "{sender}" oifname "{receiver}"')
        script = "".join(f"insert rule bridge cuts {rule} {fate}\n" for rule in rules)
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def lose(self, percent):
        """Drops a share of all packets, the clients' too."""
        for hook in ("input", "forward", "output"):
            shell(f"nft add rule bridge cuts {hook} numgen random mod 100 '<' {percent} drop")

    def heal(self):
        shell("nft flush table bridge cuts")
