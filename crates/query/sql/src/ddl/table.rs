//! CREATE TABLE, in its three forms, and TRUNCATE.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::{ColumnId, SequenceId};
use rookery_runtime::format::Format;
use rookery_syntax::ast::{self, ConstrType, DropBehavior, NodeEnum, OnCommitAction};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::constraint::{RULES_MAX, admit_one_more, too_many_rules};
use super::editor::Editor;
use super::former_table::FormerTable;
use super::storage_options::admit_storage_options;
use super::{Arguments, column};
use crate::bind::{Binder, Bound};
use crate::catalog::{Catalog, privilege};
use crate::catalog::{
    Check, Column, ColumnDefault, Entry, Index, Oid, OnCommit, PartSource, Relation, Sequence,
    Table, ViewColumn,
};
use crate::error::KvResult;
use crate::execute::{Footprint, Frame};
use crate::expr::Expr;
use crate::plan::Query;
use crate::tree::{self, each};
use crate::write::Buffers;
use crate::write::TRUNCATE;

// The bits of `TableLikeClause::options`, from PostgreSQL's parsenodes.h.
const LIKE_COMMENTS: u32 = 1 << 0;
const LIKE_CONSTRAINTS: u32 = 1 << 2;
const LIKE_DEFAULTS: u32 = 1 << 3;
const LIKE_GENERATED: u32 = 1 << 4;
const LIKE_IDENTITY: u32 = 1 << 5;
const LIKE_INDEXES: u32 = 1 << 6;

impl Editor<'_, '_> {
    pub fn create_table(&mut self, create: &ast::CreateStmt) -> Result<()> {
        refuse_variants(create)?;
        let options = admit_storage_options(&create.options)?;
        let name = tree::given(create.relation.as_ref())?;
        let Some(oid) = self.new_table(name, create.if_not_exists, create.oncommit())? else {
            return Ok(());
        };
        self.change_table(oid, |table| table.options = options);
        self.is_only = false;
        let parent =
            create.partbound.as_ref().map(|_| self.take_columns(oid, create)).transpose()?;
        let (mut columns, mut constraints) = (Vec::new(), Vec::new());
        for element in &create.table_elts {
            match tree::given(element.node.as_ref())? {
                NodeEnum::ColumnDef(definition) => {
                    let mut rest = match parent {
                        Some(_) => self.amend_column(oid, definition)?,
                        None => self.define_column(oid, definition)?,
                    };
                    if columns.iter().any(|it: &column::Rest<'_>| it.position == rest.position) {
                        let message =
                            format!("column \"{}\" specified more than once", definition.colname);
                        return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
                    }
                    constraints.append(&mut rest.constraints);
                    columns.push(rest);
                }
                NodeEnum::Constraint(constraint) => constraints.push((**constraint).clone()),
                NodeEnum::TableLikeClause(like) => self.imitate(oid, like)?,
                _ => return Err(Error::unsupported("this part of CREATE TABLE")),
            }
        }
        columns.iter().try_for_each(|rest| self.finish_column(oid, rest))?;
        create.partspec.iter().try_for_each(|it| self.partition_by(oid, it))?;
        if let Some((parent, bound)) = parent.zip(create.partbound.as_ref()) {
            self.attach(&parent, oid, bound)?;
        }
        if constraints.len() > RULES_MAX {
            return Err(too_many_rules());
        }
        for mut constraint in in_order(constraints) {
            constraint.skip_validation = false;
            self.add_constraint(oid, &constraint)?;
        }
        // There are no rows to do them to.
        self.jobs.retain(|job| job.table != oid);
        Ok(())
    }

    pub fn new_table(
        &mut self,
        name: &ast::RangeVar,
        if_not_exists: bool,
        on_commit: OnCommitAction,
    ) -> Result<Option<Oid>> {
        let Some(schema) = self.place(name, if_not_exists)? else { return Ok(None) };
        self.admit_type_name(schema, &name.relname)?;
        let on_commit = match on_commit {
            OnCommitAction::Undefined | OnCommitAction::OncommitNoop => OnCommit::PreserveRows,
            _ if !self.is_temporary(schema) => {
                let message = "ON COMMIT can only be used on temporary tables";
                return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
            OnCommitAction::OncommitPreserveRows => OnCommit::PreserveRows,
            OnCommitAction::OncommitDeleteRows => OnCommit::DeleteRows,
            OnCommitAction::OncommitDrop => OnCommit::Drop,
        };
        let oid = self.catalog.new_oid()?;
        let table = Table {
            on_commit,
            has_checked_keys: true,
            audit: (self.context.session.format() >= Format::SIXTEEN).then(Default::default),
            ..Table::new(oid, schema, &name.relname, self.catalog.new_index_id()?)
        };
        self.catalog.put(Entry::Table(Arc::new(table)));
        self.change_clauses(oid, |it| it.is_unlogged = name.relpersistence == "u");
        Ok(Some(oid))
    }

    /// LIKE.
    fn imitate(&mut self, oid: Oid, like: &ast::TableLikeClause) -> Result<()> {
        let includes = |bit: u32| like.options & bit != 0;
        let model = self.find(tree::given(like.relation.as_ref())?)?;
        self.catalog.require(self.role, model.entry(), privilege::SELECT | privilege::USAGE)?;
        let mut model = match model {
            Relation::Table(table) => Table::clone(table),
            Relation::View(view) => {
                return self.imitate_fields(
                    oid,
                    view.oid,
                    view.columns.clone(),
                    includes(LIKE_COMMENTS),
                );
            }
            Relation::Composite(own) => {
                return self.imitate_fields(
                    oid,
                    own.oid,
                    own.columns.clone(),
                    includes(LIKE_COMMENTS),
                );
            }
            other => return Err(other.is_not("a table or view")),
        };
        self.change_table(oid, |table| table.has_present_formulas |= model.has_present_formulas);
        let comment = |original: Option<String>| original.filter(|_| includes(LIKE_COMMENTS));
        let old_ids: Vec<ColumnId> = model.columns.iter().map(|column| column.id).collect();
        let first = self.table(oid).next_column.0;
        let renumber =
            |id: &mut ColumnId| id.0 = first + old_ids.partition_point(|old| old < id) as u16;

        model.texts_mut().0.flat_map(|formula| &mut formula.columns).for_each(renumber);
        for original in model.columns {
            self.imitate_column(oid, original, includes)?;
        }
        for check in model.checks.into_iter().filter(|_| includes(LIKE_CONSTRAINTS)) {
            admit_one_more(self.catalog.table(oid))?;
            let is_uninherited = model.clauses.uninherited.contains(&check.oid);
            let check = Check {
                oid: self.catalog.new_oid()?,
                validated: true,
                comment: comment(check.comment),
                ..check
            };
            self.change_clauses(oid, |it| {
                it.uninherited.extend(is_uninherited.then_some(check.oid))
            });
            self.change_table(oid, |table| table.checks.push(check));
        }
        for mut index in model
            .indexes
            .into_iter()
            .filter(|it| includes(LIKE_INDEXES) && it.sort_key_version.is_none())
        {
            index.set_valid();
            index.include.iter_mut().for_each(renumber);
            for part in &mut index.parts {
                if let PartSource::Column(id) = &mut part.source {
                    renumber(id);
                }
            }
            self.add_index(
                oid,
                Index { name: String::new(), comment: comment(index.comment), ..index },
            )?;
        }
        Ok(())
    }

    fn imitate_column(
        &mut self,
        oid: Oid,
        original: Column,
        includes: impl Fn(u32) -> bool,
    ) -> Result<()> {
        let (ty, typmod) = (original.ty, original.typmod);
        let position = self.change_table(oid, |t| column::append(t, &original.name, ty, typmod))?;
        let default = match original.default {
            Some(ColumnDefault::Identity { sequence, always }) if includes(LIKE_IDENTITY) => {
                let rule = self.catalog.sequence(sequence).rule;
                let sequence = self.own_sequence(oid, position, &[])?;
                self.change_sequence(sequence, |sequence| sequence.rule = rule);
                Some(ColumnDefault::Identity { sequence, always })
            }
            Some(ColumnDefault::Identity { .. }) => None,
            Some(ColumnDefault::Generated(_)) => {
                original.default.filter(|_| includes(LIKE_GENERATED))
            }
            other => other.filter(|_| includes(LIKE_DEFAULTS)),
        };
        self.change_table(oid, |table| {
            let column = &mut table.columns[position];
            (column.not_null, column.default) = (original.not_null, default);
            (column.collation, column.domain) = (original.collation, original.domain);
            column.comment = original.comment.filter(|_| includes(LIKE_COMMENTS));
        });
        Ok(())
    }

    fn imitate_fields(
        &mut self,
        oid: Oid,
        model: Oid,
        columns: Vec<ViewColumn>,
        with_comments: bool,
    ) -> Result<()> {
        self.sources.push(model);
        let row = Expr::null(Type::Row(model.0));
        let fields = tree::given(self.catalog.fields(row.ty))?;
        fields.iter().zip(columns).enumerate().try_for_each(|(at, (field, original))| {
            column::append_for(
                self,
                oid,
                &field.name,
                &field.of(&row, (at, fields.len())).declared_as(field.domain),
            )?;
            let comment = original.comment.filter(|_| with_comments);
            self.change_table(oid, |table| {
                table.columns.last_mut().expect("it was just added").comment = comment
            });
            Ok(())
        })
    }

    /// Gives the number of rows, unless it was asked for none.
    pub async fn create_table_as(
        &mut self,
        into: &ast::IntoClause,
        select: &ast::SelectStmt,
        if_not_exists: bool,
        arguments: Arguments<'_>,
    ) -> Result<Option<u64>> {
        admit_destination(into)?;
        let (query, bound) = {
            let declared: Vec<Option<Type>> = arguments.types.iter().copied().map(Some).collect();
            let is_own = !self.context.state.nesting.is_nested();
            let path = self.context.session.bound_search_path().filter(|_| is_own);
            let mut names = self.names();
            names.search_path = path.as_deref().unwrap_or(names.search_path);
            let binder = Binder::new(names, &declared).with_variables(arguments.variables);
            let mut binder = binder.knowing(&*self.context.kv, self.context.cache);
            (binder.query(select, &[])?, binder.finish()?)
        };
        let name = tree::given(into.rel.as_ref())?;
        let Some(oid) = self.new_table(name, if_not_exists, into.on_commit())? else {
            return Ok(None);
        };
        let names = tree::names(&into.col_names);
        if names.len() > query.outputs.len() {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "too many column names were specified"));
        }
        for (place, output) in query.outputs.iter().enumerate() {
            let name = names.get(place).copied().unwrap_or(&output.name);
            column::append_for(self, oid, name, &output.expr)?;
        }
        if into.skip_data {
            return Ok(None);
        }
        self.fill(oid, &query, &bound, arguments.values, None).await.map(Some)
    }

    /// Puts a query's rows in a table that is empty, and gives their number.
    pub async fn fill(
        &mut self,
        oid: Oid,
        query: &Query,
        bound: &Bound,
        parameters: Vec<Value>,
        former: Option<&Arc<Table>>,
    ) -> Result<u64> {
        self.require_types_of(oid, query)?;
        bound.require_populated()?;
        bound.require_access(self.context)?;
        self.sources.extend(&bound.relations);
        self.save().await?;
        let context = &mut *self.context;
        let writer = context.writer(oid)?;
        let former = former.map(|table| FormerTable::show(context, table));
        let (mut cursor, mut frame) =
            (query.plan.open(), Frame::new(&bound.shape, parameters).counted_in(context));
        bound.shape.begin(context, &mut frame).await?;
        let (mut row, mut buffers, mut count) = (Vec::new(), Buffers::default(), 0_u64);
        while cursor.next(context, &mut frame).await? {
            row.clear();
            query.row(context, &mut frame, &mut row).await?;
            writer.insert(context, &row, &mut buffers).await?;
            count += 1;
        }
        former.map_or(Ok(()), |former| former.withdraw(context))?;
        context.settle().await?;
        Ok(count)
    }

    /// A stored query may have given other types under an earlier release. Strings are all stored alike.
    fn require_types_of(&self, oid: Oid, query: &Query) -> Result<()> {
        let table = self.catalog.table(oid);
        for (column, output) in table.columns.iter().zip(&query.outputs) {
            let (name, stored, given) = (&column.name, column.ty, output.expr.ty);
            if stored != given && !(stored.is_string() && given.is_string()) {
                let message = format!(
                    "column \"{name}\" of \"{}\" is of type {stored}, but its query now gives {given}",
                    table.name
                );
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("Drop the materialized view, and create it again."));
            }
        }
        Ok(())
    }

    pub async fn truncate(&mut self, truncate: &ast::TruncateStmt) -> Result<()> {
        let (mut tables, mut subtables) = (BTreeSet::new(), BTreeSet::new());
        for name in each!(RangeVar in truncate.relations) {
            let table = self.find_table(name)?;
            if table.is_partitioned() && !name.inh {
                return Err(Error::new(
                    SqlState::WRONG_OBJECT_TYPE,
                    "cannot truncate only a partitioned table",
                ));
            }
            self.permit(table.oid, privilege::TRUNCATE)?;
            tables.extend(self.catalog.tree_of(table.oid));
            subtables.extend(self.catalog.tree_of(table.oid).split_off(1));
        }
        while let Some((child, parent)) = self.outside_reference(&tables) {
            if truncate.behavior() != DropBehavior::DropCascade {
                let (child, parent) = (&child.name, &parent.name);
                let message = "cannot truncate a table referenced in a foreign key constraint";
                return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                    .with_detail(format!("Table \"{child}\" references \"{parent}\"."))
                    .with_hint(format!(
                        "Truncate table \"{child}\" at the same time, or use TRUNCATE ... CASCADE."
                    )));
            }
            self.remark(format!("truncate cascades to table \"{}\"", child.name));
            tables.insert(child.oid);
        }
        tables.difference(&subtables).try_for_each(|&oid| self.permit(oid, privilege::TRUNCATE))?;
        self.permitted.extend(subtables);
        let has_triggers = self.begin_truncating(&tables).await?;
        // PostgreSQL checks no constraint here, and so does not vouch for a unique index.
        tables.iter().for_each(|&oid| self.revive_indexes(oid, |index| !index.unique));
        tables.iter().try_for_each(|&oid| self.renew_storage(oid))?;
        let is_restarted = |sequence: &&Arc<Sequence>| {
            truncate.restart_seqs && sequence.owner.is_some_and(|owner| tables.contains(&owner.0))
        };
        for oid in self.catalog.sequences().filter(is_restarted).map(|s| s.oid).collect::<Vec<_>>()
        {
            let counter = SequenceId(self.context.kv.unique_id().sql()?);
            self.change_sequence(oid, |sequence| sequence.counter = counter);
        }
        if has_triggers || self.catalog.replication().capture.is_some() {
            self.save().await?;
            let cascades = truncate.behavior() == DropBehavior::DropCascade;
            self.context.capture_truncation(tables, cascades, truncate.restart_seqs).await?;
            if has_triggers {
                self.context.settle().await?;
            }
            self.rebase();
        }
        Ok(())
    }

    /// Fires the triggers BEFORE TRUNCATE, and says whether there are any before or after it.
    async fn begin_truncating(&mut self, tables: &BTreeSet<Oid>) -> Result<bool> {
        let tables = Vec::from_iter(tables.iter().map(|&oid| self.table(oid)));
        if !tables.iter().flat_map(|it| &it.triggers).any(|it| it.events.contains(&TRUNCATE.0)) {
            return Ok(false);
        }
        self.commit_to(&tables.iter().map(|it| it.oid).collect()).await?;
        let footprint =
            Footprint { tables: tables.iter().map(|it| it.oid).collect(), ..Footprint::default() };
        let _in_use = self.context.state.snapshots.take(&footprint);
        for table in &tables {
            self.context.begin_operation(table, TRUNCATE).await?;
        }
        // The triggers may have used the ids that it had.
        self.catalog = Catalog::clone(self.context.catalog());
        self.rebase();
        self.reserve_ids(tables.iter().map(|it| 1 + it.indexes.len() as u32).sum())
            .await
            .map(|()| true)
    }

    /// A table that is not among `tables`, and the one of them that it refers to.
    fn outside_reference(&self, tables: &BTreeSet<Oid>) -> Option<(Arc<Table>, Arc<Table>)> {
        let mut references = tables.iter().flat_map(|&oid| self.catalog.references_to_rows_of(oid));
        let (child, key) = references.find(|(child, _)| !tables.contains(&child.oid))?;
        Some((child.clone(), self.table(key.parent)))
    }
}

/// Checks, the primary key, the unique constraints that are not repeats, and then foreign keys,
/// which may need those.
fn in_order(mut constraints: Vec<ast::Constraint>) -> Vec<ast::Constraint> {
    constraints.sort_by_key(|constraint| match constraint.contype() {
        ConstrType::ConstrPrimary => 1,
        ConstrType::ConstrUnique | ConstrType::ConstrExclusion => 2,
        ConstrType::ConstrForeign => 3,
        _ => 0,
    });
    let mut kept: Vec<ast::Constraint> = Vec::new();
    for next in constraints {
        let is_same = |other: &&mut ast::Constraint| {
            let key = |c: &ast::Constraint| (c.deferrable, c.initdeferred, c.nulls_not_distinct);
            next.contype() == ConstrType::ConstrUnique
                && matches!(other.contype(), ConstrType::ConstrPrimary | ConstrType::ConstrUnique)
                && (&next.keys, &next.including, key(&next))
                    == (&other.keys, &other.including, key(other))
        };
        match kept.iter_mut().find(is_same) {
            Some(other) if other.conname.is_empty() => other.conname = next.conname,
            Some(_) => {}
            None => kept.push(next),
        }
    }
    kept
}

fn refuse_variants(create: &ast::CreateStmt) -> Result<()> {
    Err(if !create.inh_relations.is_empty() && create.partbound.is_none() {
        Error::unsupported("table inheritance")
    } else if create.of_typename.is_some() {
        Error::unsupported("a typed table")
    } else if !matches!(&*create.access_method, "" | "heap") {
        Error::unsupported("a table access method")
    } else if !matches!(&*create.tablespacename, "" | "pg_default") {
        Error::unsupported("a tablespace")
    } else {
        return Ok(());
    })
}

pub fn admit_tablespace(name: &str) -> Result<()> {
    if matches!(name, "" | "pg_default") { Ok(()) } else { Err(Error::unsupported("TABLESPACE")) }
}

pub fn admit_destination(into: &ast::IntoClause) -> Result<()> {
    if !matches!(&*into.access_method, "" | "heap") {
        return Err(Error::unsupported("a table access method"));
    }
    admit_tablespace(&into.table_space_name)?;
    admit_storage_options(&into.options).map(drop)
}
