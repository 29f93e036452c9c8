//! What only RocksDB has: its caches, stalls and compactions.

use super::tuning::CACHE_BYTES_MIN;
use super::*;

pub fn new_store(directory: &Path) -> DurableStore {
    let options = crate::tests::options();
    let (disk, damage) = (Arc::new(Disk::new(options.disk)), std::sync::mpsc::sync_channel(1));
    DurableStore::open(directory, &options, true, disk, Arc::default(), damage.0).unwrap()
}

pub fn key(owner: u64, number: usize) -> Vec<u8> {
    [owner, number as u64].map(u64::to_be_bytes).concat()
}

fn load(store: &DurableStore, owner: u64, rows: usize, row_bytes: usize) {
    let (mut batch, value) = (StoreBatch::default(), &vec![0; row_bytes]);
    (0..rows).for_each(|it| batch.push(StoreWrite::Put { key: &key(owner, it), value }));
    store.write(batch).unwrap();
    store.flush().unwrap();
}

fn rows_found(store: &DurableStore, owner: u64, rows: usize, reach: Reach) -> usize {
    let snapshot = store.snapshot();
    (0..rows).filter(|&it| matches!(snapshot.get(&key(owner, it), reach), Ok(Some(_)))).count()
}

#[test]
fn rows_that_are_in_use_stay_cached_through_a_compaction_and_all_that_a_neighbour_does() {
    for row_bytes in [500, 4000, 15_000] {
        let directory = tempfile::tempdir().unwrap();
        let store = new_store(directory.path());
        let (few, many) = (1_000_000 / row_bytes, 20_000_000 / row_bytes);
        load(&store, 1, few, row_bytes);
        load(&store, 2, many, row_bytes);
        (0..3).for_each(|_| assert_eq!(rows_found(&store, 1, few, Reach::Disk), few));
        assert_eq!(rows_found(&store, 2, many, Reach::Disk), many);
        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::DeleteRange { start: &key(2, 0), end: &key(2, many) });
        store.write(batch).unwrap();
        assert_eq!(rows_found(&store, 2, many, Reach::Disk), 0);
        store.rewrite(&(key(1, 0)..key(3, 0))).unwrap();
        assert_eq!(rows_found(&store, 1, few, Reach::Memory), few, "of {row_bytes} bytes");

        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::DeleteRange { start: &key(0, 0), end: &key(1, 1) });
        batch.push(StoreWrite::Put { key: &key(1, 1), value: &vec![1; row_bytes] });
        store.write(batch).unwrap();
        let [erased, changed] = [0, 1].map(|it| store.snapshot().get(&key(1, it), Reach::Disk));
        assert_eq!((erased, changed), (Ok(None), Ok(Some(vec![1; row_bytes]))));
    }
}

#[test]
fn a_cache_that_is_made_smaller_holds_less() {
    let directory = tempfile::tempdir().unwrap();
    let store = new_store(directory.path());
    load(&store, 1, 4000, 1000);
    let rows_kept = |bytes| {
        store.resize_cache(bytes);
        rows_found(&store, 1, 4000, Reach::Disk);
        rows_found(&store, 1, 4000, Reach::Memory)
    };
    assert!(rows_kept(1 << 20) < 1500);
    assert_eq!(rows_kept(CACHE_BYTES_MIN), 4000);
}

#[test]
fn rows_that_are_read_for_themselves_grow_into_the_room_that_blocks_do_not_use() {
    let directory = tempfile::tempdir().unwrap();
    let store = new_store(directory.path());
    // Every tenth row is in use. Those take over half of the cache, and their blocks all of it twice.
    let (bytes, rows) = (CACHE_BYTES_MIN, 10 * (CACHE_BYTES_MIN as usize / 2 / 500));
    load(&store, 1, rows, 400);
    store.resize_cache(bytes);
    let found = |reach| {
        let snapshot = store.snapshot();
        let is_found = |&it: &usize| matches!(snapshot.get(&key(1, it), reach), Ok(Some(_)));
        (0..rows).step_by(10).filter(is_found).count()
    };
    assert!(store.has_room_for_rows());
    assert_eq!(found(Reach::DiskForRow), rows / 10);
    assert_eq!(found(Reach::Memory), rows / 10);
    assert!(rows_found(&store, 1, rows, Reach::Memory) < rows * 2 / 5, "their blocks were kept");

    rows_found(&store, 1, rows, Reach::DiskForRow);
    store.review_cache();
    rows_found(&store, 1, rows, Reach::Disk);
    let held = store.shared.rows.bytes() + store.shared.blocks.get_usage() as u64;
    assert!(!store.has_room_for_rows() && held <= bytes + bytes / 20, "{held}");
}

#[test]
fn a_write_that_would_stall_is_refused_and_leaves_no_trace_in_the_cache() {
    let directory = tempfile::tempdir().unwrap();
    let store = new_store(directory.path());
    let read = || store.snapshot().get(b"a", Reach::Disk).unwrap().unwrap();
    let stop_at = |files| {
        store.db().set_options(&[("level0_stop_writes_trigger", files)]).unwrap();
    };
    let mut batch = StoreBatch::default();
    batch.push(StoreWrite::Merge { key: b"a", patch: b"x" });
    assert!(store.try_write(&batch).unwrap());
    assert_eq!(read(), b"x");
    stop_at("0");
    assert!(!store.try_write(&batch).unwrap());
    assert_eq!(read(), b"x");
    stop_at("36");
    store.write(batch).unwrap();
    assert_eq!(read(), b"xx");
}

#[test]
fn a_dropped_range_is_freed_though_a_compaction_has_run_out_of_room() {
    let directory = tempfile::tempdir().unwrap();
    let store = new_store(directory.path());
    load(&store, 1, 10_000, 10);
    // Whichever of these the compaction writes to has no room.
    let names = (0..100).map(|it| directory.path().join(format!("{it:06}.sst")));
    let links =
        Vec::from_iter(names.filter(|it| std::os::unix::fs::symlink("/dev/full", it).is_ok()));
    store.rewrite(&(key(1, 0)..key(2, 0))).unwrap_err();
    links.iter().for_each(|it| _ = std::fs::remove_file(it));
    let awaits_room = |spare_bytes| {
        store.note_room(Room {
            spare_bytes,
            reserve_bytes: 100,
            is_exhausted: false,
            compaction_bytes: 0,
        });
        *store.awaits_room.lock()
    };
    assert!(awaits_room(-100), "RocksDB was not made to forget it");

    let mut batch = StoreBatch::default();
    batch.push(StoreWrite::DeleteRange { start: &key(1, 0), end: &key(2, 0) });
    store.write(batch).unwrap();
    store.compact();
    assert_eq!(store.footprint().live_bytes, 0);
    assert_eq!([-100, 0, -100].map(awaits_room), [true, false, false]);
}

#[test]
fn the_head_of_a_busy_queue_is_found_without_crossing_what_was_taken() {
    let directory = tempfile::tempdir().unwrap();
    let store = new_store(directory.path());
    load(&store, 1, 100, 10);
    let (start, end) = (key(1, 0), key(1, usize::MAX));
    for taken in 0..20_000 {
        let (snapshot, mut batch) = (store.snapshot(), StoreBatch::default());
        batch.push(StoreWrite::Put { key: &key(1, taken + 100), value: b"" });
        batch.push(StoreWrite::Delete { key: &key(1, taken) });
        store.write(batch).unwrap();
        let mut head = Vec::new();
        let scan =
            snapshot.scan(&start..&end, crate::Order::Ascending, Reach::Disk, &mut |it, _| {
                head = it.to_vec();
                std::ops::ControlFlow::Break(())
            });
        assert_eq!((scan, head), (Ok(()), key(1, taken)));
    }
    let held = store.shared.rows.finished();
    let gap = store.shared.gaps.first(&start..&end, crate::Order::Ascending, held).unwrap();
    assert!(gap.start == start && gap.end > key(1, 19_000), "{gap:?}");
}

#[test]
fn a_read_that_misses_the_cache_fetches_only_a_part_of_a_filter_and_of_an_index() {
    let directory = tempfile::tempdir().unwrap();
    let store = new_store(directory.path());
    load(&store, 1, 200_000, 10);
    store.rewrite(&(key(1, 0)..key(2, 0))).unwrap();
    drop(store);
    let store = new_store(directory.path());
    let cached_before = store.shared.blocks.get_usage();
    assert!(store.snapshot().get(&key(1, 77_777), Reach::Disk).unwrap().is_some());
    let cached = store.shared.blocks.get_usage();
    assert!(cached_before < cached && cached < 64 << 10, "{cached_before}, then {cached}");
}

#[test]
fn short_ranges_that_are_read_in_passing_stay_for_a_moment_and_take_little_of_the_cache() {
    let directory = tempfile::tempdir().unwrap();
    let (store, rows) = (new_store(directory.path()), 50_000);
    load(&store, 1, rows, 400);
    let scan = |numbers: Range<usize>, reach| {
        let (start, end, mut found) = (key(1, numbers.start), key(1, numbers.end), 0);
        let mut count = |_: &[u8], _: &[u8]| {
            found += 1;
            std::ops::ControlFlow::Continue(())
        };
        let outcome =
            store.snapshot().scan(&start..&end, crate::Order::Ascending, reach, &mut count);
        outcome.map(|()| found)
    };
    for first in (0..rows).step_by(20) {
        assert_eq!(scan(first..first + 10, Reach::DiskInPassing), Ok(10));
        assert_eq!(scan(first..first + 10, Reach::Memory), Ok(10), "from {first}");
    }
    assert_eq!(scan(0..10, Reach::Memory), Err(Error::NotInMemory));
    assert_eq!(scan(0..rows, Reach::DiskInPassing), Ok(rows));
    assert_eq!(scan(rows - 20..rows - 10, Reach::Memory), Ok(10), "a long scan displaced it");
    let Shared { blocks, block_bytes, .. } = &*store.shared;
    assert!(blocks.get_usage() < block_bytes.load(Ordering::Relaxed) / 8);
}

/// The reclaimer is driven by hand, beside a store that deletes the range in its own way.
#[test]
fn the_room_of_a_range_comes_back_though_its_deletion_is_late_or_a_snapshot_outlasts_it() {
    use rand::{Rng, SeedableRng};
    for is_late in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let (store, reclaimer) = (new_store(directory.path()), Reclaimer::default());
        let (mut random, mut value) = (rand::rngs::StdRng::seed_from_u64(1), vec![0; 64 << 10]);
        for number in 0..200 {
            random.fill(&mut value[..]);
            store.db().put(key(1, number), &value).unwrap();
        }
        store.db().put(key(1, 200), b"kept").unwrap();
        store.flush().unwrap();
        let (trees, keys) = (&store.shared.trees, key(1, 0)..key(1, 200));
        let (tree, snapshot) =
            (trees.routes().default.clone(), (!is_late).then(|| store.snapshot()));
        assert!(reclaimer.note(&tree, None, keys.clone(), store.db().latest_sequence_number()));
        assert!(!is_late || reclaimer.work(trees), "it was given up before its deletion");
        store.db().delete_range_cf(&*tree, &keys.start, &keys.end).unwrap();
        if let Some(snapshot) = snapshot {
            assert!(reclaimer.work(trees) && reclaimer.work(trees), "it was given up");
            assert!(snapshot.get(&key(1, 7), Reach::Disk).unwrap().is_some());
        }
        assert!(!reclaimer.work(trees));
        assert!(tree.file_bytes() < 1 << 20, "{} bytes stay", tree.file_bytes());
        assert_eq!(store.db().get(key(1, 200)).unwrap().unwrap(), b"kept");
    }
}
