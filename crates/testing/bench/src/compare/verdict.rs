//! When two answers count as the same.

use tokio_postgres::types::Type;

use crate::wire::{Answer, Protocol, Row};

const ROWS_SHOWN_MAX: usize = 6;
/// These make one row of equal ones.
const MERGING: [&str; 5] =
    ["select distinct ", " group by ", " union (", " intersect ", " except "];

pub struct Expected {
    pub sql: String,
    pub protocol: Protocol,
    pub strictness: Strictness,
    /// PostgreSQL has shown the WHERE of its DO UPDATE a row that policies hide, which gives its values away. Rookery refuses first.
    pub tests_a_hidden_row: bool,
    /// PostgreSQL cannot count the rows of a table or a view that it names, for a conflict of collations. Its plan may never read that.
    pub names_a_conflict: bool,
    /// Those of the types of the answer's columns.
    pub modifiers: Vec<i32>,
    pub answer: Answer,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Strictness {
    /// The same tag, names, types and rows, or the same SQLSTATE.
    Exact,
    /// And the rows in the same order.
    Ordered,
    /// As `Exact`, but it may break several rules, and which of them it meets first is not promised.
    AnyViolation,
    /// And it may write several rows, so it may first meet one whose texts have no collation in common.
    AnyRowsError,
}

pub enum Verdict {
    Same,
    /// The order of the rows may have decided whether it failed, so the script cannot go on.
    Parted,
    Different(String),
}

impl Expected {
    pub fn judge(&self, given: &Answer) -> Verdict {
        let has_rows = self.strictness == Strictness::AnyRowsError;
        let is_lenient = has_rows || self.strictness == Strictness::AnyViolation;
        let is_violation = |state: &str| {
            ["21", "22", "23"].contains(&&state[..2])
                || state == "42501"
                || has_rows && state == "42P22"
        };
        match (self.answer.state(), given.state()) {
            (Some(expected), Some(given)) if expected == given => return Verdict::Same,
            (Some(one), Some(other)) if is_lenient && is_violation(one) && is_violation(other) => {
                return Verdict::Same;
            }
            // An update of several rows may take a key just before or just after it is given up.
            (Some("23505"), None) | (None, Some("23505")) if self.may_shuffle_keys(given) => {
                return Verdict::Parted;
            }
            (None, Some("42P22")) if self.names_a_conflict => return Verdict::Parted,
            _ if self.tests_a_hidden_row && is_refusal_of_a_hidden_row(given) => {
                return Verdict::Parted;
            }
            _ => {}
        }
        let [expected, given] = [&self.answer, given].map(|answer| self.lines(answer));
        let Some(first) = (0..=expected.len()).find(|&at| expected.get(at) != given.get(at)) else {
            return Verdict::Same;
        };
        let excerpt = |lines: &[String]| {
            let shown = lines.iter().skip(first.max(1)).take(ROWS_SHOWN_MAX);
            shown.fold(lines[0].clone(), |text, line| text + "\n      " + line)
        };
        let (expected, given) = (excerpt(&expected), excerpt(&given));
        Verdict::Different(format!(
            "{}\n    PostgreSQL: {expected}\n    Rookery: {given}",
            self.sql
        ))
    }

    fn may_shuffle_keys(&self, given: &Answer) -> bool {
        let wrote_one = |answer: &Answer| matches!(answer, Answer::Done { tag, .. } if tag.ends_with(" 1") || tag.ends_with(" 0"));
        self.sql.contains("update t") && !wrote_one(&self.answer) && !wrote_one(given)
    }

    fn lines(&self, answer: &Answer) -> Vec<String> {
        let (tag, columns, rows) = match answer {
            Answer::Failed { state, message } => return vec![format!("{state}: {message}")],
            Answer::Done { tag, columns, rows } => {
                (tag, columns.as_deref().unwrap_or_default(), rows)
            }
        };
        let mut lines: Vec<_> = rows.iter().map(|row| self.line(row, columns)).collect();
        if self.strictness != Strictness::Ordered {
            lines.sort();
        }
        lines.insert(0, format!("{tag} {columns:?}"));
        lines
    }

    /// Of equal numbers, any may stand for a group, so they are all spelled alike. So are those of a `char` of no fixed width.
    fn line(&self, row: &Row, columns: &[(String, u32)]) -> String {
        let may_vary = |at| {
            self.modifiers.get(at) == Some(&-1) && MERGING.iter().any(|it| self.sql.contains(it))
        };
        let cells = row.iter().zip(columns).enumerate().map(|(at, (cell, (_, ty)))| {
            match cell.as_deref() {
                None => "NULL",
                Some(text) if *ty == Type::NUMERIC.oid() && text.contains('.') => {
                    text.trim_end_matches('0').trim_end_matches('.')
                }
                Some(text) if *ty == Type::BPCHAR.oid() && may_vary(at) => {
                    text.trim_end_matches(' ')
                }
                Some(text) => text,
            }
        });
        cells.collect::<Vec<_>>().join("|")
    }
}

pub fn is_refusal_of_a_hidden_row(answer: &Answer) -> bool {
    matches!(answer, Answer::Failed { state, message } if state == "42501" && message.contains("(USING expression)"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn failed(state: &str) -> Answer {
        let message = "new row violates row-level security policy (USING expression)".into();
        Answer::Failed { state: state.into(), message }
    }

    fn expecting(answer: Answer, strictness: Strictness, tests_a_hidden_row: bool) -> Expected {
        let (sql, protocol) = (String::new(), Protocol::Simple);
        Expected {
            sql,
            protocol,
            strictness,
            tests_a_hidden_row,
            names_a_conflict: false,
            modifiers: Vec::new(),
            answer,
        }
    }

    #[test]
    fn a_refusal_is_excused_only_if_a_row_was_hidden() {
        let done = Answer::Done { tag: "INSERT 0 0".into(), columns: None, rows: Vec::new() };
        let judge = |is_hidden| {
            expecting(done.clone(), Strictness::AnyRowsError, is_hidden).judge(&failed("42501"))
        };
        assert!(matches!(judge(true), Verdict::Parted));
        assert!(matches!(judge(false), Verdict::Different(_)));
    }

    #[test]
    fn a_conflict_beside_a_success_is_excused_only_if_postgres_meets_it_in_a_named_relation() {
        let done = Answer::Done { tag: "UPDATE 0".into(), columns: None, rows: Vec::new() };
        let judge = |names_a_conflict| {
            let usual = expecting(done.clone(), Strictness::AnyRowsError, false);
            Expected { names_a_conflict, ..usual }.judge(&failed("42P22"))
        };
        assert!(matches!(judge(true), Verdict::Parted));
        assert!(matches!(judge(false), Verdict::Different(_)));
    }

    #[test]
    fn padding_is_compared_unless_either_spelling_may_stand_for_a_group() {
        let answer = |cell: &str| Answer::Done {
            tag: "SELECT 1".into(),
            columns: Some(vec![("c".into(), Type::BPCHAR.oid())]),
            rows: vec![vec![Some(cell.into())]],
        };
        let is_same = |sql: &str, modifier| {
            let usual = expecting(answer("A"), Strictness::Exact, false);
            let expected = Expected { sql: sql.into(), modifiers: vec![modifier], ..usual };
            matches!(expected.judge(&answer("A  ")), Verdict::Same)
        };
        assert!(is_same("select distinct c from t", -1));
        assert!(!is_same("select distinct c from t", 7));
        assert!(!is_same("select c from t", -1));
    }

    #[test]
    fn a_conflict_of_collations_is_excused_only_among_the_errors_of_several_rows() {
        let judge = |how| expecting(failed("23505"), how, false).judge(&failed("42P22"));
        assert!(matches!(judge(Strictness::AnyRowsError), Verdict::Same));
        assert!(matches!(judge(Strictness::AnyViolation), Verdict::Different(_)));
    }
}
