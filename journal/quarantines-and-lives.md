# A quarantine names the life that hung

**The problem.** A deletion whose `on_delete` hung went ahead, and its command then lifted the quarantine. But the quarantine's own write could land after that. The next actor at the address was then
deleted with no `on_delete`. Two runs of the case `a-hung-deletion-leaves-its-quarantine` left 0 and 4 of 30 quarantines.

**The choice.** No order of writes is needed if the late one is harmless. So a quarantine carries the actor's `Life`, and stops nothing in another life.
Once a second each node removes the records of its own actors whose lives have ended, with a write that expects that very record.
It waits until the end is committed, and counts as a lift. Both keep a removed record from coming back, which the directory's repeated writes rely on.

**Which life.** A job that hangs is given up, and its actor goes back to its image. A life that began within that job is drawn anew when its turns run again, so a quarantine that named it would
never hold, and the job would hang for ever. The quarantine therefore names the life with which the job began. A visit in which that life ends runs no further turn, so the next life begins in a visit of its own.

The host can't supply the life, since a sleeper is restored only inside its visit. The worker is told, and the watchdog reads it with the call.

**What still goes by the address.** Effects outlive their actors. Aborts are counted by address, to close a kind. A job that began without a living actor has no life to name, and neither have older records.
If one of those is merged with a named one, the result goes by the address too. A reset still lifts them, so `StillInQuarantine`, which we had meant to delete, stays for them.

**The cost.** A quarantine now also ends when its actor ends itself. A player who uses that gains no more than by making another actor, and bars count both.
