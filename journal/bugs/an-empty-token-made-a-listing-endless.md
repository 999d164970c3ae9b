# An empty continuation token made a listing endless

**Found by** the tester of what lies outside Decant, a model; outside-6.

**How it showed.** A bucket ended its last page with `<NextContinuationToken/>`. The collector asked for 2,700 pages in 17 s, and its node grew to 600 MB.

**The cause.** The loop went on while there was any token.

**The fix.** An empty token ends the listing, and one that comes twice fails it.

**The tests.** `an_empty_token_ends_a_listing`, and the last case of its neighbour. It costs nothing.
