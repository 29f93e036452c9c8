//! Reading dates, times and timestamps, which share one loose grammar.
//!
//! The text is scanned into [`Fields`] in whatever order they come, and only then are they given a
//! meaning. An all-numeric date is year first if it starts with three digits, and otherwise month
//! first. Labelled fields, as in `Y2001M12D27`, are left out.

use crate::scan::{Scanner, is_space};
use crate::{Date, Error, MICROS_PER_SECOND, Result, Settings, SqlState, Time, TimeZone};
use crate::{MICROS_PER_DAY, Timestamp, Type, Value, ZonedTime};

const MONTHS: &str =
    "january february march april may june july august september october november december";
/// Words that are allowed and say nothing.
const FILLERS: &str = "t at on sun sunday mon monday tue tues tuesday wed weds wednesday \
                       thu thur thurs thursday fri friday sat saturday";
const OFFSET_HOURS_MAX: u32 = 15;

pub(super) enum Fault {
    Syntax,
    Field,
    /// A month or day so large that the two may have been swapped.
    FieldOrder,
    Offset,
    Range,
    Other(Error),
}

#[derive(Default)]
struct Fields<'a> {
    /// The numbers of the date, as written.
    numbers: [&'a str; 3],
    number_count: usize,
    /// They were written as one, so DateStyle has no say in their order.
    is_compact: bool,
    month_name: Option<u32>,
    date: Option<Date>,
    /// Hour, minute, second and microsecond.
    clock: Option<[u32; 4]>,
    afternoon: Option<bool>,
    before_christ: Option<bool>,
    east_seconds: Option<i32>,
    zone: Option<TimeZone>,
}

pub(super) fn parse(text: &str, ty: Type, settings: &Settings) -> Result<Value> {
    let name = match ty {
        Type::Timestamptz => "timestamp with time zone",
        Type::Timetz => "time with time zone",
        _ => ty.name(),
    };
    let overflow = |what: &str| {
        Error::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{what} out of range: \"{text}\""))
    };
    read(text, ty, settings).map_err(|fault| match fault {
        Fault::Syntax => Error::syntax(SqlState::INVALID_DATETIME_FORMAT, name, text),
        Fault::Field => overflow("date/time field value"),
        Fault::FieldOrder => overflow("date/time field value")
            .with_hint("Perhaps you need a different \"datestyle\" setting."),
        Fault::Range => overflow(if ty == Type::Date { "date" } else { "timestamp" }),
        Fault::Offset => Error::new(
            SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            format!("time zone displacement out of range: \"{text}\""),
        ),
        Fault::Other(error) => error,
    })
}

fn read(text: &str, ty: Type, settings: &Settings) -> Result<Value, Fault> {
    let mut fields = Fields::default();
    let mut scanner = Scanner::new(text);
    loop {
        scanner.take_while(is_separator);
        match scanner.peek() {
            None => break,
            Some(b'0'..=b'9') => fields.scan_number(&mut scanner, ty)?,
            Some(b'+' | b'-') => fields.scan_signed(&mut scanner)?,
            Some(_) => fields.scan_word(&mut scanner, settings)?,
        }
    }
    let time = fields.time()?;
    if matches!(ty, Type::Time | Type::Timetz) {
        let time = time.ok_or(Fault::Syntax)?;
        let seconds_west = fields.seconds_west(time, settings)?;
        return Ok(if ty == Type::Time {
            time.into()
        } else {
            ZonedTime { time, seconds_west }.pack().into()
        });
    }
    let date = fields.date(settings)?;
    if ty == Type::Date {
        return Ok(if date.is_finite() {
            Date::checked(date.0.into()).or(Err(Fault::Range))?
        } else {
            date
        }
        .into());
    }
    let local = Timestamp::local(date, time.unwrap_or(Time(0))).map_err(|_| Fault::Range)?;
    let timestamp = match (ty, fields.east_seconds) {
        (Type::Timestamp, _) => local.plus_micros(0),
        (_, Some(east)) => local.plus_micros(-i64::from(east) * MICROS_PER_SECOND),
        (_, None) => fields.zone.as_ref().unwrap_or(&settings.zone).to_utc(local),
    };
    timestamp.map(Value::Timestamp).map_err(|_| Fault::Range)
}

/// Between fields, all punctuation that cannot begin a number says nothing.
pub(super) fn is_separator(byte: u8) -> bool {
    is_space(byte) || byte.is_ascii_punctuation() && !b"+-.".contains(&byte)
}

fn set<T>(field: &mut Option<T>, value: T) -> Result<(), Fault> {
    field.replace(value).map_or(Ok(()), |_| Err(Fault::Syntax))
}

fn number(digits: &str) -> Result<u32, Fault> {
    let fault = if digits.is_empty() { Fault::Syntax } else { Fault::Field };
    digits.parse::<i32>().map(i32::cast_unsigned).map_err(|_| fault)
}

/// The number after a colon, which may be left out.
fn take_part(scanner: &mut Scanner) -> Result<u32, Fault> {
    match scanner.digits() {
        "" => Ok(0),
        digits => number(digits),
    }
}

fn month_named(word: &str) -> Option<u32> {
    let abbreviates = |month: &str| {
        let lengths = [3, month.len(), if month == "september" { 4 } else { 3 }];
        lengths.iter().any(|&length| month[..length].eq_ignore_ascii_case(word))
    };
    MONTHS.split(' ').position(abbreviates).map(|at| at as u32 + 1)
}

/// Takes a point and its digits, if they come next.
pub(super) fn take_fraction(scanner: &mut Scanner) -> f64 {
    let start = scanner.rest();
    if !scanner.eat(b'.') {
        return 0.0;
    }
    start[..=scanner.digits().len()].parse().unwrap_or(0.0)
}

fn take_micros(scanner: &mut Scanner) -> u32 {
    (take_fraction(scanner) * 1e6).round_ties_even() as u32
}

/// Takes the rest of `h:m`, `h:m:s.f` or `m:s.f`, after the first colon. Gives the hours apart,
/// because an interval may have very many.
pub(super) fn take_clock(first: &str, scanner: &mut Scanner) -> Result<(i64, [u32; 3]), Fault> {
    let second = take_part(scanner)?;
    let (hours, minutes, seconds) = match scanner.peek() {
        Some(b'.') => ("0", number(first)?, second),
        _ if scanner.eat(b':') => (first, second, take_part(scanner)?),
        _ => (first, second, 0),
    };
    if minutes > 59 || seconds > 60 {
        return Err(Fault::Field);
    }
    Ok((hours.parse().map_err(|_| Fault::Field)?, [minutes, seconds, take_micros(scanner)]))
}

impl<'a> Fields<'a> {
    fn has_date(&self) -> bool {
        let has_day_of_year =
            self.month_name.is_none() && matches!(self.numbers.map(str::len), [(3..), 3, 0]);
        self.date.is_some()
            || has_day_of_year
            || self.number_count + usize::from(self.month_name.is_some()) >= 3
    }

    fn push_number(&mut self, digits: &'a str) -> Result<(), Fault> {
        if self.has_date() || digits.is_empty() {
            return Err(Fault::Syntax);
        }
        self.numbers[self.number_count] = digits;
        self.number_count += 1;
        Ok(())
    }

    fn scan_number(&mut self, scanner: &mut Scanner<'a>, ty: Type) -> Result<(), Fault> {
        let digits = scanner.digits();
        if scanner.eat(b':') {
            let (hours, [minute, second, micro]) = take_clock(digits, scanner)?;
            let hour = hours.try_into().map_err(|_| Fault::Field)?;
            return set(&mut self.clock, [hour, minute, second, micro]);
        }
        let starts_date = matches!(scanner.peek(), Some(b'-' | b'/'));
        let is_clock = self.has_date() || matches!(ty, Type::Time | Type::Timetz) && !starts_date;
        match digits.len() {
            4 | 6 if is_clock => {
                let pair = |at: usize| digits.get(at..at + 2).map_or(Ok(0), number);
                set(&mut self.clock, [pair(0)?, pair(2)?, pair(4)?, take_micros(scanner)])
            }
            length @ 6.. if !starts_date && self.number_count == 0 && self.month_name.is_none() => {
                let (year, rest) = digits.split_at(length - 4);
                let year_first = year.len() > 2;
                self.is_compact = true;
                let [a, b, c] = [year, &rest[..2], &rest[2..]];
                let numbers = if year_first { [a, b, c] } else { [b, c, a] };
                numbers.into_iter().try_for_each(|digits| self.push_number(digits))
            }
            _ => {
                self.push_number(digits)?;
                self.scan_rest_of_date(scanner)
            }
        }
    }

    fn scan_rest_of_date(&mut self, scanner: &mut Scanner<'a>) -> Result<(), Fault> {
        while !self.has_date() && (scanner.eat(b'-') || scanner.eat(b'/') || scanner.eat(b'.')) {
            match scanner.letters() {
                "" => self.push_number(scanner.digits())?,
                _ if self.number_count > 1 => return Err(Fault::Syntax),
                word => set(&mut self.month_name, month_named(word).ok_or(Fault::Syntax)?)?,
            }
            // It may end with one more of its marks, which is then no sign or point.
            if let [b'-' | b'.', rest @ ..] = scanner.rest().as_bytes()
                && self.has_date()
                && rest.first().copied().is_none_or(is_separator)
            {
                scanner.take_char();
            }
        }
        Ok(())
    }

    fn scan_signed(&mut self, scanner: &mut Scanner) -> Result<(), Fault> {
        let negative = scanner.sign();
        scanner.skip_spaces();
        let digits = scanner.digits();
        if digits.is_empty() && negative && scanner.letters().eq_ignore_ascii_case("infinity") {
            return set(&mut self.date, Date::NEG_INFINITY);
        }
        let mut parts = [number(digits)?, 0, 0];
        if digits.len() > 2 && scanner.peek() != Some(b':') {
            parts = [parts[0] / 100, parts[0] % 100, 0];
        }
        for part in &mut parts[1..] {
            if scanner.eat(b':') {
                *part = take_part(scanner)?;
            }
        }
        let [hours @ ..=OFFSET_HOURS_MAX, minutes @ ..60, seconds @ ..60] = parts else {
            return Err(Fault::Offset);
        };
        let seconds = (hours * 3600 + minutes * 60 + seconds) as i32;
        self.set_offset(if negative { -seconds } else { seconds })
    }

    fn set_offset(&mut self, east_seconds: i32) -> Result<(), Fault> {
        if self.zone.is_some() {
            Err(Fault::Syntax)
        } else {
            set(&mut self.east_seconds, east_seconds)
        }
    }

    fn scan_word(&mut self, scanner: &mut Scanner<'a>, settings: &Settings) -> Result<(), Fault> {
        let start = *scanner;
        let word = smol_str::StrExt::to_ascii_lowercase_smolstr(scanner.letters());
        let now =
            || settings.zone.to_local(settings.now).map(Timestamp::split).map_err(Fault::Other);
        match word.as_str() {
            "" => Err(Fault::Syntax),
            "t" => Ok(()),
            "j" | "jd" | "julian" => self.scan_julian_day(scanner),
            "y" if self.clock.is_none() && !self.has_date() => {
                Err(Fault::Other(Error::unsupported("a date with labelled fields")))
            }
            "d" | "h" | "m" | "mm" | "s" | "y" => Err(Fault::Syntax),
            "z" => self.set_offset(0),
            "dst" => Err(Fault::Other(Error::unsupported("DST after a time zone"))),
            "am" | "pm" => set(&mut self.afternoon, word == "pm"),
            "ad" | "bc" => set(&mut self.before_christ, word == "bc"),
            "infinity" => set(&mut self.date, Date::INFINITY),
            "allballs" => set(&mut self.clock, [0; 4]).and(self.set_offset(0)),
            "epoch" => {
                set(&mut self.date, Timestamp::from_unix_micros(0).split().0)?;
                set(&mut self.clock, [0; 4])?;
                self.set_offset(0)
            }
            "yesterday" => set(&mut self.date, Date(now()?.0.0.saturating_sub(1))),
            "today" => set(&mut self.date, now()?.0),
            "tomorrow" => set(&mut self.date, Date(now()?.0.0.saturating_add(1))),
            "now" => {
                let (date, time) = now()?;
                set(&mut self.date, date)?;
                set(&mut self.clock, time.clock().into())?;
                self.set_offset(settings.zone.offset_at(settings.now))
            }
            word if FILLERS.split(' ').any(|filler| filler == word) => Ok(()),
            word => match month_named(word) {
                Some(_) if !self.admits_month_name() && !settings.is_year_first => {
                    Err(Fault::Syntax)
                }
                Some(month) => {
                    set(&mut self.month_name, month).and(self.scan_rest_of_date(scanner))
                }
                None => {
                    *scanner = start;
                    self.scan_zone(scanner)
                }
            },
        }
    }

    /// A short number that came first was taken for the month, and must now do for the day.
    fn admits_month_name(&self) -> bool {
        match self.numbers[..self.number_count] {
            [day] if day.len() <= 2 => matches!(number(day), Ok(1..=31)),
            [month, _] => month.len() > 2,
            _ => true,
        }
    }

    fn scan_julian_day(&mut self, scanner: &mut Scanner) -> Result<(), Fault> {
        scanner.skip_spaces();
        let date = Date::checked(i64::from(number(scanner.digits())?) - Date::JULIAN_EPOCH);
        set(&mut self.date, date.or(Err(Fault::Range))?)?;
        if scanner.peek() != Some(b'.') {
            return Ok(());
        }
        let time = Time((take_fraction(scanner) * MICROS_PER_DAY as f64) as i64);
        set(&mut self.clock, time.clock().into())
    }

    /// The offset of a time of day. Without a date it is today's, but a place must come with a date.
    fn seconds_west(&self, time: Time, settings: &Settings) -> Result<i64, Fault> {
        let date = match &self.zone {
            _ if self.number_count > 0 || self.date.is_some() => self.date(settings)?,
            Some(zone) if zone.needs_date() => return Err(Fault::Syntax),
            _ => settings.zone.to_local(settings.now).map_err(Fault::Other)?.split().0,
        };
        if let Some(east) = self.east_seconds {
            return Ok(-i64::from(east));
        }
        let local = Timestamp::new(date, time).map_err(Fault::Other)?;
        let utc =
            self.zone.as_ref().unwrap_or(&settings.zone).to_utc(local).map_err(Fault::Other)?;
        Ok((utc.0 - local.0) / MICROS_PER_SECOND)
    }

    fn scan_zone(&mut self, scanner: &mut Scanner) -> Result<(), Fault> {
        // Only these can follow the first word of a longer name.
        let mut word = *scanner;
        word.letters();
        let name = match word.peek() {
            Some(b'/' | b'+' | b'-' | b'0'..=b'9') => {
                scanner.take_while(|b| b.is_ascii_alphanumeric() || b"/_+-:".contains(&b))
            }
            _ => scanner.letters(),
        };
        let is_word = name.bytes().all(|byte| byte.is_ascii_alphabetic());
        let is_expected = self.has_date() || self.clock.is_some();
        match TimeZone::in_expression(&name.to_ascii_lowercase()) {
            Ok(zone) if self.east_seconds.is_none() => set(&mut self.zone, zone),
            Err(error) if !is_word && is_expected => Err(Fault::Other(error)),
            _ => Err(Fault::Syntax),
        }
    }

    fn time(&self) -> Result<Option<Time>, Fault> {
        let Some([hour, minute, second, micro]) = self.clock else { return Ok(None) };
        let hour = match self.afternoon {
            Some(_) if hour > 12 => return Err(Fault::Field),
            Some(afternoon) => hour % 12 + if afternoon { 12 } else { 0 },
            None => hour,
        };
        Time::from_clock(hour, minute, second, micro).map(Some).ok_or(Fault::Field)
    }

    fn date(&self, settings: &Settings) -> Result<Date, Fault> {
        let (year, month, day) =
            match (self.date, self.month_name, &self.numbers[..self.number_count]) {
                (Some(date), None, []) => return Ok(date),
                (None, Some(month), &[year, day])
                    if year.len() > 2 || settings.is_year_first && day.len() <= 2 =>
                {
                    (year, month, day)
                }
                (None, Some(month), &[day, year]) => (year, month, day),
                (None, None, &[year, month, day])
                    if year.len() > 2 || settings.is_year_first && !self.is_compact =>
                {
                    (year, number(month)?, day)
                }
                (None, None, &[day, month, year]) if settings.is_day_first && !self.is_compact => {
                    (year, number(month)?, day)
                }
                (None, None, &[month, day, year]) => (year, number(month)?, day),
                (None, None, &[year, day]) if year.len() > 2 && day.len() == 3 => {
                    let january = Date::from_civil(self.year(year)?, 1, 1).ok_or(Fault::Range)?;
                    let day @ 1..=366 = number(day)? else { return Err(Fault::Syntax) };
                    return Date::checked(i64::from(january.0) + i64::from(day) - 1)
                        .or(Err(Fault::Range));
                }
                _ => return Err(Fault::Syntax),
            };
        let (year, day) = (self.year(year)?, number(day)?);
        if !(1..=12).contains(&month) || !(1..=31).contains(&day) {
            return Err(Fault::FieldOrder);
        }
        if day > Date::days_in_month(year, month) {
            return Err(Fault::Field);
        }
        // The evening before the first date may be within range in UTC.
        let eve =
            ((year, month, day) == (-4713, 11, 23)).then_some(Date(-Date::JULIAN_EPOCH as i32 - 1));
        Date::from_civil(year, month, day).or(eve).ok_or(Fault::Range)
    }

    fn year(&self, digits: &str) -> Result<i32, Fault> {
        match (number(digits)? as i32, self.before_christ == Some(true)) {
            (year @ ..70, false) if digits.len() <= 2 => Ok(2000 + year),
            (year, false) if digits.len() <= 2 => Ok(1900 + year),
            (0, _) => Err(Fault::Field),
            (year, before_christ) => Ok(if before_christ { 1 - year } else { year }),
        }
    }
}
