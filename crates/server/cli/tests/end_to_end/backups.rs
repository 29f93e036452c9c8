//! Backups, from the operator's side. The simulator has crashes at every step of one.
//!
//! They go to a directory. `scripts/backups-to-s3` names a bucket instead, in `BACKUP_BUCKET`, and the
//! directory in which its server keeps that, in `BACKUP_BUCKET_DIR`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread;

use rookery_runtime::format::Format;
use tempfile::TempDir;

use crate::budgets::peak_mib;
use crate::catalog::{assert_same, load, script};
use crate::cells::{forget_all, nodes_in, through};
use crate::dumps::{ROWS, contents};
use crate::formats::start_on_sample;
use crate::harness::{
    Cluster, connect, copy_dir, eventually, sql, success, success_of_a_long_job, text, try_sql,
};
use crate::machines::Machines;
use crate::splits::Stop;

struct Place {
    address: String,
    files: TempDir,
}

impl Place {
    fn new() -> Place {
        let parent =
            std::env::var_os("BACKUP_BUCKET_DIR").map_or_else(std::env::temp_dir, PathBuf::from);
        let files = TempDir::with_prefix_in("backups", &parent).unwrap();
        let root = std::env::var("BACKUP_BUCKET").unwrap_or(parent.display().to_string());
        Place { address: format!("{root}/{}", files.path().file_name().unwrap().display()), files }
    }

    /// For a cluster that backs up only when it is told to.
    fn of(cluster: &Cluster) -> Place {
        let place = Place::new();
        cluster.run(&format!("fleet backups --to {} --every never", place.address));
        place
    }

    /// The files in which the cells list their databases.
    fn lists(&self) -> Vec<PathBuf> {
        let inside = |folder: PathBuf| {
            fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
        };
        let files = inside(self.files.path().into()).flat_map(|it| inside(it.join("directory")));
        let mut lists = Vec::from_iter(
            files.filter(|it| it.extension().is_none() && !it.to_string_lossy().contains('#')),
        );
        lists.sort();
        lists
    }

    fn file(&self, backup: &str, name: &str) -> PathBuf {
        self.files.path().join(&backup[self.address.len() + 1..]).join(name)
    }
}

fn addresses(cluster: &Cluster, name: &str) -> Vec<String> {
    let backups = cluster.json(&format!("db backups {name}"));
    backups.as_array().unwrap().iter().map(|backup| text(&backup["address"])).collect()
}

/// With `--every never` a backup is too young to be removed for days. This has a schedule remove one.
fn await_removal(run: impl Fn(&str) -> String, place: &Place, backup: &str) {
    run("fleet backups --every 1s");
    eventually("a removal", || (!place.file(backup, "manifest").exists()).then_some(()));
    run("fleet backups --every never");
}

fn state(outcome: Result<String, postgres::Error>) -> String {
    outcome.unwrap_err().code().unwrap().code().to_owned()
}

#[test]
fn another_cluster_restores_all_that_a_database_had_and_goes_on_from_there() {
    let (old, new) = (Cluster::start(), Cluster::start());
    let place = Place::of(&old);
    let once =
        "BEGIN; SET LOCAL rookery.idempotency_key = 'k'; INSERT INTO heap VALUES (0); COMMIT";
    for (name, url) in [("whole", old.create("whole")), ("split", old.create_split("split"))] {
        // Its first ids are those that a new tenant would draw again.
        sql(
            &url,
            "CREATE SEQUENCE first START 7; CREATE TABLE heap AS SELECT generate_series(1, 300)",
        );
        sql(&url, &format!("SELECT nextval('first'); {once}"));
        load(&url, &script("schema.sql"));
        sql(&url, ROWS);
        let id = sql(&url, "SELECT pg_current_xact_id()");
        let mut session = connect(&url).unwrap();
        session.batch_execute("CREATE TEMP TABLE scratch AS SELECT 1").unwrap();
        old.run(&format!("db backup {name}"));

        let copy = new.run(&format!("db restore {name} --from {}/{name}", place.address));
        // A sequence goes on after the values that its leader had reserved.
        let settled = |url| {
            contents(url).lines().filter(|it| !it.contains("setval")).collect::<Vec<_>>().join("\n")
        };
        assert_same(&settled(&copy), &settled(&url));
        let size = |cluster: &Cluster| cluster.show(name)["partitions"].as_array().unwrap().len();
        assert_eq!(size(&new), size(&old));
        assert_eq!(sql(&copy, "SELECT count(*) FROM pg_class WHERE relname = 'scratch'"), "0");
        assert_eq!(sql(&copy, &format!("SELECT pg_xact_status('{id}')")), "committed");
        assert_eq!(state(try_sql(&copy, once)), "RK001");
        for round in 1..=2 {
            sql(&copy, "INSERT INTO heap SELECT generate_series(1, 3000)");
            sql(&copy, &format!("INSERT INTO customer (email) VALUES ('new{round}@example.com')"));
            assert_eq!(sql(&copy, "SELECT count(*) FROM heap"), (301 + 3000 * round).to_string());
            let shown = new.show(name);
            let (home, heir) = (&shown["partitions"][0]["id"], (new.leader(name) + 1) % 3);
            new.run(&format!("db move {name} --partition {home} --to {heir} --wait"));
        }
        assert_eq!(
            sql(&copy, "CREATE SEQUENCE next; SELECT nextval('next'), nextval('first')"),
            "1|8"
        );
    }
}

#[test]
fn a_backup_that_is_damaged_cut_short_or_unfinished_is_refused() {
    let cluster = Cluster::start();
    sql(
        &cluster.create("shop"),
        "CREATE TABLE t AS SELECT md5(n::text) FROM generate_series(1, 999) n",
    );
    cluster.refuses("db backup shop", "backups have no place yet");
    let place = Place::of(&cluster);
    let backup = cluster.run("db backup shop");
    let flip: fn(&Path) = |file| {
        let mut bytes = fs::read(file).unwrap();
        bytes[40] ^= 1;
        fs::write(file, bytes).unwrap();
    };
    let cut: fn(&Path) = |file| fs::write(file, &fs::read(file).unwrap()[..40]).unwrap();
    let lose: fn(&Path) = |file| fs::remove_file(file).unwrap();
    for (name, harm, reason) in [
        ("000001.rows", flip, "000001.rows has the wrong checksum"),
        ("000001.rows", cut, "000001.rows has the wrong size"),
        ("000000.rows", lose, "000000.rows is missing"),
        ("manifest", flip, "manifest has the wrong checksum"),
        ("manifest", cut, "manifest has the wrong checksum"),
        ("manifest", lose, "its manifest is missing"),
    ] {
        let file = place.file(&backup, name);
        let sound = fs::read(&file).unwrap();
        harm(&file);
        cluster.refuses("db restore copy --from shop", reason);
        cluster.refuses("db show copy", "there is no database");
        fs::write(file, sound).unwrap();
    }

    flip(&place.file(&backup, "000001.rows"));
    let half = cluster.run(&format!("db restore half --from {backup} --no-wait"));
    eventually("its failure", || cluster.show("half")["failure"].as_str().map(drop));
    assert_eq!(state(try_sql(&half, "SELECT 1")), "3D000", "it has its schema and no rows");
    cluster.refuses("db split half --partitions 2", "is not restored yet");

    assert_ne!(cluster.run("db backup shop --force"), backup);
    cluster.run("db drop shop");
    assert_eq!(addresses(&cluster, "shop").len(), 2, "backups outlive their database");
    cluster.refuses("db restore shop --from shop --size 1KB", "give a larger size");
    assert_eq!(sql(&cluster.run("db restore shop --from shop"), "SELECT count(*) FROM t"), "999");

    lose(&place.files.path().join("rookery-backups.txt"));
    cluster.refuses("db backup shop", "every node must see the same place");
    assert!(cluster.run("fleet backups").contains("FAILING"));
}

#[test]
fn a_customer_reaches_only_the_backups_of_databases_that_it_has() {
    let cluster = Cluster::start();
    let _place = Place::of(&cluster);
    let token = cluster.run("token create --customer ann");
    let hers = |words: &str| format!("{words} --token {token}");
    sql(&cluster.create("shop"), "CREATE TABLE secrets ()");
    let theirs = cluster.json("db backup shop");
    for words in ["db backup shop", "db restore copy --from shop"] {
        cluster.refuses(&hers(words), "there is no database");
    }

    cluster.run("db drop shop");
    sql(&cluster.run(&hers("db create shop --size 1GB --tps 9")), "CREATE TABLE t AS SELECT 1");
    assert_eq!(cluster.run(&hers("db backups shop --json")), "[]");
    let (name, address) = (text(&theirs["name"]), text(&theirs["address"]));
    for from in ["shop".into(), format!("shop/{name}"), address] {
        assert!(
            !cluster
                .command(&hers(&format!("db restore copy --from {from}")))
                .output()
                .unwrap()
                .status
                .success()
        );
    }
    let own = text(&cluster.json(&hers("db backup shop"))["name"]);
    let copy = cluster.run(&hers(&format!("db restore copy --from shop/{own}")));
    assert_eq!(
        (sql(&copy, "TABLE t"), text(&cluster.show("copy")["customer"])),
        ("1".into(), "ann".into())
    );

    cluster.run("db suspend shop");
    for from in ["shop".into(), format!("shop/{own}"), "shop --at latest".into()] {
        cluster.refuses(&hers(&format!("db restore again --from {from}")), "is suspended");
    }
    cluster.run("db restore again --from shop");
}

#[test]
fn a_name_alone_does_not_give_one_customers_backup_to_another() {
    let cluster = Cluster::start();
    let _place = Place::of(&cluster);
    sql(&cluster.run("db create shop --size 1GB --tps 9 --customer ann"), "CREATE TABLE t ()");
    let backup = cluster.run("db backup shop");
    cluster.run("db drop shop");
    cluster.refuses("db restore shop --from shop --customer bob", "of customer \"ann\"");
    cluster.run("db restore shop --from shop --customer ann");
    cluster.run(&format!("db restore gift --from {backup} --customer bob"));
}

#[test]
fn a_backup_taken_after_the_disks_were_put_back_is_the_latest_and_stays() {
    let (machines, place) = (Machines::new(), Place::new());
    let (node, url) = machines.start_alone("--name 0");
    let run = |words: &str| success(&mut machines.operator(0, words));
    run(&format!("fleet backups --to {} --every never --keep 1", place.address));
    sql(&url, "CREATE TABLE t AS SELECT 0 AS n");
    drop(node);
    for disk in ["first", "second"] {
        copy_dir(&machines.path("disk"), &machines.path(disk));
    }
    let mut former = None;
    // Each start takes the database's ids further, and the second copy never gets as far as the first.
    for (n, disk) in (1..).zip(["disk", "first", "first", "first", "first", "second"]) {
        let options =
            format!("--name 0 --data-dir {disk} --advertise 127.0.0.1 --secret-file secret");
        let _node = machines.start_with(0, &options);
        eventually("the node to be up", || {
            let status = run("fleet status --json");
            if status.contains("the latest disks") {
                run("fleet forget 0 --accept-loss");
            }
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            (status["nodes"][0]["up"] == true).then_some(())
        });
        eventually("an answer", || try_sql(&url, &format!("UPDATE t SET n = {n}")).ok());
        let backup = run("db backup shop");
        // Another disk begins another branch, which removes nothing of the last.
        if let Some((_, former)) = former.replace((disk, backup.clone())).filter(|it| it.0 == disk)
        {
            await_removal(run, &place, &former);
        }
        assert!(place.file(&backup, "manifest").exists());
        let copy = run(&format!("db restore copy{n} --from shop"));
        assert_eq!(sql(&copy, "TABLE t"), n.to_string());
    }
}

#[test]
fn a_test_bed_neither_removes_its_originals_backups_nor_stands_in_for_them() {
    let (machines, place) = (Machines::new(), Place::new());
    let (node, url) = machines.start_alone("--name 0");
    let run = |index, words: &str| success(&mut machines.operator(index, words));
    let start = |index, disk: &str| {
        let bed = if disk == "copy" { " --test-bed" } else { "" };
        let options =
            format!("--name 0 --data-dir {disk} --advertise 127.0.0.1 --secret-file secret{bed}");
        let node = machines.start_with(index, &options);
        eventually("the node to be up", || {
            let status = run(index, "fleet status --json");
            if status.contains("the latest disks") {
                run(index, "fleet forget 0 --accept-loss");
            }
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            (status["nodes"][0]["up"] == true).then_some(())
        });
        node
    };
    let restored = |index, name: &str, from: &str| {
        sql(&run(index, &format!("db restore {name} --from {from}")), "TABLE t")
    };
    run(0, &format!("fleet backups --to {} --every never --keep 1", place.address));
    sql(&url, "CREATE TABLE t AS SELECT 'before' AS whose");
    run(0, "db backup shop");
    drop(node);
    copy_dir(&machines.path("disk"), &machines.path("copy"));
    let _original = start(0, "disk");
    eventually("an answer", || try_sql(&url, "UPDATE t SET whose = 'original'").ok());
    let backup = run(0, "db backup shop");

    // It is also how a cluster is recovered from snapshots that are older than its latest backup.
    let _copy = start(1, "copy");
    assert_eq!(restored(1, "recovered", "shop"), "original");
    let url_of_copy = url.replace(&machines.address(0, 1), &machines.address(1, 1));
    eventually("an answer", || try_sql(&url_of_copy, "UPDATE t SET whose = 'copy'").ok());
    let their_first = run(1, "db backup shop");
    let theirs = run(1, "db backup shop --force");
    await_removal(|words| run(1, words), &place, &their_first);
    assert!(
        run(1, "fleet backups").contains("--adopt") && !run(0, "fleet backups").contains("--adopt")
    );
    assert!(place.file(&backup, "manifest").exists());

    let folder = format!("{}/shop", place.address);
    assert_eq!(restored(0, "by-name", "shop"), "original");
    assert_eq!(restored(0, "by-address", &folder), "original");
    assert_eq!(restored(0, "named", &theirs), "copy");
    let later = run(0, "db backup shop --force");
    run(0, "db backup shop --force");
    await_removal(|words| run(0, words), &place, &later);
    assert_eq!(restored(1, "own", "shop"), "copy");
    run(0, "db drop shop");
    assert_eq!(restored(0, "shop", "shop"), "original");

    let stranger = Cluster::start();
    stranger.refuses(&format!("db restore shop --from {folder}"), "name the one to restore");
    run(1, "fleet backups --adopt");
    run(1, "db backup shop --force");
    assert_eq!(sql(&stranger.run(&format!("db restore shop --from {folder}")), "TABLE t"), "copy");
}

/// `tests/backups/README.md` says how they were taken.
#[test]
fn no_clock_decides_between_the_backups_that_format_1_took_of_two_databases() {
    let (cluster, place) = (Cluster::start(), TempDir::new().unwrap());
    let pinned = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/backups");
    let folder = place.path().join("shop");
    copy_dir(&pinned.join("clock-ahead"), &folder);
    let restore = |name| format!("db restore {name} --from {}", folder.display());
    assert_eq!(sql(&cluster.run(&restore("shop")), "TABLE owner"), "bob");
    for backup in fs::read_dir(pinned.join("dangling")).unwrap().flatten() {
        copy_dir(&backup.path(), &folder.join(backup.file_name()));
    }
    cluster.refuses(&restore("other"), "ordered them only by its clocks");
}

#[test]
fn each_cell_backs_its_own_up_and_any_node_restores_them() {
    let cluster = Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB");
    let (_place, url) = (Place::of(&cluster), cluster.create("shop"));
    sql(&url, "CREATE TABLE t AS SELECT 0 AS n");
    for (round, node) in (1..).zip([5, 0]) {
        let home = cluster.show("shop")["partitions"][0]["id"].take();
        cluster.run(&format!("db move shop --partition {home} --to {node} --wait"));
        sql(&url, "UPDATE t SET n = n + 1");
        cluster.run("db backup shop");
        // The move's `--wait` ends with the leader's arrival, and the change of cells only later.
        eventually("the change of cells", || {
            (cluster.show("shop")["moves_running"] == 0).then_some(())
        });
        let far = text(&cluster.node(5 - node)["api"]);
        let copy = cluster.run(&format!("db restore copy{round} --from shop --api {far}"));
        assert_eq!(
            (sql(&copy, "TABLE t"), addresses(&cluster, "shop").len()),
            (round.to_string(), round)
        );
    }
    assert_eq!(cluster.json("fleet upgrade")["nodes"].as_array().unwrap().len(), 6);
}

#[test]
fn a_schedule_copies_what_has_changed_and_keeps_the_latest() {
    let (cluster, place) = (Cluster::start(), Place::new());
    let [busy, idle] = ["busy", "idle"].map(|name| cluster.create(name));
    [&busy, &idle].iter().for_each(|url| _ = sql(url, "CREATE TABLE t AS SELECT 0 AS n"));
    cluster.run(&format!("fleet backups --to {} --every 1s --keep 2", place.address));
    let latest = |name| addresses(&cluster, name).first().cloned();
    let mut seen = vec![eventually("a first backup", || latest("busy"))];
    for _ in 0..3 {
        sql(&busy, "UPDATE t SET n = n + 1");
        sql(&idle, "SELECT * FROM t");
        seen.insert(0, eventually("the next", || latest("busy").filter(|it| *it != seen[0])));
    }
    eventually("the old to go", || (addresses(&cluster, "busy") == seen[..2]).then_some(()));
    assert!(!place.file(&seen[2], "000000.rows").exists());
    assert_eq!([cluster.run("db backup idle")], addresses(&cluster, "idle")[..]);
    let before_last = cluster.run(&format!("db restore past --from {}", seen[1]));
    assert_eq!(sql(&before_last, "SELECT n FROM t"), "2");
}

#[test]
fn backups_add_up_while_money_and_rows_move_and_nodes_are_killed() {
    const TELLERS: i64 = 3;
    let cluster = Cluster::start();
    let (_place, url) = (Place::of(&cluster), cluster.create("bank"));
    sql(&url, "CREATE TABLE account (id int PRIMARY KEY, balance int, note text)");
    sql(
        &url,
        "INSERT INTO account SELECT n, 100, repeat(md5(n::text), 40) FROM generate_series(0, 7999) n",
    );
    let (stop, sent) = (AtomicBool::new(false), AtomicI64::new(0));
    let transfer = |own: i64, client: &mut postgres::Client| {
        let change =
            |id, by| format!("UPDATE account SET balance = balance + {by} WHERE id = {id};");
        let other = TELLERS + rand::random_range(0..8000 - TELLERS);
        client
            .batch_execute(&(change(own, -1) + &change(other, 1)))
            .map(|()| sent.fetch_add(1, SeqCst))
    };
    thread::scope(|scope| {
        let _stop = Stop(&stop);
        for own in 0..TELLERS {
            let (url, stop) = (&url, &stop);
            scope.spawn(move || {
                while !stop.load(SeqCst) {
                    let mut client = eventually("a connection", || connect(url).ok());
                    while !stop.load(SeqCst) && transfer(own, &mut client).is_ok() {}
                }
            });
        }
        let upset = |name: &str| {
            let leader = cluster.leader(name);
            cluster.kill(leader);
            cluster.restart(leader);
            cluster.await_up(leader);
        };
        let settled = |name: &str, field: &str| {
            let shown = || Some(cluster.show(name)).filter(|it| it[field] == false);
            assert_eq!(eventually(field, shown)["failure"].as_str(), None);
        };
        for (round, partitions) in [3, 2].into_iter().enumerate() {
            cluster.run(&format!("db split bank --partitions {partitions}"));
            let (acknowledged, name) = (sent.load(SeqCst), format!("copy{round}"));
            cluster.run("db backup bank --no-wait");
            if round == 0 {
                upset("bank");
            }
            settled("bank", "backing_up");
            let copy = cluster.run(&format!("db restore {name} --from bank --no-wait"));
            upset(&name);
            settled(&name, "restoring");
            assert_eq!(sql(&copy, "SELECT count(*), sum(balance) FROM account"), "8000|800000");
            let kept =
                sql(&copy, &format!("SELECT sum(100 - balance) FROM account WHERE id < {TELLERS}"));
            assert!(kept.parse::<i64>().unwrap() >= acknowledged);
            for name in ["bank", &name] {
                let is_still = || (cluster.show(name)["moves_running"] == 0).then_some(());
                eventually("the split's end", is_still);
            }
            assert_eq!(sql(&copy, "SELECT count(*), sum(balance) FROM account"), "8000|800000");
        }
    });
}

#[test]
fn a_rewound_database_that_changes_cells_is_still_reached_through_every_node() {
    let (cluster, place) =
        (Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB"), Place::new());
    let url = cluster.create("shop");
    cluster.run(&format!("fleet backups --to {}", place.address));
    cluster.run("db backup shop");
    cluster.run("db rewind shop --to latest");
    let other = 1 - cluster.show("shop")["cell"].as_u64().unwrap();
    cluster.run(&format!("db move shop --cell {other} --wait"));
    for node in 0..6 {
        eventually("a login", || try_sql(&cluster.url_at(&url, node), "SELECT 1").ok());
    }
}

/// Its commits delete over 1 GiB of floating keys, which are long only so that it is quick.
#[test]
fn a_busy_database_is_restored_across_a_split_in_bounded_memory() {
    let (cluster, place) = (Cluster::start_with("--nodes 1 --node-memory 512MiB"), Place::new());
    let url = cluster.run("db create shop --size 20GB --tps 2000");
    let tables = "CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account SELECT generate_series(0, 7);
        CREATE TABLE job (id int PRIMARY KEY, account int REFERENCES account, link text);";
    sql(&url, &format!("{tables} {}", "CREATE INDEX ON job (link);".repeat(8)));
    cluster.run(&format!("fleet backups --to {}", place.address));
    let backups = |count| {
        eventually("a backup", || Some(addresses(&cluster, "shop")).filter(|it| it.len() == count))
    };
    backups(1);
    let layout = serde_json::json!({"tables": {
        "account": {"by": {"columns": ["id"]}}, "job": {"with_parent": "account"}
    }});
    cluster.run(&cluster.split_command("shop", &layout));
    backups(2);
    for first in (0..20_000).step_by(50) {
        let work = format!(
            "INSERT INTO job SELECT n, n % 8, rpad(n::text, 7000, 'x') FROM generate_series({first}, {first} + 49) n"
        );
        sql(&url, &work);
        sql(&url, &format!("DELETE FROM job WHERE id > {first}"));
    }
    cluster.run("db split shop --partitions 1 --wait");
    for later in &backups(3)[..2] {
        fs::remove_dir_all(place.file(later, "")).unwrap();
    }
    let copy =
        success_of_a_long_job(&mut cluster.command("db restore copy --from shop --at latest"));
    assert_eq!(sql(&copy, "SELECT count(*) FROM job WHERE id % 50 = 0"), "400");
    assert_eq!(sql(&copy, "SELECT count(*) FROM job"), "400");
    assert!(peak_mib(&cluster, 0) < 768, "{} MiB", peak_mib(&cluster, 0));
}

#[test]
fn a_database_goes_back_to_a_moment_at_its_url_and_outlives_its_cluster() {
    let (cluster, place) =
        (Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB"), Place::new());
    let token = cluster.run("token create --customer ann");
    let hers = |words: &str| format!("{words} --token {token}");
    let url = cluster.run(&hers("db create shop --size 1GB --tps 9"));
    cluster.run(&format!("fleet backups --to {}", place.address));
    cluster.run("db backup shop");
    sql(
        &url,
        "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT FROM generate_series(1, 99)",
    );
    cluster.run("db split shop --partitions 3 --wait");
    cluster.run(&format!(
        "db move shop --cell {} --wait",
        1 - cluster.show("shop")["cell"].as_u64().unwrap()
    ));
    sql(&url, "INSERT INTO t DEFAULT VALUES");
    thread::sleep(std::time::Duration::from_secs(1));
    let moment = jiff::Timestamp::now();
    sql(&url, "DROP TABLE t");

    cluster.refuses(&hers("db rewind shop --to 2031-04-01T07:30"), "has no time zone");
    let copy = cluster.run(&hers(&format!("db restore copy --from shop --at {moment}")));
    assert_eq!(sql(&copy, "SELECT count(*) FROM t"), "100");
    cluster.run("db drop copy --purge");
    cluster.run(&hers(&format!("db rewind shop --to {moment}")));
    for node in 0..6 {
        let count = || try_sql(&cluster.url_at(&url, node), "SELECT count(*) FROM t").ok();
        assert_eq!(eventually("the earlier rows", count), "100");
    }
    cluster.run("db backup shop");
    sql(&url, "INSERT INTO t DEFAULT VALUES");

    let address = |it: &Cluster| text(&it.json("local status")["address"]);
    let restored = || {
        let new = Cluster::start();
        _ = new.command(&format!("fleet restore --from {}", place.address)).output();
        try_sql(&url.replace(&address(&cluster), &address(&new)), "SELECT count(*) FROM t")
            .ok()
            .filter(|it| it == "101")
            .map(|_| new)
    };
    let new = eventually("the last commit to be archived", restored);
    assert_eq!(text(&new.json(&hers("db show shop"))["customer"]), "ann");
}

#[test]
fn the_databases_of_a_cell_that_was_given_up_do_not_come_back_with_the_fleet() {
    let (cluster, place) =
        (Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB"), Place::new());
    cluster.run(&format!("fleet backups --to {}", place.address));
    for (cell, name) in ["kept", "ended"].into_iter().enumerate() {
        sql(&cluster.create(name), "CREATE TABLE t AS SELECT 1");
        cluster.run(&format!("db move {name} --cell {cell} --wait"));
        cluster.run(&format!("db backup {name}"));
    }
    let restores = |names: &[&str]| {
        let new = Cluster::start_with("--nodes 1");
        _ = new.command(&format!("fleet restore --from {}", place.address)).output();
        let all = new.json("db list");
        all.as_array()
            .unwrap()
            .iter()
            .map(|it| text(&it["name"]))
            .eq(names.iter().copied())
            .then_some(())
    };
    eventually("both to be archived", || restores(&["ended", "kept"]));
    let (lost, survivor) = (nodes_in(&cluster, 1), nodes_in(&cluster, 0)[0]);
    lost.iter().for_each(|&node| cluster.kill(node));
    eventually("its name to be free", || {
        forget_all(&cluster, survivor, &lost);
        let mut restore = through(
            &cluster,
            survivor,
            &format!("db restore ended --from {}/ended", place.address),
        );
        restore.output().unwrap().status.success().then_some(())
    });
    success(&mut through(&cluster, survivor, "db drop ended"));
    eventually("the drop to be archived", || restores(&["kept"]));
}

#[test]
fn a_rewind_in_a_fleet_from_an_older_format_brings_no_password_back() {
    let (cluster, place) = (start_on_sample(Format::EIGHT), Place::new());
    cluster.run(&format!("fleet backups --to {} --every 1d", place.address));
    let url = cluster.create("shop");
    cluster.run("db backup shop");
    cluster.run("db rewind shop --to latest");
    let run = |statement| eventually(statement, || try_sql(&url, statement).ok());
    run("CREATE USER ann PASSWORD 'old'");
    cluster.run("db backup shop");
    let moment = jiff::Timestamp::now();
    thread::sleep(std::time::Duration::from_secs(2));
    run("ALTER ROLE ann PASSWORD 'new'");
    cluster.run(&format!("db rewind shop --to {moment}"));
    let login = |password| {
        let url = format!("postgres://ann:{password}@{}", url.split_once('@').unwrap().1);
        try_sql(&url, "SELECT 1").ok()
    };
    eventually("the present password", || login("new"));
    assert_eq!(login("old"), None);
}

#[test]
fn the_fleet_comes_back_with_the_roots_tokens_though_a_cell_that_missed_a_revocation_has_saved_last()
 {
    let (cluster, place) =
        (Cluster::start_with("--nodes 9 --cell-nodes 3 --node-memory 1GB"), Place::new());
    cluster.run(&format!("fleet backups --to {}", place.address));
    let (rest, far) = ([0, 1].map(|it| nodes_in(&cluster, it)).concat(), nodes_in(&cluster, 2));
    let at_root = |words: &str| success(&mut through(&cluster, rest[0], words));
    let leaked = cluster.json("token create --operator");
    let restores = |tokens: &[(&str, bool)]| {
        let new = Cluster::start_with("--nodes 1");
        new.command(&format!("fleet restore --from {}", place.address)).output().unwrap();
        let works = |token| {
            new.command(&format!("db list --token {token}")).output().unwrap().status.success()
        };
        tokens.iter().all(|&(token, should)| works(token) == should).then_some(())
    };
    let far_lists = || {
        let is_far = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("2-");
        place.lists().into_iter().filter(is_far)
    };
    let saved_at = || far_lists().filter_map(|it| it.metadata().ok()?.modified().ok()).max();
    eventually("the far cell's list", saved_at);
    far.iter().for_each(|&node| cluster.kill(node));
    let before = saved_at();
    at_root(&format!("token revoke {}", text(&leaked["id"])));
    let (leaked, fresh) = (text(&leaked["token"]), at_root("token create --operator"));
    let tokens = [(&*leaked, false), (&*fresh, true)];
    eventually("the revocation to be archived", || restores(&tokens));
    rest.iter().for_each(|&node| cluster.kill(node));
    // It saves none that the place has already.
    far_lists().for_each(|it| fs::remove_file(it).unwrap());
    far.iter().for_each(|&node| cluster.restart(node));
    eventually("the far cell to save its list again", || (saved_at() > before).then_some(()));
    far.iter().for_each(|&node| cluster.kill(node));
    assert_eq!(restores(&tokens), Some(()));
}

/// A list is removed only after its successor is written, so one that is seen to lack it twice was saved without it.
#[test]
fn a_database_that_changes_cells_is_in_some_archived_list_throughout() {
    let (cluster, place) =
        (Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB"), Place::new());
    cluster.run(&format!("fleet backups --to {}", place.address));
    cluster.create("wanderer");
    let lists =
        || place.lists().into_iter().map(|it| fs::read(it).ok()).collect::<Option<Vec<_>>>();
    let holders = |lists: &[Vec<u8>]| {
        lists.iter().filter(|it| it.windows(8).any(|it| it == b"wanderer")).count()
    };
    eventually("its first list", || lists().filter(|it| holders(it) == 1));
    for _ in 0..4 {
        let to = 1 - cluster.show("wanderer")["cell"].as_u64().unwrap();
        cluster.run(&format!("db move wanderer --cell {to}"));
        let is_handed_on = |path: &PathBuf| {
            let has_it = fs::read(path).is_ok_and(|it| holders(&[it]) == 1);
            has_it == path.file_name().unwrap().to_string_lossy().starts_with(&format!("{to}-"))
        };
        eventually("the new cell's list to be the only one", || {
            if let Some(seen) = lists().filter(|it| holders(it) == 0) {
                assert_ne!(Some(seen), lists(), "no list has it");
            }
            place.lists().iter().all(is_handed_on).then_some(())
        });
        cluster.run(&format!("db move wanderer --cell {to} --wait"));
    }
}

#[test]
fn a_database_that_keeps_changing_cells_waits_for_no_former_move() {
    let (cluster, place) =
        (Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB"), Place::new());
    cluster.run(&format!("fleet backups --to {}", place.address));
    cluster.create("wanderer");
    for _ in 0..14 {
        let to = 1 - cluster.show("wanderer")["cell"].as_u64().unwrap();
        let began = std::time::Instant::now();
        cluster.run(&format!("db move wanderer --cell {to} --wait"));
        // A cell waits 20 s for the other's list, and a move takes two.
        assert!(began.elapsed().as_secs() < 18, "{:?}", began.elapsed());
    }
}
