# Chat in a large room filled its node

**How it showed.** Thirty accounts that each said 400 lines to a room of 1,000 grew its node by 399 MB. One account did it with 241 MB, if its own actor
passed the lines on as letters. With the room on its members' node, even one account's direct chat came to 106 MB, so
`a_burst_of_chat_in_a_large_room_fills_no_node` failed now and then, depending on where its room happened to be.

**Cause.** Each player could cause 100,000 deliveries a second at one actor. Nothing bounded their sum, and letters and timers paid nothing.
A broadcast has a receipt for each member, and those piled up while they waited for their commit, and then on the link. Members that had fallen behind
then asked for 8 MB at once, which came as 60,000 separate messages.

**Fix.** `host/outflow.rs` counts the deliveries that wait for a commit, and the driver names the links with over 4 MiB of mail. While either is too much, an actor
whose last visit delivered much gets no visit, whatever has caused its turns. Its mail waits, and then its senders do. A visit also stops after
8,192 deliveries, and sends little again once it has 4,096 outputs. For ten seconds after such a shortage the sender of a letter pays as a player does,
and its letters are postponed in order, so that other senders go first.

**Tests.** In `attacks/buffers.rs` the old test now runs in both placements, with its old limit of 100 MB, and so does one with thirty accounts. With
`chat_that_a_players_own_actor_passes_on_fills_no_node_and_all_of_it_runs` that is five, of which four failed on the old node. In over twenty runs of them since, no node grew by over 69 MB.
The simulator's rooms are too small to reach these bounds, so 150 seeds were run once with the bounds set to a few deliveries. No message was lost or out of order.

**On the way.** The bound on broadcasts alone left 96 and 124 MB in two runs. Counting a node's outputs in each tick showed the resends, and that
65,536 waiting deliveries were too many for the queues that they pass. A fixed rate for letters would have slowed a match that feeds its spectators.

**Cost.** A node's large rooms together get about 32,768 deliveries for each commit. A room with members behind a slow link runs at that link's pace while the
backlog lasts, and waits 3 s for a link that has stopped. A long backlog of small deliveries takes more round trips.

**Second reading.** It had brought in a bug: [any mail on a link could stop a room for good](other-mail-stopped-a-room.md), which is mended. The five tests
ran twice at a load of about 80, and no node grew by over 61 MB. Postponing was tried in the simulator, with a temporary change that postponed players' messages
and all letters at random, a third of the time. 250 seeds with moves and crashes kept every promise. By reading, an actor with postponed mail doesn't sleep, and
a replay postpones nothing.
