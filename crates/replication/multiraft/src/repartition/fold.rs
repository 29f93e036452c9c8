//! Shadows that a build of formats 6 to 11 has handed over, and lie over their indexes until they are *folded* in.
//!
//! It is a differential file (Severance and Lohman, 1976). A shadow holds only the rows that arrive and
//! a mark for each that leaves, so a handover takes no longer for a million rows than for one.
//!
//! OVERLAY-1. A key with a mark has no row. Any other entry is a patch over the index's row, or the
//!            whole row if the index has none. Only [`View`] reads so, and every reader has a view.
//! OVERLAY-2. A write goes to the index as ever, and still reads nothing (APPLY-4). A delete also
//!            deletes the key's entry, a put empties it (PAGE-2), and a patch is also laid over it.
//! OVERLAY-3. Folding gives the index what a reader would find. So it changes no content, needs no lock,
//!            and may be done twice. Each replica keeps its own cursor, and erases the overlay behind it.
//! OVERLAY-4. An index has one overlay at most, and adopts no run meanwhile. One that a move
//!            replaces takes its overlay with it.
//!
//! ```text
//! index    a=1  b=2        d=4
//! overlay       mark  c=3
//! view     a=1        c=3  d=4
//! ```

use std::borrow::Cow;
use std::ops::ControlFlow;

use rookery_kv::{Direction, IndexId, KeyRange, cells};
use rookery_storage::{self as storage, Reach, StoreBatch, StoreWrite};

use crate::rows::apply::{Applier, push};
use crate::rows::state::Prefix;
use crate::{Change, RunId, Shadowing, Space, State, View};

/// What has been folded is on the disk twice until it is erased, but each range tombstone slows reads.
const ERASED_AT_ONCE_BYTES: u64 = if cfg!(test) { 32 } else { 128 << 20 };

impl State {
    /// The run that has the index's overlay. It is listed as if the index's shadow had adopted it.
    pub(crate) fn overlay(&self, index: IndexId) -> Option<RunId> {
        self.adopted.get(&index.shadow()).copied().filter(|_| !index.is_shadow())
    }

    /// The indexes that are yet to be folded.
    pub fn overlaid(&self) -> impl Iterator<Item = IndexId> {
        let beyond = self.adopted.range(IndexId::FIRST_SHADOW..).map(|it| *it.0);
        beyond.filter(|index| index.is_shadow()).map(IndexId::live)
    }

    pub fn is_folding(&self) -> bool {
        self.overlaid().next().is_some()
    }
}

/// OVERLAY-1.
pub(crate) fn lay_over<'a>(row: Option<&'a [u8]>, entry: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    match row {
        _ if Shadowing::is_mark(entry) => None,
        Some(row) => Some(cells::merge(row, entry).into()),
        None => Some(entry.into()),
    }
}

/// OVERLAY-2.
pub(crate) fn write_through(batch: &mut StoreBatch, at: &Prefix, key: &[u8], change: Change<'_>) {
    match change {
        Change::Patch(_) => push(batch, at, key, change),
        Change::Put(_) => push(batch, at, key, Change::Put(&[])),
        Change::Delete => push(batch, at, key, Change::Delete),
    }
}

fn cursors(run: RunId) -> Space {
    Space::Staged(run, Shadowing::CURSORS.live())
}

impl View {
    /// An index's overlay, and the keys of it that are yet to be folded. It blocks.
    pub fn unfolded(&self, index: IndexId) -> storage::Result<Option<(Space, KeyRange)>> {
        let Some(run) = self.state.overlay(index) else { return Ok(None) };
        let rest = KeyRange { start: self.fold_cursor(run, index)?.1, end: None };
        Ok(Some((Space::Staged(run, index), rest)))
    }

    /// How many bytes have been folded, and the next key. They are stored one after the other.
    fn fold_cursor(&self, run: RunId, index: IndexId) -> storage::Result<(u64, Vec<u8>)> {
        let cursor = self.get(cursors(run), &index.0.to_be_bytes(), Reach::Disk)?;
        let parts = cursor.as_deref().and_then(<[u8]>::split_first_chunk);
        Ok(parts.map(|(bytes, next)| (u64::from_le_bytes(*bytes), next.into())).unwrap_or_default())
    }
}

impl Applier<'_> {
    /// Where an index's overlay is, if it has one.
    pub fn overlay(&self, index: IndexId) -> Option<Prefix> {
        self.state.overlay(index).map(|run| self.rows().run(run).index(index))
    }

    /// Makes the shadows of `indexes` their overlays.
    pub fn lay_shadows_over(&mut self, indexes: &[IndexId]) {
        let Some(Shadowing { run, .. }) = self.state.shadowing else { return };
        for index in indexes.iter().flat_map(|&index| [index, index.overflow()]) {
            // A shadow has a size from its first entry on, though that may come to nothing.
            if let Some(growth) = self.state.sizes.remove(&index.shadow()) {
                let size = self.state.sizes.entry(index).or_default();
                (size.rows, size.bytes) = (size.rows + growth.rows, size.bytes + growth.bytes);
                self.state.adopted.insert(index.shadow(), run);
            }
        }
    }

    /// OVERLAY-3.
    pub fn fold(&mut self, index: IndexId, end: Option<&[u8]>) -> storage::Result<()> {
        let Some(run) = self.state.overlay(index) else { return Ok(()) };
        self.write_out()?;
        let view = View::new(self.partition, self.state.clone().into(), self.store.snapshot());
        let (overlay, rest) = view.unfolded(index)?.expect("it has an overlay");
        let range = KeyRange { end: end.map(Vec::from), ..rest };
        if range.is_empty() {
            return Ok(());
        }
        let (rows, mut folded) = (self.state.prefix(self.partition, index), Ok(()));
        let bytes_before = view.fold_cursor(run, index)?.0;
        let mut bytes = bytes_before;
        view.visit(overlay, &range, Direction::Forward, Reach::DiskInPassing, |key, entry| {
            bytes += (key.len() + entry.len()) as u64;
            let beneath = match Shadowing::is_mark(entry) {
                true => Ok(None),
                false => view.get_beneath(Space::Committed(index), key, Reach::Disk),
            };
            folded = beneath.map(|row| {
                if entry.is_empty() && row.is_some() {
                    return;
                }
                let row = lay_over(row.as_deref(), entry);
                push(self.batch, &rows, key, row.as_deref().map_or(Change::Delete, Change::Put));
            });
            if folded.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        folded?;
        let Some(end) = end else {
            self.erase_overlay(index);
            return Ok(());
        };
        if bytes_before / ERASED_AT_ONCE_BYTES < bytes / ERASED_AT_ONCE_BYTES {
            let (overlay, pages) =
                (self.rows().run(run).index(index), self.rows().pages(run, index));
            self.batch.push_under(pages.bytes(), StoreWrite::DeleteRange { start: &[], end });
            let end = &view.start_of_page(&pages, end)?; // PAGE-4
            self.batch.push_under(overlay.bytes(), StoreWrite::DeleteRange { start: &[], end });
        }
        self.set_cursor(run, index, Change::Put(&[&bytes.to_le_bytes(), end].concat()));
        Ok(())
    }

    /// Says whether there was one.
    pub fn erase_overlay(&mut self, index: IndexId) -> bool {
        let Some(run) = self.state.overlay(index) else { return false };
        self.state.adopted.remove(&index.shadow());
        self.rows().run(run).index(index).erase(self.batch);
        self.rows().pages(run, index).erase(self.batch);
        self.set_cursor(run, index, Change::Delete);
        true
    }

    fn set_cursor(&mut self, run: RunId, index: IndexId, change: Change<'_>) {
        let cursors = self.rows().run(run).index(Shadowing::CURSORS.live());
        push(self.batch, &cursors, &index.0.to_be_bytes(), change);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::hash::BuildHasher;

    use rookery_kv::{ColumnId, IndexSize};
    use rookery_layout::PartitionId;
    use rookery_runtime::format;
    use rookery_storage::{Entry, MemoryStore, Store};

    use super::*;
    use crate::{Command, Commit, ShadowStep, Write};

    const INDEX: IndexId = IndexId::FIRST_USER;
    const KEYS: u8 = 40;

    fn incremental(id: u64) -> Shadowing {
        Shadowing { run: RunId(3 << 62 | id), open_round: 1 }
    }

    /// A replica, and the rows that it should show.
    struct Model {
        store: MemoryStore,
        state: State,
        rows: BTreeMap<Vec<u8>, Vec<u8>>,
        seed: u64,
    }

    impl Model {
        fn draw(&mut self, below: u8) -> u8 {
            self.seed = rustc_hash::FxBuildHasher.hash_one(self.seed + 1) >> 1;
            (self.seed % u64::from(below)) as u8
        }

        fn cell(&mut self) -> Vec<u8> {
            let mut row = Vec::new();
            cells::push(&mut row, (ColumnId(self.draw(3).into()), Some(&[self.draw(255)])));
            row
        }

        fn apply(&mut self, command: &Command<'_>) {
            let (index, data) = (self.state.applied.index + 1, format::encode(command).into());
            let (partition, state, mut batch) =
                (PartitionId(1), self.state.clone(), StoreBatch::default());
            let mut applier = Applier { partition, state, store: &self.store, batch: &mut batch };
            applier.apply(&[Entry { term: 1, index, data, ..Entry::default() }]).unwrap();
            self.state = applier.state;
            self.store.write(batch).unwrap();
        }

        /// The size that it gives says nothing, so nothing may lean on it.
        fn write(&mut self, index: IndexId, key: &[u8], change: Change<'_>) {
            let (writes, growth) =
                (vec![Write { index, key, change }], vec![(index, IndexSize::default())]);
            if index == INDEX && self.draw(4) == 0 {
                let run = RunId(self.state.applied.index);
                self.apply(&Command::Stage { run, writes });
                self.apply(&Command::Commit(Commit {
                    runs: vec![run],
                    growth,
                    ..Commit::default()
                }));
            } else {
                self.apply(&Command::Commit(Commit { writes, growth, ..Commit::default() }));
            }
        }

        fn step(&mut self, step: &ShadowStep) {
            self.write(Shadowing::RECORDS, &[], Change::Put(&cells::single(&format::encode(step))));
        }

        fn write_any(&mut self) {
            let (key, cell) = (vec![self.draw(KEYS)], self.cell());
            let (change, row) = match (self.rows.remove(&key), self.draw(3)) {
                (Some(_), 0) => (Change::Delete, None),
                (Some(row), 1) => (Change::Patch(&cell), Some(cells::merge(&row, &cell))),
                _ => (Change::Put(&cell), Some(cell.clone())),
            };
            self.write(INDEX, &key, change);
            self.rows.extend(row.map(|row| (key, row)));
        }

        fn move_some(&mut self, id: u64) {
            self.step(&ShadowStep::Begin(incremental(id)));
            let mut next = self.rows.clone();
            let paged =
                Vec::from_iter(next.extract_if(.., |_, _| self.draw(2) == 0).map(|it| it.0));
            let marks = Vec::from_iter(paged.iter().map(|key| (&key[..], Shadowing::MARK)));
            for (key, page) in Shadowing::pages(INDEX, &marks) {
                let writes =
                    vec![Write { index: Shadowing::PAGES, key: &key, change: Change::Put(&page) }];
                let growth = vec![(INDEX.shadow(), IndexSize::default())];
                self.apply(&Command::Commit(Commit { writes, growth, ..Commit::default() }));
            }
            for key in 0..KEYS {
                if paged.contains(&vec![key]) {
                    if self.draw(4) == 0 {
                        self.write(INDEX.shadow(), &[key], Change::Put(Shadowing::VOID));
                        next.insert(vec![key], self.rows[&[key][..]].clone());
                    }
                } else if self.draw(2) == 0 {
                    let arrives = next.remove(&[key][..]).is_none().then(|| self.cell());
                    self.write(
                        INDEX.shadow(),
                        &[key],
                        Change::Put(arrives.as_deref().unwrap_or(Shadowing::MARK)),
                    );
                    next.extend(arrives.map(|row| (vec![key], row)));
                }
            }
            self.check();
            self.step(&ShadowStep::HandOver {
                gained: Vec::new(),
                lost: Vec::new(),
                overlaid: vec![INDEX],
            });
            self.rows = next;
        }

        fn check(&mut self) {
            let view = View::new(PartitionId(1), self.state.clone().into(), self.store.snapshot());
            let (space, start) = (Space::Committed(INDEX), self.draw(KEYS / 2));
            for key in 0..KEYS {
                assert_eq!(
                    view.get(space, &[key], Reach::Disk).unwrap().as_ref(),
                    self.rows.get(&[key][..])
                );
            }
            let range =
                KeyRange { start: vec![start], end: Some(vec![start + 1 + self.draw(KEYS)]) };
            let mut rows =
                Vec::from_iter(self.rows.clone().into_iter().filter(|it| range.contains(&it.0)));
            for direction in [Direction::Forward, Direction::Backward] {
                let count = 1 + usize::from(self.draw(KEYS));
                let found = view.scan(space, &range, direction, count, Reach::Disk).unwrap().0;
                assert_eq!(found, rows[..count.min(rows.len())]);
                rows.reverse();
            }
        }
    }

    /// OVERLAY-1 to OVERLAY-4, PAGE-1 to PAGE-4. Keys leave and return, move after move.
    #[test]
    fn a_view_shows_the_same_rows_however_far_they_are_folded() {
        for seed in 0..200 {
            let (store, state, rows) =
                (MemoryStore::new(cells::merge), State::default(), BTreeMap::new());
            let mut model = Model { store, state, rows, seed };
            for id in 0..4 {
                model.move_some(id);
                while model.state.is_folding() {
                    let end = [model.draw(KEYS)];
                    match model.draw(40) {
                        0 => {
                            model.apply(&Command::Commit(Commit {
                                discards: vec![INDEX],
                                ..Commit::default()
                            }));
                            model.rows.clear();
                        }
                        1 | 2 => model.apply(&Command::Fold { index: INDEX, end: None }),
                        3..8 => model.apply(&Command::Fold {
                            index: INDEX,
                            end: Some(serde_bytes::Bytes::new(&end)),
                        }),
                        _ => model.write_any(),
                    }
                    model.check();
                }
                let run =
                    Prefix::rows(PartitionId(1), model.state.generation).run(incremental(id).run);
                let mut left = StoreBatch::default();
                crate::job::erase_if_used(&run, &model.store, &mut left).unwrap();
                assert!(left.is_empty(), "a move has left something behind");
            }
        }
    }
}
