//! Privileges on relations, and row security.
//!
//! What a view reads is checked for the view's owner. A missing privilege does not stop the binding: it
//! is kept in the plan, and fails each run. A table's policies become a filter beneath a *barrier*, which no
//! condition crosses that could tell of a row by failing or by calling a function (`Stage::Barrier`).

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_value::{Error, Result, SqlState, Type};

use super::scope::Scope;
use super::{Binder, Clause, Origin, unplaced};
use crate::catalog::privilege::{EXECUTE, SELECT, UPDATE};
use crate::catalog::{Oid, Privileges, Roles, RowPolicy, Security, View};
use crate::ddl::formula::select_in;
use crate::expr::{Effect, Expr, Op, Slot};
use crate::plan::{Relation, Stage, TableRow};
use crate::role::denied;
use crate::tree;
use crate::write::RowChecks;

pub(super) struct Authority {
    /// Only the binder of a statement that will run checks anything.
    pub is_enforced: bool,
    pub current_user: Oid,
    /// Whose privileges count just now.
    role: Oid,
    /// The views that are being bound, each with the role that uses it.
    views: Vec<(Oid, Oid)>,
    /// For each table that is reached through views, by its first slot: those, and last the table.
    routes: BTreeMap<Slot, Vec<(Oid, Oid)>>,
    /// The tables whose policies are being bound.
    policies: Vec<Oid>,
    /// The names in FROM whose rows the present query locks. Empty is all.
    pub locked: Option<Vec<String>>,
    pub denial: Option<Error>,
    /// The extensions' functions with privileges of their own that a formula calls, whose role is known only when it runs.
    calls: Vec<Oid>,
    /// A table whose rows are filtered.
    pub filtered: Option<Oid>,
}

/// Which of a policy's conditions is meant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowAge {
    Old,
    New,
}

impl Authority {
    pub fn of(role: Oid) -> Authority {
        let (is_enforced, views, routes, policies, locked, denial, filtered) = Default::default();
        Authority {
            is_enforced,
            current_user: role,
            role,
            views,
            routes,
            policies,
            locked,
            denial,
            calls: Vec::new(),
            filtered,
        }
    }
}

impl Binder<'_> {
    fn require_of(
        &mut self,
        (role, relation): (Oid, Oid),
        column: Option<ColumnId>,
        wanted: Privileges,
    ) {
        if self.authority.is_enforced && !self.catalog.allows(role, relation, column, wanted) {
            self.authority.denial.get_or_insert_with(|| self.catalog.denial(relation));
        }
    }

    fn require_anywhere(&mut self, (role, relation): (Oid, Oid), wanted: Privileges) {
        if role != Roles::OWNER && self.catalog.privileges_anywhere(role, relation)[0] & wanted == 0
        {
            self.require_of((role, relation), None, wanted);
        }
    }

    /// False if the statement is only checked, or looked into.
    pub fn is_for_a_run(&self) -> bool {
        self.authority.is_enforced
    }

    /// `None` needs the privilege on the whole relation.
    pub fn require_select(&mut self, relation: Oid, column: Option<ColumnId>) {
        self.require_of((self.authority.role, relation), column, SELECT);
    }

    /// For a function of an extension. The formula of an index is bound by whoever might read that, who calls nothing.
    pub(super) fn require_executable(&mut self, function: impl FnOnce() -> Option<Oid>) {
        if !self.authority.is_enforced {
            let has_privileges = |it: &Oid| self.catalog.entry(Security::entry_of(*it)).is_some();
            self.authority.calls.extend(function().filter(has_privileges));
        } else if self.authority.current_user != Roles::OWNER
            && self.scope().clause != Clause::Index
            && let Some(oid) = function()
        {
            self.rely_on([oid]);
            self.require_of((self.authority.current_user, oid), None, EXECUTE);
        }
    }

    /// What `bind` gives, and a condition that fails for a role which may not call all that it does, if there can be one.
    pub fn with_guard<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Option<Expr>)> {
        self.authority.calls.clear();
        let bound = bind(self)?;
        let tests = Vec::from_iter(self.authority.calls.drain(..).map(Effect::require_execute));
        Ok((bound, (!tests.is_empty()).then(|| Expr::junction(Op::And, tests))))
    }

    /// A formula that is computed outside any statement's plan, behind that condition.
    pub fn guarded(&mut self, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        Ok(match self.with_guard(bind)? {
            (expr, None) => expr,
            (expr, Some(guard)) => {
                let branches = vec![guard, expr.clone(), Expr::null(expr.ty)];
                Expr::apply(Op::Case, branches, expr.ty).typed_like(&expr)
            }
        })
    }

    /// For a relation in FROM.
    pub(super) fn require_readable(&mut self, relation: Oid) {
        self.require_anywhere((self.authority.role, relation), SELECT);
    }

    pub(super) fn note_route(&mut self, row: &TableRow) {
        let Authority { views, routes, role, .. } = &mut self.authority;
        if !views.is_empty() {
            routes.insert(row.first, [views, &[(*role, row.table.oid)][..]].concat());
        }
    }

    fn route(&self, row: &TableRow) -> Vec<(Oid, Oid)> {
        let direct = || vec![(self.authority.role, row.table.oid)];
        self.authority.routes.get(&row.first).cloned().unwrap_or_else(direct)
    }

    pub(super) fn require_lockable(&mut self, row: &TableRow) {
        self.route(row).into_iter().for_each(|it| self.require_anywhere(it, UPDATE));
    }

    /// For a write to the columns at `positions`. `shown` gives a column's number in the view that was named, if one was.
    pub fn require_writable(
        &mut self,
        row: &TableRow,
        command: Privileges,
        positions: &[usize],
        shown: impl Fn(usize) -> Option<ColumnId>,
    ) {
        for (depth, step) in self.route(row).into_iter().enumerate() {
            self.require_anywhere(step, command);
            for &position in positions {
                let column = match depth {
                    _ if step.1 == row.table.oid => Some(row.table.columns[position].id),
                    0 => shown(position),
                    _ => None,
                };
                self.require_of(step, column, command);
            }
        }
    }

    pub(super) fn within_view<T>(&mut self, view: Oid, bind: impl FnOnce(&mut Self) -> T) -> T {
        let security = self.catalog.security(view);
        let inner = if security.has_option("security_invoker") {
            self.authority.current_user
        } else {
            security.owner
        };
        if inner != Roles::OWNER && self.authority.is_enforced {
            self.rely_on([Roles::ENTRY]);
        }
        let outer = std::mem::replace(&mut self.authority.role, inner);
        self.authority.views.push((outer, view));
        let bound = bind(self);
        self.authority.views.pop();
        self.authority.role = outer;
        bound
    }

    /// The role that reads or writes this mention of a table, if its policies bind that one.
    pub fn policed_role(&mut self, row: &TableRow) -> Option<Oid> {
        if !row.table.has_row_security || !self.authority.is_enforced {
            return None;
        }
        let role = self.route(row).pop()?.0;
        if role != Roles::OWNER || row.table.forces_row_security {
            self.rely_on([Roles::ENTRY]);
        }
        self.catalog.row_security_binds(role, &row.table).then(|| {
            self.authority.filtered = Some(row.table.oid);
            role
        })
    }

    /// What must all hold of a row: first that some permissive policy does, and then each restrictive one, with its name.
    fn policy_conditions(
        &mut self,
        row: &TableRow,
        command: Privileges,
        age: RowAge,
    ) -> Result<Vec<(Expr, Option<String>)>> {
        let Some(role) = self.policed_role(row) else { return Ok(Vec::new()) };
        let roles = self.catalog.roles().inherited(role);
        let applies = |it: &&RowPolicy| {
            it.commands & command != 0 && it.roles.iter().any(|role| roles.contains(role))
        };
        let (mut permissive, mut all) = (Vec::new(), Vec::new());
        for policy in row.table.policies.iter().filter(applies) {
            let Some(text) =
                policy.check.as_ref().filter(|_| age == RowAge::New).or(policy.using.as_ref())
            else {
                continue;
            };
            let condition = self.policy_condition(text, row, role)?;
            match policy.is_permissive {
                true => permissive.push(condition),
                false => all.push((condition, Some(policy.name.clone()))),
            }
        }
        if permissive.is_empty() {
            return Ok(vec![(Expr::constant(false.into(), Type::Bool), None)]);
        }
        all.insert(0, (Expr::junction(Op::Or, permissive), None));
        Ok(all)
    }

    fn policy_condition(&mut self, text: &View, row: &TableRow, role: Oid) -> Result<Expr> {
        let statement = rookery_syntax::parse(&text.sql)?;
        let node = tree::given(select_in(&statement)?.where_clause.as_deref())?;
        if self.authority.policies.contains(&row.table.oid)
            && !crate::ddl::formula::relation_names(node)?.is_empty()
        {
            let message = format!(
                "infinite recursion detected in policy for relation \"{}\"",
                row.table.name
            );
            return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        let origin = Origin::of(text, self.catalog);
        let then =
            TableRow { table: origin.catalog.table(row.table.oid).clone(), first: row.first };
        let outer = (
            self.view.replace(Arc::new(origin)),
            std::mem::replace(&mut self.scopes, vec![Scope::default(), Scope::default()]),
            std::mem::replace(&mut self.authority.role, role),
            self.authority.locked.take(),
        );
        self.authority.policies.push(row.table.oid);
        self.show_as_it_was(&then);
        let condition = self.unmentioned(|binder| binder.condition(node, Clause::Where));
        self.authority.policies.pop();
        (self.view, self.scopes, self.authority.role, self.authority.locked) = outer;
        condition.map_err(unplaced)
    }

    /// The rows of a table that its policies leave to each of these commands.
    pub(super) fn permitted_rows(
        &mut self,
        row: &TableRow,
        commands: &[Privileges],
    ) -> Result<Relation> {
        let (relation, mut conditions) = (self.table_relation(row)?, Vec::new());
        for &command in commands.iter().filter(|it| **it != 0) {
            for (condition, _) in self.policy_conditions(row, command, RowAge::Old)? {
                conditions.extend(Vec::from_iter(
                    condition.conjuncts().into_iter().filter(|it| !conditions.contains(it)),
                ));
            }
        }
        Ok(match conditions.is_empty() {
            true => relation,
            false => Relation::Filter(Box::new(relation), conditions)
                .then(Stage::Barrier { is_of_view: false }),
        })
    }

    /// What fails a statement if it does not hold of a row.
    pub fn row_checks(
        &mut self,
        row: &TableRow,
        wanted: &[(Privileges, RowAge)],
    ) -> Result<RowChecks> {
        let mut checks = Vec::new();
        for &(command, age) in wanted.iter().filter(|it| it.0 != 0) {
            for (condition, name) in self.policy_conditions(row, command, age)? {
                let name = name.map(|it| format!(" \"{it}\"")).unwrap_or_default();
                let part = if wanted[0].1 == RowAge::Old { " (USING expression)" } else { "" };
                let message = format!(
                    "new row violates row-level security policy{name}{part} for table \"{}\"",
                    row.table.name
                );
                checks.push((condition, denied(message)));
            }
        }
        Ok(RowChecks(checks))
    }
}
