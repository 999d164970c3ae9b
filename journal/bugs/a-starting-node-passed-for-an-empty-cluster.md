# A node that was starting passed for an empty cluster

**Found by** the testers of imports and of the operator's tools, both models; services-4 and operator-2.

**How it showed.** Through a node that had yet to read the directory, an export of one actor was empty, `roll --all` rolled nothing and nobody was banned, all with exit code 0.

**Cause.** The command took the first node that answered. That node took an unread directory for an empty one, and hashed an address with the default key.

**Fix.** The command passes over a node that hasn't joined or has lost the directory. A list that no node with the directory has given exits 6. A node refuses to list bans or quarantines before it has read them. An export takes the key from its cut.

**Test.** `a_node_that_is_starting_or_has_an_old_view_passes_for_no_cluster`.

**Cost.** While etcd is out, each command asks every address that it was given.

**The first fix left a window,** since a node takes some seconds to miss the directory. For a list, the node now asks etcd for its count, and waits until its view has come that far.
