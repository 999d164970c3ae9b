# Fewer pings between the output make readers look away again

**Found by** a tester of the fixes of players-3 and 4, a model; tried-turns-1 and 3. **Both are open,** and that fix caused them.

**How they show.** Behind HAProxy, a plain client that reads 1 MB at 30 KB a second gets three or four false absences. So does a library that only watches a busy view at 10 KB a second.

**The cause.** The gaps between a plain client's pings double after 256 KB. Libraries get none, and confirm views too seldom.

**Why the fix stays.** Without it, C# clients fall mute and Node clients hang up, with no fault and no proxy. No mend was tried yet.

**The test.** `known_issue_a_long_burst_has_pings_all_through`, for the plain client only.
