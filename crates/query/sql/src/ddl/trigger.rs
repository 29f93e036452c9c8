//! CREATE TRIGGER, and changing one.

use std::sync::Arc;

use rookery_syntax::ast::{self, AlterTableType, Node};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use super::formula;
use crate::bind::Clause;
use crate::catalog::{
    DeclaredType, Form, Formula, Oid, Relation, Table, Timing, Trigger, TriggerEvent,
};
use crate::routine::built_in::TRIGGER_FUNCTIONS;
use crate::tree::{self, each};
use crate::write::target_positions;

/// Bits of `CreateTrigStmt::timing`, from PostgreSQL's pg_trigger.h.
const BEFORE: i32 = 2;
const INSTEAD: i32 = 64;
/// Each write goes through them all.
const TRIGGERS_MAX: usize = 1000;

fn invalid<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message))
}

impl Editor<'_, '_> {
    pub fn create_trigger(&mut self, create: &ast::CreateTrigStmt) -> Result<()> {
        let name = tree::given(create.relation.as_ref())?;
        if let Relation::View(_) = self.find(name)? {
            return Err(Error::unsupported("a trigger on a view"));
        }
        let table = self.find_table(name)?;
        if create.timing & INSTEAD != 0 {
            return Err(Error::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!("\"{}\" is a table", table.name),
            )
            .with_detail("Tables cannot have INSTEAD OF triggers."));
        }
        if create.isconstraint && (create.replace || create.constrrel.is_some()) {
            return Err(Error::unsupported("a constraint trigger with OR REPLACE or FROM"));
        }
        let positions = target_positions(
            &table,
            tree::names(&create.columns).into_iter().map(|it| table.require(it)),
        )?;
        let mut new = Trigger {
            oid: self.catalog.new_oid()?,
            name: create.trigname.clone(),
            function: self.trigger_function(&tree::names(&create.funcname))?,
            arguments: tree::names(&create.args).into_iter().map(String::from).collect(),
            is_before: create.timing & BEFORE != 0,
            is_for_rows: create.row,
            events: TriggerEvent::ALL
                .iter()
                .filter(|it| create.events & it.1 != 0)
                .map(|it| it.0)
                .collect(),
            columns: positions.into_iter().map(|at| table.columns[at].id).collect(),
            condition: None,
            transition_tables: [None, None],
            timing: create.isconstraint.then_some(match (create.deferrable, create.initdeferred) {
                (_, true) => Timing::InitiallyDeferred,
                (true, false) => Timing::InitiallyImmediate,
                (false, false) => Timing::NotDeferrable,
            }),
            enabled: 'O',
            comment: None,
        };
        if new.is_for_rows && new.events.contains(&TriggerEvent::Truncate) {
            return Err(Error::unsupported("a TRUNCATE trigger FOR EACH ROW"));
        }
        each!(TriggerTransition in create.transition_rels)
            .try_for_each(|it| add_transition(&mut new, it))?;
        if new.is_for_rows
            && new.transition_tables != [None, None]
            && (table.is_partitioned() || table.parent().is_some())
        {
            return Err(Error::unsupported(
                "a ROW trigger with transition tables on a partitioned table or a partition",
            ));
        }
        if let Some(node) = &create.when_clause {
            new.condition = Some(self.trigger_condition(&table, &new, node)?);
        }
        if create.replace {
            self.take_place(&table, &mut new)?;
        }
        self.permit(table.oid, crate::catalog::privilege::TRIGGER)?;
        if self.catalog.routine(new.function).is_some() {
            self.catalog.require(self.role, new.function, crate::catalog::privilege::EXECUTE)?;
        }
        self.put_trigger_in_tree(table.oid, new, create.replace)
    }

    /// OR REPLACE.
    fn take_place(&mut self, table: &Table, new: &mut Trigger) -> Result<()> {
        if let Some(old) = table.triggers.iter().find(|it| {
            it.name == new.name && it.timing.is_none() && table.inherited_from(it.oid).is_none()
        }) {
            (new.oid, new.comment) = (old.oid, old.comment.clone());
            if old.is_for_rows && !new.is_for_rows {
                let heirs = self.catalog.all_heirs(table.oid, old.oid).into_iter();
                self.erase(&heirs.map(|it| crate::catalog::Object::Trigger(it.0, it.1)).collect())?;
            }
        }
        Ok(())
    }

    fn trigger_function(&self, path: &[&str]) -> Result<Oid> {
        let name = path.join(".");
        match self.names().routines_at(path).into_iter().find(|it| it.has_inputs([])) {
            Some(found) if found.result == DeclaredType::TRIGGER => Ok(found.oid),
            Some(_) => invalid(format!("function {name} must return type trigger")),
            None if let [own] | ["pg_catalog", own] = path
                && let Some(found) = TRIGGER_FUNCTIONS.iter().find(|it| it.1 == *own) =>
            {
                Ok(found.0)
            }
            None if path
                .last()
                .is_some_and(|it| rookery_function::absent::includes_function(it)) =>
            {
                Err(Error::unsupported(format!("the trigger function {name}")))
            }
            None => Err(Error::new(
                SqlState::UNDEFINED_FUNCTION,
                format!("function {name}() does not exist"),
            )),
        }
    }

    fn trigger_condition(
        &mut self,
        table: &Arc<Table>,
        trigger: &Trigger,
        node: &Node,
    ) -> Result<Formula> {
        let form = Form::Condition(table);
        self.binder().for_form(&form).condition(node, Clause::Check)?;
        let mut columns = Vec::new();
        for (row, column) in formula::qualified_columns(node)? {
            let lacking = if row == "old" { TriggerEvent::Insert } else { TriggerEvent::Delete };
            if !trigger.is_for_rows || trigger.events.contains(&lacking) {
                return invalid(format!(
                    "this trigger's WHEN condition cannot reference {} values",
                    row.to_uppercase()
                ));
            }
            let mut meant = table
                .columns
                .iter()
                .filter(|it| column.as_ref().is_none_or(|name| it.name == *name));
            columns.extend(meant.clone().filter(|_| column.is_some()).map(|it| it.id));
            if trigger.is_before && row == "new" && meant.any(|it| it.generation().is_some()) {
                return invalid(
                    "BEFORE trigger's WHEN condition cannot reference NEW generated columns",
                );
            }
        }
        Ok(Formula { sql: self.stored_expression(node, &form)?, columns, sequences: Vec::new() })
    }

    /// Adds one, or replaces the one with its oid.
    pub fn put_trigger(&mut self, table: Oid, trigger: Trigger) -> Result<()> {
        self.put_trigger_in_tree(table, trigger, false)
    }

    /// If it `may_replace`, it takes the place of a subtable's own trigger of its name.
    pub fn put_trigger_in_tree(
        &mut self,
        table: Oid,
        trigger: Trigger,
        may_replace: bool,
    ) -> Result<()> {
        let own = self.table(table);
        own.subtables().try_for_each(|it| self.inherit_trigger(it, &own, &trigger, may_replace))?;
        self.change_table(table, |table| {
            table.triggers.retain(|it| it.oid != trigger.oid);
            match table.triggers.binary_search_by(|it| it.name.cmp(&trigger.name)) {
                Ok(_) => Err(Error::new(
                    SqlState::DUPLICATE_OBJECT,
                    format!(
                        "trigger \"{}\" for relation \"{}\" already exists",
                        trigger.name, table.name
                    ),
                )),
                Err(_) if table.triggers.len() == TRIGGERS_MAX => Err(Error::new(
                    SqlState::PROGRAM_LIMIT_EXCEEDED,
                    format!("a table can have at most {TRIGGERS_MAX} triggers"),
                )),
                Err(place) => {
                    table.triggers.insert(place, trigger);
                    Ok(())
                }
            }
        })
    }

    /// With the oid of its table.
    pub fn find_trigger(&self, table: &ast::RangeVar, name: &str) -> Result<(Oid, Trigger)> {
        if let Relation::Table(table) = self.find(table)?
            && let Some(found) = table.triggers.iter().find(|it| it.name == name)
        {
            return Ok((table.oid, found.clone()));
        }
        Err(missing(&table.relname, name))
    }

    /// Does a command if it is ENABLE or DISABLE TRIGGER, and says whether it was.
    pub fn switch_triggers(&mut self, oid: Oid, command: &ast::AlterTableCmd) -> Result<bool> {
        use AlterTableType::*;
        let Relation::Table(table) = self.relation(oid) else { return Ok(false) };
        // In PostgreSQL, ALL takes in the triggers that enforce foreign keys.

        let is_linked = !table.foreign_keys.is_empty()
            || self.catalog.references_to_rows_of(oid).next().is_some();
        let enabled = match command.subtype() {
            AtEnableTrig | AtEnableTrigAll | AtEnableTrigUser => 'O',
            AtEnableAlwaysTrig => 'A',
            AtEnableReplicaTrig => 'R',
            AtDisableTrig | AtDisableTrigUser => 'D',
            AtDisableTrigAll if !is_linked => 'D',
            _ => return Ok(false),
        };
        let is_meant = |trigger: &Trigger| command.name.is_empty() || trigger.name == command.name;
        if !command.name.is_empty() && !table.triggers.iter().any(is_meant) {
            return Err(missing(&table.name, &command.name));
        }
        let own =
            Vec::from_iter(table.triggers.iter().filter(|it| is_meant(it)).map(|it| (oid, it.oid)));
        let heirs =
            own.iter().filter(|_| !self.is_only).flat_map(|it| self.catalog.all_heirs(oid, it.1));
        for (table, trigger) in [Vec::from_iter(heirs), own].concat() {
            self.change_table(table, |table| {
                table
                    .triggers
                    .iter_mut()
                    .filter(|it| it.oid == trigger)
                    .for_each(|it| it.enabled = enabled);
            });
        }
        Ok(true)
    }
}

fn missing(table: &str, name: &str) -> Error {
    Error::new(
        SqlState::UNDEFINED_OBJECT,
        format!("trigger \"{name}\" for table \"{table}\" does not exist"),
    )
}

fn add_transition(trigger: &mut Trigger, transition: &ast::TriggerTransition) -> Result<()> {
    if !transition.is_table
        || !trigger.columns.is_empty()
        || !matches!(trigger.events[..], [only] if only != TriggerEvent::Truncate)
    {
        return Err(Error::unsupported(
            "REFERENCING a row, or with a list of columns, several events or TRUNCATE,",
        ));
    }
    let lacking = if transition.is_new { TriggerEvent::Delete } else { TriggerEvent::Insert };
    if trigger.is_before || trigger.events == [lacking] {
        return invalid(
            "this transition table can only be specified for an AFTER trigger of an event that has such rows",
        );
    }
    let name = Some(transition.name.clone());
    if trigger.transition_tables.contains(&name)
        || trigger.transition_tables[usize::from(transition.is_new)].is_some()
    {
        return invalid("a transition table cannot be specified multiple times");
    }
    trigger.transition_tables[usize::from(transition.is_new)] = name;
    Ok(())
}
