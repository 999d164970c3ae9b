# Elements that merged still hung a turn if a field was renamed

**How it showed.** A tester of [the earlier fixes](merged-twins-were-compared-each-with-each.md) sent 8,000 elements that merge into a set. If the same release renamed one of their fields, or retired an `owner` whose
`id` is named like their own, the turn passed 5 s and its handler was quarantined. Nothing was lost.

**The cause** had two parts. Elements that merge were proposed as pairs by the sum of their scalars under their innermost names. A rename takes one from that sum, and a retired namesake adds one, so each was compared with each.
And the budget for such comparisons grew by 256 for each byte of the value, which allowed many times the length of a turn.

**The fix.** An old element now looks for its partner among the new ones that have its rarest value, with or without its place, and what is retired is left out of that (`pair_by_rarest`). That needs no value to be as frequent as it was.
So a large set may have its id renamed and gain a field with the same numbers, which was a known issue.

For every other shape the work is bounded. A message's check has a budget that stops growing with its size, and then fails with "changes too much to be checked". A misfit now also pays for the clues that were
sought within it. A release that loses a part of every element is refused after one pass, by the name of that part. The check isn't repeated with trials unless one was wanted.

**The tests** are `thousands_of_elements_may_merge_as_a_field_is_renamed`, `thousands_of_elements_may_merge_as_they_lose_a_namesake_of_a_field_that_stays` and
`elements_that_nothing_tells_apart_are_refused_after_a_bounded_search` in `crates/schema/tests/retired.rs`.

**What it costs.** Twenty shapes were timed in a release build, on a machine with three times as many running threads as cores. At 100 KB the tester's two took under 0.1 s of a core, and a refusal for the budget at most 1.5 s.
At 3 to 4 MB most took 1 to 3 s, and the slowest 4 s. A letter of megabytes now gets fewer trials, so it may be parked where it ran or hung before. No format changed.

**What a tester of the fix found.** At first every misfit cost more, and every budget was smaller. But small sets within each other are compared each with each at every level, which is no search. So a build parked its own
letter of 210 KB, and a release that only added a field halted actors of 420 KB. Misfits now cost what they did, and a state has the budget that it had. Only searches among over 16 members have a dearer one of their own, in a turn.
The test is `small_sets_that_are_written_as_lists_may_be_nested_in_a_letter_and_beside_a_new_field`.

The search by the rarest value wasn't paid for either, and 400,000 twins under a rename took 4.5 s where they had taken 1.8. It is paid for now, and in a large collection twins are again set aside if they are all that has merged.

**What is left.** Small hashed sets that are written as lists, three deep, take about 3 s for each megabyte on a busy machine, as they did before. A budget that stopped those in time also parked letters that run.
