# A discarded visit made a connected client look away

**How it showed.** In one of 2,000 seeds, a real-time actor ran `on_away` for a client that had never lost its connection. The run's only faults were drains and a slow store.

**Cause.** The client's socket had moved while the actor's log was full, and its old node had been switched off. The attach from the new node waited with the actor's mail.
The visit that took it also had a panic, and the turns before that couldn't be replayed, so the visit was discarded. The actor that was rebuilt knew only the old node, asked
that one to attach again, and found it dead at its next sweep. The new node repeats its attach only after up to 4 s. A visit that is given up for a hang loses its mail in the same way.

**Fix.** After a discarded visit the actor waits for its holders, as one does that has dropped mail while it was halted.

**Test.** `turns_that_are_taken_back_leave_no_client_away_that_has_changed_nodes`, in `scenes/rewinds.rs`, which failed before the fix. No story has the hang.

**Cost.** For some 5 s after each hang or warning of turns taken back, that actor reports no client as away whose node has died. A player who can bring those about again
and again can put such reports off for as long. Silences and closed connections are still reported at once.
