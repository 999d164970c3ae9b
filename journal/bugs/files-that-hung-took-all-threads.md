# Files that hung took the whole store from every node

**Found by** the tester of the core, a model; core-5.

**How it showed.** Opening 50 of a folder's files hung. After 35 s each node had 530 threads, and sleepers with sound objects didn't wake.

**The cause.** A request was given up after 3 s, but its thread stayed. Each try took another, until the pool of 512 was used up.

**The fix** (`objects/src/hangs.rs`). While an opening hangs, the next comes only when four times as long has passed, or when one ends. So a file takes six threads in its first hour. The pool may have 4,096.

**What was turned down.** No further try at all would be simpler. But an opening may never end though the operator has replaced the file.

**The tests.** `a_file_that_hangs_for_an_hour_takes_few_threads_and_holds_up_no_other`, and its neighbour.

**What is left.** Some 700 files that hang for an hour at one node still use the pool up.

**What it costs.** If a file is replaced while its opening goes on hanging, its actors wait up to three times as long again as they have.

**Later.** All repeats together may now take 512 threads, so it takes some 3,600 files, however long they hang. While those are taken, a file is tried again only when an opening of it ends.
No bound can cover any number: nothing tells a sound file from one that hangs but an opening, and that can't be taken back. See `thousands_of_files_that_hang_for_an_hour_leave_threads_for_the_others` and `known_issue_any_number_of_files_may_hang`.
