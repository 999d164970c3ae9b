# The simulator called a letter lost that ran just after its last ask

**Found by** an author, a model, when longer pongs changed the draws of `a_silent_actor_that_holds_the_whole_pool_leaves_room_for_letters_to_others`.

**How it showed.** In seed 6, a letter "never came", not even within 200 s more.

**The cause** lay in the test. After the closing loss of power, the letter's first copy reached its receiver's node and didn't run. Its writer repeated it after 0.4 s, and it ran once and in order.
But the checker counts an actor's turns only up to the last that a client has seen, and the last ask had come 0.1 s earlier.

**The fix.** If a letter is lacking after a story's last asks, the simulator waits a second and asks once more. At first it did so for any lack, and in all seeds, which a second reader found too mild.

**A wrong guess.** Merely waiting changed nothing, which looked like a true loss, until a trace of all events showed the turn.
