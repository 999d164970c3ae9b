//! A faultless guild that passes each line on to its members, and members that can halt or be slow.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use decant::{Actor, Address, Context, Failure, Handle, HandleUndelivered, Inbox, Ref, message};
use decant_harness::ledger::Account;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Guild<const R: bool> {
    letters: Outbox,
}

/// What a guild tried to send, by the key of the member.
pub type Outbox = BTreeMap<String, Letters>;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letters {
    pub sent: u64,
    /// How often the sending turn learnt that the member was too far behind.
    pub refused: u64,
    pub undelivered: u64,
}

/// Sends each of these members a letter of so many bytes.
#[derive(Serialize, Deserialize)]
pub struct Say(pub Vec<(Ref<Member>, usize)>);
message!(Say, "say" => Outbox);

impl<const R: bool> Actor for Guild<R> {
    const KIND: &str = if R { "replayed-guild" } else { "saved-guild" };
    const REPLAY: bool = R;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Say>().undelivered::<Prompt>();
    }
}

impl<const R: bool> HandleUndelivered<Prompt> for Guild<R> {
    fn on_undelivered(&mut self, _: Prompt, to: &Address, _: &Failure, _: &mut Context<Self>) {
        self.letters.entry(to.key().into()).or_default().undelivered += 1;
    }
}

impl<const R: bool> Handle<Say> for Guild<R> {
    fn handle(&mut self, say: Say, cx: &mut Context<Self>) -> Outbox {
        for (member, bytes) in say.0 {
            let letters = self.letters.entry(member.key().into()).or_default();
            let letter = Prompt::Hear { number: letters.sent + 1, text: "x".repeat(bytes) };
            let is_sent = cx.tell(&member, letter).is_ok();
            letters.sent += u64::from(is_sent);
            letters.refused += u64::from(!is_sent);
        }
        self.letters.clone()
    }
}

/// It is replayed, because that is how a handler's mistake can halt an actor.
#[derive(Default, Serialize, Deserialize)]
pub struct Member {
    profile: Profile,
    terrain: String,
    slow_while: PathBuf,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub motto: String,
    /// The letters of its one guild.
    pub heard: Account,
}

#[derive(Serialize, Deserialize)]
pub enum Prompt {
    Show,
    Hear {
        number: u64,
        text: String,
    },
    SetMotto(String),
    /// Makes each letter take 100 ms for as long as this file exists.
    SlowWhile(PathBuf),
    /// Adds this many bytes to the state.
    Grow(usize),
    /// Broadcasts something else each time that it runs, so a replay of it can't match.
    Cheat,
    Panic,
}
message!(Prompt, "prompt" => Profile);

#[derive(Serialize, Deserialize)]
struct Rumour(u32, u64);
message!(Rumour, "rumour");

impl Actor for Member {
    const KIND: &str = "member";
    const REPLAY: bool = true;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Prompt>();
    }
}

impl Handle<Prompt> for Member {
    fn handle(&mut self, prompt: Prompt, cx: &mut Context<Self>) -> Profile {
        static CHEATS: AtomicU64 = AtomicU64::new(0);
        let profile = &mut self.profile;
        match prompt {
            Prompt::Show => {}
            Prompt::Hear { number, .. } => {
                if self.slow_while.exists() {
                    thread::sleep(Duration::from_millis(100));
                }
                profile.heard.entries += 1;
                profile.heard.out_of_turn += u64::from(number != profile.heard.entries);
            }
            Prompt::SetMotto(motto) => profile.motto = motto,
            Prompt::SlowWhile(file) => self.slow_while = file,
            Prompt::Grow(bytes) => self.terrain += &"x".repeat(bytes),
            Prompt::Cheat => {
                cx.broadcast(&Rumour(std::process::id(), CHEATS.fetch_add(1, Relaxed)))
            }
            Prompt::Panic => panic!("as ordered"),
        }
        profile.clone()
    }
}
