//! A store that crashes after every step of its work with trees and files, held to the one in memory.
//!
//! Nothing counts until the manifest has it. So while RocksDB deletes no file, each first part of the manifest
//! is what some crash would leave, whichever thread took the step. All of them are opened, and some again with a bad bit.

use std::fs;
use std::ops::ControlFlow;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::file_tests::{erase, fetch, model, own_store, paused, send_pieces};
use super::tests::key;
use super::*;
use crate::{MemoryStore, NewFiles, Order, SortedFile};

/// Its one row counts the batches, in the default tree.
const COUNTER: u64 = 0;
const OWNERS: [u64; 4] = [1, 2, 3, 9];
const ROWS: usize = 3000;
/// Each file that is ingested has so many keys to itself, after those.
const FILE_ROWS: usize = 100;
const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// For which RocksDB's threads are held up at each step. If that is too short, the test only proves less.
const STALL: Duration = Duration::from_millis(150);

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// The model after one batch.
struct Past {
    rows: Arc<dyn Snapshot>,
    batches: u64,
    /// Later files may be there too (S5).
    files: usize,
    /// A flush that had it had ended when the manifest was this long.
    flushed_by: u64,
}

struct Story<'a> {
    store: &'a DurableStore,
    /// It sends files, and writes them.
    other: &'a DurableStore,
    model: MemoryStore,
    random: StdRng,
    batches: u64,
    files: usize,
    history: Vec<Past>,
}

/// Without those of the files from this one on, nor the pieces of any.
fn rows_of(snapshot: &dyn Snapshot, files: usize) -> Result<Rows> {
    let (mut rows, end) = (Rows::new(), ((ROWS + files * FILE_ROWS) as u64).to_be_bytes());
    snapshot.scan(b""..b"\xff", Order::Ascending, Reach::DiskInPassing, &mut |key, value| {
        if key[8..] < end[..] && Owner::of(key) != Some(Owner(7)) {
            rows.push((key.to_vec(), value.to_vec()));
        }
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

fn manifest_of(store: &DurableStore) -> PathBuf {
    store.db().path().join(manifest::name(store.db().path()).unwrap())
}

impl Story<'_> {
    fn remember(&mut self) {
        let (rows, batches, files) = (self.model.snapshot(), self.batches, self.files);
        self.history.push(Past { rows, batches, files, flushed_by: u64::MAX });
    }

    fn write_all(&mut self, mut batch: StoreBatch) {
        self.batches += 1;
        batch.push(StoreWrite::Put { key: &key(COUNTER, 0), value: &self.batches.to_be_bytes() });
        self.store.write(batch.clone()).and(self.model.write(batch)).unwrap();
        self.remember();
    }

    /// To every owner.
    fn write(&mut self) {
        let mut batch = StoreBatch::default();
        for owner in OWNERS.repeat(8) {
            let (number, value) =
                (self.random.random_range(0..ROWS - 9), self.random.random::<[u8; 9]>());
            let (key, end) = (&key(owner, number), &key(owner, number + 9));
            batch.push(match self.random.random_range(0..40) {
                0 => StoreWrite::DeleteRange { start: key, end },
                1..8 => StoreWrite::Delete { key },
                8..24 => StoreWrite::Put { key, value: &value },
                _ => StoreWrite::Merge { key, patch: &value },
            });
        }
        self.write_all(batch);
    }

    /// Enough for two slices of a separation.
    fn fill(&mut self, owner: u64) {
        let (mut batch, mut value) = (StoreBatch::default(), [0; 1000]);
        for number in 0..ROWS {
            self.random.fill(&mut value[..]);
            batch.push(StoreWrite::Put { key: &key(owner, number), value: &value });
        }
        self.write_all(batch);
    }

    fn flush(&mut self) {
        self.store.flush().unwrap();
        self.history.last_mut().unwrap().flushed_by =
            manifest_of(self.store).metadata().unwrap().len();
    }

    fn separate(&mut self, owner: u64) {
        let store = self.store;
        std::thread::scope(|threads| {
            let separating = threads.spawn(|| store.separate(Owner(owner), false));
            for _ in (0..300).take_while(|_| !separating.is_finished()) {
                self.write();
                std::thread::sleep(Duration::from_millis(2));
            }
            assert_eq!(separating.join().unwrap(), Ok(true));
        });
    }

    /// The rows of the next file, which the model takes at once.
    fn next_file(&mut self, owner: u64) -> (Range<usize>, StoreBatch) {
        let (first, mut batch) = (ROWS + self.files * FILE_ROWS, StoreBatch::default());
        for number in first..first + FILE_ROWS {
            batch.push(StoreWrite::Put {
                key: &key(owner, number),
                value: number.to_string().as_bytes(),
            });
        }
        self.model.write(batch.clone()).unwrap();
        self.files += 1;
        (first..first + FILE_ROWS, batch)
    }

    fn ingest(&mut self, owner: u64) {
        let ((_, batch), mut file) = (self.next_file(owner), SortedFile::default());
        self.store.write_sorted(&mut file, batch).and_then(|()| self.store.ingest(file)).unwrap();
    }

    /// Twice, as a replay would.
    fn ingest_pieces(&mut self, owner: u64) {
        let file = send_pieces(self.other, self.store, owner, self.next_file(owner).0);
        (0..2).for_each(|_| self.store.ingest_pieces(&file).unwrap());
    }

    /// The other store gets the owner's files, and this one takes them back after more writes.
    fn export_and_import(&mut self, owner: u64) {
        let Range { start, end } = &Owner(owner).keys();
        let copy = |sender: &dyn Store, taker: &dyn Store| {
            let export = sender.export(Owner(owner)).unwrap().unwrap();
            let bundle = fetch(&export, taker);
            bundle.verify(&export.files).unwrap();
            taker.adopt(bundle.stage(Owner(owner), &export.files).unwrap()).unwrap();
        };
        copy(self.store, self.other);
        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::DeleteRange { start, end });
        let rows = rows_of(&*self.model.snapshot(), self.files).unwrap();
        for (key, value) in rows.iter().filter(|it| it.0.starts_with(start)) {
            batch.push(StoreWrite::Put { key, value });
        }
        self.write();
        copy(self.other, self.store);
        self.model.write(batch).unwrap();
        self.remember();
    }

    fn keep_and_adopt(&mut self, owner: u64) {
        let mut puts = StoreBatch::default();
        puts.push(StoreWrite::Put { key: &key(owner, 1), value: b"over" });
        for store in [self.store as &dyn Store, &self.model] {
            let mut files = NewFiles::new(store.new_bundle(Owner(owner)).unwrap());
            (0..9).for_each(|it| files.put(&key(owner, it), b"kept").unwrap());
            let Export { bundle, files } = files.finish().unwrap().unwrap();
            store.keep(bundle.stage(Owner(owner), &files).unwrap(), 1).unwrap();
            store.adopt_kept(Owner(owner), puts.clone()).unwrap();
        }
        self.remember();
    }

    fn erase(&mut self, owner: u64) {
        [self.store as &dyn Store, &self.model].into_iter().for_each(|it| erase(it, owner));
        self.remember();
    }

    /// Takes a step while a flush, or a compaction's, waits for the memtables before it.
    fn stalled(&mut self, is_compaction: bool, step: fn(&mut Story<'_>)) {
        let (store, (has_paused, pause)) = (self.store, std::sync::mpsc::channel());
        let mut unawaited = rocksdb::FlushOptions::default();
        unawaited.set_wait(false);
        std::thread::scope(|threads| {
            threads.spawn(move || {
                paused(store, || has_paused.send(()).map(|()| std::thread::sleep(STALL)))
            });
            pause.recv().unwrap();
            for _ in 2..MEMTABLES_MAX {
                self.write();
                store.db().flush_cfs_opt(&[] as &[&Tree], &unawaited).unwrap();
            }
            self.write();
            threads.spawn(move || match is_compaction {
                true => store.rewrite(&(key(COUNTER, 0)..key(COUNTER, 1))).unwrap(),
                false => store.flush().unwrap(),
            });
            std::thread::sleep(STALL / 5);
            step(self);
            self.write();
        });
    }
}

const STEPS: [fn(&mut Story<'_>); 15] = [
    |it| it.store.separate_at_once(Owner(2)).unwrap(),
    |it| it.ingest(1),
    |it| it.separate(1),
    |it| it.ingest(2),
    |it| it.ingest_pieces(3),
    |it| it.store.expect(Owner(9), 1 << 30).unwrap(),
    |it| it.ingest_pieces(9),
    |it| it.export_and_import(9),
    |it| it.flush(),
    |it| it.export_and_import(1),
    |it| it.erase(2),
    |it| it.keep_and_adopt(3),
    |it| it.store.compact(),
    |it| it.erase(1),
    |it| it.flush(),
];

/// Where each record ends, from `start` on.
fn record_ends(manifest: &[u8], start: usize) -> Vec<usize> {
    let (mut ends, mut at) = (vec![start], start);
    loop {
        if BLOCK_BYTES - at % BLOCK_BYTES < HEADER_BYTES {
            at = at.next_multiple_of(BLOCK_BYTES);
        }
        let Some(&[.., low, high, _]) = manifest.get(at..at + HEADER_BYTES) else { return ends };
        at += HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
        ends.push(at);
    }
}

/// With this much of its manifest, and perhaps with a bit flipped in that file, at that share of its length.
fn after_crash(
    store: &DurableStore,
    manifest: &[u8],
    damage: Option<(&String, f64)>,
) -> (Result<DurableStore>, tempfile::TempDir) {
    let (folder, copy) = (store.db().path(), tempfile::tempdir().unwrap());
    for name in folder.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap())
    {
        let (from, to) = (folder.join(&name), copy.path().join(&name));
        match damage.filter(|it| *it.0 == name) {
            Some((_, share)) => {
                let mut bytes = fs::read(from).unwrap();
                let at = (bytes.len() as f64 * share) as usize;
                bytes[at] ^= 0x10;
                fs::write(to, bytes).unwrap();
            }
            None if name.ends_with(".sst") => fs::hard_link(from, to).unwrap(),
            None if name == "CURRENT" => drop(fs::copy(from, to).unwrap()),
            None => {}
        }
    }
    fs::write(copy.path().join(manifest::name(folder).unwrap()), manifest).unwrap();
    // So that it keeps the files that it has.
    fs::write(copy.path().join(DAMAGE_FILE), "").unwrap();
    let (options, alarm) = (crate::tests::options(), std::sync::mpsc::sync_channel(1).0);
    let disk = Arc::new(Disk::new(options.disk));
    (DurableStore::open(copy.path(), &options, false, disk, Arc::default(), alarm), copy)
}

/// Fails unless the crash has left some batch's rows, and no earlier one's than was flushed.
fn judge(store: &DurableStore, history: &[Past], manifest: &[u8], flips_bit: bool) {
    let (left, _folder) = after_crash(store, manifest, None);
    let (left, length) = (left.unwrap(), manifest.len() as u64);
    let counter = left.snapshot().get(&key(COUNTER, 0), Reach::Disk).unwrap();
    let batches = counter.map_or(0, |it| u64::from_be_bytes(it.try_into().unwrap()));
    let flushed = history.iter().rposition(|it| it.flushed_by <= length).unwrap_or(0);
    let is_left = |it: &&Past| rows_of(&*left.snapshot(), it.files) == rows_of(&*it.rows, it.files);
    let past = history[flushed..].iter().filter(|it| it.batches == batches).find(is_left);
    let past = past.unwrap_or_else(|| {
        panic!("{length} bytes of the manifest leave what batch {batches} did not")
    });

    let (mut random, files) = (StdRng::seed_from_u64(length), left.file_names().unwrap());
    let Some(file) = files.choose(&mut random).filter(|_| flips_bit) else { return };
    let (damaged, _folder) = after_crash(store, manifest, Some((file, random.random())));
    let damaged = match damaged {
        Err(Error::Damaged(_)) => return,
        opened => opened.unwrap(),
    };
    let rows = rows_of(&*damaged.snapshot(), past.files);
    let is_right = rows == rows_of(&*past.rows, past.files);
    assert!(is_right || matches!(rows, Err(Error::Damaged(_))), "a bad bit in {file} changes rows");
    // What passes the check of a copy is whole, and is taken.
    for owner in Vec::from_iter(damaged.shared.trees.routes().own.keys().copied()) {
        let Some(Export { bundle, files }) = damaged.export(owner).unwrap() else { continue };
        match bundle.verify(&files) {
            Err(Error::Damaged(_)) => {}
            verified => {
                let staged = verified.and_then(|()| bundle.stage(owner, &files)).unwrap();
                let Range { start, end } = &owner.keys();
                let mut go_on = |_: &[u8], _: &[u8]| ControlFlow::Continue(());
                damaged.adopt(staged).unwrap();
                damaged
                    .snapshot()
                    .scan(start..end, Order::Ascending, Reach::Disk, &mut go_on)
                    .unwrap();
                if rows_of(&*damaged.snapshot(), past.files)
                    .is_ok_and(|it| Ok(it) != rows_of(&*past.rows, past.files))
                {
                    panic!("the copy of {owner:?} differs after {length} bytes of the manifest");
                }
            }
        }
    }
}

fn crash_after_every_step(is_stalled: bool) {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [store, other] = &directories.each_ref().map(|it| own_store(it.path()));
    store.db().disable_file_deletions().unwrap();
    let start = manifest_of(store).metadata().unwrap().len() as usize;
    let random = StdRng::seed_from_u64(1);
    let mut story =
        Story { store, other, model: model(), random, batches: 0, files: 0, history: Vec::new() };
    story.remember();
    story.fill(1);
    for (number, step) in STEPS.into_iter().enumerate() {
        story.write();
        if is_stalled { story.stalled(number % 2 == 1, step) } else { step(&mut story) }
    }
    assert!(store.shared.trees.routes().own.keys().eq(&[3, 9].map(Owner)));
    store.db().wait_for_compact(&Default::default()).unwrap();
    let manifest = fs::read(manifest_of(store)).unwrap();
    let mut ends = record_ends(&manifest, start);
    assert!(ends.len() > 2 * STEPS.len() && ends.last() == Some(&manifest.len()));
    // A crash in the midst of a flush's records is as one before them, which the other story shows.
    ends.retain(|&end| !is_stalled || !matches!(manifest[..end], [.., 0xac, 2, 1..=127]));
    std::thread::scope(|threads| {
        for ends in ends.chunks(ends.len().div_ceil(4)) {
            threads.spawn(|| {
                ends.iter()
                    .for_each(|&end| judge(store, &story.history, &manifest[..end], !is_stalled))
            });
        }
    });
}

#[test]
fn a_crash_after_any_step_leaves_the_rows_of_one_batch_and_a_bad_bit_changes_none() {
    crash_after_every_step(false);
}

#[test]
fn so_it_is_where_each_step_is_taken_beside_a_flush_that_waits() {
    crash_after_every_step(true);
}
