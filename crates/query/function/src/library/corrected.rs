//! Results in which earlier releases differed from PostgreSQL. The binder chooses between these and those that fail where the two differ.

use icu_casemap::{CaseMapper, TitlecaseMapper};
use icu_locale_core::Locale;
use rookery_value::{Error, Result, Value};
use unicode_segmentation::UnicodeSegmentation;

use super::collation::{bounded, parse};
use super::string::like::{fold, like};
use crate::argument::{pure, take};
use crate::registry::Registry;
use crate::{Call, Context};

pub fn register(r: &mut Registry) {
    r.function(
        "_pg_icu_initcap(text, text) -> text",
        pure!(|text: &str, locale: &str| capitalize(bounded(text)?, &parse(locale)?)),
    )
    .since(12);
    r.function(
        "_pg_agreed(text, text, text) -> text",
        pure!(|present: &str, former: &str, feature: &str| match present == former {
            true => Value::text(present),
            false => return Err(disagreement(feature)),
        }),
    )
    .since(12);
    register_conditions(r);
    super::order_key::register_for_parts(r);
    super::search::register_corrected(r);
}

/// These may be sent to other nodes, so they are bound only once format 12 is in force.
fn register_conditions(r: &mut Registry) {
    for locale in ["und", "tr", "lt"] {
        for (symbol, must_agree) in [("~~*", false), ("~~*", true), ("!~~*", false), ("!~~*", true)]
        {
            let name = ilike_under(symbol, locale, must_agree);
            r.function(format!("{name}(text, text) -> bool"), ilike);
            r.function(format!("{name}(bpchar, text) -> bool"), ilike);
        }
    }
}

/// Whether it may fail with a [`disagreement`].
pub fn may_disagree(call: &Call) -> bool {
    let name = call.name();
    name.starts_with("_pg_") && (name.contains("agreed") || name == "_pg_order_keys")
}

pub fn disagreement(feature: &str) -> Error {
    Error::unsupported(format!(
        "in an earlier release's index or generated column, or in a function that any may call, this use of {feature}"
    ))
    .with_detail(
        "Earlier releases gave another result than PostgreSQL does, and that may be stored.",
    )
    .with_hint("After `rookery fleet upgrade`, drop the table's indexes and generated columns that have it, and add them again without a function around it.")
    .with_kind(rookery_value::ErrorKind::Uncatchable)
}

/// Words are Unicode's, but that for ICU a colon ends one.
fn capitalize(text: &str, locale: &Locale) -> String {
    // Whether a sigma is final depends on what follows its word too.
    let (lower, is_sigma) = (text.to_lowercase(), |it: &char| matches!(it, 'Σ' | 'σ' | 'ς'));
    let mut sigmas = lower.chars().filter(is_sigma);
    let text = String::from_iter(
        text.chars().filter_map(|it| if is_sigma(&it) { sigmas.next() } else { Some(it) }),
    );
    let words = text.split_inclusive(':').flat_map(str::split_word_bounds);
    let capitalized = words.map(|word| {
        rookery_budget::checkpoint();
        TitlecaseMapper::new().titlecase_segment_to_string(word, &locale.id, Default::default())
    });
    capitalized.collect()
}

/// The name of the function that stands for the operator `~~*` or `!~~*` under an ICU locale.
pub fn ilike_under(symbol: &str, locale: &str, must_agree: bool) -> String {
    let casing = match locale.to_ascii_lowercase().split(['-', '_']).next() {
        Some("tr" | "az") => "tr",
        Some("lt") => "lt",
        _ => "und",
    };
    format!("_pg_{casing}_{}{symbol}", if must_agree { "agreed_" } else { "" })
}

fn ilike(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let (text, pattern): (&str, &str) = (take(values.first())?, take(values.get(1))?);
    let casing = call.name().split('_').nth(2).unwrap_or_default();
    let lower = |text: &str| match text.is_ascii() && casing != "tr" {
        true => Ok::<_, Error>(text.to_ascii_lowercase()),
        false => Ok(CaseMapper::new().lowercase_to_string(text, &parse(casing)?.id).into_owned()),
    };
    let matches = like(&lower(text)?, &lower(pattern)?, context.effort())?;
    if call.name().contains("agreed")
        && matches != like(&fold(text), &fold(pattern), context.effort())?
    {
        return Err(disagreement("ILIKE"));
    }
    Ok((matches != call.name().contains('!')).into())
}
