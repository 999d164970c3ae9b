# The lab across machines

**The problem.** On one machine, 200 nodes share a disk and need a commit interval of 49 ms, so their delays say little about a fleet.
`decant-lab push` could load other machines, but knew no workload, no event and no main number.

**What was chosen.** Each machine starts its own part from the same files and seed, and the lab runs no command elsewhere. Three ways
of keeping the parts in step were weighed. Only the last was built.

| way | why not, or why |
| --- | --- |
| A timetable alone | No client may log in before every actor is seeded, and no actor may be checked before every client has left. Both waits would have to be sized for the worst case, on machines that are paid by the minute. |
| Notes in the cluster's etcd | It adds load to the service that is being measured, and stops working in the outages that workloads ask for. |
| A notice board on the director | One small TCP service also gives a common clock and gathers the records. |

A node's own machine kills it once it says that its drain is safe. The director may therefore never see that status, so it also counts the
switch-offs that each machine posts. Victims of faults are drawn from the seed, so each machine knows its own.

**Clocks.** A broadcast is sent on one machine and heard on another, and a timer's is stamped by a node's wall clock. A skew of tens of
milliseconds would be as large as the main number's target. So each part adopts the director's clock, and timers' stamps are corrected for
their node's machine. The first test of this could not fail: it looked for huge delays, but a stamp that is 1,000 s off falls outside the
timed span, and is never counted. It now counts the broadcasts that were timed.

**The rehearsal.** Ten virtual machines of 2 cores, joined by tunnels that use those cores: seven nodes, two loads, and one for the director
and the store. The three members of etcd shared the last three. One node's clock was set 2 s ahead. These are single runs, made before
snapshots moved to the object store. They show that the lab works, and their delays are no benchmark.

| run | what happened |
| --- | --- |
| 16,000 streams; five drains, four of them upgrades; a kill | The loads' machines were too small, and sent up to 8.4 s late (p99). Of 1,727,351 messages none was lost. The run **failed** with one reconnect: a new client was in its handshake with a drained node when that node was switched off. |
| 5,000 streams; two drains, with a loss of power on another node during them; the store down for 3 s | It failed with 935 reconnects, as it must when the lab doesn't know of a fault. Merged again with `--fault`, it had no error in 562,550 messages, and a worst delay of 2.65 s. |

The clocks were set within 3.3 ms in both. The first run's records took 38 MB.

**An overloaded run ends.** `stampede.toml` on one machine of 4 cores, which is far too few, ended after 207 s with a report: a drain of 46 s,
delays of up to 104 s, 7,314 reconnects, and no message lost.
