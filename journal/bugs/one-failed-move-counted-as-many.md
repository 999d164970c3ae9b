# One failed move of a door counted as many, and a drain handed its clients over

**How it showed.** Seed 610029733: two moves of a door failed within 8 s, while the directory came and went. The drain then asked its clients to hand over, though their sockets could have moved.

**The cause.** A drain does that once its doors have been offered in vain for 10 s. A failed move was noted anew in each pass, until the directory had taken its undoing. So that time measured the directory.

**The fix.** A move isn't noted again while its write is under way. We first let an outage end the count. That passed the seed too, but would have missed a directory that is merely slow.

**The test** is `sockets_move_though_a_failed_move_is_undone_late`, in `sim/src/scenes/cuts.rs`.
