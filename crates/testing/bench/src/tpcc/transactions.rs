//! The five transactions (clauses 2.4.2 to 2.8.2), between their BEGIN and their COMMIT.
//!
//! Each statement waits for the answer to the one before. Every answer is checked as far as it can
//! be on its own, and order ids also against the commits acknowledged before the transaction began.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use rust_decimal::Decimal;
use tokio_postgres::Client;
use tokio_postgres::types::ToSql;

use super::DISTRICTS;
use super::input::{Customer, District, Input, Line, NewOrder, Payment, UNUSED_ITEM};
use super::ledger::{Effect, Ledger};
use super::statements::Statements;

/// Twenty orders of at most fifteen lines.
const RECENT_ITEMS_MAX: i64 = 300;

pub type Row<'a> = &'a [&'a (dyn ToSql + Sync)];

pub struct Transaction<'a> {
    pub client: &'a Client,
    pub sql: &'a Statements,
    pub ledger: &'a Ledger,
    /// Whether all statements see one state. At READ COMMITTED they need not.
    pub is_isolated: bool,
}

pub enum Ending {
    Commit(Effect),
    /// It wrote nothing, but PostgreSQL vouches for its reads only once it commits.
    CommitReads,
    RollBack,
}

impl Transaction<'_> {
    pub async fn run(&self, input: &Input) -> Result<Ending> {
        match input {
            Input::NewOrder(order) => self.new_order(order).await,
            Input::Payment(payment) => self.payment(payment).await,
            Input::OrderStatus { district, customer } => {
                self.order_status(*district, customer).await
            }
            Input::Delivery { warehouse, carrier } => self.delivery(*warehouse, *carrier).await,
            Input::StockLevel { district, threshold } => {
                self.stock_level(*district, threshold).await
            }
        }
    }

    async fn new_order(&self, input: &NewOrder) -> Result<Ending> {
        let Transaction { client, sql, ledger, .. } = self;
        let NewOrder { district, customer, lines } = input;
        let District { warehouse: w, id: d } = district;
        let date = ledger.unique_date();

        let acknowledged = ledger.last_order(*district);
        let order: i32 = client.query_one(&sql.take_order_id, &[w, d]).await?.try_get(0)?;
        ensure!(order > acknowledged, "got order id {order} after {acknowledged} had committed");
        client.query_one(&sql.read_terms, &[w, d, customer]).await?;

        let count = lines.len() as i32;
        let all_local = i32::from(lines.iter().all(|line| line.supplier == *w));
        let header: Row = &[w, d, &order, customer, &date, &count, &all_local];
        one(client.execute(&sql.insert_order, header).await?)?;
        one(client.execute(&sql.insert_new_order, &[w, d, &order]).await?)?;

        for (number, Line { item, supplier, quantity }) in (1_i32..).zip(lines) {
            let found = client.query_opt(&sql.read_item, &[item]).await?;
            ensure!(found.is_none() == (*item == UNUSED_ITEM), "wrong about item {item}");
            let Some(found) = found else { return Ok(Ending::RollBack) };
            let amount = found.try_get::<_, Decimal>(0)? * Decimal::from(*quantity);

            let (take, remote) = (&sql.take_stock[*d as usize - 1], i32::from(supplier != w));
            let stock = client.query_one(take, &[supplier, item, quantity, &remote]).await?;
            let (left, info): (i32, &str) = (stock.try_get(0)?, stock.try_get(1)?);
            ensure!((10..=100).contains(&left), "{left} of item {item} are left in stock");

            let line: Row = &[w, d, &order, &number, item, supplier, quantity, &amount, &info];
            one(client.execute(&sql.insert_line, line).await?)?;
        }
        let supplied = lines.iter().map(|line| (line.supplier, line.quantity)).collect();
        Ok(Ending::Commit(Effect::Ordered { district: *district, order, date, supplied }))
    }

    /// The warehouse comes first: it is where payments collide, so the loser has wasted least.
    async fn payment(&self, input: &Payment) -> Result<Ending> {
        let Transaction { client, sql, ledger, .. } = self;
        let Payment { district, customer_district, amount, .. } = input;
        let District { warehouse: w, id: d } = district;
        let District { warehouse: c_w, id: c_d } = customer_district;
        let date = ledger.unique_date();

        let warehouse = client.query_one(&sql.pay_warehouse, &[w, amount]).await?;
        let office = client.query_one(&sql.pay_district, &[w, d, amount]).await?;
        let c = &self.debit(input).await?;

        let names: [&str; 2] = [warehouse.try_get(0)?, office.try_get(0)?];
        let data = names.join("    ");
        let entry: Row = &[c_w, c_d, c, w, d, &date, amount, &data];
        one(client.execute(&sql.insert_history, entry).await?)?;
        Ok(Ending::Commit(Effect::Paid { district: *district, amount: *amount, date }))
    }

    /// Charges a payment to its customer, and says who that is.
    pub async fn debit(&self, input: &Payment) -> Result<i32> {
        let Transaction { client, sql, .. } = self;
        let Payment { district, customer_district, customer, amount } = input;
        let District { warehouse: w, id: d } = district;
        let District { warehouse: c_w, id: c_d } = customer_district;
        let c = &self.identify(*customer_district, customer).await?;
        let account = client.query_one(&sql.debit_customer, &[c_w, c_d, c, amount]).await?;
        if let Customer::LastName(name) = customer {
            ensure!(account.try_get::<_, &str>(3)? == name, "customer {c} is not called {name}");
        }
        if account.try_get::<_, &str>(0)? == "BC" {
            let note = format!("{c} {c_d} {c_w} {d} {w} {amount} ");
            let noted = client.query_one(&sql.note_bad_credit, &[c_w, c_d, c, &note]).await?;
            ensure!(noted.try_get::<_, &str>(0)?.starts_with(&note), "the note is missing");
        }
        Ok(*c)
    }

    async fn order_status(&self, district: District, customer: &Customer) -> Result<Ending> {
        let Transaction { client, sql, .. } = self;
        let District { warehouse: w, id: d } = &district;
        let c = &self.identify(district, customer).await?;
        client.query_one(&sql.read_customer, &[w, d, c]).await?;

        let header = client.query_one(&sql.read_last_order, &[w, d, c]).await?;
        let (order, count): (i32, i32) = (header.try_get(0)?, header.try_get(1)?);
        let carrier: Option<i32> = header.try_get(2)?;
        let lines = client.query(&sql.read_lines, &[w, d, &order]).await?;
        ensure!(
            lines.len() == count as usize,
            "order {order} has {} of {count} lines",
            lines.len()
        );
        for line in lines {
            let delivered: Option<SystemTime> = line.try_get(0)?;
            let agrees = delivered.is_some() == carrier.is_some();
            ensure!(agrees || !self.is_isolated, "saw half of order {order}'s delivery");
        }
        Ok(Ending::CommitReads)
    }

    async fn delivery(&self, warehouse: i32, carrier: i32) -> Result<Ending> {
        let Transaction { client, sql, ledger, .. } = self;
        let date = ledger.unique_date();
        let mut orders = Vec::new();
        for id in 1..=DISTRICTS {
            let (w, d) = (&warehouse, &id);
            let Some(oldest) = client.query_opt(&sql.claim_oldest_order, &[w, d]).await? else {
                continue;
            };
            let order: i32 = oldest.try_get(0)?;
            one(client.execute(&sql.delete_new_order, &[w, d, &order]).await?)?;

            let header = client.query_one(&sql.assign_carrier, &[w, d, &order, &carrier]).await?;
            let (customer, count): (i32, i32) = (header.try_get(0)?, header.try_get(1)?);
            let lines = client.query(&sql.deliver_lines, &[w, d, &order, &date]).await?;
            ensure!(lines.len() == count as usize, "delivered {} of {count} lines", lines.len());
            let amounts = lines.iter().map(|line| line.try_get::<_, Decimal>(0));
            let total: Decimal = amounts.sum::<Result<_, _>>()?;
            one(client.execute(&sql.credit_customer, &[w, d, &customer, &total]).await?)?;
            orders.push((District { warehouse, id }, order));
        }
        Ok(Ending::Commit(Effect::Delivered { orders, date }))
    }

    async fn stock_level(&self, district: District, threshold: &i32) -> Result<Ending> {
        let Transaction { client, sql, ledger, .. } = self;
        let District { warehouse: w, id: d } = &district;
        let acknowledged = ledger.last_order(district);
        let next: i32 = client.query_one(&sql.read_next_order_id, &[w, d]).await?.try_get(0)?;
        ensure!(next > acknowledged, "the next order is {next} after {acknowledged} had committed");

        let counted = client.query_one(&sql.count_low_stock, &[w, d, &next, threshold]).await?;
        let low: i64 = counted.try_get(0)?;
        let possible = if *threshold > 10 { RECENT_ITEMS_MAX } else { 0 };
        ensure!((0..=possible).contains(&low), "{low} items have a stock below {threshold}");
        Ok(Ending::CommitReads)
    }

    /// Of several customers with one last name, the middle one by first name.
    async fn identify(&self, district: District, customer: &Customer) -> Result<i32> {
        let name = match customer {
            Customer::Id(id) => return Ok(*id),
            Customer::LastName(name) => name,
        };
        let District { warehouse: w, id: d } = &district;
        let found = self.client.query(&self.sql.find_customers, &[w, d, name]).await?;
        let middle = found.get(found.len().saturating_sub(1) / 2);
        Ok(middle.with_context(|| format!("nobody is called {name}"))?.try_get(0)?)
    }
}

pub fn one(rows_changed: u64) -> Result<()> {
    ensure!(rows_changed == 1, "a statement changed {rows_changed} rows instead of one");
    Ok(())
}
