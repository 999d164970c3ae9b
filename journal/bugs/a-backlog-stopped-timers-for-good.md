# A backlog stopped an actor's timers for good

**Found by** the tester of what actors do to each other, a model; actors-3.

**How it showed.** A chain of timers told another actor 10 MB a second, and that one's node was paused for 2.5 s. One firing was parked, and the chain never went on.

**The cause.** `tell` undoes its turn by a panic if the receiver is backlogged. The runtime took that for a bug of the game, which only another build, or an operator, tries again.
`on_away`, `on_back` and `on_delete` were lost at once.

**The fix.** The turn notes which receiver has refused it. If nobody can be told of its failure, the input waits for room there. Each visit looks whether there is some, and then tries those inputs one by one
until one is refused again. So a halted receiver costs nothing. An absence or a return is owed to the game as an early client's is, and is tried in each sweep. `on_delete` meets no backlog.

**A trap.** Parked answers make their sender backlogged. An answer whose handler asks the same actor again would have waited for itself, so those that wait for room [don't count for answers](waiting-answers-piled-up.md).

**What stays.** A client's message or a letter still fails, and its sender is told. If letters waited, two actors that write to each other could block each other for good.

**The tests.** `kit/backlogs.rs`, and `answers_that_wait_for_room_at_their_sender_…` in `parking.rs`.

**The cost.** An input that waits is listed as parked, and later inputs may overtake it. So a client's message can run before the `on_back` that waits.
