//! How far the directory has come, in a form that is kept outside it and outside the nodes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::lineage::Lineage;

/// A position that a cluster's directory has reached. Its text can be the name of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub(crate) cluster: u64,
    pub(crate) era: usize,
    pub(crate) count: u64,
}

impl Watermark {
    pub(crate) fn new(lineage: &Lineage, count: u64) -> Self {
        Self { cluster: lineage.cluster, era: lineage.era(), count }
    }

    /// Whether it is a later position of the same cluster's directory.
    pub fn is_above(self, other: Self) -> bool {
        self.cluster == other.cluster && (self.era, self.count) > (other.era, other.count)
    }
}

impl fmt::Display for Watermark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}-{}", self.cluster, self.era, self.count)
    }
}

impl FromStr for Watermark {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let [cluster, era, count] = Vec::from_iter(text.split('-'))[..] else { return Err(()) };
        Ok(Self {
            cluster: u64::from_str_radix(cluster, 16).map_err(drop)?,
            era: era.parse().map_err(drop)?,
            count: count.parse().map_err(drop)?,
        })
    }
}
