# After a ban, a close said that messages had never run, and they had

**How it showed.** A tester of the client libraries had a player send a tell that fails and two that run, and change networks before the acknowledgements came. An operator banned him for two seconds.
He resumed, and got `left` with his old `ack`, in all libraries. A game that sends those messages again pays twice.

**The cause.** A gateway ended a banned client's sessions as it does a plain client's that has hung up, and the actor took both for a leave. A leave drops all failures, since it comes after the acknowledgements.
No acknowledgement may pass a failure, so none came.

**The fix.** The gateway says when it has denied the client. The actor then closes the session with `denied`, and keeps its first failures as for any other close.
And a gateway that has to hold an acknowledgement back at a close now always says `expired`, unless the actor is halted. That also covers a client without a library that leaves before it has read a failure, and resumes.

**The tests.** `a_player_who_resumes_after_a_ban_learns_which_messages_ran` and `a_player_who_leaves_before_it_has_read_a_failure_is_not_told_that_nothing_ran`, in `e2e/tests/attacks/revocation.rs`, fail without the fix.

**The cost.** `on_leave` gets `denied` for a ban, where it got `left`. What peers say has changed.
