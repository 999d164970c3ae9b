# A resume with false numbers stopped everybody's large messages

**How it showed.** One account resumed a few sessions, sent about 20 MB to each node, and then did nothing. From then on no message of over
20 KB was read on any node, and the connection that sent one hung for good. Status said "problems none".

**Cause.** The gateway keeps a message until its actor acknowledges it, and holds large messages back while the pool for those is empty.
A client had four ways to send messages that are never acknowledged:

- It claimed an `ack` that the actor never gave. The actor drops what isn't the next number.
- It claimed less `received` than it had confirmed. A close or a rewind comes behind the deliveries before it, and those were forgotten.
- It told the truth, and never read up to its close. The messages to the closed session waited for that.
- It used an epoch again whose socket had moved or been silent since. The actor then takes it for an old holder, and tells it of no close.

The end of such a connection went unnoticed too, since one that waits for a permit isn't read.

**Fix.** The answer to an attach says what the actor has taken and what it has forgotten, and `check_claims` holds the resume against both.
A false resume ends its connection with `malformed`. The gateway frees messages as soon as it knows that they have run or never will, whether
or not the client may be told yet. Any newer epoch supersedes a connection. A waiter for a permit that has hung up is ended after 2 s.

**Tests.** The three of `attacks/resumes.rs` that end in `keeps_nobody_from_sending_a_large_message` each failed on the old node with "a message of
30 KB got no answer". `a_client_that_hangs_up_while_its_large_message_has_to_wait_is_noticed` is in the edge's tests.
The fourth way, and the rewind, were found by reading, and have no test of their own.

**On the way.** Closing every channel whose actor answers and takes nothing would also close those whose actor has no room just now.
So each way is shut by what the actor knows. An `ack` is compared as it was claimed, since an old answer can follow a newer acknowledgement.

**Cost.** One more number in each answer to an attach and in a moved channel, so the peer protocol has version 6. A plain client that hangs up
behind a large message loses it if no permit comes in 2 s; it had no `ack`.

**Second reading.** Read, and its three tests of resumes were run; no node grew by over 11 MB, and no way round `check_claims` was found. Since the test of a
close that is never read sets its scene before the siege, it no longer measures the drain of 60 MB that are kept for players.
`known_issue_what_is_kept_for_ten_absent_players_fills_no_node` now does: their owner grew by 154 MB in both runs. That is open, and which copies take the rest
is untraced.
