//! `to_date` and `to_timestamp`. Like PostgreSQL's, they are loose about blanks and separators,
//! and strict about the range of each field.

use rookery_value::{Date, Error, Result, SqlState, Time, TimeZone, Timestamp};

use super::template::{Keyword, MONTHS, ROMAN_MONTHS, Token, WEEKDAYS, tokens};
use super::{JULIAN_EPOCH, iso_weekday, overflow};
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
            zone.to_utc(Timestamp::new(date, time)?)?
        }),
    )
    .stable();
}

/// A field that the template lacks is zero.
#[derive(Default)]
struct Fields {
    year: i32,
    month: i32,
    day: i32,
    day_of_year: i32,
    julian_day: i32,
    iso_week: i32,
    iso_weekday: i32,
    hour: i32,
    minute: i32,
    second: i32,
    second_of_day: i32,
    micro: i32,
    before_christ: bool,
    twelve_hour_clock: bool,
    afternoon: bool,
    /// One for east and minus one for west.
    zone_sign: i32,
    zone_hour: i32,
    zone_minute: i32,
}

struct Reader<'a> {
    rest: &'a str,
    /// The last character skipped was a minus, which a zone may claim as its sign.
    skipped_minus: bool,
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
}

impl Fields {
    fn read(text: &str, template: &str) -> Result<Fields> {
        let mut fields = Fields::default();
        let mut reader = Reader { rest: text.trim_start(), skipped_minus: false };
        let mut tokens = tokens(template).peekable();
        while let Some(token) = tokens.next().filter(|_| !reader.rest.is_empty()) {
            match token {
                Token::Literal(c) => reader.skip(c),
                Token::Keyword(keyword) => {
                    let adjoins = match tokens.peek() {
                        Some(Token::Keyword(next)) => digits(next.name).is_some(),
                        Some(Token::Literal(next)) => next.is_ascii_digit(),
                        None => false,
                    };
                    reader.rest = reader.rest.trim_start();
                    fields.read_field(&mut reader, keyword, adjoins)?;
                    reader.rest = reader.rest.trim_start();
                    reader.skipped_minus = false;
                }
            }
        }
        Ok(fields)
    }

    /// If another number `adjoins` this one, it ends after its usual count of digits.
    fn read_field(&mut self, reader: &mut Reader, keyword: Keyword, adjoins: bool) -> Result<()> {
        let name = keyword.name;
        let Some(width) = digits(name) else { return self.read_word(reader, name) };
        if name == "TZH" {
            let west = reader.rest.starts_with('-') || reader.skipped_minus;
            self.zone_sign = if west { -1 } else { 1 };
        }
        let fixed = adjoins && keyword.padded && keyword.ordinal.is_none();
        let (number, length) = reader.number(name, fixed.then_some(width))?;
        if keyword.ordinal.is_some() {
            "th".chars().for_each(|c| reader.skip(c));
        }
        self.twelve_hour_clock |= matches!(name, "HH" | "HH12");
        let scaled = |to: usize| number.saturating_mul(10i32.pow(to.saturating_sub(length) as u32));
        let (field, number) = match name {
            "YYYY" | "IYYY" => (&mut self.year, number),
            "YYY" | "YY" | "Y" if length < 4 => (&mut self.year, year_near_2020(number)),
            "YYY" | "YY" | "Y" => (&mut self.year, number),
            "MM" => (&mut self.month, number),
            "DD" => (&mut self.day, number),
            "DDD" => (&mut self.day_of_year, number),
            "J" => (&mut self.julian_day, number),
            "IW" => (&mut self.iso_week, number),
            "ID" => (&mut self.iso_weekday, number),
            "HH24" | "HH12" | "HH" => (&mut self.hour, number),
            "MI" => (&mut self.minute, number),
            "SS" => (&mut self.second, number),
            "SSSS" | "SSSSS" => (&mut self.second_of_day, number),
            "MS" => (&mut self.micro, scaled(3).saturating_mul(1000)),
            "US" | "FF6" => (&mut self.micro, scaled(6)),
            "TZH" => (&mut self.zone_hour, number.saturating_abs()),
            "TZM" => (&mut self.zone_minute, number),
            // The other fields settle these.
            _ => return Ok(()),
        };
        if *field != 0 && *field != number {
            return Err(invalid(format!(
                "conflicting values for \"{name}\" field in formatting string"
            )));
        }
        *field = number;
        Ok(())
    }

    fn read_word(&mut self, reader: &mut Reader, name: &str) -> Result<()> {
        let short = |word: &'static str| &word[..3];
        match name {
            "MONTH" => self.month = reader.word(name, &MONTHS)? + 1,
            "MON" => self.month = reader.word(name, &MONTHS.map(short))? + 1,
            "RM" => self.month = reader.word(name, &ROMAN_MONTHS)? + 1,
            "DAY" => _ = reader.word(name, &WEEKDAYS)?,
            "DY" => _ = reader.word(name, &WEEKDAYS.map(short))?,
            "AM" | "PM" | "A.M." | "P.M." => {
                self.twelve_hour_clock = true;
                self.afternoon = reader.word(name, &["AM", "A.M.", "PM", "P.M."])? >= 2;
            }
            "AD" | "BC" | "A.D." | "B.C." => {
                self.before_christ = reader.word(name, &["AD", "A.D.", "BC", "B.C."])? >= 2;
            }
            _ => {
                return Err(Error::unsupported(format!("reading the formatting field \"{name}\"")));
            }
        }
        Ok(())
    }

    fn resolve(&self, text: &str) -> Result<(Date, Time)> {
        if self.twelve_hour_clock && !(1..=12).contains(&self.hour) && self.hour != 0 {
            return Err(invalid(format!(
                "hour \"{}\" is invalid for the 12-hour clock",
                self.hour
            ))
            .with_hint("Use the 24-hour clock, or give an hour between 1 and 12."));
        }
        let zone_fits = self.zone_hour < 16 && (0..60).contains(&self.zone_minute);
        let resolved = self.date().zip(self.time()).filter(|_| zone_fits);
        resolved.ok_or_else(|| overflow(format!("date/time field value out of range: \"{text}\"")))
    }

    fn date(&self) -> Option<Date> {
        let year = if self.before_christ { self.year.checked_neg()? } else { self.year };
        let year = year + i32::from(year < 0);
        let after = |date: Date, days: i64| Date::checked(i64::from(date.0) + days).ok();
        if self.julian_day != 0 {
            return after(Date(0), i64::from(self.julian_day) - JULIAN_EPOCH);
        }
        if self.iso_week != 0 {
            let in_first_week = Date::from_civil(year, 1, 4)?;
            let days = (i64::from(self.iso_week) - 1) * 7 + i64::from(self.iso_weekday.max(1));
            return after(in_first_week, days - i64::from(iso_weekday(in_first_week)));
        }
        if self.day_of_year != 0 && self.month == 0 {
            let date = after(Date::from_civil(year, 1, 1)?, i64::from(self.day_of_year) - 1);
            return date.filter(|date| date.civil().0 == year);
        }
        Date::from_civil(year, (self.month as u32).max(1), (self.day as u32).max(1))
    }

    fn time(&self) -> Option<Time> {
        let [hour, minute, second] = match self.second_of_day {
            0 => [self.hour, self.minute, self.second],
            seconds => [seconds / 3600, seconds / 60 % 60, seconds % 60],
        }
        .map(|field| field as u32);
        let hour = if self.twelve_hour_clock { hour % 12 } else { hour };
        let hour = if self.afternoon { hour + 12 } else { hour };
        Time::from_clock(hour, minute, second, self.micro as u32)
            .filter(|_| hour < 24 && second < 60)
    }

    fn zone(&self) -> Option<TimeZone> {
        let seconds = self.zone_hour * 3600 + self.zone_minute * 60;
        (self.zone_sign != 0).then(|| TimeZone::fixed(self.zone_sign * seconds))
    }
}

/// The usual count of digits of a field that is read as a number.
fn digits(name: &str) -> Option<usize> {
    Some(match name {
        "Y" | "D" | "ID" | "Q" => 1,
        "YY" | "MM" | "DD" | "IW" | "HH24" | "HH12" | "HH" | "MI" | "SS" | "TZH" | "TZM" => 2,
        "YYY" | "DDD" | "MS" => 3,
        "YYYY" | "IYYY" => 4,
        "SSSS" | "SSSSS" => 5,
        "US" | "FF6" => 6,
        "J" => 7,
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
    /// A separator in the template takes a separator if there is one; anything else takes anything.
    fn skip(&mut self, literal: char) {
        let mut chars = self.rest.chars();
        let Some(c) = chars.next() else { return };
        if literal.is_alphanumeric() || !c.is_alphanumeric() {
            self.rest = chars.as_str();
            self.skipped_minus = c == '-';
        }
    }

    /// The number, and its count of digits.
    fn number(&mut self, name: &str, width: Option<usize>) -> Result<(i32, usize)> {
        let sign = usize::from(self.rest.starts_with(['+', '-']));
        let digits = self.rest.bytes().skip(sign).take(width.unwrap_or(usize::MAX));
        let length = digits.take_while(u8::is_ascii_digit).count();
        if length == 0 || width.is_some_and(|width| length < width) {
            return Err(self.unexpected(name).with_detail("Value must be an integer."));
        }
        let (number, rest) = self.rest.split_at(sign + length);
        self.rest = rest;
        let too_large =
            |_| overflow(format!("value for \"{name}\" in source string is out of range"));
        Ok((number.parse().map_err(too_large)?, length))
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
