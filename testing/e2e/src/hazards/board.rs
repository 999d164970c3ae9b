//! A leaderboard with no fault but its size. It is made of structs, so saving it takes a while.

use decant::{Actor, Context, Data, Handle, Inbox, List, data, message};

/// What one entry takes when it is saved.
pub const ENTRY_BYTES: u32 = 51;

#[data]
#[derive(Default)]
pub struct Board<E> {
    entries: E,
}

/// A list of entries.
pub trait Entries: Data + Default + Extend<Entry> {
    const KIND: &str;

    fn ids(&self) -> impl ExactSizeIterator<Item = u64>;
}

impl Entries for Vec<Entry> {
    const KIND: &str = "std-board";

    fn ids(&self) -> impl ExactSizeIterator<Item = u64> {
        self.iter().map(|entry| entry.id.into())
    }
}

impl Entries for List<Entry> {
    const KIND: &str = "shared-board";

    fn ids(&self) -> impl ExactSizeIterator<Item = u64> {
        self.iter().map(|entry| entry.id.into())
    }
}

#[data]
pub struct Entry {
    id: u32,
    wins: u8,
    rank: u8,
    /// The places in the last matches.
    recent: [u8; 20],
}

/// Adds this many entries. Is answered with the number of entries and the sum of their ids.
#[data]
pub struct Enrol(pub u32);
message!(Enrol, "enrol" => (usize, u64));

impl<E: Entries> Actor for Board<E> {
    const KIND: &str = E::KIND;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Enrol>();
    }
}

impl<E: Entries> Handle<Enrol> for Board<E> {
    fn handle(&mut self, enrol: Enrol, _: &mut Context<Self>) -> (usize, u64) {
        let first = self.entries.ids().len() as u32;
        let entry = |id| Entry { id, wins: 3, rank: 1, recent: [(id % 100) as u8; 20] };
        self.entries.extend((first..first + enrol.0).map(entry));
        (self.entries.ids().len(), self.entries.ids().sum())
    }
}
