//! Reading a partitioned table: a plan for each subtable, and a *sieve* that says which of them a run needs.
//!
//! All of them fill the slots of the partitioned table itself, so its conditions serve them as they are.

use std::cmp::Reverse;
use std::ops::Bound;
use std::sync::Arc;

use rookery_value::{Result, Value};
use smallvec::SmallVec;

use super::estimate::Estimate;
use super::path::{InterestingOrder, Restriction, implied_by, restriction};
use super::planner::{Demand, Planned};
use super::{Choice, Edge, Over, Plan, Planner, Sort, SortKey, Step, TableSource};
use crate::catalog::{Partitioning, Strategy, Table};
use crate::expr::{Expr, Kind, Op, Slot, SlotSet};

/// An estimate goes by so many of the largest subtables.
const WEIGHED_MAX: usize = 3;
/// The share of them that two edges on the key are taken to leave, and that one is.
const EDGE_SHARES: [f64; 2] = [0.1, 0.5];
/// Lists of values for the parts of a key are combined into no more keys than this.
const KEYS_MAX: usize = 10_000;
const SIFTED_SIZE_MAX: u32 = 4000;

/// What the binder found beneath a partitioned table.
pub struct SubtableSources {
    pub key: Vec<Expr>,
    /// In the order of [`Partitioning::subtables`].
    pub each: Vec<TableSource>,
}

pub struct Subtables {
    pub table: Arc<Table>,
    /// In the order of [`Partitioning::subtables`]. `None` is one that no run needs.
    pub arms: Vec<Option<Plan>>,
    pub sieve: Sieve,
    /// Where the oid of each row's leaf goes.
    pub origin: Slot,
    pub arrangement: Arrangement,
}

pub enum Arrangement {
    /// One after another.
    Forward,
    Backward,
    /// Each gives its rows in this order.
    Merged {
        order: Vec<SortKey>,
        carried: Vec<Slot>,
    },
}

/// What conditions say of the key.
pub struct Sieve {
    /// The places of its values, all of which a run computes first.
    test: Test,
    pub values: Vec<Expr>,
}

enum Test {
    Span { equal: Vec<Part>, edges: [Bound<usize>; 2] },
    All(Vec<Test>),
    Any(Vec<Test>),
}

#[derive(Clone, Copy)]
enum Part {
    One(usize),
    Null,
    Any(usize),
}

/// Those of subtables, ascending.
pub type Positions = SmallVec<[usize; 4]>;

impl Sieve {
    fn new(key: &[Expr], conditions: &[Expr], own: &SlotSet) -> Sieve {
        let mut sieve = Sieve { test: Test::All(Vec::new()), values: Vec::new() };
        sieve.test = sieve.test(key, conditions, &[], own);
        sieve
    }

    /// `given` hold too, and an OR among them has been seen to.
    fn test(&mut self, key: &[Expr], conditions: &[Expr], given: &[Expr], own: &SlotSet) -> Test {
        let implied = conditions.iter().flat_map(|it| implied_by(it, own));
        let mut known = Vec::from_iter(conditions.iter().chain(given).cloned().chain(implied));
        known.retain(|it| !matches!(it.as_apply(), Some((Op::Or, _))));
        let mut all = vec![self.span(key, &known, own)];
        let inputs = key.iter().flat_map(Expr::slots).collect();
        for condition in conditions.iter().filter(|it| it.size() <= SIFTED_SIZE_MAX) {
            if let Some((Op::Or, arms)) = condition.as_apply()
                && arms.iter().all(|it| it.reads_any(&inputs))
            {
                let given = if key.len() > 1 { &known[..] } else { &[] };
                let arms = arms.iter().map(|it| self.test(key, &it.conjuncts(), given, own));
                all.push(Test::Any(arms.collect()));
            }
        }
        if all.len() == 1 { all.remove(0) } else { Test::All(all) }
    }

    fn span(&mut self, key: &[Expr], conditions: &[Expr], own: &SlotSet) -> Test {
        let mut equal = Vec::new();
        for part in key {
            let (mut choice, mut edges) = (None, [None::<Edge>, None]);
            for known in conditions.iter().filter_map(|it| restriction(it, part, own)) {
                match known {
                    Restriction::Equal(new) if matches!(choice, None | Some(Choice::Any(_))) => {
                        choice = Some(new)
                    }
                    Restriction::Lower(edge) => _ = edges[0].get_or_insert(edge),
                    Restriction::Upper(edge) => _ = edges[1].get_or_insert(edge),
                    _ => {}
                }
            }
            equal.push(match choice {
                Some(Choice::One(value)) => Part::One(self.add(value)),
                Some(Choice::Any(list)) => Part::Any(self.add(list)),
                Some(Choice::Null) => Part::Null,
                Some(Choice::Each) | None => {
                    let edges = edges.map(|edge| match edge {
                        Some(it) if it.inclusive => Bound::Included(self.add(it.value)),
                        Some(it) => Bound::Excluded(self.add(it.value)),
                        None => Bound::Unbounded,
                    });
                    return Test::Span { equal, edges };
                }
            });
        }
        Test::Span { equal, edges: [Bound::Unbounded; 2] }
    }

    fn add(&mut self, value: Expr) -> usize {
        self.values.push(value);
        self.values.len() - 1
    }

    /// The subtables that may have rows. A value that is not known rules none out.
    pub fn sift(&self, partitioning: &Partitioning, values: &[Option<Value>]) -> Positions {
        self.test.sift(partitioning, values)
    }

    fn sift_by_constants(&self, partitioning: &Partitioning) -> Positions {
        let constant = |it: &Expr| match &it.kind {
            Kind::Constant(value) => Some(value.clone()),
            _ => None,
        };
        self.sift(partitioning, &Vec::from_iter(self.values.iter().map(constant)))
    }

    /// Whether no run can need two subtables.
    fn leaves_one(&self, key_parts: usize) -> bool {
        let span = if let Test::All(all) = &self.test { &all[0] } else { &self.test };
        matches!(span, Test::Span { equal, .. }
            if equal.len() == key_parts && !equal.iter().any(|it| matches!(it, Part::Any(_))))
    }
}

impl Test {
    fn sift(&self, partitioning: &Partitioning, values: &[Option<Value>]) -> Positions {
        let mut found = Positions::new();
        match self {
            Test::Span { equal, edges } => {
                sift_span(partitioning, (equal, edges), values, &mut found)
            }
            Test::Any(arms) => {
                found.extend(arms.iter().flat_map(|it| it.sift(partitioning, values)))
            }
            Test::All(tests) => {
                found.extend(0..partitioning.subtables().len());
                for left in tests.iter().map(|it| it.sift(partitioning, values)) {
                    found.retain(|it| left.binary_search(it).is_ok());
                }
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// A guess at how many of so many subtables it leaves.
    fn count(&self, partitioning: &Partitioning, values: &[Expr], all: f64) -> f64 {
        let count = match self {
            Test::Span { equal, .. } if equal.len() == partitioning.key.len() => {
                let items = |it: &Part| {
                    if let Part::Any(at) = it { super::path::items(&values[*at]) } else { 1.0 }
                };
                equal.iter().map(items).product()
            }
            Test::Span { .. } if partitioning.strategy == Strategy::Hash => all,
            Test::Span { equal, edges } => {
                match edges.iter().filter(|it| **it == Bound::Unbounded).count() {
                    _ if !equal.is_empty() => all * EDGE_SHARES[0],
                    open => all * EDGE_SHARES.get(open).unwrap_or(&1.0),
                }
            }
            Test::Any(arms) => arms.iter().map(|it| it.count(partitioning, values, all)).sum(),
            Test::All(tests) => {
                tests.iter().map(|it| it.count(partitioning, values, all)).fold(all, f64::min)
            }
        };
        count.max(1.0).min(all)
    }
}

fn sift_span(
    partitioning: &Partitioning,
    (equal, edges): (&[Part], &[Bound<usize>; 2]),
    values: &[Option<Value>],
    found: &mut Positions,
) {
    let mut keys = SmallVec::<[SmallVec<[Value; 2]>; 1]>::from_elem(SmallVec::new(), 1);
    let mut known = 0;
    for &part in equal {
        let choices = match part {
            Part::Null => &[Value::Null][..],
            Part::One(at) | Part::Any(at) => match (&values[at], part) {
                (Some(Value::Null), _) => return,
                (Some(Value::Array(list)), Part::Any(_))
                    if keys.len() == 1 || keys.len() * list.items.len() <= KEYS_MAX =>
                {
                    &list.items
                }
                (Some(value), Part::One(_)) => std::slice::from_ref(value),
                _ => break,
            },
        };
        let choices = choices.iter().filter(|it| !it.is_null() || matches!(part, Part::Null));
        let longer = keys
            .iter()
            .flat_map(|key| choices.clone().map(|it| key.iter().chain([it]).cloned().collect()));
        keys = longer.collect();
        known += 1;
    }
    let [lower, upper] = edges.map(|edge| match edge {
        Bound::Included(at) | Bound::Excluded(at) if known == equal.len() => {
            values[at].as_ref().map_or(Bound::Unbounded, |value| edge.map(|_| value))
        }
        _ => Bound::Unbounded,
    });
    if [lower, upper]
        .iter()
        .any(|it| matches!(it, Bound::Included(Value::Null) | Bound::Excluded(Value::Null)))
    {
        return;
    }
    for key in &keys {
        rookery_budget::checkpoint();
        partitioning.find_all(key, (lower, upper), found);
    }
}

impl Subtables {
    pub fn partitioning(&self) -> &Partitioning {
        partitioning_of(&self.table)
    }

    /// The subtables that a run needs, by the values that `compute` gives.
    pub fn needed(&self, values: impl IntoIterator<Item = Result<Value>>) -> Positions {
        // An error is left for the scans to meet.
        let values = SmallVec::<[_; 2]>::from_iter(values.into_iter().map(Result::ok));
        let mut needed = self.sieve.sift(self.partitioning(), &values);
        needed.retain(|at| self.arms[*at].is_some());
        needed
    }

    pub fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.arms.iter().flatten()
    }
}

fn partitioning_of(table: &Table) -> &Partitioning {
    table.partitioning.as_deref().expect("it has subtables")
}

/// How the rows of one partitioned table could be had.
struct Outlook {
    sieve: Sieve,
    possible: Positions,
    /// How they must be read to come in the order that is wished for, if that is worth it.
    arrangement: Option<Arrangement>,
    estimate: Estimate,
}

impl Planner<'_> {
    /// The rows of all its leaves.
    fn rows_within(&self, source: &TableSource) -> i64 {
        match &source.subtables {
            Some(subtables) => subtables.each.iter().map(|it| self.rows_within(it)).sum(),
            None => self.rows(source.row.table.rows),
        }
    }

    fn outlook(
        &self,
        (source, subtables): (&TableSource, &SubtableSources),
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Outlook {
        let partitioning = partitioning_of(&source.row.table);
        let sieve = Sieve::new(&subtables.key, conditions, &source.row.slots());
        let possible = sieve.sift_by_constants(partitioning);
        self.effort.update(|effort| effort + possible.len() / 8);
        let has_default = partitioning.default().is_some_and(|it| possible.contains(&it));
        let follows_bounds = |first: &SortKey| {
            partitioning.strategy == Strategy::Range
                && subtables.key == [first.expr.clone()]
                && !has_default
        };
        let can_merge = wish.order.iter().all(|it| it.expr.is_pure() && !it.expr.is_volatile());
        let arrangement = match wish.order.first() {
            None => Some(Arrangement::Forward),
            _ if !can_merge => None,
            _ if possible.len() <= 1 || sieve.leaves_one(subtables.key.len()) => {
                Some(Arrangement::Forward)
            }
            Some(first) if follows_bounds(first) && first.order.descending => {
                Some(Arrangement::Backward)
            }
            Some(first) if follows_bounds(first) => Some(Arrangement::Forward),
            _ => wish
                .limit
                .map(|_| Arrangement::Merged { order: wish.order.to_vec(), carried: Vec::new() }),
        };
        let wish_of_each = if arrangement.is_some() { wish } else { InterestingOrder::default() };

        let mut largest = possible.to_vec();
        largest.sort_by_cached_key(|&at| Reverse(self.rows_within(&subtables.each[at])));
        let weighed = largest
            .iter()
            .take(WEIGHED_MAX)
            .map(|&at| self.estimate_table(&subtables.each[at], conditions, wish_of_each));
        let weighed = Vec::from_iter(weighed);
        let count = sieve.test.count(partitioning, &sieve.values, possible.len() as f64);
        let scale = count / weighed.len().max(1) as f64;
        let arrangement = arrangement
            .filter(|_| weighed.first().is_none_or(|it| it.ordered) || wish.order.is_empty());
        // Its own unique indexes hold across its subtables, and theirs do not.
        let own = self.path_by_keys(source, conditions);
        let rows = weighed.iter().map(|it| it.rows).sum::<f64>() * scale;
        let estimate = Estimate {
            rows: own.map_or(rows, |keys| rows.min(keys)),
            cost: weighed.iter().map(|it| it.cost).sum::<f64>() * scale,
            ordered: arrangement.is_some(),
            is_single: own.is_some_and(|keys| keys <= 1.0),
            share_overrun: 0.0,
        };
        Outlook { sieve, possible, arrangement, estimate }
    }

    /// How many whole keys of one of its unique indexes the conditions name, if they do.
    fn path_by_keys(&self, source: &TableSource, conditions: &[Expr]) -> Option<f64> {
        let all = super::path::candidates(source, 1.0, conditions, |_| false, &[]);
        let pointed = all.iter().filter(|it| it.pointed && it.path.index.is_some());
        pointed.map(|it| it.path.stretches()).min_by(f64::total_cmp)
    }

    pub(super) fn estimate_subtables(
        &self,
        table: (&TableSource, &SubtableSources),
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        self.outlook(table, conditions, wish).estimate
    }

    pub(super) fn read_subtables(
        &mut self,
        table @ (source, subtables): (&TableSource, &SubtableSources),
        mut demand: Demand,
    ) -> Planned {
        let Outlook { sieve, possible, arrangement, estimate } =
            self.outlook(table, &demand.conditions, demand.wish);
        let ordered = arrangement.is_some();
        let mut arrangement = arrangement.unwrap_or(Arrangement::Forward);
        if !ordered {
            (demand.wish, demand.direct) = (InterestingOrder::default(), false);
        }
        demand.wish.order.iter().for_each(|key| key.expr.add_slots(&mut demand.needed));
        let kept = Vec::from_iter(&demand.needed & &source.row.slots());
        if let Arrangement::Merged { carried, .. } = &mut arrangement {
            // Each reads a row ahead.
            demand.direct = false;
            carried.clone_from(&kept);
        }
        let mut arms = Vec::from_iter(subtables.each.iter().map(|_| None));
        self.begin_subtables(source);
        for at in possible {
            let subtable = &subtables.each[at];
            let planned = self
                .within_subtable(source, subtable, |it| it.read_table(subtable, demand.clone()));
            arms[at] = Some(match planned {
                Planned { plan, ordered } if ordered || demand.wish.order.is_empty() => plan,
                Planned { plan: input, .. } => {
                    let (rows, task) = (
                        input.rows,
                        Sort { keys: demand.wish.order.to_vec(), presorted: Vec::new() },
                    );
                    Plan {
                        step: Step::Sort(Arc::new(Over { input, task, carried: kept.clone() })),
                        rows,
                    }
                }
            });
        }
        let (table, origin) = (source.row.table.clone(), source.row.origin());
        let step = Step::Subtables(Arc::new(Subtables { table, arms, sieve, origin, arrangement }));
        Planned { plan: Plan { step, rows: estimate.planned_rows() }, ordered }
    }
}
