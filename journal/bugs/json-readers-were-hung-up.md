# A node hung up on clients that read JSON steadily

**How it showed.** A tester of the clients had 60 plain JSON clients fetch 40,000 floats each over links of 2 Mbit/s. About half lost their connections without an error, and with them their answers.

**The cause.** The gateway paid for a delivery by its weight as MessagePack, and let 8 MB of that wait to be written. As JSON, floats and bytes take four times as much, and control characters six.
That passed the edge's own bound of 20 MB, which drops whichever sockets are full, and could as well have hit a binary client.

**The fix.** The gateway knows which connections speak JSON, and those pay for what a delivery takes as that (`Price` in `gateway/credit.rs`). `json::size_of_body` goes through the body without
writing anything, once for all listeners. So the rest waits at its actors, as any other does. One delivery costs half of the pool at most, or it would empty the reserve too. Rates still go by weight.

**The test.** `eight_slow_downloads_that_are_six_times_as_long_in_json_are_not_closed`, in `clients/slow_links.rs`.

**What was weighed.** The edge could report the excess once it has written a delivery, but a burst is all paid for by then. Charging six times the weight would slow every JSON client.

**The cost.** The event loop reads each body once that goes to a JSON client. A moved connection has a new layout.

**What is left.** A map whose keys are lists or maps, and a body that JSON can't show, are still longer than their price. The edge's bound holds for those.
