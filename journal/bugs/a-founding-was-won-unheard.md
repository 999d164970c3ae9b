# No actor ran if a cluster's founder lost the directory as it founded

**How it showed.** A sweep of fresh seeds found it, in seed 12088117. The founder's write won, and its lasting cut from the directory began before the answer came. The directory named it as the owner of all actors, and it ran none.

**The cause.** As for [a recovery's claim](a-recovered-shard-was-claimed-unheard.md): only the directory's answer opens the shard.

**The fix.** A founder without the directory has other nodes repeat its write.

**The test.** `the_first_shard_opens_though_its_founder_alone_has_lost_the_directory`, which failed before.

**What is left.** That node takes no clients until it has the directory again, since its view lacks the key of the addresses.
