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
