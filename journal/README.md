# The journal

Why Decant is as it is: each problem, the options with their numbers, and what failed. The figures are those of their day;
[benchmarks](../docs/benchmarks.md) has the latest. Read the [architecture](../ARCHITECTURE.md) first, and then these, in this order.
Where a later decision has replaced an earlier one, a note in italics says so, at the top of the entry or after the passage.

**The protocol**

- [Delivery](delivery.md): exactly once and in order, with nothing left on a drained node. *Partly superseded.*
- [Back-pressure](back-pressure.md): calling back whoever is turned away, a window for detours, and what is still to build.
- [The fixes since 1c7ef61c](fixes-since-1c7ef61c.md): what they cost, what testers found, and what was not checked.
- [Parked inputs](parked.md): what becomes of an input whose turn can't run, and a sleeper's timers.
- [Deletion](deletion.md): which messages create an actor, and a mark that keeps one deleted.
- [Calls, jobs and exports](calls-jobs-exports.md): building them from ordinary actors, remedies and a backup's cut.
- [What every game writes](what-every-game-writes.md): listing sessions, asking several actors, and signing with a private key.
- [Settling orders](settling-orders.md): why an order's actor decides its outcome, and no wait does.
- [A second look at the loss fixes](testing-the-loss-fixes.md): what a tester tried, and the three faults that it found.
- [Quarantines and lives](quarantines-and-lives.md): why a quarantine names the life that hung.
- [Final failures](final-failures.md): why a call's failure is kept under its key.
- [The handoff](handoff.md): what lies inside the pause, and stop-and-copy against copying ahead. *Partly superseded.*
- [Two stops](two-stops.md): keeping a slow actor from holding up its shard, and sending states in place of replays. *Partly superseded.*
- [One remedy for slow actors](slow-actors.md): five were switched off in turn, and three were deleted.
- [The host](host.md): one state for an actor, three owners, and no circle of imports.
- [Saved or replayed](saved-or-replayed.md): why a state is saved after each turn by default, and what that costs. *Superseded.*
- [Patches in place of replay](patches.md): a turn costs what it changed, and a clone gives undo, snapshots and warm moves.
- [What a turn costs beside its handler](turn-costs.md): forms in patches, rotating shadows, prefetching a visit, and the idle time of a busy actor.
- [A busy actor's long visits](interims.md): logging and answering turns while their visit goes on.
- [Wide turns](wide-turns.md): why a backlog lowered an actor's top rate, and how its entries reach the log now.
- [A move that sends no history](summaries.md): rounds and summaries for an actor that outruns its move, and what `busy-rooms` still waits for.
- [The worst waits beside large and busy states](large-states.md): what `heavy-state` and `busy-rooms` wait for.
- [One patch for several turns](groups.md): why a stage of 8,000 fell a minute behind, when turns are grouped, and what a visit costs.
- [Views that store nothing](views.md): how clients mirror a state, catch up, and go on through a drain.
- [Finding actors](tags.md): an index beside each catalog against index actors, and why no turn logs its tags.
- [Queries wait their turn](queries-wait-their-turn.md): windows in place of repeats by the clock, and who pays for a query.
- [Where turns run](workers.md): workers, fair shares, and cheap turns on the loop's own thread.
- [Fair overload](fair-overload.md): why some rooms starved, and putting players before background work.
- [Hubs](hubs.md): what grew with the size of a room, a broadcast or a door.
- [Safe defaults](safe-defaults.md): files of credentials as people type them, zones, and drains that last.
- [Settings and keys as they are typed](settings-as-typed.md): one check of all texts, revocations that outlast a restart, and figures that were wrong.
- [Loading every value](loading-every-value.md): why an `Opaque` must write back all that it has read, and `Lenient`.
- [Effects in moves](effects-in-moves.md): letting an effect finish at the node that its actor has left.
- [State at rest](checkpoints.md): checkpoints, sleeping actors and garbage in the object store.
- [One measure of load](pressure.md): one budget for bulk work, in place of four mechanisms. *Partly superseded.*
- [Deadlines](deadlines.md): one pacer that plans back from a drain's end, and the seven mechanisms that it replaced.
- [Real-time play](realtime.md): noticing a silent client, dropping old positions, and answering later.
- [Cold visits](cold-visits.md): sweeps that skip idle actors, small visits that run together, and huge pages once more.
- [Huge pages, kept](huge-pages.md): collapsing the code and the heap from a thread, and why it must be done again and again.
- [What a drain of a full fleet costs](what-a-full-drain-costs.md): batches by the usual hold, a more careful pace that gained nothing, and what every node pays.
- [The frames of a large drain](counting-a-drains-frames.md): what 50 drains send, five cuts that calmed no player, and slices that did harm.
- [Idle players and actors](idle-costs.md): ageing without a visit, digests in place of attaches, and checkpoints of only the new entries.
- [Heartbeats](heartbeats.md): the door speaks first, in place of an idle client's pings.
- [Doubt](doubt.md): why presence has a third state, and how every end of a channel reaches its actor.
- [Real-time kinds](real-time-kinds.md): showing a turn before it is saved, and what a crash may then take back. *Partly superseded.*
- [Shards or actors](shards-or-actors.md): why the directory has a record for each range of ids.
- [Segments](segments.md): a log whose replicas are listed in the directory. *Partly superseded.*
- [Replication](replication.md): why plain quorum appends replaced raft-rs. *Partly superseded.*
- [The envoy](envoy.md): a drain that ends though a writer has lost the directory.
- [Groups of actors](members.md): an address that no earlier build can read, and why one commit holds for a group and not for a shard.
- [Seats](seats.md): clients on their actors' own nodes, and shards that follow doors.
- [Balancing](balancing.md): placing by CPU time, memory and connections, without a rush or a bounce. *Partly superseded.*
- [Pools](pools.md): why each awake group of a pool is a shard of its own, and no id changes.
- [Planning](planning.md): foundings and large drains without a leader, and the elected planner that gained nothing.
- [Sick nodes](sick-nodes.md): naming, sparing and emptying a slow node, and the one placer that it took.
- [Releases](releases.md): who may take whose actors, refusing a rollback, and canaries. *Partly superseded.*
- [Schemas](schemas.md): knowing the shapes of a game without another derive, and refusing a build that would lose a field. *Partly superseded.*
- [Reading format 8](old-formats.md): why each stored value tells its own format.
- [A closed data model](closed-data.md): why a state that could lose a value doesn't compile, and what a release may change.
- [Copy-on-write collections](collections.md): one tree under `Map`, `Set`, `List` and `Blob`, the fold, and what a turn costs.
- [Rolling back a release that added a kind](rolling-back-a-kind.md): why the last new node got all actors, and how a roll learns of a refusal.
- [Changing the list of doors](changing-doors.md): which list counts while the nodes have two.
- [Rolling upgrades of Decant itself](rolling-upgrades.md): one version in the directory, and why gates are in the values.
- [Going back](going-back.md): why one changed kind no longer stops a quarter of all actors.
- [Backups](backups.md): a consistent cut that nobody waits for, and going on when a log is lost.
- [The baseline](baseline.md): the first commit that did the whole job, and its figures.
- [The beat](beat.md): each step from the baseline to an invisible drain, and the wrong guesses. *Partly superseded.*
- [Stalls](stalls.md): the four causes of the rare bad drain. *Partly superseded.*
- [Rolls](rolls.md): why the worst moment of a roll came after its last drain. *Partly superseded.*
- [Overload](overload.md): what a starved cluster does, and what kept it from coming back. *Partly superseded.*
- [One clock for the cluster](cluster-clock.md): why timers no longer guess whether a clock has jumped. *Partly superseded.*
- [The time is chosen once](time-is-chosen-once.md): one write to the directory, in place of each node's guess whether the time may still step.
- [A join bears the cluster's time](joins-bear-the-clusters-time.md): why the libraries no longer count their devices' sleeps.
- [Disks that go back together](old-disks.md): the object store as the witness of a log's last checkpoint.
- [Erasure beside a stopped actor](erasure-beside-stopped-actors.md): blanking an object that can't be deleted.
- [Copies](copies.md): why none can be told from its original, and what is assumed instead.

**Around it**

- [Seeing inside a game](seeing-inside.md): counting turns without a lock, following an actor through moves, and traces that are never stored.
- [Layers](layers.md): how core's modules came to have no cycle, and what the context still holds.
- [The store](store.md): what a sync costs, and how the disk is laid out. *Partly superseded.*
- [The object store](objects.md): one try for each request, and a marker that tells a missing object from a missing store. *Partly superseded.*
- [One store for each cluster](one-store.md): keys that name their cluster, and the proof that nodes see each other's writes.
- [A stale store](stale-store.md): a node uses the store only while it finds its own last index there.
- [Worn storage](worn-storage.md): objects that can't be read, a collector that has stopped, and disks that fill.
- [SlateDB](slatedb.md): why state rests in a thin format of our own.
- [Refusals](refusals.md): times that break a promise, two machines with one name, and "problems none".
- [The directory](directory.md): trusting etcd as little as possible.
- [Relays](relays.md): shared transactions, a tree for the directory's changes, and nothing that asks every member.
- [Doors](doors.md): moving TCP, TLS and WebSocket without dropping a packet. *Partly superseded.*
- [Doors on real networks](doors-on-real-networks.md): handshakes, strangers, path MTUs, and knowing that an address has moved.
- [The Helm chart](helm-chart.md): StatefulSets, rolls in batches, and a test on the real control plane.
- [One public address](fronts.md): doors in a tunnel, forwarders, and an address that moves without a pause.
- [Behind a load balancer](load-balancers.md): handovers through one URL, slow health checks, and the doctor. *Partly superseded.*
- [Why handovers made players wait](handover-waits.md): a drain pinged all its clients at once, and the handshakes were not the cause.
- [The node](node.md): the event loop, the links and the watchdog. *Partly superseded.*
- [Reconnects](client-reconnects.md): how a client notices a dead door, and finds another. *Superseded.*
- [Deaths](deaths.md): watchers across zones, refused dials, the half lease, and who is asked when a shard arrives.
- [Failover](failover.md): what a dead node's clients wait for, the idle ping, and doors that are gone.
- [Stopping all nodes](stopping-all.md): why a log ends with a checkpoint that the directory names.
- [Silence](silence.md): why a client asks the cluster before it leaves a silent node, and what a handover overlaps.
- [Access](access.md): what strangers and subjects may cost, tokens that expire, and OIDC. *Partly superseded.*
- [Grants on the wire](client-grants.md): what the libraries do with windows and credit, a token's place among the messages, and permits by bytes.
- [The tempo, and a node's path](tempo.md): committing by load, TLS records, sharing sockets among threads, and why the loop is the limit.
- [A drain's worst waits](worst-waits.md): why an overloaded drain cut clients off, and what sets the main number of a healthy one.
- [Commits, wake-ups and the bytes between nodes](links.md): what a beat costs, shared syncs, huge pages again, and why the log is not compressed.
- [Large nodes and large rooms](big-nodes.md): placing threads in vain, leaving doors that overloaded one thread, and the price of a send.
- [Fewer bytes between nodes](abbreviations.md): a dictionary of the game's names, which leaks nothing.
- [Logins, and a player's memory](logins.md): what the first thread and the queues took.
- [A node on many cores](cores.md): wings of sockets, prefetching, and a gateway that is lent, in place of a loop for each core. *Partly superseded.*
- [A gateway for each partition](partitions-gateways.md): how news finds its partition, moving sockets between threads, and one line for a shared pool.
- [A host for each partition](partitioned-hosts.md): the shared log and checkpoint, the boundary of a host, its thread, and what that gains.
- [Spreading shards and limits over a node's hosts](spreading-over-hosts.md): shards are cut before they move, and hosts share each limit.
- [Where a message's CPU time goes](message-costs.md): an account by thread and system call, four small gains, and why more threads don't lower the median.
- [Fixed costs and a drain's worst waits](drain-waits.md): why pinning and a shorter commit interval gained nothing, and why data leaves as slowly as clients.
- [Fewer allocations](cheap-messages.md): counting what a message costs, and why io_uring would let a disk stop the loop.
- [Checkpoints in step, and the order of a pass](checkpoints-in-step.md): a second trace of the worst waits, and a dozen changes that gained nothing.
- [The commits that a moved player waits for](commits-in-a-pause.md): four that were needless, a failed try of digests for moved clients, and a guess about quotas of CPU time.
- [Failing closed](failing-closed.md): the token in force, strict reading of saved bytes, and the last small changes to values.
- [Generated clients](generated-clients.md): descriptions in place of generated logic, mirrors that change in place, and a quicker reader.
- [Exact values](exact-values.md): 64-bit ids, NaN and `Some(None)` in each library and in JSON, and C#'s own awaitable.
- [Credit](credit.md): paying for output before it is queued, and where a backlog waits. *Partly superseded.*
- [Flow control](flow-control.md): windows, credit and retention, in place of guessing who is slow.
- [Waiting for late nodes](waiting-for-late-nodes.md): why an actor waits for a slow node and for no slow client, and the burst that followed.
- [Two seeds in which a player never finished](two-stalled-seeds.md): an unlucky balancer in the simulator, and a node without the directory that could not prove its store.
- [Messages in flight](flight.md): why an overloaded cluster stopped answering, and what an owner tells its gateways.
- [Starvation](starvation.md): the costs that don't shrink with a node's CPU time, and what each cut gained.
- [Lateness](lateness.md): the frames and links that a late cluster made, and why a starved node lost its connections.
- [Links that each carry little](cheap-links.md): what their writes carry, what was made cheaper, and why not UDP or a header.
- [A longer beat](long-beats.md): doubling the commit interval while a node waits for a core, and what a pass costs.
- [Any message can go through a third node](detours.md): numbered ways, and deaths while two zones have lost each other.
- [Turns at a gateway's pools](turns-at-the-pools.md): who gets room next, when input or output is short.
- [Credit on links](link-credit.md): how a node bounds the mail that its peers send it, and why flow control got no shorter.
- [A quota for each player](quota.md): why answers make their own asker wait, and pushes close whoever is furthest behind.
- [How access ends](access-ends.md): expired tokens, passes for handovers, and revoked keys.
- [Hung turns](hung-turns.md): how players are kept from using up a node's threads.
- [The typed API](typed-api.md): the shape of the library that a game links. *Partly superseded.*
- [The test kit](test-kit.md): why a game's tests run on a real node, and how its clock stands still and leaps.
- [The C# client](csharp.md): one thread, no packages, and what Mono gets wrong.
- [The client for C and C++](cpp.md): why it wraps the Rust client, and what a poll costs with cold caches.
- [Laptops](laptops.md): building a game without Linux or `protoc`.
- [Reaching an actor's data](operator-commands.md): listing, showing, resetting and really erasing actors.
- [The dashboard](dashboard.md): what 200 real nodes showed.

**What it costs**

- [Where the time of a drain goes](where-the-time-goes.md): phases, cores and limits of the large workloads, after each big change.
- [What the fixes since 9b4b1d2f cost](cost-since-9b4b1d2f.md): speed, availability, formats and protocols.
- [Promises that were weakened, and where each stands](weakened-promises.md)
- [Leads](leads.md): what testers have seen or read, and nobody has traced.
- [The last checks](last-checks.md): a record of requests, the audit, seeds and mutants, with each failure.
- [Benchmarks of the first design](first-design-benchmarks.md): every run from before the object store and the workers, and which commits were compared since. *Superseded.*
- [Earlier benchmarks](earlier-benchmarks.md): the figures up to 6cfe74cc, with machines in trouble, HAProxy and a slower machine. *Superseded.*
- [Figures that a command writes](figures.md): why the tables are generated, and when a goal counts as met.
- [Three versions in turn](runs-in-turn.md): the release, 06a217cc and 3d5ad915 side by side, and the lab's share of the gain.
- [Runs of the fleet](runs-of-the-fleet.md): each run behind the figures of 6cfe74cc, up to 1,000 nodes, with those that failed or were cut off.
- [A full fleet's drain](full-fleet.md): who waits when 50 of 200 nodes drain on one machine, what the drain adds, and how the lab weighs threads.
- [Large fleets](large-fleets.md): hot rooms that the lab starved, and the work of each node that grew with their number.
- [Light nodes](light-nodes.md): what an idle node costs, why the largest fleets still miss, and upkeep in step, which lost.
- [The floor](floor.md): what a message costs without Decant, and our ratio to that.
- [Top rates](throughput.md): one room, eight nodes, and a drain beside Pekko. *Partly superseded.*
- [Pekko and Restate](peers.md): one load with durable state on all three, and what made it hard to be fair.
- [One budget of memory](budget-of-memory.md): who may wake an actor, and what a daily reset costs. *Partly superseded.*
- [What no sleep frees](lasting-memory.md): a limit for rows and tags, an index in pieces, and what may leave memory.
- [Memory](memory.md): an idle actor, a burst of them, and an idle stream. *Partly superseded.*

**How we know**

- [The model](model.md): the main arguments, checked in every reachable state.
- [The simulator](simulator.md): the real protocol under seeded faults.
- [Sweeps and mutants](sweeps-and-mutants.md): rebuilding a mutant in seconds, and what fresh seeds found.
- [Two hundred nodes](two-hundred-nodes.md): what gave out on one machine. *Partly superseded.*
- [A thousand nodes](thousand-nodes.md): what grows with the cluster, simulated.
- [The lab](lab.md): how real clusters are checked and cleaned up.
- [The lab across machines](lab-across-machines.md): how parts keep in step and on one clock, and what 50 and 200 machines found. *Partly superseded.*
- [Two hundred machines](two-hundred-machines.md): a roll, 50 drains at once and a zone without power, each against its control. *Partly superseded.*
- [A few dozen machines](a-few-dozen-machines.md): a third of the nodes leaving, and a zone without power, at the customer's density.
- [One harness](one-harness.md): why all tests of real clusters share a launcher, a raw client and a checker.
- [Making `make test` short and steady](test-time.md): how the tests share a machine, and why some were flaky.
- [Build time](build-time.md): two programs in place of fourteen.
- [One table of tuning](tuning.md): where the numbers live, how they must relate, and which the simulator draws.
- [The audit](audit.md): a judge that shares no code with the rest.
- [Separate machines](separate-machines.md): power loss, skewed clocks, growth and a roll, on real networks. *Partly superseded.*
- [Other games](other-games.md): first tries of thirteen unfamiliar workloads, moves that never ended, and clients that gave up. *Partly superseded.*
- [Long runs](long-runs.md): the sizes of the checks, and the hours of random faults.
- [The tests of lost data, run at the release](losses-then-and-now.md): which test fails without which fix, and how.
- [Mended bugs](bugs/README.md): an entry for each bug that a search of the whole system found.
- [Bugs](bugs.md): what the fault tests found, each with its regression test. *Partly superseded.*
- [The manual](manual.md): what left `docs/`, and how we checked that no limit was lost.

[`attempts/`](attempts) keeps the designs that lost, as patches. `new-lab-on-7d97cce5.patch` there gives that commit the newer lab, so that the two can be timed in turn.

## Old words

The older entries use words that the code and the documents have since replaced.

| In old entries | Today |
| --- | --- |
| keeper, copy (of a log); `protocol.copies` | replica; `protocol.replicas` |
| executor | recovery coordinator |
| inquest, testimony | seal, seal response |
| estate, bequest, heir | recovered state, reassignment, new owner |
| grave, remnant; to bury a node | tombstone; to remove its record |
| envoy | directory proxy |
| exodus | concurrent drains |
| beat | commit interval |
| grain | move unit |
| strain | pressure |
| ration | resend limiter |
| relief | moving a hot actor off a busy node |
| dear | slow, or costly |
| spell | `TrueSince` |
| tally; book, books | totals; a load generator's shared records |
| ledger | an actor's runtime state; in the lab, a conversation; in the embedded directory, the keyspace |
| order | a move request; between threads, an edge command; in the lab, an instruction |
| crowd (in the lab) | client pool |
| bench; bed | `GameRunner`; an actor's place to sleep in the object store |
| figure, matter | test actor, payload |
