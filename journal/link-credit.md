# Credit on links

## The problem

A sender put mail on a link as fast as TCP took it. A node that was behind read on, to find the commits among that mail, and put off up to 32 MB of it. One link could fill all of that,
and every other link's mail then waited behind it. Once it was full, the node had to run mail for which it had no time. The 32 MB didn't follow the node's memory either. This was found by reading, and no workload showed it.

## What was chosen

The receiver states a limit on the cost of all mail that a connection has carried, and raises it as it hands mail to the protocol (`api/link_credit.rs`). Other messages need no credit. Mail without credit waits in the sender's slow lane,
where the rules were already in place: actors that deliver much wait, and clients' messages and letters are dropped beyond their room.

- **The windows divide one pool,** of 32 MiB or a thirty-second of a small node's memory. A link has an eighth at most. A new link may lower the others' limits, which QUIC forbids. But peers trust each other, and otherwise the first
  links of a growing cluster would keep the whole pool.
- **The sender states each message's cost,** which is the memory that it takes once decoded. If both ends worked that out, two builds could count differently, and the link would stop for good.
- **Any message may go while some credit is left.** So each link can overdraw by 32 KiB and a message, and what waited for its handshake goes free. The intake keeps its old rule for that case, and so its bound doesn't grow with the nodes.
- **Mail without credit raises no event at its socket.** So each pass looks at the links that have some, or a letter could arrive after its receiver had forgotten the stream. And a link counts as stalled after 3 s in which it has had no credit and its peer has said nothing.
  At first the lack of credit was enough. A second reader showed that a live node that is far behind then held up no actor, and one link queued 100 MB in place of under 12.

It costs three bytes a message, and a frame for each 128 KiB. It was not timed by itself.

## A wrong guess

We expected this to stop rooms with large patches from filling a slow link. It only moves their queue to the sender. Those rooms never waited because they had few viewers, and only actors with many deliveries wait for a link.
A channel's window bounds the deliveries of a small actor, but nothing bounded its patches. So now an actor that sends any view waits for a slow link too.

## Large views at an empty pool

A view that lacked over 256 KB always let its channel's deliveries pass. Now it does so only while it finds no room. But while a node's pool of output stays empty, such room is given out about once a tick, and a channel that lets a
smaller one pass loses its place. So its turn comes by chance. At 7644d84b, seed 400012351 has a pool of 400 bytes, and a mirror that lags by 4.2 s where 3 are allowed. Of 192 such plans it is the only one that fails.

| trial | that seed |
| --- | --- |
| the channel keeps its place | an ask waits 3.8 s behind it |
| and always lets smaller ones pass | a mirror lags 3.5 s |
| and connections go by when they last had large room | passes, but a stream of new connections would starve an old one |
| [or only those that have just had some go last](attempts/turns-at-large-room.patch) | a mirror lags 3.03 s |

None was kept. [One line for all connections](turns-at-the-pools.md#output) has since mended it.

## What is left

The credit ends at the receiver's protocol. A mailbox without room still drops a message, and calls its sender back. Since f16da200 a quarter of the simulator's seeds run the same rules, mostly with small windows, and fail if a node gets mail beyond what it has granted.

Flow control was to lose a thousand lines with the grants. It has gained 208: from 3,708 at b810d9e1 to 3,916, without tests. That counts the gateway's credit, input, output and enums, the actors' sessions, retention and lines,
the host's pools and outflow, the edge's room, and the links' queues. The blame and the hoards are gone, but plain clients still need back-pressure beside the grants, and the [quota](quota.md) and the [flight](flight.md) are new.
