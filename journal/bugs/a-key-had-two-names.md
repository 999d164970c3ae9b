# An RSA key had one name as PEM and another as JWK

**How it showed.** A tester of the client libraries replaced a `token.key` in PEM form by a JWKS with the same key. All sessions of that key ended, and if `revoked.keys` listed it, it was trusted again.

**The cause.** The name was a hash of the whole DER in one form, and of the modulus in the other. A point on a curve can be written in two ways too.

**The fix.** The name is a hash of the modulus without leading zeros, or of the point's `x`.

**The test.** `a_key_has_one_name_in_all_its_forms`, in `credentials/tests/credentials.rs`, which failed before.

**The cost.** RSA keys in PEM form and keys on P-256 or P-384 have new names, so an older entry in `revoked.keys` no longer matches them. The changelog says so.
