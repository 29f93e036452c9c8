//! Hostile texts end in an error, and large honest ones parse, on the stack that a task has.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use rookery_syntax::{Class, parse, parse_script};
use rookery_value::SqlState;

const STACK_BYTES: usize = 8 << 20;

/// Parses, copies and drops the tree. `room` is the share of a task's stack that this may use.
fn state_of(text: String, room: usize) -> Option<SqlState> {
    let work = move || match parse_script(&text) {
        Ok(pieces) => {
            pieces.iter().for_each(|piece| drop(piece.statement.tree.clone()));
            None
        }
        Err(error) => Some(error.state),
    };
    std::thread::Builder::new().stack_size(room).spawn(work).unwrap().join().unwrap()
}

/// Every way we know to make a tree deep: a start, what is repeated on either side, and a middle.
const DEEP: &[[&str; 4]] = &[
    ["select ", "", "1", "+1"],
    ["select a from t where a = ", "", "b", "+1"],
    ["select ", "", "1", "::int"],
    ["select ", "", "1", " isnull"],
    ["select ", "", "'a'", " collate c"],
    ["select ", "", "a", " between 1 and 2 is true"],
    ["select ", "", "1", " + f(1, 2)"],
    ["select ", "not ", "true", ""],
    ["select ", "~ ", "1", ""],
    ["select ", "f(", "1", ")"],
    ["select ", "(1 + ", "1", ")"],
    ["select ", "array[", "1", "]"],
    ["select ", "case when true then ", "1", " end"],
    ["select ", "(select ", "1", ")"],
    ["select * from ", "(select * from ", "t", ") s"],
    ["select a from t where ", "b = 1 and a in (select a from t where ", "true", ")"],
    ["", "with w as (", "select 1", ") select 1"],
    ["select 1, 2", "", "", " union select 1, 2"],
    ["select 1 from t", "", "", " cross join t"],
    ["(select 1 order by 1) order by ", "", "1", "+1"],
];

fn deep([start, left, middle, right]: [&str; 4], depth: usize) -> String {
    format!("{start}{}{middle}{}", left.repeat(depth), right.repeat(depth))
}

#[test]
fn no_depth_overflows_the_stack() {
    for pattern in DEEP {
        for depth in [150, 210, 310, 490, 630, 990, 9_000, 24_000] {
            state_of(deep(*pattern, depth), STACK_BYTES * 3 / 4);
        }
        let state = state_of(deep(*pattern, 200_000), STACK_BYTES * 3 / 4);
        assert_eq!(state, Some(SqlState::STATEMENT_TOO_COMPLEX), "{pattern:?}");
    }
}

#[test]
fn what_applications_send_parses() {
    let (_, valid) = DEEP.split_last().unwrap();
    let mut texts: Vec<String> = valid.iter().map(|pattern| deep(*pattern, 120)).collect();
    texts.extend([
        deep(["select ", "", "1", " + 1"], 600),
        deep(["select ", "(", "1", ")"], 900),
        deep(["select 1 where ", "", "false", " or (a = 1 and b = 2)"], 5_000),
        deep(["select 1 where a in (", "1, ", "1)", ""], 100_000),
        deep(["insert into t values ", "(1, 'a', now(), null, 2.5), ", "(1)", ""], 10_000),
        "insert into t values (1, 'a');".repeat(50_000),
    ]);
    for text in texts {
        assert_eq!(state_of(text.clone(), STACK_BYTES), None, "{}", &text[..60]);
    }
}

#[test]
fn a_text_too_wide_is_refused() {
    let text = deep(["select 1 where a in (", "1,", "1)", ""], 2_000_000);
    assert_eq!(state_of(text, STACK_BYTES), Some(SqlState::STATEMENT_TOO_COMPLEX));
}

/// Each tree would be of some millions of nodes: enough to tell, and too few to end the test.
#[test]
fn a_source_that_is_assigned_to_many_columns_counts_once_for_each() {
    let columns = |count| vec!["a"; count].join(",");
    let (ten, many, long) = (columns(10), columns(900), "x".repeat(100_000));
    let mut texts = vec![
        format!("update t set ({many}) = (select {many})"),
        format!("update t set b = 1, ({many})/**/=row({many}) where true"),
        format!("update t set ({many}) = (a) is distinct from ({many})"),
        format!("update t set ({many}) = case when (a) then (b) when ({many}) then 1 end"),
        format!("update t set ({many}) = ('{long}')"),
        format!("insert into t values (1) on conflict (a) do update set ({many}) = ({many})"),
        format!("merge into t using s on true when matched then update set ({many}) = ({many})"),
    ];
    let nest = |inner, _| format!("with w as (update t set ({ten}) = ({inner})) select 1");
    texts.push((0..5).fold("select 1, 2, 3, 4, 5".to_owned(), nest));
    for text in texts {
        let state = state_of(text.clone(), STACK_BYTES);
        assert_eq!(state, Some(SqlState::STATEMENT_TOO_COMPLEX), "{}", &text[..60]);
    }
    let (wide, list) = (columns(100), columns(20_000));
    for rest in [format!("where a in ({list})"), format!(", b = array[{list}]")] {
        let text = format!("update t set ({wide}) = ({wide}) {rest}");
        assert_eq!(state_of(text, STACK_BYTES), None);
    }
}

#[test]
fn a_prepared_text_is_one_statement_at_most() {
    assert_eq!(parse(" ; -- nothing").unwrap().class, Class::Empty);
    assert_eq!(parse("select $3, '$9';").unwrap().parameter_count, 3);
    assert_eq!(parse("select 1; select 2").unwrap_err().state, SqlState::SYNTAX_ERROR);
    assert_eq!(parse("select '\0'").unwrap_err().state, SqlState::CHARACTER_NOT_IN_REPERTOIRE);
}

/// Our lexer must agree with PostgreSQL's on where statements end, whatever is thrown together.
#[test]
fn splitting_agrees_with_the_real_parser() {
    const PARTS: &[&str] = &[
        "; select ",
        "; select a where a=",
        ";",
        "'",
        "''",
        "e'",
        "\\",
        "\"",
        "$$",
        "$a$",
        "$",
        "--",
        "/*",
        "*/",
        "\n",
        " ",
        "a",
        "1",
        ".",
        "e",
        "-",
        "+",
        "é",
        "(",
        ")",
        "u&",
        "b",
    ];
    let mut state = 1_u64;
    let mut valid = 0;
    for _ in 0..100_000 {
        let mut text = String::from("select a where a=");
        for _ in 0..2 + state % 7 {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            text.push_str(PARTS[(state >> 33) as usize % PARTS.len()]);
        }
        let theirs = pg_query::split_with_parser(&text).ok().map(|pieces| pieces.len());
        let ours = parse_script(&text).ok().map(|pieces| pieces.len());
        assert_eq!(ours, theirs, "{text:?}");
        valid += usize::from(ours.is_some());
    }
    assert!(valid > 2_000, "only {valid} texts were valid");
}

#[test]
fn comments_that_would_take_the_lexer_hours_are_refused() {
    let nested = format!("select {}{} 1", "/*".repeat(100_000), "*/".repeat(100_000));
    assert_eq!(state_of(nested, STACK_BYTES), Some(SqlState::STATEMENT_TOO_COMPLEX));
    assert!(
        parse(&format!("select '{}' /*{}*/", "/*".repeat(100_000), "*".repeat(100_000))).is_ok()
    );
}
