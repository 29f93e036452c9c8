//! The tables that point at objects of any kind, each by its own table's oid and its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_value::{Error, Result, Type};

use super::class::{Class, Names, number};
use super::relation::default_oid;
use super::replication::{PG_PUBLICATION, PG_PUBLICATION_NAMESPACE, PG_PUBLICATION_REL};
use super::row_type::RowType;

use super::{Sheet, SystemTable, each, values};
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{
    Catalog, ColumnDefault, Constraint, Entry, Object, Oid, Relation, StoredSql, Table, View,
};
use crate::ddl::needs_key;

pub const PG_CLASS: Oid = Oid(1259);
pub const PG_CONSTRAINT: Oid = Oid(2606);
pub const PG_NAMESPACE: Oid = Oid(2615);
pub const PG_TYPE: Oid = Oid(1247);
pub const PG_TRIGGER: Oid = Oid(2620);
const PG_POLICY: Oid = Oid(3256);
const PG_COLLATION: Oid = Oid(3456);
const PG_PROC: Oid = Oid(1255);
const PG_EXTENSION: Oid = Oid(3079);
const PG_ATTRDEF: Oid = Oid(2604);
const PG_REWRITE: Oid = Oid(2618);

/// A system table, a row of it, and the number of a column or zero.
type Address = (Oid, Oid, i16);

pub fn tables() -> Vec<SystemTable> {
    vec![
        each(
            2608,
            "pg_depend",
            "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4,
             deptype char",
            pg_depend,
        ),
        each(
            2609,
            "pg_description",
            "objoid oid, classoid oid, objsubid int4, description text",
            pg_description,
        ),
        // A view's one rule has the view's own oid.
        each(
            2618,
            "pg_rewrite",
            "oid oid, rulename name = _RETURN, ev_class oid, ev_type char = 1, ev_enabled char = O,
             is_instead bool = t, ev_qual text = <>, ev_action text",
            |context, class, sheet| {
                if let Some(view) = class.as_view() {
                    sheet.push(values![view.oid, view.oid, node_tree(context.catalog(), view)]);
                }
            },
        ),
    ]
}

/// The system table and the comment of a type, a function or an extension.
pub fn described(entry: &Entry) -> Option<(Oid, Option<&str>)> {
    Some(match entry {
        Entry::Enumeration(own) => (PG_TYPE, own.comment.as_deref()),
        Entry::Composite(own) => (PG_TYPE, own.comment.as_deref()),
        Entry::Domain(own) => (PG_TYPE, own.comment.as_deref()),
        Entry::Collation(own) => (PG_COLLATION, own.comment.as_deref()),
        Entry::Routine(own) => (PG_PROC, own.comment.as_deref()),
        Entry::Extension(own) => (PG_EXTENSION, own.comment.as_deref()),
        _ => return None,
    })
}

/// That of one of those, of a schema, or of a relation's row type.
fn address(catalog: &Catalog, oid: Oid) -> Address {
    match catalog.entry(oid) {
        Some(Entry::Schema(_)) => (PG_NAMESPACE, oid, 0),
        entry => (entry.and_then(described).map_or(PG_TYPE, |it| it.0), oid, 0),
    }
}

/// Of the tree that PostgreSQL keeps for a view, only where each column comes from. PostgREST finds a view's keys by that.
fn node_tree(catalog: &Catalog, view: &View) -> String {
    let outputs = Binder::new(Names::of_stored_text(catalog, &[]), &[])
        .view_outputs(view)
        .unwrap_or_default();
    let entries = outputs.iter().zip(1..).map(|(output, place)| {
        let (table, column) = output.origin.map_or((0, 0), |(table, id)| (table.0, number(id)));
        format!(
            "{{TARGETENTRY :resno {place} :resorigtbl {table} :resorigcol {column} :resjunk false}}"
        )
    });
    format!("({{QUERY :commandType 1 :targetList ({})}})", Vec::from_iter(entries).join(" "))
}

/// `pg_describe_object`.
pub(super) fn describe(
    names: Names<'_, '_>,
    (class, oid, column): Address,
) -> Result<Option<String>> {
    let catalog = names.catalog;
    let object = match (class, catalog.relation(oid)) {
        (PG_TYPE, _) => {
            return Ok(names.type_of(oid).map(|ty| names.with_type_names(&format!("type {ty}"))));
        }
        (PG_PROC, _) if let Some(own) = super::procedure(oid) => {
            return Ok(Some(names.with_type_names(&format!("function {}", own.signature()))));
        }
        (PG_CLASS, Some(_)) if column == 0 => return Ok(Some(names.describe_relation(oid))),
        (PG_CLASS, Some(Relation::Table(table))) => {
            let id = ColumnId(column.cast_unsigned());
            table.columns.iter().any(|it| it.id == id).then_some(Object::Column(oid, id))
        }
        (PG_CLASS, None) if oid >= Oid::FIRST_USER => None,
        (PG_TRIGGER, _) => catalog.trigger(oid).map(|it| Object::Trigger(it.0.oid, oid)),
        (PG_CONSTRAINT, _) if let Some((table, own)) = catalog.constraint(oid) => {
            Object::constraint(table, own.name())
        }
        (PG_PROC | PG_NAMESPACE | PG_EXTENSION | PG_COLLATION, _)
            if oid >= Oid::FIRST_USER || oid == Oid::PUBLIC =>
        {
            catalog
                .entry(oid)
                .filter(|_| address(catalog, oid).0 == class)
                .and_then(Object::of_entry)
        }
        _ => return Err(Error::unsupported("pg_describe_object of such an object")),
    };
    Ok(object.map(|it| names.describe(it)))
}

fn pg_description(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let mut describe = |(table, oid, column): Address, comment: Option<&str>| {
        comment.into_iter().for_each(|comment| sheet.push(values![oid, table, column, comment]));
    };
    if class.oid() == PG_NAMESPACE {
        context
            .names()
            .schemas()
            .for_each(|(oid, _, comment)| describe((PG_NAMESPACE, oid, 0), comment));
    }
    if class.oid() == PG_PUBLICATION {
        for it in context.catalog().replication().publications.values() {
            describe((class.oid(), it.oid, 0), it.comment.as_deref());
        }
    }
    if class.oid() == PG_TYPE {
        for entry in context.catalog().entries() {
            described(entry)
                .inspect(|&(table, comment)| describe((table, entry.oid(), 0), comment));
        }
    }
    for trigger in class.as_table().into_iter().flat_map(|table| &table.triggers) {
        describe((PG_TRIGGER, trigger.oid, 0), trigger.comment.as_deref());
    }
    for policy in class.as_table().into_iter().flat_map(|table| &table.policies) {
        describe((PG_POLICY, policy.oid, 0), policy.comment.as_deref());
    }
    describe((PG_CLASS, class.oid(), 0), class.comment());
    if matches!(class, Class::Own(Relation::Table(_) | Relation::View(_) | Relation::Composite(_)))
    {
        for attribute in class.attributes(context) {
            describe((PG_CLASS, class.oid(), attribute.number), attribute.comment);
        }
    }
    for constraint in class.as_table().into_iter().flat_map(Table::constraints) {
        describe((PG_CONSTRAINT, constraint.oid(), 0), constraint.comment());
    }
}

fn pg_depend(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let mut depend = |from: Address, to: Address, kind: &str| {
        sheet.push(values![from.0, from.1, from.2, to.0, to.1, to.2, kind]);
    };
    if class.oid() == PG_TYPE {
        others_depend(context.catalog(), &mut depend);
    }
    if class.oid() == PG_PUBLICATION {
        members_depend(context.catalog(), &mut depend);
    }
    let Class::Own(relation) = class else { return };
    let (own, catalog) = ((PG_CLASS, relation.oid(), 0), context.catalog());
    if let Some(entry) = catalog.entry(relation.oid()) {
        stored_sql_depends(catalog, entry, &mut depend);
    }
    match (relation, class.parent()) {
        (Relation::Index(table, _), Some(parent)) => {
            depend(own, (PG_CLASS, parent, 0), "P");
            depend(own, (PG_CLASS, table.oid, 0), "S");
        }
        (_, Some(parent)) => depend(own, (PG_CLASS, parent, 0), "a"),
        (_, None) => {}
    }
    match relation {
        Relation::Index(table, index) => {
            if let Some(constraint) = &index.constraint {
                return depend(own, (PG_CONSTRAINT, constraint.oid, 0), "i");
            }
            let columns = index.inputs().chain(index.include.iter().copied());
            return columns.for_each(|id| depend(own, (PG_CLASS, table.oid, number(id)), "a"));
        }
        Relation::Table(table) => parts_depend(context, table, &mut depend),
        Relation::Sequence(sequence) => {
            if let Some((table, id)) = sequence.owner {
                let default = &context.catalog().table(table).column(id).default;
                let is_identity = matches!(default, Some(ColumnDefault::Identity { sequence, .. }) if *sequence == own.1);
                depend(own, (PG_CLASS, table, number(id)), if is_identity { "i" } else { "a" });
            }
        }
        Relation::View(_) => {}
        Relation::Composite(_) => {
            let array = RowType { class, is_array: true }.oid();
            depend((PG_TYPE, array, 0), (PG_TYPE, own.1, 0), "i");
            return depend(own, (PG_TYPE, own.1, 0), "i");
        }
    }
    if let Some(view) = relation.view() {
        depend((PG_REWRITE, view.oid, 0), own, "i");
    }
    if class.has_row_type() {
        let [row, array] =
            [false, true].map(|is_array| (PG_TYPE, RowType { class, is_array }.oid(), 0));
        depend(row, own, "i");
        depend(array, row, "i");
    }
    depend(own, (PG_NAMESPACE, relation.schema(), 0), "n");
}

/// By these a restore with several jobs waits for a publication before it adds to that.
fn members_depend(catalog: &Catalog, depend: &mut impl FnMut(Address, Address, &str)) {
    for publication in catalog.replication().publications.values() {
        for (&member, &oid) in &publication.members {
            let (own, theirs) = match catalog.entry(member) {
                Some(Entry::Schema(_)) => (PG_PUBLICATION_NAMESPACE, PG_NAMESPACE),
                _ => (PG_PUBLICATION_REL, PG_CLASS),
            };
            depend((own, oid, 0), (PG_PUBLICATION, publication.oid, 0), "a");
            depend((own, oid, 0), (theirs, member, 0), "a");
        }
    }
}

/// What is no relation, nor part of one.
fn others_depend(catalog: &Catalog, depend: &mut impl FnMut(Address, Address, &str)) {
    for function in catalog.securities().map(|it| it.object) {
        if let Some(extension) = catalog.extension_granting(function) {
            depend((PG_PROC, function, 0), (PG_EXTENSION, extension.oid, 0), "e");
        }
    }
    for entry in catalog.entries().filter(|entry| described(entry).is_some()) {
        let own = address(catalog, entry.oid());
        let types = entry.typed_parts().into_iter().filter_map(|it| it.1.definition().map(Oid));
        let schema = entry
            .supports()
            .into_iter()
            .filter(|&it| matches!(catalog.entry(it), Some(Entry::Schema(_))));
        let parts = catalog.routine(entry.oid()).into_iter().flat_map(|it| it.parts());
        BTreeSet::from_iter(types.chain(schema).chain(parts))
            .into_iter()
            .for_each(|it| depend(own, address(catalog, it), "n"));
        stored_sql_depends(catalog, entry, depend);
    }
    for own in catalog.domains() {
        own.checks
            .iter()
            .for_each(|it| depend((PG_CONSTRAINT, it.oid, 0), (PG_TYPE, own.oid, 0), "a"));
    }
    for own in catalog.extensions() {
        let members = Type::all().filter(|ty| ty.extension() == Some(&own.name));
        members.for_each(|ty| depend((PG_TYPE, Oid(ty.oid()), 0), (PG_EXTENSION, own.oid, 0), "e"));
    }
    for own in catalog.enumerations() {
        own.ty()
            .array()
            .inspect(|it| depend((PG_TYPE, Oid(it.oid()), 0), (PG_TYPE, own.oid, 0), "i"));
    }
}

fn stored_sql_depends(
    catalog: &Catalog,
    entry: &Entry,
    depend: &mut impl FnMut(Address, Address, &str),
) {
    let mut pairs = BTreeSet::new();
    for stored in entry.stored_sql() {
        let holder = match stored.holder {
            Object::Column(table, id) | Object::Default(table, id) => {
                (PG_ATTRDEF, default_oid(table, number(id)), 0)
            }
            Object::Check(_, oid) | Object::DomainCheck(_, oid) => (PG_CONSTRAINT, oid, 0),
            Object::Index(_, oid) if entry.shown_relations().all(|it| it.oid() != oid) => continue,
            Object::Index(_, oid) => (PG_CLASS, oid, 0),
            Object::Trigger(_, oid) => (PG_TRIGGER, oid, 0),
            Object::Policy(_, oid) => (PG_POLICY, oid, 0),
            Object::Table(oid) if catalog.table(oid).is_partitioned() => (PG_CLASS, oid, 0),
            Object::View(oid) | Object::Table(oid) => (PG_REWRITE, oid, 0),
            other => address(catalog, other.entry()),
        };
        pairs.extend(used_by(catalog, &stored).into_iter().map(|used| (holder, used)));
    }
    pairs.into_iter().for_each(|(holder, used)| depend(holder, used, "n"));
}

fn used_by(catalog: &Catalog, stored: &StoredSql<'_>) -> Vec<Address> {
    let mut used = Vec::from_iter(stored.pinned().map(|oid| address(catalog, oid)));
    used.extend(stored.objects(catalog).into_iter().filter_map(|(ty, oid)| match ty {
        Type::Regclass if stored.sources().iter().any(|source| source.oid == oid) => None,
        Type::Regclass => Some((PG_CLASS, oid, 0)),
        _ => Some(address(catalog, oid)),
    }));
    for source in stored.sources() {
        let columns =
            source.used.iter().copied().map(number).chain(source.used.is_empty().then_some(0));
        used.extend(columns.map(|column| (PG_CLASS, source.oid, column)));
        if let Some(Relation::Table(table)) = catalog.relation(source.oid) {
            let keys = table.indexes.iter().filter(|key| needs_key(catalog, stored, table, key));
            used.extend(
                keys.flat_map(|key| &key.constraint).map(|key| (PG_CONSTRAINT, key.oid, 0)),
            );
        }
    }
    used
}

fn parts_depend(
    context: &Context<'_>,
    table: &Arc<Table>,
    depend: &mut impl FnMut(Address, Address, &str),
) {
    for trigger in &table.triggers {
        let own = (PG_TRIGGER, trigger.oid, 0);
        depend(own, (PG_CLASS, table.oid, 0), "a");
        if context.catalog().routine(trigger.function).is_some() {
            depend(own, (PG_PROC, trigger.function, 0), "n");
        }
    }
    for policy in &table.policies {
        depend((PG_POLICY, policy.oid, 0), (PG_CLASS, table.oid, 0), "a");
    }
    for column in &table.columns {
        if let Some(ty) = column.domain.or(column.ty.definition().map(|_| Oid(column.ty.oid()))) {
            depend((PG_CLASS, table.oid, number(column.id)), (PG_TYPE, ty, 0), "n");
        }
        let kind = match column.default {
            None | Some(ColumnDefault::Identity { .. }) => continue,
            Some(ColumnDefault::Generated(_)) => "i",
            Some(_) => "a",
        };
        let default = (PG_ATTRDEF, default_oid(table.oid, number(column.id)), 0);
        depend(default, (PG_CLASS, table.oid, number(column.id)), kind);
        if let Some(ColumnDefault::Sequence(sequence)) = column.default {
            depend(default, (PG_CLASS, sequence, 0), "n");
        }
    }
    for constraint in table.constraints() {
        let own = (PG_CONSTRAINT, constraint.oid(), 0);
        constraint
            .columns()
            .into_iter()
            .for_each(|id| depend(own, (PG_CLASS, table.oid, number(id)), "a"));
        if let Constraint::Foreign(key) = constraint {
            key.parent_columns
                .iter()
                .for_each(|&id| depend(own, (PG_CLASS, key.parent, number(id)), "n"));
            depend(own, (PG_CLASS, key.parent_index, 0), "n");
        }
    }
}
