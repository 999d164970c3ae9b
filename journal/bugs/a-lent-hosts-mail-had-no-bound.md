# The mail for a lent host had no bound

**Found by** a developer, a model, by reading; K105.

**How it showed.** It didn't for certain. [Two runs](hang-ups-filled-a-node.md) took more memory than the rest.

**The cause.** The loop handed all mail to a host's thread, and the pools counted it only once that had taken it. The loop waits for a stuck host, but only after a second.

**The fix.** A host tells the loop how much it has taken. While 8 MiB wait for it, the loop turns messages and letters away, and [calls their senders back](../back-pressure.md).

**The test.** `a_host_whose_thread_stands_still_is_given_only_so_much_and_then_calls_for_the_rest`.

**The cost.** An addition for each message to a lent host. A sender that is turned away waits for the next tick and a round trip.
