//! Reading a table, and what that locks.
//!
//! A plain read locks the columns that it uses and no others. Rows that are to be changed, or
//! selected FOR UPDATE, are *claimed*, and how depends on how exactly the scan finds them:
//!
//! L1. If it looks up whole keys, or every row on its path is wanted, it takes the claim's lock at
//!     once. Reading first and upgrading later would deadlock with another that does the same.
//!     The claim on a key is given up if its row then fails a condition. If a later step may drop the
//!     row, the lock is as strong, but counts as taken in passing (L6).
//! L2. Otherwise it locks its path only for the columns that pick the rows, and a lock step above
//!     then claims each row that was picked. So updates of different rows do not block each other.
//! L3. Whatever of that the claim will write is write-locked from the start, existence and index
//!     entries included. So two that go for the head of one queue take turns instead of deadlocking.
//! L4. SKIP LOCKED looks without any lock, since it must never wait. The lock step skips a row that
//!     another has claimed: one that is locked, or that is no longer what it was picked for. What the
//!     look may have missed is checked before the commit (`execute::search`).
//! L5. A row that others have only read is not claimed. If their locks are in the way, SKIP LOCKED or NOWAIT
//!     takes one that keeps out only writers and other claims, and a later write waits for them.
//! L6. Nor is a row claimed that a scan under L3 has only passed over. SKIP LOCKED waits for that lock.
//! L7. A cursor claims a row when that is fetched. Its scans read no further ahead than the fetch.
//!     Those that must, as for a sort, take a lock that SKIP LOCKED goes past (L5) and other cursors do not.
//!     As in PostgreSQL, it leaves out a row that its own transaction has changed since it opened.
//! L8. The locks of L3, and those of L1 on rows that fail a condition, only avert deadlocks. A scan that an idle writer
//!     holds up does without them, and comes before that writer, unless it would pick one of its rows (`execute::read_around`).

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{Access, ColumnSet};

use super::path::Candidate;
use super::planner::{Demand, Planned};
use super::step::cheap_first;
use super::{
    AtIdleWriter, Claim, Consumer, Contention, Covered, Dive, Locks, Over, Path, Plan, Planner,
    Relation, RowLock, Scan, SearchOrder, SortKey, Stage, Step, TableRow, TableSource,
};
use crate::catalog::Index;
use crate::catalog::row::POINTER;
use crate::expr::{Expr, SlotSet};

pub(super) struct OpenClaim {
    pub lock: RowLock,
    /// The scan leaves its rows locked and wholly read, so no lock step is needed.
    met: bool,
}

impl OpenClaim {
    /// Has a scan read all that the claim needs, or leave that to the lock step.
    fn fit(&self, scan: &mut Scan) {
        if !self.met && self.lock.contention != Contention::Skip {
            let is_shared = self.lock.access.writes().is_empty();
            let mark = if is_shared { ColumnSet::NONE } else { ColumnSet::PROBE_MARK };
            scan.cursor_access = Some(Access::new(scan.decoded, mark));
            if !is_shared && !scan.impatient {
                scan.at_idle_writer = AtIdleWriter::Looks;
            }
        }
        if self.met {
            scan.decoded |= self.lock.decoded;
            scan.keeps_stored = self.lock.once;
            let is_tested = scan.access.is_conditional() && !scan.filter.is_empty();
            if is_tested && !scan.access.writes().is_empty() && !scan.impatient {
                scan.at_idle_writer = AtIdleWriter::Looks;
            }
        }
    }
}

/// How well a scan's path picks the rows that are to be claimed.
enum Aim {
    Exact,
    /// It looks up whole keys, and gives the rows that pass its own filter.
    TestedKeys,
    /// The same, but a later step may drop them.
    Keys,
    Wide,
}

impl Planner<'_> {
    pub(super) fn claim_on(&self, source: &TableSource) -> Option<&RowLock> {
        self.claims.iter().map(|open| &open.lock).rfind(|lock| lock.row.first == source.row.first)
    }

    pub(super) fn may_wait(&self, source: &TableSource) -> bool {
        self.claim_on(source).is_none_or(|claim| claim.contention == Contention::Wait)
    }

    /// Whether it is read with SKIP LOCKED.
    pub(super) fn is_searched(&self, source: &TableSource) -> bool {
        self.claim_on(source).is_some_and(|claim| claim.contention == Contention::Skip)
    }

    /// A claim on a partitioned table is met if those on all its subtables are.
    pub(super) fn begin_subtables(&mut self, source: &TableSource) {
        let claim = self.claims.iter_mut().rfind(|open| open.lock.row.first == source.row.first);
        claim.into_iter().for_each(|it| it.met = true);
    }

    /// Plans a subtable, under a claim of its own if its parent has one.
    pub(super) fn within_subtable(
        &mut self,
        parent: &TableSource,
        subtable: &TableSource,
        plan: impl FnOnce(&mut Self) -> Planned,
    ) -> Planned {
        let Some(at) = self.claims.iter().rposition(|open| open.lock.row.first == parent.row.first)
        else {
            return plan(self);
        };
        let (row, table) = (subtable.row.clone(), &subtable.row.table);
        // If the table is planned twice, its lock step serves both plans.
        let earlier = self.claims[at].lock.leaves.get(&table.oid).and_then(|it| it.search);
        let is_searched = self.is_searched(parent) && !table.is_partitioned();
        let search = is_searched.then(|| earlier.unwrap_or_else(|| self.new_cache()));
        self.searched.extend(search.map(|_| table.rows));
        let model = &mut self.claims[at].lock;
        let leaves = if table.is_partitioned() {
            std::mem::take(&mut model.leaves)
        } else {
            BTreeMap::new()
        };
        let lock = RowLock {
            access: table.access_for(&model.row.table, model.access),
            decoded: table.columns_for(&model.row.table, model.decoded),
            watched: model.watched.clone(),
            row,
            search,
            leaves,
            ..*model
        };
        self.claims.push(OpenClaim { lock, met: false });
        let planned = plan(self);
        let OpenClaim { lock, met } = self.claims.pop().expect("it was just added");
        let claim = &mut self.claims[at];
        claim.met &= met;
        match table.is_partitioned() {
            true => claim.lock.leaves = lock.leaves,
            false => _ = claim.lock.leaves.insert(table.oid, lock),
        }
        planned
    }

    pub(super) fn scan(
        &mut self,
        source: &TableSource,
        candidate: Candidate,
        demand: Demand,
    ) -> Planned {
        let rows =
            self.estimate_path(source, &candidate, &demand.conditions, demand.wish).planned_rows();
        let unfilled = source.row.table.indexes.iter().find(|index| index.lacks_terms());
        unfilled
            .zip(self.knowledge)
            .into_iter()
            .for_each(|(index, (_, cache))| cache.note_unfilled(index.oid));
        let watch = self.watch(source, &candidate, &demand.conditions, demand.wish);
        let conditions = demand.conditions.into_iter().enumerate();
        // Without locks, a row may have changed since its entry was read.
        let (is_plain, is_unlocked) = (self.claim_on(source).is_none(), self.is_searched(source));
        let shape = source.indexes.iter().find(|it| Some(it.position) == candidate.path.index);
        let is_settled = |(at, condition): &(usize, Expr)| {
            candidate.settled.contains(at)
                || is_plain && shape.is_some_and(|it| it.predicate.contains(condition))
        };
        let unsettled = conditions.filter(|it| is_unlocked || !is_settled(it));
        let mut filter = Vec::from_iter(unsettled.map(|(_, condition)| condition));
        let mut used = demand.needed;
        // REMOVAL-3, in `crate::write`.
        let has_terms = !candidate.path.terms.is_empty();
        if let Some(shape) = shape.filter(|_| has_terms) {
            let lacking = shape.predicate.iter().filter(|it| !filter.contains(it));
            filter.splice(0..0, Vec::from_iter(lacking.cloned()));
            shape.parts.iter().for_each(|part| part.add_slots(&mut used));
        }
        let filter = cheap_first(filter);
        filter.iter().for_each(|condition| condition.add_slots(&mut used));
        let row = &source.row;
        let covered =
            Covered::of(source, &candidate.path, &used).filter(|_| is_plain && !has_terms);
        let decoded = if covered.is_some() { ColumnSet::NONE } else { row.column_set(&used) };
        let mut scan = Scan {
            row: row.clone(),
            guards: guards(row, &candidate.path, &filter),
            path: candidate.path,
            entry_access: Access::read(POINTER),
            access: Access::read(decoded),
            cursor_access: None,
            impatient: false,
            at_idle_writer: AtIdleWriter::AsEver,
            decoded,
            covered: covered.unwrap_or_default(),
            is_plain,
            filter,
            keeps_key: used.contains(&row.key()),
            keeps_stored: false,
            search: None,
            watch,
            grouping: None,
            consumer: Consumer::Ordered,
            morsel_rows: self.dice.roll(40).filter(|&rows| is_plain && (1..20).contains(&rows)),
        };
        if let Some(claim) = self.claims.iter_mut().rfind(|open| open.lock.row.first == row.first) {
            let stops_early = demand.wish.limit.is_some() && !candidate.ordered;
            let all_wanted = demand.direct && scan.filter.is_empty() && !stops_early;
            let gives_at_once = demand.direct && candidate.ordered;
            let aim = match (all_wanted, candidate.pointed) {
                (true, _) => Aim::Exact,
                (false, true) if gives_at_once => Aim::TestedKeys,
                (false, true) => Aim::Keys,
                (false, false) => Aim::Wide,
            };
            claim.met = apply_claim(&mut scan, &claim.lock, aim) && gives_at_once;
            claim.fit(&mut scan);
        }
        self.doubts.borrow_mut().dives.extend(Dive::of(&scan));
        let plan = Plan { step: Step::Scan(Arc::new(scan)), rows };
        Planned { plan, ordered: candidate.ordered }
    }

    pub(super) fn lock(
        &mut self,
        input: Relation,
        claims: &[Claim],
        mut demand: Demand,
    ) -> Planned {
        let (order, mut read) = (order_of(&input, demand.wish.order), SlotSet::new());
        if claims.iter().any(|claim| claim.contention == Contention::Skip) {
            read = &slots_read(&input) | &order.slots();
            demand.conditions.iter().for_each(|condition| condition.add_slots(&mut read));
        }

        let outer_claims = self.claims.len();
        for Claim { row, access, contention, once } in claims.iter().cloned() {
            let watched = row.columns_in(&read).filter(|_| contention == Contention::Skip);
            let watched = Vec::from_iter(watched.map(|position| row.slot(position)));
            demand.needed.extend(&watched);
            let decoded = row.column_set(&demand.needed);
            demand.needed.retain(|&slot| row.position(slot).is_none() || watched.contains(&slot));
            demand.needed.insert(row.key());
            demand.needed.extend(row.table.is_partitioned().then(|| row.origin()));
            let access = access | Access::read(decoded);
            let search = (contention == Contention::Skip).then(|| self.new_cache());
            self.searched.extend(search.map(|_| row.table.rows));
            let lock = RowLock {
                row,
                access,
                decoded,
                contention,
                once,
                watched,
                search,
                leaves: BTreeMap::new(),
            };
            self.claims.push(OpenClaim { lock, met: false });
        }
        let Planned { plan: input, ordered } = self.meet(input, Demand { direct: true, ..demand });
        let unmet = self.claims.drain(outer_claims..).filter(|claim| !claim.met);

        let task = Locks { rows: unmet.map(|claim| picked(claim.lock)).collect(), order };
        if task.rows.is_empty() {
            return Planned { plan: input, ordered };
        }
        let rows = input.rows;
        let step = Step::Lock(Arc::new(Over { input, task, carried: Vec::new() }));
        Planned { plan: Plan { step, rows }, ordered }
    }
}

impl Scan {
    /// Whether it claims its rows, and no lock step follows.
    pub fn meets_claim(&self) -> bool {
        !self.is_plain && self.cursor_access.is_none() && self.search.is_none()
    }

    /// Whether it takes the lock of FOR UPDATE, or the like, on all the rows that it reads ahead.
    pub fn claims_rows(&self) -> bool {
        !self.reads_entries() && self.access.reads().overlaps(ColumnSet::KEY_MARK)
    }
}

/// A picked row gets a lock of its own, even if that of L3 would do.
fn picked(lock: RowLock) -> RowLock {
    let mark = if lock.access.writes().is_empty() { ColumnSet::NONE } else { ColumnSet::KEY_MARK };
    let leaves = lock.leaves.into_iter().map(|(oid, it)| (oid, picked(it))).collect();
    RowLock { access: lock.access | Access::read(mark), leaves, ..lock }
}

fn guards(row: &TableRow, path: &Path, filter: &[Expr]) -> Vec<Expr> {
    let computes_key =
        path.spans.iter().flat_map(|span| span.exprs()).any(|it| it.as_apply().is_some());
    let is_guard = |it: &&Expr| computes_key && !it.is_volatile() && !it.reads_any(&row.slots());
    filter.iter().filter(is_guard).cloned().collect()
}

/// Sets a scan's locks by the rules above. Returns whether they are all that the claim needs.
fn apply_claim(scan: &mut Scan, claim: &RowLock, aim: Aim) -> bool {
    if claim.contention == Contention::Skip {
        (scan.access, scan.entry_access) = (Access::UNLOCKED, Access::UNLOCKED);
        scan.search = claim.search;
        return false;
    }
    scan.impatient = claim.contention == Contention::Fail;
    let writes = claim.access.writes();
    let entry_inputs = |index: &Index| index.inputs().collect::<ColumnSet>() | ColumnSet::EXISTENCE;
    let index = scan.path.index.map(|position| &scan.row.table.indexes[position]);
    if index.is_some_and(|index| writes.overlaps(entry_inputs(index))) {
        scan.entry_access = Access::EXCLUSIVE;
    }
    let (reads, whole) = (scan.access.reads(), scan.access | claim.access);
    scan.access = match aim {
        Aim::Exact => whole,
        Aim::TestedKeys => whole.conditional(),
        Aim::Keys => Access::in_passing(whole.reads(), writes),
        Aim::Wide => Access::in_passing(reads, reads & writes),
    };
    matches!(aim, Aim::Exact | Aim::TestedKeys)
}

/// The slots that decide which rows `relation` gives, or what it computes of them.
pub(super) fn slots_read(relation: &Relation) -> SlotSet {
    let mut slots = SlotSet::new();
    relation.walk(&mut |part| match part {
        Relation::Source(source) => slots.extend(&source.free),
        _ => part.own_exprs().iter().for_each(|expr| expr.add_slots(&mut slots)),
    });
    slots
}

/// The order of the rows of `relation`, of which `wished` may be asked.
fn order_of(mut relation: &Relation, wished: &[SortKey]) -> SearchOrder {
    while let Relation::Stage(input, Stage::Compute(_)) | Relation::Filter(input, _) = relation {
        relation = input;
    }
    let (keys, beneath) = match relation {
        Relation::Stage(input, Stage::Sort(keys)) => (&keys[..], &**input),
        _ => (wished, relation),
    };
    let mut is_known = true;
    beneath.walk(&mut |part| {
        is_known &= !matches!(part, Relation::Stage(_, Stage::Sort(_) | Stage::Limit(_)));
    });
    SearchOrder { keys: if is_known { keys.to_vec() } else { Vec::new() }, is_known }
}
