# A pool of the chart couldn't replace the nodes' `nodeSelector`, or empty a value

**How it showed.** A tester, a model, gave the nodes and a pool different selectors. The pool's pods required both, and so fitted no machine. An empty list or text in a pool was ignored.

**The cause.** Helm's `merge` merges maps deeply, and takes an empty value for an absent one.

**The fix.** Each value that a pool names replaces that of `nodes` whole, in one template. The test is `what_a_pool_names_replaces_the_nodes_value_whole_even_if_it_is_empty`. No Kubernetes was run.

**The cost.** A pool that relied on getting the nodes' labels too must now name them.
