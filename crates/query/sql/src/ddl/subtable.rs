//! Subtables come and go: PARTITION OF, ATTACH PARTITION and DETACH PARTITION.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_syntax::ast::{self, AlterTableType as Kind, ConstrType, NodeEnum};
use rookery_value::{DateStyle, Error, IntervalStyle, Result, Settings, SqlState};

use super::column::{Rest, collation_name};
use super::editor::{Editor, table_in};
use super::formula::parse_expression;
use super::job::{Job, Task};
use super::maintenance::refuse_in_block;
use super::partition_bound::invalid_object;
use crate::bind::Binder;
use crate::catalog::{
    Attachment, Catalog, Check, Oid, Partitioning, Relation, Strategy, Subtable, SubtableBound,
    Table,
};
use crate::system::{Names, subtable_condition};
use crate::tree::{self, each};
use crate::write::{Link, Membership};

/// Each level is a step of every plan.
const DEPTH_MAX: usize = 32;

/// What each row of a leaf must pass, now that its bounds have changed.
#[derive(Clone)]
pub struct BoundTest {
    pub membership: Arc<Membership>,
    /// It is beneath a default subtable, which has a new sibling.
    pub is_of_default: bool,
}

impl BoundTest {
    pub fn violation(&self, table: &Table) -> Error {
        let message = match self.is_of_default {
            true => format!(
                "updated partition constraint for default partition \"{}\" would be violated by some row",
                table.name
            ),
            false => format!(
                "partition constraint of relation \"{}\" is violated by some row",
                table.name
            ),
        };
        Error::new(SqlState::CHECK_VIOLATION, message)
    }
}

fn mismatch(message: String) -> Result<()> {
    Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
}

impl Editor<'_, '_> {
    /// Gives a new table the columns of the table that it is to be a subtable of, and gives that.
    pub(super) fn take_columns(
        &mut self,
        oid: Oid,
        create: &ast::CreateStmt,
    ) -> Result<Arc<Table>> {
        let parent =
            self.find_table(tree::given(each!(RangeVar in create.inh_relations).next())?)?;
        self.require_owner(parent.oid)?;
        if !parent.is_partitioned() {
            return invalid_object(format!("\"{}\" is not partitioned", parent.name));
        }
        parent.columns.iter().try_for_each(|it| self.inherit_column(oid, &parent, it).map(drop))?;
        // A formula may name later columns.
        self.change_table(oid, |table| {
            for (at, theirs) in parent.columns.iter().enumerate() {
                table.columns[at].default = table.default_from(&parent, theirs);
            }
        });
        Ok(parent)
    }

    /// What PARTITION OF says of one of those columns.
    pub(super) fn amend_column<'d>(
        &mut self,
        oid: Oid,
        definition: &'d ast::ColumnDef,
    ) -> Result<Rest<'d>> {
        let Some(position) = self.table(oid).position_of(&definition.colname) else {
            let message = format!("column \"{}\" does not exist", definition.colname);
            return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
        };
        let is_computed = |it: &ast::Constraint| {
            matches!(it.contype(), ConstrType::ConstrIdentity | ConstrType::ConstrGenerated)
        };
        let has_default = each!(Constraint in definition.constraints)
            .any(|it| it.contype() == ConstrType::ConstrDefault);
        if each!(Constraint in definition.constraints).any(|it| is_computed(it))
            || has_default && self.table(oid).columns[position].generation().is_some()
        {
            return Err(Error::unsupported("an identity or a generation of a partition's own"));
        }
        let (rest, not_null) = self.read_clauses(oid, position, definition, false)?;
        self.change_table(oid, |table| table.columns[position].not_null |= not_null);
        Ok(rest)
    }

    /// Does a command if it attaches or detaches, and says whether it did.
    pub(super) async fn alter_subtables(
        &mut self,
        oid: Oid,
        command: &ast::AlterTableCmd,
    ) -> Result<bool> {
        let Some(NodeEnum::PartitionCmd(clause)) = tree::inner(&command.def) else {
            return Ok(false);
        };
        let name = tree::given(clause.name.as_ref())?;
        let parent = match self.relation(oid) {
            Relation::Index(table, index)
                if table.is_partitioned() && command.subtype() == Kind::AtAttachPartition =>
            {
                if clause.bound.is_some() {
                    return invalid_object(format!(
                        "\"{}\" is not a partitioned table",
                        index.name
                    ));
                }
                return self.attach_index((table.oid, oid), name).map(|()| true);
            }
            Relation::Table(table) if table.is_partitioned() => table.clone(),
            Relation::Table(table) if table.materialized.is_none() => {
                return invalid_object(format!("table \"{}\" is not partitioned", table.name));
            }
            other => return Err(other.is_not("a partitioned table or index")),
        };
        let table = self.find_table(name)?;
        self.refuse_if_in_use(&table)?;
        match (command.subtype(), &clause.bound) {
            (Kind::AtAttachPartition, Some(bound)) => {
                self.require_owner(table.oid)?;
                self.admit_attachment(&parent, &table)?;
                self.reserve_for_tree(table.oid, &parent).await?;
                self.attach(&parent, table.oid, bound)?;
            }
            (Kind::AtAttachPartition, None) => return Err(self.relation(oid).is_not("an index")),
            _ if table.parent() != Some(oid) => {
                let message = format!(
                    "relation \"{}\" is not a partition of relation \"{}\"",
                    table.name, parent.name
                );
                return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
            }
            // Detaching takes one transaction, so none is ever left to be finished.
            (Kind::AtDetachPartitionFinalize, _) => {
                let message = format!("cannot complete detaching partition \"{}\"", table.name);
                return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .with_detail("There's no pending concurrent detach."));
            }
            _ => {
                if clause.concurrent {
                    self.keep_bound_as_check(&parent, &table).await?;
                }
                self.detach(&parent, table.oid);
            }
        }
        Ok(true)
    }

    fn admit_attachment(&self, parent: &Table, table: &Arc<Table>) -> Result<()> {
        let name = &table.name;
        if table.parent().is_some() {
            return Err(Error::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!("\"{name}\" is already a partition"),
            ));
        }
        if self.catalog.root_of(parent.oid) == table.oid {
            return Err(Error::new(SqlState::DUPLICATE_TABLE, "circular inheritance not allowed"));
        }
        admit_columns(parent, table)?;
        for theirs in &parent.columns {
            let own = table.column(table.namesake(parent, theirs.id));
            if let Some((formula, other)) = own.generation().zip(theirs.generation())
                && !self.mean_the_same(table, formula, other)
            {
                return mismatch(format!(
                    "column \"{}\" in child table has a conflicting generation expression",
                    own.name
                ));
            }
        }
        for theirs in &parent.checks {
            let check = &theirs.name;
            match table.checks.iter().find(|it| it.name == *check) {
                None => return mismatch(format!("child table is missing constraint \"{check}\"")),
                Some(own) if !self.mean_the_same(table, &own.condition, &theirs.condition) => {
                    return mismatch(format!(
                        "child table \"{name}\" has different definition for check constraint \"{check}\""
                    ));
                }
                Some(_) => {}
            }
        }
        if let Some(trigger) =
            table.triggers.iter().find(|it| it.is_for_rows && it.transition_tables != [None, None])
        {
            let message = format!(
                "trigger \"{}\" prevents table \"{name}\" from becoming a partition",
                trigger.name
            );
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        if table.needs_building() {
            let message = format!("table \"{name}\" has an index from an earlier release");
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("REINDEX it first."));
        }
        Ok(())
    }

    pub(super) fn attach(
        &mut self,
        parent: &Arc<Table>,
        oid: Oid,
        bound: &ast::PartitionBoundSpec,
    ) -> Result<()> {
        let table = self.table(oid);
        if self.is_temporary(parent.schema) != self.is_temporary(table.schema) {
            let [own, theirs] = [&table, parent]
                .map(|it| if self.is_temporary(it.schema) { "temporary" } else { "permanent" });
            let message = format!(
                "cannot make a {own} relation a partition of {theirs} relation \"{}\"",
                parent.name
            );
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let bound = self.bound(parent, &table.name, bound)?;
        let default = default_of(parent).filter(|_| bound != SubtableBound::Default);
        self.change_partitioning(parent.oid, |it| {
            it.change_subtables(|all| all.push(Subtable { oid, bound }))
        });
        let attachment = Attachment { parent: parent.oid, inherited: BTreeMap::new() };
        self.change_table(oid, |table| table.attachment = Some(attachment));
        if self
            .catalog
            .tree_of(oid)
            .iter()
            .any(|&it| self.catalog.ancestors(it).count() > DEPTH_MAX)
        {
            let message = format!("partitions can be nested at most {DEPTH_MAX} deep");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.inherit_parts(parent, oid)?;
        let trees = [(Some(oid), false), (default, true)].into_iter();
        for (top, is_of_default) in trees.filter_map(|it| Some((it.0?, it.1))) {
            for leaf in self.catalog.leaves(top) {
                let mut binder = Binder::new(Names::of_stored_text(&self.catalog, &[]), &[]);
                let row = binder.add_table(self.catalog.table(leaf), None);
                let membership = Arc::new(Membership::of(&mut binder, &row)?);
                self.permitted.insert(leaf);
                self.jobs.push(Job {
                    table: leaf,
                    task: Task::Bound(BoundTest { membership, is_of_default }),
                });
            }
        }
        self.order_jobs(oid);
        Ok(())
    }

    /// As PostgreSQL does, so that the table can be attached again without a doubt.
    async fn keep_bound_as_check(&mut self, parent: &Table, table: &Arc<Table>) -> Result<()> {
        refuse_in_block(self.context, "ALTER TABLE ... DETACH CONCURRENTLY")?;
        if default_of(parent).is_some() {
            let message = "cannot detach partitions concurrently when a default partition exists";
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let is_hashed = |it: &Arc<Table>| {
            it.partitioning.as_ref().is_some_and(|it| it.strategy == Strategy::Hash)
        };
        // It is read back, so it is written in the ways that are exact.
        let exact = Settings {
            date_style: DateStyle::Iso,
            interval_style: IntervalStyle::Iso8601,
            extra_float_digits: 1,
            ..self.context.session.settings().clone()
        };
        let text = subtable_condition(self.context, table, &exact)
            .filter(|_| !self.catalog.ancestors(table.oid).any(is_hashed));
        let Some(text) = text else { return Ok(()) };
        let condition = self.check_condition(table, &parse_expression(&text)?)?;
        if table
            .checks
            .iter()
            .any(|it| it.validated && self.mean_the_same(table, &it.condition, &condition))
        {
            return Ok(());
        }
        self.reserve_for_tree(table.oid, table).await?;
        let earlier = self.jobs.len();
        let only = Vec::from_iter(
            condition
                .columns
                .iter()
                .filter(|_| condition.columns.len() == 1)
                .map(|&id| &*table.column(id).name),
        );
        let (name, oid) =
            (self.constraint_name(table, "", &only, "check")?, self.catalog.new_oid()?);
        self.put_check(table.oid, Check { oid, name, condition, validated: true, comment: None })?;
        // Its rows are known to pass.
        self.jobs.truncate(earlier);
        Ok(())
    }

    /// It keeps the indexes and constraints that it has inherited, and loses the triggers.
    fn detach(&mut self, parent: &Table, oid: Oid) {
        let (table, before) = (self.table(oid), self.catalog.clone());
        for trigger in table.triggers.iter().filter(|it| table.inherited_from(it.oid).is_some()) {
            for (table, trigger) in
                self.catalog.all_heirs(oid, trigger.oid).into_iter().chain([(oid, trigger.oid)])
            {
                self.change_table(table, |table| {
                    table.triggers.retain(|it| it.oid != trigger);
                    table.attachment.iter_mut().for_each(|it| _ = it.inherited.remove(&trigger));
                });
            }
        }
        self.permitted.extend(self.catalog.tree_of(oid));
        self.change_table(oid, |table| table.attachment = None);
        self.change_partitioning(parent.oid, |it| {
            it.change_subtables(|all| all.retain(|it| it.oid != oid))
        });
        // Its rows are no longer parents.
        let referring =
            before.references_to_rows_of(parent.oid).filter(|it| !it.0.is_partitioned());
        for (child, key) in referring {
            let task = match key.validated {
                true => Task::ForeignKey(key.oid),
                false => Task::Unreferenced(Link::from_parent(&before, child, key, &table).into()),
            };
            self.permitted.insert(child.oid);
            self.jobs.push(Job { table: child.oid, task });
        }
    }

    fn change_partitioning(&mut self, oid: Oid, change: impl FnOnce(&mut Partitioning)) {
        self.change_table(oid, |table| {
            change(Arc::make_mut(table.partitioning.as_mut().expect("it is partitioned")))
        });
    }
}

/// SUB-1.
fn admit_columns(parent: &Table, table: &Table) -> Result<()> {
    let name = &table.name;
    if let Some(extra) = table.columns.iter().find(|it| parent.position_of(&it.name).is_none()) {
        return mismatch(format!(
            "table \"{name}\" contains column \"{}\" not found in parent \"{}\"",
            extra.name, parent.name
        ));
    }
    for theirs in &parent.columns {
        let column = &theirs.name;
        let Some(own) = table.position_of(column).map(|at| &table.columns[at]) else {
            return mismatch(format!("child table is missing column \"{column}\""));
        };
        if (own.ty, own.typmod, own.domain) != (theirs.ty, theirs.typmod, theirs.domain) {
            return mismatch(format!(
                "child table \"{name}\" has different type for column \"{column}\""
            ));
        }
        if collation_name(own) != collation_name(theirs) {
            let message =
                format!("child table \"{name}\" has different collation for column \"{column}\"");
            return Err(Error::new(SqlState::COLLATION_MISMATCH, message));
        }
        if theirs.not_null && !own.not_null {
            return mismatch(format!("column \"{column}\" in child table must be marked NOT NULL"));
        }
        if own.generation().is_some() != theirs.generation().is_some() {
            let not = if own.generation().is_some() { "not " } else { "" };
            return mismatch(format!(
                "column \"{column}\" in child table must {not}be a generated column"
            ));
        }
    }
    Ok(())
}

fn default_of(table: &Table) -> Option<Oid> {
    let partitioning = table.partitioning.as_ref()?;
    Some(partitioning.subtables()[partitioning.default()?].oid)
}

/// SUB-3 and C3: the tables that must be locked because subtables of `oid` have come or gone.
pub(super) fn rebounded(before: &Catalog, after: &Catalog, oid: Oid) -> Vec<Oid> {
    let (Some(old), Some(new)) = (table_in(before, oid), table_in(after, oid)) else {
        return Vec::new();
    };
    let is_moved = old.parent() != new.parent();
    let mut all = if is_moved { after.tree_of(oid) } else { Vec::new() };
    if !old.subtables().eq(new.subtables()) {
        all.extend(default_of(new).into_iter().flat_map(|it| after.tree_of(it)));
        all.extend(before.references_to_rows_of(oid).map(|it| it.0.oid));
    }
    all
}
