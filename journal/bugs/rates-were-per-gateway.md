# A player could multiply its rate by the number of gateways

**How it showed.** By reading. Each gateway lets 500 messages a second of one player through, so on 400 nodes one account could send 200,000 to one node's actors.

**Cause.** The rate was counted only at gateways, so that a login needs no round trip. Nothing counted the sum.

**Fix.** A visit reports whose messages it ran, and `host/rates.rs` charges them to one bucket for each player, at twice a gateway's rate. While a player is in debt, its messages
are postponed at all of that node's actors. They wait there in order, as far as the pool of mail has room, and the rest at their gateways.

**Test.** `a_player_that_sends_through_every_gateway_gets_no_more_of_one_node_than_through_two` sends 800 messages through four gateways that each allow 50 a second.
All must run, and take over 5.5 s. It failed on the old node.

**On the way.** The first fix let a thief with an expired token, connected through several gateways, run up its owner's debt. So each message now says whether its token
has expired, and those are counted apart. `connections_that_outlived_their_token_run_up_no_debt_for_its_owner` shows that.

**Cost.** A message from a gateway is one byte longer. One hash of the subject for each message of a player, and one look into a table for each run of them in a visit. That was not measured.

**Joins, bytes and sessions** were mended later, in the same way. A join counts as ten messages, and bytes have a second bucket. An actor refuses a join if its player has
twice a gateway's sessions there, or had that many with all of the node's actors at the last sweep. A session stops counting within 40 s of its token's expiry.
The tests are `a_players_sessions_with_one_actor_are_limited_for_all_gateways_together`, which was expected to fail, and those after it.
That costs a second look into a table for each run of messages, and a hash for each session in each sweep.

**Not covered.** Each of these limits holds for one owner, so that it needs no round trip. What a player can use of the whole cluster still grows with its nodes
(`known_issue_a_players_sessions_are_limited_for_the_whole_cluster`). No fix was built. No node keeps more for that. A sum would need one node that answers for each player, and so either
refuse joins while that one is down, or hold for nothing then. Dividing the limit by the nodes would refuse an honest player its second session with one actor.

**Second reading,** before that. The new `messages_that_wait_for_their_owners_rate_run_once_and_in_order_across_a_move` drains the owner while a player is over its rate
through three gateways, and passed at once. So did 250 seeds of the simulator with messages postponed at random. Backends and other subjects never wait for a
player's debt, by reading.

**Second reading** of joins, bytes and sessions. No fault was found. The price of a join and the sessions of an expired token had no test, and now have. The test that was
expected to fail checks what it did, but its name promised the whole cluster while it had one actor, so it was renamed.
