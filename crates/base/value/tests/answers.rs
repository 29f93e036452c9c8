//! Each line of `answers/*.txt` is an expression and what PostgreSQL 15 answered: its text and
//! binary forms, or its error. To add one, ask PostgreSQL; never copy Rookery's own answer.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use rookery_value::cast::{self, CastContext};
use rookery_value::{Numeric, Result, Settings, TimeZone, Type, Typmod, Value, binary, cell, text};

/// Evaluates `'literal'::type::type(1,2)`.
fn operand(source: &str, settings: &Settings) -> Result<(Value, Type)> {
    let (literal, casts) = source[1..].rsplit_once("'::").unwrap();
    let (mut value, mut from) = (Value::text(literal), Type::Unknown);
    for name in casts.split("::") {
        let (name, arguments) = name.split_once('(').unwrap_or((name, ""));
        let arguments = arguments.split([',', ')']).filter_map(|number| number.parse().ok());
        let name = name.trim_matches('"');
        let to = Type::from_name(name).unwrap();
        let typmod = Typmod::new(to, &arguments.collect::<Vec<_>>())?;
        value = cast::cast(value, from, to, settings)?;
        value = cast::apply_typmod(value, to, typmod, CastContext::Explicit)?;
        from = to;
    }
    Ok((value, from))
}

fn evaluate(source: &str, settings: &Settings) -> Result<(Value, Type)> {
    let Some((left, rest)) = source.split_once("::numeric ") else {
        return operand(source, settings);
    };
    let (a, b) = (left.trim_matches('\'').parse()?, operand(&rest[2..], settings)?.0);
    let Value::Numeric(b) = b else { panic!("{source}: not a numeric") };
    let result = match &rest[..1] {
        "+" => Numeric::add(&a, &b)?,
        "-" => Numeric::sub(&a, &b)?,
        "*" => Numeric::mul(&a, &b)?,
        "/" => Numeric::div(&a, &b)?,
        "%" => Numeric::rem(&a, &b)?,
        _ => return Ok(((a < b).into(), Type::Bool)),
    };
    Ok((result.into(), Type::Numeric))
}

fn answer(source: &str, settings: &Settings) -> String {
    let (value, ty) = match evaluate(source, settings) {
        Ok(typed) => typed,
        Err(error) => return error.to_string(),
    };
    let shown = text::to_string(&value, ty, settings);
    let (mut wire, mut stored) = (Vec::new(), Vec::new());
    binary::write(&value, ty, &mut wire);
    cell::encode(&value, &mut stored);
    for copy in [binary::parse(&wire, ty), cell::decode(&stored, ty)] {
        assert_eq!(text::to_string(&copy.unwrap(), ty, settings), shown, "{source}");
    }
    format!("{shown}\t{}", text::to_string(&wire.into(), Type::Bytea, settings))
}

#[test]
fn expressions_get_the_answers_that_postgresql_gives() {
    let mut wrong = Vec::new();
    for file in std::fs::read_dir("tests/answers").unwrap() {
        let mut settings = Settings::default();
        for line in std::fs::read_to_string(file.unwrap().path()).unwrap().lines() {
            if let Some(zone) = line.strip_prefix("SET TimeZone = ") {
                settings.zone = TimeZone::named(zone.trim_matches('\'')).unwrap();
            } else if let Some(digits) = line.strip_prefix("SET extra_float_digits = ") {
                settings.extra_float_digits = digits.parse().unwrap();
            } else {
                let (source, expected) = line.split_once('\t').unwrap();
                let found = answer(source, &settings);
                if found != expected {
                    wrong.push(format!("{source}\n  expected {expected}\n  found    {found}"));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} wrong answers:\n{}", wrong.len(), wrong.join("\n"));
}

/// Each line of `types.txt` is a type as PostgreSQL 15 describes it, and the types that it casts
/// to implicitly, on assignment, and explicitly.
#[test]
fn types_and_their_casts_are_those_of_postgresql() {
    let expected = include_str!("types.txt");
    let names = expected.lines().map(|line| line.split('\t').next().unwrap());
    let types: Vec<Type> = names.map(|name| Type::from_name(name).unwrap()).collect();
    for (&ty, line) in types.iter().zip(expected.lines()) {
        let casts = [CastContext::Implicit, CastContext::Assignment, CastContext::Explicit];
        let casts = casts.map(|context| {
            let targets = types.iter().filter(|&&to| cast::context(ty, to) == Some(context));
            targets.map(|to| to.name()).collect::<Vec<_>>().join(" ")
        });
        let (name, oid, array) = (ty.name(), ty.oid(), ty.array().map_or(0, Type::oid));
        let (length, category, preferred) = (ty.length(), ty.category().code(), ty.is_preferred());
        let facts = format!("{name}\t{ty}\t{oid} {array} {length} {category} {preferred}");
        assert_eq!(format!("{facts}\t{}", casts.join(" | ")).trim_end(), line);
        assert_eq!(Type::from_oid(oid), Some(ty));
    }
}

#[test]
fn modifiers_are_packed_and_named_as_in_postgresql() {
    const DAY_TO_SECOND: i32 = 7176;
    for (ty, arguments, packed, name) in [
        (Type::Varchar.array().unwrap(), &[10][..], 14, "character varying(10)[]"),
        (Type::Numeric, &[5, -2], 329_730, "numeric(5,-2)"),
        (Type::Timestamptz, &[3], 3, "timestamp(3) with time zone"),
        (Type::Interval, &[DAY_TO_SECOND, 2], 470_286_338, "interval day to second(2)"),
    ] {
        assert_eq!(Typmod::new(ty, arguments), Ok(Typmod(packed)));
        assert_eq!(ty.format(Typmod(packed)), name);
    }
}

#[test]
fn a_record_quotes_its_fields() {
    let inner = Value::record([(Type::Text, "a \"b".into()), (Type::Int4, Value::Null)]).unwrap();
    let outer = Value::record([(Type::Record, inner), (Type::Text, "".into())]).unwrap();
    let shown = text::to_string(&outer, Type::Record, &Settings::default());
    assert_eq!(shown, r#"("(""a """"b"",)","")"#);
}

#[test]
fn assignment_cuts_only_blanks_from_a_string() {
    let typmod = Typmod::new(Type::Varchar, &[3]).unwrap();
    let assign = |text| cast::apply_typmod(text, Type::Varchar, typmod, CastContext::Assignment);
    assert_eq!(assign("äöü  ".into()).unwrap(), "äöü".into());
    let refusal = assign("abcd".into()).unwrap_err().to_string();
    assert_eq!(refusal, "22001: value too long for type character varying(3)");
}

#[test]
fn branches_settle_on_one_type() {
    use Type::*;
    let common =
        |types: &[Type]| cast::common_type("CASE", types.to_vec()).map_err(|e| e.to_string());
    assert_eq!(common(&[Unknown, Unknown]), Ok(Text));
    assert_eq!(common(&[Int4, Unknown, Numeric, Int8]), Ok(Numeric));
    assert_eq!(common(&[Varchar, Text]), Ok(Varchar));
    assert_eq!(common(&[Date, Timestamptz, Timestamp]), Ok(Timestamptz));
    let refusal = "42804: CASE types integer and text cannot be matched";
    assert_eq!(common(&[Int4, Text]), Err(refusal.into()));
}
