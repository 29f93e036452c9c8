//! Checking a setting's value, and spelling it as `SHOW` does.

use std::time::Duration;

use rookery_sql::DescribedSetting;
use rookery_value::{DateStyle, Encoding, Error, Result, SqlState, TimeZone, Type, Value, text};

use super::table::Definition;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Cannot be set.
    Fixed,
    Text,
    /// Cut to the length of a name, with `?` for each byte that is not printable ASCII.
    Label,
    /// A list of identifiers.
    Names,
    Flag,
    /// A flag that Rookery can honour only at its default.
    Always,
    /// Within these bounds.
    Integer(i32, i32),
    /// The same, if there is a greatest.
    Real(i32, Option<i32>),
    Milliseconds,
    /// A time that is shown as a bare number, of units of so many milliseconds.
    Ticks(u32),
    /// At least so many.
    Kilobytes(u64),
    /// The same, of 8 kB each.
    Blocks(u64),
    /// A flag, or one of these.
    FlagOr(&'static [&'static str]),
    OneOf(&'static [&'static str]),
    /// The part of PostgreSQL's values that Rookery can honour.
    Only(&'static [&'static str]),
    /// The leader checks it, since that takes the catalog.
    Role,
    Zone,
    Encoding,
    SearchConfiguration,
    DateStyle,
}

const LABEL_BYTES_MAX: usize = 63;

const UNITS_IN_MILLISECONDS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

const UNITS_IN_KILOBYTES: [(&str, u64); 4] =
    [("TB", 1 << 30), ("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1)];

pub fn canonical(definition: &Definition, value: &str) -> Result<String> {
    let Definition { name, default, kind } = *definition;
    let invalid = || {
        let message = format!("invalid value for parameter \"{name}\": \"{value}\"");
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
    };
    let unsupported = || Error::unsupported(format_args!("{name} = '{value}'"));
    let among = |all: &[&str]| {
        all.iter().find(|one| one.eq_ignore_ascii_case(value)).map(|one| one.to_string())
    };
    match kind {
        Kind::Fixed => {
            let message = format!("parameter \"{name}\" cannot be changed");
            Err(Error::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message))
        }
        Kind::Text | Kind::Names | Kind::Role => Ok(value.to_owned()),
        Kind::Label => {
            let bytes = value[..value.floor_char_boundary(LABEL_BYTES_MAX)].bytes();
            Ok(bytes.map(|it| if (b' '..=b'~').contains(&it) { it.into() } else { '?' }).collect())
        }
        Kind::Flag => flag(value).map(String::from).ok_or_else(invalid),
        Kind::Always if flag(value).ok_or_else(invalid)? == default => Ok(default.to_owned()),
        Kind::Integer(least, most) => {
            let number = value.trim().parse().ok().filter(|number| (least..=most).contains(number));
            number.map(|number: i32| number.to_string()).ok_or_else(invalid)
        }
        Kind::Real(least, most) => {
            let range = f64::from(least)..=most.map_or(f64::MAX, f64::from);
            let number = value.trim().parse().ok().filter(|number: &f64| range.contains(number));
            number.map(|number| number.to_string()).ok_or_else(invalid)
        }
        Kind::Kilobytes(least) => size(value, 1, least).ok_or_else(invalid),
        Kind::Blocks(least) => size(value, 8, least).ok_or_else(invalid),
        Kind::FlagOr(all) => among(all).or(flag(value).map(String::from)).ok_or_else(invalid),
        Kind::Milliseconds => {
            let shown = |duration: Duration| {
                in_largest_unit(duration.as_millis() as u64, &UNITS_IN_MILLISECONDS)
            };
            duration(value).map(shown).ok_or_else(invalid)
        }
        Kind::Ticks(tick) => {
            let has_unit = value.trim_end().ends_with(char::is_alphabetic);
            let amount = duration(value).ok_or_else(invalid)?.as_millis() as f64;
            Ok((amount / if has_unit { tick.into() } else { 1.0 }).round_ties_even().to_string())
        }
        Kind::OneOf(all) => among(all).ok_or_else(invalid),
        Kind::Only(all) => among(all).ok_or_else(unsupported),
        Kind::SearchConfiguration => match rookery_value::search::configuration(value) {
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => Err(invalid()),
            found => Ok(format!("pg_catalog.{}", found?)),
        },
        Kind::Zone => Ok(zone(value).ok_or_else(invalid)?.name().to_owned()),
        // It asks for no conversion, and is what psql sends in the C locale.
        Kind::Encoding if value.replace(['_', '-', '\''], "").eq_ignore_ascii_case("sqlascii") => {
            Ok("SQL_ASCII".to_owned())
        }
        Kind::Encoding => Ok(Encoding::named(value).ok_or_else(unsupported)?.name().to_owned()),
        Kind::DateStyle => date_style(value, default, default).ok_or_else(invalid),
        Kind::Always => Err(unsupported()),
    }
}

/// `value` is as `SHOW` has it.
pub fn describe(name: &str, value: &str) -> Option<DescribedSetting> {
    let Definition { name, default, kind } = *super::table::find(name)?;
    let (vartype, unit) = match kind {
        Kind::Flag | Kind::Always => ("bool", None),
        Kind::Fixed if matches!(default, "on" | "off") => ("bool", None),
        Kind::Fixed if default.parse::<i32>().is_ok() => ("integer", None),
        Kind::Integer(..) => ("integer", None),
        Kind::Real(..) => ("real", None),
        Kind::Milliseconds | Kind::Ticks(1) => ("integer", Some("ms")),
        Kind::Ticks(_) => ("integer", Some("s")),
        Kind::Kilobytes(_) => ("integer", Some("kB")),
        Kind::Blocks(_) => ("integer", Some("8kB")),
        Kind::FlagOr(_) | Kind::OneOf(_) => ("enum", None),
        _ => ("string", None),
    };
    let bare = |shown: &str| {
        let number = match kind {
            Kind::Milliseconds => duration(shown).map(|it| it.as_millis() as u64),
            Kind::Kilobytes(_) => blocks(shown, 1),
            Kind::Blocks(_) => blocks(shown, 8),
            _ => None,
        };
        number.map_or_else(|| shown.to_owned(), |it| it.to_string())
    };
    let choices = match kind {
        Kind::FlagOr(all) => [all, &["on", "off"]].concat(),
        Kind::OneOf(all) => all.to_vec(),
        _ => Vec::new(),
    };
    let (value, default, is_fixed) = (bare(value), bare(default), kind == Kind::Fixed);
    Some(DescribedSetting { name, value, default, unit, kind: vartype, choices, is_fixed })
}

/// A style and an order, of which one that `list` leaves out stays as in `former`. The word `default` stands for `initial`.
pub fn date_style(list: &str, former: &str, initial: &str) -> Option<String> {
    let (mut given, mut otherwise) = ([None, None], former.split_once(", ")?);
    for word in list.split(',').map(str::trim) {
        let (part, value) = match &*word.to_ascii_lowercase() {
            "dmy" | "euro" | "european" => (1, "DMY"),
            "mdy" | "us" | "noneuro" | "noneuropean" => (1, "MDY"),
            "ymd" => (1, "YMD"),
            "default" => {
                otherwise = initial.split_once(", ")?;
                continue;
            }
            _ => (0, DateStyle::ALL.iter().find(|it| it.1.eq_ignore_ascii_case(word))?.1),
        };
        if given[part].replace(value).is_some_and(|other| other != value) {
            return None;
        }
        if value == "German" {
            otherwise.1 = "DMY";
        }
    }
    Some(format!("{}, {}", given[0].unwrap_or(otherwise.0), given[1].unwrap_or(otherwise.1)))
}

fn flag(value: &str) -> Option<&'static str> {
    let parsed = text::parse(value, Type::Bool, &Default::default()).ok()?;
    Some(if parsed == Value::Bool(true) { "on" } else { "off" })
}

fn zone(value: &str) -> Option<TimeZone> {
    let Some(quoted) = value.strip_prefix("INTERVAL ") else { return TimeZone::named(value).ok() };
    match text::parse(quoted.trim_matches('\''), Type::Interval, &Default::default()).ok()? {
        Value::Interval(offset) if offset.months == 0 && offset.days == 0 => {
            Some(TimeZone::fixed((offset.micros / 1_000_000).try_into().ok()?))
        }
        _ => None,
    }
}

/// Reads `250`, `1.5s` or `2 min`.
pub fn duration(value: &str) -> Option<Duration> {
    quantity(value, &UNITS_IN_MILLISECONDS, ("us", 0.001), 1).map(Duration::from_millis)
}

/// A number without a unit counts blocks.
fn blocks(value: &str, block_kilobytes: u64) -> Option<u64> {
    quantity(value, &UNITS_IN_KILOBYTES, ("B", 1.0 / 1024.0), block_kilobytes)
}

fn size(value: &str, block_kilobytes: u64, blocks_min: u64) -> Option<String> {
    let blocks = blocks(value, block_kilobytes)?;
    (blocks >= blocks_min).then(|| in_largest_unit(blocks * block_kilobytes, &UNITS_IN_KILOBYTES))
}

/// In steps of so many of the last of the `units`. The `fraction` of that is read, and never shown.
fn quantity(value: &str, units: &[(&str, u64)], fraction: (&str, f64), step: u64) -> Option<u64> {
    let number = value.trim().trim_end_matches(char::is_alphabetic);
    let scale = match &value.trim()[number.len()..] {
        "" => step as f64,
        unit if unit == fraction.0 => fraction.1,
        unit => units.iter().find(|(name, _)| *name == unit)?.1 as f64,
    };
    let amount = (number.trim().parse::<f64>().ok()? * scale / step as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&amount).then_some(amount as u64)
}

fn in_largest_unit(amount: u64, units: &[(&str, u64)]) -> String {
    match units.iter().find(|(_, size)| amount > 0 && amount.is_multiple_of(*size)) {
        Some((unit, size)) => format!("{}{unit}", amount / size),
        None => "0".to_owned(),
    }
}
