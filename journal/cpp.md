# The client for C and C++

A slice of a real backend, built as a new user would, found no client for Unreal or any other native engine. That was a reason to say no.

## Where the C interface sits

| option | why not |
| --- | --- |
| A fourth implementation of the protocol | Most rules of resumes, tokens and handovers came from bugs, and each later one would need a fourth fix. |
| A new driver over `Session`, run inside the game's poll, as in C# | A second copy of the sockets, the timer and the rules of closing. And a loading screen would stop handovers. |
| The public `Actor`, called from tasks | Its `join` and `tell` wait, so a game's order of joins, messages and tokens would need a queue of its own. |
| **`decant_client::polled`, over the same driver and waiters** | Chosen. The driver gained two flags. |

None of the first three was built. Each client has its own thread, so that none is left when an engine unloads the library. That thread blocks `SIGPIPE`: a Rust program ignores the signal,
a C++ program doesn't, and TLS writes with `writev`, which has no flag against it.

A poll returns an array and calls nothing back, so no exception or `longjmp` can cross Rust. Handles are numbers, so a stale one is an error. cbindgen writes the C header in a test.

## Mirrors

C# reports changes by the identity of objects. In C++ a splice moves a vector's elements, so addresses would lie. The mirror instead has the view twice, applies each patch to both, and gives the
listener both in between. That costs twice the memory, and a comparison of a map is linear. In return a game gets the old values, and a patch that doesn't fit leaves the last view whole.
Applying patches in Rust, and decoding the whole view in C++ after each, would have saved a copy of the patches' grammar, but made every frame cost the view's size.

## What the game's thread pays

All figures are medians, on three cores of a machine whose load was about 75.

| an empty poll | in a loop | after a sleep of one frame |
| --- | --- | --- |
| A call into Rust, which looks up the handle and reads a flag | 0.10 µs | 5.7 to 7.4 µs |
| The header reads that flag itself | 0.03 µs | 1.2 to 1.3 µs |

The goal was 5 µs, and the loop alone would have claimed it fifty times over. The first guess was that the cold figure was the stopwatch's own, but that takes 0.14 µs.
So it is the pages and lines that the call touches, and `decant_news_flag` exists to skip them.

A small ask's call took 0.8 ms, of which only 65 µs were its own CPU time. With the whole benchmark under `SCHED_BATCH`, where a woken thread preempts nobody, it took 63 µs. So no lock is the cause: the
client's thread and the node took the game's core. But the round trip's p99 then rose from 4 to 23 ms, so the client's thread keeps the usual policy.

A generated header with 61 messages cost each file that includes it 3.7 s of GCC's time. With its methods as templates, which are compiled only where they are called, that is 1.4 s.
