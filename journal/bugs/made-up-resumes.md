# Resumes that were made up were remembered without a limit

**How it showed.** Players logged in, resumed 64 channels that had never existed, and hung up. 200 accounts grew a node by 477 MB in 30 s.

**Cause.** A gateway remembers the sessions of a connection that has ended for two minutes, so that they count against their subject's limit.
A resume is never refused for that limit, and it was remembered on the client's word alone. The list by which they expire also kept an entry for
each time that a session was dropped.

**Fix.** A channel is remembered only if there is more than the client's word for it: it was joined here, its actor has answered, or this gateway
had it as dropped before. The list has one entry for each session.

**Test.** `resumes_that_were_made_up_are_not_remembered` makes up 640 resumes, and then joins. On the old node that join was refused, because the subject
had too many sessions.

**On the way.** Remembering no more than the limit would have been shorter. But a player could then fill the limit with made-up sessions, drop its
real ones unseen, and take the made-up ones back.

**Cost.** One byte in a moved channel.

**Second reading.** Read, and its test was run. Nothing was found.
