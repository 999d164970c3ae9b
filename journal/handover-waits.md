# Why handovers made players wait

## The problem

In `third-of-the-fleet`, four of twelve nodes drain within 10 s. Behind HAProxy with TLS passed through, the main number was 230 to 502 ms. With sockets that move it was 44 to 114 ms.

## The cause

Every run had the same stall on each draining node: its clients' thread wrote for 30 to 90 ms, 1.1 s after the handovers began. A drain closes vanished clients early, and for that it had *watched* all its clients from the start.
So one second later each node pinged thousands of quiet clients at once, and went on pinging them every second. All those pings and pongs passed through the balancer, just when it had 5,000 handshakes a second to carry.
Sockets that move are not watched in this way.

A drain now watches a library only once it has asked that library to leave. Nearly all have left before their first ping is due. Plain clients are still watched from the start.

These ran in turn on 32 quiet cores, with fresh seeds. Both commits have [heartbeats](heartbeats.md). The runs ended at 24 s, after the drain, and not at 35 s.

| main number, ms | watching all | watching those that were asked |
| --- | --- | --- |
| through HAProxy | 232, 145 | 89, 49 |
| with sockets that move, which the change doesn't touch | 65 | 88 |

The drain through HAProxy took 5.9 to 6.0 s either way, and every check passed.

**What it costs.** A vanished library is found later, by as long as it waits to be asked. With a short deadline it is then closed at the last call, and not before.

## Wrong guesses

- **The handshakes fill the nodes' threads.** During the handovers a clients' thread ran 45 to 48% of the time, against 25% before. A handover costs the nodes about 0.35 ms there, of which the key exchange and the signature are under a quarter.
- **The nodes' CPU quota is the limit.** On a host whose other tenants took cores away, the main number was 1.6 and 9.8 s without any quota, and 0.8 to 5.3 s with one.
- **Clients are asked in the order of their logins,** so that one generator would get all handshakes at once. They are asked in the order of a hash table.
- **Something grows with the number of connections,** such as the search for a free port. A profile with 60,000 connections showed nothing of the kind.

## Not built

| option | why not |
| --- | --- |
| Resumed TLS sessions | A resumed handshake of TLS 1.3 still exchanges keys, so a node would save only the signature, of about 25 µs, and pay for tickets. All nodes would have to share the tickets' keys. |
| Handshakes by rustls in place of s2n-tls | s2n-tls spends more on its own allocations and hashes than on the key exchange. That might save 0.1 ms, on a thread that isn't full. |
| Second connections during the balancer's notice | A balancer that prefers the node with the fewest connections sends them back to the draining node. |
| Planning the clients for 75% of the deadline, and not 60% | It lowers the rate by a quarter. But on a busy host the drain ended 1.4 to 3.6 s after its plan, and the last call closes whoever is left. |

## What is left

During the handovers, the median message takes 11 to 20 ms, against 5.5 ms before. The remaining nodes' loops run 85 to 92% of the time. Each HAProxy process runs 47% of the time and waits for a core for 40% more, and each generator 70% and 23%.
So the lab's one machine is nearly full too. When other tenants took cores from it, runs with the old pings waited for seconds, and two of six closed clients at the deadline. The new code has not been run on such a host.
