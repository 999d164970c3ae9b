# A listing that failed passed for an empty one

**Found by** the tester of what lies outside Decant, a model; outside-1.

**How it showed.** In a folder `stat` failed, or a bucket answered 200 with an error in its body. Old disks then went unnoticed, and 100 actors went back by three turns.
A salvage said that nothing was left of actors that the store had whole.

**The cause.** The library's walk drops each entry whose `stat` fails. Its parser takes any XML for a page, and never reads `IsTruncated`.

**The fix.** `objects/src/listing/` walks a folder by its names, and lists a file whose size is unknown with 0. A folder that can't be read fails the listing.
A bucket's page must be a `ListBucketResult`, and have a token if it says that it is truncated. One that lacks `IsTruncated` and a token counts as the last.

A size of 0 misleads nobody: a blanking needs the listed length to be the one read, and a backup's check calls the object missing or of the wrong size.
The report proposed a second look before `--start-empty`. A listing that succeeds is now whole, so none was added.

**The tests.** `an_answer_that_is_no_whole_listing_is_an_error` and `a_file_that_cannot_be_looked_at_is_listed_beside_the_others`.

**What is left.** A store whose listings lag behind its writes can still hide its newest checkpoints from the check for old disks.

**What it costs.** Each page is parsed twice.
