//! Finding a key to divide a range at, from the sizes that RocksDB estimates without reading a row.

use std::ops::Range;

/// Each takes some microseconds, and settles a bit of the key. So keys that differ only late are not divided.
const STEPS_MAX: usize = 8 * 48;
/// Estimates count whole blocks.
const BYTES_MIN: u64 = 16 << 10;

/// A key within `keys` up to which there are about so many `bytes`, or up to a quarter fewer.
pub fn key_beyond(
    keys: Range<&[u8]>,
    bytes: u64,
    bytes_up_to: impl Fn(&[u8]) -> u64,
) -> Option<Vec<u8>> {
    if bytes < BYTES_MIN || bytes_up_to(keys.end) <= bytes {
        return None;
    }
    let (mut low, mut high) = (keys.start.to_vec(), keys.end.to_vec());
    for _ in 0..STEPS_MAX {
        let key = midway(&low, &high)?;
        match bytes_up_to(&key) {
            found if found > bytes => high = key,
            found if found < bytes / 4 * 3 => low = key,
            _ => return Some(key),
        }
    }
    None
}

/// Their mean, as fractions in base 256. There is none if they differ only by zeros at the end.
fn midway(low: &[u8], high: &[u8]) -> Option<Vec<u8>> {
    let digit = |key: &[u8], at: usize| u16::from(key.get(at).copied().unwrap_or(0));
    let (mut mean, mut carry) = (vec![0; low.len().max(high.len()) + 1], 0);
    for at in (0..mean.len()).rev() {
        let sum = digit(low, at) + digit(high, at) + carry;
        (mean[at], carry) = (sum as u8, sum >> 8);
    }
    for it in &mut mean {
        (*it, carry) = ((carry << 7) as u8 | *it >> 1, u16::from(*it & 1));
    }
    while mean.pop_if(|it| *it == 0).is_some() {}
    (*low < *mean && *mean < *high).then_some(mean)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_divided_near_the_size_asked_for_or_not_at_all() {
        let key = |number: u64| [b"index", &[0x80][..], &(number * number).to_be_bytes()].concat();
        let keys = Vec::from_iter((0..100_000).map(key));
        let rank = |end: &[u8]| keys.partition_point(|it| **it < *end) as u64;
        let rows_from = |first: u64| {
            let bytes_up_to = |end: &[u8]| (rank(end) - first) * 100;
            key_beyond(&key(first)..b"indey", 100_000, bytes_up_to).map(|it| rank(&it) - first)
        };
        for first in [0, 1, 255, 70_000, 98_900] {
            assert!(rows_from(first).is_some_and(|it| (750..=1000).contains(&it)), "from {first}");
        }
        assert_eq!(rows_from(99_500), None);
        assert_eq!(midway(b"a", b"a\0\0"), None);
        assert_eq!(midway(&[0xfe], &[0xff]), Some(vec![0xfe, 0x80]));
    }
}
