//! Exact decimals: an integer coefficient, and a scale that counts the digits after the point.
//!
//! The scale is part of what is shown (1.50) but not of what is compared. A coefficient that fits
//! an `i128` is always held inline, and every operation tries that first, so money never allocates.

mod arithmetic;
mod digits;

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, SqlState};

const WHOLE_DIGITS_MAX: i64 = 131_072;
const SCALE_MAX: i64 = 16_383;

#[derive(Clone, Serialize, Deserialize)]
pub struct Numeric(Repr);

#[derive(Clone, Serialize, Deserialize)]
enum Repr {
    /// In halves, since the alignment of an `i128` would make every `Value` larger.
    Small {
        low: u64,
        high: i64,
        scale: u16,
    },
    Big {
        coefficient: Arc<BigInt>,
        scale: u16,
    },
    NegInfinity,
    Infinity,
    NaN,
}

const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

fn small_power(exponent: u32) -> Option<i128> {
    POWERS_OF_TEN.get(exponent as usize).copied()
}

fn big_power(exponent: u32) -> BigInt {
    BigInt::from(10).pow(exponent)
}

fn overflow() -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

impl Numeric {
    pub const ZERO: Numeric = Numeric::new(0, 0);
    pub const NAN: Numeric = Numeric(Repr::NaN);
    pub const INFINITY: Numeric = Numeric(Repr::Infinity);
    pub const NEG_INFINITY: Numeric = Numeric(Repr::NegInfinity);

    #[inline]
    pub(crate) const fn new(coefficient: i128, scale: u16) -> Numeric {
        Numeric(Repr::Small { low: coefficient as u64, high: (coefficient >> 64) as i64, scale })
    }

    /// `coefficient` × 10^-`scale`. A negative scale is multiplied out.
    pub fn from_parts(mut coefficient: BigInt, scale: i64) -> Result<Numeric> {
        if scale > SCALE_MAX {
            return Err(overflow());
        }
        if scale < 0 && coefficient.sign() != Sign::NoSign {
            if scale < -WHOLE_DIGITS_MAX {
                return Err(overflow());
            }
            coefficient *= big_power(-scale as u32);
        }
        let scale = scale.max(0) as u16;
        if let Some(small) = coefficient.to_i128() {
            return Ok(Numeric::new(small, scale));
        }
        // A digit takes over three bits, which spares nearly every number the exact test.
        let digits_max = WHOLE_DIGITS_MAX as u32 + u32::from(scale);
        if coefficient.bits() > 3 * u64::from(digits_max)
            && coefficient.magnitude() >= big_power(digits_max).magnitude()
        {
            return Err(overflow());
        }
        Ok(Numeric(Repr::Big { coefficient: Arc::new(coefficient), scale }))
    }

    /// The coefficient and the scale, if finite.
    pub fn parts(&self) -> Option<(BigInt, u32)> {
        let coefficient = match &self.0 {
            Repr::Big { coefficient, .. } => BigInt::clone(coefficient),
            _ => self.small()?.0.into(),
        };
        Some((coefficient, self.scale()))
    }

    #[inline]
    pub fn small(&self) -> Option<(i128, u16)> {
        let Repr::Small { low, high, scale } = self.0 else { return None };
        Some((i128::from(high) << 64 | i128::from(low), scale))
    }

    /// Both coefficients at the larger scale, if they fit.
    #[inline]
    fn align_small(&self, other: &Numeric) -> Option<(i128, i128, u16)> {
        let ((a, a_scale), (b, b_scale)) = (self.small()?, other.small()?);
        let factor = || small_power(a_scale.abs_diff(b_scale).into());
        Some(match a_scale.cmp(&b_scale) {
            Ordering::Equal => (a, b, a_scale),
            Ordering::Less => (a.checked_mul(factor()?)?, b, b_scale),
            Ordering::Greater => (a, b.checked_mul(factor()?)?, a_scale),
        })
    }

    /// Both coefficients at the larger scale, if they are finite.
    fn align_big(&self, other: &Numeric) -> Option<(BigInt, BigInt, i64)> {
        let ((a, a_scale), (b, b_scale)) = (self.parts()?, other.parts()?);
        let scale = a_scale.max(b_scale);
        Some((a * big_power(scale - a_scale), b * big_power(scale - b_scale), scale.into()))
    }

    #[inline]
    pub fn scale(&self) -> u32 {
        match self.0 {
            Repr::Small { scale, .. } | Repr::Big { scale, .. } => scale.into(),
            _ => 0,
        }
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, Repr::NaN)
    }

    pub fn is_finite(&self) -> bool {
        matches!(self.0, Repr::Small { .. } | Repr::Big { .. })
    }

    pub fn is_zero(&self) -> bool {
        matches!(self.0, Repr::Small { low: 0, high: 0, .. })
    }

    pub fn is_negative(&self) -> bool {
        match &self.0 {
            Repr::Small { high, .. } => *high < 0,
            Repr::Big { coefficient, .. } => coefficient.sign() == Sign::Minus,
            Repr::NegInfinity => true,
            Repr::Infinity | Repr::NaN => false,
        }
    }

    /// Rounded half away from zero, if that fits.
    pub fn to_i64(&self) -> Option<i64> {
        self.round(0).ok()?.small()?.0.try_into().ok()
    }

    /// Roughly what it takes to hold or to show, beyond the size of a `Numeric`.
    pub(crate) fn extra_bytes(&self) -> usize {
        let bits = if let Repr::Big { coefficient, .. } = &self.0 { coefficient.bits() } else { 0 };
        (bits as usize / 8).max(self.scale() as usize)
    }

    fn rank(&self) -> u8 {
        match self.0 {
            Repr::NegInfinity => 0,
            Repr::Small { .. } | Repr::Big { .. } => 1,
            Repr::Infinity => 2,
            Repr::NaN => 3,
        }
    }
}

macro_rules! from_integers {
    ($($integer:ty),*) => {$(
        impl From<$integer> for Numeric {
            #[inline]
            fn from(integer: $integer) -> Numeric {
                Numeric::new(integer.into(), 0)
            }
        }
    )*};
}

from_integers!(i32, i64, u64, i128);

impl Ord for Numeric {
    fn cmp(&self, other: &Numeric) -> Ordering {
        if let Some((a, b, _)) = self.align_small(other) {
            return a.cmp(&b);
        }
        self.align_big(other).map_or(self.rank().cmp(&other.rank()), |(a, b, _)| a.cmp(&b))
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Numeric) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Numeric) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.rank(), self.is_negative()).hash(state);
        self.with_significant_digits(|digits, whole_digits| (digits, whole_digits).hash(state));
    }
}
