//! What a replica keeps while its tenant's next layout is built.
//!
//! A *shadow* has all the rows that an index here is to have under the next layout. Only the move reads and
//! writes it (`fill`). All of a move's shadows lie in one run, so that one tombstone erases them, and their
//! indexes adopt them where they lie.
//!
//! SHADOW-3. A step is a write of a commit, so that a tenant's partitions can take it all or none.
//!           It takes effect after the commit's other writes.
//! SHADOW-6. The entries of a move from before format 12 apply as they did, but no leader of this build adds
//!           to it: it can only be abandoned.
//!
//! Such a move went in *rounds*, and from format 6 on its shadows held only differences (`fold`). Its rules were:
//!
//! SHADOW-1. From [`ShadowStep::Begin`] on, whatever changes a row of the tenant notes its key in the
//!           *open* round, in the same write to the store. Where an index changes wholesale, the
//!           index is noted as *replaced* instead.
//! SHADOW-2. The round before the open one is *closed*. It is kept, unchanged, until the next closes.
//! SHADOW-5. A note says whether its key was only patched, and so neither came nor went.
//!
//! ```text
//! round (4) | index (4)            the index was replaced
//! round (4) | index (4) | 00 | key  the key was written
//! ```

use rookery_kv::{IndexId, cells};
use rookery_storage as storage;
use serde::{Deserialize, Serialize};

use crate::rows::apply::{Applier, push};
use crate::rows::command::{DELETE_MARK, PUT_MARK};
use crate::rows::state::{Prefix, decode};
use crate::{Change, RunId, State, Write};

/// In the run of a move whose shadows hold only differences (SHADOW-6).
const INCREMENTAL: u64 = 1 << 62;
/// Without that, in the run of one from format 12 on.
const FILLED: u64 = 1 << 61;
/// SHADOW-5. A row with a NULL in its first column, and a patch with one in its second.
const CAME_OR_WENT: &[u8] = &[0, 0];
const PATCHED: &[u8] = &[1, 0];

/// A move, and how far it has come at one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shadowing {
    pub(crate) run: RunId,
    /// From format 12 on, it counts the batches that have been applied (FILL-1).
    pub open_round: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShadowStep {
    Continue,
    /// Abandons any other move.
    Begin(Shadowing),
    NextRound,
    /// Gives each of these indexes the rows of its shadow, or none, and ends the move.
    Promote(Vec<IndexId>),
    Abandon,
    /// In formats 6 to 11. It ends the move.
    HandOver {
        /// These had no rows here, and get those of their shadows.
        gained: Vec<IndexId>,
        /// These are left with none.
        lost: Vec<IndexId>,
        /// Their shadows are laid over these.
        overlaid: Vec<IndexId>,
    },
}

impl Shadowing {
    /// A move's own records. The one with the empty key is the latest [`ShadowStep`].
    pub const RECORDS: IndexId = IndexId(15);
    /// These two end with the move. They are in place of shadows that are never built.
    pub const CHANGES: IndexId = IndexId(1).shadow();
    pub const CURSORS: IndexId = IndexId(2).shadow();
    /// From format 7: see `mark_pages`.
    pub const PAGES: IndexId = IndexId(4).shadow();
    /// PAGE-3.
    pub const VOID: &[u8] = PUT_MARK;
    /// What a mark ends with.
    pub const MARK: &[u8] = DELETE_MARK;

    /// `id` is a unique id of the tenant's home. With the top bit, it is no run of any partition.
    pub fn new(id: u64) -> Shadowing {
        Shadowing { run: RunId(1 << 63 | FILLED | (id % FILLED)), open_round: 0 }
    }

    /// Whether a build before format 12 began it (SHADOW-6).
    pub fn is_earlier(self) -> bool {
        self.run.0 & (INCREMENTAL | FILLED) != FILLED
    }

    fn is_incremental(self) -> bool {
        self.run.0 & INCREMENTAL != 0
    }

    /// Whether it has come further in the same move.
    pub fn is_beyond(self, other: Shadowing) -> bool {
        self.is_same_move(other) && self.open_round > other.open_round
    }

    pub fn is_same_move(self, other: Shadowing) -> bool {
        self.run == other.run
    }

    pub fn is_mark(entry: &[u8]) -> bool {
        Change::from_staged(entry) == Change::Delete
    }

    fn closed_round(self) -> u32 {
        self.open_round - 1
    }

    pub fn next(self) -> Shadowing {
        Shadowing { open_round: self.open_round + 1, ..self }
    }

    /// The key in [`Shadowing::CHANGES`] that says that an index was replaced.
    fn replacement_key(round: u32, index: IndexId) -> [u8; 8] {
        (u64::from(round) << 32 | u64::from(index.0)).to_be_bytes()
    }

    /// What the keys there start with that name an index's rows.
    fn changed_keys_prefix(round: u32, index: IndexId) -> [u8; 9] {
        let mut prefix = [0; 9];
        prefix[..8].copy_from_slice(&Shadowing::replacement_key(round, index));
        prefix
    }
}

impl State {
    /// The move under way, if it is one that has its changes noted (SHADOW-1).
    pub(crate) fn noting(&self) -> Option<Shadowing> {
        self.shadowing.filter(|it| it.is_earlier())
    }
}

impl Applier<'_> {
    /// SHADOW-1.
    pub fn note_writes(&mut self, writes: &[Write<'_>]) {
        for write in writes.iter().take_while(|_| self.state.noting().is_some()) {
            if let Some(changed) = self.changed_keys(write.index) {
                let note = self.note(write.change);
                push(self.batch, &changed, write.key, note);
            }
        }
    }

    /// SHADOW-5.
    pub fn note(&self, change: Change<'_>) -> Change<'static> {
        match change {
            _ if !self.state.shadowing.is_some_and(Shadowing::is_incremental) => Change::Put(&[]),
            Change::Patch(_) => Change::Patch(PATCHED),
            Change::Put(_) | Change::Delete => Change::Put(CAME_OR_WENT),
        }
    }

    /// Where the keys that are written in an index must be noted, if they must.
    pub fn changed_keys(&self, index: IndexId) -> Option<Prefix> {
        let round = self.state.noting().filter(|_| is_tracked(index))?.open_round;
        Some(self.changes().then(&Shadowing::changed_keys_prefix(round, index)))
    }

    pub fn note_replacement(&mut self, index: IndexId) {
        if let Some(shadowing) = self.state.noting() {
            self.note_replacement_in(shadowing.open_round, index);
        }
    }

    fn note_replacement_in(&mut self, round: u32, index: IndexId) {
        if is_tracked(index) {
            let (changes, key) = (self.changes(), Shadowing::replacement_key(round, index));
            push(self.batch, &changes, &key, Change::Put(&[]));
        }
    }

    /// SHADOW-3.
    pub fn take_shadow_step(&mut self, writes: &[Write<'_>]) -> storage::Result<()> {
        let step = writes.iter().find(|it| it.index == Shadowing::RECORDS && it.key.is_empty());
        let Some(Write { change: Change::Put(row), .. }) = step else { return Ok(()) };
        match decode(cells::first(row), "a step of a move", self.partition)? {
            ShadowStep::Continue => {}
            ShadowStep::Begin(shadowing) => {
                self.abandon();
                self.state.shadowing = Some(shadowing);
                let indexes = self.state.index_sizes().into_keys().chain([IndexId::CATALOG]);
                for index in indexes.filter(|_| shadowing.is_earlier()) {
                    self.note_replacement_in(shadowing.closed_round(), index);
                }
            }
            ShadowStep::NextRound => {
                if let Some(shadowing) = self.state.shadowing {
                    self.changes().then(&shadowing.closed_round().to_be_bytes()).erase(self.batch);
                    self.state.shadowing = Some(shadowing.next());
                }
            }
            ShadowStep::Promote(indexes) => self.promote(&indexes),
            ShadowStep::Abandon => self.abandon(),
            ShadowStep::HandOver { gained, lost, overlaid } => {
                self.lay_shadows_over(&overlaid);
                for index in lost.iter().flat_map(|&index| [index, index.overflow()]) {
                    self.discard(index.shadow());
                }
                self.promote(&[gained, lost].concat());
            }
        }
        Ok(())
    }

    fn promote(&mut self, indexes: &[IndexId]) {
        let Some(Shadowing { run, .. }) = self.state.shadowing else { return };
        for index in indexes.iter().flat_map(|&index| [index, index.overflow()]) {
            // `discard` believes a count of zero, and would leave rows that have moved away.
            if self.state.sizes.get(&index).is_some_and(|size| size.rows == 0) {
                self.state.prefix(self.partition, index).erase(self.batch);
            }
            self.discard(index);
            let size = self.state.sizes.remove(&index.shadow());
            if index == IndexId::CATALOG {
                // Its size is not kept, so `discard` took it for empty.
                self.rows().index(index).erase(self.batch);
                self.state.adopted.insert(index, run);
                self.state.schema.0 += 1;
            } else if let Some(size) = size {
                self.state.adopted.insert(index, run);
                self.state.sizes.insert(index, size);
            }
        }
        let unused = self.state.sizes.keys().copied().filter(|index| index.is_shadow());
        Vec::from_iter(unused).into_iter().for_each(|shadow| self.discard(shadow));
        if self.state.noting().is_some() {
            for index in [Shadowing::CHANGES, Shadowing::CURSORS] {
                self.state.prefix(self.partition, index).erase(self.batch);
            }
        }
        self.state.shadowing = None;
    }

    fn abandon(&mut self) {
        if let Some(Shadowing { run, .. }) = self.state.shadowing.take() {
            self.rows().run(run).erase(self.batch);
            self.state.sizes.retain(|index, _| !index.is_shadow());
        }
    }

    fn changes(&self) -> Prefix {
        self.state.prefix(self.partition, Shadowing::CHANGES)
    }
}

/// A large row's pieces never change without the row itself.
pub(crate) fn is_tracked(index: IndexId) -> bool {
    index == IndexId::CATALOG || (IndexId::FIRST_USER..IndexId::FIRST_SHADOW).contains(&index)
}
