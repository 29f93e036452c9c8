//! COPY FROM.

use std::sync::Arc;

use rookery_syntax::ast;
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Result, Value, binary, text};

use super::format::{Format, Header, Kind};
use super::reader::{Reader, malformed};
use crate::bind::{Binder, Clause};
use crate::catalog::Column;
use crate::execute::Frame;
use crate::expr::Expr;
use crate::plan::TableRow;
use crate::write::{Batch, Buffers, Bulk, TableWriter, default_of};
use crate::{Context, Tag, tree};

/// What reading a line counts for, towards giving other tasks a turn.
const LINE_STEPS: usize = 512;

const SHOWN_BYTES_MAX: usize = 100;

pub struct Load {
    writer: TableWriter,
    target: TableRow,
    positions: Vec<usize>,
    /// For the columns that are not copied.
    defaults: Vec<(usize, Expr)>,
    filter: Option<Expr>,
    format: Format,
}

/// A COPY FROM that is waiting for data.
pub struct CopyIn {
    load: Arc<Load>,
    frame: Frame,
    reader: Reader,
    buffers: Buffers,
    /// The rows that are yet to be inserted, by line: in a whole tenant, and in a split one.
    bulk: Bulk,
    batch: Batch<u64>,
    lines: u64,
    rows: u64,
}

impl Load {
    pub fn bind(binder: &mut Binder<'_>, copy: &ast::CopyStmt) -> Result<Load> {
        let table = binder.table(tree::given(copy.relation.as_ref())?)?;
        let positions = super::positions(&table, copy)?;
        let names: Vec<&str> = positions.iter().map(|&at| &*table.columns[at].name).collect();
        let target = binder.add_table(&table, None);
        let others = (0..table.columns.len()).filter(|position| !positions.contains(position));
        let defaults =
            others.map(|position| Ok((position, default_of(binder, &target, position)?)));
        let defaults = defaults.collect::<Result<_>>()?;
        let filter = copy.where_clause.as_ref().map(|node| binder.condition(node, Clause::Where));
        Ok(Load {
            writer: TableWriter::new(binder.catalog(), &table)?,
            format: Format::parse(copy, &names)?,
            filter: filter.transpose()?,
            target,
            positions,
            defaults,
        })
    }

    pub fn start(self: &Arc<Self>, frame: Frame) -> Box<CopyIn> {
        let (load, (reader, buffers, bulk, batch)) = (self.clone(), Default::default());
        Box::new(CopyIn { load, frame, reader, buffers, bulk, batch, lines: 0, rows: 0 })
    }

    fn in_line(&self, mut error: Error, line: u64) -> Error {
        let (table, column) = (&self.target.table.name, error.context.take().unwrap_or_default());
        error.with_context(format!("COPY {table}, line {line}{column}"))
    }

    fn columns(&self) -> impl Iterator<Item = &Column> {
        self.positions.iter().map(|&position| &self.target.table.columns[position])
    }
}

impl CopyIn {
    pub fn is_binary(&self) -> bool {
        self.load.format.kind == Kind::Binary
    }

    pub fn width(&self) -> usize {
        self.load.positions.len()
    }

    /// A chunk may end anywhere, even within a character.
    pub async fn feed(&mut self, context: &mut Context<'_>, chunk: &[u8]) -> Result<()> {
        self.reader.push(chunk)?;
        self.load_records(context, false).await
    }

    pub async fn finish(mut self, context: &mut Context<'_>) -> Result<Tag> {
        self.load_records(context, true).await?;
        context.settle().await?;
        Ok(Tag::counted("COPY", self.rows))
    }

    async fn load_records(&mut self, context: &mut Context<'_>, is_last: bool) -> Result<()> {
        loop {
            let line = self.lines + 1;
            let loaded = match self.reader.advance(&self.load.format, is_last) {
                Ok(false) => return self.insert_batch(context).await,
                Ok(true) if line == 1 && self.load.format.header != Header::Absent => {
                    self.check_header()
                }
                Ok(true) => self.load_record(context, line).await,
                Err(error) => Err(error),
            };
            // Also after an error, since an earlier line's comes first.
            if loaded.is_err() || self.bulk.is_full() || self.batch.is_full() {
                Box::pin(self.insert_batch(context)).await?;
            }
            loaded.map_err(|error| self.load.in_line(error, line))?;
            self.lines = line;
            context.take_turns(LINE_STEPS).await;
        }
    }

    async fn insert_batch(&mut self, context: &mut Context<'_>) -> Result<()> {
        let inserted = self.bulk.insert(context, &self.load.writer).await;
        inserted.map_err(|(error, line)| self.load.in_line(error, line))?;
        for (line, values) in self.batch.take(context, &self.load.writer).await? {
            let inserted = self.load.writer.insert(context, &values, &mut self.buffers).await;
            inserted.map_err(|error| self.load.in_line(error, line))?;
        }
        Ok(())
    }

    async fn load_record(&mut self, context: &mut Context<'_>, line: u64) -> Result<()> {
        self.check_width()?;
        let (load, frame) = (&*self.load, &mut self.frame);
        let values = frame.row_mut(&load.target);
        for ((column, &position), field) in
            load.columns().zip(&load.positions).zip(self.reader.fields())
        {
            values[position] = match field {
                None => Value::Null,
                Some(field) => parse(load.format.kind, field, column, context)
                    .map_err(|error| in_column(error, load.format.kind, column, field))?,
            };
        }
        for (position, default) in &load.defaults {
            frame[load.target.slot(*position)] = default.value(context, frame).await?;
        }
        if let Some(filter) = &load.filter
            && !filter.holds(context, frame).await?
        {
            return Ok(());
        }
        load.writer.complete(context, frame.row_mut(&load.target))?;
        match context.kv.spread() {
            Some(_) => self.batch.push(line, frame.row(&load.target)),
            None => self.bulk.push(context, &load.writer, line, frame.row(&load.target))?,
        }
        self.rows += 1;
        Ok(())
    }

    fn check_width(&self) -> Result<()> {
        let (given, width) = (self.reader.fields().len(), self.width());
        // An empty line has one empty field, unless the table has no columns.
        if given == width || (width == 0 && self.reader.fields().eq([Some(&b""[..])])) {
            return Ok(());
        }
        Err(malformed(match self.load.columns().nth(given) {
            _ if self.is_binary() => format!("row field count is {given}, expected {width}"),
            Some(column) => format!("missing data for column \"{}\"", column.name),
            None => "extra data after last expected column".into(),
        }))
    }

    fn check_header(&self) -> Result<()> {
        if self.load.format.header != Header::Match {
            return Ok(());
        }
        let (given, width) = (self.reader.fields().len(), self.width());
        if given != width {
            let message =
                format!("wrong number of fields in header line: got {given}, expected {width}");
            return Err(malformed(message));
        }
        for (number, (field, column)) in (1..).zip(self.reader.fields().zip(self.load.columns())) {
            if field != Some(column.name.as_bytes()) {
                let (got, name) =
                    (String::from_utf8_lossy(field.unwrap_or_default()), &column.name);
                return Err(malformed(format!(
                    "column name mismatch in header line field {number}: got \"{got}\", expected \
                     \"{name}\""
                )));
            }
        }
        Ok(())
    }
}

fn parse(kind: Kind, field: &[u8], column: &Column, context: &Context<'_>) -> Result<Value> {
    let settings = context.session.settings();
    let value = match kind {
        Kind::Binary => binary::parse(field, column.ty)?,
        Kind::Text | Kind::Csv => text::parse(text::utf8(field)?, column.ty, settings)?,
    };
    let value = context.catalog().ranked(value, column.ty)?;
    cast::apply_typmod(value, column.ty, column.typmod, CastContext::Assignment)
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
