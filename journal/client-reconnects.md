# How a client notices a dead door, and finds another

*Superseded, but for its last two paragraphs. [Silence](silence.md) says what has replaced its giving up and its racing dials.*

A player may wait 5 s through the loss of a node, and recovery takes about half of that. A dead machine sends no reset, a
door without a live owner is silent, and so a client can only go by the clock. But 400,000 idle streams can't all ping each
second, and a false alarm is a reconnect.

**Noticing.** A client pings after 0.7 s of silence only while the door owes it a frame, and gives up 1.5 s later. Three things
would have made that fire on a healthy connection, and each has a conformance case:
- The door stops reading, pings included, beyond its window. So the client never exceeds it.
- The client's own process stalls. A timer that fires late is excused, but only three times, since a background tab's always do.
- One large message takes longer than 2.2 s on a slow network, and would be sent again for ever. So patience doubles after
  each give-up that brought no progress.

The cost: a client that only listens notices after 31.5 s. No default is right for every game, so it is a setting.

**Finding another.** The first plan was one dial at a time with a timeout of 1 s. We also built racing dials: a new one each 0.4 s,
up to three, none cut short. `cargo run -p decant-client --example resume_times` runs the real session on a simulated
clock, for 20,000 clients. Times are from the break to the next welcome.

| other doors silent | handshake | one at a time: p99, worst, dials | racing: p99, worst, dials |
| --- | --- | --- | --- |
| 10% | 50 ms | 1,050 ms, 6,050 ms, 1.08 | 450 ms, 3,050 ms, 1.08 |
| 33% | 50 ms | 3,050 ms, 6,050 ms, 1.30 | 850 ms, 3,050 ms, 1.30 |
| none | 600 ms | 600 ms, 600 ms, 1.00 | 600 ms, 600 ms, 2.00 |
| none | 1,500 ms | 2,500 ms, 2,500 ms, 2.00 | 1,500 ms, 1,500 ms, 3.00 |

Racing wins on time. It costs up to three handshakes for each client when doors are slow, which may be just when they are
overloaded. The loser is `attempts/one-dial-at-a-time.patch`, for commit `4f82a9c`.

A wrong guess: at first every racing dial said hello, and the first welcome won. Under CPU load `every-key.toml` then counted
thousands of reconnects. Two doors of one node both heard a hello, so the node closed the older connection just as the client
chose it, again and again while a welcome took over 0.4 s. Now the first to open wins, and only it says hello.

Another: we first dialled all the doors of the last `welcome` before any configured one. But a socket outlives many drains,
so that list can name only machines that are gone. The two lists now take turns.

**A caller that doesn't read.** The Rust client could stop reading its socket, and let TCP push back. Then a task that awaits an
answer before it reads its pushes would wait for ever. So it reads on, and closes a channel with 4 MiB unread as `TooSlow`,
as the actor would.

**Leaving.** An actor drops what a leaving client hasn't read, and an acknowledgement can overtake an answer. So `ask`, then
`leave`, could lose the answer. Both libraries hold the leave back until their asks are answered.
