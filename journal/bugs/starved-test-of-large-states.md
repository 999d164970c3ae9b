# The tests of states beyond their limit were starved

**How it showed.** `a_turn_that_takes_a_saved_state_beyond_its_limit_is_refused_and_undone` took 10 s in `make test`, 25 s on shared cores, and
then failed once with "no answer".

**Cause.** It saves 600 MB within the usual patience of 30 s, on a worker that yields its core to every neighbour.

**Fix.** It and its replayed twin now run alone, as the other tests that need a core do. Their limits are unchanged. So does
`a_replayed_leaderboard_of_250_mb_drains`, which got no answer once at a load of 150. Its ask waits for one save, which takes 3.3 s of CPU time now
that it is read back, and took 2.1 s before. That failure was not reproduced.

**Cost.** Their time, some tens of seconds, is added to `make test`.

**Second reading.** Read only. No limit, workload or assertion has changed.
