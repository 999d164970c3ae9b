# An end dropped what waited for room

**Found by** a tester of the fixes, a model; mended-turns-3.

**How it showed.** A timer, an answer and an `on_leave` waited for a paused receiver, and a later timer ended their actor. None ran, and nothing said so.

**The cause.** Later inputs overtake those that wait, and an end drops parked inputs. [The wait for a backlog](a-backlog-stopped-timers-for-good.md) had missed that.

**The fix.** A turn that would end its actor ahead of them is undone. They run first, in order and with no backlog, and then it runs again.

**The test.** `what_waits_runs_before_a_turn_ends_its_actor` in `kit/backlogs.rs`.

**The cost.** Those last letters overdraw their receiver's room. An operator's reset or deletion still drops what waits, and any end drops an `on_away` or `on_back` that does.
