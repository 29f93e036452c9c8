//! Rows that are keyed by surrogate ids, and so float: new ids, and children under their parents.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::harness::{Cluster, connect, eventually, sql, try_sql};

const SCHEMA: &str = "
    create table task (id serial primary key, team int not null, notes int not null default 0);
    create table note (id serial primary key, task int references task on delete cascade);
    create table step (task int references task on delete cascade, n int, primary key (task, n));
    create table file (id uuid primary key default gen_random_uuid(), task int references task);
    create index on note (task)";

/// Team `n` goes to partition `(n + turn) % partitions`.
fn split(cluster: &Cluster, name: &str, partitions: usize, turn: usize) {
    let team = |n: usize| json!({"values": [n], "partition": (n + turn) % partitions});
    let child = json!({"with_parent": "task"});
    let layout = json!({
        "maps": {"team": {"families": Vec::from_iter((0..4).map(team))}},
        "tables": {
            "task": {"by": {"columns": ["team"], "map": "team"}},
            "note": child, "step": child, "file": child,
        },
    });
    let file = cluster.dir.path().join("layout.json");
    std::fs::write(&file, layout.to_string()).unwrap();
    let layout = file.display();
    cluster.run(&format!("db split {name} --partitions {partitions} --layout {layout} --wait"));
}

#[test]
fn new_ids_and_lists_of_children_need_one_partition() {
    let cluster = Cluster::start();
    let url = cluster.create("work");
    sql(&url, SCHEMA);
    sql(&url, "insert into task (team) select n % 4 from generate_series(1, 8) n");
    sql(&url, "insert into note (task) select id from task");
    split(&cluster, "work", 4, 0);
    let crossings = || cluster.json("db show work")["committed_cross_partition"].as_u64().unwrap();
    let before = crossings();
    for id in 9..13 {
        let new = format!("insert into task (team) values ({}) returning id", id % 4);
        assert_eq!(sql(&url, &new), id.to_string(), "ids have no gaps");
        assert_eq!(sql(&url, &format!("select count(*) from note where task = {id}")), "0");
        for task in [id, id - 8] {
            sql(&url, &format!("insert into note (task) values ({task})"));
            sql(&url, &format!("insert into step values ({task}, 1), ({task}, 2)"));
            sql(&url, &format!("insert into file (task) values ({task})"));
            assert_eq!(sql(&url, &format!("select sum(n) from step where task = {task}")), "3");
        }
        assert_eq!(sql(&url, &format!("select count(*) from note where task = {}", id - 8)), "2");
    }
    assert_eq!(crossings(), before);

    let duplicate = |statement: &str| {
        assert_eq!(try_sql(&url, statement).unwrap_err().code().unwrap().code(), "23505");
    };
    sql(&url, "insert into task values (13, 2)");
    duplicate("insert into task (team) values (1)");
    sql(&url, "insert into task (team) values (3); select setval('task_id_seq', 13)");
    duplicate("insert into task (team) values (1)");
    duplicate(
        "insert into task select nextval('task_id_seq'), 0 union all select currval('task_id_seq'), 1",
    );
}

/// Ids are few, so that most statements meet what others have done.
fn any_statement(dice: &mut StdRng) -> String {
    let [task, other] = [(); 2].map(|()| dice.random_range(1..24));
    let (team, n) = (dice.random_range(0..4), dice.random_range(0..3));
    match dice.random_range(0..18) {
        0..3 => format!("insert into task (team) values ({team}) returning id"),
        3 => format!("insert into task values ({task}, {team})"),
        4 => format!("select setval('task_id_seq', {task})"),
        5 => format!("delete from task where id in ({task}, {other})"),
        6 => format!("delete from task where id > {task}"),
        7 => format!("update task set team = {team} where id = {task}"),
        8 => format!("update task set id = {other}, team = {team} where id = {task}"),
        9 | 10 => format!("insert into note (task) values ({task}), (nullif({other} % 9, 0))"),
        11 => format!("insert into step values ({task}, {n})"),
        12 => format!("update note set task = {other} where task = {task}"),
        13 => format!("delete from step where task = {task} and n = {n}"),
        14 => format!("select n from step where task = {task} order by n"),
        15 => format!(
            "insert into task select {task}, {team} from note where task = {task} limit 1
            on conflict do nothing"
        ),
        _ => format!("select count(*), sum(id) from note where task = {task}"),
    }
}

#[test]
fn orphans_reused_ids_and_moves_give_the_answers_of_a_whole_tenant() {
    let cluster = Cluster::start();
    let urls = ["whole", "work"].map(|name| cluster.create(name));
    let mut clients = urls.each_ref().map(|url| connect(url).unwrap());
    let mut both = |statements: &str| {
        let [whole, split] = clients.each_mut().map(|client| {
            let rows = client.simple_query(statements).map_err(|it| it.code().cloned());
            format!("{rows:?}")
        });
        assert_eq!(split, whole, "{statements}");
    };
    both(SCHEMA);
    let dice = &mut StdRng::seed_from_u64(1);
    let keys = ["note", "step"].map(|it| (it, format!("constraint {it}_task_fkey")));
    for (round, partitions) in [4, 3, 3, 4].into_iter().enumerate() {
        split(&cluster, "work", partitions, round);
        // A declared layout needs the foreign keys, and orphans need them gone.
        keys.iter().for_each(|(table, key)| both(&format!("alter table {table} drop {key}")));
        for _ in 0..150 {
            both(&[(); 3].map(|()| any_statement(dice))[..dice.random_range(1..=3)].join(";"));
        }
        for (table, key) in &keys {
            both(&format!(
                "alter table {table} add {key} foreign key (task) references task not valid"
            ));
        }
    }
    both("select * from task order by id; select * from note order by id");
}

#[test]
fn no_id_is_given_twice_and_no_child_is_lost_while_clients_race_through_moves_and_a_crash() {
    let cluster = Cluster::start();
    let url = cluster.create("work");
    sql(&url, SCHEMA);
    split(&cluster, "work", 4, 0);
    let stop = AtomicBool::new(false);
    let race = |seed| {
        let (dice, mut client) = (&mut StdRng::seed_from_u64(seed), connect(&url));
        while !stop.load(Ordering::Relaxed) {
            let team = dice.random_range(0..4);
            let near =
                format!("(select last_value + {} from task_id_seq)", dice.random_range(-6..4));
            let statement = match dice.random_range(0..40) {
                0 => format!("select setval('task_id_seq', greatest({near}, 1))"),
                1..5 => format!("insert into task values ({near}, {team})"),
                5..25 => format!("insert into task (team) values ({team})"),
                _ => format!(
                    "with t as (update task set notes = notes + 1 where id = {near} returning id)
                    insert into note (task) select id from t"
                ),
            };
            if client
                .as_mut()
                .map_or(true, |it| it.batch_execute(&statement).is_err() && it.is_closed())
            {
                client = connect(&url);
            }
        }
    };
    thread::scope(|scope| {
        (0..6).for_each(|seed| drop(scope.spawn(move || race(seed))));
        let operator = scope.spawn(|| {
            let await_rows = || {
                let count = || cluster.json("db show work")["committed"].as_u64();
                let wanted = eventually("a count", count) + 400;
                eventually("more commits", || count().filter(|&it| it > wanted));
            };
            await_rows();
            split(&cluster, "work", 3, 1);
            await_rows();
            let leader = cluster.leader("work");
            cluster.kill(leader);
            cluster.restart(leader);
            await_rows();
        });
        let operated = operator.join();
        stop.store(true, Ordering::Relaxed);
        operated.unwrap();
    });
    assert_eq!(sql(&url, "select count(*) - count(distinct id), count(*) > 300 from task"), "0|t");
    let lost =
        "select count(*) from task t where notes <> (select count(*) from note where task = t.id)";
    assert_eq!(sql(&url, lost), "0");
}
