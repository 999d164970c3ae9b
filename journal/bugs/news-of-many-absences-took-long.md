# Queuing the news of many absences took quadratic time

**How it showed.** A second reader of [the news that overtakes a mailbox](a-starved-node-noticed-silence-late.md) found it.

**The cause.** Each `on_away` or `on_back` searched the whole mailbox for its client's inputs, and then for a free place. When a node dies, one actor can get thousands of them at once, and each looked at all before it.

**The fix.** News takes at most every other place. So once it is half of the mailbox there is little left to overtake, and it goes to the end without a search.

**The test.** `the_news_that_a_dead_nodes_many_clients_are_away_is_queued_in_no_time` takes under a second. Without the fix it was stopped after a minute.

**What stays.** While messages outnumber it, each piece of news still searches the mailbox once.
