# A client was taken for away while its node's mail waited for credit

*What this entry leaves open is settled by [doubt](../doubt.md).*

**How it showed.** Seed 610001886, at fa785400. A link had a window of a few KB and a round trip of 0.2 s or more, and `session_timeout` was 4 s. The link broke again and again for the age of its mail,
and one session's attach was always behind other mail. After 2 s its actor took the client for away.

**The cause.** Half of `session_timeout` without a word from a live holder counted as a drop. That holder was saying all along, ahead of its mail, that its mail waited. Only the doubts after a death or a move heeded that.

**The fix.** A holder's silence proves nothing while it says so.

**What failed.** Our first fix gave a silent holder all of `session_timeout`, while any node said so. Seed 610013269 outlasted that. Each break of its link had the gateways send everything again, which broke the next.
The simulator's links also queued clients' mail without end, while real ones drop it beyond six windows. They now do the same. We ran each seed's plan with 200 other seeds:

| failures in 400 | links that queue | links that drop |
| --- | --- | --- |
| the first fix | 15 | 8 |
| this fix | 1 | 1 |

**What is left.** In those two, a session's mail didn't get through for longer than `session_timeout`. One session expired, and the other was taken for away after its actor's move. That is a limit, which a sweep can still meet.

**What was turned down.** The silence could raise [a doubt](away-behind-a-cut.md), for which all members are asked. That would put the actor's other absences off too.

**The cost.** Such a silence is only the last resort, since a gateway repeats its news of a closed connection until that is heard. So hardly any true absence comes later, and only at a node whose mail is late.

**The test** is in `sim/src/scenes/absences.rs`.
