# A backup in an outage of the store never ended, and blocked drains

**How it showed.** A scheduler's backup began while the object store was down. A drain then passed its deadline, and blamed the links of other nodes.
Without the backup it took 1.5 s.

**The cause.** Each node waited for its checkpoint's index without a limit. Meanwhile it kept its log as it was at the cut, so it neither trimmed it nor
copied it to a new replica.

**The fix.** A node fails its part of a backup if it needs the store while requests fail and none has been answered for 5 s. In an outage that has
lasted, each further attempt fails at its first tick, so drains go on between them, and the command ends with its attempts. A part also fails if it has
waited 10 s for an index, and both copies have failed, while the store works otherwise. At first that time counted only from the second failure. A store
may take 6 s over each, so the log could be kept for 22 s, and the story passed by the luck of its draws. Now the time counts from the first request,
and the other copy is also asked for once the first is 5 s overdue. The story then passed with 100 seeds.

**What was dropped.** Failing whenever the store is in trouble is simpler. But that is also true of one slow read, or of one object that can't be
deleted, and no backup would succeed for as long as those last.

**Tests.** The stories `backups_in_an_outage_of_the_store_fail_and_hold_up_no_drain` and `a_backup_fails_if_only_its_indexes_cannot_be_read`.

**What it costs.** A backup no longer outlasts an outage of more than its attempts take, which is about half a minute by default. It must be run again.

**Second reading.** The story of unreadable indexes failed once other changes had shifted its draws. I traced that to the slow failures that are described above, and the story passes with their fix. The rest I only read.
