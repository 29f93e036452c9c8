use std::ops::{ControlFlow, Range};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{merge, options, record};
use crate::StoreWrite::{Delete, DeleteRange, Merge, Put};
use crate::{Error, MemoryStore, Order, Reach, Snapshot, Storage, Store, StoreBatch, StoreWrite};

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

fn on_both(story: impl Fn(&dyn Store)) {
    let directory = tempfile::tempdir().unwrap();
    story(&*Storage::create(directory.path(), options()).unwrap().store);
    story(&MemoryStore::new(merge));
}

fn write(store: &dyn Store, writes: &[StoreWrite<'_>]) {
    let mut batch = StoreBatch::default();
    writes.iter().for_each(|&write| batch.push(write));
    store.write(batch).unwrap();
}

/// Up to `limit` rows, and how the scan ended.
fn scan(
    snapshot: &dyn Snapshot,
    keys: Range<&[u8]>,
    (order, reach, limit): (Order, Reach, usize),
) -> (Rows, crate::Result<()>) {
    let mut rows = Rows::new();
    let outcome = snapshot.scan(keys, order, reach, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    (rows, outcome)
}

fn show(snapshot: &dyn Snapshot, keys: Range<&str>, order: Order) -> String {
    let keys = keys.start.as_bytes()..keys.end.as_bytes();
    let (rows, outcome) = scan(snapshot, keys, (order, Reach::Disk, usize::MAX));
    outcome.unwrap();
    let row =
        |(key, value): (Vec<u8>, Vec<u8>)| String::from_utf8([key, value].join(&b'=')).unwrap();
    rows.into_iter().map(row).collect::<Vec<_>>().join(" ")
}

fn all(store: &dyn Store) -> String {
    show(&*store.snapshot(), "".."z", Order::Ascending)
}

#[test]
fn writes_take_effect_in_order_and_leave_snapshots_alone() {
    on_both(|store| {
        write(store, &[Put { key: b"a", value: b"1" }, Merge { key: b"b", patch: b"2" }]);
        write(store, &[Put { key: b"c", value: b"" }, Put { key: b"d", value: b"4" }]);
        let before = store.snapshot();
        write(store, &[Merge { key: b"a", patch: b"x" }, Merge { key: b"a", patch: b"y" }]);
        write(store, &[DeleteRange { start: b"b", end: b"d" }, Merge { key: b"b", patch: b"z" }]);
        write(store, &[DeleteRange { start: b"d", end: b"a" }, Delete { key: b"e" }]);
        store.flush().unwrap();
        assert_eq!(all(store), "a=1xy b=z d=4");
        assert_eq!(show(&*before, "b".."d", Order::Descending), "c= b=2");
        assert_eq!(show(&*before, "d".."b", Order::Ascending), "");
        assert_eq!(before.get(b"c", Reach::Disk), Ok(Some(Vec::new())));
        assert_eq!(before.get(b"e", Reach::Disk), Ok(None));
    });
}

#[test]
fn batches_from_many_threads_are_seen_whole() {
    on_both(|store| {
        std::thread::scope(|scope| {
            for writer in 0..4 {
                scope.spawn(move || {
                    let patch = &[writer];
                    for _ in 0..500 {
                        write(store, &[Merge { key: b"a", patch }, Merge { key: b"b", patch }]);
                        let snapshot = store.snapshot();
                        let [a, b] = [b"a", b"b"].map(|key| snapshot.get(key, Reach::Disk));
                        assert_eq!(a, b);
                    }
                });
            }
        });
    });
}

#[test]
fn a_store_in_memory_falls_back_to_any_prefix_since_its_flush() {
    let store = MemoryStore::new(merge);
    write(&store, &[Merge { key: b"a", patch: b"1" }]);
    store.flush().unwrap();
    write(&store, &[Merge { key: b"a", patch: b"2" }]);
    write(&store, &[Merge { key: b"a", patch: b"3" }]);
    assert_eq!(store.unflushed_batches(), 2);
    assert_eq!([0, 1].map(|kept| all(&store.after_power_loss(kept))), ["a=1", "a=12"]);
    assert_eq!(all(&store.copy().after_power_loss(0)), "a=123");
    store.set_cold(true);
    assert_eq!(store.snapshot().get(b"a", Reach::Memory), Err(Error::NotInMemory));
}

fn random_batch(random: &mut StdRng) -> StoreBatch {
    let mut batch = StoreBatch::default();
    for _ in 0..100 {
        let keys = if random.random_bool(0.3) { 5 } else { 3000 };
        let number = random.random_range(0..keys);
        let [key, end] = &[number, number + random.random_range(0..20)].map(u16::to_be_bytes);
        let value = &vec![random.random(); random.random_range(0..200)];
        batch.push(match random.random_range(0..100) {
            0 => DeleteRange { start: key, end },
            1..10 => Delete { key },
            10..40 => Put { key, value },
            _ => Merge { key, patch: value },
        });
    }
    batch
}

/// Rows and their patches end up spread over the memtable and files that are partly cached.
#[test]
fn a_read_limited_to_memory_is_right_or_says_that_it_needs_the_disk() {
    let mut random = StdRng::seed_from_u64(3);
    let directory = tempfile::tempdir().unwrap();
    let Storage { log, store, .. } = Storage::create(directory.path(), options()).unwrap();
    let model = MemoryStore::new(merge);
    let (mut refused_gets, mut scans_cut_short) = (0, 0);
    for round in 0..200 {
        let batch = random_batch(&mut random);
        model.write(batch.clone()).unwrap();
        store.write(batch).unwrap();
        if round % 20 == 19 {
            log.write(vec![record(1, "a new stamp")]).unwrap();
            store.flush().unwrap();
        }
        let (real, model) = (store.snapshot(), model.snapshot());
        for _ in 0..50 {
            let reach = if random.random_bool(0.05) { Reach::Disk } else { Reach::Memory };
            let number = random.random_range(0..3000_u16);
            let [key, end] = &[number, number + 60].map(u16::to_be_bytes);
            match real.get(key, reach) {
                Err(Error::NotInMemory) if reach == Reach::Memory => refused_gets += 1,
                value => assert_eq!(value, model.get(key, reach)),
            }
            let order = if random.random() { Order::Ascending } else { Order::Descending };
            let how = (order, reach, random.random_range(1..80));
            let (expected, _) = scan(&*model, key..end, how);
            match scan(&*real, key..end, how) {
                (rows, Err(Error::NotInMemory)) if reach == Reach::Memory => {
                    assert!(expected.starts_with(&rows));
                    scans_cut_short += usize::from(!rows.is_empty());
                }
                outcome => assert_eq!(outcome, (expected, Ok(()))),
            }
        }
    }
    assert!(refused_gets > 0 && scans_cut_short > 0, "the cache was never partly cold");
    let everything = (Order::Ascending, Reach::Disk, usize::MAX);
    let [real, model] = [&*store, &model].map(|it| scan(&*it.snapshot(), b""..b"\xff", everything));
    assert_eq!(real, model);
}

/// Few keys, so that most reads are of cached rows, and old snapshots meet newer versions there.
#[test]
fn the_row_cache_gives_every_snapshot_its_own_version() {
    [Reach::Disk, Reach::DiskInPassing].into_iter().for_each(read_versions);
}

fn read_versions(reach: Reach) {
    let mut random = StdRng::seed_from_u64(5);
    let directory = tempfile::tempdir().unwrap();
    let store = Storage::create(directory.path(), options()).unwrap().store;
    let (model, mut pairs) = (MemoryStore::new(merge), Vec::new());
    for _ in 0..3000 {
        let mut batch = StoreBatch::default();
        for _ in 0..random.random_range(1..6) {
            let (key, value) = (&[random.random_range(1..9)], &[random.random()]);
            batch.push(match random.random_range(0..300) {
                0 => DeleteRange { start: key, end: &[9] },
                1..5 => Delete { key },
                5..15 => Put { key, value },
                _ => Merge { key, patch: value },
            });
        }
        model.write(batch.clone()).unwrap();
        store.write(batch).unwrap();
        pairs.insert(0, (store.snapshot(), model.snapshot()));
        pairs.truncate(4);
        for _ in 0..4 {
            // Key 8 is never read here, and so is cached only for being patched.
            let (key, age) = (&[random.random_range(1..8)], random.random_range(0..pairs.len()));
            assert_eq!(pairs[age].0.get(key, reach), pairs[age].1.get(key, reach));
        }
    }
    let everything = (Order::Ascending, Reach::Disk, usize::MAX);
    let [real, model] = [&*store, &model].map(|it| scan(&*it.snapshot(), b""..b"\xff", everything));
    assert_eq!(real, model);
}

/// Keys rise, a little out of order, and readers look around the newest with old snapshots too.
#[test]
fn a_key_is_taken_for_absent_only_by_snapshots_that_lack_it() {
    let mut random = StdRng::seed_from_u64(7);
    let directory = tempfile::tempdir().unwrap();
    let store = Storage::create(directory.path(), options()).unwrap().store;
    let (model, mut pairs) = (MemoryStore::new(merge), Vec::new());
    for newest in 0..20_000_u32 {
        let near = |random: &mut StdRng| {
            let mut key = (newest * 4 + random.random_range(0..40)).to_be_bytes().to_vec();
            key.resize([4, 4, 4, 4, 3, 5][random.random_range(0..6)], 0);
            key
        };
        let mut batch = StoreBatch::default();
        for _ in 0..random.random_range(1..8) {
            let (key, value) = (&near(&mut random), &[random.random()]);
            batch.push(match random.random_range(0..1000) {
                0 => DeleteRange { start: key, end: &[9] },
                1..400 => Delete { key },
                400..800 => Put { key, value },
                _ => Merge { key, patch: value },
            });
        }
        model.write(batch.clone()).unwrap();
        store.write(batch).unwrap();
        pairs.insert(0, (store.snapshot(), model.snapshot()));
        pairs.truncate(8);
        for _ in 0..3 {
            let (key, age) = (&near(&mut random), random.random_range(0..pairs.len()));
            assert_eq!(pairs[age].0.get(key, Reach::Disk), pairs[age].1.get(key, Reach::Disk));
        }
    }
}

/// A scan does not use the cache, so it says what the snapshot really holds.
#[test]
fn the_row_cache_agrees_with_scans_while_another_thread_writes() {
    let directory = tempfile::tempdir().unwrap();
    let store = &*Storage::create(directory.path(), options()).unwrap().store;
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut random = StdRng::seed_from_u64(6);
            for _ in 0..20_000 {
                let (key, value) = (&[random.random_range(1..4)], &[random.random()]);
                let change = match random.random_range(0..200) {
                    0 => DeleteRange { start: key, end: &[4] },
                    1..20 => Delete { key },
                    20..80 => Put { key, value },
                    _ => Merge { key, patch: value },
                };
                write(store, &[change]);
            }
        });
        while !writer.is_finished() {
            let snapshot = store.snapshot();
            let get = |key| Some((vec![key], snapshot.get(&[key], Reach::Disk).unwrap()?));
            let got: Rows = (1..4).filter_map(get).collect();
            let everything = (Order::Ascending, Reach::Disk, usize::MAX);
            assert_eq!(got, scan(&*snapshot, b""..b"\xff", everything).0);
        }
    });
}

#[test]
fn a_row_that_is_read_in_passing_stays_until_others_have_passed() {
    let directory = tempfile::tempdir().unwrap();
    let store = Storage::create(directory.path(), options()).unwrap().store;
    let keys: Vec<_> = (0..u16::MAX).map(u16::to_be_bytes).collect();
    write(&*store, &Vec::from_iter(keys.iter().map(|key| Put { key, value: b"row" })));
    store.flush().unwrap();
    let snapshot = store.snapshot();
    let is_at_hand = |key: &[u8]| snapshot.get(key, Reach::Memory).is_ok();
    scan(&*snapshot, b""..b"\xff", (Order::Ascending, Reach::DiskInPassing, 1)).1.unwrap();
    // Its block passes too, and gives way to those of ranges that have no rows.
    store.resize_cache(1 << 20);
    for high in 8..u8::MAX {
        let how = (Order::Ascending, Reach::DiskInPassing, 1);
        scan(&*snapshot, &[high, 0, 0]..&[high, 0, 1], how).1.unwrap();
    }
    assert!(is_at_hand(&keys[0]) && !is_at_hand(&keys[1]));
    for key in &keys {
        snapshot.get(key, Reach::DiskInPassing).unwrap();
        assert!(is_at_hand(key));
    }
    assert!(keys.iter().filter(|key| is_at_hand(&key[..])).count() < keys.len() / 4);
}

#[test]
fn a_long_scan_shows_every_row_and_caches_only_its_first() {
    for order in [Order::Ascending, Order::Descending] {
        let directory = tempfile::tempdir().unwrap();
        let store = Storage::create(directory.path(), options()).unwrap().store;
        let mut keys: Vec<_> = (0..3000_u16).map(u16::to_be_bytes).collect();
        let puts: Vec<_> = keys.iter().map(|key| Put { key, value: &[7; 1000] }).collect();
        write(&*store, &puts);
        store.flush().unwrap();
        if order == Order::Descending {
            keys.reverse();
        }
        let snapshot = store.snapshot();
        let (rows, outcome) = scan(&*snapshot, b""..b"\xff", (order, Reach::Disk, usize::MAX));
        assert!(outcome.is_ok() && rows.iter().map(|(key, _)| key).eq(&keys));
        assert!(snapshot.get(&keys[100], Reach::Memory).is_ok());
        assert_eq!(snapshot.get(&keys[2000], Reach::Memory), Err(Error::NotInMemory));
        assert!(scan(&*snapshot, b""..b"\xff", (order, Reach::DiskEagerly, usize::MAX)).1.is_ok());
        assert!(snapshot.get(&keys[2000], Reach::Memory).is_ok());
    }
}

#[test]
fn a_large_range_that_is_deleted_gives_its_room_back() {
    let directory = tempfile::tempdir().unwrap();
    let store = Storage::create(directory.path(), options()).unwrap().store;
    let (mut random, mut value) = (StdRng::seed_from_u64(1), vec![0; 64 << 10]);
    for key in 0..200_u8 {
        random.fill(&mut value[..]);
        write(&*store, &[Put { key: &[b'a', key], value: &value }]);
    }
    write(&*store, &[Put { key: b"kept", value: b"" }]);
    store.flush().unwrap();
    write(&*store, &[DeleteRange { start: b"a", end: b"b" }]);
    let stored_bytes = || -> u64 {
        let files = std::fs::read_dir(directory.path().join("store")).unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
    };
    let mut looks = (0..600).map(|_| std::thread::sleep(std::time::Duration::from_millis(100)));
    assert!(looks.any(|()| stored_bytes() < 1 << 20), "{} bytes stay", stored_bytes());
    assert!(store.snapshot().get(b"kept", Reach::Disk).unwrap().is_some());
}

#[test]
fn a_sorted_file_is_there_once_ingested_and_otherwise_leaves_nothing() {
    let (directory, options) = (tempfile::tempdir().unwrap(), crate::tests::options());
    let fill = |store: &dyn Store, keys: std::ops::Range<u8>| {
        let mut file = crate::SortedFile::default();
        for key in keys {
            let mut batch = StoreBatch::default();
            batch.push(StoreWrite::Put { key: &[1, 0, 0, 0, 0, 0, 0, 0, key], value: &[key] });
            store.write_sorted(&mut file, batch).unwrap();
        }
        file
    };
    let count = |view: &dyn crate::Snapshot| {
        let get = |key| view.get(&[1, 0, 0, 0, 0, 0, 0, 0, key], Reach::Disk).unwrap();
        (0..99).filter(|&key| get(key) == Some(vec![key])).count()
    };
    {
        let store = crate::Storage::create(directory.path(), options).unwrap().store;
        let before = store.snapshot();
        assert_eq!(count(&*before), 0);
        store.ingest(fill(&*store, 0..50)).unwrap();
        std::mem::forget(fill(&*store, 50..99));
        assert_eq!((count(&*before), count(&*store.snapshot())), (0, 50));
    }
    let store = crate::Storage::open(directory.path(), options).unwrap().store;
    assert_eq!(count(&*store.snapshot()), 50);
    let mut files = directory.path().join("store").read_dir().unwrap().flatten();
    assert!(!files.any(|it| it.file_name().to_string_lossy().starts_with("ingesting")));
}

/// Queues and stacks leave runs of deleted rows, into which rows come back. Old snapshots look too.
#[test]
fn scans_jump_only_over_rows_that_are_deleted_for_them() {
    let mut random = StdRng::seed_from_u64(8);
    let directory = tempfile::tempdir().unwrap();
    let store = Storage::create(directory.path(), options()).unwrap().store;
    let (model, mut pairs) = (MemoryStore::new(merge), Vec::new());
    let key = |owner: u64, number: u64| [owner, number].map(u64::to_be_bytes).concat();
    for _ in 0..1500 {
        let (owner, first) = (random.random_range(1..3), random.random_range(0..6000));
        let (mut batch, kind) = (StoreBatch::default(), random.random_range(0..10));
        for number in first..first + [1, 1, 1, 700][random.random_range(0..4)] {
            let (key, value) = (&key(owner, number), &[random.random()]);
            batch.push(match kind {
                0 => Put { key, value },
                1 => Merge { key, patch: value },
                _ => Delete { key },
            });
        }
        model.write(batch.clone()).unwrap();
        store.write(batch).unwrap();
        pairs.insert(0, (store.snapshot(), model.snapshot()));
        pairs.truncate(3);
        for _ in 0..6 {
            let (real, model) = &pairs[random.random_range(0..pairs.len())];
            let (start, end) = (key(owner, random.random_range(0..3) * 2000), key(owner, 7000));
            let order = if random.random() { Order::Ascending } else { Order::Descending };
            let how = (order, Reach::Disk, [1, 5, 900][random.random_range(0..3)]);
            assert!(scan(&**real, &start..&end, how) == scan(&**model, &start..&end, how));
        }
    }
}
