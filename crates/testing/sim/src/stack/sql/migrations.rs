//! Changes of the schema that pass over a table beside its writers.
//!
//! Each writer does the same to a twin of the table, in the same transaction. Whatever the change, the two must agree afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all, join3};
use rookery_control::api::{Cut, SplitDatabase};
use rookery_kv::{Access, ColumnSet, IndexId, Transaction, Wait};
use rookery_sql::catalog::{Catalog, Oid};

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Stack;
use crate::world::{Process, World};

const MACHINES: usize = 3;
const ROWS: u64 = 2400;
const WRITERS: u64 = 3;
const TABLES: &str = "
    CREATE TYPE mood AS ENUM ('calm', 'cross');
    CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds SELECT generate_series(0, 9);
    CREATE TABLE t (id int NOT NULL, code int, a int, b int, tags int[], mood mood DEFAULT 'cross');
    INSERT INTO t SELECT n, n, n % 10, n % 7, ARRAY[n % 5] FROM generate_series(1, 2400) n;
    CREATE TABLE twin AS TABLE t; ALTER TABLE twin ADD PRIMARY KEY (id), ALTER mood SET DEFAULT 'cross';
    CREATE INDEX ON t (id)";
const MIGRATIONS: [&str; 12] = [
    "ALTER TABLE t ADD PRIMARY KEY (id)",
    "CREATE UNIQUE INDEX CONCURRENTLY codes ON t (code)",
    "CREATE INDEX pairs ON t (a, b) WHERE b <> 3",
    "CREATE INDEX CONCURRENTLY tagged ON t USING gin (tags)",
    "REINDEX TABLE CONCURRENTLY t",
    "ALTER TABLE t ALTER b TYPE numeric",
    "BEGIN; ALTER TABLE t ALTER id TYPE numeric; COMMIT",
    "ALTER TABLE t ADD spare int UNIQUE, ALTER code SET NOT NULL, ALTER b TYPE int, ADD CHECK (b < 7)",
    "ALTER TABLE t ADD CONSTRAINT known FOREIGN KEY (a) REFERENCES kinds NOT VALID",
    "ALTER TABLE t VALIDATE CONSTRAINT known",
    "ALTER TABLE t ALTER code TYPE bigint, ALTER a TYPE bigint",
    "ALTER TYPE mood RENAME VALUE 'cross' TO 'sour'",
];
/// Each is read through one of those indexes, once that is there.
const CONDITIONS: [&str; 4] =
    ["true", "code BETWEEN 0 AND 300", "a = 4 AND b <> 3", "tags @> '{2}'"];

struct Shop {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

impl Shop {
    fn session(&self) -> SqlSession {
        SqlSession::new(&self.fleet, &self.stack.listing, 0)
    }

    async fn pause(&self, millis: u64) {
        self.fleet.outside.sleep(Duration::from_millis(millis)).await;
    }

    /// Each writer has rows of its own, so that only a migration could hold it up.
    async fn write(&self, writer: u64, is_over: &AtomicBool) {
        let mut session = self.session();
        while !is_over.load(Relaxed) {
            let pick = || self.fleet.outside.random_u64() % (ROWS / WRITERS) * WRITERS + writer + 1;
            let (one, other) = (pick(), pick());
            let script = match self.fleet.outside.random_u64() % 5 {
                // The pass may find one code in both rows.
                0 | 1 => format!(
                    "UPDATE # SET code = -code WHERE id = {one}; UPDATE # SET code = -code WHERE id = {other};
                     UPDATE # SET code = (SELECT -sum(code) FROM # WHERE id IN ({one}, {other})) + code WHERE id IN ({one}, {other}) AND code < 0
                     AND (SELECT count(*) FROM # WHERE id IN ({one}, {other})) = 2;
                     UPDATE # SET code = -code WHERE id IN ({one}, {other}) AND code < 0"
                ),
                2 => format!("UPDATE # SET a = (a + 1) % 10, tags = ARRAY[{other} % 5] WHERE id = {one}; UPDATE # SET b = (b + 1) % 7 WHERE id = {other}"),
                3 => format!("UPDATE # SET id = -id WHERE id IN ({one}, -{other})"),
                _ => format!(
                    "WITH gone AS (DELETE FROM # WHERE id = {one} RETURNING code) SELECT 1;
                     INSERT INTO # (id, code, a, b) SELECT {one}, {code}, 4, 1 WHERE NOT EXISTS (SELECT FROM # WHERE id = -{one})",
                    code = ROWS + self.fleet.outside.random_u64() % (1 << 29)
                ),
            };
            let both = [script.replace('#', "t"), script.replace('#', "twin")].join(";");
            let state = session.state_after(&both).await;
            assert!(
                !state.starts_with("2") && !state.starts_with("42") && !state.starts_with("XX"),
                "{state}: {both}"
            );
            while state == "lost" && session.run_script("SELECT").await.is_err() {
                self.pause(500).await;
            }
        }
    }

    async fn beside_writers<T>(&self, work: impl Future<Output = T>) -> T {
        let is_over = AtomicBool::new(false);
        let writers = join_all((0..WRITERS).map(|writer| self.write(writer, &is_over)));
        let work = async {
            self.pause(20).await;
            let outcome = work.await;
            is_over.store(true, Relaxed);
            outcome
        };
        join(work, writers).await.0
    }

    async fn catalog(&self) -> Option<Catalog> {
        let (machine, leader) = self.fleet.leader_of(self.stack.partitions(0)[0])?;
        let mut reader = leader.begin(None).ok()?;
        let read = self.fleet.on(machine, async move |_| reader.read_catalog().await.ok());
        Some(Catalog::decode(&read.await??.1).unwrap())
    }

    async fn is_logging(&self) -> Option<bool> {
        Some(self.catalog().await?.tables().any(|it| it.logging.0.is_some()))
    }

    /// No store has rows that the catalog does not know of, and each plain index has an entry for each row.
    async fn audit(&self, after: &str) {
        let mut session = self.session();
        session.run_script("SELECT").await.unwrap();
        for condition in CONDITIONS {
            let read = |table| {
                format!(
                    "SELECT id::int, code, a, b::int, tags, mood FROM {table} WHERE {condition} ORDER BY id + 0"
                )
            };
            let rows = session.query(&read("t"), false).await.unwrap();
            assert!(
                rows == session.query(&read("twin"), false).await.unwrap(),
                "{condition}, after {after}"
            );
        }
        self.pause(2000).await;
        assert_eq!(self.is_logging().await, Some(false), "after {after}");
        let (catalog, mut sizes) =
            (self.catalog().await.unwrap(), std::collections::BTreeMap::new());
        for partition in self.stack.partitions(0) {
            for (index, size) in self.fleet.leader_of(partition).unwrap().1.state().index_sizes() {
                *sizes.entry(index).or_insert(0) += size.rows;
            }
        }
        for table in catalog.tables() {
            let rows = sizes.remove(&table.rows);
            for index in table.secondary() {
                let entries = sizes.remove(&index.entries);
                assert!(
                    index.predicate.is_some() || index.has_terms || entries == rows,
                    "{}, after {after}",
                    index.name
                );
            }
        }
        sizes.retain(|&index, rows| index >= IndexId::FIRST_USER && *rows != 0);
        assert!(sizes.is_empty(), "{sizes:?} are left over, after {after}");
    }

    /// Shares the table's entry for a second from just after its next change.
    async fn hold_after_change(&self, table: Oid) {
        let (machine, leader) = self.fleet.leader_of(self.stack.partitions(0)[0]).unwrap();
        let (clock, access) = (self.fleet.outside.clone(), Access::read(ColumnSet::ALL));
        let hold = async move |_| {
            let [mut usher, mut holder] = [(); 2].map(|()| leader.begin(None).unwrap());
            usher.intend_to_write().await.unwrap();
            usher.lock(IndexId::CATALOG, &table.key(), access, Wait::Yes).await.unwrap();
            let mut polls = 0..5000;
            let owner = usher.owner();
            while !leader.waits(Duration::ZERO).iter().any(|it| it.blocker == owner && it.writes) {
                assert!(polls.next().is_some(), "{table:?} is not changed");
                clock.sleep(Duration::from_millis(1)).await;
            }
            holder.intend_to_write().await.unwrap();
            let key = table.key();
            let queue = holder.lock(IndexId::CATALOG, &key, access, Wait::Yes);
            join(queue, async { drop(usher) }).await.0.unwrap();
            clock.sleep(Duration::from_secs(1)).await;
        };
        self.fleet.on(machine, hold).await;
    }

    /// Runs `statement`, and `meanwhile` once it has read the table and is kept from its next round by an open writer.
    async fn held_up(&self, statement: &str, meanwhile: impl Future<Output = ()>) -> String {
        const HOLD: &str = "BEGIN; UPDATE t SET b = b WHERE id = ";
        let [mut session, mut first, mut straggler] = [(); 3].map(|()| self.session());
        let hindrance = async {
            // The first keeps the log from being opened. The straggler queues behind that step, and so gets in right after it.
            first.run_script(&format!("{HOLD} 0")).await.unwrap();
            let probe = "SET LOCAL lock_timeout = 1; UPDATE t SET b = b WHERE id = 9999";
            self.pause(3000).await;
            for is_queued in [false, true] {
                let mut probes = 0..10_000;
                while (straggler.state_after(probe).await == "55P03") != is_queued {
                    assert!(probes.next().is_some(), "{statement} does not queue");
                }
            }
            let (hold, commit) = (format!("{HOLD} 9999"), async {
                self.pause(5).await;
                first.run_script("COMMIT").await
            });
            let (began, ended) = join(straggler.run_script(&hold), commit).await;
            began.and(ended).unwrap();
            self.pause(300).await;
            assert_eq!(self.is_logging().await, Some(true));
            meanwhile.await;
            straggler.run_script("COMMIT").await.ok();
        };
        let migration = async {
            self.pause(50).await;
            session.state_after(statement).await
        };
        join(migration, hindrance).await.0
    }
}

fn play(seed: u64, story: impl AsyncFn(&Shop) + Copy + Send + 'static, partitions: usize) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, MACHINES));
    let outside = Process::new(&world, String::new());
    let shop = Shop { fleet: Fleet::new(&outside, MACHINES, Box::new(stack.clone())), stack };
    let fleet = shop.fleet.clone();
    world.block_on(&outside, async move {
        let Shop { fleet, stack } = &shop;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        shop.session().run_script(TABLES).await.unwrap();
        if partitions > 1 {
            let order = SplitDatabase { partitions, by: Cut::Hash };
            let split =
                stack.control(fleet, |it| async move { it.split_database(&name(0), order).await });
            split.await.unwrap().unwrap();
            fleet.insist("split", || stack.settled(fleet, 0)).await;
        }
        story(&shop).await;
    });
    run::end(&fleet);
}

fn on_both(story: impl AsyncFn(&Shop) + Copy + Send + 'static) {
    [1, 3].into_iter().for_each(|partitions| play(partitions as u64, story, partitions));
}

/// Each row's lookup would take at least one round trip.
#[test]
fn the_lookups_of_a_condition_share_their_round_trips() {
    const ROUND_TRIP: Duration = Duration::from_millis(10);
    let story = async |shop: &Shop| {
        shop.fleet.wires.set_round_trip(Some(ROUND_TRIP));
        let [a, b] = ["a", "b"].map(|it| format!("(SELECT {it} FROM twin WHERE twin.id = t.id)"));
        for (query, count) in [
            (format!("t WHERE a = {a}"), 2400),
            ("t WHERE a = (SELECT max(a) FROM twin WHERE twin.id = t.id)".into(), 2400),
            (format!("t WHERE a < 5 OR b <> {b}"), 1200),
            (format!("t WHERE a <> {a} OR b = {b} AND a = 0"), 240),
            (format!("t WHERE CASE WHEN {a} = 1 THEN {b} = b END"), 240),
            (format!("(SELECT id, max(a) a FROM t GROUP BY id) t WHERE a = {a}"), 2400),
            (format!("(SELECT * FROM t LIMIT 9999) t WHERE coalesce(nullif(a, a), {a}) = a"), 2400),
        ] {
            let (mut session, query) = (shop.session(), format!("SELECT count(*) FROM {query}"));
            session.run_script("").await.unwrap();
            let began = shop.fleet.world.now();
            assert_eq!(session.query(&query, false).await.unwrap()[0][0], Some(count.to_string()));
            let trips = (shop.fleet.world.now() - began).div_duration_f64(ROUND_TRIP);
            assert!(trips < 150.0, "{trips} round trips for {query}");
        }
    };
    play(0, story, 3);
}

/// The table's writers wait for each of them.
#[test]
fn a_change_commits_in_few_round_trips_however_many_names_it_frees() {
    const ROUND_TRIP: Duration = Duration::from_millis(10);
    let story = async |shop: &Shop| {
        let mut session = shop.session();
        let indexes = "CREATE INDEX ON kinds (id);".repeat(10);
        session.run_script(&indexes).await.unwrap();
        shop.fleet.wires.set_round_trip(Some(ROUND_TRIP));
        session.query("BEGIN", false).await.unwrap();
        session.query("DROP TABLE kinds", false).await.unwrap();
        let began = shop.fleet.world.now();
        session.query("COMMIT", false).await.unwrap();
        let trips = (shop.fleet.world.now() - began).div_duration_f64(ROUND_TRIP);
        assert!(trips < 20.0, "{trips} round trips");
    };
    play(0, story, 3);
}

#[test]
fn a_migration_misses_no_write_that_is_made_beside_it() {
    on_both(async |shop| {
        for migration in MIGRATIONS {
            let state = shop.beside_writers(shop.session().state_after(migration)).await;
            assert_eq!(state, "ok", "{migration}");
            shop.audit(migration).await;
        }
    });
}

#[test]
fn a_migration_follows_the_writes_since_it_read_the_table() {
    on_both(async |shop| {
        for migration in &MIGRATIONS[..8] {
            // The first step of these takes the lock too.
            let migration = &migration.replace("INDEX CONCURRENTLY", "INDEX");
            let state = shop.held_up(migration, shop.beside_writers(shop.pause(400))).await;
            assert_eq!(state, "ok", "{migration}");
            shop.audit(migration).await;
        }
    });
}

#[test]
fn a_write_beside_a_migration_succeeds_and_decides_whether_that_does() {
    on_both(async |shop| {
        let both = async |script: &str| {
            let script = [script.replace('#', "t"), script.replace('#', "twin")].join(";");
            shop.session().run_script(&script).await.unwrap();
        };
        let (flaw, cure) =
            ("UPDATE # SET code = 7 WHERE id = 8", "UPDATE # SET code = 8 WHERE id = 8");
        for (migration, before, meanwhile, state) in [
            ("CREATE UNIQUE INDEX ON t (code)", cure, flaw, "23505"),
            ("ALTER TABLE t ADD PRIMARY KEY (code)", cure, flaw, "23505"),
            ("ALTER TABLE t ADD CHECK (code <> 7 OR id = 7)", cure, flaw, "23514"),
            (
                "ALTER TABLE t ALTER code SET NOT NULL",
                cure,
                "UPDATE # SET code = NULL WHERE id = 8",
                "23502",
            ),
            (
                "ALTER TABLE t ALTER code TYPE smallint",
                cure,
                "UPDATE # SET code = 99999 WHERE id = 8",
                "22003",
            ),
            (
                "CREATE UNIQUE INDEX once ON t (code)",
                flaw,
                "UPDATE # SET code = -7 WHERE id = 7",
                "ok",
            ),
        ] {
            both(before).await;
            assert_eq!(shop.held_up(migration, both(meanwhile)).await, state, "{migration}");
            shop.audit(migration).await;
        }
    });
}

#[test]
fn a_foreign_key_is_added_beside_the_writers_of_both_its_tables() {
    on_both(async |shop| {
        const ADD: &str = "ALTER TABLE t ADD CONSTRAINT known FOREIGN KEY (a) REFERENCES kinds";
        let run = async |script: &str| shop.session().run_script(script).await.unwrap();
        let table = shop.catalog().await.unwrap().tables().find(|it| it.name == "t").unwrap().oid;
        for index in ["SELECT", "CREATE INDEX ON t (a)"] {
            run(index).await;
            for (meanwhile, state) in [
                ("DELETE FROM kinds WHERE id = 4", "23503"),
                ("UPDATE kinds SET id = 44 WHERE id = 4", "23503"),
                ("UPDATE t SET a = 44 WHERE id = 4", "23503"),
                ("DELETE FROM kinds WHERE id = 4; INSERT INTO kinds VALUES (4)", "ok"),
                ("DELETE FROM kinds WHERE id = 4; UPDATE t SET a = NULL WHERE a = 4", "ok"),
            ] {
                let migration = async {
                    shop.pause(50).await;
                    shop.session().state_after(ADD).await
                };
                let write = async {
                    shop.pause(500).await;
                    run(meanwhile).await;
                    assert_eq!(shop.is_logging().await, Some(true), "{meanwhile} has waited");
                };
                let ended = join3(migration, write, shop.hold_after_change(table)).await.0;
                assert_eq!(ended, state, "{meanwhile}");
                run("ALTER TABLE t DROP CONSTRAINT IF EXISTS known; UPDATE kinds SET id = 4 WHERE id = 44;
                    INSERT INTO kinds VALUES (4) ON CONFLICT DO NOTHING; UPDATE t SET a = 4 WHERE id % 10 = 4").await;
                // ONLINE-4. A table's use is noted by one statement, and acted on at the next.
                for _ in 0..4 {
                    shop.pause(300).await;
                    run("TABLE kinds").await;
                }
                shop.audit(meanwhile).await;
            }
        }
    });
}

#[test]
fn the_end_of_a_session_waits_for_a_reader_of_the_catalog_that_may_yet_write() {
    on_both(async |shop| {
        const LOOK: &str = "SELECT relname FROM pg_class WHERE relname = 'staging'";
        let (mut leaving, mut staying) = (shop.session(), shop.session());
        leaving.run_script("CREATE TEMP TABLE staging ()").await.unwrap();
        staying.run_script(&format!("BEGIN; {LOOK}")).await.unwrap();
        leaving.state_after("SELECT pg_terminate_backend(pg_backend_pid())").await;
        shop.pause(3000).await;
        assert_eq!(staying.state_after("DROP TABLE twin; COMMIT").await, "ok");
        shop.pause(3000).await;
        assert!(staying.query(LOOK, false).await.unwrap().is_empty());
    });
}

#[test]
fn a_migration_ends_through_a_failover_or_leaves_nothing() {
    on_both(async |shop| {
        for (at, millis) in [(0, 0), (2, 5), (5, 10), (6, 0)] {
            let (migration, mut session) = (MIGRATIONS[at], shop.session());
            let failover = async {
                for waited in 0.. {
                    assert!(waited < 5000, "{migration} opens no log");
                    if shop.is_logging().await == Some(true) {
                        break;
                    }
                    shop.pause(1).await;
                }
                shop.pause(millis).await;
                let (machine, _) = shop.fleet.leader_of(shop.stack.partitions(0)[0]).unwrap();
                shop.fleet.crash(machine);
                shop.pause(5000).await;
                shop.fleet.start(machine);
            };
            let (state, ()) =
                shop.beside_writers(join(session.state_after(migration), failover)).await;
            assert!(["ok", "40001", "40003", "lost"].contains(&&*state), "{state}: {migration}");
            drop(session);
            shop.pause(20_000).await;
            shop.audit(migration).await;
        }
    });
}
