# A join bears the cluster's time

**The problem.** An actor forgets a closed session, so a door must know how old a repeated join is. The libraries counted that age themselves. A device's monotonic clock
stops in its sleep, so they guessed the sleeps from the date and from the cluster's `clock`. That took six fields in each of three libraries, and
[several rounds of fixes](bugs/a-waiting-join-stayed-young.md). One case stayed open: a date that was put ahead just before a join, and put right in a sleep, gave the library
the very same inputs as an honest sleep before the join. `on_join` then ran twice.

**The decision.** A join has a `stamp`, which is the last `clock` on its connection. A repeat keeps the stamp, plus the waits that doors have reported. The door subtracts it from the cluster's steady time,
so no clock of the device enters the age. The device's clocks only say whether the last `clock` is worth using. If it seems old, the stamp is 0, which no door takes, so that join is never in doubt.
A wrong date now costs a round trip or a refusal.

- A stamp may be 30 s old when it is first sent, and that must not shorten the 120 s in which a join may be repeated. So the first quarter of `session_timeout` isn't counted. The old rule allowed
  the same quarter for the time on the way, which the stamp now includes, so actors need remember no longer than before.
- A `clock` stamps only the joins of its own connection. An `again` can lie unread on an old connection while a new one brings a much later `clock`.
- A stamp never goes down. A door also says `again` for a join that it has passed on, and a stamp of 0 would then call that join new.
- A door that can't tell the time holds its `again` back. Otherwise the door and the library would send each other `again` and `join` without a pause.

**What was turned down.**

- *Adding the device's monotonic time to the last `clock`.* That saves the round trip after 30 s. But the cluster's time can stand still or run slow, and the stamp would then lie in the future.
- *Not noticing sleeps at all.* A game that joins as its phone wakes would send an hour-old stamp into a dead connection, and the repeat would be refused.

**The cost.** A stamp has six bytes. A join after a sleep of a few seconds takes one more round trip. A repeat, and a join after a socket's move, take one less.
The door keeps its old rule for clients without stamps, and only unit tests and raw clients now use that rule.

**The tests** are in `gateway/late_joins.rs`, the simulator's `scenes/late_joins.rs`, and `clients/conformance/resuming.script`.
