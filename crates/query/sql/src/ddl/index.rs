//! Indexes, and where a table's rows are kept.

use std::sync::Arc;

use rookery_kv::{ColumnId, KeyRange};
use rookery_syntax::ast::{self, Node, NodeEnum, SortByDir, SortByNulls};
use rookery_value::{Error, Notice, Result, SqlState, Type};

use super::DdlContinuation;
use super::column::{admit_collation, collation_name};
use super::constraint::admit_one_more;
use super::editor::Editor;
use super::formula::{parse_expression, require_immutable};
use super::job::{Fill, Job, Task};
use super::maintenance::refuse_in_block;
use super::naming::admit_constraint_name;
use super::storage_options::admit_storage_options;
use super::table::admit_tablespace;
use crate::Context;
use crate::bind::{Clause, require_collatable};
use crate::catalog::{Formula, Index, IndexPart, Method, Oid, PartSource, Relation, Table};
use crate::system::admit_class;
use crate::tree::{self, each};

const PARTS_MAX: usize = 32;

impl Editor<'_, '_> {
    pub fn method_named(&self, name: &str) -> Result<Method> {
        let known = Method::ALL.into_iter().find(|method| method.2 == name);
        known.map(|it| it.0).ok_or_else(|| Error::unsupported(format!("index method \"{name}\"")))
    }

    pub fn create_index(&mut self, create: &ast::IndexStmt) -> Result<()> {
        let name = &create.access_method;
        let method = self.method_named(name)?;
        if create.unique && method != Method::Btree {
            return Err(Error::unsupported(format!("a unique index of method \"{name}\"")));
        }
        if method == Method::Hash
            && create.index_params.len() + create.index_including_params.len() > 1
        {
            return Err(Error::unsupported("a hash index of several columns"));
        }
        let options = admit_storage_options(&create.options)?;
        admit_tablespace(&create.table_space)?;
        let table = match self.find(tree::given(create.relation.as_ref())?)? {
            Relation::Table(table) => table.clone(),
            other => return Err(other.is_not("a table or materialized view")),
        };
        self.require_owner(table.oid)?;
        self.is_only = create.relation.as_ref().is_some_and(|it| !it.inh);
        if create.concurrent && table.is_partitioned() {
            let message =
                format!("cannot create index on partitioned table \"{}\" concurrently", table.name);
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let parts = each!(IndexElem in create.index_params)
            .map(|element| self.part(&table, method, element));
        let mut index = Index::new(&create.idxname, parts.collect::<Result<_>>()?);
        for (part, element) in index.parts.iter().zip(each!(IndexElem in create.index_params)) {
            let node =
                element.expr.as_deref().cloned().unwrap_or_else(|| tree::column_ref(&element.name));
            if create.unique
                && part.class.as_ref().is_some_and(|it| !it.starts_with("citext"))
                && self.index_expression(&table, &node)?.1 == Type::Citext
            {
                return Err(Error::unsupported("a unique index of citext in a class of text")
                    .with_hint("Cast it to text."));
            }
        }
        (index.unique, index.nulls_distinct) = (create.unique, !create.nulls_not_distinct);
        (index.method, index.options) = (method, options);
        index.adopt();
        index.is_valid = !create.concurrent || !index.has_entries();
        for element in each!(IndexElem in create.index_including_params) {
            if element.expr.is_some() {
                return Err(Error::unsupported("an expression in INCLUDE"));
            }
            index.include.push(column_named(&table, &element.name)?);
        }
        if let Some(node) = &create.where_clause {
            index.predicate = Some(self.index_predicate(&table, node)?);
        }
        if !self.is_free(table.schema, &create.idxname, create.if_not_exists)? {
            return Ok(());
        }
        self.add_index(table.oid, index)
    }

    pub fn index_predicate(&mut self, table: &Arc<Table>, node: &Node) -> Result<Formula> {
        let (formula, expr) =
            self.formula(table, node, |binder, node| binder.condition(node, Clause::Index))?;
        self.admit_immediate(&expr)?;
        require_immutable(&expr, "functions in index predicate must be marked IMMUTABLE")?;
        Ok(formula)
    }

    pub fn index_expression(&mut self, table: &Arc<Table>, node: &Node) -> Result<(Formula, Type)> {
        let (formula, expr) =
            self.formula(table, node, |binder, node| binder.expr(node, Clause::Index))?;
        self.admit_immediate(&expr)?;
        require_immutable(&expr, "functions in index expression must be marked IMMUTABLE")?;
        require_ordered(expr.ty)?;

        Ok((formula, expr.ty))
    }

    pub fn part(
        &mut self,
        table: &Arc<Table>,
        method: Method,
        element: &ast::IndexElem,
    ) -> Result<IndexPart> {
        let (mut expression, mut collation) = (element.expr.as_deref(), &element.collation);
        if let (Some(NodeEnum::CollateClause(clause)), true) =
            (tree::inner(&element.expr), collation.is_empty())
        {
            (expression, collation) = (clause.arg.as_deref(), &clause.collname);
        }
        if !element.opclassopts.is_empty() {
            return Err(Error::unsupported("an operator class with options"));
        }
        let (source, ty) = match expression {
            None => column_named(table, &element.name)
                .map(|id| (PartSource::Column(id), table.column(id).ty))?,
            Some(node) => {
                let (formula, ty) = self.index_expression(table, node)?;
                match (&node.node, &formula.columns[..]) {
                    (Some(NodeEnum::ColumnRef(_)), &[id]) => (PartSource::Column(id), ty),
                    _ => (PartSource::Expression(formula), ty),
                }
            }
        };
        require_ordered(ty)?;
        admit_order(method, element)?;

        let class = admit_class(method, tree::names(&element.opclass).pop(), ty, |it| {
            self.has_extension(it)
        })?;
        if !collation.is_empty() {
            require_collatable(ty)?;
        }
        // "default" goes without saying, unless the column has another.
        let overrides = !collation.is_empty()
            && matches!(source, PartSource::Column(id) if collation_name(table.column(id)) != "default");
        let collation = admit_collation(&mut self.binder(), collation)?
            .or(overrides.then(|| "default".to_owned()));
        let descending = element.ordering() == SortByDir::SortbyDesc;
        let nulls_first = match element.nulls_ordering() {
            SortByNulls::SortbyNullsFirst => true,
            SortByNulls::SortbyNullsLast => false,
            _ => descending,
        };
        Ok(IndexPart { source, descending, nulls_first, collation, class })
    }

    /// Gives an index its ids, and a name if it has none, and has it built.
    pub fn add_index(&mut self, oid: Oid, mut index: Index) -> Result<()> {
        let table = self.table(oid);
        admit_one_more(&table)?;
        if index.parts.len() + index.include.len() > PARTS_MAX {
            let message = format!("cannot use more than {PARTS_MAX} columns in an index");
            return Err(Error::new(SqlState::TOO_MANY_COLUMNS, message));
        }
        let mut plain = index.parts.iter().filter_map(IndexPart::column);
        plain.try_for_each(|id| require_ordered(table.column(id).ty))?;
        if index.is_primary() && table.primary_key().is_some() {
            let message =
                format!("multiple primary keys for table \"{}\" are not allowed", table.name);
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        if index.name.is_empty() {
            index.name = self.index_name(&table, &index);
        }
        self.admit_relation_name(table.schema, &index.name)?;
        (index.oid, index.entries) = (self.catalog.new_oid()?, self.catalog.new_index_id()?);
        index.is_stale = false;
        index.adopt();
        if let Some(constraint) = &mut index.constraint {
            admit_constraint_name(&table, &index.name)?;
            constraint.oid = self.catalog.new_oid()?;
        }
        if table.is_partitioned() {
            return self.add_partitioned_index(&table, index);
        }
        if !index.is_valid {
            index.is_abandoned = self.can_build_online(&table, &index);
            self.context.session.leave(match index.is_abandoned {
                true => DdlContinuation::Build { index: index.oid },
                false => DdlContinuation::Fill { index: index.oid, rest: KeyRange::ALL },
            });
            self.change_table(oid, |table| table.indexes.push(index));
            return Ok(());
        }
        let required = if index.is_primary() { index.inputs().collect() } else { Vec::new() };
        let is_only_computed = !index.has_entries() && index.formulas().next().is_some();
        let task = if is_only_computed { Task::Compute(index.oid) } else { Task::Build(index.oid) };
        let clusters = index.clusters();
        self.change_table(oid, |table| table.indexes.push(index));
        for id in required {
            self.change_table(oid, |table| table.column_mut(id).not_null = true);
            // A rewrite looks for nulls in the key as it goes.
            if !clusters && !table.column(id).not_null {
                self.jobs.push(Job { table: oid, task: Task::NotNull(id) });
            }
        }
        if clusters {
            return self.rewrite(oid, None);
        }
        self.jobs.push(Job { table: oid, task });
        Ok(())
    }

    fn index_name(&self, table: &Table, index: &Index) -> String {
        if index.is_primary() {
            return self.relation_name(table, &[], "pkey");
        }
        let parts = index.parts.iter().map(|part| match &part.source {
            PartSource::Column(id) => table.column(*id).name.clone(),
            PartSource::Expression(formula) => {
                formula.function_name().unwrap_or("expr").to_lowercase()
            }
        });
        let mut names: Vec<String> = Vec::new();
        for base in parts.chain(index.include.iter().map(|&id| table.column(id).name.clone())) {
            let numbered = (1..).map(|number| format!("{base}{number}"));
            let mut candidates = [base.clone()].into_iter().chain(numbered);
            names.extend(candidates.find(|name| !names.contains(name)));
        }
        let names: Vec<&str> = names.iter().map(String::as_str).collect();
        let kind = match index.constraint {
            Some(_) if index.exclusion.is_some() => "excl",
            Some(_) => "key",
            None => "idx",
        };
        self.relation_name(table, &names, kind)
    }

    /// Moves a table's rows to new storage, under whatever key it now has.
    pub fn rewrite(&mut self, table: Oid, fill: Option<Box<Fill>>) -> Result<()> {
        let old = self.table(table);
        let retested = old.only_computed().filter(|_| fill.is_some());
        let retested =
            Vec::from_iter(retested.map(|it| Job { table, task: Task::Compute(it.oid) }));
        self.jobs.push(Job { table, task: Task::Rewrite { from: old.rows, fill } });
        self.jobs.extend(retested);
        self.renew_storage(table)
    }

    /// Before new storage is filled: the invalid indexes that are `wanted` are built with the rest.
    /// For the statements that rebuild every index in PostgreSQL.
    pub fn revive_indexes(&mut self, table: Oid, wanted: impl Fn(&Index) -> bool) {
        self.change_table(table, |table| {
            let has_rows = !table.is_partitioned();
            table
                .indexes
                .iter_mut()
                .filter(|index| has_rows && wanted(index))
                .for_each(Index::set_valid);
        });
    }

    /// Gives a table and its indexes new storage, which is empty.
    pub fn renew_storage(&mut self, oid: Oid) -> Result<()> {
        let mut table = Table::clone(self.catalog.table(oid));
        table.rows = self.catalog.new_index_id()?;
        table.forget_flaws();
        for index in &mut table.indexes {
            index.entries =
                if index.clusters() { table.rows } else { self.catalog.new_index_id()? };
            index.is_stale = false;
            index.adopt();
        }
        self.change_table(oid, |old| *old = table);
        Ok(())
    }

    pub fn reindex(&mut self, reindex: &ast::ReindexStmt) -> Result<()> {
        for option in each!(DefElem in reindex.params).filter(|it| it.defname == "tablespace") {
            admit_tablespace(&tree::option_text(option).unwrap_or_default())?;
        }
        let mut is_concurrent = false;
        for option in each!(DefElem in reindex.params).filter(|it| it.defname == "concurrently") {
            is_concurrent = tree::option_flag(option)?;
        }
        if is_concurrent {
            refuse_in_block(self.context, "REINDEX CONCURRENTLY")?;
        }
        let Some(name) = &reindex.relation else {
            return Err(Error::unsupported("REINDEX of more than a table"));
        };
        let of_index = reindex.kind() == ast::ReindexObjectType::ReindexObjectIndex;
        let (table, only) = match self.find(name)? {
            Relation::Table(table) if !of_index => (table.clone(), None),
            Relation::Index(table, index) if of_index => (table.clone(), Some(index.oid)),
            other => return Err(other.is_not(if of_index { "an index" } else { "a table" })),
        };
        self.require_owner(table.oid)?;
        self.reindex_table(&table, only, is_concurrent)
    }

    fn reindex_table(
        &mut self,
        table: &Table,
        only: Option<Oid>,
        is_concurrent: bool,
    ) -> Result<()> {
        if table.is_partitioned() {
            refuse_in_block(self.context, "REINDEX of a partitioned table")?;
        }
        for subtable in Vec::from_iter(table.subtables().map(|it| self.table(it))) {
            let heir = only.and_then(|it| subtable.heir_of(it));
            if heir.is_some() == only.is_some() {
                self.permitted.insert(subtable.oid);
                self.reindex_table(&subtable, heir, is_concurrent)?;
            }
        }
        if only.is_none() {
            self.change_table(table.oid, Table::forget_flaws);
        }
        let unfilled = table.indexes.iter().filter(|it| it.method == Method::Gin && !it.has_terms);
        for old in table
            .buildable()
            .chain(unfilled)
            .filter(|index| only.is_none_or(|oid| oid == index.oid))
        {
            if is_concurrent && only.is_none() && !old.is_valid {
                let name = format!("{}.{}", self.catalog.schema(table.schema).name, old.name);
                let message =
                    format!("cannot reindex invalid index \"{name}\" concurrently, skipping");
                self.context
                    .session
                    .notify(Notice::warning(SqlState::FEATURE_NOT_SUPPORTED, message));
                continue;
            }
            self.rebuild(table.oid, old.oid)?;
        }
        Ok(())
    }

    /// An earlier build may have let a change of type make it depend on the session.
    fn require_still_immutable(&self, table: &Arc<Table>, index: &Index) -> Result<()> {
        let message = format!("functions in index \"{}\" must be marked IMMUTABLE", index.name);
        index.formulas().try_for_each(|formula| {
            let mut binder = self.binder();
            binder.add_table(table, None);
            let expr = binder.expr(&parse_expression(&formula.sql)?, Clause::Index)?;
            self.admit_immediate(&expr)?;
            require_immutable(&expr, &message).map_err(|error| {
                error.with_hint("An earlier release let a column's type change under it. Drop it.")
            })
        })
    }

    pub fn rebuild(&mut self, table: Oid, index: Oid) -> Result<()> {
        let old = self.table(table);
        if old.is_partitioned() {
            return Ok(());
        }
        if let Some(stale) = old.indexes.iter().find(|it| it.oid == index && it.is_stale) {
            self.require_still_immutable(&old, stale)?;
        }
        let entries = self.catalog.new_index_id()?;
        self.change_table(table, |table| {
            let index = table.index_mut(index);
            index.adopt();
            index.entries = entries;
            index.set_valid();
        });
        self.jobs.push(Job { table, task: Task::Build(index) });
        Ok(())
    }

    async fn rebuild_stale(&mut self, tables: &[Oid]) -> Result<()> {
        let stale = self.catalog.stale_tables(tables);
        for oid in stale.into_iter().filter(|it| tables.contains(it)) {
            self.permitted.insert(oid);
            let table = self.table(oid);
            let rewrites = table.clustered().is_some_and(|key| key.is_stale);
            for index in table.indexes.iter().filter(|it| it.has_entries() && it.calls_routine()) {
                if rewrites || index.needs_building() {
                    super::editor::lock(self.context, oid).await?;
                    Box::pin(super::unasked_build::admit_build(self.context, &table, index))
                        .await?;
                }
            }
            if rewrites {
                self.rewrite(oid, None)?;
                continue;
            }
            for index in &table.indexes {
                if index.needs_building() {
                    self.rebuild(oid, index.oid)?;
                }
            }
        }
        self.save().await
    }
}

/// Builds again, as a part of this transaction, whichever indexes of `tables` are still stale.
pub async fn rebuild_stale(context: &mut Context<'_>, tables: &[Oid]) -> Result<()> {
    let mut editor = Editor::open(context, "REINDEX").await?;
    // A pending check names its constraint and its keys, and not their storage.
    editor.is_cosmetic = true;
    let mut attempt = 0;
    while let Err(error) = editor.rebuild_stale(tables).await {
        editor.start_over(error, attempt).await.map_err(|error| match error.state {
            SqlState::UNIQUE_VIOLATION | SqlState::EXCLUSION_VIOLATION => error.with_hint(
                "An earlier release let these rows in. Drop the index or its constraint, mend the rows, and create it again.",
            ),
            _ if error.hint.is_none() && crate::context::may_show_catalog(&error) => error.with_hint("An index from an earlier release must be built again before this write, and fails on a row. Delete that row, or drop the index."),
            _ => error,
        })?;
        attempt += 1;
    }
    Ok(())
}

fn column_named(table: &Table, name: &str) -> Result<ColumnId> {
    let found = table.position_of(name).map(|position| table.columns[position].id);
    found.ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
    })
}

pub fn require_ordered(ty: Type) -> Result<()> {
    if ty.element().unwrap_or(ty).is_row() {
        return Err(Error::unsupported("a row as a part of an index"));
    }
    if !ty.is_ordered() {
        let message =
            format!("data type {ty} has no default operator class for access method \"btree\"");
        return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
    }
    Ok(())
}

fn admit_order(method: Method, element: &ast::IndexElem) -> Result<()> {
    let has_order = element.ordering() != SortByDir::SortbyDefault
        || element.nulls_ordering() != SortByNulls::SortbyNullsDefault;
    if has_order && method != Method::Btree {
        return Err(Error::unsupported("ASC, DESC or NULLS FIRST or LAST in this kind of index"));
    }
    Ok(())
}
