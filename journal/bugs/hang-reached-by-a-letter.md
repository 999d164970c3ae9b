# One player restarted every node through a handler that a letter reaches

**How it showed.** One player had its own actor pass 10,000 messages on, to a handler that hangs. All four nodes passed 2,048 abandoned threads and restarted.
Nobody was barred, and 10,000 quarantines were left, each for all players.

**The cause.** Only a client's own message or join was rationed. Letters, timers, results, backends and `on_leave` ran at once, however many had hung.

**The fix.** Every call has a `Caller`: a player, the actor that wrote a letter, or neither.

- `on_leave`, `on_away` and `on_back` are their player's, so they are rationed and barred as its messages are.
- The other callers have rations apart from the players' (`workers/rationing.rs`). A letter that has no room is postponed. A timer or a result is parked, and tried again at a later tick.
- A letter that hangs is quarantined for its sender alone. After 16 hangs a node stops that handler for that sender, and after 256 for all but players' own messages.
- Effects had the same fault in another form: two that hung took both of their threads, and stopped all effects of the node. Each step of an effect now runs in `block_in_place`,
  one at a time for each actor and four for each name, and the watchdog quarantines one that takes six times a turn's limit.

**The tests.** In `attacks/hung_turns.rs`: `one_actors_letters_that_hang_…`, `timers_that_hang_at_many_actors_…`, `a_player_whose_leaves_hang_…` and `effects_that_hang_…`.
Before the fix they failed with "261 turns hung", "600 turns hung", "Nobody is banned" and "an honest effect didn't run".

**What was not done.** Barring the sending actor in the directory, as a player is, would let three hangs silence a lobby's letters everywhere for an hour.
And a letter didn't say which player is behind it, so that player wasn't barred. That was [mended later](nobody-answered-for-a-timer.md).

**What it costs.** A letter's turn clones its sender's address, and takes a lock while eight turns are overdue. Each step of an effect hands the runtime to another thread.
Effects run at a worker's priority. One that blocks for 30 s is now quarantined, though it may still end.

**Second reading.** The tests of hung turns were run again, and the paths of letters, timers, results, leaves and saves were read as an attacker would. That
found two bugs, both mended: [a lift left effects waiting](a-lift-left-effects-waiting.md), and [a shared save was
nobody's](a-shared-save-was-nobodys.md). One player who can reach many actors could still hold up all effects of a name, or stop a handler for letters and
timers.
