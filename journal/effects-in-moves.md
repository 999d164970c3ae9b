# Effects that are under way in a move

**Problem.** A new owner started every unfinished effect of its actors at once, though the old owner's try was still running. In 50 drains,
129 of 1,135 effects ran twice. That keeps the promise, since an effect runs at least once and has a key. But it asks every service that a game
calls to be idempotent on each day of patching, and not only after a crash. A move that was called off, and a fence that was lifted, repeated them too.

**Options.** Only the last was built.

- *Hold the fence until the shard has no running effect.* A shard has hundreds of actors, so that moment may never come.
- *Start no new effects during the copy, and fence when the old ones have ended.* Turns go on, but a player who waits for a new effect waits for
  the slowest old one of the whole shard.
- *Let the effect finish where it is.* Its result was already posted to whoever owns the actor. So the target only has to know that it should wait.

**What we do.** The fence names the effects that are running, and those whose results are in a mailbox. The target puts off its own start of
those for 5 s, and drops it when the result comes. A further move passes on the time that is left, so no number of moves starves an effect. The drained node
isn't safe until its effects have ended, their 5 s are over, or its deadline is near. Nothing is logged, so a crash falls back on running the effect again.

**Cost.** An effect whose node dies just after a move, or that was between two tries, is up to 5 s later than before. A drain can take 5 s longer.
No player is paused.

**A second cause.** A visit listed its unfinished effects before it ran its mail. So an effect whose result had travelled with the shard was started
again by the very visit that finished it. Such a start is now dropped.

**What we missed.** A result could reach the source just after the shard had gone, and was dropped like any stray mail. That had been harmless while the target always
started the effect again. The audit found it as an effect of 100 ms that ran twice, 5 s apart. Mail that nobody would resend now follows the newer route.
