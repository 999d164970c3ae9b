# Bugs that fault tests found

*Partly superseded. The bugs are real, and their tests have today's names. Many of the fixes have since been replaced by [workers](workers.md), [the pacer](deadlines.md), [silence](silence.md) and [going back](going-back.md).*

- **Racing dials superseded the winner.** Under CPU load `every-key.toml` counted thousands of reconnects: two dials said hello to one node, which closed the older just as the client chose it. Now only the first to open says hello. Tests: the two cases on hello in `clients/conformance/connecting.script`.
- **A crash late in an upgrade halted actors for good.** When the last node of the old version died, a new one replayed its turns, got other answers, and halted those actors as not deterministic; and nothing moves back to an older version. Now the new node refuses the shard, which waits for a node of the old version, and `decant status` says so. The price is that the shard's other actors wait too. Test: `only_replayed_turns_wait_for_the_old_version_when_its_last_node_crashes`.
- **A half-upgraded cluster never settled**, which `decant roll` waits for. It wanted even shares, but a newer node can't give its surplus to an older one. Now only differences that a move could remove count. Test: `a_cluster_settles_though_a_newer_node_cannot_give_its_surplus_back`.
- **A corrupt disk kept a node from starting.** The audit damaged every file, and the node exited over `directory-mark.json`, for ever. Worse, a changed digit that still parsed would have made it close a sound directory. Both of its files now have a checksum, and a damaged one counts as none. Test: `a_damaged_mark_is_ignored_rather_than_believed`.
- **A roll stopped at its own work.** It took the emptied last run of a restarted node for a dead node, and the moment before a new run's first commit for a failed log. Test: `every_node_is_restarted_and_no_player_notices`.
- **A lost etcd could not be recovered just after a drain.** The command waited for the drained node, which was off. Nodes that all others know as drained are now excused. Test: `etcd_is_lost_in_a_drain_and_rebuilt_from_the_nodes`.
- **A trim during the founding dropped the first shard.** The founder's hold was in its log but not yet in its host, so a new segment left it out, and the shard was lost when the founder died. Now nothing is trimmed until the directory has answered. Simulator: `the_first_shard_survives_a_trim_during_the_founding`.
- **A join whose answer was lost restarted a working node.** The repeat found the node's record changed, by the node itself, and took that for a loss. Now it looks at the live key. Simulator: `a_node_whose_join_went_unanswered_keeps_running`.
- **One message got three redirects for one move**, one for each copy in the fenced queue. Now each sender is told once. Simulator: `a_message_that_was_resent_to_a_fenced_shard_is_redirected_once`.
- **A late copy of a join brought a buried node back.** A burial left its keys absent, which is what the join expected; the cluster never settled, and the node's other late writes could have won. Now a burial changes a key that the join expects, and the simulator checks that no value ever comes back. Simulator: `a_late_join_brings_no_removed_node_back`.
- **With one copy, a drain could take a shard's only heir.** The target of a move died, and its source may not inherit. Now that drain is refused until the recovery is done. Simulator: `the_only_heir_of_a_shard_is_not_drained`.
- **A peer's bad numbers overflowed.** Fuzzing found that a range that ends before it begins reached an estate, and that offers' counts of actors were summed unchecked. Now such a range can't be decoded, and the sum saturates. Tests: `a_range_that_ends_before_it_begins_is_not_decoded`, and seeds 206 and 246 of `no_message_of_a_peer_brings_a_node_down`.
- **On a busy machine a spinning turn stopped several nodes.** The watchdog waited for a second of CPU time, and peers recovered the actor first. Now it counts its own looks. Test: `a_turn_that_spins_on_a_third_of_a_core_stops_no_node`.
- **A share right at the balancer's limit never settled.** Its owner rounded it to just inside, and another node to just outside. Now the status is a little more lenient than the balancer. Found by the simulator; test: `a_share_that_is_over_the_limit_by_a_rounding_error_counts_as_balanced`.
- **A busy node took 12 s to read a dead node's log.** Turns used up each pass, which left the recovery one batch a pass. Now it goes before the turns; a later read, of 6,293 actors, took 0.6 s (both on a starved machine). Found by `every-key.toml`. It is a matter of speed, so the worst delay of `faults.toml` is its only test.
- **Slow nodes froze the same players again and again.** In a starved run of `every-key.toml`, the wait for a batch of sockets fell back to 100 ms after each success, and a source that was itself late gave back batches that had been restored. Now the wait follows the last holds, and an answer always releases. Tests: `a_target_that_is_always_slow_costs_one_retry`, `a_source_that_was_itself_late_releases_a_restored_batch`.
- **One watcher gave up a healthy node.** After 7.5 s a watcher acts alone, in case the others are dead, and it did so when only its own link was cut. Now a watcher that still hears the node vouches for it. Found by the audit; test: `make audit AUDIT="--only death_with_cut:pair"`.
- **A node whose disk failed at its start founded the cluster in a log that it was closing.** The first shard's hold went with the closed segment, and the shard was lost when the node died. Now a draining node founds nothing. Simulator: `a_node_that_is_closing_its_log_founds_no_cluster`.
- **A letter ran twice after a log stalled.** The letter waited for the source's commit while its sender moved, sent it again and closed the stream; when the log recovered, the receiver had forgotten the stream. It takes a stall of twice `session_timeout`. Now a letter that was held for half of one is dropped. Found by the simulator; test: `a_letter_that_waited_until_its_stream_could_be_forgotten_is_dropped`.
- **One clock that was an hour ahead stopped timers for an hour**, in every actor that had been on its node. An actor's time never goes back, and its timers waited for the wall clock. On separate machines 1,603 alarms had not rung 40 s after the load. Now an actor that is ahead goes on by the monotonic clock, a little slowly. Test: `a_clock_that_was_an_hour_ahead_hardly_delays_a_timer`.
- **Overload fed itself**, and could end in a false death that blocked recovery: see [overload](overload.md). Tests: `a_surge_with_a_drain_and_a_kill_in_it_is_worked_off`, `the_fast_lane_overtakes_a_backlog_which_stays_in_order`.
- **A letter too large for a link would have broken it for ever**, or the log if it was local. Now a turn with a message over 4 MiB is undone and fails. Found by reading, like the next six. Test: `a_turn_with_a_huge_output_fails_and_is_undone`.
- **An actor that couldn't be saved rewrote all its turns at every checkpoint**, until a batch outgrew the links and its node's log stopped. Now nothing is rewritten, and the actor halts at 16 MiB of turns. Test: `a_replayed_actor_that_cannot_be_saved_halts_before_its_turns_pile_up`.
- **A `save` or `load` that hung stopped one node after another**, in silence: the watchdog saw only turns. Now they are quarantined too. Tests: `a_turn_whose_save_hangs_is_quarantined_and_the_actor_goes_on`, `a_load_that_hangs_is_quarantined_and_halts_the_actor`.
- **A move never ended if an actor ran faster than its replay.** Its new turns kept the images out of the window, and piled up at the target. Now the shard is stopped after 2 s of that. The test for this then found that a target counted as silent while it replayed one long chunk; now it gives signs of life, and is told of the fence only once it has nearly caught up. Test: `an_actor_that_runs_faster_than_it_is_replayed_can_be_moved`.
- **Setting or firing a timer looked at all of the actor's timers**, so one turn that set many could stop its node. Test: `an_actor_may_have_very_many_timers`.
- **One player could fill an actor with closed sessions**, by joining and leaving at full speed. Joins now have a rate. Test: `a_player_that_joins_without_end_is_slowed_down`.
- **A new node said that its log doesn't commit**, before its first commit. Now it says so once a batch has waited for a lease. No test of its own.
- **A backed-off pace never let a log be trimmed, so a drain never ended.** A node that was never idle never learned how long its commits usually take, stayed at a 64th of the pace, and its checkpoints ran up a debt. Now the pace has a floor, the debt a bound, and the usual time is learned at the floor too. Found by seed 285 before the change landed; it is in the slice of `make test`.
- **A step of the wall clock failed 18 sound runs of the lab.** The machine was suspended during `make test`. Each of the lab's processes had read the wall clock for itself, so generators that started later were seconds to minutes ahead, and the connections of a killed node fell outside its fault. Now children inherit the lab's clock. Tests: `every_child_is_given_this_clock`, `a_run_with_a_kill_passes_though_the_labs_clock_is_behind_the_wall`.
- **A door that came straight back found its address in use**, in 4 of 40 runs of the edge's tests. A child that is being started holds all files until it runs its program, the closed listener among them; on a node that child would be the hook. Now a listener is shut down before it is closed. Test: `an_address_is_free_once_its_listener_is_gone_though_a_child_still_holds_the_file`.
- **A gateway asked for ever for a delivery that its actor had forgotten,** and hung the node if the actor was its own. An old connection can lack what a newer one has acknowledged, and a client could do it on purpose. Now an attach that brought nothing waits before it is repeated. Found by seed 14167, which never ended. Test: `resuming_from_before_what_was_acknowledged_holds_up_nobody`.
- **A cut-off node was given up only after 6 s,** so a message waited 6.45 s where 5 are promised. A burst just before had left it or its watcher marked as strained, which gave it four timeouts. Now it gets two. Found by the audit; test: `make audit AUDIT="--seed 323227732"`.
- **Clients were sent away when every node drained.** Two nodes that were ordered to drain in the same moment each found no taker for its doors, and asked its clients to hand over to the other. Now a handover waits for a node that stays. Found by seed 75935. Test: `no_client_is_sent_away_while_every_node_drains`.
- **A move was given up because its neighbour took all of the pace.** The first departure in the order of ids spent every pass's credit, and the other's target was then held to be silent. It cost time, and 9 moves of 800 on `fleet-200.toml`. Now they take turns. Found in the audit's logs. Test: `two_large_rooms_that_share_a_slow_pace_both_move_at_the_first_try`.
- **A drain waited without a word for a node that couldn't reach the directory.** Only a log's writer can replace its keepers. At first we only named that node. Now the draining keeper runs its writes ([the envoy](envoy.md)). Found by the audit, seed 3552357160. Test: `make audit AUDIT="--only 'writer_cut:.*'"`.
- **A dead node's actors stayed down while its executor was cut from the directory,** and nobody reported it. Now pongs say whether a node reaches the directory, and the next on the ring stands in. Found by the audit, seed 1846466338. Test: `make audit AUDIT="--only executor_cut"`.
- **A busy connection was held through the rest between two batches,** for seconds where drains were spread far, so clients gave it up. Now a flow is held only when the next pick is soon. Its test used a setting that [has since gone](deadlines.md).
- **A quiet node hung up without its reason.** A closing connection's 2 s were counted from the last pass of the loop, so after a longer sleep they were over before its `error` was written. Now they count from the close. Found by reading. Test: `last_words_are_written_also_by_an_edge_that_has_slept_for_long`.
- **A writer without the directory ran out of keepers to choose** once drains had been cancelled ([the envoy](envoy.md)). Found by the audit, seed 4212302550. Test: `make audit AUDIT="--only writer_cut:cancels"`.
- **A login at a node without the directory could wait 8 s.** Its old routes named machines that were off, and it asked those same machines for new ones: it picked a peer by the gaps between ids, among all that it had ever been linked to. Now it asks one that has just pinged it. Found by the audit, seed 1302645676. Test: `make audit AUDIT="--only writer_cut:stale_routes"`.
- **A handler that overflowed its stack killed every node in turn.** Now it is quarantined like one that hangs. Found by reading. Test: `a_turn_that_overflows_its_stack_is_quarantined`.
- **A node that was cut from its peers and the directory kept its clients,** where there are no doors for others to take: it answered their pings, and nothing else, for as long as the cut lasted. Now it asks them to hand over once it has heard no peer for `failure_timeout`. Found by the audit with `--no-doors`, seed 2276626478. Test: `a_node_that_only_its_clients_can_reach_hands_them_over`.
- **A sound disk could count as damaged.** After a failed write, the files of a forgotten copy were freed with no record of it, so the next start missed them. Now the record is the name of an empty file, for which a full disk has room; if even that fails, the files stay. Found by reading. Test: `a_copy_that_is_forgotten_after_a_failure_frees_its_files_and_is_no_damage`.
- **A shard was never recovered when its source was the last node of the old version.** The target of a move died. Recovery insisted on a node of the same version, and the only one was the move's source, which may not take the shard. Now a newer node takes it. Found by the simulator; test: `a_shard_is_recovered_though_its_source_is_the_last_node_of_the_old_version`.
- **A drain took over 90 s while the object store was away.** It waited for another node to copy its untrimmed log to a new replica, and the pace's floor counted only that node's actors. Now it counts the log too. Found by the simulator; test: `a_drain_ends_in_time_though_a_long_log_must_be_copied_without_the_store`.
- **A log that reached `log_limit_bytes` waited for its next regular checkpoint,** and no turn ran for seconds though the store was well. Now half the limit brings a checkpoint forward. Found by the simulator; test: `a_log_that_fills_between_two_checkpoints_holds_up_no_turn`.
- **A sparse object was never compacted.** The sweep put a sleeper back to sleep before its image had been fetched, in every round. Found by the simulator; test: `a_sparse_object_is_compacted_though_the_store_is_slow`.
- **Three aborted moves counted as three redirects for one.** Mail that waited at its actor was forwarded each time under its first generation. Found by the simulator; test: `mail_that_waits_through_several_aborted_moves_is_redirected_once_for_each`.
- **A deposed node told a client that a healthy actor had halted.** The object that its stale catalog pointed to had been collected. Now that refusal waits for a commit, like the others. Found by reading, like the next. Test: `a_deposed_node_tells_no_client_that_an_actor_is_lost`.
- **A node that was about to stop didn't save an idle actor that arrived later,** so it never reported that all were saved. Test: `a_node_that_saves_all_saves_what_arrives_later_too`.
- **A log that had been closed and opened again could not be recovered.** It began with the uncommitted turns of a move that was called off, whose actor it didn't have, and recovery stopped there for good. Now such a turn is an error only in a shard that the log holds. Found by the simulator, once in 60,000 seeds; test: `a_turn_of_an_unknown_actor_matters_only_in_a_shard_that_the_log_holds`.
- **An effect's result never reached its actor,** if the founder ran it before its watch had shown it the founding: the actor's id was hashed with the wrong key. Found by the simulator; test: `an_effect_ends_though_its_node_has_yet_to_see_the_founding`.
- **A busy log avoided a once slow replica for ever,** so a drain that needed that replica never ended. The avoidance expired only in a segment that lasted 3 s. Found by the simulator; test: `a_replica_that_was_slow_once_is_used_again_by_a_busy_log`.
- **A door that had failed to open dropped its frozen sockets** when it was opened again in the middle of its move, and the gateway kept their sessions for ever. Now a door leaves only once it is open. Found by the simulator, once in 100,000 seeds; test: `a_door_that_failed_to_open_moves_no_socket_until_it_has`.
- **Accepting a replay halted an actor that was already moving to its old version,** which couldn't read the state that the new one had saved. Now each way out waits for the other. Found by the simulator, in the run of an unrelated mutant; test: `a_replay_is_not_accepted_for_an_actor_that_is_moving_to_its_old_version`.
- **A public key in DER whose last byte looked like white space could be declared a secret,** because the file was trimmed before its length was checked. Found by a random key in `no_form_of_a_public_key_is_taken_for_a_secret`, which now has such a key every time.
- **Sleepers were compacted again and again,** because each compaction packed them with busy actors, whose next checkpoint left that object mostly dead. They now get objects of their own. Found when the traders of a backup test never all slept at once; test: `sleepers_share_no_object_with_awake_actors`.
- **A node that died just after it was uncordoned was given up after 6 s, not 1.5.** Its reopened log asked to be woken at a time long past, which counted as a late loop, and so as overload. Found by the [audit](audit.md#again-after-the-core-was-rewritten); tests: its `death_after_uncordon`, and `a_deadline_that_passed_long_ago_does_not_make_the_next_pass_late`.
- **A drain took over 90 s, because one move never left its first step.** The source waited for the target to follow its newest image, and new actors kept adding images. Now it waits for the first pass only, and then goes by the target's lag. Found by [another game's workload](other-games.md); test: `a_move_does_not_wait_for_the_end_of_images_that_keep_coming`.
- **A move never ended if its actors wrote faster than the link carried.** Now the source fences once its backlog hasn't shrunk for 4 s. Found by the test for the last bug; test: `a_move_ends_though_its_actor_writes_faster_than_the_link_carries`.
- **A node that died soon after a freeze was given up only after 6 s,** so a player waited 6.4 s. Its one late pass counted as a heavy overload. The measure of load now rises in bounded steps. Found by the audit; test: `one_freeze_is_not_taken_for_an_overload_but_many_late_passes_are`.
- **With five nodes on one core, clients sometimes heard nothing for 2 s and reconnected.** The probable cause is that many workers outweighed the loop and the clients' thread, so all workers now have a lower priority. Found by `a_surge_with_a_drain_and_a_kill_in_it_is_worked_off`, once it pinned every thread.
- **A move never ended if it had to give up every turn of an actor, or a long export.** It let the actor begin again each time. Now that actor stays stopped, and an export is never given up. Found by `a_replayed_leaderboard_of_250_mb_drains`; tests: `a_move_to_the_next_version_ends_though_every_turn_takes_too_long` and `a_move_waits_for_an_export_of_over_a_second`.
- **A full mailbox starved distant players.** Its room went to whichever gateway answered first: see [credit](credit.md). Simulator: `every_player_gets_its_turn_at_a_mailbox_that_is_always_full`.
- **A drain began after it was cancelled.** Its order was still waiting for a newer view, and `uncordon` ended only drains that had begun. It then took the room that another drain had counted on. Simulator: `a_drain_that_is_cancelled_while_its_order_waits_for_a_newer_view_never_begins`.
- **Five bugs of real-time kinds** are in [their own entry](real-time-kinds.md#bugs).
- **A backup that was begun in a cluster's first second could restore every actor as empty.** Its manifest took the key for addresses from a node that had yet to see the founding, and so had none. Such a cut now fails. Found by seed 37864 of 100,000; test: `a_node_that_has_no_key_for_addresses_yet_fails_the_cut`.
- **A replayed actor whose every visit ended in a panic never got a snapshot,** so each panic cost a longer replay, and its other players waited 3 s. A visit that is due one now replays once more, and takes it. Found by two seeds of 100,000; test: `an_image_does_not_grow_while_every_visit_ends_in_a_panic`.
- **The same happened during a move,** which puts snapshots off. After a long replay an actor now keeps a snapshot in memory for the next panic (`actor/undo_point.rs`). Found by seed 94901, once the first was mended, and by 74695, where a snapshot that the move refused had dropped that one; test: `panics_in_a_row_do_not_each_cost_a_long_replay`.
- **A healthy node stayed empty for eight minutes.** Each time that it returned from emptying itself because it was needed, its next probation doubled. Found by seed 27338; test: `a_return_for_being_needed_makes_no_probation_longer`.
