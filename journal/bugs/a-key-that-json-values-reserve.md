# One key in a player's body made a state unloadable

**How it showed.** A player sent `{"a": 1, "$serde_json::private::RawValue": 2}` to an actor that kept it as a `serde_json::Value`. The turn was
acknowledged. At the next load the actor halted for everybody, and `decant actor show` failed too.

**The cause.** With serde_json's feature `raw_value`, which axum turns on, a `Value` gives that key a meaning if it comes first in a map. The player
sent it second, and the saved map was sorted. No reader can get such a map into a `Value` if that is its only key.

**The fix.** There are three parts.

- Every save is [read back](values-that-do-not-come-back.md), so at a saved kind that turn fails, wherever the key came from.
- A replayed kind would learn of it only at its next snapshot. So a client's body that has the text `$serde_json::private::` fails as `malformed`.
  That holds for values as well as keys, since a game may make a key of any string. It fails one message, and closes nothing.
- `decant actor show` and `decant parked` put a backslash before such a key, so they can show any map.

**Tests.** `no_key_in_a_players_body_makes_a_state_unloadable` and `a_value_that_serde_cannot_read_again_fails_its_turn` in the test kit's
`values.rs`. In `crates/wire/tests/values.rs`, `whatever_body_a_client_may_send_can_be_kept_and_passed_on` keeps drawn and mutated bodies.

**What it costs.** One search through each body from a client. Nobody can send that text in a chat line or a file.

**What is left.** A replayed kind that builds the key itself, as by parsing a player's string with escapes as JSON, halts at its next snapshot
if its state is [large](small-states-were-replayed.md).

**Second reading.** I looked for ways round the search, by reading. A JSON client's escapes are resolved before it, and bytes have the same text. I found none but the one above.
For that I tried to check a replayed kind's state after each turn. It closes the gap: such a turn is then no longer acknowledged.
But 300 turns of a guild of 32,000 units took 10 s in place of 0.01 s, in a development build, so a hot room would never catch up. I dropped it. Checking once for a group of turns is what a kind without `REPLAY` does.
