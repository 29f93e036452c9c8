//! Stored SQL on its way to a client, who may well send it back: a dump does.
//!
//! It is then read like any client's text, among the functions of that day and under that session's settings.
//! So whatever its meaning owes to being stored (STORED-1 and STORED-2) is first written out.

use std::collections::BTreeSet;

use rookery_function::quote_identifier;
use rookery_value::Type;

use super::{Names, split_name};
use crate::bind::{Survey, Usage};
use crate::catalog::{Entry, Form, Oid, Routine};
use crate::ddl::formula::dotted_name_at;
use crate::ddl::respell::Edits;
use crate::expr::Kind;

const NESTED_DEFAULTS_MAX: usize = 8;

/// The result is still stored SQL of that form, with the same meaning.
pub(super) fn explicit(names: Names<'_, '_>, form: &Form<'_>, sql: &str) -> String {
    let mut text = [form.prefix(), sql].concat();
    let mut survey = Survey::of(names.catalog, form, &text);
    // A default may itself be such a call.
    for _ in 0..NESTED_DEFAULTS_MAX {
        let Some(completed) = with_converted_defaults(&text, &survey) else { break };
        (survey, text) = (Survey::of(names.catalog, form, &completed), completed);
    }
    let mut edits = Edits::to(&text);
    let mut former_names = BTreeSet::new();
    for (start, usage) in survey.located() {
        match usage {
            Usage::BuiltInCall(name) if !names.routines_at(&[name]).is_empty() => {
                let place = dotted_name_at(&text, start);
                edits.replace(place.clone(), format!("pg_catalog.{}", &text[place]));
            }
            Usage::Call(oid, casts) if let Some(routine) = names.catalog.routine(*oid) => {
                let written =
                    split_name(&text[dotted_name_at(&text, start)]).unwrap_or_default().pop();
                former_names.extend(written.filter(|it| *it != routine.name));
                if has_namesake(names, routine) {
                    let last = routine
                        .parameters
                        .iter()
                        .filter(|it| routine.takes_argument(it))
                        .count()
                        .checked_sub(1);
                    spell_arguments(
                        &text,
                        &mut edits,
                        start,
                        casts,
                        last.filter(|_| routine.is_variadic()),
                    );
                }
            }
            Usage::CastCall(ty) if let [argument] = &edits.arguments(start)[..] => {
                edits.replace(dotted_name_at(&text, start), "CAST");
                edits.replace(argument.end..argument.end + ")".len(), format!(" AS {ty})"));
            }
            Usage::ExtensionCall(name, casts)
                if text[start..].starts_with(Routine::PINNED_SCHEMA)
                    && names.catalog.routines().any(|it| it.name == *name) =>
            {
                spell_arguments(&text, &mut edits, start, casts, None);
            }
            _ => {}
        }
    }
    edits.name_outputs(&survey, |name, is_reference| !is_reference && former_names.contains(name));
    edits.name_functions(&survey, |name| former_names.contains(name));
    // Earlier builds left some as they were written.
    let spelled = edits.spell_literals(&survey, |literal| match &literal.kind {
        Kind::Constant(value) if literal.ty.definition().is_none() => Ok(Some(value.clone())),
        _ => Ok(None),
    });
    spelled.expect("no literal is computed");
    unqualify_operators(names, &mut edits);
    qualify_collations(names, &text, &mut edits);
    edits.apply().split_off(form.prefix().len())
}

/// `None` if it has no call that needs them.
fn with_converted_defaults(text: &str, survey: &Survey) -> Option<String> {
    let mut edits = None;
    for (start, usage) in survey.located() {
        let Usage::ConvertedDefaults(omitted) = usage else { continue };
        let edits = edits.get_or_insert_with(|| Edits::to(text));
        let end = edits.arguments(start).last()?.end;
        edits.insert(end, String::from_iter(omitted.iter().map(|it| format!(", {it}"))));
    }
    edits.map(Edits::apply)
}

fn has_namesake(names: Names<'_, '_>, routine: &Routine) -> bool {
    names.catalog.routines().any(|it| it.name == routine.name && it.oid != routine.oid)
        || rookery_function::signatures_named(&routine.name).next().is_some()
}

/// Gives the arguments the very types of the parameters. Those from the position `variadic` on become one array.
fn spell_arguments(
    text: &str,
    edits: &mut Edits<'_>,
    call: usize,
    casts: &[Option<Type>],
    variadic: Option<usize>,
) {
    let places = edits.arguments(call);
    for (position, (place, ty)) in places.iter().zip(casts).enumerate() {
        let mut opening = String::new();
        if variadic == Some(position) && text[..place.start].trim_end().ends_with(['(', ',']) {
            opening += "VARIADIC ARRAY[";
            edits.insert(places[places.len() - 1].end, "]");
        }
        if let Some(ty) = ty.filter(|&ty| ty != Type::Record) {
            opening += "(";
            edits.insert(place.end, format!(")::{}", ty.format(rookery_value::Typmod::NONE)));
        }
        edits.insert(place.start, opening);
    }
}

/// The schema in `OPERATOR(schema.+)` says nothing once it is stored, and may no longer be the operator's.
fn unqualify_operators(names: Names<'_, '_>, edits: &mut Edits<'_>) {
    for tokens in edits.tokens().windows(5) {
        if let [(_, "OPERATOR"), (_, "("), (start, schema), (dot, "."), (_, symbol)] = tokens
            && let Ok([schema]) = split_name(schema).as_deref()
            && names.operator(&[schema, symbol]).is_err()
        {
            edits.replace(start.start..dot.end, "");
        }
    }
}

/// Here a collation is found by its name alone. PostgreSQL needs its schema, unless that is on the search path.
fn qualify_collations(names: Names<'_, '_>, text: &str, edits: &mut Edits<'_>) {
    for tokens in edits.tokens().windows(2).filter(|it| it[0].1 == "COLLATE") {
        let place = dotted_name_at(text, tokens[1].0.start);
        let name = split_name(&text[place.clone()]).unwrap_or_default().pop().unwrap_or_default();
        let schema = names.catalog.entries().find_map(|entry| match entry {
            Entry::Collation(own) if own.oid >= Oid::FIRST_USER && own.name == name => {
                names.schema_name(own.schema)
            }
            _ => None,
        });
        if let Some(schema) =
            schema.filter(|&schema| names.search_path.iter().all(|it| it != schema))
        {
            edits.replace(
                place,
                format!("{}.{}", quote_identifier(schema), quote_identifier(&name)),
            );
        }
    }
}
