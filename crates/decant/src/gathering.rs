//! Asking several actors, and waiting for all their answers.

use decant_data::data;

use crate::{Actor, Context, Data, HandleAnswer, HandleLater, Map, Message, Ref};

/// The answers that one [`ask_all`](Context::ask_all) has had so far. Keep it in the state.
///
/// The default waits for nothing. So to give up on the answers, put that in its place, or a newer one.
#[data]
#[derive(Debug)]
#[must_use = "keep it in the state, or the answers are never complete"]
pub struct Gathering<T: Data> {
    id: u64,
    asked: u64,
    answers: Map<u64, T>,
}

/// Which ask of which [`Gathering`] an answer belongs to.
#[data]
#[derive(Debug, Copy)]
pub struct Slot {
    gathering: u64,
    place: u64,
}

impl<T: Data> Default for Gathering<T> {
    fn default() -> Self {
        Self { id: 0, asked: 0, answers: Map::default() }
    }
}

impl<T: Data> Gathering<T> {
    /// Whether any answer is still to come.
    pub fn is_waiting(&self) -> bool {
        self.asked > 0
    }

    /// Whether it waits for this answer. An actor with several gatherings finds the right one by this.
    pub fn awaits(&self, slot: Slot) -> bool {
        self.is_waiting() && self.id == slot.gathering
    }

    /// Notes an answer, or what the game makes of a failure. With the last one it returns them all, in the
    /// order in which the actors were named. It ignores an answer that it doesn't [await](Self::awaits).
    pub fn add(&mut self, slot: Slot, answer: T) -> Option<Vec<T>> {
        if !self.awaits(slot) {
            return None;
        }
        self.answers.insert(slot.place, answer);
        let is_complete = self.answers.len() as u64 == self.asked;
        is_complete.then(|| std::mem::take(self).answers.values().cloned().collect())
    }
}

impl<A: Actor> Context<'_, A> {
    /// [Asks](Self::ask) each of these actors the same. Give each answer to the [`Gathering`], which returns them all with the last.
    ///
    /// ```
    /// # use decant::*;
    /// # #[data] #[derive(Default)] struct Hero;
    /// # #[data] struct Level;
    /// # message!(Level, "level" => u32);
    /// # impl Actor for Hero { const KIND: &str = "hero"; fn register(_: &mut Inbox<Self>) {} }
    /// # impl Handle<Level> for Hero { fn handle(&mut self, _: Level, _: &mut Context<Self>) -> u32 { 1 } }
    /// #[data]
    /// #[derive(Default)]
    /// struct Guild { levels: Gathering<u32>, strength: u32 }
    ///
    /// impl Actor for Guild {
    ///     const KIND: &str = "guild";
    ///
    ///     fn register(inbox: &mut Inbox<Self>) {
    ///         inbox.answer::<Level>();
    ///     }
    ///
    ///     fn on_start(&mut self, cx: &mut Context<Self>) {
    ///         self.levels = cx.ask_all(["ann", "bob"].map(Hero::at), Level);
    ///     }
    /// }
    ///
    /// impl HandleAnswer<Level> for Guild {
    ///     type Then = Slot;
    ///
    ///     fn handle_answer(&mut self, level: Result<u32, Failure>, slot: Slot, _: &mut Context<Self>) {
    ///         if let Some(levels) = self.levels.add(slot, level.unwrap_or(0)) {
    ///             self.strength = levels.iter().sum();
    ///         }
    ///     }
    /// }
    /// ```
    ///
    /// # Panics
    ///
    /// As `ask` does. It also panics if there is nobody to ask, since no last answer would ever come.
    #[track_caller]
    pub fn ask_all<B: HandleLater<M>, M: Message, T: Data>(
        &mut self,
        actors: impl IntoIterator<Item = Ref<B>>,
        message: M,
    ) -> Gathering<T>
    where
        A: HandleAnswer<M, Then = Slot>,
    {
        let mut all = Gathering { id: self.ids.u64(..), ..Gathering::default() };
        for actor in actors {
            self.ask(&actor, message.clone(), Slot { gathering: all.id, place: all.asked });
            all.asked += 1;
        }
        assert!(all.is_waiting(), "`ask_all` of {:?} has nobody to ask", M::NAME);
        all
    }
}
