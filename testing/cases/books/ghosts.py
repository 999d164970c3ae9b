"""ghosts.py [when=during|after] [why=join|drain] [players=600] [rounds=8] [ms=2]: a door moves, and
its target loses power. The players whose connections break don't come back. When do their actors,
which have PRESENCE, hear of it? `ms` is the round trip between nodes."""

import contextlib
import random
import selectors
import socket
import threading
import time

from common import Socket, arg, say, verdict, wait_for
from rig import Cluster, lag, pool

why = arg("why", "join")
c = Cluster(count=3 if why == "join" else 5, doors=4 if why == "join" else 5)
selector = selectors.DefaultSelector()
moved = {}
broken = {}
rooms = [f"saved/r{n}" for n in range(40)]


def listen():
    pinged = 0
    while True:
        for key, _ in selector.select(0.05):
            name, link = key.data
            while frame := link.receive(0):
                if frame["type"] == "moved":
                    moved[name] = frame["node"]
                if not link.data:
                    break
            if (
                not frame
                and key.fileobj.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != b"\1"
            ):
                broken[name] = time.time()
                selector.unregister(key.fileobj)
                key.fileobj.close()
        if time.time() > pinged + 2:
            pinged = time.time()
            for key in list(selector.get_map().values()):
                with contextlib.suppress(OSError):
                    key.data[1].send(type="ping")


def fill(count):
    """New players take the places of those that are gone."""
    taken = {key.data[0].split("-")[1] for key in list(selector.get_map().values())}

    def enter(n):
        link = Socket(c.doors[n % len(c.doors)], f"p{count}-{n}", 7444, backend=False)
        link.send(type="join", channel=0, actor=rooms[n * 7 // 3 % 40], subscribe=False)
        selector.register(link.socket, selectors.EVENT_READ, (f"p{count}-{n}", link))

    list(pool.map(enter, [n for n in range(arg("players", 600)) if str(n) not in taken]))
    time.sleep(2)


threading.Thread(target=listen, daemon=True).start()


def told():
    times, books = {}, c.dump(rooms)
    assert len(books) == len(rooms)
    for lines in books.values():
        for ms, what, name in map(str.split, lines):
            if what in ("away", "leave") and int(ms) / 1000 > died:
                times.setdefault(name, int(ms) / 1000 - noticed)
    return times


if why == "join":
    c.names.append("n4")
for count in range(1, arg("rounds", 8) + 1):
    if why == "drain" and count > 1:
        c.start(*c.names)
        c.order("n1", "uncordon")
        time.sleep(1)
        c.settle()
    fill(count)
    moved.clear()
    broken.clear()
    c.start(*c.names)
    for it in c.names:
        lag(it, arg("ms", 1.0) / 4)
    if why == "drain":
        c.order("n1", "drain")
    assert wait_for(lambda: moved, 40, 0.0005), "no door moved"
    target = next(iter(moved.values()))
    time.sleep(3 if arg("when", "during") == "after" else random.SystemRandom().uniform(0, 0.02))
    c.pause(target)
    died = time.time()
    c.switch_off(target)
    say(target, "lost power;", len(moved), "sockets had moved")
    wait_for(
        lambda target=target: all(
            it["identity"]["name"] != target or it["standing"] == "dead"
            for it in c.api("cluster")["members"]
        ),
        20,
    )
    noticed = time.time()
    say("its death is noticed")
    time.sleep(10)
    if set(broken) - set(told()):
        break
say("problems", c.problems())
wait_for(lambda: set(broken) <= set(told()), arg("patience", 90), 4)
times = told()
late = sorted(round(times.get(it, 999), 1) for it in broken if times.get(it, 999) > 10)
say(
    "the others were told after at most",
    round(max([it for it in times.values() if it <= 10], default=0), 1),
)
verdict(
    bool(late),
    f"at death {count}, {len(late)} of {len(broken)} players whose connections broke still counted "
    f"as present 10 s after it was noticed; on_away came after {late[:1] + late[-1:]} s",
)
