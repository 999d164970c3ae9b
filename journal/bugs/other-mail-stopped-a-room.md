# Other mail on a link could stop a room for good

**How it showed.** By reading the fix for [chat in large rooms](chat-filled-a-large-room.md), which had brought it in. It was not seen on real nodes.

**Cause.** An actor that delivers much got no visit while a link to its members had over 4 MiB of mail of any kind. But letters may fill a link
up to 64 MiB, and clients' messages up to 24, and neither waits for that rule. So a steady stream of them, from a bulk transfer or from a mob, would keep every
room and match with members behind that link from running any turn or timer, for as long as the stream lasted.

**Fix.** Only deliveries count now, with the small mail that has no bound of its own. Large answers of small actors can still keep a link over the
mark. So the link also stops holding actors up for one pass of the event loop whenever all the mail has left that was in it when they began to wait.

**Test.** `other_mail_holds_up_no_actor_and_endless_deliveries_hold_up_none_for_good` in `peers/slow_lane.rs`. It tests the new code, so it was not run
against the old, where each of its five-megabyte lanes counts as slow at every look. No test has a room behind a link that is full for good.

**Cost.** A link that stays full takes one more round of visits' deliveries each time that it has carried all it had. No format changes.

**Second reading.** A room with members behind two full links still never ran, nor did some of many rooms behind one. Tests showed both, and [both are mended](rooms-starved-behind-full-links.md).
No test has real nodes whose links stay full.
