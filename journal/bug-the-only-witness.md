# Restarted nodes wait for a witness without the store

This is a known issue.

**How it showed.** In a seed with [faults that last](simulator.md#faults-that-last), one node lost the object store, and all others then restarted. They
reached the store and each other, and said for 90 s that they had not proved that they share it. No dead node was recovered.

**Cause.** The cluster's store is the one that its proven nodes use, however many newcomers have another. The only proven node could read no challenge, so it
said neither yes nor no.

**Why it stays.** The newcomers see the same as in another case: they were all started on a stale copy, and the real store is down. Then the one old node is right, and
going on without it would recover actors from the copy and trim their logs. Neither a time limit nor a majority tells the two apart, since a copy has every marker of
the original and the old node can write to neither. Waiting loses nothing, so the choice is left to an operator. Nothing was built.

**The way out.** Mend that node's access, or restart it. Then no node is proven, and the store that most of them have is the cluster's. The runbook says so.

**Tests.** `known_issue_restarted_nodes_wait_for_the_last_proven_one_though_it_cannot_reach_the_store` and `they_go_on_once_that_node_is_restarted_too`, in
`scenes/neighbours.rs`. In the seeds, the operator restarts that node if another has said so and no message has been acknowledged for a minute.
