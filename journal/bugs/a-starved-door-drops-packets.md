# A starved node drops the packets of a moving door

**This is open. Found by** a tester, a model, who ran all the listed cases; a rest of known-18.

**How it shows.** The nodes get 0.4% of a core during a drain. Five seconds after they have their time back, 265 of 1,200 plain clients still wait, and some for over 125 s. No connection breaks.
With 2% of a core, as in known-18's own case, the longest wait is 0.6 s.

**The likely cause,** from counters only. The source's tap overflows, and dropped 31,117 packets. The clients' TCP has measured round trips of 20 to 60 s by then, and repeats a lost packet only after up to 120 s.
It also shows without timestamps, so it isn't the refusal of late packets that was mended.

**No fix was tried.** A longer queue would only move the limit, and a node can't shorten a client's timer. There is no test in the project.
