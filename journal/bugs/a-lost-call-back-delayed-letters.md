# Letters waited eight seconds, since the call for them was lost

It was a delay, and nothing was lost.

**How it showed.** The simulator found it: seed 51006511, at 4a739749, whose pool for mail has one byte. A letter ran only after the cluster had seemed at rest.

**The cause.** The receiver's node turned the letter away, and then called its writer back. That had just moved, and the receiver's node lacked the directory, so the call went to the former owner, which only redirected it.
The writer then repeats just its newest letter. While the pool is full, the waiting line keeps that out for `LONGEST_RESEND`, since it awaits an earlier one, and it doesn't call again. Here one repeat came 80 ms before that ended,
and the next 4 s later. With two seconds more of patience, tried only to confirm this, the letter ran by itself, 7.9 s after it was first sent, and the seed passed.

**The fix.** The line calls again when such a repeat comes.

**The test** is `a_writer_that_probes_after_its_call_is_called_again`, in `host/actors/credit.rs`.
