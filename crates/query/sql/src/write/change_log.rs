//! The entries of a table's [`ChangeLog`](crate::catalog::ChangeLog).
//!
//! Each has a key of its own, so writers never meet there, and nothing that the log is kept for can fail a write.

use rookery_kv::{ColumnId, ColumnSet, Stretch, cells};
use rookery_runtime::format::Format;
use rookery_value::Result;

use super::TableWriter;
use super::writer::Found;
use crate::Context;
use crate::error::KvResult;

const ROW_KEY: ColumnId = ColumnId(0);
const FORMER: ColumnId = ColumnId(1);

pub struct LoggedChange<'a> {
    pub row_key: &'a [u8],
    /// The recorded cells that the row had, unless it is new or they are as they were.
    pub former: Option<&'a [u8]>,
}

impl LoggedChange<'_> {
    pub fn of(entry: &[u8]) -> LoggedChange<'_> {
        let former = cells::Finder::new(entry).find(FORMER).flatten();
        LoggedChange { row_key: cells::first(entry), former }
    }
}

impl TableWriter {
    pub(super) fn is_logged(&self) -> bool {
        self.table.logging.0.is_some()
    }

    /// Whoever writes one of these locks them all, as for an index (W2), so that the log has every version of them.
    pub(super) fn recorded(&self) -> ColumnSet {
        self.table.logging.0.map_or(ColumnSet::NONE, |log| log.recorded)
    }

    /// `row_key` is the key that the row has now.
    pub(super) async fn log_update(
        &self,
        context: &mut Context<'_>,
        old: Found<'_>,
        row_key: &[u8],
        written: ColumnSet,
    ) -> Result<()> {
        let has_moved = row_key != old.key;
        // ONLINE-8.
        let is_minded = self.recorded().is_empty()
            || self.recorded().overlaps(written)
            || self.is_logged() && context.may_be_anywhere(self.table.rows);
        if !(has_moved || is_minded) && context.session.format() >= Format::THIRTEEN {
            return Ok(());
        }
        if has_moved {
            self.log_change(context, LoggedChange { row_key, former: None }).await?;
        }
        let former = (has_moved || self.recorded().overlaps(written)).then_some(old.stored);
        self.log_change(context, LoggedChange { row_key: old.key, former }).await
    }

    pub(super) async fn log_change(
        &self,
        context: &mut Context<'_>,
        LoggedChange { row_key, former }: LoggedChange<'_>,
    ) -> Result<()> {
        let Some(log) = self.table.logging.0 else { return Ok(()) };
        let mut entry = Vec::new();
        cells::push(&mut entry, (ROW_KEY, Some(row_key)));
        if let Some(former) = former.filter(|_| !log.recorded.is_empty()) {
            let mut recorded = Vec::new();
            let all = cells::iter(former).filter(|it| log.recorded.overlaps(ColumnSet::of(it.0)));
            all.for_each(|cell| cells::push(&mut recorded, cell));
            cells::push(&mut entry, (FORMER, Some(&recorded)));
        }
        let mut key = [&context.kv.unique_id().sql()?.to_be_bytes()[..], &[0]].concat();
        // A log is placed by a hash of its keys. The last byte puts the entry with its row, if the row's key says where that is.
        if let Some(spread) = context.kv.spread() {
            let at =
                |index, key: &[u8]| spread.partitions_for(index, &Stretch::Point(key.to_vec()));
            let wanted = at(self.table.rows, row_key);
            while wanted.len() == 1 && at(log.open, &key) != wanted && key[8] < u8::MAX {
                key[8] += 1;
            }
        }
        context.kv.insert(log.open, &key, entry).await.sql()
    }
}
