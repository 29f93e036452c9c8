//! The order of joins, and whether the inner side of each is looked up or hashed.

use std::sync::Arc;

use super::estimate::without;
use super::path::InterestingOrder;
use super::planner::{CORRELATED_RUNS, Demand, Planned, Repeat};
use super::{CacheId, FullJoin, Hashed, Join, JoinKind, Plan, Planner, Relation, Step};
use crate::expr::{Comparison, Expr, Op, Slot, SlotSet};

/// Up to this many relations, each is tried as the first of the join.
const STARTS_TRIED_MAX: usize = 8;
/// More relations than this are joined as they were written, to bound the time spent planning.
const MEMBERS_ORDERED_MAX: usize = 32;
/// Hashing a row counts as reading this many, so that it wins only where it wins clearly.
const HASH_COST: f64 = 4.0;
/// The guess at how many hashed rows share a key.
const MATCHES: f64 = 2.0;
/// More rows than this are hashed only when nothing else could finish.
const HASHED_ROWS_MAX: f64 = 500_000.0;
/// What is left of a join's cost if its first relation comes in the order that a LIMIT wants.
const LIMITED_SHARE: f64 = 0.05;
/// The guess at the rows that such a first relation gives.
const LIMITED_ROWS: f64 = 200.0;

/// One of the relations that inner joins connect.
struct Member {
    relation: Relation,
    defines: SlotSet,
    /// The slots of other members that it reads, being lateral.
    awaits: SlotSet,
}

/// The members joined so far.
#[derive(Clone)]
struct Chain {
    members: Vec<usize>,
    unfilled: SlotSet,
    repeat: Repeat,
    cost: f64,
}

impl Planner<'_> {
    pub(super) fn join(
        &mut self,
        kind: JoinKind,
        left: Relation,
        right: Relation,
        on: Vec<Expr>,
        mut demand: Demand,
    ) -> Planned {
        demand.direct = false;
        match kind {
            JoinKind::Full => self.full_join(left, right, on, demand),
            JoinKind::Left if !rejects_padding(&demand.conditions, &right) => {
                self.left_join(left, right, on, demand)
            }
            _ => {
                let mut relations = Vec::new();
                let inner = left.join(JoinKind::Inner, right, on);
                flatten(inner, &mut relations, &mut demand.conditions);
                self.inner_join(relations, demand)
            }
        }
    }

    fn inner_join(&mut self, relations: Vec<Relation>, mut demand: Demand) -> Planned {
        let all: SlotSet = relations.iter().flat_map(Relation::defines).collect();
        let member = |relation: Relation| Member {
            defines: relation.defines(),
            awaits: &relation.free() & &all,
            relation,
        };
        let members: Vec<_> = relations.into_iter().map(member).collect();
        let last: Vec<_> = demand.conditions.extract_if(.., |test| test.is_volatile()).collect();
        last.iter().for_each(|condition| condition.add_slots(&mut demand.needed));
        members.iter().for_each(|member| demand.needed.extend(&member.awaits));
        self.is_ordering.set(true);
        let order = self.join_order(&members, &all, &demand);
        self.is_ordering.set(false);

        let mut members: Vec<_> = members.into_iter().map(Some).collect();
        let Demand { mut conditions, needed, wish, mut repeat, .. } = demand;
        let (mut unfilled, mut joined) = (all.clone(), None::<Planned>);
        for member in order.into_iter().filter_map(|position| members[position].take()) {
            unfilled = &unfilled - &member.defines;
            let ready = conditions.extract_if(.., |test| !test.reads_any(&unfilled)).collect();
            let mut needed = needed.clone();
            conditions.iter().for_each(|condition| condition.add_slots(&mut needed));
            let wish = if joined.is_none() { wish.unless_it_reads(&unfilled) } else { None };
            let demand = Demand {
                conditions: ready,
                needed,
                wish: wish.unwrap_or_default(),
                repeat: repeat.clone(),
                direct: false,
            };
            let (Planned { plan: right, ordered }, drawn) = match &joined {
                Some(left) if left.plan.rows > 1.0 => {
                    self.inner_side(member.relation, &all, demand)
                }
                _ => (self.meet(member.relation, demand), None),
            };
            repeat = repeat.within(&member.defines, rows_read(&right, ordered, wish));
            joined = Some(match joined {
                None => Planned { plan: right, ordered: ordered && wish.is_some() },
                Some(Planned { plan: left, ordered }) => {
                    Planned { plan: nest(left, right, None, drawn), ordered }
                }
            });
        }
        let Planned { plan, ordered } = joined.expect("a join has members");
        Planned { plan: plan.filter(last), ordered }
    }

    /// Greedy: the next member is always the one that is cheapest to add.
    fn join_order(&self, members: &[Member], all: &SlotSet, demand: &Demand) -> Vec<usize> {
        if members.len() > MEMBERS_ORDERED_MAX || self.is_spent() {
            return (0..members.len()).collect();
        }
        let repeat = Repeat { runs: demand.repeat.runs.max(1.0), ..demand.repeat.clone() };
        let empty = Chain { members: Vec::new(), unfilled: all.clone(), repeat, cost: 0.0 };
        let cheaper = |a: &Chain, b: &Chain| a.cost.total_cmp(&b.cost);
        let mut starts: Vec<_> = self.extensions(&empty, members, demand).collect();
        if members.len() > STARTS_TRIED_MAX {
            starts = starts.into_iter().min_by(cheaper).into_iter().collect();
        }
        let complete = |mut chain: Chain| {
            let wish = demand.wish.unless_it_reads(&chain.unfilled);
            let share = wish.filter(|wish| wish.limit.is_some()).map_or(1.0, |wish| {
                let conditions = without(&demand.conditions, &chain.unfilled);
                let first = self.estimate(&members[chain.members[0]].relation, &conditions, wish);
                if first.ordered { first.share_overrun.max(LIMITED_SHARE) } else { 1.0 }
            });
            while let Some(longer) = self.extensions(&chain, members, demand).min_by(cheaper) {
                chain = longer;
            }
            chain.cost *= share;
            chain
        };
        let best = starts.into_iter().map(complete).min_by(cheaper);
        best.expect("a lateral member awaits only those before it").members
    }

    fn extensions(
        &self,
        chain: &Chain,
        members: &[Member],
        demand: &Demand,
    ) -> impl Iterator<Item = Chain> + use<> {
        let can_follow = |(position, member): &(usize, &Member)| {
            !chain.members.contains(position) && member.awaits.is_disjoint(&chain.unfilled)
        };
        let extend = |(position, member): (usize, &Member)| {
            let unfilled = &chain.unfilled - &member.defines;
            let mut conditions = without(&demand.conditions, &unfilled);
            conditions.retain(|condition| condition.reads_any(&member.defines));
            let (cost, rows, _) = self.repeated(&member.relation, &conditions, &chain.repeat);
            let repeat = chain.repeat.within(&member.defines, rows);
            let members = [&chain.members[..], &[position]].concat();
            Chain { members, unfilled, cost: chain.cost + cost + repeat.runs, repeat }
        };
        members.iter().enumerate().filter(can_follow).map(extend).collect::<Vec<_>>().into_iter()
    }

    /// The cost of all runs of `relation`, the rows of one run, and whether to hash it.
    fn repeated(
        &self,
        relation: &Relation,
        conditions: &[Expr],
        repeat: &Repeat,
    ) -> (f64, f64, bool) {
        let each = self.estimate(relation, conditions, InterestingOrder::default());
        let looked_up = each.cost * repeat.runs;
        if repeat.runs <= 1.0 || !relation.free().is_disjoint(&repeat.varying) {
            return (looked_up, each.rows, false);
        }
        let once = self.estimate(
            relation,
            &without(conditions, &repeat.varying),
            InterestingOrder::default(),
        );
        let defines = relation.defines();
        let keyed = conditions.iter().any(|test| hash_key(test, &defines, repeat).is_some());
        let hashed = once.cost * HASH_COST + repeat.runs * if keyed { 1.0 } else { once.rows };
        let fits = once.rows <= HASHED_ROWS_MAX;
        let hash = match each.cost < once.cost {
            _ if relation.is_volatile() => true,
            _ if once.cost <= 1.0 || self.is_spent() => false,
            true => fits && hashed < looked_up,
            false => fits || (keyed && repeat.runs > CORRELATED_RUNS),
        };
        (if hash { hashed } else { looked_up }, each.rows, hash)
    }

    pub(super) fn is_worth_hashing(&self, relation: &Relation, demand: &Demand) -> bool {
        demand.repeat.runs > 1.0
            && !relation.is_volatile()
            && self.repeated(relation, &demand.conditions, &demand.repeat).2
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
        let input = self.meet(relation, Demand { conditions: fixed, needed, ..Demand::default() });
        let cache = self.new_cache();
        (Arc::new(Hashed { input: input.plan, keys, probes, carried, free, cache }), rest)
    }

    fn left_join(
        &mut self,
        left: Relation,
        right: Relation,
        on: Vec<Expr>,
        above: Demand,
    ) -> Planned {
        let (left_slots, right_slots) = (left.defines(), right.defines());
        let is_late = |test: &Expr| test.is_volatile() || test.reads_any(&right_slots);
        let (late, early): (Vec<_>, Vec<_>) = above.conditions.into_iter().partition(is_late);
        let mut needed = above.needed;
        late.iter().for_each(|condition| condition.add_slots(&mut needed));
        let padding = needed.intersection(&right_slots).copied().collect();

        let mut left_needed = &needed | &right.free();
        on.iter().for_each(|condition| condition.add_slots(&mut left_needed));
        let wish = above.wish.unless_it_reads(&right_slots);
        let demand = Demand {
            conditions: early,
            needed: left_needed,
            wish: wish.unwrap_or_default(),
            repeat: above.repeat.clone(),
            direct: false,
        };
        let Planned { plan: left, ordered } = self.meet(left, demand);
        let repeat = above.repeat.within(&left_slots, rows_read(&left, ordered, wish));
        let demand = Demand { conditions: on, needed, repeat, ..Demand::default() };
        let (right, drawn) = match left.rows > 1.0 {
            true => self.inner_side(right, &left_slots, demand),
            false => (self.meet(right, demand), None),
        };
        let plan = nest(left, right.plan, Some(padding), drawn).filter(late);
        Planned { plan, ordered: ordered && wish.is_some() }
    }

    fn full_join(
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

impl Repeat {
    /// For what runs once for each of `rows` rows that fill `slots`.
    fn within(&self, slots: &SlotSet, rows: f64) -> Repeat {
        Repeat { varying: &self.varying | slots, runs: self.runs.max(1.0) * rows }
    }
}

impl InterestingOrder<'_> {
    fn unless_it_reads(self, slots: &SlotSet) -> Option<Self> {
        (!self.order.iter().any(|key| key.expr.reads_any(slots))).then_some(self)
    }
}

/// How many rows of a join's first relation will be read, if a LIMIT can stop it early.
fn rows_read(plan: &Plan, ordered: bool, wish: Option<InterestingOrder>) -> f64 {
    let stops_early =
        wish.is_some_and(|wish| wish.limit.is_some() && (ordered || wish.order.is_empty()));
    if stops_early { plan.rows.min(LIMITED_ROWS) } else { plan.rows }
}

fn nest(left: Plan, right: Plan, padding: Option<Vec<Slot>>, drawn: Option<CacheId>) -> Plan {
    let rows = left.rows * right.rows;
    Plan { step: Step::Join(Arc::new(Join { left, right, padding, drawn })), rows }
}

fn flatten(relation: Relation, members: &mut Vec<Relation>, conditions: &mut Vec<Expr>) {
    let is_steady = |tests: &[Expr]| !tests.iter().any(Expr::is_volatile);
    match relation {
        Relation::Join { kind: JoinKind::Inner, left, right, on } => {
            conditions.extend(on);
            flatten(*left, members, conditions);
            flatten(*right, members, conditions);
        }
        Relation::Filter(input, own) if is_steady(&own) => {
            conditions.splice(0..0, own);
            flatten(*input, members, conditions);
        }
        _ => members.push(relation),
    }
}

/// Whether the rows that a left join pads with NULLs would all fail one of `conditions`.
fn rejects_padding(conditions: &[Expr], right: &Relation) -> bool {
    let slots = right.defines();
    let is_padded = |expr: &Expr| expr.as_slot().is_some_and(|slot| slots.contains(&slot));
    conditions.iter().any(|condition| match condition.as_apply() {
        Some((Op::Compare(_) | Op::IsNotNull, sides)) => sides.iter().any(is_padded),
        Some((Op::In, [tested, ..])) => is_padded(tested),
        _ => false,
    })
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
