//! Finding the index entries that a row has, in order to remove them.
//!
//! They are found by computing them again. A formula is *fickle* if that can give another answer than it did: it calls one of the
//! tenant's functions, which is only said to be immutable, it makes text in a way that a setting decides,
//! or it refuses a result that an earlier release gave.
//!
//! REMOVAL-1. No entry is removed that points to another row, and no formula's error keeps a row from going.
//! REMOVAL-2. An ordered index keeps no entry of a row's former values. One that is not where it should be is searched for.
//! REMOVAL-3. An inverted index with a fickle formula may keep such entries. Whoever reads it fetches each row and tests it again.

use rookery_kv::{
    Access, ColumnSet, Direction, IndexId, KEY_BYTES_MAX, KeyRange, Read, Scan, Sees, cells,
};
use rookery_value::{Result, Value};
use rustc_hash::FxHashMap;

use super::writer::Found;
use super::{IndexWriter, WRITE_STEPS};
use crate::Context;
use crate::catalog::row;
use crate::error::KvResult;

const LOOK: Access = Access::read(row::POINTER);
/// Two that search one index take turns, since each is about to write there.
const SEARCH: Access = Access::new(row::POINTER, ColumnSet::PROBE_MARK);
const REMEMBERED_BYTES_MAX: usize = 4 << 20;
const ENTRY_STEPS: usize = 64;

/// What a statement's searches have read of each index, so that it need not read that again for its next row.
#[derive(Default)]
pub struct Searched(FxHashMap<IndexId, Start>);

/// The first entries of an index, by the keys of their rows.
struct Start {
    keys: FxHashMap<Vec<u8>, Vec<u8>>,
    bytes: usize,
    rest: KeyRange,
    /// They hold until a nested statement writes.
    writing_statements: u64,
}

/// A row's key and values, unless there is no row.
type Version<'a> = Option<(&'a [u8], &'a [Value])>;

impl IndexWriter {
    /// Puts the key of the row's entry in `key`, and says whether it has one. The index is ordered.
    pub(super) async fn locate(
        &self,
        context: &mut Context<'_>,
        row: Found<'_>,
        key: &mut Vec<u8>,
        searched: &mut Searched,
    ) -> Result<bool> {
        let is_sound = self.index.is_complete() && self.index.is_verified && !self.index.is_stale;
        if is_sound && !self.is_intricate {
            return Ok(self.entry(context, row.values, row.key, key)?.is_some());
        }
        let is_taken = self.takes(context, row.values).unwrap_or(false);
        if !is_taken && !self.has_fickle_predicate {
            return Ok(false);
        }
        if self.key_of(context, row.values, row.key, key).is_ok()
            && self.has_entry(context, key, row.key).await?
        {
            return Ok(true);
        }
        // A stale one will be built from nothing.
        if self.index.is_stale || !(self.has_fickle_part || is_taken && self.index.is_complete()) {
            return Ok(false);
        }
        let found = Box::pin(self.search(context, row.key, searched)).await?;
        Ok(found.map(|it| *key = it).is_some())
    }

    /// REMOVAL-2.
    async fn search(
        &self,
        context: &mut Context<'_>,
        row_key: &[u8],
        searched: &mut Searched,
    ) -> Result<Option<Vec<u8>>> {
        let (index, writing_statements) = (self.index.entries, context.state.writing_statements);
        searched.0.retain(|_, start| start.writing_statements == writing_statements);
        let start = searched.0.entry(index).or_insert_with(|| Start {
            keys: FxHashMap::default(),
            bytes: 0,
            rest: KeyRange::ALL,
            writing_statements,
        });
        let (range, direction, sees) = (start.rest.clone(), Direction::Forward, Sees::Everything);
        let mut scan = Scan { index, range, direction, access: SEARCH, sees, limit: None };
        let mut found = start.keys.remove(row_key);
        while found.is_none() && !scan.range.is_empty() {
            let batch = context.kv.scan(&mut scan).await.sql()?;
            if batch.is_empty() {
                scan.range = KeyRange::EMPTY;
            }
            context.take_turns(batch.len() * ENTRY_STEPS).await;
            found = batch.iter().find(|it| row::pointer(&it.1) == row_key).map(|it| it.0.clone());
            if start.bytes < REMEMBERED_BYTES_MAX {
                for (key, entry) in batch {
                    start.bytes += key.len() + entry.len() + 2 * size_of_val(&key);
                    start.keys.insert(row::pointer(&entry).to_vec(), key);
                }
                start.rest = scan.range.clone();
            }
        }
        Ok(found)
    }

    pub async fn has_entry(
        &self,
        context: &mut Context<'_>,
        key: &[u8],
        row_key: &[u8],
    ) -> Result<bool> {
        if key.len() > KEY_BYTES_MAX {
            return Ok(false);
        }
        let entry = context.kv.get(self.index.entries, key, LOOK, Sees::Everything).await.sql()?;
        Ok(entry.is_some_and(|it| row::pointer(&it) == row_key))
    }

    /// Announces [`IndexWriter::has_entry`] for each of `keys`.
    pub async fn announce<'a>(
        &self,
        context: &mut Context<'_>,
        keys: impl Iterator<Item = &'a Vec<u8>>,
    ) -> Result<()> {
        let (index, access, sees) = (self.index.entries, LOOK, Sees::Everything);
        let read =
            |key: &Vec<u8>| Read { index, key: key.clone(), access, sees, expects_row: true };
        let reads = keys.filter(|key| key.len() <= KEY_BYTES_MAX).map(read).collect();
        context.prefetch_reads(reads).await
    }

    /// For an inverted index. It writes only the entries that differ.
    pub(super) async fn change_terms(
        &self,
        context: &mut Context<'_>,
        old: Version<'_>,
        new: Version<'_>,
    ) -> Result<()> {
        let mut entries = |row: Version| {
            row.map_or(Ok(Default::default()), |(key, values)| {
                self.term_entries(context, values, key)
            })
        };
        let (before, after) = (entries(old).unwrap_or_default(), entries(new)?);
        let (old_key, new_key) = (old.unwrap_or_default().0, new.unwrap_or_default().0);
        let is_fickle = self.has_fickle_part || self.has_fickle_predicate;
        if is_fickle {
            self.announce(context, before.union(&after)).await?;
        }
        let is_certain = !is_fickle && self.index.is_complete() && !self.index.is_stale;
        for key in before.difference(&after) {
            context.take_turns(WRITE_STEPS).await;
            if is_certain || self.has_entry(context, key, old_key).await? {
                self.remove(context, key, old_key).await?;
            }
        }
        for key in &after {
            context.take_turns(WRITE_STEPS).await;
            let is_there = match is_fickle {
                true => self.has_entry(context, key, new_key).await?,
                false => before.contains(key),
            };
            if !is_there {
                context.insert(self.index.entries, key, cells::single(new_key)).await?;
            }
        }
        Ok(())
    }

    /// For an entry that the row is known to have.
    pub(super) async fn remove(
        &self,
        context: &mut Context<'_>,
        key: &[u8],
        row_key: &[u8],
    ) -> Result<()> {
        context.delete(self.index.entries, key, &cells::single(row_key)).await
    }
}
