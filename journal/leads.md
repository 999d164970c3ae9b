# Leads that nobody has traced

Testers, all models, saw or read each of these at 32def5af or 04618f2a. None has been repeated with a control, so none is among the known issues. Each may be a documented limit, or a tester's own rig.

**Seen.**

- With 30 unread answers of 3.6 MB on a node, its drain took 11 to 23 s, and its actors stood still for most of that.
- One run with large views on overloaded cores had 34 false calls of `on_away`.
- When three of five nodes came back after a stop, some actors waited.
- A backup failed beside a dead node and a second fault.
- The last drain under a cut between two nodes was refused for lack of room.
- A restarted node wasn't active after 40 s, while etcd's answers took 880 ms.
- A large step by `set-clock` gives the calls that are under way a 504.
- A room where 12,000 players who had gone had each left a timer took 78% of a core for a tick of 16 ms.
- At 6% loss and 300 ms of delay, drains raised false absences: 29 in 310 s, against 4 in 180 s without.
- With a fifth of all packets lost, 2 of 16 clients that read nothing were reset though their machines lived.
- A move seems to begin a silent machine's 90 s anew. Some such sockets were still there after 190 s.
- While two zones had lost each other, an effect's result once took 8.2 s after a drain, and a message 6.8 s on a starved machine.
- After `Close` and an exit at once, 4 of 348 Mono programs hung.

**Only read.**

- A log prefers a quick replica to one in another zone, so it may have two in one zone for a while.
- An offer that was stuck on a cut link, and arrives after a later one that took a detour, makes its target forget that it has renounced the later. A source that has missed that and lacks etcd would stay fenced.
- The C# handshake drops what comes right behind the response's head. No door sends anything so early.
- A deletion that expires during its last call leaves that call running.
- A recovery that folds a log waits 10 s or more for each unreadable object.
- A node that started without the store keeps an old note of the store's mark, and is in doubt if etcd goes out before the store is back.

**Traced since, and no bug.** A stop of all nodes doesn't end while one node lacks the store or etcd. The [runbook](../docs/runbook/drains.md#patching-and-scaling) says to keep both up until all have exited.
In four runs with four nodes, the stop waited for all 30 s of the fault, and ended within 2 s of its end. All exited with 0, and nothing was lost with empty disks.
Status names the fault at that node, but the others' advice to add a node misleads.
