//! The steps of a history as SQL, and their results as answers.
//!
//! A row can be reached in three ways, each of which needs locks of its own against phantoms.

use std::str::FromStr;

use rookery_checker::{Answer, Counter, LISTS, Row, Status, Step};

use super::round::Round;
use super::session::Table;

/// A list is text: each item, followed by a space. `slot` always equals `id`.
pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_items, chaos_witnesses",
    "DROP SEQUENCE IF EXISTS chaos_numbers",
    "CREATE TABLE chaos_items (
        round bigint, id bigint, slot bigint NOT NULL, birth bigint NOT NULL,
        list0 text NOT NULL DEFAULT '', list1 text NOT NULL DEFAULT '',
        PRIMARY KEY (round, id), UNIQUE (round, slot))",
    "CREATE TABLE chaos_witnesses (
        round bigint, attempt bigint, n bigint, filler text, PRIMARY KEY (round, attempt, n))",
    "CREATE SEQUENCE chaos_numbers",
];

/// By the primary key, by a secondary index, or by a filter over the round's rows.
pub const PATHS: [&str; 5] = ["id", "id", "slot", "slot", "(id + slot) / 2"];

/// The text and its arguments. `path` is one of [`PATHS`].
pub fn statement(round: &Round, step: &Step, path: &str) -> (String, Vec<i64>) {
    let in_round = |sql: String, rest: &[i64]| (sql, [&[round.number], rest].concat());
    let plain = |sql: &str| (sql.to_owned(), Vec::new());
    let one_row = format!("WHERE round = $1 AND {path} = $2");
    match *step {
        Step::Get { key, lists } => {
            in_round(format!("SELECT {} FROM chaos_items {one_row}", columns(lists)), &[key.into()])
        }
        Step::Scan { first, last, backward, limit, lists } => {
            let (columns, direction) = (columns(lists), if backward { "DESC" } else { "ASC" });
            let limit = limit.map_or("ALL".into(), |limit| limit.to_string());
            let sql = format!(
                "SELECT {columns} FROM chaos_items WHERE round = $1 AND {path} BETWEEN $2 AND $3 \
                 ORDER BY {path} {direction} LIMIT {limit}"
            );
            in_round(sql, &[first.into(), last.into()])
        }
        Step::Append { key, list, mark } => {
            let columns = columns(std::array::from_fn(|other| other == list));
            let sql = format!(
                "UPDATE chaos_items SET list{list} = list{list} || $3::text || ' ' {one_row} \
                 RETURNING {columns}"
            );
            in_round(sql, &[key.into(), mark.into()])
        }
        Step::Insert { key, birth } => {
            let arbiter = if path == "slot" { "slot" } else { "id" };
            let sql = format!(
                "INSERT INTO chaos_items (round, id, slot, birth) VALUES ($1, $2, $2, $3) \
                 ON CONFLICT (round, {arbiter}) DO UPDATE SET birth = chaos_items.birth RETURNING {}",
                columns([false; LISTS])
            );
            in_round(sql, &[key.into(), birth.into()])
        }
        Step::Delete { key } => {
            let sql = format!("DELETE FROM chaos_items {one_row} RETURNING {}", columns([true; 2]));
            in_round(sql, &[key.into()])
        }
        Step::Witness { attempt, rows, row_bytes } => {
            let sql = "INSERT INTO chaos_witnesses \
                       SELECT $1, $2, n, repeat('w', $4::int) FROM generate_series(1, $3) AS n";
            in_round(sql.into(), &[attempt as i64, rows as i64, row_bytes as i64])
        }
        Step::CountWitnesses => {
            let sql = "SELECT attempt::text AS owner, count(*)::text FROM chaos_witnesses \
                       WHERE round = $1 GROUP BY attempt";
            in_round(sql.into(), &[])
        }
        Step::Savepoint => plain("SAVEPOINT s"),
        Step::RollBack => plain("ROLLBACK TO s"),
        Step::Draw(Counter::TransactionId) => plain("SELECT pg_current_xact_id()::text"),
        Step::Draw(_) => plain("SELECT nextval('chaos_numbers')::text"),
        Step::ClaimIdempotencyKey(key) => {
            plain(&format!("SET LOCAL rookery.idempotency_key = '{:x}-{key}'", round.salt))
        }
        Step::AskStatus { id, .. } => plain(&format!("SELECT pg_xact_status('{id}'::xid8)")),
    }
}

fn columns(lists: [bool; LISTS]) -> String {
    let list = |list: usize| if lists[list] { format!("list{list}") } else { "NULL::text".into() };
    format!("id::text AS key, birth::text, {}", (0..LISTS).map(list).collect::<Vec<_>>().join(", "))
}

/// None if the table does not have the shape that the statement must give.
pub fn answer(step: &Step, table: &Table) -> Option<Answer> {
    Some(match step {
        Step::Savepoint | Step::RollBack | Step::Witness { .. } | Step::ClaimIdempotencyKey(_) => {
            Answer::Done
        }
        Step::CountWitnesses => {
            let count = |cells: &Vec<_>| number(cells, 0).zip(number(cells, 1));
            Answer::Witnesses(table.iter().map(count).collect::<Option<_>>()?)
        }
        Step::Draw(_) => Answer::Number(number(table.first()?, 0)?),
        Step::AskStatus { .. } => Answer::Status(match table.first()?.first()?.as_deref() {
            Some("in progress") => Status::InProgress,
            Some("committed") => Status::Committed,
            Some("aborted") => Status::Aborted,
            None => Status::Expired,
            Some(_) => return None,
        }),
        Step::Append { .. } | Step::Insert { .. } | Step::Delete { .. } if table.len() > 1 => {
            return None;
        }
        _ => Answer::Rows(table.iter().map(|cells| row(cells)).collect::<Option<_>>()?),
    })
}

fn row(cells: &[Option<String>]) -> Option<Row> {
    let mut row = Row { key: number(cells, 0)?, birth: number(cells, 1)?, lists: [None, None] };
    for (list, cell) in row.lists.iter_mut().zip(cells.get(2..)?) {
        if let Some(items) = cell {
            *list =
                Some(items.split_whitespace().map(|it| it.parse().ok()).collect::<Option<_>>()?);
        }
    }
    Some(row)
}

fn number<T: FromStr>(cells: &[Option<String>], at: usize) -> Option<T> {
    cells.get(at)?.as_deref()?.parse().ok()
}
