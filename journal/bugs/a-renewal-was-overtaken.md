# What was sent behind a `renew` ran under the old token

**How it showed.** A tester of the client libraries renewed with the first token of a provider's new key, and then asked and joined. The ask ran with the old claims, and the join was denied.

**The cause.** The renewal waited for the fetch of the keys, and the connection was read on. A renewal that waited was also dropped without an answer when a second one came, or when its socket moved.
The libraries match answers to tokens by their order.

**The fix.** The connection is paused, and what was read already is held until the renewal is answered. If its socket is picked for a move, or the node holds over 16 MiB in this way, the renewal gets `unavailable`,
and the rest follows under the old token. So does a renewal at once while the provider's last fetch has failed, or an outage would hold the connection up at each reminder.

**The test.** `what_follows_a_renewal_waits_with_it_for_a_new_key`, in `e2e/tests/access/oidc.rs`, which failed before. `renewals.rs` beside it tests the move, and that the limit is one for the whole node.

**What its tester found.** [The wait excused a hoarder](renewals-excused-a-hoarder.md).

**The cost.** Such a connection stands still for one fetch, and up to 2 s before it. Each WebSocket message costs a look into a table that is empty as a rule.
