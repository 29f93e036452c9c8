//! `to_char` for timestamps and intervals.

use rookery_value::{
    Date, Error, Interval, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND, Result, SqlState,
    TimeZone, Timestamp, Type,
};

use super::template::{Keyword, MONTHS, ROMAN_MONTHS, Token, WEEKDAYS, tokens};
use super::{common_era, day_of_year, era_number, iso_week, iso_weekday, zone};
use crate::argument::{pure, with};
use crate::library::number::ordinal_suffix;
use crate::limit;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    for t in ["timestamp", "timestamptz"] {
        r.function(
            format!("to_char({t}, text) -> text"),
            with!(call, context, |t: Timestamp, template: &str| {
                let zoned = call.arguments[0] == Type::Timestamptz;
                let fields = t.is_finite().then(|| Fields::of(t, zone(call, context), zoned));
                fields.map(|fields| fields?.write(template)).transpose()?.flatten()
            }),
        )
        .stable();
    }
    r.function(
        "to_char(interval, text) -> text",
        pure!(|i: Interval, template: &str| Fields::of_interval(i).write(template)?),
    )
    .stable();
}

#[derive(Default)]
struct Fields {
    /// An interval has none.
    date: Option<Date>,
    year: i64,
    month: i64,
    day: i64,
    micros: i64,
    east_seconds: i64,
    zone_name: String,
}

impl Fields {
    fn of(instant: Timestamp, zone: &TimeZone, zoned: bool) -> Result<Fields> {
        let (date, time) = zone.to_local(instant)?.split();
        let (year, month, day) = date.civil();
        Ok(Fields {
            date: Some(date),
            year: common_era(year).abs(),
            month: month.into(),
            day: day.into(),
            micros: time.0,
            east_seconds: zone.offset_at(instant).into(),
            zone_name: if zoned { zone.abbreviation_at(instant) } else { String::new() },
        })
    }

    fn of_interval(Interval { months, days, micros }: Interval) -> Fields {
        let (year, month) = ((months / 12).into(), (months % 12).into());
        Fields { year, month, day: days.into(), micros, ..Fields::default() }
    }

    fn write(&self, template: &str) -> Result<Option<String>> {
        let mut text = String::new();
        for token in tokens(template) {
            match token {
                Token::Literal(c) | Token::Separator(c) => text.push(c),
                Token::Keyword(keyword) => limit::push(&mut text, &self.render(keyword)?)?,
            }
        }
        Ok((!template.is_empty()).then_some(text))
    }

    fn date(&self) -> Result<Date> {
        self.date.ok_or_else(|| {
            let message = "invalid format specification for an interval value";
            Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
                .with_hint("Intervals are not tied to specific calendar dates.")
        })
    }

    fn render(&self, keyword: Keyword) -> Result<String> {
        if let Some((word, width)) = self.word(keyword.name)? {
            let width = if keyword.padded { width } else { 0 };
            return Ok(format!("{:width$}", keyword.case.apply(word)));
        }
        let (sign, east) = (if self.east_seconds < 0 { '-' } else { '+' }, self.east_seconds.abs());
        let (hours, minutes) = (east / 3600, east / 60 % 60);
        let text = match keyword.name {
            "FX" => String::new(),
            "OF" if minutes != 0 => format!("{sign}{hours:02}:{minutes:02}"),
            "OF" | "TZH" => format!("{sign}{hours:02}"),
            "TZM" => format!("{minutes:02}"),
            "Y,YYY" => format!("{},{:03}", self.year / 1000, self.year % 1000),
            name => {
                let (number, width) = self.number(name)?;
                let fraction = name.starts_with("FF") || name == "MS" || name == "US";
                let width = width + usize::from(number < 0 && name != "DD");
                let width = if keyword.padded || fraction { width } else { 0 };
                format!("{number:0width$}")
            }
        };
        let suffix = keyword.ordinal.map(|case| case.apply(ordinal_suffix(&text)));
        Ok(text + &suffix.unwrap_or_default())
    }

    /// A word, and the width that it is padded to.
    fn word(&self, name: &str) -> Result<Option<(&str, usize)>> {
        let month = || self.date().map(|date| date.civil().1 as usize - 1);
        let weekday = || self.date().map(|date| WEEKDAYS[date.weekday() as usize]);
        let before_christ = || self.date().map(|date| date.civil().0 <= 0);
        let afternoon = self.micros / MICROS_PER_HOUR % 24 >= 12;
        Ok(Some(match name {
            "MONTH" => (MONTHS[month()?], 9),
            "MON" => (&MONTHS[month()?][..3], 0),
            "RM" if (self.year, self.month) == (0, 0) => ("", 0),
            // An interval's negative months count back from the end of a year.
            "RM" if self.month < 0 => (ROMAN_MONTHS[(self.month + 12) as usize], 4),
            "RM" if self.month == 0 => (if self.year < 0 { "I" } else { "XII" }, 4),
            "RM" => (ROMAN_MONTHS[self.month as usize - 1], 4),
            "DAY" => (weekday()?, 9),
            "DY" => (&weekday()?[..3], 0),
            "AM" | "PM" => (if afternoon { "PM" } else { "AM" }, 0),
            "A.M." | "P.M." => (if afternoon { "P.M." } else { "A.M." }, 0),
            "AD" | "BC" => (if before_christ()? { "BC" } else { "AD" }, 0),
            "A.D." | "B.C." => (if before_christ()? { "B.C." } else { "A.D." }, 0),
            "TZ" => (self.date().map(|_| self.zone_name.as_str())?, 0),
            _ => return Ok(None),
        }))
    }

    /// A number, and its count of digits.
    fn number(&self, name: &str) -> Result<(i64, usize)> {
        let (hour, fraction) = (self.micros / MICROS_PER_HOUR, self.micros % MICROS_PER_SECOND);
        let last_digits = |year: i64| match name.len() {
            4 => (year, 4),
            digits => (year % 10i64.pow(digits as u32), digits),
        };
        let first_digits = |digits: usize| (fraction / 10i64.pow(6 - digits as u32), digits);
        Ok(match name {
            "YYYY" | "YYY" | "YY" | "Y" => last_digits(self.year),
            "MM" => (self.month, 2),
            "DD" => (self.day, 2),
            "HH24" => (hour, 2),
            "HH12" | "HH" => (if hour % 12 == 0 { 12 } else { hour % 12 }, 2),
            "MI" => (self.micros / MICROS_PER_MINUTE % 60, 2),
            "SS" => (self.micros / MICROS_PER_SECOND % 60, 2),
            "SSSS" | "SSSSS" => (self.micros / MICROS_PER_SECOND, 0),
            "MS" => first_digits(3),
            "US" => first_digits(6),
            _ if name.starts_with("FF") => first_digits(usize::from(name.as_bytes()[2] - b'0')),
            "Q" | "WW" | "DDD" | "CC" | "J" | "IW" | "IDDD" | "IYYY" | "IYY" | "IY" | "I"
                if self.date.is_none() =>
            {
                return Err(Error::unsupported(format!("the format {name} for an interval")));
            }
            "Q" => ((self.date()?.civil().1.div_ceil(3)).into(), 1),
            "W" => ((self.day - 1) / 7 + 1, 1),
            "WW" => (day_of_year(self.date()?).div_ceil(7).into(), 2),
            "DDD" => (day_of_year(self.date()?).into(), 3),
            "D" => ((self.date()?.weekday() + 1).into(), 1),
            "CC" => (era_number(self.date()?.civil().0, 100), 2),
            "J" => (i64::from(self.date()?.0) + Date::JULIAN_EPOCH, 0),
            "ID" => (iso_weekday(self.date()?).into(), 1),
            "IW" => (iso_week(self.date()?).1.into(), 2),
            "IDDD" => (((iso_week(self.date()?).1 - 1) * 7 + iso_weekday(self.date()?)).into(), 3),
            _ => last_digits(common_era(iso_week(self.date()?).0).abs()),
        })
    }
}
