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

**A cut between two keys** was byte for byte the last step of a rotation, which must close connections within 2 s. So a file with several secrets or PEM keys now has to end in the
line `# end`, and a node that has such a file takes none without it. `a_token_key_that_stays_cut_at_the_end_of_a_line_ends_no_session` failed before that. It now writes the
mark, and waits for the warning where it waited for the cut file to be taken. The other tests that write several keys got the mark too. The file of `decant credentials` has none:
its one key can't be cut unseen, and login services read that file as their secret.

**What no node can see.** A new key that is written *above* the only old one, in place, and cut right behind it, is a whole file that replaces the key. So the runbook has new keys added below.
A node that starts on a file that is cut to its first key has nothing to compare with.

**What it costs.** Trusting a key again takes a minute. The last own key of a cluster with OIDC is now removed through `revoked.keys`. A file that lacks its mark is refused with a warning, so a key
that was taken out together with the mark stays trusted until that is mended.

**Second reading.** Read only. A node that starts, or restarts itself, has nothing to compare with, so it still takes an empty `revoked.keys` at its word. A
revoked key should therefore also leave `token.key`.

**Second reading of the mark.** Read only, and nothing found. A cut within the mark is refused like one before it. A start applies the same check, so a node doesn't start on several keys without the mark, and says why.
The changed tests cut the same bytes off a key as before, and the former known issue now also logs in while the file is cut.
