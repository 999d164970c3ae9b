//! The [deduplicator](decant_core::api::calls), which makes one subject's calls by HTTP.
//!
//! A key has two deduplicators, its *twins*: one for the subject's tokens with `backend`, and one for those without. Each
//! has its own limits, and neither sees the other's answers. So before a deduplicator makes a new call, it notes that and
//! has its twin [`Look`] for the very same one. If both do so at once, the player's gives way.
//!
//! A final failure is kept as an answer is. So a try that was held up on its way can't run once its caller has been
//! told of such a failure.

use std::collections::BTreeMap;
use std::time::SystemTime;

use bytes::Bytes;
use decant_core::api::calls::{
    Call, DEDUPLICATOR, Forwarded, IdempotencyKey, Outcome, deduplicator_of,
};
use decant_core::api::game::has_run;
use decant_core::api::once::{self, ONCE};
use decant_core::api::operator::Refusal;
use decant_core::api::tuning::calls::{
    ACTORS_OF_A_PLAYER, BACKEND_RECEIPT_BYTES, DEDUPLICATOR_SWEEP, PLAYER_RECEIPT_BYTES,
    RECEIPT_BYTES, RECEIPTS_KEPT, RECEIPTS_LEEWAY, RUNNING_KEY_COUNTS_FOR,
    RUNNING_KEYS_OF_A_PLAYER, UNANSWERED_KEYS_OF_A_PLAYER, WAITING_REPEATS,
};
use decant_core::api::tuning::limits::MAX_BODY_BYTES;
use decant_data::data;
use decant_wire::typed;

use crate::{
    Actor, Address, Asker, Client, Code, Context, Failure, Handle, HandleAnswer, HandleLater,
    Inbox, Map, Message, Missed, Query, Sender, SessionId, Set, message,
};

#[data(retired = "overtaking", retired = "swept_at")]
#[data(retired = "whole_periods", retired = "swept_steadily_at")]
#[derive(Default)]
pub(crate) struct Deduplicator {
    receipts: Map<String, Receipt>,
    /// The keys of the calls that have ended, by when they did. That is the steady time, so no step of the clock ages them.
    by_age: Set<(SystemTime, String)>,
    receipt_bytes: u64,
    /// The actors that a player has called since the last sweep.
    called: Set<Address>,
    /// How many sessions are open, and how many letters have no answer yet.
    under_way: u64,
    /// When each of a player's running calls with keys began, unless that is long ago.
    #[data(added)]
    begun: Map<String, SystemTime>,
    /// The actor of each such call, however long ago it began.
    #[data(added)]
    unanswered: Map<String, Address>,
    /// The keys of the running calls that still wait for their twin's answer.
    #[data(added)]
    looking: Set<String>,
    /// The twins that wait for the end of a running call.
    #[data(added)]
    lookers: Map<String, Asker<Look>>,
    /// The twins that had no key at all. They needn't be asked until they have asked here.
    #[data(added)]
    empty_twins: Set<Address>,
}

/// Asks a twin whether a call has run.
#[data]
struct Look {
    key: IdempotencyKey,
    is_backends: bool,
}
message!(Look, "look" => Found);

#[data]
enum Found {
    HasRun,
    NotThisCall,
    NoKeys,
}

/// A call that is made unless its twin has made it.
#[data]
struct Unmade {
    key: IdempotencyKey,
    to: Address,
    name: String,
    letter: Bytes,
}

#[data]
struct Receipt {
    fingerprint: u128,
    /// A hash of the same that no chosen body can match. The receipts of earlier versions have none.
    #[data(added)]
    digest: Option<u64>,
    progress: Progress,
}

#[data]
enum Progress {
    Running(Vec<Asker<Call>>),
    Ended(Outcome),
}

/// Who gets the answer to a letter.
#[data]
enum Waiting {
    Caller(Asker<Call>),
    Receipt(String),
}

/// The body of a call that is a [`Query`].
#[data]
struct Wanted {
    tags: BTreeMap<String, Vec<String>>,
    limit: Option<u32>,
    from: Option<String>,
}

#[data]
struct Sweep;
message!(Sweep, "sweep");

const OUTCOME: &str = "outcome";
const FOUND: &str = "found";

impl Actor for Deduplicator {
    const KIND: &str = DEDUPLICATOR;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Call>().internal::<Look>().internal::<Sweep>().answer::<Query>();
        inbox.untyped_answer(FOUND, |deduplicator, answer, then, cx| {
            let found = answer.map(|it| typed::decode_whole(it).expect("a deduplicator wrote it"));
            deduplicator.take_found(
                found,
                typed::decode_whole(then).expect("this deduplicator wrote it"),
                cx,
            );
            Ok(())
        });
        inbox.untyped_answer(OUTCOME, |deduplicator, answer, then, cx| {
            deduplicator.take_answer(
                answer,
                typed::decode_whole(then).expect("this deduplicator wrote it"),
                cx,
            );
            Ok(())
        });
        inbox.untyped_answer(ONCE, |deduplicator, answer, then, cx| {
            let (id, key): (u64, String) =
                typed::decode_whole(then).expect("this deduplicator wrote it");
            // After a salvage it may be the answer to a letter of a turn that is lost.
            if deduplicator
                .receipts
                .get(&key)
                .is_some_and(|it| id_of(cx.address(), &key, it.fingerprint) == id)
            {
                deduplicator.take_answer(answer, Waiting::Receipt(key), cx);
            }
            Ok(())
        });
    }

    fn on_start(&mut self, cx: &mut Context<Self>) {
        cx.tick(DEDUPLICATOR_SWEEP, Missed::Skip, Sweep);
    }

    fn on_join(&mut self, _: SessionId, _: &Client, _: &mut Context<Self>) {
        self.under_way += 1;
    }

    fn on_leave(&mut self, _: SessionId, _: &Client, _: &Failure, _: &mut Context<Self>) {
        self.under_way = self.under_way.saturating_sub(1);
    }
}

impl HandleLater<Call> for Deduplicator {
    fn handle_later(&mut self, call: Call, asker: Asker<Call>, cx: &mut Context<Self>) {
        if call.name == Query::NAME {
            return match query_of(&call, cx) {
                Ok(query) => {
                    self.under_way += 1;
                    cx.find(query, asker);
                }
                Err(why) => cx.answer(asker, Outcome::Failed(why)),
            };
        }
        if call.key.as_ref().is_some_and(|key| self.receipts.contains_key(&as_second_call(key))) {
            return cx.answer(asker, Outcome::KeyIsTaken);
        }
        let known =
            call.key.as_ref().and_then(|key| Some((self.receipts.get_mut(&key.text)?, key)));
        let outcome = match known {
            Some((receipt, key)) if !receipt.is_for(&call, key) => match receipt.progress {
                Progress::Ended(_) => Ok(Outcome::KeyIsTaken),
                // The running call may yet leave the key free, and this refusal must outlast that.
                Progress::Running(_) => {
                    self.refuse(as_second_call(key), &call, Outcome::KeyIsTaken, cx)
                }
            },
            Some((Receipt { progress: Progress::Ended(outcome), .. }, _)) => Ok(outcome.clone()),
            Some((Receipt { progress: Progress::Running(askers), .. }, _)) => {
                askers.push(asker);
                askers.drain(..askers.len().saturating_sub(WAITING_REPEATS));
                return;
            }
            None => match (self.forward(&call, asker, cx), &call.key) {
                (Ok(()), _) => return,
                (Err(why), Some(key)) if is_final(&why) => {
                    self.refuse(key.text.clone(), &call, Outcome::Failed(why), cx)
                }
                (Err(why), _) => Err(why),
            },
        };
        cx.answer(asker, outcome.unwrap_or_else(Outcome::Failed));
    }
}

/// A query changes nothing, so its key is not kept.
fn query_of(call: &Call, cx: &Context<Deduplicator>) -> Result<Query, Failure> {
    if !cx.client().is_some_and(|it| it.backend) {
        return Err(Failure::new(Code::Denied, "only a backend may find actors"));
    }
    // The release before couldn't carry its effect out.
    cx.version.gate::<20>().ok_or_else(|| try_again(Refusal::UpgradeIsUnfinished))?;
    let Wanted { tags, limit, from } = typed::decode_whole(&call.body)
        .map_err(|why| Failure::new(Code::Malformed, format!("this is no query: {why:.200}")))?;
    let all = Query::of(call.to.kind());
    Ok(Query { tags, limit: limit.unwrap_or(all.limit), from, ..all })
}

impl HandleAnswer<Query> for Deduplicator {
    type Then = Asker<Call>;

    fn handle_answer(
        &mut self,
        found: Result<crate::Found, Failure>,
        asker: Asker<Call>,
        cx: &mut Context<Self>,
    ) {
        let body = found.map(|it| typed::encode(&it).expect("it is plain data"));
        self.take_answer(body.as_ref(), Waiting::Caller(asker), cx);
    }
}

impl HandleLater<Look> for Deduplicator {
    fn handle_later(&mut self, look: Look, asker: Asker<Look>, cx: &mut Context<Self>) {
        let Look { key: IdempotencyKey { text, fingerprint }, is_backends } = look;
        if let Sender::Actor(twin) = cx.sender() {
            self.empty_twins.remove(twin);
        }
        let gives_way = is_backends && self.looking.contains(&text);
        let same = self.receipts.get(&text).filter(|it| it.fingerprint == fingerprint);
        match same.map(|it| &it.progress) {
            Some(Progress::Ended(outcome)) if !is_final_failure(outcome) => {
                cx.answer(asker, Found::HasRun);
            }
            Some(Progress::Running(_)) if !gives_way => _ = self.lookers.insert(text, asker),
            _ if self.receipts.is_empty() => cx.answer(asker, Found::NoKeys),
            _ => cx.answer(asker, Found::NotThisCall),
        }
        // A player's count of actors lasts until the sweep.
        if self.called.is_empty() {
            self.end_if_idle(cx);
        }
    }
}

impl Deduplicator {
    fn forward(
        &mut self,
        call: &Call,
        asker: Asker<Call>,
        cx: &mut Context<Self>,
    ) -> Result<(), Failure> {
        let digest = call.key.as_ref().map(|_| digest_of(call));
        let Call { to, name, body, key } = call.clone();
        let from @ Sender::Session(session, client) = cx.sender() else {
            return Err(Failure::new(Code::Denied, "only a door makes calls"));
        };
        // A letter that its receiver can't read would wait there for another release.
        cx.game().check(to.kind(), (&name, &body), from)?;
        self.forget_old_beginnings(cx.now());
        if key.is_some() {
            self.check_memory(cx)?;
        }
        self.check_room(client, &to, key.is_some())?;
        let (backend, letter) = (client.backend, Forwarded::seal(session, client, body));
        if let Some(key) = &key {
            let twin = deduplicator_of(&client.subject, !backend, key.text.as_bytes());
            let call = Unmade { key: key.clone(), to: to.clone(), name, letter };
            if self.empty_twins.contains(&twin) {
                call.make(cx)?;
            } else {
                let look = Look { key: key.clone(), is_backends: backend };
                let look = typed::pack(&look).expect("it is plain data");
                cx.ask_untyped(&twin, look, (FOUND, &call)).map_err(try_again)?;
                self.looking.insert(key.text.clone());
            }
        } else {
            let message = decant_wire::Message { name, body: letter };
            cx.ask_untyped(&to, message, (OUTCOME, &Waiting::Caller(asker))).map_err(try_again)?;
        }
        self.under_way += 1;
        self.called.extend((!backend).then(|| to.clone()));
        if let Some(IdempotencyKey { text, fingerprint }) = key {
            self.begun.extend((!backend).then(|| (text.clone(), cx.now())));
            self.unanswered.extend((!backend).then(|| (text.clone(), to)));
            let progress = Progress::Running(vec![asker]);
            self.receipts.insert(text, Receipt { fingerprint, digest, progress });
        }
        Ok(())
    }

    /// Keeps the final outcome of a call that isn't made. Without room for that, the caller must try again.
    fn refuse(
        &mut self,
        key: String,
        call: &Call,
        outcome: Outcome,
        cx: &Context<Self>,
    ) -> Result<Outcome, Failure> {
        self.check_memory(cx)?;
        self.check_room_for_key(cx.client().is_some_and(|it| it.backend))?;
        let fingerprint = call.key.as_ref().map_or(0, |it| it.fingerprint);
        let (digest, progress) = (Some(digest_of(call)), Progress::Running(Vec::new()));
        self.receipts.insert(key.clone(), Receipt { fingerprint, digest, progress });
        self.end_receipt(key, Some(outcome.clone()), cx.steady_time());
        Ok(outcome)
    }

    fn take_found(&mut self, found: Result<Found, &Failure>, call: Unmade, cx: &mut Context<Self>) {
        let key = call.key.text.clone();
        // After a salvage it may be a second answer, or one to a turn that is lost.
        if !self.looking.contains(&key)
            || self.receipts.get(&key).is_none_or(|it| it.fingerprint != call.key.fingerprint)
        {
            return;
        }
        self.looking.remove(&key);
        if let (Ok(Found::NoKeys), Sender::Actor(twin)) = (&found, cx.sender()) {
            self.empty_twins.insert(twin.clone());
        }
        let has_run = matches!(found, Ok(Found::HasRun));
        let outcome = match found {
            // The actor may have judged the caller by `backend`, so its answer is none for this one.
            Ok(Found::HasRun) => Outcome::Failed(Failure::new(
                Code::Ended,
                "it has run before, under a token that differs in `backend`",
            )),
            Ok(Found::NotThisCall | Found::NoKeys) => match call.make(cx) {
                Ok(()) => return,
                Err(why) => Outcome::Failed(why),
            },
            Err(why) => Outcome::Failed(try_again(&why.reason)),
        };
        self.end_call(Waiting::Receipt(key), outcome, has_run, cx);
    }

    fn end_if_idle(&self, cx: &mut Context<Self>) {
        if self.receipts.is_empty() && self.under_way == 0 {
            cx.end();
        }
    }

    /// Calls that wait at a stopped actor must not keep the player from all others.
    fn forget_old_beginnings(&mut self, now: SystemTime) {
        self.begun.retain(|_, began| now < *began + RUNNING_KEY_COUNTS_FOR);
    }

    /// Whether the node's budget of memory has room for another of a backend's keys.
    fn check_memory(&self, cx: &Context<Self>) -> Result<(), Failure> {
        if cx.client().is_some_and(|it| it.backend) && self.receipt_bytes >= cx.room_to_keep {
            let reason = "the node has no memory left for the answers of calls with new keys";
            return Err(Failure::new(Code::Limited, reason));
        }
        Ok(())
    }

    fn check_room_for_key(&self, is_backend: bool) -> Result<(), Failure> {
        let most_bytes = if is_backend { BACKEND_RECEIPT_BYTES } else { PLAYER_RECEIPT_BYTES };
        let running = (self.receipts.len() - self.by_age.len()) as u64;
        if self.receipt_bytes + running * RECEIPT_BYTES < most_bytes {
            return Ok(());
        }
        let reason = "too much is kept for this subject's idempotency keys of the last day";
        Err(Failure::new(Code::Limited, reason))
    }

    fn check_room(&self, client: &Client, to: &Address, has_key: bool) -> Result<(), Failure> {
        if has_key {
            self.check_room_for_key(client.backend)?;
        }
        let reason = if has_key && self.begun.len() >= RUNNING_KEYS_OF_A_PLAYER as usize {
            format!("a player may have {RUNNING_KEYS_OF_A_PLAYER} calls with keys under way")
        } else if has_key
            && (self.unanswered.len() >= UNANSWERED_KEYS_OF_A_PLAYER
                || self.unanswered.values().filter(|it| *it == to).count()
                    >= RUNNING_KEYS_OF_A_PLAYER as usize)
        {
            "too many of this player's earlier calls with keys have no answer yet".into()
        } else if self.called.len() >= ACTORS_OF_A_PLAYER && !self.called.contains(to) {
            format!("a player may call {ACTORS_OF_A_PLAYER} actors in an hour")
        } else {
            return Ok(());
        };
        Err(Failure::new(Code::Limited, reason))
    }

    fn take_answer(
        &mut self,
        answer: Result<&Bytes, &Failure>,
        waiting: Waiting,
        cx: &mut Context<Self>,
    ) {
        if let Waiting::Receipt(key) = &waiting
            && !matches!(
                self.receipts.get(key),
                Some(Receipt { progress: Progress::Running(_), .. })
            )
        {
            return;
        }
        let has_run = answer.err().is_none_or(has_run);
        let outcome = match answer {
            Ok(body) if body.len() + RECEIPT_BYTES as usize > MAX_BODY_BYTES => Outcome::Failed(
                Failure::new(Code::Expired, "it has run, but its answer is too large for a call"),
            ),
            Ok(body) => Outcome::Answer(Bytes::copy_from_slice(body)),
            // It was parked and came back. Those codes would tell the caller not to try again.
            Err(why) if !has_run && matches!(why.code, Code::Expired | Code::Ended) => {
                Outcome::Failed(Failure::new(Code::Halted, why.reason.clone()))
            }
            Err(why) => Outcome::Failed(why.clone()),
        };
        self.end_call(waiting, outcome, has_run, cx);
    }

    /// Answers all who wait for a call, and keeps its outcome if it `has_run` or has failed for good.
    fn end_call(
        &mut self,
        waiting: Waiting,
        outcome: Outcome,
        has_run: bool,
        cx: &mut Context<Self>,
    ) {
        self.under_way = self.under_way.saturating_sub(1);
        let askers = match waiting {
            Waiting::Caller(asker) => vec![asker],
            Waiting::Receipt(key) => {
                self.begun.remove(&key);
                self.unanswered.remove(&key);
                if let Some(twin) = self.lookers.remove(&key) {
                    cx.answer(twin, if has_run { Found::HasRun } else { Found::NotThisCall });
                }
                let is_kept = has_run || is_final_failure(&outcome);
                self.end_receipt(key, is_kept.then(|| outcome.clone()), cx.steady_time())
            }
        };
        askers.into_iter().for_each(|asker| cx.answer(asker, outcome.clone()));
    }

    /// Keeps the outcome, or forgets the key if there is none to keep. Returns who waits for it.
    fn end_receipt(
        &mut self,
        key: String,
        outcome: Option<Outcome>,
        now: SystemTime,
    ) -> Vec<Asker<Call>> {
        let Some(Receipt { fingerprint, digest, progress: Progress::Running(askers) }) =
            self.receipts.remove(&key)
        else {
            unreachable!("it was just seen to run");
        };
        if let Some(outcome) = outcome {
            let receipt = Receipt { fingerprint, digest, progress: Progress::Ended(outcome) };
            self.receipt_bytes += receipt.weight(&key);
            self.by_age.insert((now, key.clone()));
            self.receipts.insert(key, receipt);
        }
        askers
    }
}

impl Unmade {
    fn make(self, cx: &mut Context<Deduplicator>) -> Result<(), Failure> {
        let Self { key: IdempotencyKey { text, fingerprint }, to, name, letter } = self;
        let then = (id_of(cx.address(), &text, fingerprint), text);
        let message = decant_wire::Message { name, body: letter };
        cx.ask_untyped(&to, message, (ONCE, &then)).map_err(try_again)
    }
}

/// Whether its response says that the call hasn't run, and that a repeat is of no use.
fn is_final(why: &Failure) -> bool {
    use Code::{Denied, Malformed, Panicked, TooLarge, Unknown};
    matches!(why.code, Malformed | Denied | Unknown | TooLarge | Panicked)
}

fn is_final_failure(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(why) if is_final(why))
}

/// Where the refusal of a call is kept if another call was running under its key. No key has a line break.
fn as_second_call(key: &IdempotencyKey) -> String {
    format!("{}\n{:x}", key.text, key.fingerprint)
}

fn try_again(why: impl ToString) -> Failure {
    Failure::new(Code::Halted, why.to_string())
}

fn id_of(deduplicator: &Address, key: &str, fingerprint: u128) -> u64 {
    once::id_of(&[deduplicator.as_str().as_bytes(), key.as_bytes(), &fingerprint.to_le_bytes()])
}

fn digest_of(Call { to, name, body, .. }: &Call) -> u64 {
    once::id_of(&[to.as_str().as_bytes(), name.as_bytes(), body])
}

impl Receipt {
    fn is_for(&self, call: &Call, key: &IdempotencyKey) -> bool {
        self.fingerprint == key.fingerprint && self.digest.is_none_or(|it| it == digest_of(call))
    }

    fn weight(&self, key: &str) -> u64 {
        let outcome = match &self.progress {
            Progress::Ended(Outcome::Answer(body)) => body.len(),
            Progress::Ended(Outcome::Failed(why)) => why.reason.len(),
            _ => 0,
        };
        RECEIPT_BYTES + (2 * key.len() + outcome) as u64
    }
}

impl Handle<Sweep> for Deduplicator {
    fn handle(&mut self, _: Sweep, cx: &mut Context<Self>) {
        self.called.clear();
        self.drop_old_receipts(cx.steady_time());
        self.end_if_idle(cx);
    }
}

impl Deduplicator {
    fn drop_old_receipts(&mut self, steady: SystemTime) {
        let is_old = |ended: SystemTime| ended + RECEIPTS_KEPT + RECEIPTS_LEEWAY <= steady;
        while self.by_age.first().is_some_and(|(ended, _)| is_old(*ended)) {
            let (_, key) = self.by_age.pop_first().expect("it was just seen");
            let receipt = self.receipts.remove(&key).expect("each key has its receipt");
            self.receipt_bytes -= receipt.weight(&key);
        }
    }
}

#[test]
fn a_receipt_is_kept_for_a_day_of_the_steady_time_however_often_it_is_swept() {
    let at = |minutes: u64| SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(60 * minutes);
    let mut deduplicator = Deduplicator::default();
    let progress = Progress::Running(Vec::new());
    deduplicator.receipts.insert("key".into(), Receipt { fingerprint: 0, digest: None, progress });
    deduplicator.end_receipt("key".into(), Some(Outcome::KeyIsTaken), at(59));
    let dropped_at = (60..).find(|minute| {
        deduplicator.drop_old_receipts(at(*minute));
        deduplicator.receipts.is_empty()
    });
    assert_eq!(dropped_at, Some(59 + 24 * 60 + 1));
}

#[test]
fn calls_that_have_long_waited_are_bounded_at_each_actor_and_in_all() {
    let mut deduplicator = Deduplicator::default();
    let taken = [1, 2, 3, 4, 5].map(|shop| {
        let to = Address::new("shop", &shop.to_string()).unwrap();
        let is_taken = |key: &u32| {
            deduplicator.check_room(&Client::default(), &to, true).is_ok()
                && deduplicator.unanswered.insert(format!("{shop} {key}"), to.clone()).is_none()
        };
        (0..100).filter(is_taken).count()
    });
    assert_eq!(taken, [8, 8, 8, 8, 0]);
}

/// An answer's size is known only once its call has run, and then it must be kept.
#[test]
#[should_panic(expected = "answers may pass the limit")]
fn known_issue_a_deduplicator_that_is_nearly_full_takes_one_call_at_a_time() {
    let mut deduplicator =
        Deduplicator { receipt_bytes: PLAYER_RECEIPT_BYTES / 2, ..Deduplicator::default() };
    let is_taken = |key: &u32| {
        let (to, key) = (Address::new("shop", &key.to_string()).unwrap(), key.to_string());
        let receipt =
            Receipt { fingerprint: 0, digest: None, progress: Progress::Running(Vec::new()) };
        deduplicator.check_room(&Client::default(), &to, true).is_ok()
            && deduplicator.receipts.insert(key.clone(), receipt).is_none()
            && deduplicator.unanswered.insert(key, to).is_none()
    };
    let taken = (0..100).filter(is_taken).count();
    assert!(taken <= 1, "{taken} answers may pass the limit");
}

#[test]
fn calls_that_have_long_waited_keep_a_player_from_no_others() {
    let (mut deduplicator, began, to) =
        (Deduplicator::default(), SystemTime::UNIX_EPOCH, "shop/1".parse().unwrap());
    deduplicator.begun.extend((0..RUNNING_KEYS_OF_A_PLAYER).map(|key| (key.to_string(), began)));
    let has_room = [began, began + RUNNING_KEY_COUNTS_FOR].map(|now| {
        deduplicator.forget_old_beginnings(now);
        deduplicator.check_room(&Client::default(), &to, true).is_ok()
    });
    assert_eq!(has_room, [false, true]);
}

/// A fingerprint is XXH3 without a secret, so a caller can choose a body that has another's.
#[test]
fn a_call_with_anothers_key_and_fingerprint_is_no_repeat_of_it() {
    let key = IdempotencyKey { text: "order-1".into(), fingerprint: 7 };
    let [first, other] = ["sword", "crown"].map(|body| Call {
        to: "shop/1".parse().unwrap(),
        name: "buy".into(),
        body: body.into(),
        key: Some(key.clone()),
    });
    let progress = Progress::Running(Vec::new());
    let receipt = Receipt { fingerprint: 7, digest: Some(digest_of(&first)), progress };
    assert!(receipt.is_for(&first, &key) && !receipt.is_for(&other, &key));
    assert!(Receipt { digest: None, ..receipt }.is_for(&first, &key), "an old receipt was lost");
}

/// Each answer must be kept, and its size shows only once its call has run.
#[test]
#[should_panic(expected = "may have to keep")]
fn known_issue_a_deduplicator_has_room_for_the_answers_of_all_calls_that_it_lets_run() {
    let (mut deduplicator, to) = (Deduplicator::default(), "shop/1".parse().unwrap());
    let backend = Client { backend: true, ..Client::default() };
    while deduplicator.receipts.len() < 1000 && deduplicator.check_room(&backend, &to, true).is_ok()
    {
        let progress = Progress::Running(Vec::new());
        let receipt = Receipt { fingerprint: 0, digest: None, progress };
        deduplicator.receipts.insert(deduplicator.receipts.len().to_string(), receipt);
    }
    let bytes = (deduplicator.receipts.len() * MAX_BODY_BYTES) as u64;
    assert!(bytes <= BACKEND_RECEIPT_BYTES, "it may have to keep {} MiB", bytes >> 20);
}
