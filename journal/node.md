# The node: one loop, links, the watchdog

*Partly superseded. Turns now [run on workers](workers.md), and one that hangs [restarts no node](hung-turns.md). The links and the fuzzing are as described.*

All figures are from one 32-core machine that was busy with other work (load average 60 to 130). Times are noisy; counts less so.

## One thread for the protocol

A message costs more in system calls and wake-ups than in our code. So one thread reads what is ready, runs turns for a
bounded time (500 µs then), and writes once to each socket. Other threads wake it only if it sleeps. Deadlines use a timerfd, since
`epoll_wait` rounds up to a millisecond, and the timer is set again only for an earlier deadline. A shared runtime and a
thread for each core were not built, so this is reasoned and not compared. The clients' sockets later got a thread of their
own, in `crates/node/src/clients`; the figures below are from before that.

| an idle node | 8 nodes | 50 nodes |
| --- | --- | --- |
| CPU, all threads | 7.6 ms/s | 8.8 ms/s |
| memory of its own (`RssAnon`) | 4.0 MB | 4.7 MB |
| threads, open files | 6, 31 | 6, 73 |

One client that floods (pings, tiny messages, or 100 KB messages) left another's p99 at 9, 12 and 15 ms, and grew the
node by 8, 30 and 34 MB. That is one run each, and a run with no flood had a p99 of 60 ms from the machine's noise alone.

## Links

Either side dials, because one may not know the other yet. The dialler sends no message until its hello is answered, so a
connection that loses a race has carried nothing. If both have said hello, the lower id's dial wins, and a serial number
keeps a late hello from replacing the winner.

The first version dropped the messages that waited for a link at the first failed dial. In a crossing, the loser can see
its own dial refused just before the winner's arrives, and so lost them: allowed, but it costs a resend. The test of 200
crossings caught it, and they now survive one failure.

After a cut of 7 s, answers came 6.8 and 6.9 s after the healing with TCP's own retries. With `TCP_USER_TIMEOUT` of 2 s
and a new dial every 0.5 to 0.9 s, they came after 30, 201 and 564 ms.

## Certificates

A profile of 40,000 logins showed about 15% of a node's time in P-384 arithmetic. It had two causes. The certificate
library makes P-384 keys by default. With P-256, the test that makes
200 clusters' keys and 100 TLS links went from 0.91–1.00 s of CPU to 0.27–0.42 s.

The key exchange was P-384 too, under every policy that we gave s2n-tls, and for long we looked at the wrong side. rustls sends
keys for its first post-quantum group and its first other one, which is P-384. A door prefers P-256, but takes any key that it was
sent rather than ask again. Now our client puts X25519 first. With that order, the `handshake` line of `cargo bench -p decant-edge`
went from 620–651 µs of the door's CPU to 299–366 (three runs each, in turn, on a busy machine).
`the_rust_client_and_a_door_agree_on_x25519_at_the_first_try` holds it. Other rustls clients still get P-384: the only policies without
it allow SHA-1, and would cost those clients a second round trip.

## The allocator

mimalloc was chosen so that large snapshots reuse their pages. On `smoke.toml` it shows no gain:

| two runs each, in turn | CPU for a message | memory of a node | page faults, all processes |
| --- | --- | --- | --- |
| mimalloc | 934, 1035 µs | 41, 40 MB | 91,000, 91,000 |
| glibc (`attempts/system-allocator.patch`) | 804, 943 µs | 35, 35 MB | 77,000, 76,000 |

That workload is nearly idle, so it says little about a full node. Both have since given way to jemalloc
([stalls](stalls.md#fresh-memory)).

## The watchdog

A turn that never ends can't be interrupted, and its message would stop each node that inherits the actor. So the
watchdog writes `quarantine/ACTOR` and restarts the process before the peers give the node up.

- It can't go by the clock, or SIGSTOP would condemn an innocent actor. The first version went by the turn's CPU time and
  time asleep. With a third of a core, a spinning turn was then found too late, and stopped two or three nodes of four.
  Now it goes by its own looks, a late one counting for two at most, and asks only that a tenth of the limit be the
  turn's own. The price: a turn of 100 ms that gets a tenth of a core is quarantined.
- A condemned turn never returns, even if it was only slow. If it were logged, its replay would stall the next node.
- While the directory is down it only reports, since a restarted node couldn't join, and the turn may still end.
- At first it watched turns only, and a `save` or `load` that never ended stopped one node after another. It now sees those too.
- A handler that overflowed its stack killed one node after another. A note on disk of the running turn would cost a write for each, and
  blame it for any kill. Instead the handler of SIGABRT never returns, which makes the abort a turn that hangs.

## Fuzzing the peer protocol

Five real nodes play, drain and recover in memory, and mutants go ahead of their messages. The check is that nothing
panics or hangs; a peer with a certificate is trusted not to lie. Even mutation (5.5 million messages) found two
overflows. With 50 mutants of each rare message, and both fixed, 5,000 seeds pass: 28.9 million mutants, 20.5 million of
which decoded. Run it with `DECANT_FUZZ_SEEDS=0..5000 cargo test -p decant-node --test fuzz -- --nocapture`.
