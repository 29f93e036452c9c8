//! The initial database (clause 4.3.3), generated in pieces and sent by COPY on many connections.

use std::fmt::{self, Display, Write};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rust_decimal::Decimal;
use serde::Serialize;
use tokio_postgres::Client;

use super::random::{Random, last_name};
use super::{DISTRICTS, Scale};
use crate::database::{Database, Setback};

const SEED: u64 = 0;
const ATTEMPTS_MAX: usize = 5;
const COPY_MESSAGE_BYTES: usize = 64 * 1024;
/// Earlier than any transaction's date, which the ledger relies on.
const LOADED_AT: &str = "2020-01-01 00:00:00";
/// What each customer has paid so far.
const FIRST_PAYMENT: i32 = 10;
const NULL: &str = "\\N";

#[derive(Serialize)]
pub struct Loaded {
    warehouses: i32,
    pub rows: u64,
    copy_seconds: f64,
    /// Indexes, foreign keys and statistics.
    finish_seconds: f64,
}

impl Display for Loaded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Loaded { warehouses, rows, copy_seconds, finish_seconds } = self;
        write!(f, "Copied {warehouses} warehouses ({rows} rows) in {copy_seconds:.1} s; ")?;
        write!(f, "indexes, foreign keys and statistics took {finish_seconds:.1} s.")
    }
}

pub async fn load(
    database: &Database,
    warehouses: i32,
    scale: Scale,
    connections: usize,
) -> Result<Loaded> {
    let client = database.connect().await?;
    run_each(&client, include_str!("tables.sql")).await?;

    let started = Instant::now();
    let pieces = (1..=warehouses).flat_map(|warehouse| {
        let districts = (1..=DISTRICTS).map(move |district| Piece::District(warehouse, district));
        [Piece::Warehouse(warehouse)].into_iter().chain(districts)
    });
    let pieces = Arc::new(Mutex::new([Piece::Items].into_iter().chain(pieces).zip(0..)));
    let loaders = (0..connections).map(|_| {
        let (database, pieces) = (database.clone(), pieces.clone());
        let loader = tokio::spawn(async move {
            let client = database.connect().await?;
            let next = || pieces.lock().next();
            let mut rows = 0;
            while let Some((piece, stream)) = next() {
                for table in piece.generate(&mut Random::new(SEED, stream, scale)) {
                    rows += table.copy(&client).await?;
                }
            }
            anyhow::Ok(rows)
        });
        async { loader.await? }
    });
    let rows = try_join_all(loaders).await?.iter().sum();
    let copy_seconds = started.elapsed().as_secs_f64();

    let started = Instant::now();
    run_each(&client, include_str!("references.sql")).await?;
    let tables =
        "warehouse, district, customer, history, orders, new_order, order_line, item, stock";
    run_each(&client, &format!("VACUUM ANALYZE {tables}")).await?;
    Ok(Loaded { warehouses, rows, copy_seconds, finish_seconds: started.elapsed().as_secs_f64() })
}

/// Each statement is its own transaction.
async fn run_each(client: &Client, script: &str) -> Result<()> {
    for statement in script.split(';').map(str::trim).filter(|statement| !statement.is_empty()) {
        insist(|| client.batch_execute(statement)).await.with_context(|| statement.to_owned())?;
    }
    Ok(())
}

/// A load that outgrows its node is split midway, and told to try again.
async fn insist<T, F>(attempt: impl Fn() -> F) -> Result<T, tokio_postgres::Error>
where
    F: Future<Output = Result<T, tokio_postgres::Error>>,
{
    for _ in 1..ATTEMPTS_MAX {
        match attempt().await {
            Err(error) if Setback::of(&error) == Setback::Retryable => eprintln!("again: {error}"),
            outcome => return outcome,
        }
    }
    attempt().await
}

/// Rows that are generated together.
#[derive(Clone, Copy)]
enum Piece {
    Items,
    /// With its stock.
    Warehouse(i32),
    /// With its customers and their orders.
    District(i32, i32),
}

impl Piece {
    fn generate(self, random: &mut Random) -> Vec<Rows> {
        match self {
            Piece::Items => vec![items(random)],
            Piece::Warehouse(w) => vec![warehouse(random, w), stock(random, w)],
            Piece::District(w, d) => {
                let mut tables = vec![district(random, w, d)];
                tables.extend(customers(random, w, d));
                tables.extend(orders(random, w, d));
                tables
            }
        }
    }
}

/// Rows of one table, in COPY's text format.
struct Rows {
    table: &'static str,
    text: String,
    count: u64,
}

impl Rows {
    fn of(table: &'static str) -> Rows {
        Rows { table, text: String::new(), count: 0 }
    }

    /// Nothing that we generate needs escaping. A field with tabs in it fills several columns.
    fn push(&mut self, fields: &[&dyn Display]) {
        for field in fields {
            write!(self.text, "{field}\t").expect("a string takes any text");
        }
        self.text.pop();
        self.text.push('\n');
        self.count += 1;
    }

    async fn copy(self, client: &Client) -> Result<u64> {
        let Rows { table, text, count } = self;
        let statement = format!("COPY {table} FROM STDIN");
        let text = Bytes::from(text);
        let send = || async {
            let mut sink = std::pin::pin!(client.copy_in(&statement).await?);
            for chunk in text.chunks(COPY_MESSAGE_BYTES) {
                sink.feed(text.slice_ref(chunk)).await?;
            }
            sink.finish().await
        };
        let copied = insist(send).await.with_context(|| statement.clone())?;
        ensure!(copied == count, "{statement} reported {copied} rows of {count}");
        Ok(count)
    }
}

/// Five columns: two streets, city, state and zip.
fn address(random: &mut Random) -> String {
    let [street_1, street_2, city] = [(); 3].map(|()| random.text(10..=20));
    format!("{street_1}\t{street_2}\t{city}\t{}\t{}11111", random.text(2..=2), random.digits(4))
}

fn items(random: &mut Random) -> Rows {
    let mut rows = Rows::of("item");
    for item in 1..=random.scale.items() {
        let (image, name) = (random.number(1..=10_000), random.text(14..=24));
        rows.push(&[
            &item,
            &image,
            &name,
            &random.decimal(100..=10_000, 2),
            &random.product_data(),
        ]);
    }
    rows
}

fn warehouse(random: &mut Random, w: i32) -> Rows {
    let mut rows = Rows::of("warehouse");
    let paid = FIRST_PAYMENT * random.scale.customers() * DISTRICTS;
    let tax = random.decimal(0..=2_000, 4);
    rows.push(&[&w, &random.text(6..=10), &address(random), &tax, &paid]);
    rows
}

fn stock(random: &mut Random, w: i32) -> Rows {
    let mut rows = Rows::of("stock");
    for item in 1..=random.scale.items() {
        let quantity = random.number(10..=100);
        let districts = [(); DISTRICTS as usize].map(|()| random.text(24..=24)).join("\t");
        rows.push(&[&w, &item, &quantity, &districts, &0, &0, &0, &random.product_data()]);
    }
    rows
}

fn district(random: &mut Random, w: i32, d: i32) -> Rows {
    let (mut rows, paid) = (Rows::of("district"), FIRST_PAYMENT * random.scale.customers());
    let (name, tax) = (random.text(6..=10), random.decimal(0..=2_000, 4));
    rows.push(&[&w, &d, &name, &address(random), &tax, &paid, &(random.scale.customers() + 1)]);
    rows
}

fn customers(random: &mut Random, w: i32, d: i32) -> [Rows; 2] {
    let [mut customers, mut history] = ["customer", "history"].map(Rows::of);
    for c in 1..=random.scale.customers() {
        let last = if c <= random.scale.last_names() {
            last_name(c - 1)
        } else {
            random.last_name_to_load()
        };
        let name = format!("{}\tOE\t{last}", random.text(8..=16));
        let contact = format!("{}\t{}", address(random), random.digits(16));
        let credit = if random.percent(10) { "BC" } else { "GC" };
        let terms = format!("{credit}\t50000.00\t{}", random.decimal(0..=5_000, 4));
        let account = "-10.00\t10.00\t1\t0";
        let data = random.text(300..=500);
        customers.push(&[&w, &d, &c, &name, &contact, &LOADED_AT, &terms, &account, &data]);
        history.push(&[&w, &d, &c, &w, &d, &LOADED_AT, &"10.00", &random.text(12..=24)]);
    }
    [customers, history]
}

fn orders(random: &mut Random, w: i32, d: i32) -> [Rows; 3] {
    let [mut orders, mut waiting, mut lines] = ["orders", "new_order", "order_line"].map(Rows::of);
    let mut buyers: Vec<i32> = (1..=random.scale.customers()).collect();
    random.shuffle(&mut buyers);
    for (o, buyer) in (1..).zip(buyers) {
        let delivered = o <= random.scale.orders_delivered();
        let carrier: &dyn Display = if delivered { &random.number(1..=10) } else { &NULL };
        let line_count = random.number(5..=15);
        orders.push(&[&w, &d, &o, &buyer, &LOADED_AT, carrier, &line_count, &1]);
        if !delivered {
            waiting.push(&[&w, &d, &o]);
        }
        for line in 1..=line_count {
            let (date, amount) = match delivered {
                true => (LOADED_AT, Decimal::ZERO),
                false => (NULL, random.decimal(1..=999_999, 2)),
            };
            let (item, info) = (random.number(1..=random.scale.items()), random.text(24..=24));
            lines.push(&[&w, &d, &o, &line, &item, &w, &date, &5, &amount, &info]);
        }
    }
    [orders, waiting, lines]
}
