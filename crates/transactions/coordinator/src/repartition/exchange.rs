//! A small move. The builder keeps the few rows that change partitions, and the handover itself writes them.
//!
//! EXCHANGE-1. It has just the rows whose place is not their source, as they are at the replayed cut.
//! EXCHANGE-2. It is tried first whenever the partitions and the copied indexes stay as they are. Once it has
//!             more than a handover should write, the builder starts over with shadows.

use std::collections::BTreeMap;

use rookery_kv::{IndexId, cells};
use rookery_layout::{PartitionId, Placement, Transition};
use rookery_transaction::{Change, FillPart};

use super::builder::{Failure, Stretch};
use super::leader_asks::Handover;
use super::placer::{Place, Placer};

const BYTES_MAX: usize = 1 << 20;
/// Each row is looked up under the fence, which counts for so many bytes.
const ROW_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Exchange {
    rows: BTreeMap<IndexId, BTreeMap<Vec<u8>, Moving>>,
    bytes: usize,
}

#[derive(Clone, PartialEq, Eq)]
struct Moving {
    from: PartitionId,
    to: PartitionId,
    row: Vec<u8>,
}

fn cost_bytes(key: &[u8], moving: &Moving) -> usize {
    key.len() + moving.row.len() + ROW_OVERHEAD_BYTES
}

impl Exchange {
    /// EXCHANGE-2.
    pub fn may_do_for(Transition { from, to, .. }: &Transition) -> bool {
        let is_copied = |it: &Placement| *it == Placement::Copied;
        let mut indexes = from.placements.keys().chain(to.placements.keys());
        from.partitions == to.partitions
            && indexes.all(|&it| is_copied(from.placement(it)) == is_copied(to.placement(it)))
    }

    /// It blocks.
    pub fn take(&mut self, placer: &Placer, stretches: &[Stretch]) -> Result<(), Failure> {
        for &Stretch { source, part: FillPart { index, discards, ref changes, .. } } in stretches {
            if placer.transition.targets(index.without_overflow()).is_empty() {
                continue;
            }
            let rows = self.rows.entry(index).or_default();
            if discards {
                self.bytes -= rows.iter().map(|it| cost_bytes(it.0, it.1)).sum::<usize>();
                rows.clear();
            }
            for (key, change) in changes.iter() {
                let old = rows.remove(key);
                self.bytes -= old.as_ref().map_or(0, |it| cost_bytes(key, it));
                let new = match change {
                    Change::Put(row) => match placer.place(index, key, change, source)? {
                        Place::At(to) | Place::NowAt(to) if to != source => {
                            Some(Moving { from: source, to, row: row.to_vec() })
                        }
                        _ => None,
                    },
                    Change::Patch(patch) => {
                        old.map(|old| Moving { row: cells::merge(&old.row, patch), ..old })
                    }
                    Change::Delete => None,
                };
                if let Some(new) = new {
                    self.bytes += cost_bytes(key, &new);
                    rows.insert(key.to_vec(), new);
                }
            }
            if self.bytes > BYTES_MAX {
                return Err(Failure::Outgrown);
            }
        }
        Ok(())
    }

    pub fn first_difference(&self, other: &Exchange) -> Option<IndexId> {
        let [one, other] = [self, other].map(|it| &it.rows);
        let is_alike =
            |it| one.get(it).into_iter().flatten().eq(other.get(it).into_iter().flatten());
        one.keys().chain(other.keys()).find(|it| !is_alike(it)).copied()
    }

    pub fn add_to(&self, handovers: &mut BTreeMap<PartitionId, Handover>) {
        for (&index, rows) in &self.rows {
            for (key, Moving { from, to, row }) in rows {
                for (partition, arrives) in [(from, false), (to, true)] {
                    let it = handovers.get_mut(partition).expect("the partitions stay the same");
                    let parts = if arrives { &mut it.arriving } else { &mut it.leaving };
                    if parts.last().is_none_or(|last| last.index != index) {
                        parts.push(FillPart::new(index));
                    }
                    parts.last_mut().expect("it has one").changes.push(key, Change::Put(row));
                }
            }
        }
    }
}
