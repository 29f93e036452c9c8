//! CREATE POLICY, changing one, and switching row security on and off.

use std::sync::Arc;

use rookery_syntax::ast::{self, AlterTableType, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use crate::catalog::{Oid, Relation, Roles, RowPolicy, Table, View, privilege};
use crate::tree;

/// Binding a statement goes through them all.
const POLICIES_MAX: usize = 1000;

impl Editor<'_, '_> {
    pub fn create_policy(&mut self, create: &ast::CreatePolicyStmt) -> Result<()> {
        let table = self.find_table(tree::given(create.table.as_ref())?)?;
        let policy = RowPolicy {
            oid: self.catalog.new_oid()?,
            name: create.policy_name.clone(),
            commands: privilege::named(&create.cmd_name).unwrap_or(privilege::OF_ROWS),
            is_permissive: create.permissive,
            roles: self.roles_or_public(&create.roles)?,
            using: self.policy_condition(&table, &create.qual)?,
            check: self.policy_condition(&table, &create.with_check)?,
            comment: None,
        };
        self.put_policy(table.oid, policy)
    }

    pub fn alter_policy(&mut self, alter: &ast::AlterPolicyStmt) -> Result<()> {
        let (table, mut policy) =
            self.find_policy(tree::given(alter.table.as_ref())?, &alter.policy_name)?;
        if !alter.roles.is_empty() {
            policy.roles = self.roles_or_public(&alter.roles)?;
        }
        policy.using = self.policy_condition(&self.table(table), &alter.qual)?.or(policy.using);
        policy.check =
            self.policy_condition(&self.table(table), &alter.with_check)?.or(policy.check);
        self.put_policy(table, policy)
    }

    fn policy_condition(
        &mut self,
        table: &Table,
        node: &Option<Box<Node>>,
    ) -> Result<Option<Arc<View>>> {
        if node.is_none() {
            return Ok(None);
        }
        let name = tree::range_var(&[&self.catalog.schema(table.schema).name, &table.name])?;
        let name = ast::RangeVar { inh: true, relpersistence: "p".into(), ..name };
        let from_clause = vec![Node { node: Some(NodeEnum::RangeVar(name)) }];
        let select =
            ast::SelectStmt { from_clause, where_clause: node.clone(), ..tree::select_of([]) };
        let (_, bound) = self.bind_view(&select)?;
        Ok(Some(Arc::new(self.define_view(
            table.oid,
            table.schema,
            &table.name,
            &select,
            Vec::new(),
            &bound,
        )?)))
    }

    /// Adds one, or replaces the one with its oid.
    pub fn put_policy(&mut self, table: Oid, mut policy: RowPolicy) -> Result<()> {
        self.require_owner(table)?;
        let misfit = match policy.commands {
            privilege::INSERT if policy.using.is_some() => {
                Some("only WITH CHECK expression allowed for INSERT")
            }
            privilege::SELECT | privilege::DELETE if policy.check.is_some() => {
                Some("WITH CHECK cannot be applied to SELECT or DELETE")
            }
            _ => None,
        };
        if let Some(message) = misfit {
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        if policy.roles.contains(&Roles::PUBLIC) {
            policy.roles = vec![Roles::PUBLIC];
        }
        self.change_table(table, |table| {
            table.policies.retain(|it| it.oid != policy.oid);
            let Err(place) = table.policies.binary_search_by(|it| it.name.cmp(&policy.name)) else {
                let message = format!(
                    "policy \"{}\" for table \"{}\" already exists",
                    policy.name, table.name
                );
                return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
            };
            if table.policies.len() == POLICIES_MAX {
                return Err(Error::new(
                    SqlState::PROGRAM_LIMIT_EXCEEDED,
                    format!("a table can have at most {POLICIES_MAX} policies"),
                ));
            }
            table.policies.insert(place, policy);
            Ok(())
        })
    }

    /// With the oid of its table.
    pub fn find_policy(&self, table: &ast::RangeVar, name: &str) -> Result<(Oid, RowPolicy)> {
        let table = self.find_table(table)?;
        let found =
            table.policies.iter().find(|it| it.name == name).map(|it| (table.oid, it.clone()));
        found.ok_or_else(|| {
            Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("policy \"{name}\" for table \"{}\" does not exist", table.name),
            )
        })
    }

    /// Does a command if it is about row security, and says whether it was.
    pub fn switch_row_security(&mut self, oid: Oid, kind: AlterTableType) -> Result<bool> {
        use AlterTableType::*;
        match kind {
            _ if !matches!(self.relation(oid), Relation::Table(it) if it.materialized.is_none()) => {
                return Ok(false);
            }
            AtEnableRowSecurity | AtForceRowSecurity | AtDisableRowSecurity
            | AtNoForceRowSecurity => {}
            _ => return Ok(false),
        }
        self.change_table(oid, |table| match kind {
            AtEnableRowSecurity | AtDisableRowSecurity => {
                table.has_row_security = kind == AtEnableRowSecurity
            }
            _ => table.forces_row_security = kind == AtForceRowSecurity,
        });
        Ok(true)
    }
}
