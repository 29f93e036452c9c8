//! Computing pure expressions.

use rookery_function::Effort;
use rookery_value::{Array, Date, Error, Result, SqlState, Timestamp, Type, Value, cast};
use smallvec::SmallVec;

use super::{Effect, Expr, Kind, Op};
use crate::catalog::Catalog;
use crate::context::Context;
use crate::execute::Frame;
use crate::routine::Invocation;
use crate::system::outdated_rows::{altered_type, has_in_place};

const COMPOUND_BYTES_MAX: usize = 256 << 20;
pub const MICROS_PER_DAY: i64 = 86_400_000_000;

/// The values that an expression reads.
#[derive(Clone, Copy)]
struct Inputs<'a> {
    slots: &'a [Value],
    parameters: &'a [Value],
}

/// What an expression can ask for besides values.
pub(super) trait Surroundings {
    fn session(&mut self) -> &mut dyn rookery_function::Context;

    fn look_up(&mut self, effect: &Effect, arguments: &[Value]) -> Result<Value>;
    fn invoke(&mut self, call: &Invocation, arguments: &[Value]) -> Result<Value>;

    fn cast_names(&self, value: &Value, from: Type, to: Type) -> Result<Value>;
    fn row_types(&self) -> Result<&Catalog>;
}

impl Surroundings for Context<'_> {
    fn session(&mut self) -> &mut dyn rookery_function::Context {
        self.functions()
    }

    fn look_up(&mut self, effect: &Effect, arguments: &[Value]) -> Result<Value> {
        effect.look_up(arguments, self)
    }

    fn invoke(&mut self, call: &Invocation, arguments: &[Value]) -> Result<Value> {
        call.run_at_once(arguments, self)
    }

    fn cast_names(&self, value: &Value, from: Type, to: Type) -> Result<Value> {
        match from.element().unwrap_or(from) == Type::Record {
            true => Context::cast_names(self, &self.catalog().in_order_of(value, to)?, from, to),
            false => Context::cast_names(self, value, from, to),
        }
    }

    fn row_types(&self) -> Result<&Catalog> {
        Ok(self.catalog())
    }
}

impl Expr {
    /// For a pure expression only.
    #[inline]
    pub fn eval(&self, context: &mut Context<'_>, frame: &Frame) -> Result<Value> {
        self.compute(context, Inputs { slots: frame.slots(), parameters: frame.parameters() })
    }

    /// For a pure expression that reads no slot.
    pub fn eval_given(&self, context: &mut Context<'_>, parameters: &[Value]) -> Result<Value> {
        self.compute(context, Inputs { slots: &[], parameters })
    }

    /// For a pure expression over one table's row, bound with that row's slots first.
    pub fn eval_row(&self, context: &mut Context<'_>, row: &[Value]) -> Result<Value> {
        self.eval_in(context, row)
    }

    pub(super) fn eval_in(&self, context: &mut impl Surroundings, row: &[Value]) -> Result<Value> {
        self.compute(context, Inputs { slots: row, parameters: &[] })
    }

    /// The value, if it is there without computing or copying anything.
    #[inline]
    fn at_hand<'a>(&'a self, inputs: Inputs<'a>) -> Option<&'a Value> {
        match &self.kind {
            Kind::Constant(value) => Some(value),
            Kind::Parameter(position) => inputs.parameters.get(*position),
            Kind::Slot(slot) => inputs.slots.get(slot.0 as usize),
            Kind::Apply(_) => None,
        }
    }

    #[inline]
    fn compute(&self, context: &mut impl Surroundings, inputs: Inputs<'_>) -> Result<Value> {
        match (self.at_hand(inputs), self.as_apply()) {
            (Some(value), _) => Ok(value.clone()),
            (None, Some((op, operands))) => op.compute(operands, context, inputs),
            (None, None) => Err(Error::internal("an expression read a value that is not there")),
        }
    }
}

impl Op {
    /// Computes only as many of the operands as it needs.
    fn compute(
        &self,
        operands: &[Expr],
        context: &mut impl Surroundings,
        inputs: Inputs,
    ) -> Result<Value> {
        match (self, operands) {
            (Op::Compare(comparison), [left, right])
                if let (Some(left), Some(right)) =
                    (left.at_hand(inputs), right.at_hand(inputs)) =>
            {
                pass_over(left, context)?;
                Ok(both(left, right).map(|()| comparison.holds(left.cmp(right))).into())
            }
            (Op::In, [tested, list @ ..]) => {
                let tested = tested.compute(context, inputs)?;
                spend(Effort::steps_over(&tested).saturating_mul(list.len()), context)?;
                let equal = |item: &Value| both(&tested, item).map(|()| tested == *item);
                let matches = list.iter().map(|item| match item.at_hand(inputs) {
                    Some(item) => Ok(equal(item)),
                    None => Ok(equal(&item.compute(context, inputs)?)),
                });
                decide(true, matches)
            }
            (Op::And | Op::Or, _) => {
                let truths =
                    operands.iter().map(|term| Ok(term.compute(context, inputs)?.as_bool()));
                decide(*self == Op::Or, truths)
            }
            (Op::Case, [arms @ .., otherwise]) => {
                for [condition, result] in arms.as_chunks().0 {
                    if condition.compute(context, inputs)?.as_bool() == Some(true) {
                        return result.compute(context, inputs);
                    }
                }
                otherwise.compute(context, inputs)
            }
            (Op::Coalesce, _) => {
                let mut values = operands.iter().map(|operand| operand.compute(context, inputs));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))
            }
            _ => {
                let mut values = SmallVec::<[Value; 3]>::new();
                for operand in operands {
                    values.push(operand.compute(context, inputs)?);
                }
                self.apply(&values, context)
            }
        }
    }

    /// For the ops that need all their operands.
    pub(super) fn apply(&self, values: &[Value], context: &mut impl Surroundings) -> Result<Value> {
        let steps = match self {
            Op::InSorted { .. } | Op::Subscript | Op::IsNull | Op::IsNotNull => 0,
            Op::Field(_) | Op::DeclaredField { .. } => 0,
            _ => values.iter().map(Effort::steps_over).sum(),
        };
        spend(steps, context)?;
        let result = self.outcome(values, context)?;
        pass_over(&result, context).map(|()| result)
    }

    fn outcome(&self, values: &[Value], context: &mut impl Surroundings) -> Result<Value> {
        let present = || values.iter().filter(|value| !value.is_null());
        Ok(match (self, values) {
            (Op::Call(call), _) => call.evaluate(values, context.session())?,
            (Op::Effect(effect), _) => context.look_up(effect, values)?,
            (Op::Routine(call), _) => context.invoke(call, values)?,
            (Op::Domain(rules), [value]) => {
                for (rule, error) in rules.iter() {
                    if rule.eval_in(context, values)?.as_bool() == Some(false) {
                        return Err(error.clone());
                    }
                }
                value.clone()
            }
            (Op::IsNull, [value]) => value.is_null().into(),
            (Op::IsNotNull, [value]) => (!value.is_null()).into(),
            (Op::FieldsAre { null }, [Value::Record(fields, _)]) => {
                fields.iter().all(|(_, field)| field.is_null() == *null).into()
            }
            (Op::FieldsAre { null }, _) => (*null).into(),
            (Op::Distinct(equal), [a, b]) => match both(a, b) {
                Some(()) => equal.apply(values, context)?.as_bool().map(|equal| !equal).into(),
                None => (a.is_null() != b.is_null()).into(),
            },
            (Op::NullIf(equal), [value, _]) => match equal.apply(values, context)? {
                Value::Bool(true) => Value::Null,
                _ => value.clone(),
            },
            (Op::Greatest, _) => present().rev().max().cloned().unwrap_or_default(),
            (Op::Least, _) => present().min().cloned().unwrap_or_default(),
            (Op::Array(element), _) => Value::array(*element, bounded(values)?.to_vec()),
            (Op::Row { types, names }, _) => Value::named_record(
                types.iter().copied().zip(bounded(values)?.iter().cloned()),
                names.clone(),
            )?,
            (Op::In, [tested, list @ ..]) => decide(
                true,
                list.iter().map(|item| Ok(both(tested, item).map(|()| tested == item))),
            )?,
            (Op::Quantified { test, all }, [left, Value::Array(array)]) => {
                let mut holds = |item: &Value| test.apply(&[left.clone(), item.clone()], context);
                decide(!all, array.items.iter().map(|item| Ok(holds(item)?.as_bool())))?
            }
            (Op::Identical, [one, other]) => super::is_identical(one, other).into(),
            (Op::Among, [Value::Array(array), allowed @ ..]) => {
                array.items.iter().all(|it| it.is_null() || allowed.contains(it)).into()
            }
            (Op::InSorted { row }, [value, Value::Array(set)]) => contains(&set.items, value, *row),
            _ if values.iter().any(Value::is_null) => Value::Null,
            _ => self.apply_strictly(values, context)?,
        })
    }

    fn apply_strictly(&self, values: &[Value], context: &mut impl Surroundings) -> Result<Value> {
        Ok(match (self, values) {
            (Op::Compare(comparison), [left, right]) => comparison.holds(left.cmp(right)).into(),
            (Op::Not, [Value::Bool(truth)]) => (!truth).into(),
            (Op::Cast { from, to }, [value]) => {
                let value = cast::cast(value.clone(), *from, *to, context.session().settings())?;
                if *to == Type::Jsonpath {
                    rookery_function::check_json_path(&value)?;
                }
                value
            }
            (Op::CastNames { from, to, .. }, [value]) => context.cast_names(value, *from, *to)?,
            (Op::Fit { ty, typmod, context }, [value]) => {
                cast::apply_typmod(value.clone(), *ty, *typmod, *context)?
            }
            (Op::Shift { days }, [Value::Date(date)]) => Date(date.0.saturating_add(*days)).into(),
            (Op::Shift { days }, [Value::Timestamp(at)]) => {
                Timestamp(at.0.saturating_add(i64::from(*days) * MICROS_PER_DAY)).into()
            }
            (Op::Subscript, [Value::Array(array), Value::Int(subscript)]) => {
                let position = usize::try_from(subscript - i64::from(array.lower_bound)).ok();
                position.and_then(|position| array.items.get(position)).cloned().unwrap_or_default()
            }
            (Op::Slice, [Value::Array(array), Value::Int(lower), Value::Int(upper)]) => {
                slice(array, *lower, *upper)
            }
            (Op::Field(position), [Value::Record(fields, _)]) => {
                fields.get(*position).map(|(_, field)| field.clone()).unwrap_or_default()
            }
            (
                Op::DeclaredField { row, position, field, width },
                [value @ Value::Record(own, names)],
            ) => {
                if own.len() == *width
                    && has_in_place((own, names.as_ref()), *position, (&field.0, field.1))
                {
                    return Ok(own[*position].1.clone());
                }
                let catalog = context.row_types()?;
                let present = catalog.fields(*row).unwrap_or_default();
                let at = present.iter().position(|it| (&it.name, it.ty) == (&field.0, field.1));
                catalog.followed_field(value, *row, &present, at.ok_or_else(altered_type)?)?
            }
            (Op::UpToDate(ty), [value]) => context.row_types()?.up_to_date(value, *ty)?,
            _ => return Err(Error::internal("an operator was given values of the wrong type")),
        })
    }
}

/// Counts the work of reading or making a value.
#[inline]
pub(super) fn pass_over(value: &Value, context: &mut impl Surroundings) -> Result<()> {
    spend(Effort::steps_over(value), context)
}

#[inline]
fn spend(steps: usize, context: &mut impl Surroundings) -> Result<()> {
    if steps == 0 { Ok(()) } else { context.session().effort().spend(steps) }
}

/// Passes values that are about to become one row or array. Copies of a value share its memory
/// until they are written out, so a short query could otherwise ask for any amount.
pub fn bounded(values: &[Value]) -> Result<&[Value]> {
    let add = |bytes: usize, value: &Value| {
        Some(bytes + value.memory_bytes()).filter(|&sum| sum <= COMPOUND_BYTES_MAX)
    };
    if values.iter().try_fold(0, add).is_none() {
        let message =
            format!("a row or an array may take at most {} MiB", COMPOUND_BYTES_MAX >> 20);
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(values)
}

/// Whether neither is NULL.
#[inline]
fn both(a: &Value, b: &Value) -> Option<()> {
    (!a.is_null() && !b.is_null()).then_some(())
}

/// OR if `decisive` is true and AND if it is false, with NULL for unknown. It stops when it can.
#[inline]
fn decide(decisive: bool, truths: impl Iterator<Item = Result<Option<bool>>>) -> Result<Value> {
    let mut otherwise = Some(!decisive);
    for truth in truths {
        match truth? {
            Some(truth) if truth == decisive => return Ok(Value::Bool(decisive)),
            Some(_) => {}
            None => otherwise = None,
        }
    }
    Ok(otherwise.into())
}

/// IN over a set, which is sorted with the items that hold a NULL last.
fn contains(set: &[Value], value: &Value, row: bool) -> Value {
    let complete = set.partition_point(|item| !holds_null(item, row));
    let doubtful = match holds_null(value, row) {
        true => set,
        false if set[..complete].binary_search(value).is_ok() => return Value::Bool(true),
        false => &set[complete..],
    };
    let could_equal = |item: &Value| match (value, item) {
        (Value::Record(a, _), Value::Record(b, _)) if row => {
            a.iter().zip(b.iter()).all(|((_, a), (_, b))| both(a, b).is_none() || a == b)
        }
        _ => true,
    };
    if doubtful.iter().any(could_equal) { Value::Null } else { Value::Bool(false) }
}

pub fn holds_null(value: &Value, row: bool) -> bool {
    match value {
        Value::Record(fields, _) if row => fields.iter().any(|(_, field)| field.is_null()),
        _ => value.is_null(),
    }
}

fn slice(array: &Array, lower: i64, upper: i64) -> Value {
    let position = |subscript: i64| {
        (subscript - i64::from(array.lower_bound)).clamp(0, array.items.len() as i64) as usize
    };
    let items = array.items.get(position(lower)..position(upper + 1)).unwrap_or_default();
    Value::array(array.element, items.to_vec())
}
