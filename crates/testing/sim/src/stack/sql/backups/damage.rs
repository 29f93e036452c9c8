//! Places that are damaged, full or left behind: the cluster notices, and no restore passes over that in silence.

use rookery_control::api::{END_UNCHECKED, RestoreFleet};

use super::moments::{Remains, lose, succeed};
use super::reach::{MENDING_SECONDS, recovered};
use super::*;

/// In this time all files have been sorted, and then read through.
const SCRUBBING_SECONDS: u64 = 300;

impl Bank {
    async fn change_place(&self, to: &'static str) {
        let order = move || BackupSchedule { to: Some(to.into()), ..Default::default() };
        self.call("change places", |it| async move { it.schedule_backups(order()).await }).await;
    }

    async fn failing(&self) -> Vec<String> {
        let ask = async |it: Arc<Control>| it.schedule_backups(Default::default()).await;
        self.call("ask", ask).await.outcome.failing.into_iter().flat_map(|it| it.failure).collect()
    }

    /// Returns the sorted file that has the payment.
    async fn pay_into_a_file(&self) -> String {
        self.wait(130).await;
        let before = self.archived_files();
        self.pay().await;
        self.wait(130).await;
        let size = |it: &String| self.stack.listing.files.by_address.lock()[it].len();
        self.archived_files()
            .into_iter()
            .filter(|it| !before.contains(it))
            .max_by_key(size)
            .unwrap()
    }
}

/// The first after the head of a log's file, whose name ends with the length of that.
fn flip_bit(name: &str, file: &mut bytes::Bytes) {
    let head = name.strip_suffix(".log").and_then(|it| it.rsplit('-').next());
    let mut bytes = file.to_vec();
    bytes[usize::from_str_radix(head.unwrap_or("0"), 16).unwrap()] ^= 1;
    *file = bytes.into();
}

fn with_bad_bit(mut remains: Remains, file: &str) -> Remains {
    flip_bit(file, &mut remains.0.iter_mut().find(|it| it.0 == file).unwrap().1);
    remains
}

#[test]
fn a_partial_restore_gets_past_a_bad_bit_in_rows_and_stops_before_one_in_the_log() {
    let story = async |bank: Arc<Bank>, partitions| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        bank.pay().await;
        let rows = format!("{}/000001.rows", bank.back_up_anew().await);
        bank.pay().await;
        let log = bank.pay_into_a_file().await;
        bank.pay().await;
        bank.wait(15).await;
        (lose(&bank), rows, log)
    };
    for partitions in [1, 3] {
        let (remains, rows, log) = play(0, |bank| story(bank, partitions), |_, _| {});
        for (file, transfers) in [(rows, 4), (log, 2)] {
            let harmed = with_bad_bit(remains.clone(), &file);
            assert!(recovered(harmed.clone(), false).unwrap_err().contains("wrong checksum"));
            assert_eq!(recovered(harmed, true), Ok(transfers), "{file}");
        }
    }
}

#[test]
fn a_partial_restore_that_takes_long_to_plan_goes_on_between_its_calls() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(5).await;
        lose(&bank)
    };
    let remains = play(0, story, |_, _| {});
    let story = async |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.stack.listing.files.withholds_rows.store(true, Relaxed);
        for _ in 0..2 {
            assert!(bank.restore_fleet(true).await.unwrap_err().contains("still being read"));
        }
        bank.stack.listing.files.withholds_rows.store(false, Relaxed);
        bank.restore_fleet(true).await.unwrap();
    };
    play(1, story, |_, _| {});
}

#[test]
fn a_bad_bit_is_found_and_mended_before_anybody_restores() {
    let story = async |bank: Arc<Bank>, is_in_rows: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let rows = format!("{}/000001.rows", bank.listed().await[0].address);
        let log = bank.pay_into_a_file().await;
        let files = &bank.stack.listing.files.by_address;
        let victim = if is_in_rows { &rows } else { &log };
        flip_bit(victim, files.lock().get_mut(victim).unwrap());
        bank.wait(SCRUBBING_SECONDS).await;
        let flaws = Vec::from_iter(bank.listed().await.iter().map(|it| it.flaw.is_some()));
        assert_eq!(flaws, [false, is_in_rows]);
        lose(&bank)
    };
    for is_in_rows in [true, false] {
        assert_eq!(recovered(play(0, |bank| story(bank, is_in_rows), |_, _| {}), false), Ok(1));
    }
}

#[test]
fn a_backup_that_has_lost_its_manifest_is_not_passed_over() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(5).await;
        bank.schedule(0).await;
        bank.pay().await;
        let manifest = format!("{}/manifest", bank.back_up_anew().await);
        bank.stack.listing.files.by_address.lock().remove(&manifest);
        let refusal = bank.try_restore(restore_order(1, &name(0))).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("manifest is missing"), "{refusal}");
        assert!(bank.restore_at("latest").await.unwrap_err().contains("manifest is missing"));
        assert!(bank.listed().await[0].flaw.is_some());
        lose(&bank)
    };
    let remains = play(0, story, |_, _| {});
    assert!(recovered(remains.clone(), false).unwrap_err().contains("manifest is missing"));
    assert_eq!(recovered(remains, true), Ok(0));
}

#[test]
fn a_place_that_was_left_is_refused_until_it_has_caught_up_again() {
    let story = async |bank: Arc<Bank>, is_away: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(15).await;
        *bank.stack.listing.files.closed_place.lock() = is_away.then_some("/vault/");
        for place in ["/second", "/third"] {
            bank.change_place(place).await;
            bank.pay().await;
            bank.crash(bank.fleet.machines().collect());
            bank.wait(100).await;
        }
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.wait(10).await;
        let left = lose(&bank);
        bank.change_place("/vault").await;
        let just_back = lose(&bank);
        bank.wait(2 * MENDING_SECONDS).await;
        ([left, just_back], lose(&bank))
    };
    for is_away in [false, true] {
        let (stale, current) = play(0, |bank| story(bank, is_away), |_, _| {});
        for remains in stale {
            assert!(recovered(remains.clone(), false).unwrap_err().contains("may lack commits"));
            assert_eq!(recovered(remains, true), Ok(1));
        }
        assert_eq!(recovered(current, false), Ok(3));
    }
}

#[test]
fn a_place_is_refused_once_a_successor_backs_up_elsewhere_unless_that_was_a_drill() {
    let original = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(15).await;
        let early = lose(&bank);
        bank.pay().await;
        bank.wait(15).await;
        (early, lose(&bank))
    };
    let successor = async |bank: Arc<Bank>, remains, has_place_first: bool| {
        succeed(&bank, remains).await;
        if has_place_first {
            bank.change_place("/second").await;
            bank.wait(5).await;
        }
        bank.restore_fleet(false).await.unwrap();
        if !has_place_first {
            bank.crash(bank.fleet.machines().collect());
            bank.change_place("/second").await;
        }
        bank.wait(10).await;
        bank.restore_fleet(false).await.unwrap();
        lose(&bank)
    };
    let (early, late) = play(0, original, |_, _| {});
    for has_place_first in [false, true] {
        let signed = play(2, |bank| successor(bank, early.clone(), has_place_first), |_, _| {});
        assert!(recovered(signed.clone(), false).unwrap_err().contains("has gone on at /second"));
        assert_eq!(recovered(signed.clone(), true), Ok(1));
        let mut drilled = late.clone();
        drilled.0.extend(signed.0.into_iter().filter(|it| it.0.ends_with(".successor")));
        assert_eq!(recovered(drilled, false), Ok(2));
    }
}

#[test]
fn a_restore_says_until_when_its_place_was_in_use() {
    let original = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(100).await;
        (lose(&bank), bank.time() / 1_000_000)
    };
    let (remains, copied_at) = play(0, original, |_, _| {});
    let successor = async |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        let order = || RestoreFleet { from: "/vault".into(), after: None };
        bank.call("restore", |it| async move { it.restore_fleet(order()).await }).await
    };
    let used_until = play(1, successor, |_, _| {}).used_until_unix_seconds.unwrap();
    assert!(used_until.abs_diff(copied_at) <= 15);
}

fn is_mark(file: &str) -> bool {
    file.ends_with(".log") && file.rsplit('-').nth(2) == file.rsplit('-').nth(3)
}

/// Its files are sorted once the mark is due, and before the directory would add one.
#[test]
fn the_loss_of_all_files_with_entries_shows_by_the_uploaders_mark() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(300).await;
        for _ in 0..20 {
            bank.pay().await;
            bank.wait(5).await;
        }
        bank.pay().await;
        let before = bank.archived_files();
        bank.until("sort", || bank.files().iter().all(|it| !it.contains("/incoming/"))).await;
        let mut remains = lose(&bank);
        remains.0.retain(|it| !it.0.ends_with(".log") || is_mark(&it.0) || before.contains(&it.0));
        remains
    };
    assert!(recovered(play(0, story, |_, _| {}), false).unwrap_err().contains("gap"));
}

/// Builds before format 8 wrote neither marks nor signs of cells.
#[test]
fn an_archive_without_marks_says_that_its_end_is_unchecked_until_its_cluster_has_added_them() {
    let story = async move |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let last = bank.pay_into_a_file().await;
        bank.wait(130).await;
        bank.stack.listing.files.by_address.lock().retain(|name, _| !is_mark(name));
        let mut released = lose(&bank);
        released.0.retain(|it| !it.0.ends_with(".cell"));
        bank.wait(100).await;
        let mut upgraded = lose(&bank);
        upgraded.0.retain(|it| it.0 != last);
        (released, upgraded)
    };
    let (released, upgraded) = play(0, story, |_, _| {});
    assert!(recovered(upgraded, false).unwrap_err().contains("gap"));
    let story = async |bank: Arc<Bank>| {
        succeed(&bank, released).await;
        assert_eq!(bank.restore_fleet(false).await.unwrap_err(), END_UNCHECKED);
        bank.wait(MENDING_SECONDS).await;
        assert_eq!(bank.entries(0).await, 1);
        bank.restore_fleet(true).await.unwrap();
    };
    play(1, story, |_, _| {});
}

#[test]
fn a_backup_that_waits_for_a_full_place_shows_as_failing_meanwhile() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        *bank.stack.listing.files.full_place.lock() = Some("/vault/");
        bank.order_backup(true).await;
        bank.wait(10).await;
        assert_eq!(bank.failing().await, ["its backup waits for the place: the vault is full"]);
        *bank.stack.listing.files.full_place.lock() = None;
        assert_eq!((bank.await_backup().await, bank.failing().await), (None, Vec::new()));
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_scheduled_backup_that_a_failover_interrupts_has_not_failed() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.set_speed(SLOW);
        join(bank.await_chunks(1), bank.schedule(moments::DAY_SECONDS)).await;
        let leader = bank.home_leader().unwrap().0;
        assert_ne!(leader, bank.fleet.leader_of(PartitionId::ROOT).unwrap().0);
        bank.crash(vec![leader]);
        let is_taken = async || {
            assert_eq!(bank.show(0).await.failure, None);
            bank.listed().await.pop()
        };
        bank.fleet.insist("back up", is_taken).await;
    };
    play_on(6, 0, story, |_, _| {});
}

#[test]
fn a_forced_backup_is_not_taken_again_because_its_answer_was_lost() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.set_speed(SLOW);
        let backup = join(bank.await_chunks(1), bank.order_backup(true)).await.0;
        bank.until("finish the backup", || bank.has(&backup)).await;
        bank.crash(bank.fleet.machines().collect());
        assert_eq!((bank.await_backup().await, bank.listed().await.len()), (None, 1));
        assert_ne!(bank.back_up_anew().await, backup);
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_place_that_refuses_removals_is_sorted_no_further_until_it_allows_them() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.stack.listing.files.forbids_removals.store(true, Relaxed);
        let mut counts = Vec::new();
        for _ in 0..5 {
            bank.pay().await;
            bank.wait(130).await;
            let unsorted = bank.files().into_iter().filter_map(|it| {
                Some(it.split_once("/incoming/")?.1.split('-').nth(1)?.to_owned())
            });
            counts.push((
                std::collections::BTreeSet::from_iter(unsorted).len(),
                bank.archived_files().len(),
            ));
        }
        // Each node that has uploaded finds out by sorting once, into a file of entries and one of marks.
        // Its turn may come in the second round.
        assert!(counts.iter().all(|&(nodes, files)| files <= 2 * nodes), "{counts:?}");
        assert!(counts[1..].iter().all(|it| it.1 == counts[1].1), "{counts:?}");
        bank.stack.listing.files.forbids_removals.store(false, Relaxed);
        bank.wait(130).await;
        assert!(bank.files().iter().all(|it| !it.contains("/incoming/")));
        lose(&bank)
    };
    assert_eq!(recovered(play(0, story, |_, _| {}), false), Ok(5));
}
