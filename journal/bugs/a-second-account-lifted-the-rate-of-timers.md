# A second account lifted the limit on what timers deliver

**Found by** a tester of memory, a model; K50. [Three earlier attempts](timers-outrun-the-log.md) left it.

**How it showed.** Two accounts in one room had their timers broadcast without a limit. A node grew by 600 to 800 MB. In the story, 1.8 MB were logged where the rates allow 0.7.

**The cause.** Timers waited only at an actor that was one player's alone, since a wait must not stop another player's clock.

**The fix.** What players' timers deliver is charged to every session of the actor: a broadcast in full, and pushes in equal parts (`host/rates.rs`). The actor's timers wait only as long as its best-off player needs.
For each player that is the shorter of its debt, and the time of these bytes at one session's share of its rate. A player who has only left a timer there pays from a budget of its own, while that lasts.
So each account adds a bounded rate, whether it listens or not.

**Why this one holds where the third attempt failed.** That one let a debt from a loud room stop the same players' quiet duel. Now the duel keeps its share whatever the other room takes.
The share needs [the number of a player's sessions](joins-outran-the-count-of-sessions.md). The fixed share of a 256th that solo actors had is 16 KB a second, which an honest duel exceeds.

**What was given up on paper.** To hold single timers would spare a loud room's clock. But timers that are due together must fire in order, and each turn would have to pass over all held timers.

**The tests.** `two_accounts_timers_are_logged_no_faster_than_their_rates_allow` was the known issue. It and `an_accomplice_that_only_leaves_a_timer…` fail without the fix.
`loud_timers_in_one_room_do_not_slow…` guards the other side. No real nodes were measured.

**What it costs.** A visit in which a player's timer delivers makes one look-up for each session. A room's clock runs slow while its players' timers deliver more than any of its players may be sent.

**What is left.** An actor with a backend's session, or with a timer that is no player's, is only held to one whole rate of its own. Timers that are no player's are not counted. A thousand accounts that each keep to their rate are as before.

**The equal parts were a mistake.** They let [one player's pushes slow another's clock](anothers-pushes-slowed-a-clock.md), so a push is now billed to whoever gets it.
