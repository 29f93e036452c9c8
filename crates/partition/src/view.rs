//! A partition's rows at one place in its log.

use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{Direction, IndexId, KeyRange, Pair};
use rookery_layout::PartitionId;
use rookery_storage::{self as storage, Order, Reach, Snapshot};

use crate::state::Prefix;
use crate::{RunId, State};

/// A scan returns at most this much at once, plus one row.
const SCAN_BYTES_MAX: usize = 256 << 10;

/// A consistent, durable state: it holds the commits up to `state.applied`, whole, and no others.
#[derive(Clone)]
pub struct View {
    pub partition: PartitionId,
    pub state: Arc<State>,
    pub snapshot: Arc<dyn Snapshot>,
}

/// One ordered map within a view.
#[derive(Clone, Copy, Debug)]
pub enum Space {
    Committed(IndexId),
    /// Its values are read with [`crate::Change::from_staged`].
    Staged(RunId, IndexId),
}

impl View {
    pub fn get(&self, space: Space, key: &[u8], reach: Reach) -> storage::Result<Option<Vec<u8>>> {
        self.snapshot.get(self.prefix(space).then(key).bytes(), reach)
    }

    /// The first rows of `range`, and whether they are all of them.
    pub fn scan(
        &self,
        space: Space,
        range: &KeyRange,
        direction: Direction,
        rows_max: usize,
        reach: Reach,
    ) -> storage::Result<(Vec<Pair>, bool)> {
        let prefix = self.prefix(space);
        let start = prefix.clone().then(&range.start);
        let end =
            range.end.as_ref().map_or_else(|| prefix.end(), |end| [prefix.bytes(), end].concat());
        let order = match direction {
            Direction::Forward => Order::Ascending,
            Direction::Backward => Order::Descending,
        };
        let (mut rows, mut bytes, mut complete) = (Vec::new(), 0, true);
        self.snapshot.scan(start.bytes()..&end, order, reach, &mut |key, value| {
            rows.push((key[prefix.bytes().len()..].to_vec(), value.to_vec()));
            bytes += key.len() + value.len();
            complete = rows.len() < rows_max && bytes < SCAN_BYTES_MAX;
            if complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok((rows, complete))
    }

    fn prefix(&self, space: Space) -> Prefix {
        let rows = Prefix::rows(self.partition, self.state.generation);
        match space {
            Space::Committed(index) => rows.index(index),
            Space::Staged(run, index) => rows.run(run).index(index),
        }
    }
}
