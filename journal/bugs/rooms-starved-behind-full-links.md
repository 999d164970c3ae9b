# Rooms starved behind links that stayed full

**How it showed.** In the second reading of [other mail that stopped a room](other-mail-stopped-a-room.md), and then in two tests. Large answers of small actors
can keep a link over its mark for good, and the rooms behind it were promised a visit whenever it has carried all that it had. Two sorts of room got none.
One had members behind two such links. The other shared its link with more rooms than one pass of the event loop has time for: of eight, some ran twelve turns and
four ran none. It was not seen on real nodes.

**Cause.** Each link eased for one pass at its own time, and a room waits while any link to its members is slow. And the rooms that had waited were queued in the order of
their ids. The fair queue tells them apart only by recent use, which it forgets once other actors have had 32 ms, so the same few were first each time.

**Fix.** Once each link that was slow has eased, all ease together for that pass (`peers/mod.rs`). The rooms that wrote to the log longest ago go first (`host/actors/mod.rs`).

**Tests.** `links_that_stay_full_let_actors_go_on_at_the_same_time` in `peers/tests.rs`, and the story `rooms_behind_a_full_link_take_turns`. Both failed before.

**On the way.** Letting every waiting room have one visit after each easing was given up on paper. Thousands of rooms would then overfill the link, and break it.

**Cost.** A slow link may take one more pass of deliveries each time that the slowest has carried all it had. The waiting rooms are sorted. No format changes.

**Second reading.** Read only. A link gets one more pass only after every link that was slow has eased, so none grows without bound. Rooms behind two links can wait for a third, slower one. I found no fault.
