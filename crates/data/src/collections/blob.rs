//! [`Blob`].

use std::fmt;
use std::ops::{Index, IndexMut, Range, RangeBounds};
use std::sync::Arc;

use super::List;
use super::list::out_of_bounds;
use crate::tree::bounded;

/// The bytes that are copied and compared together.
pub(super) const PAGE: usize = 2048;

/// Bytes, such as a terrain or a canvas, of which a turn pays only for the ranges that it changes.
///
/// ```
/// # use decant_data::Blob;
/// let mut terrain = Blob::new();
/// terrain.resize(1 << 20, 0);
/// terrain.write(4096, &[1, 2, 3]);
/// terrain[4099] = 4;
/// assert_eq!(terrain.read(4095..4100), [0, 1, 2, 3, 4]);
/// ```
///
/// It is stored as binary, as `Bytes` is.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Blob {
    /// Each has `PAGE` bytes, but for the last, which has at least one.
    pub(super) pages: List<Arc<Vec<u8>>>,
    len: usize,
}

impl Blob {
    /// An empty blob, which allocates nothing.
    pub const fn new() -> Self {
        Self { pages: List::new(), len: 0 }
    }

    /// The number of bytes.
    pub const fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no bytes.
    pub const fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Removes all bytes.
    pub fn clear(&mut self) {
        *self = Self::new();
    }

    /// The byte at this index.
    pub fn get(&self, index: usize) -> Option<&u8> {
        self.pages.get(index / PAGE)?.get(index % PAGE)
    }

    /// The byte at this index, to change.
    pub fn get_mut(&mut self, index: usize) -> Option<&mut u8> {
        Arc::make_mut(self.pages.get_mut(index / PAGE)?).get_mut(index % PAGE)
    }

    /// The bytes, one by one.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &u8> + Clone {
        self.slices(..).flatten()
    }

    /// The bytes in `range`, in pieces and without a copy. It panics if the range is out of bounds.
    #[track_caller]
    pub fn slices(
        &self,
        range: impl RangeBounds<usize>,
    ) -> impl DoubleEndedIterator<Item = &[u8]> + Clone {
        by_page(bounded(range, self.len)).map(|(page, within)| &self.pages[page][within])
    }

    /// A copy of the bytes in `range`. It panics if the range is out of bounds.
    #[track_caller]
    pub fn read(&self, range: impl RangeBounds<usize>) -> Vec<u8> {
        let range = bounded(range, self.len);
        let mut bytes = Vec::with_capacity(range.len());
        self.slices(range).for_each(|slice| bytes.extend_from_slice(slice));
        bytes
    }

    /// A copy of all bytes.
    pub fn to_vec(&self) -> Vec<u8> {
        self.read(..)
    }

    /// Overwrites the bytes from index `at` on. It panics if they would reach past the end.
    #[track_caller]
    pub fn write(&mut self, at: usize, mut bytes: &[u8]) {
        self.update(at..at.saturating_add(bytes.len()), |slice| {
            let (these, rest) = bytes.split_at(slice.len());
            slice.copy_from_slice(these);
            bytes = rest;
        });
    }

    /// Lets `change` write to the bytes in `range`, piece by piece and in order. It panics if the range is out of bounds.
    #[track_caller]
    pub fn update(&mut self, range: impl RangeBounds<usize>, mut change: impl FnMut(&mut [u8])) {
        for (page, within) in by_page(bounded(range, self.len)) {
            change(&mut Arc::make_mut(&mut self.pages[page])[within]);
        }
    }

    /// Sets all bytes to this one.
    pub fn fill(&mut self, byte: u8) {
        self.update(.., |slice| slice.fill(byte));
    }

    /// Adds a byte at the end.
    pub fn push(&mut self, byte: u8) {
        self.extend_from_slice(&[byte]);
    }

    /// Adds bytes at the end.
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        let (filling, rest) =
            bytes.split_at(bytes.len().min(self.len.next_multiple_of(PAGE) - self.len));
        if !filling.is_empty() {
            let page = Arc::make_mut(&mut self.pages[self.len / PAGE]);
            page.reserve_exact((page.len() + filling.len()).next_power_of_two() - page.len());
            page.extend_from_slice(filling);
        }
        self.pages.extend(rest.chunks(PAGE).map(|page| Arc::new(page.to_vec())));
        self.len += bytes.len();
    }

    /// Keeps at most the first `len` bytes.
    pub fn truncate(&mut self, len: usize) {
        if len < self.len {
            self.pages.truncate(len.div_ceil(PAGE));
            if let Some(partial) = self.pages.get_mut(len / PAGE) {
                Arc::make_mut(partial).truncate(len % PAGE);
            }
            self.len = len;
        }
    }

    /// Cuts the blob to `len` bytes, or fills it up to that with `byte`.
    pub fn resize(&mut self, len: usize, byte: u8) {
        self.truncate(len);
        while self.len < len {
            self.extend_from_slice(&[byte; PAGE][..PAGE.min(len - self.len)]);
        }
    }
}

/// The pages that a range of bytes touches, each with its part of the range.
fn by_page(
    Range { start, end }: Range<usize>,
) -> impl DoubleEndedIterator<Item = (usize, Range<usize>)> + Clone {
    let pages = if start < end { start / PAGE..end.div_ceil(PAGE) } else { 0..0 };
    pages.map(move |page| (page, start.saturating_sub(page * PAGE)..PAGE.min(end - page * PAGE)))
}

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Self {
        let mut blob = Self::new();
        blob.extend_from_slice(bytes);
        blob
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        bytes.as_slice().into()
    }
}

impl FromIterator<u8> for Blob {
    fn from_iter<I: IntoIterator<Item = u8>>(bytes: I) -> Self {
        Vec::from_iter(bytes).into()
    }
}

impl Extend<u8> for Blob {
    fn extend<I: IntoIterator<Item = u8>>(&mut self, bytes: I) {
        self.extend_from_slice(&Vec::from_iter(bytes));
    }
}

impl Index<usize> for Blob {
    type Output = u8;

    #[track_caller]
    fn index(&self, index: usize) -> &u8 {
        let Some(byte) = self.get(index) else { out_of_bounds(index, self.len) };
        byte
    }
}

impl IndexMut<usize> for Blob {
    #[track_caller]
    fn index_mut(&mut self, index: usize) -> &mut u8 {
        let len = self.len;
        let Some(byte) = self.get_mut(index) else { out_of_bounds(index, len) };
        byte
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
