# A client was taken for away while its node's mail waited for credit

**How it showed.** Seed 610001886, at fa785400. A link had a window of a few KB and a round trip of 0.2 s or more, and `session_timeout` was 4 s. The link broke again and again for the age of its mail,
and one session's attach was always behind other mail. After 2 s its actor took the client for away.

**The cause.** Half of `session_timeout` without a word from a live holder counted as a drop. That holder was saying all along, ahead of its mail, that its mail waited. Only the doubts after a death or a move heeded that.

**The fix.** While any node says so, a silent holder gets all of `session_timeout`.

**What was turned down.** The silence could raise [a doubt](away-behind-a-cut.md), for which all members are asked. That would put the actor's other absences off too.

**The cost.** Such a silence is only the last resort, since a gateway repeats its news of a closed connection until that is heard. So hardly any true absence comes later.

**The test** is in `sim/src/scenes/absences.rs`.
