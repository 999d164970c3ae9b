# A node that was short of CPU time reported a silent player late

**How it showed.** In runs from outside, `on_away` came after 5.6 to 6.2 s on all channels of a player whose node was starved, where 4 to 5 s are promised. Once it came after 16 s, on a single channel.

**The causes.** There were three.

- The edge counted five looks at a connection, and planned each from the last. So their delays added up, on top of a count that could take 5 s by itself.
- The count began anew whenever the connection was paused or stood in line for a turn, though the kernel hears a client all the same.
- At the actor the news waited behind the messages of all other players. That fits the 16 s, since another actor heard of the same silence after 5.1 s. I didn't reproduce that run.

**The fix.** A silence is now a time, counted from the last byte, for which the kernel is asked (`presence.rs` in the edge). It is reported after 4 s, so only the last look's delay adds to it.
It is put off only by what could have kept the client from answering, and then by 2 s: a ping that was written late, a download, input that waits unread, and a move.
In the mailbox, `on_away` and `on_back` wait only for their own client's inputs. They take at most every other place, so that clients who come and go starve nobody.

**The tests.** `edge/tests/edge/presence.rs` tells the edge the time. `a_silence_is_reported_in_time_though_each_look_is_late` got twice the time before the fix, and
`a_client_that_is_paused_with_nothing_to_read_is_reported_in_time` got no report. Three more hold the excuses, and one the kernel's time.
`news_of_presence_waits_only_for_its_own_client_and_starves_no_other` is a unit test of the mailbox.

**What stays.** A node that gets no CPU time reports nothing meanwhile, and the news still follows the player's own last messages. Otherwise a game would see a player move who is away.

**The cost.** A watched client that sends nothing is pinged every second, and not every other. Each read of a watched connection looks at the clock twice. A piece of news searches its
actor's mailbox once. A moved socket's image has another layout.

**Second reading.** It found [a pong that was read and not heard](a-pong-was-read-and-not-heard.md), and [a search that took long](news-of-many-absences-took-long.md). News overtakes no join, message, leave or news of its own session
in the mailbox, and no order was promised between sessions. The test of the stalled upload now asserts the 9 s that it only printed.
