# Four gaps in the fixes of liveness, sickness and uploads

**Found by** a tester of those fixes, a model, on real processes. **All four are open.** No fix was tried, and none has a test here. The causes were only read.

- **tried-fronts-4, lost data.** A bucket that is swapped under a node still gets the only copy of turns, if reads take 600 ms or if a neighbour's is swapped too. After a restart, 19 to 35 of 100 actors stopped.
  An upload waits only half a second for a neighbour's look, one neighbour's word is enough, and nothing is uploaded again after a late denial.
- **tried-fronts-3.** While two zones have lost only each other, a draining node is declared dead, and its next runs can be too, every 6 s. A node without a log answers no `Inquiry`.
- **tried-fronts-5.** With five nodes in three zones that are 30 ms apart, the only node of a zone is called sick, and empties itself. It has no node of its own zone to compare with.
- **tried-fronts-6.** Two stranded nodes both restart, though one keeps the other's log. Status then offers a needless salvage. All actors came back after the cut. It has been [mended](two-stranded-nodes-restarted-together.md) since.
