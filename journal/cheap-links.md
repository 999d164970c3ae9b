# Links that each carry little

## The problem

In `fleet-200` a node has 199 links, and each carries about three messages a second. Nothing batches, and a link's memory has left the processor's cache by its next use.
A profile of the quiet time gave links 23% of the machine, without their reads from the kernel.

| part | % of the machine |
| --- | --- |
| the kernel's part of writes, which on one machine includes delivering the packet | 11.9 |
| of that, bare acknowledgements, about; and by timer another 0.5 | 1.5 |
| of that, the way from `writev` to the socket | 1.0 |
| TLS, both ways | 2.9 |
| encoding and decoding | 2.0 |
| the dictionary | 1.8 |
| asking the kernel whether packets are lost | 0.8 |

We counted what each write carried, on 24 nodes whose links were as thinly used. A client's message caused 2.2 writes with mail.

| a write's mail | share of those writes |
| --- | --- |
| a client's message | 35% |
| an answer | 26% |
| a push | 13% |
| a letter | 9% |
| only the confirmation of a letter | 9% |
| only the acknowledgement of a tell | 7% |
| a digest | 1% |

A node also made 80 writes a second for logs and 30 for pings, beside about 660 with mail in `fleet-200`. Credit had next to no write of its own.
So somebody waits for five writes in six. Only placing actors beside their clients can save many.

## What was changed

| change | its part of the machine before | what it costs |
| --- | --- | --- |
| The kernel is asked about cuts only for a link that has brought nothing back for a second. It was asked about each link twice a second, with two calls. | 0.8% | Nothing: the kernel counts its timeout from the first loss anyway. |
| The dictionary's table has a bit for each slot in place of 16, so it stays in the cache. A frame without names is not copied. | 1.5% | Nothing. |
| A single TLS record goes by `send`. | 1.0% | Nothing. |
| Links share their buffers, and the last one used is used next. | part of 1.6% in `memmove` | Nothing. An idle link has no buffer of its own now. |
| A lazy message that has left with another no longer wakes the loop. | not visible | Nothing. |
| The first 24 bytes of a frame are never abbreviated, so it can be routed unexpanded. | | No byte in mail, whose first bytes are ids. |

Together these should be about 3% of the machine. That is an estimate from the profile, and no run in turn has confirmed it.
One run each of test builds, on 16 nodes of a busy machine and with [the new detours](detours.md) too, gave 1,460 µs a message before and 1,440 after, which is within the noise.

## What was tried or weighed, and left

A small program had 100 processes, each in its own network namespace, exchange ten requests and answers in each 49 ms. These are single runs on a busy machine, and 10 µs of each figure is the program's own.

| transport | µs for an exchange | packets |
| --- | --- | --- |
| TCP, answered after 18 ms | 54 | 3.6 |
| with `TCP_QUICKACK` off after each write | 38 | 3.5 |
| the same, answered after 42 ms | 59 | 3.7 |
| UDP with `sendmmsg`, and no acknowledgements | 42 | 2.0 |

- **Delaying TCP's acknowledgements** saved no packets, so the 38 µs are noise. Linux acknowledges at once on a link that has been idle, delays by 40 ms at most, and leaves that mode whenever the delay runs out.
- **UDP** was our first guess at a large gain. But most of a write is the packet's way through the network, which a datagram takes too. It would need its own acknowledgements, resends, encryption and firewall rule, for about 3% of the machine.
- **Confirmations of letters** could wait longer for company. At three messages a second a wait of 400 ms would save 4% of the writes, and it comes close to the first resend.
- **The unbuffered interface of rustls** still allocates for each record, and would save one copy, which is 0.4%.
- **One header on a link's writes,** in place of `Waiting`, `Echo` and `Behind`, was [weighed again](lateness.md) and again not built. Those three made next to no write in the count above, whose nodes were not late. In the late drain of `fleet-200` their own code took about 0.1% of the machine, and their writes were not counted.
  `Waiting` and `Echo` matter just when a link has no write to carry a header, or its writes don't arrive. `Behind` could be a bit in the header, but an owner without a lease writes nothing.
