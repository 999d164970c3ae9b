# The fixes since 1c7ef61c: what was checked, and what they cost

Each bug has its file in [bugs](bugs/README.md). This entry has what concerns them all. All testers and second readers were models.

## What the fixes cost

`drain-one --snapshots folder`, on 32 cores of AMD EPYC that ran nothing else, with the two commits in turn. Every run passed.

| | 1c7ef61c | 1a688fd6 |
| --- | --- | --- |
| main number, ms | 29.3, 28.4, 22.2 | 23.4, 21.1, 21.0 |
| drain, s | 3.74, 3.74, 3.81 | 3.72, 3.70, 3.72 |
| CPU time for a message, µs | 175, 170, 170 | 175, 174, 176 |
| quiet median, ms | 5.5, 5.3, 5.3 | 5.7, 5.5, 5.6 |

So a message costs about 3% more, and the main number is no worse. No other workload was timed. Each checkpoint makes a fourth upload, each round of a query waits for a commit, and
queries are incomplete while nodes of 1c7ef61c run beside newer ones.

## Testers

Three tested 1c7ef61c. One checked a record of 580,000 turns against the promises, and found no loss or wrong answer, but one hang. It didn't check B9 to B14, G9 or G17 to G19.
The others found two small wrong answers, and six bugs of the operator's tools, three of them losses. One of those six concerned only version 19, which this build no longer joins.

Six more read the fixes and tried to break them. They made some twenty finds, and over half came from the fixes themselves. Most are mended, and the README names the rest.
The scripts of 14 mended finds hold on the last code. A fifteenth looks for a word that the import's message no longer has; that message names the lost lines.
**No tester has read those second fixes,** nor the withdrawn verdict, the bar's wait, the doors' plan or the chart's pools.

## The cases of the known bugs

Of 61 cases, 60 held at 5f6683d8, and the other has been mended since. Nineteen, most of them losses and wrong answers, hold on the last code. Those of memory and back-pressure held once each, at earlier commits.
None was played three times in a row, nor at ten times its data.

## Checks that are looser than they were

- `a_player_whose_leaves_hang…` now has eight cores, under which two waves of hung turns would fit its bound of 32. A unit test covers the second wave.
- `check/budget.rs` doesn't bound the fetches of deletions and of compaction.
- The simulator's balancer turns to running machines after any four dials in vain, and not only after those to dead ones.
- `salvage_beside_a_lost_pack` excuses any halted actor, and a checkpoint's mark satisfies its guard.
- `check_the_index` skips migrated rooms at version 20.
- The tests of crashing views demand a culprit only after three crashes.

## Not done

- Only the three mutants of each CI run, and some that were rewritten, were played. All patches apply.
- No sweep had over a few hundred seeds, and the audit didn't run.
- K10, K13 to K15, K17, K18, K22 and K23 had no attempt at a fix; a tester repeated K10, K22 and K23 on real processes. K19's two plans showed nothing in 30 seeds each.
- K52 to K55, K58 and K59 had no new attempt either.
- Several open bugs have no test that is expected to fail, among them the rest of K2 and K6, the drained node that stops last, uneven shares with removed doors, the bucket without versions, and calls beside many tombstones.
- No stored example of version 20 is among the old data. The roll from the real programs of 1c7ef61c and back is a test.
