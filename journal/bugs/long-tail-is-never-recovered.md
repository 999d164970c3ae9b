# A recovery never ended if one actor's turns took over 10 s to log

**How it showed.** A hot room played on through an outage of the store, and its node died. Its shard never came back, and status said
"problems none". In 90 s, targets gave the shard up six times.

**The cause.** All of an actor's entries since the last checkpoint are one payload, which the target logs only once it has all of it. The
coordinator had nothing to send meanwhile, so after 10 s the target renounced for its silence, and the next one did the same.

**The fix.** The time in which the target's own write is under way, and its log commits, doesn't count as the source's silence. That holds
for every move. A recovery that opens no shard for ten seconds is now a problem in status, with the last target that gave up and its reason.

**The test.** The story `a_recovery_ends_though_one_actors_turns_take_long_to_log`. The mutant is `bug-own-write-is-silence`.

**What it costs.** A target whose source has really gone silent finishes its write before the ten seconds begin. A dead source is still
noticed at once.

**Second reading.** Read only, and nothing was found.
