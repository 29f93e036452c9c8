//! The archive of the log: restoring to a moment, rewinding, the witness, and a cluster that is lost.

use jiff::Timestamp;
use rookery_control::api::{RestoreDatabaseAt, RestoreFleet, RewindDatabase};
use rookery_layout::{Declaration, DeclaredPlacement};

use super::*;

pub(super) const DAY_SECONDS: u64 = 24 * 3600;
pub(super) const SECOND_MICROS: i64 = 1_000_000;
/// Its rows float, so that no key says where they are.
const SHOP: &str = "CREATE TABLE buyer (id int PRIMARY KEY, region int, note text);
    CREATE TABLE purchase (id serial PRIMARY KEY, buyer int REFERENCES buyer, price int);
    CREATE INDEX ON purchase (buyer);
    CREATE TABLE product (id int PRIMARY KEY, stock int);
    INSERT INTO buyer SELECT n, n FROM generate_series(1, 30) n;
    INSERT INTO purchase (buyer, price) SELECT 1 + n % 30, n FROM generate_series(1, 90) n;
    INSERT INTO product SELECT n, 0 FROM generate_series(1, 5) n";
const TRADE: &str = "UPDATE buyer SET region = region * 7 % 31 WHERE id % 2 = 0;
    UPDATE purchase SET buyer = 1 + (buyer + price) % 30 WHERE id % 3 = 0;
    UPDATE purchase SET price = price + 1 WHERE id % 4 = 0;
    DELETE FROM purchase WHERE id = (SELECT min(id) FROM purchase);
    INSERT INTO purchase (buyer, price) VALUES (4, 4), (5, 5);
    UPDATE product SET stock = stock + id";
const DIGEST: &str = "SELECT
    (SELECT md5(string_agg(concat(id, ':', region, md5(note)), ',' ORDER BY id)) FROM buyer),
    (SELECT md5(string_agg(concat(id, ':', buyer, ':', price), ',' ORDER BY id)) FROM purchase),
    (SELECT sum((SELECT sum(price) FROM purchase WHERE buyer = b.id) * id) FROM buyer b),
    (SELECT sum(stock) FROM product), (SELECT concat(count(*), ':', sum(length(note))) FROM account),
    (SELECT count(*) FROM entry),
    (SELECT string_agg(tablename, ',' ORDER BY tablename) FROM pg_tables WHERE schemaname = 'public')";

pub(super) fn written(micros: i64) -> String {
    Timestamp::from_microsecond(micros).unwrap().to_string()
}

/// More than a transaction keeps in memory.
pub(super) fn bulk_load(first: usize) -> String {
    let last = first + 4999;
    format!(
        "INSERT INTO account SELECT n, 0, repeat('y', 2000) FROM generate_series({first}, {last}) n"
    )
}

impl Bank {
    pub(super) fn time(&self) -> i64 {
        self.fleet.outside.wall_clock().0
    }

    pub(super) async fn wait(&self, seconds: u64) {
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
    }

    /// One that is a second away from any commit.
    pub(super) async fn quiet_moment(&self) -> String {
        self.wait(2).await;
        written(self.time() - SECOND_MICROS)
    }

    pub(super) async fn archive(&self) {
        self.schedule(DAY_SECONDS).await;
        self.fleet.insist("back up", || async { self.listed().await.pop() }).await;
    }

    pub(super) async fn run(&self, script: &str) {
        self.session(0).run_script(script).await.unwrap();
    }

    pub(super) async fn read(&self, tenant: usize, query: &str) -> Vec<Vec<String>> {
        let read = || async {
            let mut session = self.session(tenant);
            session.run_script("").await.ok()?;
            session.query(query, false).await.ok()
        };
        let rows = self.fleet.insist("read", read).await.into_iter();
        rows.map(|row| row.into_iter().map(Option::unwrap_or_default).collect()).collect()
    }

    pub(super) async fn entries(&self, tenant: usize) -> usize {
        self.read(tenant, "SELECT count(*) FROM entry").await[0][0].parse().unwrap()
    }

    async fn used_bytes(&self, tenant: usize) -> u64 {
        let show =
            |it: Arc<Control>| async move { it.show_database(&Operator, &name(tenant)).await };
        self.call("show", show).await.used_bytes
    }

    /// Returns the new tenant once it is served, or why there is none.
    pub(super) async fn restore_at(&self, at: &str) -> Result<usize, String> {
        self.restore_ordered(at, false).await
    }

    pub(super) async fn restore_ordered(&self, at: &str, by_clocks: bool) -> Result<usize, String> {
        let tenant = self.stack.listing.tenants.lock().len();
        let restore = |it: Arc<Control>| {
            let (name, from, at) = (name(tenant), name(0), Some(at.to_owned()));
            let order = RestoreDatabaseAt {
                name,
                from,
                at,
                by_clocks,
                size_bytes: None,
                tps: None,
                customer: None,
            };
            async move {
                match it
                    .restore_database_at(&Operator, order, Some(b"key"))
                    .await
                    .inspect_err(|it| println!("{it}"))
                {
                    Err(passing @ rookery_control::Error::Unavailable(_)) => Err(passing),
                    answer => Ok(answer.map_err(|it| it.to_string())),
                }
            }
        };
        let created = self.call("order a restore", restore).await?;
        let state = |it: Arc<Control>| async move { it.state_of(&Operator, &name(tenant)).await };
        let ended = || async {
            Some(self.call("show", state).await).filter(|it| !it.restoring || it.failure.is_some())
        };
        if let Some(failure) = self.fleet.insist("restore", ended).await.failure {
            self.call(
                "purge",
                |it| async move { it.purge_database(&Operator, &name(tenant)).await },
            )
            .await;
            return Err(failure);
        }
        self.await_restore(tenant, created).await;
        Ok(tenant)
    }

    /// Returns once every node has heard.
    pub(super) async fn rewind(&self, to: &str) {
        self.switch_to(to).await;
        self.wait(5).await;
    }

    pub(super) async fn switch_to(&self, to: &str) {
        let rewind = |it: Arc<Control>| {
            let order = RewindDatabase { to: to.to_owned(), by_clocks: false };
            async move { it.rewind_database(&Operator, &name(0), order, None).await }
        };
        let id = &self.stack.control(&self.fleet, rewind).await.unwrap().unwrap().id;
        self.fleet
            .insist("rewind", || async { (self.show(0).await.id == *id).then_some(()) })
            .await;
    }

    pub(super) async fn drop_bank(&self) {
        self.call("drop", |it| async move { it.drop_database(&Operator, &name(0)).await }).await;
    }

    pub(super) async fn purge_bank(&self) {
        self.call("purge", |it| async move { it.purge_database(&Operator, &name(0)).await }).await;
    }

    async fn cut_by_region(&self, partitions: usize) {
        let tables = [
            ("buyer", DeclaredPlacement::By { columns: vec!["region".into()], map: None }),
            ("purchase", DeclaredPlacement::WithParent("buyer".into())),
            ("product", DeclaredPlacement::Copied),
        ];
        let tables = tables.map(|(table, placement)| (table.to_owned(), placement));
        let split = |it: Arc<Control>| {
            let by =
                Cut::Layout(Declaration { tables: tables.clone().into(), ..Default::default() });
            async move { it.split_database(&name(0), SplitDatabase { partitions, by }).await }
        };
        self.call("split", split).await;
        self.settle(0).await;
    }

    /// The sorted ones, the earliest of each partition first.
    pub(super) fn archived_files(&self) -> Vec<String> {
        let mut files = self.files();
        files.retain(|it| it.ends_with(".log") && !it.contains("/incoming/"));
        files.sort_by_key(|it| u64::from_str_radix(it.rsplit('-').nth(2).unwrap(), 16).unwrap());
        files
    }
}

#[test]
fn each_moment_is_restored_exactly_across_bulk_loads_changes_of_schema_and_moves() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.run(SHOP).await;
        bank.cut_by_region(3).await;
        // The backup has neither these rows, nor this table.
        let (mut loader, mut visitor, mut moments) = (bank.session(0), bank.session(0), Vec::new());
        visitor.run_script("CREATE TEMP TABLE scratch (n int)").await.unwrap();
        bank.archive().await;
        loader.run_script(&format!("BEGIN; {}", bulk_load(1000))).await.unwrap();
        bank.wait(30).await;
        let backup = bank.back_up_anew().await;
        loader.run_script("COMMIT").await.unwrap();
        visitor.run_script("CREATE TEMP TABLE more (n int)").await.unwrap();
        let undone = format!("BEGIN; {}; ROLLBACK", bulk_load(10_000));
        for (script, partitions) in [
            (&*undone, None),
            (
                "TRUNCATE account; UPDATE buyer SET note = repeat(md5(id::text), 12000) WHERE id < 4",
                None,
            ),
            ("CREATE TABLE later AS SELECT 1 AS n", Some(4)),
            ("UPDATE buyer SET note = repeat('z', 300000) WHERE id = 2; DROP TABLE later", Some(1)),
            ("UPDATE buyer SET note = 'short' WHERE id = 1", Some(2)),
        ] {
            bank.run(script).await;
            if let Some(partitions) = partitions {
                bank.cut_by_region(partitions).await;
            }
            for _ in 0..3 {
                bank.run(TRADE).await;
            }
            moments.push((
                bank.read(0, DIGEST).await,
                bank.used_bytes(0).await,
                bank.quiet_moment().await,
            ));
            bank.wait(40).await;
        }
        bank.lose_backups_but(&backup).await;
        for (digest, used_bytes, moment) in moments {
            let copy = bank.restore_at(&moment).await.unwrap();
            assert_eq!(
                (bank.read(copy, DIGEST).await, bank.used_bytes(copy).await),
                (digest, used_bytes)
            );
            assert!(
                bank.read(copy, "SELECT 1 FROM pg_class WHERE relpersistence = 't'")
                    .await
                    .is_empty()
            );
            bank.session(copy).run_script(TRADE).await.unwrap();
        }
    };
    play(0, story, |_, _| {});
}

/// Row after row is inserted, each at a partition of its own choosing, by one session or by several in turn.
#[test]
fn a_moment_has_no_commit_without_those_that_were_acknowledged_before_it_began() {
    let story = async |bank: Arc<Bank>, sessions: usize, skew_micros: i64| {
        bank.open(3).await;
        bank.run("CREATE TABLE turn (n int PRIMARY KEY)").await;
        bank.fleet
            .machines()
            .for_each(|it| bank.fleet.set_clock_error(it, it as i64 * skew_micros));
        bank.archive().await;
        bank.wait(5).await;
        let (is_open, mut times) = (AtomicBool::new(true), Vec::new());
        let insert = async {
            let mut all = Vec::from_iter((0..sessions).map(|_| bank.session(0)));
            for n in (1..).take_while(|_| is_open.load(Relaxed)) {
                let insert = format!("INSERT INTO turn VALUES ({n})");
                all[n % sessions].run_script(&insert).await.unwrap();
                times.push(bank.time());
            }
        };
        let upset = async {
            for _ in 0..3 {
                bank.stack.move_leaders(&bank.fleet).await;
            }
            bank.wait(skew_micros.signum().unsigned_abs()).await;
            is_open.store(false, Relaxed);
        };
        join(insert, upset).await;
        bank.wait(5).await;
        for &moment in times.iter().step_by(times.len().div_ceil(10)) {
            let copy = bank.restore_at(&written(moment)).await.unwrap();
            let holes = bank.read(copy, "SELECT coalesce(max(n), 0) - count(*) FROM turn").await;
            assert_eq!(holes, [["0"]], "{sessions} sessions, at {moment}");
        }
    };
    for (sessions, skew_micros) in
        [(7, 0), (1, 100_000), (7, 30_000), (7, 5_000_000), (7, -5_000_000)]
    {
        play(0, |bank| story(bank, sessions, skew_micros), |_, _| {});
    }
}

#[test]
fn a_moment_that_cannot_be_had_is_refused_with_one_that_can() {
    let story = async |bank: Arc<Bank>| {
        let refusal = async |at: String| bank.restore_at(&at).await.unwrap_err();
        bank.open(1).await;
        let too_early = bank.quiet_moment().await;
        bank.transfer().await;
        bank.back_up_anew().await;
        assert!(refusal(bank.quiet_moment().await).await.contains("needs a schedule"));
        bank.archive().await;
        let mut moments = Vec::new();
        for _ in 0..3 {
            bank.wait(130).await;
            assert_eq!(bank.listed().await.len(), 1, "the archive continues one that is unchanged");
            bank.transfer().await;
            moments.push(bank.quiet_moment().await);
        }
        bank.wait(130).await;
        assert!(refusal(too_early).await.contains("the earliest moment that can be restored is"));
        assert!(refusal("2031-04-01 07:30".into()).await.contains("write 2031-04-01T07:30:00Z"));
        assert!(refusal("yesterday".into()).await.contains("a moment looks like"));
        assert!(refusal(written(bank.time() + DAY_MICROS)).await.contains("yet to come"));

        let has_entries = |it: &String| it.rsplit('-').nth(2) != it.rsplit('-').nth(3);
        let (second, files) = (
            bank.archived_files().into_iter().filter(has_entries).nth_back(1).unwrap(),
            &bank.stack.listing.files.by_address,
        );
        let sound = files.lock()[&second].clone();
        for position in [3, sound.len() - 3] {
            let mut bytes = sound.to_vec();
            bytes[position] ^= 1;
            files.lock().insert(second.clone(), bytes.into());
            for at in [moments[2].clone(), "latest".into()] {
                assert!(refusal(at).await.contains(&format!("{second} has the wrong checksum")));
            }
        }
        files.lock().remove(&second);
        assert!(refusal("latest".into()).await.contains("the archive has a gap"));
        bank.transfer().await;
        bank.back_up_anew().await;
        let gap = refusal(moments[2].clone()).await;
        let (before, after) = gap
            .split_once("a gap there; choose a moment up to ")
            .unwrap()
            .1
            .split_once(", or from ")
            .unwrap();
        assert_eq!(bank.entries(bank.restore_at(before).await.unwrap()).await, 2);
        assert_eq!(
            bank.entries(bank.restore_at(after.trim_end_matches(" on")).await.unwrap()).await,
            5
        );
    };
    play(0, story, |_, _| {});
}

#[test]
fn commits_go_on_while_the_archive_is_away_and_followers_archive_them_without_waking() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.call("land", |it| async move { it.autopilot(Some(false)).await }).await;
        bank.archive().await;
        bank.stack.listing.files.failure_odds.store(1, Relaxed);
        for _ in 0..5 {
            bank.wait(100).await;
            bank.transfer().await;
        }
        bank.wait(30).await;
        bank.fleet.crash(bank.home_leader().unwrap().0);
        bank.stack.listing.files.failure_odds.store(0, Relaxed);
        bank.wait(8).await;
        assert!(bank.home_leader().is_none());
        lose(&bank)
    };
    let remains = play(0, story, |_, _| {});
    assert_eq!(play(1, |bank| recover(bank, remains), |_, _| {}), 5);
}

/// The outage begins before the archive's first check, and ends at each second of two sweeps.
#[test]
fn no_tenant_is_woken_however_the_end_of_an_outage_falls_between_checks() {
    let story = async |bank: Arc<Bank>, seconds| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.stack.listing.files.failure_odds.store(1, Relaxed);
        bank.transfer().await;
        bank.wait(seconds).await;
        bank.fleet.crash(bank.home_leader().unwrap().0);
        bank.stack.listing.files.failure_odds.store(0, Relaxed);
        bank.wait(8).await;
        assert!(bank.home_leader().is_none(), "after {seconds} s");
    };
    (30..37).for_each(|seconds| play(0, |bank| story(bank, seconds), |_, _| {}));
}

/// What is left of a cluster: its files, and the URL that its customer has.
pub(super) type Remains = (Vec<(String, bytes::Bytes)>, tokio_postgres::Config);

pub(super) fn lose(bank: &Bank) -> Remains {
    (
        Vec::from_iter(bank.stack.listing.files.by_address.lock().clone()),
        bank.stack.listing.credentials(0),
    )
}

/// Founds an empty cluster that sees what is left of another.
pub(super) async fn succeed(bank: &Bank, (files, credentials): Remains) {
    run::start(&bank.fleet).await;
    bank.fleet.stack.found(&bank.fleet).await;
    bank.purge_bank().await;
    bank.stack.listing.files.by_address.lock().extend(files);
    bank.stack.listing.tenants.lock()[0].credentials = credentials;
}

/// Returns how many transfers the bank has in a new cluster.
async fn recover(bank: Arc<Bank>, remains: Remains) -> usize {
    succeed(&bank, remains).await;
    for _ in 0..2 {
        let order = RestoreFleet { from: "/vault".into(), after: None };
        let restore = |it: Arc<Control>| async move { it.restore_fleet(order).await };
        let ordered = bank.stack.control(&bank.fleet, restore).await.unwrap().unwrap();
        assert_eq!((ordered.count, &ordered.databases[0].failure), (1, &None));
    }
    bank.fleet.insist("restore", || async { (!bank.show(0).await.restoring).then_some(()) }).await;
    bank.audit(0, 0, 0).await;
    bank.entries(0).await
}

#[test]
fn a_cluster_that_is_lost_comes_back_with_its_urls_and_all_but_its_last_seconds() {
    let story = async |bank: Arc<Bank>, partitions| {
        bank.open(2).await;
        bank.archive().await;
        let disaster = async {
            bank.split(partitions).await;
            bank.settle(0).await;
            bank.wait(3).await;
            let transfers = bank.transfers.load(Relaxed);
            bank.wait(8).await;
            bank.is_at_risk.store(false, Relaxed);
            (transfers, lose(&bank))
        };
        join(disaster, bank.serve(1)).await.0
    };
    for partitions in [1, 3] {
        let (transfers, remains) = play(0, |bank| story(bank, partitions), |_, _| {});
        assert!(play(1, |bank| recover(bank, remains), |_, _| {}) >= transfers.max(1));
    }
}

#[test]
fn a_rewind_keeps_the_url_and_the_former_state_and_another_undoes_it() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        bank.archive().await;
        let mut moments = Vec::new();
        for _ in 0..3 {
            bank.transfer().await;
            moments.push(bank.quiet_moment().await);
        }
        bank.wait(100).await;
        moments[2] = bank.quiet_moment().await;
        let renewed = bank
            .call("renew", |it| async move { it.add_password(&Operator, &name(0)).await })
            .await;
        let (login, mut sessions) = (bank.stack.listing.credentials(0), Vec::new());
        for machine in bank.fleet.machines() {
            for (before, after) in [
                ("SELECT", "TABLE entry"),
                ("TABLE entry", "INSERT INTO entry (teller) VALUES (0)"),
                ("BEGIN; TABLE entry", "TABLE entry"),
                ("BEGIN; INSERT INTO entry (teller) VALUES (0)", "COMMIT"),
            ] {
                let session =
                    bank.stack.listing.log_in(&bank.fleet, &login, machine).await.unwrap();
                session.batch_execute(before).await.unwrap();
                sessions.push((session, after));
            }
        }
        bank.rewind(&moments[0]).await;
        for (session, next) in sessions {
            assert!(session.batch_execute(next).await.is_err(), "{next}");
            assert!(
                session.batch_execute("ROLLBACK").await.is_err() && session.is_closed(),
                "{next}"
            );
        }
        assert_eq!(bank.entries(0).await, 1);
        // Its sessions have ended like those.
        bank.stack.listing.pool.lock().clear();
        bank.run("INSERT INTO entry (teller) SELECT generate_series(1, 10)").await;
        let since = bank.quiet_moment().await;
        bank.call("retire", |it| async move { it.retire_passwords(&Operator, &name(0)).await })
            .await;
        bank.stack.listing.tenants.lock()[0].credentials = renewed.url.parse().unwrap();
        for (moment, entries) in [(&moments[2], 3), (&since, 11), (&moments[1], 2)] {
            bank.rewind(moment).await;
            assert_eq!(bank.entries(0).await, entries);
        }
        let dropped = bank.call("list", |it| async move { it.list_dropped(&Operator, None).await });
        assert_eq!(dropped.await.len(), 4);
    };
    play(0, story, |_, _| {});
}

#[test]
fn the_moment_before_a_rewind_a_drop_or_a_purge_is_restored_at_once_with_its_last_commits() {
    let story = async |bank: Arc<Bank>, partitions, end: &'static str| {
        // The cell's time says where one state ends and the next begins, and is carried on steady clocks.
        bank.fleet.world.make_punctual();
        bank.open(partitions).await;
        bank.run("UPDATE account SET note = ''").await;
        bank.archive().await;
        let start = bank.quiet_moment().await;
        for _ in 0..3 {
            bank.transfer().await;
        }
        bank.fleet.outside.sleep(PROBE_PAUSE * 5).await;
        let last = written(bank.time() - SECOND_MICROS / 50);
        match end {
            "rewind" => bank.switch_to(&start).await,
            "drop" => bank.drop_bank().await,
            _ => bank.purge_bank().await,
        }
        assert_eq!(bank.entries(bank.restore_at(&last).await.unwrap()).await, 3, "{end}");
        if end != "rewind" {
            let refusal = bank.restore_at(&bank.quiet_moment().await).await.unwrap_err();
            let offered = refusal.split_once("choose a moment up to ").unwrap().1;
            assert_eq!(bank.entries(bank.restore_at(offered).await.unwrap()).await, 3);
        }
    };
    for (partitions, end) in [(1, "rewind"), (3, "rewind"), (3, "drop"), (3, "purge")] {
        play(0, |bank| story(bank, partitions, end), |_, _| {});
    }
}

#[test]
fn a_former_state_keeps_its_moments_for_the_retention_and_then_goes_with_its_archive() {
    let story = async |bank: Arc<Bank>| {
        bank.fleet.world.make_punctual();
        bank.open(1).await;
        bank.archive().await;
        let (backup, start) = (bank.listed().await.remove(0).address, bank.quiet_moment().await);
        bank.age_backups().await;
        bank.transfer().await;
        bank.wait(130).await;
        let files = bank.archived_files();
        let last = written(bank.time() + bank.days_passed.load(Relaxed) * DAY_MICROS);
        bank.rewind(&start).await;
        for _ in 0..KEEP {
            bank.back_up_anew().await;
        }
        assert_eq!(bank.entries(bank.restore_at(&last).await.unwrap()).await, 1);
        bank.age_backups().await;
        bank.back_up_anew().await;
        assert!(!bank.has(&backup));
        assert!(!files.is_empty() && bank.files().iter().all(|it| !files.contains(it)));
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_purged_database_keeps_its_archive_for_the_retention_and_its_backups_for_good() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        bank.archive().await;
        bank.transfer().await;
        bank.purge_bank().await;
        bank.pass_days(KEEP as i64 - 1).await;
        bank.wait(130).await;
        let files = bank.archived_files();
        assert_eq!(bank.entries(bank.restore_at("latest").await.unwrap()).await, 1);
        bank.crash(bank.fleet.machines().collect());
        bank.pass_days(1).await;
        bank.wait(70).await;
        assert!(!files.is_empty() && bank.files().iter().all(|it| !files.contains(it)));
        assert_eq!(bank.entries(bank.restore_at("latest").await.unwrap()).await, 0);
    };
    play(0, story, |_, _| {});
}

/// Nothing on the disks shows that they are old. In one case the new history is soon the longer.
#[test]
fn a_database_that_goes_on_from_old_disks_is_stopped_by_its_archive() {
    let story = async |bank: Arc<Bank>, pause: u64, to: &'static str| {
        bank.open(1).await;
        bank.archive().await;
        bank.transfer().await;
        bank.wait(200).await;
        let disks = Vec::from_iter(bank.fleet.machines().map(|it| bank.fleet.back_up(it)));
        bank.transfer().await;
        bank.wait(pause).await;
        bank.stack.listing.files.failure_odds.store((to == "present").into(), Relaxed);
        bank.fleet.machines().for_each(|it| bank.fleet.restore(it, &disks[it]));
        bank.fleet.machines().for_each(|it| bank.fleet.start(it));
        bank.wait(5).await;
        bank.fleet.machines().for_each(|it| bank.fleet.accept(bank.fleet.id(it)));
        _ = bank.used_bytes(0).await;
        for _ in 0..if to == "present" { 6 } else { 0 } {
            bank.transfer().await;
        }
        bank.stack.listing.files.failure_odds.store(0, Relaxed);
        bank.wait(5).await;
        assert!(bank.show(0).await.failure.unwrap().contains("lacks commits that its archive has"));
        let login =
            bank.stack.listing.log_in(&bank.fleet, &bank.stack.listing.credentials(0), 0).await;
        assert!(login.is_err());
        bank.rewind(to).await;
        bank.entries(0).await
    };
    for (pause, to, entries) in [(5, "latest", 2), (200, "latest", 2), (5, "present", 7)] {
        assert_eq!(play(0, |bank| story(bank, pause, to), |_, _| {}), entries);
    }
}

#[test]
fn a_backup_goes_on_after_a_failover_and_its_folder_is_all_that_a_restore_needs() {
    let story = async |bank: Arc<Bank>| {
        bank.open(4).await;
        bank.archive().await;
        let files = &bank.stack.listing.files.by_address;
        let interrupt = async {
            bank.set_speed(Speed { writes_ms: &[2000], ..Speed::default() });
            let first = join(bank.await_chunks(4), bank.order_backup(true)).await.0;
            let chunk = files.lock()[&format!("{first}/000001.rows")].clone();
            bank.crash(vec![bank.home_leader().unwrap().0]);
            bank.set_speed(Speed::default());
            let transfers = bank.transfers.load(Relaxed);
            assert_eq!(bank.await_backup().await, None);
            bank.is_at_risk.store(false, Relaxed);
            (chunk, transfers)
        };
        let (chunk, transfers) = join(interrupt, bank.serve(1)).await.0;
        let backup = bank.listed().await.swap_remove(0).address;
        assert!(files.lock()[&format!("{backup}/000001.rows")] == chunk, "it started over");
        files.lock().retain(|name, _| name.starts_with(&backup) || name.ends_with(".txt"));
        bank.rename(&backup, "/elsewhere/kept");
        bank.audit(1, bank.restore(1, "/elsewhere/kept").await, transfers).await;
    };
    play(0, story, |_, _| {});
}

#[test]
fn the_archive_reaches_back_to_the_oldest_backup_and_no_further() {
    let story = async |bank: Arc<Bank>| {
        bank.open(3).await;
        bank.archive().await;
        bank.transfer().await;
        bank.split(1).await;
        bank.wait(300).await;
        let (first_files, mut moments) = (bank.archived_files(), Vec::new());
        for _ in 0..4 {
            bank.age_backups().await;
            bank.back_up_anew().await;
            bank.transfer().await;
            moments.push(written(bank.time() + bank.days_passed.load(Relaxed) * DAY_MICROS));
            bank.wait(130).await;
        }
        assert!(first_files.len() >= 3 && bank.files().iter().all(|it| !first_files.contains(it)));
        assert!(
            bank.restore_at(&moments[1]).await.unwrap_err().contains("before its oldest backup")
        );
        assert_eq!(bank.entries(bank.restore_at(&moments[2]).await.unwrap()).await, 4);
    };
    play(0, story, |_, _| {});
}
