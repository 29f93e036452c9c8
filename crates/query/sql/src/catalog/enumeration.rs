//! Enums.
//!
//! A value holds its label and a *rank*, so that it can be compared, indexed and shown anywhere
//! without the catalog, which is needed only to read one in. Ranks are spaced, and a new label takes
//! one from a gap: no row changes. For a label that is renamed, see `labels`.

use rookery_value::{Error, Result, SqlState, Text, Type, Value};
use serde::{Deserialize, Serialize};

use super::{Catalog, Entry, Oid, Routine};

const FIRST_RANK: u32 = 1 << 28;
/// Between a new first or last label and its neighbour.
const RANK_SPACING: u32 = 1 << 16;
/// Between any other new label and the neighbour that was not named, so that the named one has
/// room beside it again.
const RANK_STEP_MAX: u32 = 1 << 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enumeration {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// By ascending rank.
    pub labels: Vec<(u32, Text)>,
    pub comment: Option<String>,
}

impl Enumeration {
    pub fn ty(&self) -> Type {
        Type::Enum(self.oid.0)
    }

    pub fn position_of(&self, label: &str) -> Option<usize> {
        self.labels.iter().position(|(_, own)| own == label)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = Value> {
        self.labels.iter().map(|(rank, label)| Value::Enum(*rank, label.clone()))
    }

    /// Puts a label at `position`, which was named as the place after a label, or before one.
    pub fn insert(&mut self, position: usize, is_after: bool, label: &str) -> Result<()> {
        let rank_at = |at: usize| self.labels.get(at).map(|label| label.0);
        let rank = match (position.checked_sub(1).and_then(rank_at), rank_at(position)) {
            (None, None) => Some(FIRST_RANK),
            (Some(last), None) => last.checked_add(RANK_SPACING),
            (None, Some(first)) => first.checked_sub(RANK_SPACING),
            (Some(lower), Some(upper)) => {
                let step = RANK_STEP_MAX.min((upper - lower) / 2);
                (step > 0).then_some(if is_after { upper - step } else { lower + step })
            }
        };
        let rank = rank.ok_or_else(|| {
            let message = format!("enum {} has no room for another label there", self.name);
            Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Create a new type, and change the columns to it.")
        })?;
        self.labels.insert(position, (rank, label.into()));
        Ok(())
    }

    fn complete(&self, value: &Value) -> Result<Value> {
        let (found, label) = match value {
            Value::Array(array) => {
                let items = array.items.iter().map(|item| self.complete(item));
                return Ok(Value::array_from(
                    array.lower_bound,
                    self.ty(),
                    items.collect::<Result<_>>()?,
                ));
            }
            Value::Text(label) => (self.labels.iter().find(|own| own.1 == *label), label),
            Value::Enum(rank, label) => (self.labels.iter().find(|own| own.0 == *rank), label),
            _ => return Ok(Value::Null),
        };
        found.map(|(rank, label)| Value::Enum(*rank, label.clone())).ok_or_else(|| {
            let message = format!("invalid input value for enum {}: \"{label}\"", self.name);
            Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })
    }
}

/// The tenant's own types and functions that stored SQL uses, where each is spelled by its oid.
pub fn named_in(sql: &str) -> impl Iterator<Item = Oid> {
    let oid = |rest: &str| rest.strip_prefix(".\"")?.split_once('"')?.0.parse().ok().map(Oid);
    let called = |rest: &str| rest.split_once('.')?.0.parse().ok().map(Oid);
    let types = sql.split(Type::ENUM_SCHEMA).skip(1).filter_map(oid);
    let functions = sql.split(Routine::PINNED_SCHEMA).skip(1).filter_map(called);
    types.chain(functions).filter(|&oid| oid >= Oid::FIRST_USER)
}

impl Catalog {
    pub fn enumerations(&self) -> impl Iterator<Item = &Enumeration> {
        self.types.values().filter_map(|&oid| self.enumeration(Type::Enum(oid.0)))
    }

    /// The enum that a type is, or is an array of.
    pub fn enumeration(&self, ty: Type) -> Option<&Enumeration> {
        match self.entries.get(&Oid(ty.enumeration()?))? {
            Entry::Enumeration(enumeration) => Some(enumeration),
            _ => None,
        }
    }

    /// [`Catalog::enumeration`], for a type whose oid came from a client.
    pub fn require_enumeration(&self, ty: Type) -> Result<&Enumeration> {
        self.enumeration(ty).ok_or_else(|| {
            let message = format!("type with OID {} does not exist", ty.oid());
            Error::new(SqlState::UNDEFINED_OBJECT, message)
        })
    }

    /// Finishes reading a value: a label gets its rank. One that has a rank gets its present label.
    pub fn ranked(&self, value: Value, ty: Type) -> Result<Value> {
        match ty.enumeration() {
            Some(_) => self.require_enumeration(ty)?.complete(&value),
            None => Ok(value),
        }
    }
}
