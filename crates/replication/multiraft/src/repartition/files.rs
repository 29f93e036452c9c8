//! The bulk of a shadow comes as sorted files, which the move's builder has written and compressed once for all replicas.
//!
//! They go through the log in pieces, so a replica that was down or is new needs nothing but its usual catching up.
//! Each step is a batch of the move (FILL-1). See `journal/moving-as-files.md`.
//!
//! FILL-5. A partition has the pieces of one file at a time, as rows in the move's run. All files come before any
//!         other change of their keys, and FILL-4 holds for them.
//! FILL-6. A leader puts a file together and verifies it before it proposes to ingest it. So no entry fails at every
//!         replica, and the partition's commits wait only for the store to take a finished file.
//! FILL-7. Files are written for the first generation. A replica whose rows are in the other rewrites them.
//!         So does one that was set aside, and is replayed under another id.

use rookery_kv::{IndexId, IndexSize};
use rookery_layout::PartitionId;
use rookery_storage::{self as storage, Owner, PiecedFile, StoreFile};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::recovery::set_aside::SCRATCH_IDS;
use crate::rows::apply::{Applier, push};
use crate::rows::state::Generation;
use crate::{Change, Shadowing, State};

/// In place of a shadow that is never built. It lies before the tables', so that no flushed file spans them for its sake.
const PIECES: IndexId = IndexId(5).shadow();

#[derive(Debug, Serialize, Deserialize)]
pub enum FileStep {
    /// About so many bytes of files are to come.
    Expect(u64),
    /// They count from zero in each file.
    Piece(u32, ByteBuf),
    Ingest(ShadowFile),
}

/// New rows of one index's shadow, from a [`crate::RowWriter`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShadowFile {
    pub index: IndexId,
    pub first_key: ByteBuf,
    pub growth: IndexSize,
    pub file: StoreFile,
    pub pieces: u32,
}

impl ShadowFile {
    /// Where its pieces are at a replica that has them all, and where its rows belong.
    pub fn at(&self, partition: PartitionId, state: &State) -> PiecedFile {
        let (rows, pieces) =
            (state.prefix(partition, self.index.shadow()), state.prefix(partition, PIECES));
        let key = |number: u32| pieces.clone().then(&number.to_be_bytes()).bytes().to_vec();
        // FILL-7.
        let is_as_written = state.generation == Generation::default() && partition.0 < SCRATCH_IDS;
        PiecedFile {
            file: self.file.clone(),
            pieces: (0..self.pieces).map(key).collect(),
            renamed_bytes: if is_as_written { 0 } else { rows.bytes().len() },
            first_key: rows.then(&self.first_key).bytes().to_vec(),
        }
    }
}

impl Applier<'_> {
    pub fn fill_file(&mut self, at: Shadowing, step: &FileStep) -> storage::Result<()> {
        if self.state.shadowing != Some(at) {
            return Ok(()); // FILL-1
        }
        let pieces = self.state.prefix(self.partition, PIECES);
        match step {
            FileStep::Expect(bytes) => self.store.expect(Owner(self.partition.0), *bytes)?,
            FileStep::Piece(number, piece) => {
                push(self.batch, &pieces, &number.to_be_bytes(), Change::Put(piece));
            }
            FileStep::Ingest(file) => {
                self.write_out()?;
                self.store.ingest_pieces(&file.at(self.partition, &self.state))?;
                for number in 0..file.pieces {
                    push(self.batch, &pieces, &number.to_be_bytes(), Change::Delete);
                }
                self.grow_shadow(file.index, file.growth);
            }
        }
        self.state.shadowing = Some(at.next());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rookery_storage::{MemoryStore, Reach, Store};

    use super::*;
    use crate::{RowWriter, RunId};

    /// FILL-7.
    #[test]
    fn a_file_that_is_replayed_under_another_id_leaves_the_original_replica_alone() {
        let (store, index) = (MemoryStore::new(rookery_kv::cells::merge), IndexId::FIRST_USER);
        let (original, scratch) = (PartitionId(7), PartitionId(SCRATCH_IDS | 1));
        let (at, bundle) =
            (Shadowing { run: RunId(1), open_round: 0 }, store.new_bundle(Owner(7)).unwrap());
        let mut writer = RowWriter::new(original, &*bundle).unwrap().shadowing(at);
        writer.put(index, b"key", b"row").unwrap();
        let file = writer.finish().unwrap();
        let piece = bundle.read(file.id, 0, file.bytes as usize).unwrap().into();
        let file = ShadowFile {
            index,
            first_key: ByteBuf::from(*b"key"),
            growth: IndexSize::default(),
            file,
            pieces: 1,
        };

        let (state, batch) =
            (State { shadowing: Some(at), ..State::default() }, &mut Default::default());
        let mut applier = Applier { partition: scratch, state, store: &store, batch };
        applier.fill_file(at, &FileStep::Piece(0, piece)).unwrap();
        applier.fill_file(at.next(), &FileStep::Ingest(file)).unwrap();
        let has_row = |partition| {
            let key = applier.state.prefix(partition, index.shadow()).then(b"key");
            store.snapshot().get(key.bytes(), Reach::Disk).unwrap().is_some()
        };
        assert_eq!([original, scratch].map(has_row), [false, true]);
    }
}
