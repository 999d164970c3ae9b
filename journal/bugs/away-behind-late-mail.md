# A client was taken for away while its attach waited in late mail

**How it showed.** A tester of the fix for starved nodes read that mail may be put off for 7.5 s, while a new owner waits 5 s for attaches. Nobody had seen it happen. Stories in which only a node's mail is late showed four ways.

- A client changed nodes in a drain, and its old node was switched off. Its actor, which had not moved, heard of that from the directory, and so before the attach of the new node.
- The same with a move of the actor. The [announcement](away-for-an-old-node.md) was mail too, and its answers were given up after 5 s.
- The old node stayed on, and told the actor after 4 s that the connection had ended.
- After a plain move, a holder whose attach took over two sweeps counted as gone.

**The cause.** An actor took the lack of an attach for a fact, without knowing that the mail had come through.

**The fix.** A node now announces after each death too, unless all its actors are at hand and none needs it, and when a holder has lost a client in a handover. It also announces a shard whose holders haven't all attached within the first second. An announcement overtakes mail,
and so does a member's word that its answer is *coming*. Such a member is waited for as long as it keeps saying so, up to half of the session timeout. One that says nothing gets 4 s, and more on a node that is behind.

**The tests.** In `sim/src/scenes/restored.rs`, these fail without the fix: `a_client_whose_attach_waits_in_late_mail_is_not_away_when_its_old_node_is_switched_off`, `nor_is_it_if_its_actor_has_moved_meanwhile`,
`nor_is_it_if_its_old_node_stays_on` and `a_move_takes_no_client_for_away_whose_node_is_behind_with_its_mail`. The seeds don't draw late mail by itself.

**The cost.** After a death, each busy node exchanges three small messages with every member, and looks through its awake actors twice. While some member's mail is late, a dead node's clients are reported that much later.
Otherwise they are reported sooner than before, since that no longer waits for a sweep.
That delay breaks the old bound of guarantee 15, as a second reader showed: `known_issue_a_dead_nodes_client_is_away_in_time_however_late_another_nodes_mail_is`.

**Why that stays.** The client may have resumed at the late node, and its attach is then in that mail. A new owner that stops waiting reports a player as away who is there, which is the bug above. The late node could send its attaches ahead of its
mail, but each must stay in order with its session's messages. A list of its sessions could overtake, at the cost of one such list from a node that is overloaded already, for each announcement. That was not built.
