# Settings and keys as they are typed

A tester, a model, tried the mistakes that users of other systems report. Each was taken for something else without a word.

**Texts.** `zone = "eu-1a "` was a zone of its own, so two replicas shared a real one. `~` and `${STATE_DIRECTORY}` in `data_dir` became folders of those names. A rule for each key would miss the next key, so one pass
checks every text of the file before it is read. It refuses, and doesn't trim or expand: a node that has run with a folder named `~` would otherwise start on an empty one.
A hook's words, a subject's prefix and a claim's value are exempt. Zones that differ in case stay different, since `decant nodes` shows that.

**Numbers.** `log_limit_bytes = 0`, for "no limit", ran no turn. Each number for which 0 has no use now refuses it, and the two sizes that people give in megabytes have a floor.

**Revocations** were guarded only in memory, so a restart with an emptied `revoked.keys` trusted the key again. A node now keeps a copy on its disk, and starts with both lists. The running node's rules then apply unchanged.
Refusing to start was the other choice, but it turns a slip into an outage. The directory would also cover a node with a new disk. It wasn't taken, because it needs a rule for which node's file wins while the files differ.

**`token.key`** was read as one sort of key, chosen by what it contained. A public key below a secret so dropped the secret, and closed its players' connections. One scanner now reads all sorts in any order.

**Figures.** `decant top` showed 445% of a core for an actor whose process used 72%. The clock was right: placement adds a guess of 100 µs for each turn, and operators saw that sum. They now see what was measured.
Placement still has the guess, which is far too high for an actor with many cheap turns. Backups and drains counted tombstones as actors, and no longer do.
