# An order outlives its command if all machines pause

**This is open. Found by** the tester of the operator's tools, a model, by reading.

**How it shows.** All machines pause as the request of `decant actor delete` arrives. The command exits with 3 after 30 s. The machines go on, and the actor is deleted. That breaks promise 23. It showed in each of three runs.
It doesn't show if only the processes pause, or if the node finds the request's connection closed when it reads it.

**The cause.** An order [expires by the cluster's clock](an-order-came-after-its-command-had-ended.md), and a command waits for that by its own. The cluster's clock leaves out a pause of all machines.

**Why it isn't mended.** If the wall clocks stand still too, or are put right only later, no node can tell that time has passed. With `wall=0` the case shows that. A second round with the command wouldn't help, since the pause can come after its last message.
The only cure is a command that never ends without an answer, and that would hang for good on a cluster that is down.

Where the wall clocks jump at once, a node could refuse the orders that were given before the jump. That wasn't tried. It would have to tell them from later ones, such as `set-clock`, so an order would need a second time.

**The test.** The case `cells/order_in_a_pause.py`.
