# A job stands still while two nodes have lost only each other

**This is open. Found by** the tester of the core, a model; record-4.

**How it shows.** Calls and letters go on through a third node. A job misses about a quarter of its actors until the cut heals, and then reaches them. An order through one of the two nodes, for an actor on the other, fails too.

**The cause.** A part lists its actors at each owner's admin port (`admin/src/server/actors.rs`), and those requests take no detour. A page also runs on beyond the part's range, and is refused if any node is missing from it.

**What could mend it.** Nothing was built, for lack of time. A page that lacks a node could be asked of another member, which reaches both. An upper end in `ListRequest` would spare the parts that have no actor there.

**The test.** The case `cells/job_across_a_cut.py`.
