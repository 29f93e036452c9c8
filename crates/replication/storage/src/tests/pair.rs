//! Damage is reported, and is not mistaken for an old disk or a torn write.

use std::fs;
use std::path::{Path, PathBuf};

use raft_engine::env::DefaultFileSystem;
use tempfile::TempDir;

use super::{apart, append, copy_directory, log, options, record, truncate};
use crate::{Error, Log, Reach, Storage, StoreBatch, StoreWrite};

fn commit(storage: &Storage, index: u64) {
    storage.log.write(vec![record(1, "r"), append(1, index..index + 1, b"entry")]).unwrap();
    let mut batch = StoreBatch::default();
    batch.push(StoreWrite::Put { key: b"applied", value: &[index as u8] });
    storage.store.write(batch).unwrap();
}

/// Takes copies of a running node: after one commit, and after a second that it has truncated.
fn old_and_new() -> [TempDir; 2] {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::create(directory.path(), options()).unwrap();
    [1, 2].map(|index| {
        commit(&storage, index);
        storage.store.flush().unwrap();
        storage.log.write(vec![truncate(1, index + 1)]).unwrap();
        assemble(directory.path(), directory.path())
    })
}

fn assemble(log_from: &Path, store_from: &Path) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    copy_directory(&log_from.join("log"), &directory.path().join("log"));
    copy_directory(&store_from.join("store"), &directory.path().join("store"));
    directory
}

fn files(directory: &Path, suffix: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.to_str().unwrap().ends_with(suffix)).collect();
    paths.sort();
    paths
}

#[track_caller]
fn assert_damaged<T>(outcome: crate::Result<T>) {
    let error = outcome.err();
    assert!(matches!(error, Some(Error::Damaged(_))), "{error:?}");
}

#[test]
fn a_purged_range_leaves_the_files_once_no_snapshot_sees_it_and_even_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::create(directory.path(), options()).unwrap();
    let write = |write| {
        let mut batch = StoreBatch::default();
        batch.push(write);
        storage.store.write(batch).and_then(|()| storage.store.flush()).unwrap();
    };
    let holds_secret = |directory: &Path| {
        let read = |file| String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into_owned();
        files(&directory.join("store"), ".sst").into_iter().any(|it| read(it).contains("secret"))
    };
    write(StoreWrite::Put { key: b"b", value: b"a secret" });
    let reader = storage.store.snapshot();
    write(StoreWrite::DeleteRange { start: b"a", end: b"c" });
    storage.store.shred(b"a"..b"c");
    storage.reserve.shred().unwrap();
    assert!(holds_secret(directory.path()) && reader.get(b"b", Reach::Disk).unwrap().is_some());
    let crashed = assemble(directory.path(), directory.path());
    let restart = || Storage::open(crashed.path(), options()).unwrap().reserve.shred().unwrap();
    std::thread::scope(|scope| drop(scope.spawn(restart)));
    assert!(!holds_secret(crashed.path()));
}

#[test]
fn a_crash_loses_only_what_the_store_had_not_flushed() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::create(directory.path(), options()).unwrap();
    commit(&storage, 1);
    storage.store.flush().unwrap();
    commit(&storage, 2);
    let crashed = assemble(directory.path(), directory.path());
    let storage = Storage::open(crashed.path(), options()).unwrap();
    assert_eq!(storage.store.snapshot().get(b"applied", Reach::Disk), Ok(Some(vec![1])));
    assert_eq!(super::entries(&*storage.log, 1).len(), 2);
}

#[test]
fn an_old_pair_opens_and_a_mixed_one_does_not() {
    let [old, new] = old_and_new();
    assert_damaged(Storage::open(assemble(old.path(), new.path()).path(), options()));
    assert_damaged(Storage::open(assemble(new.path(), old.path()).path(), options()));
    Storage::open(old.path(), options()).unwrap();
    Storage::open(new.path(), options()).unwrap();
}

#[test]
fn a_missing_part_is_damage() {
    let [_, whole] = old_and_new();
    let parts = [("log", ".raftlog"), ("log", ".rewrite"), ("store", ".sst"), ("store", "CURRENT")];
    for (part, suffix) in parts {
        let copy = assemble(whole.path(), whole.path());
        fs::remove_file(&files(&copy.path().join(part), suffix)[0]).unwrap();
        assert_damaged(Storage::open(copy.path(), options()));
        fs::remove_dir_all(copy.path().join(part)).unwrap();
        assert_damaged(Storage::open(copy.path(), options()));
    }
}

#[test]
fn a_flush_that_fails_raises_the_alarm_whoever_asked_for_it() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::create(directory.path(), options()).unwrap();
    commit(&storage, 1);
    fs::remove_dir_all(directory.path().join("store")).unwrap();
    let failure = storage.store.flush().unwrap_err();
    assert_eq!(storage.scrubber.await_damage(), failure);
}

#[test]
fn rot_in_rows_that_nobody_reads_is_found() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::create(directory.path(), options()).unwrap();
    let mut batch = StoreBatch::default();
    for row in 0..3_000_u32 {
        let value: Vec<u8> = rand::random_iter().take(1_000).collect();
        batch.push(StoreWrite::Put { key: &row.to_be_bytes(), value: &value });
    }
    storage.store.write(batch).unwrap();
    storage.store.flush().unwrap();
    let copy = assemble(directory.path(), directory.path());
    let file = files(&copy.path().join("store"), ".sst").pop().unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[2_500_000] ^= 1;
    fs::write(file, bytes).unwrap();

    let scrubber = Storage::open(copy.path(), options()).unwrap().scrubber;
    assert_damaged::<()>(Err(scrubber.await_damage()));
}

#[test]
fn damage_to_any_log_file_is_reported_and_left_as_found() {
    let directory = tempfile::tempdir().unwrap();
    let whole = log::open(directory.path(), DefaultFileSystem, true).unwrap();
    whole.write(vec![record(2, "idle, and so rewritten")]).unwrap();
    for _ in 0..100 {
        whole.write(vec![record(1, "busy")]).unwrap();
        whole.reclaim().unwrap();
    }
    // Reclaiming may have left one file in each queue, and an older, closed one is wanted too.
    (0..25).for_each(|_| whole.write(vec![record(1, "busy")]).unwrap());
    drop(whole);
    let logs = [files(directory.path(), ".raftlog"), files(directory.path(), ".rewrite")].concat();
    assert!(logs.len() > 2);
    for file in logs {
        let copy = tempfile::tempdir().unwrap();
        copy_directory(directory.path(), copy.path());
        let file = copy.path().join(file.file_name().unwrap());
        let mut bytes = fs::read(&file).unwrap();
        bytes[45] ^= 1;
        fs::write(&file, &bytes).unwrap();
        assert_damaged(log::open(copy.path(), DefaultFileSystem, false));
        assert_eq!(fs::read(&file).unwrap(), bytes);
    }
}

#[test]
fn rot_in_an_entry_that_nobody_reads_is_reported_by_a_purge_or_by_the_scrubber() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::create(directory.path(), options()).unwrap();
    (1..4).for_each(|index| commit(&storage, index));
    for purges in [true, false] {
        let copy = assemble(directory.path(), directory.path());
        let file = files(&copy.path().join("log"), ".raftlog").pop().unwrap();
        let mut bytes = fs::read(&file).unwrap();
        let entry = memchr::memmem::find(&bytes, b"entry").unwrap();
        bytes[entry] ^= 1;
        fs::write(file, bytes).unwrap();
        let storage = Storage::open(copy.path(), options()).unwrap();
        if purges {
            storage.store.shred(b"x"..b"y");
            assert_damaged(apart(|| storage.reserve.shred()));
            assert!(!storage.store.has_shredded(b"x"..b"y"));
        }
        assert_damaged::<()>(Err(apart(|| storage.scrubber.await_damage())));
        commit(&storage, 4);
        storage.log.reclaim().unwrap();
    }
}

#[test]
fn no_flipped_bit_makes_a_rewrite_panic_or_copy_something_else() {
    let watched = super::platter::Watched::default();
    let whole = log::open(&watched.path(), watched.clone(), true).unwrap();
    whole.write(vec![append(1, 1..3, &[7; 70_000])]).unwrap();
    whole.write(vec![append(2, 1..2, b"plain")]).unwrap();
    let (written, name) = (log::contents(&whole), std::ffi::OsStr::new("0000000000000001.raftlog"));
    let end = watched.synced()[name].iter().rposition(|&byte| byte != 0).unwrap();
    (0..2).for_each(|_| whole.write(vec![truncate(3, 1)]).unwrap());
    // Most of what is compressed is a run of these.
    for at in (0..end).filter(|&at| watched.synced()[name][at] != u8::MAX) {
        let mut image = watched.synced();
        image.get_mut(name).unwrap()[at] ^= 1;
        let copy = super::platter::Watched::holding(image);
        let opened = log::open(&copy.path(), copy.clone(), false);
        match opened.and_then(|log| apart(|| log.rewrite()).map(|()| log::contents(&log))) {
            Ok(found) => assert!(found == written, "byte {at}"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "byte {at}: {error}"),
        }
    }
}

#[test]
fn a_record_of_the_manifest_that_is_of_no_known_kind_is_damage() {
    let [_, whole] = old_and_new();
    for bit in 1..8 {
        let copy = assemble(whole.path(), whole.path());
        let name = fs::read_to_string(copy.path().join("store/CURRENT")).unwrap();
        let file = copy.path().join("store").join(name.trim());
        let mut bytes = fs::read(&file).unwrap();
        let next = |&at: &usize| {
            let length = usize::from(u16::from_le_bytes([bytes[at + 4], bytes[at + 5]]));
            Some(at + 7 + length).filter(|&next| next < bytes.len())
        };
        let last = std::iter::successors(Some(0), next).last().unwrap();
        bytes[last + 6] ^= 1 << bit;
        fs::write(file, bytes).unwrap();
        assert_damaged(Storage::open(copy.path(), options()));
    }
}

/// The bytes of the store's manifest, and its path.
fn manifest(directory: &TempDir) -> (Vec<u8>, PathBuf) {
    let name = fs::read_to_string(directory.path().join("store/CURRENT")).unwrap();
    let file = directory.path().join("store").join(name.trim());
    (fs::read(&file).unwrap(), file)
}

#[test]
fn a_hole_in_the_unflushed_end_of_the_manifest_is_cut_off_whatever_follows_it() {
    let [_, new] = old_and_new();
    let whole = manifest(&new).0;
    let (mut records, mut rest) = (Vec::new(), whole.as_slice());
    while let [_, _, _, _, low, high, ..] = *rest {
        let (record, after) = rest.split_at(7 + usize::from(u16::from_le_bytes([low, high])));
        records.push(record);
        rest = after;
    }
    let &[.., of_a_flush, behind_it] = records.as_slice() else { panic!("nothing was flushed") };
    let torn = |kept_bytes: usize, after: &[u8]| {
        let copy = assemble(new.path(), new.path());
        let hole = vec![0; 512 - whole.len() % 512];
        let kept = &of_a_flush[of_a_flush.len() - kept_bytes..];
        fs::write(manifest(&copy).1, [&whole, &hole, kept, after].concat()).unwrap();
        copy
    };
    for (turn, kept_bytes) in (0..of_a_flush.len()).step_by(9).enumerate() {
        let copy = torn(kept_bytes, [behind_it, of_a_flush][turn % 2]);
        let storage = Storage::open(copy.path(), options()).unwrap();
        let applied = storage.store.snapshot().get(b"applied", Reach::Disk).unwrap();
        assert_eq!(applied.unwrap()[..], [2]);
        assert!(!copy.path().join("store/uncut").exists());
    }
}

/// As when an earlier release has run on it after a crash.
#[test]
fn a_sound_store_is_not_put_back_to_an_undecided_cut() {
    let [old, new] = old_and_new();
    copy_directory(&old.path().join("store"), &new.path().join("store/uncut"));
    let storage = Storage::open(new.path(), options()).unwrap();
    let applied = storage.store.snapshot().get(b"applied", Reach::Disk).unwrap();
    assert_eq!(applied.unwrap()[..], [2]);
    assert!(!new.path().join("store/uncut").exists());
}

#[test]
fn a_torn_end_of_the_manifest_is_damage_only_if_it_had_been_flushed() {
    let [old, new] = old_and_new();
    for lost_sectors in 1..8 {
        let copy = assemble(new.path(), new.path());
        let (mut bytes, file) = manifest(&copy);
        let start = bytes.len();
        bytes.extend([[9, 9, 9, 9, 0, 5, 1].as_slice(), &[12; 5 << 8]].concat());
        for (at, byte) in bytes.iter_mut().enumerate().skip(start) {
            *byte *= u8::from((lost_sectors >> (at / 512 - start / 512)) & 1 == 0);
        }
        fs::write(file, bytes).unwrap();
        let storage = Storage::open(copy.path(), options()).unwrap();
        let applied = storage.store.snapshot().get(b"applied", Reach::Disk).unwrap();
        assert_eq!(applied.unwrap()[..], [2]);
    }
    let (flushed, later) = (manifest(&new).0, manifest(&old).0.len());
    for sound_after in [&[], &flushed[later..]] {
        let copy = assemble(new.path(), new.path());
        let bytes = [&flushed[..later], &[0; 1024], sound_after].concat();
        fs::write(manifest(&copy).1, bytes).unwrap();
        let store = copy.path().join("store");
        let state = || (manifest(&copy), files(&store, ""));
        let before = state();
        assert_damaged(Storage::open(copy.path(), options()));
        assert_eq!(state(), before);
        // As after a crash while the cut is undone.
        fs::create_dir(store.join("uncut")).unwrap();
        for (turn, file) in before.1.iter().filter(|it| it.is_file()).enumerate() {
            fs::hard_link(file, store.join("uncut").join(file.file_name().unwrap())).unwrap();
            if turn % 2 == 0 {
                fs::remove_file(file).unwrap();
            }
        }
        assert_damaged(Storage::open(copy.path(), options()));
        assert_eq!(state(), before);
    }
}
