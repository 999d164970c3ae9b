# Nothing kept an image under 4 GiB

**How it showed.** It was found by reading. An image has 32 bits for the length of its runtime state, and so has its extent in the store. A longer one
would be written with its length cut, and could never be read. Nothing bounded an actor's timers, effects, or letters to many receivers. It was not
tried at that size.

**The fix.** A turn fails as `too_large`, and is undone, if it would bring the runtime state to over 1 GiB, or if its own outputs are that large. With a
state of 512 MiB and a log of 2 GiB, an image then stays under 4 GiB. Turns that add nothing still run, so an actor can cancel its timers. The runtime
state is measured only when turns have added as much as there was room for the last time (`actor/room.rs`).

**What was dropped.** Wider lengths would cost memory for each sleeping actor, and S3 takes no more than 5 GiB in one upload anyway.

**Tests.** The story `a_turn_that_would_make_an_image_too_large_to_store_is_undone`, and
`turns_add_timers_up_to_the_limit_and_again_once_some_are_gone` in `room.rs`.

**What it costs.** Each turn's outputs are measured, and an actor's runtime state once after each load.

**What is left.** Parking an input can't be refused. So some 600 parked results of 4 MiB each, at one actor, could still pass 4 GiB with all else at its limit.
