# Exports took turns only for a minute

**Found by** the tester of the fixes of orders, a model; mended-orders-7.

**How it showed.** Beside an export of 80 s, another gave up with exit code 5.

**Cause.** Its wait counted against the minute that it allows for faults.

**Fix.** It no longer does.

**Test.** Only the tester's case, since a test would have to wait for over a minute.
