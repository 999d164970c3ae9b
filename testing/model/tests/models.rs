//! The design keeps its promises, and needs each of its rules for that.
//!
//! `cargo test -p decant-model -- --nocapture` prints the counts and the counterexamples.

use decant_model::founding::{self, Founding};
use decant_model::front::{self, Front};
use decant_model::garbage::{self, Garbage};
use decant_model::groups::{self, Groups};
use decant_model::handoff::{self, Handoff};
use decant_model::leases::{self, Leases};
use decant_model::partitions::checkpoints::{self, Checkpoints};
use decant_model::partitions::links::{self, Links, Story};
use decant_model::relays::{self, Relays};
use decant_model::rewinds::{self, Rewinds};
use decant_model::sealing::{self, Sealing};
use decant_model::sockets::{self, Sockets};
use decant_model::{Counterexample, PROGRESS, check};

const ONE_MOVE: Handoff =
    Handoff { nodes: 3, moves: 1, deaths: 2, turns: 2, reshapes: 0, flaw: None };
const TWO_MOVES: Handoff = Handoff { moves: 2, deaths: 1, turns: 1, ..ONE_MOVE };
const RESHAPED: Handoff = Handoff { deaths: 1, turns: 1, reshapes: 2, ..ONE_MOVE };
const TWO_REWINDS: Rewinds = Rewinds { asks: 2, deaths: 2, moves: 0, flaw: None };
const REWIND_AND_MOVE: Rewinds = Rewinds { deaths: 1, moves: 1, ..TWO_REWINDS };
const RELAYS: Relays = Relays { transactions: 3, faults: 2, flaw: None };
const RETURN: Checkpoints = Checkpoints { stays: 2, turns: 1, cuts: 2, flaw: None };
const GROUP: Groups = Groups { turns: 3, deaths: 1, moves: 1, flaw: None };
const LOST: &str = "nothing acknowledged is lost";

#[track_caller]
fn holds(name: &str, result: Result<usize, Counterexample>) {
    println!("{name}: {} states", result.unwrap());
}

#[track_caller]
fn breaks(flaw: impl std::fmt::Debug, promise: &str, result: Result<usize, Counterexample>) {
    println!("{flaw:?}: {result:?}");
    assert_eq!(result.map_err(|found| found.promise), Err(promise), "{flaw:?}");
}

#[test]
fn a_move_survives_the_death_of_any_two_nodes() {
    holds("one move", check(ONE_MOVE));
}

#[test]
fn a_move_survives_what_an_earlier_one_left_behind() {
    holds("two moves", check(TWO_MOVES));
}

#[test]
fn generations_rise_across_splits_and_merges() {
    holds("split and merge", check(RESHAPED));
}

#[test]
fn the_handoff_needs_each_of_its_rules() {
    use handoff::Flaw::*;
    for (flaw, size, promise) in [
        (NoFence, ONE_MOVE, LOST),
        (OpenUnclaimed, ONE_MOVE, "one owner"),
        (ResumeOnTimeout, ONE_MOVE, "one owner"),
        (RenounceUncommitted, ONE_MOVE, "one owner"),
        (SettleUncommitted, ONE_MOVE, LOST),
        (MoveUnrepaired, TWO_MOVES, "rising generations"),
        (MoveWhileReshaping, RESHAPED, "rising generations"),
        (RecoverTooLow, ONE_MOVE, "rising generations"),
        (InheritUncommitted, ONE_MOVE, LOST),
        (SourceInherits, Handoff { deaths: 1, turns: 0, ..ONE_MOVE }, PROGRESS),
        (HandBackBlindly, ONE_MOVE, LOST),
        (TrustOldHold, TWO_MOVES, LOST),
        (DeleteSourceLog, ONE_MOVE, LOST),
    ] {
        breaks(flaw, promise, check(Handoff { flaw: Some(flaw), ..size }));
    }
}

#[test]
fn sealing_finds_every_committed_batch() {
    holds("sealing", check(Sealing { batches: 2, trims: false, flaw: None }));
}

#[test]
fn sealing_finds_every_committed_batch_of_a_log_that_is_trimmed() {
    holds("sealing with trims", check(Sealing { batches: 2, trims: true, flaw: None }));
}

#[test]
fn sealing_needs_each_of_its_rules() {
    use sealing::Flaw::*;
    for flaw in
        [NoSync, AppendAfterSeal, AnswerBeforeSync, TrustRestarted, TrustOwnRestart, TwoBadDisks]
    {
        breaks(flaw, LOST, check(Sealing { batches: 1, trims: false, flaw: Some(flaw) }));
    }
    for (flaw, promise) in [(FreeWithoutRecord, PROGRESS), (FreeBeforeUpload, LOST)] {
        breaks(flaw, promise, check(Sealing { batches: 1, trims: true, flaw: Some(flaw) }));
    }
}

#[test]
fn a_writer_is_replaced_only_after_its_lease_whichever_zone_dies_stalls_or_is_cut_off() {
    holds("leases", check(Leases { flaw: None }));
}

#[test]
fn the_lease_needs_each_of_its_rules() {
    use leases::Flaw::*;
    for flaw in
        [TrustTheRefusal, HeedTheLastAnswer, RestartForgets, TakeMoreThanAsked, CountFromTheCommit]
    {
        breaks(flaw, "one owner", check(Leases { flaw: Some(flaw) }));
    }
    breaks(ShareAZone, PROGRESS, check(Leases { flaw: Some(ShareAZone) }));
}

#[test]
fn only_one_copy_of_a_socket_ever_sends() {
    holds("sockets", check(Sockets { attempts: 4, records: 4, flaw: None }));
}

#[test]
fn the_release_of_sockets_needs_each_of_its_rules() {
    use sockets::Flaw::*;
    for (flaw, promise) in [
        (WakeOnTimeout, "no nonce repeats"),
        (TakeBackReleased, "no nonce repeats"),
        (DropOnTimeout, PROGRESS),
        (UnnumberedAttempts, "no nonce repeats"),
    ] {
        breaks(flaw, promise, check(Sockets { attempts: 2, records: 2, flaw: Some(flaw) }));
    }
}

#[test]
fn the_collector_deletes_nothing_that_a_move_a_recovery_or_a_backup_needs() {
    holds("garbage", check(Garbage { moves: 1, deaths: 1, flaw: None }));
}

#[test]
fn the_collector_needs_each_of_its_rules() {
    use garbage::Flaw::*;
    for flaw in [
        ListLast,
        NoPin,
        AnswerUnpinned,
        NoConfirmation,
        IgnoreDead,
        IgnoreLateUpload,
        IgnoreLateDeath,
        ForgetBeforeTrim,
        ForgetDuringMove,
        ForgetDuringBackup,
    ] {
        let model = Garbage { moves: 1, deaths: 1, flaw: Some(flaw) };
        breaks(flaw, "nothing that is needed is deleted", check(model));
    }
}

#[test]
fn a_rewind_takes_back_only_what_was_shown() {
    holds("two rewinds", check(TWO_REWINDS));
    holds("a rewind and a move", check(REWIND_AND_MOVE));
}

#[test]
fn a_real_time_match_needs_each_of_its_rules() {
    use rewinds::Flaw::*;
    const MIXED: &str = "a client never mixes two histories";
    const FINAL: &str = "an acknowledged answer is final";
    for (flaw, promise) in [
        (GiveUnsaved, "the wallet has no loot that was taken back"),
        (ConfirmUnsaved, LOST),
        (AcknowledgeUnsaved, FINAL),
        (MoveUnsaved, MIXED),
        (NoRewind, MIXED),
        (NoSkip, MIXED),
        (ShowUnsavedRewind, MIXED),
        (AcknowledgeBeforeRewind, FINAL),
    ] {
        let size = if flaw == MoveUnsaved { REWIND_AND_MOVE } else { TWO_REWINDS };
        breaks(flaw, promise, check(Rewinds { flaw: Some(flaw), ..size }));
    }
}

#[test]
fn a_relay_that_dies_stalls_or_is_cut_off_costs_only_time() {
    holds("relays", check(RELAYS));
}

#[test]
fn the_relays_need_each_of_their_rules() {
    use relays::Flaw::*;
    const REAL: &str = "a view is a state that the directory had";
    for (flaw, promise) in [
        (SkipGaps, REAL),
        (TakeOld, REAL),
        (MergeOnlyTheLast, REAL),
        (NoProbe, PROGRESS),
        (NoLastResort, PROGRESS),
    ] {
        breaks(flaw, promise, check(Relays { flaw: Some(flaw), ..RELAYS }));
    }
}

#[test]
fn a_fronts_address_moves_without_a_dropped_packet_and_outlasts_deaths() {
    holds("a front", check(Front { deaths: 2, flaw: None }));
}

#[test]
fn a_front_needs_each_of_its_rules() {
    use front::Flaw::*;
    for flaw in [AnnounceEarly, NoCopies, TrustTheHook, HandBackAnnounced] {
        breaks(flaw, "only a death drops a packet", check(Front { deaths: 0, flaw: Some(flaw) }));
    }
    breaks(AnnounceOnce, PROGRESS, check(Front { deaths: 1, flaw: Some(AnnounceOnce) }));
}

#[test]
fn a_cluster_is_founded_once_though_founders_double_die_and_are_cut_off() {
    holds("founding", check(Founding { flaw: None }));
}

#[test]
fn a_founding_needs_each_of_its_rules() {
    use founding::Flaw::*;
    for (flaw, promise) in [
        (NoStandIn, PROGRESS),
        (WriteBlindly, "one owner"),
        (WriteUncommitted, PROGRESS),
        (NoProxy, PROGRESS),
    ] {
        breaks(flaw, promise, check(Founding { flaw: Some(flaw) }));
    }
}

#[test]
fn partitions_share_a_log_and_its_checkpoints_though_a_shard_leaves_one_and_returns_to_another() {
    holds("a shard that returns", check(RETURN));
}

#[test]
fn a_shared_checkpoint_needs_each_of_its_rules() {
    use checkpoints::Flaw::*;
    for (flaw, promise) in [
        (ReleaseAll, LOST),
        (CutAtOnce, "a turn applies to its own state"),
        (NoBarrier, LOST),
        (KeepPieces, LOST),
        (ChangesByPartition, LOST),
        (SkipUnchanged, LOST),
        (FreeBeforeLogged, LOST),
        (NoteAtOwner, LOST),
    ] {
        breaks(flaw, promise, check(Checkpoints { flaw: Some(flaw), ..RETURN }));
    }
}

#[test]
fn partitions_keep_the_orders_that_a_link_promises() {
    for story in [Story::Letters, Story::Attaches, Story::Move] {
        holds(&format!("{story:?}"), check(Links { story, flaw: None }));
    }
}

#[test]
fn a_shared_link_needs_each_of_its_rules() {
    use links::Flaw::*;
    const CAUSE: &str = "a backup has no effect without its cause";
    const COMMIT: &str = "a receiver knows the commit of each letter";
    const ATTACH: &str = "an answer overtakes no attach";
    for (flaw, story, promise) in [
        (StampAtTheTurn, Story::Letters, CAUSE),
        (CutAtThePartition, Story::Letters, CAUSE),
        (TableApart, Story::Move, "a backup has every shard"),
        (OneTellsOfTheCommit, Story::Letters, COMMIT),
        (KeepTheLastCommit, Story::Letters, COMMIT),
        (FirstAnswers, Story::Attaches, ATTACH),
        (AnswerOvertakes, Story::Attaches, ATTACH),
    ] {
        breaks(flaw, promise, check(Links { story, flaw: Some(flaw) }));
    }
}

#[test]
fn a_letter_within_a_group_may_run_before_its_turn_is_committed() {
    holds("a group", check(GROUP));
}

#[test]
fn early_letters_need_each_of_their_rules() {
    use groups::Flaw::*;
    const CAUSE: &str = "no turn is kept without its cause";
    for (flaw, promise) in [
        (RunUnlogged, CAUSE),
        (RouteEarly, CAUSE),
        (MoveApart, CAUSE),
        (ShowUnsaved, "nothing that was shown is lost"),
        (CaptureLate, CAUSE),
        (TakeAnyForwarded, CAUSE),
    ] {
        breaks(flaw, promise, check(Groups { flaw: Some(flaw), ..GROUP }));
    }
}
