# Handovers to seats used up a player's sessions

**Found by** a tester, a model; libraries-5.

**How it showed.** A player walked between seated regions on two nodes, and left each channel in order. After 100 s, with four channels open, its joins got `limited`.

**The cause.** A node counts the channels of a connection that has ended for `session_timeout`. It never heard that they were resumed and left elsewhere.

**The fix.** Each join of a subject inquires after two of its dropped sessions, in turn. One that was left, or that its actor doesn't know, ceases to count. The inquiry wakes no sleeper, and the subject pays for it as for a message.

It would be simpler not to count a connection that was asked to hand over. But any player can get itself asked, and could then make sessions without end.

**The test.** `sessions_that_were_dropped_and_then_left_at_another_node_cease_to_count`.

**The cost.** Two small messages between nodes for a join, only while its subject has dropped sessions there. No layout changes. An actor of the release before says that a session which was left exists, so that counts as it did.
