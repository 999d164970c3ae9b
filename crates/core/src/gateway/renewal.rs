//! Replaces the token of an open connection, and reminds clients to send a new one in time.
//!
//! The gateway says when it is time, so that a client needs neither a right clock nor a JWT parser.
//!
//! A renewal counts in order with each channel's messages. A channel keeps its older bearer until the messages
//! from before have run, and its later messages wait for that. If the claims are the same, nothing waits.
//!
//! An actor takes no new claims from an expired token. But a token counts as it was when its channel got it. So if it
//! has expired only while it waited for its turn, the gateway answers the actor's refusal by vouching for it.

use std::sync::Arc;

use decant_wire::{Channel, Code, DoorFrame, Failure};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::admission::{expired, refusal};
use super::channel::{ChannelState, Stage};
use super::expiry::Standing;
use super::recall::Recall;
use super::watchlist::Watchlist;
use super::{Connection, Gateway, send};
use crate::api::access::Refused;
use crate::api::client::{ClientAction, Grant, Recalled};
use crate::api::trust::KeyName;
use crate::api::tuning::gateway::{FIRST_REMINDER, OLDER_BEARER_BYTES, REMINDER_PAUSES, TRIAL};
use crate::api::tuning::liveness::TICK;
use crate::context::partition::Context;
use crate::driver::Action;
use crate::ids::{ClaimsMark, ConnectionId};
use crate::mail::{Bearer, Epoch, Expiry};
use crate::time::WallTime;
use crate::version::Since;

/// What a channel's messages up to `upto` run under.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct OlderBearer {
    /// Without one they are [void](super::recall).
    pub(super) bearer: Option<Arc<Bearer>>,
    /// It is the highest number if the next token doesn't cover the actor, which must never see that one's claims.
    pub(super) upto: u64,
    /// Whether its token had expired before the channel got it.
    pub(super) had_expired: bool,
}

impl Gateway {
    /// Answers a renewal that no frame is ahead of.
    pub(super) fn renew(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        checked: Result<Grant, Failure>,
    ) {
        let checked = checked.and_then(|new| self.check_grant(cx, &new).map(|()| new));
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let new = match checked.and_then(|new| connection.check_successor(cx, new)) {
            Ok(new) => new,
            Err(why) => {
                send(cx, id, DoorFrame::RenewFailed { why });
                return self.recall(cx, id, Recalled::Own);
            }
        };
        // If the login service hands out the same token again, the client must not be made to ask it
        // in a loop.
        let is_later = new.expires != connection.own_grant().expires;
        (connection.standing, connection.recall) = (Standing::Admitted, None);
        cx.act(Action::Client(id, ClientAction::ChangePayer(new.payer())));
        send(cx, id, DoorFrame::Renewed);
        self.go_by(cx, id, new);
        if is_later {
            self.plan_reminder(cx, id);
        }
    }

    /// Has a grant count for all that follows on a connection.
    pub(super) fn go_by(&mut self, cx: &mut Context, id: ConnectionId, grant: Grant) {
        let connection = self.connections.get_mut(&id).expect("its caller has found it");
        let old = std::mem::replace(&mut connection.grant, grant);
        connection.change_bearer(cx, id, old.has_expired(cx.now.wall), &mut self.shared.watched);
        connection.spend(cx, id, &mut self.shared);
        if !connection.grant.has_expired(cx.now.wall) {
            self.judge_waiting_joins(cx, id);
        }
        let connection = self.connections.get_mut(&id).expect("it was just found");
        connection.leave_what_is_not_covered(cx, id, &mut self.shared.watched);
    }

    /// Sets the first reminder for the connection's present token.
    pub(super) fn plan_reminder(&mut self, cx: &Context, id: ConnectionId) {
        let Some(connection) = self.connections.get(&id) else { return };
        let life = connection.own_grant().expires.since(cx.now.wall);
        self.remind_at(id, cx.now.wall + (life - FIRST_REMINDER.min(life / 2)));
    }

    pub(super) fn send_reminders(&mut self, cx: &mut Context) {
        let now = cx.now.wall;
        for _ in 0..cx.config.tuning.gateway.reminders_per_tick {
            let Some(&(_, id)) = self.reminders.first().filter(|(due, _)| *due <= now) else {
                return;
            };
            let expires = self.connections[&id].own_grant().expires;
            send(cx, id, DoorFrame::Expiring { seconds: expires.since(now).as_secs() as u32 });
            self.remind_at(
                id,
                now + now.since(expires).clamp(REMINDER_PAUSES.0, REMINDER_PAUSES.1),
            );
        }
    }

    fn remind_at(&mut self, id: ConnectionId, due: WallTime) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        self.reminders.remove(&(std::mem::replace(&mut connection.remind_at, due), id));
        self.reminders.insert((due, id));
    }
}

impl Connection {
    /// The keys of all tokens that its channels still go by.
    pub(super) fn keys(&self) -> impl Iterator<Item = &KeyName> {
        let older = self.channels.values().flat_map(|it| &it.older_bearers);
        let older = older.flat_map(|it| &it.bearer).map(|it| &it.key);
        older.chain([&self.grant.key, &self.own_grant().key])
    }

    fn check_successor(&self, cx: &mut Context, new: Grant) -> Result<Grant, Failure> {
        if !new.has_subject_of(&self.grant) || self.recall == Some(Recall::Stranger) {
            let reason = "a new token must have the same `sub` and `backend` as the one before";
            return Err(refusal(cx, Refused::BadToken, Code::Denied, reason));
        }
        if !new.has_expired(cx.now.wall) {
            return Ok(new);
        }
        // An earlier connection may have accepted the hello's token, which can then still resume.
        let may_resume = new == *self.own_grant()
            && self.standing != Standing::Admitted
            && self.channels.is_empty();
        let why = expired(cx);
        Err(if may_resume { Failure { code: Code::Expired, ..why } } else { why })
    }

    fn older_bearers(&mut self) -> impl Iterator<Item = &mut Arc<Bearer>> {
        self.channels
            .values_mut()
            .flat_map(|it| &mut it.older_bearers)
            .flat_map(|it| &mut it.bearer)
    }

    /// Leaves only the mark of claims that an earlier channel has too, so that an export has each once.
    pub(super) fn drop_repeated_claims(&mut self) {
        let mut marks = FxHashSet::default();
        for bearer in self.older_bearers().filter(|it| !marks.insert(it.mark)) {
            *bearer = Arc::new(Bearer {
                claims: String::new(),
                mark: bearer.mark,
                key: bearer.key.clone(),
            });
        }
    }

    pub(super) fn restore_repeated_claims(&mut self) {
        let (mut claims, mut shared) = (FxHashMap::default(), FxHashMap::default());
        for bearer in self.older_bearers() {
            let (mark, key) = (bearer.mark, bearer.key.clone());
            let claims = claims.entry(mark).or_insert_with(|| bearer.claims.clone());
            let whole = shared.entry((mark, key.0.clone()));
            *bearer = whole
                .or_insert_with(|| Arc::new(Bearer { claims: claims.clone(), mark, key }))
                .clone();
        }
    }

    /// Has its new grant count from each channel's next message on.
    fn change_bearer(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        had_expired: bool,
        watched: &mut Watchlist,
    ) {
        let old = std::mem::replace(&mut self.bearer, bearer_of(cx, &self.grant));
        let mut marks = FxHashSet::default();
        let mut size = |it: &Bearer| {
            size_of::<Bearer>() + if marks.insert(it.mark) { it.claims.len() } else { 0 }
        };
        let mut kept: usize = self.older_bearers().map(|it| size(it)).sum();
        for state in self.channels.values_mut() {
            let had_expired = had_expired && state.came_in_time.get().is_none();
            if old.mark != self.bearer.mark {
                state.came_in_time = Since::default();
            }
            state.note_token(cx, &self.grant);
            let upto = match self.grant.covers(&state.address) {
                true if old.mark == self.bearer.mark => continue,
                true => state.last_made(),
                false => u64::MAX,
            };
            let has_room = upto == u64::MAX || self.grant.backend || kept < OLDER_BEARER_BYTES;
            let is_needed = match state.older_bearers.back() {
                Some(last) => upto > last.upto,
                None => upto > state.last_settled() || state.is_joining(),
            };
            if is_needed && has_room {
                kept += size(&old);
                let bearer = Some(old.clone());
                state.older_bearers.push_back(OlderBearer { bearer, upto, had_expired });
            } else if is_needed {
                state.void(upto);
            }
        }
        self.follow_bearers(cx, id, Vec::from_iter(self.channels.keys().copied()), watched);
    }

    /// Has these channels speak for the bearers that are due, and tells their actors of a change.
    pub(super) fn follow_bearers(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        channels: impl IntoIterator<Item = Channel>,
        watched: &mut Watchlist,
    ) {
        // A new epoch, so that a late attach can't bring the old token's claims back.
        let hops = self.epoch.hops + 1;
        for channel in channels {
            let state = self.channels.get_mut(&channel).expect("its caller has found it");
            let was_held = !state.may_send_next();
            let is_new = state.take_bearer(&self.bearer, self.grant.has_expired(cx.now.wall));
            self.input.to_pay.extend((was_held && state.may_send_next()).then_some(channel));
            if is_new {
                (self.epoch.hops, state.has_new_bearer) = (hops, true);
                // Nobody pays for these, so a channel has only one on its way.
                if !state.download.is_attaching() {
                    state.attach(cx, self.epoch);
                }
                self.watch(id, channel, watched);
            }
        }
    }
}

impl ChannelState {
    /// Notes that its newest claims come with this token.
    pub(super) fn note_token(&mut self, cx: &Context, grant: &Grant) {
        if !grant.has_expired(cx.now.wall) {
            self.came_in_time = Since::new(cx.outlook.version, ());
        }
    }

    /// Whether the bearer that is due had a good token when the channel got it.
    fn has_timely_bearer(&self) -> bool {
        match self.older_bearers.iter().find(|it| it.bearer.is_some()) {
            Some(due) => !due.had_expired,
            None => self.came_in_time.get().is_some(),
        }
    }

    /// What its next attach or inquiry says of its token.
    pub(super) fn take_expiry(&mut self) -> Expiry {
        let (is_bound, mark) = (matches!(self.stage, Stage::Bound(_)), self.bearer.mark);
        if !self.has_expired_token {
            Expiry::Valid
        } else if self.speaks_for_nobody() {
            if is_bound { Expiry::Renewable } else { Expiry::Final }
        } else if is_bound && self.has_timely_bearer() {
            // Otherwise the session would count against its subject, as a good token's does.
            let is_refused = self.refused_claims.take() == Some(mark);
            if is_refused { Expiry::Valid } else { Expiry::Renewable }
        } else if TICK * self.silent_ticks < TRIAL {
            Expiry::Renewable
        } else {
            Expiry::Final
        }
    }

    /// Its actor has an open session with other claims, and won't take these from an expired token.
    pub(super) fn handle_refused_claims(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        mark: ClaimsMark,
    ) {
        self.refused_claims = Some(mark);
        if mark == self.bearer.mark && self.speaks_for_nobody() {
            self.leaving = true;
            self.leave_if_done(cx);
        } else if mark == self.bearer.mark && self.has_timely_bearer() {
            self.attach(cx, epoch);
            self.flight.begin_probe();
        }
    }

    /// Makes its messages up to this one void, as far as no older bearer has them.
    pub(super) fn void(&mut self, upto: u64) {
        // The highest number would never be outlived.
        let upto = upto.min(u64::MAX - 1);
        if upto > self.older_bearers.back().map_or(self.last_settled(), |it| it.upto) {
            if self.older_bearers.back().is_some_and(|it| it.bearer.is_none()) {
                self.older_bearers.pop_back();
            }
            self.older_bearers.push_back(OlderBearer { bearer: None, upto, had_expired: false });
        }
    }

    /// Whether its next message is void, for all that is known of what has run.
    pub(super) fn is_next_void(&self) -> bool {
        self.older_bearers
            .front()
            .is_some_and(|it| it.bearer.is_none() && it.upto > self.last_settled())
    }

    /// Whether the join and all messages of an older bearer have run, or none can. An actor ignores the resume of
    /// an expired token that would change the session's claims.
    pub(super) fn has_outlived_its_bearer(&self) -> bool {
        self.older_bearers.front().is_some_and(|it| {
            let is_ignored = it.had_expired
                && self.is_resuming
                && it.bearer.as_ref().is_some_and(|it| Some(it.mark) == self.refused_claims);
            let has_run = it.upto <= self.last_settled() && !self.is_joining();
            it.upto < u64::MAX && (has_run || is_ignored)
        })
    }

    /// Takes the bearer that is due, given its connection's. Returns whether that is another.
    pub(super) fn take_bearer(&mut self, newest: &Arc<Bearer>, has_expired: bool) -> bool {
        while self.has_outlived_its_bearer()
            && let Some(OlderBearer { upto, .. }) = self.older_bearers.pop_front()
        {
            if upto > self.last_settled() {
                self.older_bearers.push_front(OlderBearer {
                    bearer: None,
                    upto,
                    had_expired: false,
                });
            }
        }
        self.note_expiry(has_expired);
        let due =
            self.older_bearers.iter().find_map(|it| it.bearer.as_ref()).unwrap_or(newest).clone();
        std::mem::replace(&mut self.bearer, due) != self.bearer
    }
}

pub(super) fn bearer_of(cx: &Context, Grant { claims, key, .. }: &Grant) -> Arc<Bearer> {
    let mark = cx.outlook.address_key.mark_of(claims);
    Arc::new(Bearer { claims: claims.clone(), mark, key: key.clone() })
}
