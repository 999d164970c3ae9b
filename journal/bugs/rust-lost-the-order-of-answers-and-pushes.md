# The Rust library didn't say whether an answer or a push came first

**How it showed.** By reading. A game asks for a room's state and follows its pushes. When the answer is there, some pushes wait unread. The game can't know which of
them the state already has, so it applies one twice or drops one.

**The cause.** An answer went to its ask's future, and a push into the channel's queue. Nothing tied the two together.

**The fix.** `Actor::ask_among_pushes` sends an ask whose answer takes its place in that queue, so `next_push` gives everything in the order of the actor's turns.
`Push::answer_to` recognises it. Its failure comes in the same place, as a tell's does. The answer's bytes don't count against the 4 MiB of unread pushes, since one state
may have that much.

**What I decided against.** The plain `ask` can't keep the order by itself. If it waited until the earlier pushes were read, every caller that reads pushes in the same task,
or never, would hang. And if a push waited until an earlier answer was taken, a forgotten `Answer` would stop the channel. In TypeScript and C# the library calls the game,
so there the question doesn't arise. The page of `ask` now says which call to use.

**The test.** `answers_and_pushes_come_in_the_order_of_their_turns`, in `e2e/tests/clients/calls.rs`. It lets 50 broadcasts, their 50 answers and a failure all arrive before it reads one.
Without the fix it doesn't compile, since there was no way to ask for the order.

**The cost.** One more call and one more type. A game that uses `ask` and `next_push` side by side still learns nothing of their order.

**Second reading.** Read only, and nothing found. An answer that nobody waits for now comes among the pushes, so I looked for others of that sort. A second answer after a rewind is dropped before that, and a cancelled ask keeps its place.
