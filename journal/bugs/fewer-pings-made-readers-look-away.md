# Fewer pings between the output make readers look away again

**Found by** a tester of the fixes of players-3 and 4, a model; tried-turns-1 and 3. That fix caused them. They were mended later, as the last part says.

**How they show.** Behind HAProxy, a plain client that reads 1 MB at 30 KB a second gets three or four false absences. So does a library that only watches a busy view at 10 KB a second.

**The cause.** The gaps between a plain client's pings double after 256 KB. Libraries get none, and confirm views too seldom.

**Why the fix stays.** Without it, C# clients fall mute and Node clients hang up, with no fault and no proxy. No mend was tried yet.

**The test.** `known_issue_a_long_burst_has_pings_all_through`, for the plain client only.

## One rule

**The fix.** A watched client is asked for a sign of life after every 8 KiB of output, however much is on its way, and its output goes on only as those come.
A plain client has 32 unanswered pings at most, and what lies behind them waits at the node (`websocket/pings.rs`). A library has its window of views, and is now asked for a `seen` all through that, where it was asked once.
It still gets no pings between its output, so Mono's race stays rare.

The pings are numbered. The tester had suspected that their count leaks, and it did: a client may answer only the last of several, and each pong took off one.

Nothing waits for a pong that can't come. Output goes on without pings if the client is left unread, is uploading or is closed, and once nothing was written for a period of the keepalive.

**What was turned down.** To keep the wide gaps, and allow each the time that the client's pace so far suggests. That is a guess, and knows no pace for the first gap of a large message.

**The tests.** `a_long_burst_has_pings_all_through` was the expected failure, and `a_watcher_is_asked_to_confirm_all_through_its_window` is new. `a_burst_brings_too_few_pings_to_pass_for_a_flood` counted all pings of a burst,
which is what the bug came from. It now counts the unanswered ones. The cases of both finds hold, and so do those of players-1, 3 and 4.

**The cost.** A watched plain client gets 256 KiB in a round trip, which is 2.5 MB a second at 100 ms. One that never answers a ping waits once, for 12 to 24 s. An actor hears of its watchers' confirmations twice as often. A moving socket's image has changed.
