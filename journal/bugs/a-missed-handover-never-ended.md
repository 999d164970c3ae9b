# A missed handover never ended

**Found by** the tester of a connection's life, a model; resumes-9.

**How it showed.** A game was suspended while a drain began and was cancelled. Afterwards it dialled for ever, and a failover took 45 s.

**The cause.** Its pass had run out. Nothing cleared that, or the request to hand over.

**The fix.** The token follows a pass that was refused. A handover is given up once its door speaks a minute after it last asked.

**The tests** are the last two cases of `renewing.script`.

**The cost.** A client whose token is too old, and whose good pass meets a node that can't take it, waits for the next request.
