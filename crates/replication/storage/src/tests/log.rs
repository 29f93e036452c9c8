use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{append, entries, record, truncate};
use crate::disk::Disk;
use crate::durable::log::{DurableLog, LogOptions};
use crate::{DiskSpec, Entry, GroupId, Log, LogWrite, MemoryLog, Result};

const GROUPS: u64 = 6;

/// A log of tiny files, so that a few writes rotate and reclaim them.
pub fn open<F: FileSystem + 'static>(
    directory: &Path,
    files: F,
    create: bool,
) -> Result<DurableLog<F>> {
    open_with(directory, files, create, 2 << 10)
}

pub fn open_with<F: FileSystem + 'static>(
    directory: &Path,
    files: F,
    create: bool,
    file_bytes: u64,
) -> Result<DurableLog<F>> {
    let options = LogOptions {
        directory: directory.to_owned(),
        create,
        salt: super::options().salt,
        file_bytes,
        total_bytes: 3 * file_bytes,
        store_stamp: 0,
        alarm: std::sync::mpsc::sync_channel(1).0,
    };
    DurableLog::open(options, files, Arc::new(Disk::new(DiskSpec::default())), Arc::default())
}

pub type Contents = (Vec<GroupId>, Vec<(Option<Vec<u8>>, Vec<Entry>)>);

pub fn contents(log: &dyn Log) -> Contents {
    let groups = (0..GROUPS).map(|group| (log.record(GroupId(group)), entries(log, group)));
    (log.groups(), groups.collect())
}

/// A few lawful writes, already made to `model`. Some groups are busy and some nearly idle.
pub fn random_writes(random: &mut StdRng, model: &MemoryLog) -> Vec<LogWrite> {
    let mut writes = Vec::new();
    for _ in 0..random.random_range(1..4) {
        let group = (0..3).map(|_| random.random_range(0..GROUPS)).min().unwrap();
        let end = entries(model, group).last().map(|last| last.index + 1);
        let end = end.unwrap_or_else(|| random.random_range(1..100));
        let data = vec![random.random(); random.random_range(0..200)];
        let write = match random.random_range(0..20) {
            0 => LogWrite::Erase { group: GroupId(group) },
            1..5 => record(group, &random.random::<u32>().to_string()),
            5..9 => truncate(group, (end + 2).saturating_sub(random.random_range(0..8))),
            9..12 => {
                let first = end.saturating_sub(random.random_range(1..6)).max(1);
                append(group, first..first + random.random_range(1..3), &data)
            }
            _ => append(group, end..end + random.random_range(0..4), &data),
        };
        model.write(vec![write.clone()]).unwrap();
        writes.push(write);
    }
    writes
}

/// Makes each list of writes in turn on both kinds of log, and checks after each that group 1
/// holds what it should, before and after a restart. An entry is shown as its index and its data.
fn story(steps: Vec<(Vec<LogWrite>, &str)>) {
    let show = |log: &dyn Log| {
        let entry = |it: Entry| format!("{}{}", it.index, String::from_utf8_lossy(&it.data));
        let record = log.record(GroupId(1)).map(|record| String::from_utf8(record).unwrap());
        assert_eq!(log.groups().contains(&GroupId(1)), record.is_some());
        record
            .into_iter()
            .chain(entries(log, 1).into_iter().map(entry))
            .collect::<Vec<_>>()
            .join(" ")
    };
    let directory = tempfile::tempdir().unwrap();
    let mut durable = open(directory.path(), DefaultFileSystem, true).unwrap();
    let memory = MemoryLog::default();
    for (writes, expected) in steps {
        memory.write(writes.clone()).unwrap();
        assert_eq!(show(&memory.copy()), expected);
        durable.write(writes).unwrap();
        assert_eq!(show(&durable), expected);
        drop(durable);
        durable = open(directory.path(), DefaultFileSystem, false).unwrap();
        assert_eq!(show(&durable), expected, "after a restart");
    }
}

#[test]
fn an_append_replaces_the_suffix_that_it_overlaps() {
    story(vec![
        (vec![append(1, 5..9, b"a")], "5a 6a 7a 8a"),
        (vec![append(1, 7..8, b"b")], "5a 6a 7b"),
        (vec![append(1, 3..5, b"c")], "3c 4c"),
    ]);
}

#[test]
fn a_group_that_was_truncated_past_its_end_starts_again_anywhere() {
    story(vec![
        (vec![record(1, "r"), append(1, 1..4, b"a"), truncate(1, 2)], "r 2a 3a"),
        (vec![truncate(1, 50)], "r"),
        (vec![append(1, 50..52, b"b")], "r 50b 51b"),
        (vec![truncate(1, 90), append(1, 90..91, b"c")], "r 90c"),
        (vec![truncate(1, 99), append(1, 7..8, b"d")], "r 7d"),
    ]);
}

#[test]
fn a_group_needs_no_entries_and_can_be_erased_and_reborn() {
    story(vec![
        (vec![truncate(1, 9), append(1, 0..0, b""), LogWrite::Erase { group: GroupId(1) }], ""),
        (vec![record(1, "old")], "old"),
        (vec![append(1, 8..9, b"a"), record(1, "new")], "new 8a"),
        (vec![LogWrite::Erase { group: GroupId(1) }, append(1, 2..3, b"b")], "2b"),
    ]);
}

#[test]
fn a_read_gives_one_entry_at_least_and_no_more_than_fit() {
    let directory = tempfile::tempdir().unwrap();
    let durable = open(directory.path(), DefaultFileSystem, true).unwrap();
    for log in [&durable as &dyn Log, &MemoryLog::default()] {
        log.write(vec![append(1, 5..10, &[0; 100])]).unwrap();
        let count = |indexes, bytes_max| {
            log.entries(GroupId(1), indexes, bytes_max).unwrap().map(|entries| entries.len())
        };
        assert_eq!([count(5..10, 0), count(5..10, 250), count(6..8, 999)], [1, 2, 2].map(Some));
        assert_eq!(count(8..99, 999), Some(2));
        assert_eq!([count(4..7, 999), count(10..11, 999), count(6..6, 999)], [None; 3]);
    }
}

#[test]
fn the_twins_agree_through_reclaims_and_restarts() {
    let mut random = StdRng::seed_from_u64(1);
    let directory = tempfile::tempdir().unwrap();
    let mut durable = open(directory.path(), DefaultFileSystem, true).unwrap();
    let model = MemoryLog::default();
    for round in 0..60 {
        for _ in 0..random.random_range(1..40) {
            durable.write(random_writes(&mut random, &model)).unwrap();
            std::thread::scope(|scope| drop(scope.spawn(|| durable.reclaim().unwrap())));
        }
        assert_eq!(contents(&durable), contents(&model), "round {round}");
        drop(durable);
        durable = open(directory.path(), DefaultFileSystem, false).unwrap();
        assert_eq!(contents(&durable), contents(&model), "round {round}, after a restart");
    }
    assert!(!directory.path().join("0000000000000100.raftlog").exists());
    assert!(std::fs::read_dir(directory.path()).unwrap().count() < 40, "nothing was reclaimed");
}

#[test]
fn reads_succeed_while_their_entries_are_being_moved() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path(), DefaultFileSystem, true).unwrap();
    for index in 1..20 {
        log.write(vec![append(1, index..index + 1, b"idle")]).unwrap();
    }
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for index in 1..300 {
                log.write(vec![append(2, index..index + 1, &[0; 900]), truncate(2, index)])
                    .unwrap();
                log.reclaim().unwrap();
            }
        });
        while !writer.is_finished() {
            assert_eq!(log.entries(GroupId(1), 1..20, usize::MAX).unwrap().unwrap().len(), 19);
        }
    });
}

#[test]
fn a_rewrite_beside_writes_keeps_what_is_needed_and_no_byte_of_an_erased_group() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path(), DefaultFileSystem, true).unwrap();
    log.write(vec![append(1, 1..20, b"idle"), append(3, 1..5, b"a secret")]).unwrap();
    log.rewrite().unwrap();
    log.write(vec![append(3, 5..9, b"a secret")]).unwrap();
    log.write(vec![LogWrite::Erase { group: GroupId(3) }, record(3, "gone")]).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (1..300).for_each(|it| log.write(vec![append(2, it..it + 1, &[0; 900])]).unwrap());
        });
        log.rewrite().unwrap();
        while !writer.is_finished() {
            log.rewrite().unwrap();
        }
    });
    drop(log);
    for file in std::fs::read_dir(directory.path()).unwrap().flatten() {
        assert!(!String::from_utf8_lossy(&std::fs::read(file.path()).unwrap()).contains("secret"));
    }
    let check = || {
        let log = open(directory.path(), DefaultFileSystem, false).unwrap();
        let count =
            |group| log.entries(GroupId(group), 1..300, usize::MAX).unwrap().map(|it| it.len());
        assert_eq!([1, 2, 3].map(count), [Some(19), Some(299), None]);
        assert_eq!(log.record(GroupId(3)), Some(b"gone".to_vec()));
    };
    std::thread::scope(|scope| drop(scope.spawn(check)));
}

#[test]
fn entries_that_await_their_truncation_are_not_copied() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path(), DefaultFileSystem, true).unwrap();
    let bytes = || {
        let files = std::fs::read_dir(directory.path()).unwrap().flatten();
        files.map(|it| it.metadata().unwrap().len()).sum::<u64>()
    };
    for group in 1..30 {
        log.write(vec![append(group, 1..2, &[0; 2000])]).unwrap();
    }
    let (written_bytes, uncopied_bytes) = (bytes(), log.uncopied_bytes());
    log.reclaim().unwrap();
    assert_eq!((bytes(), log.uncopied_bytes()), (written_bytes, uncopied_bytes));
    assert!(uncopied_bytes > written_bytes / 2);
    log.write((1..30).map(|group| truncate(group, 2)).collect()).unwrap();
    log.reclaim().unwrap();
    assert!(bytes() < written_bytes / 4 && log.uncopied_bytes() == 0);
}

#[test]
fn large_copies_that_have_died_are_dropped_beside_many_idle_groups() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path(), DefaultFileSystem, true).unwrap();
    log.write((10..200).map(|group| record(group, "idle")).collect()).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    for index in 1..40 {
        let data = Vec::from_iter((0..20_000).map(|_| random.random::<u8>()));
        log.write(vec![append(1, index..index + 1, &data), truncate(2, 0)]).unwrap();
        log.reclaim().unwrap();
    }
    assert!(log.file_bytes() > 700_000);
    log.write(vec![truncate(1, 38)]).unwrap();
    log.reclaim().unwrap();
    assert!(log.file_bytes() < 200_000, "{}", log.file_bytes());
    assert_eq!((entries(&log, 1).len(), log.groups().len()), (2, 190));
}
