# A JSON client that sent a map back turned its key `None` into `Some("null")`

**Found by** the tester of the libraries, a model; libraries-11.

**How it showed.** An answer had `{"null": 3}`. Sent back as it came, it ran with another key.

**The cause.** The door's spelling of that key had no inverse.

**The fix.** All bodies now [spell each key by itself](a-key-was-spelled-by-its-neighbours.md), as views did first, and the door undoes that.

**The test.** `a_value_that_json_has_no_form_for_arrives_apart_and_goes_back_as_it_came`.

**What it costs.** The key is `$none` in answers and pushes too. A key that is a `bool`, a tuple or a struct still can't be sent in JSON, and fails.

**What is left.** A key of `Bytes` comes back as the bytes of its text `[1,2]`, as `known_issue_a_key_of_bytes_comes_back_from_json_as_its_text` shows. To parse that would change what a text means for other clients, and in a `migrate`.

**That was mended later.** Only a client's or an operator's *key* is parsed, and only if it is the text of a list of bytes, so no `migrate` changes. The test is now `a_key_of_bytes_comes_back_from_json_as_it_went`.

**That gave a key two spellings,** as a tester of the fix, a model, read. `"[97]"`, `"[097]"` and `"a"` became one key, and the last value won. Now a list has one spelling, and a map whose keys are partly lists is refused.
To compare the keys themselves would take memory for each, on a hostile client's behalf. A map with keys of 128 bits was refused even as the door had sent it; such a key now comes as that list, or as its digits.
The tests are `two_spellings_of_a_key_of_bytes_do_not_merge` and `a_key_of_128_bits_comes_from_json_as_it_went_or_as_its_digits`. A key that is literally there twice still counts once, as in any JSON.
