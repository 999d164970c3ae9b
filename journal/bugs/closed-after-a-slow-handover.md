# A client was closed as too slow after a slow handover

**How it showed.** A developer's sweep found it, in seed 9301461, once [the close during a handover](closed-in-a-slow-handover.md) was mended. The client had read and confirmed everything.

**Cause.** It read over its old connection, and said so on its new one. The new gateway had delivered none of that yet, and cut the number down to what it had. It then delivered it all again,
and a library confirms no repeat. If the client said nothing more, its actor saw a backlog that had been written and never confirmed.

**Fix.** The gateway keeps the client's number, and tells the actor as much of it as it has delivered by then (`follow_claim` in `gateway/channel.rs`).

**Test.** `a_client_that_is_idle_after_a_slow_handover_is_not_closed_for_what_it_has_confirmed`, in `scenes/clients.rs`, fails without it as `TooSlow`. With 300 pushes it passed without the fix,
since the new node took a detour before the client had fallen silent. The seed itself no longer reaches that state.

**Cost.** A client can confirm ahead what it hasn't read, and is then treated as a plain one is: what was written to it is forgotten. That harms only itself.
