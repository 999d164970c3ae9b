# A simulated slow link became 6% slower

This is traced, and still open.

**Found by** CI, and kept as a bug by a second reader, a model.

**How it shows.** An image of 4 MB needs about 38 s over the link of `an_actor_runs_on_while_a_slow_link_carries_its_large_image`, and needed 36 s. Some seeds exceed the 40 s that were allowed.

| commit | mean time | messages between all nodes, a second |
| --- | --- | --- |
| b46f31bc | 36.0 s | 367 |
| just before f0926d34 | 36.2 s | 357 |
| f0926d34, 27 of the 40 seeds | 37.3 s | 405 |
| 32def5af | 38.3 s | 418 |

**The cause,** as far as these show. With f0926d34 a watcher asks through others for a node whose pong is 0.6 s late, which on this link is common. A simulated link draws a delay for each message, ten times as long for one in 64, and keeps
their order. So each further message is one more chance to hold up a piece of the image, of which only one is on its way in that story. We haven't turned the questions off to prove it.

**Wrong guesses.** The renewals of a lease without a batch: turning them off changed nothing in 40 seeds. The neighbour's look at each upload: its commit is no slower than the one before.

**Why nothing was changed.** Those questions keep a node that works from being declared dead, and asking later would leave their answers less time. To change how the link draws its delays would change the test.

**The test.** `known_issue_a_slow_link_carries_a_large_image_within_40_s`.
