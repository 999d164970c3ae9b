# A player who sent faster than its rate of bytes was closed as too slow

**How it showed.** The author of [the fix for a burst of asks](a-burst-of-asks-was-too-slow.md) found it, and it was a known issue. A player who read everything was closed if it was sent 4 MB while its own uploads waited for its rate.

**The cause.** The clients' thread leaves a connection unread while its subject is over its rate of bytes. Its confirmations lay in the socket, behind up to a whole window of messages.

**The fix.** That thread now tells the gateway of each debt. While much is unconfirmed, the gateway has it *read ahead*, by a window and one WebSocket message at most. Each message that comes during a debt waits in the gateway until
the moment at which it would have been read. So actors get no more than before, the library's window fills, and only confirmations follow. There is still one meter, and all that is read ahead is paid for.

**What was not done.** To allow a larger debt and pass the messages on would help only once: a player who keeps sending would soon be at the new limit. To hold all messages until the latest debt is paid would let a
player's other connections put them off for ever.

**The tests.** In `e2e/tests/clients/slow_links.rs`, `a_burst_of_asks_beyond_the_rate_of_bytes_gets_all_its_answers` was the known issue.
`a_player_who_uploads_beyond_its_rate_is_not_closed_for_what_it_is_sent_meanwhile` keeps sending for longer than one window, fails without the fix, and demands that the rate still holds.

**The cost.** One comparison and 8 bytes for each message. A player who leaves 512 KB unconfirmed can be 3.5 MiB ahead of its rate, once. One who is over its rate can wait up to a tick longer.

## The fix let seven accounts stop a node's large messages

**How it showed.** A tester of the clients found it. Seven accounts each left 600 KB unconfirmed and sent as fast as they were read. A bystander's ask of 200 KB then got no answer for as long as they went on.

**The cause.** A client decides both that it is in debt and that much is unconfirmed, for as long as it likes. So each kept a whole window in the pool of input, and large messages are held back while that is empty.

**The fix.** A connection is read ahead only while half of the pool is free. With 7 and with 24 such accounts, the bystander's asks now take 7 ms.
`players_who_send_beyond_their_rate_of_bytes_hold_up_no_large_message_of_another` fails without it.

**The same with the rate of messages.** The tester's script with tells of 500 bytes still showed it, through [the older fix](a-burst-of-asks-was-too-slow.md). Now a connection whose messages wait for any rate is paused while the pool
is over half full. Its unread confirmations are then excused, as they are while the pool is empty. The test is `players_beyond_their_rate_of_messages_hold_up_no_large_message_of_another`.

**What that left.** While the pool was over half full, the first bug was back. A larger reserve would only take more accounts to fill.

**The last fix.** The gateway doesn't pause a connection for its rate of bytes, so it gave that excuse only for the rate of messages. Now it also gives it to one that it would read ahead if there were room.
The tests are `a_player_who_uploads_beyond_its_rate_is_not_closed_beside_a_busy_actor`, which was the known issue, and
`a_client_in_debt_is_excused_its_confirmations_only_if_there_is_no_room_to_read_ahead`. An actor's own limit of 64 MB [still counts](unread-confirmations-filled-an-actor.md) those bytes.

**Its cost,** as a tester measured it. While four backends kept the pool half full, one account in debt that confirmed nothing was sent 88 MB and was still open, where it had been closed at 23 MB. With small messages
the rate of messages allowed that before. So the excuse [now has an end](an-excuse-for-unread-confirmations-had-no-end.md).
