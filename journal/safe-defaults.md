# Credentials and defaults that mean what they say

**Problem.** A revoked key stayed trusted if its line had a comment, quotes or capitals. A secret that was appended as the runbook says closed every player. A byte-order mark
changed a secret. A drained node came back active unless it was `supervised`, and a large cluster without zones only got a warning.

**Files.** All of them now go through one reader, which decodes a file that has a byte-order mark, and leaves any other as it is, since a secret may be raw bytes.

**Appended secrets.** The obvious fix was to end `token.key` in a line feed. We didn't: a login service that reads the whole file would then sign with another secret,
and the files that exist would stay as they are. Secrets have a fixed length, so the reader splits them by that.

**A line that revokes nothing** keeps a node from starting. A running node can't refuse the file, or one slip would hold up every other revocation. So it takes the good
lines, trusts no key again while the bad one is there, and warns.

**Zones.** Only the nodes without a zone are counted, so one of 19 such nodes can always restart. Nodes that start together all see an empty cluster, so each checks again
when it sees its own join. A count in the join's transaction would have been exact, but would have made a founding's joins conflict with each other.

**`supervised`** stays as a setting, and is now on. Test rigs turn it off, because there each start is meant to bring the node back.
