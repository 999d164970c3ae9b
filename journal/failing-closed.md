# Failing closed

**The problem.** The README still listed two ways to lose data or answer wrongly, and the documents four small changes to values. All were found by reading.

## The token in force

A new connection that denied a token was used with the one before, though the old connection had accepted it. Reading on found four more ways to the same end: an answer that was lost with its connection,
a token that was set after a spare's welcome, a bad token that was set twice around a good one, and a refused replay behind an accepted one. Each came from a list of its own of tokens to fall back on.

Now there is one floor: the last token that a door has accepted, or has been sent and hasn't answered. A connection is used only with that or a newer one. The list of tokens that a dial had refused is gone.

| option | why not |
| --- | --- |
| The actor refuses older claims | Tokens have no order, and a replay goes back on purpose. |
| Count an unanswered token only if a message was sent behind it | Joins and attaches show claims too, and it is more state in three libraries. |

**The cost.** A bad token during a handover costs one more dial. A bad token whose answer is lost with its connection ends the session, unless the game fetches another.
**The tests** are in `stale.script`. Three older cases expected a change to the connection that had denied a token, and now expect another dial.

## Saved bytes are read strictly

Serde finds a variant by its number and a field by its place. Decant writes neither, so in saved bytes they can only mean that a type has changed, and the reader refuses them. Clients may still send both.
Refusing such a release at admission was the first plan, but a cluster can't see whether a game has written a `migrate`. Unused added fields are in no bytes, so that rule is at admission, for every game.

For keys, counting entries finds a merge, but not a lone key in capitals, which patches would then miss. A list of the types that parse a text would miss the next one. So the reader notes each text that is parsed, and
the value is written again. If those bytes differ, it is read again, and must have all those texts. Types without such texts pay nothing. Others pay one write for each load, and with a hashed map or an unused field one more read. That was not timed.

## Values

- **Half of a surrogate pair** throws in the libraries. In JSON it must not [close the connection](bugs/a-cut-emoji-closed-a-connection.md), so the door passes on a body that no handler takes, and only that message fails.
  In an actor's name it had made two names one.
- **-0** goes as a float, and a node reads a client's as 0 where it wants an integer.
- **A flow label** can't be seen by a writer, since serde hands over only the text. A check of each value would cost every turn, so `SocketAddr` doesn't compile.
- **A leap second in mid-minute** has the text of the next second, and `chrono` hands serde only that text. So a save or a patch that has written any value by its `Display` is read back and compared. Others pay nothing, and [nor does the snapshot of a logged state](large-states.md#a-snapshot-was-read-back).
- **An `Opaque`** now compares whether each item is a text, beside its place, so a number can't become a variant. Comparing whole values would refuse every type that tidies what it reads, so `#[serde(other)]` stays a stated limit.
- **Kept:** a node rounds a client's `f64` to an `f32` field, since JavaScript has no other float.
