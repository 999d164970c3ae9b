//! Noticing a client that has fallen silent without closing.
//!
//! A watched connection that has been quiet for a step gets WebSocket's own ping, which every client
//! answers unasked. So a client that keeps sending costs no packet. The kernel hears a client whatever
//! this thread does, so a silence counts from the last byte that came. It is always reported in time,
//! but only as a doubt while something may keep the client from answering: a ping that went out late or waits
//! behind a download, input that is left unread, and packets that a [move](super::passages) holds up.
//!
//! A proxy can hide a download, and a ping behind it. So a watched connection also has pings between its output,
//! and is in doubt for as long as a narrow line would need to bring the next of them.

use std::time::{Duration, Instant};

use decant_core::{api::client::Presence, ids::ConnectionId};
use serde::{Deserialize, Serialize};

use super::{Stage, Table, find, room::Permit};
use crate::{EdgeEvent, Kind, connection::Connection};

/// A connection is silent after this many steps in which nothing came.
const STEPS_TO_SILENCE: u32 = 4;
/// In at least this many of them nothing kept its client from answering.
const STEPS_TO_ANSWER: u32 = 2;
/// The least output between two pings. A narrow line takes that in the other steps, which is 4 KB a second by default.
const BYTES_PER_PING: usize = 8 << 10;
/// One message has at most so many, and beyond as many unanswered ones each gap is twice the last. Node's `ws`
/// hangs up at 60.
const DENSE_PINGS: u8 = 32;
/// A client that has lately sent more than this gets no pings between its output. Its pong could wait behind its
/// upload, and some stop reading meanwhile.
const BUSY_UPLOAD_BYTES: usize = 64 << 10;

#[derive(Debug, Default, Clone, Copy)]
pub(in crate::connection) struct Watch {
    is_watched: bool,
    reported: Presence,
    /// Whether it is in the queue for a look.
    awaits_look: bool,
    /// A connection has this while it is watched, and after a move until it sends anything.
    quiet: Option<Quiet>,
    unpinged_bytes: usize,
    /// What was read lately. Each look halves it.
    uploaded_bytes: usize,
}

#[derive(Debug, Clone, Copy)]
struct Quiet {
    since: Instant,
    /// Whether that is only when this thread learned of the last byte.
    may_be_longer: bool,
    /// Since when nothing has kept the client from answering.
    free_since: Instant,
    is_pinged: bool,
}

impl Quiet {
    fn new(now: Instant) -> Self {
        Self { since: now, may_be_longer: false, free_since: now, is_pinged: false }
    }

    /// When it is pinged, or else reported.
    fn due(&self, step: Duration) -> Instant {
        self.since + step * if self.is_pinged { STEPS_TO_SILENCE } else { 1 }
    }

    /// When its client has had the time to answer a ping that comes after so much output.
    fn answer_due(&self, step: Duration, bytes: usize) -> Instant {
        let steps =
            bytes as f64 / BYTES_PER_PING as f64 * f64::from(STEPS_TO_SILENCE - STEPS_TO_ANSWER);
        self.free_since.max(self.since + step.mul_f64(steps)) + step * STEPS_TO_ANSWER
    }
}

/// How far a connection's silence has come. It moves with the socket, or each move would begin it anew.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Silence {
    quiet_for: Duration,
    free_for: Duration,
    is_pinged: bool,
}

impl Watch {
    /// Notes that something came, and returns whether that ends a silence or a doubt.
    pub(super) fn hear(&mut self) -> bool {
        self.begin_anew();
        std::mem::take(&mut self.reported) != Presence::Present
    }

    /// What is read may include a pong that the kernel has yet to announce, and now never will.
    pub(in crate::connection) fn note_read(&mut self, bytes: usize) {
        self.uploaded_bytes += if self.is_watched { bytes } else { 0 };
        match self.quiet {
            Some(Quiet { is_pinged: true, .. }) => self.begin_anew(),
            _ => self.note_hindrance(Instant::now),
        }
    }

    fn begin_anew(&mut self) {
        let anew = || Quiet { may_be_longer: true, ..Quiet::new(Instant::now()) };
        self.quiet = self.is_watched.then(anew);
    }

    /// Notes that something may have kept the client from answering until now.
    pub(super) fn note_hindrance(&mut self, now: impl FnOnce() -> Instant) {
        if let Some(quiet) = &mut self.quiet {
            quiet.free_since = quiet.free_since.max(now());
        }
    }

    pub(super) fn save(&self) -> Option<Silence> {
        let Quiet { since, free_since, is_pinged, .. } = self.quiet?;
        Some(Silence { quiet_for: since.elapsed(), free_for: free_since.elapsed(), is_pinged })
    }

    pub(super) fn restore(moved: Option<Silence>) -> Self {
        let now = Instant::now();
        let ago = |time| now.checked_sub(time).unwrap_or(now);
        let quiet = moved.map(|Silence { quiet_for, free_for, is_pinged }| Quiet {
            since: ago(quiet_for),
            may_be_longer: false,
            free_since: ago(free_for),
            is_pinged,
        });
        Self { quiet, ..Self::default() }
    }
}

impl Connection {
    pub(super) fn send(&mut self, kind: Kind, payload: &[u8], may_ping: bool) {
        let (websocket, presence) = (&mut self.stream.websocket, &mut self.presence);
        let uploads = self.paused
            || self.permit == Permit::Awaited
            || presence.uploaded_bytes > BUSY_UPLOAD_BYTES;
        if !may_ping || !presence.is_watched || uploads || kind == Kind::Http || payload.is_empty()
        {
            websocket.bytes_since_ping += if may_ping { payload.len() } else { 0 };
            return websocket.send(kind, payload);
        }
        // Growing fragment by fragment would leave up to half of the buffer unused.
        let bytes = payload.len() + payload.len() / 256 + 16;
        crate::spare::lend(&mut websocket.output).reserve(bytes);
        for start in (0..payload.len()).step_by(BYTES_PER_PING) {
            let part = start..payload.len().min(start + BYTES_PER_PING);
            presence.unpinged_bytes += part.len();
            let doublings = websocket.unanswered_pings.saturating_sub(DENSE_PINGS);
            let gap = BYTES_PER_PING.saturating_mul(2usize.saturating_pow(doublings.into()));
            let share = payload.len().div_ceil(DENSE_PINGS.into());
            if presence.unpinged_bytes > gap.max(share.next_multiple_of(BYTES_PER_PING)) {
                presence.unpinged_bytes = part.len();
                self.pings_between = self.pings_between.saturating_add(1);
                websocket.ping();
            }
            websocket.bytes_since_ping += part.len();
            websocket.send_fragment(kind, payload, part);
        }
    }

    #[cfg(linux)]
    fn last_input(&self) -> Option<Instant> {
        /// The kernel counts in ticks of its own.
        const LONGEST_TICK: Duration = Duration::from_millis(10);
        let quiet_for = crate::kernel::quiet_for(&self.socket).ok()?;
        Instant::now().checked_sub(quiet_for.saturating_sub(LONGEST_TICK))
    }

    #[cfg(not(linux))]
    fn last_input(&self) -> Option<Instant> {
        None
    }

    /// Whether it has moved here, and TCP has yet to get anything across. That waits for seconds before it tries again.
    #[cfg(linux)]
    pub(super) fn is_unheard_arrival(&self) -> bool {
        !crate::kernel::knows_round_trip(&self.socket).unwrap_or(true)
            && self.undelivered_bytes() > 0
    }

    #[cfg(not(linux))]
    fn is_unheard_arrival(&self) -> bool {
        false
    }

    pub(super) fn quiet_for(&self) -> Duration {
        let last = self.last_input().filter(|_| !self.is_kept_from_answering());
        last.map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// Unread input may have closed TCP's window, or be the answer itself.
    fn is_kept_from_answering(&self) -> bool {
        self.stage != Stage::Live
            || self.socket.peek(&mut [0]).is_ok_and(|unread| unread > 0)
            || self.is_downloading()
    }
}

impl Table {
    pub(crate) fn watch(&mut self, id: ConnectionId, known: Presence) {
        let (step, now) = (self.step(), Instant::now());
        let Some(connection) = find(&mut self.slots, id) else { return };
        let presence = &mut connection.presence;
        (presence.is_watched, presence.reported) = (true, known);
        let due = presence.quiet.get_or_insert(Quiet::new(now)).due(step);
        if !presence.awaits_look {
            // The packets that were held during a move need a moment to be read.
            self.plan_look(id, due.clamp(now + step / 8, now + step));
        }
    }

    pub(crate) fn unwatch(&mut self, id: ConnectionId) {
        if let Some(Connection { presence, .. }) = find(&mut self.slots, id) {
            *presence = Watch { awaits_look: presence.awaits_look, ..Watch::default() };
        }
    }

    fn step(&self) -> Duration {
        self.limits.silence / STEPS_TO_SILENCE
    }

    fn plan_look(&mut self, id: ConnectionId, at: Instant) {
        find(&mut self.slots, id).into_iter().for_each(|it| it.presence.awaits_look = true);
        let place = self.presence_deadlines.partition_point(|(due, _)| *due <= at);
        self.presence_deadlines.insert(place, (at, id));
    }

    pub(super) fn look(&mut self, id: ConnectionId, now: Instant) {
        let (step, held_up_until) = (self.step(), self.held_up_until(id, now));
        let Some(connection) = find(&mut self.slots, id) else { return };
        held_up_until.into_iter().for_each(|until| connection.presence.note_hindrance(|| until));
        let Watch { is_watched, reported, quiet, .. } = connection.presence;
        connection.presence.awaits_look = false;
        connection.presence.uploaded_bytes /= if connection.paused { 1 } else { 2 };
        let Some(mut quiet) = quiet.filter(|_| is_watched) else { return };
        // A call can't be pinged and sends nothing, so only TCP shows whether its client is there.
        let is_live_call = connection.stream.websocket.is_call() && !connection.is_path_dead();
        if is_live_call && std::mem::take(&mut connection.presence.reported) != Presence::Present {
            self.events.push_back(EdgeEvent::Heard(id));
        }
        let mut answer_due = now;
        if quiet.is_pinged && reported != Presence::Away {
            if std::mem::take(&mut quiet.may_be_longer) {
                quiet.since = connection.last_input().map_or(quiet.since, |it| it.min(quiet.since));
            }
            let has_path = !connection.is_path_dead();
            if is_live_call
                || connection.is_kept_from_answering()
                || (has_path && connection.is_unheard_arrival())
            {
                quiet.free_since = now;
            }
            let bytes = if has_path { connection.stream.websocket.bytes_before_answer } else { 0 };
            answer_due = quiet.answer_due(step, bytes);
            let is_due = quiet.due(step) <= now && !is_live_call;
            if is_due && answer_due <= now {
                connection.presence.reported = Presence::Away;
                self.events.push_back(EdgeEvent::Silent(id));
            } else if is_due && reported == Presence::Present {
                connection.presence.reported = Presence::InDoubt;
                self.events.push_back(EdgeEvent::InDoubt(id));
            }
        }
        // TCP delivers the one ping whenever the client is back.
        let pings = !quiet.is_pinged && quiet.due(step) <= now && connection.stage == Stage::Live;
        quiet.is_pinged |= pings;
        connection.presence.quiet = Some(quiet);
        if pings {
            connection.stream.websocket.ping();
            // A browser hides that ping from the library.
            self.heartbeats.extend(connection.keepalive.interval.map(|_| id));
            self.pinged.push(id);
            self.want_write(id);
        }
        let due = [quiet.due(step), answer_due].into_iter().find(|due| *due > now);
        self.plan_look(id, due.map_or(now + step, |due| due.min(now + step)));
    }

    /// Call it once the pings of this pass are written, since the thread may have stalled before that.
    pub(super) fn start_the_wait_for_pongs(&mut self, now: Instant) {
        for id in self.pinged.drain(..) {
            if let Some(connection) = find(&mut self.slots, id) {
                connection.presence.note_hindrance(|| now.max(Instant::now()));
            }
        }
    }
}
