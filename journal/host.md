# The host

**The problem.** `Host` had grown from 10 fields to 25, and its methods were in 19 files, each of which could reach every field. Whether an actor could run
followed from a status, two options and six sets. A review also found a circle of 39 files through the enum of peers' messages, jobs' results that were
`Box<dyn Any>`, and a judge in the simulator that matched the wording of warnings.

**One state.** An awake actor is idle, ready, visited, writing, or blocked by one `Obstacle` (`host/actors/state.rs`). Four of the sets became one index of that state, which only
the table of actors writes. The two others, of tombstones and of reasons for a halt, stay as indexes there, since they must outlast a visit. The flags in `Chores` stay too.
They are a list of things to do, of which any can be due together, and not a state.

**Three owners.** The scheduler, storage and moves each have private fields, and are lent only the table and the shards. Storage has to make actors ready, which once meant calling the
scheduler. Now the table notes who has become ready, and the scheduler collects those. So an actor's lane is chosen after all of a pass's work for it is known, and not at the first.

| other ways | why not |
| --- | --- |
| Keep `impl Host`, and only group its fields | Every file could still reach everything. |
| Owners that return commands for the host to carry out | Storage would need a dozen kinds of command, each used once. |
| A typed handle for each job, as in tokio | Each owner would have to poll its handles, and the scheduler has hundreds. An enum is matched once. |

**The circle.** Events and actions name peers' messages and jobs, and those name the words in `api/`. So events and actions had to leave `api/` for `driver.rs`, above both. An enum
of jobs' results needs an actor's report below the context, which showed that `actor/` had never needed the context at all.

**What it cost.** We had expected to save about 300 lines. The folder grew by 600, mostly imports, headers and small methods in front of private fields, and deleting three
[remedies](slow-actors.md) took back about 100. Typed warnings and errors added 150 more.

**What it found.** An actor that waited for a build that can read it was listed as asleep, because one `match` had a default. Placement charged wall time, so all actors of a starved
node looked hot. Both are mended.
