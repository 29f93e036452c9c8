//! Guesses at how many rows a relation has, and what reading them costs.
//!
//! The unit of cost is one row of a long scan. A scan also locks what it reads, so estimates lean
//! towards indexes: a needless lookup costs a constant factor, and a needless scan holds up every writer.

use rookery_kv::IndexId;

use super::feedback::PathId;
use super::path::{self, Candidate, EQUAL_SHARE, InterestingOrder};
use super::planner::KEYED_ROWS;
use super::selectivity::{Selectivity, UNKNOWN_SHARE};
use super::{
    Covered, Grouping, JoinKind, Path, Planner, Relation, Stage, Step, TableSource, Watch,
};
use crate::expr::{Comparison, Expr, Op, SlotSet};

/// A smaller table may be one that has yet to be filled.
const TABLE_ROWS_MIN: f64 = 1000.0;
/// Only what is certain to be a single row is guessed at less.
pub(super) const SEVERAL: f64 = 2.0;
/// Planning does not yield, so once it has looked at this much it stops comparing.
const EFFORT_MAX: usize = 500_000;
/// Finding the start of a range, and finding one key.
pub(super) const SEEK_COST: f64 = 20.0;
const GET_COST: f64 = 8.0;
/// Finding the next value of an index's first part. In a split tenant each is a round trip of its own.
const SKIP_COST: f64 = 500.0;
/// After so many stretches a skip scan reads all the rest of its index.
pub const SKIPS_MAX: usize = 4096;
/// In a smaller table, the sample has no say in the choice of a path.
const WEIGHED_ROWS_MIN: f64 = 64.0;
/// Reading a whole table locks it whole, however small it is.
const WHOLE_TABLE_COST: f64 = 2000.0;
/// Reading a row takes as long as reading this many more bytes of it.
const ROW_OVERHEAD_BYTES: f64 = 200.0;
/// A whole table is read by an index only if it is this large, and that saves this much.
const NARROWED_ROWS_MIN: i64 = 5000;
const NARROWED_COST_MAX: f64 = 0.75;
/// What a range is presumed to have at most, if no other index competes.
const PRESUMED_ROWS_MAX: f64 = 1000.0;
pub(super) const SORT_COST: f64 = 1.0;
const ESTIMATE_EFFORT: usize = 30;
const KEYS_WEIGHED_MAX: usize = 4;
const EXPANSION_ROWS: f64 = 100.0;

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    /// All of them, whatever the limit. It may be a fraction of one.
    pub rows: f64,
    /// Of as many as are wished for.
    pub cost: f64,
    pub ordered: bool,
    /// There is certainly no second row.
    pub is_single: bool,
    /// How much of it a run was seen to read, that was expected to stop far earlier.
    pub share_overrun: f64,
}

impl Estimate {
    fn of_rows(rows: f64) -> Estimate {
        Estimate { rows, cost: rows, ordered: false, is_single: rows <= 1.0, share_overrun: 0.0 }
    }

    /// As [`super::Plan::rows`] has them.
    pub fn planned_rows(&self) -> f64 {
        if self.is_single { 1.0 } else { self.rows.max(SEVERAL) }
    }

    pub fn cost_in_order(&self) -> f64 {
        self.cost + if self.ordered { 0.0 } else { self.rows * SORT_COST }
    }
}

/// How many of `rows` are read to find `wanted` ones, if a `share` of them will do. Those may lie
/// evenly along the order, or all at its far end.
pub(super) fn rows_passed(rows: f64, share: f64, wanted: f64) -> f64 {
    let wanted = wanted.max(1.0).min(rows);
    let (even, worst) = ((wanted / share).min(rows), wanted + rows * (1.0 - share));
    (even * (worst / even).max(1.0).cbrt()).min(rows)
}

pub(super) fn filtered<'a>(rows: f64, conditions: impl IntoIterator<Item = &'a Expr>) -> f64 {
    let share = |condition: &Expr| match condition.as_apply() {
        Some((Op::Compare(Comparison::Equal), _)) => EQUAL_SHARE,
        _ => UNKNOWN_SHARE,
    };
    (rows * conditions.into_iter().map(share).product::<f64>()).max(rows.min(SEVERAL))
}

impl Stage {
    pub(super) fn rows_from(&self, input: f64, most: f64) -> f64 {
        match self {
            Stage::Expand(_) => input * EXPANSION_ROWS,
            Stage::Group(grouping) if grouping.keys.is_empty() => 1.0,
            Stage::Limit(limit) if limit.count.is_none() => input,
            Stage::Group(_) | Stage::Distinct(_) | Stage::Limit(_) => most.max(SEVERAL).min(input),
            _ => input,
        }
    }
}

impl Planner<'_> {
    pub(super) fn is_spent(&self) -> bool {
        self.effort.get() > EFFORT_MAX
    }

    /// Estimates that are made within are worth a sample.
    pub(super) fn deciding<T>(&self, estimate: impl FnOnce() -> T) -> T {
        let was_deciding = self.is_deciding.replace(true);
        let outcome = estimate();
        self.is_deciding.set(was_deciding);
        outcome
    }

    fn is_in_doubt(&self, source: &TableSource) -> bool {
        self.doubts.borrow().tables.contains(&source.row.table.oid)
    }

    pub(super) fn defines(&self, relation: &Relation) -> SlotSet {
        let slots = relation.defines();
        self.effort.update(|effort| effort + slots.len());
        slots
    }

    /// The best way to the rows that meet all of `conditions`.
    pub(super) fn path(
        &self,
        source: &TableSource,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Candidate {
        let rows = (self.rows(source.row.table.rows) as f64).max(TABLE_ROWS_MIN);
        let is_implied = |term: &Expr| self.follows(term, conditions);
        let mut candidates = path::candidates(source, rows, conditions, is_implied, wish.order);
        // Only a range can be locked without waiting, or be validated later.
        candidates.retain(|it| it.path.terms.is_empty() || self.may_wait(source));
        let is_large = rows >= NARROWED_ROWS_MIN as f64;
        if candidates.iter().all(Candidate::reads_everything) && self.claim_on(source).is_none() {
            let skipping = || path::skip_scans(source, rows, conditions, wish.order);
            candidates.extend(self.dice.or(is_large).then(skipping).into_iter().flatten());
        }
        let mut best = path::likeliest(source, &candidates, wish);
        let is_sampled =
            self.is_deciding.get() || self.is_in_doubt(source) || !self.evidence.answers.is_empty();
        let is_open = candidates[best].is_in_doubt_among(&candidates, wish)
            || is_sampled && !candidates[best].pointed;
        if is_open && !self.is_spent() {
            self.effort.update(|effort| effort + candidates.len() * conditions.len());
            let selectivity = self.selectivity(source, true);
            let cost = |it| self.weigh(source, &selectivity, it, conditions, wish).cost_in_order();
            // Even without statistics, since this is what puts the questions.
            let costs = Vec::from_iter(candidates.iter().map(cost));
            if selectivity.statistics.is_some() && selectivity.rows >= WEIGHED_ROWS_MIN {
                best = (0..costs.len()).fold(best, |a, b| if costs[b] < costs[a] { b } else { a });
            }
        }
        let mut chosen = candidates.swap_remove(self.dice.roll(candidates.len()).unwrap_or(best));
        if chosen.path.index.is_none() && !chosen.pointed {
            chosen.path.index = self.narrowest_cover(source, &chosen.path);
            chosen.is_secondary = chosen.path.index.is_some();
        }
        chosen
    }

    /// An index that has all that is read of a whole table, and is quicker to read than it.
    fn narrowest_cover(&self, source: &TableSource, whole: &Path) -> Option<usize> {
        let is_large = self.rows(source.row.table.rows) >= NARROWED_ROWS_MIN;
        let complete = source.indexes.iter().filter(|shape| {
            shape.predicate.is_empty() && !source.row.table.indexes[shape.position].has_terms
        });
        let costs = complete.filter(|_| self.dice.or(is_large)).filter_map(|shape| {
            let path = Path { index: Some(shape.position), ..whole.clone() };
            Some((self.covered_row_cost(source, &path)?, shape.position))
        });
        let best = costs.min_by(|a, b| a.0.total_cmp(&b.0));
        best.filter(|it| self.dice.or(it.0 < NARROWED_COST_MAX)).map(|it| it.1)
    }

    /// What an entry costs, if it has all that is read of its row.
    fn covered_row_cost(&self, source: &TableSource, path: &Path) -> Option<f64> {
        Covered::of(source, path, &self.read).filter(|_| self.claim_on(source).is_none())?;
        let width = |index| {
            let size = self.knowledge.map(|(kv, _)| kv.size(index)).unwrap_or_default();
            ROW_OVERHEAD_BYTES + size.bytes.max(0) as f64 / size.rows.max(1) as f64
        };
        let table = &source.row.table;
        Some(width(table.indexes[path.index?].entries) / width(table.rows))
    }

    pub(super) fn rows(&self, index: IndexId) -> i64 {
        self.knowledge.map_or(0, |(kv, _)| kv.size(index).rows)
    }

    fn overrun(&self, source: &TableSource, candidate: &Candidate) -> f64 {
        let rows = self.evidence.overruns.get(&PathId::of(source, &candidate.path));
        rows.map_or(0.0, |&rows| rows as f64)
    }

    /// The rows on a path, and the share of them that meets the other conditions.
    fn measure(
        &self,
        source: &TableSource,
        selectivity: &Selectivity,
        candidate: &Candidate,
        conditions: &[Expr],
    ) -> (f64, f64) {
        let path = &candidate.path;
        let shape = source.indexes.iter().find(|shape| Some(shape.position) == path.index);
        let is_left = |(at, condition): &(usize, &Expr)| {
            !candidate.narrowing.contains(at)
                && shape.is_none_or(|shape| !shape.predicate.contains(condition))
        };
        let left = conditions.iter().enumerate().filter(is_left).map(|(_, condition)| condition);
        let entries = selectivity.entries(shape, path);
        let entries = match &selectivity.statistics {
            Some(_) => entries,
            // The plan will be made again when the table has grown.
            None if self.is_in_doubt(source) => candidate.rows.min(selectivity.rows),
            None => candidate.rows,
        };
        let counted = self.evidence.counts.get(&PathId::of(source, path));
        let entries = counted.filter(|_| path.is_known_ahead()).map_or(entries, |&it| it as f64);
        let narrower = self.evidence.overruns.iter().filter(|it| it.0.is_within(source, path));
        let entries = narrower.fold(entries, |entries, it| entries.max(*it.1 as f64));
        (entries.max(self.overrun(source, candidate)).max(1.0), selectivity.of_all(left))
    }

    /// How many of those rows one run reads.
    fn rows_read(
        &self,
        source: &TableSource,
        candidate: &Candidate,
        (entries, share): (f64, f64),
        wish: InterestingOrder,
    ) -> f64 {
        let Some(wanted) = wish.limit.filter(|_| candidate.ordered) else { return entries };
        rows_passed(entries, share, wanted).max(self.overrun(source, candidate)).min(entries)
    }

    /// What a row on a path costs, with going from its entry to it.
    fn row_cost(&self, source: &TableSource, candidate: &Candidate) -> f64 {
        match candidate.is_secondary {
            true => self.covered_row_cost(source, &candidate.path).unwrap_or(1.0 + GET_COST),
            false => 1.0,
        }
    }

    fn weigh(
        &self,
        source: &TableSource,
        selectivity: &Selectivity,
        candidate: &Candidate,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        let (entries, share) = self.measure(source, selectivity, candidate, conditions);
        let read = self.rows_read(source, candidate, (entries, share), wish);
        let goes_by_order = read < entries && !wish.order.is_empty();
        let start = match candidate.reads_everything() && !goes_by_order {
            true => WHOLE_TABLE_COST,
            false if candidate.path.skips() => {
                let shape =
                    source.indexes.iter().find(|it| Some(it.position) == candidate.path.index);
                let values = shape.map_or(1.0, |it| selectivity.of_usual(&it.parts[0]).recip());
                match values * candidate.path.stretches() {
                    stretches if stretches > SKIPS_MAX as f64 => f64::INFINITY,
                    stretches => values * SKIP_COST + stretches * SEEK_COST,
                }
            }
            false => SEEK_COST * (candidate.path.stretches() * read / entries).max(1.0),
        };
        Estimate {
            rows: entries * share,
            cost: start + read * self.row_cost(source, candidate),
            ordered: candidate.ordered,
            is_single: false,
            share_overrun: self.overrun(source, candidate) / entries,
        }
    }

    /// Notes a path that the plan takes. Unless there is no other way, its runs are to be checked.
    pub(super) fn watch(
        &self,
        source: &TableSource,
        chosen: &Candidate,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Option<Watch> {
        let is_in_doubt = {
            let mut doubts = self.doubts.borrow_mut();
            doubts.reads_range |= !chosen.pointed;
            doubts.reads_everything |= chosen.reads_everything();
            doubts.tables.contains(&source.row.table.oid)
        };
        let is_presumed = !(is_in_doubt || chosen.pointed || chosen.reads_everything())
            && (chosen.is_secondary || source.indexes.len() > 1);
        if is_presumed {
            self.doubts.borrow_mut().presumed.insert(source.row.table.oid);
            // This puts the questions that will matter if it proves long.
            let mut selectivity = self.selectivity(source, false);
            selectivity.is_decisive = true;
            self.measure(source, &selectivity, chosen, conditions);
            return Some(Watch::new(&self.feedback, source, &chosen.path, PRESUMED_ROWS_MAX));
        }
        (is_in_doubt && !chosen.pointed).then(|| {
            let measured =
                self.measure(source, &self.selectivity(source, false), chosen, conditions);
            let expected = self.rows_read(source, chosen, measured, wish);
            Watch::new(&self.feedback, source, &chosen.path, expected)
        })
    }

    pub(super) fn estimate_path(
        &self,
        source: &TableSource,
        chosen: &Candidate,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        if !chosen.pointed {
            let selectivity = self.selectivity(source, self.is_deciding.get());
            return self.weigh(source, &selectivity, chosen, conditions, wish);
        }
        let left = conditions.iter().enumerate().filter(|(at, _)| !chosen.narrowing.contains(at));
        let left = Vec::from_iter(left.map(|(_, condition)| condition));
        let share = match left.is_empty() {
            true => 1.0,
            false => self.selectivity(source, self.is_in_doubt(source)).of_all(left),
        };
        let keys = chosen.path.stretches();
        let read = self.rows_read(source, chosen, (keys, share), wish);
        let cost = read * (GET_COST + self.row_cost(source, chosen).max(1.0) - 1.0);
        Estimate { rows: keys * share, cost, ordered: chosen.ordered, ..Estimate::of_rows(keys) }
    }

    pub(super) fn estimate_table(
        &self,
        source: &TableSource,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        if let Some(subtables) = &source.subtables {
            return self.estimate_subtables((source, subtables), conditions, wish);
        }
        let path = self.path(source, conditions, wish);
        match self.union(source, &path, conditions, wish) {
            Some(union) => union.estimate,
            None => self.estimate_path(source, &path, conditions, wish),
        }
    }

    /// One run of `relation` under `conditions`.
    pub(super) fn estimate(
        &self,
        relation: &Relation,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        self.effort.update(|effort| effort + ESTIMATE_EFFORT + conditions.len());
        let estimate = match relation {
            _ if self.is_spent() => Estimate::of_rows(TABLE_ROWS_MIN),
            Relation::Table(source) => self.estimate_table(source, conditions, wish),
            Relation::Source(source)
                if let Some(arms) = self.estimate_arms(source, conditions, wish) =>
            {
                arms
            }
            Relation::Source(source)
                if let Step::Computed(it) = &source.plan.step
                    && it.by_key(conditions, &self.read).is_some() =>
            {
                Estimate::of_rows(KEYED_ROWS)
            }
            Relation::Source(source) => {
                let rows = filtered(source.plan.rows, conditions);
                Estimate { rows, ..Estimate::of_rows(source.plan.rows) }
            }
            Relation::Filter(input, own) => self.estimate(input, &[own, conditions].concat(), wish),
            Relation::Stage(input, stage) => self.estimate_stage(input, stage, conditions, wish),
            Relation::Join { kind: JoinKind::Full, left, right, .. } => {
                let [left, right] =
                    [left, right].map(|it| self.estimate(it, &[], Default::default()));
                let rows = filtered((left.rows + right.rows).max(SEVERAL), conditions);
                Estimate { cost: left.cost + right.cost, ..Estimate::of_rows(rows) }
            }
            Relation::Join { .. } => self.estimate_join(relation, conditions, wish),
        };
        let ordered = estimate.ordered || wish.order.is_empty();
        Estimate { cost: self.dice.distort(estimate.cost), ordered, ..estimate }
    }

    fn estimate_stage(
        &self,
        input: &Relation,
        stage: &Stage,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        let defined = self.defines(input);
        let (early, late): (Vec<_>, Vec<_>) = conditions
            .iter()
            .map(|test| stage.expose_indexed(test, input))
            .partition(|test| self.crosses(stage, (input, &defined), test));
        let (wish_below, keeps_order) = self.wish_below(input, stage, &early, wish);
        let below = self.estimate(input, &early, wish_below);
        let rows = stage.rows_from(below.planned_rows(), self.rows_left(input, stage));
        let read = wish_below.limit.filter(|_| below.ordered).unwrap_or(f64::MAX).min(below.rows);
        Estimate {
            rows: filtered(rows, &late),
            cost: below.cost + read,
            ordered: keeps_order && below.ordered || stage.gives_order(wish.order),
            is_single: rows <= 1.0,
            ..below
        }
    }

    /// How many rows a stage leaves, however many it is given.
    pub(super) fn rows_left(&self, input: &Relation, stage: &Stage) -> f64 {
        match stage {
            Stage::Group(Grouping { keys, .. }) | Stage::Distinct(keys) => {
                self.share_alike(input, keys.iter()).recip()
            }
            Stage::Limit(limit) if limit.count.is_some() => self.wanted(limit),
            _ => f64::MAX,
        }
    }

    /// The share of a relation's rows that agree with a usual one in `keys`.
    pub(super) fn share_alike<'e>(
        &self,
        relation: &Relation,
        keys: impl Iterator<Item = &'e Expr>,
    ) -> f64 {
        let mut tables = Vec::new();
        relation.walk(&mut |part| {
            if let Relation::Table(source) = part {
                tables.push(source);
            }
        });
        let share = |key: &Expr| {
            let source = tables
                .iter()
                .find(|it| key.as_slot().and_then(|slot| it.row.position(slot)).is_some());
            source.map_or(EQUAL_SHARE, |it| {
                self.selectivity(it, self.is_deciding.get()).of_usual(key)
            })
        };
        keys.take(KEYS_WEIGHED_MAX).map(share).product()
    }
}

/// The conditions that read none of `slots`.
pub(super) fn without(conditions: &[Expr], slots: &SlotSet) -> Vec<Expr> {
    conditions.iter().filter(|condition| !condition.reads_any(slots)).cloned().collect()
}
