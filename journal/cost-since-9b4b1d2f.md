# What the fixes since 9b4b1d2f cost

Each [bug's entry](bugs/README.md) has its own cost. This is the sum.

## Speed

Both commits ran each workload twice, in turn, on 32 quiet cores: `decant-lab run workloads/NAME.toml`. All twelve runs passed every check, with no reconnect.

| workload | figure | 9b4b1d2f | c5426c38 |
| --- | --- | --- | --- |
| `drain-one` | main number, ms | 45.8, 31.5 | 32.1, 20.8 |
| | drain, s | 3.7, 3.8 | 3.8, 3.8 |
| | a node's memory, MB | 293, 300 | 301, 304 |
| `busy-rooms` | main number, ms | 70.8, 95.2 | 69.5, 70.2 |
| | drain, s | 3.7, 3.8 | 3.7, 3.7 |
| | a node's memory, MB | 303, 307 | 331, 308 |
| `heavy-state` | main number, ms | 24.7, 66.1 | 21.3, 93.3 |
| | drain, s | 2.7, 2.9 | 2.6, 2.6 |
| | a node's memory, MB | 825, 851 | 956, 907 |
| | worst stall, ms | 64, 67 | 108, 81 |

The times differ by less than two runs of one commit do. Memory is higher in all six pairs, by about 11% in `heavy-state`, and nobody has traced that.
The last fixes of stops, orders and the note of a disk's newest file came after c5426c38, and weren't timed. That note adds a sync for each 8 MB of log.

The same with the fixes of format 13, whose twelve runs also passed every check, with no reconnect:

| workload | figure | 9b4b1d2f | 2e8986c8 |
| --- | --- | --- | --- |
| `drain-one` | main number, ms | 33.7, 25.5 | 34.0, 25.0 |
| | drain, s | 3.7, 3.9 | 3.7, 3.7 |
| | a node's memory, MB | 296, 298 | 309, 300 |
| `busy-rooms` | main number, ms | 137.3, 91.8 | 156.0, 134.0 |
| | drain, s | 4.0, 3.9 | 3.9, 3.8 |
| | a node's memory, MB | 336, 316 | 321, 309 |
| `heavy-state` | main number, ms | 26.6, 27.4 | 37.1, 32.8 |
| | drain, s | 3.2, 2.6 | 2.8, 2.8 |
| | a node's memory, MB | 909, 882 | 864, 877 |

The main number is over a quarter higher in `busy-rooms` and `heavy-state`, in all four pairs. Two runs can't settle that, and nobody has traced it. The 11% of memory didn't show again.

The same at 9514f0b0, where all twelve runs passed too, with no reconnect:

| workload | figure | 9b4b1d2f | 9514f0b0 |
| --- | --- | --- | --- |
| `drain-one` | main number, ms | 29.9, 20.7 | 33.4, 24.2 |
| | drain, s | 3.9, 3.7 | 3.9, 3.8 |
| | a node's memory, MB | 295, 293 | 305, 310 |
| `busy-rooms` | main number, ms | 111.0, 96.3 | 111.1, 67.5 |
| | drain, s | 3.8, 3.8 | 3.8, 3.8 |
| | a node's memory, MB | 308, 305 | 320, 314 |
| `heavy-state` | main number, ms | 39.8, 60.0 | 22.6, 50.1 |
| | drain, s | 2.5, 2.9 | 2.8, 3.0 |
| | a node's memory, MB | 911, 996 | 839, 881 |

That quarter didn't show again. `drain-one` is 3.5 ms higher in both pairs, which is less than two runs of one commit differ.

Once each at b48b67ac, where all eight runs passed, with no reconnect:

| workload | figure | 9b4b1d2f | b48b67ac |
| --- | --- | --- | --- |
| `drain-one` | main number, ms | 23.9 | 31.5 |
| | drain, s | 3.7 | 3.8 |
| | CPU for a message, µs | 170 | 168 |
| `busy-rooms` | main number, ms | 62.5 | 223.3 |
| | drain, s | 3.8 | 4.7 |
| | CPU for a message, µs | 459 | 486 |
| `heavy-state` | main number, ms | 83.8 | 106.2 |
| | drain, s | 2.5 | 2.5 |
| `fleet-200` | main number, s | 8.5 | 10.8 |
| | slowest drain, s | 32.6 | 33.7 |
| | CPU for a message, µs | 406 | 416 |

The main number is higher in all four pairs, and over three times in `busy-rooms`, whose quiet delays were higher too. A build ran beside the end of the new `heavy-state`.

**`fleet-200` failed once,** at 04618f2a on another machine, with 238 reconnects and a drain of over 90 s. Its host took a core away, and one sync took 19 s. We first took that for a cost of the fixes.
But the CPU time of a message is within 3% of 9b4b1d2f's, on 12 nodes and on 200. That commit wasn't run on the failing machine, so this isn't settled.
`starved`, `starved-balancer` and `sick-node` passed every check there, once each.

## Availability

- If at most half of the nodes start again after a stop of all, or fewer than three clocks agree, turns wait 10 s for the other clocks.
- A node that fell silent during an outage of etcd is given up 1.5 to 7.5 s after its end, and no longer at once.
- A stop of all lasts as long as its slowest node, and can end with 1.
- A drain in an outage of the store can wait for it, if results wait for room on a disk.
- A command without an answer waits until its order has expired: 17 s, or 65 s for an import.
- A front's move waits for a packet at the new holder.
- Deleted data in a damaged object waits for an operator. That promise was given up, to end a loss.
- After a pause of all machines, timers are late until an operator sets the clock.
- After a loss of power while a member stays off, turns wait until it is given up, and a recovery up to 3 s more.
- A killed process is declared dead 100 to 200 ms later.
- With a slow etcd a move begins two answers later, and an outage can hold its actors for over 2 s.
- While most nodes lack the store, none trims its log. An upload takes three or four reads of one byte.
- A command for a silent node fails 2 s later. A cluster is called settled up to 10 s later after a restart. After a tie of clocks the time can stay behind until an operator sets it.
- A log takes about 2 MiB of small turns for each sync, and not 8.
- What an ended actor has parked stays until an operator acts, and counts against later actors there.
- After a salvage, a letter that may have run holds up its sender's later ones.
- A player's call with a key mostly takes two more commits. An actor can retain 192 MiB, and not 64. Disks are sized for six logs, and not three.

## Formats and protocols

The stored format is 13, and reads 8 to 12. The store has marks under `_directory/`. The peer protocol is 17, so the upgrade is a stop of all nodes. The client protocol stays 2, with the new frames `recall`, `finish` and `clock`,
and with fragments of large messages. A letter between nodes has 9 bytes more, and an order about 18 in its actor until it expires.

## Fixes that bred bugs

Four testers, all models, tried the fixes for under half an hour each. They found 36 bugs, of which the fixes had caused 26. Most of those came from a new refusal or wait that ordinary use also met.
Five more tried the fixes of format 13. They found 20 bugs, of which the fixes had caused 10 and made one likelier. The other nine were gaps in them.
Three more tried the fixes up to 82e7378f. They found 13 bugs, of which the fixes had caused nine. Three fixes were taken back for that.
Four more tried the fixes up to b48b67ac. They found 11 bugs, of which the fixes had caused three. One fix was taken back.
