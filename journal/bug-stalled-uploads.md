# A few accounts held up every large message on a node

**How it showed.** Ten accounts began a large message on each of their 16 connections, and sent no more. An honest message of 50 KB then took 49 s.
Looking for more of the kind showed that one account could stop all large messages too, by sending its own to an actor that it kept busy.

**Cause.** Both limits were counted by connection. The 16 permits for large messages went to connections in the order of their asking, and a stalled one kept its
permit for 5 s. And each connection could draw on the pool of input until that was empty, which holds large messages back for all.

**Fix.** Once four permits are taken, a subject that has one gets no other, and when it gives one back its other connections go to the end of the line. A player's connection isn't
read while that player's others have an eighth of the pool. They are all paused as soon as that is so, or each could still bring one large message.

**Tests.** `ten_accounts_that_stall_on_all_their_connections_hold_up_no_large_message` and `one_account_with_a_slow_actor_holds_up_no_large_message`, in
`attacks/buffers.rs`. Both failed on the old node with "a large message was held up".

**Cost.** A player with much waiting for a slow actor on one connection isn't read on its others at that node. Each message of a player costs a look into one more table.

**Not covered.** Every 16 accounts that stall still cost the others 5 s, and twenty accounts with a slow actor still empty the pool. Nothing is lost then, and small messages go on.
Two `known_issue_` tests beside the others show that.

**Second reading.** Read, and its tests were run. Nothing new was found, and the two known issues stay open. What the pool of input doesn't count, once its
connection has closed, is in [another file](bug-closed-connections-filled-a-link.md).
