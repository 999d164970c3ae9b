# A node with a failed disk was safe to switch off, and active after a reboot

**How it showed.** A supervised node's file system had become read-only. `decant drain` exited with 0, the machine was rebooted, and the node took its share again. With three such nodes, whose disks were then
removed, 112 of 600 actors lost an acknowledged write. A tester of the operator's tools found that on real nodes.

**The cause.** The order was kept only on the disk, and a failure to write it was only logged. So it was lost for the very nodes that the runbook has one drain.

**The fix.** If the disk refuses the order, or takes over 2 s, the node writes it to the directory under its name, and the order is answered only then. Without the directory too, it is refused. A supervised node
looks for the key before it joins, and any node that isn't cordoned deletes it. Keeping every cordon there was rejected: the keys of machines that never return would pile up.

**The second reader** found that an uncordon was answered before the key was gone. It now waits for that.

**The test.** `a_drained_node_stays_out_though_its_disk_did_not_take_the_order`.

**The cost.** One more kind of key in the directory. Such a node needs `decant uncordon` even after it has got a new disk.
