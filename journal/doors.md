# Moving sockets

A drain must take 5,000 connections along, and the main number is close to the worst case over their players. So no
packet may be dropped (a retransmit timeout is 200 ms), and nothing slow may run on the event loop.

**Decision:** a door's address belongs to no interface. While it leaves, its packets are steered in user space.

All figures are from one 32-core machine **at a load of 50 or more from other work**. They are upper bounds.

## Holding a flow's packets

| option | for | against |
| --- | --- | --- |
| An nftables set, changed for each batch | The feasibility probe did it: 5,000 sockets in 0.9 s, 9 ms at worst | A netlink transaction for each batch, and then a wait for packets that were already past the rule |
| A BPF map at the tc hook | Updates take microseconds | The same wait; a BPF loader, or hand-written bytecode |
| The whole door through a TUN device | Holding a flow is a hash map insert | Needs nftables or forwarding to get there, `/dev/net/tun`, and `rp_filter` off |
| **The whole door through a packet socket, and back in by a raw socket** | The same, with one route change for each door | Packets of moved flows cross both event loops until the flip |

Only the last was built. Its one wait for packets in flight happens once for each door, on another thread. Passed-on packets
use the ordinary link between the nodes, so they can't overtake their release, and they work on a routed network.

## An address that dies with its process

The plan was a kernel address with a short lifetime that the node keeps renewing, and a firewall rule against resets. A
short experiment in two namespaces showed that neither is needed. With a `local` route in a table that only TCP and
ICMP look at, the kernel did not answer ARP, did not reset a SYN, and accepted as soon as a transparent socket listened.
So the process answers ARP, and a dead one leaves a silent host. The price: a client that dials an unowned door waits for
its timeout, and is not refused.

## What it costs

`cargo bench -p decant-edge`: CPU time of the event loop's thread, user and kernel, with 5,000 TLS connections. Three runs.

| | µs for each connection |
| --- | --- |
| Move, at the source | 37 to 47 |
| Move, at the target | 53 to 72 |
| One 64-byte message read and answered, with the client's kernel on the same thread | 18 to 35 |

The profile of a move is flat. An idle TLS connection takes 15.3 KB, since s2n-tls's two buffers are freed after each record.

A batch of 12 is thus under 1 ms of work on each side. In `smoke.toml` the median hold of a door's batches was 1.3 to 13 ms,
while an ordinary message took 4.4 ms at the median. With 30 clients talking through 10 moves, their kernel counted no
retransmit timeout.

## What went wrong

- **The table of open files.** Timing `dup` in a process with two threads showed stalls of 16 to 28 ms at every power of two
  from 256 to 16,384: the kernel doubles the table and waits for RCU. A target would have met that with players frozen. The
  table is now grown at the start.
- **Fixed batches on a starved machine.** With round trips of 20 to 50 ms, 1,150 sockets took 7 to 10 s. A batch now grows
  with the shortest of its recent holds, up to 128. At first that meant the last three, which was too few ([stalls](stalls.md#sockets-moved-too-fast)).
- **A fixed timeout, likewise.** One run gave back 118 batches, some players' three times. See `bugs.md`.
- **A busy door never looked empty.** Its tap and its listener share a token, so each packet made it seem that somebody
  waited to be accepted. Ten moves took 150 s in place of 3.

*Superseded: sockets now move at the rate of [the drain's pacer](deadlines.md), in batches that are sized as described.*
