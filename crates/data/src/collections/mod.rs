//! Collections for large states. A turn pays only for the parts of them that it changes.
//!
//! | instead of | use |
//! | --- | --- |
//! | `BTreeMap`, `HashMap` | [`Map`] |
//! | `BTreeSet`, `HashSet` | [`Set`] |
//! | `Vec`, `VecDeque` | [`List`] |
//! | `Bytes` | [`Blob`] |
//! | any large value that seldom changes | [`Shared`] |
//!
//! Each is stored and sent as the type on its left is, so a release can switch between the two without a migration.
//! A clone takes constant time, and shares its memory with the original until one of them is written to.

mod blob;
pub mod list;
pub mod map;
mod patches;
mod serialized;
pub mod set;
mod shared;

pub use blob::Blob;
pub use list::List;
pub use map::Map;
pub use set::Set;
pub use shared::Shared;

/// Implements the traits that a collection has by its `new`, `len` and `iter`.
macro_rules! like_std {
    ($name:ident<$($parameter:ident),*>, $debug:ident) => {
        impl<$($parameter),*> Default for $name<$($parameter),*> {
            fn default() -> Self {
                Self::new()
            }
        }

        impl<$($parameter: std::fmt::Debug),*> std::fmt::Debug for $name<$($parameter),*> {
            fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.$debug().entries(self.iter()).finish()
            }
        }

        impl<$($parameter: PartialEq),*> PartialEq for $name<$($parameter),*> {
            fn eq(&self, other: &Self) -> bool {
                self.len() == other.len() && self.iter().eq(other.iter())
            }
        }

        impl<$($parameter: Eq),*> Eq for $name<$($parameter),*> {}

        impl<$($parameter: PartialOrd),*> PartialOrd for $name<$($parameter),*> {
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                self.iter().partial_cmp(other.iter())
            }
        }

        impl<$($parameter: Ord),*> Ord for $name<$($parameter),*> {
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                self.iter().cmp(other.iter())
            }
        }

        impl<$($parameter: std::hash::Hash),*> std::hash::Hash for $name<$($parameter),*> {
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                hasher.write_usize(self.len());
                self.iter().for_each(|item| item.hash(hasher));
            }
        }
    };
}
use like_std;
