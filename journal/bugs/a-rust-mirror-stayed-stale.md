# A Rust mirror stayed stale if its view came back unchanged

**Found by** the tester of the libraries, a model; libraries-5.

**How it showed.** After `Error::Stale` and a mending turn, `next` returned nothing.

**The cause.** It drops a view that is the same as the last.

**The fix.** After an error it returns the next view in any case.

**The test.** `a_view_that_was_stale_is_news_though_it_is_the_same`.

**What it costs.** Such a `Change` has no changes.
