//! The twelve consistency conditions of clause 3.3.2.
//!
//! Each is one statement, so it holds even while transactions run. A condition that finds no rows
//! to judge has failed, and so has one that is NULL.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::database::Database;

const CONNECTIONS: usize = 4;

struct Condition {
    /// Of each row of `rows`.
    holds: &'static str,
    rows: &'static str,
}

/// In the specification's order.
const CONDITIONS: [Condition; 12] = [
    Condition {
        holds: "w_ytd = total",
        rows: "warehouse LEFT JOIN (SELECT d_w_id, sum(d_ytd) AS total FROM district GROUP BY 1) d
            ON d_w_id = w_id",
    },
    Condition {
        holds: "d_next_o_id - 1 = last_order AND last_order = coalesce(last_new, last_order)",
        rows: "district
            LEFT JOIN (SELECT o_w_id, o_d_id, max(o_id) AS last_order FROM orders GROUP BY 1, 2) o
            ON o_w_id = d_w_id AND o_d_id = d_id
            LEFT JOIN (SELECT no_w_id, no_d_id, max(no_o_id) AS last_new FROM new_order
                GROUP BY 1, 2) n
            ON no_w_id = d_w_id AND no_d_id = d_id",
    },
    Condition {
        holds: "coalesce(span = waiting, true)",
        rows: "district
            LEFT JOIN (SELECT no_w_id, no_d_id, max(no_o_id) - min(no_o_id) + 1 AS span,
                count(*) AS waiting FROM new_order GROUP BY 1, 2) n
            ON no_w_id = d_w_id AND no_d_id = d_id",
    },
    Condition {
        holds: "lines_ordered = lines",
        rows: "(SELECT o_w_id, o_d_id, sum(o_ol_cnt) AS lines_ordered FROM orders GROUP BY 1, 2) o
            LEFT JOIN (SELECT ol_w_id, ol_d_id, count(*) AS lines FROM order_line GROUP BY 1, 2) l
            ON ol_w_id = o_w_id AND ol_d_id = o_d_id",
    },
    Condition {
        holds: "(o_carrier_id IS NULL) = (no_o_id IS NOT NULL)",
        rows: "orders LEFT JOIN new_order
            ON no_w_id = o_w_id AND no_d_id = o_d_id AND no_o_id = o_id",
    },
    Condition {
        holds: "o_ol_cnt = lines",
        rows:
            "(SELECT o_ol_cnt, (SELECT count(*) FROM order_line
            WHERE ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id) AS lines FROM orders) o",
    },
    Condition {
        holds: "o_id IS NOT NULL AND (ol_delivery_d IS NULL) = (o_carrier_id IS NULL)",
        rows: "order_line LEFT JOIN orders
            ON o_w_id = ol_w_id AND o_d_id = ol_d_id AND o_id = ol_o_id",
    },
    Condition {
        holds: "w_ytd = paid",
        rows: "warehouse LEFT JOIN (SELECT h_w_id, sum(h_amount) AS paid FROM history GROUP BY 1) h
            ON h_w_id = w_id",
    },
    Condition {
        holds: "d_ytd = paid",
        rows: "district
            LEFT JOIN (SELECT h_w_id, h_d_id, sum(h_amount) AS paid FROM history GROUP BY 1, 2) h
            ON h_w_id = d_w_id AND h_d_id = d_id",
    },
    Condition {
        holds: "c_balance = coalesce(delivered, 0) - paid",
        rows: "(SELECT c_balance, paid, (SELECT sum(ol_amount) FROM orders JOIN order_line
                ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
                WHERE o_w_id = c_w_id AND o_d_id = c_d_id AND o_c_id = c_id
                    AND ol_delivery_d IS NOT NULL) AS delivered
            FROM customer
            LEFT JOIN (SELECT h_c_w_id, h_c_d_id, h_c_id, sum(h_amount) AS paid FROM history
                GROUP BY 1, 2, 3) h
            ON h_c_w_id = c_w_id AND h_c_d_id = c_d_id AND h_c_id = c_id) c",
    },
    // As specified it holds only until the first delivery, so count the deliveries in.
    Condition {
        holds: "placed - waiting = customers / 10 * 7 + deliveries",
        rows: "(SELECT
            (SELECT count(*) FROM orders WHERE o_w_id = d_w_id AND o_d_id = d_id) AS placed,
            (SELECT count(*) FROM new_order WHERE no_w_id = d_w_id AND no_d_id = d_id) AS waiting,
            (SELECT count(*) FROM customer WHERE c_w_id = d_w_id AND c_d_id = d_id) AS customers,
            (SELECT sum(c_delivery_cnt) FROM customer WHERE c_w_id = d_w_id AND c_d_id = d_id)
                AS deliveries
            FROM district) d",
    },
    Condition {
        holds: "c_balance + c_ytd_payment = coalesce(delivered, 0)",
        rows: "(SELECT c_balance, c_ytd_payment, (SELECT sum(ol_amount) FROM orders JOIN order_line
                ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
                WHERE o_w_id = c_w_id AND o_d_id = c_d_id AND o_c_id = c_id
                    AND ol_delivery_d IS NOT NULL) AS delivered
            FROM customer) c",
    },
];

/// A sentence for each condition that does not hold.
pub async fn check(database: &Database) -> Result<Vec<String>> {
    let checks = (1..).zip(&CONDITIONS).map(async |(number, condition)| {
        let (rows, good) =
            condition.judge(database).await.with_context(|| format!("condition {number}"))?;
        let (holds, bad) = (condition.holds, rows - good);
        let complaint = format!("condition {number} ({holds}) fails for {bad} of {rows} rows");
        anyhow::Ok((rows == 0 || bad != 0).then_some(complaint))
    });
    let complaints: Vec<_> = stream::iter(checks).buffered(CONNECTIONS).try_collect().await?;
    Ok(complaints.into_iter().flatten().collect())
}

impl Condition {
    /// How many rows there are, and for how many it holds.
    async fn judge(&self, database: &Database) -> Result<(i64, i64)> {
        let Condition { holds, rows } = self;
        let client = database.connect().await?;
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
        let query = format!("SELECT count(*), count(CASE WHEN {holds} THEN 1 END) FROM {rows}");
        let counts = client.query_one(&query, &[]).await?;
        Ok((counts.try_get(0)?, counts.try_get(1)?))
    }
}
