//! Arithmetic with PostgreSQL's choice of scale. Each operation tries `i128`, then big integers,
//! and what is left involves NaN or an infinity.

use std::sync::Arc;

use num_traits::{Signed, ToPrimitive};

use super::{Numeric, Repr, SCALE_MAX, WHOLE_DIGITS_MAX, big_power, small_power};
use crate::{Error, Result, SqlState};

const QUOTIENT_DIGITS_MIN: i64 = 16;
const QUOTIENT_SCALE_MAX: i64 = 1000;

#[derive(Clone, Copy)]
enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Up,
    Down,
}

impl Rounding {
    /// For a positive divisor.
    fn divide<T: Signed + Ord + Clone>(self, dividend: T, divisor: T) -> T {
        let quotient = dividend.clone() / divisor.clone();
        let remainder = dividend - quotient.clone() * divisor.clone();
        let away = match self {
            Rounding::HalfAwayFromZero => remainder.abs() >= divisor - remainder.abs(),
            Rounding::TowardZero => false,
            Rounding::Up => remainder.is_positive(),
            Rounding::Down => remainder.is_negative(),
        };
        if away { quotient + remainder.signum() } else { quotient }
    }
}

impl Numeric {
    pub(super) fn infinity(negative: bool) -> Numeric {
        if negative { Numeric::NEG_INFINITY } else { Numeric::INFINITY }
    }

    pub fn add(&self, other: &Numeric) -> Result<Numeric> {
        if let Some((a, b, scale)) = self.align_small(other)
            && let Some(sum) = a.checked_add(b)
        {
            return Ok(Numeric::new(sum, scale));
        }
        match self.align_big(other) {
            Some((a, b, scale)) => Numeric::from_parts(a + b, scale),
            None if self.is_finite() => Ok(other.clone()),
            None if other.is_finite() || self == other => Ok(self.clone()),
            None => Ok(Numeric::NAN),
        }
    }

    pub fn sub(&self, other: &Numeric) -> Result<Numeric> {
        self.add(&other.neg())
    }

    pub fn mul(&self, other: &Numeric) -> Result<Numeric> {
        let scale = i64::from(self.scale() + other.scale());
        if let (Some((a, _)), Some((b, _))) = (self.small(), other.small())
            && let Some(product) = a.checked_mul(b)
            && scale <= SCALE_MAX
        {
            return Ok(Numeric::new(product, scale as u16));
        }
        if let (Some((a, _)), Some((b, _))) = (self.parts(), other.parts()) {
            let excess = big_power((scale - SCALE_MAX).max(0) as u32);
            let product = Rounding::HalfAwayFromZero.divide(a * b, excess);
            return Numeric::from_parts(product, scale.min(SCALE_MAX));
        }
        if [self, other].iter().any(|factor| factor.is_nan() || factor.is_zero()) {
            return Ok(Numeric::NAN);
        }
        Ok(Numeric::infinity(self.is_negative() != other.is_negative()))
    }

    /// `self` × `factor` + `addend`, exactly. It may lie beyond the type's range, so it is only for a step of a computation.
    pub fn mul_add(&self, factor: &Numeric, addend: &Numeric) -> Result<Numeric> {
        let (operands, product_scale) = ([self, factor, addend], self.scale() + factor.scale());
        if (operands.iter().any(|it| it.small().is_none())
            || i64::from(product_scale.max(addend.scale())) > SCALE_MAX)
            && let [Some((a, _)), Some((b, _)), Some((c, _))] = operands.map(Numeric::parts)
        {
            let scale = product_scale.max(addend.scale());
            let sum =
                a * b * big_power(scale - product_scale) + c * big_power(scale - addend.scale());
            let scale = u16::try_from(scale).map_err(|_| super::overflow())?;
            return Ok(match sum.to_i128() {
                Some(small) => Numeric::new(small, scale),
                None => Numeric(Repr::Big { coefficient: Arc::new(sum), scale }),
            });
        }
        self.mul(factor)?.add(addend)
    }

    /// The `/` operator: at least sixteen significant digits, and no less scale than either side.
    pub fn div(&self, other: &Numeric) -> Result<Numeric> {
        let ((weight, first), (other_weight, other_first)) = (self.leading(), other.leading());
        let quotient_weight = weight - other_weight - i64::from(first <= other_first);
        let scale = (QUOTIENT_DIGITS_MIN - 4 * quotient_weight)
            .max(self.scale().max(other.scale()).into())
            .min(QUOTIENT_SCALE_MAX);
        self.div_to_scale(other, scale as u32)
    }

    pub fn div_to_scale(&self, other: &Numeric, scale: u32) -> Result<Numeric> {
        self.divide(other, scale.min(SCALE_MAX as u32), Rounding::HalfAwayFromZero)
    }

    /// The `div` function: the quotient's whole part.
    pub fn div_trunc(&self, other: &Numeric) -> Result<Numeric> {
        self.divide(other, 0, Rounding::TowardZero)
    }

    fn divide(&self, other: &Numeric, scale: u32, rounding: Rounding) -> Result<Numeric> {
        if self.is_nan() || other.is_nan() {
            return Ok(Numeric::NAN);
        }
        if other.is_zero() {
            return Err(Error::division_by_zero());
        }
        let raise = (scale + other.scale()).saturating_sub(self.scale());
        let lower = self.scale().saturating_sub(scale + other.scale());
        let small = || {
            let (a, b) = (self.small()?.0, other.small()?.0);
            let dividend = a.checked_mul(small_power(raise)? * b.signum())?;
            Some(rounding.divide(dividend, b.checked_mul(small_power(lower)? * b.signum())?))
        };
        if let Some(quotient) = small() {
            return Ok(Numeric::new(quotient, scale as u16));
        }
        match (self.parts(), other.parts()) {
            (Some((a, _)), Some((b, _))) => {
                let dividend = a * b.signum() * big_power(raise);
                let quotient = rounding.divide(dividend, b.abs() * big_power(lower));
                Numeric::from_parts(quotient, scale.into())
            }
            (Some(_), None) => Ok(Numeric::ZERO),
            (None, Some(_)) => Ok(Numeric::infinity(self.is_negative() != other.is_negative())),
            (None, None) => Ok(Numeric::NAN),
        }
    }

    pub fn rem(&self, other: &Numeric) -> Result<Numeric> {
        if other.is_zero() && !self.is_nan() {
            return Err(Error::division_by_zero());
        }
        if let Some((a, b, scale)) = self.align_small(other) {
            return Ok(Numeric::new(a.wrapping_rem(b), scale));
        }
        match self.align_big(other) {
            Some((a, b, scale)) => Numeric::from_parts(a % b, scale),
            None if self.is_finite() && !other.is_nan() => Ok(self.clone()),
            None => Ok(Numeric::NAN),
        }
    }

    #[inline]
    pub fn neg(&self) -> Numeric {
        if let Some((coefficient, scale)) = self.small()
            && let Some(negated) = coefficient.checked_neg()
        {
            return Numeric::new(negated, scale);
        }
        let scale = self.scale() as u16;
        match self.parts().map(|(coefficient, _)| -coefficient) {
            Some(negated) => match negated.to_i128() {
                Some(small) => Numeric::new(small, scale),
                None => Numeric(Repr::Big { coefficient: Arc::new(negated), scale }),
            },
            None if self.is_nan() => Numeric::NAN,
            None => Numeric::infinity(!self.is_negative()),
        }
    }

    pub fn abs(&self) -> Numeric {
        if self.is_negative() { self.neg() } else { self.clone() }
    }

    pub fn signum(&self) -> Numeric {
        if self.is_nan() { Numeric::NAN } else { (self.cmp(&Numeric::ZERO) as i32).into() }
    }

    /// To exactly `scale` digits after the point, or to tens, hundreds and so on if it is negative.
    pub fn round(&self, scale: i32) -> Result<Numeric> {
        self.rescale(scale, Rounding::HalfAwayFromZero)
    }

    pub fn trunc(&self, scale: i32) -> Result<Numeric> {
        self.rescale(scale, Rounding::TowardZero)
    }

    pub fn ceil(&self) -> Result<Numeric> {
        self.rescale(0, Rounding::Up)
    }

    pub fn floor(&self) -> Result<Numeric> {
        self.rescale(0, Rounding::Down)
    }

    /// Without trailing zeros after the point, as `trim_scale` gives it.
    pub fn normalized(&self) -> Numeric {
        let scale = self.with_significant_digits(|digits, whole| digits.len() as i64 - whole);
        self.trunc(scale.unwrap_or(0).max(0) as i32).expect("dropping zeros cannot overflow")
    }

    fn rescale(&self, scale: i32, rounding: Rounding) -> Result<Numeric> {
        let scale = i64::from(scale).clamp(-WHOLE_DIGITS_MAX - 1, SCALE_MAX);
        let gained = scale - i64::from(self.scale());
        if gained == 0 {
            return Ok(self.clone());
        }
        let shift = gained.unsigned_abs() as u32;
        let small = || {
            let (coefficient, factor) = (self.small()?.0, small_power(shift)?);
            let coefficient = match gained {
                0.. => coefficient.checked_mul(factor)?,
                _ => rounding.divide(coefficient, factor),
            };
            Some(Numeric::new(coefficient, scale.try_into().ok()?))
        };
        if let Some(rescaled) = small() {
            return Ok(rescaled);
        }
        match self.parts() {
            Some((big, _)) if gained > 0 => Numeric::from_parts(big * big_power(shift), scale),
            Some((big, _)) => Numeric::from_parts(rounding.divide(big, big_power(shift)), scale),
            None => Ok(self.clone()),
        }
    }

    /// Rounds to `numeric(precision, scale)`, which must be able to hold the result.
    pub(crate) fn fit(&self, precision: i32, scale: i32) -> Result<Numeric> {
        let rounded = self.round(scale)?;
        let whole_max = precision - scale;
        let limit = (whole_max + scale.max(0)).try_into().ok().and_then(small_power);
        let fits = match rounded.small().zip(limit) {
            Some(((coefficient, _), limit)) => -limit < coefficient && coefficient < limit,
            None => rounded
                .with_significant_digits(|digits, whole| {
                    digits.is_empty() || whole <= whole_max.into()
                })
                .unwrap_or(self.is_nan()),
        };
        if fits {
            return Ok(rounded);
        }
        let rule = match whole_max {
            _ if !self.is_finite() => "cannot hold an infinite value".into(),
            0 => "must round to an absolute value less than 1".into(),
            _ => format!("must round to an absolute value less than 10^{whole_max}"),
        };
        Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
            .with_detail(format!("A field with precision {precision}, scale {scale} {rule}.")))
    }

    /// The weight and value of the first digit in base 10,000, from which PostgreSQL estimates the
    /// size of a quotient.
    fn leading(&self) -> (i64, i16) {
        self.with_groups(|weight, groups| (weight, groups.next().unwrap_or(0))).unwrap_or_default()
    }
}
