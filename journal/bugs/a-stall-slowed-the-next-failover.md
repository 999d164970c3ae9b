# One stall made the libraries slow to leave a node that died in the next 30 s

**How it showed.** The check of the promises paused a load balancer for 4 s, and switched a node off 10 s later. An ask waited 7 s in each library, and 2 s without the pause. After several pauses it was 13 s, on a new connection.

**The cause.** A library waits for twice the slowest answer to a ping of the last 30 s before it dials, and no number of quick answers lowered that.

**The fix.** It forgets the slow answers once a connection speaks that has kept no ping waiting for 0.75 s in the last 3 s. Dials still back off while one silence follows another.

**The tests.** In `clients/conformance/heartbeats.script`, `that is over once it has been quick for 3 s` failed before. The next case shows that a door which stays slow is still waited for.

**The cost.** A load balancer that stalls again after 3 good seconds gets a spare from each client again, as it did the first time. No connection is closed for that.

**What is left.** A node that dies before its connection has spoken 3 s after a stall's end is still left late, by clients that ask and by those that only listen. An idle connection speaks only every 3 s, so that can be 6 s.
The fix at first reworded promise 8 to allow this. That was wrong, and the wording is back. It is a known issue, with two tests in `crates/client/tests/conformance.rs`.

**Why no rule of the libraries mends it.** They see a silence, an answer and another silence, whether the node is starved or has died after a stall. Only a dial tells which. The promise needs that dial within 3 s of the ping,
and [the mend of an overload](dials-fed-an-overload.md) needs it not to come for 10 s: `dials back off from one silence to the next` has just these inputs. Backing off only from the second silence on would
keep the promise, and cost each client of a starved node one more dial, each time that it has forgotten. That was not built, since it loosens that test.
To keep the spare open after a stall, and probe on it at the next silence, would need no more dials. It was only weighed: it changes what about ten conformance cases demand, and helps no client whose dial the stall has held up too.

## A cap on the wait, which lost

A starved node now [says `behind`](../starvation.md) itself, so we guessed that the libraries need no longer put off their dials. The patch has all three dial 3 s after the ping at the latest.
What they have learned still sets a dial's time limit, and a live node is left no sooner than before.

It mends the bug. After a stall of 8 s, listeners of all three libraries were back 3.9 s after their node's death. With the old TypeScript library that test failed its 6 s.
The simulator's tests and 1,500 fresh seeds passed, and so did the tests on slow links.

But `behind` doesn't replace the back-off. A load balancer can't say it, and nor can a node that doesn't get to the ping. These runs of `starved.toml` ran at once on 32 cores:

| quota | | dials | answers a second | drain, s | reconnects |
| --- | --- | --- | --- | --- | --- |
| 0.12 | as it is | 7,593, 15,421, 9,379 | 3,716, 3,781, 4,024 | 31, 47, 37 | **79**, 0, 0 |
| 0.12 | capped | 16,317, 16,693, 14,846 | 3,253, 3,671, 3,507 | 35, 34, 40 | 0, **104**, **340** |
| 0.08 | as it is | 27,200 | 1,678 | 71 | 0 |
| 0.08 | capped | 28,601 | 1,175 | 82 | 0 |

Those reconnects are [a late generator's](../starvation.md#the-failed-run-at-012-cores). So at 0.12 cores the cap costs half as many dials again, and a tenth of the answers. Overloads are likely
more common than a silent death just after a stall, so we left the bug.

The other runs say less:

- `starved.toml` with the cap took a quota of only 0.056 cores by itself, and **failed**: its drain missed the deadline, and 9 clients left a node that was silent for a minute.
  One pair at that quota then favoured the cap, which passed with a drain of 63 s and 34,468 dials. The run without it drained in 89 s, and two connected clients never got their rooms' last answers,
  although the cluster was idle by then. The lab counted 126 unanswered and 2 errors of state. That is a known issue, which we later [traced to TCP](tcp-waits-after-a-starved-move.md). It **failed**, with 40 reconnects and 36,384 dials.
- Eight runs of `starved-balancer.toml` and two of `sick-node.toml` crowded one machine. All eight **failed**, with quotas from 0.16 to 0.53 cores, so they can't be compared. Half had a share of 0.6.
  The four capped ones made 24,000 to 46,000 dials, missed the drain's deadline, and had no reconnect. The others had mostly lower quotas, 17,000 to 22,000 dials, and 19 to 1,250 reconnects.
  `sick-node` passed with the cap, and **failed** without it, with 3,230 reconnects. None of these failures is traced.
- On a busy machine, three runs of `starved-balancer.toml` at 0.55 cores passed. They made 29,044 dials as it is, 34,639 with a cap of 3 s, and 64,798 with 1.5 s, which is no learned wait at all.

A spare that stays open after a stall is still untried. It is the one way that we know to ask early without a handshake.

## The cap was taken after all

**Found by** a reader of the project's own pages, a model; known-42. A promise outranks speed, so all three libraries now have that patch, unchanged. Its two expected failures are strict tests.
The case `dials back off from one silence to the next` demanded the bug. Four cases replace it, which demand that a live node is left no sooner than before, and that a dial's time limit still grows.

**Cost.** As measured above: in an overload, half as many dials again and a tenth fewer answers.

**What is left.** A node that has said `behind` and then dies without a reset is left up to 16 s late.
