# One node's blocked tunnel held up the move of a front

**Found by** a tester of the fixes, a model; mended-store-5.

**How it showed.** One node dropped the tunnel's packets of both forwarders. The holder's stop waited for 90 s, and then all players hung while the cloud moved the address.

**The cause.** [The new holder's trial](a-holder-left-the-address-to-nobody.md) wanted an answer from every node, though the move would have cost that node's players nothing.

**The fix.** The source knocks too, and reports where it gets no answer. Those nodes are excused. Asking only for most nodes would have shut out the players of one that only the new holder can't reach.

**The test.** `the_address_moves_though_a_node_is_out_of_both_forwarders_reach`. It costs one more connection to each node in a move.
