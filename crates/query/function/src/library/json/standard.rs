//! What the syntax of SQL/JSON comes down to. The binder gives its clauses as arguments.

use std::collections::BTreeSet;

use rookery_value::cast::{self, CastContext};
use rookery_value::{Array, Error, Json, Result, Settings, SqlState, Type, Typmod, Value, text};

use super::build::to_text;
use super::node::Node;
use super::path::{find, is_of_data};
use super::{argument_text, document, pair_text};
use crate::argument::{pure, take};
use crate::library::{invalid_parameter, rows};
use crate::registry::Registry;
use crate::{Call, Context, Rows, limit};

const PATHS_MAX: usize = 100;

pub fn register(r: &mut Registry) {
    for rest in ["", ", any..."] {
        r.function(format!("_pg_json_object(bool, bool{rest}) -> json"), object)
            .takes_nulls()
            .stable();
        r.function(format!("_pg_json_array(bool{rest}) -> json"), |call, values, context| {
            let kept =
                (1..values.len()).filter(|&at| !(values[at].is_null() && values[0] == true.into()));
            let items = kept.map(|at| argument_text(call, values, at, context.settings()));
            document(format!("[{}]", limit::join(items, ", ")?), Type::Json)
        })
        .takes_nulls()
        .stable();
    }
    r.function("_pg_json_array_of(anyarray) -> json", |_, values, context| {
        let array: &Array = take(values.first())?;
        let items = array
            .items
            .iter()
            .filter(|it| !it.is_null())
            .map(|it| to_text(it, array.element, context.settings()));
        let text = format!("[{}]", limit::join(items, ", ")?);
        if array.items.is_empty() { Ok(Value::Null) } else { document(text, Type::Json) }
    })
    .stable();
    r.function(
        "_pg_json_unique(json) -> json",
        pure!(|json: &Value| {
            refuse_if(repeats_keys(take(Some(json))?, true)?).map(|()| json.clone())?
        }),
    );
    r.function(
        "_pg_is_json(text, text, bool) -> bool",
        pure!(|json: &str, kind: &str, is_unique: bool| is_json(json, kind, is_unique)?),
    );
    for zone in ["", "_tz"] {
        // The document, the path, its variables, the clauses, the result's modifier, and the defaults ON EMPTY and ON ERROR.
        let line = format!(
            "_pg_json_query{zone}(jsonb, jsonpath, jsonb, text, int4, anyelement, anyelement) -> anyelement"
        );
        let function = r.function(line, query).takes_nulls();
        if !zone.is_empty() {
            function.stable();
        }
    }
    r.set("_pg_json_table_tz(jsonb, jsonb, text[], int4[], bool) -> jsonb[]", table).stable();
    r.function(
        "_pg_json_table_part(jsonb[], int4) -> jsonb",
        pure!(|row: &Array, at: i64| row.items.get(at as usize).cloned()),
    );
}

/// After whether NULLs are left out, and whether keys must be unique.
fn object(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let [omits_nulls, is_unique] = [0, 1].map(|at| values[at] == true.into());
    if values.len() % 2 == 1 {
        return Err(invalid_parameter("argument list must have even number of elements"));
    }
    if values.iter().skip(2).step_by(2).any(Value::is_null) {
        return Err(Error::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "null value not allowed for object key",
        ));
    }
    let pairs = |omits_nulls: bool| {
        let all = (2..values.len()).step_by(2);
        let kept = all.filter(|&at| !(omits_nulls && values[at + 1].is_null()));
        limit::join(kept.map(|at| pair_text(call, values, at, context.settings())), ", ")
            .map(|it| format!("{{{it}}}"))
    };
    if is_unique {
        refuse_repeated_keys(&pairs(false)?)?;
    }
    document(pairs(omits_nulls)?, Type::Json)
}

/// Among those of the object itself.
pub fn refuse_repeated_keys(object: &str) -> Result<()> {
    refuse_if(repeats_keys(Node::Text(object), false)?)
}

fn refuse_if(repeats_keys: bool) -> Result<()> {
    match repeats_keys {
        true => Err(Error::new(
            SqlState::DUPLICATE_JSON_OBJECT_KEY_VALUE,
            "duplicate JSON object key value",
        )),
        false => Ok(()),
    }
}

fn repeats_keys(node: Node, goes_deep: bool) -> Result<bool> {
    rookery_budget::checkpoint();
    let mut keys = BTreeSet::new();
    for pair in node.pairs().into_iter().flatten() {
        let (key, value) = pair?;
        if !keys.insert(key) || goes_deep && repeats_keys(value, true)? {
            return Ok(true);
        }
    }
    node.items()
        .into_iter()
        .flatten()
        .try_fold(false, |found, it| Ok(found || repeats_keys(it, true)?))
}

fn is_json(json: &str, wanted: &str, is_unique: bool) -> Result<bool> {
    match text::parse(json, Type::Json, &Settings::default()) {
        Err(error) if is_of_data(&error) => return Ok(false),
        parsed => parsed?,
    };
    let node = Node::Text(json.trim_ascii());
    let kind = Some(node.kind()).filter(|it| ["object", "array"].contains(it)).unwrap_or("scalar");
    Ok((wanted.is_empty() || wanted == kind) && !(is_unique && repeats_keys(node, true)?))
}

fn failure(code: &str, message: &str) -> Error {
    Error::new(SqlState::parse(code).expect("it is a code"), message)
}

/// JSON_EXISTS, JSON_VALUE and JSON_QUERY. The clauses are words.
fn query(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let [document, path, variables, clauses, typmod, on_empty, on_error] = values else {
        return Err(crate::argument::mistyped());
    };
    if [document, path, clauses, typmod].into_iter().any(Value::is_null) {
        return Ok(Value::Null);
    }
    let (clauses, typmod): (&str, i32) = (take(Some(clauses))?, take(Some(typmod))?);
    let typmod = length_or_precision(call.result, Typmod(typmod))?;
    let says = |word: &str| clauses.split(' ').any(|it| it == word);
    let found = find(call, [document.clone(), path.clone(), variables.clone()], context);
    let written = match found {
        Ok(found) if says("exists") && call.result.is_integer() => {
            Ok(Some(u8::from(!found.is_empty()).to_string()))
        }
        Ok(found) if says("exists") => Ok(Some((!found.is_empty()).to_string())),
        Ok(found) if found.is_empty() && says("error_on_empty") => {
            return Err(failure("22035", "no SQL/JSON item found for specified path"));
        }
        Ok(found) if found.is_empty() => return Ok(on_empty.clone()),
        Ok(found) if says("value") => scalar_text(&found, call.result),
        Ok(found) => match &found[..] {
            [_, rest @ ..] if says("wrap") || says("wrap_many") && !rest.is_empty() => {
                Ok(Some(Json::Array(found).to_string()))
            }
            [Json::String(text)] if says("omit_quotes") => Ok(Some(text.to_string())),

            [only] => Ok(Some(only.to_string())),
            _ => Err(failure(
                "22034",
                "JSON path expression in JSON_QUERY must return single item when no wrapper is requested",
            )),
        },
        Err(error) => Err(error),
    };
    let read = |text: String| {
        let value = text::parse(&text, call.result, context.settings())?;
        cast::apply_typmod(value, call.result, typmod, CastContext::Assignment)
    };
    match written.and_then(|it| it.map_or(Ok(Value::Null), read)) {
        Err(error) if is_of_data(&error) && !says("error_on_error") => Ok(on_error.clone()),
        outcome => outcome,
    }
}

/// The part of a modifier that can refuse a value. A client may call with any number.
fn length_or_precision(ty: Type, typmod: Typmod) -> Result<Typmod> {
    match (ty, typmod.characters(), typmod.precision_and_scale()) {
        (Type::Varchar | Type::Bpchar, Some(length), _) => Typmod::new(ty, &[length as i32]),
        (Type::Numeric, _, Some((precision, scale))) => Typmod::new(ty, &[precision, scale]),
        _ => Ok(Typmod::NONE),
    }
}

fn scalar_text(found: &[Json], ty: Type) -> Result<Option<String>> {
    const MESSAGE: &str = "JSON path expression in JSON_VALUE must return single scalar item";
    Ok(Some(match found {
        [_, _, ..] | [] => return Err(failure("22034", MESSAGE)),
        [Json::Array(_) | Json::Object(_)] => return Err(failure("2203F", MESSAGE)),
        [Json::Null] => return Ok(None),
        [only] if matches!(ty, Type::Json | Type::Jsonb) => only.to_string(),
        [Json::String(text)] => text.to_string(),
        [Json::Bool(truth)] => if *truth { "t" } else { "f" }.into(),
        [number] => number.to_string(),
    }))
}

/// The paths of a JSON_TABLE, each with the position of the one that it is nested in.
struct Table<'a> {
    call: &'a Call,
    variables: &'a Value,
    paths: Vec<(Value, Option<i64>)>,
    is_silent: bool,
    /// For each path, the item that it is at and the number of that, or NULLs.
    row: Vec<Value>,
    rows: Vec<Value>,
    bytes: usize,
}

fn table(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Rows> {
    let (paths, parents): (&Array, &Array) = (take(values.get(2))?, take(values.get(3))?);
    if paths.items.len() > PATHS_MAX {
        let message = format!("a JSON_TABLE may have {PATHS_MAX} nested paths");
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let read = |(path, parent): (&Value, &Value)| {
        Ok((
            text::parse(path.as_str().unwrap_or_default(), Type::Jsonpath, context.settings())?,
            parent.as_int(),
        ))
    };
    let paths = paths.items.iter().zip(&parents.items).map(read).collect::<Result<Vec<_>>>()?;
    let (row, is_silent) = (vec![Value::Null; 2 * paths.len()], take(values.get(4))?);
    let mut table =
        Table { call, variables: &values[1], paths, is_silent, row, rows: Vec::new(), bytes: 0 };
    if !table.paths.is_empty() {
        table.descend(0, &values[0], context)?;
    }
    Ok(rows(table.rows))
}

impl Table<'_> {
    fn descend(&mut self, at: usize, document: &Value, context: &mut dyn Context) -> Result<()> {
        let found = match find(
            self.call,
            [document.clone(), self.paths[at].0.clone(), self.variables.clone()],
            context,
        ) {
            Err(error) if self.is_silent && is_of_data(&error) => Vec::new(),
            found => found?,
        };
        for (item, number) in found.into_iter().zip(1i64..) {
            let (item, before) = (item.into_value()?, self.rows.len());
            self.bytes += item.memory_bytes() + size_of_val(&self.row[..]);
            limit::check_bytes(self.bytes)?;
            (self.row[2 * at], self.row[2 * at + 1]) =
                (item.clone(), Json::Number(number.into()).into_value()?);
            for nested in at + 1..self.paths.len() {
                if self.paths[nested].1 == Some(at as i64) {
                    self.descend(nested, &item, context)?;
                }
            }
            if self.rows.len() == before {
                self.rows.push(Value::array(Type::Jsonb, self.row.clone()));
            }
        }
        self.row[2 * at..][..2].fill(Value::Null);
        Ok(())
    }
}
