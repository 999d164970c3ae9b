# A trade of the manual paid one side, and stranded the other's goods

**Found by** a tester, a model; studio-9.

**How it showed.** Bob was deleted while his offer waited, and brought back after the trade. Ann had paid 30 gold, and Bob never got them. No command for parked inputs helped.

**Cause.** The trade told both payouts and ended in the same turn. A payout that couldn't run came back to an actor that had ended. The arena's match and the arcade's room gave their rewards in the same way.

**Fix.** An actor that hands goods on asks, and ends only after the answers. A failed ask has changed nothing, so a timer repeats it, after 10 s at first and an hour at most.
A match that is over closes its sessions and admits nobody, so a halted player holds up no other.

**Not chosen.** A `HandleUndelivered` at the trade needs an operator's `parked retry --earlier-lives`. A courier that outlives the trade only moves the gap, since the letter to it can come back too.

**Tests.** `goods_that_come_back_are_paid_once_their_player_can_take_them` and `so_is_a_medal_and_its_match_is_over_meanwhile` in the arena, and `an_award_that_comes_back_is_given_later_and_its_match_is_over_meanwhile` in the arcade.

**Cost.** One answer for each payout. A trade whose player never returns stays, and wakes once an hour. The states of the room and the match are as they were; the trade's has one more field.
