# A node closed clients whose large messages it had itself left unread

**How it showed.** In two ways. Of 60 plain clients that sent messages of 70 KB to a slow room, 9 to 15 lost their connections. And a node that was short of CPU time
reset clients in the middle of their uploads, with no other fault.

**The cause.** A node gathers 16 large messages at a time, and closes a client that has had its permit for 5 s while others wait. That time ran on while the gateway
had paused the connection, and while its bytes lay in the kernel and it stood in line for a turn to be read.

**The fix.**

- The holder of a permit is read to the end of its message in spite of a pause, and a paused connection gets no permit. Stopping the clock would have let sixteen paused
  clients keep all permits, and taking the permit back would have put their halves outside the bound on memory.
- When its time is up, the edge looks into the socket. If 4 KB wait there, the node is the slow one, and the time begins again. Less than that counts only once,
  so a client that trickles gets 10 s at most on a starved node.
- Both end after an eighth more than the largest message has been read, because control frames could go on for ever.

**The tests.** `a_client_that_is_paused_in_a_large_message_is_not_closed_for_that` and `a_client_whose_large_message_the_edge_has_had_no_time_to_read_is_not_closed`,
in `edge/tests/edge/connections.rs`.

**An earlier stall** of the node still counted against a client on a slow link, which was closed after 5 s of which the edge had stood still for 4. Now the edge wakes every 50 ms while a permit's time runs,
and a gap of over 100 ms between two passes doesn't count. `an_earlier_stall_of_the_edge_does_not_count_against_a_slow_upload` is the test that showed it, and now asserts.

**The cost.** A pause takes effect up to one large message later, for 16 connections at a time. On a node that stalls, a client that trickles keeps its permit longer too.

**Second reading.** I read the rules for a way to keep a permit for good. `bytes_left` ends each, though a client that keeps 4 KB waiting on a starved node can stretch its turn.
The earlier stall was real, and has been mended since.
