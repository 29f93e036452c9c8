//! The ways to read a table: by which index, and which stretches of it.
//!
//! The guesses here know nothing of the data. They decide where one path is plainly best.

use rookery_kv::Direction;
use rookery_value::{Date, Timestamp, Type, Value, key};

use super::implication::all_asked;
use super::{IndexShape, Pattern, SortKey, TableSource};
use crate::catalog::{Index, IndexPart};
use crate::expr::{Comparison, Expr, Kind, MICROS_PER_DAY, Op, SlotSet};
use crate::terms::{self, TermClass};

/// The share of an index that one more equal part leaves, and that one or two edges leave.
pub(super) const EQUAL_SHARE: f64 = 0.01;
pub(super) const EDGE_SHARES: [f64; 3] = [1.0, 0.25, 0.02];
/// However large the table, an equality is taken to leave no more rows than this.
pub(super) const EQUAL_ROWS_MAX: f64 = 10.0;
/// The guess at the length of a list that is not known until the plan runs.
pub(super) const LIST_ITEMS: f64 = 10.0;
/// What a row costs through a secondary index, where reading it from the table costs one.
const SECONDARY_COST: f64 = 3.0;
/// What is left of a path's cost if it saves a sort, and if it can then stop early too.
const ORDERED_SHARE: f64 = 0.7;
const LIMITED_SHARE: f64 = 0.05;
/// An OR of more arms than this is left to the filter, to bound the time spent planning.
const SPANS_MAX: usize = 2000;

#[derive(Clone)]
pub struct Path {
    /// A position in `Table::indexes`. Without, the rows are read as they are stored.
    pub index: Option<usize>,
    /// They may overlap and come in any order: the scan sorts and merges them.
    pub spans: Vec<Span>,
    /// What an index with terms is searched for. It has no spans.
    pub terms: Vec<TermTest>,
    pub direction: Direction,
}

#[derive(Clone)]
pub struct TermTest {
    pub part: usize,
    pub class: &'static dyn TermClass,
    pub operator: &'static str,
    pub operand: Expr,
}

/// The entries whose first parts are `equal` to something, and whose next lies between two edges.
#[derive(Clone, Default)]
pub struct Span {
    pub equal: Vec<Choice>,
    pub lower: Option<Edge>,
    pub upper: Option<Edge>,
    /// In place of edges, the next part is anything but NULL.
    pub is_not_null: bool,
}

#[derive(Clone, PartialEq)]
pub enum Choice {
    One(Expr),
    Null,
    /// Any item of an array. A span has several of these only if they are short lists.
    Any(Expr),
    /// Each value that the index has, NULL too: a skip scan. Only a first part has this.
    Each,
}

#[derive(Clone)]
pub struct Edge {
    pub value: Expr,
    pub inclusive: bool,
    /// If the value is a pattern, it stands for all texts that begin with its [`Pattern::fixed_prefix`].
    pub pattern: Option<Pattern>,
}

/// The order that would save a sort.
#[derive(Clone, Copy, Default)]
pub(super) struct InterestingOrder<'a> {
    pub order: &'a [SortKey],
    /// Only about so many rows will be read.
    pub limit: Option<f64>,
}

pub(super) struct Candidate {
    pub path: Path,
    /// The conditions, by position, that every row on the path meets.
    pub settled: Vec<usize>,
    /// Those, and the others that make the path shorter.
    pub narrowing: Vec<usize>,
    /// It is a union, or of a partial index, and so `narrowing` does not tell how short it is.
    is_irregular: bool,
    pub ordered: bool,
    /// Every span names whole keys.
    pub pointed: bool,
    /// Rows read. It is not rounded up to one, so that a longer prefix always compares as better.
    pub rows: f64,
    pub is_secondary: bool,
}

pub(super) enum Restriction {
    Equal(Choice),
    Lower(Edge),
    Upper(Edge),
    Like(Edge),
}

impl Path {
    pub fn skips(&self) -> bool {
        self.spans.first().is_some_and(Span::skips)
    }

    /// A guess at how many keys or ranges it has.
    pub(super) fn stretches(&self) -> f64 {
        let of_choice = |it: &Choice| if let Choice::Any(list) = it { items(list) } else { 1.0 };
        self.spans.iter().map(|span| span.equal.iter().map(of_choice).product::<f64>()).sum()
    }
}

fn known_length(list: &Expr) -> Option<usize> {
    match (&list.kind, list.as_apply()) {
        (Kind::Constant(Value::Array(array)), _) => Some(array.items.len()),
        (_, Some((Op::Array(_), items))) => Some(items.len()),
        _ => None,
    }
}

/// A guess at the length of a list. It is never one, which would be taken for certain.
pub(super) fn items(list: &Expr) -> f64 {
    let items = match list.as_apply() {
        Some((Op::Subquery(subquery), _)) => subquery.plan.rows,
        _ => known_length(list).map_or(LIST_ITEMS, |length| length as f64),
    };
    items.max(super::estimate::SEVERAL)
}

impl Span {
    pub fn is_point(&self, index: &Index) -> bool {
        self.equal.len() == index.parts.len()
            && !self.skips()
            && index.is_keyed_by_parts(self.equal.contains(&Choice::Null))
    }

    pub fn skips(&self) -> bool {
        matches!(self.equal.first(), Some(Choice::Each))
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let equal = self.equal.iter().filter_map(|choice| match choice {
            Choice::One(expr) | Choice::Any(expr) => Some(expr),
            Choice::Null | Choice::Each => None,
        });
        equal.chain(self.lower.iter().chain(&self.upper).map(|edge| &edge.value))
    }

    pub(super) fn is_everything(&self) -> bool {
        self.equal.is_empty() && !self.has_range()
    }

    pub fn has_range(&self) -> bool {
        self.lower.is_some() || self.upper.is_some() || self.is_not_null
    }

    /// Whether it could have one more list, each item of which is combined with all of the others'.
    fn has_room_for(&self, list: &Expr) -> bool {
        let length = |list: &Expr| known_length(list).unwrap_or(usize::MAX);
        let lists = self
            .equal
            .iter()
            .filter_map(|it| if let Choice::Any(list) = it { Some(length(list)) } else { None });
        lists
            .reduce(usize::saturating_mul)
            .is_none_or(|it| it.saturating_mul(length(list)) <= SPANS_MAX)
    }

    fn keys(&self) -> f64 {
        let listed = self.equal.iter().any(|choice| matches!(choice, Choice::Any(_)));
        if listed { LIST_ITEMS } else { 1.0 }
    }

    fn rows(&self, table_rows: f64) -> f64 {
        let ceiling = if self.equal.is_empty() { f64::MAX } else { EQUAL_ROWS_MAX / EQUAL_SHARE };
        let edges = usize::from(self.lower.is_some()) + usize::from(self.upper.is_some());
        let equal: f64 = self.equal.iter().map(|_| EQUAL_SHARE).product();
        table_rows.min(ceiling) * (self.keys() * equal * EDGE_SHARES[edges])
    }

    pub fn has_pattern(&self) -> bool {
        self.lower.as_ref().is_some_and(|edge| edge.pattern.is_some())
    }
}

impl Candidate {
    /// Point lookups beat everything, whatever the table's size was when it was planned.
    fn rank(&self, wish: InterestingOrder<'_>) -> (bool, f64) {
        let share = match (self.ordered && !wish.order.is_empty(), wish.limit.is_some()) {
            (false, _) => 1.0,
            (true, false) => ORDERED_SHARE,
            (true, true) => LIMITED_SHARE,
        };
        let cost_per_row = if self.is_secondary { SECONDARY_COST } else { 1.0 };
        (!self.pointed, self.rows * cost_per_row * share)
    }

    pub fn reads_everything(&self) -> bool {
        !self.is_irregular && self.path.spans.iter().any(Span::is_everything)
    }

    /// Whether the data could make another one much better.
    pub fn is_in_doubt_among(&self, all: &[Candidate], wish: InterestingOrder<'_>) -> bool {
        let may_be_better = |other: &Candidate| {
            other.is_irregular
                || other.narrowing.iter().any(|condition| !self.narrowing.contains(condition))
                || wish.limit.is_some() && other.ordered && !self.ordered
        };
        let mut others = all.iter().filter(|other| !std::ptr::eq(*other, self));
        !self.pointed
            && (self.path.spans.iter().any(Span::has_pattern) || others.any(may_be_better))
    }
}

/// The position of the best, as far as one can tell without statistics.
///
/// Between different conditions, a tie goes to a whole index and not to a prefix: `(email)` leaves fewer rows than
/// the first part of `(shop, name)`, and so locks fewer. Any other tie goes to the first.
pub(super) fn likeliest(
    source: &TableSource,
    candidates: &[Candidate],
    wish: InterestingOrder<'_>,
) -> usize {
    let rank = |at: usize| candidates[at].rank(wish);
    let is_whole = |at: usize| {
        let Path { index, spans, .. } = &candidates[at].path;
        let parts = index.map(|it| source.row.table.indexes[it].parts.len());
        matches!(&spans[..], [only] if Some(only.equal.len()) == parts)
    };
    let wins_tie = |at: usize, best: usize| {
        is_whole(at) && !is_whole(best) && candidates[at].narrowing != candidates[best].narrowing
    };
    let wins = |at, best| rank(at) < rank(best) || rank(at) == rank(best) && wins_tie(at, best);
    (1..candidates.len()).fold(0, |best, at| if wins(at, best) { at } else { best })
}

/// The ways to the rows, of `table_rows` in all, that meet all of `conditions`. There is at least one.
/// `follows` says whether a term of a predicate follows from them.
pub(super) fn candidates(
    source: &TableSource,
    table_rows: f64,
    conditions: &[Expr],
    follows: impl Fn(&Expr) -> bool,
    order: &[SortKey],
) -> Vec<Candidate> {
    let own = source.row.slots();
    let varies = |key: &&SortKey| {
        let mut known = conditions.iter().filter_map(|it| restriction(it, &key.expr, &own));
        key.expr.is_volatile()
            || !known.any(|it| matches!(it, Restriction::Equal(Choice::One(_) | Choice::Null)))
    };
    let order = &Vec::from_iter(order.iter().filter(varies).cloned())[..];
    let mut all = vec![Candidate {
        path: Path {
            index: None,
            spans: vec![Span::default()],
            terms: Vec::new(),
            direction: Direction::Forward,
        },
        settled: Vec::new(),
        narrowing: Vec::new(),
        is_irregular: false,
        ordered: order.is_empty(),
        pointed: false,
        rows: table_rows,
        is_secondary: false,
    }];
    all.extend(by_ctid(source, conditions, order));
    let implied: Vec<_> = conditions.iter().flat_map(|test| implied_by(test, &own)).collect();
    for shape in &source.indexes {
        if !all_asked(&shape.predicate, &follows) {
            continue;
        }
        let matcher = Matcher { source, shape, own: &own, table_rows };
        if matcher.index().has_terms {
            all.extend(matcher.by_terms(conditions, order));
            continue;
        }
        let (span, narrowing) = matcher.span(conditions.iter().chain(&implied));
        // A pattern, which comes last, is only approximated.
        let settled = narrowing[..narrowing.len() - usize::from(span.has_pattern())].to_vec();
        let plain = matcher.candidate(vec![span], settled, narrowing, order);
        if !plain.reads_everything() || plain.ordered && !order.is_empty() {
            all.push(plain);
        }
        for or in 0..conditions.len() {
            if let Some((spans, narrowing)) = matcher.union(or, conditions) {
                let union = matcher.candidate(spans, Vec::new(), narrowing, order);
                all.push(Candidate { is_irregular: true, ..union });
            }
        }
    }
    all
}

/// The ways by an index's second part. They settle no condition, since a run may stop skipping. Only statistics can
/// make one the best, and none is for the inner side of a join, which would search the first part anew for each row.
pub(super) fn skip_scans(
    source: &TableSource,
    table_rows: f64,
    conditions: &[Expr],
    order: &[SortKey],
) -> Vec<Candidate> {
    let own = source.row.slots();
    let by_index = |shape: &IndexShape| {
        let matcher = Matcher { source, shape, own: &own, table_rows };
        let first = shape.parts.first().filter(|it| it.as_slot().is_some())?;
        if matcher.index().key_parts().is_empty()
            || !shape.predicate.is_empty()
            || !key::is_lossless(first.ty)
        {
            return None;
        }
        let (span, narrowing) = matcher.span_after(vec![Choice::Each], conditions.iter());
        let is_fixed = span.exprs().all(|it| it.is_pure() && it.slots().is_empty());
        (is_fixed && !narrowing.is_empty()).then(|| Candidate {
            rows: table_rows / LIMITED_SHARE * SECONDARY_COST,
            ..matcher.candidate(vec![span], Vec::new(), narrowing, order)
        })
    };
    source.indexes.iter().filter_map(by_index).collect()
}

/// A row's `ctid` is its key.
fn by_ctid(source: &TableSource, conditions: &[Expr], order: &[SortKey]) -> Option<Candidate> {
    let (ctid, own) = (Expr::slot(source.row.key(), Type::Bytea), source.row.slots());
    conditions.iter().enumerate().find_map(|(at, condition)| {
        let Restriction::Equal(choice @ (Choice::One(_) | Choice::Any(_))) =
            restriction(condition, &ctid, &own)?
        else {
            return None;
        };
        let span = Span { equal: vec![choice], ..Span::default() };
        Some(Candidate {
            rows: span.keys(),
            path: Path {
                index: None,
                spans: vec![span],
                terms: Vec::new(),
                direction: Direction::Forward,
            },
            settled: vec![at],
            narrowing: vec![at],
            is_irregular: false,
            ordered: order.is_empty(),
            pointed: true,
            is_secondary: false,
        })
    })
}

/// From 2000, the days that no time zone takes out of the range of timestamps.
const ORDINARY_DAYS: std::ops::Range<i64> = -2_451_000..106_751_000;

/// A date or a timestamp that is compared with a finer type is cast first, which hides it from its
/// index. These are wider bounds on the column itself, within which the real test is then made.
pub(super) fn implied_by(condition: &Expr, own: &SlotSet) -> Vec<Expr> {
    let (comparison, cast, value) = match condition.as_apply() {
        Some((Op::Compare(test), [left, right])) if left.reads_any(own) => (*test, left, right),
        Some((Op::Compare(test), [left, right])) => (test.flipped(), right, left),
        _ => return Vec::new(),
    };
    let (from, to, column) = match cast.as_apply() {
        Some((&Op::Cast { from, to }, [column])) => (from, to, column),
        _ => return Vec::new(),
    };
    if !matches!((from, to), (Type::Date | Type::Timestamp, Type::Timestamp | Type::Timestamptz)) {
        return Vec::new();
    }
    let bound = |&(test, days): &(Comparison, i32)| {
        let near = Expr::apply(Op::Cast { from: to, to: from }, vec![value.clone()], from);
        let beyond = Expr::apply(Op::Shift { days }, vec![near], from);
        // Near the ends of time the cast could fail. Then there is no bound.
        let lies = |test, day: i64| {
            let end = Expr::constant(Timestamp(day * MICROS_PER_DAY).into(), to);
            Expr::apply(Op::Compare(test), vec![value.clone(), end], Type::Bool)
        };
        let is_extreme = Expr::junction(
            Op::Or,
            vec![
                lies(Comparison::Less, ORDINARY_DAYS.start),
                lies(Comparison::Greater, ORDINARY_DAYS.end),
            ],
        );
        let unbounded = match (from, days < 0) {
            (Type::Date, true) => Date::NEG_INFINITY.into(),
            (Type::Date, false) => Date::INFINITY.into(),
            (_, true) => Timestamp::NEG_INFINITY.into(),
            (_, false) => Timestamp::INFINITY.into(),
        };
        let beyond =
            Expr::apply(Op::Case, vec![is_extreme, Expr::constant(unbounded, from), beyond], from);
        Expr::apply(Op::Compare(test), vec![column.clone(), beyond], Type::Bool)
    };
    let bounds = [(Comparison::GreaterOrEqual, -1), (Comparison::LessOrEqual, 1)];
    let bounds = match comparison {
        Comparison::Equal => &bounds[..],
        Comparison::Greater | Comparison::GreaterOrEqual => &bounds[..1],
        Comparison::Less | Comparison::LessOrEqual => &bounds[1..],
        Comparison::NotEqual => &[],
    };
    bounds.iter().map(bound).collect()
}

struct Matcher<'a> {
    source: &'a TableSource,
    shape: &'a IndexShape,
    own: &'a SlotSet,
    table_rows: f64,
}

impl Matcher<'_> {
    fn index(&self) -> &Index {
        &self.source.row.table.indexes[self.shape.position]
    }

    fn candidate(
        &self,
        spans: Vec<Span>,
        settled: Vec<usize>,
        narrowing: Vec<usize>,
        order: &[SortKey],
    ) -> Candidate {
        let index = self.index();
        let pointed = spans.iter().all(|span| span.is_point(index));
        let partial = if self.shape.predicate.is_empty() { 1.0 } else { EDGE_SHARES[1] };
        let rows_in = |span: &Span| match span.is_point(index) {
            true => span.keys(),
            false => span.rows(self.table_rows) * partial,
        };
        let rows: f64 = spans.iter().map(rows_in).sum();
        let single = pointed && rows <= 1.0;
        let direction =
            if single { Some(Direction::Forward) } else { self.direction(&spans, order) };
        let clustered = index.entries == self.source.row.table.rows;
        let path = Path {
            index: Some(self.shape.position),
            spans,
            terms: Vec::new(),
            direction: direction.unwrap_or(Direction::Forward),
        };
        let is_irregular = !self.shape.predicate.is_empty();
        Candidate {
            path,
            settled,
            narrowing,
            is_irregular,
            ordered: direction.is_some(),
            pointed,
            rows,
            is_secondary: !clustered,
        }
    }

    fn by_terms(&self, conditions: &[Expr], order: &[SortKey]) -> Option<Candidate> {
        let tests =
            conditions.iter().enumerate().filter_map(|(at, it)| Some((at, self.term_test(it)?)));
        let (narrowing, terms): (Vec<_>, Vec<_>) = tests.unzip();
        (!terms.is_empty()).then(|| Candidate {
            path: Path {
                index: Some(self.shape.position),
                spans: Vec::new(),
                terms,
                direction: Direction::Forward,
            },
            settled: Vec::new(),
            narrowing,
            is_irregular: !self.shape.predicate.is_empty(),
            ordered: order.is_empty(),
            pointed: false,
            rows: 2.0 * EQUAL_ROWS_MAX,
            is_secondary: true,
        })
    }

    fn term_test(&self, condition: &Expr) -> Option<TermTest> {
        let (Op::Call(call), [left, right]) = condition.as_apply()? else { return None };
        // Only Turkish, Azerbaijani and Lithuanian fold letters that trigrams are looked up by in other ways.
        let name = if call.name() == "_pg_und_~~*" { "~~*" } else { call.name() };
        let commuted = match name {
            "<@" => Some("@>"),
            name @ ("&&" | "@@") => Some(name),
            _ => None,
        };
        [(left, Some(name), right), (right, commuted, left)].into_iter().find_map(
            |(tested, name, operand)| {
                let part = self.shape.parts.iter().position(|part| part == tested)?;
                let class = terms::class_of(&self.index().parts[part], self.shape.parts[part].ty)?;
                let operator =
                    *class.operators().iter().find(|&&operator| Some(operator) == name)?;
                let is_known = !operand.is_volatile() && !operand.reads_any(self.own);
                is_known.then(|| TermTest { part, class, operator, operand: operand.clone() })
            },
        )
    }

    /// The narrowest span that holds every row that meets `conditions`, and those that make it so.
    fn span<'c>(&self, conditions: impl Iterator<Item = &'c Expr> + Clone) -> (Span, Vec<usize>) {
        self.span_after(Vec::new(), conditions)
    }

    fn span_after<'c>(
        &self,
        equal: Vec<Choice>,
        conditions: impl Iterator<Item = &'c Expr> + Clone,
    ) -> (Span, Vec<usize>) {
        let (mut span, mut settled) = (Span { equal, ..Span::default() }, Vec::new());
        for part in self.shape.parts.iter().skip(span.equal.len()) {
            let (mut equal, mut lower, mut upper, mut like) = (None, None, None, None);
            for (position, condition) in conditions.clone().enumerate() {
                match restriction(condition, part, self.own) {
                    Some(Restriction::Equal(Choice::Any(list))) if !span.has_room_for(&list) => {}
                    Some(Restriction::Equal(choice)) => {
                        if matches!(equal, None | Some((_, Choice::Any(_)))) {
                            equal = Some((position, choice));
                        }
                    }
                    Some(Restriction::Lower(edge)) => lower = lower.or(Some((position, edge))),
                    Some(Restriction::Upper(edge)) => upper = upper.or(Some((position, edge))),
                    Some(Restriction::Like(edge)) => like = like.or(Some((position, edge))),
                    None => {}
                }
            }
            let Some((position, choice)) = equal else {
                settled.extend(lower.iter().chain(&upper).map(|(position, _)| *position));
                span.lower = lower.map(|(_, edge)| edge);
                span.upper = upper.map(|(_, edge)| edge);
                if let (None, None, Some((position, edge))) = (&span.lower, &span.upper, like) {
                    settled.push(position);
                    (span.lower, span.upper) = (Some(edge.clone()), Some(edge));
                }
                let is_presence = |it: &Expr| matches!(it.as_apply(), Some((Op::IsNotNull, [tested])) if tested == part);
                if let Some(position) =
                    conditions.clone().position(is_presence).filter(|_| !span.has_range())
                {
                    settled.push(position);
                    span.is_not_null = true;
                }
                break;
            };
            settled.push(position);
            span.equal.push(choice);
        }
        (span, settled)
    }

    /// A span for each arm of an OR, which is also what comparisons of rows have become.
    fn union(&self, or: usize, conditions: &[Expr]) -> Option<(Vec<Span>, Vec<usize>)> {
        let Some((Op::Or, arms)) = conditions[or].as_apply() else { return None };
        if arms.len().saturating_mul(conditions.len()) > SPANS_MAX {
            return None;
        }
        let (mut spans, mut shared) = (Vec::new(), None::<Vec<usize>>);
        for arm in arms {
            let terms = arm.conjuncts();
            let (span, narrowing) = self.span(terms.iter().chain(conditions));
            if !narrowing.iter().any(|&position| position < terms.len()) {
                return None;
            }
            let others = narrowing.iter().filter_map(|position| position.checked_sub(terms.len()));
            shared = Some(
                others.filter(|it| shared.as_ref().is_none_or(|all| all.contains(it))).collect(),
            );
            spans.push(span);
        }
        Some((spans, shared?.into_iter().chain([or]).collect()))
    }

    /// What the entries are sorted by: the index's parts, and then the rest of the row's key.
    fn sorted_by(&self) -> Vec<(&Expr, &IndexPart)> {
        let table = &self.source.row.table;
        let is_clustered =
            |shape: &&IndexShape| table.indexes[shape.position].entries == table.rows;
        let clustered = self.source.indexes.iter().find(is_clustered);
        let key =
            clustered.iter().flat_map(|it| it.parts.iter().zip(&table.indexes[it.position].parts));
        let own = self.shape.parts.iter().zip(&self.index().parts);
        own.chain(key.filter(|(part, _)| !self.shape.parts.contains(part))).collect()
    }

    /// Which way to read the spans so that rows come in `order`, if either does.
    fn direction(&self, spans: &[Span], order: &[SortKey]) -> Option<Direction> {
        let is_fixed = |part: usize| {
            let choice = spans[0].equal.get(part);
            matches!(choice, Some(Choice::One(_) | Choice::Null))
                && spans.iter().all(|span| span.equal.get(part) == choice)
        };
        if order.is_empty() {
            return Some(Direction::Forward);
        }
        let parts = self.sorted_by();
        let is_constant = |key: &SortKey| {
            (0..parts.len()).any(|part| *parts[part].0 == key.expr && is_fixed(part))
        };
        let mut varying = (0..parts.len()).filter(|&part| !is_fixed(part));
        let mut backward = None;
        for key in order.iter().filter(|key| !is_constant(key)) {
            let part = varying.next().filter(|&part| *parts[part].0 == key.expr)?;
            let stored = parts[part].1;
            let reversed = stored.descending != key.order.descending;
            let table = &self.source.row.table;
            let never_null = stored.column().is_some_and(|id| table.column(id).not_null)
                || spans.iter().all(|span| span.excludes_null(part));
            let nulls_fit = (stored.nulls_first != key.order.nulls_first) == reversed;
            if *backward.get_or_insert(reversed) != reversed || !(never_null || nulls_fit) {
                return None;
            }
        }
        Some(if backward == Some(true) { Direction::Backward } else { Direction::Forward })
    }
}

impl Span {
    fn excludes_null(&self, part: usize) -> bool {
        match self.equal.get(part) {
            Some(choice) => matches!(choice, Choice::One(_) | Choice::Any(_)),
            None => part == self.equal.len() && self.has_range(),
        }
    }
}

/// What `condition` says of `part`, in values that read none of the row's `own` slots.
pub(super) fn restriction(condition: &Expr, part: &Expr, own: &SlotSet) -> Option<Restriction> {
    let truth = |truth| Choice::One(Expr::constant(Value::Bool(truth), Type::Bool));
    let known = |value: &Expr| !value.is_volatile() && !value.reads_any(own);
    if condition == part {
        return Some(Restriction::Equal(truth(true)));
    }
    let choice = match condition.as_apply()? {
        (Op::Compare(comparison), [left, right]) if left == part && known(right) => {
            return compared(*comparison, right);
        }
        (Op::Compare(comparison), [left, right]) if right == part && known(left) => {
            return compared(comparison.flipped(), left);
        }
        (Op::Call(call), [tested, pattern]) if tested == part => {
            let kind = Pattern::of_operator(call.name()).filter(|_| pattern.ty.is_string())?;
            let is_text = matches!(part.ty, Type::Text | Type::Varchar);
            let edge = Edge { value: pattern.clone(), inclusive: true, pattern: Some(kind) };
            return (is_text && known(pattern)).then_some(Restriction::Like(edge));
        }
        (Op::Not, [tested]) if tested == part => truth(false),
        (Op::IsNull, [tested]) if tested == part => Choice::Null,
        (Op::In, [tested, list @ ..]) if tested == part && list.iter().all(known) => {
            Choice::Any(Expr::apply(Op::Array(tested.ty), list.to_vec(), Type::Unknown))
        }
        (op, [tested, array]) if op.is_membership() && tested == part && known(array) => {
            Choice::Any(array.clone())
        }
        _ => return None,
    };
    Some(Restriction::Equal(choice))
}

fn compared(comparison: Comparison, value: &Expr) -> Option<Restriction> {
    let edge = |inclusive| Edge { value: value.clone(), inclusive, pattern: None };
    match comparison {
        Comparison::Equal => Some(Restriction::Equal(Choice::One(value.clone()))),
        Comparison::NotEqual => None,
        Comparison::Less => Some(Restriction::Upper(edge(false))),
        Comparison::LessOrEqual => Some(Restriction::Upper(edge(true))),
        Comparison::Greater => Some(Restriction::Lower(edge(false))),
        Comparison::GreaterOrEqual => Some(Restriction::Lower(edge(true))),
    }
}
