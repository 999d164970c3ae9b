# Why a copy can't be told from its original

Each of these was a known issue or a footnote. They are now one assumption of the [guarantees](../docs/guarantees.md#what-they-assume), because no protocol can do without it.

A node decides by what it reads: its disk, the directory, the store, and its peers' messages. In each row below it reads the same bytes in both runs, so it does the same in both.
In the harmless run a promise demands that it goes on by itself.

| the harmful run | the harmless run that looks the same | the promise that forbids waiting |
| --- | --- | --- |
| [Machines are copied](bugs/clone-takes-the-name.md), and the originals run on without anything that the copies reach | All machines lost power at the moment of the copy | 7: a restart of everything loses nothing and needs nobody. By 6, the originals go on without the directory. |
| A whole cluster is copied with its etcd, and both use one store | The cluster was moved to other machines | 7 |
| [Most nodes restart on a copy of the store](bugs/the-only-witness.md) that has every object which a running node knows of | They restart on the real store, and the rest can't reach it | 8 and 19: one node without the store stops no other |
| [A log's disks go back together](old-disks.md), to after its last checkpoint | They lost power at that earlier moment | 7 |

Hardware doesn't tell the runs apart: a disk or a pod may rightly come back on another machine, and a restored machine can have its old serial number. A fresh secret doesn't either, since it is copied too.
What would close the first three rows is an operator's word at every restart of most nodes. Losses of power are far likelier than copies, and each would then be an outage until somebody woke up.

Wherever the runs do differ, the copy is refused: if a member answers, if the original's sign in the store changes, if the store lacks a known object, if it has a later checkpoint, or if it has [the mark of a later directory](bugs/an-old-directory-passed-for-the-newest.md).
The last closes the second row once the original has made one more transaction. [A swapped bucket](bugs/a-swapped-bucket-was-used.md), [a stale one](stale-store.md) and [newcomers on a copy](bugs/newcomers-outvoted-the-store.md) were cases in which the runs do differ.

**Tests.** `excluded_a_clone_that_can_hear_of_no_member_is_refused` and `excluded_a_copy_that_was_made_as_they_stopped_is_told_from_the_store` are expected to fail. Their neighbours in the same files hold the cases inside it.
