//! What must hold of any value, tried on random ones that crowd the edges of each type.

use std::hash::BuildHasher;

use rand::prelude::*;
use rookery_value::cast::{self, CastContext};
use rookery_value::key::{self, Order};
use rookery_value::*;

fn integer(rng: &mut StdRng) -> i64 {
    let near_power = (1_i64 << rng.random_range(0..64)).wrapping_add(rng.random_range(-1..=1));
    let any = rng.random::<i64>() >> rng.random_range(0..64);
    *[near_power, !near_power, any, rng.random_range(-3..3)].choose(rng).unwrap()
}

fn string(rng: &mut StdRng, pieces: &[&str], count_max: usize) -> String {
    (0..rng.random_range(0..=count_max)).map(|_| *pieces.choose(rng).unwrap()).collect()
}

fn text(rng: &mut StdRng) -> String {
    string(rng, &["a", "b", " ", "\x01", "\"", "\\", ",", "{", "é", "\u{10ffff}", "null"], 3)
}

fn numeric(rng: &mut StdRng) -> Numeric {
    let digits = string(rng, &["0", "0", "1", "9", "17014118346046923173"], 4);
    let (sign, exponent) = (string(rng, &["-"], 1), integer(rng) % 300);
    let text = format!("{sign}0{digits}.{}e{exponent}", string(rng, &["0", "5"], 3));
    let special = [Numeric::NAN, Numeric::INFINITY, Numeric::NEG_INFINITY];
    special.get(rng.random_range(0..30)).cloned().unwrap_or_else(|| text.parse().unwrap())
}

fn json(rng: &mut StdRng) -> Json {
    let count = rng.random_range(0..3);
    match rng.random_range(0..6) {
        0 => Json::Null,
        1 => Json::Bool(rng.random()),
        2 => Json::String(text(rng).into()),
        3 => Some(numeric(rng)).filter(Numeric::is_finite).map_or(Json::Null, Json::Number),
        4 => Json::Array((0..count).map(|_| json(rng)).collect()),
        _ => Json::object((0..count).map(|_| (text(rng).into(), json(rng)))),
    }
}

fn value(rng: &mut StdRng, ty: Type) -> Value {
    let int = integer(rng);
    let odd = *[0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, -1e30].choose(rng).unwrap();
    match ty {
        _ if rng.random_ratio(1, 20) => Value::Null,
        Type::Bool => (int < 0).into(),
        Type::Int2 => (int as i16).into(),
        Type::Int4 => (int as i32).into(),
        Type::Int8 => int.into(),
        Type::Oid => (int as u32).into(),
        Type::Xid8 => Value::Xid8(int as u64),
        Type::Float4 | Type::Float8 if rng.random_ratio(1, 4) => (odd as f32).into(),
        Type::Float4 => f32::from_bits(rng.random()).into(),
        Type::Float8 => f64::from_bits(int as u64).into(),
        Type::Numeric => numeric(rng).into(),
        Type::Text => text(rng).into(),
        Type::Bpchar => Value::Bpchar(text(rng).into()),
        Type::Bytea => int.to_le_bytes()[..rng.random_range(0..4)].into(),
        Type::Uuid => Value::Uuid(i128::from(int).to_be_bytes()),
        Type::Date => Date::checked(int).unwrap_or(Date::INFINITY).into(),
        Type::Time => Time(int.rem_euclid(MICROS_PER_DAY + 1)).into(),
        Type::Timestamp | Type::Timestamptz => {
            Timestamp::checked(int).unwrap_or(Timestamp::NEG_INFINITY).into()
        }
        Type::Interval => {
            Interval { months: integer(rng) as i32, days: integer(rng) as i32, micros: int }.into()
        }
        Type::Jsonb => json(rng).into_value().unwrap(),
        _ => {
            let element = ty.element().unwrap();
            let items = (0..rng.random_range(0..3)).map(|_| value(rng, element)).collect();
            Value::array_from(rng.random_range(0..2), element, items)
        }
    }
}

/// Runs `check` on a batch of values of each type, and of arrays of it.
fn for_each_type(check: impl Fn(Type, &[Value])) {
    use Type::*;
    let numbers = [Bool, Int2, Int4, Int8, Oid, Xid8, Float4, Float8, Numeric];
    let others = [Text, Bpchar, Bytea, Uuid, Date, Time, Timestamp, Timestamptz, Interval, Jsonb];
    let mut rng = StdRng::seed_from_u64(1);
    for ty in numbers.into_iter().chain(others).flat_map(|ty| [ty, ty.array().unwrap()]) {
        check(ty, &(0..300).map(|_| value(&mut rng, ty)).collect::<Vec<_>>());
    }
}

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}

fn orders() -> [Order; 4] {
    [0, 1, 2, 3].map(|bits| Order { descending: bits & 1 != 0, nulls_first: bits & 2 != 0 })
}

#[test]
fn keys_sort_as_their_values_and_none_is_a_prefix_of_another() {
    for_each_type(|_, values| {
        for order in orders() {
            let keyed = values.iter().map(|v| (v, written(|out| key::encode(v, order, out))));
            let keyed: Vec<_> = keyed.collect();
            for (a, a_key) in &keyed {
                for (b, b_key) in &keyed {
                    let has_null = a.is_null() || b.is_null();
                    let reversed = if has_null { order.nulls_first } else { order.descending };
                    let expected = if reversed { b.cmp(a) } else { a.cmp(b) };
                    assert_eq!(a_key.cmp(b_key), expected, "{a:?} and {b:?} in {order:?}");
                    assert_eq!(a_key.starts_with(b_key), expected.is_eq(), "{a:?} and {b:?}");
                }
            }
        }
    });
}

#[test]
fn keys_decode_one_after_another() {
    for_each_type(|ty, values| {
        for order in orders() {
            let all = written(|out| values.iter().for_each(|v| key::encode(v, order, out)));
            let mut rest = &all[..];
            for value in values {
                let decoded = key::decode(&mut rest, ty, order).unwrap();
                assert_eq!(&decoded, value);
                assert!(!key::is_lossless(ty) || format!("{decoded:?}") == format!("{value:?}"));
            }
            assert!(rest.is_empty());
        }
    });
}

#[test]
fn equal_values_hash_alike() {
    let hash = |value| {
        std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new().hash_one::<Value>(value)
    };
    for_each_type(|_, values| {
        let mut sorted = values.to_vec();
        sorted.sort();
        for pair in sorted.windows(2).filter(|pair| pair[0] == pair[1]) {
            assert_eq!(hash(pair[0].clone()), hash(pair[1].clone()), "{pair:?}");
        }
    });
}

#[test]
fn cells_and_both_wire_formats_lose_nothing() {
    let settings =
        Settings { zone: TimeZone::named("Europe/Oslo").unwrap(), ..Settings::default() };
    for_each_type(|ty, values| {
        for value in values.iter().filter(|value| !value.is_null()) {
            for copy in [
                cell::decode(&written(|out| cell::encode(value, out)), ty),
                binary::parse(&written(|out| binary::write(value, ty, out)), ty),
                text::parse(&text::to_string(value, ty, &settings), ty, &settings),
            ] {
                assert_eq!(format!("{copy:?}"), format!("Ok({value:?})"));
            }
        }
    });
}

#[test]
fn mangled_input_and_odd_casts_never_panic() {
    let settings =
        Settings { zone: TimeZone::named("Pacific/Apia").unwrap(), ..Settings::default() };
    let pieces = ["-", "+", ":", ".", " ", "é", "99999999999", "e", "P", "T", "[", "\\", "\"", "0"];
    for_each_type(|ty, values| {
        let mut rng = StdRng::seed_from_u64(ty.oid().into());
        for value in values {
            let mut shown = text::to_string(value, ty, &settings);
            let at = shown.floor_char_boundary(rng.random_range(0..=shown.len()));
            shown.insert_str(at, &string(&mut rng, &pieces, 2));
            let mut wire = written(|out| binary::write(value, ty, out));
            if let Some(byte) = wire.choose_mut(&mut rng) {
                *byte = rng.random();
            }
            let casts = Type::all().filter(|&to| cast::allowed(ty, to, CastContext::Explicit));
            let casts = casts.map(|to| (cast::cast(value.clone(), ty, to, &settings), to));
            let parsed = [(text::parse(&shown, ty, &settings), ty), (binary::parse(&wire, ty), ty)];
            for (result, ty) in parsed.into_iter().chain(casts) {
                match result {
                    Ok(value) => drop(text::to_string(&value, ty, &settings)),
                    Err(error) => assert_ne!(error.state, SqlState::INTERNAL_ERROR),
                }
            }
        }
    });
}

#[test]
fn what_would_exhaust_the_stack_or_memory_is_refused() {
    let state = |text: String, ty| text::parse(&text, ty, &Settings::default()).unwrap_err().state;
    assert_eq!(state("[".repeat(1 << 20), Type::Jsonb), SqlState::STATEMENT_TOO_COMPLEX);
    let inflating = format!("[{}0]", "1e-16000,".repeat(2000));
    assert_eq!(state(inflating, Type::Jsonb), SqlState::PROGRAM_LIMIT_EXCEEDED);
    assert_eq!(state("9".repeat(1 << 22), Type::Numeric), SqlState::NUMERIC_VALUE_OUT_OF_RANGE);
    assert_eq!(state("{{1}}".into(), Type::Array(Element::Int4)), SqlState::FEATURE_NOT_SUPPORTED);
    let inflating = format!("{{{}0}}", "1e-16000,".repeat(10_000));
    assert_eq!(state(inflating, Type::Array(Element::Numeric)), SqlState::PROGRAM_LIMIT_EXCEEDED);
    let nested = (0..40).try_fold(Value::Null, |inner, _| Value::record([(Type::Record, inner)]));
    assert_eq!(nested.unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
}
