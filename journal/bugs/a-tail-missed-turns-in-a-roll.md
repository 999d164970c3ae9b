# `decant actor tail` missed turns in a roll, and didn't say so

**Found by** the tester of plain use, a model; field-4.

**How it showed.** With a look every 2 s, some 500 of 6,200 turns were never shown, while `skipped` was 0 and `missing` empty.

**The cause.** A node that leaves takes its recorded turns along, and a new one records none until it is asked.

**The fix.** The cursor has a hash of the members. If those have changed and the actor has moved since, `missing` says so.

**What is left.** Those turns are still not shown. For that, the watch and its turns would have to travel in each move.
A node that has left can't be asked, and to hold its exit for a debugging command would break a drain's deadline. `known_issue_a_tail_has_the_turns_of_a_node_that_has_just_joined` shows the other half.

**The tests.** `turns_may_be_missing_if_the_actor_has_moved_while_the_members_changed`, and the tester's `tail_roll`.
