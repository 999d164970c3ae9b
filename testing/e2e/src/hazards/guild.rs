//! A faultless guild that passes each line on to its members, and members that can halt or be slow.

use std::{collections::BTreeMap, path::PathBuf, thread, time::Duration};

use decant::{Actor, Address, Context, Failure, Handle, HandleUndelivered, Inbox, Ref, message};
use decant::{Blob, Local, Opaque, data};
use decant_harness::ledger::Account;
use serde::{Deserialize, Serialize};

use crate::troublemaker::{Fuse, Peril};

#[data]
#[derive(Default)]
pub struct Guild {
    letters: Outbox,
}

/// What a guild tried to send, by the key of the member.
pub type Outbox = BTreeMap<String, Letters>;

#[data]
#[derive(Debug, Copy, Default, PartialEq, Eq)]
pub struct Letters {
    pub sent: u64,
    /// How often the sending turn learnt that the member was too far behind.
    pub refused: u64,
    pub undelivered: u64,
}

/// Sends each of these members a letter of so many bytes.
#[data]
pub struct Say(pub Vec<(Ref<Member>, usize)>);
message!(Say, "say" => Outbox);

/// The same by `tell`, so all get their letters or none does.
#[data]
pub struct Award(pub Vec<(Ref<Member>, usize)>);
message!(Award, "award" => Outbox);

impl Actor for Guild {
    const KIND: &str = "guild";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Say>().public::<Award>().undelivered::<Prompt>();
    }
}

impl HandleUndelivered<Prompt> for Guild {
    fn on_undelivered(&mut self, _: Prompt, to: &Address, _: &Failure, _: &mut Context<Self>) {
        self.letters.entry(to.key().into()).or_default().undelivered += 1;
    }
}

impl Handle<Say> for Guild {
    fn handle(&mut self, say: Say, cx: &mut Context<Self>) -> Outbox {
        for (member, bytes) in say.0 {
            let letters = self.letters.entry(member.key().into()).or_default();
            let letter = Prompt::Hear { number: letters.sent + 1, text: "x".repeat(bytes) };
            let is_sent = cx.try_tell(&member, letter).is_ok();
            letters.sent += u64::from(is_sent);
            letters.refused += u64::from(!is_sent);
        }
        self.letters.clone()
    }
}

impl Handle<Award> for Guild {
    fn handle(&mut self, award: Award, cx: &mut Context<Self>) -> Outbox {
        for (member, bytes) in award.0 {
            let letters = self.letters.entry(member.key().into()).or_default();
            letters.sent += 1;
            cx.tell(&member, Prompt::Hear { number: letters.sent, text: "x".repeat(bytes) });
        }
        self.letters.clone()
    }
}

#[data]
#[derive(Default)]
pub struct Member {
    profile: Profile,
    terrain: Blob,
    slow_while: PathBuf,
    curse: Opaque<Curse>,
    fuse: Local<Fuse>,
}

/// It can't be loaded while this file exists.
#[derive(Default, Serialize, Deserialize)]
#[serde(try_from = "PathBuf")]
struct Curse(PathBuf);

impl TryFrom<PathBuf> for Curse {
    type Error = &'static str;

    fn try_from(file: PathBuf) -> Result<Self, Self::Error> {
        if file.exists() { Err("it is cursed") } else { Ok(Self(file)) }
    }
}

#[data]
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Profile {
    pub motto: String,
    /// The letters of its one guild.
    pub heard: Account,
}

#[data]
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
    /// Makes each load fail for as long as this file exists.
    CurseWhile(PathBuf),
    /// Panics, and so does its undo. The next turn then loads the state.
    Unload,
}
message!(Prompt, "prompt" => Profile);

impl Actor for Member {
    const KIND: &str = "member";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Prompt>();
    }
}

impl Handle<Prompt> for Member {
    fn handle(&mut self, prompt: Prompt, _: &mut Context<Self>) -> Profile {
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
            Prompt::Grow(bytes) => self.terrain.resize(self.terrain.len() + bytes, b'x'),
            Prompt::CurseWhile(file) => self.curse = Curse(file).into(),
            Prompt::Unload => {
                *self.fuse = Fuse(Some(Peril::Panic));
                panic!("as ordered")
            }
        }
        profile.clone()
    }
}
