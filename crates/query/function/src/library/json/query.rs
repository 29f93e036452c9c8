//! JSON_EXISTS, JSON_VALUE and JSON_QUERY. The binder gives their clauses as words.

use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Json, Result, Settings, SqlState, Type, Typmod, Value, text};

use super::datetime::{Datetime, plain};
use super::path::{exists, find, is_of_data};
use crate::argument::{mistyped, take};
use crate::registry::{Registry, ScalarBody};
use crate::{Call, Context};

pub fn register(r: &mut Registry) {
    // The document, the path, its variables, the clauses, the result's modifier, and the defaults ON EMPTY and ON ERROR.
    const PARAMETERS: &str = "jsonb, jsonpath, jsonb, text, int4, anyelement, anyelement";
    let value: ScalarBody = |call, values, context| {
        Ok(match answer(call, values, context)? {
            Answer::Found(value) => value,
            Answer::OnEmpty => values[5].clone(),
            Answer::OnError => values[6].clone(),
        })
    };
    // It says which default is needed, so that no other is computed.
    let outcome: ScalarBody = |call, values, context| {
        Ok(match answer(call, values, context)? {
            Answer::Found(_) => Value::Null,
            Answer::OnEmpty => true.into(),
            Answer::OnError => false.into(),
        })
    };
    for zone in ["", "_tz"] {
        for (name, result, body) in [("query", "anyelement", value), ("lacks", "bool", outcome)] {
            let line = format!("_pg_json_{name}{zone}({PARAMETERS}) -> {result}");
            let function = r.function(line, body).takes_nulls();
            if !zone.is_empty() {
                function.stable();
            }
        }
    }
}

pub(super) struct Query<'a> {
    pub clauses: &'a str,
    pub result: Type,
    /// A client may call with any number.
    pub typmod: Typmod,
}

pub(super) enum Answer {
    Found(Value),
    OnEmpty,
    OnError,
}

fn failure(code: &str, message: &str) -> Error {
    Error::new(SqlState::parse(code).expect("it is a code"), message)
}

fn answer(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Answer> {
    if values[3..5].iter().any(Value::is_null) {
        return Ok(Answer::Found(Value::Null));
    }
    let result = *call.arguments.last().ok_or_else(mistyped)?;
    let query =
        Query { clauses: take(values.get(3))?, result, typmod: Typmod(take(values.get(4))?) };
    query.answer(call, &values[..3], context)
}

impl Query<'_> {
    fn says(&self, word: &str) -> bool {
        self.clauses.split(' ').any(|it| it == word)
    }

    /// `inputs` are the document, the path and its variables.
    pub fn answer(
        &self,
        call: &Call,
        inputs: &[Value],
        context: &mut dyn Context,
    ) -> Result<Answer> {
        if inputs[..2].iter().any(Value::is_null) {
            return Ok(Answer::Found(Value::Null));
        }
        let written = match self.says("exists") {
            true => exists(call, inputs, context).map(|it| {
                Some(if self.result == Type::Int4 {
                    u8::from(it).to_string()
                } else {
                    it.to_string()
                })
            }),
            false => match find(call, inputs, context) {
                Ok(found) if found.is_empty() && self.says("error_on_empty") => {
                    return Err(failure("22035", "no SQL/JSON item found for specified path"));
                }
                Ok(found) if found.is_empty() => return Ok(Answer::OnEmpty),
                Ok(found) if self.says("value") => self.scalar_text(found, context.settings()),
                found => found.and_then(|it| self.document_text(it)).map(Some),
            },
        };
        let read = |text: String| {
            let value = text::parse_modified(&text, self.result, self.typmod, context.settings())?;
            cast::apply_typmod(value, self.result, self.bounds()?, CastContext::Assignment)
        };
        match written.and_then(|it| it.map_or(Ok(Value::Null), read)) {
            Err(error) if is_of_data(&error) && self.says("default") => {
                let message =
                    "could not coerce ON EMPTY or ON ERROR expression to the RETURNING type";
                Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_detail(error.message.clone()))
            }
            Err(error) if is_of_data(&error) && !self.says("error_on_error") => Ok(Answer::OnError),
            outcome => outcome.map(Answer::Found),
        }
    }

    /// The part of the modifier that can refuse a value.
    fn bounds(&self) -> Result<Typmod> {
        let Query { result: ty, typmod, .. } = *self;
        match (ty, typmod.characters(), typmod.precision_and_scale()) {
            (Type::Varchar | Type::Bpchar, Some(length), _) => Typmod::new(ty, &[length as i32]),
            (Type::Numeric, _, Some((precision, scale))) => Typmod::new(ty, &[precision, scale]),
            (Type::Bit | Type::Varbit | Type::Vector, ..) if !typmod.is_none() => {
                Typmod::new(ty, &[typmod.0])
            }
            _ => Ok(Typmod::NONE),
        }
    }

    fn scalar_text(&self, found: Vec<Json>, session: &Settings) -> Result<Option<String>> {
        const MESSAGE: &str = "JSON path expression in JSON_VALUE must return single scalar item";
        let [only] = <[Json; 1]>::try_from(found).map_err(|_| failure("22034", MESSAGE))?;
        Ok(Some(match only {
            Json::Array(_) | Json::Object(_) => return Err(failure("2203F", MESSAGE)),
            Json::Null => return Ok(None),
            _ if matches!(self.result, Type::Json | Type::Jsonb) => plain(only).to_string(),
            _ if let Some(moment) = Datetime::unpack(&only) => moment.to_text(session)?,
            Json::String(text) => text.to_string(),
            Json::Bool(truth) => if truth { "t" } else { "f" }.into(),
            number => number.to_string(),
        }))
    }

    fn document_text(&self, found: Vec<Json>) -> Result<String> {
        let found = Vec::from_iter(found.into_iter().map(plain));
        match &found[..] {
            [_, rest @ ..] if self.says("wrap") || self.says("wrap_many") && !rest.is_empty() => {
                Ok(Json::Array(found).to_string())
            }
            [Json::String(text)] if self.says("omit_quotes") => Ok(text.to_string()),
            [only] => Ok(only.to_string()),
            _ => Err(failure(
                "22034",
                "JSON path expression in JSON_QUERY must return single item when no wrapper is requested",
            )),
        }
    }
}
