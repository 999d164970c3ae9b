# Slow objects stayed unreadable beside quick ones

**Found by** a tester of the fix of outside-3, a model; mended-store-11.

**How it showed.** A bucket needed 5 s for its old objects. While players woke other sleepers, none in those objects woke.

**The cause.** A late answer raised the time for the next requests, but each quick answer halved it again, before a slow request was repeated.

**The fix.** A slow answer counts for 6 s, whatever comes after it. The looks at a folder's marker, the steps of its listing and the write of a sign had a fixed 3 s, and now get more time in the same ways.

**The tests.** `a_slow_object_is_read_beside_quick_ones` and `a_folder_whose_every_step_is_slow_is_listed_at_a_later_try`. The look and the sign have none of their own.

**What it costs.** For 6 s after a slow answer, a request that hangs is given up later.
