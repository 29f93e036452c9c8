//! Roots, logarithms and powers of exact numbers.
//!
//! Each function first decides how many decimals to give, by PostgreSQL's rule: at least sixteen
//! significant digits, and no fewer decimals than its arguments have. It then computes in big
//! integers scaled by a power of ten, with guard digits, and rounds once.

use std::f64::consts::{LN_10, LOG10_2, LOG10_E};

use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};
use rookery_value::{Error, Numeric, Result};

use super::{bad_logarithm, complex_power, negative_root, out_of_range, zero_to_negative_power};

const SIGNIFICANT_DIGITS_MIN: i64 = 16;
const RESULT_SCALE_MAX: i64 = 1000;
const GUARD_DIGITS: i64 = 24;
const EXPONENT_MAX: f64 = 6000.0;
const INTEGER_DIGITS_MAX: f64 = 131_072.0;

/// A finite number: `units` times ten to the minus `scale`.
#[derive(Clone)]
struct Decimal {
    units: BigInt,
    scale: i64,
}

pub fn sqrt(a: &Numeric) -> Result<Numeric> {
    let Some(x) = Decimal::of(a) else {
        return if a.is_negative() { Err(negative_root()) } else { Ok(a.clone()) };
    };
    // PostgreSQL estimates the size of the root from digits in base 10,000.
    let weight = if a.is_zero() { 0 } else { x.weight().div_euclid(4) };
    square_root(a, result_scale(weight * 2 + 1, x.scale))
}

/// Of a finite number, rounded to `scale` decimals.
pub fn square_root(a: &Numeric, scale: i64) -> Result<Numeric> {
    let x = Decimal::of(a).filter(|x| !x.units.is_negative()).ok_or_else(negative_root)?;
    Decimal { units: x.at(2 * (scale + 1)).sqrt(), scale: scale + 1 }.round(scale)
}

pub fn exp(a: &Numeric) -> Result<Numeric> {
    let Some(x) = Decimal::of(a) else {
        return Ok(if a.is_negative() { Numeric::ZERO } else { a.clone() });
    };
    x.exp(x.scale)
}

pub fn ln(a: &Numeric) -> Result<Numeric> {
    let Some(x) = positive(a)? else { return Ok(a.clone()) };
    let scale = result_scale(x.ln_weight(), x.scale);
    x.ln(scale + GUARD_DIGITS).round(scale)
}

pub fn log(base: &Numeric, a: &Numeric) -> Result<Numeric> {
    if base.is_nan() || a.is_nan() {
        return Ok(Numeric::NAN);
    }
    let (base, x) = match (positive(base)?, positive(a)?) {
        (Some(base), Some(x)) => (base, x),
        (None, None) => return Ok(Numeric::NAN),
        (None, Some(_)) => return Ok(Numeric::ZERO),
        (Some(_), None) => return Ok(Numeric::INFINITY),
    };
    let scale = result_scale(x.ln_weight() - base.ln_weight(), x.scale.max(base.scale));
    let smallness = (-base.ln_weight()).clamp(0, RESULT_SCALE_MAX);
    let working = scale + GUARD_DIGITS + 2 * smallness;
    let divisor = base.ln(working).units;
    if divisor.is_zero() {
        return Err(Error::division_by_zero());
    }
    Decimal { units: x.ln(working).at(2 * working) / divisor, scale: working }.round(scale)
}

pub fn power(base: &Numeric, exponent: &Numeric) -> Result<Numeric> {
    if base.is_zero() && exponent.is_negative() {
        return Err(zero_to_negative_power());
    }
    let whole = !exponent.is_finite() || exponent.normalized().scale() == 0;
    if base.is_negative() && !whole {
        return Err(complex_power());
    }
    let (Some(x), Some(y)) = (Decimal::of(base), Decimal::of(exponent)) else {
        return Ok(power_of_special(base, exponent));
    };
    if let Some(n) = y.at(0).to_i32().filter(|_| whole) {
        return x.integer_power(n, result_scale(0, x.scale));
    }
    if base.is_zero() {
        return x.round(SIGNIFICANT_DIGITS_MIN);
    }
    let magnitude = Decimal { units: x.units.abs(), scale: x.scale };
    let least_scale = x.scale.max(y.scale);
    let product = |digits: i64| {
        let ln = magnitude.ln(digits + GUARD_DIGITS + y.weight().clamp(0, RESULT_SCALE_MAX));
        Decimal { units: ln.units * &y.units, scale: ln.scale + y.scale }
    };
    // A power that is about to overflow needs no more digits than a small one.
    let estimate = product(0).to_f64();
    let weight = if estimate < EXPONENT_MAX { (estimate.max(0.0) * LOG10_E) as i64 } else { 0 };
    let result = product(weight + result_scale(0, least_scale)).exp(least_scale)?;
    Ok(if base.is_negative() && y.at(0).bit(0) { result.neg() } else { result })
}

/// With a NaN or an infinity the result is 0, 1, or another such, and floats have the same rules.
fn power_of_special(base: &Numeric, exponent: &Numeric) -> Numeric {
    match base.to_f64().powf(exponent.to_f64()) {
        f64::INFINITY => Numeric::INFINITY,
        f64::NEG_INFINITY => Numeric::NEG_INFINITY,
        result if result.is_nan() => Numeric::NAN,
        result => Numeric::from(result as i64),
    }
}

/// The argument of a logarithm, unless it is NaN or infinite.
fn positive(a: &Numeric) -> Result<Option<Decimal>> {
    if a.is_zero() || a.is_negative() {
        return Err(bad_logarithm(a.is_zero()));
    }
    Ok(Decimal::of(a))
}

fn result_scale(weight: i64, least: i64) -> i64 {
    (SIGNIFICANT_DIGITS_MIN - weight).max(least).clamp(0, RESULT_SCALE_MAX)
}

fn overflow() -> Error {
    out_of_range("value overflows numeric format")
}

fn power_of_ten(exponent: i64) -> BigInt {
    BigInt::from(10).pow(exponent as u32)
}

/// Changes the unit that a number is counted in, rounding toward zero.
pub fn rescale(units: BigInt, from: i64, to: i64) -> BigInt {
    if to >= from { units * power_of_ten(to - from) } else { units / power_of_ten(from - to) }
}

impl Decimal {
    fn of(numeric: &Numeric) -> Option<Decimal> {
        numeric.parts().map(|(units, scale)| Decimal { units, scale: scale.into() })
    }

    fn at(&self, scale: i64) -> BigInt {
        rescale(self.units.clone(), self.scale, scale)
    }

    fn round(&self, scale: i64) -> Result<Numeric> {
        Numeric::from_parts((self.at(scale + 1) + self.units.signum() * 5) / 10, scale)
    }

    /// Of the magnitude, which may be far beyond a float's range.
    fn log10(&self) -> f64 {
        let shift = self.units.bits().saturating_sub(64);
        let leading = (self.units.magnitude() >> shift).to_f64().unwrap_or_default();
        leading.log10() + shift as f64 * LOG10_2 - self.scale as f64
    }

    fn to_f64(&self) -> f64 {
        10f64.powf(self.log10()) * if self.units.is_negative() { -1.0 } else { 1.0 }
    }

    /// The power of ten of the first digit; zero for zero.
    fn weight(&self) -> i64 {
        if self.units.is_zero() {
            return 0;
        }
        let guess = self.log10().round() as i64;
        guess - i64::from(self.at(-guess).is_zero())
    }

    /// Estimates the weight of the logarithm.
    fn ln_weight(&self) -> i64 {
        let one = power_of_ten(self.scale);
        let excess = Decimal { units: &self.units - &one, scale: self.scale };
        if excess.units.abs() * 10 <= one {
            return excess.weight();
        }
        (self.log10() * LN_10).abs().log10() as i64
    }

    /// Splits off the power of ten, so that the cost depends on `scale` alone.
    fn ln(&self, scale: i64) -> Decimal {
        let (weight, one) = (self.weight(), power_of_ten(scale));
        let units = ln_from_one_to_ten(self.at(scale - weight), &one)
            + ln_from_one_to_ten(&one * 10, &one) * weight;
        Decimal { units, scale }
    }

    /// Halves the exponent until Taylor's series is quick, then squares the sum back up.
    fn exp(&self, least_scale: i64) -> Result<Numeric> {
        let estimate = self.to_f64();
        let weight = (estimate.clamp(-EXPONENT_MAX, EXPONENT_MAX) * LOG10_E) as i64;
        let scale = result_scale(weight, least_scale);
        if estimate.abs() >= EXPONENT_MAX {
            return if estimate > 0.0 {
                Err(overflow())
            } else {
                Numeric::ZERO.round(scale as i32)
            };
        }
        let working = scale + weight.max(0) + GUARD_DIGITS;
        let one = power_of_ten(working);
        let halvings = 10 + estimate.abs().max(1.0).log2() as u32;
        let x = self.at(working) >> halvings;
        let (mut sum, mut term, mut n) = (BigInt::zero(), one.clone(), 0u32);
        while !term.is_zero() {
            sum += &term;
            n += 1;
            term = term * &x / &one / n;
        }
        let units = (0..halvings).fold(sum, |sum, _| &sum * &sum / &one);
        Decimal { units, scale: working }.round(scale)
    }

    /// By repeated squaring, keeping only as many digits as the result can show.
    fn integer_power(&self, n: i32, scale: i64) -> Result<Numeric> {
        let mut result = Decimal { units: BigInt::one(), scale: 0 };
        let weight = if n == 0 { 0.0 } else { self.log10() * f64::from(n) };
        if weight > INTEGER_DIGITS_MAX {
            return Err(overflow());
        }
        if weight < -(scale as f64) - 2.0 {
            return Numeric::ZERO.round(scale as i32);
        }
        let digits = weight as i64 + scale + GUARD_DIGITS;
        for bit in (0..u32::BITS - n.unsigned_abs().leading_zeros()).rev() {
            result = result.times(&result, digits);
            if n.unsigned_abs() >> bit & 1 == 1 {
                result = result.times(self, digits);
            }
        }
        if n < 0 {
            let dividend = rescale(BigInt::one(), 0, result.scale + scale + 1);
            result = Decimal { units: dividend / result.units, scale: scale + 1 };
        }
        result.round(scale)
    }

    fn times(&self, other: &Decimal, digits: i64) -> Decimal {
        let exact = Decimal { units: &self.units * &other.units, scale: self.scale + other.scale };
        let excess = ((exact.units.bits() as f64 * LOG10_2) as i64 - digits).max(0);
        Decimal { units: exact.at(exact.scale - excess), scale: exact.scale - excess }
    }
}

/// Takes roots until `x` is near one, where `ln x = 2 atanh((x - 1) / (x + 1))` converges quickly.
fn ln_from_one_to_ten(x: BigInt, one: &BigInt) -> BigInt {
    const ROOTS: u32 = 8;
    let x = (0..ROOTS).fold(x, |x, _| (x * one).sqrt());
    let mut power = (&x - one) * one / (&x + one);
    let square = &power * &power / one;
    let (mut sum, mut n) = (BigInt::zero(), 1u32);
    while !power.is_zero() {
        sum += &power / n;
        power = power * &square / one;
        n += 2;
    }
    sum << (ROOTS + 1)
}
