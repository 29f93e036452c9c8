//! The SQL of the five transactions, prepared once on each connection.
//!
//! It is what a careful PostgreSQL application would send. A row that is both read and changed
//! takes one `UPDATE ... RETURNING`, which saves a round trip and is right at any isolation level.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio_postgres::{Client, Statement};

use super::{DISTRICTS, Names};

macro_rules! statements {
    ($($name:ident: $sql:literal,)*) => {
        pub struct Statements {
            $(pub $name: Statement,)*
            /// One for each district, since each reads its own column.
            pub take_stock: Vec<Statement>,
        }

        impl Statements {
            pub async fn prepare(client: &Client, names: Names) -> Result<Statements> {
                let prepare = async |sql: String| client.prepare(&names.spell(&sql)).await.context(sql);
                Ok(Statements {
                    $($name: prepare($sql.to_owned()).await?,)*
                    take_stock: try_join_all((1..=DISTRICTS).map(take_stock).map(prepare)).await?,
                })
            }
        }
    };
}

fn take_stock(district: i32) -> String {
    format!(
        "UPDATE stock SET
            s_quantity = s_quantity - $3 + CASE WHEN s_quantity - $3 >= 10 THEN 0 ELSE 91 END,
            s_ytd = s_ytd + $3, s_order_cnt = s_order_cnt + 1, s_remote_cnt = s_remote_cnt + $4
        WHERE s_w_id = $1 AND s_i_id = $2
        RETURNING s_quantity, s_dist_{district:02}, s_data"
    )
}

statements! {
    take_order_id: "
        UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = $1 AND d_id = $2
        RETURNING d_next_o_id - 1, d_tax",
    read_terms: "
        SELECT c_discount, c_last, c_credit, w_tax FROM customer, warehouse
        WHERE w_id = $1 AND c_w_id = w_id AND c_d_id = $2 AND c_id = $3",
    insert_order: "
        INSERT INTO orders (o_w_id, o_d_id, o_id, o_c_id, o_entry_d, o_ol_cnt, o_all_local)
        VALUES ($1, $2, $3, $4, $5, $6, $7)",
    insert_new_order: "
        INSERT INTO new_order (no_w_id, no_d_id, no_o_id) VALUES ($1, $2, $3)",
    read_item: "
        SELECT i_price, i_name, i_data FROM item WHERE i_id = $1",
    insert_line: "
        INSERT INTO order_line (ol_w_id, ol_d_id, ol_o_id, ol_number, ol_i_id, ol_supply_w_id,
            ol_quantity, ol_amount, ol_dist_info)
        VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)",

    find_customers: "
        SELECT c_id FROM customer WHERE c_w_id = $1 AND c_d_id = $2 AND c_last = $3
        ORDER BY c_first",
    pay_warehouse: "
        UPDATE warehouse SET w_ytd = w_ytd + $2 WHERE w_id = $1
        RETURNING w_name, w_street_1, w_street_2, w_city, w_state, w_zip",
    pay_district: "
        UPDATE district SET d_ytd = d_ytd + $3 WHERE d_w_id = $1 AND d_id = $2
        RETURNING d_name, d_street_1, d_street_2, d_city, d_state, d_zip",
    debit_customer: "
        UPDATE customer SET c_balance = c_balance - $4, c_ytd_payment = c_ytd_payment + $4,
            c_payment_cnt = c_payment_cnt + 1
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3
        RETURNING c_credit, c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state,
            c_zip, c_phone, c_since, c_credit_lim, c_discount, c_balance",
    note_bad_credit: "
        UPDATE customer SET c_data = left($4 || c_data, 500)
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3
        RETURNING left(c_data, 200)",
    insert_history: "
        INSERT INTO history (h_c_w_id, h_c_d_id, h_c_id, h_w_id, h_d_id, h_date, h_amount, h_data)
        VALUES ($1, $2, $3, $4, $5, $6, $7, $8)",

    read_customer: "
        SELECT c_balance, c_first, c_middle, c_last FROM customer
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3",
    read_last_order: "
        SELECT o_id, o_ol_cnt, o_carrier_id, o_entry_d FROM orders
        WHERE o_w_id = $1 AND o_d_id = $2 AND o_c_id = $3
        ORDER BY o_id DESC LIMIT 1",
    read_lines: "
        SELECT ol_delivery_d, ol_i_id, ol_supply_w_id, ol_quantity, ol_amount FROM order_line
        WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3",

    claim_oldest_order: "
        SELECT no_o_id FROM new_order WHERE no_w_id = $1 AND no_d_id = $2
        ORDER BY no_o_id LIMIT 1 FOR UPDATE",
    delete_new_order: "
        DELETE FROM new_order WHERE no_w_id = $1 AND no_d_id = $2 AND no_o_id = $3",
    assign_carrier: "
        UPDATE orders SET o_carrier_id = $4 WHERE o_w_id = $1 AND o_d_id = $2 AND o_id = $3
        RETURNING o_c_id, o_ol_cnt",
    deliver_lines: "
        UPDATE order_line SET ol_delivery_d = $4 WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3
        RETURNING ol_amount",
    credit_customer: "
        UPDATE customer SET c_balance = c_balance + $4, c_delivery_cnt = c_delivery_cnt + 1
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3",

    read_next_order_id: "
        SELECT d_next_o_id FROM district WHERE d_w_id = $1 AND d_id = $2",
    count_low_stock: "
        SELECT count(DISTINCT s_i_id) FROM order_line, stock
        WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id >= $3 - 20 AND ol_o_id < $3
            AND s_w_id = $1 AND s_i_id = ol_i_id AND s_quantity < $4",
}
