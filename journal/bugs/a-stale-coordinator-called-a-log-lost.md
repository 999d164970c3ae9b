# A coordinator with an old view called a recovered log lost

**How it showed.** In the simulator, status said that no replica could read a batch, and advised a salvage. Nothing was lost: the node had been recovered seconds before.

**The cause.** A stand-in had ended the recovery, which frees the replicas and the index. The first coordinator's watch lagged, so it went on reading.

**The fix.** A failed reading is reported only once the coordinator has read the whole directory since its first failure. A true report comes about a second later for that.

**The test.** `a_coordinator_whose_view_is_old_does_not_call_a_recovered_log_lost`, which failed before.
