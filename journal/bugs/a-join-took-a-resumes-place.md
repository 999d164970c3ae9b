# A join took the place of an open channel in a resume

**Found by** the tester of callers, a model; callers-4.

**How it showed.** A player with 64 channels left one, joined another and got a new token while its connection was down. After the reconnect an unrelated channel was closed as `expired`.

**The cause.** The limit on channels held for resumes too. That was harmless while the libraries sent those first, but a join that was made under an earlier token now comes before them.

**The fix.** Resumes are taken up to twice the limit, which is a player's limit of sessions at a node. To count the joins of only this connection would close the 65th channel at the next reconnect instead.

**The test.** `a_join_that_comes_first_takes_no_resumes_place`.

**The cost.** A connection can hold twice as many made-up resumes.
