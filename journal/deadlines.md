# A drain's deadline, and one pacer

## The problem

On a healthy machine a drain was invisible. Where time or CPU was short it broke its promises, in four ways.

- One phone that had vanished held a drain for 951 s, until TCP gave up on it.
- A spot machine with 15 s to live waited for its load balancer's health checks, and was killed before its first handover.
- A balancer with little CPU was sent 1,000 handshakes a second. It got 101,334 dials for 2,500 clients, and never recovered.
- Shards, sockets and handovers each had a formula for their speed, and none of the formulas knew when the drain had to end.

## What was chosen

A drain has a deadline (`load/deadline.rs`), and one pacer (`load/pace.rs`) drives bytes, shards and clients by the same rule. Work goes at the higher of two rates.
The *gentle* one starts low, doubles while the node's own work doesn't wait longer, and halves when it does. The *floor* is what is left, divided by the time that is left for it.
Data is planned to be gone after half of the time and clients after three fifths, so a plan that is missed can still be made up.

A rate alone can't protect a balancer, since nobody knows what it can take. So handovers also have a window: 32 are open at a time, among all drains together,
and the next begins when one completes. A slow balancer then slows the drain by itself. Only the floor overrides the window.

| what was removed | what it was for | what does that now |
| --- | --- | --- |
| The *spread*, which grew with the square root of the number of drains; its staggered starts; `drain_spread_ms` | Many drains share the directory and their targets | They share one gentle pace. The deadline is its floor |
| The doors' rests, and 600 µs for each socket | The threads for clients must not be filled by moves | A socket draws on the pacer as a handover does |
| 200 handovers a tick, 100 behind a balancer, all within 15 s | Handshakes must not come at once | The window of open handovers, and the floor |
| `cut_after_ms`, which was off by default | Clients that can't leave | They are closed just before the deadline. One that is silent is closed after an eighth of the time |
| Waiting out `balancer.notice_ms`, and then 3 s without a login | A balancer must not send logins to a machine that is off | The node refuses connections, and the balancer or the library tries another. It waits for the health checks only if that takes under a third of its time |
| Claim deadlines of 800 ms at the target and 1 s at the source | Stopped actors must not wait for a directory that is down | A timeout from the measured round trips of this node's writes, as TCP's, between 100 ms and 1.6 s |
| The commit interval as a sign that the machine is slow | Timeouts of socket batches | The recent batches' own times, and the pressure |

[Silence](silence.md) has what replaced the unasked pongs and the clients' timeouts.

Where addresses can't move, the last nodes of a roll came back empty and stayed so. A node with too few clients now *invites* some from the others (`placement/invitations.rs`).
Letting the full nodes push was not built: each would see the same empty node, and all would rush to it.

## A target that falls ever further behind

`starved.toml` with a share of 0.2 had passed several times, and then a drain took over 90 s. With a share of 0.14 that happened in four runs of five. A timeline of each move showed why.
Most shards moved in 10 s, but two or three were still being sent when the squeeze ended. Their source was nearly empty by then, so it worked off their backlogs faster than a starved
target could take the turns in. Copying ahead converges only if the target is the faster, as in the live migration of a VM. And where the move did reach its fence, the target was seconds behind, and missed the deadline of its claim.

| on VMs of 8 cores, with a share of 0.14 | drains, s |
| --- | --- |
| as it was | over 90 four times; 60 |
| copying several pieces in one pass of the loop | over 90 twice |
| a deadline for the claim from the measured time to follow a chunk | over 90 |
| both | over 90 |
| the shard stops once its target is further behind than the drain can afford | 82, 71 |
| **that, and the claim's time begins when the target has caught up** | **72, 89, 54, 50** |

Our first two guesses were wrong because we had read the drain's last complaint, "the target didn't claim in time", and not the timeline. A healthy target is never the 4 s behind that the new rule needs at least.

One of those four runs had a reconnect. A client at a moving door heard nothing for 6 s, while a batch of sockets was taken back, and its library left for another node. We have seen none at 0.2 or above.

## What failed, and wrong guesses

- **Closing every silent client.** When the path to the clients is cut, they all look as if they had vanished. If more than a tenth is silent, nobody is closed before the last call.
- **The share of ids that is left is a sum of floats.** At the end of a drain it came out a hair below zero, so the floor was negative and the last shard never moved.
- **A floor that fell with what was left.** Near its planned end, work got a quarter of the remaining time, again and again, so the last clients of `spot-notice.toml` were asked after 11 to 13 s of 15, not 9.
  One run in 40 closed 56 of them. The floor now never falls before the deadline.
- **Counting a client as done when it was asked.** On an overloaded VM a handover took seconds, and 6 runs of 48 closed clients. Open handovers now count as work that is left, which ended the drain
  0.2 to 1.5 s sooner in each of 12 pairs of runs.
- **Three retries at the balancer.** With three nodes refusing, a login could bounce among them before any was marked down, and got a 503 in 4 runs of 40.
- **A bucket without a burst.** On a starved node the loop comes round rarely, and credit that it couldn't use in between was lost, so the floor wasn't kept. The burst is now the floor's work in the longest recent wait.
- **Steering held packets by time**, for 5 ms in a pass in place of 256 packets. We guessed that a starved node steers too few. In five pairs of runs of `starved.toml`,
  each pair on one VM, it gave 8,229, 6,742, 7,089, 6,284 and 6,092 answers a second against 6,468, 6,738, 5,579, 6,278 and 6,055. But its drains took 51, 44, 45, 46 and 62 s against 44, 43, 50, 45 and 45.
  That is no clear gain, so it is [an attempt](attempts/steering-by-time.patch).

[Benchmarks](earlier-benchmarks.md#machines-in-trouble) has the figures of each workload.
