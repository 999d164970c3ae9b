# Shards didn't even out while two nodes had lost each other

**Found by** the tester who checks a record of clients' requests, a model; record-5. [The doors' half](doors-stayed-uneven-across-a-cut.md) was mended first.

**How it showed.** A node returned from a drain while it was cut from one other node. That one kept too large a share, so the cluster never settled, and a roll waited.

**The cause.** A handoff took no detour, since it can choose another target. But a move that evens out shares can't, once only one node lacks its share. The giver went on offering in vain.

**The fix.** Such a move goes by the detour between its two ends, if there is one. An offer that gets no answer has one looked for, since no mail may have done that.
A change of the way can lose or reorder chunks. They are numbered, so the target then renounces, as it does after a broken link.

**What was rejected.** Letting the giver say that it keeps its surplus: the cluster would count as settled, and stay uneven. Giving the shard to a third node, which passes it on: that is two pauses for its players,
and breaks the rule by which no move is undone by the next. Detours for drains and recoveries: they have other targets, which pause their players less.

**The tests.** `shares_even_out_though_the_giver_and_the_taker_have_lost_each_other`, and the case `shards-stay-uneven-across-a-cut`.

**The cost.** Two new sorts of freight in the peers' protocol. Those shards' images cross two links, and their pause has one more hop each way.

**What is left.** An operator's move of one actor from one of the two nodes straight to the other still fails, and says so.
