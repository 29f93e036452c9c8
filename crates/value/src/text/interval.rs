//! Reading intervals: `1 year 2 mons 3 days 04:05:06 ago`, SQL's `1-2 3 4:05`, ISO's `P1Y2MT3S`.

use super::moment::{Fault, take_clock, take_fraction};
use crate::datetime::out_of_range;
use crate::scan::{Scanner, is_space, trim};
use crate::typmod::field;
use crate::{DAYS_PER_MONTH, Error, Interval, Result, SqlState, Type, Typmod};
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

const UNITS: [(Unit, &str); 12] = [
    (DAY, "day days d"),
    (HOUR, "hour hours h hr hrs"),
    (MINUTE, "minute minutes m min mins"),
    (SECOND, "second seconds s sec secs"),
    (Unit::Month, "month months mon mons"),
    (YEAR, "year years y yr yrs"),
    (WEEK, "week weeks w"),
    (Unit::Micros(1000), "millisecond milliseconds ms msec msecs msecond mseconds"),
    (Unit::Micros(1), "microsecond microseconds us usec usecs usecond useconds"),
    (Unit::Years(10), "decade decades dec decs"),
    (Unit::Years(100), "century centuries c cent"),
    (Unit::Years(1000), "millennium millennia mil mils"),
];

/// Each unit may be given once, so these wide sums cannot overflow.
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
    pub fn parse(text: &str, typmod: Typmod) -> Result<Interval> {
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
            None => sum.scan_words(trim(text), typmod.interval_fields()),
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

/// The unit of a number that names none: days before a time, and otherwise the type's last field.
fn implied_unit(rest: &str, fields: i32) -> Unit {
    let units = [YEAR, Unit::Month, DAY, HOUR, MINUTE, SECOND];
    let last_field = field::NAMES.iter().rposition(|(bit, _)| fields & bit != 0);
    if rest.is_empty() { last_field.map_or(SECOND, |at| units[at]) } else { DAY }
}

impl Sum {
    fn scan_words(&mut self, text: &str, fields: i32) -> Result<(), Fault> {
        let ago_at = text.len().saturating_sub(3);
        let ago = text.get(ago_at..).is_some_and(|end| end.eq_ignore_ascii_case("ago"));
        let mut scanner = Scanner::new(if ago { &text[..ago_at] } else { text });
        let mut awaiting_hours = false;
        loop {
            scanner.take_while(|byte| is_space(byte) || byte == b',' || byte == b'@');
            if scanner.is_done() {
                break;
            }
            let negative = scanner.sign();
            scanner.skip_spaces();
            let digits = scanner.digits();
            let named = self.scan_field(&mut scanner, negative, digits, fields)?;
            if awaiting_hours && named != Some(HOUR) {
                return Err(Fault::Syntax);
            }
            awaiting_hours = named.is_none();
        }
        if ago {
            for count in [&mut self.years, &mut self.months, &mut self.days, &mut self.micros] {
                *count = -*count;
            }
        }
        Ok(())
    }

    /// Adds one field, and says which unit it began with, unless it was a bare number.
    fn scan_field(
        &mut self,
        scanner: &mut Scanner,
        negative: bool,
        digits: &str,
        fields: i32,
    ) -> Result<Option<Unit>, Fault> {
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
            return Ok(Some(HOUR));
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
            return Ok(Some(Unit::Month));
        }
        scanner.skip_spaces();
        let word = scanner.letters();
        if word.is_empty() {
            return self.add(implied_unit(scanner.rest(), fields), amount).map(|()| None);
        }
        let is_named = |names: &str| names.split(' ').any(|name| name.eq_ignore_ascii_case(word));
        let (unit, _) = UNITS.iter().find(|(_, names)| is_named(names)).ok_or(Fault::Syntax)?;
        self.add(*unit, amount).map(|()| Some(*unit))
    }

    /// Numbers name their units (`P1Y2M`), or else take them by position (`P0001-02-03T04:05`).
    fn scan_iso(&mut self, text: &str) -> Result<(), Fault> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let date_units = [(b'Y', YEAR), (b'M', Unit::Month), (b'D', DAY), (b'W', WEEK)];
        self.scan_iso_part(date, b'-', &date_units)?;
        self.scan_iso_part(time, b':', &[(b'H', HOUR), (b'M', MINUTE), (b'S', SECOND)])
    }

    fn scan_iso_part(
        &mut self,
        text: &str,
        separator: u8,
        units: &[(u8, Unit)],
    ) -> Result<(), Fault> {
        let mut scanner = Scanner::new(text);
        let is_positional = !text.bytes().any(|byte| byte.is_ascii_alphabetic());
        let mut positions = units[..3].iter();
        while !scanner.is_done() {
            let (negative, digits) = (scanner.eat(b'-'), scanner.digits());
            let amount = take_amount(&mut scanner, negative, digits)?;
            let unit = if is_positional {
                // Run-together forms such as `P00010203` would be mistaken for one large number.
                positions
                    .next()
                    .filter(|_| digits.len() <= 4 && (scanner.is_done() || scanner.eat(separator)))
            } else {
                units.iter().find(|(letter, _)| scanner.eat(*letter))
            };
            self.add(unit.ok_or(Fault::Syntax)?.1, amount)?;
        }
        Ok(())
    }

    /// A fraction spills into the smaller units, except that years stop at months.
    fn add(&mut self, unit: Unit, (whole, fraction): (i64, f64)) -> Result<(), Fault> {
        let at = UNITS.iter().position(|row| row.0 == unit).expect("every unit is listed");
        if std::mem::replace(&mut self.given[at], true) {
            return Err(Fault::Syntax);
        }
        if unit == SECOND && fraction != 0.0 {
            // The fraction has spoken for the smaller units.
            self.add(Unit::Micros(1000), (0, 0.0))?;
            self.add(Unit::Micros(1), (0, 0.0))?;
        }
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
        Ok(())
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
        if !self.given.contains(&true) {
            return Err(Fault::Syntax);
        }
        let narrow = |count: i128| i32::try_from(count).map_err(|_| Fault::Field);
        let months = i64::from(narrow(self.years)?) * 12 + i64::from(narrow(self.months)?);
        Ok(Interval {
            days: narrow(self.days)?,
            micros: self.micros.try_into().map_err(|_| Fault::Field)?,
            months: months.try_into().map_err(|_| Fault::Range)?,
        })
    }
}
