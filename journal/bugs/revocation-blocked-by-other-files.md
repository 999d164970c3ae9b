# Any unusable file blocked the revocation of a leaked key

**How it showed.** With a `door.key` that didn't fit, or an expired `peer.pem`, a key that was taken out of `token.key` and put into `revoked.keys`
went on working. The warning named only the other file.

**The cause.** A reload took all files or none.

**The fix.** The files form five parts: `revoked.keys`, `token.key`, the admin tokens, the peers' files and the door's (`Part`, in `config/secrets.rs`).
Each is read, checked and taken by itself, and has its own warning. So `revoked.keys` also works while `token.key` is unusable.
A mark for byte order at its start no longer hides its first key.

A provider's last key couldn't be withdrawn either, since an empty set counted as a failed fetch. It now replaces the old keys, and is a problem in the status.

**The tests.** `a_key_is_revoked_whatever_else_is_wrong_with_the_credentials` breaks the door's, the peers' and the admin's files, and then revokes one key by each
file. `a_providers_last_key_can_be_withdrawn` is in `access/oidc.rs`. Both failed before the fix.

**What it costs.** A provider that serves an empty set by mistake has its users' logins denied until it serves its keys again. Open connections stay.

**Second reading.** Read only. Nothing was found.
