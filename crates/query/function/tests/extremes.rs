//! No argument may cause a panic, a value that its own type would refuse, or a run of allocations
//! that no checkpoint interrupts.

mod repetitive;
mod session;

use std::alloc::System;
use std::collections::{BTreeSet, HashMap};
use std::iter::{once, repeat};
use std::panic::{AssertUnwindSafe, catch_unwind};

use rookery_budget::{Allocator, Budget, NodeMemory, interruptible};
use rookery_function::{Call, Context, Effort, Kind, is_aggregate, resolve_function, signatures};
use rookery_value::{Result, Settings, SqlState, Type, Value, binary, text};
use session::Session;

const CALLS_PER_FUNCTION: usize = 1500;

/// Each type takes those that it can read.
#[rustfmt::skip]
const SAMPLES: &[&str] = &[
    "0", "1", "-1", "2", "64", "-32768", "32767", "-2147483648", "2147483647",
    "-9223372036854775808", "9223372036854775807", "0.5", "1e-300", "1e308", "NaN", "infinity",
    "-infinity", "true", "4714-11-24 BC", "294276-12-31 23:59:59.999999", "5874897-12-31",
    "2021-03-14 02:30", "24:00", "178956970 years 7 months 2147483647 days 2562047788 hours",
    "-178956970 years -8 months -2147483648 days -2562047788 hours", "1 month -30 days",
    "00000000-0000-0000-0000-000000000000", "{}", "[]", r#"{"a": [1, {"é": null}]}"#, r#""\\""#,
    "{a,0,-1}", "{null}", "{-2147483648}", "[2147483645:2147483646]={1,2}",
    "english", "a:1A é:16383", "!a <2> é:* | b", "a=>é,b=>NULL", "$.**[0 to last] ? (@ > 1)",
    "a.é.a", "*{1,}.!a_é%@*|b{,2}", "[3e38,-1e-45]",
];

/// Texts that mean something to one function or another.
#[rustfmt::skip]
const WORDS: &[&str] = &[
    "", "é", "aéa", "\\", "%", "_%é", "%1$*2$s", "(é)|", "[é-", "\\x", "g", "hex", "base64",
    "week", "epoch", "julian", "millennium", "hour", "Europe/Oslo", "+é", "FM0G9D99thPR", "S,.",
    "IYYY IW ID", "YYYY DDD", "HH MI SS MS", "J", "TZH TZM", "YYMM", "Y,YYYth CC RM IDDD OF",
    "2147483647 2147483647 2147483647 2147483647", "-2147483648 -2147483648 -2147483648", "escape",
];

#[global_allocator]
static ALLOCATOR: Allocator<System> = Allocator(System);

/// Every function, with each kind of type for its polymorphic parameters.
fn calls() -> Vec<Call> {
    let stand_ins = [Type::Int4, Type::Text, Type::Json, Type::Int4.array().unwrap()];
    let mut calls = Vec::new();
    for signature in signatures() {
        let mut tried = Vec::new();
        for choice in 0..stand_ins.len().pow(2) {
            let mut open = once(choice % 4).chain(repeat(choice / 4)).map(|at| stand_ins[at]);
            let types: Vec<_> =
                signature.parameter_types().flat_map(|t| t.or(open.next())).collect();
            if let Ok(call) = resolve_function(signature.name, &types)
                && !tried.contains(&call)
            {
                assert_eq!(call.kind() == Kind::Aggregate, is_aggregate(call.name()));
                tried.push(call);
            }
        }
        assert!(!tried.is_empty(), "{signature:?} cannot be called");
        calls.append(&mut tried);
    }
    calls
}

#[test]
fn every_function_survives_extreme_arguments() {
    let faults = Vec::from_iter(calls().iter().filter_map(first_fault));
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

/// A function that fails this can turn the largest value into gigabytes. Give its loop a checkpoint.
#[test]
fn no_function_or_input_format_gets_far_beyond_its_budget() {
    let (mut faults, long_texts) = (BTreeSet::new(), long_texts());
    let read = |text: &String, ty| text::parse(text, ty, &Settings::default());
    for ty in Type::all() {
        if long_texts.iter().any(|text| overshoots(text.len(), || drop(read(text, ty)))) {
            faults.insert(format!("reading {ty}"));
        }
    }
    let (mut session, mut by_type) = (Session::default(), HashMap::new());
    for call in calls() {
        for (position, &ty) in call.arguments.iter().enumerate() {
            let values = by_type.entry(ty).or_insert_with(|| {
                Vec::from_iter(long_texts.iter().filter_map(|text| read(text, ty).ok()))
            });
            for (long, other) in values.iter().flat_map(|it| OTHERS.map(|other| (it, other))) {
                let read = |ty| other.iter().find_map(|text| read(&text.to_string(), ty).ok());
                let mut arguments =
                    Vec::from_iter(call.arguments.iter().map(|&ty| read(ty).unwrap_or_default()));
                arguments[position] = long.clone();
                *session.effort() = Effort::default();
                if overshoots(long.memory_bytes(), || drop(run(&call, &arguments, &mut session))) {
                    faults.insert(format!("{call:?}"));
                }
            }
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

/// Many tiny items each, of which values are many times the size.
fn long_texts() -> [String; 5] {
    let items = "0,".repeat(1 << 15);
    let [array, json] = [format!("{{{items}0}}"), format!("[{items}0]")];
    [items, array, json, "0 ".repeat(1 << 15), "%s\"".repeat(1 << 14)]
}

/// For the other arguments, each of which takes the first that it can read.
const OTHERS: [[&str; 3]; 3] = [["0", "{0}", "f"], [",", "1", "{1}"], ["", "{}", "2"]];

/// Whether `work`, on a budget that allows it next to nothing, takes many times its input.
fn overshoots(input_bytes: usize, work: impl FnOnce()) -> bool {
    let node = NodeMemory::new(u64::MAX >> 8);
    let budget = Budget::open(&node.tenant(1));
    budget.limit_memory(Some(1));
    _ = budget.charge(|| interruptible(work));
    node.take_peak_bytes() > 8 * input_bytes.max(1 << 16) as u64
}

#[test]
fn a_search_that_would_run_for_minutes_is_refused() {
    let like = resolve_function("~~", &[Type::Text; 2]).unwrap();
    let arguments = ["a".repeat(1 << 20), format!("%{}b", "a".repeat(1 << 18))].map(Value::from);
    let error = like.evaluate(&arguments, &mut Session::default()).unwrap_err();
    assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}

#[test]
fn what_would_keep_icu_for_minutes_is_refused() {
    let state = |name, text: String, locale: &str| {
        let call = resolve_function(name, &[Type::Text; 2]).unwrap();
        call.evaluate(&[text.into(), locale.into()], &mut Session::default())
            .err()
            .map(|it| it.state)
    };
    for name in ["_pg_sort_key", "_pg_icu_upper", "_pg_icu_lower"] {
        let marked = |marks, times| format!("α{}", "\u{301}".repeat(marks)).repeat(times);
        assert_eq!(state(name, marked(100, 1000), "el"), None);
        for text in [marked(20_000, 1), marked(5000, 20)] {
            assert_eq!(state(name, text, "el"), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
        }
        let locale = format!("en{}", String::from_iter((1000..2000).map(|it| format!("-v{it}"))));
        assert_eq!(state(name, "a".into(), &locale), Some(SqlState::INVALID_PARAMETER_VALUE));
    }
}

#[test]
fn a_json_path_pays_for_the_strings_that_it_compares() {
    let matches = resolve_function("@@", &[Type::Jsonb, Type::Jsonpath]).unwrap();
    let read = |text: String, ty| text::parse(&text, ty, &Settings::default()).unwrap();
    let path = format!("$[1] == ${}", format!("[{}0]", "0,".repeat(99)).repeat(2));
    let compare = |bytes| {
        let document = read(format!(r#"["{0}", "{0}b"]"#, "a".repeat(bytes)), Type::Jsonb);
        let arguments = [document, read(path.clone(), Type::Jsonpath)];
        matches.evaluate(&arguments, &mut Session::default()).map_err(|error| error.state)
    };
    assert_eq!(compare(1000), Ok(Value::Bool(false)));
    assert_eq!(compare(200_000), Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn a_regular_expression_pays_for_all_that_it_reads() {
    let count = resolve_function("regexp_count", &[Type::Text; 2]).unwrap();
    let search = |text: String, pattern: &str| {
        let mut arguments = vec![text.into(), pattern.into()];
        arguments.extend([Value::Int(1), "".into()].into_iter().take(count.arguments.len() - 2));
        let mut session = Session::default();
        // All but a little of the effort that one expression may take.
        session.effort().spend((1 << 30) - (1 << 24)).unwrap();
        count.evaluate(&arguments, &mut session).map_err(|error| error.state)
    };
    assert_eq!(search("a ".repeat(20_000), "a+"), Ok(Value::Int(20_000)));
    assert_eq!(search("a ".repeat(20_000), "a|a.*b"), Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn what_postgresql_has_and_we_lack_is_unsupported() {
    let absent = resolve_function("ts_rewrite", &[Type::Tsquery, Type::Unknown]).unwrap_err();
    assert_eq!(absent.state, SqlState::FEATURE_NOT_SUPPORTED);
    let matches = resolve_function("~", &[Type::Text; 2]).unwrap();
    for pattern in [r"(a)\1", "a(?=b)"] {
        let error = matches.evaluate(&["a".into(), pattern.into()], &mut Session::default());
        assert_eq!(error.unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
    }
}

fn samples(ty: Type) -> Vec<Value> {
    let read = |sample: &&str| text::parse(sample, ty, &Settings::default()).ok();
    let texts = if ty.is_string() || ty == Type::Bytea { WORDS } else { SAMPLES };
    texts.iter().filter_map(read).chain([Value::Null]).collect()
}

fn first_fault(call: &Call) -> Option<String> {
    let samples: Vec<_> = call.arguments.iter().map(|&ty| samples(ty)).collect();
    let combinations: usize = samples.iter().map(Vec::len).product();
    let mut session = Session::default();
    (0..combinations.min(CALLS_PER_FUNCTION)).find_map(|round| {
        // A prime stride spreads the rounds over the combinations, and repeats none.
        let mut rest = round * 1_000_003 % combinations;
        let mut pick = |choices: &Vec<Value>| {
            let index = rest % choices.len();
            rest /= choices.len();
            choices[index].clone()
        };
        let values: Vec<_> = samples.iter().map(&mut pick).collect();
        *session.effort() = Effort::default();
        let fault = match catch_unwind(AssertUnwindSafe(|| run(call, &values, &mut session))) {
            Err(_) => "a panic".to_owned(),
            Ok(Err(error)) => {
                (error.state == SqlState::INTERNAL_ERROR).then(|| error.to_string())?
            }
            Ok(Ok(results)) => format!("{:?}", results.iter().find(|r| !fits(r, call.result))?),
        };
        Some(format!("{call:?} of {values:?} gave {fault}"))
    })
}

fn run(call: &Call, values: &[Value], session: &mut Session) -> Result<Vec<Value>> {
    match call.kind() {
        Kind::Scalar => Ok(vec![call.evaluate(values, session)?]),
        Kind::Set => call.rows(values, session)?.take(3).collect(),
        Kind::Aggregate => {
            let mut accumulator = call.accumulator()?;
            accumulator.add(values, &session.settings)?;
            accumulator.merge(&accumulator.partial())?;
            Ok(vec![accumulator.finish()?])
        }
    }
}

fn fits(value: &Value, ty: Type) -> bool {
    // Anonymous rows cannot be read back, so their fields are.
    if let (Value::Array(rows), Some(Type::Record)) = (value, ty.element()) {
        let is_sound = |row: &Value| match row {
            Value::Record(fields, _) => fields.iter().all(|(ty, field)| fits(field, *ty)),
            other => other.is_null(),
        };
        return rows.element == Type::Record && rows.items.iter().all(is_sound);
    }
    let mut bytes = Vec::new();
    value.is_null() || ty == Type::Record || {
        binary::write(value, ty, &mut bytes);
        binary::parse(&bytes, ty).is_ok_and(|read| read == *value)
    }
}

#[test]
fn a_search_of_an_array_can_be_cancelled() {
    let array = Value::array(Type::Int4, vec![Value::Int(1); 3]);
    let types = [Type::Int4.array().unwrap(), Type::Int4];
    let search = resolve_function("array_position", &types).unwrap();
    let (arguments, mut session) = ([array, Value::Int(2)], Session::default());
    let budget = Budget::open(&NodeMemory::new(u64::MAX >> 8).tenant(1));
    budget.cancel();
    assert!(budget.charge(|| interruptible(|| search.evaluate(&arguments, &mut session))).is_err());
}
