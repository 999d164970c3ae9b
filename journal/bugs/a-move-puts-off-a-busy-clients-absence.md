# A move puts off the absence of a client that was getting much

*What this entry leaves open is settled by [doubt](../doubt.md).*

**Found by** the tester of the clients, a model; players-4. It breaks G15a, and is open.

**How it shows.** A player gets 15 KB a second or more, its line goes dead, and its node is drained just after. `on_away` comes after 6 s, where 4 to 5 s are promised. Five drains in a row made it up to 11.7 s.

**The cause.** Over 16 KiB of unacknowledged output count as a download, which excuses silence, until TCP's timer backs off. A restored socket knows no round-trip time, and first backs off after about 4 s.

**What was tried.** A socket counted as downloading only once it knew a round-trip time. These are single runs of the tester's script, with 24 players and one drain, on a heavily loaded machine.

| the line | as it is | with that rule |
| --- | --- | --- |
| stays dead | 6 are away after 6 s, the rest after 4 s | all are away after 4 s |
| is back after 1.5 s | none is away | none is away |
| is back after 2.2 s | 15 stall for 4.6 s, and are away | 18 stall for 2.5 s; 6 stall for over 5 s, and 5 are away |

The script doesn't say whose sockets moved, but six is the drained node's share. So the rule mends the lateness, and seems to report players whom only the move has kept silent: the same slow timer stalls a moved socket after a short gap,
and the [pings that shorten that](a-move-and-a-short-gap-looked-like-a-drop.md) can't pass a full congestion window. Without timestamps, a live download may also give no round-trip time for a while.
The last row shows that such a gap can cause absences anyway, so the runs don't settle which is worse. The rule was left out, since a late `on_away` does less harm than a false one.

**What is left to try.** Give a restored socket its source's retransmission timeout, which would end the stall and the lateness together. Linux has no option for that, short of `TCP_RTO_MAX_MS` from 6.15 on.

**The test.** `known_issue_a_silence_goes_on_through_a_move_though_much_output_waits`, in `edge/tests/edge/moves.rs`. With 200 bytes of output in place of 20,000, the silence is reported in time.
