# Jobs that came due together filled the admin ports

**Found by** the tester of the operator's tools, a model; upkeep-3.

**How it showed.** With 100 jobs due in one second, no node answered `/healthz`.

**Cause.** Each of their 6,400 parts listed actors through the other nodes' admin ports at once.

**Fix.** A node has 16 such listings under way at most.

**Test.** `jobs_that_come_due_together_leave_room_at_the_admin_ports`.
