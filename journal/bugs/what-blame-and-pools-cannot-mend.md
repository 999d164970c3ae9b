# What blame and pools can't mend

These were listed by a model that read the known issues. **None is mended, and no fix was built.** This is why.

**A handler is turned off for all** (known-33). A call that aborts costs a process, and one that hangs costs a thread, and neither can be told from an honest call before it runs.
So with enough new accounts, a node must either refuse the handler to accounts that it doesn't know, or be lost. Only game code in a process or a sandbox of its own avoids that choice.
The tests are `…honest_players_keep_a_handler` and `…many_accounts_whose_effects_hang`.

**An honest player is blamed** (known-34). If Ann leaves a state and Bob's next turn hangs, the node sees the same as if Bob's input were at fault. Sparing Bob where another has been first would let
two accounts hang for free, and barring Ann would let Bob bar anybody. Running the turn again on an earlier state costs another thread, and finds no trap that is older than that state.
A kill during a large turn is likewise the same, whether an operator or a watcher of memory has sent it. The kernel's count already decides on the bar, and without the quarantine such a watcher ends every node.
The tests are `…a_player_isnt_barred_for_the_states` and `…a_kill_in_the_middle`.

**The end of a long chain is nobody's** (known-32). Letting letters keep their payer would put all matches that a matchmaker's clock starts on the tab of the player who wound it, and refuse them at 16 MiB.
A pool for what is nobody's would let the attacker fill it, and then refuse the timers of backends and of all clockwork. Both are worse than the bug, which needs a game that passes a player's bytes through nine actors.
The test is `…timers_at_the_end_of_a_long_chain`.

**Many accounts fill a node** (known-35). Each account's allowance is what keeps others from shutting it out. Counting allowances in the pool turns a thousand accounts' 400 MB into a refusal of every honest player's first timer.
For [what is kept for absent players](kept-deliveries-take-twice-their-size.md), the pool is an eighth of the node's memory because of that second copy, so counting it again would only close honest players sooner.
The tests are `…of_a_thousand_accounts_at_their_own_actors` and `…what_is_kept_for_ten_absent`.

**A spinning turn is abandoned late on busy cores** (known-48). The watchdog waits until it has had half of its limit on a core. Until then it is the same as an honest turn of that length.
With a cap by the clock, a starved node would quarantine honest turns and bar their players, and that doesn't end with the starvation. The test is `…a_turn_that_spins_on_a_fifth_of_a_core`.

**Workers yield to other programs** (known-49). A thread has one priority, against the node's own loop as against other programs, and raising the loop's needs a privilege. With equal priorities,
[clients of busy nodes reconnected](../bugs.md), which is worse than a late room. A control group of the node's own has neither fault. The test is `…a_worker_gets_as_much_of_a_core`.

**Tiny pools make a player wait** (known-51). This was not traced again, and has no test.

**Dozens of accounts hold up large messages** (known-36). The proposal was to keep a share for players who hold nothing. Each pool has that by now: half of the input's, the reserve of the output's, and permits by turns.
But each new account holds nothing, so dozens of them take that share too, and an honest message can't be told from one that will stall before it has come. What bounds the wait is the least rate, and a higher one closes
honest players on narrow lines. The tests are `…a_large_delivery_waits` and `…accounts_with_a_slow_actor`.
