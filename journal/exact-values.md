# Exact values

**The problem.** An actor answered with the id 76561198000000001, and TypeScript gave its caller 76561198000000000. Sent back as a `bigint`, that was another player.
JSON wrote NaN as `null`. All clients but Rust's read `Some(())` and `Some(None)` as `None`. The rule now is that a value arrives apart from every other, and goes back as it came.

| value | chosen | rejected |
| --- | --- | --- |
| An integer of 2^53 or more in TypeScript | A `bigint`, and a `number` below that | Throwing: the game could then never read such an id. Always a `bigint` for 64 bits: MessagePack writes the shortest form, so the type isn't known, and each timestamp would change its type. |
| NaN and the infinities in JSON | `{"$float": "NaN"}` | The string `"NaN"`: the door knows no types, so it couldn't turn that back. Failing: a push can't fail, and the turn has run. |
| A nil inside `Some` | A class `Some` in the libraries, and `{"$some": null}` in JSON | A plain object in TypeScript: a player can choose a map's keys. In JSON such a map gets one more `$` for that reason. |
| A large integer in JSON | All its digits, as before | A string: every client whose parser is exact would break. |

**What still changed, and why,** until [that too was mended](failing-closed.md). Half of a surrogate pair becomes U+FFFD, as in a browser's own `send`. It is no Unicode text, and a chat line that was cut inside an emoji shouldn't fail.
JavaScript's `-0` is sent as 0, since `Math.round(-0.3)` must fit an integer. A C# `float` takes the nearest value to a fraction.

## C#'s second await

Microsoft's runtime resumes only a task's first awaiter inside `Poll`. Calls now return a `Pending`, which keeps its own list of continuations. An implicit conversion to `Task` would have kept more old code compiling,
and with it the fault, so there is only `AsTask()`.

The old test could show the fault only on Microsoft's runtime. Mono shows it too if the task is awaited under another synchronization context than that of the poll, and the test now does both. The tests that need no cluster were run once on .NET 10.

## In a browser

- **A hidden tab** runs a timer once a minute if another timer has set it. The driver now passes through a `MessageChannel` between two timers. A throttled tab left a node that had lost its power after 7 s, and before that after 276 s.
- **A reload** left its channels to count for two minutes. Sending `leave` at `pagehide` was the first try, and changed nothing: the socket closes before the actors answer, and the gateway counted those channels as dropped.
  It now forgets one when the actor's answer comes. Not counting a channel as soon as it is being left was rejected, since a slow actor would let one player keep any number.
