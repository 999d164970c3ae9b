# A player got 600 sessions where 256 are allowed

**Found by** the tester of the guards, a model; guards-11.

**How it showed.** One player joined 60 actors of one node ten times, through five nodes. All joins were admitted, and stayed.

**The cause.** A node added a player's sessions up once in each sweep, so all joins between two sweeps saw the old sum.

**The fix.** All hosts share one count for each player (`actor/clients/session_counts.rs`). A join takes its place there before its turn. After a visit in which a session has opened or closed, the actor's list replaces the counted one.
The list belongs to the actor's slot, so a move or a sleep frees it, and a thread that hangs keeps only the places of its own joins. Sweeps no longer add sessions up.

**What was given up on paper.** To add the joins since the last sweep to its sum would refuse an honest player who joins and leaves quickly.

**The tests.** `a_players_sessions_through_all_gateways_are_limited_at_once` fails without the fix. The simulator now takes a close as `limited` only in a story that allows one session.

**What it costs.** About 30 bytes for each player of a node, and a look-up for each join and close. A visit with a join or a close lists and sorts its actor's sessions.

**What is left.** Sessions that a move brings are never refused, so they can take a player beyond the limit.
