//! What subtables get from their partitioned table: its columns, indexes, constraints and row triggers, and the changes to those.

use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_syntax::ast::{self, AlterTableType as Kind, NodeEnum};
use rookery_value::{Error, Result, SqlState};

use super::column::append;
use super::constraint::admit_one_more;
use super::editor::Editor;
use super::job::{Job, Task};
use super::naming::admit_constraint_name;
use super::partition_bound::{invalid_object, invalid_table};
use crate::bind::Clause;
use crate::catalog::{
    Check, Column, ColumnDefault, ForeignKey, Formula, Index, IndexPart, KeyConstraint, Object,
    Oid, PartSource, Relation, Table, Trigger,
};

/// The ids that one command may take for each table, and for each index, constraint and trigger.
const IDS_PER_TABLE: usize = 8;
const IDS_PER_PART: usize = 4;

/// Definitions of a parent's, in a subtable's ids for the columns.
impl Table {
    fn columns_from(&self, parent: &Table, ids: &[ColumnId]) -> Vec<ColumnId> {
        ids.iter().map(|&id| self.namesake(parent, id)).collect()
    }

    fn formula_from(&self, parent: &Table, formula: &Formula) -> Formula {
        Formula { columns: self.columns_from(parent, &formula.columns), ..formula.clone() }
    }

    /// As in PostgreSQL 15, only a row that is inserted through the parent gets its identity.
    pub(super) fn default_from(&self, parent: &Table, column: &Column) -> Option<ColumnDefault> {
        match column.default.as_ref()? {
            ColumnDefault::Identity { .. } => None,
            ColumnDefault::Generated(it) => {
                Some(ColumnDefault::Generated(self.formula_from(parent, it)))
            }
            other => Some(other.clone()),
        }
    }

    fn index_from(&self, parent: &Table, index: &Index) -> Index {
        let part = |part: &IndexPart| {
            let source = match &part.source {
                PartSource::Column(id) => PartSource::Column(self.namesake(parent, *id)),
                PartSource::Expression(it) => PartSource::Expression(self.formula_from(parent, it)),
            };
            IndexPart { source, ..part.clone() }
        };
        Index {
            name: String::new(),
            parts: index.parts.iter().map(part).collect(),
            include: self.columns_from(parent, &index.include),
            predicate: index.predicate.as_ref().map(|it| self.formula_from(parent, it)),
            constraint: index.constraint.clone().map(|it| KeyConstraint { comment: None, ..it }),
            comment: None,
            is_valid: true,
            ..index.clone()
        }
    }
}

/// Only an index that has the partition key can keep rows of different subtables apart.
pub(super) fn admit_index(table: &Table, index: &Index) -> Result<()> {
    let Some(partitioning) = &table.partitioning else { return Ok(()) };
    if index.exclusion.is_some() {
        return Err(Error::unsupported("an exclusion constraint on a partitioned table"));
    }
    let kind = if index.is_primary() { "PRIMARY KEY" } else { "UNIQUE" };
    for part in partitioning.key.iter().filter(|_| index.unique) {
        let Some(id) = part.column() else {
            let message = format!("unsupported {kind} constraint with partition key definition");
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_detail(format!(
                "{kind} constraints cannot be used when partition keys include expressions."
            )));
        };
        if !index.parts.iter().any(|it| it.column() == Some(id)) {
            let message =
                "unique constraint on partitioned table must include all partitioning columns";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_detail(format!(
                "{kind} constraint on table \"{}\" lacks column \"{}\" which is part of the partition key.",
                table.name, table.column(id).name
            )));
        }
    }
    Ok(())
}

impl Editor<'_, '_> {
    /// Ids enough for a command that gives each table of a tree what `model` has.
    pub(super) async fn reserve_for_tree(&mut self, top: Oid, model: &Table) -> Result<()> {
        let parts = model.part_oids().count() + 1;
        let each =
            |oid| IDS_PER_TABLE + IDS_PER_PART * parts.max(self.catalog.table(oid).indexes.len());
        let count: usize = self.catalog.tree_of(top).into_iter().map(each).sum();
        self.reserve_ids(count as u32).await
    }

    /// Rewrites come first, and foreign keys are checked when all else is in place.
    pub(super) fn order_jobs(&mut self, top: Oid) {
        self.catalog.tree_of(top).into_iter().for_each(|it| Job::combine(&mut self.jobs, it));
        self.jobs.sort_by_key(|it| matches!(it.task, Task::ForeignKey(_)));
    }

    /// Those that the statement's change applies to, each after its parent.
    pub(super) fn subtables_meant(&self, oid: Oid) -> Vec<Oid> {
        if self.is_only { Vec::new() } else { self.catalog.tree_of(oid).split_off(1) }
    }

    pub(super) fn mean_the_same(&self, table: &Arc<Table>, one: &Formula, other: &Formula) -> bool {
        one.sql == other.sql || {
            let mut binder = self.binder();
            let row = binder.add_table(table, None);
            let bound = [one, other].map(|it| binder.formula(&it.sql, &row, Clause::Index));
            matches!(bound, [Ok(one), Ok(other)] if one == other || one.is_equivalent(&other))
        }
    }

    /// Adds a column that has no default yet, and gives its position.
    pub(super) fn inherit_column(
        &mut self,
        oid: Oid,
        parent: &Table,
        theirs: &Column,
    ) -> Result<usize> {
        self.change_table(oid, |table| {
            table.has_present_formulas |= parent.has_present_formulas;
            let position = append(table, &theirs.name, theirs.ty, theirs.typmod)?;
            let own = &mut table.columns[position];
            (own.not_null, own.collation, own.domain) =
                (theirs.not_null, theirs.collation.clone(), theirs.domain);
            Ok(position)
        })
    }

    pub(super) fn inherit_parts(&mut self, parent: &Table, oid: Oid) -> Result<()> {
        parent.checks.iter().try_for_each(|it| self.inherit_check(oid, parent, it))?;
        let mut indexes = parent.indexes.iter().filter(|it| it.sort_key_version.is_none());
        indexes.try_for_each(|it| self.inherit_index(oid, parent, it))?;
        parent.triggers.iter().try_for_each(|it| self.inherit_trigger(oid, parent, it, false))?;
        parent.foreign_keys.iter().try_for_each(|it| self.inherit_key(oid, parent, it))
    }

    fn link(&mut self, table: Oid, own: Oid, theirs: Oid) {
        self.change_table(table, |table| {
            table.attachment.as_mut().expect("it is a subtable").inherited.insert(own, theirs);
        });
    }

    /// For a part that has been given a new oid.
    pub(super) fn relink(&mut self, table: Oid, old: Oid, new: Oid) {
        for (subtable, heir) in Vec::from_iter(self.catalog.heirs(table, old)) {
            self.link(subtable, heir, new);
        }
        self.change_table(table, |table| {
            if let Some(attachment) = &mut table.attachment
                && let Some(theirs) = attachment.inherited.remove(&old)
            {
                attachment.inherited.insert(new, theirs);
            }
        });
    }

    /// `index` has its ids and its name.
    pub(super) fn add_partitioned_index(&mut self, table: &Table, mut index: Index) -> Result<()> {
        admit_index(table, &index)?;
        if index.clusters() {
            index.entries = table.rows;
        }
        for id in index.inputs().filter(|_| index.is_primary()) {
            let name = &table.column(id).name;
            self.require_not_null_beneath(table, name)?;
            self.change_table(table.oid, |table| table.column_mut(id).not_null = true);
        }
        self.change_table(table.oid, |table| table.indexes.push(index.clone()));
        for subtable in Vec::from_iter(table.subtables().filter(|_| !self.is_only)) {
            self.inherit_index(subtable, table, &index)?;
        }
        self.order_jobs(table.oid);
        self.validate_if_complete(table.oid, index.oid);
        Ok(())
    }

    /// As far as the statement will not see to that.
    fn require_not_null_beneath(&self, table: &Table, column: &str) -> Result<()> {
        let is_nullable =
            |it: &&Arc<Table>| it.position_of(column).is_some_and(|at| !it.columns[at].not_null);
        if self.is_only && self.catalog.descendants(table.oid).iter().any(is_nullable) {
            return invalid_table("constraint must be added to child tables too");
        }
        Ok(())
    }

    /// A partitioned index is valid once each subtable has a valid one for it.
    fn validate_if_complete(&mut self, oid: Oid, index: Oid) {
        let table = self.table(oid);
        let is_valid = |(table, heir): &(Oid, Oid)| {
            self.catalog.table(*table).index(*heir).is_some_and(|it| it.is_valid)
        };
        let is_complete =
            self.catalog.heirs(oid, index).filter(is_valid).count() == table.subtables().count();
        self.change_table(oid, |table| table.index_mut(index).is_valid = is_complete);
        if let Some((parent, theirs)) = table.parent().zip(table.inherited_from(index)) {
            self.validate_if_complete(parent, theirs);
        }
    }

    /// Whether `own` can stand for a parent's index, which is `wanted` in its table's terms.
    fn serves_as(&self, table: &Arc<Table>, own: &Index, wanted: &Index) -> bool {
        let is_same = |(own, wanted): (&IndexPart, &IndexPart)| {
            *own == IndexPart { source: own.source.clone(), ..wanted.clone() }
                && match (&own.source, &wanted.source) {
                    (PartSource::Expression(own), PartSource::Expression(wanted)) => {
                        self.mean_the_same(table, own, wanted)
                    }
                    (own, wanted) => own == wanted,
                }
        };
        let traits = |it: &Index| {
            (it.unique, it.nulls_distinct, it.method, it.timing(), it.exclusion, it.parts.len())
        };
        traits(own) == traits(wanted)
            && own.sort_key_version.is_none()
            && own.include == wanted.include
            && own.parts.iter().zip(&wanted.parts).all(is_same)
            && match (&own.predicate, &wanted.predicate) {
                (Some(own), Some(wanted)) => self.mean_the_same(table, own, wanted),
                (own, wanted) => own == wanted,
            }
    }

    fn inherit_index(&mut self, oid: Oid, parent: &Table, theirs: &Index) -> Result<()> {
        let table = self.table(oid);
        let wanted = table.index_from(parent, theirs);
        let suits = |it: &&Index| {
            table.inherited_from(it.oid).is_none()
// One that is not valid would leave a valid index incomplete.
&& (it.is_valid || self.command == "CREATE INDEX") && (it.constraint.is_some() || wanted.constraint.is_none())
                && (it.is_primary() || !wanted.is_primary())
                && self.serves_as(&table, it, &wanted)
        };
        let own = match table.indexes.iter().find(suits) {
            Some(own) => own.oid,
            None => {
                self.change_table(oid, |table| {
                    table.has_present_formulas |=
                        parent.has_present_formulas && table.formulas().next().is_none()
                });
                let is_only = std::mem::take(&mut self.is_only);
                self.add_index(oid, wanted)?;
                self.is_only = is_only;
                self.table(oid).indexes.last().expect("it was just added").oid
            }
        };
        if self.command == "CREATE INDEX" {
            self.permitted.insert(oid);
        }
        self.link(oid, own, theirs.oid);
        Ok(())
    }

    /// ALTER INDEX ... ATTACH PARTITION.
    pub(super) fn attach_index(
        &mut self,
        (oid, index): (Oid, Oid),
        name: &ast::RangeVar,
    ) -> Result<()> {
        let parent = self.table(oid);
        let theirs = parent.index(index).expect("it was found there");
        let (table, own) = match self.find(name)? {
            Relation::Index(table, own) => (table.clone(), own.clone()),
            other => return invalid_object(format!("\"{}\" is not an index", other.name())),
        };
        let refuse = |state, detail: String| {
            let message = format!(
                "cannot attach index \"{}\" as a partition of index \"{}\"",
                own.name, theirs.name
            );
            Err(Error::new(state, message).with_detail(detail))
        };
        let (unready, invalid) =
            (SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, SqlState::INVALID_OBJECT_DEFINITION);
        match table.inherited_from(own.oid) {
            Some(already) if already == index => {}
            _ if table.heir_of(index).is_some() => {
                return refuse(
                    unready,
                    format!("Another index is already attached for partition \"{}\".", table.name),
                );
            }
            Some(_) => {
                return refuse(
                    unready,
                    format!("Index \"{}\" is already attached to another index.", own.name),
                );
            }
            None if table.parent() != Some(oid) => {
                return refuse(
                    unready,
                    format!(
                        "Index \"{}\" is not an index on any partition of table \"{}\".",
                        own.name, parent.name
                    ),
                );
            }
            None if !self.serves_as(&table, &own, &table.index_from(&parent, theirs)) => {
                return refuse(invalid, "The index definitions do not match.".into());
            }
            None if theirs.constraint.is_some() && own.constraint.is_none() => {
                return refuse(
                    invalid,
                    format!(
                        "The index \"{}\" belongs to a constraint, and \"{}\" does not.",
                        theirs.name, own.name
                    ),
                );
            }
            None => self.link(table.oid, own.oid, index),
        }
        self.validate_if_complete(oid, index);
        Ok(())
    }

    /// Adds a check to a table and to all beneath it, and has it tested.
    pub(super) fn put_check(&mut self, oid: Oid, check: Check) -> Result<()> {
        let table = self.table(oid);
        self.jobs
            .extend(check.validated.then_some(Job { table: oid, task: Task::Check(check.oid) }));
        table.subtables().try_for_each(|it| self.inherit_check(it, &table, &check))?;
        self.change_table(oid, |table| {
            table.checks.push(check);
            table.checks.sort_by(|a, b| a.name.cmp(&b.name));
        });
        Ok(())
    }

    fn inherit_check(&mut self, oid: Oid, parent: &Table, theirs: &Check) -> Result<()> {
        let (table, name) = (self.table(oid), &theirs.name);
        let own = match table.checks.iter().find(|it| {
            it.name == *name && self.mean_the_same(&table, &it.condition, &theirs.condition)
        }) {
            Some(own)
                if table.clauses.uninherited.contains(&own.oid)
                    || theirs.validated && !own.validated =>
            {
                return invalid_object(format!(
                    "constraint \"{name}\" conflicts with a NO INHERIT or NOT VALID constraint on child table \"{}\"",
                    table.name
                ));
            }
            Some(own) => own.oid,
            None => {
                admit_one_more(&table)?;
                admit_constraint_name(&table, name)?;
                let (own, condition) =
                    (self.catalog.new_oid()?, table.formula_from(parent, &theirs.condition));
                self.put_check(
                    oid,
                    Check { oid: own, condition, comment: None, ..theirs.clone() },
                )?;
                own
            }
        };
        self.link(oid, own, theirs.oid);
        Ok(())
    }

    /// The same for a foreign key.
    pub(super) fn put_foreign_key(&mut self, oid: Oid, key: ForeignKey) -> Result<()> {
        let table = self.table(oid);
        self.jobs
            .extend(key.validated.then_some(Job { table: oid, task: Task::ForeignKey(key.oid) }));
        table.subtables().try_for_each(|it| self.inherit_key(it, &table, &key))?;
        self.change_table(oid, |table| table.foreign_keys.push(key));
        Ok(())
    }

    fn inherit_key(&mut self, oid: Oid, parent: &Table, theirs: &ForeignKey) -> Result<()> {
        let table = self.table(oid);
        let mut wanted = ForeignKey {
            columns: table.columns_from(parent, &theirs.columns),
            delete_sets: table.columns_from(parent, &theirs.delete_sets),
            comment: None,
            ..theirs.clone()
        };
        let suits = |it: &&ForeignKey| {
            let (oid, name, comment) = (it.oid, it.name.clone(), it.comment.clone());
            let validated = it.validated || wanted.validated;
            table.inherited_from(oid).is_none()
                && **it == ForeignKey { oid, name, comment, validated, ..wanted.clone() }
        };
        if let Some(own) = table.foreign_keys.iter().find(suits) {
            self.link(oid, own.oid, theirs.oid);
            return Ok(());
        }
        admit_one_more(&table)?;
        if admit_constraint_name(&table, &wanted.name).is_err() {
            let names = Vec::from_iter(wanted.columns.iter().map(|&id| &*table.column(id).name));
            wanted.name = self.constraint_name(&table, "", &names, "fkey")?;
        }
        wanted.oid = self.catalog.new_oid()?;
        self.link(oid, wanted.oid, theirs.oid);
        self.put_foreign_key(oid, wanted)
    }

    /// One that it has already is brought up to date.
    pub(super) fn inherit_trigger(
        &mut self,
        oid: Oid,
        parent: &Table,
        theirs: &Trigger,
        may_replace: bool,
    ) -> Result<()> {
        if !theirs.is_for_rows {
            return Ok(());
        }
        let table = self.table(oid);
        let mut own = Trigger {
            columns: table.columns_from(parent, &theirs.columns),
            condition: theirs.condition.as_ref().map(|it| table.formula_from(parent, it)),
            comment: None,
            ..theirs.clone()
        };
        let is_replaced = |it: &&Trigger| match table.inherited_from(it.oid) {
            Some(source) => source == theirs.oid,
            None => may_replace && it.name == theirs.name && it.timing.is_none(),
        };
        match table.triggers.iter().find(is_replaced) {
            Some(old) => {
                (own.oid, own.comment) = (old.oid, old.comment.clone());
                own.enabled = if may_replace { theirs.enabled } else { old.enabled };
            }
            None => own.oid = self.catalog.new_oid()?,
        }
        if self.command == "CREATE TRIGGER" {
            self.permit(oid, crate::catalog::privilege::TRIGGER)?;
        }
        self.permitted.insert(oid);
        self.link(oid, own.oid, theirs.oid);
        self.put_trigger_in_tree(oid, own, may_replace)
    }

    /// Refuses a command that would make a table differ from its parent or its subtables, or that would change its key.
    pub(super) fn admit_among_relatives(
        &self,
        table: &Table,
        command: &ast::AlterTableCmd,
    ) -> Result<()> {
        let (name, parent) = (&command.name, table.parent().map(|it| self.catalog.table(it)));
        let leaves_out = self.is_only && table.subtables().next().is_some();
        let column = table.position_of(name).map(|at| &table.columns[at]);
        self.require_owner_of_what_goes(table, command)?;
        match command.subtype() {
            Kind::AtAddColumn if parent.is_some() => {
                Err(Error::new(SqlState::WRONG_OBJECT_TYPE, "cannot add column to a partition"))
            }
            Kind::AtAddColumn if leaves_out => {
                invalid_table("column must be added to child tables too")
            }
            kind @ (Kind::AtDropColumn | Kind::AtAlterColumnType) if let Some(column) = column => {
                let verb = if kind == Kind::AtDropColumn { "drop" } else { "alter" };
                let has_in_key = |it: &&Table| {
                    it.partitioning
                        .iter()
                        .flat_map(|it| it.inputs())
                        .any(|id| it.column(id).name == column.name)
                };
                if let (
                    Some(crate::catalog::ColumnDefault::Identity { .. }),
                    Some(ast::NodeEnum::ColumnDef(new)),
                ) = (&column.default, crate::tree::inner(&command.def))
                {
                    let named = new.type_name.as_ref().and_then(|it| {
                        rookery_value::Type::from_name(crate::tree::names(&it.names).pop()?)
                    });
                    named.map_or(Ok(()), super::column::require_identity_type)?;
                }
                let tree = self.catalog.tree_of(table.oid);
                match tree.iter().map(|&it| &**self.catalog.table(it)).find(has_in_key) {
                    _ if parent.is_some() => {
                        invalid_table(format!("cannot {verb} inherited column \"{name}\""))
                    }
                    Some(it) => invalid_table(format!(
                        "cannot {verb} column \"{name}\" because it is part of the partition key of relation \"{}\"",
                        it.name
                    )),
                    None if leaves_out => invalid_table(format!(
                        "cannot {verb} column from only the partitioned table when partitions exist"
                    )),
                    None => Ok(()),
                }
            }
            Kind::AtDropExpression if parent.is_some() => {
                invalid_table("cannot drop generation expression from inherited column")
            }
            Kind::AtDropExpression if leaves_out => {
                Err(Error::unsupported("DROP EXPRESSION from only the partitioned table"))
            }
            Kind::AtSetNotNull => self.require_not_null_beneath(table, name),
            Kind::AtDropNotNull
                if parent.is_some_and(|it| {
                    it.position_of(name).is_some_and(|at| it.columns[at].not_null)
                }) =>
            {
                invalid_table(format!("column \"{name}\" is marked NOT NULL in parent table"))
            }
            Kind::AtDropNotNull | Kind::AtDropConstraint
                if leaves_out
                    && (column.is_some() || table.checks.iter().any(|it| it.name == *name)) =>
            {
                invalid_table(
                    "cannot remove constraint from only the partitioned table when partitions exist",
                )
            }
            _ => self.admit_rules_among_relatives(table, command, leaves_out),
        }
    }

    /// A column or a check goes from every subtable, and not as what merely depends on it does.
    fn require_owner_of_what_goes(
        &self,
        table: &Table,
        command: &ast::AlterTableCmd,
    ) -> Result<()> {
        let is_shared = match command.subtype() {
            Kind::AtDropColumn => table.position_of(&command.name).is_some(),
            Kind::AtDropConstraint => table.checks.iter().any(|it| it.name == command.name),
            _ => false,
        };
        let tree = if is_shared { self.catalog.tree_of(table.oid) } else { Vec::new() };
        tree.into_iter().try_for_each(|it| self.require_owner(it))
    }

    fn admit_rules_among_relatives(
        &self,
        table: &Table,
        command: &ast::AlterTableCmd,
        leaves_out: bool,
    ) -> Result<()> {
        let name = &command.name;
        let constraint = table.constraints().find(|it| it.name() == name);
        let is_inherited = constraint.is_some_and(|it| table.inherited_from(it.part()).is_some());
        match command.subtype() {
            Kind::AtDropConstraint if is_inherited => invalid_table(format!(
                "cannot drop inherited constraint \"{name}\" of relation \"{}\"",
                table.name
            )),
            Kind::AtValidateConstraint
                if leaves_out && constraint.is_some_and(|it| !it.is_validated()) =>
            {
                invalid_table("constraint must be validated on child tables too")
            }
            Kind::AtClusterOn | Kind::AtDropCluster if table.is_partitioned() => {
                Err(Error::unsupported("marking an index clustered in a partitioned table"))
            }
            Kind::AtSetRelOptions if table.is_partitioned() => Err(Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                "a partitioned table has no storage parameters",
            )),
            Kind::AtAddConstraint
                if let Some(NodeEnum::Constraint(new)) = crate::tree::inner(&command.def) =>
            {
                match new.contype() {
                    ast::ConstrType::ConstrCheck if leaves_out => {
                        invalid_table("constraint must be added to child tables too")
                    }
                    ast::ConstrType::ConstrForeign if self.is_only && table.is_partitioned() => {
                        let message = format!(
                            "cannot use ONLY for foreign key on partitioned table \"{}\"",
                            table.name
                        );
                        Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
                    }
                    _ if !new.indexname.is_empty() && table.is_partitioned() => {
                        Err(Error::unsupported("USING INDEX on a partitioned table"))
                    }
                    _ => Ok(()),
                }
            }
            _ => Ok(()),
        }
    }

    /// An index or a trigger that is inherited cannot be dropped by itself.
    pub(super) fn refuse_if_inherited(&self, object: Object) -> Result<()> {
        let (Object::Index(oid, part) | Object::Trigger(oid, part)) = object else { return Ok(()) };
        let table = self.catalog.table(oid);
        let Some((parent, theirs)) = table.parent().zip(table.inherited_from(part)) else {
            return Ok(());
        };
        let theirs = if matches!(object, Object::Index(..)) {
            Object::Index(parent, theirs)
        } else {
            Object::Trigger(parent, theirs)
        };
        let (own, theirs) = (self.describe(object), self.describe(theirs));
        let message = format!("cannot drop {own} because {theirs} requires it");
        Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_hint(format!("You can drop {theirs} instead.")))
    }
}
