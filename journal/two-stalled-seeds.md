# Two seeds in which a player never finished

They looked alike, and have nothing in common.

## Seed 347 at 4d452222: the check was wrong

It failed with "between parted zones, the actors don't answer". The parted zones had no part in that. At 13.0 s n2 loses power, and a new player dials the balancer. No node ever hears of that player.

| dial at | 13.0 s | 16.1 s | 22.1 s | 34.3 s | 58.5 s | 88.9 s |
| --- | --- | --- | --- | --- | --- | --- |
| the balancer draws | n2 | n2 | n2 | n2 | n2 | n2 |

The simulator's balancer drew among all six machines, running or not, and this step leaves the dead one off until every actor has answered. The library waits 3, 6, 12, 24 and then 30 s for a dial, since it must not leave a balancer
that is merely slow. Six draws of one machine have a chance of 1 in 46,656, and use up the check's 90 s. The player knew no other address, so neither a node nor the library could have helped it.

The balancer now draws again among the running machines, if it has drawn one that is off for a player who has given up four dials in a row. That stands for a health check that takes 45 s.
No limit or demand has changed, nor any draw before such a fifth dial. With only this change, 4d452222 passes the seed: the fifth dial goes to n5.

## Seed 804004182 at b4372860: a bug, and open

It failed with "in a lasting fault, the players can't finish". The player's group had no part in that.

1. From 6.0 s on, n1 lacks the store and n2 lacks the directory.
2. n5 has just restarted, and n4 and n3 do so at 6.9 and 11.0 s. n2 knows these only by their old ids.
3. n2 can't prove its store again: "too few other nodes say that they see what this node has stored". Of the five others in its view, three are gone, and one has no store.
4. So it takes no checkpoint, and its log reaches `log_limit_bytes`, which is 64 KiB in this seed. It runs no more turns, and can't give a shard away without the directory.

Nothing is lost, and status names the cause. A node without the directory asks stand-ins only while it is unproven (`cold_storage/proof/verdict.rs`), which is the place to look. No fix was tried. `known_issue_a_node_without_the_directory_takes_checkpoints_after_its_neighbours_restarts` shows it.
