# Views that store nothing

## The problem

A trial game wrote its own differences, fog of war, late joins and resynchronization, on both sides. A moved unit took 25 bytes, since its fields' names
were repeated. The goals were 12 bytes, 0.5 ms a tick for 100 viewers in two teams, one patch for a client that was slow or away, and no whole view in a drain.

## Where a view travels

| option | verdict |
| --- | --- |
| As numbered deliveries | Not built. Each number must be logged, and unconfirmed deliveries are stored, so views would be in the stored format for ever. |
| Beside the deliveries, with a version | Chosen. A gateway passes on only a patch from the version that it has written. That one comparison makes the mirror right, whatever is lost, repeated or late. |

A version is a random number. A hash of the content would cost by the view's size at each tick.

## How a client catches up

The actor needs the view that the client has. Typed clones of every unconfirmed version would be held many times over, and can't be sent to another node without the
game's code. So it keeps the bytes that it has sent anyway: a whole view, and the patches after it, until those outweigh it. It reads a version back with the
code of the Rust client's mirror, and compares that with the present view.

A client could claim any version of its group's chain, also one from before it joined that group, and would learn of the keys that were removed since. So each
client's trail records which part of a chain it was sent.

## How a drain goes on

| option | verdict |
| --- | --- |
| The source shows its last state at the fence, and the target makes the same view again | Not built. It adds a visit to the pause, trusts `view` to be deterministic, and does nothing for a client that is behind. |
| The history goes with the actor's waiting mail | Chosen. The handoff is unchanged. |

Mail can be overtaken by the fence and the claim. That cost a whole view in 25 of 600 simulated runs, though in none of the 60 that the test had. Sending the history ahead of the
fence would put its bytes into every player's pause. Instead a client with an unknown version waits up to 250 ms for it, after which none of the 600 had a whole view.
The price is that mirrors come back 250 ms later after a crash.

At first only each actor's history had a bound, so 100 rooms with 2 MB of terrain would have put 200 MB on a link at once. A shard's now has 16 MiB. What that much does to the delay in a drain is not measured.

## The patch

These are bytes for a moved unit with two `f32`, and keys below 300. Only the last was built.

| form | bytes |
| --- | ---: |
| Named fields in each row | 19.7 |
| Tables in plain MessagePack | 11.7, and 13 for keys above 255 |
| A codec driven by the shape, with a mask of fields | 10.6 |
| Tables, with columns of floats packed | 9.7 |

A codec driven by the shape would need the shape at each door for JSON, and a second decoder in each library. The tables need neither. They are a translation of the logged
patch, so there is one comparison of values for both uses.

Reading each row again to find its table took 9.2 µs for 75 moved units of 225, with the comparison. Taking the logged patch's forms as they are brought that to 3.9 µs.
Both were timed on a busy machine.

## What went wrong on the way

- A view first shared the room that a gateway reserves for resent deliveries. That is freed by the actor's answer to the attach, which comes just before the view. With a small pool,
  two channels then took the room from each other for ever. A view now has its own.
- The benchmark showed 20 bytes for a move. Its raw client spoke JSON, and had turned each float into 64 bits before it counted.

## What it costs

Colyseus notes each change as it is made, and has the game add and remove what each client sees. Its time goes with the changes alone. Here `view` runs anew for each group, which can't
forget to hide something, but costs by what it builds. So Colyseus is quicker where `view` filters a large world, and where many groups have the same view. [The benchmarks](../testing/figures/microbenchmarks.md#views) have the figures.
