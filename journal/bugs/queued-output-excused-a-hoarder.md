# A little queued output excused all that a player had left unconfirmed

**How it showed.** A tester of the client libraries read all and confirmed nothing, in a room that broadcast 60 KB at a time. The actor kept 64 MB for that player, in place of 4 MiB.

**The cause.** An actor's question who is slow comes with its turn's deliveries, so the edge often has yet to write those. The gateway then said that nothing unconfirmed had been written.

**The fix.** It says how much can be queued, which it counts anyway for its credit, and only that is excused. All is still excused while a move holds the socket's packets up.

**The test.** `output_that_is_queued_does_not_excuse_what_was_written_before_it`.

**The cost.** What peers say has changed.
