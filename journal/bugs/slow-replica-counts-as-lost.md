# A slow replica counted as unreadable, and a salvage then discarded a sound log

**How it showed.** A quiet node died after an outage of the store. Status said "no replica can read batch N of its log", though two replicas
were whole, and the salvage that it advised dropped 12,000 acknowledged turns.

**The causes.** A page was limited by its payload, so one of a quiet log took reading hundreds of MB of its neighbours' batches. The reader
repeated its request twice a second, and the replica queued each repeat. After 3 s the replica counted as lacking the batch, as did one
whose disk answered with an error. A salvage took that for the end of the log.

**The fix.**
- A page also ends after 8 MiB of the disk, and a replica drops the repeat of a read that is under way.
- The store tells an error (`ReadFailed`) from a wrong checksum, and a replica sends no page for an error.
- The reader gives up only when every replica has said that it lacks the batch, or has died. It takes a late page from any of them, and
  stays with the one that gave the last. After 10 s without a page status names the nodes, and a backup fails.
- No salvage is advised or begun while a replica runs that hasn't answered the seal. One whose replica dies under it begins again, and needs
  the order again. To get past a disk that hangs for good, the operator stops its node.

**The tests.** The stories in `scenes/replicas.rs`, and two tests of the store: `a_read_that_the_disk_refuses_is_no_empty_page` and
`a_page_of_a_quiet_log_takes_little_reading_among_a_busy_one`. The seeds draw `SlowReads` and `FailReads`, and the judge fails a run whose
status speaks of lost batches or replicas though no disk lost anything. The mutant is `bug-silence-is-a-lost-batch`.

**What it costs.** A quiet log is read in more pages, each a round trip. A salvage waits for as long as a failing disk's node runs.

**Second reading.** The reader and the salvage's consent were read, and nothing was found. 300 dense storms with slow reads broke no promise.
