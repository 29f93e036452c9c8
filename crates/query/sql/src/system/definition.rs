//! Indexes, constraints and views, written as the SQL that would make them again.

use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_kv::ColumnId;
use rookery_value::{Result, Type};

use super::class::{Class, Names};
use super::{spelling, view};
use crate::Context;
use crate::catalog::{
    Action, Constraint, ForeignKey, Formula, Index, IndexPart, PartSource, Relation, Table, Timing,
};

pub fn index(context: &Context<'_>, table: &Arc<Table>, index: &Index, pretty: bool) -> String {
    let (names, class) = (context.names(), Class::Own(Relation::Table(table)));
    let types =
        Class::Own(Relation::Index(table, index)).attributes(context).into_iter().map(|it| it.ty);
    let parts = index.parts.iter().zip(types).map(|(part, ty)| {
        let order = match (part.descending, part.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        let collation =
            part.collation.as_ref().map(|name| format!(" COLLATE {}", quote_identifier(name)));
        // An earlier release let a column change its type from under its class.
        let is_suitable =
            |name: &&String| super::admit_class(index.method, Some(name), ty, |_| true).is_ok();
        let class = part.class.as_ref().filter(is_suitable).map(|name| {
            let prefix = match &**name {
                "gin_trgm_ops" | "gist_trgm_ops" => names.extension_prefix("pg_trgm"),
                "citext_pattern_ops" => names.extension_prefix("citext"),
                _ if name.starts_with("vector_") => names.extension_prefix("vector"),
                _ => None,
            };
            format!(" {}{name}", prefix.unwrap_or_default())
        });
        [index_part(context, table, part, pretty)]
            .into_iter()
            .chain(collation)
            .chain(class)
            .collect::<String>()
            + order
    });
    let predicate =
        index.predicate.as_ref().map(|predicate| spell(context, table, predicate, pretty));
    format!(
        "CREATE {}INDEX {} ON {}{} USING {} ({}){}{}{}{}",
        if index.unique { "UNIQUE " } else { "" },
        quote_identifier(&index.name),
        if table.is_partitioned() { "ONLY " } else { "" },
        if pretty { names.shortest(class) } else { names.qualified(class) },
        index.method.name(),
        parts.collect::<Vec<_>>().join(", "),
        included(table, index),
        nulls(index),
        options(index),
        predicate.map_or(String::new(), |predicate| format!(" WHERE {predicate}")),
    )
}

/// One column of an index, counted from zero.
pub fn index_column(
    context: &Context<'_>,
    table: &Table,
    index: &Index,
    position: usize,
    pretty: bool,
) -> String {
    match index.parts.get(position) {
        Some(part) => index_part(context, table, part, pretty),
        None => columns(table, index.include.get(position - index.parts.len()).copied().as_slice()),
    }
}

pub(super) fn index_part(
    context: &Context<'_>,
    table: &Table,
    part: &IndexPart,
    pretty: bool,
) -> String {
    match &part.source {
        PartSource::Column(id) => columns(table, &[*id]),
        PartSource::Expression(formula) if spelling::is_call(formula) => {
            spell(context, table, formula, pretty)
        }
        PartSource::Expression(formula) => format!("({})", spell(context, table, formula, pretty)),
    }
}

fn spell(context: &Context<'_>, table: &Table, formula: &Formula, pretty: bool) -> String {
    spelling::spell(context, table.oid, &spelling::stored(&formula.sql, Type::Text), pretty)
}

fn columns(table: &Table, ids: &[ColumnId]) -> String {
    list(ids.iter().map(|&id| &*table.column(id).name))
}

pub(super) fn list<'a>(names: impl Iterator<Item = &'a str>) -> String {
    names.map(quote_identifier).collect::<Vec<_>>().join(", ")
}

fn included(table: &Table, index: &Index) -> String {
    if index.include.is_empty() {
        String::new()
    } else {
        format!(" INCLUDE ({})", columns(table, &index.include))
    }
}

fn options(index: &Index) -> String {
    let spell = |option: &String| match option.split_once('=') {
        Some((name, value)) if quote_identifier(value) != value => {
            format!("{name}='{}'", value.replace('\'', "''"))
        }
        _ => option.clone(),
    };
    match &index.options[..] {
        [] => String::new(),
        all => format!(" WITH ({})", all.iter().map(spell).collect::<Vec<_>>().join(", ")),
    }
}

fn nulls(index: &Index) -> &'static str {
    if index.nulls_distinct { "" } else { " NULLS NOT DISTINCT" }
}

fn exclusion(
    context: &Context<'_>,
    table: &Table,
    index: &Index,
    range_position: Option<u8>,
    pretty: bool,
) -> String {
    let mut parts =
        Vec::from_iter(index.parts.iter().map(|it| (index_part(context, table, it, pretty), "=")));
    if let Some(position) = range_position
        && let Some((range, _)) = parts.pop()
    {
        parts.insert(position.into(), (range, "&&"));
    }
    let parts = Vec::from_iter(parts.iter().map(|(part, symbol)| format!("{part} WITH {symbol}")));
    let predicate = index
        .predicate
        .as_ref()
        .map(|it| format!(" WHERE ({})", spell(context, table, it, pretty)));
    let rest = included(table, index) + &options(index) + &predicate.unwrap_or_default();
    format!("EXCLUDE USING {} ({}){rest}", index.method.name(), parts.join(", "))
}

pub fn constraint(
    context: &Context<'_>,
    table: &Table,
    constraint: Constraint<'_>,
    pretty: bool,
) -> String {
    let own = columns(table, &constraint.columns());
    let rule = match constraint {
        Constraint::Key(index, key) if key.primary => {
            format!("PRIMARY KEY ({own}){}", included(table, index))
        }
        Constraint::Key(index, _) if let Some(rule) = index.exclusion => {
            exclusion(context, table, index, rule.range_position, pretty)
        }
        Constraint::Key(index, _) => {
            format!("UNIQUE{} ({own}){}", nulls(index), included(table, index))
        }
        Constraint::Check(check) => {
            format!("CHECK ({})", spell(context, table, &check.condition, pretty))
        }
        Constraint::Foreign(key) => {
            format!("FOREIGN KEY ({own}) {}", references(context.names(), table, key))
        }
    };
    let timing = match constraint.timing() {
        Timing::NotDeferrable => "",
        Timing::InitiallyImmediate => " DEFERRABLE",
        Timing::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
    };
    let inheritance =
        if table.clauses.uninherited.contains(&constraint.oid()) { " NO INHERIT" } else { "" };
    rule + inheritance + timing + if constraint.is_validated() { "" } else { " NOT VALID" }
}

fn references(names: Names<'_, '_>, table: &Table, key: &ForeignKey) -> String {
    let parent = names.catalog.table(key.parent);
    let name = names.shortest(Class::Own(Relation::Table(parent)));
    let mut text = format!("REFERENCES {name}({})", columns(parent, &key.parent_columns));
    if key.match_full {
        text += " MATCH FULL";
    }
    for (event, consequence) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
        if consequence != Action::Refuse {
            text += &format!(" ON {event} {}", action(consequence));
        }
    }
    if !key.delete_sets.is_empty() {
        text += &format!(" ({})", columns(table, &key.delete_sets));
    }
    text
}

pub fn action(action: Action) -> &'static str {
    match action {
        Action::Refuse => "NO ACTION",
        Action::Restrict => "RESTRICT",
        Action::Cascade => "CASCADE",
        Action::SetNull => "SET NULL",
        Action::SetDefault => "SET DEFAULT",
    }
}

/// A view's query, though it is not laid out as PostgreSQL would.
pub fn view(context: &Context<'_>, class: Class<'_>) -> Result<Option<String>> {
    Ok(match class {
        _ if let Some(view) = class.as_view() => {
            Some(format!(" {};", context.names().with_type_names(&view::restated(context, view)?)))
        }
        Class::System(table) => table.query().map(|sql| format!(" {sql};")),
        Class::Own(_) => None,
    })
}
