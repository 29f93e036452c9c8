//! The operators and functions of `ltree`.

use rookery_value::ltree::{PathPattern, labels, parse_path};
use rookery_value::{Array, Error, Result, SqlState, Value};

use super::invalid_parameter;
use crate::argument::pure;
use crate::registry::Registry;

type Test = fn(&str, &str) -> Result<bool>;

pub fn register(r: &mut Registry) {
    super::comparison::register_for(r, "ltree");
    for (left, right) in [("ltree", "ltree"), ("_ltree", "ltree"), ("ltree", "_ltree")] {
        r.function(
            format!("@>({left}, {right}) -> bool"),
            pure!(|a: &Value, b: &Value| any(a, b, is_ancestor)?),
        );
        r.function(
            format!("<@({left}, {right}) -> bool"),
            pure!(|a: &Value, b: &Value| any(b, a, is_ancestor)?),
        );
    }
    for paths in ["ltree", "_ltree"] {
        for (symbol, patterns) in [("~", "lquery"), ("?", "_lquery")] {
            r.function(
                format!("{symbol}({paths}, {patterns}) -> bool"),
                pure!(|a: &Value, b: &Value| any(a, b, matches)?),
            );
            r.function(
                format!("{symbol}({patterns}, {paths}) -> bool"),
                pure!(|a: &Value, b: &Value| any(b, a, matches)?),
            );
        }
    }
    for (left, right) in [("ltree", "ltree"), ("ltree", "text"), ("text", "ltree")] {
        r.function(
            format!("||({left}, {right}) -> ltree"),
            pure!(|a: &str, b: &str| parse_path(&[a, b].join(if a.is_empty() || b.is_empty() {
                ""
            } else {
                "."
            }))?),
        );
    }
    r.function("text2ltree(text) -> ltree", pure!(|text: &str| parse_path(text)?));
    r.function("ltree2text(ltree) -> text", pure!(|path: &str| path));
    r.function("nlevel(ltree) -> int4", pure!(|path: &str| depth(path)));
    r.function(
        "subltree(ltree, int4, int4) -> ltree",
        pure!(|path: &str, start: i64, end: i64| between(path, start, end)?),
    );
    for parameters in ["int4", "int4, int4"] {
        r.function(
            format!("subpath(ltree, {parameters}) -> ltree"),
            pure!(|path: &str, start: i64, count: Option<i64>| subpath(path, start, count)?),
        );
    }
    r.function(
        "index(ltree, ltree, int4 = 0) -> int4",
        pure!(|a: &str, b: &str, start: i64| position(a, b, start)),
    );
    r.function("lca(ltree, ltree...) -> ltree", |_, paths, _| common_ancestor(paths));
    r.function("lca(_ltree) -> ltree", pure!(|paths: &Array| common_ancestor(&paths.items)?));
}

/// The items of an array, or a value by itself.
fn texts(values: &[Value]) -> Result<Vec<&str>> {
    let items = if let [Value::Array(array)] = values { &array.items } else { values };
    let all = items.iter().map(Value::as_str).collect::<Option<_>>();
    all.ok_or_else(|| Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "array must not contain nulls"))
}

fn any(left: &Value, right: &Value, test: Test) -> Result<bool> {
    let rights = texts(std::slice::from_ref(right))?;
    for left in texts(std::slice::from_ref(left))? {
        for right in &rights {
            rookery_budget::checkpoint();
            if test(left, right)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn is_ancestor(above: &str, path: &str) -> Result<bool> {
    let rest = path.strip_prefix(above);
    Ok(rest.is_some_and(|rest| above.is_empty() || rest.is_empty() || rest.starts_with('.')))
}

fn matches(path: &str, pattern: &str) -> Result<bool> {
    Ok(PathPattern::parse(pattern)?.matches(path))
}

fn depth(path: &str) -> i64 {
    labels(path).count() as i64
}

fn between(path: &str, start: i64, end: i64) -> Result<String> {
    if !(0..depth(path)).contains(&start) || start > end {
        return Err(invalid_parameter("invalid positions"));
    }
    Ok(Vec::from_iter(labels(path).take(end as usize).skip(start as usize)).join("."))
}

/// A negative number counts from the end. PostgreSQL 15 goes round twice for the start.
fn subpath(path: &str, start: i64, count: Option<i64>) -> Result<String> {
    let depth = depth(path);
    let from_end = |place| if place < 0 { place + depth } else { place };
    let start = from_end(from_end(start));
    between(path, start, count.map_or(depth, |count| if count < 0 { depth } else { start } + count))
}

fn position(path: &str, part: &str, start: i64) -> i64 {
    let [path, part] = [path, part].map(|it| Vec::from_iter(labels(it)));
    let start = if start < 0 { (path.len() as i64 + start).max(0) } else { start };
    let places = path.windows(part.len().max(1)).zip(0..).skip(start as usize);
    places.inspect(|_| rookery_budget::checkpoint()).find(|it| it.0 == part).map_or(-1, |it| it.1)
}

/// It is above each of them, so an empty path has none.
fn common_ancestor(paths: &[Value]) -> Result<Value> {
    let paths = texts(paths)?;
    if paths.contains(&"") {
        return Ok(Value::Null);
    }
    let parents =
        paths.iter().map(|it| Vec::from_iter(labels(it.rsplit_once('.').map_or("", |it| it.0))));
    let common = parents.reduce(|one, other| {
        one.into_iter().zip(other).map_while(|(a, b)| (a == b).then_some(a)).collect()
    });
    Ok(common.map(|it| it.join(".")).into())
}
