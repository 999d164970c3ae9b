# A passing fault at the start ended a node for good

**Found by** the tester of what lies outside Decant, a model; outside-2.

**How it showed.** After a loss of power the bucket answered 403 for five seconds, or the machines had no address yet. All nodes exited with 2, which the project's unit told systemd never to restart.

**The cause.** The units took "what the configuration names can't be used" for something that no further try would mend.

**The fix.** Both units restart after any failure. The report also proposed to exit with 1 for whatever the outside answered. But a wrong key and a wrong address get the same answers,
and whoever starts a node by hand is better served by the error that names the key. So the exit codes stay.

**The test.** `a_unit_starts_its_program_again_after_any_failure`. The units have still not run under systemd.

**What it costs.** A node with a bad configuration logs its error every second.
