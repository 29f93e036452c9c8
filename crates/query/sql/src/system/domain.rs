//! What describes domains.

use rookery_value::Value;

use super::class::Attribute;
use super::{Sheet, spelling, values};
use crate::Context;
use crate::catalog::{Constraint, Domain, Oid};

/// Turns the last row of `pg_type`, which is that of the type beneath a domain, into the domain's.
pub fn amend_type(context: &Context<'_>, domain: &Domain, sheet: &mut Sheet) {
    let value = Attribute::of(&domain.value);
    let default = value.stored_default();
    sheet.amend(
        "oid typname typnamespace typowner typtype typispreferred typelem typarray typacl",
        values![
            domain.oid,
            &*domain.name,
            domain.schema,
            context.catalog().owner(domain.oid),
            "d",
            false,
            0,
            0,
            super::access::acl_of(context, domain.oid)
        ],
    );
    sheet.amend(
        "typnotnull typbasetype typtypmod typcollation typdefault typdefaultbin",
        values![
            value.not_null,
            value.ty.oid(),
            value.typmod.0,
            value.collation_oid(context),
            default.as_ref().map(|it| spelling::spell(context, Oid(0), it, false)),
            default
        ],
    );
}

pub fn constraints(context: &Context<'_>, sheet: &mut Sheet) {
    for domain in context.catalog().domains() {
        for check in &domain.checks {
            super::relation::constraint_row(&domain.as_table(), Constraint::Check(check), sheet);
            sheet.amend("conrelid contypid conkey", values![0, domain.oid, Value::Null]);
        }
    }
}

pub fn constraint_definition(context: &Context<'_>, oid: Oid, pretty: bool) -> Option<String> {
    let mut all = context
        .catalog()
        .domains()
        .flat_map(|domain| domain.checks.iter().map(move |it| (domain, it)));
    let (domain, check) = all.find(|it| it.1.oid == oid)?;
    let mut text = super::definition::constraint(
        context,
        &domain.as_table(),
        Constraint::Check(check),
        pretty,
    );
    for token in pg_query::scan_tokens(&text).unwrap_or_default() {
        let word =
            text.get_mut(token.start as usize..token.end as usize).filter(|it| *it == "value");
        word.into_iter().for_each(str::make_ascii_uppercase);
    }
    Some(text)
}
