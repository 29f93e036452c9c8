//! A function that has been chosen for arguments of known types.

use std::borrow::Cow;
use std::fmt;

use rookery_value::{Error, Result, SqlState, Type, Value};

use crate::overload::{Choice, Notation, choose_written};
use crate::registry::{Body, Function, overloads};
use crate::{Accumulator, Comparison, Context, Kind, Volatility};

/// The rows of a set-returning function. A row of several [`Call::columns`] is a record.
pub type Rows = Box<dyn Iterator<Item = Result<Value>> + Send + Sync>;

#[derive(Clone)]
pub struct Call {
    function: &'static Function,
    /// What each argument must be cast to. Every such cast is implicit, or of an unknown literal.
    pub arguments: Vec<Type>,
    pub result: Type,
    /// The parameter that each argument is for, unless they are all given and in order.
    positions: Option<Box<[usize]>>,
}

/// `operands` holds one type for a prefix operator. Literals and untyped parameters are unknown.
pub fn resolve_operator(symbol: &str, operands: &[Type]) -> Result<Call> {
    let choice = choose_written(symbol, Notation::Operator, overloads(symbol), operands)?;
    let call = Call::from(choice);
    if call.comparison().is_some()
        && let Some(ty) = call.arguments.iter().find(|ty| !ty.is_ordered())
    {
        let message = format!("could not identify a comparison function for type {ty}");
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
    }
    Ok(call)
}

/// Scalar, aggregate or set-returning: see [`Call::kind`]. `count(*)` has no arguments.
pub fn resolve_function(name: &str, arguments: &[Type]) -> Result<Call> {
    resolve_named(name, arguments, &[])
}

/// For `f(a, x => b)`: `names` are those of the last arguments, which stay in the order written.
pub fn resolve_named(name: &str, arguments: &[Type], names: &[&str]) -> Result<Call> {
    choose_written(name, Notation::Function(names), overloads(name), arguments).map(Call::from)
}

impl Call {
    pub fn name(&self) -> &'static str {
        self.function.signature.name
    }

    pub fn signature(&self) -> &'static crate::Signature {
        &self.function.signature
    }

    pub fn kind(&self) -> Kind {
        match self.function.body {
            Body::Comparison(_) | Body::Scalar(_) => Kind::Scalar,
            Body::Aggregate(_) => Kind::Aggregate,
            Body::Set(_) => Kind::Set,
        }
    }

    pub fn volatility(&self) -> Volatility {
        self.function.volatility
    }

    pub fn first_format(&self) -> u8 {
        self.function.first_format
    }

    /// Whether any NULL argument makes the result NULL.
    pub fn is_strict(&self) -> bool {
        self.function.strict
    }

    pub fn comparison(&self) -> Option<Comparison> {
        if let Body::Comparison(comparison) = self.function.body { Some(comparison) } else { None }
    }

    /// The columns that it names when it stands in FROM. If none, there is one, named as it is.
    pub fn columns(&self) -> &'static [(&'static str, Type)] {
        &self.function.signature.columns
    }

    /// Computes a scalar function, of values that have the types in [`Call::arguments`].
    #[inline]
    pub fn evaluate(&self, values: &[Value], context: &mut dyn Context) -> Result<Value> {
        if self.function.strict && values.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        match (self.function.body, values) {
            (Body::Comparison(test), [left, right]) => Ok(Value::Bool(test.holds(left.cmp(right)))),
            (Body::Scalar(body), _) => body(self, &self.arrange(values), context),
            _ => Err(self.misused("a scalar function")),
        }
    }

    /// Starts a set-returning function.
    pub fn rows(&self, values: &[Value], context: &mut dyn Context) -> Result<Rows> {
        let Body::Set(body) = self.function.body else { return Err(self.misused("a set")) };
        if self.function.strict && values.iter().any(Value::is_null) {
            return Ok(Box::new(std::iter::empty()));
        }
        body(self, &self.arrange(values), context)
    }

    /// Starts an aggregate, for one group.
    pub fn accumulator(&self) -> Result<Box<dyn Accumulator>> {
        match self.function.body {
            Body::Aggregate(body) => Ok(body(self)),
            _ => Err(self.misused("an aggregate")),
        }
    }

    /// Puts the values in the order of the parameters, with defaults for those left out.
    #[inline]
    fn arrange<'a>(&self, values: &'a [Value]) -> Cow<'a, [Value]> {
        let Some(positions) = &self.positions else { return Cow::Borrowed(values) };
        let parameters = self.function.signature.parameters.iter();
        let mut all: Vec<_> = parameters.map(|p| p.default.clone().unwrap_or_default()).collect();
        for (&position, value) in positions.iter().zip(values) {
            all[position] = value.clone();
        }
        Cow::Owned(all)
    }

    #[cold]
    fn misused(&self, role: &str) -> Error {
        Error::internal(format!("{self:?} was called as {role}"))
    }
}

impl From<Choice<'static, Function>> for Call {
    fn from(choice: Choice<'static, Function>) -> Call {
        let Choice { overload: function, arguments, result, positions, .. } = choice;
        let signature = &function.signature;
        let in_order =
            signature.variadic || positions.iter().copied().eq(0..signature.parameters.len());
        let positions = (!in_order).then(|| positions.into());
        Call { function, arguments, result, positions }
    }
}

impl PartialEq for Call {
    fn eq(&self, other: &Call) -> bool {
        std::ptr::eq(self.function, other.function)
            && self.arguments == other.arguments
            && self.positions == other.positions
    }
}

impl Eq for Call {}

impl fmt::Debug for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:?}", self.name(), self.arguments)
    }
}
