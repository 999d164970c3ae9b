# Seeing inside a game

A studio's trial found three turns of 400 ms, an effect of 900 ms and a room at 12 Hz, and no metric or log line showed any of them. The budget for mending that
was 2% of a message, about 1 µs, with no allocation, lock or system call in a turn. It costs 0.23 to 0.24 µs, in a build at `opt-level = 1`.

Only the options that were taken were built and measured. The others were turned down by reading their code.

| question | taken | turned down |
| --- | --- | --- |
| Counting | Each thread has a tally for each handler, written with plain stores, and a reader adds them up. | `prometheus-client`'s histograms take a lock, which all workers of a busy handler would share. |
| Labels | The names in the build's schema, and `(unknown)` for all others. | A cap on their number: a player could fill it. |
| Log lines that name their turn | A thread-local, which the formatter reads when a line is written. | A `tracing` span for each turn allocates, and few turns log. It would also serve a game's own subscriber, which now gets no fields. |
| Ranking actors | The sweep already has each actor's CPU time and size, and now its longest wait. | A sketch of heavy hitters, updated at each turn. |
| A tail through moves | Every node watches the actor for a minute. Only the owner is asked, until the generation changes. | A watch that travels with the shard changes the handoff, and dies with the node. A target that is told afterwards misses the first turns. |
| A trace's way through letters | It rides on the `Instigator`, which letters and effects inherit already. Peers get it, and the log doesn't. | A field in `Message`, which is stored, and built in 84 places. |
| OTLP | `opentelemetry-proto`'s types, posted with the `reqwest` that the node has. That adds four crates. | `opentelemetry-otlp` brings retries and headers from the environment, but also the SDK's metrics, and its default client is a blocking one. |
| Players' delay | Asks, timed at the gateway. The time moves with the socket. | Acknowledgements: a real-time actor's come up to 250 ms after what its player sees. |

## What failed

- A turn's time was to include its save. Groups of turns then came to share one, so saves and loads count as handlers of their own.
- A recovery's span ended when the target said that it had opened the shard. One run in two had no span, because the coordinator saw the claim in the directory first.
  It now ends however the transfer does.
- With 200 ms between requests to the collector, tracing each of 100,000 tells dropped 1,548 spans in one run of two. The pause is now 100 ms.

## The share of a whole message

A release build of 06a217cc ran `one-node`, cut to 1,000 players and 12,500 messages a second. That has one replica and the cheapest messages, so the share is at its largest.
Beside it ran the same build [without the metering](attempts/unmetered.patch). A sample of `perf` counted as metering if any of its frames, inlined or not, was in one of the metering's files.

| | with | without |
| --- | --- | --- |
| the metering's share of the node's samples, % | 1.23, 1.02, 1.04 | 0.05, 0.06, 0.03 |
| CPU for a message, µs | 47, 62, 40 | 46, 51, 42 |

So it takes about 1%. The machine was busy, and the second row varies far too much to show that.

In two runs with more players than that machine could serve, the share was 2.3 and 2.5%. About half of it was the search of a channel's long queue for the asks to time. The acknowledgement
makes the same search just after, so the first of the two pays for the cache misses: in the table's runs, the second had 6 to 8 samples with the metering, and 24 to 59 without.
Without that search the overloaded runs have 1.4 and 1.2%.

## Not known

The samples leave out that mail is 16 bytes larger in memory and 2 on a link. The cost to the build wasn't measured.
