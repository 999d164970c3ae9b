# A library fetched no new token when its resume was denied

**How it showed.** A tester of the client libraries read it in the code. Once a provider has withdrawn a key, a client whose connection breaks is denied, and its session ended, though its game could have fetched a good token.

**The cause.** The libraries asked for a token only at the door's `expiring`, and none comes for a withdrawn key.

**The fix.** If a later connection's hello is denied and no other token is at hand, a library that has a source of tokens asks it once. It dials on until the new token is denied too, or for 10 s if none comes.
It asks also while the old connection is only silent, so that it can leave a dead node.

**The tests.** The last four cases of `clients/conformance/renewing.script`, and `a_library_fetches_a_token_to_resume_with_once_its_key_is_withdrawn`, in `e2e/tests/access/oidc.rs`, which failed before.

**The cost.** A player who was banned while it had no connection learns so up to 10 s later.
