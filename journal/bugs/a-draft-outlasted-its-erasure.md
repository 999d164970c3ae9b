# A half-written object outlasted the erasure of its actors

**How it showed.** A tester of the operator's tools read it in the code. A node that crashes in an upload to a folder leaves a draft, `KEY#1`, which no listing shows. It has actors' states, and
stayed past `protocol.erase_within_ms` after those were deleted.

**The cause.** Drafts were removed only when a node started, and only if they were an hour old. The restart after the crash comes too early for that.

**The fix.** Each node looks for drafts every hour, or four times within `erase_within_ms` if that is more often, and removes those that nobody has written to for as long.

**The test** is `a_draft_that_another_nodes_crash_leaves_is_erased_without_a_restart`.

**What it costs.** Each node reads the names in the store's folder that often. `Objects::serve` takes the time as an argument.
