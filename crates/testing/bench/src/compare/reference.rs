//! What PostgreSQL is asked where a statement cannot be put to it as it is. The author marks the places by comments.

/// Before an output of grouping sets, in parentheses.
pub const GROUPED: &str = "/*grouped*/";
/// Before the WHERE of a DO UPDATE that reads the row in its way. The table's name follows, and then `*/`.
pub const TESTED_ROW: &str = "/*tests a row of ";

/// PostgreSQL 15 does not sort by a column that WHERE fixes, though a grouping set has blanked it in some rows.
/// It does sort by the COALESCE of that column alone, which is the same value.
pub fn spelling(sql: &str) -> String {
    sql.replace(GROUPED, "coalesce")
}

/// The same upsert, but that it takes every row which policies hide from it, and so fails on that.
pub fn taking_hidden_rows(sql: &str) -> Option<String> {
    let (before, rest) = sql.split_once(TESTED_ROW)?;
    let (table, after) = rest.split_once("*/")?;
    let shown = format!("select from {table} shown where shown.ctid = {table}.ctid for update");
    Some(spelling(&format!("{before}not exists ({shown}) or {after}")))
}
