# Too many letters for one node broke its link again and again

**How it showed.** An actor wrote 100 KB to each of 3,000 actors on one other node, in one turn or during a cut. Every turn was acknowledged. From then on the link
broke about once a second, no letter arrived, and bystanders on that link waited for seconds.

**Cause.** A link that has over 256 MiB queued is closed, and all of that is dropped. The new link has every stream send its whole window again in one pass, which passes
the limit before a byte is written. The window and `Backlogged` count for each receiver alone, so neither stops a writer that has many.

**Fix.** A link that has a quarter of its limit queued drops further letters, and nothing else. Their writers keep them, and ask after them as after any that was lost.
That holds for letters on a detour too, at both of its links.

**Tests.** `more_letters_than_a_link_may_hold_do_not_break_it`, in `node/src/peers/tests.rs`. It fails without the fix. The simulator's links have no limit, so no story shows it.

**What failed on the way.** Nothing.

**Cost.** Letters that were dropped come at the pace of resends, 160 streams a second for a node. So 3,000 receivers get theirs in about 20 s. Other mail can wait behind
64 MiB of letters. No format changes.

**Second reading.** Read only. Letters on a detour are dropped by the same rule, at the third node too. No test shows that the event loop picks their lane.
