//! Turns a logged patch, which this process has just written, into a view's patch.

use rmp::Marker;
use rmp::encode::{write_array_len, write_ext_meta, write_map_len};

use super::{
    CHANGE_KEYS, FLOATS, PATCH_ELEMENTS, PATCH_MEMBERS, REMOVE_MEMBERS, REPLACE, SPLICE_ITEMS,
    TABLE_OF_ELEMENTS, TABLE_OF_MEMBERS,
};
use crate::item::{self, Item};
use crate::patch::{BYTES, EDIT, ELEMENTS, END, FORM, INSERT, KEYS, LIKE, MEMBERS, REMOVE, SET};

/// A row with more changes than this is a collection of its own, and goes into no table.
const MOST_COLUMNS: usize = 24;

/// Each row is compared with each table of its collection, so those are few.
const MOST_TABLES: usize = 24;

const WELL_FORMED: &str = "the patch was just written";
const IN_MEMORY: &str = "writing to memory doesn't fail";

pub(super) fn translate(logged: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(logged.len());
    Input { rest: logged, values: None }.patch(&mut out);
    out
}

/// The rest of the logged patch.
#[derive(Clone, Copy)]
struct Input<'a> {
    rest: &'a [u8],
    /// While `rest` repeats a form, the bytes from the row's next value on.
    values: Option<&'a [u8]>,
}

/// The contents of an array or a map, whose length is known only at its end.
#[derive(Default)]
struct Items {
    count: u32,
    bytes: Vec<u8>,
}

/// The changed members or elements of one value.
#[derive(Default)]
struct Rows<'a> {
    tables: Vec<Table<'a>>,
    /// The keys and patches of those that are in no table.
    loose: Items,
    last: Row<'a>,
    /// The bytes from each of their forms on.
    forms: Vec<&'a [u8]>,
}

/// A patch that only sets values: the path to each as MessagePack, and the values.
#[derive(Default)]
struct Row<'a> {
    paths: Vec<u8>,
    values: Vec<&'a [u8]>,
    /// The keys that lead to the part which is being read.
    within: Vec<&'a [u8]>,
}

/// The rows that have the same paths.
struct Table<'a> {
    paths: Vec<u8>,
    /// How many paths those are.
    width: usize,
    keys: Items,
    /// Those of the first row, then those of the second, and so on.
    values: Vec<&'a [u8]>,
    /// The first row's patch, in case no other joins it.
    first: Input<'a>,
    /// The tag of a form whose rows belong here.
    like: Option<u8>,
}

impl Items {
    /// Where to write one more.
    fn add(&mut self) -> &mut Vec<u8> {
        self.count += 1;
        &mut self.bytes
    }

    /// Begins a step, which so many `arguments` must follow.
    fn add_step(&mut self, step: u8, arguments: usize) -> &mut Vec<u8> {
        write_array_len(self.add(), 1 + arguments as u32).expect(IN_MEMORY);
        self.bytes.push(step);
        &mut self.bytes
    }

    fn write_array(&self, out: &mut Vec<u8>) {
        write_array_len(out, self.count).expect(IN_MEMORY);
        out.extend_from_slice(&self.bytes);
    }

    /// Adds a step with these entries as its map, if there are any.
    fn write_step(&self, step: u8, steps: &mut Self) {
        if self.count > 0 {
            let out = steps.add_step(step, 1);
            write_map_len(out, self.count).expect(IN_MEMORY);
            out.extend_from_slice(&self.bytes);
        }
    }
}

impl<'a> Input<'a> {
    fn tag(&mut self) -> u8 {
        *self.rest.split_off_first().expect(WELL_FORMED)
    }

    fn eat(&mut self, tag: u8) -> bool {
        self.rest.strip_prefix(&[tag]).map(|rest| self.rest = rest).is_some()
    }

    fn value(&mut self) -> &'a [u8] {
        item::take_value(&mut self.rest).expect(WELL_FORMED)
    }

    /// The value that follows a `SET`.
    fn new_value(&mut self) -> &'a [u8] {
        let own = self.value();
        self.values.as_mut().map_or(own, |it| item::take_value(it).expect(WELL_FORMED))
    }

    fn patch(&mut self, out: &mut Vec<u8>) {
        let steps = &mut Items::default();
        match self.tag() {
            SET => match self.new_value() {
                value if is_array_in_json(value) => steps.add_step(REPLACE, 1).extend(value),
                value => return out.extend(value),
            },
            MEMBERS => self.members(steps),
            ELEMENTS => self.elements(steps),
            KEYS => self.keys(steps),
            BYTES => {
                while !self.eat(END) {
                    let out = steps.add_step(SPLICE_ITEMS, 3);
                    (0..3).for_each(|_| out.extend(self.value()));
                }
            }
            tag => unreachable!("no patch begins with {tag}"),
        }
        steps.write_array(out);
    }

    fn members(&mut self, steps: &mut Items) {
        let (mut rows, mut removed) = (Rows::default(), Items::default());
        while !self.eat(END) {
            let key = self.value();
            if self.eat(REMOVE) {
                removed.add().extend(key.iter().chain(&[Marker::Null.to_u8()]));
            } else {
                rows.add(key, self);
            }
        }
        rows.write((TABLE_OF_MEMBERS, PATCH_MEMBERS), steps);
        removed.write_step(REMOVE_MEMBERS, steps);
    }

    fn elements(&mut self, steps: &mut Items) {
        let mut rows = Rows::default();
        while !self.eat(END) {
            let (tag, at) = (self.tag(), self.value());
            if tag == EDIT {
                rows.add(at, self);
                continue;
            }
            // A splice moves the elements behind it.
            rows.write((TABLE_OF_ELEMENTS, PATCH_ELEMENTS), steps);
            let out = steps.add_step(SPLICE_ITEMS, 3);
            out.extend(at.iter().chain(self.value()));
            let count = rmp::decode::read_int(&mut self.rest).expect(WELL_FORMED);
            write_array_len(out, count).expect(IN_MEMORY);
            (0..count).for_each(|_| out.extend(self.value()));
        }
        rows.write((TABLE_OF_ELEMENTS, PATCH_ELEMENTS), steps);
    }

    fn keys(&mut self, steps: &mut Items) {
        let (mut removed, mut inserted) = (Items::default(), Items::default());
        while !self.eat(END) {
            let keys = if self.tag() == INSERT { &mut inserted } else { &mut removed };
            keys.add().extend(self.value());
        }
        let out = steps.add_step(CHANGE_KEYS, 2);
        removed.write_array(out);
        inserted.write_array(out);
    }
}

impl<'a> Row<'a> {
    /// Reads a patch, and returns whether a table can hold it. If not, the input is left in its middle.
    fn read(&mut self, input: &mut Input<'a>) -> bool {
        let sort = input.tag();
        if sort == SET {
            write_array_len(&mut self.paths, self.within.len() as u32).expect(IN_MEMORY);
            self.within.iter().for_each(|key| self.paths.extend_from_slice(key));
            self.values.push(input.new_value());
            return self.values.len() <= MOST_COLUMNS;
        } else if sort != MEMBERS && sort != ELEMENTS {
            return false;
        }
        while !input.eat(END) {
            let fits_a_path = match sort {
                MEMBERS => is_plain_text(item::take(&mut { input.rest })),
                _ => input.eat(EDIT),
            };
            if !fits_a_path {
                return false;
            }
            self.within.push(input.value());
            if !self.read(input) {
                return false;
            }
            self.within.pop();
        }
        true
    }
}

/// Whether JSON spells this key alike as a value and as a map's key, and JavaScript reads it exactly.
fn is_plain(mut key: &[u8]) -> bool {
    match item::take(&mut key) {
        Some(Item::Unsigned(number)) => u32::try_from(number).is_ok(),
        Some(Item::Signed(number)) => i32::try_from(number).is_ok(),
        other => is_plain_text(other),
    }
}

/// Some keys that begin with `$` are escaped in JSON.
fn is_plain_text(key: Option<Item>) -> bool {
    matches!(key, Some(Item::Text(text)) if !text.starts_with(b"$"))
}

/// As a patch, such a value would pass for a list of steps.
fn is_array_in_json(mut value: &[u8]) -> bool {
    matches!(item::take(&mut value), Some(Item::List(_) | Item::Bytes(_) | Item::Extension(_)))
}

impl<'a> Rows<'a> {
    /// Takes the row with this key from the input.
    fn add(&mut self, key: &[u8], input: &mut Input<'a>) {
        let like = (input.rest[0] >= LIKE).then(|| input.tag());
        if let Some(tag) = like {
            if let Some(table) = self.tables.iter_mut().find(|it| it.like == like && is_plain(key))
            {
                table.values.extend((0..table.width).map(|_| input.value()));
                return table.keys.add().extend_from_slice(key);
            }
            *input = Input { rest: self.forms[usize::from(tag - LIKE)], values: Some(input.rest) };
        } else if input.eat(FORM) {
            self.forms.push(input.rest);
        }
        let first = *input;
        if !self.tabulate(key, input, like) {
            *input = first;
            self.loose.add().extend(key);
            input.patch(&mut self.loose.bytes);
        }
        input.rest = input.values.take_if(|_| like.is_some()).unwrap_or(input.rest);
    }

    /// Takes the row's patch if a table can hold it, and returns whether one does.
    fn tabulate(&mut self, key: &[u8], input: &mut Input<'a>, like: Option<u8>) -> bool {
        let (Self { tables, last: row, .. }, first) = (self, *input);
        row.paths.clear();
        row.values.clear();
        row.within.clear();
        if input.rest[0] == SET || !is_plain(key) || !row.read(input) {
            return false;
        }
        let at = tables.iter().position(|it| it.paths == row.paths).unwrap_or(tables.len());
        if at == MOST_TABLES {
            return false;
        } else if at == tables.len() {
            let (paths, width, (keys, values)) =
                (row.paths.clone(), row.values.len(), Default::default());
            tables.push(Table { paths, width, keys, values, first, like });
        }
        tables[at].keys.add().extend(key);
        tables[at].values.extend_from_slice(&row.values);
        tables[at].like = like;
        true
    }

    /// Writes the rows that it has taken so far.
    fn write(&mut self, (table_step, loose_step): (u8, u8), steps: &mut Items) {
        for mut table in self.tables.drain(..) {
            if table.keys.count > 1 {
                table.write(table_step, steps);
            } else {
                self.loose.add().extend(table.keys.bytes);
                table.first.patch(&mut self.loose.bytes);
            }
        }
        std::mem::take(&mut self.loose).write_step(loose_step, steps);
    }
}

impl Table<'_> {
    fn write(&self, step: u8, steps: &mut Items) {
        let (rows, width, mut paths) = (self.keys.count, self.width, &self.paths[..]);
        let out = steps.add_step(step, 1 + 2 * width);
        self.keys.write_array(out);
        for first in 0..width {
            out.extend(item::take_value(&mut paths).expect(WELL_FORMED));
            let column = self.values[first..].iter().step_by(width);
            if column.clone().all(|value| value[0] == Marker::F32.to_u8()) {
                write_ext_meta(out, 4 * rows, FLOATS).expect(IN_MEMORY);
                column.for_each(|value| out.extend_from_slice(&value[1..5]));
            } else {
                write_array_len(out, rows).expect(IN_MEMORY);
                column.for_each(|value| out.extend_from_slice(value));
            }
        }
    }
}
