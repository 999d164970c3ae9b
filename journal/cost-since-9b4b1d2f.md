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

## Availability

- If at most half of the nodes start again after a stop of all, turns wait 10 s for the other clocks.
- A node that fell silent during an outage of etcd is given up 1.5 to 7.5 s after its end, and no longer at once.
- A stop of all lasts as long as its slowest node, and can end with 1.
- A drain in an outage of the store can wait for it, if results wait for room on a disk.
- A command without an answer waits until its order has expired: 17 s, or 65 s for an import.
- A front's move waits for a packet at the new holder.
- Deleted data in a damaged object waits for an operator. That promise was given up, to end a loss.

## Formats and protocols

The stored format is 12, and reads 8 to 11. The peer protocol is 15, so the upgrade is a stop of all nodes. The client protocol stays 2, with the new frames `recall` and `finish`,
and with fragments of large messages. A letter between nodes has 9 bytes more, and an order about 18 in its actor until it expires.

## Fixes that bred bugs

Four testers, all models, tried the fixes for under half an hour each. They found 36 bugs, of which the fixes had caused 26. Most of those came from a new refusal or wait that ordinary use also met.
