# One slow actor used up the room for all letters

**Found by** the tester of what actors do to each other, a model; actors-4.

**How it showed.** A thousand actors of a node each wrote 400 KB to one slow actor, or that one asked for 400 answers of 1 MB. An unrelated actor was then told that its sound neighbour was far behind.

**The cause.** All letters of a node share one pool, and a writer's room falls to 8 KB once that is used up. Letters that only wait for their commit are more than that.

**The fix.** The node counts the larger backlogs by their receivers (`host/actors/laggards.rs`). What a receiver holds beyond a 16th of the pool counts only against receivers that do so.
So it takes 16 slow ones to shorten anybody else's room, as the documents say.

**What was given up on paper.** To spare each receiver that has just acknowledged needs a time, bounds no memory, and does nothing for a new stream.

**What is left.** Answers are still never refused, so one actor can keep up to 1 GiB of them for a slow asker. That now delays nobody else.

**The test.** `a_silent_actor_that_holds_the_whole_pool_leaves_room_for_letters_to_others` in `scenes/memory.rs`.

**The cost.** A node's letters can come to twice the pool.
