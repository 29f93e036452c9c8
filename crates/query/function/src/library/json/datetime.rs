//! The dates and times that `.datetime()` makes of strings in a JSON path.
//!
//! No document holds one. Within a path it travels as a string that begins with a NUL, which `jsonb` forbids.

use std::cmp::Ordering;

use rookery_value::{
    Date, Error, Json, MICROS_PER_SECOND, Result, Settings, SqlState, Time, TimeZone, Timestamp,
    Type, text,
};

use crate::library::time::{Token, read_exactly, tokens};

const MARK: char = '\0';

/// It has a date or a time, and an offset only beside a time.
#[derive(Clone, Copy)]
pub struct Datetime {
    date: Option<Date>,
    time: Option<Time>,
    seconds_east: Option<i32>,
}

impl Datetime {
    pub fn read(item: &Json, template: Option<&str>) -> Result<Datetime> {
        let state = SqlState::INVALID_ARGUMENT_FOR_SQL_JSON_DATETIME_FUNCTION;
        let text = as_string(item).ok_or_else(|| {
            Error::new(state, "jsonpath item method .datetime() can only be applied to a string")
        })?;
        match template {
            Some(template) => Datetime::read_by(text, template),
            None => {
                iso_templates().find_map(|it| Datetime::read_by(text, &it).ok()).ok_or_else(|| {
                    Error::new(state, format!("datetime format is not recognized: \"{text}\""))
                })
            }
        }
    }

    /// From PostgreSQL 17 on, a zone's abbreviation may stand in place of the offset.
    pub fn read_with_zone_name(item: &Json) -> Result<Datetime> {
        Datetime::read(item, None).or_else(|error| {
            let whole = as_string(item).unwrap_or_default().trim_end();
            let rest = whole.trim_end_matches(|it: char| it.is_ascii_alphabetic());
            let name = whole[rest.len()..].to_ascii_lowercase();
            let in_utc = Datetime::read(&Json::String(format!("{rest}+00").into()), None);
            let is_zone =
                || text::parse(&format!("0:00 {name}"), Type::Timetz, &Settings::default());
            match in_utc {
                _ if !rest.ends_with(|it: char| it.is_ascii_digit()) || name.is_empty() => {
                    Err(error)
                }
                Ok(it) if ["z", "zulu", "ut", "utc", "uct", "gmt"].contains(&&*name) => Ok(it),
                Ok(_) if is_zone().is_ok() => {
                    Err(Error::unsupported(format!("the time zone \"{name}\" in .datetime()")))
                }
                _ => Err(error),
            }
        })
    }

    fn read_by(text: &str, template: &str) -> Result<Datetime> {
        let invalid = |message| Err(Error::new(SqlState::INVALID_DATETIME_FORMAT, message));
        let is_odd = |token| match token {
            Token::Separator(own) | Token::Literal(own) => !"-./,':; ".contains(own),
            Token::Keyword(_) => false,
        };
        if template.split('"').step_by(2).flat_map(tokens).any(is_odd) {
            return invalid("invalid datetime format separator");
        }
        match read_exactly(text, template)? {
            (_, None, Some(_)) => invalid("datetime format is zoned but not timed"),
            (None, None, _) => invalid("datetime format is not dated and not timed"),
            (date, time, seconds_east) => Ok(Datetime { date, time, seconds_east }),
        }
    }

    pub fn pack(self) -> Json {
        let (date, time) = (self.date.map(|it| it.0.into()), self.time.map(|it| it.0));
        let numbers = [date, time, self.seconds_east.map(i64::from)];
        let numbers = numbers.map(|it| it.map_or_else(String::new, |it| it.to_string()));
        Json::String(format!("{MARK}{}", numbers.join(" ")).into())
    }

    pub fn unpack(item: &Json) -> Option<Datetime> {
        let Json::String(text) = item else { return None };
        let mut numbers = text.strip_prefix(MARK)?.split(' ');
        Some(Datetime {
            date: numbers.next()?.parse().ok().map(Date),
            time: numbers.next()?.parse().ok().map(Time),
            seconds_east: numbers.next()?.parse().ok(),
        })
    }

    pub fn ty(self) -> Type {
        match (self.date, self.time, self.seconds_east) {
            (_, None, _) => Type::Date,
            (None, _, None) => Type::Time,
            (None, _, Some(_)) => Type::Timetz,
            (Some(_), _, None) => Type::Timestamp,
            (Some(_), _, Some(_)) => Type::Timestamptz,
        }
    }

    /// In ISO 8601, as the result of a path has it.
    pub fn to_json(self) -> Json {
        let show = |value, ty| text::to_string(&value, ty, &Settings::default());
        let date = self.date.map(|it| show(it.into(), Type::Date)).unwrap_or_default();
        let time = self.time.map(|it| show(it.into(), Type::Time)).unwrap_or_default();
        let (day, era) = date.split_at(date.find(' ').unwrap_or(date.len()));
        let between = if day.is_empty() || time.is_empty() { "" } else { "T" };
        let zone = self.seconds_east.map(|east| {
            let (sign, minutes) = (if east < 0 { '-' } else { '+' }, east.abs() / 60);
            format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60)
        });
        Json::String(format!("{day}{between}{time}{}{era}", zone.unwrap_or_default()).into())
    }

    /// As the session shows a value of its type.
    pub fn to_text(self, session: &Settings) -> Result<String> {
        let iso = self.to_json();
        let value =
            text::parse(as_string(&iso).unwrap_or_default(), self.ty(), &Settings::default());
        Ok(text::to_string(&value?, self.ty(), session))
    }

    /// `None` if only one has a date. Only the functions that end in `_tz` give the `session`.
    pub fn compare(self, other: Datetime, session: Option<&Settings>) -> Result<Option<Ordering>> {
        if self.date.is_some() != other.date.is_some() {
            return Ok(None);
        }
        let is_mixed = self.seconds_east.is_some() != other.seconds_east.is_some();
        if is_mixed && session.is_none() {
            let message =
                format!("cannot compare {} with {} without time zone usage", self.ty(), other.ty());
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Use *_tz() function for time zone support."));
        }
        let session = session.filter(|_| is_mixed);
        Ok(Some(self.sort_key(session)?.cmp(&other.sort_key(session)?)))
    }

    fn sort_key(self, session: Option<&Settings>) -> Result<(i64, i64)> {
        let time = self.time.unwrap_or(Time(0));
        let zone = match (self.seconds_east, session) {
            (None, Some(session)) => session.zone.clone(),
            (east, _) => TimeZone::fixed(east.unwrap_or(0)),
        };
        if let Some(date) = self.date {
            // A date may lie beyond every timestamp.
            let Ok(local) = Timestamp::new(date, time) else {
                return Ok((i64::MAX, date.0.into()));
            };
            return Ok((zone.to_utc(local)?.0, 0));
        }
        let west = -i64::from(zone.offset_at(session.map_or(Timestamp(0), |it| it.now)));
        Ok((time.0 + west * MICROS_PER_SECOND, west))
    }
}

/// An item as a document can hold it.
pub fn plain(item: Json) -> Json {
    Datetime::unpack(&item).map_or(item, Datetime::to_json)
}

pub fn as_string(item: &Json) -> Option<&str> {
    match item {
        Json::String(text) if !text.starts_with(MARK) => Some(text),
        _ => None,
    }
}

fn iso_templates() -> impl Iterator<Item = String> {
    let ends = ["", "TZH", "TZH:TZM", ".US", ".USTZH", ".USTZH:TZM"];
    let timed = ["", "YYYY-MM-DD ", "YYYY-MM-DD\"T\""].into_iter();
    let timed = timed.flat_map(move |date| ends.map(|end| format!("{date}HH24:MI:SS{end}")));
    ["YYYY-MM-DD".to_owned()].into_iter().chain(timed)
}
