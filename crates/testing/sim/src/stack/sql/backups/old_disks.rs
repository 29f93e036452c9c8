//! Disks that were put back take nothing from what the place has of the history that they left.

use rookery_control::api::{ResizeDatabase, RewindDatabase};
use rookery_runtime::format::Format;

use super::moments::{DAY_SECONDS, lose};
use super::reach::recovered;
use super::*;

impl Bank {
    /// Runs `lost`, and then starts every node on its disk from before.
    pub(super) async fn put_disks_back_after<T>(&self, lost: impl Future<Output = T>) -> T {
        let fleet = &self.fleet;
        self.wait(200).await;
        let disks = Vec::from_iter(fleet.machines().map(|it| fleet.back_up(it)));
        let outcome = lost.await;
        self.put_back(&disks).await;
        outcome
    }

    pub(super) async fn put_back(&self, disks: &[crate::fleet::Disk]) {
        let fleet = &self.fleet;
        self.wait(5).await;
        fleet.machines().for_each(|it| fleet.restore(it, &disks[it]));
        fleet.machines().for_each(|it| fleet.start(it));
        self.wait(5).await;
        fleet.machines().for_each(|it| fleet.accept(fleet.id(it)));
    }

    /// Meanwhile nothing can be held against the archive.
    pub(super) fn stall_reads(&self, stalls: bool) {
        let speed = &mut *self.stack.listing.files.speed.lock();
        speed.reads_ms = if stalls { &[] } else { speed.writes_ms };
    }

    pub(super) async fn await_stop(&self) {
        self.call("wake", async |it| it.show_database(&Operator, &name(0)).await).await;
        let is_stopped = async || self.show(0).await.failure.filter(|it| it.contains("is stopped"));
        self.fleet.insist("be stopped", is_stopped).await;
    }

    pub(super) async fn set_rate(&self, tps: u32) {
        let order = move || ResizeDatabase { size_bytes: None, tps: Some(tps) };
        self.call(
            "resize",
            |it| async move { it.resize_database(&Operator, &name(0), order()).await },
        )
        .await;
    }

    /// Begins to go on with the old disks' history, and calls that off once they are backed up.
    async fn back_up_old_disks(&self) {
        self.stack.listing.files.withholds_rows.store(true, Relaxed);
        let order = RewindDatabase { to: "present".into(), by_clocks: false };
        let rewind =
            async |it: Arc<Control>| it.rewind_database(&Operator, &name(0), order, None).await;
        let restore = self.call_at(0, rewind).await.unwrap().name;
        let call_off = async move |it: Arc<Control>| it.purge_database(&Operator, &restore).await;
        self.call_at(0, call_off).await.unwrap();
        self.stack.listing.files.withholds_rows.store(false, Relaxed);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Occasion {
    Schedule,
    OrderInAPause,
    PresentThatIsCalledOff,
}

#[test]
fn no_backup_of_old_disks_passes_for_the_latest() {
    let story = async |bank: Arc<Bank>, partitions, occasion| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        if occasion == Occasion::OrderInAPause {
            bank.schedule(0).await;
        }
        let lost = async {
            bank.schedule(DAY_SECONDS).await;
            bank.pay().await;
            if occasion == Occasion::Schedule {
                // The old disks have another rate than the last backup, which makes one due.
                bank.set_rate(1000).await;
            }
            bank.back_up_anew().await
        };
        let backup = bank.put_disks_back_after(lost).await;
        if occasion == Occasion::OrderInAPause {
            bank.order_backup(true).await;
            assert!(bank.await_backup().await.unwrap().contains("that its archive has"));
        }
        bank.await_stop().await;
        if occasion == Occasion::PresentThatIsCalledOff {
            bank.back_up_old_disks().await;
        }
        bank.wait(20).await;
        assert_eq!(bank.listed().await[0].address, backup);
        let remains = lose(&bank);
        assert_eq!(bank.entries(bank.restore_at("latest").await.unwrap()).await, 1);
        bank.rewind("latest").await;
        assert_eq!(bank.entries(0).await, 1);
        remains
    };
    for occasion in [Occasion::Schedule, Occasion::OrderInAPause, Occasion::PresentThatIsCalledOff]
    {
        for partitions in [1, 3] {
            println!("{occasion:?} with {partitions} partitions");
            let remains = play(0, |bank| story(bank, partitions, occasion), |_, _| {});
            assert_eq!(recovered(remains, false), Ok(1));
        }
    }
}

#[test]
fn a_backup_that_an_earlier_release_took_of_old_disks_is_not_restored_as_the_latest() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.put_disks_back_after(bank.pay()).await;
        bank.await_stop().await;
        bank.back_up_old_disks().await;
        bank.rename(".old-disks/", "/");
        bank.wait(20).await;
        assert_eq!(bank.listed().await.len(), 2);
        let remains = lose(&bank);
        bank.rewind("latest").await;
        assert_eq!(bank.entries(0).await, 1);
        remains
    };
    let stack = SqlStack::new(1, MACHINES).in_format(Format::ELEVEN, MACHINES);
    let remains = play_with(stack, MACHINES, 0, story, |_, _| {});
    assert!(recovered(remains.clone(), false).unwrap_err().contains("may be of old disks"));
    assert_eq!(recovered(remains, true), Ok(1));
}

/// Each restart of all machines begins a branch. Some are begun before the snapshots, and some after.
#[test]
fn machines_that_all_restart_on_snapshots_are_stopped_by_the_former_branch() {
    let story = async |bank: Arc<Bank>, partitions, to: &'static str| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        bank.move_to("first boot", bank.fleet.machines().collect()).await;
        bank.back_up_anew().await;
        let lost = async {
            bank.pay().await;
            bank.wait(5).await;
            *bank.stack.listing.files.closed_place.lock() = Some("/vault/");
            *bank.stack.listing.place.lock() = "second boot";
        };
        bank.put_disks_back_after(lost).await;
        bank.wait(10).await;
        bank.move_to("third boot", bank.fleet.machines().collect()).await;
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.await_stop().await;
        bank.rewind(to).await;
        bank.entries(0).await
    };
    for (partitions, to, entries) in [(1, "latest", 1), (3, "latest", 1), (1, "present", 0)] {
        assert_eq!(play(0, |bank| story(bank, partitions, to), |_, _| {}), entries);
    }
}

#[test]
fn a_test_bed_serves_though_its_original_has_gone_on() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let original = async {
            bank.pay().await;
            bank.rewind("latest").await;
            *bank.stack.listing.place.lock() = "test bed";
        };
        bank.put_disks_back_after(original).await;
        bank.back_up_anew().await;
        bank.wait(30).await;
        assert_eq!((bank.show(0).await.failure, bank.entries(0).await), (None, 0));
    };
    play(0, story, |_, _| {});
}

/// The state that the disks have lacks none of its own commits.
#[test]
fn disks_from_before_a_rewind_are_stopped_and_latest_has_the_commits_since() {
    let story = async |bank: Arc<Bank>, place: &'static str, to: &'static str| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let lost = async {
            bank.rewind("latest").await;
            bank.stack.listing.pool.lock().clear();
            bank.pay().await;
            *bank.stack.listing.place.lock() = place;
        };
        bank.put_disks_back_after(lost).await;
        bank.await_stop().await;
        bank.rewind(to).await;
        bank.wait(30).await;
        assert_eq!(bank.show(0).await.failure, None);
        (bank.entries(0).await, lose(&bank))
    };
    for (to, expected) in [("latest", 1), ("present", 0)] {
        let (entries, remains) = play(0, |bank| story(bank, "", to), |_, _| {});
        assert_eq!((entries, recovered(remains, false)), (expected, Ok(expected)), "{to}");
        assert_eq!(play(0, |bank| story(bank, "second boot", to), |_, _| {}).0, expected);
    }
}

#[test]
fn the_last_commits_stay_as_a_witness_though_every_backup_has_them() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let lost = async {
            bank.pay().await;
            bank.wait(200).await;
            bank.crash(bank.fleet.machines().collect());
            bank.wait(15).await;
            bank.entries(0).await;
            bank.wait(200).await;
            bank.push_backups_out().await;
        };
        bank.put_disks_back_after(lost).await;
        bank.await_stop().await;
        bank.rewind("latest").await;
        assert_eq!(bank.entries(0).await, 1);
    };
    play(0, story, |_, _| {});
}

/// The old disks' leader may have a term before, equal to or after that of the last archived commit.
#[test]
fn old_disks_are_judged_in_a_pause_of_the_schedule_whatever_their_term() {
    let story = async |bank: Arc<Bank>, elections| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.schedule(0).await;
        let lost = async {
            bank.schedule(DAY_SECONDS).await;
            for _ in 0..elections {
                bank.crash(bank.fleet.machines().collect());
                bank.wait(15).await;
                bank.pay().await;
            }
            for _ in 0..5 {
                bank.pay().await;
            }
        };
        bank.put_disks_back_after(lost).await;
        bank.await_stop().await;
        let order = async |it: Arc<Control>| {
            it.back_up(&Operator, &name(0), OrderBackup { force: true }).await
        };
        assert!(
            bank.call_at(0, order)
                .await
                .is_err_and(|it| it.to_string().contains("that its archive has"))
        );
    };
    for (seed, elections) in (0..3).flat_map(|seed| (0..4).map(move |it| (seed, it))) {
        play(seed, |bank| story(bank, elections), |_, _| {});
    }
}

/// Whether the database is stopped, a minute after its first use on the old disks.
async fn is_stopped_after(bank: &Bank, lost: impl Future<Output = ()>) -> bool {
    bank.put_disks_back_after(lost).await;
    bank.call("wake", async |it| it.show_database(&Operator, &name(0)).await).await;
    bank.wait(60).await;
    bank.show(0).await.failure.is_some()
}

#[test]
fn old_disks_without_a_schedule_are_stopped_however_much_they_write() {
    let story = async |bank: Arc<Bank>, is_place_away: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.schedule(0).await;
        let lost = async {
            bank.schedule(DAY_SECONDS).await;
            bank.back_up_anew().await;
            bank.pay().await;
            bank.wait(5).await;
            bank.stall_reads(is_place_away);
        };
        bank.put_disks_back_after(lost).await;
        if is_place_away {
            for _ in 0..20 {
                bank.pay().await;
            }
            bank.wait(200).await;
            bank.stall_reads(false);
        }
        bank.await_stop().await;
        bank.rewind("latest").await;
        bank.entries(0).await
    };
    for is_place_away in [false, true] {
        assert_eq!(play(0, |bank| story(bank, is_place_away), |_, _| {}), 1);
    }
}

#[test]
fn disks_from_before_a_rewind_was_undone_are_stopped_and_latest_has_the_commits_since() {
    let story = async |bank: Arc<Bank>, to: Option<&'static str>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let former = bank.show(0).await.id;
        bank.rewind("latest").await;
        let lost = async {
            bank.drop_bank().await;
            bank.call_with_id("POST", &format!("{}/undrop", name(0)), &former).await;
            bank.stack.listing.pool.lock().clear();
            bank.wait(5).await;
            bank.pay().await;
        };
        bank.put_disks_back_after(lost).await;
        bank.await_stop().await;
        if let Some(to) = to {
            bank.rewind(to).await;
        }
        bank.wait(30).await;
        lose(&bank)
    };
    for (to, entries) in [(None, 1), (Some("latest"), 1), (Some("present"), 0)] {
        let remains = play(0, |bank| story(bank, to), |_, _| {});
        assert_eq!(recovered(remains, false), Ok(entries), "{to:?}");
    }
}

#[test]
fn before_format_12_disks_from_before_a_rewind_are_stopped() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let lost = async {
            bank.rewind("latest").await;
            bank.stack.listing.pool.lock().clear();
            bank.pay().await;
        };
        is_stopped_after(&bank, lost).await
    };
    let stack = SqlStack::new(1, MACHINES).in_format(Format::ELEVEN, MACHINES);
    let is_stopped = play_with(stack, MACHINES, 0, story, |_, _| {});
    assert!(is_stopped, "it serves without the commits since the rewind");
}

/// A limit: that branch may be a test bed's.
#[test]
#[should_panic(expected = "it serves without the later branch's commits")]
fn snapshots_are_stopped_by_a_branch_that_began_after_them() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let lost = async {
            bank.move_to("first boot", bank.fleet.machines().collect()).await;
            bank.back_up_anew().await;
            bank.pay().await;
            bank.wait(5).await;
            *bank.stack.listing.place.lock() = "second boot";
        };
        is_stopped_after(&bank, lost).await
    };
    assert!(play(0, story, |_, _| {}), "it serves without the later branch's commits");
}
