//! Writing dates and times in the ISO style.

use std::iter::repeat_n;

use crate::{Date, MICROS_PER_SECOND, TimeZone, Timestamp};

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
