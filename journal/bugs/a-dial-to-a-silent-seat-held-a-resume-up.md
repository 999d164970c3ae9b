# A dial to a silent seat held a resume up

**Found by** a tester, a model; suspects-4.

**How it showed.** A player couldn't reach her seat's node, and played on where she was. When her own node crashed 21 s later, her next answer took 20 s.

**Cause.** There is one dial at a time, and that of the handover had doubled its time with each try.

**Fix.** When the old connection breaks, the libraries drop a handover's dial that hasn't opened in 1 s, or that follows one which ran out of time. They then begin as any resume does. When it only falls silent, the dial has 3 s, since a slow line can cause both.

**Not chosen.** Dropping every dial without a `welcome` would waste the handover of each client whose draining node closes first.

**Tests.** The last two cases of `handovers.script`, which all libraries play.

**Cost.** A client whose dials take over a second may dial once more if its connection breaks in a handover.
