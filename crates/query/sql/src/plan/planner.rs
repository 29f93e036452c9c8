//! The walk down a relation that turns it into a plan.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::{IndexId, Transaction};
use rookery_value::Type;
use rookery_value::key::Order;

use super::path::{Choice, InterestingOrder, Restriction, restriction};
use super::scan::OpenClaim;
use super::simplify::{is_never, is_refuted};
use super::{
    Aggregation, Append, CacheId, Computed, Consumer, Dice, Doubts, Evidence, Feedback, Grouping,
    JoinKind, Limit, Lookup, Over, Plan, Query, Relation, RowsKey, Sort, SortKey, Stage, Step,
    Values,
};
use crate::Cache;
use crate::expr::{Expr, Op, Slot, SlotSet};

/// The guess at how often a correlated subquery, or the step of a recursion, will run.
pub(super) const CORRELATED_RUNS: f64 = 10.0;

/// And at the rows that a system table has for one relation.
pub(super) const KEYED_ROWS: f64 = 3.0;

/// Distinct values of so few keys are taken to be few, and so cheap to sort.
const SORTED_DISTINCT_KEYS_MAX: usize = 2;

pub struct Planner<'a> {
    pub(super) knowledge: Option<(&'a dyn Transaction, &'a Cache)>,
    /// Set while it compares plans by estimates that a sample is worth taking for.
    pub(super) is_deciding: Cell<bool>,
    /// The slots that the statement may read anywhere, as far as it has been planned.
    pub(super) read: SlotSet,
    pub(super) dice: Dice,
    pub doubts: RefCell<Doubts>,
    pub(super) evidence: Evidence,
    pub feedback: Arc<Feedback>,
    /// The claims of the lock stages that the walk is now beneath.
    pub(super) claims: Vec<OpenClaim>,
    /// The slots and conditions that estimates have looked at so far.
    pub(super) effort: Cell<usize>,
    /// Whether a plan goes through the whole catalog.
    pub reads_catalog: bool,
    /// Whether one asks it for all about some relations.
    pub describes_relations: bool,
    /// The rows of the tables that a plan searches with SKIP LOCKED.
    pub searched: BTreeSet<IndexId>,
    caches: u32,
}

/// What the steps above ask of a relation.
#[derive(Clone, Default)]
pub(super) struct Demand<'a> {
    /// Its plan must test these. All that they read from elsewhere is filled before it runs.
    pub conditions: Vec<Expr>,
    /// The slots that are read above, apart from those of `conditions`.
    pub needed: SlotSet,
    pub wish: InterestingOrder<'a>,
    pub repeat: Repeat,
    /// Every row goes straight on to a lock stage, if it comes in the order of `wish`.
    pub direct: bool,
}

impl Demand<'_> {
    /// All that are read above, or by its conditions.
    pub fn slots(&self) -> SlotSet {
        let mut slots = self.needed.clone();
        self.conditions.iter().for_each(|condition| condition.add_slots(&mut slots));
        slots
    }
}

/// How often a plan runs, and which slots differ from one run to the next.
#[derive(Clone, Default)]
pub(super) struct Repeat {
    pub varying: SlotSet,
    pub runs: f64,
}

pub(super) struct Planned {
    pub plan: Plan,
    /// Whether the rows come in the order that was wished for.
    pub ordered: bool,
}

/// Those that `relation` fills, if it can be read ahead of `conditions`, and they may gain by that.
fn steady_slots(relation: impl FnOnce() -> Relation, conditions: &[Expr]) -> Option<SlotSet> {
    let relation = conditions.iter().any(Expr::has_subquery).then(relation)?;
    (!relation.is_volatile()).then(|| relation.defines())
}

impl<'a> Planner<'a> {
    pub fn new(knowledge: Option<(&'a dyn Transaction, &'a Cache)>) -> Planner<'a> {
        let (is_deciding, read, dice, doubts, claims, effort, searched, caches) =
            Default::default();
        Planner {
            knowledge,
            is_deciding,
            read,
            dice,
            doubts,
            evidence: Evidence::default(),
            feedback: Arc::default(),
            claims,
            effort,
            reads_catalog: false,
            describes_relations: false,
            searched,
            caches,
        }
    }

    pub fn given(self, mut evidence: Evidence, dice: Dice) -> Planner<'a> {
        self.doubts.borrow_mut().assumed = std::mem::take(&mut evidence.truths);
        Planner { feedback: Arc::new(Feedback::after(&evidence.overruns)), evidence, dice, ..self }
    }

    pub fn new_cache(&mut self) -> CacheId {
        self.caches += 1;
        CacheId(self.caches)
    }

    /// A plan that fills the `needed` slots. `limited` says that only its first rows matter.
    pub fn plan(&mut self, relation: Relation, needed: SlotSet, limited: bool) -> Plan {
        let mut relation = self.simplified(relation);
        // As in an EXISTS.
        if let Relation::Stage(input, Stage::Sort(_)) = &relation
            && needed.is_empty()
            && !relation.is_volatile()
        {
            relation = Relation::clone(input);
        }
        self.read.extend(super::scan::slots_read(&relation).iter().chain(&needed));
        let varying = relation.free();
        let runs = if varying.is_empty() { 1.0 } else { CORRELATED_RUNS };
        let wish = InterestingOrder { order: &[], limit: limited.then_some(1.0) };
        let repeat = Repeat { varying, runs };
        self.meet(relation, Demand { needed, wish, repeat, ..Demand::default() }).plan
    }

    pub(super) fn meet(&mut self, relation: Relation, mut demand: Demand) -> Planned {
        match relation {
            // Tested last, it fails only on a row that PostgreSQL's plan must test too, whatever that is.
            Relation::Filter(input, conditions) if conditions.iter().any(Expr::lacks_collation) => {
                let (mut last, others): (Vec<_>, _) =
                    conditions.into_iter().partition(Expr::lacks_collation);
                last.append(&mut demand.conditions);
                demand.conditions = last;
                self.stage(Relation::Filter(input, others), Stage::Compute(Vec::new()), demand)
            }
            Relation::Filter(input, mut conditions) => {
                let count = conditions.len();
                conditions.append(&mut demand.conditions);
                demand.conditions = conditions;
                self.choose_semi_joins(&input, count, &mut demand);
                self.meet(*input, demand)
            }
            _ if self.searched.is_empty()
                && (demand.conditions.iter().any(is_never) || is_refuted(&relation)) =>
            {
                let step = Step::Values(Arc::new(Values { rows: Vec::new(), slots: Vec::new() }));
                Planned { plan: Plan { step, rows: 1.0 }, ordered: true }
            }
            _ if self.is_worth_hashing(&relation, &demand) => self.hash(relation, demand).0,
            Relation::Table(source) => self.table(&source, demand),
            Relation::Source(source) => {
                if let Some(planned) = self.meet_in_arms(&source, &demand) {
                    return planned;
                }
                let ordered = source.plan.rows <= 1.0;
                let own = steady_slots(|| Relation::Source(source.clone()), &demand.conditions);
                let mut plan = source.plan.clone();
                if let Step::Computed(computed) = &mut plan.step {
                    match computed.by_key(&demand.conditions, &demand.slots()) {
                        Some(narrowed) => {
                            self.describes_relations |=
                                narrowed.key.iter().any(|it| it.0.covers.is_none());
                            (*computed, plan.rows) = (Arc::new(narrowed), KEYED_ROWS);
                        }
                        None => self.reads_catalog |= computed.rows.reads_catalog(),
                    }
                }
                let plan = match own {
                    Some(own) => self.filter_ahead(plan, demand.conditions, (&own, &demand.needed)),
                    None => plan.filter(demand.conditions),
                };
                Planned { plan, ordered }
            }
            Relation::Join { kind: JoinKind::Full, left, right, on } => {
                self.full_join(*left, *right, on, demand)
            }
            Relation::Join { .. } => self.join(&relation, demand),
            Relation::Stage(input, stage) => self.stage(*input, stage, demand),
        }
    }

    fn stage(&mut self, input: Relation, mut stage: Stage, above: Demand) -> Planned {
        if let Stage::Distinct(keys) = &stage
            && (above.wish.order.is_empty() || keys.len() <= SORTED_DISTINCT_KEYS_MAX)
            && (above.wish.limit.is_none() && self.claims.is_empty())
            && !(keys.is_empty() || keys.iter().any(Expr::is_volatile) || input.is_order_fixed())
        {
            // Threads and partitions can do a part of that.
            stage = Stage::Group(Grouping { keys: keys.clone(), calls: Vec::new() });
        }
        let defined = input.defines();
        let (mut early, late): (Vec<_>, Vec<_>) = above
            .conditions
            .iter()
            .map(|test| stage.expose_indexed(test, &input))
            .partition(|test| self.crosses(&stage, (&input, &defined), test));
        early.extend(late.iter().find_map(|test| self.refutation(&stage, test)));
        let own = steady_slots(|| input.clone().then(stage.clone()), &late);
        let own = own.map(|own| (own, above.needed.clone()));
        let mut needed = above.needed;
        late.iter().for_each(|condition| condition.add_slots(&mut needed));
        stage.prune(&needed);
        let mut carried: Vec<_> = needed.intersection(&defined).copied().collect();
        stage.exprs().iter().for_each(|expr| expr.add_slots(&mut needed));

        let (wish, keeps_order) = self.wish_below(&input, &stage, &early, above.wish);
        let rows_left = self.rows_left(&input, &stage);
        let read = (matches!(stage, Stage::Group(_)) && !input.is_volatile()).then(|| {
            let above = early.iter().flat_map(Expr::slots).chain(carried.iter().copied());
            super::scan::slots_read(&input).into_iter().chain(above).collect()
        });
        let lookups = match &stage {
            Stage::Compute(values) if !input.is_volatile() => {
                values.iter().flat_map(|(_, expr)| Lookup::within(expr)).collect()
            }
            _ => Vec::new(),
        };
        if let Stage::Window(_) | Stage::Compute(_) = stage {
            carried = needed.intersection(&defined).copied().collect();
        }
        let passes_all =
            matches!(stage, Stage::Barrier { .. } | Stage::Compute(_) | Stage::Sort(_))
                && late.is_empty();
        // A scan cannot tell whether a sort will hold its rows back, unless it hears of the order.
        let hides_sort = !keeps_order && !above.wish.order.is_empty();
        let direct = above.direct && passes_all && !hides_sort;
        let below = Demand { conditions: early, needed, wish, repeat: above.repeat, direct };
        let Planned { plan: input, ordered } = match &stage {
            Stage::Lock(claims) => self.lock(input, claims, below),
            Stage::Group(grouping) => {
                let mut planned = self.group_input(input, grouping, below);
                grouping.offer_to(&mut planned.plan, read, !wish.order.is_empty());
                planned
            }
            _ => self.meet(input, below),
        };

        let input = self.read_ahead(input, lookups, &carried);
        let presorted =
            Vec::from_iter(wish.order.iter().filter(|_| ordered).map(|key| key.expr.clone()));
        let rows = stage.rows_from(input.rows, rows_left);
        let is_sorted = stage.gives_order(above.wish.order);
        let step = stage.over(input, carried, presorted);
        let ordered = rows <= 1.0 || is_sorted || (keeps_order && ordered);
        let plan = match own {
            Some((own, needed)) => self.filter_ahead(Plan { step, rows }, late, (&own, &needed)),
            None => Plan { step, rows }.filter(late),
        };
        Planned { plan, ordered }
    }

    /// Plans what a grouping reads. If it only wants minima and maxima that indexes have at their
    /// ends, it is fed those rows alone.
    fn group_input(&mut self, input: Relation, grouping: &Grouping, demand: Demand) -> Planned {
        let ends = extremes(grouping).filter(|ends| {
            let is_at_hand = |end| {
                let wish = InterestingOrder { order: std::slice::from_ref(end), limit: Some(1.0) };
                self.estimate(&input, &demand.conditions, wish).ordered
            };
            !input.is_volatile() && ends.iter().all(is_at_hand)
        });
        let Some(ends) = ends else { return self.meet(input, demand) };
        let arm = |end: SortKey| {
            let present = Expr::apply(Op::IsNotNull, vec![end.expr.clone()], Type::Bool);
            let count = Some(Expr::constant(1.into(), Type::Int8));
            let first = Stage::Limit(Box::new(Limit { offset: None, count, ties: Vec::new() }));
            let mut conditions = demand.conditions.clone();
            conditions.push(present);
            let sorted = Relation::Filter(Box::new(input.clone()), conditions);
            let demand = Demand { conditions: Vec::new(), ..demand.clone() };
            let plan = self.meet(sorted.then(Stage::Sort(vec![end])).then(first), demand).plan;
            Query { plan, outputs: Vec::new(), is_volatile_within: false }
        };
        let arms: Vec<_> = ends.into_iter().map(arm).collect();
        let rows = arms.len() as f64;
        let step = Step::Append(Arc::new(Append { arms, slots: Vec::new(), order: Vec::new() }));
        Planned { plan: Plan { step, rows }, ordered: false }
    }
}

impl Stage {
    /// `presorted` has the keys of the order that was wished of `input`, if that is met.
    fn over(self, mut input: Plan, carried: Vec<Slot>, presorted: Vec<Expr>) -> Step {
        match self {
            Stage::Barrier { .. } | Stage::Lock(_) => input.step,
            Stage::Sort(keys) if presorted.len() == keys.len() => input.step,
            Stage::Compute(task) if task.is_empty() => input.step,
            Stage::Compute(task) => Step::Compute(Arc::new(Over { input, task, carried })),
            Stage::Expand(task) => Step::Expand(Arc::new(Over { input, task, carried })),
            Stage::Group(grouping) => {
                let keeps_order = !presorted.is_empty();
                let presorted = if keeps_order { presorted } else { grouping.presorted_in(&input) };
                let takes_any_order =
                    input.first_scan().is_some_and(|it| it.consumer != Consumer::Ordered);
                let task = Aggregation { grouping, presorted, keeps_order, takes_any_order };
                Step::Group(Arc::new(Over { input, task, carried }))
            }
            Stage::Window(task) => Step::Window(Arc::new(Over { input, task: *task, carried })),
            Stage::Sort(keys) => {
                if presorted.is_empty() {
                    input.note_sort(&keys);
                }
                let task = Sort { keys, presorted };
                Step::Sort(Arc::new(Over { input, task, carried }))
            }
            Stage::Distinct(task) => Step::Distinct(Arc::new(Over { input, task, carried })),
            Stage::Limit(task) => Step::Limit(Arc::new(Over { input, task: *task, carried })),
        }
    }
}

impl Computed {
    /// The same for some values of a key, if a condition fixes those and no column is `read` that the key does not cover.
    pub(super) fn by_key(&self, conditions: &[Expr], read: &SlotSet) -> Option<Computed> {
        let own = SlotSet::from_iter(self.slots.iter().copied());
        let values = |key: &RowsKey, condition: &Expr| {
            let is_column = |expr: &&Expr| match expr.as_apply() {
                Some((Op::Cast { to: Type::Text | Type::Oid, from }, [operand])) => {
                    !from.is_integer() && operand.as_slot() == Some(self.slots[key.column])
                }
                _ => expr.as_slot() == Some(self.slots[key.column]),
            };
            let column = condition.as_apply()?.1.iter().find(is_column)?;
            match restriction(condition, column, &own)? {
                Restriction::Equal(Choice::One(it) | Choice::Any(it)) if it.is_pure() => Some(it),
                _ => None,
            }
        };
        let covers_all = |key: &RowsKey| {
            let mut used = (0..self.slots.len()).filter(|&at| read.contains(&self.slots[at]));
            key.covers.as_ref().is_none_or(|covered| used.all(|at| covered.contains(&at)))
        };
        let key = self.rows.keys().into_iter().filter(covers_all).find_map(|key| {
            let values = conditions.iter().find_map(|condition| values(&key, condition))?;
            Some((key, values))
        })?;
        Some(Computed { rows: self.rows.clone(), slots: self.slots.clone(), key: Some(key) })
    }
}

/// For each call, the order whose first row decides it, if all calls are of that kind.
fn extremes(grouping: &Grouping) -> Option<Vec<SortKey>> {
    if !grouping.keys.is_empty() || !(1..=4).contains(&grouping.calls.len()) {
        return None;
    }
    let ends = grouping.calls.iter().map(|(_, call)| {
        let descending = match call.aggregate.name() {
            "min" => false,
            "max" => true,
            _ => return None,
        };
        let expr = call.arguments.first().filter(|_| call.filter.is_none())?.clone();
        let order = Order { descending, nulls_first: descending };
        (!expr.is_volatile()).then_some(SortKey { expr, order })
    });
    ends.collect()
}
