//! Dropping objects, and what depends on them.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_syntax::ast::{self, DropBehavior, Node, NodeEnum, ObjectType};
use rookery_value::{Error, Notice, Result, SqlState};

use super::dependency::{Bond, Object};
use super::editor::{Editor, find, table_in};
use super::job::Task;
use super::maintenance::refuse_in_block;
use crate::catalog::{Catalog, ColumnDefault, Entry, Oid, Relation, Table};
use crate::tree;

impl Editor<'_, '_> {
    pub fn drop_named(&mut self, statement: &ast::DropStmt) -> Result<()> {
        if statement.concurrent {
            refuse_in_block(self.context, "DROP INDEX CONCURRENTLY")?;
        }
        let mut objects = Vec::new();
        for name in &statement.objects {
            match self.find_to_drop(statement.remove_type(), name) {
                Ok(Object::Index(table, _))
                    if statement.concurrent && self.catalog.table(table).is_partitioned() =>
                {
                    return Err(Error::unsupported("dropping a partitioned index concurrently"));
                }
                Ok(object) => objects.push(object),
                Err(error) => {
                    let is_missing = error.message.ends_with("does not exist");
                    self.skip_if(statement.missing_ok && is_missing, error)?;
                }
            }
        }
        objects.iter().try_for_each(|&it| self.refuse_if_inherited(it))?;
        self.remove(&objects, statement.behavior() == DropBehavior::DropCascade)
    }

    fn find_to_drop(&self, kind: ObjectType, name: &Node) -> Result<Object> {
        match (&name.node, kind, &tree::dotted(name)[..]) {
            (Some(NodeEnum::TypeName(name)), ..) => {
                let path = tree::names(&name.names);
                return match self.composite_at(&path) {
                    _ if kind == ObjectType::ObjectDomain => {
                        Ok(Object::Domain(self.require_domain(&path)?.oid))
                    }
                    _ if let Some(own) = self.find_domain(&path) => Ok(Object::Domain(own.oid)),
                    Some(own) => Ok(Object::Composite(own.oid)),
                    None => Ok(Object::Enumeration(self.names().require_enumeration(&path)?.oid)),
                };
            }
            (Some(NodeEnum::ObjectWithArgs(name)), ..) => {
                let routine = self.find_routine(name, kind)?;
                if kind == ObjectType::ObjectFunction {
                    super::routine::refuse_aggregate(&routine)?;
                }
                return Ok(Object::Routine(routine.oid));
            }
            (_, ObjectType::ObjectCollation, [.., name]) => {
                return Ok(Object::Collation(self.find_collation(name)?.oid));
            }
            (_, ObjectType::ObjectExtension, [name]) => {
                return Ok(Object::Extension(self.find_extension(name)?.oid));
            }
            (_, ObjectType::ObjectPolicy, [table @ .., name]) => {
                let (table, policy) = self.find_policy(&tree::range_var(table)?, name)?;
                return Ok(Object::Policy(table, policy.oid));
            }
            (_, ObjectType::ObjectTrigger, [table @ .., name]) => {
                let (table, trigger) = self.find_trigger(&tree::range_var(table)?, name)?;
                return Ok(Object::Trigger(table, trigger.oid));
            }
            _ => {}
        }
        let name = tree::range_var(&tree::dotted(name))?;
        if kind == ObjectType::ObjectSchema {
            return self.require_schema(&name.relname).map(Object::Schema);
        }
        // What a session has left behind may be dropped by any other.
        let relation = find(self.context, self.names(), &name).map_err(|mut error| {
            if error.state == SqlState::UNDEFINED_TABLE {
                error.message = format!("{} \"{}\" does not exist", noun(kind), name.relname);
                if kind == ObjectType::ObjectIndex {
                    error.state = SqlState::UNDEFINED_OBJECT;
                }
            }
            error
        })?;
        require_kind(relation, kind).map_err(|error| {
            let (command, noun) = (relation.kind().to_uppercase(), with_article(relation.kind()));
            error.with_hint(format!("Use DROP {command} to remove {noun}."))
        })?;
        if let Some(owner) = self.required_by(relation) {
            let (own, owner) = (self.describe_relation(relation.oid()), self.describe(owner));
            let message = format!("cannot drop {own} because {owner} requires it");
            let error = Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message);
            return Err(error.with_hint(format!("You can drop {owner} instead.")));
        }
        Ok(Object::of(relation))
    }

    /// The constraint or identity column that a relation is the inside of.
    pub fn required_by(&self, relation: Relation<'_>) -> Option<Object> {
        match relation {
            Relation::Index(_, index) => index.constraint.as_ref().map(|_| Object::of(relation)),
            Relation::Sequence(own) => {
                let (table, id) = own.owner?;
                match self.catalog.table(table).column(id).default {
                    Some(ColumnDefault::Identity { sequence, .. }) if sequence == own.oid => {
                        Some(Object::Column(table, id))
                    }
                    _ => None,
                }
            }
            Relation::Table(_) | Relation::View(_) | Relation::Composite(_) => None,
        }
    }

    pub fn remove(&mut self, targets: &[Object], cascade: bool) -> Result<()> {
        for entry in targets.iter().filter_map(|it| self.catalog.entry(it.entry())) {
            // The owner of a schema may drop what is in it.
            let owns_schema =
                entry.names().first().is_some_and(|it| self.catalog.owns(self.role, it.0));
            if !owns_schema
                || targets.iter().any(|it| matches!(it, Object::Policy(..) | Object::Trigger(..)))
            {
                self.require_owner(entry.oid())?;
            }
        }
        let (doomed, mut users) = self.catalog.with_dependents(targets);
        users.retain(|(user, _)| {
            let whole = self.catalog.entry(user.entry()).and_then(Object::of_entry);
            whole.is_none_or(|it| !targets.contains(&it))
        });
        if !cascade && !users.is_empty() {
            return Err(self.obstructed(targets, &users));
        }
        self.announce(&users);
        self.erase(&doomed)
    }

    fn obstructed(&self, targets: &[Object], users: &[(Object, Object)]) -> Error {
        let message = match targets {
            [one] => {
                format!("cannot drop {} because other objects depend on it", self.describe(*one))
            }
            _ => "cannot drop desired object(s) because other objects depend on them".into(),
        };
        let lines = users.iter().map(|&(user, used)| {
            let used = match used {
                Object::Index(_, index) => self.describe_relation(index),
                _ => self.describe(used),
            };
            format!("{} depends on {used}", self.describe(user))
        });
        Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_detail(lines.collect::<Vec<_>>().join("\n"))
            .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
    }

    fn announce(&mut self, users: &[(Object, Object)]) {
        let line =
            |&(user, _): &(Object, Object)| format!("drop cascades to {}", self.describe(user));
        let mut lines: Vec<String> = users.iter().map(line).collect();
        if lines.len() > 1 {
            let message = format!("drop cascades to {} other objects", lines.len());
            let notice = Notice::new(SqlState::SUCCESSFUL_COMPLETION, message);
            self.context.session.notify(notice.with_detail(lines.join("\n")));
        } else if let Some(line) = lines.pop() {
            self.remark(line);
        }
    }

    pub fn erase(&mut self, doomed: &BTreeSet<Object>) -> Result<()> {
        self.permitted.extend(doomed.iter().map(|it| it.entry()));
        self.permitted.extend(
            doomed.iter().flat_map(|it| self.catalog.ancestors(it.entry())).map(|it| it.oid),
        );
        let keyless = self.catalog.erase(doomed);
        let narrowed = doomed.iter().filter(|it| matches!(it, Object::Attribute(..)));
        self.conform_values(&Vec::from_iter(narrowed.map(|it| it.entry())))?;
        for table in keyless {
            if !self
                .jobs
                .iter()
                .any(|job| job.table == table && matches!(job.task, Task::Rewrite { .. }))
            {
                self.rewrite(table, None)?;
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// All that goes with `targets`, and the users among it, each with the first thing that it was
    /// found to use.
    pub(super) fn with_dependents(
        &self,
        targets: &[Object],
    ) -> (BTreeSet<Object>, Vec<(Object, Object)>) {
        let mut doomed: BTreeSet<Object> = targets.iter().copied().collect();
        let mut unremarkable = doomed.clone();
        let mut users = Vec::new();
        let mut unexplored: Vec<Object> = doomed.iter().rev().copied().collect();
        while let Some(object) = unexplored.pop() {
            for (dependent, bond) in object.dependents(self) {
                if bond == Bond::Part {
                    unremarkable.insert(dependent);
                }
                if doomed.insert(dependent) {
                    users.push((dependent, object));
                    unexplored.push(dependent);
                }
            }
        }
        users.retain(|(user, _)| !unremarkable.contains(user));
        (doomed, users)
    }

    /// Gives the tables that have lost the key by which their rows are kept.
    pub(super) fn erase(&mut self, doomed: &BTreeSet<Object>) -> Vec<Oid> {
        let subtables = doomed
            .iter()
            .filter_map(|it| if let Object::Table(oid) = it { table_in(self, *oid) } else { None });
        let mut tables = BTreeSet::from_iter(subtables.filter_map(Table::parent));
        // The later attributes of a type go first, so that the others keep their positions.
        for &object in doomed.iter().rev() {
            match object {
                Object::DomainCheck(oid, check) => {
                    if let Some(mut domain) = self.domain(oid).cloned() {
                        Arc::make_mut(&mut domain).checks.retain(|it| it.oid != check);
                        self.put(Entry::Domain(domain));
                    }
                }
                Object::Attribute(oid, position) => {
                    if let Some(Entry::Composite(mut own)) = self.entry(oid).cloned() {
                        Arc::make_mut(&mut own).columns.remove(position);
                        self.put(Entry::Composite(own));
                    }
                }
                Object::Schema(oid)
                | Object::Enumeration(oid)
                | Object::Composite(oid)
                | Object::Routine(oid)
                | Object::Extension(oid)
                | Object::Domain(oid)
                | Object::Collation(oid)
                | Object::Table(oid)
                | Object::View(oid)
                | Object::Sequence(oid) => {
                    self.remove(oid);
                }
                Object::Column(table, _) | Object::Default(table, _) => drop(tables.insert(table)),
                Object::Index(table, _)
                | Object::Check(table, _)
                | Object::Trigger(table, _)
                | Object::Policy(table, _)
                | Object::ForeignKey(table, _) => {
                    tables.insert(table);
                }
            }
        }
        let mut keyless = Vec::new();
        for oid in tables.into_iter().filter(|&oid| !doomed.contains(&Object::Table(oid))) {
            let mut table = Table::clone(self.table(oid));
            let was_clustered = table.clustered().is_some();
            table.indexes.retain(|index| !doomed.contains(&Object::Index(oid, index.oid)));
            table.checks.retain(|check| !doomed.contains(&Object::Check(oid, check.oid)));
            table.foreign_keys.retain(|key| !doomed.contains(&Object::ForeignKey(oid, key.oid)));
            table.triggers.retain(|it| !doomed.contains(&Object::Trigger(oid, it.oid)));
            table.policies.retain(|it| !doomed.contains(&Object::Policy(oid, it.oid)));
            table.columns.retain(|column| !doomed.contains(&Object::Column(oid, column.id)));
            for column in &mut table.columns {
                column.default.take_if(|_| doomed.contains(&Object::Default(oid, column.id)));
            }
            if let Some(partitioning) = &mut table.partitioning {
                Arc::make_mut(partitioning).change_subtables(|all| {
                    all.retain(|it| !doomed.contains(&Object::Table(it.oid)))
                });
            }
            let parts = BTreeSet::from_iter(table.part_oids());
            table
                .attachment
                .iter_mut()
                .for_each(|it| it.inherited.retain(|own, _| parts.contains(own)));
            keyless.extend((was_clustered && table.clustered().is_none()).then_some(oid));
            self.put(Entry::Table(Arc::new(table)));
        }
        keyless
    }
}

fn noun(kind: ObjectType) -> &'static str {
    match kind {
        ObjectType::ObjectIndex => "index",
        ObjectType::ObjectSequence => "sequence",
        ObjectType::ObjectView => "view",
        ObjectType::ObjectType => "type",
        ObjectType::ObjectMatview => "materialized view",
        _ => "table",
    }
}

fn with_article(noun: &str) -> String {
    format!("{} {noun}", if noun == "index" { "an" } else { "a" })
}

pub fn require_kind(relation: Relation<'_>, kind: ObjectType) -> Result<()> {
    if relation.kind() == noun(kind) {
        Ok(())
    } else {
        Err(relation.is_not(&with_article(noun(kind))))
    }
}
