# A Rust mirror never went on after a view that its type couldn't hold

**Found by** the tester of callers, a model; callers-1.

**How it showed.** A view had a newer release's variant for one turn. The mirror reported that, and then `next()` hung, though all later views fitted.

**The cause.** A patch that met no value was dropped, as if a whole view were on its way.

**The fix.** That is so only while the mirror has no fault. Otherwise a patch asks for the whole view, as in the other two libraries.

**The test.** `a_change_of_a_view_that_did_not_fit_its_type_asks_for_the_whole`.

**The cost.** Such a client fetches a whole view at each change, until one fits.
