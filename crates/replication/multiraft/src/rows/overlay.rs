//! A view with some of the commits that followed it laid over it, in memory.
//!
//! The store keeps no versions, and a log is not in the order of its timestamps. So the rows at a
//! timestamp are an earlier view, and those of the next entries that are not later than it.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use rookery_kv::cells;
use rookery_storage::{
    self as storage, Order, Reach, Snapshot, Store, StoreBatch, StoreWrite, Visit,
};

use crate::rows::apply::{Applier, revision_after};
use crate::rows::state::decode;
use crate::{Command, Part, State, View};

struct Overlay {
    base: Arc<View>,
    /// Of the base. No write that is listed came before its range was erased.
    erased: Vec<Range<Vec<u8>>>,
    writes: BTreeMap<Vec<u8>, Edit>,
}

enum Edit {
    Set(Option<Vec<u8>>),
    Merge(Vec<u8>),
}

impl View {
    /// The tenant's rows after `entries`, which are in the order of the log. `None` if one of them
    /// publishes staged runs, which no memory holds, or changes rows and has no timestamp.
    pub fn with_entries(
        self: &Arc<View>,
        entries: &[Bytes],
        store: &dyn Store,
    ) -> storage::Result<Option<Arc<View>>> {
        let (partition, state) = (self.partition, State::clone(&self.state));
        let mut batch = StoreBatch::default();
        let mut applier = Applier { partition, state, store, batch: &mut batch };
        for entry in entries {
            let command: Command<'_> = decode(entry, "an entry", partition)?;
            let commit = command.commit();
            let Some(commit) = commit.filter(|it| it.part != Part::Prepare && it.changes_content())
            else {
                continue;
            };
            // APPLY-4. Any other leaves the store alone.
            if !commit.runs.is_empty() || matches!(command, Command::Commit(_)) {
                return Ok(None);
            }
            applier.state.revision = revision_after(applier.state.revision, entry);
            applier.command(command)?;
        }
        let state = Arc::new(applier.state);
        if batch.is_empty() && state.streamed_bytes() == self.state.streamed_bytes() {
            return Ok(Some(self.clone()));
        }
        Ok(Some(Arc::new(View::new(
            partition,
            state,
            Arc::new(Overlay::new(self.clone(), &batch)),
        ))))
    }
}

impl Edit {
    fn over(&self, base: Option<&[u8]>) -> Option<Vec<u8>> {
        match self {
            Edit::Set(value) => value.clone(),
            Edit::Merge(patch) => Some(cells::merge(base.unwrap_or_default(), patch)),
        }
    }
}

impl Overlay {
    fn new(base: Arc<View>, batch: &StoreBatch) -> Overlay {
        let (mut erased, mut writes) = (Vec::new(), BTreeMap::<Vec<u8>, Edit>::new());
        for write in batch.iter() {
            let (key, edit) = match write {
                StoreWrite::Put { key, value } => (key, Edit::Set(Some(value.to_vec()))),
                StoreWrite::Delete { key } => (key, Edit::Set(None)),
                StoreWrite::Merge { key, patch } => match writes.remove(key) {
                    None => (key, Edit::Merge(patch.to_vec())),
                    Some(Edit::Merge(first)) => (key, Edit::Merge(cells::merge(&first, patch))),
                    Some(Edit::Set(row)) => {
                        (key, Edit::Set(Some(cells::merge(&row.unwrap_or_default(), patch))))
                    }
                },
                StoreWrite::DeleteRange { start, end } => {
                    let range = start.to_vec()..end.to_vec();
                    writes.retain(|key, _| !range.contains(key));
                    erased.push(range);
                    continue;
                }
            };
            writes.insert(key.to_vec(), edit);
        }
        Overlay { base, erased, writes }
    }

    fn is_erased(&self, key: &[u8]) -> bool {
        self.erased.iter().any(|range| *range.start <= *key && *key < *range.end)
    }
}

impl Snapshot for Overlay {
    fn get(&self, key: &[u8], reach: Reach) -> storage::Result<Option<Vec<u8>>> {
        let base = || match self.is_erased(key) {
            true => Ok(None),
            false => self.base.snapshot().get(key, reach),
        };
        match self.writes.get(key) {
            None => base(),
            Some(Edit::Set(value)) => Ok(value.clone()),
            Some(edit) => Ok(edit.over(base()?.as_deref())),
        }
    }

    fn scan(
        &self,
        keys: Range<&[u8]>,
        order: Order,
        reach: Reach,
        visit: &mut Visit<'_>,
    ) -> storage::Result<()> {
        let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end.max(keys.start)));
        let (mut edits, ascends) =
            (self.writes.range::<[u8], _>(bounds), order == Order::Ascending);
        let next = || if ascends { edits.next() } else { edits.next_back() };
        let mut edits = std::iter::from_fn(next).peekable();
        // Shows the edits that come before a row of the base, and then that. With none, it shows all.
        let mut show_through = |row: Option<(&[u8], &[u8])>| {
            let is_before =
                |it: &[u8]| row.is_none_or(|(key, _)| it != key && (it < key) == ascends);
            while let Some((key, edit)) = edits.next_if(|(key, _)| is_before(key)) {
                edit.over(None).iter().try_for_each(|value| visit(key, value))?;
            }
            let Some((key, value)) = row else { return ControlFlow::Continue(()) };
            let value = (!self.is_erased(key)).then_some(value);
            match edits.next_if(|(edited, _)| **edited == *key) {
                Some((_, edit)) => edit.over(value).iter().try_for_each(|value| visit(key, value)),
                None => value.iter().try_for_each(|value| visit(key, value)),
            }
        };
        let mut flow = ControlFlow::Continue(());
        self.base.snapshot().scan(keys, order, reach, &mut |key, value| {
            flow = show_through(Some((key, value)));
            flow
        })?;
        if flow.is_continue() {
            _ = show_through(None);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rookery_kv::ColumnId;
    use rookery_layout::PartitionId;
    use rookery_storage::MemoryStore;

    use super::*;

    fn first_rows(snapshot: &dyn Snapshot, order: Order, count: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rows = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            rows.push((key.to_vec(), value.to_vec()));
            if rows.len() < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        snapshot.scan(b"a"..b"z", order, Reach::Disk, &mut visit).unwrap();
        rows
    }

    #[test]
    fn any_three_writes_read_as_they_would_from_the_store() {
        let (row, mut patch) = (cells::single(b"row"), Vec::new());
        cells::push(&mut patch, (ColumnId(1), Some(b"patch")));
        let keys: [&[u8]; 5] = [b"a", b"b", b"c", b"d", b"e"];
        let of = |key| {
            let put = StoreWrite::Put { key, value: &patch };
            [put, StoreWrite::Merge { key, patch: &patch }, StoreWrite::Delete { key }]
        };
        let erase = StoreWrite::DeleteRange { start: b"b", end: b"d" };
        let writes = Vec::from_iter(keys.into_iter().flat_map(of).chain([erase]));
        for choice in 0..writes.len().pow(3) {
            let (store, mut batch) = (MemoryStore::new(cells::merge), StoreBatch::default());
            [b"b", b"d"]
                .into_iter()
                .for_each(|key| batch.push(StoreWrite::Put { key, value: &row }));
            store.write(std::mem::take(&mut batch)).unwrap();
            (0..3).for_each(|it| batch.push(writes[choice / writes.len().pow(it) % writes.len()]));
            let base = View::new(PartitionId(1), Arc::default(), store.snapshot());
            let overlay = Overlay::new(Arc::new(base), &batch);
            store.write(batch).unwrap();
            let stored = store.snapshot();
            for key in keys {
                let get = |snapshot: &dyn Snapshot| snapshot.get(key, Reach::Disk).unwrap();
                assert_eq!(get(&overlay), get(&*stored));
            }
            for (order, count) in
                [(Order::Ascending, 9), (Order::Descending, 9), (Order::Ascending, 2)]
            {
                assert_eq!(first_rows(&overlay, order, count), first_rows(&*stored, order, count));
            }
        }
    }
}
