# The end of an outage of etcd failed over sound nodes

**Found by** the tester of the record, a model; record-2 and record-3.

**How it showed.** A node lost its peers during an outage of 12 s. When etcd returned, it declared three of the four others dead. So it went if all links returned a moment after etcd.
And if a firewall refused the link between two nodes, the end of an outage killed one of them.

**The cause.** A watcher that is alone, or has no lease, gives the larger side a head start. It counted that from the start of the silence, so the outage used it up.

**The fix.** Only time with the directory counts towards a verdict by silence, or by one watcher.
The report proposed to count from the directory's return. Then a directory that came and went would have put a verdict off for ever.

The first try let two watchers with leases act at once. But links return one by one, and a log commits before the last of them is back, so nodes were still given up.
The second counted the time before the outage was noticed, which can be a whole timeout.

**The tests.** The three stories `the_end_of_an_outage_costs_…` each failed with sound nodes "given up".

**What it costs.** After an outage, a node that fell silent in it is given up 1.5 s later: 3 s if its watchers have no lease, and 7.5 s if only one is left. One whose machine refuses dials still goes at once.
