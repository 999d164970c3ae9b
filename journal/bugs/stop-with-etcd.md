# A stop of all nodes saved nothing if etcd stopped too

**How it showed.** etcd and all nodes got SIGTERM, and the nodes SIGKILL when their time was up. The next version of the game started, and all
100 replayed actors waited for the old one.

**Cause.** A node that is told to stop saves its replayed actors when its drain is refused for want of room, or in the last moments of a drain
that has begun. Without the directory no drain begins, and the refusal was another.

**Fix.** It also saves them when the directory has kept it from draining for 2 s. Saving needs only the log.

**Test.** `a_node_that_is_told_to_stop_saves_its_replayed_actors_though_the_directory_has_stopped_too`, in `e2e/tests/node/stopping.rs`.

**Cost.** If the directory returns, the node's replayed actors are saved after each turn for the rest of its drain.

**Second reading.** It was read, and its test was run. Nothing was found.
