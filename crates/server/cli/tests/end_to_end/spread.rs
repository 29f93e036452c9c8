//! SQL on a split tenant: where a declared layout puts rows, and the work that is sent to them.

use serde_json::json;

use crate::altering::on_both;
use crate::harness::{Cluster, connect, sql};

const SHOP: &str = "
    create table product (id int primary key, name text);
    create table setting (name text primary key, value text);
    create table customer (region int, id int, name text, primary key (region, id));
    create index on customer (name);
    create table note (id int primary key, region int8, text text);
    create table address (id int, region int, customer int, primary key (region, id),
        foreign key (region, customer) references customer);
    create table purchase (id int primary key, region int);
    create table line (purchase int references purchase, n int, product int references product);
    insert into product values (1, 'pen');
    insert into customer select n % 8, n, 'c' || n from generate_series(0, 79) n;
    insert into note select n, n % 8 from generate_series(0, 79) n;
    insert into address select n, n % 8, n from generate_series(0, 79) n;
    insert into purchase select n, n % 8 from generate_series(0, 79) n;
    insert into line select n, 1, 1 from generate_series(0, 79) n";

#[test]
fn a_declared_layout_keeps_each_family_in_one_partition() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SHOP);
    let by_region = json!({"by": {"columns": ["region"], "map": "region"}});
    let layout = json!({
        "maps": {"region": {
            "rule": {"ranges": [{"values": [0], "partition": 0}, {"values": [4], "partition": 1}]},
            "families": [{"values": ["2"], "partition": 2}],
        }},
        "tables": {
            "product": "copied",
            "setting": {"whole": 2},
            "customer": by_region,
            "note": by_region,
            "public.purchase": by_region,
            "address": {"with_parent": "customer"},
            "line": {"with_parent": "line_purchase_fkey"},
        },
    });
    cluster.run(&cluster.split_command("shop", &layout));
    let crossings = |statements: &str| {
        let count = || cluster.json("db show shop")["committed_cross_partition"].as_u64().unwrap();
        let before = count();
        sql(&url, statements);
        count() - before
    };
    let rename = |id: i32| {
        format!("update customer set name = 'x' where (region, id) = ({}, {id});", id % 8)
    };
    for id in [9, 10, 13] {
        let family = format!(
            "update note set text = 'x' where id = {id};
            update address set customer = {id} where (region, id) = ({region}, {id});
            insert into line select id, 2, 1 from purchase where id = {id}",
            region = id % 8
        );
        assert_eq!(crossings(&(rename(id) + &family)), 0, "customer {id}");
    }
    assert_eq!(crossings(&(rename(0) + &rename(3))), 0);
    assert_eq!(crossings(&(rename(3) + &rename(4))), 1);
    assert_eq!(crossings(&(rename(1) + &rename(2))), 1);
    assert_eq!(crossings(&(rename(2) + "insert into setting values ('a', 'b')")), 0);
    assert_eq!(sql(&url, "select count(*) from line join purchase on id = purchase"), "83");
}

#[test]
fn a_layout_that_does_not_fit_the_schema_is_refused() {
    let cluster = Cluster::start();
    sql(&cluster.create("shop"), SHOP);
    let by = |column: &str| json!({"by": {"columns": [column], "map": "m"}});
    let ranges = |starts: [&str; 2]| {
        let starts = starts.map(|start| json!({"values": [start], "partition": 0}));
        json!({"maps": {"m": {"rule": {"ranges": starts}}}, "tables": {"note": by("region")}})
    };
    for (layout, reason) in [
        (json!({"tables": {"note": by("regoin")}}), "no column regoin"),
        (json!({"tables": {"note": by("region")}}), "no map called m"),
        (json!({"tables": {"note": {"whole": 3}}}), "no partition 3"),
        (json!({"tables": {"note": {"with_parent": "customer"}}}), "no foreign key"),
        (json!({"tables": {"line": {"with_parent": "product"}, "product": "copied"}}), "is copied"),
        (json!({"maps": {"m": {}}, "tables": {"note": by("id"), "product": by("name")}}), "types"),
        (ranges(["5", "4"]), "ascending"),
        (ranges(["1", "two"]), "invalid input syntax"),
    ] {
        cluster.refuses(&cluster.split_command("shop", &layout), reason);
    }
}

/// Enough that each of two partitions needs several calls for its share.
const SALES: &str = "
    create table sale (id int primary key, shop int, price numeric, note text, at timestamp);
    create index on sale (shop);
    insert into sale select n, nullif(n % 7, 0), n % 1000 / 4.0, md5(n::text),
        timestamp '2020-01-01' + n * interval '1 hour' from generate_series(1, 30000) n;
    alter table sale add column tax int default 3";

#[test]
fn work_that_is_sent_to_the_partitions_gives_the_same_answers() {
    let cluster = Cluster::start();
    let [whole, split] = ["whole", "split"].map(|name| cluster.create(name));
    cluster.run("db split split --partitions 2 --by hash --wait");
    for statements in [
        SALES,
        "select count(*), sum(price), avg(tax), min(note), max(at), stddev(shop) from sale",
        "select shop, count(*) filter (where price > 9), sum(price * tax) from sale group by 1 order by 1",
        "select id % 5000 as k, sum(id) from sale where note like 'a%' group by k order by 2, 1 limit 3",
        "select count(*), sum(id) from sale where note = 'none'",
        "select count(*), sum(id) from sale where id < 20000 or id > 29000 or id = 25000",
        "select count(*) from sale where shop = 3",
        "select count(distinct shop), string_agg(note, '') from sale where id % 9000 = 0",
        "select id, tax from sale where price = 0 and shop in (1, 2) order by id",
        "select id from sale where id % 9001 = 0 order by id desc limit 2",
        "select id from sale where shop is distinct from 1 order by shop desc, price, id limit 4 offset 9",
        "select id from sale where id % 2 = (select 1) order by note limit 3",
        "set time zone 'Asia/Tokyo'; select count(*) from sale where at::timestamptz < '2021-01-01Z'",
        "select s, (select max(id) from sale where id % 100 = s) from generate_series(1, 3) s",
        "update sale set tax = 0 where note < '01'; select sum(tax), count(note) from sale",
    ] {
        assert_eq!(sql(&split, statements), sql(&whole, statements), "{statements}");
    }
    for query in [
        "select sum(1 / (id - 20000)) from sale",
        "select id from sale where 1 / (id - 20000) = 7",
        "select id from sale order by 1 / (id - 20000) limit 1",
    ] {
        let error = connect(&split).unwrap().batch_execute(query).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "22012", "{query}");
    }

    let rows_fetched = |query: &str| -> u32 {
        let plan = sql(&split, &format!("explain (analyze, summary off) {query}"));
        plan.rsplit("actual rows=").next().unwrap().trim_end_matches(')').parse().unwrap()
    };
    let partitions = |statement: &str| {
        let plan = sql(&split, &format!("explain {statement}"));
        let line = plan.lines().find(|line| line.starts_with("Partitions")).unwrap();
        line.split(" (").next().unwrap().to_owned()
    };
    assert_eq!(partitions("select * from sale where id = 5"), "Partitions read: at most 1 of 2");
    assert_eq!(partitions("select * from sale where id > 5"), "Partitions read: at most 2 of 2");
    assert_eq!(partitions("analyze select sum(id) from sale"), "Partitions touched: 2 of 2");
    for id in 1..5 {
        let update = format!("analyze update sale set tax = 1 where id = {id}");
        assert_eq!(partitions(&update), "Partitions touched: 1 of 2");
    }
    assert!(rows_fetched("select shop, sum(price) from sale group by shop") < 100);
    assert!(rows_fetched("select id from sale order by price limit 3") < 100);
}

#[test]
fn a_lock_is_free_as_soon_as_its_holder_is_told_that_it_has_ended() {
    on_both(|url| {
        sql(
            url,
            "create table job (id int primary key); insert into job values (1), (2), (3), (4)",
        );
        let mut clients = [connect(url).unwrap(), connect(url).unwrap()];
        for round in 0..200 {
            let take = "begin; select from job for update nowait";
            let ending = ["commit", "rollback"][round / 2 % 2];
            clients[round % 2].batch_execute(take).unwrap();
            clients[round % 2].batch_execute(ending).unwrap();
        }
    });
}

#[test]
fn locking_without_waiting_is_not_refused_for_a_move() {
    let cluster = Cluster::start();
    let url = cluster.create("jobs");
    sql(
        &url,
        "create table job (id int primary key); insert into job select generate_series(1, 3000)",
    );
    std::thread::scope(|scope| {
        let split =
            |count| cluster.run(&format!("db split jobs --partitions {count} --by hash --wait"));
        let moves = scope.spawn(move || [3, 2].map(split));
        let mut client = connect(&url).unwrap();
        for id in (1..=3000).step_by(7).cycle().take_while(|_| !moves.is_finished()) {
            let taken =
                client.batch_execute(&format!("select from job where id = {id} for update nowait"));
            assert_ne!(
                taken.err().and_then(|it| it.code().cloned()).as_ref().map(|it| it.code()),
                Some("55P03")
            );
        }
    });
}
