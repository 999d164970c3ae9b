# `directory recover` wrote over another cluster's prefix

**Found by** the tester of the object store's garbage, a model; garbage-4.

**How it showed.** Without `--cluster`, the directory of "staging" went under the prefix of "decant", whose own recovery was then refused.

**Cause.** The option had a default, and the nodes weren't asked.

**Fix.** The name comes from the nodes, and an option that differs is refused.

**Test.** `a_directory_is_recovered_under_the_name_that_its_nodes_have`.
