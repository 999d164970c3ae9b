//! What waits for an actor's turns, and which of it runs next.
//!
//! The mailbox takes only the next sequence number from each sender, so nothing runs twice or out
//! of order, and the sender's window limits how much can wait. Players are many, and can leave
//! their messages behind, so they get less in once it is full. Any other message is dropped, and
//! its sender will send it again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use decant_wire::{Code, Failure};

use super::waiting_line::WaitingLine;
use crate::actor::clients::rights::{outdated_claims, revoked, shut_out, withdrawn};
use crate::actor::clients::session::{Attachment, Holder};
use crate::actor::clients::sessions::expired;
use crate::actor::image::interruption::VOID;
use crate::actor::turns::group::Group;
use crate::actor::turns::run::Run;
use crate::actor::turns::turn::{Entry, Input};
use crate::actor::{Actor, Report, Setup};
use crate::api::client::Presence;
use crate::api::errors::{Halt, went_back};
use crate::api::jobs::PART;
use crate::api::tuning::credit::{MAILBOX_INPUTS, PLAYER_WINDOW_BYTES, RESENDS_PER_VISIT};
use crate::encoding::encode_into;
use crate::ids::{ActorId, Generation, NodeId, SessionId};
use crate::mail::{
    Bearer, Envelope, Expiry, Mail, News, Numbered, Origin, Outgoing, SessionMail, Wanted,
    message_weight,
};
use crate::time::WallTime;

#[derive(Debug, Default)]
pub(in crate::actor) struct Mailbox {
    pub(in crate::actor) from_clients: Inputs,
    pub(in crate::actor) from_within: Inputs,
    /// A message or a letter that may not run yet, and all that came after it from its session or on its
    /// stream. They stand aside, so that they hold up no other sender.
    pub(in crate::actor) postponed: BTreeMap<Origin, Inputs>,
    /// The sessions whose next message found no room.
    pub(in crate::actor) line: WaitingLine<SessionId>,
    /// Timers, clients and the rest take turns at going first.
    rotation: u8,
}

/// A queue that knows the weight of the messages and letters in it.
#[derive(Debug, Default)]
pub(in crate::actor) struct Inputs {
    all: VecDeque<Input>,
    pub(in crate::actor) bytes: usize,
    /// How many of them are news of a client's presence.
    news: usize,
    leaves: usize,
}

impl Inputs {
    /// How much it takes of a mailbox that has `bytes`.
    pub(super) fn fill(&self, bytes: usize) -> usize {
        self.bytes.max(self.all.len().saturating_mul(bytes) / MAILBOX_INPUTS)
    }

    fn insert(&mut self, place: usize, input: Input) {
        self.bytes += input.weight();
        self.news += usize::from(is_news(&input));
        self.leaves += usize::from(matches!(input, Input::Leave { .. }));
        self.all.insert(place, input);
    }

    pub(in crate::actor) fn push_front(&mut self, input: Input) {
        self.insert(0, input);
    }

    fn push_back(&mut self, input: Input) {
        self.insert(self.all.len(), input);
    }

    /// News of a client's presence is due within seconds, however far behind its actor is. So it waits
    /// only for that client's own inputs, and leaves every other place to the rest.
    fn push_news(&mut self, id: SessionId, news: Input) {
        if 2 * self.news >= self.all.len() {
            return self.push_back(news);
        }
        let is_own = |input: &Input| match *input {
            Input::Join { session, .. }
            | Input::Send { session, .. }
            | Input::Leave { session, .. }
            | Input::Away(session)
            | Input::Doubt(session)
            | Input::Back(session) => session == id,
            _ => false,
        };
        let first = self.all.iter().rposition(is_own).map_or(1, |last| last + 1);
        let is_free = |place: &usize| !is_news(&self.all[place - 1]) && !is_news(&self.all[*place]);
        self.insert((first..self.all.len()).find(is_free).unwrap_or(self.all.len()), news);
    }

    fn withdraw_absence(&mut self, id: SessionId) {
        let before = self.all.len();
        self.all.retain(|input| !matches!(*input, Input::Away(session) if session == id));
        self.news -= before - self.all.len();
    }

    pub(in crate::actor) fn extend(&mut self, inputs: impl IntoIterator<Item = Input>) {
        inputs.into_iter().for_each(|input| self.push_back(input));
    }

    fn pop_front(&mut self) -> Option<Input> {
        let input = self.all.pop_front()?;
        self.bytes -= input.weight();
        self.news -= usize::from(is_news(&input));
        self.leaves -= usize::from(matches!(input, Input::Leave { .. }));
        Some(input)
    }
}

fn is_news(input: &Input) -> bool {
    matches!(input, Input::Away(_) | Input::Doubt(_) | Input::Back(_))
}

impl Mailbox {
    pub(in crate::actor) fn len(&self) -> usize {
        self.from_clients.all.len() + self.from_within.all.len()
    }

    /// Puts an input back, to run before all others of its kind. One that the runtime state
    /// keeps is still due anyway.
    pub(in crate::actor) fn put_back(&mut self, input: Input) {
        match input {
            Input::Timer(_) | Input::Retry(_) | Input::GiveUp(_) | Input::Discard(_) => {}
            Input::Introduce(_) => {}
            Input::Letter(_) | Input::EffectDone { .. } | Input::CloseStream(_) => {
                self.from_within.push_front(input);
            }
            _ => self.from_clients.push_front(input),
        }
    }

    /// Has the inputs of this one's kind go first at the next turn.
    pub(in crate::actor) fn rotate_to(&mut self, input: &Input) {
        self.rotation = match input {
            Input::Timer(_) => 2,
            Input::Retry(_) | Input::Letter(_) | Input::EffectDone { .. } => 0,
            _ => 1,
        };
    }

    /// Whether a session is about to be closed for what it has left unread.
    pub(in crate::actor) fn sheds(&self) -> bool {
        matches!(self.from_within.all.front(), Some(Input::Leave { .. }))
    }

    pub(in crate::actor) fn has_news(&self) -> bool {
        self.from_clients.news > 0
    }

    pub(in crate::actor) fn is_unused(&self) -> bool {
        self.len() == 0 && !self.has_postponed() && self.line.is_empty()
    }

    pub(in crate::actor) fn has_postponed(&self) -> bool {
        !self.postponed.is_empty()
    }

    pub(in crate::actor) fn postpones(&self, session: SessionId) -> bool {
        self.postponed.contains_key(&Origin::Session(session))
    }

    pub(in crate::actor) fn has_postponed_an_introduction(&self) -> bool {
        self.postponed.values().flat_map(|it| &it.all).any(|it| matches!(it, Input::Introduce(_)))
    }

    /// A join is dropped instead, since its gateway repeats it until it is answered.
    pub(in crate::actor) fn postpone(&mut self, input: Input) {
        let origin = match input {
            Input::Leave { session, .. }
            | Input::Away(session)
            | Input::Doubt(session)
            | Input::Back(session)
            | Input::Introduce(session) => Some(Origin::Session(session)),
            _ => input.origin(),
        };
        if let Some(origin) = origin {
            self.postponed.entry(origin).or_default().push_back(input);
        }
    }

    /// Gives the postponed messages and letters their places back.
    pub(in crate::actor) fn resume_postponed(&mut self) {
        let inputs = std::mem::take(&mut self.postponed).into_values().flat_map(|it| it.all);
        inputs.rev().for_each(|input| self.put_back(input));
    }

    /// The same for one session.
    fn resume_session(&mut self, id: SessionId) {
        let inputs = self.postponed.remove(&Origin::Session(id)).unwrap_or_default();
        inputs.all.into_iter().rev().for_each(|input| self.put_back(input));
    }

    pub(in crate::actor) fn drop_messages_of(&mut self, id: SessionId) {
        self.resume_session(id);
        let all = std::mem::take(&mut self.from_clients).all.into_iter();
        self.from_clients
            .extend(all.filter(|it| !matches!(*it, Input::Send { session, .. } if session == id)));
    }

    /// The next input of a client that has no message postponed.
    fn next_from_clients(&mut self) -> Option<Input> {
        loop {
            let input = self.from_clients.pop_front()?;
            let (Input::Send { session, .. }
            | Input::Leave { session, .. }
            | Input::Away(session)
            | Input::Doubt(session)
            | Input::Back(session)) = input
            else {
                return Some(input);
            };
            // News of a client's presence waits only behind other such news.
            let earlier = self.postponed.get_mut(&Origin::Session(session));
            match earlier.filter(|it| !is_news(&input) || it.all.iter().any(is_news)) {
                Some(earlier) => earlier.push_back(input),
                None => return Some(input),
            }
        }
    }

    /// Whether a client's leave, or news of its presence, is ready to run.
    pub(in crate::actor) fn has_news_or_leaves(&self) -> bool {
        [&self.from_clients, &self.from_within].iter().any(|it| it.news + it.leaves > 0)
    }

    pub(in crate::actor) fn has_letters_or_results(&self) -> bool {
        let is_one = |it: &Input| matches!(it, Input::Letter(_) | Input::EffectDone { .. });
        self.postponed.values().chain([&self.from_within]).flat_map(|it| &it.all).any(is_one)
    }

    /// The next input from within that doesn't follow a postponed letter.
    fn next_from_within(&mut self) -> Option<Input> {
        loop {
            let input = self.from_within.pop_front()?;
            match input.origin().and_then(|origin| self.postponed.get_mut(&origin)) {
                Some(earlier) => earlier.push_back(input),
                None => return Some(input),
            }
        }
    }

    /// The sessions of which a join, or a copy of one, waits here.
    pub(in crate::actor) fn joining(&self) -> BTreeSet<SessionId> {
        let joins = self.from_clients.all.iter().filter_map(|input| match input {
            Input::Join { session, .. } => Some(*session),
            _ => None,
        });
        joins.collect()
    }

    /// Queues what was found of sessions, in order with their clients' messages. One whose join is
    /// repeated here isn't away, since that may come from its client's new node.
    pub(in crate::actor) fn take_findings(&mut self, mut inputs: Vec<Input>) {
        if !inputs.is_empty() {
            let joining = self.joining();
            inputs.retain(|it| !matches!(it, Input::Away(session) if joining.contains(session)));
        }
        for input in inputs {
            match input {
                Input::Away(id) | Input::Doubt(id) | Input::Back(id) => {
                    self.from_clients.push_news(id, input)
                }
                _ => self.from_clients.push_back(input),
            }
        }
    }
}

impl Actor {
    pub(in crate::actor) fn receive(
        &mut self,
        setup: &Setup,
        envelope: Envelope,
        report: &mut Report,
    ) {
        if !self.takes(setup, &envelope, report) {
            return self.follow_outdated_claims(&envelope, report);
        }
        let Envelope { via, mail, .. } = envelope;
        let (letters, mut post) = self.runtime.post(setup.key, &mut report.outputs);
        match mail {
            Mail::Join { session, epoch, client, key, attempt, .. } => {
                let holder = Holder { node: via, epoch };
                let join = Input::Join { session, client, key, holder, attempt };
                // The repeat of an admitted join is an attach. Behind other work, its session could expire.
                let known = self.runtime.sessions.get(session);
                let is_repeat = known.is_some_and(|it| it.is_open() && it.binding != VOID);
                if !is_repeat || self.still_applies(setup, (&join, &Group::default()), report) {
                    self.mailbox.from_clients.push_back(join);
                }
            }
            Mail::Session(id, _, mail) => self.receive_from_gateway(setup, id, via, mail, report),
            Mail::Letter { mut letter, is_probe, made_at, .. } => {
                letters.drop_needless_repetition(&mut letter);
                if made_at.is_none() && letters.would_open_a_stream(&letter) {
                    letters.call_back(&mut post, (setup.key.id_of(&letter.from), letter.stream));
                } else if letters.admit(&mut post, &letter) {
                    self.mailbox.from_within.push_back(Input::Letter(letter));
                } else if is_probe && letters.taken(letter.stream) < letter.seq {
                    letters.call_back(&mut post, (setup.key.id_of(&letter.from), letter.stream));
                }
            }
            Mail::LettersRan { by, stream, upto } => {
                letters.acknowledge(&mut post, (by, stream), upto);
                // A job writes to each actor once. A later goodbye would wake all of them again.
                if post.me.as_str().starts_with(PART) && letters.leads_into_the_game((by, stream)) {
                    self.mailbox.from_within.extend([Input::CloseStream(by)]);
                }
            }
            Mail::LettersWanted { by, stream, after, at } => {
                letters.note_time(at);
                post.time = letters.time();
                letters.resend_after(&mut post, (by, stream), after);
            }
            Mail::Views(carried) => self.adopt_views(setup, *carried),
            Mail::EffectDone { effect, result, stamp } => {
                self.mailbox.from_within.push_back(Input::EffectDone { effect, result, stamp });
            }
        }
    }

    /// Whether the actor can take this mail. If not, a gateway is told why, unless waiting may
    /// help.
    fn takes(&self, setup: &Setup, envelope: &Envelope, report: &mut Report) -> bool {
        let Some((id, binding)) = envelope.session() else {
            let is_for_writer =
                matches!(envelope.mail, Mail::LettersRan { .. } | Mail::LettersWanted { .. });
            return self.halt().is_none() || is_for_writer;
        };
        let known = self.runtime.sessions.get(id).filter(|it| Some(it.binding) == binding);
        let why = match self.halt() {
            Some(Halt::WaitsForReader(_)) => return false,
            Some(Halt::WaitsForRelease(_)) if setup.knows_newer_release => return false,
            Some(halt) => halt.refusal(&self.runtime.address),
            None if binding.is_some() && known.is_none() => match self.runtime.sessions.get(id) {
                Some(session) if session.binding == VOID => went_back(),
                _ => expired(),
            },
            None => match known.and_then(|it| it.expiry_of_change(&envelope.mail)) {
                None | Some(Expiry::Valid) => return true,
                Some(Expiry::Renewable) => {
                    if let (Some(session), Mail::Session(.., SessionMail::Attach { bearer, .. })) =
                        (known, &envelope.mail)
                    {
                        let receipt = session.receipt(&self.runtime.sessions.feed).as_of(0);
                        report.refusals.push(Outgoing::news(
                            envelope.via,
                            receipt,
                            News::OtherClaims(bearer.mark),
                        ));
                    }
                    return false;
                }
                Some(Expiry::Final) => outdated_claims(),
            },
        };
        let feed = &self.runtime.sessions.feed;
        let open = self.runtime.sessions.get(id).filter(|it| it.is_open() && it.binding != VOID);
        report.refusals.extend(match (known, open) {
            (Some(session), _) => Some(session.refusal(envelope.via, why)),
            // This join was admitted before the halt. Its gateway binds it, and then hears of the halt.
            (None, Some(session)) if binding.is_none() => {
                Some(Outgoing::news(envelope.via, session.receipt(feed), News::Reattach))
            }
            (None, _) => envelope.refusal(0, why),
        });
        false
    }

    fn receive_from_gateway(
        &mut self,
        setup: &Setup,
        id: SessionId,
        via: NodeId,
        mail: SessionMail,
        report: &mut Report,
    ) {
        if mail.received().is_some_and(|received| self.runtime.sessions.hear(id, received)) {
            self.runtime.sessions.go_on_after_confirmation(id, setup, report);
        }
        let (tuning, queue) = (&setup.tuning, &mut self.mailbox.from_clients);
        let (watches_presence, sessions) =
            (self.runtime.watches_presence, &mut self.runtime.sessions);
        match mail {
            SessionMail::Attach { epoch, delivered, wanted, is_in_doubt, window, bearer, expiry, view, .. } => {
                let by = Holder { node: via, epoch };
                sessions.with(id, |session, feed| {
                    if epoch >= session.holder.epoch {
                        session.meet_holder(feed, setup);
                        session.rights.has_expired_token = !matches!(expiry, Expiry::Valid);
                    }
                });
                let attachment = Attachment { by, delivered, wanted, window: window as usize };
                let presence = match wanted {
                    Wanted::Nothing => Presence::Away,
                    _ if is_in_doubt => Presence::InDoubt,
                    _ => Presence::Present,
                };
                self.attach(setup, id, (attachment, bearer, presence), report);
                self.attach_view(setup, (id, epoch), view, &mut report.outputs);
            }
            SessionMail::Watching(epoch, watching) => self.hear_of_view((id, epoch), watching),
            SessionMail::Send {
                seq,
                ask,
                message,
                stamp,
                is_cramped,
                claims,
                has_expired_token,
 ..
            } => {
                report.is_ack_awaited |= is_cramped;
                sessions.with(id, |session, _| {
                    if seq != session.taken() + 1 || claims != session.rights.mark {
                        return;
                    } else if session.is_revoked(setup) {
                        return queue.push_back(Input::Leave { session: id, why: revoked() });
                    }
                    let weight = message_weight(&message);
                    let is_modest =
                        session.taken() == session.ran && weight <= tuning.credit.allowance_bytes;
                    let fits = queue.fill(tuning.credit.mailbox_bytes) < tuning.credit.mailbox_bytes
                        || is_modest
                        || session.client.backend;
                    let numbered = Numbered { origin: Origin::Session(id), seq, weight };
                    if !fits && !self.mailbox.line.has_room_for(numbered) {
                        self.mailbox.line.turn_away(numbered, id);
                    } else {
                        self.mailbox.line.let_in(numbered);
                        (session.queued, session.rights.has_expired_token) =
                            (seq, has_expired_token);
                        queue.push_back(Input::Send { session: id, seq, ask, message, stamp });
                    }
                });
            }
            SessionMail::Received(_) => {}
            SessionMail::Forget => sessions.with(id, |session, _| session.release(setup, via)),
            SessionMail::Inquire(_) => sessions.with(id, |session, feed| {
                let news = session.departure().map_or(News::Reattach, News::Closed);
                report.outputs.push(Outgoing::news(via, session.receipt(feed), news));
            }),
            SessionMail::Away(epoch) | SessionMail::MayBeAway(epoch) => {
                sessions.with(id, |session, feed| {
                    let is_outdated = epoch < session.holder.epoch || !session.is_open();
                    if !is_outdated {
                        let by = Holder { node: via, epoch };
                        if std::mem::replace(&mut session.holder, by) != by {
                            encode_into(&mut report.entries, &Entry::Holder(id, by));
                        }
                        if matches!(mail, SessionMail::Away(_)) {
                            session.announce(id, Presence::Away).for_each(|it| queue.push_news(id, it));
                        } else if !std::mem::replace(&mut session.is_deserted, true) {
                            report.doubts_a_holder = true;
                            let doubt = watches_presence.then(|| session.doubt(id)).flatten();
                            doubt.into_iter().for_each(|it| queue.push_news(id, it));
                        }
                    }
                    // Otherwise the turn says so.
                    if is_outdated || session.is_away() {
                        report.outputs.push(Outgoing::news(
                            via,
                            session.receipt(feed),
                            News::DisconnectNotice(epoch),
                        ));
                    }
                })
            }
            SessionMail::Finish(_) if sessions.get(id).is_some_and(|it| it.unread.has_outcome()) => {}
            SessionMail::Leave | SessionMail::Finish(_) | SessionMail::Dismiss { .. } => sessions.with(id, |session, feed| {
                let is_outdated =
                    matches!(mail, SessionMail::Dismiss { epoch, .. } if epoch < session.holder.epoch);
                if session.is_open() && !is_outdated {
                    let why = match mail {
                        SessionMail::Dismiss { is_denied: true, .. } => shut_out(),
                        SessionMail::Dismiss { has_expired, .. } if has_expired.get().is_some() => expired(),
                        _ => Failure::new(Code::Left, "the client left"),
                    };
                    queue.push_back(Input::Leave { session: id, why });
                } else if let SessionMail::Dismiss { epoch, .. } = mail {
                    report.outputs.push(Outgoing::news(via, session.receipt(feed), News::DisconnectNotice(epoch)));
                }
            }),
            SessionMail::Halted(epoch) => sessions.with(id, |session, feed| {
                if session.is_open() && epoch >= session.holder.epoch {
                    let why = Failure::new(
                        Code::Halted,
                        "the channel was closed while its actor was halted",
                    );
                    queue.push_back(Input::Leave { session: id, why });
                } else {
                    report.outputs.push(Outgoing::news(via, session.receipt(feed), News::DisconnectNotice(epoch)));
                }
            }),
            SessionMail::Withdraw => {
                queue.push_back(Input::Leave { session: id, why: withdrawn() })
            }
        }
    }

    fn attach(
        &mut self,
        setup: &Setup,
        id: SessionId,
        (mut attachment, bearer, presence): (Attachment, Arc<Bearer>, Presence),
        report: &mut Report,
    ) {
        let (by, wishes) = (attachment.by, self.runtime.wishes(id));
        self.runtime.sessions.with(id, |session, feed| {
            let (before, claims) = (session.holder, session.rights.mark);
            if by.epoch >= before.epoch && session.is_open() && session.follow_bearer(&bearer) {
                encode_into(&mut report.entries, &Entry::Bearer(id, bearer));
            }
            // A message runs only under the claims that it was sent with. The new holder sends these again.
            if claims != session.rights.mark && std::mem::take(&mut session.queued) > session.ran {
                self.mailbox.drop_messages_of(id);
            }
            if session.is_revoked(setup) {
                attachment.wanted = Wanted::Nothing;
                self.mailbox.from_clients.push_back(Input::Leave { session: id, why: revoked() });
            }
            if report.outputs.len() >= RESENDS_PER_VISIT {
                attachment.wanted = attachment.wanted.least();
            }
            if !session.attach(feed, attachment, wishes, &mut report.outputs) {
                return;
            }
            if by != before && session.is_open() {
                encode_into(&mut report.entries, &Entry::Holder(id, by));
            }
            session
                .announce(id, presence)
                .for_each(|it| self.mailbox.from_clients.push_news(id, it));
        });
    }

    /// The input that is next, unless the `group` must be logged before that can run.
    pub(in crate::actor) fn next_input(&mut self, run: &mut Run, group: &Group) -> Option<Input> {
        if let Some(input) = self.next_in_last_call() {
            return Some(input);
        }
        if let Some(id) = self.runtime.sessions.next_to_introduce(|id| !self.mailbox.postpones(id))
        {
            return Some(Input::Introduce(id))
                .filter(|input| group.takes(input, &self.runtime.sessions));
        }
        let retry = self.runtime.parking.next_to_try(self.runtime.life);
        // A letter that may run now isn't given up before it has been tried.
        let is_due = |(due, input): &(WallTime, Input)| {
            self.timers_wait_until.max(*due) <= run.time
                && (retry.is_none() || matches!(input, Input::Timer(_)))
        };
        let mut due = self.runtime.next_due().filter(is_due).map(|(_, input)| input);
        loop {
            let mailbox = &mut self.mailbox;
            let input = (1..=3).find_map(|step| match (mailbox.rotation + step) % 3 {
                0 => due.take(),
                1 => retry.map(Input::Retry).or_else(|| mailbox.next_from_within()),
                _ => mailbox.next_from_clients(),
            })?;
            if !group.takes(&input, &self.runtime.sessions) {
                mailbox.put_back(input);
                return None;
            }
            mailbox.rotation = (mailbox.rotation + 1) % 3;
            if self.still_applies(run.runner.setup, (&input, group), run.report) {
                return Some(input);
            }
        }
    }

    /// Whether an input is still worth a turn, after those that ran since it was queued.
    fn still_applies(
        &mut self,
        setup: &Setup,
        (input, group): (&Input, &Group),
        report: &mut Report,
    ) -> bool {
        let open = |id| self.runtime.sessions.get(id).filter(|it| it.is_open());
        match *input {
            Input::Join { session: id, ref client, ref key, holder, attempt } => {
                let Some(session) = self.runtime.sessions.get(id) else {
                    let why = self.runtime.refusals.of(id, attempt);
                    let refusal =
                        why.map(|why| Outgoing::refusal(holder.node, id, attempt, why.clone()));
                    report.refusals.extend(refusal);
                    return why.is_none();
                };
                // News that is still behind this join came after it, from the node that the client had left.
                if session.last_announced == Presence::Away && holder.epoch > session.holder.epoch {
                    self.mailbox.from_clients.withdraw_absence(id);
                }
                self.runtime.sessions.hear(id, 0);
                let attachment = Attachment {
                    by: holder,
                    delivered: 0,
                    wanted: Wanted::UpTo(0),
                    window: PLAYER_WINDOW_BYTES,
                };
                let (claims, mark) = (client.claims.clone(), setup.key.mark_of(&client.claims));
                let bearer = Arc::new(Bearer { claims, mark, key: key.clone() });
                self.attach(setup, id, (attachment, bearer, Presence::Present), report);
                false
            }
            Input::Send { session, seq, .. } => {
                open(session).is_some_and(|it| group.last_of(session).unwrap_or(it.ran) + 1 == seq)
            }
            Input::Leave { session, ref why } if why.code == Code::TooSlow => {
                // A closed session with too many unread deliveries must drop them too.
                let (feed, found) =
                    (&self.runtime.sessions.feed, self.runtime.sessions.get(session));
                found.is_some_and(|it| it.unread.bytes(feed) > 0 || it.deferred > 0)
            }
            Input::Leave { session, .. } => open(session).is_some(),
            Input::Away(session) => open(session).is_some_and(|it| !it.is_away()),
            Input::Doubt(session) => {
                open(session).is_some_and(|it| it.presence() == Presence::Present)
            }
            Input::Back(session) => {
                open(session).is_some_and(|it| it.presence() != Presence::Present)
            }
            Input::EffectDone { effect, .. } => self.runtime.effects.contains_key(&effect),
            Input::CloseStream(receiver) => self.runtime.letters.can_close(receiver),
            Input::Retry(_) | Input::GiveUp(_) | Input::Discard(_) => true,
            Input::Letter(_) | Input::Timer(_) | Input::Reset | Input::Delete => true,
            Input::DeleteForGood | Input::LastTurn | Input::Import | Input::Introduce(_) => true,
        }
    }

    /// Drops all waiting mail. The senders will send it again.
    pub(in crate::actor) fn empty_mailbox(&mut self) {
        self.mailbox = Mailbox::default();
        self.runtime.letters.forget_queued();
        self.runtime.sessions.all.values_mut().for_each(|session| session.queued = 0);
    }

    /// What is queued, as mail for a new owner. What came from the actor itself will come again.
    pub(crate) fn queued_mail(
        &self,
        to: ActorId,
        me: NodeId,
        generation: Generation,
    ) -> impl Iterator<Item = Envelope> {
        let as_mail = move |input: &Input| {
            Some(match input.clone() {
                Input::Join { session, client, key, holder: Holder { node, epoch }, attempt } => {
                    // Nothing of its session has been forgotten while it waited here.
                    let (actor, born) =
                        (self.runtime.address.clone(), Some(self.runtime.letters.time()));
                    (
                        node,
                        Mail::Join { session, epoch, actor, client, key, attempt, copy: 0, born },
                    )
                }
                Input::Send { session: id, seq, ask, message, stamp } => {
                    let session = self.runtime.sessions.get(id)?;
                    let (is_cramped, claims) = (false, session.rights.mark);
                    let send = SessionMail::Send {
                        seq,
                        received: 0,
                        ask,
                        message,
                        stamp,
                        is_cramped,
                        claims,
                        has_expired_token: session.rights.has_expired_token,
                    };
                    (session.holder.node, Mail::Session(id, session.binding, send))
                }
                Input::Letter(letter) => {
                    let (to, made_at) =
                        (self.runtime.address.clone(), Some(self.runtime.letters.time()));
                    (me, Mail::Letter { to, letter, is_probe: false, made_at })
                }
                Input::EffectDone { effect, result, stamp } => {
                    (me, Mail::EffectDone { effect, result, stamp })
                }
                _ => return None,
            })
        };
        let Mailbox { postponed, from_clients, from_within, .. } = &self.mailbox;
        let queued = postponed.values().chain([from_clients, from_within]).flat_map(|it| &it.all);
        let envelope = move |(via, mail)| Envelope { to, via, generation, mail };
        queued.filter_map(as_mail).map(envelope)
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::Message;

    use super::*;

    #[test]
    fn news_of_presence_waits_only_for_its_own_client_and_starves_no_other() {
        let send = |session| {
            let message = Message { name: "move".into(), body: Default::default() };
            Input::Send {
                session: SessionId(session),
                seq: 1,
                ask: false,
                message,
                stamp: Default::default(),
            }
        };
        let mut mailbox = Mailbox::default();
        mailbox.take_findings([1, 1, 1, 1, 2, 1, 1, 1].map(send).into());
        let away = [2, 3, 4].map(|session| Input::Away(SessionId(session)));
        mailbox.take_findings(away.into());
        mailbox.take_findings(vec![Input::Back(SessionId(3))]);

        let order = std::iter::from_fn(|| mailbox.next_from_clients()).map(|input| match input {
            Input::Send { session, .. } => session.0.to_string(),
            Input::Away(session) => format!("away-{}", session.0),
            Input::Back(session) => format!("back-{}", session.0),
            _ => unreachable!("there is no other"),
        });
        let expected = "1 away-3 1 away-4 1 back-3 1 2 away-2 1 1 1";
        assert_eq!(Vec::from_iter(order).join(" "), expected);
    }

    /// This would take hours if each looked at all before it.
    #[test]
    fn the_news_that_a_dead_nodes_many_clients_are_away_is_queued_in_no_time() {
        let mut mailbox = Mailbox::default();
        mailbox.take_findings(Vec::from_iter((0..500_000).map(|it| Input::Away(SessionId(it)))));
        assert_eq!(std::iter::from_fn(|| mailbox.next_from_clients()).count(), 500_000);
    }
}
