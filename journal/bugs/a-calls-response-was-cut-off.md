# A call's response was cut off

**Found by** the tester of the server's side of connections, a model; edge-2, edge-10 and edge-11.

**How it showed.** At 2 Mbit/s curl got `200 OK` and half of an answer of 1 MB, and so did each repeat. A drain cut every response that was on its way, and named nobody. A drain without doors closed a waiting call after 15 s, as silent.

**The cause.** A response ended its connection at once. A connection that is closing has 2 s, is in none of the gateway's pools, and is left behind by its door. And a drain watched calls for a pong, though no ping can be sent to one.

**The fix.** A call is open until its client's end has acknowledged the response (`edge/src/connection/table/ending.rs`). So it is paid for, moved and waited for like any connection. It counts as silent only while its response is stuck.
The same mistake cut a WebSocket's last words behind a backlog: the 2 s now begin anew while the client reads steadily, and a door waits up to 7 s for a closed connection whose output is unacknowledged.

**The tests.** In `edge/tests/edge`: `a_call_stays_open_until_its_client_has_the_whole_response`, `a_response_that_is_on_its_way_moves_with_its_door`, `a_call_that_waits_for_its_response_is_not_silent` and
`a_client_that_reads_steadily_gets_its_last_words_behind_a_long_backlog`.

**The cost.** A kernel doesn't report an acknowledgement, so the edge asks it a few times for each call. A caller that waits for the end of the stream, and not for `Content-Length`, waits up to two round trips longer.
A call counts among its subject's connections for that time too.
