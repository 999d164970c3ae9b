# Early clients had no join of their own

**Found by** the testers of access, of the clients' record, of states and of services, all models; access-1, access-2 (recorder-2), and recorder-1 (state-6, services-6).

**How it showed.** Each takes a kind with `Create::OnlyBy`, and a client that joins before the actor exists.

- It got the broadcasts and the view of a private table, whose `admit` would have refused it.
- If its `on_join` panicked or hung, the creator's message failed, and the creator was barred.
- If it had dropped out, it counted as present for good, and later had an `on_back` without an `on_away`.

**The cause.** The creator's turn ran `on_join` for all open sessions, and copied none of a join's other rules.

**The fix.** The creation marks every other session as early, and each then gets an ordinary join turn, ahead of all other inputs (`actor/introductions.rs`). Until then it is sent nothing.
A refusal drops what was kept for it. A client that is away gets a second turn, for `on_away`. The marks are logged, since such a turn can be postponed, or outlast a visit.

**What was given up on paper.** To keep `on_join` in the creating turn, and ask `admit` afterwards, would have kept the documented order. But a table that admits four would then refuse
the four that it has just seated. The creator's own join does stay in its turn, since no message may run before its sender's `on_join`. It isn't asked again, as the first client of any other kind isn't.

**The tests.** `kit/early_clients.rs`. The simulator's game still has no such kind.

**The cost.** The other early clients' `on_join` now follows the creating message, where it came before. Each such client attaches once more.
The stored format is 12, which only adds variants. A creating turn in an older log has no mark before it, so its joins don't run again.
