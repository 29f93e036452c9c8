//! What the database must hold after a run, going by what it acknowledged.
//!
//! The ledger opens with the database's totals and adds each acknowledged commit, so a commit that
//! is lost, doubled, or applied after it was refused leaves the two apart.
//!
//! A commit whose outcome is unknown is settled by looking for it. Every transaction writes a date
//! that no other does, and the audit looks for those dates in the same snapshot in which it reads the
//! totals. That asks nothing special of the server, and adds no statement to the workload.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rust_decimal::Decimal;
use serde::Serialize;
use tokio_postgres::{Client, IsolationLevel, Transaction};

use super::input::District;
use super::{DISTRICTS, ITEMS, Scale};
use crate::database::Database;

const AUDIT_PATIENCE: Duration = Duration::from_secs(60);

/// What one commit does to the totals.
pub enum Effect {
    /// `supplied` holds each line's warehouse and quantity.
    Ordered {
        district: District,
        order: i32,
        date: SystemTime,
        supplied: Vec<(i32, i32)>,
    },
    Paid {
        district: District,
        amount: Decimal,
        date: SystemTime,
    },
    Delivered {
        orders: Vec<(District, i32)>,
        date: SystemTime,
    },
}

pub struct Ledger {
    warehouses: i32,
    pub scale: Scale,
    books: Mutex<Books>,
}

struct Books {
    expected: Totals,
    /// The highest acknowledged in each district.
    last_orders: BTreeMap<District, i32>,
    acknowledged: u64,
    in_doubt: Vec<Effect>,
    last_date: SystemTime,
}

impl Ledger {
    pub async fn open(database: &Database) -> Result<Ledger> {
        let mut client = database.connect().await?;
        let expected = Totals::read(&snapshot(&mut client).await?).await;
        let expected = expected.context("read the totals (has `tpcc load` been run?)")?;
        let warehouses = expected.stocks.len() as i32;
        let complete = expected.districts.len() as i32 == warehouses * DISTRICTS;
        ensure!(warehouses > 0 && complete, "the population is incomplete: run `tpcc load`");
        let last_orders = expected
            .districts
            .iter()
            .map(|(district, totals)| (*district, totals.orders))
            .collect();
        let books = Books {
            expected,
            last_orders,
            acknowledged: 0,
            in_doubt: vec![],
            last_date: UNIX_EPOCH,
        };
        let items: i32 = client.query_one("SELECT max(i_id) FROM item", &[]).await?.get(0);
        Ok(Ledger { warehouses, scale: Scale { shrink: ITEMS / items }, books: Mutex::new(books) })
    }

    pub fn warehouses(&self) -> i32 {
        self.warehouses
    }

    /// About now, and at least a microsecond after the one before.
    pub fn unique_date(&self) -> SystemTime {
        let now = SystemTime::now();
        let mut books = self.books.lock();
        books.last_date = now.max(books.last_date + Duration::from_micros(1));
        books.last_date
    }

    /// A transaction whose first statement is sent after this call must see that order.
    pub fn last_order(&self, district: District) -> i32 {
        self.books.lock().last_orders[&district]
    }

    pub fn acknowledge(&self, effect: &Effect) {
        let mut books = self.books.lock();
        books.expected.add(effect);
        books.acknowledged += 1;
        if let Effect::Ordered { district, order, .. } = effect {
            books.last_orders.entry(*district).and_modify(|last| *last = *order.max(last));
        }
    }

    pub fn doubt(&self, effect: Effect) {
        self.books.lock().in_doubt.push(effect);
    }

    /// Settles what is in doubt, and adds to `wrong` each total that the database has otherwise.
    pub async fn audit(&self, database: &Database, wrong: &mut Vec<String>) -> Result<Audit> {
        let (mut expected, in_doubt, acknowledged) = {
            let mut books = self.books.lock();
            (books.expected.clone(), std::mem::take(&mut books.in_doubt), books.acknowledged)
        };
        let mut client = database.connect_within(AUDIT_PATIENCE).await?;
        let snapshot = snapshot(&mut client).await?;
        let mut audit = Audit { acknowledged, in_doubt: in_doubt.len(), found_committed: 0 };
        for effect in &in_doubt {
            if effect.happened(&snapshot).await? {
                expected.add(effect);
                audit.found_committed += 1;
            }
        }
        let found = Totals::read(&snapshot).await?;
        wrong.extend(differences("", &expected.districts, &found.districts));
        wrong.extend(differences("the stock of warehouse ", &expected.stocks, &found.stocks));
        Ok(audit)
    }
}

async fn snapshot(client: &mut Client) -> Result<Transaction<'_>> {
    let builder = client.build_transaction().isolation_level(IsolationLevel::RepeatableRead);
    Ok(builder.read_only(true).start().await?)
}

fn differences<K: Ord + fmt::Debug, V: PartialEq + fmt::Debug>(
    subject: &str,
    expected: &BTreeMap<K, V>,
    found: &BTreeMap<K, V>,
) -> impl Iterator<Item = String> {
    expected.iter().filter_map(move |(key, totals)| match found.get(key) {
        Some(found) if found == totals => None,
        Some(found) => Some(format!("{subject}{key:?} has {found:?}, but {totals:?} committed")),
        None => Some(format!("{subject}{key:?} is gone")),
    })
}

impl Effect {
    async fn happened(&self, snapshot: &Transaction<'_>) -> Result<bool> {
        let traces = match self {
            Effect::Ordered { district, order, date, .. } => {
                let query = "SELECT 1 FROM orders
                    WHERE o_w_id = $1 AND o_d_id = $2 AND o_id = $3 AND o_entry_d = $4";
                snapshot.query(query, &[&district.warehouse, &district.id, order, date]).await?
            }
            Effect::Paid { date, .. } => {
                snapshot.query("SELECT 1 FROM history WHERE h_date = $1", &[date]).await?
            }
            Effect::Delivered { orders, date } => {
                let Some((district, order)) = orders.first() else { return Ok(false) };
                let query = "SELECT 1 FROM order_line
                    WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3 AND ol_delivery_d = $4";
                snapshot.query(query, &[&district.warehouse, &district.id, order, date]).await?
            }
        };
        Ok(!traces.is_empty())
    }
}

/// Counters that each kind of commit moves. The consistency conditions tie the rest to them.
#[derive(Clone, Default)]
struct Totals {
    districts: BTreeMap<District, DistrictTotals>,
    stocks: BTreeMap<i32, StockTotals>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct DistrictTotals {
    orders: i32,
    undelivered: i64,
    paid: Decimal,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct StockTotals {
    lines: i64,
    remote_lines: i64,
    quantity: i64,
}

impl Totals {
    async fn read(snapshot: &Transaction<'_>) -> Result<Totals> {
        let mut totals = Totals::default();
        let districts = "
            SELECT d_w_id, d_id, d_next_o_id - 1, d_ytd,
                (SELECT count(*) FROM new_order WHERE no_w_id = d_w_id AND no_d_id = d_id)
            FROM district";
        for row in snapshot.query(districts, &[]).await? {
            let district = District { warehouse: row.try_get(0)?, id: row.try_get(1)? };
            let (orders, paid, undelivered) = (row.try_get(2)?, row.try_get(3)?, row.try_get(4)?);
            totals.districts.insert(district, DistrictTotals { orders, undelivered, paid });
        }
        let stocks = "
            SELECT s_w_id, sum(s_order_cnt), sum(s_remote_cnt), sum(s_ytd) FROM stock
            GROUP BY s_w_id";
        for row in snapshot.query(stocks, &[]).await? {
            let (lines, remote_lines, quantity) =
                (row.try_get(1)?, row.try_get(2)?, row.try_get(3)?);
            totals.stocks.insert(row.try_get(0)?, StockTotals { lines, remote_lines, quantity });
        }
        Ok(totals)
    }

    fn add(&mut self, effect: &Effect) {
        match effect {
            Effect::Ordered { district, supplied, .. } => {
                let totals = self.districts.entry(*district).or_default();
                totals.orders += 1;
                totals.undelivered += 1;
                for &(supplier, quantity) in supplied {
                    let stock = self.stocks.entry(supplier).or_default();
                    stock.lines += 1;
                    stock.remote_lines += i64::from(supplier != district.warehouse);
                    stock.quantity += i64::from(quantity);
                }
            }
            Effect::Paid { district, amount, .. } => {
                self.districts.entry(*district).or_default().paid += amount;
            }
            Effect::Delivered { orders, .. } => {
                for (district, _) in orders {
                    self.districts.entry(*district).or_default().undelivered -= 1;
                }
            }
        }
    }
}

/// Counts commits that wrote, those of the warm-up too.
#[derive(Serialize)]
pub struct Audit {
    acknowledged: u64,
    in_doubt: usize,
    found_committed: usize,
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Audit { acknowledged, in_doubt, found_committed } = self;
        write!(f, "Compared the database with {acknowledged} acknowledged commits, ")?;
        write!(f, "and {in_doubt} in doubt, of which {found_committed} had happened.")
    }
}
