//! ALTER TABLE. Each of its commands is saved, with its jobs done, before the next begins, but
//! those that change types are done together (`retype`). On a large table they are saved together
//! as far as they can be, so that their jobs come before the lock (`online`).

use rookery_function::Volatility;
use rookery_syntax::ast::{self, AlterTableType as Kind, DropBehavior, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type, cell};
use std::collections::BTreeSet;

use super::column::{admit_column_name, admit_compression, admit_storage};
use super::constraint::no_such_constraint;
use super::dependency::Object;
use super::drop::require_kind;
use super::editor::{Editor, table_in};
use super::formula;
use super::job::{Fill, Job, Task};
use super::storage_options::{
    admit_column_options, admit_reset, admit_storage_options, replace_options,
};
use crate::bind::Clause;
use crate::catalog::{BLOCK_IDS, ColumnDefault, Oid, Relation, Table, Tuning, privilege};
use crate::execute::Frame;
use crate::expr::{Expr, Op};
use crate::tree::{self, each};
use crate::write::default_of;

const STATISTICS_TARGET_MAX: i32 = 10_000;

impl Editor<'_, '_> {
    pub async fn alter_table(&mut self, alter: &ast::AlterTableStmt) -> Result<()> {
        let name = tree::given(alter.relation.as_ref())?;
        let Some(oid) = self.find_if(name, alter.missing_ok)? else { return Ok(()) };
        self.require_owner(self.relation(oid).entry())?;
        if alter.objtype() != ast::ObjectType::ObjectTable {
            require_kind(self.relation(oid), alter.objtype())?;
        }
        let mut commands: Vec<_> = each!(AlterTableCmd in alter.cmds).map(Box::as_ref).collect();
        if let (Relation::Composite(own), ast::ObjectType::ObjectType) =
            (self.relation(oid), alter.objtype())
        {
            return self.alter_composite((**own).clone(), &commands);
        }
        if let Relation::Table(table) = self.relation(oid) {
            self.refuse_if_in_use(table)?;
        }
        commands.sort_by_key(|command| pass(command));
        refuse_changed_inputs(&commands)?;
        self.is_only = !name.inh;
        self.is_putting_off = false;
        self.foreseen = commands.iter().flat_map(|it| self.parents_named_in(it)).collect();
        let both_retype = |a: &&ast::AlterTableCmd, b: &&ast::AlterTableCmd| {
            [a.subtype(), b.subtype()] == [Kind::AtAlterColumnType; 2]
        };
        for group in commands.chunk_by(both_retype) {
            let command = group[0];
            if self.is_putting_off && !self.can_follow_unsaved(command) {
                self.save_now(oid).await?;
            }
            if let Relation::Table(table) = self.relation(oid) {
                let table = table.clone();
                group.iter().try_for_each(|it| self.admit_among_relatives(&table, it))?;
                if table.is_partitioned()
                    && !matches!(tree::inner(&command.def), Some(NodeEnum::PartitionCmd(_)))
                {
                    self.reserve_for_tree(oid, &table).await?;
                }
            }
            if self.alter_subtables(oid, command).await?
                || self.switch_triggers(oid, command)?
                || self.switch_row_security(oid, command.subtype())?
                || self.tune(oid, command)?
                || self.set_inert_clause(oid, command)?
            {
                continue;
            }
            match self.relation(oid) {
                Relation::Table(table) if table.materialized.is_none() => match command.subtype() {
                    Kind::AtAlterColumnType => {
                        let keys =
                            table.foreign_keys.len() + self.catalog.references_to(oid).count();
                        self.reserve_ids(self.catalog.ids_left() + keys as u32).await?;
                        for table in self.catalog.tree_of(oid) {
                            self.retype(table, group)?;
                        }
                    }
                    _ => self.alter_tree(oid, command).await?,
                },
                other if is_for(command.subtype(), other) => {
                    return Err(unsupported(command.subtype(), other.kind()));
                }
                other => return Err(other.is_not("a table")),
            }
            if self.catalog.table(oid).is_partitioned() {
                self.order_jobs(oid);
            }
            self.save_or_put_off(oid).await?;
        }
        Ok(())
    }

    /// Whether the command makes sense while those before it are in no catalog but the editor's.
    fn can_follow_unsaved(&self, command: &ast::AlterTableCmd) -> bool {
        let fills = |job: &Job| matches!(job.task, Task::Rewrite { fill: Some(_), .. });
        match command.subtype() {
            Kind::AtAddColumn | Kind::AtAlterColumnType => !self.jobs.iter().any(fills),
            Kind::AtDropColumn | Kind::AtDropConstraint | Kind::AtDropNotNull => true,
            Kind::AtColumnDefault | Kind::AtSetNotNull => true,
            Kind::AtAddConstraint | Kind::AtValidateConstraint => true,
            _ => false,
        }
    }

    async fn save_now(&mut self, table: Oid) -> Result<()> {
        self.is_putting_off = false;
        self.save_and_go_on(table).await
    }

    async fn save_or_put_off(&mut self, table: Oid) -> Result<()> {
        if !(self.may_go_online && table_in(&self.base, table).is_some_and(|it| self.is_large(it)))
        {
            return self.save_now(table).await;
        }
        self.is_putting_off = true;
        Job::combine(&mut self.jobs, table);
        self.reserve_ids(BLOCK_IDS / 2 + self.catalog.table(table).indexes.len() as u32).await
    }

    /// Those that it may refer to. An error is left for the command to meet.
    fn parents_named_in(&self, command: &ast::AlterTableCmd) -> Vec<Oid> {
        let constraints = match tree::inner(&command.def) {
            Some(NodeEnum::ColumnDef(it)) => each!(Constraint in it.constraints).collect(),
            Some(NodeEnum::Constraint(it)) => vec![it],
            _ => Vec::new(),
        };
        let parents =
            constraints.into_iter().filter_map(|it| self.find_table(it.pktable.as_ref()?).ok());
        let may_refer =
            |&oid: &Oid| self.catalog.allows(self.role, oid, None, privilege::REFERENCES);
        parents.map(|it| it.oid).filter(may_refer).collect()
    }

    /// Does a command if it is one of those that change no answer, and says whether it was.
    fn tune(&mut self, oid: Oid, command: &ast::AlterTableCmd) -> Result<bool> {
        match (command.subtype(), tree::inner(&command.def)) {
            (Kind::AtChangeOwner, _) => {
                self.give_away(oid, tree::given(command.newowner.as_ref())?)?
            }
            (
                kind @ (Kind::AtSetRelOptions | Kind::AtResetRelOptions),
                Some(NodeEnum::List(list)),
            ) => {
                if let Relation::View(_) = self.relation(oid) {
                    return self
                        .set_view_options(oid, &list.items, kind == Kind::AtResetRelOptions)
                        .map(|()| true);
                }
                let new = match kind {
                    Kind::AtSetRelOptions => admit_storage_options(&list.items)?,
                    _ => admit_reset(&list.items).map(|()| Vec::new())?,
                };
                let change = |options: &mut Vec<String>| replace_options(options, &list.items, new);
                match self.relation(oid) {
                    Relation::Table(_) => {
                        self.change_table(oid, |table| change(&mut table.options))
                    }
                    Relation::Index(table, _) => self
                        .change_table(table.oid, |table| change(&mut table.index_mut(oid).options)),
                    _ => {}
                }
            }
            (kind @ (Kind::AtSetOptions | Kind::AtResetOptions), Some(NodeEnum::List(list))) => {
                let position = match self.relation(oid) {
                    Relation::Table(table) => table.require(&command.name)?,
                    other => return Err(other.is_not("a table")),
                };
                let new = match kind {
                    Kind::AtSetOptions => admit_column_options(&list.items)?,
                    _ => admit_reset(&list.items).map(|()| Vec::new())?,
                };
                self.tune_column(oid, position, |it| {
                    replace_options(&mut it.options, &list.items, new)
                });
            }
            (Kind::AtDropOids, _) => {}
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn tune_column(&mut self, table: Oid, position: usize, change: impl FnOnce(&mut Tuning)) {
        self.change_table(table, |table| change(&mut table.columns[position].tuning));
    }

    /// Constraints and new columns find their own way to the subtables, and drops cascade to them.
    async fn alter_tree(&mut self, oid: Oid, command: &ast::AlterTableCmd) -> Result<()> {
        self.alter_once(oid, command).await?;
        let is_handed_down = matches!(
            command.subtype(),
            Kind::AtColumnDefault
                | Kind::AtSetNotNull
                | Kind::AtDropNotNull
                | Kind::AtDropExpression
                | Kind::AtSetStatistics
        );
        for subtable in self.subtables_meant(oid).into_iter().filter(|_| is_handed_down) {
            self.alter_once(subtable, command).await?;
        }
        Ok(())
    }

    async fn alter_once(&mut self, oid: Oid, command: &ast::AlterTableCmd) -> Result<()> {
        let (table, name) = (self.table(oid), &command.name);
        let cascade = command.behavior() == DropBehavior::DropCascade;
        match (command.subtype(), tree::inner(&command.def)) {
            (Kind::AtAddColumn, Some(NodeEnum::ColumnDef(definition))) => {
                match admit_column_name(&table, &definition.colname) {
                    Ok(()) => self.add_column(oid, definition).await,
                    Err(error) => self.skip_if(command.missing_ok, error),
                }
            }
            (Kind::AtDropColumn, _) => match table.require(name) {
                Ok(at) => self.remove(&[Object::Column(oid, table.columns[at].id)], cascade),
                Err(error) => self.skip_if(command.missing_ok, error),
            },
            (Kind::AtAddConstraint, Some(NodeEnum::Constraint(new))) => {
                self.add_constraint(oid, new)
            }
            (Kind::AtDropConstraint, _) => match Object::constraint(&table, name) {
                Some(constraint) => self.remove(&[constraint], cascade),
                None => self.skip_if(command.missing_ok, no_such_constraint(&table, name)),
            },
            (Kind::AtValidateConstraint, _) => self.validate_constraint(oid, name),
            (Kind::AtAlterConstraint, Some(NodeEnum::AtalterConstraint(alter))) => {
                self.alter_constraint(oid, alter)
            }
            (Kind::AtColumnDefault, _) => self.set_default(&table, table.require(name)?, command),
            (Kind::AtSetNotNull, _) => self.set_not_null(&table, table.require(name)?, true),
            (Kind::AtDropNotNull, _) => self.set_not_null(&table, table.require(name)?, false),
            (Kind::AtAddIdentity | Kind::AtSetIdentity | Kind::AtDropIdentity, _) => {
                self.alter_identity(&table, table.require(name)?, command).await
            }
            (Kind::AtDropExpression, _) => {
                let position = table.require(name)?;
                if table.columns[position].generation().is_none() {
                    let error = unfit(&table, position, "is not a stored generated column");
                    return self.skip_if(command.missing_ok, error);
                }
                self.change_table(oid, |table| table.columns[position].default = None);
                Ok(())
            }
            (Kind::AtSetCompression, Some(NodeEnum::String(method))) => {
                admit_compression(&method.sval, table.columns[table.require(name)?].ty)
            }
            (Kind::AtSetStorage, Some(NodeEnum::String(storage))) => {
                admit_storage(&storage.sval, table.columns[table.require(name)?].ty)
            }
            (Kind::AtSetStatistics, Some(NodeEnum::Integer(target))) if target.ival < -1 => {
                let message = format!("statistics target {} is too low", target.ival);
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
            }
            (Kind::AtSetStatistics, target) => {
                let target = match target {
                    Some(NodeEnum::Integer(target)) if target.ival >= 0 => {
                        Some(target.ival.min(STATISTICS_TARGET_MAX))
                    }
                    _ => None,
                };
                self.tune_column(oid, table.require(name)?, |it| it.statistics_target = target);
                Ok(())
            }
            (other, _) => Err(unsupported(other, "table")),
        }
    }

    /// Costs nothing unless the old rows need values that differ, or must be checked.
    async fn add_column(&mut self, oid: Oid, definition: &ast::ColumnDef) -> Result<()> {
        let rest = self.define_column(oid, definition)?;
        self.finish_column(oid, &rest)?;
        let (table, subtables) = (self.table(oid), self.subtables_meant(oid));
        let column = &table.columns[rest.position];
        if matches!(column.default, Some(ColumnDefault::Identity { .. })) && !subtables.is_empty() {
            let message = "cannot recursively add identity column to table that has child tables";
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let is_null = self.fill_column(oid, rest.position).await?;
        for subtable in subtables {
            let position = self.inherit_column(subtable, &table, column)?;
            self.change_table(subtable, |own| {
                own.columns[position].default = own.default_from(&table, column)
            });
            self.fill_column(subtable, position).await?;
        }
        for constraint in &rest.constraints {
            self.save_or_put_off(oid).await?;
            let earlier = self.jobs.len();
            self.add_constraint(oid, constraint)?;
            // A null needs no parent.
            if is_null && constraint.contype() == ast::ConstrType::ConstrForeign {
                self.jobs.truncate(earlier);
            }
        }
        Ok(())
    }

    /// Gives the old rows their values in a new column, and says whether those are all NULL.
    async fn fill_column(&mut self, oid: Oid, position: usize) -> Result<bool> {
        let table = self.table(oid);
        let column = &table.columns[position];
        let fill = {
            let mut binder = self.binder();
            let row = binder.add_table(&table, None);
            let expr = binder.guarded(|it| match column.generation() {
                Some(formula) => it.column_formula(&formula.sql, &row, column, Clause::Generated),
                None => default_of(it, &row, position),
            })?;
            Fill {
                values: vec![(position, binder.in_domain(expr, column.domain)?)],
                conformed: Vec::new(),
                row,
                shape: binder.finish()?.shape,
            }
        };
        let (expr, mut is_null) = (&fill.values[0].1, false);
        if column.generation().is_some()
            || column.domain.is_some()
            || expr.volatility() == Volatility::Volatile
        {
            self.revive_indexes(oid, |_| true);
            self.rewrite(oid, Some(Box::new(fill)))?;
        } else {
            let value = expr.value(self.context, &mut Frame::new(&fill.shape, Vec::new())).await?;
            is_null = value.is_null();
            if !is_null {
                let mut missing = Vec::new();
                cell::encode(&value, &mut missing);
                self.change_table(oid, |table| table.columns[position].missing = Some(missing));
            } else if column.not_null {
                self.jobs.push(Job { table: oid, task: Task::NotNull(column.id) });
            }
        }
        Ok(is_null)
    }

    fn set_default(
        &mut self,
        table: &Table,
        position: usize,
        command: &ast::AlterTableCmd,
    ) -> Result<()> {
        let default = match (&table.columns[position].default, &command.def) {
            (Some(ColumnDefault::Identity { .. }), _) => {
                return Err(computed(table, position, "an identity"));
            }
            (Some(ColumnDefault::Generated(_)), _) => {
                return Err(computed(table, position, "a generated"));
            }
            (_, Some(node)) => self.default(table.oid, position, node)?,
            (_, None) => None,
        };
        self.change_table(table.oid, |table| table.columns[position].default = default);
        Ok(())
    }

    fn set_not_null(&mut self, table: &Table, position: usize, not_null: bool) -> Result<()> {
        let column = &table.columns[position];
        if !not_null && matches!(column.default, Some(ColumnDefault::Identity { .. })) {
            return Err(computed(table, position, "an identity"));
        }
        if !not_null
            && table.primary_key().is_some_and(|key| key.inputs().any(|id| id == column.id))
        {
            let message = format!("column \"{}\" is in a primary key", column.name);
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        if not_null && !column.not_null && !self.is_proven_not_null(table.oid, position) {
            self.jobs.push(Job { table: table.oid, task: Task::NotNull(column.id) });
        }
        self.change_table(table.oid, |table| table.columns[position].not_null = not_null);
        Ok(())
    }

    /// Whether a valid check says so.
    pub(super) fn is_proven_not_null(&self, table: Oid, position: usize) -> bool {
        let table = self.catalog.table(table);
        table.checks.iter().filter(|check| check.validated).any(|check| {
            let mut binder = self.binder();
            let row = binder.add_table(table, None);
            let column = Expr::slot(row.slot(position), table.columns[position].ty);
            let is_present = Expr::apply(Op::IsNotNull, vec![column], Type::Bool);
            let condition = binder.formula(&check.condition.sql, &row, Clause::Check);
            condition.is_ok_and(|it| it.normal().conjuncts().contains(&is_present))
        })
    }

    async fn alter_identity(
        &mut self,
        table: &Table,
        position: usize,
        command: &ast::AlterTableCmd,
    ) -> Result<()> {
        let column = &table.columns[position];
        let default = match (tree::inner(&command.def), &column.default) {
            (Some(NodeEnum::Constraint(_)), _) if !column.not_null => {
                return Err(unfit(
                    table,
                    position,
                    "must be declared NOT NULL before identity can be added",
                ));
            }
            (Some(NodeEnum::Constraint(clause)), None) => {
                Some(self.identity(table.oid, position, clause)?)
            }
            (Some(NodeEnum::Constraint(_)), Some(ColumnDefault::Identity { .. })) => {
                return Err(unfit(table, position, "is already an identity column"));
            }
            (Some(NodeEnum::Constraint(_)), Some(_)) => {
                return Err(unfit(table, position, "already has a default value"));
            }
            (Some(NodeEnum::List(list)), &Some(ColumnDefault::Identity { sequence, always })) => {
                let (generated, options): (Vec<_>, Vec<_>) = tree::distinct_options(&list.items)?
                    .into_iter()
                    .partition(|option| option.defname == "generated");
                self.adjust_sequence(sequence, &options).await?;
                let code = generated.first().and_then(|option| tree::option_text(option));
                let always = code.map_or(always, |code| code == b'a'.to_string());
                Some(ColumnDefault::Identity { sequence, always })
            }
            (_, &Some(ColumnDefault::Identity { sequence, .. })) => {
                self.change_table(table.oid, |table| table.columns[position].default = None);
                return self.remove(&[Object::Sequence(sequence)], false);
            }
            _ => {
                return self.skip_if(
                    command.missing_ok,
                    unfit(table, position, "is not an identity column"),
                );
            }
        };
        self.change_table(table.oid, |table| table.columns[position].default = default);
        Ok(())
    }
}

/// Whether PostgreSQL has this form of ALTER for a relation that is not a plain table.
fn is_for(kind: Kind, relation: Relation<'_>) -> bool {
    match relation {
        Relation::View(_) => kind == Kind::AtColumnDefault,
        Relation::Composite(_) => false,
        Relation::Index(..) => {
            matches!(kind, Kind::AtSetStatistics | Kind::AtSetTableSpace)
        }
        Relation::Table(_) => matches!(
            kind,
            Kind::AtSetStatistics
                | Kind::AtSetStorage
                | Kind::AtSetCompression
                | Kind::AtSetTableSpace
                | Kind::AtSetAccessMethod
        ),
        Relation::Sequence(_) => false,
    }
}

fn unsupported(kind: Kind, noun: &str) -> Error {
    let name = kind.as_str_name().trim_start_matches("AT_");
    Error::unsupported(format!("the {name} form of ALTER {}", noun.to_uppercase()))
}

/// USING must see the row as it was before the statement, and here the drops have been done by then.
fn refuse_changed_inputs(commands: &[&ast::AlterTableCmd]) -> Result<()> {
    let drops = commands.iter().filter(|command| command.subtype() == Kind::AtDropColumn);
    let dropped: BTreeSet<_> = drops.map(|command| &command.name).collect();
    let mut changed = dropped.clone();
    for command in commands.iter().filter(|command| command.subtype() == Kind::AtAlterColumnType) {
        if let Some(NodeEnum::ColumnDef(definition)) = tree::inner(&command.def)
            && let Some(using) = &definition.raw_default
            && formula::column_names(using)?.iter().any(|name| dropped.contains(name))
        {
            return Err(Error::unsupported("USING a column that the same statement drops"));
        }
        if !changed.insert(&command.name) {
            return Err(Error::unsupported(
                "retyping a column that the same statement drops or retypes",
            ));
        }
    }
    Ok(())
}

/// As in PostgreSQL, drops come first and constraints last, whatever the order in the text.
fn pass(command: &ast::AlterTableCmd) -> u8 {
    match (command.subtype(), tree::inner(&command.def)) {
        (Kind::AtDropColumn | Kind::AtDropConstraint | Kind::AtDropNotNull, _) => 0,
        (Kind::AtDropIdentity | Kind::AtDropExpression, _) | (Kind::AtColumnDefault, None) => 0,
        (Kind::AtAlterColumnType, _) => 1,
        (Kind::AtAddColumn, _) => 2,
        (Kind::AtSetNotNull, _) => 3,
        (_, Some(NodeEnum::Constraint(constraint))) if !constraint.keys.is_empty() => 4,
        (Kind::AtValidateConstraint | Kind::AtAlterConstraint | Kind::AtSetIdentity, _) => 6,
        _ => 5,
    }
}

fn unfit(table: &Table, position: usize, complaint: &str) -> Error {
    let name = &table.columns[position].name;
    let message = format!("column \"{name}\" of relation \"{}\" {complaint}", table.name);
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

fn computed(table: &Table, position: usize, kind: &str) -> Error {
    let mut error = unfit(table, position, &format!("is {kind} column"));
    error.state = SqlState::SYNTAX_ERROR;
    error
}
