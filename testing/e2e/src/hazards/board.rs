//! A leaderboard with no fault but its size. It is made of structs, so saving it takes a while.

use decant::{Actor, Context, Handle, Inbox, message};
use serde::{Deserialize, Serialize};

/// What one entry takes when it is saved.
pub const ENTRY_BYTES: u32 = 51;

#[derive(Default, Serialize, Deserialize)]
pub struct Board<const R: bool> {
    entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    id: u32,
    wins: u8,
    rank: u8,
    /// The places in the last matches.
    recent: [u8; 20],
}

/// Adds this many entries. Is answered with the number of entries and the sum of their ids.
#[derive(Serialize, Deserialize)]
pub struct Enrol(pub u32);
message!(Enrol, "enrol" => (usize, u64));

impl<const R: bool> Actor for Board<R> {
    const KIND: &str = if R { "replayed-board" } else { "saved-board" };
    const REPLAY: bool = R;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Enrol>();
    }
}

impl<const R: bool> Handle<Enrol> for Board<R> {
    fn handle(&mut self, enrol: Enrol, _: &mut Context<Self>) -> (usize, u64) {
        let first = self.entries.len() as u32;
        let entry = |id| Entry { id, wins: 3, rank: 1, recent: [(id % 100) as u8; 20] };
        self.entries.extend((first..first + enrol.0).map(entry));
        (self.entries.len(), self.entries.iter().map(|entry| u64::from(entry.id)).sum())
    }
}
