//! The notices of the summaries that read a snapshot (`crate::summary`). They have one row, from format 13.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Name, Oid};

/// A reader that meets an older one cannot tell it from one that has committed.
const WITHDRAWN_MAX: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SummaryNotice {
    pub(crate) id: u64,
    pub(crate) target: Oid,
    /// Its target's name, which it holds, and then the names and descriptions that its commit will lock.
    /// With none, the catalog will show the same.
    pub(crate) names: Vec<Name>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SummaryNotices {
    pub running: Vec<SummaryNotice>,
    withdrawn: VecDeque<u64>,
}

impl SummaryNotices {
    /// Says whether it was running.
    pub(crate) fn remove(&mut self, id: u64) -> bool {
        self.running.extract_if(.., |it| it.id == id).count() > 0
    }

    pub(crate) fn withdraw(&mut self, id: u64) {
        if self.remove(id) {
            self.withdrawn.push_front(id);
            self.withdrawn.truncate(WITHDRAWN_MAX);
        }
    }

    pub(crate) fn is_withdrawn(&self, id: u64) -> bool {
        self.withdrawn.contains(&id)
    }
}
