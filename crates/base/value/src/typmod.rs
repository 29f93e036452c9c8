//! Type modifiers, such as the 10 of `varchar(10)`, packed into the integer that drivers decode.

use serde::{Deserialize, Serialize};

use crate::embedding::DIMENSIONS_MAX;
use crate::{Error, Result, SqlState, Type};

/// PostgreSQL counts a value's length word in the modifier of strings and numerics.
const HEADER: i32 = 4;
const CHARACTERS_MAX: i32 = 10_485_760;
const NUMERIC_PRECISION_MAX: i32 = 1000;
const SECOND_DIGITS_MAX: i32 = 6;

/// The fields of an interval, as the grammar numbers them in its modifier.
pub(crate) mod field {
    pub const MONTH: i32 = 1 << 1;
    pub const YEAR: i32 = 1 << 2;
    pub const DAY: i32 = 1 << 3;
    pub const HOUR: i32 = 1 << 10;
    pub const MINUTE: i32 = 1 << 11;
    pub const SECOND: i32 = 1 << 12;
    pub const ALL: i32 = 0x7fff;
    pub const NAMES: [(i32, &str); 6] = [
        (YEAR, "year"),
        (MONTH, "month"),
        (DAY, "day"),
        (HOUR, "hour"),
        (MINUTE, "minute"),
        (SECOND, "second"),
    ];
}

/// The modifier of an array is that of its items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Typmod(pub i32);

impl Default for Typmod {
    fn default() -> Typmod {
        Typmod::NONE
    }
}

impl Typmod {
    pub const NONE: Typmod = Typmod(-1);

    /// Checks and packs the arguments that the grammar found after a type's name.
    pub fn new(ty: Type, arguments: &[i32]) -> Result<Typmod> {
        let invalid = |message: String| Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        let ty = ty.element().unwrap_or(ty);
        let name = if ty == Type::Bpchar { "char" } else { ty.name() };
        match (ty, arguments) {
            (_, []) => Ok(Typmod::NONE),
            (Type::Varchar | Type::Bpchar, &[length]) => match length {
                ..1 => invalid(format!("length for type {name} must be at least 1")),
                1..=CHARACTERS_MAX => Ok(Typmod(length + HEADER)),
                _ => invalid(format!("length for type {name} cannot exceed {CHARACTERS_MAX}")),
            },
            (Type::Bit | Type::Varbit, &[length @ 1..=CHARACTERS_MAX]) => Ok(Typmod(length)),
            (Type::Bit | Type::Varbit, _) => {
                invalid(format!("length for type {name} must be between 1 and {CHARACTERS_MAX}"))
            }
            (Type::Vector, &[count @ 1..=i32::MAX]) if count as usize <= DIMENSIONS_MAX => {
                Ok(Typmod(count))
            }
            (Type::Vector, _) => invalid(format!(
                "dimensions for type vector must be between 1 and {DIMENSIONS_MAX}"
            )),
            (Type::Numeric, &[precision]) => Typmod::new(ty, &[precision, 0]),
            (Type::Numeric, &[precision, scale]) => {
                let max = NUMERIC_PRECISION_MAX;
                if !(1..=max).contains(&precision) {
                    invalid(format!("NUMERIC precision {precision} must be between 1 and {max}"))
                } else if !(-max..=max).contains(&scale) {
                    invalid(format!("NUMERIC scale {scale} must be between -{max} and {max}"))
                } else {
                    Ok(Typmod((precision << 16 | scale & 0x7ff) + HEADER))
                }
            }
            (
                Type::Time | Type::Timetz | Type::Timestamp | Type::Timestamptz,
                &[digits @ 0..=i32::MAX],
            ) => Ok(Typmod(digits.min(SECOND_DIGITS_MAX))),
            (Type::Interval, &[field::ALL]) => Ok(Typmod::NONE),
            (Type::Interval, &[fields @ 0..field::ALL]) => Ok(Typmod(fields << 16 | 0xffff)),
            (Type::Interval, &[fields @ 0..=field::ALL, digits @ 0..=i32::MAX]) => {
                Ok(Typmod(fields << 16 | digits.min(SECOND_DIGITS_MAX)))
            }
            (Type::Numeric, _) => invalid("invalid NUMERIC type modifier".into()),
            (Type::Varchar | Type::Bpchar | Type::Interval, _)
            | (Type::Time | Type::Timetz | Type::Timestamp | Type::Timestamptz, _) => {
                invalid("invalid type modifier".into())
            }
            _ => Err(Error::new(
                SqlState::SYNTAX_ERROR,
                format!("type modifier is not allowed for type \"{name}\""),
            )),
        }
    }

    pub const fn is_none(self) -> bool {
        self.0 < 0
    }

    /// The n of `varchar(n)` and `char(n)`.
    pub fn characters(self) -> Option<usize> {
        (self.0 >= HEADER).then(|| (self.0 - HEADER) as usize)
    }

    /// The p and s of `numeric(p, s)`.
    pub fn precision_and_scale(self) -> Option<(i32, i32)> {
        let packed = (self.0 >= HEADER).then(|| self.0 - HEADER)?;
        Some((packed >> 16, ((packed & 0x7ff) ^ 0x400) - 0x400))
    }

    /// The p of `timestamp(p)`, `time(p)` and `interval(p)`.
    pub fn second_digits(self) -> Option<u32> {
        let digits = self.0 & 0xffff;
        (!self.is_none() && digits <= SECOND_DIGITS_MAX).then_some(digits as u32)
    }

    pub(crate) fn interval_fields(self) -> i32 {
        if self.is_none() { field::ALL } else { self.0 >> 16 }
    }
}

impl Type {
    /// What `format_type` says, such as `character varying(10)[]`.
    pub fn format(self, typmod: Typmod) -> String {
        let digits = typmod.second_digits().map_or(String::new(), |digits| format!("({digits})"));
        match (self, typmod.characters(), typmod.precision_and_scale()) {
            (Type::Array(element), ..) => element.ty().format(typmod) + "[]",
            (Type::Varchar | Type::Bpchar, Some(length), _) => format!("{self}({length})"),
            (Type::Bpchar, None, _) => "bpchar".into(),
            (Type::Bit | Type::Varbit | Type::Vector, ..) if !typmod.is_none() => {
                format!("{self}({})", typmod.0)
            }
            (Type::Bit, ..) => "\"bit\"".into(),
            (Type::Numeric, _, Some((precision, scale))) => format!("numeric({precision},{scale})"),
            (Type::Time, ..) => format!("time{digits} without time zone"),
            (Type::Timetz, ..) => format!("time{digits} with time zone"),
            (Type::Timestamp, ..) => format!("timestamp{digits} without time zone"),
            (Type::Timestamptz, ..) => format!("timestamp{digits} with time zone"),
            (Type::Interval, ..) => {
                let fields = typmod.interval_fields();
                let mut names = field::NAMES
                    .iter()
                    .filter(|(bit, _)| fields != field::ALL && fields & bit != 0)
                    .map(|(_, name)| name);
                match (names.next(), names.next_back()) {
                    (Some(first), Some(last)) => format!("interval {first} to {last}{digits}"),
                    (Some(only), None) => format!("interval {only}{digits}"),
                    (None, _) => format!("interval{digits}"),
                }
            }
            _ => self.to_string(),
        }
    }
}
