//! A typed copy of what an actor shows this client.

use std::collections::BTreeMap;

use decant_data::{Data, patch::view};
use decant_wire::typed;
use tokio::sync::watch;

use super::{Actor, Error};

/// This client's copy of an actor's view. It keeps its channel open.
///
/// It changes only in [`Self::next`], and a caller that is slow misses only the values in between.
///
/// ```no_run
/// # use decant_client::{Actor, Error, Row, data};
/// # use std::collections::BTreeMap;
/// #[data]
/// struct Field { score: u32, units: BTreeMap<u32, (f32, f32)> }
///
/// # async fn follow(room: Actor) -> Result<(), Error> {
/// let mut field = room.watch::<Field>().await?;
/// println!("there are {} units", field.get().units.len());
/// loop {
///     let change = field.next().await?;
///     if let Some(score) = change.of(|it| &it.score) {
///         println!("the score is {score}");
///     }
///     for (id, row) in change.rows(|it| &it.units) {
///         match row {
///             Row::Added(at) | Row::Changed { new: at, .. } => println!("{id} is at {at:?}"),
///             Row::Removed(_) => println!("{id} is gone"),
///         }
///     }
/// }
/// # }
/// ```
pub struct Mirror<V> {
    actor: Actor,
    latest: watch::Receiver<Latest<V>>,
    shown: Shown<V>,
}

/// What the caller has been told.
struct Shown<V> {
    old: V,
    new: V,
    /// Whether the last call of `next` has failed.
    is_stale: bool,
}

/// A view before and after one call of [`Mirror::next`].
pub struct Change<'a, V> {
    /// The view before.
    pub old: &'a V,
    /// The view now.
    pub new: &'a V,
}

/// What has become of one key of a map.
#[derive(Debug, PartialEq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Row<'a, T> {
    Added(&'a T),
    Changed { old: &'a T, new: &'a T },
    Removed(&'a T),
}

/// The view as the connection has brought it. Without a value or a fault, a whole one is on its way.
struct Latest<V> {
    value: Option<V>,
    fault: Option<Error>,
}

/// The driver's end of a mirror.
pub(super) trait Follower: Send {
    /// Takes a whole view or a patch. Returns false if a patch didn't fit, so that a whole view is needed.
    fn follow(&self, whole: bool, body: &[u8]) -> bool;
    fn fail(&self, why: Error);
    fn is_dropped(&self) -> bool;
    /// One more delivery is unread.
    fn note_delivery(&self) {}
    /// The actor has gone back. Returns whether that takes a whole view.
    fn rewind(&self) -> bool {
        false
    }
}

impl<V: Data> Follower for watch::Sender<Latest<V>> {
    fn follow(&self, whole: bool, body: &[u8]) -> bool {
        let mut fits = true;
        self.send_if_modified(|latest| {
            if whole {
                let read = typed::read(body).map_err(Error::Body);
                *latest = Latest { fault: read.as_ref().err().cloned(), value: read.ok() };
            } else if let Some(mut value) = latest.value.take() {
                fits = view::apply(&mut value, body).is_ok();
                *latest = Latest { value: fits.then_some(value), fault: None };
            } else {
                // A view that it couldn't hold may fit now.
                fits = latest.fault.is_none();
                return false;
            }
            true
        });
        fits
    }

    fn fail(&self, why: Error) {
        self.send_modify(|latest| latest.fault = Some(why));
    }

    fn is_dropped(&self) -> bool {
        self.is_closed()
    }

    /// Its caller may hear of the rewind first, and must not be given a view of the lost turns then.
    fn rewind(&self) -> bool {
        self.send_modify(|latest| latest.value = None);
        true
    }
}

impl<V: Data> Mirror<V> {
    pub(super) async fn start(actor: Actor) -> Result<Self, Error> {
        let (follower, mut latest) = watch::channel(Latest { value: None, fault: None });
        actor.add_follower(Box::new(follower));
        let new = wait(&actor, &mut latest, |it| it.view().map(Option::<&V>::cloned)).await?;
        Ok(Self { actor, latest, shown: Shown { old: new.clone(), new, is_stale: false } })
    }

    /// The view as of the last [`Self::next`].
    pub fn get(&self) -> &V {
        &self.shown.new
    }

    /// Waits until the view has changed. It is safe to cancel.
    ///
    /// After [`Error::Stale`], or [`Error::Body`] for a view that `V` can't hold, the next view comes even if it is the same as the last. Any other error is final.
    pub async fn next(&mut self) -> Result<Change<'_, V>, Error> {
        let Self { actor, latest, shown } = self;
        wait(actor, latest, |it| shown.follow(it)).await?;
        Ok(Change { old: &shown.old, new: &shown.new })
    }
}

impl<V> Latest<V> {
    fn view(&self) -> Result<Option<&V>, Error> {
        self.fault.clone().map_or(Ok(self.value.as_ref()), Err)
    }
}

impl<V: Data> Shown<V> {
    /// Takes the latest view, if that is news to the caller.
    fn follow(&mut self, latest: &Latest<V>) -> Result<Option<()>, Error> {
        let view = latest.view().inspect_err(|_| self.is_stale = true)?;
        Ok(view.filter(|it| self.is_stale || !it.same(&self.new)).map(|view| {
            self.old.follow(view);
            std::mem::swap(&mut self.old, &mut self.new);
            self.is_stale = false;
        }))
    }
}

/// Waits for a view that `take` takes.
async fn wait<V, T>(
    actor: &Actor,
    latest: &mut watch::Receiver<Latest<V>>,
    mut take: impl FnMut(&Latest<V>) -> Result<Option<T>, Error>,
) -> Result<T, Error> {
    while latest.changed().await.is_ok() {
        if let Some(taken) = take(&latest.borrow_and_update())? {
            return Ok(taken);
        }
    }
    Err(actor.closed().await)
}

impl<'a, V> Change<'a, V> {
    /// This part of the view, if it has changed.
    pub fn of<T: Data>(&self, part: impl Fn(&'a V) -> &'a T) -> Option<&'a T> {
        Some(part(self.new)).filter(|new| !new.same(part(self.old)))
    }

    /// The keys that were added to this map, changed in it or removed from it, in their order.
    pub fn rows<K: Ord + 'a, T: Data, M: IntoIterator<Item = (&'a K, &'a T)>>(
        &self,
        map: impl Fn(&'a V) -> M,
    ) -> Vec<(&'a K, Row<'a, T>)> {
        let mut olds = BTreeMap::from_iter(map(self.old));
        let present = map(self.new).into_iter().filter_map(|(key, new)| match olds.remove(key) {
            None => Some((key, Row::Added(new))),
            Some(old) => (!new.same(old)).then_some((key, Row::Changed { old, new })),
        });
        let mut rows = Vec::from_iter(present);
        rows.extend(olds.into_iter().map(|(key, old)| (key, Row::Removed(old))));
        rows.sort_by_key(|(key, _)| *key);
        rows
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::{Code, Delivery, Failure};

    use super::*;
    use crate::client::{Client, Config, waiters::Waiters};
    use crate::session::Event;

    #[test]
    fn a_change_of_a_view_that_did_not_fit_its_type_asks_for_the_whole() {
        let (follower, latest) = watch::channel(Latest::<u8> { value: None, fault: None });
        assert!(follower.follow(false, &[]), "the first whole view is still on its way");
        assert!(follower.follow(true, &typed::encode(&1000).unwrap()));
        assert!(matches!(latest.borrow().view(), Err(Error::Body(_))));
        assert!(!follower.follow(false, &[]), "the mirror would never go on");
        assert!(follower.follow(true, &typed::encode(&7).unwrap()));
        assert_eq!(latest.borrow().view().unwrap(), Some(&7));
    }

    #[tokio::test]
    async fn a_view_that_nobody_has_taken_is_dropped_with_its_turns_in_a_rewind() {
        // The test never yields, so no task of the client runs.
        let client = Client::start(Config::new(["ws://never-dialled.invalid"], "token")).unwrap();
        let (driver, (mut waiters, _unread)) = (client.driver(), Waiters::new());
        let (follower, latest) = watch::channel(Latest::<u8> { value: Some(7), fault: None });
        waiters.mirrors.push(Box::new(follower));
        let channel = driver.join("match/1".parse().unwrap(), true, waiters).unwrap();
        let delivery = Delivery::Rewound { ran: 0 };
        let rewound = Event::Delivered { channel, seq: 1 << 32, delivery, again: false };
        driver.drive(|state| driver.handle_event(state, rewound));
        assert_eq!(latest.borrow().view().unwrap(), None);
    }

    #[test]
    fn a_view_that_was_stale_is_news_though_it_is_the_same() {
        let mut shown = Shown { old: 7_u8, new: 7, is_stale: false };
        let mut hear = |fault| shown.follow(&Latest { value: Some(7), fault }).ok();
        assert_eq!(hear(None), Some(None));
        assert_eq!(hear(Some(Error::Stale(Failure::new(Code::Panicked, "")))), None);
        assert_eq!([hear(None), hear(None)], [Some(Some(())), Some(None)]);
    }
}
