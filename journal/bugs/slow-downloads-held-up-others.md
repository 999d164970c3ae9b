# Three slow downloads held up every larger delivery of their node

**How it showed.** It came with the fix for [steady readers](steady-readers-were-closed.md). In the simulator three connections each began a download of half the pool
of output, and another player then got nothing beyond its allowance of 8 KB. One account could open all three.

**The cause.** A delivery is taken whole if any of the pool is free, so three of 4 MB overdraw its 8 MB. The only remedy had been to close their readers after 5 s.
Since those who keep 32 KiB a second stay, the pool was empty for two minutes. Nor was there a line, so whoever had freed room could take it again.

**The fix** is in `gateway/credit.rs`.

- A connection draws nothing while its player's other connections have over an eighth of the pool, as with input. That wait counts as the client's own doing.
  A connection that hardly reads is also closed if it holds up its own player so, which no test shows.
- Behind the pool is a reserve of the same size, less the overdraft. A player who holds nothing may take a quarter of what is left of it. That is 1 MB behind three of the largest downloads.
- Once the pool has been empty, room for a delivery of over 256 KB is given out only at a tick, and first to those who hold nothing.
  A channel remembers the size of the delivery that it dropped and sets all of that aside, so that its turn isn't lost while the actor sends it again.
- That left deliveries of over 1 MB waiting behind three honest players. So a download of over 256 KB is now *set aside* in a pool of 64 MB, once two checks have found its client
  at the least rate. A client that doesn't read gets none of that. The edge is told, or its own bound of 20 MB would close those readers, and both marks move with the socket.

**The tests.** The stories in `scenes/downloads.rs`, one for each of these rules. `a_large_delivery_waits_for_no_slow_downloads_of_three_other_players` was expected to fail before the last.
The older stories now begin 19 downloads, since three no longer fill anything. `eight_slow_downloads_hold_up_no_large_delivery_and_none_is_closed` has real sockets.

**What is left.** Nineteen of the largest downloads still fill both pools (`known_issue_a_large_delivery_waits_for_slow_downloads_that_fill_all_their_room`). Some number must,
while a gateway holds each delivery whole and closes no steady reader. Fetching a delivery in pieces was weighed, and not built. A WebSocket message that has begun can't be
interrupted or taken back, so a replaced push, a rewind or a dead owner would cost the connection, with all its channels. Pieces in the protocol wouldn't help plain clients.

**The cost.** A node's unwritten output can reach 80 MB, where it was 12. While the pool runs empty, large deliveries start up to 100 ms later, and slow ones about three in a second.
A player's second connection waits for a large download on its first. A moved connection has a new layout. No speed was measured.

**Second reading.** Read only, of the first three rules, and nothing found. The room that is set aside for slow downloads came later.
Another reader found nothing in it. The changed stories check what they did, with as many downloads as now fill the room.
