# A resume with an expired token ended the session, or took 45 s

**How it showed.** A tester of the client libraries broke the paths of 60 clients whose tokens had just expired. Seven, with round trips of about 400 ms, lost their sessions with `denied`. Most slower ones needed 45 s.

**The cause.** A spare is welcomed on trial, and was closed with `denied` after 5 s without a channel, while its library still gave the old connection time to speak. If the library changed over
just then, that answer was final. If it came before, the wait began again with the next spare.

**The fix.** The trial of a connection that has probed goes on for as long as a new one would be granted. A trial in which no channel was named ends with `unavailable`. The time to name channels counts from the first.

**The test.** `a_spare_with_an_expired_token_may_wait_and_an_unused_connection_is_not_refused_for_good`, in `e2e/tests/attacks/expired_tokens.rs`, which failed before.

**The cost.** An expired token can keep a connection without dialling again every 5 s. It still gives way to a good token and to a drain. A library that has no channel and gets no new token
now dials every 5 s until the hour is over, where it used to end its session.
