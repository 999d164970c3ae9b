# A starved node kept its doors, and took idle targets for silent

**How it showed.** The audit found it, once (finding 36). A node with 0.052 cores and more than its share wasn't safe 90 s after its drain began. Its doors never left, ten moves were
called off because "the target doesn't answer", and a shard was fenced for 33 s. It comes back if two of six nodes are drained first, and a third gets 0.035 cores.

**The causes.** There were two, and the first fed the second.

- A door's target counted as ready for 300 ms after it had said so. An event has the time at which its pass began, and this node took 700 ms to read. So each answer was too old to begin with,
  and none was so old that the move was undone. The clients stayed, and the healthy nodes went on sending all their deliveries.
- The node read 512 KB of a link in a pass, and a pass took 2 s. So up to 7 MB stood in a socket. Other messages overtake mail only in the sender's queue, which was empty.
  The answers of replicas and targets waited there for longer than the 8 s that a source allows.

**The fix.** The age of a target's answer is counted in the source's own pings, as a watcher counts silence in its own ticks. A pass that is 200 ms late reads all that has come. Mail gets 200 ms of a pass, or as
long as all else took. The rest is put off, up to 32 MB and 7.5 s, and other messages overtake it (`peers/intake.rs`). The simulator has always let them do that.

At first only the bytes had a bound. But a letter that is held for too long could come when its stream is forgotten, and run twice. So the time is now a part of the three eighths of
`session_timeout` that a link has. That was found by reading, and no run showed it.

No deadline was made longer. That would have ended the aborts, and left each step of a move waiting for 8 s and more.

| side by side, with 18,000 actors and 0.035 cores | before | after |
| --- | --- | --- |
| safe after | not in 90 s | 47.7 s |
| doors that left | none | all four |
| "the target doesn't answer" | 13 | 0 |
| the longest fence | 32.7 s | 2.6 s |
| the most that was seen in a socket | 7.3 MB | 0.2 MB |

**The tests.** The story `the_doors_leave_a_node_that_takes_long_to_read_what_has_come`, for which the simulator's passes can now take time, `a_door_leaves_a_source_that_takes_a_second_to_read_what_has_come`,
and `a_node_that_is_behind_finds_a_message_behind_all_the_mail_in_its_socket`. Each fails without its fix. The order and the bounds of what is put off have unit tests.

**What stays.** Less CPU time still makes a drain longer. A second run with 0.035 cores took 37 s, and two with 0.03 took 69 and 83 s, since doors leave one after the other. With 0.02, a 45th of what the node had used, it missed its 90 s and said so early, though no move was
called off. Once either bound is reached, the sockets fill as they did.

**The cost.** The loop looks at the clock once for each message from a peer. A node that is far behind holds up to 32 MB more, and its mail gets only half of its time.
A link whose mail stands still breaks after 18 to 36 s, not 22 to 43.
