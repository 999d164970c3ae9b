# Answers to calls were cut off behind their 200

**Found by** the tester of the players' side, a model; players-1.

**How it showed.** Eight players each fetched 1 MB of bytes by HTTP at 500 KB a second, and three were cut off in the body.

**Cause.** The gateway charged a call's answer at its size in MessagePack, though the response is JSON and up to four times as long. So it let more through than the edge holds, and that dropped readers.

**Fix.** It charges the JSON of the answer within the desk's outcome. That of the outcome itself would be wrong, since it has the answer as bytes.

**Test.** `a_calls_answer_takes_the_room_of_its_response`.

**Cost.** The gateway reads each such answer once more, and large ones wait their turn sooner.
