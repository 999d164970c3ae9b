# One bad file stopped every actor after a loss of power

**Found by** the tester of the core, a model; core-4.

**How it showed.** The store was a folder with one link that led to itself. After a restart of all machines no recovery ended.

**The cause.** Each recovery lists its writer's objects. The library listed the whole folder whatever the prefix, and failed at that link.

**The fix** is that of [its opposite](a-failed-listing-passed-for-an-empty-one.md). Only names under the prefix are looked at, and a bad one is listed without its size.

**The test.** `a_file_that_cannot_be_looked_at_is_listed_beside_the_others`. It costs nothing.
