//! Text search: prose is cut into tokens (`tokens`), which a language makes lexemes of (`language`).
//! A query is matched against those (`matching`), and the match is ranked (`rank`) and shown (`headline`).
//!
//! Left out: `ts_rewrite`, `ts_stat`, and dictionaries and configurations of one's own.

mod headline;
mod language;
mod matching;
mod rank;
mod stem;
mod tokens;

use rookery_value::search::{
    Node, Operand, Operator, Position, Query, Vector, configuration, weight_named,
};
use rookery_value::{Array, Error, Json, Result, SqlState, Type, Value};

use super::{fallible_rows, invalid_parameter};
use crate::Context;
use crate::argument::{pure, take, with};
use crate::registry::{Registry, ScalarBody};
pub use headline::register_corrected;
use language::Language;
use matching::matches;
pub use stem::CORRECTED_LANGUAGES;

pub fn register(r: &mut Registry) {
    let makers: [(&str, &str, &str, ScalarBody); 6] = [
        ("to_tsvector", "text", "tsvector", |_, v, cx| {
            language(v, cx)?.vector([take(v.last())?], cx)?.into_value()
        }),
        ("to_tsvector", "jsonb", "tsvector", |_, v, cx| {
            language(v, cx)?.vector(strings(take(v.last())?), cx)?.into_value()
        }),
        ("to_tsquery", "text", "tsquery", |_, v, cx| {
            language(v, cx)?.query(take(v.last())?)?.into_value()
        }),
        ("plainto_tsquery", "text", "tsquery", |_, v, cx| {
            language(v, cx)?.all_of(take(v.last())?, Operator::And)?.into_value()
        }),
        ("phraseto_tsquery", "text", "tsquery", |_, v, cx| {
            language(v, cx)?.all_of(take(v.last())?, Operator::FollowedBy(1))?.into_value()
        }),
        ("websearch_to_tsquery", "text", "tsquery", |_, v, cx| {
            language(v, cx)?.web_query(take(v.last())?)?.into_value()
        }),
    ];
    for (name, from, to, body) in makers {
        r.function(format!("{name}(regconfig, {from}) -> {to}"), body);
        r.function(format!("{name}({from}) -> {to}"), body).stable();
    }
    r.function("get_current_ts_config() -> regconfig", |_, _, context| {
        Ok(default_configuration(context)?.into())
    })
    .stable();
    r.function(
        "@@(tsvector, tsquery) -> bool",
        pure!(|vector: Vector, query: Query| matches(&vector, &query)),
    );
    r.function(
        "@@(tsquery, tsvector) -> bool",
        pure!(|query: Query, vector: Vector| matches(&vector, &query)),
    );
    r.function(
        "@@(text, tsquery) -> bool",
        with!(_, cx, |text: &str, query: Query| matches(
            &language(&[], cx)?.vector([text], cx)?,
            &query
        )),
    )
    .stable();
    r.function(
        "@@(text, text) -> bool",
        with!(_, cx, |text: &str, words: &str| {
            let language = language(&[], cx)?;
            matches(&language.vector([text], cx)?, &language.all_of(words, Operator::And)?)
        }),
    )
    .stable();
    register_for_queries(r);
    register_for_vectors(r);
    rank::register(r);
    headline::register(r);
}

/// Whether it cuts prose into lexemes.
pub fn makes_lexemes(call: &crate::Call) -> bool {
    match call.name() {
        "@@" => call.arguments[0] == Type::Text,
        name => name.ends_with("to_tsquery") || matches!(name, "to_tsvector" | "ts_headline"),
    }
}

fn register_for_queries(r: &mut Registry) {
    r.function(
        "&&(tsquery, tsquery) -> tsquery",
        pure!(|a: Query, b: Query| join(a, Operator::And, b)?),
    );
    r.function(
        "||(tsquery, tsquery) -> tsquery",
        pure!(|a: Query, b: Query| join(a, Operator::Or, b)?),
    );
    for line in [
        "<->(tsquery, tsquery) -> tsquery",
        "tsquery_phrase(tsquery, tsquery, int4 = 1) -> tsquery",
    ] {
        r.function(
            line,
            pure!(|a: Query, b: Query, distance: Option<i64>| join(
                a,
                Operator::followed_by(distance.unwrap_or(1))?,
                b
            )?),
        );
    }
    r.function(
        "!!(tsquery) -> tsquery",
        pure!(|query: Query| Query(query.0.map(|it| Node::Not(Box::new(it)))).into_value()?),
    );
    r.function("numnode(tsquery) -> int4", pure!(|query: Query| query.size() as i64));
    r.function(
        "@>(tsquery, tsquery) -> bool",
        pure!(|a: Query, b: Query| lexemes(&a).is_superset(&lexemes(&b))),
    );
    r.function(
        "<@(tsquery, tsquery) -> bool",
        pure!(|a: Query, b: Query| lexemes(&a).is_subset(&lexemes(&b))),
    );
}

fn lexemes(query: &Query) -> std::collections::BTreeSet<&str> {
    operands(query).map(|it| &*it.lexeme).collect()
}

fn operands(query: &Query) -> impl Iterator<Item = &Operand> {
    let nodes = query.0.iter().flat_map(Node::all);
    nodes.filter_map(|node| if let Node::Operand(it) = node { Some(it) } else { None })
}

fn register_for_vectors(r: &mut Registry) {
    for name in ["||", "tsvector_concat"] {
        r.function(
            format!("{name}(tsvector, tsvector) -> tsvector"),
            pure!(|a: Vector, b: Vector| concatenate(a, b)?),
        );
    }
    r.function("length(tsvector) -> int4", pure!(|vector: Vector| vector.0.len() as i64));
    r.function(
        "strip(tsvector) -> tsvector",
        pure!(|vector: Vector| edit(vector, |_, positions| {
            positions.clear();
            true
        })?),
    );
    for only in ["", ", text[]"] {
        r.function(
            format!("setweight(tsvector, char{only}) -> tsvector"),
            pure!(|vector: Vector, letter: &Value, only: Option<&Array>| {
                let weight = weight(letter)?;
                edit(vector, |lexeme, positions| {
                    let is_meant = only.is_none_or(|only| lists(only, lexeme));
                    positions.iter_mut().filter(|_| is_meant).for_each(|it| it.weight = weight);
                    true
                })?
            }),
        );
    }
    r.function(
        "ts_delete(tsvector, text) -> tsvector",
        pure!(|vector: Vector, gone: &str| edit(vector, |it, _| it != gone)?),
    );
    r.function(
        "ts_delete(tsvector, text[]) -> tsvector",
        pure!(|vector: Vector, gone: &Array| edit(vector, |it, _| !lists(gone, it))?),
    );
    r.function(
        "ts_filter(tsvector, _char) -> tsvector",
        pure!(|vector: Vector, letters: &Array| {
            let weights = letters
                .items
                .iter()
                .map(weight)
                .collect::<Result<std::collections::BTreeSet<_>>>()?;
            edit(vector, |_, positions| {
                positions.retain(|it| weights.contains(&it.weight));
                !positions.is_empty()
            })?
        }),
    );
    register_for_arrays(r);
}

fn register_for_arrays(r: &mut Registry) {
    r.function(
        "tsvector_to_array(tsvector) -> text[]",
        pure!(|vector: Vector| Value::array(
            Type::Text,
            vector.0.into_keys().map(Value::from).collect()
        )),
    );
    r.function(
        "array_to_tsvector(text[]) -> tsvector",
        pure!(|all: &Array| {
            let null = || {
                Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "lexeme array may not contain nulls")
            };
            let entry = |it: &Value| Ok((it.as_str().ok_or_else(null)?.to_owned(), Vec::new()));
            Vector(
                all.items
                    .iter()
                    .inspect(|_| rookery_budget::checkpoint())
                    .map(entry)
                    .collect::<Result<_>>()?,
            )
            .into_value()?
        }),
    );
    r.set(
        "unnest(tsvector) -> (lexeme text, positions _int2, weights _text)",
        pure!(|vector: Vector| fallible_rows(vector.0.into_iter().map(row))),
    );
}

fn default_configuration(context: &dyn Context) -> Result<&'static str> {
    configuration(context.setting("default_text_search_config").as_deref().unwrap_or("english"))
}

/// The one that the first of two arguments names, or else the session's.
fn language(values: &[Value], context: &dyn Context) -> Result<&'static Language> {
    Language::named(if values.len() == 2 {
        take(values.first())?
    } else {
        default_configuration(context)?
    })
}

fn strings(json: &Json) -> Vec<&str> {
    match json {
        Json::String(text) => vec![text],
        Json::Array(items) => items.iter().flat_map(strings).collect(),
        Json::Object(pairs) => pairs.iter().flat_map(|pair| strings(&pair.1)).collect(),
        _ => Vec::new(),
    }
}

fn join(a: Query, operator: Operator, b: Query) -> Result<Value> {
    Query(a.0.into_iter().chain(b.0).reduce(|a, b| operator.of(a, b))).into_value()
}

fn concatenate(mut a: Vector, b: Vector) -> Result<Value> {
    let last = a.0.values().flatten().map(|it| usize::from(it.place)).max().unwrap_or(0);
    for (lexeme, positions) in b.0 {
        let moved =
            positions.iter().map(|it| Position::new(last + usize::from(it.place), it.weight));
        a.0.entry(lexeme).or_default().extend(moved);
    }
    a.into_value()
}

/// Keeps the lexemes for which `change` says so.
fn edit(mut vector: Vector, change: impl Fn(&str, &mut Vec<Position>) -> bool) -> Result<Value> {
    vector.0.retain(|lexeme, positions| change(lexeme, positions));
    vector.into_value()
}

fn lists(array: &Array, lexeme: &str) -> bool {
    rookery_budget::checkpoint();
    array.items.iter().any(|it| it.as_str() == Some(lexeme))
}

fn weight(letter: &Value) -> Result<u8> {
    letter
        .as_str()
        .and_then(|it| weight_named(it.chars().next()?))
        .ok_or_else(|| invalid_parameter("unrecognized weight"))
}

fn row((lexeme, positions): (String, Vec<Position>)) -> Result<Value> {
    let list = |ty: Type, item: fn(&Position) -> Value| {
        let array =
            positions.first().map(|_| Value::array(ty, positions.iter().map(item).collect()));
        (ty.array().unwrap_or(ty), array.into())
    };
    let weights = list(Type::Text, |it| {
        rookery_value::search::WEIGHTS[usize::from(it.weight)].to_string().into()
    });
    Value::record([
        (Type::Text, lexeme.into()),
        list(Type::Int2, |it| Value::Int(it.place.into())),
        weights,
    ])
}
