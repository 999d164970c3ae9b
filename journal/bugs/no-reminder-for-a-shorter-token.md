# No `expiring` came for a new token that ended sooner than the last

**How it showed.** A tester of the client libraries replaced a token for a day by one for ten seconds. The library was never asked to renew, and all its joins were denied.

**The cause.** The reminder was planned anew only for a token that lasted longer, so that the same token wouldn't be asked for in a loop.

**The fix.** It is planned anew for any other expiry.

**The test.** `a_client_is_reminded_of_a_new_token_that_ends_sooner_than_the_last`, in `e2e/tests/access/tokens.rs`, which failed before.
