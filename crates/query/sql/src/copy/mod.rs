//! COPY FROM STDIN and COPY TO STDOUT, in text, CSV and binary.
//!
//! Both stream: a load holds a batch of rows and the chunk that they came in, and a dump one row.

mod dump;
mod format;
mod load;
mod parse;
mod reader;

use rookery_syntax::ast;
use rookery_value::{Error, Result, SqlState};

pub use dump::{CopyOut, Dump};
pub use load::{CopyIn, Load};

use crate::catalog::Table;
use crate::tree;
use crate::write::target_positions;

const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// Where the columns that are copied stand in the table.
fn positions(table: &Table, copy: &ast::CopyStmt) -> Result<Vec<usize>> {
    let is_stored = |&position: &usize| table.columns[position].generation().is_none();
    if copy.attlist.is_empty() {
        return Ok((0..table.columns.len()).filter(is_stored).collect());
    }
    let names = tree::names(&copy.attlist).into_iter();
    let positions = target_positions(table, names.map(|name| table.require(name)))?;
    if let Some(&position) = positions.iter().find(|position| !is_stored(position)) {
        let message = format!("column \"{}\" is a generated column", table.columns[position].name);
        let error = Error::new(SqlState::INVALID_COLUMN_REFERENCE, message);
        return Err(error.with_detail("Generated columns cannot be used in COPY."));
    }
    Ok(positions)
}
