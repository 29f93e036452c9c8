//! Where the transactions of a split tenant run: at the partition of their rows, found without asking.

use postgres::Client;
use serde_json::json;

use crate::harness::{Cluster, connect, sql};

/// Wallet `n` floats, in partition `n % 3`. Prices are copied.
fn shop(cluster: &Cluster, wallets: u32) -> String {
    let url = cluster.create("shop");
    sql(
        &url,
        &format!(
            "create table price (id int primary key, coins int);
            create table wallet (id int primary key, bank int, coins int check (coins >= 0));
            insert into price values (1, 5);
            insert into wallet select n, n % 3, 100 from generate_series(1, {wallets}) n"
        ),
    );
    let bank = |n: usize| json!({"values": [n], "partition": n});
    let layout = json!({
        "maps": {"bank": {"families": Vec::from_iter((0..3).map(bank))}},
        "tables": {"wallet": {"by": {"columns": ["bank"], "map": "bank"}}, "price": "copied"},
    });
    cluster.run(&cluster.split_command("shop", &layout));
    url
}

fn number(client: &mut Client, query: &str) -> i32 {
    client.query_typed(query, &[]).unwrap()[0].get(0)
}

#[test]
fn a_few_detours_teach_a_gateway_where_all_floating_rows_are() {
    let cluster = Cluster::start();
    let mut client = connect(&shop(&cluster, 900)).unwrap();
    let read = client.prepare("select bank from wallet where id = $1::text::int").unwrap();
    for wallet in (0..900).map(|turn| 1 + turn * 361 % 900) {
        let bank: i32 = client.query_one(&read, &[&wallet.to_string()]).unwrap().get(0);
        assert_eq!(bank, wallet % 3);
    }
    let probes = cluster.json("db show shop")["lookups_fanned_out"].as_u64().unwrap();
    assert!(probes < 60, "{probes} of 900 lookups asked around");
}

#[test]
fn a_transaction_that_has_only_read_copies_follows_its_rows_and_keeps_what_it_saw() {
    let cluster = Cluster::start();
    let url = shop(&cluster, 3);
    let mut client = connect(&url).unwrap();
    let price = "select coins from price where id = 1";
    let pay = |wallet: i32, coins: i32| {
        format!("update wallet set coins = coins - {coins} where id = {wallet} returning coins")
    };
    let anchored = || {
        let shown = cluster.json("db show shop");
        [0, 1, 2].map(|at| shown["partitions"][at]["committed"].as_u64().unwrap())
    };
    let mut buy = |first: &str, wallets: [i32; 3]| {
        for wallet in wallets {
            client.batch_execute(&format!("begin; {first}; {}; commit", pay(wallet, 5))).unwrap();
        }
    };
    buy(price, [1, 2, 3]);
    buy(price, [1, 2, 3]);
    let before = anchored();
    buy(price, [1, 2, 2]);
    assert_eq!(anchored(), [before[0], before[1] + 1, before[2] + 2]);
    // An answer that cannot be had again keeps its transaction where it began.
    buy("select random()", [1, 3, 3]);
    assert_eq!(anchored(), [before[0], before[1] + 1, before[2] + 5]);

    client.batch_execute(&format!("begin; {price}; savepoint s")).unwrap();
    assert_eq!(client.batch_execute(&pay(1, 500)).unwrap_err().code().unwrap().code(), "23514");
    client.batch_execute(&format!("rollback to s; {}; commit", pay(1, 5))).unwrap();

    // A price that changes meanwhile is not shown, and may not be acted on.
    let balance = |wallet: i32| format!("select coins from wallet where id = {wallet}");
    assert_eq!([1, 2, 3].map(|wallet| number(&mut client, &balance(wallet))), [75, 80, 80]);
    client.batch_execute(&format!("begin; {price}")).unwrap();
    sql(&url, "update price set coins = 6; update wallet set coins = 0 where id = 2");
    assert_eq!([number(&mut client, &balance(2)), number(&mut client, price)], [80, 5]);
    client.batch_execute(&format!("commit; begin; {price}")).unwrap();
    sql(&url, "update price set coins = 7");
    assert_eq!(client.batch_execute(&pay(1, 6)).unwrap_err().code().unwrap().code(), "40001");
}
