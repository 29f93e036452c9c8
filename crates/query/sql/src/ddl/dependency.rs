//! What depends on what. It is worked out from the catalog when asked, and never stored.

use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_kv::ColumnId;
use rookery_value::{SqlState, Type};

use super::editor::Editor;
use super::formula::mentions;
use crate::bind::Binder;
use crate::catalog::{
    Catalog, ColumnDefault, Entry, Formula, IndexPart, Method, Oid, PartSource, Relation, Table,
    View,
};
use crate::system::Names;
use crate::system::has_default_class;
use crate::system::spelling::{objects_in, objects_in_view};

/// Something that can be dropped. The parts of a table come with the table's oid.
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bond {
    /// It goes without a word when what it depends on goes.
    Part,
    /// It stands in the way, unless the drop says CASCADE.
    User,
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
            Column(it, _) | Default(it, _) => it,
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

    pub fn dependents(self, catalog: &Catalog) -> Vec<(Object, Bond)> {
        let (mut parts, mut users) = (Vec::new(), Vec::new());
        match self {
            Object::Schema(oid) => {
                let within = catalog.entries().filter_map(|entry| entry.relations().next());
                users.extend(within.filter(|relation| relation.schema() == oid).map(Object::of));
                let types = catalog.enumerations().filter(|own| own.schema == oid);
                users.extend(types.map(|own| Object::Enumeration(own.oid)));
                users.extend(catalog.entries().filter_map(|entry| match entry {
                    Entry::Collation(own) if own.schema == oid => Some(Object::Collation(own.oid)),
                    Entry::Routine(own) if own.schema == oid => Some(Object::Routine(own.oid)),
                    Entry::Extension(own) if own.schema == oid => Some(Object::Extension(own.oid)),
                    _ => None,
                }));
            }
            Object::Table(oid) => {
                parts = parts_of(catalog, oid, None);
                users.extend(views_on(catalog, oid, None));
                users.extend(
                    catalog.references_to(oid).map(|(t, key)| Object::ForeignKey(t.oid, key.oid)),
                );
            }
            Object::Column(oid, id) => {
                parts = parts_of(catalog, oid, Some(id));
                let columns = catalog.table(oid).columns.iter();
                let computed =
                    columns.filter(|c| c.generation().is_some_and(|f| f.columns.contains(&id)));
                users.extend(computed.map(|column| Object::Column(oid, column.id)));
                users.extend(views_on(catalog, oid, Some(id)));
                let triggers = catalog.table(oid).triggers.iter();
                let triggers = triggers.filter(|it| it.columns_named().any(|named| named == id));
                users.extend(triggers.map(|it| Object::Trigger(oid, it.oid)));
            }
            Object::View(oid) => users.extend(views_on(catalog, oid, None)),

            Object::Collation(oid) => users = users_of_collation(catalog, oid),
            Object::Sequence(oid) => users = users_of_sequence(catalog, oid),
            Object::Index(table, oid) => {
                let relying =
                    catalog.references_to(table).filter(|(_, key)| key.parent_index == oid);
                users.extend(relying.map(|(child, key)| Object::ForeignKey(child.oid, key.oid)));
                users.extend(views_grouping_by(catalog, table, oid));
            }
            _ => {}
        }
        users.extend(self.users_by_oid(catalog));
        match self {
            Object::Column(oid, id) => users.extend(policies_on(catalog, oid, Some(id))),
            _ if self.table().is_none() => users.extend(
                [policies_on(catalog, self.entry(), None), domains_on(catalog, self.entry())]
                    .concat(),
            ),
            _ => {}
        }
        let parts = parts.into_iter().map(|part| (part, Bond::Part));
        parts.chain(users.into_iter().map(|user| (user, Bond::User))).collect()
    }

    /// What has it as a type, calls it, or names it in a literal.
    fn users_by_oid(self, catalog: &Catalog) -> Vec<Object> {
        match self {
            Object::Table(table) => {
                let indexes = catalog.table(table).indexes.iter().map(|index| index.oid);
                [
                    users_of(catalog, table),
                    naming(catalog, &Vec::from_iter(indexes.chain([table])), Some(table)),
                ]
                .concat()
            }
            Object::Enumeration(oid)
            | Object::Composite(oid)
            | Object::Routine(oid)
            | Object::Extension(oid)
            | Object::Domain(oid)
            | Object::View(oid) => [users_of(catalog, oid), naming(catalog, &[oid], None)].concat(),
            Object::Schema(oid) | Object::Sequence(oid) | Object::Index(_, oid) => {
                naming(catalog, &[oid], None)
            }
            _ => Vec::new(),
        }
    }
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
    let others = [
        users_of_sequence(catalog, oid),
        users_of(catalog, oid),
        policies_on(catalog, oid, None),
        domains_on(catalog, oid),
    ];
    keys.chain(others.into_iter().flatten()).collect()
}

fn domains_on(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let domains =
        catalog.domains().filter(|&it| Entry::Domain(it.clone()).supports().contains(&oid));
    domains.map(|it| Object::Domain(it.oid)).collect()
}

fn users_of_collation(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let name = catalog.collation(oid).map(|it| it.name.clone());
    let names_it = |sql: &str| super::formula::collations_in(sql).any(|it| Some(it) == name);
    let views =
        catalog.views().filter(|it| names_it(&it.sql)).filter_map(|it| catalog.relation(it.oid));
    let mut users = Vec::from_iter(views.map(Object::of));
    let domains = catalog.domains().filter(|it| {
        it.value.collation == name || it.as_table().formulas().any(|it| names_it(&it.sql))
    });
    users.extend(domains.map(|it| Object::Domain(it.oid)));
    for table in catalog.tables() {
        let columns = table.columns.iter().filter(|it| {
            it.collation == name || it.generation().is_some_and(|it| names_it(&it.sql))
        });
        users.extend(columns.map(|it| Object::Column(table.oid, it.id)));
        let defaults = table.columns.iter().filter(
            |it| matches!(&it.default, Some(ColumnDefault::Expression(it)) if names_it(&it.sql)),
        );
        users.extend(defaults.map(|it| Object::Default(table.oid, it.id)));
        let indexes = table.indexes.iter().filter(|it| {
            it.parts.iter().any(|it| it.collation == name)
                || it.formulas().any(|it| names_it(&it.sql))
        });
        users.extend(indexes.map(|it| Object::Index(table.oid, it.oid)));
        users.extend(
            table
                .checks
                .iter()
                .filter(|it| names_it(&it.condition.sql))
                .map(|it| Object::Check(table.oid, it.oid)),
        );
        users.extend(
            table
                .triggers
                .iter()
                .filter(|it| it.condition.iter().any(|it| names_it(&it.sql)))
                .map(|it| Object::Trigger(table.oid, it.oid)),
        );
        users.extend(
            table
                .policies
                .iter()
                .filter(|it| it.conditions().any(|it| names_it(&it.sql)))
                .map(|it| Object::Policy(table.oid, it.oid)),
        );
    }
    users
}

fn users_of_sequence(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let mut users: Vec<_> = views_on(catalog, oid, None).collect();
    for table in catalog.tables() {
        let drawing = table.columns.iter().filter(|column| column.sequences().contains(&oid));
        users.extend(drawing.map(|column| Object::Default(table.oid, column.id)));
    }
    users
}

/// What names one of `objects` in a literal, as in `'audit'::regclass`, but for one table's parts.
fn naming(catalog: &Catalog, objects: &[Oid], except: Option<Oid>) -> Vec<Object> {
    let names = Names::of_stored_text(catalog, &[]);
    let is_meant = |(ty, oid)| catalog.owner_of(ty, oid).is_some_and(|it| objects.contains(&it));
    // Spares binding all the text that has none of their oids.
    let may_name = |sql: &str| {
        let mut oids = sql.split('\'').filter_map(|word| word.parse().ok().map(Oid));
        oids.any(|oid| objects.contains(&oid) || is_meant((Type::Regtype, oid)))
    };
    let mut users = Vec::new();
    for table in catalog.tables().filter(|table| Some(table.oid) != except) {
        let names_it = |formula: &Formula, bare| {
            may_name(&formula.sql)
                && objects_in(names, table, formula, bare).into_iter().any(is_meant)
        };
        users.extend(table.columns.iter().filter_map(|column| match &column.default {
            Some(ColumnDefault::Expression(it)) if names_it(it, column.ty) => {
                Some(Object::Default(table.oid, column.id))
            }
            Some(ColumnDefault::Generated(it)) if names_it(it, column.ty) => {
                Some(Object::Column(table.oid, column.id))
            }
            _ => None,
        }));
        let checks = table.checks.iter().filter(|check| names_it(&check.condition, Type::Bool));
        users.extend(checks.map(|check| Object::Check(table.oid, check.oid)));
        let indexes = table
            .indexes
            .iter()
            .filter(|index| index.formulas().any(|it| names_it(it, Type::Text)));
        users.extend(indexes.map(|index| Object::Index(table.oid, index.oid)));
    }
    let views = catalog.views().filter(|view| {
        may_name(&view.sql) && objects_in_view(names, view).into_iter().any(is_meant)
    });
    users.extend(views.filter_map(|view| catalog.relation(view.oid)).map(Object::of));
    users
}

/// Those of a type, a function or an extension.
fn users_of(catalog: &Catalog, oid: Oid) -> Vec<Object> {
    let extension = catalog.extension(oid).map(|it| &*it.name);
    let is_it = |other: Type| {
        other.definition() == Some(oid.0) || extension.is_some() && other.extension() == extension
    };
    let uses = |formula: &Formula| mentions(&formula.sql, oid);
    let mut users = Vec::from_iter(catalog.entries().filter_map(|entry| match entry {
        Entry::Routine(own) if own.uses().any(|used| used == oid) => Some(Object::Routine(own.oid)),
        Entry::Composite(own) if own.columns.iter().any(|it| is_it(it.ty)) => {
            Some(Object::Composite(own.oid))
        }
        _ => None,
    }));
    for table in catalog.tables() {
        let triggers = table.triggers.iter().filter(|it| it.uses().any(|used| used == oid));
        users.extend(triggers.map(|it| Object::Trigger(table.oid, it.oid)));
        for column in &table.columns {
            match &column.default {
                _ if is_it(column.ty)
                    || column.domain == Some(oid)
                    || column.generation().is_some_and(uses) =>
                {
                    users.push(Object::Column(table.oid, column.id))
                }
                Some(ColumnDefault::Expression(formula)) if uses(formula) => {
                    users.push(Object::Default(table.oid, column.id))
                }
                _ => {}
            }
        }
        let checks = table.checks.iter().filter(|check| uses(&check.condition));
        users.extend(checks.map(|check| Object::Check(table.oid, check.oid)));
        let computes = |part: &IndexPart| {
            matches!(&part.source, PartSource::Expression(formula) if uses(formula))
                || extension == Some("pg_trgm")
                    && part.class.as_ref().is_some_and(|it| it.ends_with("_trgm_ops"))
        };
        let is_scalar = |method, part: &IndexPart| {
            matches!(part.source, PartSource::Column(id)
                if part.class.is_none() && !has_default_class(method, table.column(id).ty))
        };
        let indexes = table.indexes.iter().filter(|index| {
            index.predicate.as_ref().is_some_and(uses)
                || index.parts.iter().any(computes)
                || matches!(
                    (extension, index.method),
                    (Some("btree_gin"), Method::Gin) | (Some("btree_gist"), Method::Gist)
                ) && index.parts.iter().any(|it| is_scalar(index.method, it))
        });
        users.extend(indexes.map(|index| Object::Index(table.oid, index.oid)));
    }
    let views = catalog
        .views()
        .filter(|view| mentions(&view.sql, oid) || view.columns.iter().any(|it| is_it(it.ty)));
    users.extend(views.filter_map(|view| catalog.relation(view.oid)).map(Object::of));
    users
}

/// Those that use a column, or an entry other than their own table.
fn policies_on(catalog: &Catalog, oid: Oid, column: Option<ColumnId>) -> Vec<Object> {
    let uses = |text: &Arc<View>| {
        let mut sources = text.sources.iter().filter(|source| source.oid == oid);
        sources.any(|source| column.is_none_or(|id| source.used.contains(&id)))
            || column.is_none() && mentions(&text.sql, oid)
    };
    let mut users = Vec::new();
    for table in catalog.tables().filter(|table| table.oid != oid || column.is_some()) {
        users.extend(
            table
                .policies
                .iter()
                .filter(|it| it.conditions().any(uses))
                .map(|it| Object::Policy(table.oid, it.oid)),
        );
    }
    users
}

fn views_on(catalog: &Catalog, oid: Oid, column: Option<ColumnId>) -> impl Iterator<Item = Object> {
    let views = catalog.views().filter(move |view| {
        let mut sources = view.sources.iter().filter(|source| source.oid == oid);
        sources.any(|source| column.is_none_or(|id| source.used.contains(&id)))
    });
    views.filter_map(|view| catalog.relation(view.oid)).map(Object::of)
}

fn views_grouping_by(catalog: &Catalog, table: Oid, index: Oid) -> Vec<Object> {
    if catalog.table(table).clustered().is_none_or(|key| key.oid != index) {
        return Vec::new();
    }
    let views = catalog.views().filter(|view| needs_key(catalog, view, table));
    views.filter_map(|view| catalog.relation(view.oid)).map(Object::of).collect()
}

/// Whether a view groups by a table's primary key, and shows columns which only that key makes unambiguous.
pub fn needs_key(catalog: &Catalog, view: &View, table: Oid) -> bool {
    if !view.sources.iter().any(|source| source.oid == table) || !view.sql.contains("GROUP BY") {
        return false;
    }
    let mut keyless = Table::clone(catalog.table(table));
    keyless.indexes.retain(|index| !index.is_primary());
    let mut without = catalog.clone();
    without.put(Entry::Table(Arc::new(keyless)));
    let names = Names::of_stored_text(&without, &[]);
    let bound = Binder::new(names, &[]).view_query(view);
    bound.is_err_and(|error| error.state == SqlState::GROUPING_ERROR)
}

impl Editor<'_, '_> {
    /// What PostgreSQL calls an object in a message.
    pub fn describe(&self, object: Object) -> String {
        let constraint = |table, name: Option<&String>| {
            format!(
                "constraint {} on {}",
                name.map_or("", |name| name),
                self.describe_relation(table)
            )
        };
        match object {
            Object::Schema(oid) => format!("schema {}", self.catalog.schema(oid).name),
            Object::Routine(oid) => {
                let signature =
                    self.catalog.routine(oid).map(|it| self.names().routine_signature(it));
                format!("function {}", signature.unwrap_or_default())
            }
            Object::Collation(oid) | Object::Domain(oid) => self.catalog.title(oid),
            Object::Extension(oid) => {
                format!("extension {}", self.catalog.extension(oid).map_or("", |it| &it.name))
            }
            Object::Policy(table, oid) => {
                let policy = self.catalog.table(table).policies.iter().find(|it| it.oid == oid);
                format!(
                    "policy {} on {}",
                    policy.map_or("", |it| &it.name),
                    self.describe_relation(table)
                )
            }
            Object::Trigger(table, oid) => {
                let trigger = self.catalog.table(table).triggers.iter().find(|it| it.oid == oid);
                format!(
                    "trigger {} on {}",
                    trigger.map_or("", |it| &it.name),
                    self.describe_relation(table)
                )
            }
            Object::Composite(oid)
            | Object::Table(oid)
            | Object::View(oid)
            | Object::Sequence(oid) => self.describe_relation(oid),
            Object::Enumeration(oid) => {
                self.names().with_type_names(&format!("type {}", Type::Enum(oid.0)))
            }
            Object::Column(table, id) => {
                let name = &self.catalog.table(table).column(id).name;
                format!("column {name} of {}", self.describe_relation(table))
            }
            Object::Default(table, id) => {
                format!("default value for {}", self.describe(Object::Column(table, id)))
            }
            Object::Index(table, oid) => match self.relation(oid) {
                Relation::Index(_, index) if index.constraint.is_some() => {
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
    pub fn describe_relation(&self, oid: Oid) -> String {
        let relation = self.relation(oid);
        let (kind, name) = (relation.kind(), quote_identifier(relation.name()));
        let found = self.resolve("", relation.name());
        if found.is_some_and(|found| found.oid() == oid) {
            return format!("{kind} {name}");
        }
        format!("{kind} {}.{name}", quote_identifier(&self.catalog.schema(relation.schema()).name))
    }
}
