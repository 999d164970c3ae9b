# C++ gave a close, a failure and the order of events another meaning

**Found by** a tester, a model; libraries-1, 2, 3, 4, 9 and 11.

**How it showed.** `close` succeeded though tells of an earlier channel never ran, and failed for a cancelled ask that had run. Lost turns showed after `on_rewound`. An ask that never left failed like one that had run.
A pause in polling ended a session that needed a new token. A refused token went unreported if a good one followed it in the same frame.

**Cause.** The wrapper worked out for itself what a close and a failed call mean. Rust's `polled` kept views apart from deliveries, and refusals in a status, so a pause in polling reordered and merged them. No test paused.

**Fix.** `polled` decides. It reports a failed close as `Lost`, gives each view its place among the deliveries, queues refusals, and counts the time for a token only while the game polls. The C interface gives a failed call's scope.

**What differs still.** In C++ a close fails for a tell that never ran even if a `flush` has said so before. That is the stricter reading of "succeeds only if all has run".

**Tests.** `every_script_means_the_same_however_rarely_the_game_polls` plays each conformance script through `polled`, with five lengths of frame. `the_time_to_fetch_a_token_passes_only_while_the_game_polls`, and three new functions in `calls.cpp`, have the rest.

**Cost.** The C interface has version 2, so a game must be compiled against the new headers. A watched channel takes one more lock for each delivery. A game that never polls again keeps dialling with its denied token.
