//! FOR UPDATE and its weaker kin.

use rookery_kv::{Access, ColumnSet};
use rookery_syntax::ast::{LockClauseStrength, LockWaitPolicy, Node, SelectStmt};
use rookery_value::{Error, Result, SqlState, Type};

use super::scope::{Item, Lockable};
use super::{Binder, fault};
use crate::catalog::Table;
use crate::expr::{Comparison, Expr, Op};
use crate::plan::{Claim, Contention};
use crate::tree::each;

impl Binder<'_> {
    /// Why the rows of the present SELECT are not those of its tables, if they are not.
    pub(super) fn locking_refusal(
        &self,
        select: &SelectStmt,
        is_grouped: bool,
    ) -> Option<&'static str> {
        let reasons = [
            (!select.distinct_clause.is_empty(), "is not allowed with DISTINCT clause"),
            (!select.group_clause.is_empty(), "is not allowed with GROUP BY clause"),
            (select.having_clause.is_some(), "is not allowed with HAVING clause"),
            (is_grouped, "is not allowed with aggregate functions"),
            (!self.scope().windows.is_empty(), "is not allowed with window functions"),
            (
                !self.scope().sets.is_empty(),
                "is not allowed with set-returning functions in the target list",
            ),
        ];
        reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
    }

    /// Notes which items of FROM are going to be locked, since policies for UPDATE apply to those. Gives what was noted before.
    pub(super) fn lock_names(&mut self, nodes: &[Node]) -> Option<Vec<String>> {
        let outer = self.authority.locked.clone();
        if outer.is_none() && !nodes.is_empty() {
            let is_all = each!(LockingClause in nodes).any(|it| it.locked_rels.is_empty());
            let named =
                each!(LockingClause in nodes).flat_map(|it| each!(RangeVar in it.locked_rels));
            self.authority.locked =
                Some(named.filter(|_| !is_all).map(|it| it.relname.clone()).collect());
        }
        outer
    }

    /// A subquery in an expression locks nothing for its outer query.
    #[inline(never)]
    pub(super) fn unlocked<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.authority.locked.take();
        let bound = bind(self);
        self.authority.locked = outer;
        bound
    }

    /// What FOR UPDATE of all the present scope's items would lock.
    pub(super) fn lockable(&self) -> Lockable {
        lockable(&self.scope().items)
    }

    /// PostgreSQL leaves out a row that the query's own functions have changed. This tests for that, if they may.
    pub(super) fn unless_changed(&mut self, claims: &[Claim]) -> Result<Option<Expr>> {
        self.shape.has_untested_claims |= !self.nests.may_write;
        // The test would take the rows that WITH has changed for a function's.
        let is_written =
            |it: &Claim| self.shape.targets.contains(&self.catalog.root_of(it.row.table.oid));
        if self.nests.may_write && !self.shape.writes.is_empty() && claims.iter().any(is_written) {
            return Err(Error::unsupported(
                "locking rows of a table that WITH writes, beside a volatile function",
            ));
        }
        let test = |Claim { row, .. }: &Claim| {
            let key = Expr::slot(row.key(), Type::Bytea);
            let within = |table: &Table| {
                Expr::apply(Op::Unchanged(table.rows), vec![key.clone()], Type::Bool)
            };
            let leaves = self.catalog.descendants(row.table.oid).into_iter().flat_map(|leaf| {
                let sides = vec![
                    Expr::slot(row.origin(), Type::Oid),
                    Expr::constant(leaf.oid.into(), Type::Oid),
                ];
                [Expr::apply(Op::Compare(Comparison::Equal), sides, Type::Bool), within(leaf)]
            });
            match Vec::from_iter(leaves.chain([within(&row.table)])) {
                branches if branches.len() == 1 => within(&row.table),
                branches => Expr::apply(Op::Case, branches, Type::Bool),
            }
        };
        Ok((self.nests.may_write && !claims.is_empty())
            .then(|| Expr::junction(Op::And, claims.iter().map(test).collect())))
    }

    pub(super) fn claims(
        &mut self,
        nodes: &[Node],
        refusal: Option<&'static str>,
    ) -> Result<Vec<Claim>> {
        let mut claims = Vec::<Claim>::new();
        for clause in each!(LockingClause in nodes) {
            let (strength, items) = (clause.strength(), &self.scope().items);
            let mut named = Vec::new();
            for name in each!(RangeVar in clause.locked_rels) {
                let Some(item) = items.iter().find(|item| item.name == name.relname) else {
                    let (relation, title) = (&name.relname, title(strength));
                    let message = format!(
                        "relation \"{relation}\" in {title} clause not found in FROM clause"
                    );
                    return fault(SqlState::UNDEFINED_TABLE, name.location, message);
                };
                if item.is_join {
                    let message = format!("{} cannot be applied to a join", title(strength));
                    return fault(SqlState::FEATURE_NOT_SUPPORTED, name.location, message);
                }
                named.push(item);
            }
            let chosen = if named.is_empty() { lockable(items) } else { lockable(named) };
            let rows = match refusal.map_or(chosen, Lockable::Refused) {
                Lockable::Tables(rows) => rows,
                Lockable::Refused(reason) => {
                    let message = format!("{} {reason}", title(strength));
                    return fault(SqlState::FEATURE_NOT_SUPPORTED, -1, message);
                }
            };
            let contention = match clause.wait_policy() {
                LockWaitPolicy::LockWaitSkip => Contention::Skip,
                LockWaitPolicy::LockWaitError => Contention::Fail,
                _ => Contention::Wait,
            };
            self.declines_to_wait |= contention != Contention::Wait;
            for row in rows {
                if row.table.materialized.is_some() {
                    let message =
                        format!("cannot lock rows in materialized view \"{}\"", row.table.name);
                    return fault(SqlState::WRONG_OBJECT_TYPE, -1, message);
                }
                self.require_lockable(&row);
                let access = access(strength, &row.table);
                match claims.iter_mut().find(|claim| claim.row.first == row.first) {
                    Some(claim) => {
                        claim.access = claim.access | access;
                        claim.contention = claim.contention.max(contention);
                    }
                    None => claims.push(Claim { row, access, contention, once: false }),
                }
            }
        }
        self.writes = true;
        self.volatiles += 1;
        Ok(claims)
    }
}

fn lockable<'a>(items: impl IntoIterator<Item = &'a Item>) -> Lockable {
    let mut all = Vec::new();
    for item in items {
        match &item.lockable {
            Lockable::Tables(rows) => all.extend_from_slice(rows),
            refused => return refused.clone(),
        }
    }
    Lockable::Tables(all)
}

fn title(strength: LockClauseStrength) -> &'static str {
    match strength {
        LockClauseStrength::LcsForkeyshare => "FOR KEY SHARE",
        LockClauseStrength::LcsForshare => "FOR SHARE",
        LockClauseStrength::LcsFornokeyupdate => "FOR NO KEY UPDATE",
        _ => "FOR UPDATE",
    }
}

/// These conflict with each other, and with foreign keys, as PostgreSQL's row locks do.
fn access(strength: LockClauseStrength, table: &Table) -> Access {
    let unique = table.indexes.iter().filter(|index| index.unique && index.predicate.is_none());
    let keys: ColumnSet = unique.filter_map(|index| index.plain_columns()).flatten().collect();
    match strength {
        LockClauseStrength::LcsForkeyshare => Access::read(keys | ColumnSet::KEY_MARK),
        LockClauseStrength::LcsForshare => Access::read(ColumnSet::ALL),
        LockClauseStrength::LcsFornokeyupdate => {
            let ids = table.columns.iter().map(|column| column.id);
            let others: ColumnSet = ids.filter(|&id| !keys.overlaps(ColumnSet::of(id))).collect();
            Access::new(ColumnSet::ALL, others | ColumnSet::UPDATE_MARK)
        }
        _ => Access::EXCLUSIVE,
    }
}
