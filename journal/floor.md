# The floor

*Superseded. An echo isn't the job that Decant does, so the bare servers now make each message durable and replicated. On a VM of 8 cores, with 3 servers at 20,000
messages a second, that took 64 µs and a median of 2.3 ms in one run. Decant took 2.4 times that CPU.*

What does this machine charge for a message without Decant? [`decant-lab floor`](../testing/lab/README.md#the-floor) timed a bare
TLS WebSocket echo and a bare replicated sync, and then the workload without its events.

```sh
decant-lab floor workloads/drain-one.toml --pin --seconds 4 --seed 301    # with warmup_s = 3
```

**One run**, at 502ef48, on an otherwise idle machine of 32 virtual cores. Every echo and answer was checked.

| | a second | p50, ms | p99, ms | CPU for each, µs |
| --- | --- | --- | --- | --- |
| bare echo, 40,000 streams on 8 servers | 61,520 | 0.17 | 0.46 | 43 |
| bare sync, 3 KB on two disks of three | 333 | 0.58 | 1.11 | 1,178 |
| Decant | 61,674 | 5.2 | 11.4 | 122 |
| ratio to an echo plus a sync | | 7.0 | 7.3 | |
| ratio to an echo | | | | 2.9 |

- The floor has no wait for the beat, 3 ms at that commit, and no hop from gateway to host. Decant's load also has timers, broadcasts and
  relays through player actors, and its CPU includes etcd's 11 µs.
- A sync costs as much CPU as 27 echoes, which is why turns share one.
- The echo alone takes 43 of the 60 µs that a message may cost. CPU time here depends on how often cores sleep: the same
  load of 150,000 messages a second cost 29 to 55 µs on the busy machine, and 75 µs pinned on the idle one.
