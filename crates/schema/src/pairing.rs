//! Pairs each part of a value with what a type made of it, and so finds the parts that were lost.
//!
//! The old bytes and the new ones don't say which element became which: a set comes back in another
//! order, and a release may rename, add and drop fields at once. So nothing is guessed from what looks
//! alike. Unless a part has come back as it was, the type is asked in a *trial*: it reads the value with
//! that one element in its collection, and what it writes there is what it makes of that element.
//!
//! An untagged or a catch-all variant may read a trial in place of the variant that read the real value. So a
//! trial is believed only if what it gives is in the real result, with the same names and the same values.

use std::cell::Cell;
use std::collections::HashSet;

use decant_wire::item::Item;

use crate::shape::Segment;
use crate::tree::{ABSENT, Node, content, hash, head, join};
use crate::{Format, Reader, gains};

/// The trials of one value may read or write this much, and [`TRIAL_BYTES_PER_BYTE`] more for each byte of it.
const TRIAL_BYTES: usize = 32 << 20;
const TRIAL_BYTES_PER_BYTE: usize = 32;

/// A frame that costs no more than this is not worth the search for a smaller one.
const SMALL_FRAME_BYTES: usize = 256;

/// Serde has no longer array or tuple, and few structs have more fields.
const MOST_FIXED_PARTS: usize = 32;

/// Reads a whole value, and writes it again.
pub(crate) type Rewrite<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<u8>>;

/// Fails if `old` has a field or an element that `new`, which `rewrite` made of it, lacks.
pub(crate) fn require_kept(
    reader: &Reader,
    rewrite: Rewrite,
    old: &[u8],
    new: &[u8],
) -> Result<(), String> {
    if gains::has_only_gained(reader.shape(), old, new) {
        return Ok(());
    }
    let bytes_left = Cell::new(TRIAL_BYTES + TRIAL_BYTES_PER_BYTE * old.len());
    let (old, new) = Node::parse(old).zip(Node::parse(new)).ok_or("it is no MessagePack")?;
    let pairing = Pairing { reader, rewrite, bytes_left };
    let root = Place { path: Vec::new(), format: &reader.shape().root, frame: Frame::default() };
    if pairing.is_clearly_kept(root.format, &old, &new) {
        return Ok(());
    }
    pairing.require_kept(&root, &old, &new)
}

struct Pairing<'a> {
    reader: &'a Reader,
    rewrite: Rewrite<'a>,
    bytes_left: Cell<usize>,
}

/// Where a part is in the whole value.
struct Place<'a> {
    path: Vec<Segment<'a>>,
    format: &'a Format,
    frame: Frame,
}

/// A whole value with a gap for one part, and with as little else as the type will read.
#[derive(Default)]
struct Frame {
    before: Vec<u8>,
    after: Vec<u8>,
    /// Leads to the gap in what is written again.
    route: Vec<Turn>,
}

#[derive(Clone)]
enum Turn {
    /// To this one of [`Node::parts`].
    Part(usize),
    /// To the value of the key with these bytes.
    Key(Vec<u8>),
}

/// The elements or the entries that a collection has really come back with.
struct Results {
    outlines: HashSet<u64>,
    contents: HashSet<u64>,
}

impl Results {
    fn of(new: &Node) -> Self {
        let each = new.parts.chunks(if new.is_map() { 2 } else { 1 });
        Self {
            outlines: new.parts.iter().map(|it| it.outline).collect(),
            contents: each.map(Self::content_of).collect(),
        }
    }

    fn content_of(parts: &[Node]) -> u64 {
        parts.iter().fold(0, |before, it| hash((before, content(it.bytes))))
    }
}

impl Frame {
    fn narrow(&self, before: &[u8], after: &[u8], turn: Turn) -> Self {
        Self {
            before: [&self.before, before].concat(),
            after: [after, &self.after].concat(),
            route: [&self.route[..], &[turn]].concat(),
        }
    }
}

impl Pairing<'_> {
    /// Whether that can be seen without a trial.
    fn is_clearly_kept(&self, format: &Format, old: &Node, new: &Node) -> bool {
        self.is_safe(format, old) || old.is_within(new)
    }

    /// Whether the shape has a place for all of it, and it has no elements that could be merged.
    fn is_safe(&self, format: &Format, old: &Node) -> bool {
        let shape = self.reader.shape();
        let is_placed = |segment, part: &Node| {
            part.is_nil() || shape.enter(format, segment).is_some_and(|it| self.is_safe(it, part))
        };
        match (old.item, shape.unwrap(format)) {
            (Item::Bytes(_), Format::Set(_)) => false,
            (Item::Map(_), Format::Struct(_) | Format::Enum(_)) => {
                old.entries().iter().all(|[key, value]| is_placed(segment_of(key), value))
            }
            (Item::List(_), Format::Tuple(_) | Format::Struct(_) | Format::Bytes) => {
                (0..).zip(&old.parts).all(|(index, it)| is_placed(Segment::Element(index), it))
            }
            _ => old.length().unwrap_or(0) == 0,
        }
    }

    fn require_kept(&self, place: &Place, old: &Node, new: &Node) -> Result<(), String> {
        // This spares a large set its trials in the most common release.
        if old.length() > Some(MOST_FIXED_PARTS) && old.has_only_gained(new) {
            return Ok(());
        }
        let format = self.reader.shape().unwrap(place.format);
        let is_collection = match old.item {
            Item::Map(_) => {
                self.require_entries(place, old, new)?;
                matches!(format, Format::Map(..))
            }
            _ => {
                self.require_elements(place, old, new)?;
                !matches!(format, Format::Struct(_))
            }
        };
        let length = if let Item::Bytes(it) = old.item { Some(it.len()) } else { old.length() };
        // One that isn't written at all is a matter of fields.
        let is_shorter = is_collection && new.length().is_some_and(|it| Some(it) < length);
        let each = || [&place.path[..], &[Segment::Element(0)]].concat();
        match is_shorter && !self.reader.is_retired(&each()) {
            true => Err(self.refusal("would drop or merge some of", &each())),
            false => Ok(()),
        }
    }

    fn require_elements(&self, place: &Place, old: &Node, new: &Node) -> Result<(), String> {
        let format = self.reader.shape().unwrap(place.format);
        if matches!(new.item, Item::List(_)) && !matches!(format, Format::Tuple(_)) {
            let results = Results::of(new);
            let mut all = old.parts.iter().map(|it| self.require_alone(place, &[it], &results));
            match all.find(|it| it != &Some(Ok(()))) {
                None => return Ok(()),
                Some(Some(lost)) => return lost,
                Some(None) if self.keeps_order(place, old, new) => {}
                Some(None) => return Err(self.doubt(place)),
            }
        }
        if self.sorts(place, old, new) {
            return Err(self.doubt(place));
        }
        (0..old.parts.len()).try_for_each(|index| {
            let (turn, part) = match new.entries().get(index) {
                // A struct can be read from a list.
                Some([key, value]) => (Turn::Key(key.bytes.into()), value),
                None => (Turn::Part(index), new.parts.get(index).unwrap_or(&ABSENT)),
            };
            self.require_part(place, old, index, turn, part)
        })
    }

    /// Whether a list that can't be tried one element at a time, such as a tuple, is no set.
    fn keeps_order(&self, place: &Place, old: &Node, new: &Node) -> bool {
        match self.reader.shape().unwrap(place.format) {
            Format::Set(_) => false,
            // Only a set makes the same of it if an element is there twice.
            Format::Opaque => {
                let longer = join(false, old.parts.iter().chain(old.parts.last()));
                !self.gives(&place.frame, &longer, new) && self.gives(&place.frame, old.bytes, new)
            }
            _ => true,
        }
    }

    /// Whether the type puts the elements in an order of its own, so that their places say nothing.
    fn sorts(&self, place: &Place, old: &Node, new: &Node) -> bool {
        let order = |list: &Node| Vec::from_iter(list.parts.iter().map(|it| content(it.bytes)));
        let format = |index| self.format_of(place, Segment::Element(index));
        if new.is_map() || (1..old.parts.len()).any(|index| format(index) != format(0)) {
            return false;
        }
        // Among elements that are all alike, it doesn't matter which became which.
        let differs = |order: &[u64]| order.iter().any(|it| *it != order[0]);
        let real = order(new);
        differs(&order(old)) && differs(&real) && {
            let rotated = join(false, old.parts[1..].iter().chain(&old.parts[..1]));
            self.trial(&place.frame, &rotated, order) == Some(real)
        }
    }

    fn require_entries(&self, place: &Place, old: &Node, new: &Node) -> Result<(), String> {
        let shape = self.reader.shape();
        let (format, same_keys) = (shape.unwrap(place.format), old.same_keys(new));
        let mut unpaired = vec![true; new.entries().len()];
        same_keys.iter().flatten().for_each(|at| unpaired[*at] = false);
        let (mut is_map, mut results) = (None, None);
        for (index, (entry @ [key, value], at)) in old.entries().iter().zip(same_keys).enumerate() {
            let segment = segment_of(key);
            let path = || [&place.path[..], &[segment]].concat();
            let is_placed = shape.enter(format, segment).is_some();
            let at = match (format, key.text()) {
                (Format::Enum(_), _) if is_placed => new.entries().first().map(|_| 0),
                (Format::Struct(fields), Some(name)) if is_placed => {
                    let own = fields.iter().find(|it| it.is_read_from(name)).map(|it| &*it.name);
                    new.entries().iter().position(|[key, _]| key.text() == own).or(at)
                }
                _ if at.is_some() => at,
                _ if self.reader.is_retired(&path()) => continue,
                (_, Some(_)) if value.is_nil() && !is_placed => continue,
                _ if new.is_map() && *is_map.get_or_insert_with(|| self.is_map(place)) => {
                    let results = results.get_or_insert_with(|| Results::of(new));
                    match self.require_alone(place, &[key, value], results) {
                        // It may be a struct after all, beside a variant that reads any map.
                        None if format == &Format::Opaque && key.text().is_some() => {
                            self.alias(place, entry, new, &unpaired)
                        }
                        alone => {
                            alone.unwrap_or_else(|| Err(self.doubt(place)))?;
                            if old.length() > new.length() && !is_placed && !value.is_nil() {
                                return Err(self.refusal("would drop or merge some of", &path()));
                            }
                            continue;
                        }
                    }
                }
                (Format::Opaque, _) if new.is_map() => self.alias(place, entry, new, &unpaired),
                _ => None,
            };
            let (turn, part) = at.map_or((Turn::Part(usize::MAX), &ABSENT), |at| {
                unpaired[at] = false;
                let [key, value] = &new.entries()[at];
                (Turn::Key(key.bytes.into()), value)
            });
            // A type that has a place for a field need not write it.
            if part.is_nil() && !value.is_nil() && !is_placed && !self.reader.is_retired(&path()) {
                return Err(match self.bytes_left.get() {
                    0 => self.doubt(place),
                    _ => self.refusal("doesn't know its field", &path()),
                });
            }
            self.require_part(place, old, 2 * index + 1, turn, part)?;
        }
        Ok(())
    }

    /// Whether it is a map and no struct, so that each entry can be tried alone.
    fn is_map(&self, place: &Place) -> bool {
        match self.reader.shape().unwrap(place.format) {
            Format::Map(..) => true,
            Format::Opaque => {
                self.trial(&place.frame, &head(true, 0), |it| it.length() == Some(0)) == Some(true)
            }
            _ => false,
        }
    }

    /// The entry of `new` that an old one was read as. Serde skips a field that it doesn't know, and
    /// refuses one that it is given twice. So an alias can't stand beside its field, but in its place.
    fn alias(
        &self,
        place: &Place,
        old: &[Node; 2],
        new: &Node,
        unpaired: &[bool],
    ) -> Option<usize> {
        let fits = |left_out: Option<usize>, added: &[Node]| {
            let others = (0..).zip(new.entries()).filter(|(at, _)| Some(*at) != left_out);
            self.gives(&place.frame, &join(true, others.flat_map(|it| it.1).chain(added)), new)
        };
        if fits(None, old) {
            return None;
        }
        // The two may also select another variant together. Then the field has its default, with or without `old`.
        let has_its_value = |at: usize| {
            let value = &new.entries()[at][1];
            old[1].is_within(value)
                || content(old[1].bytes) == content(value.bytes)
                || (!fits(Some(at), &[]) && self.bytes_left.get() > 0)
        };
        let mut candidates = (0..unpaired.len()).filter(|at| unpaired[*at]);
        candidates
            .find(|at| self.bytes_left.get() > 0 && fits(Some(*at), old) && has_its_value(*at))
    }

    /// Checks an element, or a key and its value, against what it becomes as the only one in its collection.
    /// There is no verdict unless that is one of the `results` that came back among the others.
    fn require_alone(
        &self,
        place: &Place,
        parts: &[&Node],
        results: &Results,
    ) -> Option<Result<(), String>> {
        let is_map = parts.len() == 2;
        let segment = |index| match (is_map, index) {
            (false, _) => Segment::Element(0),
            (true, 0) => Segment::Key,
            (true, _) => segment_of(parts[0]),
        };
        let format = |index| self.format_of(place, segment(index));
        let is_exempt = |index| {
            let path = [&place.path[..], &[segment(index)]].concat();
            self.is_safe(format(index), parts[index]) || self.reader.is_retired(&path)
        };
        let is_typed = self.reader.shape().unwrap(place.format) != &Format::Opaque;
        if (is_typed || !is_map) && (0..parts.len()).all(is_exempt) {
            return Some(Ok(()));
        }
        let alone = join(is_map, parts.iter().copied());
        self.trial(&place.frame, &alone, |new| {
            if new.length() == Some(0) {
                let path = [&place.path[..], &[segment(parts.len() - 1)]].concat();
                return Some(Err(self.refusal("would drop or merge some of", &path)));
            }
            let is_alike = new.parts.iter().all(|it| results.outlines.contains(&it.outline));
            (new.parts.len() == parts.len() && is_alike).then_some(())?;
            let is_real = results.contents.contains(&Results::content_of(&new.parts));
            (is_real || self.varies(&place.frame, &alone, new)).then_some(())?;
            let mut before = head(is_map, 1);
            Some((0..).zip(parts).zip(&new.parts).try_for_each(|((index, old), new)| {
                if !is_exempt(index) && !old.is_within(new) {
                    let after = parts.get(index + 1).map_or(&[][..], |it| it.bytes);
                    let frame = place.frame.narrow(&before, after, Turn::Part(index));
                    let path = [&place.path[..], &[segment(index)]].concat();
                    self.require_kept(&Place { path, format: format(index), frame }, old, new)?;
                }
                before.extend(old.bytes);
                Ok(())
            }))
        })?
    }

    /// Checks the part of `whole` at `index`, which is known to have become `new`.
    fn require_part(
        &self,
        place: &Place,
        whole: &Node,
        index: usize,
        turn: Turn,
        new: &Node,
    ) -> Result<(), String> {
        let (old, segment) = (&whole.parts[index], segment_at(whole, index));
        let format = self.format_of(place, segment);
        if self.is_clearly_kept(format, old, new) {
            return Ok(());
        }
        let path = [&place.path[..], &[segment]].concat();
        if self.reader.is_retired(&path) {
            return Ok(());
        }
        let needs_trials = !old.parts.is_empty() && !new.is_nil() && self.bytes_left.get() > 0;
        let frame = needs_trials.then(|| self.frame(place, whole, index, turn, new));
        self.require_kept(&Place { path, format, frame: frame.unwrap_or_default() }, old, new)
    }

    /// The smallest frame in which that part still becomes `new`. Each trial within it reads all the rest.
    fn frame(&self, place: &Place, whole: &Node, index: usize, turn: Turn, new: &Node) -> Frame {
        let fits = |frame: &Frame| self.gives(frame, whole.parts[index].bytes, new);
        let cost_if_fit = |frame: &Frame| {
            let before = self.bytes_left.get();
            fits(frame).then(|| before - self.bytes_left.get())
        };
        let mut costly = None;
        if whole.is_map() {
            let before = [&head(true, 1), whole.parts[index - 1].bytes].concat();
            let alone = place.frame.narrow(&before, &[], turn.clone());
            // The fields that are left out come back with their defaults, which may be large.
            let may_be_struct = whole.length() <= Some(MOST_FIXED_PARTS)
                || matches!(self.reader.shape().unwrap(place.format), Format::Struct(_));
            let usual = whole.parts[index].bytes.len().max(new.bytes.len()) + SMALL_FRAME_BYTES;
            match cost_if_fit(&alone) {
                Some(cost) if may_be_struct && cost > usual => costly = Some((cost, alone)),
                Some(_) => return alone,
                None => {}
            }
        }
        let among = |write: &dyn Fn(usize, &mut Vec<u8>)| {
            let (mut before, mut after) =
                (head(whole.is_map(), whole.length().unwrap_or(0)), vec![]);
            (0..index).for_each(|at| write(at, &mut before));
            (index + 1..whole.parts.len()).for_each(|at| write(at, &mut after));
            place.frame.narrow(&before, &after, turn.clone())
        };
        let hollow = among(&|at, out| self.hollow(place.format, whole, at, out));
        let fitting = costly.into_iter().chain(cost_if_fit(&hollow).map(|cost| (cost, hollow)));
        match fitting.min_by_key(|it| it.0) {
            Some((_, cheapest)) => cheapest,
            None => among(&|at, out| out.extend(whole.parts[at].bytes)),
        }
    }

    /// Writes the part of `whole` at `index`, without what its type can probably do without.
    fn hollow(&self, around: &Format, whole: &Node, index: usize, out: &mut Vec<u8>) {
        let (shape, node) = (self.reader.shape(), &whole.parts[index]);
        let format = shape.enter(around, segment_at(whole, index)).unwrap_or(&Format::Opaque);
        let is_large = node.bytes.len() > 256 && !(whole.is_map() && index.is_multiple_of(2));
        let is_collection = match shape.unwrap(format) {
            Format::List(_) | Format::Set(_) | Format::Map(..) => true,
            Format::Opaque => node.length() > Some(MOST_FIXED_PARTS),
            _ => false,
        };
        match (node.item, node.length()) {
            (_, Some(_)) if is_collection => out.extend(head(node.is_map(), 0)),
            (_, Some(length)) if !node.parts.is_empty() => {
                out.extend(head(node.is_map(), length));
                (0..node.parts.len()).for_each(|at| self.hollow(format, node, at, out));
            }
            (Item::Text(_), _) if is_large => out.push(0xa0),
            (Item::Bytes(_), _) if is_large => out.extend([0xc4, 0]),
            _ => out.extend(node.bytes),
        }
    }

    /// Whether the type makes the like of `new` of `part`.
    fn gives(&self, frame: &Frame, part: &[u8], new: &Node) -> bool {
        let is_real = |it: &Node| it.bytes == new.bytes || content(it.bytes) == content(new.bytes);
        let is_like =
            |it: &Node| it.outline == new.outline && (is_real(it) || self.varies(frame, part, it));
        self.trial(frame, part, is_like) == Some(true)
    }

    /// Whether a trial gives other values than at `first`, as a random default does. Then only its outline can count.
    fn varies(&self, frame: &Frame, part: &[u8], first: &Node) -> bool {
        self.trial(frame, part, |it| content(it.bytes) != content(first.bytes)) == Some(true)
    }

    /// Shows `look` what the type makes of `part` in this frame, if it reads that.
    fn trial<T>(&self, frame: &Frame, part: &[u8], look: impl FnOnce(&Node) -> T) -> Option<T> {
        let cost = frame.before.len() + part.len() + frame.after.len();
        self.bytes_left.set(self.bytes_left.get().saturating_sub(cost));
        if self.bytes_left.get() == 0 {
            return None;
        }
        let again = (self.rewrite)(&[&frame.before, part, &frame.after].concat())?;
        // This trial is paid for by now, so only a later one fails if that was too much.
        let excess = again.len().saturating_sub(cost);
        self.bytes_left.set(self.bytes_left.get().saturating_sub(excess));
        let whole = Node::parse(&again)?;
        let found = frame.route.iter().try_fold(&whole, |node, turn| match turn {
            Turn::Part(index) => node.parts.get(*index),
            Turn::Key(key) => node.entries().iter().find(|it| it[0].bytes == key).map(|it| &it[1]),
        });
        found.map(look)
    }

    fn format_of<'p>(&'p self, place: &Place<'p>, segment: Segment) -> &'p Format {
        self.reader.shape().enter(place.format, segment).unwrap_or(&Format::Opaque)
    }

    fn doubt(&self, place: &Place) -> String {
        match self.bytes_left.get() {
            0 => self.refusal("changes too much to be checked for losses in", &place.path),
            _ => self.refusal("can't read one element alone, and so may lose some of", &place.path),
        }
    }

    fn refusal(&self, verdict: &str, path: &[Segment]) -> String {
        format!("this build {verdict} `{:.100}`", self.reader.shape().describe(path))
    }
}

fn segment_of<'a>(key: &Node<'a>) -> Segment<'a> {
    key.text().map_or(Segment::Value, Segment::Name)
}

/// The step from `whole` to one of its [`Node::parts`].
fn segment_at<'a>(whole: &Node<'a>, index: usize) -> Segment<'a> {
    match whole.is_map() {
        true if index.is_multiple_of(2) => Segment::Key,
        true => segment_of(&whole.parts[index - 1]),
        false => Segment::Element(index),
    }
}
