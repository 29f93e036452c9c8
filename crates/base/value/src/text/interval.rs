//! Reading intervals: `1 year 2 mons 3 days 04:05:06 ago`, SQL's `1-2 3 4:05`, ISO's `P1Y2MT3S`.

use super::moment::{Fault, is_separator, take_clock, take_fraction};
use crate::datetime::out_of_range;
use crate::scan::Scanner;
use crate::typmod::field;
use crate::{DAYS_PER_MONTH, Error, Interval, IntervalStyle, Result, SqlState, Type, Typmod};
use crate::{MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND};

#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Years(i64),
    Month,
    Days(i64),
    Micros(i64),
}

const YEAR: Unit = Unit::Years(1);
const WEEK: Unit = Unit::Days(7);
const DAY: Unit = Unit::Days(1);
const HOUR: Unit = Unit::Micros(MICROS_PER_HOUR);
const MINUTE: Unit = Unit::Micros(MICROS_PER_MINUTE);
const SECOND: Unit = Unit::Micros(MICROS_PER_SECOND);

/// No more than this much of a unit's name counts.
const NAME_BYTES_MAX: usize = 10;
const UNITS: [(Unit, &str); 12] = [
    (DAY, "day days d"),
    (HOUR, "hour hours h hr hrs"),
    (MINUTE, "minute minutes m min mins"),
    (SECOND, "second seconds s sec secs"),
    (Unit::Month, "month months mon mons"),
    (YEAR, "year years y yr yrs"),
    (WEEK, "week weeks w"),
    (Unit::Micros(1000), "millisecon ms msec msecs msecond mseconds"),
    (Unit::Micros(1), "microsecon us usec usecs usecond useconds"),
    (Unit::Years(10), "decade decades dec decs"),
    (Unit::Years(100), "century centuries c cent"),
    (Unit::Years(1000), "millennium millennia mil mils"),
];

/// These sums are too wide for any text to overflow.
#[derive(Default)]
struct Sum {
    years: i128,
    months: i128,
    days: i128,
    micros: i128,
    given: [bool; UNITS.len()],
}

impl Interval {
    /// The modifier gives a bare number its unit, as in `INTERVAL '2' DAY`. It is not applied.
    pub fn parse(text: &str, typmod: Typmod, style: IntervalStyle) -> Result<Interval> {
        let refuse = |fault| match fault {
            Fault::Syntax => Error::syntax(SqlState::INVALID_DATETIME_FORMAT, Type::Interval, text),
            Fault::Range => out_of_range("interval"),
            _ => Error::new(
                SqlState::INTERVAL_FIELD_OVERFLOW,
                format!("interval field value out of range: \"{text}\""),
            ),
        };
        let mut sum = Sum::default();
        let scanned = match text.strip_prefix('P') {
            Some(iso) => sum.scan_iso(iso),
            None => sum.scan_words(text, typmod.interval_fields(), style),
        };
        scanned.and_then(|()| sum.total()).map_err(refuse)
    }
}

/// A signed number, as its whole part and its fraction.
fn take_amount(scanner: &mut Scanner, negative: bool, digits: &str) -> Result<(i64, f64), Fault> {
    let whole: i128 = match digits {
        "" if scanner.peek() == Some(b'.') => 0,
        "" => return Err(Fault::Syntax),
        _ => digits.parse().map_err(|_| Fault::Field)?,
    };
    let whole = i64::try_from(if negative { -whole } else { whole }).map_err(|_| Fault::Field)?;
    let fraction = take_fraction(scanner);
    Ok((whole, if negative { -fraction } else { fraction }))
}

/// The same, from a float, which may have an exponent.
fn take_iso_amount(scanner: &mut Scanner) -> Result<(i64, f64), Fault> {
    let start = scanner.rest();
    scanner.eat(b'-');
    scanner.take_while(|byte| byte.is_ascii_digit() || byte == b'.');
    if scanner.eat(b'e') || scanner.eat(b'E') {
        scanner.sign();
        scanner.digits();
    }
    let amount: f64 = start[..start.len() - scanner.rest().len()].parse().or(Err(Fault::Syntax))?;
    if amount.abs() > 1e15 { Err(Fault::Field) } else { Ok((amount as i64, amount.fract())) }
}

/// The hyphen between years and months is no sign.
fn has_one_leading_minus(text: &str) -> bool {
    let is_sign = |pair: &[u8]| pair[1] == b'+' || pair[1] == b'-' && !pair[0].is_ascii_digit();
    text.starts_with('-') && !text.as_bytes().windows(2).any(is_sign)
}

/// The unit of a number that names none: days before a time, and otherwise the type's last field.
fn implied_unit(rest: &str, fields: i32) -> Unit {
    let units = [YEAR, Unit::Month, DAY, HOUR, MINUTE, SECOND];
    let last_field = field::NAMES.iter().rposition(|(bit, _)| fields & bit != 0);
    if !rest.contains(|c: char| c.is_ascii_digit()) {
        last_field.map_or(SECOND, |at| units[at])
    } else {
        DAY
    }
}

impl Sum {
    fn scan_words(&mut self, text: &str, fields: i32, style: IntervalStyle) -> Result<(), Fault> {
        let text = text.trim_matches(|c: char| c.is_ascii() && is_separator(c as u8));
        let ago_at = text.len().saturating_sub(3);
        let mut ago = text.get(ago_at..).is_some_and(|end| end.eq_ignore_ascii_case("ago"));
        let mut scanner = Scanner::new(if ago { &text[..ago_at] } else { text });
        let all_negative = style == IntervalStyle::SqlStandard && has_one_leading_minus(text);
        let mut awaiting_hours = false;
        loop {
            scanner.take_while(is_separator);
            if scanner.is_done() {
                break;
            }
            // It may stand before any field, and negates them all.
            match scanner.letters() {
                "" => {}
                word if word.eq_ignore_ascii_case("ago")
                    && !awaiting_hours
                    && scanner.eat(b' ') =>
                {
                    ago = true;
                    continue;
                }
                _ => return Err(Fault::Syntax),
            }
            let negative = scanner.sign() || all_negative;
            scanner.skip_spaces();
            let digits = scanner.digits();
            let (unit, is_bare) = self.scan_field(&mut scanner, negative, digits, fields)?;
            if awaiting_hours && unit != HOUR {
                return Err(Fault::Syntax);
            }
            awaiting_hours = is_bare;
        }
        if ago {
            for count in [&mut self.years, &mut self.months, &mut self.days, &mut self.micros] {
                *count = -*count;
            }
        }
        if self.given.contains(&true) { Ok(()) } else { Err(Fault::Syntax) }
    }

    /// Adds one field, and says which unit it began with, and whether it was a bare number.
    fn scan_field(
        &mut self,
        scanner: &mut Scanner,
        negative: bool,
        digits: &str,
        fields: i32,
    ) -> Result<(Unit, bool), Fault> {
        let sign = if negative { -1 } else { 1 };
        if !digits.is_empty() && scanner.eat(b':') {
            let start = scanner.rest();
            let (mut hours, [mut minutes, mut seconds, micros]) = take_clock(digits, scanner)?;
            let taken = &start[..start.len() - scanner.rest().len()];
            if fields == field::MINUTE | field::SECOND && !taken.contains([':', '.']) {
                let first = u32::try_from(hours).ok().filter(|&first| first < 60);
                (hours, minutes, seconds) = (0, first.ok_or(Fault::Field)?, minutes);
            }
            self.add(HOUR, (sign * hours, 0.0))?;
            self.add(MINUTE, (sign * i64::from(minutes), 0.0))?;
            self.add(SECOND, (sign * i64::from(seconds), 0.0))?;
            self.add(Unit::Micros(1), (sign * i64::from(micros), 0.0))?;
            return Ok((HOUR, false));
        }
        let amount = take_amount(scanner, negative, digits)?;
        if amount.1 == 0.0 && scanner.eat(b'-') {
            let digits = scanner.digits();
            let months @ 0..12 = take_amount(scanner, false, digits)?.0 else {
                return Err(Fault::Field);
            };
            self.add(
                Unit::Month,
                (amount.0.saturating_mul(12).saturating_add(sign * months), 0.0),
            )?;
            return Ok((Unit::Month, false));
        }
        scanner.take_while(is_separator);
        let word = scanner.letters();
        if word.is_empty() {
            let unit = implied_unit(scanner.rest(), fields);
            return self.add(unit, amount).map(|()| (unit, true));
        }
        let word = &word[..word.len().min(NAME_BYTES_MAX)];
        let is_named = |names: &str| names.split(' ').any(|name| name.eq_ignore_ascii_case(word));
        let (unit, _) = UNITS.iter().find(|(_, names)| is_named(names)).ok_or(Fault::Syntax)?;
        self.add(*unit, amount).map(|()| (*unit, false))
    }

    /// Numbers name their units (`P1Y2M`), or else take them by position: `P0001-02-03T04:05`, or
    /// run together, `P00010203T040506`.
    fn scan_iso(&mut self, text: &str) -> Result<(), Fault> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let date_units = [(b'Y', YEAR), (b'M', Unit::Month), (b'D', DAY), (b'W', WEEK)];
        self.scan_iso_part(date, b'-', 8, &date_units)?;
        self.scan_iso_part(time, b':', 6, &[(b'H', HOUR), (b'M', MINUTE), (b'S', SECOND)])?;
        if text.is_empty() { Err(Fault::Syntax) } else { Ok(()) }
    }

    fn scan_iso_part(
        &mut self,
        text: &str,
        separator: u8,
        run_together_digits: usize,
        units: &[(u8, Unit)],
    ) -> Result<(), Fault> {
        let mut scanner = Scanner::new(text);
        let is_positional = !text.bytes().any(|byte| units.iter().any(|unit| unit.0 == byte));
        let digits = text.trim_start_matches('-').bytes().take_while(u8::is_ascii_digit).count();
        let mut positions = units[..3].iter();
        while !scanner.is_done() {
            let (whole, fraction) = take_iso_amount(&mut scanner)?;
            if is_positional
                && positions.len() == 3
                && digits == run_together_digits
                && scanner.is_done()
            {
                self.include(units[0].1, (whole / 10_000, 0.0));
                self.include(units[1].1, (whole / 100 % 100, 0.0));
                // PostgreSQL takes the fraction of a run-together time for one of a microsecond.
                self.include(
                    units[2].1,
                    (whole % 100, if units[2].1 == DAY { fraction } else { fraction / 1e6 }),
                );
                break;
            }
            let unit = match is_positional {
                true => positions
                    .next()
                    .filter(|_| scanner.is_done() || scanner.eat(separator) && !scanner.is_done()),
                false => units.iter().find(|(letter, _)| scanner.eat(*letter)),
            };
            self.include(unit.ok_or(Fault::Syntax)?.1, (whole, fraction));
        }
        Ok(())
    }

    /// Outside ISO's forms, each unit may be given once.
    fn add(&mut self, unit: Unit, amount: (i64, f64)) -> Result<(), Fault> {
        let at = UNITS.iter().position(|row| row.0 == unit).expect("every unit is listed");
        if std::mem::replace(&mut self.given[at], true) {
            return Err(Fault::Syntax);
        }
        if unit == SECOND && amount.1 != 0.0 {
            // The fraction has spoken for the smaller units.
            self.add(Unit::Micros(1000), (0, 0.0))?;
            self.add(Unit::Micros(1), (0, 0.0))?;
        }
        self.include(unit, amount);
        Ok(())
    }

    /// A fraction spills into the smaller units, except that years stop at months.
    fn include(&mut self, unit: Unit, (whole, fraction): (i64, f64)) {
        let whole = i128::from(whole);
        match unit {
            Unit::Years(years) => {
                self.years += whole * i128::from(years);
                self.months += (fraction * years as f64 * 12.0).round_ties_even() as i128;
            }
            Unit::Month => {
                self.months += whole;
                self.add_days(fraction * DAYS_PER_MONTH as f64);
            }
            Unit::Days(days) => {
                self.days += whole * i128::from(days);
                self.add_days(fraction * days as f64);
            }
            Unit::Micros(micros) => {
                self.micros += whole * i128::from(micros);
                self.add_micros(fraction * micros as f64);
            }
        }
    }

    fn add_days(&mut self, days: f64) {
        self.days += days as i128;
        self.add_micros(days.fract() * MICROS_PER_DAY as f64);
    }

    /// Rounds half toward zero, as PostgreSQL does here.
    fn add_micros(&mut self, micros: f64) {
        self.micros += if micros.fract().abs() > 0.5 { micros.round() } else { micros } as i128;
    }

    fn total(&self) -> Result<Interval, Fault> {
        let narrow = |count: i128| i32::try_from(count).map_err(|_| Fault::Field);
        let months = i64::from(narrow(self.years)?) * 12 + i64::from(narrow(self.months)?);
        Ok(Interval {
            days: narrow(self.days)?,
            micros: self.micros.try_into().map_err(|_| Fault::Field)?,
            months: months.try_into().map_err(|_| Fault::Range)?,
        })
    }
}
