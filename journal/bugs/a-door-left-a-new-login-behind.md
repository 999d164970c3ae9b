# A drain closed clients that had just logged in, and said "safe"

**Found by** a tester, a model; sockets-1.

**How it showed.** On a node with several partitions, clients logged in while the doors left one after another. Some were welcomed, never moved, and got an end of file. The drain named nobody. One run lost 84 connections in 7 of 8 drains.

**The cause.** A partition carries out its commands when it is locked. The first partition still held the lock from an earlier login, and posted the next login to that partition's mailbox.
The door that began to leave in the same pass then listed its connections without that one. Nothing checked the list afterwards, and closing the door ended the connection as if its client had hung up.

**The fix** has three parts, of which each of the first two is enough for this case.

- A post to a partition gives that partition's lock back, so whoever reaches into it next finds the command carried out.
- Before a door says that no connection is left, it compares that with its count of players. That count goes with each connection, also between partitions. If the two differ, the door lists its connections again and waits.
- A door ends a connection in only one place, and that says `LeftBehind`. The node then counts and names the client like any other that a drain closes. This also covers a socket that can't be frozen or woken, and one that stops halfway through a change of keys.

**The tests.** `a_door_waits_for_a_player_that_it_has_not_listed_and_moves_it` and `a_door_that_closes_says_whom_it_leaves_behind` in the edge, and `a_client_that_its_door_leaves_behind_is_named_even_if_it_is_frozen` in the gateway.

**The cost.** One look at a counter for each door. No format changes.
