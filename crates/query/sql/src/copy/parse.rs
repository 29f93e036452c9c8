//! From records to values. That is half of a load's work and needs no transaction, so on a node that
//! has no neighbours to spare, the later pieces of a chunk are parsed on other threads.

use std::sync::Arc;

use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Result, Settings, SqlState, Value, binary, text};

use super::Load;
use super::format::Kind;
use super::reader::{Reader, malformed};
use crate::Context;
use crate::catalog::{Catalog, Column};
use crate::system::is_named;

const SHOWN_BYTES_MAX: usize = 100;

#[derive(Clone)]
pub struct Parser {
    load: Arc<Load>,
    catalog: Arc<Catalog>,
    settings: Settings,
}

pub struct Parsed {
    /// Record after record.
    pub values: Vec<Value>,
    pub records: usize,
    /// Whether there may be more records, or what is wrong with the next.
    pub goes_on: Result<bool>,
}

impl Parser {
    pub fn new(load: Arc<Load>, context: &Context<'_>) -> Parser {
        let (catalog, settings) = (context.catalog().clone(), context.session.settings().clone());
        Parser { load, catalog, settings }
    }

    /// Stops once the values take `bytes_max`, which padding can make far more than their text.
    pub fn parse(&self, reader: &mut Reader, is_last: bool, bytes_max: usize) -> Parsed {
        let (mut parsed, mut bytes) = (Parsed { values: vec![], records: 0, goes_on: Ok(true) }, 0);
        while bytes < bytes_max {
            let start = parsed.values.len();
            parsed.goes_on = (self.parse_record(reader, is_last, &mut parsed.values)).map_err(
                |error| match error.state {
                    SqlState::CHARACTER_NOT_IN_REPERTOIRE => error,
                    _ => reader.check_encoding().err().unwrap_or(error),
                },
            );
            if !matches!(parsed.goes_on, Ok(true)) {
                break;
            }
            parsed.records += 1;
            bytes += parsed.values[start..].iter().map(Value::memory_bytes).sum::<usize>().max(1);
        }
        parsed
    }

    /// The same on another thread, which starts at once.
    pub fn parse_aside(
        &self,
        context: &Context<'_>,
        mut piece: Reader,
        bytes_max: usize,
    ) -> impl Future<Output = (Parsed, Reader)> + use<> {
        let parser = self.clone();
        context.aside(move || (parser.parse(&mut piece, false, bytes_max), piece))
    }

    fn parse_record(
        &self,
        reader: &mut Reader,
        is_last: bool,
        values: &mut Vec<Value>,
    ) -> Result<bool> {
        if !reader.advance(&self.load.format, is_last)? {
            return Ok(false);
        }
        let (kind, misfit) = (self.load.format.kind, self.check_width(reader));
        // As in PostgreSQL, the fields of a short line are read before one is missed.
        if kind == Kind::Binary || reader.fields().len() > self.load.columns().len() {
            misfit.clone()?;
        }
        for (column, field) in self.load.columns().zip(reader.fields()) {
            values.push(match field {
                None => Value::Null,
                Some(field) => (self.parse_field(field, column))
                    .map_err(|error| in_column(error, kind, column, field))?,
            });
        }
        misfit.map(|()| true)
    }

    fn check_width(&self, reader: &Reader) -> Result<()> {
        let (given, width) = (reader.fields().len(), self.load.columns().len());
        // An empty line has one empty field, unless the table has no columns.
        if given == width || (width == 0 && reader.fields().eq([Some(&b""[..])])) {
            return Ok(());
        }
        Err(malformed(match self.load.columns().nth(given) {
            _ if self.load.format.kind == Kind::Binary => {
                format!("row field count is {given}, expected {width}")
            }
            Some(column) => format!("missing data for column \"{}\"", column.name),
            None => "extra data after last expected column".into(),
        }))
    }

    fn parse_field(&self, field: &[u8], column: &Column) -> Result<Value> {
        let value = match self.load.format.kind {
            Kind::Binary => binary::parse(field, column.ty)?,
            // Looking a name up needs the transaction.
            Kind::Text | Kind::Csv if is_named(column.ty) => Value::text(text::utf8(field)?),
            Kind::Text | Kind::Csv => {
                text::parse_modified(text::utf8(field)?, column.ty, column.typmod, &self.settings)?
            }
        };
        let value = self.catalog.complete(value, column.ty, &self.settings)?;
        cast::apply_typmod(value, column.ty, column.typmod, CastContext::Assignment)
    }
}

/// Starts the error's context, which the line's number will be put before.
fn in_column(error: Error, kind: Kind, column: &Column, field: &[u8]) -> Error {
    let mut context = format!(", column {}", column.name);
    if kind != Kind::Binary {
        let shown = String::from_utf8_lossy(&field[..field.len().min(SHOWN_BYTES_MAX)]);
        let more = if field.len() > SHOWN_BYTES_MAX { "..." } else { "" };
        context += &format!(": \"{}{more}\"", shown.replace('\0', ""));
    }
    error.with_context(context)
}
