# A roll overlooked the problem of a node that had just joined

**Found by** the tester of the operator's tools, a model; upkeep-5.

**How it showed.** A node joined during a batch's drain and lost etcd. The roll ran its command all the same.

**Cause.** Its last look covered only the nodes that were active before the batch.

**Fix.** Any problem of a node outside the batch holds it up.

**Test.** `a_problem_of_a_node_that_has_joined_meanwhile_holds_a_roll_up`.
