# A chosen body could pass for the repeat of another call

**Found by** the tester of access, a model; one of its leads. It was found by reading, and no such body was made.

**The cause.** A key's fingerprint is XXH3 without a secret, whose collisions can be built. A call with the same subject and key would get the other's answer in place of 422, and not run.

**The fix.** The desk also keeps 64 bits of BLAKE3 of the actor, the name and the body, and a repeat must match both. The fingerprint stays, since stored receipts have only that.

**The test.** `a_call_with_anothers_key_and_fingerprint_is_no_repeat_of_it`.

**The cost.** One more hash of each keyed call's body, and an added field in a receipt.
