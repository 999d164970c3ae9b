# A key file that was missing or half written ended every session

**How it showed.** `token.key` was deleted, or cut short, for 3 s. Every connection with one of the cluster's tokens was closed as revoked, for good.
While `revoked.keys` was empty, a revoked key got in.

**The cause.** Whatever could be parsed was taken at the first look. With an `[[oidc]]` table a missing file meant "no keys", and 32 of a secret's 64 digits were a good key.

**The fix.** A node looks twice a second, and takes a part only when two looks agree. These are refused, with a warning:

- a `token.key` that was there and is gone, and a folder that can't be read;
- a generated secret with fewer than 64 digits, and a PEM file with a broken later block;
- a `token.key` or an admin token that is the beginning of the one in use, and ends within a line;
- a `revoked.keys` that had keys, and is empty or gone.

A key that leaves a `revoked.keys` which still has others stays revoked until that has been the same for a minute.

**The test.** `a_file_that_is_missing_or_cut_short_ends_no_session_and_lets_no_revoked_key_in` failed before the fix.
The secret in the credentials' own tests had 32 digits, and now has 64.

**What is left.** A `token.key` that stays cut at the very end of a line, for over half a second, is byte for byte the last step of a rotation,
which must close connections within 2 s. No node can tell the two apart. The documents say to replace files by renaming.

**What it costs.** Trusting a key again takes a minute. The last own key of a cluster with OIDC is now removed through `revoked.keys`.

**Second reading.** Read only. A node that starts, or restarts itself, has nothing to compare with, so it still takes an empty `revoked.keys` at its word. A
revoked key should therefore also leave `token.key`.
