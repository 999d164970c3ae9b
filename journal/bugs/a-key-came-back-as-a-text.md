# A JSON client that sent a map back turned its key `None` into `Some("null")`

**Found by** the tester of the libraries, a model; libraries-11.

**How it showed.** An answer had `{"null": 3}`. Sent back as it came, it ran with another key.

**The cause.** The door's spelling of that key had no inverse.

**The fix.** All bodies now [spell each key by itself](a-key-was-spelled-by-its-neighbours.md), as views did first, and the door undoes that.

**The test.** `a_value_that_json_has_no_form_for_arrives_apart_and_goes_back_as_it_came`.

**What it costs.** The key is `$none` in answers and pushes too. A key that is a `bool`, a tuple or a struct still can't be sent in JSON, and fails.

**What is left.** A key of `Bytes` comes back as the bytes of its text `[1,2]`, as `known_issue_a_key_of_bytes_comes_back_from_json_as_its_text` shows. To parse that would change what a text means for other clients, and in a `migrate`.

**That was mended later.** Only a client's or an operator's *key* is parsed, and only if it is the text of a list of bytes, so no `migrate` changes. The test is now `a_key_of_bytes_comes_back_from_json_as_it_went`.
