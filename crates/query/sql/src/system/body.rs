//! A body in RETURN or BEGIN ATOMIC, in the names of today.
//!
//! What its statements read is restated as in a view (`view`). What they write can have no list of aliases,
//! so its columns are called by their present names.

use std::collections::BTreeSet;

use rookery_function::quote_identifier;
use rookery_value::{Error, Result};

use super::view::{columns_of, restated_statement};
use super::{Class, Names};
use crate::Context;
use crate::bind::{Referred, Survey, Usage};
use crate::catalog::{Routine, View, ViewSource};
use crate::ddl::formula::{self, dotted_name_at};
use crate::ddl::respell::{Edits, is_name};
use crate::tree;

/// `pg_get_function_sqlbody`.
pub(super) fn restated(context: &Context<'_>, routine: &Routine) -> Result<Option<String>> {
    let (Some(body), names) = (&routine.bound_body, context.names()) else { return Ok(None) };
    let statements = body.statements.iter().map(|stored| {
        restated_statement(context, routine, stored, |view, survey, edits| {
            rename(names, routine, view, survey, edits)
        })
    });
    let statements = statements.collect::<Result<Vec<_>>>().map_err(|error| {
        Error::unsupported(format!(
            "restating the body of \"{}\" ({})",
            routine.name, error.message
        ))
    })?;
    let text = match &statements[..] {
        [only] if body.is_return => {
            let value = formula::parse_expression(tree::given(only.strip_prefix("SELECT "))?)?;
            format!("RETURN {}", formula::expression_text(&value)?)
        }
        all => format!(
            "BEGIN ATOMIC\n{}END",
            String::from_iter(all.iter().map(|it| format!(" {it};\n")))
        ),
    };
    Ok(Some(names.with_type_names(&text)))
}

fn rename(
    names: Names<'_, '_>,
    routine: &Routine,
    view: &View,
    survey: &Survey,
    edits: &mut Edits<'_>,
) -> Result<()> {
    let is_outdated =
        view.name != routine.name || view.sources.iter().any(|it| has_changed(names, it));
    let mut replaced = BTreeSet::new();
    for (start, usage) in survey.located() {
        let mut place = dotted_name_at(&view.sql, start);
        let text = match usage {
            Usage::Target { oid, has_alias } => {
                let source = tree::given(view.sources.iter().find(|it| it.oid == *oid))?;
                let relation = tree::given(names.catalog.relation(*oid))?;
                let mut name = names.shortest(Class::Own(relation));
                if !has_alias && relation.name() != source.name {
                    name += &format!(" AS {}", quote_identifier(&source.name));
                }
                edits.replace(place, name);
                for listed in listed_columns(edits, &view.sql, start)? {
                    let (place, word) = tree::given(edits.siblings(listed).next())?;
                    let then = source.columns.iter().find(|it| is_name(word, &it.1));
                    if let Some((_, now)) =
                        columns_of(relation).iter().find(|it| Some(it.0) == then.map(|it| it.0))
                    {
                        edits.replace(place, quote_identifier(now));
                    }
                }
                continue;
            }
            Usage::Column(column)
                if is_outdated
                    && (column.of_target.is_some() || !view.sql[place.clone()].contains('.')) =>
            {
                reference(names, column)?
            }
            Usage::Star(columns) if is_outdated => {
                let named = columns.iter().map(|it| {
                    Ok(format!("{} AS {}", reference(names, it)?, quote_identifier(&it.name)))
                });
                let bare = columns.iter().map(|it| reference(names, it));
                let is_output = survey
                    .located()
                    .any(|it| it.0 == start && matches!(it.1, Usage::Output { .. }));
                let all: Result<Vec<_>> = if is_output { named.collect() } else { bare.collect() };
                edits.replace(start..place.end + "*".len(), all?.join(", "));
                continue;
            }
            // A column may have come to have its name.
            Usage::Variable { name, field } if is_outdated => {
                place.end -= usize::from(view.sql[place.clone()].ends_with('.'));
                let number = tree::given(routine.inputs().position(|it| it.name == *name))? + 1;
                let field = field.as_ref().map(|it| format!(".{}", quote_identifier(it)));
                format!("${number}{}", field.unwrap_or_default())
            }
            _ => continue,
        };
        replaced.extend(super::split_name(&view.sql[place.clone()])?.pop());
        edits.replace(place, text);
    }
    edits.name_outputs(survey, |name, _| replaced.contains(name));
    Ok(())
}

fn reference(names: Names<'_, '_>, column: &Referred) -> Result<String> {
    let name = match column.of_target {
        Some((oid, id)) => {
            let columns = columns_of(tree::given(names.catalog.relation(oid))?);
            tree::given(columns.iter().find(|it| it.0 == id))?.1
        }
        None => &column.name,
    };
    let parts = column.qualifier.as_deref().into_iter().chain([name]);
    Ok(Vec::from_iter(parts.map(quote_identifier)).join("."))
}

fn has_changed(names: Names<'_, '_>, source: &ViewSource) -> bool {
    names.catalog.relation(source.oid).is_none_or(|now| {
        now.name() != source.name
            || names.schema_name(now.schema()) != Some(&source.schema)
            || !columns_of(now).into_iter().eq(source.columns.iter().map(|it| (it.0, &*it.1)))
    })
}

/// Where the statement whose target is at `target` names columns to assign to, or those of ON CONFLICT.
fn listed_columns(edits: &Edits<'_>, sql: &str, target: usize) -> Result<Vec<usize>> {
    let mut starts = formula::assigned_columns(sql, target)?;
    let list = edits
        .siblings(target)
        .find(|it| it.1 == "(" && sql[..it.0.start].ends_with(" ON CONFLICT "));
    let tokens =
        Vec::from_iter(list.into_iter().flat_map(|(list, _)| edits.siblings(list.start + 1)));
    let plain = tokens.split(|it| it.1 == ",").filter(|item| item.iter().all(|it| it.1 != "("));
    starts.extend(plain.filter_map(|item| Some(item.first()?.0.start)));
    Ok(starts)
}
