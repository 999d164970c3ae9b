//! Draws pairs of types, as two releases might have them. Whatever a cluster admits must keep every value, or fail to read it.
//!
//! So this holds the rules for shapes and the reader to each other. `PAIRS` in the environment sets how many are drawn.

mod meaning;
mod types;

use std::collections::BTreeMap;

use decant_data::{Result, Shadowed, codec, fold, patch};
use decant_schema::{History, Part, Record, Schema, Shape};
use decant_wire::typed::decode_whole;
use fastrand::Rng;

use meaning::Meaning;
use types::{Chain, Chosen, Sample, Sort, choose};

/// The links that count.
fn used(chain: &Chain) -> &[Sort] {
    chain.split_inclusive(|it| !it.has_contents()).next().unwrap()
}

fn compiles(chain: &Chain) -> bool {
    let from_collection =
        used(chain).iter().skip_while(|it| !matches!(it, Sort::Set | Sort::ByKey));
    from_collection.skip(1).all(|it| it.is_key())
}

/// A type, and what one or two edits make of it.
fn draw_pair(random: &mut Rng) -> [Chain; 2] {
    let sort = |random: &mut Rng| match random.u8(..8) {
        0 => Sort::Maybe,
        _ => *random.choice(Sort::ALL).unwrap(),
    };
    let old: Chain = std::array::from_fn(|_| sort(random));
    let mut new = old;
    for _ in 0..random.u8(1..=2) {
        let at = random.usize(..used(&new).len());
        new[at..].rotate_right(random.usize(..2));
        new[at] = sort(random);
    }
    match [old, new].iter().all(compiles) {
        true if random.bool() => [old, new],
        true => [new, old],
        false => draw_pair(random),
    }
}

fn is_admitted([old, new]: [Chain; 2], [old_part, new_part]: [Part; 2]) -> bool {
    let (mut history, mut schema) = (History::default(), Schema::default());
    choose(old);
    let parts = vec![(old_part, Shape::of::<Chosen>())];
    history.push(Record { game_version: 1, exact: true, parts });
    choose(new);
    schema.insert(new_part, Shape::of::<Chosen>());
    history.conflicts(&schema, 2).is_empty()
}

/// A value, apart from its type.
struct Written {
    bytes: Vec<u8>,
    meaning: Meaning,
}

fn write(value: &Chosen) -> Written {
    let mut bytes = Vec::new();
    codec::save(&mut bytes, value, usize::MAX).unwrap();
    Written { bytes, meaning: value.meaning() }
}

fn draw(chain: Chain, random: &mut Rng) -> Chosen {
    choose(chain);
    Chosen::draw(&mut |count| random.usize(..count))
}

type Read = fn(&[u8]) -> Result<Chosen>;
type Verdict = Result<(), String>;

impl Written {
    fn read_as(&self, chain: Chain, read: impl Fn(&[u8]) -> Result<Chosen>) -> Result<Self> {
        choose(chain);
        read(&self.bytes).map(|value| write(&value))
    }

    fn judge(&self, read: &Self, is_right: fn(&Meaning, &Meaning) -> bool) -> Verdict {
        let (was, is) = (&self.meaning, &read.meaning);
        if is_right(was, is) { Ok(()) } else { Err(format!("{was:?} has become {is:?}")) }
    }
}

/// The new build reads all that the old one wrote. The old one fails on the new one's, or loses nothing of it.
fn forward_and_back([old, new]: [Chain; 2], read: Read, random: &mut Rng) -> Verdict {
    let before = write(&draw(old, random));
    let after = before.read_as(new, read).map_err(|why| format!("{:?}: {why}", before.meaning))?;
    before.judge(&after, Meaning::is_kept_in)?;

    let before = write(&draw(new, random));
    let Ok(rolled_back) = before.read_as(old, read) else { return Ok(()) };
    before.judge(&rolled_back, Meaning::agrees_with)?;
    let again = rolled_back.read_as(new, read).map_err(|why| why.to_string())?;
    before.judge(&again, Meaning::is_kept_in)
}

fn load_state(bytes: &[u8]) -> Result<Chosen> {
    Shadowed::load(bytes).map(|state| state.live)
}

/// One build writes a snapshot, and the other a patch to it. Nobody then reads anything but what the patch has made.
fn patched_by([first, second]: [Chain; 2], random: &mut Rng) -> Verdict {
    let snapshot = write(&draw(first, random));
    let (changed, mut patch) = (draw(second, random), Vec::new());
    let Ok(loaded) = load_state(&snapshot.bytes) else { return Ok(()) };
    patch::diff(&mut patch, &changed, &loaded, usize::MAX).unwrap();
    let changed = write(&changed);
    let folded = snapshot.read_as(second, |bytes| load_state(&fold(bytes, [&patch[..]])?));
    changed.judge(&folded.map_err(|why| format!("a fold fails: {why}"))?, Meaning::eq)?;
    let followed = snapshot.read_as(first, |bytes| {
        let mut state = Shadowed::load(bytes)?;
        state.apply([&patch[..]]).map(|()| state.live)
    });
    followed.map_or(Ok(()), |it| changed.judge(&it, Meaning::agrees_with))
}

/// Tries values on each pair that is admitted for these parts, and reports the shortest pairs that fail.
fn check(parts: [Part; 2], try_a_value: impl Fn([Chain; 2], &mut Rng) -> Verdict) {
    let pairs = std::env::var("PAIRS").map_or(100_000, |it| it.parse().unwrap());
    let (mut admitted, mut faults) = (0, BTreeMap::new());
    for seed in 0..pairs {
        let random = &mut Rng::with_seed(seed);
        let pair = draw_pair(random);
        let [old, new] = pair.each_ref().map(used);
        if old == new || !is_admitted(pair, parts.clone()) {
            continue;
        }
        admitted += 1;
        if let Err(fault) = (0..8).try_for_each(|_| try_a_value(pair, random)) {
            let key = (old.len() + new.len(), format!("{old:?} to {new:?}"));
            faults.insert(key, format!("seed {seed}: {fault}"));
        }
    }
    let first = faults.iter().take(30).map(|((_, pair), fault)| format!("\n{pair}, {fault}"));
    assert!(faults.is_empty(), "{} pairs fail:{}", faults.len(), String::from_iter(first));
    assert!(admitted > pairs / 50, "only {admitted} pairs were admitted");
}

fn state(version: u32) -> Part {
    Part::State { kind: "hero".into(), version }
}

#[test]
fn a_changed_letter_is_refused_or_is_parked_or_keeps_its_values() {
    let part = Part::Message { kind: "chest".into(), name: "open".into() };
    check([part.clone(), part], |pair, random| {
        forward_and_back(pair, Chosen::decode_message, random)
    });
}

#[test]
fn a_changed_answer_is_refused_or_is_parked_or_keeps_its_values() {
    let part = Part::Answer { kind: "hero".into(), name: "open".into() };
    check([part.clone(), part], |pair, random| forward_and_back(pair, decode_whole, random));
}

#[test]
fn a_changed_state_is_refused_or_waits_or_keeps_its_values() {
    check([state(1), state(1)], |[old, new], random| {
        forward_and_back([old, new], load_state, random)?;
        patched_by([old, new], random).and(patched_by([new, old], random))
    });
}

#[test]
fn the_default_migration_is_refused_or_fails_or_keeps_every_value() {
    check([state(1), state(2)], |[old, new], random| {
        // No shape says what an `Opaque` makes of its bytes, and JSON has only one null.
        if used(&new).contains(&Sort::Json) && used(&old).contains(&Sort::Maybe) {
            return Ok(());
        }
        let before = write(&draw(old, random));
        let after = before.read_as(new, codec::convert);
        after.map_or(Ok(()), |it| before.judge(&it, Meaning::is_kept_in))
    });
}
