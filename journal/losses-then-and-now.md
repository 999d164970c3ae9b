# The tests of lost data, run at the release

A test that passes says little unless it fails without the fix. Many tests of the ways to lose data or to answer wrongly were written after their fixes, and had never run at b810d9e1.
So they were carried back into a copy of that commit, by someone who had written neither. Each test in the table fails there, and passes now.

| what must hold | test | at b810d9e1 | what was changed to run it there |
| --- | --- | --- | --- |
| The lab counts a delivery in pieces | `broadcasts_that_come_in_pieces_pass_the_checks` | 796 were called lost. | Nothing |
| A silent player stays in a hot room | `a_player_catches_up_after_51_silent_seconds_of_5000_broadcasts_each` | It was closed as `too_slow`. | Nothing |
| TypeScript keeps an id | "an integer arrives exactly, and goes back as it came" | 76561198000000001 became 76561198000000000. | Nothing |
| It keeps `Some(None)` | "a nil inside Rust's Some is not None, and goes back as it came" | It was `null`. | A stand-in for the class `Some` |
| JSON keeps NaN | `a_value_that_json_has_no_form_for_arrives_apart_and_goes_back_as_it_came` | It was `null`. | Nothing |
| C# resumes all who await, in order | `AllWhoAwaitOneCallGoOnInsidePollAndBeforeLaterPushes` | A later push came before both. | Nothing |
| A payment to a mistyped id fails | `a_payment_to_a_mistyped_id_comes_back_and_creates_nobody` | 30 coins were gone. | The game lacks `CREATE` and `on_delete`, which are new. |
| A deleted player tells others, and stays deleted | `a_deleted_player_tells_her_heir_and_a_late_reward_goes_back` | The heir got nothing. Without that step, the reward didn't come back. | The same |
| A drain lets an effect finish | `a_drain_lets_an_effect_finish_and_pauses_no_player_for_it` | The effect started twice. | The simulator counts starts. |
| A revoked key is revoked | `a_bad_line_holds_up_no_revocation_and_no_node_starts_with_it` | Its token logged in. So it did when the line had only a comment. | Nothing |
| An appended key closes nobody | `a_token_key_that_is_appended_without_a_line_feed_ends_no_session` | A good token was denied. | Nothing |
| A byte-order mark changes nothing | `a_node_starts_with_marked_files_and_with_a_certificate_and_its_key_in_one` | The node didn't start. With a mark on the secret alone, a good token was denied. | Nothing |
| A panic's reason stays from the player | `an_unknown_message_or_a_panic_fails_only_that_message` | The player got it. | Nothing |
| A token counts in order with messages | The three `a_token_keeps_its_place_…` | A message of token 0 ran under token 1. | Nothing |
| No message runs with stale claims | `clients/conformance/stale.script` | One did, in a handover. | The script speaks version 2, so the release's own `known_issue_` test ran. |
| A drained node stays drained | `a_drained_node_stays_out_if_it_is_killed_and_its_supervisor_starts_it` | It came back active. | Nothing but the way to leave `supervised` out |
| A large cluster needs zones | `the_twentieth_node_must_name_its_zone` | The node wasn't refused. | Nothing |
| Disks that go back are noticed | `disks_that_go_back_together_by_one_checkpoint_stop_their_actors` | An actor ran without an acknowledged turn. | Its text of eb92d394 |
| Timers follow one clock | `a_timer_is_on_time_though_all_machines_were_paused_together`, `no_timer_is_late_because_a_machine_was_paused_with_all_its_neighbours` | They fired late, after 35 and 22 s. | The release has them, as `known_issue_`. |
| No false `on_away` after a death | `an_owner_that_was_declared_dead_takes_no_connected_client_for_away` | A connected client was taken for away. | The same |
| No expiry behind a node's own work | `a_session_does_not_expire_while_the_repeat_of_its_join_is_behind_other_work` | The session expired. | Nothing |
| Nor behind unread messages | `a_join_does_not_wait_behind_messages_for_another_actor` | The join expired. | The release has its story, as `known_issue_`. |
| Data is erased beside a stopped actor | `deleted_data_leaves_an_object_that_has_another_actors_damaged_bytes`, `a_deleted_actors_data_is_erased_though_its_next_life_waits_for_a_build` | It was still there. | The release has them, as `known_issue_`. |

## What shows less than it seems to

- `a_token_that_covers_less_lets_the_messages_before_it_run_and_no_later_one` passes at b810d9e1 too. So do the two stories in which an effect must run again.
  They guard today's design, and are no evidence of a fix.
- `actor delete --for-good` is new, so its test can't run there. Nor can the tests in `crates/credentials/tests/credentials/files.rs`, whose reader is new.
- The C# test ran on Mono, where a task shows the fault only under another context than the poll's. Microsoft's runtime was not tried.

## The first cases, again

The cases that found the losses ran at 06a217cc, on real processes with default settings. Their game got `#[data]` in place of serde's derives, and so has no `untagged` or `skip`.

| case | at b810d9e1 | now |
| --- | --- | --- |
| A room broadcasts 5,000 lines a second, and its players' path is silent for 4 s | 12 of 12 were closed | 0 of 12, and none lacks a line |
| The same for 8 s | 4 of 4 | 0 of 4 |
| Their node is drained, killed or switched off, or the room's is switched off | None was closed | 0 of 16; the drain's run reached only 2,100 lines a second |
| TypeScript gets an id of 64 bits, and sends it back | Another player's id | The same id |
| Ten asks for 1 MB each, at actors of one node | One or two answers were lost | All came, also at 20 Mbit/s |
| A state after a drain, a sleep and another message's panic | It had changed | It is the same |
| All four disks go back by 1 or 3 s | Counters went back without a word, in four tries of eight | The actors stop and status says why, in both tries |
| Two of four go back by 1, 3 or 8 s | All were right | All are right |
