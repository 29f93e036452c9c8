//! `to_date` and `to_timestamp`. Like PostgreSQL's, they are loose about blanks and separators,
//! and strict about the range of each field.

use rookery_value::cast::{CastContext, apply_typmod};
use rookery_value::{Date, Error, Result, SqlState, Time, TimeZone, Timestamp, Type, Typmod};

use super::template::{Keyword, MONTHS, ROMAN_MONTHS, Token, WEEKDAYS, tokens};
use super::{iso_weekday, overflow};
use crate::argument::{pure, with};
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    r.function(
        "to_date(text, text) -> date",
        pure!(|text: &str, template: &str| Fields::read(text, template)?.resolve(text)?.0),
    )
    .stable();
    r.function(
        "to_timestamp(text, text) -> timestamptz",
        with!(_, context, |text: &str, template: &str| {
            let fields = Fields::read(text, template)?;
            let (date, time) = fields.resolve(text)?;
            let zone = fields.zone().unwrap_or_else(|| context.settings().zone.clone());
            let instant = zone.to_utc(Timestamp::new(date, time)?)?.into();
            let precision = fields.second_digits.map_or(Typmod::NONE, Typmod);
            apply_typmod(instant, Type::Timestamptz, precision, CastContext::Explicit)?
        }),
    )
    .stable();
}

/// A field that the template lacks is zero.
#[derive(Default)]
struct Fields {
    calendar: Option<Calendar>,
    century: i32,
    year: i32,
    /// It was written as `YY` or `Y`, so a century completes it.
    year_is_short: bool,
    month: i32,
    day: i32,
    day_of_year: i32,
    julian_day: i32,
    week_of_year: i32,
    week_of_month: i32,
    /// Sunday is 1.
    weekday: i32,
    hour: i32,
    minute: i32,
    second: i32,
    second_of_day: i32,
    milli: i32,
    micro: i32,
    second_digits: Option<i32>,
    before_christ: i32,
    twelve_hour_clock: bool,
    afternoon: i32,
    /// One for east and minus one for west.
    zone_sign: i32,
    zone_hour: i32,
    zone_minute: i32,
}

/// A template may use the fields of only one.
#[derive(Clone, Copy, PartialEq)]
enum Calendar {
    Gregorian,
    IsoWeeks,
}

struct Reader<'a> {
    text: &'a str,
    rest: &'a str,
    /// After `FX`, blanks are not skipped, and each character of the template takes exactly one.
    exact: bool,
    /// How many more characters have been skipped since the last field than the template has.
    surplus: isize,
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
}

/// A field may be given twice, if both agree.
fn agree(field: &mut i32, number: i32, name: &str) -> Result<()> {
    if ![0, number].contains(field) {
        return Err(invalid(format!(
            "conflicting values for \"{name}\" field in formatting string"
        )));
    }
    *field = number;
    Ok(())
}

impl Fields {
    fn read(text: &str, template: &str) -> Result<Fields> {
        let mut fields = Fields::default();
        let mut reader = Reader { text, rest: text, exact: false, surplus: 0 };
        let mut tokens = tokens(template).peekable();
        if matches!(tokens.peek(), Some(Token::Literal(_) | Token::Separator(_))) {
            reader.skip_blanks();
        }
        while let Some(token) = tokens.next().filter(|_| !reader.rest.is_empty()) {
            match token {
                Token::Separator(_) => reader.skip_separator(),
                Token::Literal(_) => reader.skip_literal(),
                Token::Keyword(Keyword { name: "FX", .. }) => reader.exact = true,
                Token::Keyword(keyword) => {
                    reader.skip_blanks();
                    fields.keep_to_calendar(keyword.name)?;
                    fields.read_field(&mut reader, keyword, is_number(tokens.peek()))?;
                    reader.surplus = 0;
                    reader.skip_blanks();
                }
            }
        }
        Ok(fields)
    }

    /// By the rules of SQL/JSON, where text and template must match to their ends.
    fn read_exactly(text: &str, template: &str) -> Result<Fields> {
        let mut fields = Fields::default();
        let mut reader = Reader { text, rest: text, exact: true, surplus: 0 };
        let mismatch = || invalid(format!("\"{text}\" does not match the datetime format"));
        let mut tokens = tokens(template).peekable();
        while let Some(token) = tokens.next() {
            match token {
                Token::Separator(own) | Token::Literal(own) => {
                    reader.rest = reader.rest.strip_prefix(own).ok_or_else(mismatch)?
                }
                Token::Keyword(Keyword { name: "FX", .. }) => {}
                Token::Keyword(keyword) => {
                    fields.keep_to_calendar(keyword.name)?;
                    fields.read_field(&mut reader, keyword, is_number(tokens.peek()))?;
                }
            }
        }
        if reader.rest.trim_ascii().is_empty() { Ok(fields) } else { Err(mismatch()) }
    }

    fn keep_to_calendar(&mut self, name: &str) -> Result<()> {
        let calendar = match name {
            "D" | "DD" | "DDD" | "MM" | "MON" | "MONTH" | "RM" | "W" | "WW" => Calendar::Gregorian,
            _ if name.starts_with('Y') => Calendar::Gregorian,
            _ if name.starts_with('I') => Calendar::IsoWeeks,
            _ => return Ok(()),
        };
        if *self.calendar.get_or_insert(calendar) != calendar {
            return Err(invalid("invalid combination of date conventions")
                .with_hint("Use either the ISO week's fields or the ordinary ones."));
        }
        Ok(())
    }

    /// If another number `adjoins` this one, it ends after its usual count of digits.
    fn read_field(&mut self, reader: &mut Reader, keyword: Keyword, adjoins: bool) -> Result<()> {
        let name = keyword.name;
        let Some(width) = digits(name) else { return self.read_word(reader, name) };
        match name {
            "TZH" => self.zone_sign = reader.zone_sign(),
            "TZM" if self.zone_sign == 0 => self.zone_sign = 1,
            "HH" | "HH12" => self.twelve_hour_clock = true,
            _ if name.starts_with("FF") => self.second_digits = Some(width as i32),
            _ if name.ends_with('Y') || name == "I" => self.year_is_short = width <= 2,
            _ => {}
        }
        let fixed = adjoins && keyword.padded && keyword.ordinal.is_none();
        let (number, length) = match name {
            "Y,YYY" => (reader.year_with_comma()?, width),
            _ => reader.number(name, fixed.then_some(width))?,
        };
        if keyword.ordinal.is_some() {
            (0.."th".len()).for_each(|_| reader.advance());
        }
        let scaled = |to: usize| number.saturating_mul(10i32.pow(to.saturating_sub(length) as u32));
        let (field, number) = match name {
            "CC" => (&mut self.century, number),
            "YYY" | "YY" | "Y" | "IYY" | "IY" | "I" if length < 4 => {
                (&mut self.year, year_near_2020(number))
            }
            "MM" => (&mut self.month, number),
            "DD" => (&mut self.day, number),
            "DDD" | "IDDD" => (&mut self.day_of_year, number),
            "J" => (&mut self.julian_day, number),
            "WW" | "IW" => (&mut self.week_of_year, number),
            "W" => (&mut self.week_of_month, number),
            "D" => (&mut self.weekday, number),
            "ID" => (&mut self.weekday, if number < 7 { number + 1 } else { 1 }),
            "HH24" | "HH12" | "HH" => (&mut self.hour, number),
            "MI" => (&mut self.minute, number),
            "SS" => (&mut self.second, number),
            "SSSS" | "SSSSS" => (&mut self.second_of_day, number),
            "MS" => (&mut self.milli, scaled(3)),
            "TZH" => (&mut self.zone_hour, number),
            "TZM" => (&mut self.zone_minute, number),
            // A quarter says too little, and is ignored.
            "Q" => return Ok(()),
            _ if name == "US" || name.starts_with("FF") => (&mut self.micro, scaled(6)),
            _ => (&mut self.year, number),
        };
        agree(field, number, name)
    }

    fn read_word(&mut self, reader: &mut Reader, name: &str) -> Result<()> {
        let short = |word: &'static str| &word[..3];
        self.twelve_hour_clock |= matches!(name, "AM" | "PM" | "A.M." | "P.M.");
        let (field, first, words): (_, _, &[&str]) = match name {
            "MONTH" => (&mut self.month, 1, &MONTHS),
            "MON" => (&mut self.month, 1, &MONTHS.map(short)),
            "RM" => (&mut self.month, 1, &ROMAN_MONTHS),
            "DAY" => (&mut self.weekday, 1, &WEEKDAYS),
            "DY" => (&mut self.weekday, 1, &WEEKDAYS.map(short)),
            "AM" | "PM" => (&mut self.afternoon, 0, &["AM", "PM"]),
            "A.M." | "P.M." => (&mut self.afternoon, 0, &["A.M.", "P.M."]),
            "AD" | "BC" => (&mut self.before_christ, 0, &["AD", "BC"]),
            "A.D." | "B.C." => (&mut self.before_christ, 0, &["A.D.", "B.C."]),
            _ => {
                return Err(Error::unsupported(format!("reading the formatting field \"{name}\"")));
            }
        };
        agree(field, first + reader.word(name, words)?, name)
    }

    fn resolve(&self, text: &str) -> Result<(Date, Time)> {
        let [hour, ..] = self.clock();
        if self.twelve_hour_clock && !(1..=12).contains(&hour) {
            return Err(invalid(format!("hour \"{hour}\" is invalid for the 12-hour clock"))
                .with_hint("Use the 24-hour clock, or give an hour between 1 and 12."));
        }
        let counts_from_new_year = self.day_of_year != 0
            || self.week_of_year != 0 && self.calendar == Some(Calendar::Gregorian);
        if counts_from_new_year
            && [self.year, self.century, self.julian_day, self.before_christ] == [0; 4]
            && (self.month <= 1 || self.day <= 1)
        {
            return Err(invalid("cannot calculate day of year without year information"));
        }
        let resolved = self.date().zip(self.time());
        let resolved = resolved
            .ok_or_else(|| overflow(format!("date/time field value out of range: \"{text}\"")))?;
        if !(0..16).contains(&self.zone_hour) || !(0..60).contains(&self.zone_minute) {
            let message = format!("time zone displacement out of range: \"{text}\"");
            return Err(Error::new(SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE, message));
        }
        Ok(resolved)
    }

    /// Year 0 is 1 BC.
    fn civil_year(&self) -> Option<i32> {
        let era = if self.before_christ == 0 { 1 } else { -1 };
        let (century, year) = (era * i64::from(self.century), i64::from(self.year));
        let year = if century == 0 || year != 0 && !self.year_is_short {
            era * year
        } else {
            let within = match year % 100 {
                _ if year == 0 && century > 0 => 1,
                0 => 100,
                within => within,
            };
            century.signum() * ((century.abs() - 1) * 100 + within)
        };
        (year + i64::from(year < 0)).try_into().ok()
    }

    /// Where fields overlap, the month and the day count for most.
    fn date(&self) -> Option<Date> {
        let after = |date: Date, days: i64| Date::checked(i64::from(date.0) + days).ok();
        let in_iso_year = |year, days: i64| {
            let in_first_week = Date::from_civil(year, 1, 4)?;
            after(in_first_week, days - i64::from(iso_weekday(in_first_week))).map(Date::civil)
        };
        let first_day = |week: i32| (i64::from(week) - 1) * 7 + 1;
        let is_iso = self.calendar == Some(Calendar::IsoWeeks);
        let (mut year, mut month, mut day) = match self.julian_day {
            0 => (self.civil_year()?, 1, 1),
            julian_day => after(Date(0), i64::from(julian_day) - Date::JULIAN_EPOCH)?.civil(),
        };
        let mut day_of_year = i64::from(self.day_of_year);
        if self.week_of_year != 0 && is_iso {
            let since_monday =
                if self.weekday == 0 { 0 } else { (i64::from(self.weekday) + 5) % 7 };
            (year, month, day) = in_iso_year(year, first_day(self.week_of_year) + since_monday)?;
        } else if self.week_of_year != 0 {
            day_of_year = first_day(self.week_of_year);
        }
        if self.week_of_month != 0 {
            day = first_day(self.week_of_month).try_into().ok()?;
        } else if self.day != 0 {
            day = self.day.try_into().ok()?;
        }
        if self.month != 0 {
            month = self.month.try_into().ok()?;
        }
        if day_of_year != 0 && is_iso && (month == 1 || day == 1) {
            (year, month, day) = in_iso_year(year, day_of_year)?;
        } else if day_of_year != 0 && (month == 1 || day == 1) {
            let counted = after(Date::from_civil(year, 1, 1)?, day_of_year - 1)?.civil();
            let (_, its_month, its_day) = Some(counted).filter(|counted| counted.0 == year)?;
            month = if month == 1 { its_month } else { month };
            day = if day == 1 { its_day } else { day };
        }
        Date::from_civil(year, month, day)
    }

    /// Hour, minute and second, as they were written.
    fn clock(&self) -> [i32; 3] {
        let seconds = self.second_of_day;
        let fields = [
            (self.hour, seconds / 3600),
            (self.minute, seconds / 60 % 60),
            (self.second, seconds % 60),
        ];
        fields.map(|(own, implied)| if own == 0 { implied } else { own })
    }

    fn time(&self) -> Option<Time> {
        let [hour, minute, second] = self.clock().map(i32::cast_unsigned);
        let hour =
            if self.twelve_hour_clock { hour % 12 + 12 * self.afternoon as u32 } else { hour };
        let micro = u32::try_from(i64::from(self.milli) * 1000 + i64::from(self.micro)).ok()?;
        Time::from_clock(hour, minute, second, micro)
            .filter(|_| hour < 24 && second < 60 && micro < 1_000_000)
    }

    fn zone(&self) -> Option<TimeZone> {
        self.seconds_east().map(TimeZone::fixed)
    }

    fn seconds_east(&self) -> Option<i32> {
        let seconds = self.zone_hour * 3600 + self.zone_minute * 60;
        (self.zone_sign != 0).then_some(self.zone_sign * seconds)
    }
}

/// Those of a date, a time and an offset in seconds east that the template has fields for.
pub fn read_exactly(
    text: &str,
    template: &str,
) -> Result<(Option<Date>, Option<Time>, Option<i32>)> {
    const OF_TIME: [&str; 10] = ["HH", "MI", "SS", "MS", "US", "FF", "AM", "PM", "A.M.", "P.M."];
    let fields = Fields::read_exactly(text, template)?;
    let ((date, time), mut has_date, mut has_time) = (fields.resolve(text)?, false, false);
    for token in tokens(template) {
        match token {
            Token::Keyword(it) if OF_TIME.iter().any(|own| it.name.starts_with(own)) => {
                has_time = true
            }
            Token::Keyword(it) => has_date |= !matches!(it.name, "TZH" | "TZM" | "FX"),
            _ => {}
        }
    }
    Ok((has_date.then_some(date), has_time.then_some(time), fields.seconds_east()))
}

fn is_number(token: Option<&Token>) -> bool {
    match token {
        Some(Token::Keyword(next)) => next.name != "TZH" && digits(next.name).is_some(),
        Some(Token::Literal(next)) => next.is_ascii_digit(),
        _ => false,
    }
}

/// The usual count of digits of a field that is read as a number.
fn digits(name: &str) -> Option<usize> {
    Some(match name {
        "Y" | "I" | "D" | "ID" | "Q" | "W" | "J" | "FF1" => 1,
        "YY" | "IY" | "CC" | "MM" | "DD" | "WW" | "IW" | "FF2" => 2,
        "HH24" | "HH12" | "HH" | "MI" | "SS" | "TZH" | "TZM" => 2,
        "YYY" | "IYY" | "DDD" | "IDDD" | "MS" | "FF3" => 3,
        "YYYY" | "IYYY" | "Y,YYY" | "SSSS" | "FF4" => 4,
        "SSSSS" | "FF5" => 5,
        "US" | "FF6" => 6,
        _ => return None,
    })
}

fn year_near_2020(year: i32) -> i32 {
    year + match year {
        ..70 | 100..520 => 2000,
        70..100 => 1900,
        _ => 1000,
    }
}

impl Reader<'_> {
    fn advance(&mut self) {
        let mut chars = self.rest.chars();
        chars.next();
        self.rest = chars.as_str();
    }

    fn skip_blanks(&mut self) {
        if !self.exact {
            let rest = self.rest.trim_ascii_start();
            self.surplus += (self.rest.len() - rest.len()) as isize;
            self.rest = rest;
        }
    }

    /// A separator in the template takes any separator, if one is there.
    fn skip_separator(&mut self) {
        if self.exact || self.rest.starts_with(Token::is_separator) {
            self.advance();
        } else {
            self.surplus -= 1;
        }
    }

    /// Other text takes any character, unless a blank that was skipped has stood for it.
    fn skip_literal(&mut self) {
        if !self.exact && self.surplus > 0 {
            self.surplus -= 1;
        } else {
            self.advance();
        }
    }

    /// A minus that was skipped as a separator is the sign after all, if there was one to spare.
    fn zone_sign(&mut self) -> i32 {
        let is_written = self.rest.starts_with(['+', '-', ' ']);
        if is_written {
            self.advance();
        }
        let read = &self.text[..self.text.len() - self.rest.len()];
        if read.ends_with('-') && (is_written || self.surplus > 0) { -1 } else { 1 }
    }

    /// The number, and how many characters it took.
    fn number(&mut self, name: &str, width: Option<usize>) -> Result<(i32, usize)> {
        let start = self.rest.trim_ascii_start();
        let sign = usize::from(start.starts_with(['+', '-']));
        let digits = start.bytes().take(width.unwrap_or(usize::MAX)).skip(sign);
        let length = sign + digits.take_while(u8::is_ascii_digit).count();
        if length == sign || width.is_some_and(|width| length < width) {
            return Err(self.unexpected(name).with_detail("Value must be an integer."));
        }
        let (number, rest) = start.split_at(length);
        let taken = std::mem::replace(&mut self.rest, rest).len() - rest.len();
        let too_large =
            |_| overflow(format!("value for \"{name}\" in source string is out of range"));
        Ok((number.parse().map_err(too_large)?, taken))
    }

    fn year_with_comma(&mut self) -> Result<i32> {
        let (thousands, _) = self.number("Y,YYY", None)?;
        self.rest = self.rest.strip_prefix(',').ok_or_else(|| self.unexpected("Y,YYY"))?;
        let width = self.rest.bytes().take(3).take_while(u8::is_ascii_digit).count();
        Ok(thousands.saturating_mul(1000).saturating_add(self.number("Y,YYY", Some(width))?.0))
    }

    /// The index of the longest of `words` that comes next.
    fn word(&mut self, name: &str, words: &[&str]) -> Result<i32> {
        let comes_next = |(word, _): &(&&str, i32)| {
            self.rest.get(..word.len()).is_some_and(|next| next.eq_ignore_ascii_case(word))
        };
        let found = words.iter().zip(0..).filter(comes_next).max_by_key(|(word, _)| word.len());
        let (word, index) = found.ok_or_else(|| self.unexpected(name))?;
        self.rest = &self.rest[word.len()..];
        Ok(index)
    }

    fn unexpected(&self, name: &str) -> Error {
        let found: String = self.rest.chars().take(name.len()).collect();
        invalid(format!("invalid value \"{found}\" for \"{name}\""))
    }
}
