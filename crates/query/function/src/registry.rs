//! Every operator, function and aggregate, by name. An operator is a function named by symbols.

use std::cmp::Ordering;

use rookery_budget::Lazy;
use rookery_value::{Result, Type, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Accumulator, Call, Context, Pattern, Rows, Signature, library};

static REGISTRY: Lazy<Registry> = Lazy::new(|| {
    let mut registry = Registry::default();
    library::register(&mut registry);
    registry
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Volatility {
    /// Depends on its arguments alone, so it may be folded into a plan or stand in an index.
    Immutable,
    /// Stays the same throughout a statement.
    Stable,
    Volatile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Scalar,
    Aggregate,
    Set,
}

/// An operator that is exactly [`Value`]'s order on its two arguments, so that keys and hash
/// tables can answer it. The arguments may be integers, or floats, of different widths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Comparison::Equal => ordering.is_eq(),
            Comparison::NotEqual => ordering.is_ne(),
            Comparison::Less => ordering.is_lt(),
            Comparison::LessOrEqual => ordering.is_le(),
            Comparison::Greater => ordering.is_gt(),
            Comparison::GreaterOrEqual => ordering.is_ge(),
        }
    }

    /// The same test with its sides exchanged.
    pub fn flipped(self) -> Comparison {
        match self {
            Comparison::Equal | Comparison::NotEqual => self,
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        }
    }
}

pub(crate) type ScalarBody = fn(&Call, &[Value], &mut dyn Context) -> Result<Value>;
pub(crate) type SetBody = fn(&Call, &[Value], &mut dyn Context) -> Result<Rows>;
pub(crate) type AggregateBody = fn(&Call) -> Box<dyn Accumulator>;

#[derive(Clone, Copy)]
pub(crate) enum Body {
    Comparison(Comparison),
    Scalar(ScalarBody),
    Aggregate(AggregateBody),
    Set(SetBody),
}

pub(crate) struct Function {
    pub signature: Signature,
    pub body: Body,
    /// A NULL argument gives NULL, or no rows, without running the body.
    pub strict: bool,
    pub volatility: Volatility,
    /// Nodes that know only earlier formats lack it.
    pub first_format: u8,
}

impl Function {
    pub fn since(&mut self, format: u8) -> &mut Function {
        self.first_format = format;
        self
    }

    pub fn stable(&mut self) -> &mut Function {
        self.volatility = Volatility::Stable;
        self
    }

    pub fn volatile(&mut self) -> &mut Function {
        self.volatility = Volatility::Volatile;
        self
    }

    pub fn takes_nulls(&mut self) -> &mut Function {
        self.strict = false;
        self
    }
}

impl AsRef<Signature> for Function {
    fn as_ref(&self) -> &Signature {
        &self.signature
    }
}

/// An entry is strict and immutable until it says otherwise.
#[derive(Default)]
pub(crate) struct Registry {
    by_name: FxHashMap<&'static str, Vec<Function>>,
    /// That of the entries which are being added.
    first_format: u8,
}

impl Registry {
    pub fn since(&mut self, format: u8, register: fn(&mut Registry)) {
        let former = std::mem::replace(&mut self.first_format, format);
        register(self);
        self.first_format = former;
    }

    pub fn function(&mut self, line: impl Into<String>, body: ScalarBody) -> &mut Function {
        self.add(line, Body::Scalar(body))
    }

    pub fn set(&mut self, line: impl Into<String>, body: SetBody) -> &mut Function {
        self.add(line, Body::Set(body))
    }

    pub fn aggregate(&mut self, line: impl Into<String>, body: AggregateBody) -> &mut Function {
        self.add(line, Body::Aggregate(body)).takes_nulls()
    }

    pub fn add(&mut self, line: impl Into<String>, body: Body) -> &mut Function {
        // There is one registry, and it lasts as long as the process.
        let signature = Signature::parse(line.into().leak());
        let overloads = self.by_name.entry(signature.name).or_default();
        let volatility = Volatility::Immutable;
        overloads.push_mut(Function {
            signature,
            body,
            strict: true,
            volatility,
            first_format: self.first_format.max(1),
        })
    }
}

pub(crate) fn overloads(name: &str) -> &'static [Function] {
    REGISTRY.by_name.get(name).map_or(&[], Vec::as_slice)
}

/// A name's overloads are all of one [`Kind`], so this is known before the arguments are bound.
pub fn is_aggregate(name: &str) -> bool {
    matches!(overloads(name), [Function { body: Body::Aggregate(_), .. }, ..])
}

pub fn is_set_returning(name: &str) -> bool {
    matches!(overloads(name), [Function { body: Body::Set(_), .. }, ..])
}

/// If a function repeats its last parameter, how many it has.
pub fn variadic_parameters(name: &str) -> Option<usize> {
    overloads(name).iter().find(|it| it.signature.variadic).map(|it| it.signature.parameters.len())
}

/// Every entry, in the order of their names.
pub fn signatures() -> impl Iterator<Item = &'static Signature> {
    let mut names: Vec<_> = REGISTRY.by_name.keys().collect();
    names.sort();
    names.into_iter().flat_map(|name| overloads(name)).map(AsRef::as_ref)
}

pub fn signatures_named(name: &str) -> impl Iterator<Item = &'static Signature> + use<> {
    overloads(name).iter().map(AsRef::as_ref)
}

/// Those that a tenant's own function cannot hide: not the ones that came after it may have been made.
pub fn prevailing_signatures(name: &str) -> impl Iterator<Item = &'static Signature> + use<> {
    // Every format has had `min` and `max` of bytes, which came with PostgreSQL 18.
    let is_later = |it: &Function| {
        it.first_format >= 13
            || matches!(it.signature.name, "min" | "max")
                && it.signature.result == Pattern::Exactly(Type::Bytea)
    };
    overloads(name).iter().filter(move |it| !is_later(it)).map(AsRef::as_ref)
}
