# Behind HAProxy, two things kept everybody out

**How it showed.** One node started while its OIDC provider was out of reach, and no player could log in, though three nodes had the keys.
And 6 s after the second step of the runbook's change of authority, `pass-tls.cfg` had no server left.

**The causes.** The node without keys refused every login, so it had the fewest connections, and `/readyz` said that it was ready.
`pass-tls.cfg` verified its health checks against `ca.pem`, which HAProxy reads only at its start.

**The fixes.** A node that has never had a provider's keys fails `/readyz` while another node that is ready has all of them (`server/readiness.rs`).
If none has, it stays ready, for backends and handovers. It asks the others through the admin API, in the background, so that a health check never waits.
`pass-tls.cfg` checks without TLS, as `end-tls.cfg` did already.

**The tests.** `a_node_without_a_providers_keys_is_ready_only_while_no_other_has_them` and
`a_balancer_that_passes_tls_through_keeps_its_nodes_when_their_authority_changes`. Both failed before their fixes.

**What it costs.** The first health check of a node without keys still passes. If no node has the keys, each asks all others about every 2 s, for as long as it is checked.
A roll waits at a node that can't reach the provider.

**Second reading.** Read only. Nothing was found.
