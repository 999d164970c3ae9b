# A short disk kept real-time actors unsaved, and let an import land late

**Found by** the tester of the mended stops, a model; mended-stops-3 and mended-stops-5.

**How it showed.** In an outage of the store with a disk that was short of room, a drain stood still and named no cause. The kill at its deadline rewound 18 of 40 matches. Imported actors appeared long after their command had ended.

**The cause.** [Our fix for full disks](turns-that-began-together-filled-the-disks.md) made every result wait for room, once 4 MB had gone into the reserve. We had guessed that an even load never has that much under way.

**The fix.** The result of an actor that has run ahead, or of an operator's order, no longer waits for a disk. A drain names the disk if other results wait.

**The test.** `matches_are_saved_though_a_disk_is_short_of_room_and_the_store_is_down`. The import has no test yet.

**That let them fill a disk again,** if together they were larger than its reserve (known-16). A disk now also says when half of its reserve is gone, and from then on they wait too.
`saves_that_exceed_a_disks_reserve_wait_for_the_store` fills a disk without that. Imports take the same path, and have no test of it. The cost is that of this bug, for what exceeds that half: a drain or a stop waits for the store, and an import can land late.

**What failed.** In one seed the story filled a disk after its own check, once the store was back. The saves had taken only 37 KB of the reserve. The likely cause, which wasn't traced, is one visit to a backlog, whose result can exceed a simulated reserve of 200 KB. The story now lifts the disks' limit after its check.
That guess was right: only its time bounded a visit. It now also ends after 4 MB of entries, and `the_saves_of_matches_fill_no_short_disk` keeps the limit.
