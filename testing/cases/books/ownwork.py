"""ownwork.py [mbits=100] [queue=50] [kb=200] [nodes=5]: all machines have equal links, and no
fault. One busy room's answers fill the link of whichever node has it."""

from common import arg, ip, say, verdict
from players import Players, watch
from rig import Cluster

c = Cluster(count=arg("nodes", 5), doors=arg("doors", 0))
room = "saved/room"
p = Players(
    [
        (c.doors[n % len(c.doors)], 7444) if c.doors else (ip(c.names[n % len(c.names)]), 7442)
        for n in range(arg("players", 20))
    ],
    [room],
    answer_bytes=1000 * arg("kb", 200),
)
emptied = []
last = None


def look():
    global last
    states = {it["name"]: it["health"] for it in c.statuses()}
    now = c.owner(room), {name: it["state"] for name, it in states.items() if it["state"] != "well"}
    if now != last:
        say(
            "room on",
            *now,
            "round trips",
            {name: it["round_trip_us"] // 1000 for name, it in states.items()},
        )
        emptied.extend(
            name for name, it in now[1].items() if it == "emptying" and last[1].get(name) != it
        )
        last = now


watch(c, p, arg("seconds", 80), look, 20)
say(c.cli("status")[1])
say("lost", p.lost(c))
assert p.answered
verdict(
    bool(emptied),
    f"nodes that emptied themselves, though only the room's own work slowed them: {emptied}",
)
