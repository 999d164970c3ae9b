# A turn that was killed for its memory went unnamed where a fault brings 16 KB

**How it showed.** In a fresh clone, `a_turn_that_is_killed_for_its_memory_…` failed 7 of 7 runs, and `a_kill_in_the_middle_of_a_large_turn_bars_nobody` 3 of 7. A tester, a model, traced that to a kernel with `hugepages-16kB/enabled` at `always`.

**The cause.** The watchdog [multiplied a thread's page faults by the size of a page](killed-for-memory.md), which it took for 4 KB unless the largest huge pages were always on. So it counted a quarter of the turn's memory.

**The fix.** It guesses no size. A call's gain is the process's growth during the call, times the thread's share of all page faults in that time.

**What else was weighed.** Reading each size's switch would give an upper bound. But the switches can change while a node runs, an allocator can ask for huge pages by itself, and with 2 MB a mere 64 faults made an honest call a glutton.
The allocator's own counters for each thread need its statistics, which cost time in each allocation, and they miss a game's other allocator.

**Other guesses at a page's size.** The thread for huge pages runs only where pages have 4 KB. The log's blocks of 4 KB are the disk's, and all other figures come from the kernel in bytes.

**The tests.** The two above, on such a kernel, and `a_call_gains_what_it_takes_with_any_size_of_page`.

**The cost.** One more file of `/proc` in each look that finds a call under way. If other threads touch and free much memory meanwhile, a call counts as less than it has taken, and is named later.
