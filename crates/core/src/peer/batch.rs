//! A batch of the log on its way to a replica.
//!
//! The log's copies are most of what goes between nodes, and they cross zones on purpose. A batch's entries
//! repeat the names of fields and messages, so its writer may compress it, once for all replicas. Disks get
//! it as it was.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::tuning::log::LEAST_COMPRESSED_BYTES;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Batch {
    Plain(Bytes),
    Lz4 { length: u16, block: Bytes },
}

impl Batch {
    /// One of over 64 KB stays plain. It comes from a move or from a node under heavy load, whose loop has
    /// no time to spare.
    pub(crate) fn pack(records: Bytes) -> Self {
        let worth = u16::try_from(records.len()).ok().filter(|it| *it >= LEAST_COMPRESSED_BYTES);
        match worth.map(|length| (length, lz4_flex::block::compress(&records))) {
            Some((length, block)) if block.len() < records.len() => {
                Self::Lz4 { length, block: block.into() }
            }
            _ => Self::Plain(records),
        }
    }

    /// Its records, unless it is malformed.
    pub(crate) fn unpack(self) -> Option<Bytes> {
        match self {
            Self::Plain(records) => Some(records),
            Self::Lz4 { length, block } => {
                let records = lz4_flex::block::decompress(&block, length.into()).ok()?;
                (records.len() == usize::from(length)).then(|| records.into())
            }
        }
    }

    /// The size of its records, which is what it takes of a disk.
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Plain(records) => records.len(),
            Self::Lz4 { length, .. } => usize::from(*length),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::encoded_len;

    #[test]
    fn a_batch_of_any_size_comes_back_as_it_was_and_never_grows() {
        let mut dice = fastrand::Rng::with_seed(1);
        for length in [0, 1, 1023, 1024, 5000, 65_535, 65_536, 200_000] {
            for most in [0, 3, 255] {
                let records = Bytes::from_iter((0..length).map(|_| dice.u8(..=most)));
                let batch = Batch::pack(records.clone());
                assert!(batch.len() == length && encoded_len(&batch) <= length + 8);
                assert_eq!(batch.unpack(), Some(records));
            }
        }
        assert!(encoded_len(&Batch::pack("a field's name".repeat(400).into())) < 100);
    }

    #[test]
    fn a_block_that_is_cut_short_or_has_another_length_is_refused() {
        let Batch::Lz4 { length, block } = Batch::pack(vec![7; 5000].into()) else { panic!() };
        let cut = block.slice(..block.len() - 1);
        for (length, block) in [(length, cut), (length - 1, block.clone()), (length + 1, block)] {
            assert_eq!(Batch::Lz4 { length, block }.unpack(), None);
        }
    }
}
