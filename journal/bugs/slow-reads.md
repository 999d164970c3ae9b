# From a slow store, large actors never woke

**How it showed.** After a restart, sixteen actors of 24 MB were read from a store that gave 10 MB a second. Five never came back, and status said that
their sound objects couldn't be read.

**The cause.** A read had 3 s, and a second for each 4 MB. Reads share the node's bandwidth, so all were given up just before their ends, and all began
again from their first bytes.

**The fix.** A read is given up only once that time is over and it has also brought no byte for 3 s. One that only trickles ends at 64 times its usual
time. This holds for small reads, indexes and restores too. A file is read in pieces of 256 KiB, so its progress can be seen, and a read that was given
up no longer goes on in the background.

**What was dropped.** Stretching the deadline after late reads, as for uploads, would make players wait longer for a read that hangs.

**Tests.** `a_slow_read_ends_as_long_as_its_bytes_keep_coming` reads through a slow proxy before a real S3 server.
`a_read_is_given_up_when_it_stands_still_and_not_for_being_slow` checks the times, on a paused clock.

**What it costs.** A connection that is slow and not dead is kept for longer, where a new one might have been quicker. Reads that wait for one of the
sixteen connections still fail and are tried again, so status may name their objects until their turn comes.

**Second reading.** Read only. A read that trickles ends at 64 times its usual time, so none holds a connection for good. I found no fault.
