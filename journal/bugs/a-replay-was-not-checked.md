# Nothing looked at the state of a large replayed actor

**How it showed.** The first list of bugs had two faults that [were mended only for small states](small-states-were-replayed.md). From 64 KB on, a turn was acknowledged though it left a
state that can't be read again, and its actor halted later. And a handler that reads a node's environment changed acknowledged scores in a plain move, since a replay compared only outputs.

**The cause.** A replayed turn's state was never written. So nothing showed that it could be saved, and there was nothing to compare a replay with.

**The fix.** Replayed turns run in groups, as saved ones do, and each group is *checked* before it is logged. The check writes the state, and gives its digest, which the log gets behind the turns.

- If the check fails, the turn fails and is undone, as when a save does.
- A replay ends by taking the digest again. If that differs, a move is called off and then sends the state, a twin's snapshot is dropped, and after a crash or a panic the actor halts.
  Only the last digest is compared. An earlier difference that left no trace in any output or in the state harms nobody.

A whole read-back in each check would make `REPLAY` as dear as a save. So `crates/wire/src/typed/checker.rs` reads back an *excerpt*: the state without those elements of its large collections that
came back before. That proves as much only if each element is read without regard to the others. The reader therefore watches who gets a large collection (`bulk.rs`). If that may be the game's own
code, it is read whole from then on, as one with an untagged enum [was at first](one-untagged-enum-slowed-every-check.md). So it is if an excerpt doesn't come back, and only a whole read-back ever refuses a turn.

**What was tried, and dropped.**

- To save an actor whenever it is idle. It leaves a busy one unchecked, and logs the whole state each time that the actor comes to rest.
- To export all states that are quick to save, in every move. It does nothing for a crash. With digests a move exports just where that is needed.
- A digest now and then. The turns after the last one would be unchecked, and one of them is enough.
- A hash of the saved bytes. It would halt an actor that only looks things up in a `HashMap`. The digest has the order of every list, and of every map that isn't flattened, unless its type's name says that it is hashed.
- A check for each turn, unless messages had queued for longer than the last check took. The story of a starved node then waited 3.4 s for an answer. Now a group may last for a whole slice.
- An excerpt for every type. It let through a list that a `try_from` refuses for its length.

A real-time actor gets no digest. It replays only turns that are neither saved nor acknowledged, and their outputs are compared, so nobody can have seen the state that it replaces.

**The tests.** Both `known_issue_` tests now pass, as `a_handler_that_reads_a_setting_keeps_the_past_of_a_large_state_through_a_move` and
`a_turn_that_leaves_a_state_that_cannot_be_saved_fails_and_is_undone::replayed`. `a_large_state_that_a_crash_has_replayed_under_another_setting_is_never_served` is in the test kit, and
the `a_checker_…` tests in `crates/wire/tests/values.rs`. Four tests had relied on the fault. A replayed state of 600 MB is now refused as a saved one is,
and a player whose state aborts in its save is barred after one restart, and not after four. The two in which a snapshot fails or hangs keep their demands, and use a kind whose `Deserialize` goes wrong after the check.

**What it costs.** Each visit of a replayed actor that runs a turn now walks its whole state, where it cost only the turn. These are the best times of 6 to 40 runs on a busy machine, with five records changed:

| state | a save, with its read-back | a check |
| --- | --- | --- |
| 64 KB of small records | 0.25 ms | 0.06 ms |
| 256 KB of them | 1.2 ms | 0.18 ms |
| 4 MB | 35 ms | 4.9 ms |
| 48 MB | 444 ms | 70 ms |
| one string of 256 KB | 0.02 ms | 0.02 ms |
| one of 4 MB | 0.44 ms | 0.45 ms |

The turns of a visit share a check, so a hot room keeps up, but it takes a core, and its answers come a check or two later. The first check of an instance reads all of it, so the first visit after a move takes as long as a save. At first a replay ended with a whole check, and `a_replayed_leaderboard_of_250_mb_drains` then failed once in three runs on a busy machine. The log has some twenty
more bytes for each group, in a new sort of entry.

**The fix caused a bug,** which a tester of the core found. A deterministic kind wrote its `HashMap` as a list of pairs, and so halted after a crash: the digest counted that list's order. Leaving out all order
would miss a piece that stands on another square. So the digest has two parts, the contents and their order. If only the order differs, the replayed state is saved and loaded up to twenty times, and is accepted if that
alone changes its order. The tests are `a_replayed_actor_that_writes_a_hashed_set_as_a_list_outlasts_a_crash` and `a_replay_that_changes_only_the_order_of_a_list_is_never_served`.

Such a state has no list's order compared, as none is in a read-back. And a kind that keeps a hashed collection against the advice can still halt, if it makes a text of that, or a list of one with a fixed hasher.

A second tester found that maps and sets do regard other elements: they merge two keys that are written alike, as when a skipped field tells them apart. The excerpt now compares the keys that it keeps with those that it
leaves out, and the state is read whole if one is in both. The test is `a_checker_refuses_two_keys_that_are_written_alike`.

That tester also found that the fix stopped a hot room of 4 MB. Only messages shared a check. So at 200 joins, timers or answers a second the room fell behind for good. And after a panic each message of its group ran again
with a check of its own, while a larger group queued. Now, once a check takes 0.2 ms, turns of any sort are booked unchecked, and one check ends the visit (`actor/shared_check.rs`). After a panic the state is rebuilt and then checked.
If a shared check fails, the visit is taken back, as a real-time actor's is, and its inputs come again. For a while each group then has its own check, and one that fails is halved until the faulty turn is alone. On that node this
goes on for letters and results, which may come again at any time. The tests are the stories `timers_and_answers_share_a_dear_check` and `a_panic_costs_the_messages_before_it_no_dear_check_each`, and
`a_turn_that_spoils_a_shared_check_is_the_only_one_to_fail`. The tester's room took some 35 ms for a check on a machine that was busier than for the table above.

**What is left.** An actor whose replay differs after a crash waits for an operator, since its true state exists nowhere. Putting the setting back and resuming it gives that state.

**The mutants** about replay, exports and snapshots were run again, 18 of them, and one survived: `no-first-stop-for-exports`. The source in its story is alone in its build, so it has saved the actor after each
turn ever since [that fix](a-lone-build-left-actors-waiting.md), and exported nothing. The story is now also told with a second old node. The simulator keeps that actor's checks as quick as its turns.

**The shared check caused three bugs,** which a third tester found on real nodes. Each has its own entry: [a lost state](a-new-life-lost-its-state.md), [a check that blamed nobody](a-shared-check-blamed-nobody.md)
and [a room that stayed slow](a-room-stayed-careful.md). Some 79,000 messages with panics, unsaveable turns, drains and kills showed nothing else.

**Two tests that it had narrowed** are back in other forms. `three_aborts_that_are_nobodys_have_a_replayed_kind_saved_after_each_turn` makes a replayed kind wary, and
`a_replayed_actor_that_cannot_be_saved_holds_up_no_drain_and_is_still_named` drains one.
