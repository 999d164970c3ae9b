# A job's first run lost its offset, and an import took 13 for a year

**Found by** the tester of the operator's tools, a model; keeper-5 and a lead.

**How it showed.** `decant job start --from 2027-01-10T04:03:24.450088+09:00`, as Python, Java and C# print a time, scheduled the job nine hours late. An import took the date `13-12-11` for the year 13.

**The cause.** `--from` was a `humantime::Timestamp`, whose weak parser knows only UTC, and ignores what follows a `+` in a fraction. It is the only time that the command line takes.
The guess that the import had the same cause was wrong. There the game's own type reads the text, and chrono takes a year of any length.

**The fix.** Chrono's parser of RFC 3339 reads `--from`. A time without a zone is refused, since UTC was a guess too. In what an operator has written, which is an import or a job's body, chrono's dates need a year of four digits.
Every export has that. The crate `time` demands it by itself. A client's body is read as before, so that no client breaks.

**The tests.** `a_first_run_is_due_in_the_zone_that_is_given`, `a_first_run_that_would_be_a_guess_is_refused` and `an_operators_date_must_begin_with_its_whole_year`.

**The cost.** A script that gives `--from` no zone exits with 2 until it adds a `Z`.
