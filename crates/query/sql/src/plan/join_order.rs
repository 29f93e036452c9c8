//! The order of a join's relations, by cost: greedy, from each possible start.
//!
//! A left join is a function of each row that comes to it, so it can take any place after the relations
//! that its condition reads. `a LEFT JOIN b ON b.x = a.x JOIN c ON c.y = a.y` may run as c, a, b.

use super::estimate::{Estimate, SEVERAL, rows_passed, without};
use super::path::InterestingOrder;
use super::planner::Repeat;
use super::simplify::rejects_padding;
use super::{JoinKind, Planner, Relation};
use crate::expr::{Expr, SlotSet};

/// Up to this many relations are each tried as the first of the join.
const STARTS_TRIED_MAX: usize = 8;
/// More relations than this are joined as they were written, to bound the time spent planning.
const MEMBERS_ORDERED_MAX: usize = 32;

/// The relations that inner and left joins connect, as they were written.
pub(super) struct Members<'r> {
    pub each: Vec<Member<'r>>,
    /// What the joined rows must meet.
    pub conditions: Vec<Expr>,
    pub slots: SlotSet,
}

pub(super) struct Member<'r> {
    pub relation: &'r Relation,
    /// Only the right side of a left join has this.
    pub on: Option<&'r [Expr]>,
    pub defines: SlotSet,
    /// The slots of other members that it reads.
    pub awaits: SlotSet,
}

/// The members joined so far.
#[derive(Clone)]
pub(super) struct Chain {
    /// Each with how often it runs.
    pub members: Vec<(usize, f64)>,
    /// How many rows of the first are needed, if a LIMIT will stop it.
    pub wanted: Option<f64>,
    /// Its cost is that of all runs.
    pub estimate: Estimate,
    unfilled: SlotSet,
    repeat: Repeat,
}

impl<'r> Members<'r> {
    pub fn of(join: &'r Relation, conditions: Vec<Expr>) -> Members<'r> {
        let mut members = Members { each: Vec::new(), conditions, slots: SlotSet::new() };
        match join {
            // What is volatile must be computed for the very rows that it was written for.
            Relation::Join { kind: JoinKind::Left, left, right, on } if join.is_volatile() => {
                members.push(left, None);
                members.push(right, Some(on));
            }
            _ => members.flatten(join),
        }
        members
    }

    fn flatten(&mut self, relation: &'r Relation) {
        match relation {
            Relation::Join { kind: JoinKind::Full, .. } => self.push(relation, None),
            Relation::Join { kind, left, right, on }
                if *kind == JoinKind::Inner || rejects_padding(&self.conditions, right) =>
            {
                self.conditions.extend_from_slice(on);
                self.flatten(left);
                self.flatten(right);
            }
            Relation::Join { left, right, on, .. } if !relation.is_volatile() => {
                self.flatten(left);
                self.push(right, Some(on));
            }
            Relation::Filter(input, own) if !own.iter().any(Expr::is_volatile) => {
                self.conditions.splice(0..0, own.iter().cloned());
                self.flatten(input);
            }
            _ => self.push(relation, None),
        }
    }

    fn push(&mut self, relation: &'r Relation, on: Option<&'r [Expr]>) {
        let (defines, mut reads) = (relation.defines(), relation.free());
        on.into_iter().flatten().for_each(|condition| condition.add_slots(&mut reads));
        let awaits = &reads & &self.slots;
        self.slots.extend(&defines);
        self.each.push(Member { relation, on, defines, awaits });
    }

    /// Those that may be joined next. Left joins come last and as written, unless another member needs them.
    fn candidates(&self, chain: &Chain, as_written: bool) -> Vec<usize> {
        let open = (0..self.each.len()).filter(|&at| chain.members.iter().all(|it| it.0 != at));
        if as_written {
            return open.take(1).collect();
        }
        let (outer, inner): (Vec<_>, Vec<_>) = open.partition(|&at| self.each[at].on.is_some());
        let is_ready = |at: &usize| self.each[*at].awaits.is_disjoint(&chain.unfilled);
        let reads = |test: &Expr, some: &[usize]| {
            some.iter().any(|&at| test.reads_any(&self.each[at].defines))
        };
        let is_outer_due = inner.is_empty()
            || !inner.iter().all(is_ready)
            || self.conditions.iter().any(|test| reads(test, &outer) && reads(test, &inner));
        let outer =
            outer.into_iter().find(is_ready).filter(|_| is_outer_due && !chain.members.is_empty());
        inner.into_iter().filter(is_ready).chain(outer).collect()
    }
}

impl Planner<'_> {
    pub(super) fn estimate_join(
        &self,
        join: &Relation,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        self.join_order(&Members::of(join, conditions.to_vec()), wish, &Repeat::default()).estimate
    }

    pub(super) fn join_order(
        &self,
        members: &Members,
        wish: InterestingOrder,
        repeat: &Repeat,
    ) -> Chain {
        let estimate =
            Estimate { rows: 1.0, cost: 0.0, ordered: false, is_single: true, share_overrun: 0.0 };
        let repeat = Repeat { runs: repeat.runs.max(1.0), ..repeat.clone() };
        let empty = Chain {
            members: Vec::new(),
            wanted: None,
            estimate,
            unfilled: members.slots.clone(),
            repeat,
        };
        let mut starts = members.candidates(&empty, self.is_beyond_ordering(members));
        // One row and what hangs on it are not worth a sample.
        if members.each[1..].iter().all(|member| member.on.is_some()) {
            let chain = self.start(&empty, members, 0, wish);
            if chain.estimate.is_single {
                return self.complete(chain, members);
            }
        }
        self.deciding(|| {
            if starts.len() > STARTS_TRIED_MAX {
                starts.sort_by_cached_key(|&at| {
                    self.start(&empty, members, at, wish).estimate.cost as u64
                });
                starts.truncate(2);
            }
            let chains =
                starts.into_iter().map(|first| self.chain_from(&empty, members, first, wish));
            let cost = |chain: &Chain| chain.estimate.cost_in_order();
            chains
                .min_by(|a, b| cost(a).total_cmp(&cost(b)))
                .expect("the first member awaits no other")
        })
    }

    fn is_beyond_ordering(&self, members: &Members) -> bool {
        self.is_spent()
            || members.each.iter().filter(|it| it.on.is_none()).count() > MEMBERS_ORDERED_MAX
    }

    /// Only once the whole join's rows are known is it known how far a LIMIT lets the first member run.
    fn chain_from(
        &self,
        empty: &Chain,
        members: &Members,
        first: usize,
        wish: InterestingOrder,
    ) -> Chain {
        let start = self.start(empty, members, first, InterestingOrder { limit: None, ..wish });
        let (rows, may_stop) =
            (start.estimate.rows, wish.unless_it_reads(&start.unfilled).is_some());
        let whole = self.complete(start, members);
        let Some(limit) = wish.limit.filter(|_| may_stop) else { return whole };
        let limit = Some(rows_passed(rows.max(1.0), (whole.estimate.rows / rows).min(1.0), limit));
        let start = self.start(empty, members, first, InterestingOrder { limit, ..wish });
        let limited = start.estimate.ordered.then(|| self.complete(start, members));
        limited.filter(|it| it.estimate.cost <= whole.estimate.cost_in_order()).unwrap_or(whole)
    }

    fn start(
        &self,
        empty: &Chain,
        members: &Members,
        first: usize,
        wish: InterestingOrder,
    ) -> Chain {
        let member = &members.each[first];
        let unfilled = &empty.unfilled - &member.defines;
        let wish = wish.unless_it_reads(&unfilled);
        let conditions = without(&members.conditions, &unfilled);
        let mut estimate = self.estimate(member.relation, &conditions, wish.unwrap_or_default());
        estimate.ordered &= wish.is_some();
        let wanted = wish.and_then(|wish| wish.limit).filter(|_| estimate.ordered);
        let read = wanted.map_or(f64::MAX, |it| it.max(estimate.share_overrun * estimate.rows));
        let repeat =
            empty.repeat.within(&member.defines, estimate.planned_rows().min(read.max(SEVERAL)));
        estimate.cost = match (wanted, empty.repeat.runs) {
            (None, runs) if runs > 1.0 => {
                self.repeated(member.relation, &conditions, &empty.repeat).0.cost
            }
            (_, runs) => estimate.cost * runs,
        };
        Chain { members: vec![(first, empty.repeat.runs)], wanted, estimate, unfilled, repeat }
    }

    fn complete(&self, mut chain: Chain, members: &Members) -> Chain {
        loop {
            let candidates = members.candidates(&chain, self.is_beyond_ordering(members));
            // Each row that is left will cost a lookup in what follows.
            let outlook =
                |it: &Chain| it.estimate.cost + it.repeat.runs * super::estimate::SEEK_COST;
            let longer = candidates.into_iter().map(|next| self.extend(&chain, members, next));
            match longer.min_by(|a, b| outlook(a).total_cmp(&outlook(b))) {
                Some(longer) => chain = longer,
                None => return chain,
            }
        }
    }

    fn extend(&self, chain: &Chain, members: &Members, next: usize) -> Chain {
        self.effort.update(|effort| effort + members.slots.len() / 4);
        let member = &members.each[next];
        let unfilled = &chain.unfilled - &member.defines;
        let mut conditions = without(&members.conditions, &unfilled);
        conditions.retain(|condition| condition.reads_any(&member.defines));
        let (each, _) =
            self.repeated(member.relation, member.on.unwrap_or(&conditions), &chain.repeat);
        let matches = match member.on {
            Some(_) => {
                each.rows.max(1.0) * super::selectivity::UNKNOWN_SHARE.powi(conditions.len() as i32)
            }
            None => each.rows,
        };
        let is_single = chain.estimate.is_single && each.is_single;
        let mut repeat = chain.repeat.within(&member.defines, matches);
        repeat.runs =
            repeat.runs.max(if is_single { chain.repeat.runs.min(SEVERAL) } else { SEVERAL });
        let (rows, cost) =
            (chain.estimate.rows * matches, chain.estimate.cost + each.cost + repeat.runs);
        Chain {
            members: [&chain.members[..], &[(next, chain.repeat.runs)]].concat(),
            wanted: chain.wanted,
            estimate: Estimate { rows, cost, is_single, ..chain.estimate },
            unfilled,
            repeat,
        }
    }
}

impl Repeat {
    /// For what runs once for each of `rows` rows that fill `slots`.
    pub(super) fn within(&self, slots: &SlotSet, rows: f64) -> Repeat {
        Repeat { varying: &self.varying | slots, runs: self.runs.max(1.0) * rows }
    }
}

impl InterestingOrder<'_> {
    pub(super) fn unless_it_reads(self, slots: &SlotSet) -> Option<Self> {
        (!self.order.iter().any(|key| key.expr.reads_any(slots))).then_some(self)
    }
}
