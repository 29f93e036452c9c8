//! What shows afterwards that a node went on from an old disk (P15).
//!
//! The node keeps each start that it could not prove. A peer that heard a later mark of an earlier run
//! refutes that start, however many runs have followed since.

use std::collections::{BTreeMap, VecDeque};

use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use crate::recovery::runs::{Mark, Run};

/// Of one node's starts, and of its runs. A peer that sleeps through more refutes only the latest.
const REMEMBERED_MAX: usize = 16;

/// The layer above keeps these from one run to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovedStarts {
    /// Each run, with the mark that its disk began at.
    starts: VecDeque<(Run, Mark)>,
    /// One of them was on an old disk.
    pub is_refuted: bool,
}

impl UnprovedStarts {
    pub(crate) fn add(&mut self, run: Run, began: Mark) {
        remember(&mut self.starts, (run, began));
    }

    pub(crate) fn take_over(&mut self, earlier: UnprovedStarts) {
        let own = std::mem::replace(self, earlier);
        self.is_refuted |= own.is_refuted;
        own.starts.into_iter().for_each(|(run, began)| self.add(run, began));
    }

    /// Takes a mark that some peer has heard of this node.
    pub(crate) fn compare(&mut self, heard: Mark) {
        self.is_refuted |= self.starts.iter().any(|&(run, began)| {
            began < heard && heard.run != run && heard.run.number <= run.number
        });
    }
}

/// The last marks that were heard of peers' earlier runs. A sighting has only the latest, which hides the others.
#[derive(Debug, Default)]
pub(crate) struct LastMarks(BTreeMap<NodeId, VecDeque<Mark>>);

impl LastMarks {
    pub fn add(&mut self, node: NodeId, mark: Mark) {
        remember(self.0.entry(node).or_default(), mark);
    }

    pub fn of(&self, node: NodeId) -> impl Iterator<Item = Mark> {
        self.0.get(&node).into_iter().flatten().copied()
    }

    pub fn retain(&mut self, is_known: impl Fn(NodeId) -> bool) {
        self.0.retain(|&node, _| is_known(node));
    }
}

fn remember<T: PartialEq>(latest: &mut VecDeque<T>, item: T) {
    if !latest.contains(&item) {
        latest.push_back(item);
    }
    if latest.len() > REMEMBERED_MAX {
        latest.pop_front();
    }
}
