# `decant actor call` waited 75 s at a frozen node

**Found by** a tester of the libraries, a model; the case `a-call-waits-at-a-dead-node`.

**The cause.** One try could use up all of the command's patience.

**The fix.** A try that is silent for 5 s gets another beside it, with the same key, at the next address. A shorter timeout would have cut slow answers off, and hidden the node's own 504.

**The test.** `a_call_is_tried_again_while_its_first_try_is_silent`.

**What a tester of this fix found** (a model; tried-starts-2). The second try failed in its handler, the command said so, and the first then ran. A failure now waits for the other tries.
The test is `a_failure_is_not_final_while_another_try_may_run`.

**The cost.** A slow call opens one more connection every 5 s.
