# Players who read at once lost their channels because their node was slow

**How it showed.** One node of four was short of CPU time for 40 s, while the rooms on the others went on at full speed. Between 48 and 86 of its 100 clients were closed
as `too_slow`.

**The cause.** An actor counted all that was unconfirmed against the client. It couldn't tell a client that doesn't read from a gateway that doesn't deliver.

**The fix.** The actor asks, each time that a backlog has grown by a quarter of its limit (`actor/blame.rs`). The gateway has its driver look at the socket, and names the
node, a slow client or a stuck one. What waits for the node is excused until it is delivered, and so is what was added while the question was on its way. A connected
client is closed only by an answer, so a gateway that stands still closes nobody. What was written and not confirmed always counts, and a stuck client loses its excuses.
A subject's `kept_bytes` leaves the excused bytes out while an eighth of the node's pool is free.

**The tests.** `a_client_is_not_closed_for_what_its_node_is_slow_to_deliver` and `a_client_that_does_not_read_is_closed_though_its_node_was_slow`, in the simulator.
The story of a rewind before `too_slow` relied on this bug, since its client did read. It now has one that doesn't.

The actor's own limit and the node's pool still closed whoever was furthest behind. That has [its own file](a-slow-node-filled-an-actor.md).

**Two more ways,** found by reading after the first case had closed two clients again, in a run in which sockets and actors moved. A move of the actor lost the excuses, and a client that was catching up then answered for its whole backlog.
Now all that comes with an image is excused until it is delivered. And a single answer of "stuck" ended all excuses, though a socket looks like that while a starved node holds its packets for a move. Now it must stay so for three sweeps.
`what_has_waited_for_a_node_stays_excused_when_the_actor_moves` and `only_a_client_that_stays_stuck_loses_its_excuses` test the rules. Four further runs before these changes closed nobody, so it isn't known which of them, if either, was the cause.

**The cost.** Two messages between nodes for each MiB of a backlog, and a new layout of them. A client that doesn't read is closed a round trip later, and what came during its
round trips is not counted while its socket still takes bytes.

**Second reading.** I only read the rules, looking for ways to collect excuses. A client that empties its socket at each question, or changes nodes before the answer, can pass its own limits.
But what it has been written always counts, and the actor's 64 MB and half of the node's pool still end it, as the one furthest behind. A wait for the player's own other connections now counts as
its own doing. The rewritten story asserts all that the old one did.

**A later reading** found that [what has been written isn't always the client's fault](closed-for-unread-confirmations.md). The commit of the two more ways had also slowed all disks in
`a_source_under_pressure_waits_longer_for_its_target`, without a word. That story has been rewritten since, and was seen to fail without its rule.

## One rule in place of all these

**Found by** a reader of the project's own pages, a model; known-39. All the rules above had been removed, since a client could earn their excuses by how it read. So a reader was closed again for a pause of its node.

**Fix.** The question is now asked of the node, and no client has a say in it. Once an actor retains a sixteenth of its limit, its node sends the holders an *echo* through the mail (`host/echoes.rs`).
A holder is *late* while that takes over 150 ms, and while it drains or is dead. What a session falls behind meanwhile are its *arrears*, which don't count against its limit until it has caught up.
No actor waits, and a player's own messages are still held by all that is kept for it.

**Test.** `a_reader_is_not_closed_for_what_piles_up_while_its_node_stands_still`. The stories of clients that don't read are unchanged.

**What is left.** An actor keeps three times its limit at most, and a node an eighth of its memory. Beyond those the furthest behind is closed, whoever was slow. A node whose mail is quick while only its clients' threads are starved isn't late.

**Cost.** An actor can retain 192 MiB where it retained 64, also for a client that doesn't read, if its node happens to be late. Two small messages in a tick between such nodes.

## The actor's own node stood still

**Found by** the tester of the fixes of sessions, a model.

**How it showed.** A node was stopped for 8 s while broadcasts waited for its rooms. They then ran at once, and all readers were closed.

**Fix.** It is the same rule. After a standstill of over a second, a node takes every holder for late, itself too, for as long again.

**Test.** `a_reader_is_not_closed_for_what_has_waited_while_its_actors_node_stood_still`.

**What is left, and why.** The limit of three times `retention_bytes` (`excluded_a_reader_outlasts_a_node_that_is_late_by_many_times_what_its_actor_retains`). Beyond some limit an actor must either wait or drop.
To wait would let one late node stop every room in which it has a listener, for all their other players. A spill to disk only moves the limit, and would have to move with the actor.

**Cost.** After a standstill, a client that doesn't read is closed later too.
