# A token whose `exp` had a fraction was refused

**How it showed.** A tester of the client libraries read it in the code. RFC 7519 allows fractions, and a login service that adds a lifetime to a clock in floating point makes them.

**The cause.** The claim was read as an integer, for the cluster's own keys and for a provider's.

**The fix.** Both drop the fraction.

**The test.** `an_expiry_may_have_a_fraction`, in `credentials/tests/credentials.rs`, which failed before.
