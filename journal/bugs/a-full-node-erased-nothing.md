# Deleted data stayed while a node was beyond 7/8 of its budget

**Found by** a reader of the project's own pages, a model; K56.

**How it showed.** A deleted actor shared an object with a sleeper, and a player kept a large actor awake. The deleted state was still in the store after `protocol.erase_within_ms`.

**The cause.** Data is erased by uploading its neighbours anew. They had to be fetched first, and waited for room as timers do.

**The fix.** The ledger counts the sleepers that are in memory only for that. While those have under a sixteenth of the budget, one more is let in whatever else is in use (`host/persistence/admission.rs`).

**What was given up on paper.** A higher rank within the budget only moves the bug to a node that is quite full. The limit on incoming actors ends at the fetch, so it wouldn't bound those that wait for their upload.

**The tests.** `deleted_data_leaves_the_store_in_time_though_players_fill_the_budget` fails without the fix. The simulator's check of the budget now leaves these fetches out, as it did those of deletions.
At first it then blamed an ordinary fetch for the room that they took later in the same pass, in three stories. It now subtracts them.

**What it costs.** A full node can be a sixteenth of its budget and one actor per host beyond it, and players who wait for room then wait for that too. It compacts at most so much in each checkpoint, so much garbage at once can still be late.

**What is left.** [A damaged or unreadable object](deleted-data-stays-in-a-damaged-object.md) keeps its deleted data.
