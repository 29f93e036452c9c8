//! Owners with files of their own, held to the store in memory through separations, copies and crashes.

use std::ops::ControlFlow;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::tests::{key, new_store};
use super::*;
use crate::{MemoryStore, Order, SortedFile, StoreFile};

const OWNERS: Range<u64> = 1..4;
const ROWS: usize = 30_000;

pub(super) fn model() -> MemoryStore {
    MemoryStore::new(crate::tests::options().merge)
}

pub(super) fn own_store(directory: &Path) -> DurableStore {
    let store = new_store(directory);
    store.allow_own_files();
    store
}

fn rows(snapshot: &dyn Snapshot, keys: Range<&[u8]>, order: Order) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let scan = snapshot.scan(keys, order, Reach::Disk, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    });
    scan.map(|()| rows).unwrap()
}

pub(super) fn all(store: &dyn Store) -> Vec<(Vec<u8>, Vec<u8>)> {
    rows(&*store.snapshot(), b""..b"\xff", Order::Ascending)
}

fn assert_same(real: &dyn Snapshot, model: &dyn Snapshot, random: &mut StdRng) {
    for _ in 0..20 {
        let (owner, number) = (random.random_range(OWNERS), random.random_range(0..ROWS));
        let (start, end) = (key(owner, number), key(owner, number + 30));
        assert_eq!(real.get(&start, Reach::Disk), model.get(&start, Reach::Disk));
        let order = if random.random() { Order::Ascending } else { Order::Descending };
        assert!(rows(real, &start..&end, order) == rows(model, &start..&end, order));
    }
}

fn random_batch(random: &mut StdRng, writes: usize) -> StoreBatch {
    let (mut batch, mut value) = (StoreBatch::default(), [0; 200]);
    for _ in 0..writes {
        let (owner, number) = (random.random_range(OWNERS), random.random_range(0..ROWS));
        let (key, end) = (&key(owner, number), &key(owner, number + random.random_range(0..40)));
        random.fill(&mut value[..]);
        batch.push(match random.random_range(0..1000) {
            0..3 => StoreWrite::DeleteRange { start: key, end },
            3..100 => StoreWrite::Delete { key },
            100..600 => StoreWrite::Put { key, value: &value },
            _ => StoreWrite::Merge { key, patch: &value[..20] },
        });
    }
    batch
}

fn write_randomly(stores: &[&dyn Store], random: &mut StdRng, batches: usize) {
    for _ in 0..batches {
        let batch = random_batch(random, 1000);
        stores.iter().for_each(|it| it.write(batch.clone()).unwrap());
    }
}

pub(super) fn erase(store: &dyn Store, owner: u64) {
    let (mut batch, keys) = (StoreBatch::default(), Owner(owner).keys());
    batch.push(StoreWrite::DeleteRange { start: &keys.start, end: &keys.end });
    store.write(batch).unwrap();
}

/// What a crash would leave.
fn crashed(store: &DurableStore) -> (DurableStore, tempfile::TempDir) {
    let copy = tempfile::tempdir().unwrap();
    store.db().wait_for_compact(&Default::default()).unwrap();
    for entry in store.db().path().read_dir().unwrap().flatten().filter(|it| it.path().is_file()) {
        _ = std::fs::copy(entry.path(), copy.path().join(entry.file_name()));
    }
    (own_store(copy.path()), copy)
}

pub(super) fn fetch(export: &Export, taker: &dyn Store) -> Arc<dyn Bundle> {
    let bundle = taker.new_bundle(Owner(1)).unwrap();
    for &StoreFile { id, bytes, .. } in &export.files {
        for (offset, end) in [(bytes / 2, bytes), (0, bytes / 2)] {
            let piece = export.bundle.read(id, offset, (end - offset) as usize).unwrap();
            bundle.write(id, offset, &piece).unwrap();
        }
    }
    bundle
}

fn copy(owner: u64, sender: &dyn Store, taker: &dyn Store) {
    let export = sender.export(Owner(owner)).unwrap().unwrap();
    let bundle = fetch(&export, taker);
    export.files.chunks(3).for_each(|files| bundle.verify(files).unwrap());
    taker.adopt(bundle.stage(Owner(owner), &export.files).unwrap()).unwrap();
}

#[test]
fn owners_are_separated_beside_writes_ingestions_and_readers() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (store, model) = (own_store(directory.path()), model());
    write_randomly(&[&store, &model], &mut random, 400);
    store.flush().unwrap();
    // Each must be large without the versions that a compaction drops.
    store.db().wait_for_compact(&Default::default()).unwrap();
    let before = (store.snapshot(), model.snapshot());
    std::thread::scope(|scope| {
        let separating = scope.spawn(|| store.separate_large());
        for round in 0.. {
            let batch = random_batch(&mut random, 20);
            if !store.try_write(&batch).unwrap() {
                store.write(batch.clone()).unwrap();
            }
            model.write(batch).unwrap();
            if round % 300 == 100 && round < 3000 {
                let (mut file, mut batch) = (SortedFile::default(), StoreBatch::default());
                let key =
                    &[key(1 + round / 300 % 3, random.random_range(0..ROWS)), vec![1]].concat();
                batch.push(StoreWrite::Put { key, value: b"ingested" });
                store.write_sorted(&mut file, batch.clone()).unwrap();
                store.ingest(file).and(model.write(batch)).unwrap();
            }
            assert_same(&*store.snapshot(), &*model.snapshot(), &mut random);
            if separating.is_finished() {
                break;
            }
        }
        assert_eq!(separating.join().unwrap(), Ok(false));
    });
    assert!(OWNERS.into_iter().all(|it| store.has_own_files(Owner(it))));
    assert_same(&*before.0, &*before.1, &mut random);
    assert!(all(&store) == all(&model));
    let backward =
        |it: &dyn Store| rows(&*it.snapshot(), &key(1, 9)..&key(3, 9), Order::Descending);
    assert!(backward(&store) == backward(&model));
    drop(before);
    store.compact();
    assert!(store.shared_bytes().0 < 1 << 20, "the rows are there twice");
    assert!(all(&crashed(&store).0) == all(&model));
}

#[test]
fn no_owner_is_separated_until_that_is_allowed() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let store = new_store(directory.path());
    write_randomly(&[&store], &mut random, 200);
    store.flush().unwrap();
    assert_eq!(store.separate_large(), Ok(true));
    assert_eq!(DB::list_cf(&Default::default(), directory.path()).unwrap().len(), 1);
}

/// Each takes files that were imported, ingested, flushed and compacted, with patches and deleted ranges among them.
#[test]
fn files_pass_from_store_to_store_while_they_are_written() {
    let (directories, mut random) =
        ([(); 2].map(|()| tempfile::tempdir().unwrap()), StdRng::seed_from_u64(3));
    let (mut stores, model) = (directories.each_ref().map(|it| own_store(it.path())), model());
    write_randomly(&[&stores[0], &model], &mut random, 60);
    OWNERS.for_each(|owner| assert_eq!(stores[0].separate(Owner(owner), owner == 1), Ok(true)));
    for batches in [0, 3, 150, 10, 80, 1] {
        let [sender, taker] = &stores;
        let pinned = sender.snapshot();
        write_randomly(&[sender, &model], &mut random, batches);
        write_randomly(&[taker], &mut random, 2);
        let (before, rows_before) = (taker.snapshot(), all(taker));
        assert_same(&*before, &*before, &mut random.clone());
        OWNERS.for_each(|owner| copy(owner, sender, taker));
        assert_same(&*taker.snapshot(), &*model.snapshot(), &mut random);
        assert!(all(taker) == all(&model));
        taker.flush().unwrap();
        assert!(rows(&*before, b""..b"\xff", Order::Ascending) == rows_before);
        drop(pinned);
        stores.reverse();
    }
    stores[0].compact();
    assert!(all(&crashed(&stores[0]).0) == all(&model));
}

/// TREE-1 to TREE-3.
#[test]
fn a_crash_leaves_all_trees_and_their_routes_at_one_batch() {
    let (directories, mut random) =
        ([(); 2].map(|()| tempfile::tempdir().unwrap()), StdRng::seed_from_u64(4));
    let [store, other] = directories.each_ref().map(|it| own_store(it.path()));
    write_randomly(&[&store], &mut random, 3);
    write_randomly(&[&other], &mut random, 3);
    other.separate(Owner(2), false).unwrap();
    let mut history = vec![Vec::new(), all(&store)];
    for step in 0..40 {
        match step % 10 {
            1 => assert_eq!(store.separate(Owner(1), false), Ok(true)),
            3 | 4 => copy(2, &other, &store),
            6 => erase(&store, 1 + step / 10 % 2),
            _ if random.random_bool(0.3) => store.flush().unwrap(),
            // Only one tree's memtable is full.
            _ if random.random_bool(0.3) => {
                let mut batch = random_batch(&mut random, 10);
                batch.push(StoreWrite::Put { key: &key(1, 0), value: &vec![step as u8; 5 << 20] });
                store.write(batch).unwrap();
            }
            _ => write_randomly(&[&store], &mut random, 1),
        }
        history.push(all(&store));
        if step == 0 {
            store.flush().unwrap();
        }
        let left = all(&crashed(&store).0);
        let kept = history.iter().position(|it| *it == left).expect("it was never so");
        history.drain(..kept);
    }
}

#[test]
fn an_erased_owners_files_go_once_no_snapshot_has_them() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(5));
    let store = own_store(directory.path());
    OWNERS.for_each(|owner| assert_eq!(store.separate(Owner(owner), false), Ok(true)));
    write_randomly(&[&store], &mut random, 50);
    let (reader, rows_before) = (store.snapshot(), all(&store));
    OWNERS.for_each(|owner| erase(&store, owner));
    store.drop_retired().unwrap();
    assert!(
        all(&store).is_empty() && rows(&*reader, b""..b"\xff", Order::Ascending) == rows_before
    );
    drop(reader);
    let stored_bytes = || -> u64 {
        let files = directory.path().read_dir().unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
    };
    let mut looks = (0..600).map(|_| std::thread::sleep(Duration::from_millis(100)));
    assert!(looks.any(|()| stored_bytes() < 1 << 20), "{} bytes stay", stored_bytes());
}

#[test]
fn a_flipped_bit_in_a_copy_is_found_and_a_later_export_has_the_same_files() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(6));
    let store = own_store(directory.path());
    write_randomly(&[&store], &mut random, 30);
    store.separate(Owner(1), true).unwrap();
    let export = store.export(Owner(1)).unwrap().unwrap();
    let StoreFile { id, bytes, .. } = export.files[0].clone();
    for offset in (0..bytes).step_by(bytes as usize / 40).chain([bytes - 1]) {
        let bundle = fetch(&export, &store);
        bundle.write(id, offset, &[bundle.read(id, offset, 1).unwrap()[0] ^ 4]).unwrap();
        assert!(
            matches!(bundle.verify(&export.files), Err(Error::Damaged(_))),
            "at {offset} of {bytes}"
        );
    }
    write_randomly(&[&store], &mut random, 1);
    let later = store.export(Owner(1)).unwrap().unwrap().files;
    assert!(later.len() == export.files.len() + 1 && later.starts_with(&export.files));
}

#[test]
fn written_files_are_kept_through_a_crash_until_they_are_adopted_outdone_or_erased() {
    let directory = tempfile::tempdir().unwrap();
    let (real, model, owner) = (own_store(directory.path()), model(), Owner(1));
    let keep = |store: &dyn Store, tag: u64| {
        let bundle = store.new_bundle(owner).unwrap();
        let files = [0..10, 10..20].map(|numbers| {
            let mut writer = bundle.writer().unwrap();
            numbers.for_each(|it| writer.put(&key(1, it), &[tag as u8]).unwrap());
            writer.finish().unwrap()
        });
        store.keep(bundle.stage(owner, &files).unwrap(), tag).unwrap();
        store.flush().unwrap();
        store.kept_tag(owner)
    };
    let put = |number| {
        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::Put { key: &key(1, number), value: b"put" });
        batch
    };
    for store in [&real as &dyn Store, &model] {
        store.write(put(99)).unwrap();
        assert_eq!([5, 7, 6].map(|tag| keep(store, tag)), [5, 7, 7].map(Some));
        store.discard_kept(owner, 7).unwrap();
        assert_eq!(all(store), [(key(1, 99), b"put".to_vec())]);
    }
    let (real, model) = (crashed(&real), model.after_power_loss(0));
    for store in [&real.0 as &dyn Store, &model] {
        assert_eq!(store.snapshot().get(&key(1, 99), Reach::Disk), Ok(Some(b"put".to_vec())));
        store.adopt_kept(owner, put(3)).unwrap();
        let row = |it| (key(1, it), if it == 3 { b"put".to_vec() } else { vec![7] });
        assert_eq!((all(store), store.kept_tag(owner)), (Vec::from_iter((0..20).map(row)), None));
        assert_eq!(store.snapshot().get(&key(1, 99), Reach::Disk), Ok(None));
        keep(store, 8);
        store.discard_kept(owner, 9).unwrap();
        assert_eq!(store.kept_tag(owner), None);
        keep(store, 9);
        erase(store, 1);
        assert_eq!((store.kept_tag(owner), all(store)), (None, Vec::new()));
        store.flush().unwrap();
    }
    assert_eq!(DB::list_cf(&Default::default(), real.1.path()).unwrap().len(), 1);
}

/// TREE-5. The snapshot keeps the rows and their deletion in the same files, through compactions.
#[test]
fn a_deleted_range_that_spans_files_hides_the_same_rows_in_their_copies() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ([sender, taker], mut random) =
        (directories.each_ref().map(|it| own_store(it.path())), StdRng::seed_from_u64(7));
    sender.separate(Owner(1), false).unwrap();
    let mut fill = |numbers: Range<usize>| {
        let (mut batch, mut value) = (StoreBatch::default(), [0; 1000]);
        for number in numbers {
            random.fill(&mut value[..]);
            batch.push(StoreWrite::Put { key: &key(1, number), value: &value });
        }
        sender.write(batch).unwrap();
    };
    fill(0..20_000);
    sender.compact();
    let (reader, mut batch) = (sender.snapshot(), StoreBatch::default());
    batch.push(StoreWrite::DeleteRange { start: &key(1, 100), end: &key(1, 19_000) });
    sender.write(batch).unwrap();
    fill(15_000..16_000);
    sender.compact();
    let Export { bundle, mut files } = sender.export(Owner(1)).unwrap().unwrap();
    files.iter_mut().for_each(|it| it.bounds = Default::default());
    assert!(bundle.verify(&files).is_err(), "no range passes its file's bounds: {files:?}");
    copy(1, &sender, &taker);
    assert!(all(&taker).len() == 2100 && all(&taker) == all(&sender));
    drop(reader);
    taker.compact();
    assert!(all(&taker) == all(&sender));
}

#[test]
fn an_owner_that_was_erased_gets_no_tree_for_its_dead_files() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(8));
    let store = own_store(directory.path());
    // Or a compaction could shrink an owner until it is no longer large.
    store.shared.trees.routes().default.switch_compactions(true);
    write_randomly(&[&store], &mut random, 200);
    store.flush().unwrap();
    let _reader = store.snapshot();
    erase(&store, 2);
    assert_eq!(store.separate_large(), Ok(false));
    assert_eq!(Vec::from_iter(store.shared.trees.routes().own.keys().map(|it| it.0)), [1, 3]);
}

/// Does `work` while RocksDB neither flushes nor compacts.
#[allow(unsafe_code)]
pub(super) fn paused<T>(store: &DurableStore, work: impl FnOnce() -> T) -> T {
    use librocksdb_sys::{rocksdb_continue_background_work, rocksdb_pause_background_work};
    use rocksdb::AsRawPtr;

    // SAFETY: the database is open, and neither call fails.
    unsafe { rocksdb_pause_background_work(store.db().as_raw_ptr(), &mut std::ptr::null_mut()) };
    let outcome = work();
    // SAFETY: likewise.
    unsafe { rocksdb_continue_background_work(store.db().as_raw_ptr(), &mut std::ptr::null_mut()) };
    outcome
}

/// Leaves a paused store so many memtables that a flush which is asked for waits, before it takes any.
fn fill_memtables(store: &DurableStore) {
    let mut unawaited = rocksdb::FlushOptions::default();
    let write = || store.db().put_opt(key(1, 0), b"row", &store.unlogged).unwrap();
    unawaited.set_wait(false);
    for _ in 2..MEMTABLES_MAX {
        write();
        store.db().flush_opt(&unawaited).unwrap();
    }
    write();
}

/// Lets another thread get to where it waits. If it is late, the test only proves less.
fn let_it_wait() {
    std::thread::sleep(Duration::from_millis(300));
}

/// TREE-6. They wait for the default tree's memtables to be written, and a later tree goes meanwhile.
#[test]
fn a_flush_and_a_compaction_succeed_though_a_tree_is_dropped_as_they_begin() {
    let directory = tempfile::tempdir().unwrap();
    let store = own_store(directory.path());
    let doomed = store.shared.trees.add(Owner(2), None).unwrap().into_tree();
    std::thread::scope(|threads| {
        let (flush, compaction, dropped) = paused(&store, || {
            fill_memtables(&store);
            let flush = threads.spawn(|| store.flush());
            let compaction = threads.spawn(|| store.rewrite(&(key(1, 0)..key(1, 1))));
            let_it_wait();
            (flush, compaction, doomed.drop_from_database())
        });
        assert_eq!(
            [dropped, flush.join().unwrap(), compaction.join().unwrap()],
            [Ok(()), Ok(()), Ok(())]
        );
    });
    assert_eq!(store.count(c"rocksdb.num-files-at-level0"), 0);
}

/// TREE-1. The owner's rows are only in memtables: those that it leaves, and those of its new tree.
#[test]
fn a_flush_that_has_waited_misses_no_tree_that_was_added_meanwhile() {
    for is_compaction in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut batch) = (own_store(directory.path()), StoreBatch::default());
        batch.push(StoreWrite::Put { key: &key(2, 0), value: b"acknowledged" });
        store.write(batch).unwrap();
        std::thread::scope(|threads| {
            paused(&store, || {
                fill_memtables(&store);
                threads.spawn(|| match is_compaction {
                    true => store.rewrite(&(key(1, 0)..key(1, 1))).unwrap(),
                    false => store.flush().unwrap(),
                });
                let_it_wait();
                threads.spawn(|| store.separate_at_once(Owner(2)).unwrap());
                let_it_wait();
            });
        });
        assert!(store.shared.trees.routes().own.contains_key(&Owner(2)));
        assert_eq!(all(&crashed(&store).0), all(&store));
    }
}

#[test]
fn a_new_tree_does_not_wait_for_a_compaction_that_is_past_its_flush() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(9));
    let store = own_store(directory.path());
    store.separate(Owner(1), false).unwrap();
    write_randomly(&[&store], &mut random, 1);
    for tree in store.shared.trees.routes().all() {
        store.flush().unwrap();
        std::thread::scope(|threads| {
            paused(&store, || {
                threads.spawn(|| store.shared.trees.compact(tree, None, LastLevel::IsRewritten));
                let_it_wait();
                store.shared.trees.add(Owner(2), None).unwrap();
            });
        });
    }
}

#[test]
fn a_compacted_file_ends_with_its_index_unless_it_is_small() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(10));
    let (store, mut value) = (own_store(directory.path()), [0; 1000]);
    assert_eq!(store.separate(Owner(1), false), Ok(true));
    let name = |rest: &[u8]| [&Owner(1).keys().start[..], &[0], rest].concat();
    let staged = |index: u8| name(&[&[0xff; 4][..], &[0; 11], &[index]].concat());
    let indexes = [
        (name(&[0, 0, 0, 1]), 1000),
        (name(&[0, 0, 0, 2]), 10),
        (staged(1), 1000),
        (staged(2), 1000),
    ];
    for half in 0..2 {
        let mut batch = StoreBatch::default();
        for (index, rows) in &indexes {
            for row in (half..*rows).step_by(2).map(u32::to_be_bytes) {
                random.fill(&mut value[..]);
                batch.push_under(index, StoreWrite::Put { key: &row, value: &value });
            }
        }
        store.write(batch).and_then(|()| store.flush()).unwrap();
    }
    store.compact();
    let files = store.db().live_files().unwrap().into_iter().flat_map(|it| it.start_key);
    let starts =
        std::collections::BTreeSet::from_iter(files.filter(|it| it.starts_with(&name(&[]))));
    assert_eq!(starts, [0, 1, 3].map(|at| [&indexes[at].0[..], &[0; 4]].concat()).into());
}

#[test]
fn many_sorted_files_of_small_owners_do_not_fill_the_first_level_until_writers_are_slowed() {
    let directory = tempfile::tempdir().unwrap();
    let (store, model) = (own_store(directory.path()), model());
    store.shared.trees.routes().default.switch_compactions(true);
    let put = |keys: &[Vec<u8>]| {
        let mut batch = StoreBatch::default();
        keys.iter().for_each(|key| batch.push(StoreWrite::Put { key, value: b"row" }));
        model.write(batch.clone()).unwrap();
        batch
    };
    store.write(put(&[key(1, 0), key(3, 0)])).and_then(|()| store.flush()).unwrap();
    for number in 0..40 {
        let mut file = SortedFile::default();
        store.write_sorted(&mut file, put(&[key(2, 0), key(2, number + 1)])).unwrap();
        store.ingest(file).unwrap();
    }
    assert!(store.count(c"rocksdb.num-files-at-level0") < 10 && all(&store) == all(&model));
}

/// Writes these rows of owner 9 as a file at `writer`, and puts its pieces in `taker`, to be `owner`'s.
pub(super) fn send_pieces(
    writer: &dyn Store,
    taker: &dyn Store,
    owner: u64,
    numbers: Range<usize>,
) -> crate::PiecedFile {
    let (bundle, mut batch) = (writer.new_bundle(Owner(9)).unwrap(), StoreBatch::default());
    let mut file = bundle.writer().unwrap();
    numbers.clone().for_each(|it| file.put(&key(9, it), it.to_string().as_bytes()).unwrap());
    let (file, pieces) = (file.finish().unwrap(), [key(7, 0), key(7, 1)]);
    for (key, part) in pieces.iter().zip([0..file.bytes / 2, file.bytes / 2..file.bytes]) {
        let value = &bundle.read(file.id, part.start, (part.end - part.start) as usize).unwrap();
        batch.push(StoreWrite::Put { key, value });
    }
    taker.write(batch).unwrap();
    let (first_key, renamed_bytes) = (key(owner, numbers.start), if owner == 9 { 0 } else { 8 });
    crate::PiecedFile { file, pieces: pieces.into(), first_key, renamed_bytes }
}

#[test]
fn a_file_that_came_in_pieces_is_ingested_under_any_name_and_outlasts_a_crash() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ([writer, real], model) = (directories.each_ref().map(|it| own_store(it.path())), model());
    let ingested = |it: &dyn Store| rows(&*it.snapshot(), &key(8, 0)..b"\xff", Order::Ascending);
    for (writer, store) in [(&writer as &dyn Store, &real as &dyn Store), (&model, &model)] {
        store.expect(Owner(9), 1 << 30).unwrap();
        for (owner, first, is_ahead) in
            [(9, 0, true), (9, 1000, false), (8, 0, true), (8, 1000, false), (9, 0, false)]
        {
            let file = send_pieces(writer, store, owner, first..first + 1000);
            let _held = is_ahead.then(|| store.assemble(&file).unwrap());
            store.ingest_pieces(&file).unwrap();
        }
        let row = |owner, it: usize| (key(owner, it), it.to_string().into_bytes());
        let expected = [8, 9].into_iter().flat_map(|owner| (0..2000).map(move |it| row(owner, it)));
        assert!(ingested(store) == Vec::from_iter(expected));

        let (file, mut batch) = (send_pieces(writer, store, 9, 2000..9000), StoreBatch::default());
        let mut value = store.snapshot().get(&file.pieces[0], Reach::Disk).unwrap().unwrap();
        value[100] ^= 1;
        batch.push(StoreWrite::Put { key: &file.pieces[0], value: &value });
        store.write(batch).unwrap();
        assert!(matches!(store.assemble(&file), Err(Error::Damaged(_))));
    }
    real.flush().unwrap();
    assert!(ingested(&crashed(&real).0) == ingested(&model));
}

/// S7. Meanwhile keys on both sides of them are written, flushed and compacted, and a snapshot is open.
#[test]
fn files_that_came_in_pieces_are_never_rewritten() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [writer, store] = directories.each_ref().map(|it| own_store(it.path()));
    let write_both_ends = || {
        let mut batch = StoreBatch::default();
        for end in [0, 0xff] {
            let key = &[&9_u64.to_be_bytes()[..], &[end]].concat();
            batch.push(StoreWrite::Put { key, value: b"end" });
        }
        store.write(batch).and_then(|()| store.flush()).unwrap();
        store.db().wait_for_compact(&Default::default()).unwrap();
    };
    write_both_ends();
    store.expect(Owner(9), 1 << 30).unwrap();
    assert_eq!(all(&store).len(), 2);
    (0..4).for_each(|_| write_both_ends());
    let open = store.snapshot();
    let files = [0..1000, 1000..2000].map(|numbers| {
        let file = send_pieces(&writer, &store, 9, numbers);
        store.ingest_pieces(&file).map(|()| file.file.id).unwrap()
    });
    drop(open);
    write_both_ends();
    let kept = store.export(Owner(9)).unwrap().unwrap().files;
    assert!(files.iter().all(|&id| kept.iter().any(|it| (it.id, it.level) == (id, 6))), "{kept:?}");
}

/// A replay ingests a file again, over what has changed its rows since.
#[test]
fn a_tree_that_has_ingested_a_file_twice_is_exported() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [taker, store] = directories.each_ref().map(|it| own_store(it.path()));
    store.expect(Owner(9), 1 << 30).unwrap();
    store.shared.trees.routes().own[&Owner(9)].switch_compactions(true);
    let file = send_pieces(&taker, &store, 9, 0..1000);
    for number in 0..9 {
        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::Delete { key: &key(9, number) });
        store.ingest_pieces(&file).and_then(|()| store.write(batch)).unwrap();
    }
    copy(9, &store, &taker);
    assert!(all(&taker).len() == 999 && all(&store).ends_with(&all(&taker)));
}

/// A file of so many narrow rows has a filter of 75 kB, just before its index.
const FILTERED_ROWS: usize = 60_000;
const FILTER_FROM_END: usize = 40_000;

#[test]
fn a_flipped_bit_in_a_filter_is_found_in_a_copy_and_in_the_store() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [taker, store] = directories.each_ref().map(|it| own_store(it.path()));
    store.expect(Owner(9), 1 << 30).unwrap();
    let file = send_pieces(&taker, &store, 9, 0..FILTERED_ROWS);
    store.ingest_pieces(&file).unwrap();
    let (export, StoreFile { id, bytes, .. }) =
        (store.export(Owner(9)).unwrap().unwrap(), file.file);
    let flip = |bundle: &dyn Bundle, offset| {
        bundle.write(id, offset, &[bundle.read(id, offset, 1).unwrap()[0] ^ 4]).unwrap();
    };
    for offset in (bytes - 100_000..bytes).step_by(4001) {
        let bundle = fetch(&export, &taker);
        flip(&*bundle, offset);
        assert!(matches!(bundle.verify(&export.files), Err(Error::Damaged(_))), "at {offset}");
    }
    let verify = || store.file_names().unwrap().iter().try_for_each(|it| store.verify_file(it));
    assert_eq!(verify(), Ok(()));
    // It is a link to the store's own.
    flip(&*export.bundle, bytes - FILTER_FROM_END as u64);
    assert!(matches!(verify(), Err(Error::Damaged(_))));
    // The store has them open, and would miss them only at its next start.
    store
        .file_names()
        .unwrap()
        .iter()
        .for_each(|it| std::fs::remove_file(store.db().path().join(it)).unwrap());
    assert!(matches!(verify(), Err(Error::Damaged(_))));
}

/// FILL-6, S9.
#[test]
fn pieces_with_a_damaged_filter_are_refused_ahead_and_taken_once_they_are_committed() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [writer, store] = directories.each_ref().map(|it| own_store(it.path()));
    for owner in [8, 9] {
        let (file, mut batch) =
            (send_pieces(&writer, &store, owner, 0..FILTERED_ROWS), StoreBatch::default());
        let mut value = store.snapshot().get(&file.pieces[1], Reach::Disk).unwrap().unwrap();
        let at = value.len() - FILTER_FROM_END;
        value[at] ^= 1;
        batch.push(StoreWrite::Put { key: &file.pieces[1], value: &value });
        store.write(batch).unwrap();
        assert!(matches!(store.assemble(&file), Err(Error::Damaged(_))));
        store.ingest_pieces(&file).unwrap();
        let found = rows(&*store.snapshot(), &key(owner, 0)..&key(owner + 1, 0), Order::Ascending);
        assert_eq!(found.len(), FILTERED_ROWS);
    }
    store.file_names().unwrap().iter().for_each(|it| store.verify_file(it).unwrap());
}

#[test]
fn an_owner_without_a_tree_is_exported_by_writing_its_rows() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [taker, store] = directories.each_ref().map(|it| own_store(it.path()));
    write_randomly(&[&store], &mut StdRng::seed_from_u64(11), 3);
    for owner in OWNERS.map(Owner) {
        let export = Export::of_rows(&store, owner).unwrap().unwrap();
        taker.adopt(fetch(&export, &taker).stage(owner, &export.files).unwrap()).unwrap();
    }
    assert!(all(&taker) == all(&store) && Export::of_rows(&store, Owner(9)).unwrap().is_none());
}

#[test]
fn the_trees_that_an_earlier_build_has_left_are_listed_until_they_are_compared() {
    let directory = tempfile::tempdir().unwrap();
    let store = own_store(directory.path());
    OWNERS.for_each(|owner| store.separate_at_once(Owner(owner)).unwrap());
    store.flush().unwrap();
    assert_eq!(crashed(&store).0.uncompared(), []);
    std::fs::remove_file(directory.path().join("to-compare")).unwrap();
    let upgraded = crashed(&store);
    upgraded.0.note_compared(Owner(2));
    assert_eq!(crashed(&upgraded.0).0.uncompared(), [1, 3].map(Owner));
}

#[test]
fn a_manifest_is_begun_anew_before_it_grows_long() {
    let directory = tempfile::tempdir().unwrap();
    let store = own_store(directory.path());
    // Nor does a purge leave it without a limit.
    store.begin_manifest().unwrap();
    for _ in 0..60 {
        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::Put { key: &[1; 100_000], value: b"" });
        store.write(batch).and_then(|()| store.flush()).unwrap();
    }
    store.db().wait_for_compact(&Default::default()).unwrap();
    let manifest = directory.path().join(manifest::name(directory.path()).unwrap());
    assert!(manifest.metadata().unwrap().len() < 10 << 20);
}

/// TREE-7. An earlier flush is running, and has the last of a young tree's memtables. The disk is slow, so that
/// a wait which ends with that flush is seen to.
#[test]
fn a_flush_and_an_ingestion_wait_for_their_own_memtables_behind_an_earlier_flush() {
    let (directory, options) = (tempfile::tempdir().unwrap(), crate::tests::options());
    let (disk, alarm) =
        (Arc::new(Disk::new("fsync=20ms".parse().unwrap())), std::sync::mpsc::sync_channel(1).0);
    let store =
        DurableStore::open(directory.path(), &options, true, disk, Arc::default(), alarm).unwrap();
    let put = |owner, number| {
        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::Put { key: &key(owner, number), value: b"row" });
        batch
    };
    let (default, mut unawaited) =
        (store.shared.trees.routes().default.clone(), rocksdb::FlushOptions::default());
    unawaited.set_wait(false);
    (0..3).for_each(|_| store.write(put(1, 0)).and_then(|()| store.flush()).unwrap());
    // RocksDB pairs trees and memtables by their addresses.
    for (owner, ingests) in (2..8).zip([false, true].repeat(3)) {
        store.separate_at_once(Owner(owner)).unwrap();
        store.write(put(owner, 0)).unwrap();
        store.db().flush_cfs_opt(&[] as &[&Tree], &unawaited).unwrap();
        store.write(put(1, 1)).unwrap();
        if ingests {
            let mut file = SortedFile::default();
            store.write_sorted(&mut file, put(1, 1)).and_then(|()| store.ingest(file)).unwrap();
        } else {
            store.flush().unwrap();
        }
        assert_eq!(default.count(c"rocksdb.num-immutable-mem-table"), 0);
    }
}
