# A socket's move began its client's silence anew

**How it showed.** A player fell silent 3 s before its node was drained. Its room heard of that after 8.3 s, and in a roll after 14 s, where 4 to 5 s are promised.

**Cause.** The count of a connection's silent steps was not part of its image. Each new node counted from nothing, and pinged it again.

**Fix.** The image has the count, and the time until the next step. The new node goes on from there, unless the client has sent something. It waits an eighth of a step
at least, so that the packets which were held during the move are read first. A step that falls into the move itself no longer resets the count, but leaves a whole step to go.
The count has since given way to [times](a-starved-node-noticed-silence-late.md), which move in the same way.

**Tests.** `a_silence_goes_on_through_a_move`, in `edge/tests/edge/moves.rs`. It demands that the client is not pinged a second time, and so depends on no timing.
It fails without the fix.

A room that moved to a node that had just started also heard late of a death. That is in [restored sessions](restored-sessions.md).

**What failed on the way.** Nothing.

**Cost.** A few bytes in a moved socket's image, which is part of the peer protocol.

**Second reading.** Read only, as it was and in its present form, and nothing found. A ping that was unwritten moves with the output, and an answer that was held during the move counts as unread input.
