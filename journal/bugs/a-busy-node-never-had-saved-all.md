# Ctrl-C took 90 s on a development node with ticking actors

**Found by** the tester of the mended stops, a model; mended-stops-4.

**How it showed.** With 200 actors at 20 Hz and syncs of 10 ms, it exited with 1 after 90 s, and said that actors weren't saved.

**The cause.** All actors' last batches had to be committed at one moment, which never comes while batches overlap. A timeout that [led to success](a-stop-gave-up-on-a-long-turn.md) had hidden that.

**The fix.** The node notes the batch by which all had caught up, and waits only for that one.

**The test.** `a_node_has_saved_all_though_its_batches_keep_overlapping`.

**The cost.** A node that saves all looks at each actor in every tick.
