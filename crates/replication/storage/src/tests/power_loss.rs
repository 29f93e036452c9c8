//! The real log loses power at every step that it makes, and each of its calls fails in turn.

use std::fs;
use std::io::{Seek, Write};
use std::sync::mpsc;
use std::time::Duration;

use raft_engine::env::{DefaultFileSystem, FileSystem};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::log::{Contents, contents, open, open_with, random_writes};
use super::platter::{Image, Watched};
use super::{apart, append, record, truncate};
use crate::disk::{Disk, DiskSpec};
use crate::durable::files::Files;
use crate::{GroupId, Log, LogWrite, MemoryLog};

/// What the log holds when it is opened after a loss of power.
fn recover(image: Image) -> Contents {
    let watched = Watched::holding(image);
    contents(&open(&watched.path(), watched.clone(), false).unwrap())
}

fn noise(bytes: usize) -> Vec<u8> {
    StdRng::seed_from_u64(bytes as u64).random_iter().take(bytes).collect()
}

#[test]
fn a_loss_of_power_at_any_step_keeps_every_finished_write() {
    for rewrites in [false, true] {
        lose_power_at_every_step(rewrites);
    }
}

fn lose_power_at_every_step(rewrites: bool) {
    println!("rewrites: {rewrites}");
    let (mut random, model) = (StdRng::seed_from_u64(2), MemoryLog::default());
    let watched = Watched::default();
    let log = open(&watched.path(), watched.clone(), true).unwrap();
    watched.take_losses();
    for step in 0..80 {
        let before = contents(&model);
        log.write(random_writes(&mut random, &model)).unwrap();
        let after = contents(&model);
        for recovered in watched.take_losses().into_iter().map(recover) {
            assert!(recovered == before || recovered == after, "during write {step}");
        }
        log.reclaim().unwrap();
        if step == 40 {
            let oldest = watched.path().join("0000000000000001.raftlog");
            assert!(!oldest.exists(), "nothing was reclaimed");
        }
        if rewrites && step > 40 && step % 8 == 0 {
            log.rewrite().unwrap();
        }
        for image in watched.take_losses().into_iter().chain([watched.synced()]) {
            assert_eq!(recover(image), after, "after write {step}");
        }
    }
}

#[test]
fn no_torn_copy_replaces_its_original() {
    let watched = Watched::default();
    let log = open_with(&watched.path(), watched.clone(), true, 1 << 20).unwrap();
    for group in 0..6 {
        log.write(vec![append(group, 1..2, &noise(70_000 + group as usize))]).unwrap();
    }
    let written = contents(&log);
    watched.take_losses();
    // Recovery prefers an appended entry to its copy, but a later copy to an earlier one.
    for _ in 0..2 {
        log.rewrite().unwrap();
        assert!(watched.take_losses().into_iter().all(|image| recover(image) == written));
    }
}

/// The log is used on as if nothing had happened, opened again with no loss of power, and then loses it.
#[test]
fn whichever_call_fails_the_log_opens_again_with_every_finished_write() {
    for failing_call in 0.. {
        let (mut random, model) = (StdRng::seed_from_u64(3), MemoryLog::default());
        let watched = Watched::default();
        let log = open_with(&watched.path(), watched.clone(), true, 512).unwrap();
        watched.fail_call(failing_call);
        let mut allowed = vec![contents(&model)];
        apart(|| {
            for step in 0..12 {
                let has_failed = watched.has_failed();
                if log.write(random_writes(&mut random, &model)).is_err() {
                    return allowed.push(contents(&model));
                }
                assert!(!has_failed, "the failure of call {failing_call} was outlived");
                allowed = vec![contents(&model)];
                _ = if step == 9 { log.rewrite() } else { log.reclaim() };
            }
        });
        if !watched.has_failed() {
            return assert!(failing_call > 100);
        }
        assert!(log.write(vec![record(1, "too late")]).is_err() && log.rewrite().is_err());
        drop(log);
        let log = open(&watched.path(), watched.clone(), false).unwrap();
        let found = contents(&log);
        assert!(allowed.contains(&found), "call {failing_call}");
        assert_eq!(recover(watched.synced()), found, "call {failing_call}");
    }
}

/// The engine panics if it cannot.
#[test]
fn a_file_can_be_sought_in_after_a_failed_write_and_takes_no_other() {
    let (watched, disk) = (Watched::default(), Disk::new(DiskSpec::default()));
    let files = Files::new(watched.clone(), disk.into(), Default::default());
    let file = files.create(watched.path().join("0000000000000001.raftlog")).unwrap();
    let mut writer = files.new_writer(file.into()).unwrap();
    watched.fail_call(0);
    assert!(writer.write(b"refused").is_err());
    writer.rewind().unwrap();
    assert!(writer.write(b"too late").is_err());
}

#[test]
fn a_log_that_went_on_in_its_old_file_after_a_failed_rotation_opens() {
    let watched = Watched::default();
    let log = open(&watched.path(), watched.clone(), true).unwrap();
    log.write(vec![record(1, "kept"), append(1, 1..3, b"kept")]).unwrap();
    let header = fs::read(watched.path().join("0000000000000001.rewrite")).unwrap();
    for begun in [Vec::new(), header] {
        let mut image = watched.synced();
        image.insert("0000000000000002.raftlog".into(), begun);
        assert_eq!(recover(image), contents(&log));
    }
}

#[test]
fn entries_can_be_replaced_while_they_are_being_copied() {
    let erase = LogWrite::Erase { group: GroupId(1) };
    for first in [record(1, "a new term"), truncate(1, 99), erase] {
        let (watched, model) = (Watched::default(), MemoryLog::default());
        let log = open(&watched.path(), watched.clone(), true).unwrap();
        let write = |write: LogWrite| {
            model.write(vec![write.clone()]).and_then(|()| log.write(vec![write])).unwrap()
        };
        write(append(1, 1..9, &noise(100_000)));
        let ((copying, is_copying), (replaced, is_replaced)) = (mpsc::channel(), mpsc::channel());
        watched.before_large_write(move || {
            copying.send(()).unwrap();
            // It runs out if the write waits, as it should.
            _ = is_replaced.recv_timeout(Duration::from_millis(300));
        });
        std::thread::scope(|scope| {
            scope.spawn(|| log.rewrite().unwrap());
            is_copying.recv().unwrap();
            write(first);
            write(append(1, 2..8, b"another leader's"));
            _ = replaced.send(());
        });
        assert_eq!(recover(watched.synced()), contents(&model));
    }
}

#[test]
fn a_file_that_outlived_its_reclaiming_is_kept_while_the_engine_relies_on_it() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path(), DefaultFileSystem, true).unwrap();
    (0..100).for_each(|_| log.write(vec![super::record(1, "filler")]).unwrap());
    let before = tempfile::tempdir().unwrap();
    super::copy_directory(directory.path(), before.path());
    log.reclaim().unwrap();
    drop(log);
    let oldest = "0000000000000001.raftlog";
    assert!(!directory.path().join(oldest).exists());

    super::copy_directory(directory.path(), before.path());
    let log = open(before.path(), DefaultFileSystem, false).unwrap();
    assert!(before.path().join(oldest).exists());
    log.reclaim().unwrap();
    assert!(!before.path().join(oldest).exists());
}
