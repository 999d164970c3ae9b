# A call with a key ran after its final failure

**Found by** a tester, a model; suspects-5, K9.

**How it showed.** One subject had tokens with and without `backend`. One key got 500, then ran, and then got 500 again. Another got 200 without `backend`, and then 504 with it.

**Cause.** [A key's two deduplicators](a-key-is-kept-apart-for-backends.md) told each other only whether a call had run. And one that refused a call itself, with 400, 404 or 422, asked its twin nothing.

**Fix.** Every final outcome goes through the twin: a deduplicator asks before it makes a call, and before it refuses one. The twin answers with the outcome that it keeps. A 422 is kept for the call that got it.
A backend gets that outcome whole. A token without `backend` gets a failure's code without its reason, which may quote a panic, and 504 in place of an answer.

This supersedes the earlier entry's table for a backend that comes second. If the handler had refused the first caller in its answer, a 504 told the backend only that its call had run. The answer tells it the truth, and is what promise 21 says.

**Not chosen.** A key for each sort of token would let one call run twice. Giving a player the backend's answer would pass `admit`.
A 403 for a message that only backends may send binds no backend, since it is about the token. Otherwise a shop with the wrong token could never repeat its payments.

**Tests.** `crates/testing/tests/kit/keys.rs`, and `a_backends_call_is_answered_though_a_token_without_backend_has_made_it_first`, which was excluded before.

**Cost.** It takes cluster version 21: one more variant in the twins' answer, and two added fields. Stored keys hold, and their failures now bind the twin too. A 422 counts against the subject's room for keys, and is a 429 if there is none.
A player who has a backend's subject, and knows the key and body of a public call, can make that call fail. The backend is told so.
