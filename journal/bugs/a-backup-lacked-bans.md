# A backup lacked a ban, and a list of parked inputs ended without a word

**How it showed.** A tester of the operator's tools found both. The node that `decant backup` talked to had lost the directory, and a ban was ordered through another. The backup succeeded, and the restored cluster had no ban.
And `decant parked` listed 1,000 of an actor's 1,500 inputs, so a `discard` dropped some that nobody had been shown.

**Cause.** The node that closes a backup adds the bans and shapes from its own view, and the command chose the first that had joined. An actor shows at most 1,000 inputs, and the command didn't compare that with their number.

**Fix.** A backup is closed by a node that reaches the directory. If none does, it is closed by the one whose view is newest, so an outage still stops no backup. The list says how many inputs it leaves out.

**Tests.** `a_backup_has_a_ban_that_its_first_node_has_missed` and `the_list_of_parked_inputs_says_how_many_it_leaves_out`, in `e2e/tests/operator`. Both failed before.

**The first fix left a window.** A tester of that fix found that a node says for some 4 s that it reaches a directory that it has lost, and 9 of 12 backups in that time lacked the ban.
Now every node is asked for its view, and the one with the newest closes the backup. `a_backup_has_a_ban_though_its_first_node_has_yet_to_miss_the_directory` shows it.
That costs a copy of the directory from each node, and up to 8 s if one doesn't answer.

**The second left out drained nodes,** which are not ready. A tester of that fix found that a backup lacked a ban that only such a node had seen. Now all are asked, and readiness only breaks a tie.
`a_backup_has_a_ban_that_only_a_drained_node_has_seen` shows it.

**What is left.** The inputs beyond the first 1,000 can be seen only once earlier ones are gone.
