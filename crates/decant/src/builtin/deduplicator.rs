//! The [deduplicator](decant_core::api::calls), which makes one subject's calls by HTTP.
//!
//! A final failure is kept as an answer is. So a try that was held up on its way can't run once its caller has been
//! told of such a failure. That also holds between a key's [twins].

mod twins;

use std::collections::BTreeMap;
use std::time::SystemTime;

use bytes::Bytes;
use decant_core::api::calls::{Call, DEDUPLICATOR, Forwarded, IdempotencyKey, Outcome};
use decant_core::api::game::has_run;
use decant_core::api::once::{self, ONCE};
use decant_core::api::operator::Refusal;
use decant_core::api::tuning::calls::{
    ACTORS_OF_A_PLAYER, BACKEND_RECEIPT_BYTES, DEDUPLICATOR_LINGERS, DEDUPLICATOR_SWEEP,
    PLAYER_RECEIPT_BYTES, RECEIPT_BYTES, RECEIPTS_KEPT, RECEIPTS_LEEWAY, RUNNING_KEY_COUNTS_FOR,
    RUNNING_KEYS_OF_A_PLAYER, UNANSWERED_KEYS_OF_A_PLAYER, WAITING_REPEATS,
};
use decant_core::api::tuning::limits::MAX_BODY_BYTES;
use decant_data::data;
use decant_wire::typed;

use self::twins::{FOUND, Look, Unmade};
use crate::{
    Actor, Address, Asker, Client, Code, Context, Failure, Handle, HandleAnswer, HandleLater,
    Inbox, Map, Message, Missed, Query, SessionId, Set, message,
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
    /// The places of the running calls that still wait for their twin's answer.
    #[data(added)]
    looking: Set<String>,
    /// The twins that wait for the end of a running call.
    #[data(added)]
    lookers: Map<String, Asker<Look>>,
    /// The twins that had no key at all. They needn't be asked until they have asked here.
    #[data(added)]
    empty_twins: Set<Address>,
}

#[data]
struct Receipt {
    fingerprint: u128,
    /// A hash of the same that no chosen body can match. The receipts of earlier versions have none.
    #[data(added)]
    digest: Option<u64>,
    /// Whether the call was refused since its token lacks `backend`. That says nothing of one with another token.
    #[data(added)]
    lacks_backend: bool,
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
            let with_twins = typed::decode_whole::<((u64, u64), String)>(then);
            let (id, key) = (with_twins.map(|((id, _), key)| (id, key)))
                .or_else(|_| typed::decode_whole(then))
                .expect("this deduplicator wrote it");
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

    fn on_leave(&mut self, _: SessionId, _: &Client, _: &Failure, cx: &mut Context<Self>) {
        self.under_way = self.under_way.saturating_sub(1);
        self.end_soon_if_idle(cx);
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
        let Some(key) = &call.key else {
            let sent = self.forward(&call, asker, cx);
            return sent.unwrap_or_else(|why| cx.answer(asker, Outcome::Failed(why)));
        };
        let place = self.place_of(&call, key);
        let begun = match self.receipts.get_mut(&place).map(|it| &mut it.progress) {
            Some(Progress::Ended(outcome)) => return cx.answer(asker, outcome.clone()),
            Some(Progress::Running(askers)) => {
                askers.push(asker);
                askers.drain(..askers.len().saturating_sub(WAITING_REPEATS));
                return;
            }
            None if place != key.text => self.refuse_as_taken(&call, key, asker, cx),
            None => match self.forward(&call, asker, cx) {
                Err(why) if is_final(&why) => {
                    self.refuse(&call, key, Outcome::Failed(why), asker, cx)
                }
                other => other,
            },
        };
        begun.unwrap_or_else(|why| cx.answer(asker, Outcome::Failed(why)));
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

impl Deduplicator {
    /// Where the receipt of this call is, or belongs.
    fn place_of(&self, call: &Call, key: &IdempotencyKey) -> String {
        let second = as_second_call(key);
        match self.receipts.get(&key.text) {
            Some(first) if first.is_for(call, key) => key.text.clone(),
            None if !self.receipts.contains_key(&second) => key.text.clone(),
            _ => second,
        }
    }

    fn forward(
        &mut self,
        call: &Call,
        asker: Asker<Call>,
        cx: &mut Context<Self>,
    ) -> Result<(), Failure> {
        let Call { to, name, body, key } = call.clone();
        let (session, client) = caller(cx)?;
        // A letter that its receiver can't read would wait there for another release.
        cx.game().check(to.kind(), (&name, &body), cx.sender())?;
        self.forget_old_beginnings(cx.now());
        if key.is_some() {
            self.check_memory(cx)?;
        }
        self.check_room(client, &to, key.is_some())?;
        let letter = Forwarded::seal(session, client, body);
        if let Some(key) = key {
            let text = key.text.clone();
            let unmade = Unmade { key, to: to.clone(), name, letter, refusal: None };
            let receipt = Receipt::running(call, asker);
            match self.twin_to_ask(client, &unmade.key) {
                Some(twin) => self.look(&twin, client, unmade, cx)?,
                None => unmade.make(cx)?,
            }
            self.begun.extend((!client.backend).then(|| (text.clone(), cx.now())));
            self.unanswered.extend((!client.backend).then(|| (text.clone(), to.clone())));
            self.receipts.insert(text, receipt);
        } else {
            let message = decant_wire::Message { name, body: letter };
            cx.ask_untyped(&to, message, (OUTCOME, &Waiting::Caller(asker))).map_err(try_again)?;
        }
        self.under_way += 1;
        self.called.extend((!client.backend).then_some(to));
        Ok(())
    }

    fn refuse_as_taken(
        &mut self,
        call: &Call,
        key: &IdempotencyKey,
        asker: Asker<Call>,
        cx: &mut Context<Self>,
    ) -> Result<(), Failure> {
        let first = self.receipts.get(&key.text).map(|it| &it.progress);
        // Before twins told each other of failures, only a running call could leave the key to this one.
        if cx.version.gate::<21>().is_none() && matches!(first, Some(Progress::Ended(_))) {
            cx.answer(asker, Outcome::KeyIsTaken);
            return Ok(());
        }
        self.refuse(call, key, Outcome::KeyIsTaken, asker, cx)
    }

    /// Gives a call that isn't made its final outcome, unless its twin has given it another. Without room to keep that,
    /// the caller must try again.
    fn refuse(
        &mut self,
        call: &Call,
        key: &IdempotencyKey,
        refusal: Outcome,
        asker: Asker<Call>,
        cx: &mut Context<Self>,
    ) -> Result<(), Failure> {
        let (session, client) = caller(cx)?;
        self.check_memory(cx)?;
        self.check_room_for_key(client.backend)?;
        let twins_agree = cx.version.gate::<21>().is_some();
        let is_denied = matches!(&refusal, Outcome::Failed(why) if why.code == Code::Denied);
        let lacks_backend = twins_agree && is_denied && !client.backend;
        let place = place_for(key, Some(&refusal));
        let receipt = Receipt { lacks_backend, ..Receipt::running(call, asker) };
        let twin = self.twin_to_ask(client, key).filter(|_| twins_agree && !lacks_backend);
        if let Some(twin) = &twin {
            let (to, name) = (call.to.clone(), call.name.clone());
            let (letter, refusal) =
                (Forwarded::seal(session, client, Bytes::new()), refusal.clone());
            let unmade = Unmade { key: key.clone(), to, name, letter, refusal: Some(refusal) };
            self.look(twin, client, unmade, cx)?;
        }
        self.under_way += 1;
        self.receipts.insert(place.clone(), receipt);
        if twin.is_none() {
            self.end_call(Waiting::Receipt(place), refusal, false, cx);
        }
        Ok(())
    }

    fn end_if_idle(&self, cx: &mut Context<Self>) {
        if self.receipts.is_empty() && self.under_way == 0 {
            cx.end();
        }
    }

    /// Ends one that keeps nothing. If it slept, the next call would need the object store.
    fn end_soon_if_idle(&self, cx: &mut Context<Self>) {
        if self.receipts.is_empty() && self.under_way == 0 && self.called.is_empty() {
            cx.after(DEDUPLICATOR_LINGERS, Sweep);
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
                let kept = (has_run || is_final_failure(&outcome)).then(|| outcome.clone());
                if let Some(twin) = self.lookers.remove(&key) {
                    twins::answer(twin, kept.as_ref(), cx);
                }
                self.end_receipt(key, kept, cx.steady_time())
            }
        };
        askers.into_iter().for_each(|asker| cx.answer(asker, outcome.clone()));
        self.end_soon_if_idle(cx);
    }

    /// Keeps the outcome, or forgets the key if there is none to keep. Returns who waits for it.
    fn end_receipt(
        &mut self,
        key: String,
        outcome: Option<Outcome>,
        now: SystemTime,
    ) -> Vec<Asker<Call>> {
        let Some(mut receipt) = self.receipts.remove(&key) else {
            unreachable!("it was just seen")
        };
        let Progress::Running(askers) = receipt.progress else {
            unreachable!("it was seen to run")
        };
        if let Some(outcome) = outcome {
            receipt.progress = Progress::Ended(outcome);
            self.receipt_bytes += receipt.weight(&key);
            self.by_age.insert((now, key.clone()));
            self.receipts.insert(key, receipt);
        }
        askers
    }
}

fn caller<'a>(cx: &Context<'a, Deduplicator>) -> Result<(SessionId, &'a Client), Failure> {
    let caller = cx.session().zip(cx.client());
    caller.ok_or_else(|| Failure::new(Code::Denied, "only a door makes calls"))
}

/// Whether its response says that the call hasn't run, and that a repeat is of no use.
fn is_final(why: &Failure) -> bool {
    use Code::{Denied, Malformed, Panicked, TooLarge, Unknown};
    matches!(why.code, Malformed | Denied | Unknown | TooLarge | Panicked)
}

fn is_final_failure(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Answer(_) => false,
        Outcome::Failed(why) => is_final(why),
        Outcome::KeyIsTaken => true,
    }
}

/// Where the receipt of a new call belongs, by the refusal that it is to get.
fn place_for(key: &IdempotencyKey, refusal: Option<&Outcome>) -> String {
    match refusal {
        Some(Outcome::KeyIsTaken) => as_second_call(key),
        _ => key.text.clone(),
    }
}

/// Where the receipt of a call is kept if another call had its key. No key has a line break.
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
    fn running(call: &Call, asker: Asker<Call>) -> Self {
        Self {
            fingerprint: call.key.as_ref().map_or(0, |it| it.fingerprint),
            digest: Some(digest_of(call)),
            lacks_backend: false,
            progress: Progress::Running(vec![asker]),
        }
    }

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
    deduplicator.receipts.insert(
        "key".into(),
        Receipt { fingerprint: 0, digest: None, lacks_backend: false, progress },
    );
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
        let receipt = Receipt {
            fingerprint: 0,
            digest: None,
            lacks_backend: false,
            progress: Progress::Running(Vec::new()),
        };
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
    let receipt =
        Receipt { fingerprint: 7, digest: Some(digest_of(&first)), lacks_backend: false, progress };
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
        let receipt = Receipt { fingerprint: 0, digest: None, lacks_backend: false, progress };
        deduplicator.receipts.insert(deduplicator.receipts.len().to_string(), receipt);
    }
    let bytes = (deduplicator.receipts.len() * MAX_BODY_BYTES) as u64;
    assert!(bytes <= BACKEND_RECEIPT_BYTES, "it may have to keep {} MiB", bytes >> 20);
}
