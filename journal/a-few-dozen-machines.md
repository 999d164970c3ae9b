# A few dozen machines, at the customer's density

## The questions

[The runs on 200 machines](two-hundred-machines.md) left two questions open. One machine can't answer them: its nodes share cores and a disk, its store isn't replicated,
and a process that is killed there refuses connections, where a machine without power says nothing.

1. **Do nodes with 12,000 actors, 5,000 streams and 1,750 messages a second each bear a third of them leaving at once, in three zones 1 ms apart?**
   The goal is that every check passes, that they are off in 10 s, and that the main number is at most 1.5 times the control. Last time they were overloaded.
2. **How long do players wait when a zone loses power, with its members of etcd and the store?** The goal is 5 s. Last time it was 38 s.

Both depend on each node's load more than on the number of nodes. With 18 nodes, a zone has six, which is enough for a recovery to take the path of many deaths.
`machines-third.toml` and `machines-zone-lost.toml` are the workloads.
