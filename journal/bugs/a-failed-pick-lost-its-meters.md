# Connections lost their meters if their door's move failed in a pick

**How it showed.** A tester of the clients read it. It wasn't seen on real nodes: the target must be given up in the moment between `Pick` and `Picked`.

**The cause.** The clients' thread dropped a connection's meter as it reported `Picked`, and relied on the gateway to have it metered again after its export. But a move that has failed ignores `Picked`, and
exports nothing. The connections went on with no limit on their bytes or renewals, and didn't count against the node's most connections.

**The fix.** The meters go with `Freeze`, which the protocol asks for in the same step as it exports.

**The test** is `a_picked_connection_keeps_its_meter_until_it_is_frozen`. The simulator has no meters.

**What it costs.** A copy of each batch's ids.
