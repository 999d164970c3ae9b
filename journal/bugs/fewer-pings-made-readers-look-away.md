# Fewer pings between the output make readers look away again

*What this entry leaves open is settled by [doubt](../doubt.md).*

**Found by** a tester of the fixes of players-3 and 4, a model; tried-turns-1 and 3. That fix caused them. The library's half was mended later. **The plain client's is open.**

**How they show.** Behind HAProxy, a plain client that reads 1 MB at 30 KB a second gets three or four false absences. So does a library that only watches a busy view at 10 KB a second.

**The cause.** The gaps between a plain client's pings double after 256 KB. Libraries get none, and confirm views too seldom.

**Why the fix stays.** Without it, C# clients fall mute and Node clients hang up, with no fault and no proxy. No mend was tried yet.

**The test.** `known_issue_a_long_burst_has_pings_all_through`, for the plain client only.

## The library's half

**The fix.** A gateway asks for a `seen` after every 8 KiB of views, all through the window, where it asked once. A library still gets no pings between its output, so Mono's race stays rare.

**The test** is `a_watcher_is_asked_to_confirm_all_through_its_window`, and the tester's case holds.

**The cost.** An actor hears of its watchers' confirmations twice as often.

## An attempt for plain clients, which was undone

0b7c72ac kept a ping after every 8 KiB, and held the output back at the node while 32 were unanswered. It numbered them too, since a client may answer only the last of several, which makes their count leak.
The cases of tried-turns-1, and of players-1, 3 and 4, all held with it.

Its tester, a model, found two new bugs within half an hour; again-clients-1 and 2.

- What a proxy used to take now stayed in the node's pool of output. When 60 clients paused for 8 s behind a broadcast of 600 KB, 14 were closed. On lines of 25 KB a second, 5 were. Before, none was.
- The window capped far clients. We had reckoned with 256 KiB in a round trip. But a message just over 8 KiB has two pings, so it was 128 KiB, and a client that was offered 830 KB a second got 639, and fell behind without end.

We had seen that held output stays in the pools, and wrongly took it for no worse than a slow reader without a proxy. A close is worse than a false absence, so the edge is as it was. The leak of the count was [mended later](pings-grew-rare-for-good.md).

**Untried.** To hold nothing, keep the wide gaps, and let a silence last as long as the gap before the next unanswered ping takes at some least rate. That closes nobody, and only reports a client late that drops out in a burst.
