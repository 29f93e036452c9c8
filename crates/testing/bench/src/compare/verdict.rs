//! When two answers count as the same.

use tokio_postgres::types::Type;

use crate::wire::{Answer, Protocol, Row};

const ROWS_SHOWN_MAX: usize = 6;

pub struct Expected {
    pub sql: String,
    pub protocol: Protocol,
    pub strictness: Strictness,
    pub answer: Answer,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Strictness {
    /// The same tag, names, types and rows, or the same SQLSTATE.
    Exact,
    /// And the rows in the same order.
    Ordered,
    /// As `Exact`, but it may write several rows, and which of them fails first is not promised.
    AnyViolation,
}

pub enum Verdict {
    Same,
    /// The order of the rows may have decided whether it failed, so the script cannot go on.
    Parted,
    Different(String),
}

impl Expected {
    pub fn judge(&self, given: &Answer) -> Verdict {
        let is_lenient = self.strictness == Strictness::AnyViolation;
        let is_violation = |state: &str| {
            ["21", "22", "23"].contains(&&state[..2]) || ["42501", "42P22"].contains(&state)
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
            (_, Some("42501")) if self.would_test_a_hidden_row(given) => return Verdict::Parted,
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

    /// PostgreSQL shows the WHERE of a DO UPDATE a row that policies hide, which gives its values away. Rookery refuses first.
    fn would_test_a_hidden_row(&self, given: &Answer) -> bool {
        let Answer::Failed { message, .. } = given else { return false };
        let table =
            message.split_once("(USING expression) for table ").map(|it| it.1.trim_matches('"'));
        let filter =
            self.sql.split_once(" do update set ").and_then(|it| it.1.split_once(" where "));
        let filter = filter.and_then(|it| it.1.split(" returning ").next());
        table.zip(filter).is_some_and(|(table, filter)| filter.contains(&format!("{table}.")))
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
        let mut lines: Vec<_> = rows.iter().map(|row| line(row, columns)).collect();
        if self.strictness != Strictness::Ordered {
            lines.sort();
        }
        lines.insert(0, format!("{tag} {columns:?}"));
        lines
    }
}

/// Of equal numbers, any may stand for a group, so they are all spelled alike.
fn line(row: &Row, columns: &[(String, u32)]) -> String {
    let cells = row.iter().zip(columns).map(|(cell, (_, ty))| match cell.as_deref() {
        None => "NULL",
        Some(text) if *ty == Type::NUMERIC.oid() && text.contains('.') => {
            text.trim_end_matches('0').trim_end_matches('.')
        }
        Some(text) => text,
    });
    cells.collect::<Vec<_>>().join("|")
}
