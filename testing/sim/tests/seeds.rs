//! A slice of the seeds, and a family of plans for each bug that the seeds have found.
//!
//! A bare seed would stop showing its bug at the next change to the protocol. `make mutants` puts
//! each bug back, and shows that its family still finds it.

use decant_core::api::config::Config;
use decant_core::api::tuning::credit::Credit;
use decant_sim::{Fault, Plan, RealTime, Totals, Trace, run, sweep};

#[track_caller]
fn keeps_every_promise(seeds: u64, plan: fn(u64) -> Plan) -> Totals {
    let (totals, failures) = sweep(0..seeds, plan, 4, 1);
    if let Some(failure) = failures.first() {
        // The story of the run is shown with the failure.
        _ = run(plan(failure.seed), Trace::Story);
        panic!("seed {} of this family: {:?}", failure.seed, failure.violation);
    }
    totals
}

/// A short, dense storm of a few faults.
fn family(seed: u64, faults: &[Fault]) -> Plan {
    let mut plan = Plan { storm: 3_000_000, fault_gap: 300_000, ..Plan::with_usual_tuning(seed) };
    (plan.nodes, plan.config.replicas, plan.faults) = (5, 3, faults.to_vec());
    Plan { early: false, heavy: false, ..plan }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let (totals, failures) = sweep(0..500, Plan::of, 4, 3);
    let failures: Vec<_> = failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_every_rare_path_was_reached(&totals);
}

/// All other nodes are drained when the last one's disk fails, and it restarts itself cordoned.
#[test]
fn players_finish_once_the_node_whose_disk_had_failed_is_uncordoned() {
    keeps_every_promise(1, |_| Plan {
        partitions: 1,
        thread_lag: 0,
        has_groups: false,
        ..Plan::of(40_204_832)
    });
}

/// The actor can't run when its visit is given up, so no later visit counts it anew.
#[test]
fn the_budget_counts_the_interims_of_a_visit_that_hung() {
    keeps_every_promise(1, |_| Plan { sends_heartbeats: false, ..Plan::of(7_400_765) });
}

#[test]
fn objects_are_blanked_beside_damaged_actors_while_shards_move_and_nodes_die() {
    let totals = keeps_every_promise(100, |seed| {
        use Fault::{ClockJump, Crash, DamageObject, Move};
        let mut plan =
            family(seed, &[DamageObject, DamageObject, DamageObject, Move, Crash, ClockJump]);
        let config = &mut plan.config;
        [config.sleep_after, config.garbage_interval, config.checkpoint_interval] =
            [200, 200, 500].map(std::time::Duration::from_millis);
        config.erase_within = config.least_erase_within();
        Plan { storm: 12_000_000, actors: 30, ..plan }
    });
    assert!(totals.covered["objects blanked"] > 0, "no object was blanked");
}

#[test]
fn nodes_die_and_drain_while_two_zones_have_lost_each_other() {
    let totals = keeps_every_promise(20, |seed| {
        let mut plan = family(seed, &[Fault::Move, Fault::Drain, Fault::Join]);
        plan.config.replicas = 3;
        plan.part_zones(&mut fastrand::Rng::with_seed(seed));
        plan
    });
    assert_eq!(totals.covered["deaths between parted zones"], 20);
}

#[test]
fn groups_stay_whole_and_lose_nothing_while_their_logs_lag() {
    keeps_every_promise(60, |seed| {
        use Fault::{Backup, Crash, Drain, Move, OneWayCut, SlowDisk};
        let plan = family(seed, &[Move, Move, Drain, Crash, SlowDisk, OneWayCut, Backup]);
        let real_time = RealTime(fastrand::Rng::with_seed(seed).u16(..));
        Plan { has_groups: true, real_time, sync: 6_000, ambush_percent: 10, ..plan }
    });
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..10 {
        assert_eq!(run(Plan::of(seed), Trace::Off), run(Plan::of(seed), Trace::Off));
    }
}

#[test]
fn the_first_shard_survives_a_trim_during_the_founding() {
    keeps_every_promise(100, |seed| {
        let mut plan =
            Plan { nodes: 7, directory_latency: 20_000, ..family(seed, &[Fault::Blackout]) };
        plan.config.log_trim_bytes = 64 << 20;
        plan
    });
}

#[test]
fn a_node_whose_join_went_unanswered_keeps_running() {
    keeps_every_promise(40, |seed| family(seed, &[Fault::Join, Fault::DirectoryFlaky]));
}

#[test]
fn a_message_that_was_resent_to_a_fenced_shard_is_redirected_once() {
    keeps_every_promise(60, |seed| {
        let mut plan =
            family(seed, &[Fault::Move, Fault::Move, Fault::Drain, Fault::DirectoryFlaky]);
        plan.config.session_timeout = std::time::Duration::from_secs(4);
        Plan { ambush_percent: 10, ..plan }
    });
}

#[test]
fn every_player_gets_its_turn_at_a_mailbox_that_is_always_full() {
    keeps_every_promise(40, |seed| {
        let mut plan =
            Plan { players: 8, actors: 2, think: 20_000, ..family(seed, &[Fault::Move]) };
        (plan.latency, plan.storm, plan.heavy) = (4_000, 4_000_000, false);
        plan.config.tuning.credit =
            Credit { allowance_bytes: 0, mailbox_bytes: 200, ..Config::default().tuning.credit };
        plan
    });
}

#[test]
fn every_actor_gets_its_turn_at_a_pool_of_mail_that_is_always_empty() {
    keeps_every_promise(40, |seed| {
        let mut plan =
            Plan { players: 8, actors: 8, think: 20_000, ..family(seed, &[Fault::Move]) };
        (plan.latency, plan.storm, plan.heavy) = (4_000, 4_000_000, false);
        plan.config.tuning.credit =
            Credit { allowance_bytes: 0, mail_pool_bytes: 200, ..Config::default().tuning.credit };
        plan
    });
}

#[test]
fn a_late_join_brings_no_removed_node_back() {
    keeps_every_promise(60, |seed| {
        let faults = [Fault::Join, Fault::Drain, Fault::DirectoryFlaky];
        Plan { storm: 6_000_000, players: 1, ambush_percent: 10, ..family(seed, &faults) }
    });
}

#[test]
fn a_node_that_is_closing_its_log_founds_no_cluster() {
    keeps_every_promise(1500, |seed| {
        let faults = [Fault::FailDisk, Fault::Blackout];
        let mut plan = Plan { early: true, players: 0, ..family(seed, &faults) };
        (plan.storm, plan.fault_gap, plan.ambush_percent) = (250_000, 250_000, 10);
        Plan { directory_latency: 20_000, latency: 300, sync: 100, ..plan }
    });
}

#[test]
fn no_client_is_sent_away_while_every_node_drains() {
    keeps_every_promise(100, |seed| {
        let faults = vec![
            Fault::Drain,
            Fault::Drain,
            Fault::Join,
            Fault::DirectoryCut,
            Fault::DirectoryFlaky,
        ];
        Plan {
            seed,
            faults,
            storm: 2_000_000,
            fault_gap: 30_000,
            ..Plan::with_usual_tuning(75_935)
        }
    });
}

#[test]
fn moves_go_on_while_an_outage_of_the_store_fills_the_logs() {
    fn with_a_small_log(seed: u64) -> Plan {
        let mut plan = family(seed, &[Fault::Move, Fault::StoreOutage]);
        plan.config.log_limit_bytes = 16 << 10;
        plan
    }
    keeps_every_promise(20, with_a_small_log);
    // Only an actor that runs ahead owes the target anything.
    keeps_every_promise(20, |seed| Plan { real_time: RealTime(!0), ..with_a_small_log(seed) });
}

#[test]
fn a_door_that_failed_to_open_moves_no_socket_until_it_has() {
    keeps_every_promise(60, |seed| family(seed, &[Fault::Drain, Fault::Join, Fault::DoorFailure]));
}

#[test]
fn no_node_is_given_up_for_being_slow() {
    keeps_every_promise(100, |seed| {
        let faults = [Fault::Move, Fault::Drain, Fault::Join, Fault::SlowNode, Fault::SlowLink];
        let mut plan = Plan { storm: 8_000_000, fault_gap: 1_000_000, ..family(seed, &faults) };
        plan.config.tuning.health.checkup_every = std::time::Duration::from_millis(100);
        plan
    });
}

#[test]
fn logs_that_were_trimmed_without_the_directory_are_recovered_and_backed_up() {
    use Fault::*;
    let totals = keeps_every_promise(120, |seed| {
        let others = [Crash, Blackout, LoseDisk, Backup, SlowDisk, StoreOutage, Pause, FailDisk];
        let other = |shift: u64| others[(seed >> shift) as usize % others.len()];
        let faults = [Move, Drain, DirectoryOutage, DirectoryCut, Crash, other(0), other(3)];
        let mut plan = Plan { storm: 6_000_000, ..family(seed, &faults) };
        plan.config.checkpoint_interval = std::time::Duration::from_millis(50);
        plan
    });
    let trims = totals.covered.get("trims without the directory");
    assert!(trims >= Some(&100), "only {trims:?} were trimmed");
}

/// Nearly every actor's tail is long enough to go through the store, and coordinators stand in.
#[test]
fn long_tails_are_recovered_though_nodes_lose_the_store_and_their_reads() {
    use Fault::*;
    keeps_every_promise(60, |seed| {
        let faults = [Move, Crash, StoreCut, StoreCut, StoreFlaky, FailReads, OneWayCut];
        let mut plan = Plan { storm: 10_000_000, fault_gap: 1_000_000, ..family(seed, &faults) };
        plan.config.log_trim_bytes = 4 << 10;
        plan.config.checkpoint_interval = std::time::Duration::from_secs(4);
        plan.config.garbage_interval = std::time::Duration::from_millis(200);
        plan
    });
}

/// Too few of the first seeds undo a release with its states left behind.
#[test]
fn an_actor_that_only_a_newer_game_can_read_waits_for_it() {
    let totals = keeps_every_promise(40, |seed| Plan {
        storm: 20_000_000,
        fault_gap: 3_000_000,
        ambush_percent: 0,
        ..family(seed, &[Fault::Move, Fault::Upgrade])
    });
    let waits = totals.covered.get("actors that waited for a reader");
    assert!(waits >= Some(&10), "only {waits:?} waited");
}

#[test]
fn no_actor_waits_if_a_release_that_only_added_a_field_is_undone() {
    let totals = keeps_every_promise(40, |seed| Plan {
        storm: 10_000_000,
        fault_gap: 1_000_000,
        changes_rooms: false,
        real_time: RealTime(0b1001),
        ..family(seed, &[Fault::Move, Fault::Drain, Fault::Upgrade])
    });
    assert_eq!(totals.covered.get("actors that waited for a reader"), None);
    assert!(totals.covered.contains_key("releases undone"));
}

#[test]
fn mirrors_are_right_through_crashes_cuts_and_releases() {
    use Fault::*;
    let totals = keeps_every_promise(60, |seed| Plan {
        watches: true,
        real_time: RealTime(0b101),
        ..family(seed, &[Move, Drain, Crash, Pause, OneWayCut, Upgrade, PlayerTrouble])
    });
    assert!(totals.covered["later whole views"] >= 30, "{totals:?}");
}

#[test]
fn no_move_drain_or_absence_costs_a_whole_view() {
    use Fault::*;
    let totals = keeps_every_promise(60, |seed| {
        let mut plan = family(seed, &[Move, Move, Drain, Join, PlayerTrouble]);
        plan.config.memory_bytes = Config::default().memory_bytes;
        Plan { watches: true, real_time: RealTime(0b101), ..plan }
    });
    assert!(totals.covered["patches to views"] >= 5000, "{totals:?}");
    assert_eq!(totals.covered.get("later whole views"), None);
}

/// Windows of 200 bytes carry less than these players cause. Their backlog grows, though it never stands still.
#[test]
#[should_panic(expected = "waited")]
fn known_issue_no_player_waits_long_behind_tiny_pools() {
    keeps_every_promise(4, |seed| Plan { seed, think: 20_000, ..Plan::of(7_304_195) });
}

/// A check proves nothing about what never happens.
fn assert_every_rare_path_was_reached(totals: &Totals) {
    let rare = [
        "answers taken back",
        "backfills",
        "clean stops",
        "clients' mail that a link dropped",
        "compactions",
        "deaths with a long tail",
        "drains without the store",
        "early sleeps",
        "failed reads",
        "fetches",
        "heartbeats",
        "hung jobs",
        "inputs left parked",
        "interims",
        "summaries",
        "lasting faults endured",
        "letters held back",
        "mail that waited for credit",
        "nodes seen emptying themselves",
        "objects deleted",
        "patches followed",
        "plain clients closed by a rewind",
        "proofs on a copy of the store",
        "quarantines lifted",
        "relays shunned",
        "releases undone",
        "restores",
        "retries by the operator",
        "sleepers with parked inputs",
        "sleeps",
        "slow reads",
        "stalls of nodes that were safe to switch off",
        "trims without the directory",
        "undos",
        "updates from relays",
    ];
    let missed = rare.iter().filter(|what| totals.covered.get(*what).is_none_or(|it| *it == 0));
    assert_eq!(missed.collect::<Vec<_>>(), Vec::<&&str>::new());
}
