//! The layout that a person who knows TPC-C would write.

use serde_json::{Map, Value, json};

const WAREHOUSE_COLUMNS: [(&str, &str); 8] = [
    ("warehouse", "w_id"),
    ("district", "d_w_id"),
    ("customer", "c_w_id"),
    ("history", "h_w_id"),
    ("orders", "o_w_id"),
    ("new_order", "no_w_id"),
    ("order_line", "ol_w_id"),
    ("stock", "s_w_id"),
];

/// Each partition gets a range of warehouses. There must be one for each, at least.
pub fn by_warehouse(warehouses: usize, partitions: usize) -> Value {
    let start = |at| json!({ "values": [1 + at * warehouses / partitions], "partition": at });
    let ranges: Vec<_> = (0..partitions).map(start).collect();
    let mut tables = Map::from_iter([("item".to_owned(), json!("copied"))]);
    for (table, column) in WAREHOUSE_COLUMNS {
        let by = json!({ "by": { "columns": [column], "map": "warehouse" } });
        tables.insert(table.to_owned(), by);
    }
    json!({ "maps": { "warehouse": { "rule": { "ranges": ranges } } }, "tables": tables })
}
