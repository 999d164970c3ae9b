# `helm uninstall` crashed every node, and `front.doors` couldn't be changed

**Found by** the tester of the fronts, a model; fronts-7 and fronts-8.

**The causes.** The chart's etcd went with the nodes, which need it to stop in order. And a roll starts a pod with the new table beside those with the old one, which is refused.

**The fixes.** etcd's StatefulSet, Service and Secret outlast `helm uninstall`, as its volumes did, and a new installation takes them up. An upgrade that changes the front's layout is refused, and says to uninstall and install.

**What was rejected.** A hook that scales the nodes to zero needs an image with `kubectl`, and rights in the namespace. A `preStop` wait doesn't keep etcd's names.

**The test.** The last step of the story `front`, in `make kubernetes`.

**The cost.** Whoever is done with a cluster deletes its etcd by hand.
