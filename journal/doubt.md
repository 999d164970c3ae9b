# Presence has a third state

## The problem

An actor was told either that a client was away, or nothing. Whenever a node couldn't know, it had to choose between a false absence and a late one, and about twenty entries in [the bugs](bugs/README.md) move that line back and forth.
Three were open: a plain client that reads a long burst behind a proxy, a client whose new node is cut off, and a dead line whose socket moves. Each fix for one had brought another back.

## The rule

A client is away only on somebody's word. If it isn't heard and nobody can give that word, it is in doubt. Only an absence expires.

- **At the socket,** four seconds without a byte are always reported. What used to put the report off now makes it a doubt. Two new reasons do too: the output before the next ping could still be under way at 4 KB a second,
  or the socket has moved and TCP has yet to get anything across. No output is held back, and there are no more pings than before.
- **At the actor,** a living holder's silence is a doubt, and the actor asks that holder at each sweep. A holder that lacks the channel says so, and then all members are asked. No wait for their answers ends by time.

This removed the waits for half of `session_timeout`, and the exceptions for nodes that say that their mail is late.

## Options

None of the rejected ones was built.

| question | chosen | rejected |
| --- | --- | --- |
| How does a doubt end well? | `on_heard` | `on_back`, which a game that counts absences would then get without an `on_away`. |
| Which kinds hear of doubts? | Those with `PRESENCE` | All. A node that is far behind would then cause two logged turns for each of its sessions, when it can least afford them. |
| Is a silent holder's client away once all members have answered? | No, the holder must say that it lacks the client | An answer follows the holder's attach on the link, but that attach can be dropped while the answer passes. |
| How much output is before the next ping? | Two numbers: the exact gap to the first unanswered ping, and after a pong the longest gap that is left | A queue of all gaps, which every pinged connection would have to allocate. Only the longest gap never ends a dead client's doubt, since gaps double while pings go unanswered. |
| Does a session still wait for late mail before it expires? | Yes, `mail_lag_ms` stays | The plan was to delete it. But a client whose node has crashed is away, not in doubt, and its resume can still be late. To ask all members before each expiry takes messages between all pairs of nodes, all the time. |

One wrong guess was that a wait without an end could reuse the flag that kept an actor from reporting anybody. One silent member would then have held back the absence of every other client of that actor. So `Inquiry` has two flags.

## Every end of a channel

A tester, a model, found a match that counted a plain client as present for minutes. Its gateway had closed the channel for a rewind, and had sent one `Leave`, which was lost in a second crash.
Reading found four more ends that the actor heard of once or never: a close for a lost token, a join that is closed in doubt and then admitted, a join on a used number, and a socket that arrives beside a newer connection.
A holder's silence used to end all those sessions after a minute, and would now only have been a doubt.

So `Connection::close` is the only way to end a channel, and it leaves a disconnect notice. The answer to a notice names its epoch, since the answer to an earlier silence could pass for it.
A door's source keeps its notices for `session_timeout` after the move, in case the target dies unheard. That costs about 200 bytes for each moved channel, and no message unless the target dies.

## What it costs, and what is left

- A game that ignores doubts gets some absences later than before. A dead line whose socket moves is away only once TCP has tried twice, which by its timers is about 12 s after the move.
- An actor learns nothing in 5 s from a node whose mail doesn't get through. That would take a heartbeat between each pair of nodes.
- A client that resumes after a crash at a node that is cut off stays away, and can expire. It has lost its connection, and hasn't been told that it has resumed.

The tests are in `sim/src/scenes/absences.rs`, `core/src/gateway/tests/ends.rs`, `edge/tests/edge/presence.rs` and the test kit's `presence.rs`.
