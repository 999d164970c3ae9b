# An actor that had moved away kept its room for mail at the source

**How it showed.** In seed 620016457, at cbac64e5, a player waited 4.8 s for an actor that wasn't moving. The plan's pool for mail had 200 bytes.

**The cause.** Another actor had left that node with mail waiting. A source keeps its copy until its view shows that the move has settled, and this one's watch lagged.
The copy never runs, so its mail held the whole pool for that long.

**The fix.** A shard's actors give back what they have drawn as soon as the target runs them. If the shard comes back, each is counted again after its next visit.

**The test.** `an_actor_that_has_left_keeps_no_room_for_mail_from_those_that_stay` fails for one of its ten seeds without the fix. With a quick actor it never failed, since no mail was left at the fence.

**The cost.** That mail stays in memory, uncounted, until the move has settled. The source looks at each of the shard's awake actors once more, which was not timed.
