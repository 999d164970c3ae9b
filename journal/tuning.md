# One table of tuning

## The problem

A review counted the numeric constants of `crates/core` and `crates/node`: they had grown from 206 to 348, at the top of well over a
hundred files. Nine were called `PATIENCE`, and meant anything from 200 ms to 60 s. `SILENCE` and `SIGN_OF_LIFE` existed twice each,
and each had to fit the other file's. Hardly any such relation was asserted, and the simulator could change none of the constants.

## What we chose

The protocol's numbers are in `crates/core/src/api/tuning`, one short file for each area, and the driver's in
`crates/node/src/tuning.rs`. Each appears once, with its reason. The compiler checks their relations, and
`crates/core/tests/tuning.rs` fails on a numeric constant anywhere else, but for a list of those that are no choice.

| | core before | core after | node before | node after |
| --- | --- | --- | --- | --- |
| numbers in a table | 22 | 268 | 0 | 100 |
| numeric constants elsewhere | 258, in 102 files | 9, in 9 files | 109, in 45 files | 7, in 3 files |
| asserted relations | 13 | 64 | 0 | 15 |
| numbers that the simulator draws from a range | 0 | 64 | | |

This gathered the numbers and hardly made them fewer: four twins were merged, and two of the driver's now name the protocol's. No value
changed: 200 seeds gave the same totals, to the step, before and after.

Since then five more twins are gone, and six numbers are derived from those that they were only asserted to fit.

A variable number is a field of `Tuning`, declared with its default and its range in one line, as FoundationDB's knobs are. A third of the
seeds draw them: each keeps its default, takes an end of its range, or takes any value. Stories draw none.

A fixed number is a plain `const` in the same file. We considered making every number a field, and reading the fixed ones from
`Tuning::DEFAULT`. But a test could then set a field that nothing reads, and pass for the wrong reason. Passing the configuration to
every function would have changed many signatures. `Tuning` is not `Copy`, so no hot path copies it by accident.

## What the draws found

No broken promise, in 6,000 seeds. The one seed that failed did so without its draws too. Its plan gave actors a mailbox of 200 bytes,
and a full mailbox passes only its size in a commit and two round trips. With no fault at all, 387 of 400 runs of that plan waited over
3 s. Plans whose waits are bounded now have a mailbox of 2 KB at least.

That plan, with six busy players and 4 ms links, still has a wait of over 3 s in 1 to 3 of 1,200 runs, with the default numbers too. In
the one that we read, the actor was on a draining node whose moves waited for a failing directory, and each of its visits took 100 ms.
This is not mended.
