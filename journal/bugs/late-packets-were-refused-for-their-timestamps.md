# Late packets were refused for their timestamps

**Found by** [a run of the lab](tcp-waits-after-a-starved-move.md), and traced by the reader of the known issues, a model; known-18.

**How it showed.** After a drain between starved nodes, clients waited for 16 to 40 s, and in the lab for minutes.

**The cause.** Once the address has moved, a client's retransmission comes straight to the target, with a new timestamp. That kernel then refuses all that the source still passes on. The client's TCP has measured round trips of many seconds, and is slow to repeat it.

**The fix.** From its announcement on, the target follows each passed-on packet that has data with a copy without the timestamp, which the kernel takes (`edge/src/doors/door.rs`). The original still goes first, since a handshake by SYN cookie needs it.

**What was rejected.** To hold the direct packets until the source's last have come needs a second tap, and would make a healthy target wait for a starved source.

**What failed.** Our first test passed without the fix. It overtook the packet with a bare acknowledgement, whose timestamp a kernel ignores behind a gap.

**The test.** `a_packet_that_is_passed_on_counts_though_later_ones_have_overtaken_it`, in `edge/tests/edge/moves.rs`. In one run of the case with 1,200 clients the kernels refused 3,469 originals, and the last client waited 0.5 s. The lab's `starved.toml` was not run again.

**The cost.** Those last packets are handed to the kernel twice.
