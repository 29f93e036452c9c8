//! The entries of a key map that do not fit in memory, as sorted runs in temporary files.
//!
//! A lookup reads one block of each run, and a run is several times as long as the next.

use std::sync::Arc;

use rookery_storage::{Result, SpillBlock, SpillSpace, Store};

use super::table::{Entry, Fingerprint, Table};

const ENTRIES_PER_BLOCK: usize = 1360;
/// Of memory, for a block. It is there twice while its run is merged, in lists that double.
const BYTES_PER_BLOCK: u64 = 3 * size_of::<(Entry, SpillBlock)>() as u64;
/// A run is merged with newer entries unless it has this many times as many.
const GROWTH: u64 = 8;

/// Oldest first.
#[derive(Clone, Default)]
pub struct Runs {
    space: Arc<SpillSpace>,
    runs: Vec<Arc<Run>>,
}

#[derive(Default)]
struct Run {
    /// Each with its first entry.
    blocks: Vec<(Entry, SpillBlock)>,
    keys: u64,
}

type Entries<'a> = Box<dyn Iterator<Item = Result<Entry>> + 'a>;

/// What runs of so many keys need.
pub fn memory_bytes(keys: u64) -> u64 {
    keys.div_ceil(ENTRIES_PER_BLOCK as u64) * BYTES_PER_BLOCK
}

impl Run {
    fn get(&self, key: Fingerprint) -> Result<Option<u8>> {
        let after = self.blocks.partition_point(|(first, _)| first.key() <= key.kept_bits());
        let Some((_, block)) = self.blocks[..after].last() else { return Ok(None) };
        let bytes = block.read()?;
        let entries = bytes.as_chunks().0;
        let place = entries.binary_search_by_key(&key.kept_bits(), |it| Entry::decode(it).key());
        Ok(place.ok().map(|at| Entry::decode(&entries[at]).value()))
    }

    fn entries(&self) -> Entries<'_> {
        Box::new(self.blocks.iter().flat_map(|(_, block)| match block.read() {
            Ok(bytes) => bytes.as_chunks().0.iter().map(|it| Ok(Entry::decode(it))).collect(),
            Err(error) => vec![Err(error)],
        }))
    }
}

fn merge<'a>(newer: Entries<'a>, older: Entries<'a>) -> Entries<'a> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    Box::new(std::iter::from_fn(move || match (newer.peek(), older.peek()) {
        (Some(&Ok(new)), Some(&Ok(old))) if new.key() == old.key() => {
            newer.next().and(older.next()).map(|_| Ok(new.over(old)))
        }
        (Some(Ok(new)), Some(Ok(old))) if new.key() > old.key() => older.next(),
        (None, _) | (_, Some(Err(_))) => older.next(),
        _ => newer.next(),
    }))
}

impl Runs {
    pub fn keys(&self) -> u64 {
        self.runs.iter().map(|it| it.keys).sum()
    }

    /// Blocks.
    pub fn get(&self, key: Fingerprint) -> Result<Option<u8>> {
        self.runs.iter().try_fold(None, |older, run| Ok(super::table::over(run.get(key)?, older)))
    }

    /// These and a table's later entries. It blocks.
    pub fn with(&self, table: &Table, store: &dyn Store) -> Result<Runs> {
        let (mut entries, mut keys): (Entries<'_>, _) =
            (Box::new(table.entries().map(Ok)), table.keys());
        let mut kept = &self.runs[..];
        while let [older @ .., last] = kept
            && last.keys < GROWTH * keys
        {
            (entries, keys, kept) = (merge(entries, last.entries()), keys + last.keys, older);
        }
        let mut run = Run::default();
        loop {
            let block: Vec<_> = entries.by_ref().take(ENTRIES_PER_BLOCK).collect::<Result<_>>()?;
            let Some(&first) = block.first() else { break };
            let bytes = Vec::from_iter(block.iter().map(|it| it.encode()));
            run.blocks.push((first, self.space.write(store, bytes.as_flattened(), u64::MAX)?));
            run.keys += block.len() as u64;
        }
        Ok(Runs { space: self.space.clone(), runs: [kept, &[Arc::new(run)]].concat() })
    }
}

#[cfg(test)]
mod tests {
    use rookery_storage::MemoryStore;

    use super::super::table::{CLAIMED, REGISTERED};
    use super::*;

    #[test]
    fn few_runs_keep_every_key_with_its_last_place_and_no_mark_hides_one() {
        let (store, mut runs) = (MemoryStore::new(|_, it| it.to_vec()), Runs::default());
        let key = |number: u32| Fingerprint::of(&number.to_be_bytes());
        for round in 0..100 {
            let mut table = Table::new();
            (0..500).for_each(|it| table.set(key(1000 + round * 500 + it), round as u8));
            table.set(key(0), round as u8);
            table.set(key(1), if round == 3 { 3 } else { CLAIMED });
            table.set(key(2), if round == 50 { CLAIMED } else { REGISTERED });
            runs = runs.with(&table, &store).unwrap();
            assert!(runs.runs.len() <= 3);
        }
        let get = |number| runs.get(key(number)).unwrap();
        assert_eq!([0, 1, 2].map(get), [99, 3, CLAIMED].map(Some));
        assert!((0..50_000).all(|it| get(1000 + it) == Some((it / 500) as u8)));
        assert_eq!((3..1000).find_map(get), None);
        let blocks: usize = runs.runs.iter().map(|it| it.blocks.capacity()).sum();
        assert!((blocks * size_of::<(Entry, SpillBlock)>()) as u64 <= memory_bytes(runs.keys()));
    }
}
