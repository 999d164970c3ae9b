# Two hundred nodes on one machine

`fleet-200.toml` and `rolling-50.toml` put a million actors and 400,000 streams on 32 virtual cores and one disk. Each row is one run.
*Stolen* is the seconds that all cores together waited for the host.

| workload | change | what happened | stolen |
| --- | --- | --- | --- |
| `fleet-200` | a beat of 3 ms | Drains took over 90 s; 599 moves were given up for a silent target. Logging in took 103 s, and the logs filled 34 GB. | 29 |
| `fleet-200` | a beat of 32 ms; overload no longer feeds itself | Drains within 41 s, nothing lost, but 4,203 reconnects. Quiet p99 1.1 s, main number 15.8 s, 258 µs a message. | 32 |
| `fleet-200` | + pace by delay, lazy acknowledgements, pinned cores | Drains within 60 s; the directory often didn't answer in time. Stopped before its verdict. | 1,193 |
| `rolling-50` | the same, a beat of 13 ms | No error, no reconnect, 637,022 actors moved, drains within 25 s. Quiet p99 220 ms, main number 2.6 s, 285 µs a message. | 196 |

## What we learned

**First the disk.** A node syncs once or more in every beat, and a sync takes at least 4 KB. At 3 ms, 200 nodes ask for 60,000 syncs a
second from a disk that gives 25,000, and the padding alone fills it at 100 MB/s. On separate disks this doesn't arise, so the remedy is
the lab's: it lengthens the beat with the number of nodes. Writes then took under 2 ms.

**Then the cores.** The machine is about 80% busy before any drain, a sixth of it in the kernel's receiving of packets. With 200 nodes a
node has only a few messages in a beat, each for a different peer, so nothing is batched: a message costs a packet and a wake-up on every
hop, and twice what it costs with 8 nodes. A drain's work comes on top, and queues.

We cut what isn't a player's message. A client's acknowledgement used to go on to its actor at once, a packet of its own; now it goes
with the next message unless 2 KB have piled up. On a long beat the loop dozes between passes and doesn't wake for each packet.

**The directory was not the limit** while it had cores: 2,592 writes for 50 drains, and no message met more than 2 redirects.

## Not tried

- Writing to each peer once a beat, and not once a pass.
- Sending mail through a few relays, so that links carry batches. It costs a hop.
- Copying only the leaving keeper's copy, a third of the bytes that a new segment writes.
- 117,808 sockets moved where 100,000 were on the drained nodes. Doors that head for a node just before it begins to drain may explain it.
