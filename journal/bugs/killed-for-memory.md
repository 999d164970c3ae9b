# A turn that was killed for its memory ended each node that ran it

**How it showed.** A handler that allocated without end was killed by the kernel. Its message was sent again to the actor's next owner, and nothing was ever
quarantined. A thread of the game's own that called `exit` did the same.

**The cause.** A quarantine was written by the process that was about to end, and SIGKILL leaves it no time.

**The fix.** The watchdog now also reads the process's resident memory, and the page faults of each thread that is in a call (`workers/gluttons.rs`). Once both have grown by
128 MiB during one call of a handler or an effect, it writes that call into `glutton.json`, and removes the file when the call ends. It looks every 20 ms while the process
grows fast. A run that finds the file records an abort, so the usual quarantine, bar and closure follow. An `exit` on a thread of the game's own now waits for the watchdog, as its crash does.

**What was not done.** Every call under way could be kept in a shared mapping, and strikes counted over deaths. But a busy room is always in a call, so an operator who
killed its node twice would bar an honest player. Only the memory tells the two apart, and measuring that for each call would cost a system call.

**The tests,** in `attacks/crashes.rs`. `a_turn_that_is_killed_for_its_memory_is_quarantined_and_its_player_barred` takes 512 MiB and then sends SIGKILL itself, since a test can't
safely bring the kernel to do it. It and `an_exit_on_a_thread_of_the_games_own_…` fail without the fix. `a_kill_in_the_middle_of_a_long_turn_quarantines_nobody` guards the other side.

**What is left.** A call that is killed before two looks have seen it gain 128 MiB: `known_issue_a_turn_that_is_killed_before_it_has_taken_much_memory_is_quarantined`. That takes a node
with little memory to spare, or a leak over many turns. Loads, saves and replays aren't named, since a large state honestly takes that much. Nor is memory that a thread of the
game's own takes. A node that never comes back with its disk tells nobody.

**What it costs.** Nothing in a turn. Five times a second the watchdog reads one file of `/proc`, and one for each call under way. A node that is killed for any reason during a call
that has honestly taken 128 MiB quarantines it, and bars its player for an hour. Where the kernel always uses huge pages a fault counts as 2 MiB, so there the process's growth nearly decides alone.
A deliberate `exit` on a thread of the game's own, other than the main one, ends the process 3 s later, or restarts it if a long turn is under way.

**Second reading.** A `kill -9` during an honest large turn did bar its player, on real nodes. That is less harm than the bug, so
the fix stays. The kernel's count of its kills, `oom_kill` in `/proc/vmstat`, can tell the two apart, but it misses killers in user space.
The renamed known issue has its old body.

**No bar for another's kill.** The note now has that count. If it hasn't risen by the next start, the abort and its quarantine are written without a bar (`a_kill_in_the_middle_of_a_large_turn_bars_nobody`). A second such abort
in that handler bars the player until a lift, as any second one does. So under a killer in user space an attacker costs two nodes instead of one. No test can safely make the count rise, so the test of a kill for memory lowers the one in the note.
A real kill by the kernel was not tried.

The quarantine stays, or such a killer would end each node that the actor reaches: `known_issue_a_kill_in_the_middle_of_a_large_turn_quarantines_nothing`. Noting only calls that still grow was weighed, but an honest large turn mostly does.
So was noting them only while memory is short, but a limit that the node can't see would then leave an attacker unbounded.
