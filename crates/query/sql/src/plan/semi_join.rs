//! EXISTS and IN among a query's conditions: semi-joins, and for NOT EXISTS, anti-joins.
//!
//! There NULL is as good as false, so each has two forms, and the cheaper is taken:
//! - a *probe*, run for each outer row: `EXISTS (SELECT FROM l WHERE l.o = o.id AND l.p = 9)`,
//! - a *set*, made once, which can drive an index: `o.id IN (SELECT l.o FROM l WHERE l.p = 9)`.
//!
//! A subquery was planned when it was bound. A probe is planned again once it is known how often it runs.

use std::sync::Arc;

use rookery_value::Type;

use super::estimate::{Estimate, SEVERAL, filtered, rows_passed};
use super::path::InterestingOrder;
use super::planner::{Demand, Planned, Repeat};
use super::{CacheId, Join, Lookup, Pairing, Plan, Planner, Relation, Stage, Step, TableSource};
use crate::expr::{Comparison, Expr, Op, SlotSet, Subquery, Yield};

const SETS_TRIED_MAX: usize = 4;
/// For each item. It is sorted, and unlike a hash table it cannot go to disk.
const SET_COST: f64 = 6.0;
const SET_ROWS_MAX: f64 = 200_000.0;

/// `tested IN (SELECT item FROM relation)`.
struct Set {
    tested: Expr,
    item: Expr,
    relation: Relation,
    /// Otherwise it only follows from the probe, which must be tested too.
    is_exact: bool,
}

pub(super) fn equal(left: &Expr, right: &Expr) -> Expr {
    Expr::apply(Op::Compare(Comparison::Equal), vec![left.clone(), right.clone()], Type::Bool)
}

fn sides(condition: &Expr) -> Vec<(&Expr, &Expr)> {
    match condition.as_apply() {
        Some((Op::Compare(Comparison::Equal), [a, b]))
            if condition.is_pure() && !condition.is_volatile() =>
        {
            vec![(a, b), (b, a)]
        }
        _ => Vec::new(),
    }
}

fn is_never_null(column: &Expr, relation: &Relation) -> bool {
    match relation {
        Relation::Filter(input, _) => is_never_null(column, input),
        Relation::Table(source) => {
            let position = column.as_slot().and_then(|slot| source.row.position(slot));
            position.is_some_and(|at| source.row.table.columns[at].not_null)
        }
        _ => false,
    }
}

fn subquery_of(expr: &Expr) -> Option<(&Subquery, &Relation)> {
    let (Op::Subquery(subquery), _) = expr.as_apply()? else { return None };
    Some((subquery, subquery.relation.as_ref()?))
}

/// The rows of which one must exist for `condition` to hold, and the subquery that says so.
fn probe_of(condition: &Expr) -> Option<(Relation, &Subquery)> {
    let (Op::InSorted { row }, [tested, set]) = condition.as_apply()? else {
        let (subquery, relation) = subquery_of(condition)?;
        return Some((relation.clone(), subquery));
    };
    let (subquery @ Subquery { yields: Yield::Set { item, .. }, .. }, relation) = subquery_of(set)?
    else {
        return None;
    };
    let equalities = match row {
        true => {
            item.as_apply()?.1.iter().zip(tested.as_apply()?.1).map(|(a, b)| equal(a, b)).collect()
        }
        false => vec![equal(item, tested)],
    };
    (tested.is_pure() && !tested.is_volatile())
        .then(|| (Relation::Filter(Box::new(relation.clone()), equalities), subquery))
}

/// The sets that follow from a probe, for rows that fill `outer` and meet `others`.
fn sets_of(mut probe: &Relation, outer: &SlotSet, others: &[Expr]) -> Vec<Set> {
    let (mut conditions, mut is_exact) = (Vec::new(), true);
    loop {
        probe = match probe {
            Relation::Filter(input, own) => {
                conditions.splice(0..0, own.iter().cloned());
                input
            }
            Relation::Stage(input, Stage::Limit(_) | Stage::Sort(_)) if conditions.is_empty() => {
                is_exact = false;
                input
            }
            _ => break,
        };
    }
    if !probe.free().is_disjoint(outer) {
        return Vec::new();
    }
    let (correlated, mut fixed): (Vec<_>, Vec<_>) =
        conditions.into_iter().partition(|it| it.reads_any(outer));
    let (inner, mut pairs) = (probe.defines(), Vec::new());
    for condition in &correlated {
        let is_apart = |it: &(&Expr, &Expr)| !it.0.reads_any(&inner) && !it.1.reads_any(outer);
        let Some((tested, item)) = sides(condition).into_iter().find(is_apart) else {
            is_exact = false;
            continue;
        };
        match others.iter().flat_map(sides).find(|it| it.0 == tested && !it.1.reads_any(outer)) {
            Some((_, value)) => fixed.push(equal(item, value)),
            None => pairs.push((tested.clone(), item.clone())),
        }
    }
    let (relation, is_exact) =
        (Relation::Filter(Box::new(probe.clone()), fixed), is_exact && pairs.len() == 1);
    // The set and the probe have a plan each, and a row must pass both.
    if !is_exact && !relation.is_determinate(correlated.iter().collect()) {
        return Vec::new();
    }
    let set = |(tested, item)| Set { tested, item, relation: relation.clone(), is_exact };
    pairs.into_iter().take(SETS_TRIED_MAX).map(set).collect()
}

impl Set {
    fn condition(&self, plan: Plan, cache: CacheId) -> Expr {
        let free = &(&self.item.slots() - &self.relation.defines()) | &self.relation.free();
        let yields = Yield::Set { item: self.item.clone(), row: false };
        let set = Subquery::steady(plan, yields, free, cache, None).into_expr(Type::Unknown);
        Expr::apply(Op::InSorted { row: false }, vec![self.tested.clone(), set], Type::Bool)
    }
}

impl Subquery {
    fn steady(
        plan: Plan,
        yields: Yield,
        free: SlotSet,
        cache: CacheId,
        relation: Option<Relation>,
    ) -> Subquery {
        let free = free.into_iter().collect();
        Subquery {
            plan,
            yields,
            free,
            volatile: false,
            lacks_collation: false,
            cache,
            original: cache,
            relation,
        }
    }

    fn into_expr(self, ty: Type) -> Expr {
        Expr::apply(Op::Subquery(Arc::new(self)), Vec::new(), ty)
    }
}

impl Planner<'_> {
    /// Gives the first `count` conditions of `demand` their cheaper forms.
    pub(super) fn choose_semi_joins(
        &mut self,
        outer: &Relation,
        count: usize,
        demand: &mut Demand,
    ) {
        for at in 0..count {
            let condition = demand.conditions[at].clone();
            if let Some(mut tests) = self.as_anti_join(outer, &condition) {
                demand.conditions[at] = tests.remove(0);
                demand.conditions.append(&mut tests);
                continue;
            }
            let Some((probe, subquery)) = probe_of(&condition).filter(|_| !self.is_spent()) else {
                continue;
            };
            let (slots, mut others) = (self.defines(outer), demand.conditions.clone());
            others.remove(at);
            let is_probe = matches!(subquery.yields, Yield::Exists);
            let is_single = self.estimate(outer, &others, InterestingOrder::default()).is_single;
            if !condition.reads_any(&slots)
                || is_probe && is_single
                || !is_probe && subquery.plan.rows <= 1.0
            {
                continue;
            }
            let sets = sets_of(&probe, &slots, &others);
            let others = Demand { conditions: others, ..demand.clone() };
            let best =
                self.deciding(|| self.best_set(outer, &probe, sets, &subquery.plan, &others));
            let is_exact = best.as_ref().is_some_and(|set| set.is_exact);
            let membership = best.map(|set| {
                let plan = self
                    .apart(|planner| planner.plan(set.relation.clone(), set.item.slots(), false));
                set.condition(plan, self.new_cache())
            });
            match membership {
                Some(membership) if is_exact => demand.conditions[at] = membership,
                Some(membership) => demand.conditions.push(membership),
                None if is_probe => {}
                None => demand.conditions[at] = self.exists(probe),
            }
        }
    }

    fn exists(&mut self, relation: Relation) -> Expr {
        let plan = self.apart(|planner| planner.plan(relation.clone(), SlotSet::new(), true));
        Subquery::steady(plan, Yield::Exists, relation.free(), self.new_cache(), Some(relation))
            .into_expr(Type::Bool)
    }

    /// `x NOT IN (SELECT y ...)` holds if no `y` equals `x`, none is NULL, and `x` is not NULL unless there is none at all.
    /// That can use an index, and can spill. It reads the subquery twice if `y` may be NULL, so then only a large one is.
    fn as_anti_join(&mut self, outer: &Relation, condition: &Expr) -> Option<Vec<Expr>> {
        let (Op::Not, [membership]) = condition.as_apply()? else { return None };
        let (Op::InSorted { row: false }, [tested, _]) = membership.as_apply()? else {
            return None;
        };
        let (probe, subquery) = probe_of(membership).filter(|_| !self.is_spent())?;
        let Subquery { yields: Yield::Set { item, .. }, relation: Some(rows), .. } = subquery
        else {
            return None;
        };
        let may_be_null = !is_never_null(item, rows);
        let is_better = !may_be_null || subquery.plan.rows > SET_ROWS_MAX;
        if !(tested.reads_any(&outer.defines()) && item.is_pure() && self.dice.or(is_better)) {
            return None;
        }
        if (may_be_null || !is_never_null(tested, outer)) && !rows.is_determinate(vec![item]) {
            return None;
        }
        let test = |op, expr: &Expr| Expr::apply(op, vec![expr.clone()], Type::Bool);
        let nulls = may_be_null.then(|| rows.clone().filter(Some(test(Op::IsNull, item))));
        let mut absent = |relation| self.exists(relation).negated_if(true);
        let mut tests = Vec::from_iter([probe].into_iter().chain(nulls).map(&mut absent));
        if !is_never_null(tested, outer) {
            tests.push(Expr::junction(
                Op::Or,
                vec![test(Op::IsNotNull, tested), absent(rows.clone())],
            ));
        }
        Some(tests)
    }

    /// Plans a subquery, which has no part in the claims of the query around it.
    pub(super) fn apart<T>(&mut self, plan: impl FnOnce(&mut Self) -> T) -> T {
        let claims = std::mem::take(&mut self.claims);
        let planned = plan(self);
        self.claims = claims;
        planned
    }

    /// `None` if the probe alone is cheapest. `stand_in` is any plan.
    fn best_set(
        &self,
        outer: &Relation,
        probe: &Relation,
        sets: Vec<Set>,
        stand_in: &Plan,
        demand: &Demand,
    ) -> Option<Set> {
        let Demand { conditions: others, wish, .. } = demand;
        let all = self.estimate(outer, others, InterestingOrder::default());
        let (mut inner, mut tests) = (probe, Vec::new());
        while let Relation::Filter(input, own) = inner {
            tests.extend_from_slice(own);
            inner = input;
        }
        let probes = |runs: f64| {
            let repeat = Repeat { varying: outer.defines(), runs: runs.max(1.0) };
            self.repeated(inner, &tests, &repeat).0.cost
        };
        let mut share = 1.0_f64;
        let costs = Vec::from_iter(sets.iter().map(|set| {
            let driven = self.driven_by(set, stand_in, outer, others, *wish);
            share = share.min(driven.rows / all.rows);
            let tested = if set.is_exact { 0.0 } else { probes(driven.rows) };
            driven.cost_in_order() + tested
        }));
        let limit = wish.limit.map(|limit| rows_passed(all.rows.max(1.0), share, limit));
        let first = self.estimate(outer, others, InterestingOrder { limit, ..*wish });
        let runs =
            limit.filter(|_| first.ordered).unwrap_or(all.rows).max(first.share_overrun * all.rows);
        let probing = first.cost_in_order() + probes(runs);
        let (cost, set) = costs.into_iter().zip(sets).min_by(|a, b| a.0.total_cmp(&b.0))?;
        self.dice.or(cost < probing).then_some(set)
    }

    /// The rows of `outer` that meet `others` and are in `set`, at a cost that includes making that.
    fn driven_by(
        &self,
        set: &Set,
        stand_in: &Plan,
        outer: &Relation,
        others: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        let once = self.estimate_set(set);
        let plan = Plan { rows: once.rows.max(SEVERAL), ..stand_in.clone() };
        let conditions = [others, &[set.condition(plan, CacheId(0))][..]].concat();
        let driven = self.estimate(outer, &conditions, wish);
        let item_cost = if once.rows > SET_ROWS_MAX { f64::INFINITY } else { SET_COST };
        Estimate { cost: once.cost + once.rows * item_cost + driven.cost, ..driven }
    }

    /// Its own conditions may have probes, whose sets will drive it in turn.
    fn estimate_set(&self, set: &Set) -> Estimate {
        let mut best = self.estimate(&set.relation, &[], InterestingOrder::default());
        let Relation::Filter(input, conditions) = &set.relation else { return best };
        for (at, condition) in conditions.iter().enumerate().take_while(|_| !self.is_spent()) {
            let Some((probe, subquery)) = probe_of(condition) else { continue };
            let others = [&conditions[..at], &conditions[at + 1..]].concat();
            for inner in sets_of(&probe, &self.defines(input), &others) {
                let driven =
                    self.driven_by(&inner, &subquery.plan, input, &others, Default::default());
                if driven.cost < best.cost {
                    best = driven;
                }
            }
        }
        best
    }

    /// Reads a table. Conditions that look something up for each row come last, where that can be announced.
    pub(super) fn table(&mut self, source: &TableSource, mut demand: Demand) -> Planned {
        if demand.conditions.iter().all(Expr::is_pure)
            || demand.conditions.iter().any(Expr::is_volatile)
        {
            return self.read_table(source, demand);
        }
        let own = source.row.slots();
        let is_looking = |test: &mut Expr| {
            self.claims.is_empty()
                && existence(test).is_none()
                && !matches!(test.as_apply(), Some((Op::Or, terms)) if terms.iter().all(may_use_index))
                && Lookup::depends_on(test, &own)
        };
        let looking = Vec::from_iter(demand.conditions.extract_if(.., is_looking));
        if looking.is_empty() {
            return self.probed_table(source, demand);
        }
        let needed = demand.needed.clone();
        looking.iter().for_each(|test| test.add_slots(&mut demand.needed));
        let Planned { plan, ordered } = self.probed_table(source, demand);
        Planned { plan: self.filter_ahead(plan, looking, (&own, &needed)), ordered }
    }

    /// If the table gives several rows, its probes become joins.
    fn probed_table(&mut self, source: &TableSource, mut demand: Demand) -> Planned {
        let own = source.row.slots();
        let is_probe = |test: &Expr| test.reads_any(&own) && existence(test).is_some();
        let (probes, others): (Vec<_>, Vec<_>) =
            demand.conditions.iter().cloned().partition(is_probe);
        let estimate = || {
            if source.subtables.is_some() {
                return self.estimate_table(source, &others, demand.wish);
            }
            self.estimate_path(
                source,
                &self.path(source, &others, demand.wish),
                &others,
                demand.wish,
            )
        };
        if probes.is_empty() || self.is_spent() || estimate().is_single {
            return self.read_table(source, demand);
        }
        let outer = self.deciding(estimate);
        let wanted = demand.wish.limit.filter(|_| outer.ordered);
        let runs = wanted.map_or(outer.rows, |it| rows_passed(outer.rows.max(1.0), 0.5, it));
        let repeat =
            demand.repeat.within(&own, runs.max(outer.share_overrun * outer.rows).max(SEVERAL));
        let mut planned = Vec::new();
        for (relation, is_negated) in probes.iter().filter_map(existence) {
            let wish = InterestingOrder { order: &[], limit: Some(1.0) };
            let below = Demand { wish, repeat: repeat.clone(), ..Demand::default() };
            planned.push((
                self.apart(|it| it.meet(relation.clone(), below)).plan,
                relation.free(),
                is_negated,
            ));
        }
        // What a scan locks for a claim depends on all its conditions.
        if !self.claims.is_empty() {
            demand.conditions = others;
            for (plan, free, is_negated) in planned {
                let exists = Subquery::steady(plan, Yield::Exists, free, self.new_cache(), None);
                demand.conditions.push(exists.into_expr(Type::Bool).negated_if(is_negated));
            }
            return self.read_table(source, demand);
        }
        probes.iter().for_each(|probe| probe.add_slots(&mut demand.needed));
        let (carried, may_reorder) =
            (Vec::from_iter(&demand.needed & &own), demand.wish.order.is_empty());
        let Planned { mut plan, ordered } =
            self.read_table(source, Demand { conditions: others, ..demand });
        for (right, _, is_negated) in planned {
            let rows = filtered(plan.rows, &probes[..1]);
            let left = self.read_ahead(plan, right.first_lookup(Lookup::one_row()), &carried);
            let pairing = if is_negated { Pairing::Anti } else { Pairing::Semi };
            let (sorts_for, carried) = (right.hashed().filter(|_| may_reorder), carried.clone());
            let join = Join { left, right, pairing, drawn: None, sorts_for, carried };
            plan = Plan { step: Step::Join(Arc::new(join)), rows };
        }
        Planned { plan, ordered }
    }

    pub(super) fn read_table(&mut self, source: &TableSource, demand: Demand) -> Planned {
        if let Some(subtables) = &source.subtables {
            return self.read_subtables((source, subtables), demand);
        }
        let path = self.path(source, &demand.conditions, demand.wish);
        match self.union(source, &path, &demand.conditions, demand.wish) {
            Some(union) => self.unite(source, union, demand),
            None => self.scan(source, path, demand),
        }
    }
}

/// For one term of an OR.
fn may_use_index(term: &Expr) -> bool {
    term.is_pure() || matches!(term.as_apply(), Some((Op::And, _)))
}

/// The relation of an EXISTS, and whether it is negated.
fn existence(condition: &Expr) -> Option<(&Relation, bool)> {
    match condition.as_apply()? {
        (Op::Not, [test]) => existence(test).map(|(relation, is_negated)| (relation, !is_negated)),
        _ => subquery_of(condition).map(|(_, relation)| (relation, false)),
    }
}
