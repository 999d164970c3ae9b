# A client was taken for away because its socket moved while it handed over

**How it showed.** A sweep of fresh seeds found it, in seed 12111059. A client was asked to hand over, and its socket then moved with its door to the node that it had dialled. That node ended the old connection in favour of the new one, and
the actor called `on_away`, and at once `on_back`.

**The cause.** A gateway [doesn't report a connection's end at once](cancelled-handover-looked-like-a-drop.md) if its client may be handing over. But what it knew of that stayed behind when the socket moved. It was lost too if
the move was undone, or if the client closed the socket in mid-move. So the client needn't have dialled that very node.

**The fix.** A connection takes along for how long its client may still leave.

**The test.** `a_client_whose_socket_moves_while_it_hands_over_is_not_taken_for_away`, in `core/src/gateway/mod.rs`. All three of its cases failed before. The seed passes, with the same draws up to that farewell.

**The cost.** A moved socket has two more bytes, in the peer protocol's new version.
