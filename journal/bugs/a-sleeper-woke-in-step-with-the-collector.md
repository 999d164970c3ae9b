# A sleeper woke in step with the collector, for ever

**This is open. Found by** a sweep of fresh seeds; 881230016 at 94b730d3, as "the object store doesn't level off: uploads go on".

**How it shows.** One node uploads an index every 5 s, though nothing happens. Nothing is lost or wrong.

**The cause.** That seed has a `garbage_interval` of half its `session_timeout`. So for the last half second of each round of 2.5 s the collector says that old checkpoints are left, and actors keep their closed streams.
A sleeper that wakes to forget those goes back to sleep for just two rounds, and so meets that half second each time. With the defaults of 10 s and 120 s a sound collector never says so.

**What could mend it.** Nothing was built. The sleeper's wait could vary at random.

**The test.** None: it needs two periods to fall into step, and any change of the draws ends that.
