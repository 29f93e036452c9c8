//! Sorts a pair of answers into a kind of outcome, and shows how they differ.

use std::fmt::Write;
use std::sync::LazyLock;

use regex::Regex;
use serde::Serialize;

use super::psql::{outermost, patterns};
use crate::wire::{Answer, Row};

const ROWS_SHOWN_MAX: usize = 8;
const ROW_CHARACTERS_SHOWN_MAX: usize = 400;
/// Types from here on were created by a script, and each server numbers them in its own way.
const FIRST_USER_OID: u32 = 16384;

patterns! {
    ORDER_BY = r"(?is)\A(?:\(|select|with|values|table).*\border\s+by\b(.*?)(?:\b(?:limit|offset|fetch|for)\b|\z)";
    SORT_KEY = r"(?i)\A\s*(\w+\.)?(\w+)(?:\s+(?:asc|desc|nulls|first|last|using\s*[<>]))*\s*\z";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    SameAnswer,
    SameError,
    /// Rookery said 0A000, and PostgreSQL was not asked.
    Refused,
    /// Both failed, with different codes.
    OtherError,
    /// One of the three below, which the list of known differences explains.
    Known,
    OtherAnswer,
    /// Rookery succeeded, and PostgreSQL failed.
    Accepted,
    /// PostgreSQL succeeded, and Rookery failed with a code other than 0A000.
    Failed,
}

impl Kind {
    pub const ALL: [Kind; 8] = [
        Kind::SameAnswer,
        Kind::SameError,
        Kind::Refused,
        Kind::OtherError,
        Kind::Known,
        Kind::OtherAnswer,
        Kind::Accepted,
        Kind::Failed,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Kind::SameAnswer => "same-answer",
            Kind::SameError => "same-error",
            Kind::Refused => "refused",
            Kind::OtherError => "other-error",
            Kind::Known => "known",
            Kind::OtherAnswer => "other-answer",
            Kind::Accepted => "accepted",
            Kind::Failed => "failed",
        }
    }

    pub fn is_wrong(self) -> bool {
        matches!(self, Kind::OtherAnswer | Kind::Accepted | Kind::Failed)
    }
}

pub struct Outcome {
    pub kind: Kind,
    /// What each server said, as far as that differs.
    pub detail: String,
}

impl Outcome {
    pub fn refused(given: &Answer) -> Outcome {
        Outcome { kind: Kind::Refused, detail: format!("  Rookery: {}\n", heading(given)) }
    }

    pub fn of(sql: &str, expected: &Answer, given: &Answer) -> Outcome {
        let lines = [expected, given].map(|answer| lines(sql, answer));
        let kind = match (expected.state(), given.state()) {
            (Some(expected), Some(given)) if expected == given => Kind::SameError,
            (Some(_), Some(_)) => Kind::OtherError,
            (Some(_), None) => Kind::Accepted,
            (None, Some(_)) => Kind::Failed,
            (None, None) if heading(expected) == heading(given) && lines[0] == lines[1] => {
                Kind::SameAnswer
            }
            (None, None) => Kind::OtherAnswer,
        };
        let mut detail = String::new();
        if !matches!(kind, Kind::SameAnswer | Kind::SameError) {
            for (server, answer, own, other) in
                [("PostgreSQL", expected, 0, 1), ("Rookery", given, 1, 0)]
            {
                _ = writeln!(detail, "  {server}: {}", heading(answer));
                let differs = |(at, line): &(usize, &String)| lines[other].get(*at) != Some(line);
                for (_, line) in lines[own].iter().enumerate().filter(differs).take(ROWS_SHOWN_MAX)
                {
                    _ = writeln!(detail, "    {line:.ROW_CHARACTERS_SHOWN_MAX$}");
                }
            }
        }
        Outcome { kind, detail }
    }
}

fn heading(answer: &Answer) -> String {
    match answer {
        Answer::Failed { state, message } => format!("{state} {message}"),
        Answer::Done { tag, columns, .. } => {
            columns.iter().flatten().fold(tag.clone(), |text, (name, ty)| {
                format!("{text} {name}:{}", ty.min(&FIRST_USER_OID))
            })
        }
    }
}

/// The rows, sorted wherever the statement leaves their order open.
fn lines(sql: &str, answer: &Answer) -> Vec<String> {
    let Answer::Done { columns: Some(columns), rows, .. } = answer else { return Vec::new() };
    let mut rows: Vec<&Row> = rows.iter().collect();
    if let Some(keys) = sort_keys(sql, columns) {
        let ties = rows.chunk_by_mut(|one, other| keys.iter().all(|&at| one[at] == other[at]));
        ties.for_each(<[_]>::sort);
    }
    let line = |row: &Row| {
        row.iter().map(|it| it.as_deref().unwrap_or("\\N")).collect::<Vec<_>>().join("|")
    };
    rows.into_iter().map(line).collect()
}

/// The columns by which the statement sorts, or `None` if it sorts by anything else.
fn sort_keys(sql: &str, columns: &[(String, u32)]) -> Option<Vec<usize>> {
    let outermost = outermost(sql);
    let Some(clause) = ORDER_BY.captures(&outermost) else { return Some(Vec::new()) };
    let column = |key: &str| {
        let key = SORT_KEY.captures(key)?.get(2)?.as_str();
        let mut named = (0..columns.len()).filter(|&at| columns[at].0.eq_ignore_ascii_case(key));
        let numbered = key.parse::<usize>().ok().and_then(|number| number.checked_sub(1));
        numbered
            .filter(|&at| at < columns.len())
            .or(named.next().filter(|_| named.next().is_none()))
    };
    clause[1].split(',').map(column).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_counts_only_where_the_statement_fixes_it() {
        let answer = |rows: [[&str; 2]; 2]| Answer::Done {
            tag: "SELECT 2".to_owned(),
            columns: Some(vec![("a".to_owned(), 25), ("b".to_owned(), 25)]),
            rows: rows.map(|row| row.map(|it| Some(it.to_owned())).to_vec()).to_vec(),
        };
        let (one, other) = (answer([["1", "x"], ["1", "y"]]), answer([["1", "y"], ["1", "x"]]));
        for (sql, kind) in [
            ("select * from (table t order by b) t", Kind::SameAnswer),
            ("select * from t order by t.a desc limit 2", Kind::SameAnswer),
            ("select * from t order by a, 2", Kind::OtherAnswer),
            ("select * from t order by lower(b)", Kind::OtherAnswer),
        ] {
            assert_eq!(Outcome::of(sql, &one, &other).kind, kind, "{sql}");
        }
    }
}
