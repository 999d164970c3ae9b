# Making `make test` short and steady

*The failures that this entry first left open have since been [explained and mended](#finding-the-causes). A new one is open.*

**Problem.** On a fresh clone, `make test` failed after 1,186 s, and had not yet reached the steps after `cargo test`. Cargo runs one test
program after another, and a program ends with its slowest test, so most cores were idle for most of the time.

**Options.**
- A `make` target for each suite, run with `-j`. Each suite limits only its own clusters, so nothing would limit their sum.
- Keeping the clusters' files in memory. That would end all stalls of the disk, but the tests are meant to meet real syncs.
- cargo-nextest, which we chose. It runs each test in a process of its own from one queue, and a test can ask for several slots.

**How the machine is shared** (`scripts/test` and `.config/nextest.toml`). All builds run first, side by side, and the disk is flushed
before any cluster starts. Then a cluster under load takes three or four slots and a quiet one two, so 32 cores carry 8 to 16 clusters. Before,
some suites ran 4 at once and others 32. The tests that hold nodes to one core, or log 5,000 clients in, run alone. We measured each test with `time`: together
they use 78 minutes of CPU and write 30 GB. The five that write most in the shortest time, up to 2 GB each, run one at a time.

**Results.** We had no quiet machine, so these times are upper bounds. Other work kept the load average of its 32 cores between 65 and 250.

| run | builds | Rust tests | in all | failed |
| --- | --- | --- | --- | --- |
| Rust tests only | | 570 s | | 3 of 689 |
| fresh clone | 431 s | 509 s | 1,005 s | none |
| Rust tests only | | 591 s | | 8 of 698 |
| fresh clone | 332 s | 594 s | 980 s | 15 of 708 |

In the last two runs, benchmarks with a higher priority ran beside the tests. Most of those failures were clients that gave up on nodes
which had stalled for seconds. We have not yet seen a whole run on a quiet machine.

**What failed, and why.**
- A delete of 1,101 objects had one deadline for all of them. See [the object store](objects.md).
- A node estimates the others' room from how full it is itself. The test of a refused drain spread 60 actors at random, and in 2 runs
  of 24 the node got so few that it rightly saw room. The test now fills each node exactly.
- `decant roll` stopped at the first look that showed a problem, such as a log that had not committed for a second. Three tests of rolls
  failed in 4 runs of 9, at least two of them for this reason, on the loaded machine. A real roll would stop as easily, so it now waits 10 s for a problem to pass.
- The tests of salvage assumed that players make 1,000 trades while the cluster starts. They now wait for the trades. We found this by
  reading, and did not see it fail.
- The test of a large backup gave 700 commits in a row 30 s, and now waits while they make progress. The test of erasure looked for its
  secrets in the logs so late that a slow machine had overwritten them, and now looks right after each write.
- A drained node could be switched off in the middle of a new client's handshake. It now stops accepting clients before it calls itself safe.

**Left as it is.** If the shared disk stalls etcd for over 0.7 s, nodes refuse a drain, as they should, and a test that orders one at
that moment fails. That happened once, at a load average of 170. Three more tests each failed once under such load, and we did not find out why: a roll
lost one connection, 1 of 617 logins over a lossy link failed, and a drain gave its four doors to only three nodes. We don't retry failed tests, because that would also hide real faults.

**Two later runs in fresh clones** took 13.5 minutes each, again beside other work. In the first, 1 of 714 tests failed, on a real bug ([two stops](two-stops.md)). In the second,
3 of 724 failed:
- A plain WebSocket got a pong that it had not asked for. Those now go only to clients that can resume, and only during a lasting backlog.
- `pause_source::claimed` had three reconnects at a moving door, on a machine so starved that its quiet delay was 389 ms. That is not mended.
- `a_recovery_gives_no_node_more_state_than_it_has_room_for` put 4 MB on a node with room for 3.5. That is not mended either, and six more runs didn't show it again. We suspect that a
  target's report of its load overwrites what the coordinator has just added for an offer that is still on its way.

## Finding the causes

The entries above blamed a busy machine. Running each unsteady test hundreds of times, beside spinning processes, showed that most causes were the system's.

| test | cause | remedy |
| --- | --- | --- |
| `no_distant_login_fails_because_of_a_drain` | After a lost SYN-ACK a client repeats its next lost packet only after 3.6 s. One login in 60,000 so missed the 5 s for its hello. | A hello has 15 s, and a leaving door waits 7 s for handshakes. |
| `pause_source::claimed` | On a starved machine, libraries closed connections that were only slow. | [Silence closes nothing](silence.md) any more. It passed 48 runs of 48 with its whole cluster and three spinning processes on one core. |
| `a_recovery_gives_no_node_more_state_than_it_has_room_for` | Five, among them the suspected race of reports, and a recovery that chose before the emptiest node had answered. | The target checks what the coordinator expected, large actors move alone, and a recovery waits for its survey. |
| `a_folder_that_is_mounted_again_and_again…` | The library for objects removed empty folders, and so once the mount point. | No folder is removed. |
| `kill_target::transferred` | The lab took a node that was still starting for one that had been given up, in 16 of 292 kills. | The lab waits for it. A node whose first try to join had lost also restarted needlessly, and no longer does. |
| a drain was refused for want of nodes | The order came before the view showed a new node. | A node reads the directory afresh before it refuses. |
| any test that orders a move | A neighbour's writes held up etcd's syncs for a second, and the move was rightly aborted. | Tests run etcd without syncs. The lab and the audit still sync. |

**Open then, and [mended since](bugs/bars-waited-for-the-directory.md).** Of three runs in a row in a fresh clone, on 32 cores, the first two passed in 10 and 11 minutes. The third took 13 on a slower host, and one of its 1,003 tests failed:
`a_thousand_accounts_that_send_a_message_that_hangs_are_all_barred_and_restart_no_node`. The node reached `MOST_ABANDONED_BY_PLAYERS`, its last resort, and so stopped that handler for all players.
Three other nodes had found the directory unreachable 5 s before. Why so many turns were admitted is not known, and neither the system nor the test has been changed.

`five_thousand_clients_of_one_address_log_in_at_once_and_hand_over` needs the CPU time for its handshakes within the 15 s that a library waits. It passed on one core of a busy machine, nodes and clients together, and failed on a quarter of one.
`make test` runs it alone, so only a run beside much other work can fail it.

**Close to its limit.** In 141 runs on a loaded machine, `pushes_whose_keys_never_repeat_count_against_their_subject` never failed, but a node grew by 46 to 95 MB where 100 are allowed. All of that comes within a third of a second,
in many buffers of 32 to 512 KB, while a burst runs at 64 actors. No one cause was found, and nothing was changed.
A heap profile of the two largest of 28 further runs had a peak of about 52 MB, of which no part is over a fifth: the broadcasts' bodies 10 MB, snapshots 5 to 8, the 64 mailboxes' queues 6 to 7, the images' entries
3 to 5, the pass's list of actions 4, the keyed maps 4 and turns' records 2 to 4. So about 10,000 bodies were alive, where `kept_bytes` covers 4,000. By reading, a window of messages runs before the sessions that are shed have left.
The rest of the growth wasn't live at that peak, and is probably what the allocator keeps. To free the spare room of each encoded body was tried and taken out: 44 to 90 MB in 28 runs without it, 44 to 94 with it, and a median of 56 in both.

## A second hunt

Two whole runs in a row had failed, each in a test that passes when run alone. So the tests of real processes ran in a loop beside compilers, at load averages of 50 to 240, and kept their logs (`DECANT_TEST_LOGS`).

| test | cause | remedy |
| --- | --- | --- |
| `clients_are_told_the_public_names_of_doors` | The product's. Until a node knew that another had a door, its welcome named the nodes' own addresses. | It names the doors, if those have public names. |
| `nodes_with_empty_disks_refuse_an_etcd…` | The product's. If every node read the store's mark before the directory, the recovery was refused without a word of the mark. | The refusal names the mark. |
| `thousands_of_tells_…` | The product's: [tiny messages took more than their pool knew](bugs/hang-ups-filled-a-node.md). | Two bounds. These tests remain the closest to their limit. |
| `decant_rolls_forward_back_and_forward…` | The test removed a link that a starting forwarder had yet to follow. | A rename replaces it. |
| `a_node_that_restarts_with_no_fault…` | The restart came after the end of a run of 3 s. | Such runs last 8 s. |
| `parts_that_start_by_themselves…` | The lab counted spare connections as streams. | It reports no more streams than clients. |
| two of the edge's tests of doubt | Two orders ran in one pass of the test's server, so the second met the first one's event. | The second waits for the next pass. |
| any that asks one node after another | One node's view may be behind another's. This was found by reading. | A cluster is settled once each node says so, and an overview first catches up with the directory. |

The two failures that began this weren't seen again. Their causes were found by reading, and each has a unit test.

**Left as it is.** `a_small_sick_node…` and `a_small_spot_notice…` each failed once at a load average of over 200, where quiet messages took 0.3 to 0.6 s. Both need a drain to end in time.

## A full disk that didn't fail

`a_full_disk_is_named_and_the_cluster_works_around_it` failed in one run of four, and we first took that for a node that doesn't leave its full disk. The node was right each time, and the test was wrong in three ways.

| what the test did | why it failed | what it does now |
| --- | --- | --- |
| It sent large messages. | Messages aren't logged, so its small turns fitted into a spare file. | It asks for large answers. |
| It stopped writing once the node's log said "No space left". | The node also says that when it can't make a spare file. Its newest file then still had room, so no write had failed, and it rightly stayed. | It writes until the node says that its disk has failed for want of space. |
| It filled the disk once. | A log on a short disk is trimmed early, and could go round in the room that it freed. One run did so for 12 s. | It also fills what the node frees. |

With the first change alone, 3 of 6 runs failed. With all three, 36 of 36 passed, six at once on a crowded machine, and the node was rid of its actor and its replicas in about a second at most.

## Five minutes less

With 2,900 tests, nextest took 1,484 s on 32 cores, and the checks after it 60 s more. We replayed its queue with the times of that run. The replay gave 1,475 s for the old order. The gains below are from that replay, unless they say otherwise.

| change | gain |
| --- | --- |
| The longest stories start early, two at a time, in the two slots that ten clusters leave. One story of 270 s had ended the run alone. The other tests that only compute run first, in 121 s. | 237 s for both |
| The examples in comments run beside those tests, and no longer after all others. | The last step takes 29 s, and not 60. |
| The report keeps nothing of the stories that passed. It had 1.3 GB, which was written once and read three times. | Not timed |
| The release before is built after today's tests, and so copies their dependencies. In a fresh clone it had built them all again. | Not timed |

No cluster has fewer slots than before.

**Mutants.** Each run now tries three, beside the builds. They are chosen by a checksum of core's source, so a commit always gets the same three, and a change to the documents can't bring up a mutant that has gone stale.
Only those are chosen that a named test of the simulator finds, since noise can't change that verdict.

**Left out.** The mended cases stay in `make known-issues`. They need a release build of several minutes, and they judge real processes by the clock, so a slow machine could fail them.

## A third hunt

A whole run shared 32 cores with compilers and sweeps, at load averages of 120 to 240. Each test that failed then ran again on four of those cores, beside other clusters.

| test | cause | remedy |
| --- | --- | --- |
| `a_player_whose_leaves_hang…` | The product's: [a second wave of turns hung before the bar came](bugs/turns-hung-while-a-bar-was-on-its-way.md). The test's too. Each worker and host may begin a turn before the first is overdue, and the test left their number to the machine. With 32 cores that is 40, and its bound is 32. | The turns wait for the bar. The test's nodes have eight cores, as most of those with such a bound do. |
| two of `machines::` in the lab | The test's, and in every run where `target` is a link. It sought its folder's name in the nodes' command lines, which have the name without links. | It resolves the links. |

**Left as it is.** These need CPU time by a deadline. No stall was found in them, and neither they nor the system were changed.

- `two_actors_that_flood_each_other_both_finish` passed 5 times in 16 to 28 s, and failed in 2 of 3 runs that shared the cores with at least three other clusters, with under half of the letters run. The whole run had got to three quarters.
  A stream has 256 KB on its way, so its 80,000 letters need about a hundred round trips within 30 s. Letters ran throughout, but single turns of microseconds took 100 to 290 ms. The profile was flat.
- `strangers_end_no_connection…` failed in 3 of 36 runs, all while five or more clusters shared the cores. Its drain then took 15 to 17 s, as in the whole run, where 9 are usual and 15 allowed.
  The doors move their sockets one after another, and each then waits 7 s for handshakes. A batch that usually takes 10 to 30 ms took 200 to 450. No connection was lost.
- `a_std_leaderboard_of_120_mb_drains` passed 4 runs of 4, in 22 to 67 s. In the three whose logs were read the drain took 8 to 19 s of its 30. In the whole run two actors were left after 30 s. Where the time goes wasn't found.
- `a_small_sick_node…` passed its one further run. In the whole run its drain took 57 s, and so outlasted the sickness. The node's loop ran for 2% of the time, and queued for a core for 62%.
- `a_job_whose_part_is_lost…` passed 8 runs of 8. No cause was found.
