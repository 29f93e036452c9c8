//! The steps of a join, and whether the inner side of each is looked up or hashed.

use std::sync::Arc;

use super::estimate::{Estimate, SEVERAL, without};
use super::join_order::Members;
use super::path::InterestingOrder;
use super::planner::{Demand, Planned, Repeat};
use super::{CacheId, Consumer, FullJoin, Hashed, Join, Pairing, Plan, Planner, Relation, Step};
use crate::expr::{Comparison, Expr, Op, SlotSet};

/// What it costs to put a row in a hash table, and in one that goes to disk.
const HASH_COST: f64 = 3.0;
const SPILLED_HASH_COST: f64 = 12.0;
/// The guess at how many hashed rows share a key.
const MATCHES: f64 = 2.0;
/// More rows than this are expected to go to disk.
const HASHED_ROWS_MAX: f64 = 1_000_000.0;
/// Fewer lookups by an index than this are never given up for a scan, which would lock more.
const HASHED_RUNS_MIN: f64 = 200.0;

impl Planner<'_> {
    /// Inner and left joins.
    pub(super) fn join(&mut self, join: &Relation, demand: Demand) -> Planned {
        let Demand { conditions, mut needed, wish, mut repeat, .. } = demand;
        let mut members = Members::of(join, conditions);
        let last: Vec<_> = members.conditions.extract_if(.., |test| test.is_volatile()).collect();
        last.iter().for_each(|condition| condition.add_slots(&mut needed));
        self.remove_needless(&mut members, &mut needed);
        let chain = self.join_order(&members, wish, &repeat);

        let Members { each, mut conditions, slots: all } = members;
        let is_steady = !join.is_volatile();
        let may_reorder = is_steady && wish.order.is_empty();
        let (mut unfilled, mut joined) = (all.clone(), None::<Planned>);
        for &(position, runs) in &chain.members {
            let (member, filled) = (&each[position], &all - &unfilled);
            unfilled = &unfilled - &member.defines;
            let ready = conditions.extract_if(.., |test| !test.reads_any(&unfilled)).collect();
            let (own, late) = match member.on {
                Some(on) => (on.to_vec(), ready),
                None => (ready, Vec::new()),
            };
            let mut needed = needed.clone();
            conditions.iter().chain(&late).for_each(|condition| condition.add_slots(&mut needed));
            let demand = Demand {
                conditions: own,
                needed,
                repeat: Repeat { runs, ..repeat.clone() },
                ..Demand::default()
            };
            repeat.varying.extend(&member.defines);
            let Some(Planned { plan: left, ordered }) = joined else {
                let wish =
                    InterestingOrder { limit: chain.wanted, ..wish }.unless_it_reads(&unfilled);
                let demand = Demand { wish: wish.unwrap_or_default(), ..demand };
                let Planned { plan, ordered } = self.meet(member.relation.clone(), demand);
                joined = Some(Planned { plan, ordered: ordered && wish.is_some() });
                continue;
            };
            let pairing = match member.on {
                Some(_) => {
                    Pairing::Left(demand.needed.intersection(&member.defines).copied().collect())
                }
                None => Pairing::Inner,
            };
            let carried = Vec::from_iter(&demand.slots() & &filled);
            let (Planned { plan: right, .. }, drawn) = match left.rows > 1.0 {
                true => self.inner_side(member.relation.clone(), &all, demand),
                false => (self.meet(member.relation.clone(), demand), None),
            };
            let left = if is_steady {
                self.read_ahead(left, right.first_lookup(None), &carried)
            } else {
                left
            };
            let sorts_for = right.hashed().filter(|_| may_reorder && self.claims.is_empty());
            let rows = left.rows.max(1.0) * right.rows.max(1.0);
            let step =
                Step::Join(Arc::new(Join { left, right, pairing, drawn, sorts_for, carried }));
            joined = Some(Planned { plan: Plan { step, rows }.filter(late), ordered });
        }
        let Planned { mut plan, ordered } = joined.expect("a join has members");
        if plan.rows > 1.0 {
            plan.rows = chain.estimate.rows.max(SEVERAL);
        }
        Planned { plan: plan.filter(last), ordered }
    }

    /// Drops each left join that finds one row at most, of which nothing is used. Adds what the others read to `needed`.
    fn remove_needless(&self, members: &mut Members, needed: &mut SlotSet) {
        for position in (0..members.each.len()).rev() {
            let member = &members.each[position];
            let is_needless = member.on.is_some_and(|on| {
                matches!(member.relation, Relation::Table(_))
                    && member.defines.is_disjoint(needed)
                    && !on.iter().any(Expr::is_volatile)
                    && !members.conditions.iter().any(|test| test.reads_any(&member.defines))
                    && self.estimate(member.relation, on, InterestingOrder::default()).is_single
            });
            match is_needless {
                true => members.slots = &members.slots - &members.each.remove(position).defines,
                false => needed.extend(&member.awaits),
            }
        }
    }

    /// The rows of one run of `relation` with the cost of all runs, and whether to hash it.
    pub(super) fn repeated(
        &self,
        relation: &Relation,
        conditions: &[Expr],
        repeat: &Repeat,
    ) -> (Estimate, bool) {
        let each = self.estimate(relation, conditions, InterestingOrder::default());
        let looked_up = each.cost * repeat.runs;
        if repeat.runs <= 1.0 || !relation.free().is_disjoint(&repeat.varying) {
            return (Estimate { cost: looked_up, ..each }, false);
        }
        let fixed = without(conditions, &repeat.varying);
        let once = self.estimate(relation, &fixed, InterestingOrder::default());
        let defines = relation.defines();
        let keyed = conditions.iter().any(|test| hash_key(test, &defines, repeat).is_some());
        let fits = once.rows <= HASHED_ROWS_MAX;
        let build = once.cost + once.rows * if fits { HASH_COST } else { SPILLED_HASH_COST };
        let probe = if fits { 1.0 } else { SPILLED_HASH_COST };
        let hashed = build + repeat.runs * if keyed { probe } else { once.rows };
        let hash = match each.cost < once.cost {
            _ if relation.is_volatile() => true,
            _ if self.is_spent() => {
                keyed && !relation.may_be_looked_up(conditions, &repeat.varying)
            }
            _ if once.cost <= 1.0 => false,
            true => self.dice.or(repeat.runs > HASHED_RUNS_MIN && hashed < looked_up),
            false => fits || (keyed && hashed < looked_up),
        };
        (Estimate { cost: if hash { hashed } else { looked_up }, ..each }, hash)
    }

    pub(super) fn is_worth_hashing(&self, relation: &Relation, demand: &Demand) -> bool {
        let Demand { conditions, wish, repeat, .. } = demand;
        if repeat.runs <= 1.0 || relation.is_volatile() {
            return false;
        }
        let (all, is_hashed) = self.repeated(relation, conditions, repeat);
        let stops_soon = || {
            let first = self.deciding(|| self.estimate(relation, conditions, *wish));
            first.ordered && first.cost * repeat.runs < all.cost
        };
        is_hashed && !(wish.limit.is_some() && !wish.order.is_empty() && stops_soon())
    }

    /// Plans what a join runs for each of several rows, which fill some of `joined`. Unless it is
    /// lateral, a volatile relation must show them all the same rows: this says where it keeps them.
    fn inner_side(
        &mut self,
        relation: Relation,
        joined: &SlotSet,
        mut demand: Demand,
    ) -> (Planned, Option<CacheId>) {
        match relation {
            Relation::Filter(input, mut conditions) => {
                conditions.append(&mut demand.conditions);
                self.inner_side(*input, joined, Demand { conditions, ..demand })
            }
            _ if relation.is_volatile() && relation.free().is_disjoint(joined) => {
                let (planned, cache) = self.hash(relation, demand);
                (planned, Some(cache))
            }
            _ => (self.meet(relation, demand), None),
        }
    }

    pub(super) fn hash(&mut self, relation: Relation, mut demand: Demand) -> (Planned, CacheId) {
        let is_fixed =
            |test: &mut Expr| !test.is_volatile() && !test.reads_any(&demand.repeat.varying);
        let fixed = demand.conditions.extract_if(.., is_fixed).collect();
        let (hashed, rest) = self.hashed(relation, fixed, demand);
        let rows = match hashed.keys.is_empty() {
            true => hashed.input.rows,
            false => hashed.input.rows.min(MATCHES),
        };
        let cache = hashed.cache;
        let plan = Plan { step: Step::Hashed(hashed), rows }.filter(rest);
        (Planned { plan, ordered: false }, cache)
    }

    /// Hashes the rows that meet `fixed`. Returns also the conditions that are not its keys.
    fn hashed(
        &mut self,
        relation: Relation,
        fixed: Vec<Expr>,
        demand: Demand,
    ) -> (Arc<Hashed>, Vec<Expr>) {
        let defines = relation.defines();
        let (mut keys, mut probes, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        for condition in demand.conditions {
            match hash_key(&condition, &defines, &demand.repeat) {
                Some((key, probe)) => {
                    keys.push(key.clone());
                    probes.push(probe.clone());
                }
                None => rest.push(condition),
            }
        }
        let mut needed = demand.needed;
        rest.iter().for_each(|condition| condition.add_slots(&mut needed));
        let carried = needed.intersection(&defines).copied().collect();
        keys.iter().for_each(|key| key.add_slots(&mut needed));
        let mut reads = relation.free();
        fixed.iter().chain(&keys).for_each(|expr| expr.add_slots(&mut reads));
        let free = reads.difference(&defines).copied().collect();
        let is_order_fixed = relation.is_order_fixed();
        let mut input =
            self.meet(relation, Demand { conditions: fixed, needed, ..Demand::default() });
        if let Some(scan) = input.plan.first_scan().filter(|_| !is_order_fixed) {
            scan.consumer = Consumer::Unordered;
        }
        let cache = self.new_cache();
        let kept_rows_max = self.dice.roll(60).unwrap_or(usize::MAX);
        (
            Arc::new(Hashed {
                input: input.plan,
                keys,
                probes,
                carried,
                free,
                cache,
                kept_rows_max,
            }),
            rest,
        )
    }

    pub(super) fn full_join(
        &mut self,
        left: Relation,
        right: Relation,
        on: Vec<Expr>,
        above: Demand,
    ) -> Planned {
        let varying = left.defines();
        let mut needed = above.needed;
        above.conditions.iter().for_each(|condition| condition.add_slots(&mut needed));
        let left_slots = needed.intersection(&varying).copied().collect();
        let mut left_needed = needed.clone();
        on.iter().for_each(|condition| condition.add_slots(&mut left_needed));
        let left = self.meet(left, Demand { needed: left_needed, ..Demand::default() }).plan;
        let repeat = Repeat { varying, runs: left.rows };
        let demand = Demand { conditions: on, needed, repeat, ..Demand::default() };
        let is_volatile = right.is_volatile();
        let (right, condition) = self.hashed(right, Vec::new(), demand);
        let drawn = is_volatile.then_some(right.cache);
        let rows = left.rows + right.input.rows;
        let step = Step::FullJoin(Arc::new(FullJoin { left, right, condition, left_slots, drawn }));
        Planned { plan: Plan { step, rows }.filter(above.conditions), ordered: false }
    }
}

impl Plan {
    /// The hash table that it looks up, if that is all it does.
    pub(super) fn hashed(&self) -> Option<Arc<Hashed>> {
        match &self.step {
            Step::Hashed(hashed) if !hashed.keys.is_empty() => Some(hashed.clone()),
            Step::Filter(over) => over.input.hashed(),
            Step::Limit(over) => over.input.hashed(),
            _ => None,
        }
    }
}

/// The sides of an equality between something of the hashed rows and something that varies.
fn hash_key<'e>(test: &'e Expr, own: &SlotSet, repeat: &Repeat) -> Option<(&'e Expr, &'e Expr)> {
    let Some((Op::Compare(Comparison::Equal), [left, right])) = test.as_apply() else {
        return None;
    };
    let fits = |(key, probe): &(&Expr, &Expr)| {
        !key.reads_any(&repeat.varying) && probe.reads_any(&repeat.varying) && !probe.reads_any(own)
    };
    [(left, right), (right, left)].into_iter().find(fits).filter(|_| !test.is_volatile())
}
