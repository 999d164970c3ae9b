# The last checks of the fixes since 9b4b1d2f

All ran on one machine of 32 cores, which other checks kept full. "The last code" has the last change to the product, which raised the peer protocol to 17.

## On the last code

**A record of clients' requests,** with a checker that a tester, a model, had extended: 16 runs, 560,039 turns and 14 million checks. No acknowledged message or letter was lost, repeated or reordered.
Of the frozen promises it checks 71 rows, and 95 in part. It leaves out 44, among them the large fleets, sick nodes and the loss of unsynced writes. Three runs had one complaint each:

- An absence was reported after 5.8 s, on a line with a long delay. It may be [the known lateness](bugs/a-move-puts-off-a-busy-clients-absence.md), and wasn't traced.
- An effect's result took 8.2 s, just after a drain, while two zones had lost each other. An earlier run had a wait of 6.8 s there. That wasn't traced.
- A plain client's unacknowledged message had no turn, though the next one had. Its channel was closed for a rewind before any answer. That run made such messages fail for a backlog at that very receiver,
  so the failure was probably lost with the channel, as is allowed. The record can't prove that.

**The audit** played the 116 episodes of a standard run at its full load, in parts side by side. The six parts that were judged had 6.7 million acknowledged messages, and lost, repeated and reordered none. Four passed. The others:

- A starved node wasn't named within 10 s, in `starved:drain`. That is a known issue. It also showed in `starved:busy`, in a part whose records we deleted by mistake before they were judged. Its episodes were played again.
- Six connections broke in `death_after_uncordon`. The killed node was just then taking their door from another. By the logs they had probably reached it, and so may end with it, but the audit counted them at their old node.

**The simulator** passed 21,500 fresh seeds, from 950000000 on. The machine had no time for 100,000. `make demo` passed in a fresh clone.

## At 04618f2a

**`make audit`** ended at its 97th episode, which took a build's rightful refusal for a crash. That episode now demands the refusal, and a second reader, a model, found it as strict. It passed, with the 19 after it.
Two waits were too long, of 3.8 and 14 s, both while a run of 200 nodes starved the machine.

**The 200 cases of the listed bugs.** 193 held. One is the known issue of disks that go back together, and one had a client that can't read fragments; its adapted copy holds. Four failed on the starved machine, and held when played again.
One showed [a bug that was still there](bugs/a-silent-name-server-took-the-store.md). The two cases that need Kubernetes weren't played.

**The mutants.** 245 of 254 were caught. One of the others was given up after some thousand seeds. Most had survived since later fixes had blunted their stories. Each now has a story that catches it, as a run of those nine on the last code showed.
`rollback-for-good` had to break two paths for that, so no mutant checks `can_run` in `placement/waiting.rs` alone.
