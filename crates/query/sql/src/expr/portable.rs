//! Expressions that can be computed at another partition, which knows nothing of the session.

use rookery_budget::Lazy;
use rookery_function::{Call, Effort, resolve_function, resolve_operator};
use rookery_value::{Error, Result, Settings, Timestamp, Type, Value};
use serde::{Deserialize, Serialize};

use super::eval::Surroundings;
use super::{Effect, Expr, Op, Slot, Volatility};
use crate::context::Context;
use crate::execute::Frame;

/// Encoding and decoding recurse, and the other partition counts a row as small.
const NODES_MAX: u32 = 256;

#[derive(Serialize, Deserialize)]
pub enum Portable {
    Constant(Value),
    /// A position among the columns that travel with it.
    Column(u32),
    Apply(Op, Vec<Portable>),
}

/// A function, by what finds it again.
#[derive(Serialize, Deserialize)]
struct Named<'a> {
    name: &'a str,
    arguments: Vec<Type>,
}

impl Expr {
    /// This as a function of `columns` alone, with all else computed now, if it can be made one.
    pub fn portable(
        &self,
        columns: &[Slot],
        context: &mut Context<'_>,
        frame: &Frame,
    ) -> Option<Portable> {
        if !self.is_pure() || self.is_volatile() {
            return None;
        }
        if !self.any_slot(&mut |slot| columns.contains(&slot)) {
            // An error is left for a row to meet, since there may be none.
            return self.eval(context, frame).ok().map(Portable::Constant);
        }
        let Some((op, operands)) = self.as_apply() else {
            let position = columns.iter().position(|&slot| Some(slot) == self.as_slot())?;
            return Some(Portable::Column(position as u32));
        };
        // As in PostgreSQL, the text of a float or of bytes counts as immutable, though a setting can change it.
        let settings = context.session.settings();
        let may_differ = (settings.extra_float_digits <= 0 || settings.escapes_bytes)
            && operands.iter().any(|operand| has_settable_text(operand.ty));
        if self.size() > NODES_MAX || !op.is_portable() || may_differ {
            return None;
        }
        let operands = operands.iter().map(|operand| operand.portable(columns, context, frame));
        let op = match op {
            // A stored row is never outdated.
            &Op::DeclaredField { position, .. } => Op::Field(position),
            op => op.clone(),
        };
        Some(Portable::Apply(op, operands.collect::<Option<_>>()?))
    }

    /// For what was [`Portable`]: column `i` is `row[i]`.
    pub fn eval_alone(&self, session: &mut NoSession, row: &[Value]) -> Result<Value> {
        self.eval_in(session, row)
    }
}

pub fn has_settable_text(ty: Type) -> bool {
    matches!(
        ty.element().unwrap_or(ty),
        Type::Float4 | Type::Float8 | Type::Bytea | Type::Record | Type::Row(_)
    )
}

impl From<Portable> for Expr {
    /// Types are not needed for computing, and do not travel.
    fn from(portable: Portable) -> Expr {
        match portable {
            Portable::Constant(value) => Expr::constant(value, Type::Unknown),
            Portable::Column(position) => Expr::slot(Slot(position), Type::Unknown),
            Portable::Apply(op, operands) => {
                Expr::apply(op, operands.into_iter().map(Expr::from).collect(), Type::Unknown)
            }
        }
    }
}

impl Op {
    fn is_portable(&self) -> bool {
        match self {
            Op::Call(call) => by_name::finds(call),
            Op::Distinct(test) | Op::NullIf(test) | Op::Quantified { test, .. } => {
                test.is_portable()
            }
            Op::Effect(_)
            | Op::Let(_)
            | Op::Subquery(_)
            | Op::Domain(_)
            | Op::Routine(_)
            | Op::UpToDate(_)
            | Op::Fold(_) => false,
            _ => self.volatility() == Volatility::Immutable,
        }
    }
}

/// For `#[serde(with)]`. A name means the same in every version, as a place in a table would not.
pub mod by_name {
    use serde::{Deserializer, Serializer};

    use super::*;

    /// Whether `call` may be sent, and would be found again.
    pub fn finds(call: &Call) -> bool {
        // A node of an earlier format may be at the other end.
        call.first_format() <= rookery_runtime::format::Format::BASE.0
            && call.volatility() == Volatility::Immutable
            && resolve(call.name(), &call.arguments).is_ok_and(|found| found == *call)
    }

    pub fn serialize<S: Serializer>(call: &Call, serializer: S) -> Result<S::Ok, S::Error> {
        Named { name: call.name(), arguments: call.arguments.clone() }.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Call, D::Error> {
        let Named { name, arguments } = Named::deserialize(deserializer)?;
        resolve(name, &arguments).map_err(serde::de::Error::custom)
    }

    fn resolve(name: &str, arguments: &[Type]) -> Result<Call> {
        match name.starts_with(char::is_alphabetic) {
            true => resolve_function(name, arguments),
            false => resolve_operator(name, arguments),
        }
    }
}

/// Stands where a session would, for immutable functions, whose results do not depend on it.
#[derive(Default)]
pub struct NoSession {
    pub effort: Effort,
}

static SETTINGS: Lazy<Settings> = Lazy::new(Settings::default);

impl Surroundings for NoSession {
    fn session(&mut self) -> &mut dyn rookery_function::Context {
        self
    }

    fn look_up(&mut self, _: &Effect, _: &[Value]) -> Result<Value> {
        Err(Error::internal("a function of the catalog was sent to another partition"))
    }

    fn invoke(&mut self, _: &crate::routine::Invocation, _: &[Value]) -> Result<Value> {
        Err(Error::internal("a tenant's function was sent to another partition"))
    }

    fn cast_names(&self, _: &Value, _: Type, _: Type) -> Result<Value> {
        Err(Error::internal("a cast by the catalog was sent to another partition"))
    }

    fn row_types(&self) -> Result<&crate::catalog::Catalog> {
        Err(Error::internal("a row that needs the catalog was sent to another partition"))
    }
}

impl rookery_function::Context for NoSession {
    fn settings(&self) -> &Settings {
        &SETTINGS
    }

    fn effort(&mut self) -> &mut Effort {
        &mut self.effort
    }

    fn statement_start(&self) -> Timestamp {
        SETTINGS.now
    }

    fn wall_clock(&self) -> Timestamp {
        SETTINGS.now
    }

    fn fill_random(&mut self, _: &mut [u8]) {
        unreachable!("an immutable function draws nothing")
    }

    fn database(&self) -> &str {
        ""
    }

    fn user(&self) -> &str {
        ""
    }

    fn backend_pid(&self) -> i32 {
        0
    }

    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn set_setting(&mut self, _: &str, _: Option<&str>, _: bool) -> Result<String> {
        unreachable!("an immutable function changes nothing")
    }
}
