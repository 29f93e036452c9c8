//! Which collation an expression has, by PostgreSQL's rules of derivation.

use rookery_value::Type;
use serde::{Deserialize, Serialize};

use super::Expr;
use crate::catalog::{BYTE_COLLATIONS, Oid};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collation {
    /// `None` if two have met, and neither prevails.
    oid: Option<std::num::NonZeroU32>,
    /// A COLLATE clause gave it, and so it prevails over any column's.
    pub is_explicit: bool,
    /// Only a row or an array of rows has any.
    pub within: FieldCollations,
}

/// Which kinds of collation the fields of a row have, besides the database's.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldCollations {
    pub bytes: bool,
    pub icu: bool,
}

impl Default for Collation {
    fn default() -> Collation {
        Collation::new(Oid::DEFAULT_COLLATION)
    }
}

impl Collation {
    const FIRST_ASCII: usize = 3;
    /// Whatever depends on it is an error.
    pub const UNKNOWN: Collation = Collation {
        oid: None,
        is_explicit: false,
        within: FieldCollations { bytes: false, icu: false },
    };

    pub fn new(oid: Oid) -> Collation {
        Collation {
            oid: oid.0.try_into().ok(),
            is_explicit: false,
            within: FieldCollations::default(),
        }
    }

    pub fn explicit(self) -> Collation {
        Collation { is_explicit: true, ..self }
    }

    /// What a value takes along into a field or a variable. That is nothing for the database's own.
    pub fn carried(self) -> Option<Collation> {
        Some(Collation { is_explicit: false, ..self }).filter(|&it| it != Collation::default())
    }

    pub fn oid(self) -> Option<Oid> {
        self.oid.map(|it| Oid(it.get()))
    }

    /// What a value of this type has, unless a clause or a column gives it another.
    pub fn of_type(ty: Type) -> Collation {
        match ty.element().unwrap_or(ty) {
            Type::Name => Collation::new(Oid::C_COLLATION),
            _ => Collation::default(),
        }
    }

    /// That of a result. Its type's own counts only if it is not computed from text.
    pub fn of_result(operands: &[Expr], ty: Type) -> Collation {
        match operands.iter().any(|it| it.ty.element().unwrap_or(it.ty).is_string()) {
            true => Collation::of(operands),
            false => Collation::of(operands).meet(Collation::of_type(ty)),
        }
    }

    pub fn of(operands: &[Expr]) -> Collation {
        operands.iter().map(|operand| operand.collation).fold(Collation::default(), Collation::meet)
    }

    /// What a text keeps of it.
    pub fn for_text(self) -> Collation {
        Collation { within: FieldCollations::default(), ..self }
    }

    /// What a row keeps of it.
    pub(super) fn for_row(self) -> Collation {
        let mut within = self.within;
        within.bytes |= self.position() > Some(0);
        within.icu |= self.position().is_none();
        Collation { within, ..Collation::default() }
    }

    fn meet(self, other: Collation) -> Collation {
        let (ours, theirs) = (self.within, other.within);
        let within =
            FieldCollations { bytes: ours.bytes || theirs.bytes, icu: ours.icu || theirs.icu };
        Collation { within, ..self.for_text().prevailing(other.for_text()) }
    }

    fn prevailing(self, other: Collation) -> Collation {
        match (self.position(), other.position()) {
            _ if self == other => self,
            _ if self.is_explicit != other.is_explicit => {
                if self.is_explicit {
                    self
                } else {
                    other
                }
            }
            _ if self == Collation::default() => other,
            _ if other == Collation::default() => self,
            // Those that order by bytes are never in conflict.
            (Some(ours), Some(theirs)) => {
                if ours > theirs {
                    self
                } else {
                    other
                }
            }
            _ => Collation { oid: None, ..self },
        }
    }

    fn position(self) -> Option<usize> {
        BYTE_COLLATIONS.iter().position(|it| Some(it.0) == self.oid())
    }

    /// Whether only the letters of ASCII have a case.
    pub fn is_c(self) -> bool {
        self.position() >= Some(Collation::FIRST_ASCII)
    }
}
