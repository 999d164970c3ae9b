# A delivery that took over 5 s to download never arrived

**How it showed.** A client asked for 2 MB over 2 Mbit/s while it sent two moves a second. After 45 s it had reconnected eight times and had no answer, in all
three libraries.

**The cause.** A WebSocket shows nothing of a message until its end, so a download is a silence. Asked about it, the node said `alive` as soon as it had queued a pong
behind the large message, and the client started again on its spare. Its patience was meant to double each time, but the small frames that begin each resume reset it.

**The fix.** The clients' thread now looks at the socket before the node answers (`outflow.rs` in the edge). The driver's own buffer says little, because the kernel
takes megabytes at once, so it asks the kernel what is unacknowledged and whether TCP is sending that again. If much is on its way and the path takes it, the answer is the
new frame `flowing`. The client then asks again, and its 45 s begin anew. A path that has stopped still gets `alive`: after two retransmissions, or four probes of a
closed window. The patience is reset only by a connection that has outlasted it.

For the same reason an actor with `PRESENCE` took a downloading client for away, since WebSocket's ping waited behind the download. The edge now waits while bytes flow.
`a_client_that_is_in_the_middle_of_a_download_is_not_silent`, in the edge's tests, shows that part.

**The tests.** `a_download_of_eight_seconds_costs_no_reconnect` in `e2e/tests/clients/slow_links.rs`, and two cases in `silence.script`.

The node can't see what a proxy has buffered. That has [its own file](a-proxy-hid-a-download.md).

**The cost.** One more frame, a new layout of the peers' probes, and two system calls for each probe. A long download keeps a spare connection, which asks twice a second.
A path whose window is closed is left up to a second later.

**Second reading.** With the libraries' part taken out, both new cases of `silence.script` fail in TypeScript and in C#. The test with a real download passes. The rest I only read, and found nothing.
