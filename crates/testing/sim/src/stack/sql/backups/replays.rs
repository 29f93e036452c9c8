//! Restoring across splits and merges, of rows that float from one partition to another.

use rookery_layout::{Declaration, DeclaredPlacement};
use rookery_runtime::format::Format;

use super::*;

/// The timestamps of the first do not order all that happens to a floating key.
const FORMATS: [Format; 2] = [Format::ELEVEN, Format::NEWEST];
const PARCELS: usize = 40;
const DEPOTS: &str = "CREATE TABLE depot (id int PRIMARY KEY);
    CREATE TABLE parcel (id serial PRIMARY KEY, depot int REFERENCES depot, stops int);
    CREATE INDEX ON parcel (stops);
    INSERT INTO depot SELECT generate_series(0, 7)";
/// The second reads the other index.
const DIGEST: &str = "SELECT
    (SELECT concat(count(*), ':', sum(id * (depot + 8 * stops::bigint))) FROM parcel),
    (SELECT sum((SELECT count(*) FROM parcel WHERE stops = n) * n) FROM generate_series(0, 300) n)";

/// It keeps their ids, and mostly takes them to another partition.
fn forwarding(which: &str) -> String {
    format!(
        "WITH gone AS (DELETE FROM parcel WHERE {which} RETURNING *)
         INSERT INTO parcel SELECT id, (depot + 1) % 8, stops + 1 FROM gone"
    )
}

impl Bank {
    async fn open_depots(&self, parcels: usize, partitions: usize, format: Format) {
        self.stack.clone().in_format(format, MACHINES);
        self.open_lightly(1).await;
        self.run(DEPOTS).await;
        self.run(&format!(
            "INSERT INTO parcel (depot, stops) SELECT n % 8, 0 FROM generate_series(1, {parcels}) n"
        ))
        .await;
        self.cut_by_depot(partitions).await;
    }

    async fn cut_by_depot(&self, partitions: usize) {
        let tables = [
            ("depot", DeclaredPlacement::By { columns: vec!["id".into()], map: None }),
            ("parcel", DeclaredPlacement::WithParent("depot".into())),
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

    /// So that a restore has to cross the moves since `backup`, each of which is followed by another.
    pub(super) async fn lose_backups_but(&self, backup: &str) {
        self.wait(30).await;
        for other in self.listed().await.iter().filter(|it| it.address != backup) {
            let folder = format!("{}/", other.address);
            self.stack.listing.files.by_address.lock().retain(|it, _| !it.starts_with(&folder));
        }
    }

    async fn check_replay_from(&self, backup: &str) {
        self.lose_backups_but(backup).await;
        let copy = self.restore_at("latest").await.unwrap();
        assert_eq!(self.read(copy, DIGEST).await, self.read(0, DIGEST).await);
    }

    async fn keep_forwarding(&self, is_open: &AtomicBool) {
        let dice = self.fleet.dice();
        while is_open.load(Relaxed) {
            let id = 1 + dice.below(PARCELS);
            let script = match dice.below(4) {
                0 => format!("UPDATE parcel SET stops = stops + 1 WHERE id = {id}"),
                1 => format!("DELETE FROM parcel WHERE id = {id}"),
                2 => format!(
                    "INSERT INTO parcel VALUES ({id}, {}, 0) ON CONFLICT DO NOTHING",
                    dice.below(8)
                ),
                _ => forwarding(&format!("id % 10 = {id} % 10")),
            };
            _ = self.session(0).run_script(&script).await;
            self.fleet.outside.sleep(PROBE_PAUSE * dice.below(8) as u32).await;
        }
    }
}

#[test]
fn crash_points_by_chance_leave_floating_rows_whole_across_splits_and_merges() {
    let story = async |bank: Arc<Bank>, format| {
        let (dice, is_open) = (bank.fleet.dice(), AtomicBool::new(true));
        bank.open_depots(PARCELS, 2 + dice.below(3), format).await;
        let upset = async {
            bank.archive().await;
            // One log is then taken up from long before the others.
            let mut loader = bank.session(0);
            let load = "INSERT INTO account SELECT n, 0, repeat('y', 2000) FROM generate_series(1000, 9000) n";
            _ = loader
                .run_script(&format!("BEGIN; {load} WHERE n % {} = 0", 1 + dice.below(2)))
                .await;
            bank.wait(3).await;
            let backup = bank.back_up_anew().await;
            _ = loader.run_script("ROLLBACK").await;
            for _ in 0..3 {
                let skew = |it| bank.fleet.set_clock_error(it, dice.below(3_000_000) as i64);
                bank.fleet.machines().for_each(skew);
                bank.wait(1).await;
                bank.crash(vec![bank.fleet.any_machine()]);
                bank.wait(4).await;
                bank.cut_by_depot(1 + dice.below(4)).await;
            }
            is_open.store(false, Relaxed);
            backup
        };
        let backup = join(upset, join_all((0..3).map(|_| bank.keep_forwarding(&is_open)))).await.0;
        bank.lose_backups_but(&backup).await;
        bank.crashes_left.store(3, Relaxed);
        bank.check_replay_from(&backup).await;
    };
    for seed in 0..if is_thorough() { 60 } else { 4 } {
        println!("seed {seed}");
        play(
            seed,
            |bank| story(bank, FORMATS[usize::from(seed % 4 > 0)]),
            |bank, machine| {
                let is_restoring =
                    bank.stack.listing.files.fetched.lock().iter().any(|it| it.ends_with(".rows"));
                if bank.crashes_left.load(Relaxed) > 0
                    && bank.fleet.dice().one_in(2000)
                    && is_restoring
                {
                    bank.crashes_left.fetch_sub(1, Relaxed);
                    bank.crash(vec![machine]);
                }
            },
        );
    }
}

/// Each partition stages its part, and the restore in turn stages what it notes of the deletes.
#[test]
fn one_large_commit_that_moves_each_row_twice_is_restored_across_a_merge() {
    let story = async |bank: Arc<Bank>| {
        bank.open_depots(60_000, 2, Format::NEWEST).await;
        bank.archive().await;
        let backup = bank.listed().await.remove(0).address;
        bank.run(&[forwarding("true"), forwarding("id % 5 > 0")].join(";")).await;
        bank.cut_by_depot(1).await;
        bank.check_replay_from(&backup).await;
    };
    play(0, story, |_, _| {});
}

/// The insert asks no other partition, and its session has not heard the clock that stamped the delete.
/// Under some seeds a clean cut spreads that clock first.
#[test]
fn an_id_that_is_drawn_again_follows_its_delete_at_a_partition_whose_clock_is_ahead() {
    let story = async |bank: Arc<Bank>, ahead: usize, format| {
        bank.open_depots(0, 2, format).await;
        bank.archive().await;
        let backup = bank.listed().await.remove(0).address;
        bank.fleet.set_clock_error(ahead, 600_000_000);
        for depot in 0..8 {
            let (mut first, mut second) = (bank.session(0), bank.session(0));
            let (id, next) = (10 * (depot + 1), (depot + 1) % 8);
            second.run_script("SELECT").await.unwrap();
            for script in [
                format!("INSERT INTO parcel VALUES ({id}, {depot}, 1)"),
                format!("DELETE FROM parcel WHERE depot = {depot} AND id = {id}"),
            ] {
                bank.wait(5).await;
                first.run_script(&script).await.unwrap();
            }
            second
                .run_script(&format!("SELECT setval('parcel_id_seq', {id}, false)"))
                .await
                .unwrap();
            second
                .run_script(&format!("INSERT INTO parcel (depot, stops) VALUES ({next}, 2)"))
                .await
                .unwrap();
        }
        bank.fleet.set_clock_error(ahead, 0);
        bank.cut_by_depot(1).await;
        bank.check_replay_from(&backup).await;
    };
    for format in FORMATS {
        for seed in 0..3 {
            (0..MACHINES)
                .for_each(|ahead| play(seed, |bank| story(bank, ahead, format), |_, _| {}));
        }
    }
}

#[test]
fn a_backup_follows_each_split_and_each_merge() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        for (partitions, backups) in [(3, 2), (3, 2), (2, 3), (1, 4)] {
            bank.transfer().await;
            bank.split(partitions).await;
            bank.settle(0).await;
            bank.wait(10).await;
            assert_eq!(bank.listed().await.len(), backups, "with {partitions} partitions");
        }
    };
    play(0, story, |_, _| {});
}
