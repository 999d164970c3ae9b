# A restore hid parked inputs, and an order for all stopped early

**How it showed.** A tester of the operator's tools restored 150,000 awake actors, six of which had a parked timer. Status and `decant parked` knew of one, and of the rest only 25 s later. And `parked retry --all`
ended at the first actor that was stopped, so that each repeat got 15 actors further.

**The cause.** The actors that were awake wake one after the other, and their rows in the catalog had no count of parked inputs. The command gave up at the first error.

**The fix.** A backup counts them, and the restore puts that into the row. So they are also tried at once, as a sleeper's are. The command goes on past a refusal, and says at the end how many there were.

**The cost.** A backup decodes the runtime state of each awake actor once more.

**The tests** are the story `a_restored_cluster_counts_the_parked_inputs_of_an_actor_that_has_yet_to_wake`, and `an_order_for_all_parked_inputs_reaches_the_actors_behind_a_halted_one`.
