# Tombstones with receipts could not sleep

**Found by** a tester, a model; upgrades-4 and upgrades-5.

**How it showed.** After 150,000 deletions, or a job that ended its actors, the budgets were full for up to ten minutes, and players got no answer.

**The cause.** A tombstone could sleep only if it remembered nothing but streams of letters. These had the receipt of an order or of a job's ask, and often the closed session of their last client.

**The fix.** They sleep with those too, until the last is due to be forgotten, and then age by the sweeps that they have slept. [The design](../lasting-memory.md) has the options.

**The test.** `a_tombstone_sleeps_with_its_receipt_and_is_forgotten_in_the_end` in `scenes/sleepers.rs`.

**The cost.** An upload and a fetch for each, once a node has many. One that a refusal or an unreleased session keeps still stays in memory for those two minutes.
