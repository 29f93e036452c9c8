//! Writing intervals, in each of the four styles.

use super::datetime::write_clock;
use super::write_integer;
use crate::{Interval, IntervalStyle, MICROS_PER_HOUR, MICROS_PER_MINUTE};

pub(super) fn write(interval: Interval, style: IntervalStyle, out: &mut Vec<u8>) {
    match style {
        IntervalStyle::Postgres => write_postgres(interval, out),
        IntervalStyle::PostgresVerbose => out.extend(verbose(interval).bytes()),
        IntervalStyle::SqlStandard => out.extend(sql_standard(interval).bytes()),
        IntervalStyle::Iso8601 => out.extend(iso_8601(interval).bytes()),
    }
}

/// `1 year 2 mons -3 days +04:05:06`
fn write_postgres(Interval { months, days, micros }: Interval, out: &mut Vec<u8>) {
    let start = out.len();
    let mut after_negative = false;
    // A field that follows a negative one spells out its plus, lest the minus seem to cover it.
    let mut begin_field = |negative: bool, out: &mut Vec<u8>| {
        out.extend((out.len() > start).then_some(b' '));
        out.extend(if negative { Some(b'-') } else { after_negative.then_some(b'+') });
        after_negative = negative;
    };
    for (count, unit) in [(months / 12, " year"), (months % 12, " mon"), (days, " day")] {
        if count != 0 {
            begin_field(count < 0, out);
            write_integer(count.unsigned_abs(), out);
            out.extend(unit.bytes().chain((count != 1).then_some(b's')));
        }
    }
    if micros != 0 || out.len() == start {
        begin_field(micros < 0, out);
        write_clock(micros.unsigned_abs(), out);
    }
}

/// Years, months, days, hours, minutes and the microseconds that remain.
fn fields(Interval { months, days, micros }: Interval) -> [i64; 6] {
    [
        (months / 12).into(),
        (months % 12).into(),
        days.into(),
        micros / MICROS_PER_HOUR,
        micros / MICROS_PER_MINUTE % 60,
        micros % MICROS_PER_MINUTE,
    ]
}

/// With no more decimals than they need.
fn seconds(micros: i64) -> String {
    let (sign, micros) = (if micros < 0 { "-" } else { "" }, micros.abs());
    let text = format!("{sign}{}.{:06}", micros / 1_000_000, micros % 1_000_000);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// `P1Y2M-3DT4H5M6S`
fn iso_8601(interval: Interval) -> String {
    let [years, months, days, hours, minutes, micros] = fields(interval);
    let part = |count: i64, unit| if count == 0 { String::new() } else { format!("{count}{unit}") };
    let date = [part(years, 'Y'), part(months, 'M'), part(days, 'D')].concat();
    let time = [part(hours, 'H'), part(minutes, 'M')].concat();
    match (date.is_empty(), time.is_empty(), micros) {
        (false, true, 0) => format!("P{date}"),
        (_, false, 0) => format!("P{date}T{time}"),
        _ => format!("P{date}T{time}{}S", seconds(micros)),
    }
}

/// `@ 1 year 2 mons -3 days 4 hours ago`, where the first field's sign decides on the `ago`.
fn verbose(interval: Interval) -> String {
    let fields = fields(interval);
    let Some(sign) = fields.iter().map(|count| count.signum()).find(|&sign| sign != 0) else {
        return "@ 0".into();
    };
    let [counts @ .., micros] = fields.map(|count| count * sign);
    let mut text = "@".to_owned();
    for (count, unit) in counts.into_iter().zip(["year", "mon", "day", "hour", "min"]) {
        if count != 0 {
            text += &format!(" {count} {unit}{}", if count == 1 { "" } else { "s" });
        }
    }
    if micros != 0 {
        let plural = if micros.abs() == 1_000_000 { "" } else { "s" };
        text += &format!(" {} sec{plural}", seconds(micros));
    }
    text + if sign < 0 { " ago" } else { "" }
}

/// `1-2` or `3 4:05:06`, under one sign. What the standard cannot say has all three parts, each
/// with a sign of its own.
fn sql_standard(interval: Interval) -> String {
    let [years, months, days, hours, minutes, micros] = fields(interval).map(i64::abs);
    let padding = if micros < 10_000_000 { "0" } else { "" };
    let clock = format!("{hours}:{minutes:02}:{padding}{}", seconds(micros));
    let signs = [interval.months.into(), interval.days.into(), interval.micros].map(i64::signum);
    let minus = if signs.contains(&-1) { "-" } else { "" };
    match signs {
        [0, 0, 0] => "0".into(),
        [_, 0, 0] => format!("{minus}{years}-{months}"),
        [0, 0, _] => format!("{minus}{clock}"),
        [0, day, time] if day != -time => format!("{minus}{days} {clock}"),
        _ => {
            let [month, day, time] = signs.map(|sign| if sign < 0 { '-' } else { '+' });
            format!("{month}{years}-{months} {day}{days} {time}{clock}")
        }
    }
}
