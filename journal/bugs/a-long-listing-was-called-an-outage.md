# A listing that merely took long was called an outage of the store

**Found by** the tester of earlier fixes, a model; returned-2.

**How it showed.** Status said "its requests to the object store fail" for up to 27 s, while every sleeper woke at once.

**The cause.** The core timed the whole of each request. A listing or a deletion takes any number of steps.

**The fix.** Those two count only once they fail. Each of their steps has a deadline in the driver, so one that hangs does fail.

**The test.** `a_long_listing_is_no_trouble_until_it_fails_and_an_upload_that_hangs_is`.

**What is left.** A single transfer of over 5 s is still named.
