"""Twelve sound nodes in three zones. Every link between two zones has a round trip of `ms`, and no
other fault."""

import asyncio
import threading
import time

from common import arg, ip, say, verdict
from rig import ADD, Cluster

MS = arg("ms", 30)
loop = asyncio.new_event_loop()
cluster = Cluster(12, zones=3, start=False)


async def carry(source, sink, delay):
    queue = asyncio.Queue()

    async def deliver():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - loop.time())
            if not data:
                return sink.close()
            sink.write(data)

    delivering, data = loop.create_task(deliver()), True
    while data:
        try:
            data = await source.read(1 << 16)
        except OSError:
            data = b""
        queue.put_nowait((loop.time() + delay, data))
    await delivering


async def link(source, back):
    sender = int(back.get_extra_info("peername")[0].split(".")[3])
    receiver = back.get_extra_info("sockname")[1] - 8000
    try:
        answers, onward = await asyncio.open_connection(ip(f"n{receiver}"), 7400)
    except OSError:
        return back.close()
    delay = MS / 2000 * (sender % 3 != receiver % 3)
    await asyncio.gather(carry(source, onward, delay), carry(answers, back, delay))


for node in cluster.names:
    loop.run_until_complete(asyncio.start_server(link, "10.77.0.1", 8000 + int(node[1:])))
threading.Thread(target=loop.run_forever, daemon=True).start()
# The ring is drawn anew at each start.
for start in range(1, 1 + arg("starts", 4)):
    cluster.kill(*cluster.names)
    for node in cluster.names:
        cluster.start(node, extra=f'peers.advertise="10.77.0.1:{8000 + int(node[1:])}"')
    time.sleep(30)
    assert len(cluster.ask_all(range(200), "add", ADD)) == 200
    health = {
        it["name"]: (it["health"]["state"], it["health"]["round_trip_us"] // 1000, it["actors"])
        for it in cluster.statuses()
    }
    say(start, health)
    if sick := [node for node, it in health.items() if it[0] != "well"]:
        say(cluster.cli("status")[1])
        break
verdict(
    sick,
    f"in start {start}, {len(sick)} of 12 sound nodes are called sick, and "
    f"{sum(it[0] == 'emptying' for it in health.values())} has emptied itself",
)
