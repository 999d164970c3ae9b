# A download that a proxy had buffered cost a reconnect

**How it showed.** A client fetched 100 KB at 3 KB a second, through a proxy. After about 5 s it changed to its spare connection, and began again.

**The cause.** The proxy had taken the whole message, so the node saw an idle socket and answered the probe with `alive`. And the client saw nothing, because a WebSocket shows nothing of a message until its end.
Neither end could tell this from a broken path.

**The fix.** Rust and C# could have counted the bytes of half a message, but a browser can't. So there is one way for all three: a `hello` can ask for [pieces](../../clients/README.md#pieces), and the clients' thread then
cuts each delivery of over 8,000 bytes into messages of that size. Each is a sign of life. TLS hides a record until its end in the same way, so records now have 8 KiB at most.
The node's own ping waits in that proxy too, and an actor would take the client for away. So a library pings once a second during a download.
Plain clients and clients that don't ask get what they got before.

**The tests.** `a_long_download_that_a_proxy_has_buffered_costs_no_reconnect`, in `e2e/tests/clients/slow_links.rs`, and `pieces.script` for all three libraries.

The test's proxy had to change. It slept for as long as up to 64 KB would take, and then wrote them at once. At this rate that is 21 s without a byte, which is a broken path, and which no client could
or should sit out. It now passes on a quarter of a second's bytes at a time. With that proxy the test still fails if the library doesn't ask for pieces.

**What stays.** A path that brings less than one piece in 5 s, or one record of a proxy's own TLS, is still left for the spare, with twice the patience each time.

**The cost.** A new frame and a new form of `hello`. A large delivery is copied once more at each end, and is 0.3% longer. Bulk output has twice as many TLS records. None of this was measured.

**Second reading.** It found nothing in the node or the three libraries. No test had real pieces meet a change of connection, so `e2e/tests/clients/pieces.rs` now has a handover, a broken path and a moving socket in the middle of a delivery.
Those use Rust. For one run the lobby's lines were allowed 100 KB, and the libraries in Node, in a browser, in C# and in Rust all heard the same through four drains and a kill with moving sockets, and through four drains and a broken path on slow links.
The test's proxy is as strict as before for the other tests, whose rates make its pieces 37 KB or more.
