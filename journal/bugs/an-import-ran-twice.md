# An import ran twice, and undid answered turns

**Found by** the tester of the known bugs, a model; known-1.

**How it showed.** `import --replace` set a counter to 1000, five turns were answered, and it ended at 1000 with exit code 0. That took the death of a node, or 35 s without the store.

**Cause.** The command sent a node's whole share again whenever it had no answer, and nothing told a repeat from a new order.

**Fix.** An order has a random id and an expiry (`api/orders.rs`). The actor logs the order with its change, keeps it until it has expired, and answers a repeat with success. A tombstone keeps it too.

**Test.** `an_import_that_is_sent_again_after_a_death_undoes_no_turn` and `an_actor_obeys_an_order_once_through_a_sleep_a_move_a_crash_and_its_deletion`, in `e2e/tests/operator/orders.rs`.

**Cost.** A new entry in format 12, and about 18 bytes in an actor until the order has expired. A tombstone stays for that long.

**Not chosen.** Keeping only the last id fails if another order comes between two copies. A new field of the runtime state would have needed a second reader, so the orders follow its other fields instead.

**An ended actor then forgot its orders,** as found by a tester of the fix, a model; mended-stops-1. The change that lets tombstones sleep gave `is_blank` a list of its own, which lacked them, and the test repeated its order before the next sweep. `an_ended_actor_remembers_its_orders_through_many_sweeps` waits for ten.
