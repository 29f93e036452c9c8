//! Whatever befalls the archive, a cluster that is then lost comes back with every commit, or says that it cannot.

use rookery_control::api::{RestoreFleet, SetQuota};

use super::moments::{DAY_SECONDS, Remains, bulk_load, lose, succeed};
use super::*;
use crate::stack::{Operator as _, Session as _};

/// In this time the cluster has found a shortfall, and mended it.
pub(super) const MENDING_SECONDS: u64 = 30;

#[derive(Clone, Copy, Debug)]
enum Mishap {
    MergeInAnOutage,
    MovesInAnOutage,
    OutageWhileAGapIsMended,
    PauseOfTheSchedule,
    LargeTransactionAsTheScheduleBegins,
    DeathOfTheUploader,
    CrashBeforeADecision,
    PruningAfterAMerge,
    Rewind,
}

const MISHAPS: [Mishap; 9] = [
    Mishap::MergeInAnOutage,
    Mishap::MovesInAnOutage,
    Mishap::OutageWhileAGapIsMended,
    Mishap::PauseOfTheSchedule,
    Mishap::LargeTransactionAsTheScheduleBegins,
    Mishap::DeathOfTheUploader,
    Mishap::CrashBeforeADecision,
    Mishap::PruningAfterAMerge,
    Mishap::Rewind,
];

impl Bank {
    pub(super) async fn open_lightly(&self, partitions: usize) {
        self.open(partitions).await;
        self.run("UPDATE account SET note = ''").await;
        self.call("land", |it| async move { it.autopilot(Some(false)).await }).await;
    }

    /// It writes at every partition, and is counted once it is acknowledged.
    pub(super) async fn pay(&self) {
        let script =
            "UPDATE account SET balance = balance + CASE id WHEN 1 THEN -1 WHEN 9 THEN 1 ELSE 0 END
            WHERE id < 30; INSERT INTO entry (teller) VALUES (1)";
        self.fleet.insist("pay", async || self.session(0).run_script(script).await.ok()).await;
        self.transfers.fetch_add(1, Relaxed);
    }

    pub(super) async fn cut_into(&self, partitions: usize) {
        self.split(partitions).await;
        self.settle(0).await;
    }

    fn set_outage(&self, is_away: bool) {
        self.stack.listing.files.failure_odds.store(is_away.into(), Relaxed);
    }

    async fn pay_in_a_pause(&self) {
        self.schedule(0).await;
        self.pay().await;
        self.wait(100).await;
    }

    async fn move_in_an_outage(self: &Arc<Self>) {
        self.set_outage(true);
        self.cut_into(3).await;
        self.pay().await;
        for machine in self.fleet.machines() {
            let fleet = &self.fleet;
            fleet.insist("drain", || self.stack.set_draining(fleet, machine, true)).await;
            fleet
                .insist("empty", async || fleet.hosted(machine).await?.is_empty().then_some(()))
                .await;
            fleet.insist("undrain", || self.stack.set_draining(fleet, machine, false)).await;
        }
        self.set_outage(false);
    }

    async fn kill_an_uploader(self: &Arc<Self>) {
        self.cut_into(2).await;
        self.wait(20).await;
        let before = self.files();
        self.run("INSERT INTO entry (id, teller) VALUES (0, 0)").await;
        self.transfers.fetch_add(1, Relaxed);
        let has_uploaded = |machine: &usize| {
            let node = format!("-{:x}-", self.fleet.id(*machine).0);
            self.files()
                .iter()
                .any(|it| it.contains("/incoming/") && it.contains(&node) && !before.contains(it))
        };
        self.until("upload", || self.fleet.machines().any(|it| has_uploaded(&it))).await;
        let uploader = self.fleet.machines().find(has_uploaded).unwrap();
        self.fleet.outside.sleep(10 * PROBE_PAUSE).await;
        self.fleet.crash(uploader);
    }

    async fn prune_after_a_merge(self: &Arc<Self>) {
        self.cut_into(2).await;
        for machine in self.fleet.machines() {
            self.pay().await;
            self.wait(3).await;
            self.crash(vec![machine]);
            self.wait(5).await;
        }
        for partitions in [2, 1] {
            self.cut_into(partitions).await;
            self.pay().await;
            self.back_up_anew().await;
        }
        self.wait(130).await;
        self.age_backups().await;
        self.back_up().await;
    }

    async fn suffer(self: &Arc<Self>, mishap: Mishap) {
        println!("{mishap:?}");
        match mishap {
            Mishap::MergeInAnOutage => {
                self.cut_into(2).await;
                self.set_outage(true);
                self.pay().await;
                self.cut_into(1).await;
                self.wait(200).await;
                self.set_outage(false);
                self.pay().await;
            }
            Mishap::MovesInAnOutage => self.move_in_an_outage().await,
            Mishap::OutageWhileAGapIsMended => {
                self.pay_in_a_pause().await;
                self.set_speed(SLOW);
                self.schedule(DAY_SECONDS).await;
                let begun =
                    || Vec::from_iter(self.files().into_iter().filter(|it| it.ends_with(".name")));
                let before = begun();
                self.until("begin a backup", || begun().iter().any(|it| !before.contains(it)))
                    .await;
                self.set_outage(true);
                self.wait(20).await;
                self.set_outage(false);
                self.set_speed(Speed::default());
            }
            Mishap::PauseOfTheSchedule => {
                self.pay_in_a_pause().await;
                self.schedule(DAY_SECONDS).await;
            }
            Mishap::LargeTransactionAsTheScheduleBegins => {
                self.pay_in_a_pause().await;
                let mut loader = self.session(0);
                loader.run_script(&format!("BEGIN; {}", bulk_load(1000))).await.unwrap();
                self.schedule(DAY_SECONDS).await;
                self.wait(MENDING_SECONDS).await;
                loader.run_script("ROLLBACK").await.unwrap();
                self.pay().await;
            }
            Mishap::DeathOfTheUploader => self.kill_an_uploader().await,
            Mishap::CrashBeforeADecision => {
                self.cut_into(3).await;
                self.wait(20).await;
                self.pay().await;
                self.crash(self.fleet.machines().collect());
            }
            Mishap::PruningAfterAMerge => self.prune_after_a_merge().await,
            Mishap::Rewind => {
                self.rewind("latest").await;
                self.stack.listing.pool.lock().clear();
                self.pay().await;
            }
        }
        self.wait(MENDING_SECONDS).await;
    }

    /// Returns why the bank is not restored, if it is not.
    pub(super) async fn restore_fleet(&self, is_partial: bool) -> Result<(), String> {
        let order = RestoreFleet { from: "/vault".into(), after: None };
        let restore = async move |it: Arc<Control>| match is_partial {
            true => it.restore_fleet_partly(order).await,
            false => it.restore_fleet(order).await,
        };
        let mut ordered = self.call_at(0, restore).await.map_err(|it| it.to_string())?;
        ordered.databases.remove(0).failure.map_or(Ok(()), Err)?;
        let ended =
            async || Some(self.show(0).await).filter(|it| !it.restoring || it.failure.is_some());
        self.fleet.insist("restore", ended).await.failure.map_or(Ok(()), Err)
    }
}

/// How many transfers the bank has in a new cluster, or why it is not there.
pub(super) fn recovered(remains: Remains, is_partial: bool) -> Result<usize, String> {
    let story = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(is_partial).await?;
        Ok(bank.entries(0).await)
    };
    play(1, story, |_, _| {})
}

/// With the number of transfers that were acknowledged.
fn remains_after(
    seed: u64,
    mishaps: impl FnOnce(&Bank) -> Vec<Mishap> + Send + 'static,
) -> (Remains, usize) {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        for mishap in mishaps(&bank) {
            for machine in bank.fleet.machines() {
                if bank.fleet.node(machine).is_none() {
                    bank.fleet.start(machine);
                    bank.wait(10).await;
                }
            }
            bank.suffer(mishap).await;
        }
        assert_eq!(bank.show(0).await.failure, None);
        bank.wait(MENDING_SECONDS).await;
        (lose(&bank), bank.transfers.load(Relaxed))
    };
    play(seed, story, |_, _| {})
}

#[test]
fn after_each_mishap_the_archive_is_mended_though_nobody_uses_the_database() {
    let fault = |mishap| {
        let (remains, transfers) = remains_after(0, move |_| vec![mishap]);
        Some((mishap, recovered(remains, false))).filter(|it| it.1 != Ok(transfers))
    };
    let faults = Vec::from_iter(MISHAPS.into_iter().filter_map(fault));
    assert!(faults.is_empty(), "{faults:?}");
}

/// The first check after the upload comes before the commit's cut is due, and no log changes afterwards.
#[test]
fn a_commit_whose_uploader_has_died_is_resolved_before_the_next_thorough_check() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.suffer(Mishap::DeathOfTheUploader).await;
        lose(&bank)
    };
    let outcomes = Vec::from_iter((0..12).map(|it| recovered(play(it, story, |_, _| {}), false)));
    assert_eq!(outcomes, vec![Ok(1); 12]);
}

/// Each node is the gateway in turn. The anchor's answers its client before any disk has the decision.
/// No id is drawn, since the archiver would settle the commit in resolving that one.
#[test]
fn a_commit_that_no_log_has_decided_is_archived_though_nobody_uses_the_database() {
    for gateway in 0..MACHINES {
        let story = async move |bank: Arc<Bank>| {
            bank.open_lightly(3).await;
            bank.archive().await;
            bank.wait(MENDING_SECONDS).await;
            let (fleet, mut session) = (&bank.fleet, bank.session(0));
            session.enter_by(gateway);
            fleet.wires.set_round_trip(Some(Duration::from_millis(20)));
            let script =
                "UPDATE account SET balance = balance + CASE id WHEN 1 THEN -1 WHEN 9 THEN 1 ELSE 0 END
                WHERE id < 30; INSERT INTO entry (id, teller) VALUES (0, 1)";
            session.run_script(script).await.unwrap();
            bank.crash(fleet.machines().collect());
            fleet.wires.set_round_trip(None);
            bank.wait(2 * MENDING_SECONDS).await;
            lose(&bank)
        };
        assert_eq!(recovered(play(0, story, |_, _| {}), false), Ok(1), "by node {gateway}");
    }
}

#[test]
fn crash_points_by_chance_and_any_run_of_mishaps_leave_every_commit_in_the_archive() {
    for seed in 0..if is_thorough() { 100 } else { 6 } {
        println!("seed {seed}");
        let draw =
            |bank: &Bank| (0..5).map(|_| MISHAPS[bank.fleet.dice().below(MISHAPS.len())]).collect();
        let (remains, transfers) = remains_after(seed, draw);
        assert_eq!(recovered(remains, false), Ok(transfers));
    }
}

#[test]
fn with_any_one_file_damaged_or_missing_a_restore_is_exact_or_refused() {
    let story = async |bank: Arc<Bank>, partitions, idle_seconds| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        bank.back_up_anew().await;
        bank.cut_into(partitions).await;
        for _ in 0..2 {
            bank.wait(3).await;
            bank.pay().await;
        }
        bank.wait(idle_seconds).await;
        lose(&bank)
    };
    for (partitions, idle_seconds) in [(1, 15), (1, 300), (3, 15), (3, 300)] {
        let remains = play(0, |bank| story(bank, partitions, idle_seconds), |_, _| {});
        assert_eq!(recovered(remains.clone(), false), Ok(3));
        for (number, (name, sound)) in remains.0.iter().enumerate() {
            let flipped = |position: usize| {
                let mut bytes = sound.to_vec();
                *bytes.get_mut(position)? ^= 1;
                Some(bytes)
            };
            for bytes in [None, flipped(3), flipped(sound.len().saturating_sub(1))] {
                let mut harmed = remains.clone();
                harmed.0.splice(number..=number, bytes.map(|it| (name.clone(), it.into())));
                let outcome = recovered(harmed, false);
                assert!(matches!(outcome, Ok(3) | Err(_)), "{outcome:?} without {name}");
            }
        }
    }
}

#[test]
fn commits_beside_a_partition_that_is_down_are_reported_and_not_passed_over() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(2).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(15).await;
        let (second, mut doomed) = (bank.fleet.stack.partitions(0)[1], Vec::new());
        for machine in bank.fleet.machines() {
            if bank.fleet.hosted(machine).await.unwrap() == [second] {
                doomed.push(machine);
            }
        }
        doomed[..2].iter().for_each(|&it| bank.fleet.crash(it));
        bank.stack.listing.pool.lock().clear();
        let write = async |id| {
            bank.session(0)
                .run_script(&format!("UPDATE account SET note = 'late' WHERE id = {id}"))
                .await
                .is_ok()
        };
        assert!(join_all((1..20).map(write)).await.contains(&true));
        bank.wait(MENDING_SECONDS).await;
        assert!(bank.show(0).await.failure.unwrap().contains("cannot be restored"));
        lose(&bank)
    };
    let remains = play_on(9, 0, story, |_, _| {});
    assert!(recovered(remains.clone(), false).unwrap_err().contains("choose a moment up to"));
    assert_eq!(recovered(remains, true), Ok(1));
}

#[test]
fn a_backup_from_after_the_end_of_the_schedule_is_not_passed_over() {
    let story = async |bank: Arc<Bank>, rewinds: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(5).await;
        bank.schedule(0).await;
        if rewinds {
            bank.suffer(Mishap::Rewind).await;
        } else {
            bank.pay().await;
        }
        bank.back_up().await;
        lose(&bank)
    };
    for rewinds in [false, true] {
        assert_eq!(recovered(play(0, |bank| story(bank, rewinds), |_, _| {}), false), Ok(1));
    }
}

#[test]
fn a_cell_whose_list_of_databases_is_missing_is_not_passed_over() {
    let (mut remains, transfers) = remains_after(0, |_| Vec::new());
    let (sign, empty) = remains.0.iter().find(|it| it.0.ends_with("/0.cell")).unwrap().clone();
    remains.0.push((sign.replace("/0.cell", "/1.cell"), empty));
    assert!(recovered(remains.clone(), false).unwrap_err().contains("cell 1"));
    assert_eq!(recovered(remains, true), Ok(transfers));
}

#[test]
fn a_bulk_load_keeps_no_neighbours_commits_from_the_archive() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let neighbour = bank.restore_at("latest").await.unwrap();
        bank.wait(5).await;
        bank.stack.listing.files.millis_per_mib.store(20_000, Relaxed);
        let load = "INSERT INTO account SELECT 1000 + n / 50, 0, string_agg(md5(n::text), '')
            FROM generate_series(1, 100000) n GROUP BY 1";
        bank.session(neighbour).run_script(load).await.unwrap();
        bank.wait(10).await;
        bank.pay().await;
        bank.wait(10).await;
        lose(&bank)
    };
    assert_eq!(recovered(play_on(3, 0, story, |_, _| {}), false), Ok(1));
}

#[test]
fn a_new_branch_on_old_disks_does_not_serve_the_moments_that_those_lack() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(200).await;
        let disks = Vec::from_iter(bank.fleet.machines().map(|it| bank.fleet.back_up(it)));
        bank.pay().await;
        let moment = bank.quiet_moment().await;
        bank.pay().await;
        bank.wait(5).await;
        *bank.stack.listing.place.lock() = "test bed";
        bank.fleet.machines().for_each(|it| bank.fleet.restore(it, &disks[it]));
        bank.fleet.machines().for_each(|it| bank.fleet.start(it));
        bank.wait(5).await;
        bank.fleet.machines().for_each(|it| bank.fleet.accept(bank.fleet.id(it)));
        bank.back_up_anew().await;
        assert_eq!(bank.entries(bank.restore_at(&moment).await.unwrap()).await, 1);
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_restored_cluster_has_the_earlier_moments_and_a_second_restore_undoes_nothing() {
    let set_quota = async |bank: &Bank, databases| {
        let order = move || SetQuota {
            customer: Some("ann".into()),
            databases,
            size_bytes: None,
            tps: Some(1),
        };
        bank.call("set a quota", |it| async move { it.set_quota(order()).await })
            .await
            .outcome
            .limit
            .databases
    };
    let first_life = async move |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let moment = bank.quiet_moment().await;
        bank.pay().await;
        set_quota(&bank, Some(5)).await;
        bank.call("suspend", |it| async move { it.set_suspended(&name(0), true).await }).await;
        bank.wait(10).await;
        (lose(&bank), moment)
    };
    let (remains, moment) = play(0, first_life, |_, _| {});
    let second_life = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        let (fleet, login) = (&bank.fleet, bank.stack.listing.credentials(0));
        // Its caller's node dies as soon as the database is recorded.
        let directory = fleet.leader_of(PartitionId::ROOT).unwrap().0;
        let caller = (directory + 1) % MACHINES;
        let control = bank.stack.listing.nodes.lock()[&caller].control.clone();
        let order = RestoreFleet { from: "/vault".into(), after: None };
        fleet.wires.set_lag(caller, 20 * PROBE_PAUSE);
        let crash = async {
            let list = async |it: Arc<Control>| it.list_databases(&Operator).await;
            while bank.call_at(directory, list).await.unwrap().is_empty() {
                fleet.outside.sleep(PROBE_PAUSE).await;
            }
            bank.crash(vec![caller]);
        };
        join(fleet.on(caller, async move |_| control.restore_fleet(order).await), crash).await;
        fleet.wires.set_lag(caller, Duration::ZERO);
        bank.wait(MENDING_SECONDS).await;
        assert!(!bank.show(0).await.restoring && !bank.commits_at(0, &login).await);

        bank.call("resume", |it| async move { it.set_suspended(&name(0), false).await }).await;
        set_quota(&bank, Some(7)).await;
        bank.restore_fleet(false).await.unwrap();
        assert_eq!((set_quota(&bank, None).await, bank.entries(0).await), (7, 1));
        bank.archive().await;
        assert_eq!(bank.entries(bank.restore_at(&moment).await.unwrap()).await, 0);
        bank.purge_bank().await;
        assert!(bank.restore_fleet(false).await.unwrap_err().contains("has been dropped since"));
    };
    play(1, second_life, |_, _| {});
}

#[test]
fn a_backup_that_goes_on_after_a_failover_while_a_move_ends_restores_all_its_rows() {
    let story = async |bank: Arc<Bank>, partitions| {
        bank.open(4).await;
        bank.archive().await;
        let files = &bank.stack.listing.files;
        bank.set_speed(Speed { writes_ms: &[2000], ..Speed::default() });
        let first = join(bank.await_chunks(4), bank.order_backup(true)).await.0;
        bank.crash(vec![bank.home_leader().unwrap().0]);
        let before = bank.files();
        let has_begun =
            || bank.files().iter().any(|it| it.ends_with(".name") && !before.contains(it));
        bank.until("take another snapshot", has_begun).await;
        *files.folder_to_withhold.lock() = Some(first);
        bank.set_speed(Speed::default());
        bank.pay().await;
        bank.cut_into(partitions).await;
        bank.pay().await;
        bank.wait(5).await;
        assert!(files.withholds_listing.swap(false, Relaxed));
        assert_eq!(bank.await_backup().await, None);
        assert!(bank.files().iter().any(|it| it.contains("/log/")), "it started over");
        bank.copy(1, 0).await;
    };
    for partitions in [2, 6] {
        play(0, |bank| story(bank, partitions), |_, _| {});
    }
}

#[test]
fn a_backup_that_waits_for_a_full_place_gives_way_to_one_at_the_next() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        *bank.stack.listing.files.full_place.lock() = Some("/vault/");
        bank.order_backup(true).await;
        bank.wait(5).await;
        let order = || BackupSchedule { to: Some("/next".into()), ..Default::default() };
        bank.call("change places", |it| async move { it.schedule_backups(order()).await }).await;
        bank.wait(MENDING_SECONDS).await;
        assert!(bank.listed().await.pop().is_some_and(|it| it.address.starts_with("/next/")));
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_moment_is_restored_just_after_a_merge() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(4).await;
        bank.archive().await;
        bank.pay().await;
        bank.cut_into(1).await;
        assert_eq!(bank.entries(bank.restore_at("latest").await.unwrap()).await, 1);
    };
    (0..3).for_each(|seed| play(seed, story, |_, _| {}));
}

#[test]
fn a_restore_reads_no_unsorted_file_that_it_does_not_need_and_follows_one_that_is_sorted_away() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(90).await;
        let (mut needless, files) = (bank.files(), &bank.stack.listing.files);
        needless.retain(|it| it.contains("/incoming/"));
        bank.back_up_anew().await;
        bank.pay().await;
        files.withholds_rows.store(true, Relaxed);
        let sort = async {
            bank.wait(10).await;
            assert!(
                !needless.is_empty()
                    && needless.iter().all(|it| !files.fetched.lock().contains(it))
            );
            bank.wait(35).await;
            assert!(bank.files().iter().all(|it| !needless.contains(it)), "they have been sorted");
            files.withholds_rows.store(false, Relaxed);
        };
        assert_eq!(bank.entries(join(bank.restore_at("latest"), sort).await.0.unwrap()).await, 2);
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_lost_archive_is_written_again_and_costs_few_backups_while_a_large_transaction_is_open() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let mut loader = bank.session(0);
        loader.run_script(&format!("BEGIN; {}", bulk_load(1000))).await.unwrap();
        // A follower may upload the same entries some seconds later, which would leave no gap.
        for _ in 0..3 {
            bank.wait(5).await;
            bank.stack.listing.files.by_address.lock().retain(|it, _| !it.contains("/archive."));
        }
        for _ in 0..15 {
            bank.pay().await;
            loader.run_script("SELECT 1").await.unwrap();
            bank.wait(10).await;
        }
        assert!(bank.show(0).await.failure.is_some() && bank.listed().await.len() <= 2);
        loader.run_script("ROLLBACK").await.unwrap();
        bank.pay().await;
        bank.wait(MENDING_SECONDS).await;
        lose(&bank)
    };
    assert_eq!(recovered(play(0, story, |_, _| {}), false), Ok(16));
}
