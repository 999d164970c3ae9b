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

**Second reading.** Parking an input can't be refused, so some 600 parked results or answers of 4 MiB each could still pass 4 GiB. Now an actor that has 512 MiB of
such inputs halts before it takes another result or answer. Its effects stay unfinished and its answers unacknowledged, so all come again when it goes on. The story
`an_actor_halts_before_it_parks_more_than_an_image_holds_and_loses_nothing` lowers that limit to 2,000 bytes; without the halt all 16 of its inputs were parked. Nothing was tried at the real size.
