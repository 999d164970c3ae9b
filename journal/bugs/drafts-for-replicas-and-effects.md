# What became of the untested drafts for five bugs

A patch against d9083b66 had drafts that were never compiled. It is spent, and was deleted.

| bug | the draft | what became of it |
| --- | --- | --- |
| [stress-3](a-zones-first-node-got-every-log.md) | A zone with under an eighth of the nodes is chosen only by the eight writers before it. | Replaced. It left a zone of just over an eighth without any bound. |
| [stress-4](slow-disks-stopped-a-cluster.md) | A replica gets two of its writer's own syncs more. | Kept in part. It also slowed the replacement of a silent replica. |
| [known-45](a-drain-waited-for-a-writer.md) | Slow nodes are tried again early, each once. | Kept, with a pause in place of the list. Its story passed without the fix. |
| [actors-9](a-move-repeated-effects.md) | A result that has come ends the deadline, and any number of effects is named. | Kept in part. A result that only passed through would have been awaited for ever. |
| [known-15](a-move-repeated-effects.md) | A target that gives up passes its results on. | Kept, at a later step, so that none comes too late for it. |
