//! One shop, varied in ordinary ways by the seed. Every variation can be cut so that only gifts cross.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rookery_control::api::Cut;
use tokio_postgres::Client;

use super::{PARTITIONS, Story, ask, number, play, seeds};
use crate::stack::sql::name;

const CUSTOMERS: usize = 300;
/// One purchase in so many also credits another customer.
const GIFT_ODDS: usize = 50;

#[derive(Debug)]
struct Shop {
    declares_foreign_keys: bool,
    has_descending_index: bool,
    /// Each purchase reads 50 of its customer's notes, and then writes one.
    writes_after_many_reads: bool,
    /// Each customer's basket has the customer's id, and so have the first purchases.
    has_equal_ids: bool,
    has_null_columns: bool,
    has_unique_address: bool,
    chooses_ids: bool,
    /// Each purchase begins with a receipt that names no owner.
    has_header: bool,
    turn: usize,
}

impl Shop {
    fn basket(&self, customer: &str) -> String {
        if self.has_equal_ids {
            customer.to_owned()
        } else {
            format!("{customer} * 7 % {CUSTOMERS} + 1")
        }
    }

    fn script(&self) -> String {
        let when = |is_so, text| if is_so { text } else { "" };
        let id =
            if self.chooses_ids { "id bigint PRIMARY KEY" } else { "id bigserial PRIMARY KEY" };
        let owner =
            format!("customer bigint {}", when(self.declares_foreign_keys, "REFERENCES customer"));
        let parent =
            format!("purchase bigint {}", when(self.declares_foreign_keys, "REFERENCES purchase"));
        let nulls = when(self.has_null_columns, "deleted_by int, legacy text,");
        let address = when(self.has_unique_address, "UNIQUE");
        let order = when(self.has_descending_index, "DESC");
        let (basket, notes) =
            (self.basket("id"), if self.writes_after_many_reads { 50 } else { 1 });
        format!(
            "CREATE TABLE customer ({id}, {nulls} address text {address}, points int DEFAULT 0);
            CREATE TABLE basket ({id}, {nulls} {owner}, visits int DEFAULT 0);
            CREATE TABLE note ({owner}, number int, reads int DEFAULT 0, PRIMARY KEY (customer, number));
            CREATE TABLE receipt ({id}, {nulls} total int);
            CREATE TABLE purchase ({id}, {nulls} {owner}, receipt bigint);
            CREATE TABLE line ({id}, {nulls} {parent});
            CREATE INDEX ON purchase (customer {order}, id {order});
            CREATE INDEX ON line (purchase);
            INSERT INTO customer (id, address) SELECT n, n || '@example.com' FROM generate_series(1, {CUSTOMERS}) n;
            INSERT INTO basket (id, customer) SELECT {basket}, id FROM customer;
            INSERT INTO note SELECT id, n FROM customer, generate_series(1001, 1000 + {notes}) n"
        )
    }

    async fn insert(&self, client: &Client, table: &str, columns: &str, values: String) -> i64 {
        let (id, chosen) = if self.chooses_ids {
            ("id, ", format!("{}, ", self.turn))
        } else {
            Default::default()
        };
        number(
            client,
            &format!("INSERT INTO {table} ({id}{columns}) VALUES ({chosen}{values}) RETURNING id"),
        )
        .await
    }

    async fn sell(&mut self, it: &Story, client: &Client, purchases: usize) {
        for _ in 0..purchases {
            self.turn += 1;
            let [any, friend] = [(); 2].map(|()| 1 + it.fleet.dice().below(CUSTOMERS));
            // Without foreign keys, nothing tells ids apart until some have differed.
            let in_step = if self.declares_foreign_keys { CUSTOMERS } else { CUSTOMERS * 4 / 5 };
            let who = if self.has_equal_ids && self.turn <= in_step { self.turn } else { any };
            let basket = if self.has_equal_ids { who } else { who * 7 % CUSTOMERS + 1 };
            let run = async |sql: String| drop(ask(client, &sql).await.unwrap());
            let credit =
                |who| run(format!("UPDATE customer SET points = points + 1 WHERE id = {who}"));
            run("BEGIN".into()).await;
            let mut receipt = "NULL".to_owned();
            if self.has_header {
                receipt = self.insert(client, "receipt", "total", "5000".into()).await.to_string();
            }
            credit(who).await;
            run(format!("UPDATE basket SET visits = visits + 1 WHERE id = {basket}")).await;
            run(format!("SELECT id FROM purchase WHERE customer = {who} ORDER BY id DESC LIMIT 3"))
                .await;
            if self.writes_after_many_reads {
                let numbers = Vec::from_iter((1001..=1050).map(|it| it.to_string())).join(", ");
                run(format!(
                    "SELECT reads FROM note WHERE customer = {who} AND number IN ({numbers})"
                ))
                .await;
                run(format!(
                    "UPDATE note SET reads = reads + 1 WHERE customer = {who} AND number = 1050"
                ))
                .await;
            }
            let purchase = self
                .insert(client, "purchase", "customer, receipt", format!("{who}, {receipt}"))
                .await;
            self.insert(client, "line", "purchase", purchase.to_string()).await;
            if self.turn.is_multiple_of(GIFT_ODDS) {
                credit(friend).await;
            }
            run("COMMIT".into()).await;
        }
    }
}

/// `has_header` is given the toss, and has the last word.
async fn vary(it: Story, has_header: impl FnOnce(bool) -> bool) {
    let toss = || it.fleet.dice().one_in(2);
    let mut shop = Shop {
        declares_foreign_keys: toss(),
        has_descending_index: toss(),
        writes_after_many_reads: toss(),
        has_equal_ids: toss(),
        has_null_columns: toss(),
        has_unique_address: toss(),
        chooses_ids: toss(),
        has_header: has_header(toss()),
        turn: 0,
    };
    let client = it.connect().await;
    ask(&client, &shop.script()).await.unwrap();
    shop.sell(&it, &client, it.fleet.dice().pick(&[280, 360, 500])).await;
    it.split(Cut::Workload).await;
    // Gateways learn their routes, and key maps are built.
    shop.sell(&it, &client, 80).await;
    let crossing = it.crossing(shop.sell(&it, &client, 200)).await;
    let explain = it
        .stack
        .about(&it.fleet, name(0), |it, name| async move { it.explain_database(&name).await });
    let explained = explain.await.unwrap().unwrap();
    let predicted = explained.predicted.unwrap().cross_partition_share;
    let best = (1.0 - 1.0 / PARTITIONS as f64) / GIFT_ODDS as f64;
    assert!(
        crossing <= best + 0.02 && (crossing - predicted).abs() <= 0.03,
        "{crossing} cross, and {predicted} were to: {shop:?}\n{:#?}",
        Vec::from_iter(
            explained
                .tables
                .iter()
                .map(|it| format!("{}: {} ({:?})", it.name, it.placement, it.reason))
        )
    );
}

#[test]
fn ordinary_variations_of_a_schema_are_cut_near_the_best_and_as_predicted() {
    for seed in seeds(10) {
        let had_header = Arc::new(AtomicBool::new(false));
        let noted = had_header.clone();
        let as_tossed = move |toss| {
            noted.store(toss, Ordering::Relaxed);
            toss
        };
        play(seed, |it| vary(it, as_tossed));
        if had_header.load(Ordering::Relaxed) {
            play(seed, |it| vary(it, |_| false));
        }
    }
}
