//! The moments from before a new branch, a rewind or the loss of a cluster are restored by the database's name.

use rookery_control::api::ResizeDatabase;

use super::moments::{lose, succeed};
use super::*;

impl Bank {
    /// Each node starts at another site, with all that it had.
    async fn begin_branch(self: &Arc<Self>) {
        *self.stack.listing.place.lock() = "elsewhere";
        self.crash(self.fleet.machines().collect());
        self.wait(10).await;
    }

    async fn entries_at(&self, moment: &str) -> usize {
        self.entries(self.restore_at(moment).await.unwrap()).await
    }

    /// One that no mark or cut of the last commit reaches.
    async fn idle_moment(&self) -> String {
        self.wait(30).await;
        self.quiet_moment().await
    }
}

#[test]
fn an_idle_moment_before_a_branch_is_no_gap() {
    let story = async |bank: Arc<Bank>, partitions, goes_on_at_once: bool| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        bank.pay().await;
        let before = bank.idle_moment().await;
        *bank.stack.listing.files.closed_place.lock() = Some("/vault/");
        bank.begin_branch().await;
        if goes_on_at_once {
            bank.pay().await;
        }
        let after = bank.quiet_moment().await;
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.back_up_anew().await;
        bank.wait(5).await;
        assert_eq!(bank.entries_at(&before).await, 1);
        assert_eq!(bank.entries_at(&after).await, 1 + usize::from(goes_on_at_once));
    };
    for (partitions, goes_on_at_once) in [(1, false), (1, true), (3, false), (3, true)] {
        play(0, |bank| story(bank, partitions, goes_on_at_once), |_, _| {});
    }
}

#[test]
fn each_moment_between_a_new_branch_and_its_first_backup_is_restored() {
    let story = async |bank: Arc<Bank>, partitions| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(5).await;
        *bank.stack.listing.files.closed_place.lock() = Some("/vault/");
        let mut moments = Vec::new();
        for entries in 2..6 {
            if entries == 3 {
                bank.begin_branch().await;
            }
            bank.pay().await;
            moments.push((bank.quiet_moment().await, entries));
        }
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.back_up_anew().await;
        bank.wait(10).await;
        for (moment, entries) in moments {
            let copy = bank.restore_at(&moment).await.unwrap();
            bank.audit(copy, 0, entries).await;
            assert_eq!(bank.entries(copy).await, entries);
        }
    };
    for partitions in [1, 3] {
        play(0, |bank| story(bank, partitions), |_, _| {});
    }
}

/// The place takes logs throughout, but no backup.
#[test]
fn each_moment_of_branches_that_ended_before_their_first_backup_is_restored() {
    let story = async |bank: Arc<Bank>, partitions| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        *bank.stack.listing.files.closed_place.lock() = Some(format!("/vault/{}/", name(0)).leak());
        let mut moments = Vec::new();
        for place in ["", "second", "third", "fourth"] {
            if !place.is_empty() {
                bank.move_to(place, bank.fleet.machines().collect()).await;
            }
            for _ in 0..2 {
                bank.pay().await;
                moments.push(bank.quiet_moment().await);
            }
            // The nodes let go of their logs.
            bank.wait(100).await;
        }
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.back_up_anew().await;
        bank.wait(10).await;
        for (entries, moment) in (1..).zip(moments) {
            assert_eq!(bank.entries_at(&moment).await, entries);
        }
    };
    for partitions in [1, 3] {
        play(0, |bank| story(bank, partitions), |_, _| {});
    }
}

#[test]
fn a_lost_cluster_has_its_idle_moments_but_not_those_at_which_its_place_was_away() {
    let first_life = async |bank: Arc<Bank>, partitions| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        bank.pay().await;
        let idle = bank.idle_moment().await;
        bank.wait(15).await;
        *bank.stack.listing.files.closed_place.lock() = Some("/vault/");
        bank.pay().await;
        let unarchived = bank.idle_moment().await;
        bank.wait(15).await;
        let lost = lose(&bank);
        // A copy may have taken the directory long after the logs.
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.wait(60).await;
        let mut copied = lost.clone();
        copied.0.extend(lose(&bank).0.into_iter().filter(|it| it.0.contains("/directory/")));
        ([lost, copied], [idle, unarchived])
    };
    let second_life =
        async |bank: Arc<Bank>, remains, [idle, unarchived]: [String; 2], is_copy: bool| {
            succeed(&bank, remains).await;
            bank.wait(300).await;
            bank.restore_fleet(false).await.unwrap();
            bank.archive().await;
            assert!(is_copy || bank.entries_at(&idle).await == 1);
            assert!(
                bank.restore_at(&unarchived).await.unwrap_err().contains("does not reach that far")
            );
        };
    for partitions in [1, 3] {
        let (all, moments) = play(0, |bank| first_life(bank, partitions), |_, _| {});
        for (remains, is_copy) in all.into_iter().zip([false, true]) {
            play(1, |bank| second_life(bank, remains, moments.clone(), is_copy), |_, _| {});
        }
    }
}

#[test]
fn the_moments_before_a_rewind_and_a_branch_outlast_a_drop_and_the_loss_of_the_cluster() {
    let first_life = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let (start, mut moments) = (bank.quiet_moment().await, Vec::new());
        for _ in 0..3 {
            bank.pay().await;
        }
        moments.push((bank.quiet_moment().await, 3));
        bank.rewind(&start).await;
        bank.pay().await;
        moments.push((bank.idle_moment().await, 1));
        bank.begin_branch().await;
        bank.back_up_anew().await;
        bank.pay().await;
        moments.push((bank.idle_moment().await, 2));
        bank.wait(15).await;
        let remains = lose(&bank);
        bank.drop_bank().await;
        for (moment, entries) in &moments {
            assert_eq!(bank.entries_at(moment).await, *entries);
        }
        (remains, moments)
    };
    let (mut remains, moments) = play(0, first_life, |_, _| {});
    // So that the later branch need not be named.
    remains.0.retain(|it| {
        it.0.split_once("/directory/").is_none_or(|it| it.0.matches('.').count() == 2)
    });
    let second_life = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.wait(300).await;
        bank.restore_fleet(false).await.unwrap();
        bank.pay().await;
        let unarchived = bank.quiet_moment().await;
        bank.pay().await;
        bank.archive().await;
        for (moment, entries) in &moments {
            assert_eq!(bank.entries_at(moment).await, *entries);
        }
        assert!(
            bank.restore_at(&unarchived).await.unwrap_err().contains("does not reach that far")
        );
    };
    play(1, second_life, |_, _| {});
}

#[test]
fn a_database_that_is_brought_back_is_the_latest_again_and_lacks_the_moments_in_between() {
    let story = async |bank: Arc<Bank>, is_rewound: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let (id, start) = (bank.show(0).await.id, bank.quiet_moment().await);
        bank.pay().await;
        if is_rewound {
            bank.rewind(&start).await;
        } else {
            bank.drop_bank().await;
            let order =
                || CreateDatabase { name: name(0), size_bytes: 1 << 20, tps: 1, customer: None };
            bank.call(
                "create",
                |it| async move { it.create_database(&Operator, order(), None).await },
            )
            .await;
        }
        let between = bank.idle_moment().await;
        bank.purge_bank().await;
        *bank.stack.listing.files.closed_place.lock() = Some("/vault/");
        let undrop = async |it: Arc<Control>| it.undrop_database(&Operator, &name(0)).await;
        assert_eq!(bank.call("undrop", undrop).await.id, id);
        bank.wait(5).await;
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.wait(30).await;
        bank.pay().await;
        let since = bank.quiet_moment().await;
        bank.purge_bank().await;
        assert_eq!([bank.entries_at("latest").await, bank.entries_at(&since).await], [2, 2]);
        assert!(bank.restore_at(&between).await.unwrap_err().contains("had this name"));
    };
    for is_rewound in [false, true] {
        play(0, |bank| story(bank, is_rewound), |_, _| {});
    }
}

#[test]
fn a_cluster_that_has_gone_on_from_old_disks_is_restored_as_it_was_last() {
    go_on_from_old_disks(false);
}

/// The old disks have another rate than the last backup, and so a backup is due at once.
#[test]
fn a_rewind_to_latest_passes_over_a_backup_of_old_disks() {
    go_on_from_old_disks(true);
}

/// The history that they have left had more elections, and so the higher versions.
fn go_on_from_old_disks(stays_resized: bool) {
    let first_life = async |bank: Arc<Bank>, stays_resized: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(200).await;
        let disks = Vec::from_iter(bank.fleet.machines().map(|it| bank.fleet.back_up(it)));
        let usual_tps = bank.show(0).await.tps;
        for turn in 0..8 {
            // A list's version has the term of its last change.
            let tps = Some(if turn < 7 || stays_resized { 1000 + turn } else { usual_tps });
            let resize = |it: Arc<Control>| async move {
                let order = ResizeDatabase { size_bytes: None, tps };
                it.resize_database(&Operator, &name(0), order).await
            };
            bank.call("resize", resize).await;
            bank.crash(bank.fleet.machines().collect());
            bank.wait(15).await;
        }
        bank.pay().await;
        bank.wait(5).await;
        bank.fleet.machines().for_each(|it| bank.fleet.restore(it, &disks[it]));
        bank.fleet.machines().for_each(|it| bank.fleet.start(it));
        bank.wait(5).await;
        bank.fleet.machines().for_each(|it| bank.fleet.accept(bank.fleet.id(it)));
        bank.call("wake", async |it| it.show_database(&Operator, &name(0)).await).await;
        bank.fleet.insist("be stopped", async || bank.show(0).await.failure).await;
        bank.wait(10).await;
        bank.rewind("latest").await;
        assert_eq!(bank.entries(0).await, 1, "the rewind lacks a commit");
        bank.pay().await;
        bank.wait(30).await;
        lose(&bank)
    };
    let second_life = async |bank: Arc<Bank>, remains| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        bank.entries(0).await
    };
    let remains = play(0, |bank| first_life(bank, stays_resized), |_, _| {});
    assert_eq!(play(1, |bank| second_life(bank, remains), |_, _| {}), 2);
}
