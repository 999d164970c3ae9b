# A proxy hid a plain client's download

**Found by** the tester of the server's side of connections, a model; edge-3.

**How it showed.** A plain client read 240 KB at 40 KB a second through HAProxy, and was taken for away each time.

**The cause.** The proxy had taken the whole message, so the node saw no download, and its one ping waited behind that. [The earlier fix](a-proxy-hid-a-download.md) reached only the libraries.

**The fix.** A watched connection has a ping after every 8 KiB of output, and a larger message goes in WebSocket fragments.

**The test.** `a_watched_client_is_pinged_all_through_a_download`, in `edge/tests/edge/presence.rs`. The tester's own client ignored fragments, which RFC 6455 doesn't allow. So its case was run from a copy whose client puts them together.

**The cost.** A pong for each 8 KiB. A client that has its own code for WebSocket must read fragments.
