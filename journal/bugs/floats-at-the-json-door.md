# The JSON door changed floats by their last bit

**How it showed.** A client sent `977.1254428369751` as JSON, and the actor got `977.1254428369753`. That happened to 44 of 400 numbers. It matters to a
game that compares positions, or replays them on its clients.

**The cause.** By default serde_json parses a float quickly, and may miss the nearest one. It writes floats exactly, so only the way in was wrong.

**The fix.** The workspace turns on its feature `float_roundtrip`. That also covers the other places that read JSON, such as a token's claims and what
`decant actor show` prints.

**The test** is `a_number_in_a_json_body_keeps_its_last_bit` in `crates/wire/tests/encodings.rs`. It sends a thousand drawn numbers through the door's
decoder, and compares each with what the actor would read.

**What it costs.** serde_json's documents say that parsing a float takes about twice as long. That wasn't measured here. The binary encoding is untouched.
A game that links Decant gets the feature for its own use of serde_json too.

**Second reading.** Read only. The feature is set for the whole workspace, and the test would notice if the door lost it. I found no fault.
