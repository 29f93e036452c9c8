//! What depends on what. It is worked out from the catalog when asked, and never stored.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_kv::ColumnId;
use rookery_value::{SqlState, Type};

use super::editor::Editor;
use super::formula::collations_in;
use super::reshape::may_use_type;
use crate::bind::Usage;
pub use crate::catalog::Object;
use crate::catalog::{
    Catalog, Entry, Form, Index, IndexPart, Method, Oid, PartSource, Relation, StoredSql, Table,
};
use crate::system::{Names, has_default_class};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bond {
    /// It goes without a word when what it depends on goes.
    Part,
    /// It stands in the way, unless the drop says CASCADE.
    User,
}

impl Object {
    pub fn dependents(self, catalog: &Catalog) -> Vec<(Object, Bond)> {
        let (mut parts, mut users) = (Vec::new(), Vec::new());
        match self {
            Object::Schema(oid) => users = users_of_schema(catalog, oid),
            Object::Table(oid) => {
                parts = parts_of(catalog, oid, None);
                let indexes = Vec::from_iter(catalog.table(oid).indexes.iter().map(|it| it.oid));
                users = [users_of(catalog, oid), naming(catalog, &indexes)].concat();
                users.retain(|user| user.entry() != oid);
                users.extend(
                    catalog
                        .references_to_rows_of(oid)
                        .map(|(t, key)| Object::ForeignKey(t.oid, key.oid)),
                );
            }
            Object::Column(oid, id) => {
                parts = parts_of(catalog, oid, Some(id));
                let columns = catalog.table(oid).columns.iter();
                let computed =
                    columns.filter(|c| c.generation().is_some_and(|f| f.columns.contains(&id)));
                users.extend(computed.map(|column| Object::Column(oid, column.id)));
                users.extend(holders(catalog, |stored| {
                    stored.sources().iter().any(|it| it.oid == oid && it.used.contains(&id))
                }));
                users.extend(users_of_field(catalog, oid, &catalog.table(oid).column(id).name));
                let triggers = catalog.table(oid).triggers.iter();
                let triggers = triggers.filter(|it| it.columns_named().any(|named| named == id));
                users.extend(triggers.map(|it| Object::Trigger(oid, it.oid)));
                // SUB-1. As parts of each other, the two would go without a word.
                let (table, mut above) = (catalog.table(oid), catalog.ancestors(oid));
                users.extend(above.next().map(|it| Object::Column(it.oid, it.namesake(table, id))));
            }
            Object::Attribute(oid, position) => {
                users = users_of_field(catalog, oid, &attribute_name(catalog, oid, position));
            }
            Object::Enumeration(oid)
            | Object::Composite(oid)
            | Object::Routine(oid)
            | Object::Extension(oid)
            | Object::Domain(oid)
            | Object::Sequence(oid)
            | Object::View(oid) => users = users_of(catalog, oid),
            Object::Collation(oid) => users = users_of_collation(catalog, oid),
            Object::Index(table, oid) => {
                let relying =
                    catalog.references_to(table).filter(|(_, key)| key.parent_index == oid);
                users.extend(relying.map(|(child, key)| Object::ForeignKey(child.oid, key.oid)));
                let table = catalog.table(table);
                for index in table.indexes.iter().filter(|it| it.oid == oid) {
                    users.extend(holders(catalog, |stored| {
                        needs_key(catalog, stored, table, index)
                    }));
                }
                users.extend(naming(catalog, &[oid]));
            }
            Object::Default(..)
            | Object::Check(..)
            | Object::DomainCheck(..)
            | Object::ForeignKey(..)
            | Object::Trigger(..)
            | Object::Policy(..) => {}
        }
        parts.extend(self.counterparts(catalog));
        let parts = parts.into_iter().map(|part| (part, Bond::Part));
        parts.chain(users.into_iter().map(|user| (user, Bond::User))).collect()
    }
}

impl Object {
    /// What goes with it in the subtables of a partitioned table.
    fn counterparts(self, catalog: &Catalog) -> Vec<Object> {
        let heirs = |table, part, like: fn(Oid, Oid) -> Object| {
            catalog.heirs(table, part).map(|it| like(it.0, it.1)).collect()
        };
        match self {
            Object::Table(oid) => catalog.table(oid).subtables().map(Object::Table).collect(),
            // SUB-1.
            Object::Column(oid, id) => {
                let table = catalog.table(oid);
                let is_in_key =
                    table.partitioning.iter().flat_map(|it| it.inputs()).any(|it| it == id);
                let columns = (table.subtables())
                    .map(|it| Object::Column(it, catalog.table(it).namesake(table, id)));
                columns.chain(is_in_key.then_some(Object::Table(oid))).collect()
            }
            Object::Index(table, part) => heirs(table, part, Object::Index),
            Object::Check(table, part) => heirs(table, part, Object::Check),
            Object::ForeignKey(table, part) => heirs(table, part, Object::ForeignKey),
            Object::Trigger(table, part) => heirs(table, part, Object::Trigger),
            _ => Vec::new(),
        }
    }
}

fn users_of_schema(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let within = catalog.entries().filter_map(|entry| entry.relations().next());
    let mut users =
        Vec::from_iter(within.filter(|relation| relation.schema() == oid).map(Object::of));
    let types = catalog.enumerations().filter(|own| own.schema == oid);
    users.extend(types.map(|own| Object::Enumeration(own.oid)));
    users.extend(catalog.entries().filter_map(|entry| match entry {
        Entry::Collation(own) if own.schema == oid => Some(Object::Collation(own.oid)),
        Entry::Domain(own) if own.schema == oid => Some(Object::Domain(own.oid)),
        Entry::Routine(own) if own.schema == oid => Some(Object::Routine(own.oid)),
        Entry::Extension(own) if own.schema == oid => Some(Object::Extension(own.oid)),
        _ => None,
    }));
    users.extend(naming(catalog, &[oid]));
    users
}

/// What belongs to one column of a table, or to any.
fn parts_of(catalog: &Catalog, oid: Oid, only: Option<ColumnId>) -> Vec<Object> {
    let table = catalog.table(oid);
    let is_meant = |id: ColumnId| only.is_none_or(|only| only == id);
    // A check may use no column at all.
    let any_meant = |ids: &[ColumnId]| only.is_none_or(|only| ids.contains(&only));
    let defaults = table.columns.iter().filter(|column| is_meant(column.id));
    // A table's indexes need no mention: its users depend on the table itself.
    let indexes = table.indexes.iter().filter(|_| only.is_some());
    let indexes = indexes.filter(|index| index.inputs().any(is_meant) || any_meant(&index.include));
    let checks = table.checks.iter().filter(|check| any_meant(&check.condition.columns));
    let keys = table.foreign_keys.iter().filter(|key| any_meant(&key.columns));
    let owned =
        catalog.sequences().filter(|s| s.owner.is_some_and(|o| o.0 == oid && is_meant(o.1)));
    (defaults.map(|column| Object::Default(oid, column.id)))
        .chain(indexes.map(|index| Object::Index(oid, index.oid)))
        .chain(checks.map(|check| Object::Check(oid, check.oid)))
        .chain(keys.map(|key| Object::ForeignKey(oid, key.oid)))
        .chain(owned.map(|sequence| Object::Sequence(sequence.oid)))
        .collect()
}

/// Whatever refers to an entry that is gone, and whose kind is therefore unknown.
pub fn users_of_missing(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let keys =
        catalog.references_to(oid).map(|(table, key)| Object::ForeignKey(table.oid, key.oid));
    keys.chain(users_of(catalog, oid)).collect()
}

fn holders(catalog: &Catalog, is_user: impl Fn(&StoredSql<'_>) -> bool) -> Vec<Object> {
    catalog.stored_sql().filter(is_user).map(|stored| stored.holder).collect()
}

/// What has an entry as its type, reads it, calls it, draws from it or names it in a literal.
fn users_of(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let extension = catalog.extension(oid).map(|it| &*it.name);
    let is_it = |other: Type| {
        other.definition() == Some(oid.0) || extension.is_some() && other.extension() == extension
    };
    let typed = catalog.entries().flat_map(Entry::typed_parts).filter(|it| is_it(it.1));
    let mut users = Vec::from_iter(typed.map(|it| it.0));
    let drawing = catalog.domains().filter(|it| it.value.sequences().contains(&oid));
    users.extend(drawing.map(|it| Object::Domain(it.oid)));
    let aggregates = catalog.routines().filter(|it| it.parts().any(|part| part == oid));
    users.extend(aggregates.map(|it| Object::Routine(it.oid)));
    for table in catalog.tables() {
        let firing = table.triggers.iter().filter(|it| it.function == oid);
        users.extend(firing.map(|it| Object::Trigger(table.oid, it.oid)));
        for column in &table.columns {
            let whole = table.materialized.as_ref().map(|_| Object::Table(table.oid));
            users.extend(
                (column.domain == Some(oid))
                    .then_some(whole.unwrap_or(Object::Column(table.oid, column.id))),
            );
            users.extend(
                column.sequences().contains(&oid).then_some(Object::Default(table.oid, column.id)),
            );
        }
        let indexes = table
            .indexes
            .iter()
            .filter(|it| extension.is_some_and(|name| has_class_of(name, table, it)));
        users.extend(indexes.map(|index| Object::Index(table.oid, index.oid)));
    }
    users.extend(holders(catalog, |stored| {
        stored.pinned().chain(stored.sources().iter().map(|it| it.oid)).any(|it| it == oid)
    }));
    [users, naming(catalog, &[oid])].concat()
}

/// Whether an index has an operator class that comes with an extension.
fn has_class_of(extension: &str, table: &Table, index: &Index) -> bool {
    let is_scalar = |part: &IndexPart| {
        matches!(part.source, PartSource::Column(id)
            if part.class.is_none() && !has_default_class(index.method, table.column(id).ty))
    };
    match (extension, index.method) {
        ("pg_trgm", _) => {
            index.parts.iter().flat_map(|it| &it.class).any(|it| it.ends_with("_trgm_ops"))
        }
        ("btree_gin", Method::Gin) | ("btree_gist", Method::Gist) => {
            index.parts.iter().any(is_scalar)
        }
        _ => false,
    }
}

/// What names one of `objects` in a literal, as in `'audit'::regclass`.
fn naming(catalog: &Catalog, objects: &[Oid]) -> Vec<Object> {
    let is_meant = |(ty, oid)| catalog.owner_of(ty, oid).is_some_and(|it| objects.contains(&it));
    holders(catalog, |stored| {
        stored.quoted_oids().any(|oid| objects.contains(&oid) || is_meant((Type::Regtype, oid)))
            && stored.objects(catalog).into_iter().any(is_meant)
    })
}

/// What takes the field from a value of the row type.
fn users_of_field(catalog: &Catalog, row: Oid, name: &str) -> Vec<Object> {
    let usage = Usage::Field(row, name.to_owned());
    holders(catalog, |stored| {
        may_use_type(catalog, stored, row)
            && stored.survey(catalog).usages.iter().any(|it| it.1 == usage)
    })
}

fn attribute_name(catalog: &Catalog, composite: Oid, position: usize) -> String {
    catalog.fields(Type::Row(composite.0)).expect("it was found as a composite type")[position]
        .name
        .to_string()
}

fn users_of_collation(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let name = catalog.collation(oid).map(|it| it.name.clone());
    let domains = catalog.domains().filter(|it| it.value.collation == name);
    let mut users = Vec::from_iter(domains.map(|it| Object::Domain(it.oid)));
    for table in catalog.tables() {
        let columns = table.columns.iter().filter(|it| it.collation == name);
        users.extend(columns.map(|it| Object::Column(table.oid, it.id)));
        let indexes =
            table.indexes.iter().filter(|it| it.parts.iter().any(|it| it.collation == name));
        users.extend(indexes.map(|it| Object::Index(table.oid, it.oid)));
    }
    [users, holders(catalog, |stored| collations_in(stored.text).any(|it| Some(it) == name))]
        .concat()
}

/// Whether a statement names the constraint of this index in ON CONFLICT. Or whether it groups by that primary
/// key, and shows columns which only the key makes unambiguous.
pub fn needs_key(catalog: &Catalog, stored: &StoredSql<'_>, table: &Table, key: &Index) -> bool {
    if key.constraint.is_none() || stored.sources().iter().all(|source| source.oid != table.oid) {
        return false;
    }
    if stored.text.contains(&format!(" ON CONSTRAINT {} ", quote_identifier(&key.name))) {
        return true;
    }
    if key.entries != table.rows || !stored.text.contains("GROUP BY") {
        return false;
    }
    let mut keyless = table.clone();
    keyless.indexes.retain(|index| !index.is_primary());
    let mut without = catalog.clone();
    without.put(Entry::Table(Arc::new(keyless)));
    stored.survey(&without).outcome.is_err_and(|error| error.state == SqlState::GROUPING_ERROR)
}

/// The tables and domains with a check, an index or a generated column whose functions may come to a function or a
/// type that has `changed`. Such a function takes no locks as it runs, so the change takes theirs.
///
/// A quoted body is taken to use whatever has a name that occurs in it, and anything at all if it has EXECUTE.
pub(super) fn computing_with(
    before: &Catalog,
    after: &Catalog,
    changed: &BTreeSet<Oid>,
) -> BTreeSet<Oid> {
    let is_usable = |it: &&Entry| {
        matches!(
            it,
            Entry::Routine(_) | Entry::Enumeration(_) | Entry::Domain(_) | Entry::Composite(_)
        )
    };
    let versions = changed.iter().flat_map(|&oid| [before.entry(oid), after.entry(oid)]);
    let versions = Vec::from_iter(versions.flatten().filter(is_usable));
    if versions.is_empty() {
        return BTreeSet::new();
    }
    let reaches_change = |function: Oid| {
        let (mut unseen, mut seen) = (vec![function], BTreeSet::from([function]));
        while let Some(oid) = unseen.pop() {
            let Some(entry @ Entry::Routine(routine)) = before.entry(oid) else { continue };
            let (has, supports) = (routine.may_name(), entry.supports());
            let uses =
                |it: &Entry| supports.contains(&it.oid()) || it.names().iter().any(|it| has(it.1));
            if changed.contains(&oid) || versions.iter().any(|it| uses(it)) {
                return true;
            }
            let called = before.routines().filter(|it| supports.contains(&it.oid) || has(&it.name));
            unseen.extend(called.map(|it| it.oid).filter(|&it| seen.insert(it)));
        }
        false
    };
    let is_immediate = |it: &StoredSql<'_>| {
        matches!(it.form, Form::Expression(Some(_), _))
            && !matches!(it.holder, Object::Default(..) | Object::Domain(_))
    };
    let immediate = Vec::from_iter(before.stored_sql().filter(is_immediate));
    let mut functions = BTreeSet::from_iter(immediate.iter().flat_map(StoredSql::pinned));
    functions.retain(|&oid| reaches_change(oid));
    let users = immediate.iter().filter(|it| it.pinned().any(|oid| functions.contains(&oid)));
    let users = BTreeSet::from_iter(users.map(|it| it.holder.entry()));
    let is_ruled = |oid: &Oid| users.contains(oid) && before.domain(*oid).is_some();
    let ruled =
        before.entries().filter(|it| !users.is_empty() && it.supports().iter().any(is_ruled));
    ruled.map(Entry::oid).chain(users.iter().copied()).collect()
}

impl Editor<'_, '_> {
    pub fn describe(&self, object: Object) -> String {
        self.names().describe(object)
    }

    pub fn describe_relation(&self, oid: Oid) -> String {
        self.names().describe_relation(oid)
    }
}

impl Names<'_, '_> {
    /// What PostgreSQL calls an object in a message.
    pub fn describe(self, object: Object) -> String {
        let part = |noun: &str, table, name: Option<&String>| {
            format!("{noun} {} on {}", name.map_or("", |name| name), self.describe_relation(table))
        };
        let constraint = |table, name| part("constraint", table, name);
        match object {
            Object::Schema(oid) => format!("schema {}", self.catalog.schema(oid).name),
            Object::Routine(oid) => {
                let signature = self.catalog.routine(oid).map(|it| self.routine_signature(it));
                format!("function {}", signature.unwrap_or_default())
            }
            Object::Collation(oid) | Object::Domain(oid) => self.catalog.title(oid),
            Object::DomainCheck(domain, oid) => {
                let mut checks = self.catalog.domain(domain).into_iter().flat_map(|it| &it.checks);
                format!("constraint {}", checks.find(|it| it.oid == oid).map_or("", |it| &it.name))
            }
            Object::Attribute(oid, position) => {
                format!(
                    "column {} of composite {}",
                    attribute_name(self.catalog, oid, position),
                    self.describe_relation(oid)
                )
            }
            Object::Extension(oid) => {
                format!("extension {}", self.catalog.extension(oid).map_or("", |it| &it.name))
            }
            Object::Policy(table, oid) => {
                let policy = self.catalog.table(table).policies.iter().find(|it| it.oid == oid);
                part("policy", table, policy.map(|it| &it.name))
            }
            Object::Trigger(table, oid) => {
                let trigger = self.catalog.table(table).triggers.iter().find(|it| it.oid == oid);
                part("trigger", table, trigger.map(|it| &it.name))
            }
            Object::Composite(oid)
            | Object::Table(oid)
            | Object::View(oid)
            | Object::Sequence(oid) => self.describe_relation(oid),
            Object::Enumeration(oid) => {
                self.with_type_names(&format!("type {}", Type::Enum(oid.0)))
            }
            Object::Column(table, id) => {
                let name = &self.catalog.table(table).column(id).name;
                format!("column {name} of {}", self.describe_relation(table))
            }
            Object::Default(table, id) => {
                format!("default value for {}", self.describe(Object::Column(table, id)))
            }
            Object::Index(table, oid) => match self.catalog.relation(oid) {
                Some(Relation::Index(_, index)) if index.constraint.is_some() => {
                    constraint(table, Some(&index.name))
                }
                _ => self.describe_relation(oid),
            },
            Object::Check(table, oid) => {
                let check = self.catalog.table(table).checks.iter().find(|check| check.oid == oid);
                constraint(table, check.map(|check| &check.name))
            }
            Object::ForeignKey(table, oid) => {
                let key = self.catalog.table(table).foreign_keys.iter().find(|key| key.oid == oid);
                constraint(table, key.map(|key| &key.name))
            }
        }
    }

    /// Its name is qualified only if the search path would not find it.
    pub fn describe_relation(self, oid: Oid) -> String {
        let relation = self.catalog.relation(oid).expect("it was found in this catalog");
        let (kind, name) = (relation.kind(), quote_identifier(relation.name()));
        let found = self.resolve("", relation.name()).ok();
        if found.is_some_and(|found| found.oid() == oid) {
            return format!("{kind} {name}");
        }
        format!("{kind} {}.{name}", quote_identifier(&self.catalog.schema(relation.schema()).name))
    }
}
