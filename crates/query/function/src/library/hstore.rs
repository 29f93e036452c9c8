//! The operators and functions of `hstore`.

use rookery_value::hstore::{Hstore, Pair};
use rookery_value::{Array, Error, Result, Settings, SqlState, Text, Type, Value, text};

use super::{fallible_rows, rows};
use crate::argument::{pure, with};
use crate::limit;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    r.function(
        "->(hstore, text) -> text",
        pure!(|h: Hstore, key: &str| h.get(key).cloned().flatten()),
    );
    r.function(
        "->(hstore, text[]) -> text[]",
        pure!(|h: Hstore, keys: &Array| texts(
            keys.items.iter().map(|key| h.get(key.as_str()?)?.clone())
        )),
    );
    for name in ["?", "exist"] {
        r.function(
            format!("{name}(hstore, text) -> bool"),
            pure!(|h: Hstore, key: &str| h.get(key).is_some()),
        );
    }
    r.function(
        "defined(hstore, text) -> bool",
        pure!(|h: Hstore, key: &str| h.get(key).is_some_and(Option::is_some)),
    );
    r.function(
        "?|(hstore, text[]) -> bool",
        pure!(|h: Hstore, all: &Array| keys(all).any(|key| h.get(key).is_some())),
    );
    r.function(
        "?&(hstore, text[]) -> bool",
        pure!(|h: Hstore, all: &Array| keys(all).all(|key| h.get(key).is_some())),
    );
    r.function(
        "@>(hstore, hstore) -> bool",
        pure!(|a: Hstore, b: Hstore| b.pairs().all(|it| has(&a, &it))),
    );
    r.function(
        "<@(hstore, hstore) -> bool",
        pure!(|a: Hstore, b: Hstore| a.pairs().all(|it| has(&b, &it))),
    );
    r.function(
        "||(hstore, hstore) -> hstore",
        pure!(|a: Hstore, b: Hstore| Hstore::from_iter(b.pairs().chain(a.pairs()))),
    );
    for name in ["-", "delete"] {
        r.function(
            format!("{name}(hstore, text) -> hstore"),
            pure!(|h: Hstore, key: &str| keep(h, |it| it.0 != key)),
        );
        r.function(
            format!("{name}(hstore, text[]) -> hstore"),
            pure!(|h: Hstore, all: &Array| by_keys(h, all, false)),
        );
        r.function(
            format!("{name}(hstore, hstore) -> hstore"),
            pure!(|a: Hstore, b: Hstore| keep(a, |it| !has(&b, it))),
        );
    }
    r.function(
        "slice(hstore, text[]) -> hstore",
        pure!(|h: Hstore, all: &Array| by_keys(h, all, true)),
    );
    register_conversions(r);
}

fn register_conversions(r: &mut Registry) {
    r.function(
        "hstore(text, text) -> hstore",
        pure!(|key: Option<&str>, value: &Value| key
            .map(|key| Hstore::from_iter([(key.into(), text_of(value))]))),
    )
    .takes_nulls();
    r.function(
        "hstore(text[], text[]) -> hstore",
        pure!(|keys: Option<&Array>, values: Option<&Array>| {
            keys.map(|keys| match values {
                Some(values) => zip(keys.items.iter(), values.items.iter()),
                None => zip(keys.items.iter(), std::iter::repeat_n(&Value::Null, keys.items.len())),
            })
            .transpose()?
        }),
    )
    .takes_nulls();
    r.function(
        "hstore(text[]) -> hstore",
        pure!(|all: &Array| zip(all.items.iter().step_by(2), all.items.iter().skip(1).step_by(2))?),
    );
    r.function("hstore(record) -> hstore", with!(_, cx, |row: &Value| of_row(row, cx.settings())))
        .stable();
    r.function("akeys(hstore) -> text[]", pure!(|h: Hstore| texts(h.pairs().map(|it| Some(it.0)))));
    r.function("avals(hstore) -> text[]", pure!(|h: Hstore| texts(h.pairs().map(|it| it.1))));
    r.function(
        "hstore_to_array(hstore) -> text[]",
        pure!(|h: Hstore| texts(h.pairs().flat_map(|it| [Some(it.0), it.1]))),
    );
    r.function(
        "hstore_to_json(hstore) -> json",
        pure!(|h: Hstore| {
            let json = h.to_json().to_string();
            limit::check_bytes(json.len()).map(|()| json)?
        }),
    );
    r.function("hstore_to_jsonb(hstore) -> jsonb", pure!(|h: Hstore| h.to_json().into_value()?));
    r.set("skeys(hstore) -> text", pure!(|h: Hstore| rows(h.pairs().map(|it| it.0.into()))));
    r.set("svals(hstore) -> text", pure!(|h: Hstore| rows(h.pairs().map(|it| it.1.into()))));
    r.set(
        "each(hstore) -> (key text, value text)",
        pure!(|h: Hstore| {
            fallible_rows(h.pairs().map(|(key, value)| {
                Value::record([(Type::Text, key.into()), (Type::Text, value.into())])
            }))
        }),
    );
}

fn text_of(value: &Value) -> Option<Text> {
    value.as_str().map(Text::from)
}

fn keys(array: &Array) -> impl Iterator<Item = &str> {
    array.items.iter().filter_map(Value::as_str)
}

fn texts(items: impl Iterator<Item = Option<Text>>) -> Value {
    Value::array(Type::Text, items.map(Value::from).collect())
}

fn has(store: &Hstore, (key, value): &Pair) -> bool {
    store.get(key) == Some(value)
}

fn keep(store: Hstore, stays: impl Fn(&Pair) -> bool) -> Hstore {
    store.pairs().filter(stays).collect()
}

fn by_keys(store: Hstore, listed: &Array, is_listed: bool) -> Hstore {
    let listed = std::collections::BTreeSet::from_iter(keys(listed));
    keep(store, |pair| listed.contains(&*pair.0) == is_listed)
}

fn zip<'a>(
    keys: impl ExactSizeIterator<Item = &'a Value>,
    values: impl ExactSizeIterator<Item = &'a Value>,
) -> Result<Hstore> {
    if keys.len() != values.len() {
        return Err(Error::new(
            SqlState::ARRAY_SUBSCRIPT_ERROR,
            "there must be as many values as keys",
        ));
    }
    let null =
        || Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "null value not allowed for hstore key");
    keys.zip(values)
        .map(|(key, value)| Ok((text_of(key).ok_or_else(null)?, text_of(value))))
        .collect()
}

fn of_row(row: &Value, settings: &Settings) -> Hstore {
    let Value::Record(fields, names) = row else { return Hstore::default() };
    let pair = |(at, (ty, value)): (usize, &(Type, Value))| {
        let name = names.as_ref().and_then(|names| names.get(at).cloned());
        let value = (!value.is_null()).then(|| text::to_string(value, *ty, settings).into());
        (name.unwrap_or_else(|| format!("f{}", at + 1).into()), value)
    };
    fields.iter().enumerate().map(pair).collect()
}
