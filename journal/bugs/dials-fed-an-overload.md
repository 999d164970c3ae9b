# Spare dials fed an overload

**How it showed.** On a starved machine, 200 nodes got 929,000 spare dials in one run. Each is a TLS handshake and a login, for nodes that were already
short of time.

**The cause.** Dials backed off within one silence, but hardly from one to the next. A library waits twice as long as the slowest recent answer before it
dials, and no answer counted for more than 5 s. So a node whose answers took longer than 10 s was dialled around by each of its clients, every time.

**The fix.** The most that an answer counts for now doubles with each slow one, from 5 s to 15 s. So the wait before a dial goes from 1.5 s to 10, 20 and 30 s.
The time limit of a dial is tied to the same number, so it no longer starts small in each silence. A single long silence, as in a tunnel, changes no more than before,
and all is forgotten after 30 s of quick answers.

**The test.** "dials back off from one silence to the next" in `clients/conformance/silence.script`, for all three libraries.

**What is left.** Each client still dials once when its node first falls silent. The run of 200 nodes was not repeated for this change.

**The cost.** If a node dies after a series of long silences, its clients leave it up to 30 s later, where it was 10 s.

**Second reading.** I only read the rule in Rust, and found nothing. Its effect on a large cluster I did not measure.
