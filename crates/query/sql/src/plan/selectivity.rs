//! The share of a table's rows that a condition leaves.
//!
//! The planner computes no expression. It puts a [`Question`], and notes that it did. Whoever runs
//! the statement knows the parameters, and has it planned again with the answers (`crate::variants`).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_value::Value;

use super::path::{
    self, Choice, EDGE_SHARES, EQUAL_ROWS_MAX, EQUAL_SHARE, LIST_ITEMS, Restriction,
};
use super::{Edge, Feedback, IndexShape, Limit, Path, Pattern, Planner, Span, TableSource};
use crate::catalog::Oid;
use crate::expr::{Comparison, Expr, Op, SlotSet};
use crate::statistics::{Distribution, Statistics};

/// Each costs every run of the statement a look at the statistics.
const QUESTIONS_MAX: usize = 32;
const ITEMS_WEIGHED_MAX: usize = 64;
/// What is left by a condition of which nothing is known, and at most by a pattern.
pub(super) const UNKNOWN_SHARE: f64 = 0.3;
const PATTERN_SHARE: f64 = 0.1;
/// And by a test of what an array or a document contains.
const CONTAINED_SHARE: f64 = 0.002;
const LIMIT_ROWS: f64 = 10.0;

#[derive(Clone, PartialEq)]
pub struct Question {
    pub subject: Subject,
    /// None, unless all can be computed before the run.
    pub operands: Vec<Expr>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    Share(Oid, ColumnId, Test),
    /// The sum of the operands.
    Limit,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Test {
    Equal,
    Null,
    Any,
    /// Of each edge that there is, whether it is inclusive.
    Between(Option<bool>, Option<bool>),
    Like(Pattern),
}

/// What the choices in one statement's plan depend on.
#[derive(Default)]
pub struct Doubts {
    pub tables: BTreeSet<Oid>,
    /// Those of which a range is presumed to be short, and which are not worth a sample until one has proved long.
    pub presumed: BTreeSet<Oid>,
    pub questions: Vec<Question>,
    /// Conditions on parameters alone, of which it would help to know whether they hold.
    pub truths: Vec<Expr>,
    /// Those that were asked before, with the answers, or none where that failed. The plan is right only for runs that have the same.
    pub assumed: Vec<(Expr, Option<bool>)>,
    /// Whether some scan does more than look up whole keys, and whether one reads a whole index.
    pub reads_range: bool,
    pub reads_everything: bool,
    pub dives: Vec<super::Dive>,
}

pub(super) struct Selectivity<'a> {
    planner: &'a Planner<'a>,
    source: &'a TableSource,
    own: SlotSet,
    pub statistics: Option<Arc<Statistics>>,
    pub rows: f64,
    /// Whether a choice depends on the answers.
    pub is_decisive: bool,
}

impl Doubts {
    pub fn may_matter(&self, feedback: &Feedback) -> bool {
        self.reads_range
            && (!self.tables.is_empty() || !self.truths.is_empty() || feedback.has_overrun())
    }
}

impl Test {
    /// Without `values`, for some that are usual.
    pub fn share(self, column: &Distribution, values: &[Value]) -> f64 {
        let bound = |inclusive, value| match (inclusive, value) {
            (Some(true), Some(value)) => Bound::Included(value),
            (Some(false), Some(value)) => Bound::Excluded(value),
            _ => Bound::Unbounded,
        };
        let share = match (self, values) {
            (Test::Null, _) => column.nulls.max(column.equal(&Value::Null)),
            (Test::Equal, [value]) => column.equal(value),
            (Test::Equal, _) => column.typical,
            (Test::Any, [Value::Array(list)]) => {
                let weighed = &list.items[..list.items.len().min(ITEMS_WEIGHED_MAX)];
                let sum: f64 = weighed.iter().map(|item| column.equal(item)).sum();
                sum * list.items.len() as f64 / weighed.len().max(1) as f64
            }
            (Test::Any, _) => column.typical * LIST_ITEMS,
            (Test::Between(lower, upper), [_, ..]) => {
                column.between((bound(lower, values.first()), bound(upper, values.last())))
            }
            (Test::Like(kind), [Value::Text(pattern)]) => match kind.fixed_prefix(pattern) {
                prefix if prefix.is_empty() => 1.0,
                prefix => {
                    let last = Value::from(format!("{prefix}{}", char::MAX));
                    column.between((Bound::Included(&prefix.into()), Bound::Included(&last)))
                }
            },
            _ => self.guess(),
        };
        share.min(1.0)
    }

    fn guess(self) -> f64 {
        match self {
            Test::Equal | Test::Null => EQUAL_SHARE,
            Test::Any => EQUAL_SHARE * LIST_ITEMS,
            Test::Between(Some(_), Some(_)) | Test::Like(_) => EDGE_SHARES[2],
            Test::Between(..) => EDGE_SHARES[1],
        }
    }
}

impl Question {
    fn new(subject: Subject, operands: &[&Expr]) -> Question {
        let is_known = |it: &&Expr| it.is_pure() && !it.is_volatile() && it.slots().is_empty();
        let known = if operands.iter().all(is_known) { operands } else { &[] };
        Question { subject, operands: known.iter().copied().cloned().collect() }
    }
}

impl Planner<'_> {
    pub(super) fn selectivity<'a>(
        &'a self,
        source: &'a TableSource,
        is_decisive: bool,
    ) -> Selectivity<'a> {
        let table = &source.row.table;
        if is_decisive {
            self.doubts.borrow_mut().tables.insert(table.oid);
        }
        let statistics = self.knowledge.and_then(|(_, cache)| cache.statistics(table.rows));
        Selectivity {
            planner: self,
            source,
            own: source.row.slots(),
            statistics: statistics.filter(|statistics| !statistics.is_empty()),
            rows: (self.rows(table.rows) as f64).max(1.0),
            is_decisive,
        }
    }

    fn ask(&self, question: Question, is_decisive: bool) -> Option<f64> {
        let answer = self.evidence.answers.iter().find(|it| it.0 == question).map(|it| it.1);
        let asked = &mut self.doubts.borrow_mut().questions;
        if is_decisive && asked.len() < QUESTIONS_MAX && !asked.contains(&question) {
            asked.push(question);
        }
        answer
    }

    /// The rows that a limit reads.
    pub(super) fn wanted(&self, limit: &Limit) -> f64 {
        let operands = Vec::from_iter(limit.count.iter().chain(&limit.offset));
        self.ask(Question::new(Subject::Limit, &operands), true).unwrap_or(LIMIT_ROWS)
    }
}

impl Selectivity<'_> {
    fn of_test(&self, tested: &Expr, test: Test, operands: &[&Expr]) -> f64 {
        let row = &self.source.row;
        let known = || {
            let column = row.table.columns[row.position(tested.as_slot()?)?].id;
            let question = Question::new(Subject::Share(row.table.oid, column, test), operands);
            let usual = || Some(test.share(self.statistics.as_ref()?.column(column)?, &[]));
            self.planner.ask(question, self.is_decisive).or_else(usual)
        };
        known().unwrap_or(test.guess())
    }

    pub fn of_usual(&self, tested: &Expr) -> f64 {
        self.of_test(tested, Test::Equal, &[])
    }

    fn of_choice(&self, tested: &Expr, choice: &Choice) -> f64 {
        match choice {
            Choice::One(value) => self.of_test(tested, Test::Equal, &[value]),
            Choice::Each => 1.0,
            Choice::Null => self.of_test(tested, Test::Null, &[]),
            Choice::Any(list) if !list.is_pure() => {
                (self.of_usual(tested) * path::items(list)).min(1.0)
            }
            Choice::Any(list) => self.of_test(tested, Test::Any, &[list]),
        }
    }

    fn of_edges(&self, tested: &Expr, lower: Option<&Edge>, upper: Option<&Edge>) -> f64 {
        let operands = Vec::from_iter(lower.iter().chain(&upper).map(|edge| &edge.value));
        let test = Test::Between(lower.map(|it| it.inclusive), upper.map(|it| it.inclusive));
        match lower {
            _ if operands.is_empty() => 1.0,
            Some(Edge { value, pattern: Some(kind), .. }) => {
                self.of_test(tested, Test::Like(*kind), &[value])
            }
            _ => self.of_test(tested, test, &operands),
        }
    }

    /// The entries on a path, of an index or else of the table.
    pub fn entries(&self, shape: Option<&IndexShape>, path: &Path) -> f64 {
        let Some(shape) = shape else { return self.rows };
        let of_equal = |(choice, part): (&Choice, &Expr)| match part.as_slot() {
            Some(_) => self.of_choice(part, choice),
            // Nobody indexes an expression that tells few rows apart.
            None => {
                self.of_choice(part, choice) * (EQUAL_ROWS_MAX / EQUAL_SHARE / self.rows).min(1.0)
            }
        };
        let of_span = |span: &Span| {
            let next = shape.parts.get(span.equal.len());
            let edges = next.map(|it| match span.is_not_null {
                true => 1.0 - self.of_choice(it, &Choice::Null),
                false => self.of_edges(it, span.lower.as_ref(), span.upper.as_ref()),
            });
            span.equal.iter().zip(&shape.parts).map(of_equal).chain(edges).product::<f64>()
        };
        let entries = match shape.predicate.is_empty() {
            true => self.rows,
            false => {
                self.planner.rows(self.source.row.table.indexes[shape.position].entries) as f64
            }
        };
        match path.terms.len() {
            0 => entries * path.spans.iter().map(of_span).sum::<f64>().min(1.0),
            tests => entries * CONTAINED_SHARE.powi(tests as i32),
        }
    }

    /// The conditions are taken to be independent, but for the two edges of one column.
    pub fn of_all<'e>(&self, conditions: impl IntoIterator<Item = &'e Expr>) -> f64 {
        let (mut share, mut ranges) = (1.0, BTreeMap::new());
        for condition in conditions {
            let operands = condition.as_apply().map_or(std::slice::from_ref(condition), |it| it.1);
            let is_own = |it: &&Expr| it.as_slot().is_some_and(|slot| self.own.contains(&slot));
            let tested = operands.iter().take(2).find(is_own);
            match tested.and_then(|it| Some((it, path::restriction(condition, it, &self.own)?))) {
                Some((tested, Restriction::Equal(choice))) => {
                    share *= self.of_choice(tested, &choice)
                }
                Some((tested, Restriction::Lower(edge))) => {
                    ranges.entry(tested.as_slot()).or_insert((tested, None, None)).1 = Some(edge);
                }
                Some((tested, Restriction::Upper(edge))) => {
                    ranges.entry(tested.as_slot()).or_insert((tested, None, None)).2 = Some(edge);
                }
                Some((tested, Restriction::Like(edge))) => {
                    share *= self.of_edges(tested, Some(&edge), None).min(PATTERN_SHARE);
                }
                None => share *= self.of_other(condition),
            }
        }
        let of_range = |(tested, lower, upper): (&Expr, Option<Edge>, Option<Edge>)| {
            self.of_edges(tested, lower.as_ref(), upper.as_ref())
        };
        share * ranges.into_values().map(of_range).product::<f64>()
    }

    fn of_other(&self, condition: &Expr) -> f64 {
        let opposite = |op, operands: &[Expr]| {
            let test = Expr::apply(op, operands.to_vec(), condition.ty);
            (1.0 - self.of_all([&test])).max(1.0 / self.rows)
        };
        match condition.as_apply() {
            Some((Op::Or, arms)) => {
                arms.iter().map(|arm| self.of_all(&arm.conjuncts())).sum::<f64>().min(1.0)
            }
            Some((Op::Compare(Comparison::Equal), _)) => EQUAL_SHARE,
            Some((Op::Compare(Comparison::NotEqual), sides)) => {
                opposite(Op::Compare(Comparison::Equal), sides)
            }
            Some((Op::IsNotNull, tested)) => opposite(Op::IsNull, tested),
            Some((Op::Not, [test])) => (1.0 - self.of_all([test])).max(1.0 / self.rows),
            Some((Op::Call(call), _))
                if ["@>", "<@", "&&", "?", "?|", "?&"].contains(&call.name()) =>
            {
                CONTAINED_SHARE
            }
            _ => UNKNOWN_SHARE,
        }
    }
}
