//! COPY FROM.

use std::sync::Arc;

use rookery_syntax::ast;
use rookery_value::{Error, Result, SqlState};

use super::format::{Format, Header, Kind};
use super::parse::{Parsed, Parser};
use super::reader::{Reader, malformed};
use crate::bind::{Binder, Clause};
use crate::catalog::Column;
use crate::execute::Frame;
use crate::expr::Expr;
use crate::plan::TableRow;
use crate::system::is_named;
use crate::write::{Buffers, Bulk, INSERT, TableWriter, default_of};
use crate::{Context, Tag, tree};

/// What reading a line counts for, towards giving other tasks a turn.
const LINE_STEPS: usize = 512;

/// The values that are parsed at a time by the statement's own task.
const VALUES_BYTES_MAX: usize = 64 << 10;
/// Pieces of a chunk that other threads parse: how many, their text, and their values.
const PIECES_MAX: usize = 8;
const PIECE_BYTES: usize = 64 << 10;
const PIECE_VALUES_BYTES_MAX: usize = 1 << 20;

const UTF8_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Load {
    writer: TableWriter,
    target: TableRow,
    positions: Vec<usize>,
    /// Those of them whose text has names to look up.
    named: Vec<usize>,
    /// For the columns that are not copied.
    defaults: Vec<(usize, Expr)>,
    filter: Option<Expr>,
    pub(super) format: Format,
}

/// A COPY FROM that is waiting for data.
pub struct CopyIn {
    load: Arc<Load>,
    frame: Frame,
    reader: Reader,
    buffers: Buffers,
    /// The rows that are yet to be inserted.
    bulk: Bulk,
    lines: u64,
    rows: u64,
    /// Its first bytes, for an error to name the cause by.
    start: Vec<u8>,
}

impl Load {
    pub fn bind(binder: &mut Binder<'_>, copy: &ast::CopyStmt) -> Result<Load> {
        let table = binder.table(tree::given(copy.relation.as_ref())?)?;
        let positions = super::positions(&table, copy)?;
        let names: Vec<&str> = positions.iter().map(|&at| &*table.columns[at].name).collect();
        let target = binder.add_table(&table, None);
        binder.note_target(table.oid);
        binder.require_writable(&target, crate::catalog::privilege::INSERT, &positions, |_| None);
        if binder.policed_role(&target).is_some() {
            return Err(Error::unsupported("COPY FROM with row-level security")
                .with_hint("Use INSERT statements instead."));
        }
        let others = (0..table.columns.len()).filter(|position| !positions.contains(position));
        let defaults =
            others.map(|position| Ok((position, default_of(binder, &target, position)?)));
        let defaults = defaults.collect::<Result<_>>()?;
        let filter =
            copy.where_clause.as_ref().map(|node| binder.condition(node, Clause::CopyWhere));
        let filter = filter.transpose()?;
        let read = filter.as_ref().map(Expr::slots).unwrap_or_default();
        if target.columns_in(&read).any(|position| table.columns[position].generation().is_some()) {
            let message = "generated columns are not supported in COPY FROM WHERE conditions";
            return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        Ok(Load {
            writer: TableWriter::new(binder.catalog(), &table)?,
            format: Format::parse(copy, &names)?,
            named: positions.iter().copied().filter(|&at| is_named(table.columns[at].ty)).collect(),
            filter,
            target,
            positions,
            defaults,
        })
    }

    pub async fn start(
        self: &Arc<Self>,
        context: &mut Context<'_>,
        frame: Frame,
    ) -> Result<Box<CopyIn>> {
        self.writer.begin(context, INSERT).await?;
        let (load, (reader, buffers, bulk)) = (self.clone(), Default::default());
        Ok(Box::new(CopyIn {
            load,
            frame,
            reader,
            buffers,
            bulk,
            lines: 0,
            rows: 0,
            start: Vec::new(),
        }))
    }

    fn in_line(&self, mut error: Error, line: u64) -> Error {
        let (table, column) = (&self.target.table.name, error.context.take().unwrap_or_default());
        // Any other context is that of a function.
        error.with_context(match column.is_empty() || column.starts_with([',', ':']) {
            true => format!("COPY {table}, line {line}{column}"),
            false => format!("{column}\nCOPY {table}, line {line}"),
        })
    }

    pub(super) fn columns(&self) -> impl ExactSizeIterator<Item = &Column> {
        self.positions.iter().map(|&position| &self.target.table.columns[position])
    }
}

impl CopyIn {
    /// That of its data, unless it is the session's.
    pub fn encoding(&self) -> Option<rookery_value::Encoding> {
        self.load.format.encoding
    }

    pub fn is_binary(&self) -> bool {
        self.load.format.kind == Kind::Binary
    }

    pub fn width(&self) -> usize {
        self.load.positions.len()
    }

    /// A chunk may end anywhere, even within a character.
    pub async fn feed(&mut self, context: &mut Context<'_>, chunk: &[u8]) -> Result<()> {
        self.start.extend(chunk.iter().take(UTF8_MARK.len() - self.start.len()));
        self.reader.push(chunk)?;
        self.load_records(context, false).await
    }

    pub async fn finish(mut self, context: &mut Context<'_>) -> Result<Tag> {
        self.load_records(context, true).await?;
        context.settle().await?;
        Ok(Tag::counted("COPY", self.rows))
    }

    async fn load_records(&mut self, context: &mut Context<'_>, is_last: bool) -> Result<()> {
        let loaded = self.parse_and_load(context, is_last).await;
        // Also after an error, since an earlier line's comes first.
        self.insert_batch(context).await.and(loaded).map_err(|error| self.with_cause(error))
    }

    /// What spreadsheets do to a file, and its error would not show.
    fn with_cause(&self, error: Error) -> Error {
        let is_undecoded = error.state == SqlState::CHARACTER_NOT_IN_REPERTOIRE;
        let hint = match &self.start[..] {
            _ if self.is_binary() || error.hint.is_some() => return error,
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "The data is in UTF-16. Save it as UTF-8.",
            UTF8_MARK if self.lines <= 1 => {
                "The data begins with a byte order mark, which counts as part of its first field. \
                 Save it without one, or skip the first line with HEADER."
            }
            _ if is_undecoded => {
                "If a spreadsheet saved the data, name its encoding, as with ENCODING 'WIN1252'."
            }
            _ => return error,
        };
        error.with_hint(hint)
    }

    async fn parse_and_load(&mut self, context: &mut Context<'_>, is_last: bool) -> Result<()> {
        if self.lines == 0 && self.load.format.header != Header::Absent {
            if !self.read_header(is_last).map_err(|error| self.load.in_line(error, 1))? {
                return Ok(());
            }
            self.lines = 1;
        }
        let parser = Parser::new(self.load.clone(), context);
        let allowance = context.state.allowance.as_ref().filter(|it| !it.is_crowded());
        let mut holding = allowance.map(|it| it.holding());
        let mut pieces = Vec::new();
        while pieces.len() < PIECES_MAX
            && let Some(holding) = &mut holding
            && self.reader.unread_bytes() >= PIECE_BYTES
            && holding.resize((pieces.len() + 1) * PIECE_VALUES_BYTES_MAX).is_ok()
            && let Some(piece) = self.reader.split_off(&self.load.format, PIECE_BYTES)
        {
            pieces.push(parser.parse_aside(context, piece, PIECE_VALUES_BYTES_MAX));
        }
        for piece in pieces {
            let (mut parsed, mut piece) = piece.await;
            while self.load_parsed(context, parsed).await? {
                parsed = parser.parse(&mut piece, false, VALUES_BYTES_MAX);
            }
            if piece.has_ended() {
                self.reader = piece;
                break;
            }
        }
        loop {
            let parsed = parser.parse(&mut self.reader, is_last, VALUES_BYTES_MAX);
            if !self.load_parsed(context, parsed).await? {
                return Ok(());
            }
        }
    }

    /// Returns whether there may be more where these records came from.
    async fn load_parsed(&mut self, context: &mut Context<'_>, parsed: Parsed) -> Result<bool> {
        let mut values = parsed.values.into_iter();
        for _ in 0..parsed.records {
            self.lines += 1;
            let row = self.frame.row_mut(&self.load.target);
            for (&position, value) in self.load.positions.iter().zip(&mut values) {
                row[position] = value;
            }
            let loaded = self.load_row(context).await;
            loaded.map_err(|error| self.load.in_line(error, self.lines))?;
            if self.bulk.is_full() {
                Box::pin(self.insert_batch(context)).await?;
            }
            context.take_turns(LINE_STEPS).await;
        }
        parsed.goes_on.map_err(|error| self.load.in_line(error, self.lines + 1))
    }

    async fn insert_batch(&mut self, context: &mut Context<'_>) -> Result<()> {
        let inserted = self.bulk.insert(context, &self.load.writer).await;
        inserted.map_err(|(error, line)| self.load.in_line(error, line))
    }

    async fn load_row(&mut self, context: &mut Context<'_>) -> Result<()> {
        let (load, frame, line) = (&*self.load, &mut self.frame, self.lines);
        for &position in &load.named {
            let (slot, ty) = (load.target.slot(position), load.target.table.columns[position].ty);
            if let Some(text) = frame[slot].as_str() {
                frame[slot] = Box::pin(context.read_names(text, ty)).await?;
            }
        }
        for (position, default) in &load.defaults {
            frame[load.target.slot(*position)] = default.value(context, frame).await?;
        }
        if let Some(filter) = &load.filter
            && !filter.holds(context, frame).await?
        {
            return Ok(());
        }
        let leaf = load.writer.route(context, frame.row(&load.target))?;
        let (writer, row) = (leaf.as_deref().unwrap_or(&load.writer), frame.row_mut(&load.target));
        if writer.has_triggers() && !writer.before_row(context, INSERT, None, Some(row)).await? {
            return Ok(());
        }
        writer.complete(context, row, &[])?;
        // A trigger or a function would notice rows that are held back.
        if frame.snapshot.is_some() {
            Box::pin(writer.insert(context, frame.row(&load.target), &mut self.buffers)).await?;
        } else {
            self.bulk.push(
                context,
                (&load.writer, leaf.as_ref()),
                line,
                frame.row(&load.target),
            )?;
        }
        self.rows += 1;
        Ok(())
    }

    /// Returns false if it has yet to come. An empty file has an empty one.
    fn read_header(&mut self, is_last: bool) -> Result<bool> {
        let read = self.reader.advance(&self.load.format, is_last);
        self.reader.check_encoding()?;
        match read? {
            true => {}
            false if is_last || self.reader.has_ended() => {
                self.reader.split(&self.load.format, b"")?
            }
            false => return Ok(false),
        }
        self.check_header().map(|()| true)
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
