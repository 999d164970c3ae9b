# A deleted player stays deleted

**Problem.** Any message created its actor. In a trial, a player was banned and deleted as the runbook said. Her last match then ended, its reward created
her again, and her id was back on the leaderboard. A payment to a mistyped id succeeded for the same reason.

**What we do.** These are two rules, since a kind can't know which of its actors were deleted, and an operator can't know which ids are mistyped.

- A kind names the messages that may create it. The protocol asks before each turn of an actor that has no state, so a refused message stores nothing.
- A deletion for good sets a mark in the tombstone, which then sleeps in the object store instead of being forgotten. So the mark moves, recovers and is
  backed up by the code that does this for actors. A list in the directory would have grown every node's view with each deleted player.

**Joins.** A client must have a session to send its registration. Refusing joins would have left registration to backends alone, and letting a join create the
actor would have let a look at an unknown player create one. So a join is only admitted, and `on_join` runs for the waiting clients in the turn that creates the actor.

**The failure's code.** It is `unknown`, which clients know already. Letters with that code are usually parked for a later build, so this one failure is told apart by its words.

**The last turn** is best effort. If a panic or a halt could stop a deletion, a bug in the game could keep data that must be erased.
