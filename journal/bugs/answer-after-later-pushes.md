# The TypeScript library handed an answer over after the pushes of later turns

**How it showed.** Under Node, a game that asked for a room's state and then followed its pushes was left with a stale state, in 100 of 100 rounds.
An answer that a rewind had taken back could likewise arrive after `onRewound`.

**The cause.** Node emits all messages of one read in one task, and the driver handled them in one go. A push calls its listener at once, but an answer only
resolves a promise, whose caller runs later.

**The fix.** The driver keeps the game's news in a queue of its own. After an answer or a failure it goes on only in the next task, since the caller's chain of
promises can have any length. Acknowledgements need not wait. The next task comes from `setImmediate`, or in a browser from a `MessageChannel`, because a
background tab delays timers by a second. Sockets are read and written meanwhile.

**The other libraries.** C# completes an ask's task inside `Poll`, where its continuation runs at once. Rust has
[its own story](rust-lost-the-order-of-answers-and-pushes.md).

**The test.** "an answer reaches its caller before the pushes and the rewinds that follow it", in `clients/typescript/test/client.test.ts`. It plays the door,
and awaits one ask through twenty promises.

**The cost.** One turn of the event loop for each answer.

**Second reading.** I only read this, looking for an acknowledgement that passes a held failure, which would let `flush` succeed. It can't, since a frame's delivery is queued before its
acknowledgement, and nothing passes the head of the queue.
