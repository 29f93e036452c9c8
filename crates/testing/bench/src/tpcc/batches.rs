//! The three transactions that write, for a client that is far from its database.
//!
//! With a statement for each row, New-Order makes about 36 round trips and Delivery 52. Where one
//! takes a millisecond or two, no database answers those in 50 ms. Here each statement takes all of
//! a table's rows at once, and none of the three makes more than ten. The same rows are read and
//! written, and the same answers checked. What every transaction of a warehouse or district changes
//! comes last, so that it is locked for the fewest trips.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rust_decimal::Decimal;
use tokio_postgres::{Client, Statement};

use super::input::{District, Input, Line, NewOrder, Payment, UNUSED_ITEM};
use super::ledger::Effect;
use super::transactions::{Ending, Row, Transaction, one};
use super::{DISTRICTS, Names};

/// Arrays that are joined with this have an element for each district.
const EACH_DISTRICT: &str =
    "(VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10)) AS every (district)";

pub struct Batches {
    read_items: Statement,
    /// One for each district.
    take_stock: Vec<Statement>,
    insert_order: Statement,
    insert_lines: Statement,
    insert_history: Statement,
    claim_oldest_orders: Statement,
    delete_new_orders: Statement,
    assign_carrier: Statement,
    deliver_lines: Statement,
    credit_customers: Statement,
}

impl Batches {
    pub async fn prepare(client: &Client, names: Names) -> Result<Batches> {
        let prepare = async |sql: &str| {
            let sql = names.spell(sql).replace("EACH_DISTRICT", EACH_DISTRICT);
            client.prepare(&sql).await.context(sql)
        };
        let take_stock = (1..=DISTRICTS).map(async |it| prepare(&take_stock(it)).await);
        Ok(Batches {
            read_items: prepare(READ_ITEMS).await?,
            take_stock: try_join_all(take_stock).await?,
            insert_order: prepare(INSERT_ORDER).await?,
            insert_lines: prepare(INSERT_LINES).await?,
            insert_history: prepare(INSERT_HISTORY).await?,
            claim_oldest_orders: prepare(&claim_oldest_orders()).await?,
            delete_new_orders: prepare(DELETE_NEW_ORDERS).await?,
            assign_carrier: prepare(ASSIGN_CARRIER).await?,
            deliver_lines: prepare(DELIVER_LINES).await?,
            credit_customers: prepare(CREDIT_CUSTOMERS).await?,
        })
    }

    pub async fn run(&self, transaction: &Transaction<'_>, input: &Input) -> Result<Ending> {
        match input {
            Input::NewOrder(order) => self.new_order(transaction, order).await,
            Input::Payment(payment) => self.payment(transaction, payment).await,
            &Input::Delivery { warehouse, carrier } => {
                self.delivery(transaction, warehouse, carrier).await
            }
            Input::OrderStatus { .. } | Input::StockLevel { .. } => transaction.run(input).await,
        }
    }

    async fn new_order(&self, transaction: &Transaction<'_>, input: &NewOrder) -> Result<Ending> {
        let Transaction { client, sql, ledger, .. } = transaction;
        let NewOrder { district, customer, lines } = input;
        let District { warehouse: w, id: d } = district;
        let date = ledger.unique_date();

        client.query_one(&sql.read_terms, &[w, d, customer]).await?;
        let [suppliers, items, quantities] = columns(lines.iter());
        let found = client.query(&self.read_items, &[&items]).await?;
        let prices = found.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?)));
        let prices: BTreeMap<i32, Decimal> = prices.collect::<Result<_>>()?;
        for item in &items {
            ensure!(prices.contains_key(item) == (*item != UNUSED_ITEM), "wrong about item {item}");
        }
        let valid = lines.iter().filter(|line| line.item != UNUSED_ITEM);
        let infos = self.take_stock(client, *district, valid.collect()).await?;

        let acknowledged = ledger.last_order(*district);
        let order: i32 = client.query_one(&sql.take_order_id, &[w, d]).await?.try_get(0)?;
        ensure!(order > acknowledged, "got order id {order} after {acknowledged} had committed");
        let count = lines.len() as i32;
        let all_local = i32::from(lines.iter().all(|line| line.supplier == *w));
        let header: Row = &[w, d, &order, customer, &date, &count, &all_local];
        one(client.execute(&self.insert_order, header).await?)?;
        if items.contains(&UNUSED_ITEM) {
            return Ok(Ending::RollBack);
        }

        let amount = |line: &Line| prices[&line.item] * Decimal::from(line.quantity);
        let amounts: Vec<_> = lines.iter().map(amount).collect();
        let infos: Vec<_> = lines.iter().map(|line| &infos[&(line.supplier, line.item)]).collect();
        let rows: Row = &[w, d, &order, &items, &suppliers, &quantities, &amounts, &infos];
        let inserted = client.execute(&self.insert_lines, rows).await?;
        ensure!(inserted == lines.len() as u64, "inserted {inserted} of {count} lines");
        let supplied = lines.iter().map(|line| (line.supplier, line.quantity)).collect();
        Ok(Ending::Commit(Effect::Ordered { district: *district, order, date, supplied }))
    }

    /// Returns each stock's note for the district. A statement changes a row only once, so an item
    /// that was ordered twice takes a second.
    async fn take_stock(
        &self,
        client: &Client,
        District { warehouse, id }: District,
        mut lines: Vec<&Line>,
    ) -> Result<BTreeMap<(i32, i32), String>> {
        let mut infos = BTreeMap::new();
        while !lines.is_empty() {
            let mut last = None;
            let is_first = |line: &mut &Line| {
                last.replace((line.supplier, line.item)) != Some((line.supplier, line.item))
            };
            let [suppliers, items, quantities] = columns(lines.extract_if(.., is_first));
            let wanted: Row = &[&warehouse, &suppliers, &items, &quantities];
            let taken = client.query(&self.take_stock[id as usize - 1], wanted).await?;
            ensure!(taken.len() == items.len(), "took {} of {} items", taken.len(), items.len());
            for row in taken {
                let (item, left): (i32, i32) = (row.try_get(1)?, row.try_get(2)?);
                ensure!((10..=100).contains(&left), "{left} of item {item} are left in stock");
                infos.insert((row.try_get(0)?, item), row.try_get(3)?);
            }
        }
        Ok(infos)
    }

    async fn payment(&self, transaction: &Transaction<'_>, input: &Payment) -> Result<Ending> {
        let Transaction { client, sql, ledger, .. } = transaction;
        let Payment { district, customer_district, amount, .. } = input;
        let District { warehouse: w, id: d } = district;
        let District { warehouse: c_w, id: c_d } = customer_district;
        let date = ledger.unique_date();

        let office = client.query_one(&sql.pay_district, &[w, d, amount]).await?;
        let (c, name): (i32, &str) = (transaction.debit(input).await?, office.try_get(0)?);
        let entry: Row = &[c_w, c_d, &c, w, d, &date, amount, &name];
        one(client.execute(&self.insert_history, entry).await?)?;
        client.query_one(&sql.pay_warehouse, &[w, amount]).await?;
        Ok(Ending::Commit(Effect::Paid { district: *district, amount: *amount, date }))
    }

    async fn delivery(
        &self,
        Transaction { client, ledger, .. }: &Transaction<'_>,
        warehouse: i32,
        carrier: i32,
    ) -> Result<Ending> {
        let (w, date) = (&warehouse, ledger.unique_date());
        let oldest: Vec<Option<i32>> =
            client.query_one(&self.claim_oldest_orders, &[w]).await?.try_get(0)?;
        let orders =
            (1..).zip(&oldest).filter_map(|(id, it)| Some((District { warehouse, id }, (*it)?)));
        let orders: Vec<_> = orders.collect();
        let all = |rows: u64| {
            ensure!(rows == orders.len() as u64, "changed {rows} rows for {} orders", orders.len());
            Ok(())
        };
        all(client.execute(&self.delete_new_orders, &[w, &oldest]).await?)?;

        let headers = client.query(&self.assign_carrier, &[w, &oldest, &carrier]).await?;
        all(headers.len() as u64)?;
        let mut sums = [(0, Decimal::ZERO); DISTRICTS as usize];
        for line in client.query(&self.deliver_lines, &[w, &oldest, &date]).await? {
            let sum = &mut sums[line.try_get::<_, i32>(0)? as usize - 1];
            *sum = (sum.0 + 1, sum.1 + line.try_get::<_, Decimal>(1)?);
        }
        let mut customers = [None::<i32>; DISTRICTS as usize];
        for header in headers {
            let place = header.try_get::<_, i32>(0)? as usize - 1;
            let (delivered, count): (i32, i32) = (sums[place].0, header.try_get(2)?);
            ensure!(delivered == count, "delivered {delivered} of {count} lines");
            customers[place] = header.try_get(1)?;
        }
        let credits: Row = &[w, &&customers[..], &&sums.map(|sum| sum.1)[..]];
        all(client.execute(&self.credit_customers, credits).await?)?;
        Ok(Ending::Commit(Effect::Delivered { orders, date }))
    }
}

/// Suppliers, items and quantities.
fn columns<'a>(lines: impl Iterator<Item = &'a Line>) -> [Vec<i32>; 3] {
    let each = lines.map(|line| (line.supplier, line.item, line.quantity));
    let (suppliers, items, quantities) = each.collect();
    [suppliers, items, quantities]
}

const READ_ITEMS: &str = "
    SELECT i_id, i_price, i_name, i_data FROM item WHERE i_id = ANY($1::integer[])";

fn take_stock(district: i32) -> String {
    format!(
        "UPDATE stock SET
            s_quantity = s_quantity - taken + CASE WHEN s_quantity - taken >= 10 THEN 0 ELSE 91 END,
            s_ytd = s_ytd + taken, s_order_cnt = s_order_cnt + 1,
            s_remote_cnt = s_remote_cnt + CASE WHEN supplier = $1 THEN 0 ELSE 1 END
        FROM unnest($2::integer[], $3::integer[], $4::integer[]) AS wanted (supplier, item, taken)
        WHERE s_w_id = supplier AND s_i_id = item
        RETURNING s_w_id, s_i_id, s_quantity, s_dist_{district:02}, s_data"
    )
}

const INSERT_ORDER: &str = "
    WITH header AS (
        INSERT INTO orders (o_w_id, o_d_id, o_id, o_c_id, o_entry_d, o_ol_cnt, o_all_local)
        VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING o_w_id, o_d_id, o_id)
    INSERT INTO new_order (no_w_id, no_d_id, no_o_id) SELECT * FROM header";

const INSERT_LINES: &str = "
    INSERT INTO order_line (ol_w_id, ol_d_id, ol_o_id, ol_i_id, ol_supply_w_id, ol_quantity,
        ol_amount, ol_dist_info, ol_number)
    SELECT $1, $2, $3, *
    FROM unnest($4::integer[], $5::integer[], $6::integer[], $7::numeric[], $8::text[])
        WITH ORDINALITY";

const INSERT_HISTORY: &str = "
    INSERT INTO history (h_c_w_id, h_c_d_id, h_c_id, h_w_id, h_d_id, h_date, h_amount, h_data)
    VALUES ($1, $2, $3, $4, $5, $6, $7,
        (SELECT w_name FROM warehouse WHERE w_id = $4) || '    ' || $8::text)";

fn claim_oldest_orders() -> String {
    let each = (1..=DISTRICTS).map(|district| {
        format!(
            "(SELECT no_o_id FROM new_order WHERE no_w_id = $1 AND no_d_id = {district}
            ORDER BY no_o_id LIMIT 1 FOR UPDATE)"
        )
    });
    format!("SELECT ARRAY[{}]", each.collect::<Vec<_>>().join(", "))
}

const DELETE_NEW_ORDERS: &str = "
    DELETE FROM new_order USING EACH_DISTRICT
    WHERE no_w_id = $1 AND no_d_id = district AND no_o_id = ($2::integer[])[district]";

const ASSIGN_CARRIER: &str = "
    UPDATE orders SET o_carrier_id = $3 FROM EACH_DISTRICT
    WHERE o_w_id = $1 AND o_d_id = district AND o_id = ($2::integer[])[district]
    RETURNING district, o_c_id, o_ol_cnt";

const DELIVER_LINES: &str = "
    UPDATE order_line SET ol_delivery_d = $3 FROM EACH_DISTRICT
    WHERE ol_w_id = $1 AND ol_d_id = district AND ol_o_id = ($2::integer[])[district]
    RETURNING district, ol_amount";

const CREDIT_CUSTOMERS: &str = "
    UPDATE customer SET c_balance = c_balance + ($3::numeric[])[district],
        c_delivery_cnt = c_delivery_cnt + 1
    FROM EACH_DISTRICT
    WHERE c_w_id = $1 AND c_d_id = district AND c_id = ($2::integer[])[district]";
