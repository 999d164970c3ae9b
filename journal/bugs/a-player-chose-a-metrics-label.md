# A player's message counted as a save or a join

**Found by** the tester of access, a model; access-12.

**How it showed.** Messages named `(save)`, `(load)` or `on_join` added failures and times under those labels.

**The cause.** A message's name was looked up among the kind's hooks and tasks too.

**The fix.** Only the names of the kind's messages count for it. Any other is `(unknown)`.

**The test.** `a_message_with_the_name_of_a_hook_or_a_task_counts_as_unknown` in `observer/handlers.rs`.
