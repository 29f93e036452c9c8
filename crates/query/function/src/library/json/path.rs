//! Following a `jsonpath` through a document. Every part of a path gives a sequence of items.

use std::borrow::Cow;
use std::cmp::Ordering;

use rookery_budget::checkpoint;
use rookery_value::json_path::{JsonPath, Path, STARTS_WITH, Step};
use rookery_value::{Error, Json, Numeric, Result, Settings, SqlState, Value};

use super::datetime::{Datetime, as_string, plain};
use crate::argument::take;
use crate::library::string::pattern::{Flags, Pattern};
use crate::library::{fallible_rows, invalid_parameter};
use crate::registry::{Registry, ScalarBody};
use crate::{Call, Context, Effort};

const ITEM_STEPS: usize = 32;

type Items<'a> = Vec<Cow<'a, Json>>;

pub fn register(r: &mut Registry) {
    let exists: ScalarBody = |call, values, context| match self::exists(call, values, context) {
        Err(error) if is_silent(values) && is_of_data(&error) => Ok(Value::Null),
        outcome => outcome.map(Value::from),
    };
    let matches: ScalarBody = |call, values, context| {
        run(call, values, context, |found| match &found[..] {
            [Json::Bool(truth)] => Ok((*truth).into()),
            [Json::Null] => Ok(Value::Null),
            _ if is_silent(values) => Ok(Value::Null),
            _ => Err(Error::new(
                SqlState::SINGLETON_SQL_JSON_ITEM_REQUIRED,
                "single boolean result is expected",
            )),
        })
    };
    r.function("@?(jsonb, jsonpath) -> bool", exists);
    r.function("@@(jsonb, jsonpath) -> bool", matches);
    for zone in ["", "_tz"] {
        let line = |name, result| {
            format!(
                "jsonb_path_{name}{zone}(target jsonb, path jsonpath, vars jsonb = {{}}, silent bool = false) -> {result}"
            )
        };
        let array: ScalarBody = |call, values, context| {
            run(call, values, context, |found| Json::Array(found).into_value())
        };
        let first: ScalarBody = |call, values, context| {
            run(call, values, context, |found| {
                found.into_iter().next().map_or(Ok(Value::Null), Json::into_value)
            })
        };
        let scalars = [
            ("exists", "bool", exists),
            ("match", "bool", matches),
            ("query_array", "jsonb", array),
            ("query_first", "jsonb", first),
        ];
        for (name, result, body) in scalars {
            let function = r.function(line(name, result), body);
            if !zone.is_empty() {
                function.stable();
            }
        }
        let query = r.set(line("query", "jsonb"), |call, values, context| {
            run(call, values, context, |found| {
                Ok(fallible_rows(found.into_iter().map(Json::into_value)))
            })
        });
        if !zone.is_empty() {
            query.stable();
        }
    }
}

/// All that a path finds, for SQL/JSON. The values are the document, the path and its variables. A [`Datetime`] is still packed.
pub(super) fn find(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Vec<Json>> {
    let (mut walk, root) = Walk::begin(call, values, context)?;
    let mut found = Vec::new();
    walk.items(&root, walk.document, &mut found)?;
    Ok(found.into_iter().inspect(|_| checkpoint()).map(Cow::into_owned).collect())
}

/// Whether it finds anything.
pub(super) fn exists(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<bool> {
    let (mut walk, root) = Walk::begin(call, values, context)?;
    walk.finds_any(&root, walk.document)
}

/// The operators, which have no such argument, always are.
fn is_silent(values: &[Value]) -> bool {
    values.get(3) != Some(&Value::Bool(false))
}

/// Whether it says that the document does not suit the path. A predicate takes that for unknown.
pub(super) fn is_of_data(error: &Error) -> bool {
    error.state.class() == "22" && error.state != SqlState::INVALID_REGULAR_EXPRESSION
}

/// `conclude` is given what was found before any error that is kept silent.
fn run<T>(
    call: &Call,
    values: &[Value],
    context: &mut dyn Context,
    conclude: impl FnOnce(Vec<Json>) -> Result<T>,
) -> Result<T> {
    let (mut walk, root) = Walk::begin(call, values, context)?;
    let mut found = Vec::new();
    if let Err(error) = walk.items(&root, walk.document, &mut found)
        && !(is_silent(values) && is_of_data(&error))
    {
        return Err(error);
    }
    conclude(found.into_iter().inspect(|_| checkpoint()).map(|it| plain(it.into_owned())).collect())
}

struct Walk<'d, 'e> {
    document: &'d Json,
    variables: Option<&'d Json>,
    /// An array stands for its items where one value is wanted, and a value for an array of it.
    is_lax: bool,
    /// A step that finds nothing is no error.
    forgives: bool,
    /// The last subscript of the innermost array.
    last: i64,
    effort: &'e mut Effort,
    /// If it may use the session's time zone.
    session: Option<Settings>,
    /// It is for SQL/JSON, and so reads dates as PostgreSQL 18 does.
    is_standard: bool,
}

fn items_of(json: &Json) -> &[Json] {
    if let Json::Array(items) = json { items } else { std::slice::from_ref(json) }
}

fn borrowed(json: &Json) -> Cow<'_, Json> {
    checkpoint();
    Cow::Borrowed(json)
}

/// What it takes to read a scalar. A path can come by the same one any number of times.
fn steps_over(json: &Json) -> usize {
    ITEM_STEPS
        + match json {
            Json::String(text) => text.len(),
            Json::Number(number) => Value::from(number.clone()).memory_bytes() - size_of::<Value>(),
            _ => 0,
        }
}

impl<'d, 'e> Walk<'d, 'e> {
    fn begin(
        call: &Call,
        values: &'d [Value],
        context: &'e mut dyn Context,
    ) -> Result<(Self, Path)> {
        let (document, path): (&Json, JsonPath) = (take(values.first())?, take(values.get(1))?);
        let variables: Option<&Json> = take(values.get(2))?;
        if !matches!(variables, None | Some(Json::Object(_))) {
            return Err(invalid_parameter("\"vars\" argument is not an object"));
        }
        let walk = Walk {
            document,
            variables,
            is_lax: !path.is_strict,
            forgives: !path.is_strict,
            last: 0,
            session: call.name().ends_with("_tz").then(|| context.settings().clone()),
            is_standard: call.name().starts_with("_pg_json"),
            effort: context.effort(),
        };
        Ok((walk, path.root))
    }

    /// A lax path stops at its first item, and so meets no error that comes after that.
    fn finds_any(&mut self, path: &Path, current: &Json) -> Result<bool> {
        let mut found = Vec::new();
        let outcome = match path {
            // PostgreSQL then passes over what is no number.
            Path::Signed { operand, .. } if self.is_lax => {
                let all = self.operand(operand, current, true)?;
                return Ok(all.iter().any(|it| matches!(**it, Json::Number(_))));
            }
            _ => self.items(path, current, &mut found),
        };
        if self.is_lax && !found.is_empty() {
            Ok(true)
        } else {
            outcome.map(|()| !found.is_empty())
        }
    }

    /// Even after an error, `out` has all that a walk of one item at a time would have found before that.
    fn items<'a>(&mut self, path: &'a Path, current: &'a Json, out: &mut Items<'a>) -> Result<()>
    where
        'd: 'a,
    {
        self.effort.spend(ITEM_STEPS)?;
        match path {
            _ if path.is_predicate() => {
                out.push(Cow::Owned(self.test(path, current)?.map_or(Json::Null, Json::Bool)))
            }
            Path::Document => out.push(Cow::Borrowed(self.document)),
            Path::Last => out.push(Cow::Owned(Json::Number(self.last.into()))),
            Path::Literal(json) => out.push(Cow::Borrowed(json)),
            Path::Variable(name) => out.push(Cow::Borrowed(
                self.variables.and_then(|all| all.get(name)).ok_or_else(|| {
                    Error::new(
                        SqlState::UNDEFINED_OBJECT,
                        format!("could not find jsonpath variable \"{name}\""),
                    )
                })?,
            )),
            Path::Steps(start, steps) => {
                let mut found = Vec::new();
                let outcome = self.items(start, current, &mut found);
                found.into_iter().try_for_each(|it| self.follow_any(steps, it, current, out))?;
                outcome?
            }
            Path::Signed { is_negated, operand } => {
                for item in self.operand(operand, current, true)? {
                    self.effort.spend(steps_over(&item))?;
                    let Json::Number(number) = &*item else {
                        let message = "operand of unary jsonpath operator is not a numeric value";
                        return Err(Error::new(SqlState::SQL_JSON_NUMBER_NOT_FOUND, message));
                    };
                    out.push(Cow::Owned(Json::Number(if *is_negated {
                        number.neg()
                    } else {
                        number.clone()
                    })));
                }
            }
            Path::Binary(symbol, sides) => {
                let state = SqlState::SINGLETON_SQL_JSON_ITEM_REQUIRED;
                let (a, b) = (
                    self.number(&sides[0], current, state)?,
                    self.number(&sides[1], current, state)?,
                );
                self.effort.spend(
                    Effort::steps_over(&a.clone().into()) + Effort::steps_over(&b.clone().into()),
                )?;
                out.push(Cow::Owned(Json::Number(match *symbol {
                    "+" => a.add(&b),
                    "-" => a.sub(&b),
                    "*" => a.mul(&b),
                    "/" => a.div(&b),
                    _ => a.rem(&b),
                }?)));
            }
            _ => out.push(Cow::Borrowed(current)),
        }
        Ok(())
    }

    fn operand<'a>(&mut self, path: &'a Path, current: &'a Json, unwraps: bool) -> Result<Items<'a>>
    where
        'd: 'a,
    {
        let (mut found, mut all) = (Vec::new(), Vec::new());
        self.items(path, current, &mut found)?;
        for item in found {
            checkpoint();
            match item {
                Cow::Borrowed(json) if unwraps && self.is_lax => {
                    self.effort.spend(items_of(json).len())?;
                    all.extend(items_of(json).iter().map(borrowed));
                }
                other => all.push(other),
            }
        }
        Ok(all)
    }

    fn number(&mut self, path: &Path, current: &Json, state: SqlState) -> Result<Numeric> {
        match &self.operand(path, current, state != SqlState::INVALID_SQL_JSON_SUBSCRIPT)?[..] {
            [only] if let Json::Number(number) = &**only => Ok(number.clone()),
            _ => Err(Error::new(
                state,
                "an operand or a subscript of the jsonpath is not a single numeric value",
            )),
        }
    }

    /// A value that was computed is a scalar, so copying what comes of it costs little.
    fn follow_any<'a>(
        &mut self,
        steps: &'a [Step],
        item: Cow<'a, Json>,
        current: &'a Json,
        out: &mut Items<'a>,
    ) -> Result<()>
    where
        'd: 'a,
    {
        match item {
            Cow::Borrowed(json) => self.follow(steps, json, current, out),
            Cow::Owned(json) => {
                let mut found = Vec::new();
                let outcome = self.follow(steps, &json, current, &mut found);
                out.extend(
                    found
                        .into_iter()
                        .inspect(|_| checkpoint())
                        .map(|it| Cow::Owned(it.into_owned())),
                );
                outcome
            }
        }
    }

    fn follow<'a>(
        &mut self,
        steps: &'a [Step],
        item: &'a Json,
        current: &'a Json,
        out: &mut Items<'a>,
    ) -> Result<()>
    where
        'd: 'a,
    {
        self.effort.spend(ITEM_STEPS)?;
        let Some((step, rest)) = steps.split_first() else {
            out.push(Cow::Borrowed(item));
            return Ok(());
        };
        let takes_array = matches!(
            step,
            Step::AnyItem | Step::Items(_) | Step::Descendants(..) | Step::Method("size" | "type")
        );
        let forgave = self.forgives;
        self.forgives |= matches!(step, Step::Descendants(..));
        let items =
            if self.is_lax && !takes_array { items_of(item) } else { std::slice::from_ref(item) };
        let outcome = items.iter().try_for_each(|item| match step {
            Step::Items(ranges) if self.is_lax || matches!(item, Json::Array(_)) => {
                ranges.iter().try_for_each(|(first, last)| {
                    let ends = [first, last.as_ref().unwrap_or(first)];
                    let slice = self.slice(items_of(item), ends, current)?;
                    slice.iter().try_for_each(|next| self.follow(rest, next, current, out))
                })
            }
            _ => (self.step(step, item)?.into_iter())
                .try_for_each(|next| self.follow_any(rest, next, current, out)),
        });
        self.forgives = forgave;
        outcome
    }

    fn step<'a>(&mut self, step: &Step, item: &'a Json) -> Result<Items<'a>> {
        self.effort.spend(ITEM_STEPS)?;
        let (is_array, mut found) = (self.is_lax || matches!(item, Json::Array(_)), Vec::new());
        let missing = |state, message: String| {
            if self.forgives { Ok(Vec::new()) } else { Err(Error::new(state, message)) }
        };
        let no_array = || {
            let message = format!("jsonpath {step} can only be applied to an array");
            missing(SqlState::SQL_JSON_ARRAY_NOT_FOUND, message)
        };
        match (step, item) {
            (Step::Key(key), _) => match item.get(key) {
                Some(value) => found.push(value),
                None => {
                    return missing(
                        SqlState::SQL_JSON_MEMBER_NOT_FOUND,
                        format!("JSON object does not contain key \"{key}\""),
                    );
                }
            },
            (Step::AnyKey, Json::Object(pairs)) => found.extend(pairs.iter().map(|pair| &pair.1)),
            (Step::AnyKey, _) => {
                return missing(
                    SqlState::SQL_JSON_OBJECT_NOT_FOUND,
                    format!("jsonpath {step} can only be applied to an object"),
                );
            }
            (Step::AnyItem | Step::Method("size"), _) if !is_array => return no_array(),
            // `follow` takes the subscripts of an array itself.
            (Step::Items(_), _) => return no_array(),
            (Step::AnyItem, _) => found.extend(items_of(item)),
            (&Step::Descendants(first, last), _) => descend(item, 0, (first, last), &mut found),
            (Step::Filter(test), _) => {
                found.extend((self.test(test, item)? == Some(true)).then_some(item))
            }
            (Step::Datetime(template), _) => {
                self.effort.spend(ITEM_STEPS * as_string(item).map_or(0, str::len))?;
                let read = match template {
                    None if self.is_standard => Datetime::read_with_zone_name(item),
                    _ => Datetime::read(item, template.as_deref()),
                };
                return Ok(vec![Cow::Owned(read?.pack())]);
            }
            (Step::Method(name), _) => {
                self.effort.spend(steps_over(item))?;
                return Ok(vec![Cow::Owned(method(name, item)?)]);
            }
        }
        Ok(found.into_iter().map(borrowed).collect())
    }

    fn slice<'a>(
        &mut self,
        items: &'a [Json],
        ends: [&Path; 2],
        current: &Json,
    ) -> Result<&'a [Json]> {
        let (state, count) = (SqlState::INVALID_SQL_JSON_SUBSCRIPT, items.len() as i64);
        let beyond = || Error::new(state, "jsonpath array subscript is out of bounds");
        let outer = std::mem::replace(&mut self.last, count - 1);
        let [first, last] = ends.map(|end| {
            let subscript = self.number(end, current, state)?.trunc(0)?.to_i64();
            subscript.filter(|&it| i32::try_from(it).is_ok()).ok_or_else(beyond)
        });
        self.last = outer;
        let (first, last) = (first?, last?);
        if !self.forgives && (first < 0 || first > last || last >= count) {
            return Err(beyond());
        }
        Ok(items
            .get(first.max(0) as usize..(last + 1).clamp(0, count) as usize)
            .unwrap_or_default())
    }

    /// `None` is unknown.
    fn test(&mut self, path: &Path, current: &Json) -> Result<Option<bool>> {
        match self.decide(path, current) {
            Err(error) if is_of_data(&error) => Ok(None),
            outcome => outcome,
        }
    }

    fn decide(&mut self, path: &Path, current: &Json) -> Result<Option<bool>> {
        let mut seen = Vec::new();
        match path {
            Path::Not(inner) => return Ok(self.test(inner, current)?.map(|truth| !truth)),
            Path::IsUnknown(inner) => return Ok(Some(self.test(inner, current)?.is_none())),
            Path::Exists(inner) => return self.finds_any(inner, current).map(Some),
            Path::Binary(symbol @ ("&&" | "||"), sides) => {
                let (decisive, left) = (Some(*symbol == "||"), self.test(&sides[0], current)?);
                let right = if left == decisive { left } else { self.test(&sides[1], current)? };
                return Ok(if right == decisive { right } else { left.and(right) });
            }
            Path::Binary(symbol, sides) => {
                let (left, right) = (
                    self.operand(&sides[0], current, true)?,
                    self.operand(&sides[1], current, *symbol != STARTS_WITH)?,
                );
                for a in &left {
                    for b in &right {
                        self.effort.spend(steps_over(a).min(steps_over(b)))?;
                        seen.push(compare(symbol, a, b, self.session.as_ref())?);
                    }
                    seen.sort_unstable();
                    seen.dedup();
                }
            }
            Path::LikeRegex { text, pattern, flags } => {
                let pattern = regex(pattern, flags, self.effort)?;
                for item in self.operand(text, current, true)? {
                    seen.push(if let Some(text) = as_string(&item) {
                        Some(pattern.is_match(text, self.effort)?)
                    } else {
                        None
                    });
                }
            }
            _ => {}
        }
        let ranked = if self.is_lax { [Some(true), None] } else { [None, Some(true)] };
        Ok(ranked.into_iter().find(|truth| seen.contains(truth)).unwrap_or(Some(false)))
    }
}

fn descend<'a>(json: &'a Json, depth: u32, (first, last): (u32, u32), found: &mut Vec<&'a Json>) {
    checkpoint();
    let is_leaf = !matches!(json, Json::Array(_) | Json::Object(_));
    found.extend((depth >= first || first == u32::MAX && is_leaf && depth > 0).then_some(json));
    match json {
        _ if depth >= last => {}
        Json::Array(items) => {
            items.iter().for_each(|it| descend(it, depth + 1, (first, last), found))
        }
        Json::Object(pairs) => {
            pairs.iter().for_each(|it| descend(&it.1, depth + 1, (first, last), found))
        }
        _ => {}
    }
}

fn compare(symbol: &str, a: &Json, b: &Json, session: Option<&Settings>) -> Result<Option<bool>> {
    let strings = as_string(a).zip(as_string(b));
    let ordering = match (a, b) {
        _ if symbol == STARTS_WITH => return Ok(strings.map(|(a, b)| a.starts_with(b))),
        (Json::Null, Json::Null) => Some(Ordering::Equal),
        (Json::Null, _) | (_, Json::Null) => return Ok(Some(symbol == "!=")),
        (Json::Number(a), Json::Number(b)) => Some(a.cmp(b)),
        (Json::Bool(a), Json::Bool(b)) => Some(a.cmp(b)),
        _ if let Some((a, b)) = Datetime::unpack(a).zip(Datetime::unpack(b)) => {
            a.compare(b, session)?
        }
        _ => strings.map(|(a, b)| a.cmp(b)),
    };
    Ok(ordering.map(|ordering| match ordering {
        _ if symbol == "!=" => ordering.is_ne(),
        Ordering::Less => symbol.contains('<'),
        Ordering::Equal => symbol.contains('='),
        Ordering::Greater => symbol.contains('>'),
    }))
}

fn method(name: &str, item: &Json) -> Result<Json> {
    Ok(Json::Number(match (name, item) {
        ("type", _) if let Some(it) = Datetime::unpack(item) => {
            return Ok(Json::String(it.ty().to_string().into()));
        }
        ("type", _) => return Ok(Json::String(item.kind().into())),
        ("size", _) => (items_of(item).len() as i64).into(),
        ("abs", Json::Number(number)) => number.abs(),
        ("floor", Json::Number(number)) => number.floor()?,
        ("ceiling", Json::Number(number)) => number.ceil()?,
        ("double", Json::Number(number)) if number.to_f64().is_finite() => number.clone(),
        ("double", Json::String(text))
            if let Some(float) = text.trim().parse().ok().filter(|it: &f64| it.is_finite()) =>
        {
            Numeric::from_f64(float)
        }
        _ => {
            let message =
                format!("jsonpath item method .{name}() can only be applied to a numeric value");
            return Err(Error::new(SqlState::NON_NUMERIC_SQL_JSON_ITEM, message));
        }
    }))
}

fn regex(pattern: &str, flags: &str, effort: &mut Effort) -> Result<std::rc::Rc<Pattern>> {
    let lines = [["p", "n"], ["s", "w"]][usize::from(flags.contains('s'))]
        [usize::from(flags.contains('m'))];
    Pattern::cached(pattern, Flags::parse(&(flags.replace(['s', 'm'], "") + lines))?, effort)
}

/// For a `jsonpath` that has just been read: whether its regular expressions are well formed.
pub fn check_json_path(path: &Value) -> Result<()> {
    let Some(text) = path.as_str().filter(|it| it.contains("like_regex")) else { return Ok(()) };
    let mut effort = Effort::default();
    let patterns = JsonPath::parse(text)?.patterns;
    // One that is not supported is refused when it is used.
    let mut faults =
        patterns.iter().filter_map(|(pattern, flags)| regex(pattern, flags, &mut effort).err());
    faults.find(|it| it.state != SqlState::FEATURE_NOT_SUPPORTED).map_or(Ok(()), Err)
}
