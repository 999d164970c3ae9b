# A client was closed as too slow in a slow handover

**How it showed.** A developer's sweep found it, in seed 9100179 of 1,500. A client was asked to hand over, and its new node was cut from the actor's for a second. It went on reading everything
over its old connection, and was closed as `too_slow`.

**Cause.** Until its new node has resumed a channel, a library confirms nothing over the old connection, or the actor might forget what the new one has yet to get. That can last 3 s, in which a player may be
sent three times its limit. The old gateway saw a client that read everything and confirmed nothing.

**Fix.** For the 8 s that a handover may take, the gateway says that the client's confirmations may be waiting, as it does when it is [behind with reading](closed-for-unread-confirmations.md).
What it has written is then under the same grace. What it couldn't write still counts.

**Test.** `a_client_whose_handover_is_slow_is_not_closed_for_what_it_has_read_meanwhile`, in `scenes/clients.rs`, which failed before.

**Cost.** A client that reads and never confirms is closed later if it has just been asked to hand over. Its actor's own limit still holds.
