//! The names that metrics may use. They come from the game's code, so no client can add one.

use std::{
    mem,
    sync::{Mutex, PoisonError},
    time::Instant,
};

use decant_admin::HandlerName;
use decant_core::api::game::HOOKS;
use decant_core::api::work::{LOAD, SAVE, VIEW};
use decant_schema::{Part, Schema};
use decant_wire::Address;
use rustc_hash::FxHashMap;

use crate::tuning::observing::WARNING_GAP;

/// Stands for every kind, message and effect that this build lacks.
const UNKNOWN: &str = "(unknown)";

/// Stands for all of Decant's own kinds, and their messages.
const OWN: &str = "(decant)";

pub(super) struct Handlers {
    /// The first is that of unknown kinds, and the second that of Decant's own.
    all: Vec<Handler>,
    by_kind: FxHashMap<&'static str, FxHashMap<&'static str, usize>>,
    effects: FxHashMap<&'static str, Throttle>,
}

pub(super) struct Handler {
    pub(super) name: HandlerName,
    /// Whether the game has a message of that name, and not only a hook or a task.
    is_message: bool,
    pub(super) slow: Throttle,
    pub(super) late: Throttle,
}

/// Lets one warning through every few seconds, and counts the others.
#[derive(Default)]
pub(super) struct Throttle(Mutex<(Option<Instant>, u64)>);

impl Handlers {
    /// The names are leaked, so that a turn can pass them on without counting references.
    pub(super) fn of(schema: &Schema) -> Self {
        let effects = FxHashMap::from_iter([(UNKNOWN, Throttle::default())]);
        let mut handlers = Self { all: Vec::new(), by_kind: FxHashMap::default(), effects };
        handlers.add((UNKNOWN, UNKNOWN));
        handlers.add((OWN, OWN));
        let leak = |name: &String| &*name.clone().leak();
        for (part, _) in schema.parts() {
            match part {
                Part::State { kind, .. } => {
                    let kind = leak(kind);
                    let names = HOOKS.into_iter().chain([LOAD, SAVE, VIEW, UNKNOWN]);
                    names.for_each(|name| _ = handlers.add((kind, name)));
                }
                Part::Message { kind, name } | Part::Answer { kind, name } => {
                    handlers.add((leak(kind), leak(name))).is_message |=
                        matches!(part, Part::Message { .. });
                }
                Part::Effect { name } => {
                    handlers.effects.extend([(leak(name), Throttle::default())])
                }
                _ => {}
            }
        }
        handlers
    }

    fn add(&mut self, name: HandlerName) -> &mut Handler {
        let index = *self.by_kind.entry(name.0).or_default().entry(name.1).or_insert_with(|| {
            self.all.push(Handler {
                name,
                is_message: false,
                slow: Throttle::default(),
                late: Throttle::default(),
            });
            self.all.len() - 1
        });
        &mut self.all[index]
    }

    pub(super) fn all(&self) -> &[Handler] {
        &self.all
    }

    /// Its place in [`all`](Self::all).
    pub(super) fn index_of(&self, kind: &str, message: &str) -> usize {
        let names = self.by_kind.get(kind);
        let found = names.and_then(|it| it.get(message).or_else(|| it.get(UNKNOWN)));
        found.copied().unwrap_or_else(|| usize::from(kind.starts_with(Address::RESERVED)))
    }

    /// The same for a message, whose name a player may have chosen.
    pub(super) fn index_of_message(&self, kind: &str, message: &str) -> usize {
        let index = self.index_of(kind, message);
        if self.all[index].is_message { index } else { self.index_of(kind, UNKNOWN) }
    }

    pub(super) fn effect(&self, name: &str) -> (&'static str, &Throttle) {
        let found = self.effects.get_key_value(name);
        found.map_or_else(|| (UNKNOWN, &self.effects[UNKNOWN]), |(name, it)| (*name, it))
    }
}

impl Throttle {
    /// If a warning is due, returns how many were left out since the last.
    pub(super) fn pass(&self, now: Instant) -> Option<u64> {
        let (last, left_out) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if last.is_some_and(|last| now < last + WARNING_GAP) {
            *left_out += 1;
            return None;
        }
        *last = Some(now);
        Some(mem::take(left_out))
    }
}

#[test]
fn a_throttle_counts_the_warnings_that_it_leaves_out() {
    let (throttle, now) = (Throttle::default(), Instant::now());
    let passed = [0, 1, 2, 3, 4, 8].map(|step| throttle.pass(now + WARNING_GAP / 4 * step));
    assert_eq!(passed, [Some(0), None, None, None, Some(3), Some(0)]);
}

#[test]
fn a_message_with_the_name_of_a_hook_or_a_task_counts_as_unknown() {
    let (mut schema, kind) = (Schema::default(), "room".to_owned());
    let parts = [
        Part::State { kind: kind.clone(), version: 1 },
        Part::Message { kind, name: "say".into() },
    ];
    parts.into_iter().for_each(|part| schema.insert(part, decant_schema::Shape::of::<u8>()));
    let handlers = Handlers::of(&schema);
    let label = |name| handlers.all()[handlers.index_of_message("room", name)].name.1;
    assert_eq!(["say", SAVE, "on_join"].map(label), ["say", UNKNOWN, UNKNOWN]);
}
