//! The objects of a schema, down to the smallest that can be dropped by itself.

use rookery_kv::ColumnId;

use super::{Entry, Oid, Relation, Table};

/// The parts of a table or a type come with that one's oid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Object {
    Schema(Oid),
    Table(Oid),
    View(Oid),
    Sequence(Oid),
    Enumeration(Oid),
    Composite(Oid),
    Routine(Oid),
    Extension(Oid),
    Domain(Oid),
    Collation(Oid),
    Column(Oid, ColumnId),
    Default(Oid, ColumnId),
    Index(Oid, Oid),
    Check(Oid, Oid),
    ForeignKey(Oid, Oid),
    Trigger(Oid, Oid),
    Policy(Oid, Oid),
    DomainCheck(Oid, Oid),
    /// That of a composite type, by its position.
    Attribute(Oid, usize),
}

impl Object {
    pub fn of(relation: Relation<'_>) -> Object {
        match relation {
            Relation::Table(table) => Object::Table(table.oid),
            Relation::Index(table, index) => Object::Index(table.oid, index.oid),
            Relation::Sequence(sequence) => Object::Sequence(sequence.oid),
            Relation::View(view) => Object::View(view.oid),
            Relation::Composite(composite) => Object::Composite(composite.oid),
        }
    }

    pub fn of_entry(entry: &Entry) -> Option<Object> {
        Some(match entry {
            Entry::Schema(own) => Object::Schema(own.oid),
            Entry::Enumeration(own) => Object::Enumeration(own.oid),
            Entry::Routine(own) => Object::Routine(own.oid),
            Entry::Extension(own) => Object::Extension(own.oid),
            Entry::Domain(own) => Object::Domain(own.oid),
            Entry::Collation(own) => Object::Collation(own.oid),
            _ => Object::of(entry.relations().next()?),
        })
    }

    /// The one that it is, or is a part of.
    pub fn entry(self) -> Oid {
        use Object::*;
        match self {
            Schema(it) | Table(it) | View(it) | Sequence(it) | Enumeration(it) | Composite(it)
            | Routine(it) | Extension(it) | Domain(it) | Collation(it) => it,
            Column(it, _) | Default(it, _) | DomainCheck(it, _) | Attribute(it, _) => it,
            Index(it, _) | Check(it, _) | ForeignKey(it, _) | Trigger(it, _) | Policy(it, _) => it,
        }
    }

    /// The one that it is a part of.
    pub fn table(self) -> Option<Oid> {
        use Object::*;
        match self {
            Column(it, _)
            | Default(it, _)
            | Index(it, _)
            | Check(it, _)
            | ForeignKey(it, _)
            | Policy(it, _)
            | Trigger(it, _) => Some(it),
            _ => None,
        }
    }

    pub fn constraint(table: &Table, name: &str) -> Option<Object> {
        let index = table.indexes.iter().find(|i| i.constraint.is_some() && i.name == name);
        let check = table.checks.iter().find(|check| check.name == name);
        let key = table.foreign_keys.iter().find(|key| key.name == name);
        (index.map(|index| Object::Index(table.oid, index.oid)))
            .or(check.map(|check| Object::Check(table.oid, check.oid)))
            .or(key.map(|key| Object::ForeignKey(table.oid, key.oid)))
    }
}
