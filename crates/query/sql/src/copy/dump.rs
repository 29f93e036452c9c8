//! COPY TO.

use std::sync::Arc;

use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Value, binary};

use super::BINARY_SIGNATURE;
use super::format::{Format, Header, Kind};
use crate::bind::Binder;
use crate::execute::Frame;
use crate::plan::Query;
use crate::prepared::describe;
use crate::write::{self, Write};
use crate::{Context, OutputColumn, Portal, Tag, ddl, tree};

pub struct Dump {
    source: Source,
    columns: Arc<[OutputColumn]>,
    format: Format,
}

enum Source {
    Query(Arc<Query>),
    Write(Write),
}

/// A COPY TO that has data to give.
pub struct CopyOut {
    portal: Box<Portal>,
    format: Format,
    stage: Stage,
    rows: u64,
    field: Vec<u8>,
}

#[derive(PartialEq, Eq)]
enum Stage {
    Header,
    Rows,
    Over,
}

impl Dump {
    pub fn bind(binder: &mut Binder<'_>, copy: &ast::CopyStmt) -> Result<Dump> {
        let refused = |message| Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        let source = match tree::inner(&copy.query) {
            None => {
                let select = select_from_table(binder, copy)?;
                Source::Query(Arc::new(binder.query(&select, &[])?))
            }
            Some(NodeEnum::SelectStmt(select)) if ddl::destination(select).is_some() => {
                return refused("COPY (SELECT INTO) is not supported");
            }
            Some(NodeEnum::SelectStmt(select)) => {
                Source::Query(Arc::new(binder.query(select, &[])?))
            }
            Some(statement) => Source::Write(write::bind(binder, statement)?),
        };
        let columns = describe(match &source {
            Source::Query(query) => &query.outputs,
            Source::Write(write) if write.outputs().is_empty() => {
                return refused("COPY query must have a RETURNING clause");
            }
            Source::Write(write) => write.outputs(),
        });
        let names: Vec<&str> = columns.iter().map(|column| &*column.name).collect();
        Ok(Dump { format: Format::parse(copy, &names)?, source, columns })
    }

    /// The statement within, if it writes.
    pub fn write(&self) -> Option<&Write> {
        match &self.source {
            Source::Query(_) => None,
            Source::Write(write) => Some(write),
        }
    }

    pub async fn start(&self, context: &mut Context<'_>, mut frame: Frame) -> Result<Box<CopyOut>> {
        let portal = match &self.source {
            Source::Query(query) => Portal::running(self.columns.clone(), query.clone(), frame),
            Source::Write(write) => {
                let mut rows = Vec::new();
                write.run(context, &mut frame, &mut rows).await?;
                context.settle().await?;
                Portal::ready(write.command(), self.columns.clone(), rows)
            }
        };
        let format = self.format.clone();
        Ok(Box::new(CopyOut { portal, format, stage: Stage::Header, rows: 0, field: Vec::new() }))
    }
}

fn select_from_table(binder: &mut Binder<'_>, copy: &ast::CopyStmt) -> Result<ast::SelectStmt> {
    let name = tree::given(copy.relation.as_ref())?;
    let select = |columns: Vec<&str>| {
        let from_clause = vec![Node { node: Some(NodeEnum::RangeVar(name.clone())) }];
        ast::SelectStmt {
            from_clause,
            ..tree::select_of(columns.into_iter().map(tree::column_ref))
        }
    };
    match binder.system_table(name) {
        Some(_) if !copy.attlist.is_empty() => return Ok(select(tree::names(&copy.attlist))),
        Some(table) => return Ok(select(table.columns.iter().map(|column| column.name).collect())),
        None => {}
    }
    let table = binder.table(name).map_err(|mut error| {
        if error.message.starts_with("COPY into view") {
            let message = format!("cannot copy from view \"{}\"", name.relname);
            error = Error::new(SqlState::WRONG_OBJECT_TYPE, message);
        }
        error
    })?;
    if table.is_partitioned() {
        let message = format!("cannot copy from partitioned table \"{}\"", table.name);
        return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message)
            .with_hint("Try the COPY (SELECT ...) TO variant."));
    }
    let positions = super::positions(&table, copy)?.into_iter();
    Ok(select(positions.map(|position| &*table.columns[position].name).collect()))
}

impl CopyOut {
    /// That of its data, unless it is the session's.
    pub fn encoding(&self) -> Option<rookery_value::Encoding> {
        self.format.encoding
    }

    pub fn is_binary(&self) -> bool {
        self.format.kind == Kind::Binary
    }

    pub fn width(&self) -> usize {
        self.portal.columns().len()
    }

    pub fn tag(&self) -> Tag {
        Tag::counted("COPY", self.rows)
    }

    /// Appends the payload of one CopyData message, or returns false if there is no more.
    pub async fn next(&mut self, context: &mut Context<'_>, out: &mut Vec<u8>) -> Result<bool> {
        if self.stage == Stage::Over {
            return Ok(false);
        }
        if std::mem::replace(&mut self.stage, Stage::Rows) == Stage::Header {
            if self.format.header != Header::Absent {
                self.push_header(out);
                return Ok(true);
            }
            if self.is_binary() {
                // Drivers expect this in one message with the first row, as PostgreSQL sends it.
                out.extend_from_slice(BINARY_SIGNATURE);
                out.extend_from_slice(&[0; 8]);
            }
        }
        let Some(row) = self.portal.next(context).await? else {
            self.stage = Stage::Over;
            if self.is_binary() {
                out.extend_from_slice(&(-1_i16).to_be_bytes());
            }
            return Ok(self.is_binary());
        };
        self.rows += 1;
        if self.is_binary() {
            self.push_binary(&row, out);
        } else {
            self.push_line(context, &row, out);
        }
        Ok(true)
    }

    fn push_header(&self, out: &mut Vec<u8>) {
        for (place, column) in self.portal.columns().iter().enumerate() {
            out.extend((place > 0).then_some(self.format.delimiter));
            self.format.push_field(column.name.as_bytes(), false, out);
        }
        out.push(b'\n');
    }

    fn push_line(&mut self, context: &Context<'_>, row: &[Value], out: &mut Vec<u8>) {
        for (place, (value, column)) in row.iter().zip(self.portal.columns()).enumerate() {
            out.extend((place > 0).then_some(self.format.delimiter));
            if value.is_null() {
                out.extend_from_slice(self.format.null.as_bytes());
                continue;
            }
            self.field.clear();
            context.write_text(value, column.ty, &mut self.field);
            self.format.push_field(&self.field, self.format.force_quote[place], out);
        }
        out.push(b'\n');
    }

    fn push_binary(&mut self, row: &[Value], out: &mut Vec<u8>) {
        out.extend_from_slice(&(row.len() as i16).to_be_bytes());
        for (value, column) in row.iter().zip(self.portal.columns()) {
            if value.is_null() {
                out.extend_from_slice(&(-1_i32).to_be_bytes());
                continue;
            }
            self.field.clear();
            binary::write(value, column.ty, &mut self.field);
            out.extend_from_slice(&(self.field.len() as i32).to_be_bytes());
            out.extend_from_slice(&self.field);
        }
    }
}
