# A refused caller got a reset in a drain, and not its 403

**Found by** a tester, a model; sockets-5.

**How it showed.** Python's client sent 300 KB with an expired token, and read only afterwards. In four drains about 20 calls got an error of TLS in place of their 403.

**The cause.** A closed connection counted as ended once its output was acknowledged. So its door left, and the rest of the body reached the target, which reset the connection.

**The fix.** A closed call counts as ended only once its caller has hung up, or has had its 2 s.

**The test.** `a_door_waits_for_a_refused_caller_that_has_yet_to_hang_up`.

**The cost.** A caller that keeps its socket after the response keeps that door for up to 2 s. Other doors go on meanwhile.
