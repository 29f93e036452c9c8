//! `hashtext`, from which applications make the keys of advisory locks. They may store what it gives,
//! so it is PostgreSQL's to the bit: Bob Jenkins's lookup3, as a little-endian machine computes it.

use rookery_value::{Type, Value, binary};

use crate::argument::pure;
use crate::registry::Registry;

const INITIAL: u32 = 0x9e37_79b9 + 3_923_095;
const PARTITION_SEED: u64 = 0x7a5b_2236_7996_dcfd;
const GOLDEN: u64 = 0x49a0_f4dd_15e5_a8e3;
const MICROS_PER_DAY: i64 = 86_400_000_000;

pub fn register(r: &mut Registry) {
    r.function("hashtext(text) -> int4", pure!(|text: &str| hash(text.as_bytes(), 0) as i32));
    r.function(
        "hashtextextended(text, int8) -> int8",
        pure!(|text: &str, seed: i64| hash(text.as_bytes(), seed as u64) as i64),
    );
}

/// Whether [`partition_hash`] knows the type.
pub fn is_hashable(ty: Type) -> bool {
    use Type::*;
    ty.is_integer()
        || ty.is_float()
        || matches!(
            ty,
            Bool | Numeric
                | Text
                | Varchar
                | Bpchar
                | Name
                | Citext
                | Oid
                | Bytea
                | Uuid
                | Date
                | Time
                | Timestamp
                | Timestamptz
                | Interval
                | Enum(_)
        )
}

/// That of a row's key in a table that is partitioned by hash. A dump has each subtable's rows apart, so it is PostgreSQL's too.
pub fn partition_hash(key: &[Value]) -> u64 {
    let hashes = key.iter().filter(|it| !it.is_null()).map(|it| hash_value(it, PARTITION_SEED));
    hashes.fold(0, |all: u64, one| {
        all ^ one.wrapping_add(GOLDEN).wrapping_add(all << 54).wrapping_add(all >> 7)
    })
}

fn hash_value(value: &Value, seed: u64) -> u64 {
    // Integers of all widths agree.
    let integer = |it: i64| {
        hash(&(it as u32 ^ (if it < 0 { !it } else { it } >> 32) as u32).to_le_bytes(), seed)
    };
    match value {
        Value::Bool(it) => integer((*it).into()),
        Value::Int(it) => integer(*it),
        Value::Date(it) => integer(it.0.into()),
        Value::Time(it) => integer(it.0),
        Value::Timestamp(it) => integer(it.0),
        // PostgreSQL's goes by a label's oid, which no dump keeps.
        Value::Enum(rank, _) => integer((*rank).into()),
        Value::Interval(it) => {
            let days = i64::from(it.months) * 30 + i64::from(it.days);
            integer(days.wrapping_mul(MICROS_PER_DAY).wrapping_add(it.micros))
        }
        Value::Float(it) if *it == 0.0 => seed,
        Value::Float(it) => hash(&if it.is_nan() { f64::NAN } else { *it }.to_le_bytes(), seed),
        Value::Numeric(it) if !it.is_finite() => seed,
        Value::Numeric(it) if it.is_zero() => seed.wrapping_sub(1),
        Value::Numeric(_) => {
            // Its binary form has four words, of which the second is the weight, and then its digits without zeros at either end.
            let mut sent = Vec::new();
            binary::write(value, Type::Numeric, &mut sent);
            let (words, _) = sent.as_chunks::<2>();
            let digits = Vec::from_iter(words[4..].iter().flat_map(|it| [it[1], it[0]]));
            hash(&digits, seed) ^ i64::from(i16::from_be_bytes(words[1])) as u64
        }
        Value::Text(it) => hash(it.as_bytes(), seed),
        Value::Bpchar(it) => hash(it.trim_end_matches(' ').as_bytes(), seed),
        Value::Citext(it) => {
            hash(String::from_iter(it.chars().map(super::to_lower)).as_bytes(), seed)
        }
        Value::Bytea(it) => hash(it, seed),
        Value::Uuid(it) => hash(it, seed),
        _ => 0,
    }
}

fn hash(bytes: &[u8], seed: u64) -> u64 {
    let mut state = [INITIAL.wrapping_add(bytes.len() as u32); 3];
    if seed != 0 {
        add(&mut state, [(seed >> 32) as u32, seed as u32, 0]);
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks::<12>();
    for block in blocks {
        add(&mut state, words(block));
        mix(&mut state);
    }
    let [a, b, c] = words(rest);
    add(&mut state, [a, b, c << 8]);
    for (round, turn) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, other) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[own] = (state[own] ^ other).wrapping_sub(other.rotate_left(turn));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

fn words(bytes: &[u8]) -> [u32; 3] {
    let byte = |at: usize| bytes.get(at).copied().unwrap_or(0);
    [0, 4, 8].map(|start| u32::from_le_bytes([0, 1, 2, 3].map(|at| byte(start + at))))
}

fn add(state: &mut [u32; 3], words: [u32; 3]) {
    state.iter_mut().zip(words).for_each(|(own, word)| *own = own.wrapping_add(word));
}

fn mix(state: &mut [u32; 3]) {
    for (round, turn) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [own, next, last] = [0, 1, 2].map(|ahead| (round + ahead) % 3);
        state[own] = state[own].wrapping_sub(state[last]) ^ state[last].rotate_left(turn);
        state[last] = state[last].wrapping_add(state[next]);
    }
}
