//! Stretches of an index.

use std::ops::Bound;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Forward,
    Backward,
}

/// The keys from `start` up to, but not including, `end`. No `end` means no limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    pub const ALL: KeyRange = KeyRange { start: Vec::new(), end: None };
    pub const EMPTY: KeyRange = KeyRange { start: Vec::new(), end: Some(Vec::new()) };

    /// The keys that begin with `prefix`.
    pub fn prefixed(prefix: &[u8]) -> KeyRange {
        let end = prefix.iter().rposition(|&byte| byte < u8::MAX).map(|last| {
            let mut end = prefix[..=last].to_vec();
            end[last] += 1;
            end
        });
        KeyRange { start: prefix.to_vec(), end }
    }

    /// The one key.
    pub fn only(key: &[u8]) -> KeyRange {
        KeyRange { start: key.to_vec(), end: Some(KeyRange::successor(key)) }
    }

    /// The smallest key that is greater than `key`.
    pub fn successor(key: &[u8]) -> Vec<u8> {
        [key, &[0]].concat()
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.ends_after(key)
    }

    pub fn overlaps(&self, other: &KeyRange) -> bool {
        self.ends_after(&other.start) && other.ends_after(&self.start)
    }

    pub fn covers(&self, other: &KeyRange) -> bool {
        let reaches = |end: &Vec<u8>| other.end.as_ref().is_some_and(|other| other <= end);
        self.start <= other.start && self.end.as_ref().is_none_or(reaches)
    }

    /// Cuts off and returns what a scan has passed once it has read `last`.
    pub fn take_through(&mut self, last: &[u8], direction: Direction) -> KeyRange {
        match direction {
            Direction::Forward => {
                let start = std::mem::replace(&mut self.start, KeyRange::successor(last));
                KeyRange { start, end: Some(self.start.clone()) }
            }
            Direction::Backward => {
                KeyRange { start: last.to_vec(), end: self.end.replace(last.to_vec()) }
            }
        }
    }

    /// The bounds as `BTreeMap::range` takes them. The range must not end before it starts.
    pub fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        let end = self.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        (Bound::Included(&self.start), end)
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }
}
