//! Many new rows of a keyed index, dealt out and inserted at all their partitions at once.
//!
//! Left out: rows that float. Each must be shown absent everywhere, and find its parent.

use std::collections::BTreeMap;

use rookery_kv::{self as kv, IndexId, PackedRows};
use rookery_layout::{Layout, Owners, PartitionId};

use crate::route::router::Router;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};

/// Fewer are better sent with the statement's other writes.
const ROWS_MIN: i64 = 64;

pub(crate) type Shares = BTreeMap<PartitionId, PackedRows>;

/// `None` if they must be inserted one by one.
pub(crate) fn deal(layout: &Layout, index: IndexId, rows: &PackedRows) -> Option<Shares> {
    let mut shares = (rows.size().rows >= ROWS_MIN).then(Shares::new)?;
    for (key, row) in rows.iter() {
        shares.entry(layout.scheme.owner_of_key(index, key)?).or_default().push(key, row);
    }
    Some(shares)
}

impl Router {
    /// See [`kv::Transaction::insert_together`]. If one partition declines, the others take theirs back.
    pub async fn insert_together(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        shares: Shares,
    ) -> kv::Result<bool> {
        self.route(&Owners::from_iter(shares.keys().copied()))?;
        branches.intend_to_write().await?;
        shares
            .values()
            .flat_map(PackedRows::iter)
            .for_each(|(key, _)| self.prefetch.forget(index, key));
        let ops = shares.iter().map(|(&it, rows)| (it, Op::InsertTogether(index, rows.clone())));
        let answers = branches.call_each(ops.collect()).await?;
        if answers.iter().all(Answer::is_true) {
            return Ok(true);
        }
        for ((partition, rows), answer) in shares.into_iter().zip(answers) {
            let delete = |(key, row): (&[u8], &[u8])| Op::Delete {
                index,
                key: key.to_vec().into(),
                old: row.to_vec().into(),
            };
            for op in Vec::from_iter(rows.iter().filter(|_| answer.is_true()).map(delete)) {
                branches.post(partition, op).await?;
            }
        }
        Ok(false)
    }
}
