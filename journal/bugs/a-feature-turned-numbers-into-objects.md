# A dependency's feature of `serde_json` turned numbers into objects

**Found by** the tester of a studio's plain use, a model; field-1.

**How it showed.** With `arbitrary_precision` anywhere in the build, `{"level": 7}` in an `Opaque<Value>` was answered and stored as `{"level": {"$serde_json::private::Number": "7"}}`.
A release without the feature then held that object. Every JSON body with a fraction was refused.

**The cause.** The feature passes numbers through serde as maps.

**The fix.** A node doesn't compile with the feature, and the error names it. Translating at the door wouldn't do, since the feature also breaks `flatten` and `untagged`, which tokens and the admin API use.

An `Opaque` turns that form back into a number, both when it is written and when it is loaded, and so does `Saved::decode`. So stored states come out right, and a Rust client may have the feature.

**The tests.** `node/tests/features.rs`, and `a_number_that_was_stored_as_its_digits_is_a_number_again`.

**What it costs.** A game must do without the feature. A stored number that no 64-bit integer or float gives back isn't rounded, so its actor waits until an export and an import have mended it.
