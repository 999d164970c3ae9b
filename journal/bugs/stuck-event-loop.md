# Clients hung at a node whose event loop was stuck

**How it showed.** With only the event loop's thread stopped, the other nodes declared the node dead, and all three libraries waited there for as long as it lasted:
34 s in the case, with no reconnect. If the whole process stopped, they were back in 2.2 s.

**The cause.** The clients' thread answers pings by itself, so that a busy loop costs no dials. Nothing told it whether the loop still ran, so the connection never fell silent.

**The fix.** The loop leaves the time of each pass where the clients' thread can see it (`clients/pulse.rs`). Once that is older than `failure_timeout`, the thread
passes pings on to the loop and sends no `behind`. The clients then ask the cluster. They leave if it has given the node up, and stay if the node is only slow.

**The test.** `clients_leave_a_node_whose_event_loop_is_stuck` in `e2e/tests/clients/silence.rs` stops the thread with `ptrace`, under all three libraries.

**The cost.** Such a node's clients leave `failure_timeout` later than those of a dead one. A loop that stands still for over 3 s and then goes on causes spare dials,
where it caused none.

**Second reading.** I only read the pulse, and found nothing.
