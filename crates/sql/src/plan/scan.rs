//! Reading a table, and what that locks.
//!
//! A plain read locks the columns that it uses and no others. Rows that are to be changed, or
//! selected FOR UPDATE, are *claimed*, and how depends on how exactly the scan finds them:
//!
//! L1. If it looks up whole keys, or every row on its path is wanted, it takes the claim's lock at
//!     once. Reading first and upgrading later would deadlock with another that does the same.
//! L2. Otherwise it locks its path only for the columns that pick the rows, and a lock step above
//!     then claims each row that was picked. So updates of different rows do not block each other.
//! L3. Whatever of that the claim will write is write-locked from the start, existence and index
//!     entries included. So two that go for the head of one queue take turns instead of deadlocking.
//! L4. SKIP LOCKED looks without any lock, since it must never wait. The lock step tests the
//!     conditions again, on the row that it has locked.

use std::sync::Arc;

use rookery_kv::{Access, ColumnSet};
use rookery_value::Type;

use super::planner::{Demand, Planned};
use super::step::cheap_first;
use super::{
    Claim, Contention, JoinKind, Locks, Over, Plan, Planner, Relation, RowLock, Scan, Stage, Step,
    TableSource,
};
use crate::catalog::Index;
use crate::catalog::row::POINTER;
use crate::expr::{Comparison, Expr, Op, SlotSet};

pub(super) struct OpenClaim {
    lock: RowLock,
    /// The scan leaves its rows locked and wholly read, so no lock step is needed.
    met: bool,
}

impl Planner<'_> {
    pub(super) fn scan(&mut self, source: &TableSource, demand: Demand) -> Planned {
        let candidate = self.path(source, &demand.conditions, demand.wish);
        let rows = self.estimate_path(source, &candidate, &demand.conditions).rows;
        let conditions = demand.conditions.into_iter().enumerate();
        let unsettled = conditions.filter(|(position, _)| !candidate.settled.contains(position));
        let filter = cheap_first(unsettled.map(|(_, condition)| condition).collect());
        let mut used = demand.needed;
        filter.iter().for_each(|condition| condition.add_slots(&mut used));
        let row = &source.row;
        let decoded = row.column_set(&used);
        let mut scan = Scan {
            row: row.clone(),
            path: candidate.path,
            entry_access: Access::read(POINTER),
            access: Access::read(decoded),
            impatient: false,
            decoded,
            filter,
            keeps_key: used.contains(&row.key()),
            keeps_stored: false,
        };
        if let Some(claim) = self.claims.iter_mut().rfind(|open| open.lock.row.first == row.first) {
            let stops_early = demand.wish.limited && !candidate.ordered;
            let all_wanted = demand.direct && scan.filter.is_empty() && !stops_early;
            let exact = candidate.pointed || all_wanted;
            let locked = apply_claim(&mut scan, &claim.lock, exact);
            claim.met = locked && demand.direct && candidate.ordered;
            if claim.met {
                scan.decoded |= claim.lock.decoded;
                scan.keeps_stored = claim.lock.once;
            }
        }
        let plan = Plan { step: Step::Scan(Arc::new(scan)), rows };
        Planned { plan, ordered: candidate.ordered }
    }

    pub(super) fn lock(
        &mut self,
        input: Relation,
        claims: &[Claim],
        mut demand: Demand,
    ) -> Planned {
        let skipping = claims.iter().filter(|claim| claim.contention == Contention::Skip);
        let unlocked: SlotSet = skipping.flat_map(|claim| claim.row.slots()).collect();
        let mut recheck = demand.conditions.clone();
        add_conditions(&input, &mut recheck);
        recheck.retain(|condition| condition.reads_any(&unlocked) && !condition.is_volatile());
        recheck.iter().for_each(|condition| condition.add_slots(&mut demand.needed));

        let outer_claims = self.claims.len();
        for Claim { row, access, contention, once } in claims.iter().cloned() {
            let decoded = row.column_set(&demand.needed);
            demand.needed.retain(|&slot| row.position(slot).is_none());
            demand.needed.insert(row.key());
            let access = access | Access::read(decoded);
            let lock = RowLock { row, access, decoded, contention, once };
            self.claims.push(OpenClaim { lock, met: false });
        }
        let Planned { plan: input, ordered } = self.meet(input, Demand { direct: true, ..demand });
        let unmet = self.claims.drain(outer_claims..).filter(|claim| !claim.met);
        let task = Locks { rows: unmet.map(|claim| claim.lock).collect(), recheck };
        if task.rows.is_empty() {
            return Planned { plan: input, ordered };
        }
        let rows = input.rows;
        let step = Step::Lock(Arc::new(Over { input, task, carried: Vec::new() }));
        Planned { plan: Plan { step, rows }, ordered }
    }
}

/// Sets a scan's locks by the rules above. Returns whether they are all that the claim needs.
fn apply_claim(scan: &mut Scan, claim: &RowLock, exact: bool) -> bool {
    if claim.contention == Contention::Skip {
        (scan.access, scan.entry_access) = (Access::UNLOCKED, Access::UNLOCKED);
        return false;
    }
    scan.impatient = claim.contention == Contention::Fail;
    let writes = claim.access.writes();
    let entry_inputs = |index: &Index| index.inputs().collect::<ColumnSet>() | ColumnSet::EXISTENCE;
    let index = scan.path.index.map(|position| &scan.row.table.indexes[position]);
    if index.is_some_and(|index| writes.overlaps(entry_inputs(index))) {
        scan.entry_access = Access::EXCLUSIVE;
    }
    let reads = scan.access.reads();
    scan.access =
        if exact { scan.access | claim.access } else { Access::new(reads, reads & writes) };
    exact
}

/// Adds the conditions that every row of `relation` has met.
fn add_conditions(relation: &Relation, conditions: &mut Vec<Expr>) {
    match relation {
        Relation::Table(_) | Relation::Source(_) | Relation::Join { kind: JoinKind::Full, .. } => {}
        Relation::Stage(_, Stage::Group(_)) => {}
        // What was computed from an unlocked row must be what the locked row would give.
        Relation::Stage(input, Stage::Compute(values)) => {
            conditions.extend(values.iter().map(|(slot, expr)| {
                let differs = Op::Distinct(Box::new(Op::Compare(Comparison::Equal)));
                Expr::apply(differs, vec![expr.in_slot(*slot), expr.clone()], Type::Bool)
                    .negated_if(true)
            }));
            add_conditions(input, conditions);
        }
        Relation::Join { kind: JoinKind::Left, left: input, .. } | Relation::Stage(input, _) => {
            add_conditions(input, conditions);
        }
        Relation::Join { kind: JoinKind::Inner, left, right, on } => {
            conditions.extend_from_slice(on);
            add_conditions(left, conditions);
            add_conditions(right, conditions);
        }
        Relation::Filter(input, own) => {
            conditions.extend_from_slice(own);
            add_conditions(input, conditions);
        }
    }
}
