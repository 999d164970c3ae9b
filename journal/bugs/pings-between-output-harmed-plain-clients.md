# The pings between output harmed plain clients

**Found by** a tester of the fixes, a model; mended-orders-1 and mended-orders-5. [Our own fix](a-proxy-hid-a-plain-clients-download.md) caused both.

**How it showed.** Python's `websocket-client` sent 6,000 asks in one thread and read in another, and hung after some hundred answers. And a listener that was 60 KB behind when it was banned got a broken pipe in place of its last pushes and the reason.

**The cause.** A ping makes a reader write. The first client's pong waited behind its own upload, which the door had stopped reading until the answers were read. The second's pong met a socket that was closed after 2 s, and brought a reset.

**The fix.** A client that is left unread, or has lately sent over 64 KiB, gets no such pings. Its input excuses it anyway. A closed socket stays for 2 s more, once for each such ping, while a little input comes.

**The tests** are the last two of `edge/tests/edge/presence.rs`.

**The cost.** A download that follows a large upload at once can still look like a drop behind a proxy. A threaded client that begins a batch of megabytes with a ping still unread can hang, as it could with the one ping before.
