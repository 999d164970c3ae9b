# Grants on the wire

This is the clients' and the edge's side of [flow control](flow-control.md).

## Pieces of 4,000 bytes

A connection may hold 20 KiB of input without a permit. An unfinished TLS record takes up to 16 KiB of that, and an unfinished WebSocket message lies beside it. So pieces of 8,000 bytes, as on the way down, could
leave a library waiting for a permit. With 4,000 it never needs one.

## A token's place among the messages

A new token overtook the messages that waited in a library. After a handover, messages could run under the token before.

| option | why not |
| --- | --- |
| Hold the `renew` behind all older messages | One stuck actor would block every channel at the next routine renewal. A join with an expired token waits for that very `renew`. |
| Show the oldest message's token in the `hello` | It may be revoked, and doesn't cover channels that were joined later. |
| Hold later messages until `renewed` | An outage of the provider would freeze players whose old token is good. |

So `renew` goes at once, and `queued` tells the door where each channel's older messages end. A new connection is taken through the earlier tokens again, and a handover waits, while the old connection still works, until the new door has the token in force.

## Sending on both connections of a handover

This was removed at first, since two windows are harder to keep than one, and the old connection was only read. The test that holds up the new connection's `resume` failed: the player got no answer meanwhile. So the copies are back.
They use what the old window had left at the change, and that is never refilled.

The simulator's check of grants then found a library left unread, in 1 seed of 200. The old connection had acknowledged a message that the new door still held, and the client had used its room. That room is now free only at `resumed`.

## Permits by bytes

Only plain clients still send large WebSocket messages. There were 16 permits, and 64 shortcuts for messages that lay whole in the kernel's buffer. Deleting the shortcuts alone would have let a few hundred stalled uploads hold up a plain client's 50 KB.
Permits now count their message's bytes against the same 16 MiB, and none takes over half of what is free. That is one rule in place of 131 lines, and it doesn't depend on the kernel's buffer.

## A busy door

A door must tell a new login from a resume, and a second try had a higher epoch like any resume. The libraries now keep the epoch at 1 until their first `welcome`, which needed no new field.
The time to retry holds for that door alone, since other nodes may have room.
