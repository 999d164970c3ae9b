//! Turns a view's patch into a logged one. Any bytes give a result or `None`, and never a panic.

use rmp::Marker;
use rmp::decode::{read_array_len, read_ext_meta, read_map_len};

use super::{
    CHANGE_KEYS, FLOATS, PATCH_ELEMENTS, PATCH_MEMBERS, REMOVE_MEMBERS, REPLACE, SPLICE_ITEMS,
    TABLE_OF_ELEMENTS, TABLE_OF_MEMBERS, UNCHANGED,
};
use crate::item::{self, Item};
use crate::patch::{BYTES, EDIT, ELEMENTS, END, INSERT, KEYS, MEMBERS, REMOVE, SET, SPLICE};

/// No body that a client gets has more.
const MOST_LEVELS: usize = 64;

pub(super) fn translate(patch: &[u8]) -> Option<Vec<u8>> {
    let mut reader = Reader { rest: patch, out: Vec::with_capacity(2 * patch.len()) };
    reader.patch(0)?;
    reader.rest.is_empty().then_some(reader.out)
}

struct Reader<'a> {
    rest: &'a [u8],
    out: Vec<u8>,
}

/// One of a table's columns.
struct Column<'a> {
    /// The keys of its path, each with the sort of patch that it belongs in.
    path: Vec<(u8, &'a [u8])>,
    /// The values that are yet to be read.
    values: &'a [u8],
    has_floats: bool,
}

impl<'a> Reader<'a> {
    fn value(&mut self) -> Option<&'a [u8]> {
        item::take_value(&mut self.rest)
    }

    fn peek(&self) -> Option<Item<'a>> {
        item::take(&mut { self.rest })
    }

    fn array(&mut self) -> Option<u32> {
        read_array_len(&mut self.rest).ok()
    }

    /// Copies the next value, behind these tags.
    fn copy(&mut self, tags: &[u8]) -> Option<()> {
        let value = self.value()?;
        self.out.extend_from_slice(tags);
        self.out.extend_from_slice(value);
        Some(())
    }

    fn patch(&mut self, level: usize) -> Option<()> {
        if !matches!(self.peek()?, Item::List(_)) {
            return self.copy(&[SET]);
        }
        // All steps of one patch are for one sort of value, whose tag stands before the first.
        let (start, mut sort) = (self.out.len(), None);
        for _ in 0..self.array().filter(|_| level < MOST_LEVELS)? {
            self.out.extend(sort.is_none().then_some(SET));
            self.out[start] = self.step(level)?;
            if sort.replace(self.out[start]).is_some_and(|it| it == SET || it != self.out[start]) {
                return None;
            }
        }
        self.out.extend(sort.filter(|it| *it != SET).map(|_| END));
        Some(())
    }

    /// Returns the sort of patch that the step belongs in.
    fn step(&mut self, level: usize) -> Option<u8> {
        match (self.array()?, *self.rest.split_off_first()?) {
            (2, REPLACE) => self.copy(&[]).and(Some(SET)),
            (2, PATCH_MEMBERS) => self.patch_each(MEMBERS, level),
            (2, PATCH_ELEMENTS) => self.patch_each(ELEMENTS, level),
            (2, REMOVE_MEMBERS) => {
                for _ in 0..read_map_len(&mut self.rest).ok()? {
                    self.copy(&[])?;
                    self.value()?;
                    self.out.push(REMOVE);
                }
                Some(MEMBERS)
            }
            (length @ 4.., TABLE_OF_MEMBERS) if length % 2 == 0 => self.table(MEMBERS, length),
            (length @ 4.., TABLE_OF_ELEMENTS) if length % 2 == 0 => self.table(ELEMENTS, length),
            (4, SPLICE_ITEMS) => self.splice(),
            (3, CHANGE_KEYS) => {
                for tag in [REMOVE, INSERT] {
                    (0..self.array()?).try_for_each(|_| self.copy(&[tag]))?;
                }
                Some(KEYS)
            }
            _ => None,
        }
    }

    /// Begins the patch of one member or element.
    fn enter(&mut self, sort: u8, key: &[u8]) {
        self.out.extend((sort == ELEMENTS).then_some(EDIT));
        self.out.extend_from_slice(key);
    }

    fn patch_each(&mut self, sort: u8, level: usize) -> Option<u8> {
        for _ in 0..read_map_len(&mut self.rest).ok()? {
            let key = self.value()?;
            if !self.rest.starts_with(UNCHANGED) {
                self.enter(sort, key);
            }
            self.patch(level + 1)?;
        }
        Some(sort)
    }

    fn splice(&mut self) -> Option<u8> {
        let place = self.value()?.iter().chain(self.value()?);
        if let Item::Bytes(_) = self.peek()? {
            self.out.extend(place);
            return self.copy(&[]).and(Some(BYTES));
        }
        let count = self.array()?;
        self.out.extend([SPLICE].iter().chain(place));
        rmp::encode::write_uint(&mut self.out, count.into()).ok()?;
        (0..count).try_for_each(|_| self.copy(&[])).and(Some(ELEMENTS))
    }

    /// Reads the rest of a step of this `length`.
    fn table(&mut self, sort: u8, length: u32) -> Option<u8> {
        let keys = &mut self.value()?;
        let mut columns = (1..length / 2).map(|_| self.column()).collect::<Option<Vec<_>>>()?;
        for _ in 0..read_array_len(keys).ok()? {
            self.enter(sort, item::take_value(keys)?);
            self.out.push(columns[0].path[0].0);
            columns.iter_mut().try_for_each(|column| self.cell(column))?;
            self.out.push(END);
        }
        let is_sound = |it: &Column| it.values.is_empty() && it.path[0].0 == columns[0].path[0].0;
        columns.iter().all(is_sound).then_some(sort)
    }

    fn column(&mut self) -> Option<Column<'a>> {
        let length = self.array().filter(|it| (1..=MOST_LEVELS as u32).contains(it))?;
        let path = (0..length).map(|_| match self.peek()? {
            Item::Text(_) => Some((MEMBERS, self.value()?)),
            _ => Some((ELEMENTS, self.value()?)),
        });
        let path = path.collect::<Option<_>>()?;
        let (has_floats, mut values) = (matches!(self.peek()?, Item::Extension(_)), self.value()?);
        if has_floats {
            read_ext_meta(&mut values).ok().filter(|it| it.typeid == FLOATS)?;
        } else {
            read_array_len(&mut values).ok()?;
        }
        Some(Column { path, values, has_floats })
    }

    /// Sets the column's next value, within the patch of its row.
    fn cell(&mut self, column: &mut Column) -> Option<()> {
        for (level, &(sort, key)) in column.path.iter().enumerate() {
            self.out.extend((level > 0).then_some(sort));
            self.enter(sort, key);
        }
        self.out.push(SET);
        if column.has_floats {
            self.out.push(Marker::F32.to_u8());
            self.out.extend_from_slice(column.values.split_off(..4)?);
        } else {
            self.out.extend_from_slice(item::take_value(&mut column.values)?);
        }
        self.out.extend(std::iter::repeat_n(END, column.path.len() - 1));
        Some(())
    }
}
