# The Helm chart

## The problem

The manifest had never been applied in its last form. It had no front, so an eviction took 88 s and cut its plain clients. It had no etcd, autoscaling or backups,
and would have rolled 400 nodes in four hours or more. Scaling from five to two stopped three pods at once, despite the budget.

## Decisions

- **One StatefulSet, with `maxUnavailable`.** That needs a feature gate in 1.34. One set for each zone would roll in batches anywhere, but needs an autoscaler for each,
  and always stops a node in every zone at once. A job that deletes pods needs rights and another image. Neither was built.
- **Forwarders are a StatefulSet too,** since a Deployment counts a terminating pod as gone. They got `/readyz`, so a roll waits until the new one could take the address.
- **Pods behind a front start as root.** Kubernetes has no ambient capabilities, and file capabilities need `allowPrivilegeEscalation`. The script gives root up with `setpriv`.
- **`replicas` is always written,** under autoscaling from the live count. A manifest that drops the field resets it to 1.
- **Further settings are TOML text.** Helm reads numbers in values as floats, which a node would refuse.
- **The network policy for etcd went.** It can't select forwarders, which use their machines' network, and etcd demands certificates anyway.
- **The test has its own kubelet,** since no container runtime was at hand. It gives a container a read-only root and `/proc/sys`, and only the capabilities that it asks for.

## What failed

- The autoscaler removed two nodes at once, under a policy of one. It counts from the period's start, and had added a node since. The calm time is now at least that period.
- A batch that can't start leaves the StatefulSet no room to replace anything, by its own rule. The documented way back deletes those pods.
- With etcd 3.7.5, 27 of the directory's 28 tests passed. The other restores a snapshot with `etcdctl` 3.4, and then gets no answer. With 3.7.5's own `etcdutl` it passes too.

## Measured

One run, on a machine that other work overloaded, with 40 plain clients at ten messages a second and a stream of logins. Nothing failed.

| step | seconds | answers | sockets moved | slowest answer, ms |
| --- | --- | --- | --- | --- |
| an upgrade of six nodes, and its rollback | about 140 | 52,949 | 186 | 104 |
| a game that can't start, and the way back | 44 | 16,680 | 28 | 92 |
| two evictions, and two machines drained | 49 | 17,240 | 37 | 134 |
| scaling from 6 to 7 to 4 | 165 | 59,593 | 37 | 200 |
| behind a Service, an eviction under 362 logins | 45 | 362 | | 36 |

Behind the front, an evicted pod had gone within a few seconds. Most of a batch's 23 s is the wait for its successors to be ready for ten.
