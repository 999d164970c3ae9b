# Three slow downloads held up every larger delivery of their node

**How it showed.** It came with the fix for [steady readers](bug-steady-readers-were-closed.md). In the simulator three connections each began a download of half the pool
of output, and another player then got nothing beyond its allowance of 8 KB. One account could open all three.

**The cause.** A delivery is taken whole if any of the pool is free, so three of 4 MB overdraw its 8 MB. The only remedy had been to close their readers after 5 s.
Since those who keep 32 KiB a second stay, the pool was empty for two minutes. Nor was there a line, so whoever had freed room could take it again.

**The fix** is in `gateway/credit.rs`.

- A connection draws nothing while its player's other connections have over an eighth of the pool, as with input. That wait counts as the client's own doing.
  A connection that hardly reads is also closed if it holds up its own player so, which no test shows.
- Behind the pool is a reserve of the same size, less the overdraft. A player who holds nothing may take a quarter of what is left of it. That is 1 MB behind three of the largest downloads.
- Once the pool has been empty, room for a delivery of over 256 KB is given out only at a tick, and first to those who hold nothing.
  A channel remembers the size of the delivery that it dropped and sets all of that aside, so that its turn isn't lost while the actor sends it again.

**The tests.** The stories in `scenes/downloads.rs`, one for each of these rules.

**What is left.** Behind the slow downloads of three different players, a delivery of over about 1 MB still waits for up to two minutes for each turn
(`known_issue_a_large_delivery_waits_for_the_slow_downloads_of_three_other_players`). Each further slow account takes a quarter off that size. To mend this without
closing slow readers, a gateway would have to fetch a delivery in pieces. That was not tried.

**The cost.** A node's unwritten output can reach 16 MB, where it was 12. While the pool runs empty, large deliveries start up to 100 ms later.
A player's second connection waits for a large download on its first. No speed was measured.
