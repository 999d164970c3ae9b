# `decant directory recover` took a blank node's answer for its memory

**How it showed.** A tester of the operator's tools suspected it from the code. A node lost its disk while etcd was lost, and was started again. It answered under its name, and
knew nothing. The command counted that as an answer and wrote the directory, though the node's earlier run may have been the only one to know of a transaction. That is the
case in which `--without` gives up the guarantee, and the operator was not asked. Answers were also kept by name, so a replacement's could overwrite that of a machine that still ran.

**Fix.** Only a node that remembers a directory counts. A blank one is named, and needs `--without`. All answers are kept, whatever their names.

**Test.** `so_must_a_node_that_has_lost_its_disk_since`. Two answers under one name have no test.

**What is left.** A node whose disk was put back to an old copy still counts, since it can't be told from one that was merely behind.
