# A few accounts held up every large message on a node

*Partly superseded: permits now [count bytes](../client-grants.md), and the libraries need none.*

**How it showed.** Ten accounts began a large message on each of their 16 connections, and sent no more. An honest message of 50 KB then took 49 s.
Looking for more of the kind showed that one account could stop all large messages too, by sending its own to an actor that it kept busy.

**Cause.** Both limits were counted by connection. The 16 permits for large messages went to connections in the order of their asking, and a stalled one kept its
permit for 5 s. And each connection could draw on the pool of input until that was empty, which holds large messages back for all.

**Fix.** Once four permits are taken, a subject that has one gets no other, and when it gives one back its other connections go to the end of the line. A player's connection isn't
read while that player's others have an eighth of the pool. They are all paused as soon as that is so, or each could still bring one large message.

**Tests.** `ten_accounts_that_stall_on_all_their_connections_hold_up_no_large_message` and `one_account_with_a_slow_actor_holds_up_no_large_message`, in
`attacks/buffers.rs`. Both failed on the old node with "a large message was held up".

**Cost.** A player with much waiting for a slow actor on one connection isn't read on its others at that node. Each message of a player costs a look into one more table.

**Many accounts.** Every 16 accounts that stalled still cost the others 5 s, and twenty with a slow actor still emptied the pool. Now a message whose rest lies in the
kernel's buffer takes a *shortcut* (`table/shortcuts.rs`), since reading it waits for nobody. There are 64, one for each subject, and each takes a message at most twice a second. While the pool is empty, a shortcut stays
taken for as long as its connection is paused, so they add about 10 MB. TLS hides a message's exact end, so clients can come up short; once 32 have, the oldest is closed for the next.
`hundreds_of_accounts_that_stall_hold_up_no_large_message` and `twenty_accounts_with_a_slow_actor_hold_up_no_large_message` were the known issues. Two new tests attack the shortcuts.
The older tests now also send 200 KB, which no shortcut takes. At first all 64 could begin in one pass, which took the flood of small tells from about 83 MB to 97, so now one does.
It costs a system call whenever a waiting connection has new input.

**Not covered.** A message that doesn't fit into the kernel's 128 KB still waits for both attacks, which two `known_issue_` tests show. Until it has been read, nothing tells
it from one that will stall. A third shows that enough accounts with a slow actor take all shortcuts too; by the sizes that is about 80.

**Second reading,** before the shortcuts. Read, and its tests were run. Nothing new was found. What the pool of input doesn't count, once its
connection has closed, is in [another file](closed-connections-filled-a-link.md).

**Second reading** of the shortcuts. No fault was found in them. The tests that they changed are as strict: the older ones send 200 KB besides 50, and the edge's use messages that
take no shortcut. The flood of small tells had [other causes](hang-ups-filled-a-node.md) too.
