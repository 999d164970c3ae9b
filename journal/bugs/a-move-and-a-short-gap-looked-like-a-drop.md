# A move and a short gap looked like a drop

**Found by** the tester of the server's side of connections, a model; edge-1.

**How it showed.** Listeners heard nothing for 0.8 s just as their door moved. They stalled for 4 to 5 s, and most were taken for away.

**The cause.** A restored socket knows no round-trip time. Its kernel probes after one second and sends again after three more, and presence pings only once.

**The fix.** While a moved socket has unacknowledged output and no round-trip time, it is pinged every 350 ms, nine times at most (`edge/src/connection/table/arrivals.rs`). One that arrives shows TCP what was lost. The silence doesn't begin anew.

**The test.** `a_gap_in_reception_just_after_a_move_costs_no_retransmit_timeout`, in `edge/tests/edge/moves.rs`.

**The cost.** Two system calls for each moved socket. A call can't be pinged, so its response can still stall for those seconds.
