//! Writing dates and times.

use std::iter::repeat_n;

use crate::{Date, DateStyle, MICROS_PER_SECOND, Settings, Time, TimeZone, Timestamp};

fn write_padded(number: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.extend(repeat_n(b'0', width.saturating_sub(digits.len())));
    out.extend_from_slice(digits.as_bytes());
}

/// Appends a separator and two digits.
fn write_field(separator: u8, number: u64, out: &mut Vec<u8>) {
    out.extend([separator, b'0' + (number / 10) as u8, b'0' + (number % 10) as u8]);
}

/// Appends the date, then what `rest` writes, then the era.
fn write_dated(date: Date, out: &mut Vec<u8>, rest: impl FnOnce(&mut Vec<u8>)) {
    if !date.is_finite() {
        return out.extend_from_slice(if date.0 < 0 { b"-infinity" } else { b"infinity" });
    }
    let (year, month, day) = date.civil();
    write_padded(if year > 0 { year } else { 1 - year } as u64, 4, out);
    write_field(b'-', month.into(), out);
    write_field(b'-', day.into(), out);
    rest(out);
    if year <= 0 {
        out.extend_from_slice(b" BC");
    }
}

pub(super) fn write_date(date: Date, out: &mut Vec<u8>) {
    write_dated(date, out, |_| {});
}

pub(super) fn write_clock(micros: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (micros / 1_000_000, micros % 1_000_000);
    write_padded(seconds / 3600, 2, out);
    write_field(b':', seconds / 60 % 60, out);
    write_field(b':', seconds % 60, out);
    if fraction != 0 {
        out.push(b'.');
        write_padded(fraction, 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

pub(super) fn write_timestamp(timestamp: Timestamp, zone: Option<&TimeZone>, out: &mut Vec<u8>) {
    let offset = zone.filter(|_| timestamp.is_finite()).map(|zone| zone.offset_at(timestamp));
    let shift_micros = i64::from(offset.unwrap_or(0)) * MICROS_PER_SECOND;
    let (date, time) = Timestamp(timestamp.0.saturating_add(shift_micros)).split();
    write_dated(date, out, |out| {
        out.push(b' ');
        write_clock(time.0.unsigned_abs(), out);
        let Some(offset) = offset else { return };
        let seconds = u64::from(offset.unsigned_abs());
        write_field(if offset < 0 { b'-' } else { b'+' }, seconds / 3600, out);
        if seconds % 3600 != 0 {
            write_field(b':', seconds / 60 % 60, out);
        }
        if seconds % 60 != 0 {
            write_field(b':', seconds % 60, out);
        }
    });
}

/// A finite date or timestamp, in a style other than ISO.
pub(super) fn write_styled(
    date: Date,
    time: Option<Time>,
    zone: Option<String>,
    settings: &Settings,
    out: &mut Vec<u8>,
) {
    let (signed_year, month, day) = date.civil();
    let year = if signed_year > 0 { signed_year } else { 1 - signed_year };
    let (first, second) = if settings.is_day_first { (day, month) } else { (month, day) };
    let has_words = settings.date_style == DateStyle::Postgres && time.is_some();
    let weekday = &"SunMonTueWedThuFriSat"[date.weekday() as usize % 7 * 3..][..3];
    let name = &"JanFebMarAprMayJunJulAugSepOctNovDec"[(month as usize - 1) * 3..][..3];
    let start = match settings.date_style {
        _ if has_words && settings.is_day_first => format!("{weekday} {day:02} {name}"),
        _ if has_words => format!("{weekday} {name} {day:02}"),
        DateStyle::German => format!("{day:02}.{month:02}.{year:04}"),
        DateStyle::Sql => format!("{first:02}/{second:02}/{year:04}"),
        _ => format!("{first:02}-{second:02}-{year:04}"),
    };
    out.extend(start.bytes());
    if let Some(time) = time {
        out.push(b' ');
        write_clock(time.0.unsigned_abs(), out);
    }
    let words =
        [has_words.then(|| format!("{year:04}")), zone, (signed_year <= 0).then(|| "BC".into())];
    for word in words.into_iter().flatten() {
        out.push(b' ');
        out.extend(word.bytes());
    }
}
