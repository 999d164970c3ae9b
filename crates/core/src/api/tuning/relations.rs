//! How the numbers must relate. Whoever changes one learns here what else counts on it.

use super::liveness::{PING_INTERVAL, TICK};
use super::{
    Tuning, actors, doors, drains, fits, gateway, handoff, health, limits, log, mail, objects,
    operator, pace, placement, recovery, secs, snapshots, usage,
};

impl Tuning {
    /// Panics unless the numbers fit together.
    pub const fn check(&self) {
        self.check_credit();
        self.check_drains();
        self.check_handoff();
        self.check_doors();
        self.check_log();
        self.check_placement();
        self.check_objects();
    }

    const fn check_credit(&self) {
        let it = &self.credit;
        let (player, backend) = it.unwritten_bytes;
        assert!(it.allowance_bytes <= player && player <= backend, "an allowance must be usable");
        assert!(2 * backend <= it.output_pool_bytes, "one connection must not empty the pool");
        assert!(it.free_resend_bytes <= it.paid_resend_bytes, "paying must not buy less");
        assert!(it.paid_resend_bytes as usize <= player, "a resend must fit its connection");
    }

    const fn check_drains(&self) {
        let it = &self.drains;
        let (data, clients) = it.planned_percent;
        assert!(data <= clients, "data goes first");
        assert!(it.notice_percent < clients && clients <= 75, "stragglers need time too");
        assert!(1 <= it.departures.0 && it.departures.0 <= it.departures.1, "haste is no slower");
        assert!(fits(1, it.lull, it.longest_burst), "a burst must be able to end by a lull");
        assert!(fits(10, it.longest_burst, it.drain_within), "waiting must not use a drain up");
        let ask_again = self.gateway.ask_again_after;
        assert!(fits(10, ask_again, it.drain_within), "a client must be asked several times");
        assert!(fits(2, ask_again, gateway::PASS_LIFE), "a pass must last until the next comes");
        assert!(self.gateway.refreshes_per_timeout >= 3, "a session must survive a lost refresh");
    }

    const fn check_handoff(&self) {
        let it = &self.handoff;
        let (least, most) = it.wait_for_claim;
        assert!(fits(1, least, most) && most.as_millis() < 2000, "promise 6 allows a pause of 2 s");
        assert!(1 <= it.arrivals_at_once, "a node must take shards in");
        assert!(it.arrivals_at_once <= it.recoveries_at_once, "a dead node's shards come first");
    }

    const fn check_doors(&self) {
        let it = &self.doors;
        assert!(it.renewals >= 3, "a door must go on answering if a renewal is late");
        assert!(1 <= it.max_departures, "doors must be able to leave");
        assert!(
            fits(10, it.least_rest, doors::SILENCE_TIMEOUT),
            "a rest must not pass for silence"
        );
    }

    const fn check_log(&self) {
        let it = &self.log;
        assert!(it.renewals_per_lease >= 3, "a lease must outlast a late renewal");
        let in_flight = it.batches_in_flight as u64;
        assert!(1 <= in_flight && in_flight < log::MAX_IN_FLIGHT, "a slow replica may lag behind");
        assert!(
            2 * it.ticks_to_ask_again < log::TICKS_TO_ASK_ANOTHER,
            "a reader asks before it leaves"
        );
        assert!(fits(2, it.wait_for_checkpoint, log::SLOW_REPLICA), "a new replica gets its data");
        let kept = it.keep_draining_replica_for;
        assert!(fits(2, kept, self.drains.drain_within), "drains must not wait for each other");
    }

    const fn check_placement(&self) {
        let it = &self.placement;
        assert!(fits(3, it.survey_every, placement::REPORT_LASTS), "a report outlasts a lost one");
        assert!(fits(1, placement::SURVEY_TIME, it.invite_every), "a survey ends before the next");
        assert!(fits(1, it.calm, it.merge_after), "shards are balanced before they are merged");
        assert!(fits(1, TICK, self.health.checkup_every), "checkups are made on ticks");
        let retry = self.operator.move_request_retry;
        assert!(fits(10, retry, operator::MOVE_REQUEST_TIMEOUT), "an ordered move gets many tries");
    }

    const fn check_objects(&self) {
        let it = &self.objects;
        assert!(
            2 * it.tries_at_once <= objects::GETS_AT_ONCE,
            "sound objects need connections too"
        );
        assert!(it.small_bytes < objects::OBJECT_BYTES as u64, "a full object is never merged");
    }
}

/// Time, and signs of life.
const _: () = {
    assert!(PING_INTERVAL.as_millis().is_multiple_of(TICK.as_millis()), "pings go out on ticks");
    assert!(
        fits(1, handoff::LONGEST_TURN_BEHIND_FENCE, handoff::TIME_TO_CLAIM),
        "a fence is lifted before an outage of the directory would call its move off"
    );
    assert!(
        fits(pace::MOST_STRETCH, handoff::LONGEST_SOURCE_SILENCE, handoff::RENUNCIATION_KEPT),
        "a target remembers a move for longer than it waits for one"
    );
    assert!(fits(2, handoff::TIME_TO_CLAIM, secs(2)), "promise 6 allows a pause of 2 s");
    assert!(mail::TICKS_TO_RESEND <= mail::MOST_TICKS_TO_RESEND, "resends only get rarer");
    assert!(
        fits(1, mail::LONGEST_RESEND, actors::LONGEST_SWEEP),
        "a gateway attaches again within a sweep, before its session counts as away"
    );
    assert!(actors::SWEEPS_TO_ATTACH < actors::LEAST_SWEEPS_TO_EXPIRE, "away comes before expired");
    assert!(fits(1, recovery::SEAL_PAUSE, recovery::WAIT_FOR_SEALS), "a pause is no alarm");
    assert!(
        fits(1, gateway::REMINDER_PAUSES.0, gateway::FIRST_REMINDER),
        "reminders repeat in time"
    );
    assert!(
        fits(drains::TICKS_OF_THE_LAST_CALL as u32, TICK, drains::LONGEST_LAST_CALL),
        "the last clients are closed before the deadline"
    );
};

/// Sickness.
const _: () = {
    use health::{EMPTIES_AT, PROBATION, SICK_AT};
    assert!(1 < SICK_AT, "one bad round may be a freeze");
    assert!(SICK_AT < EMPTIES_AT, "a node is named before it empties itself");
    assert!(EMPTIES_AT < PROBATION, "getting well takes longer than falling sick");
};

/// The pace, and what is worth moving.
const _: () = {
    use pace::{FIRST_HALVINGS, MOST_HALVINGS, ROUTINE_HALVINGS, SLOWEST_COMMIT};
    assert!(
        FIRST_HALVINGS <= ROUTINE_HALVINGS && ROUTINE_HALVINGS < MOST_HALVINGS,
        "routine work is slower than a drain, and pressure can slow it further"
    );
    assert!(fits(5, pace::WAIT_TOLERANCE, SLOWEST_COMMIT), "a slow commit must count");
    assert!(
        SLOWEST_COMMIT.as_millis() * pace::PEAKS_PER_DEADLINE as u128 <= 250,
        "slow commits alone must not delay the recovery of a dead node noticeably"
    );
    assert!(placement::SHARE_TOLERANCE > 1.0, "moving a unit must improve the balance");
    assert!(usage::GAIN < 1.0, "a heavy actor must not move back and forth");
    assert!(usage::HOT < usage::MOVES_ALONE, "an actor that moves alone is placed by its CPU time");
    assert!(fits(1, usage::UNEVEN_AGAIN_FOR, usage::UNEVEN_FOR), "the first move needs most proof");
};

/// Sizes, and the object store.
const _: () = {
    assert!(limits::MAX_BODY_BYTES < log::UNCOMMITTED_BYTES, "one message must not stop all turns");
    assert!(log::MAX_BYTES_IN_FLIGHT < log::RETAINED_BYTES, "what is in flight is still retained");
    assert!(doors::BATCH_SIZES.0 <= doors::BATCH_SIZES.1, "a batch only grows");
    assert!(fits(1, doors::BATCH_TIMEOUTS.0, doors::BATCH_TIMEOUTS.1), "its timeout only grows");
    assert!(doors::RECENT_BATCHES <= doors::REMEMBERED_BATCHES, "recent batches are remembered");
    assert!(snapshots::LEAST_ENTRY_BYTES <= snapshots::MOST_ENTRY_BYTES, "these are bounds");
    let (at_first, when_behind) = objects::GETS_AHEAD;
    assert!(
        at_first <= when_behind && when_behind < objects::GETS_AT_ONCE,
        "loading ahead leaves room for the actors that players wait for"
    );
    assert!(objects::GAP_BYTES < objects::JOINED_BYTES, "a joined read can span a gap");
    assert!(fits(2, objects::ANSWERS_WITHIN, objects::PIN_LASTS), "a pin outlasts a round");
};
