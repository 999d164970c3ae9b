# The pings between output harmed plain clients

*What this entry leaves open is settled by [doubt](../doubt.md).*

**Found by** a tester of the fixes, a model; mended-orders-1 and mended-orders-5. [Our own fix](a-proxy-hid-a-plain-clients-download.md) caused both.

**How it showed.** Python's `websocket-client` sent 6,000 asks in one thread and read in another, and hung after some hundred answers. And a listener that was 60 KB behind when it was banned got a broken pipe in place of its last pushes and the reason.

**The cause.** A ping makes a reader write. The first client's pong waited behind its own upload, which the door had stopped reading until the answers were read. The second's pong met a socket that was closed after 2 s, and brought a reset.

**The fix.** A client that is left unread, or has lately sent over 64 KiB, gets no such pings. Its input excuses it anyway. A closed socket stays for 2 s more, once for each such ping, while a little input comes.

**The tests** are the last two of `edge/tests/edge/presence.rs`.

**The cost.** A download that follows a large upload at once can still look like a drop behind a proxy. A threaded client that begins a batch of megabytes with a ping still unread can hang, as it could with the one ping before.

## They harmed the libraries too

**Found by** the tester of the players' side, a model; players-3 and players-4. The same fix caused both.

**How it showed.** With TLS and `PRESENCE`, a Node client hung up at each burst of 0.5 MB, and never got an answer of 3 MB. And C# clients fell mute for good, or reconnected, with no fault.

**The cause.** Nothing bounded the unanswered pings, and `ws` takes 60 for a flood. Mono's WebSocket throws now and then when its own pong meets a send. The library's writer swallowed that, and ended.

**The fix.** A client that takes pieces gets no pings between its output, since it confirms and pings by itself in a download. So older libraries are mended too. For any other, a message has 32 pings at most,
and the gap doubles with each that is unanswered beyond 32. The C# writer now reports its end, so the library resumes.

**The test** is `a_burst_brings_too_few_pings_to_pass_for_a_flood`. The writer's end has none, since it takes a race within Mono.

That race could still meet the one ping of a quiet second, and [was ended later](monos-pong-met-a-send.md).

**The cost.** Behind a proxy, a plain client must read a 32nd of a large message in 4 s. One that answers only the last of several pings gets ever fewer between its output.

**That fix brought two false absences back,** as found by its tester, a model; tried-turns-1 and 3. Both need a proxy and a narrow line, and both are open. A plain client that reads a burst of 1 MB at 30 KB a second
meets gaps of over 4 s (`known_issue_a_long_burst_has_pings_all_through`). And a library that only watches small views at under 16 KB a second says nothing for a whole window.
The fix stays, since clients that hang up or fall mute are worse. Untried: to hold output back while many pings are unanswered, and to ask for more than one `seen` in a window.
