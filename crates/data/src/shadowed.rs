//! A state, with the clones that its patches and its undo start from.

use std::sync::Arc;

use crate::cache::NODE_LINES;
use crate::carried::Carried;
use crate::codec::{self, Reader, Source};
use crate::shape::Builder;
use crate::{Data, Result, patch};

/// The *live* state that handlers change, with its last *good* and its last *logged* value.
///
/// Nothing tracks changes. A patch comes from comparing the live state with a clone, and sharing only makes
/// that quick. So no way of swapping, moving or nesting parts can make a patch wrong.
pub struct Shadowed<T> {
    /// What handlers change.
    pub live: T,
    good: Frozen<T>,
    /// Absent while it is the good one.
    logged: Option<Arc<T>>,
    /// Earlier good states of a real-time actor, whose good state is frozen after each visit. To bring one up to date
    /// once it is no longer shared costs far less than a clone.
    spares: Vec<Arc<T>>,
    /// Whether `T` has a type that contains itself, once that has been needed.
    is_recursive: Option<bool>,
}

/// A state that no later turn changes, and that another thread can write.
#[derive(Clone)]
pub struct Frozen<T> {
    value: Arc<T>,
    carried: Carried,
    /// Whether each part of it was loaded or logged, and so is known to come back the same.
    is_logged: bool,
}

impl<T: Data> Frozen<T> {
    /// Appends the whole state.
    pub fn write_whole(&self, out: &mut Vec<u8>) -> Result {
        self.carried.write_with(out, |out| codec::save_kept(out, &*self.value, self.is_logged))
    }

    /// Appends the patch from an earlier state to this one, as [`patch::diff`] does.
    pub fn write_patch(&self, base: &Self, out: &mut Vec<u8>, most_bytes: usize) -> Result {
        patch::diff(out, &*self.value, &*base.value, most_bytes)
    }
}

impl<T: Data> Shadowed<T> {
    /// Starts with all three equal.
    pub fn new(live: T) -> Self {
        let value = Arc::new(live.clone());
        let good = Frozen { value, carried: Carried::default(), is_logged: false };
        Self { live, good, logged: None, spares: Vec::new(), is_recursive: None }
    }

    /// Loads a whole state. Fields of its root that `T` lacks are carried along, and deeper ones are an error.
    pub fn load(bytes: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(bytes, 0, Self::unknown_fields());
        let mut state = Self::new(T::deserialize(&mut reader)?);
        codec::check_spelling(&state.live, bytes, &reader.parsed)?;
        state.good.carried = Carried::of_fields(reader.source.carried());
        state.good.is_logged = true;
        Ok(state)
    }

    /// Applies patches to all three, as [`load`](Self::load) would read them. After an error, drop it.
    pub fn apply<'a>(&mut self, patches: impl IntoIterator<Item = &'a [u8]>) -> Result {
        for bytes in patches {
            match patch::new_value(bytes) {
                Some(whole) => *self = Self::load(whole)?,
                None => {
                    let unknown = patch::apply_with(&mut self.live, bytes, Self::unknown_fields())?;
                    self.good.carried.change(unknown.carried());
                }
            }
        }
        self.commit();
        if T::HAS_LOCAL {
            // A cache of the earlier state would be stale.
            self.undo();
        }
        Ok(())
    }

    /// Appends the patch from the logged state to the live one, as [`patch::diff`] does.
    pub fn write_patch(&self, out: &mut Vec<u8>, most_bytes: usize) -> Result {
        patch::diff(out, &self.live, self.logged.as_ref().unwrap_or(&self.good.value), most_bytes)
    }

    /// Appends the whole live state, with the same limits.
    pub fn write_whole(&self, out: &mut Vec<u8>, most_bytes: usize) -> Result {
        self.good.carried.write_with(out, |out| codec::save(out, &self.live, most_bytes))
    }

    /// Takes the live state, which was just written, as the good and the logged one.
    pub fn commit(&mut self) {
        let runs_ahead = self.logged.take().is_some();
        self.advance();
        self.good.is_logged = true;
        if !runs_ahead {
            self.spares = Vec::new();
        }
    }

    /// Takes the live state as the good one, though it isn't logged. It fails if that nests too deeply.
    pub fn keep(&mut self, most_bytes: usize) -> Result {
        if *self.is_recursive.get_or_insert_with(|| Builder::largest_link::<T>() > 0) {
            patch::diff(&mut Vec::new(), &self.live, &self.good.value, most_bytes)?;
        }
        self.logged.get_or_insert_with(|| self.good.value.clone());
        self.advance();
        self.good.is_logged = false;
        Ok(())
    }

    /// Sets the live state back to the good one, and empties its `Local` fields.
    pub fn undo(&mut self) {
        self.live = T::clone(&self.good.value);
    }

    /// [Fetches](crate::cache) what the next patch will compare the live state with.
    pub fn prefetch(&self) {
        crate::cache::prefetch_parts(&*self.good.value, NODE_LINES);
    }

    /// The good state.
    pub fn freeze(&self) -> Frozen<T> {
        self.good.clone()
    }

    /// It is needed after an empty patch too, or parts that were copied in vain would be compared for ever.
    fn advance(&mut self) {
        let Self { live, good, spares, .. } = self;
        let follow = |state: &mut Arc<T>| Arc::get_mut(state).map(|it| it.follow(live)).is_some();
        if !follow(&mut good.value) {
            // The latest spare is the most likely to be in the cache.
            let next = match spares.iter_mut().rposition(follow) {
                Some(index) => spares.remove(index),
                None => Arc::new(live.clone()),
            };
            spares.push(std::mem::replace(&mut good.value, next));
        }
    }

    /// Any other root than a struct may be replaced whole, and has no place for carried fields then.
    fn unknown_fields<'a>() -> Source<'a> {
        if T::HAS_FIELDS { Source::State(Vec::new()) } else { Source::Saved }
    }
}
