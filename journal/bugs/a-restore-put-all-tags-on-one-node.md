# A restore put the whole cluster's tags on one node

**Found by** a tester, a model; upgrades-7 and pressure-1.

**How it showed.** A backup of eight nodes of 200 MiB took its founder to 502 MiB, so each founder was killed in turn.

**The cause.** The founder logs every row of the backup before any other node gets a shard, and indexed all their tags.

**The fix.** It keeps only the tags that fit, and the shards' next owners derive the others again. It still holds every row, of 48 or 176 bytes, and one part's index at a time. [The design](../lasting-memory.md) has the options.

**The test.** `a_restore_keeps_its_founder_within_the_budget` in `scenes/sleepers.rs`.

**The cost.** After a restore whose tags don't fit on one node, queries are incomplete until those sleepers have been read once.
