//! CREATE DOMAIN and ALTER DOMAIN.

use std::sync::Arc;

use rookery_kv::IndexId;
use rookery_syntax::ast::{self, ConstrType, NodeEnum};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use super::job::{Job, Task};
use super::{column, formula};
use crate::bind::Clause;
use crate::catalog::{Check, Column, ColumnDefault, Domain, Entry, Oid, Table};
use crate::tree::{self, each};

impl Editor<'_, '_> {
    pub fn create_domain(&mut self, create: &ast::CreateDomainStmt) -> Result<()> {
        let path = tree::range_var(&tree::names(&create.domainname))?;
        let (schema, name, oid) =
            (self.home_of(&path)?, path.relname, self.catalog.new_type_oid()?);
        self.admit_type_name(schema, &name)?;
        let (ty, typmod) = self.binder().type_name(tree::given(create.type_name.as_ref())?)?;
        if ty.element().unwrap_or(ty).is_row() {
            return Err(Error::unsupported("a domain over a composite type"));
        }
        let mut table = Table::new(oid, schema, &name, IndexId::CATALOG);
        column::append(&mut table, "value", ty, typmod)?;
        let collation =
            column::collation_of(&mut self.binder(), create.coll_clause.as_deref(), ty)?;
        let value = Column { collation, ..table.columns.remove(0) };
        let mut domain = Domain { oid, schema, name, value, checks: Vec::new(), comment: None };
        let count = |kind| {
            each!(Constraint in create.constraints).filter(|it| it.contype() == kind).count()
        };
        if count(ConstrType::ConstrDefault) > 1
            || count(ConstrType::ConstrNull) * count(ConstrType::ConstrNotnull) > 0
        {
            return Err(Error::new(
                SqlState::SYNTAX_ERROR,
                "conflicting defaults or NULL/NOT NULL constraints",
            ));
        }
        each!(Constraint in create.constraints)
            .try_for_each(|it| self.constrain_domain(&mut domain, it))?;
        self.put_domain(domain);
        Ok(())
    }

    fn constrain_domain(
        &mut self,
        domain: &mut Domain,
        constraint: &ast::Constraint,
    ) -> Result<()> {
        match constraint.contype() {
            _ if constraint.is_no_inherit => {
                let message = "constraints for domains cannot be marked NO INHERIT";
                return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
            }
            ConstrType::ConstrNull if !domain.value.not_null => {}
            ConstrType::ConstrNotnull => domain.value.not_null = true,
            ConstrType::ConstrDefault => {
                self.set_domain_default(domain, constraint.raw_expr.as_deref())?
            }
            ConstrType::ConstrCheck => {
                super::constraint::admit_one_more(&domain.as_table())?;
                let is_free = |name: &String| domain.checks.iter().all(|it| it.name != *name);
                let numbered = (0..).map(|it: u32| {
                    format!("{}_check{}", domain.name, it.to_string().trim_start_matches('0'))
                });
                let name = if constraint.conname.is_empty() {
                    numbered.into_iter().find(is_free)
                } else {
                    Some(constraint.conname.clone()).filter(is_free)
                };
                let name = name.ok_or_else(|| {
                    Error::new(
                        SqlState::DUPLICATE_OBJECT,
                        format!(
                            "constraint \"{}\" for domain \"{}\" already exists",
                            constraint.conname, domain.name
                        ),
                    )
                })?;
                let condition = self.check_condition(
                    &domain.as_table(),
                    tree::given(constraint.raw_expr.as_deref())?,
                )?;
                domain.checks.push(Check {
                    oid: self.catalog.new_oid()?,
                    name,
                    condition,
                    validated: !constraint.skip_validation,
                    comment: None,
                });
                domain.checks.sort_by(|a, b| a.name.cmp(&b.name));
            }
            _ => {
                return Err(Error::new(
                    SqlState::SYNTAX_ERROR,
                    "this constraint is not possible for domains",
                ));
            }
        }
        Ok(())
    }

    fn set_domain_default(&mut self, domain: &mut Domain, node: Option<&ast::Node>) -> Result<()> {
        let default = node
            .map(|it| self.column_formula(&domain.as_table(), 0, it, Clause::Default))
            .transpose()?;
        domain.value.default = default.map(|it| ColumnDefault::Expression(it.0));
        Ok(())
    }

    pub fn find_domain(&self, path: &[&str]) -> Option<Domain> {
        self.catalog.domain_of(self.names().type_at(path)?).map(|it| Domain::clone(it))
    }

    pub fn require_domain(&self, path: &[&str]) -> Result<Domain> {
        self.find_domain(path).ok_or_else(|| {
            let other = || {
                Error::new(
                    SqlState::WRONG_OBJECT_TYPE,
                    format!("{} is not a domain", path.join(".")),
                )
            };
            self.names().require_enumeration(path).err().unwrap_or_else(other)
        })
    }

    pub fn put_domain(&mut self, domain: Domain) {
        self.catalog.put(Entry::Domain(Arc::new(domain)));
    }

    pub async fn alter_domain(&mut self, alter: &ast::AlterDomainStmt) -> Result<()> {
        let old = self.require_domain(&tree::names(&alter.type_name))?;
        self.require_owner(old.oid)?;
        let mut new = old.clone();
        match (
            &*alter.subtype,
            tree::inner(&alter.def),
            old.checks.iter().position(|it| it.name == alter.name),
        ) {
            ("T", ..) => self.set_domain_default(&mut new, alter.def.as_deref())?,
            (kind @ ("N" | "O"), ..) => new.value.not_null = kind == "O",
            ("C", Some(NodeEnum::Constraint(constraint)), _) => {
                self.constrain_domain(&mut new, constraint)?
            }
            ("X", _, Some(position)) => _ = new.checks.remove(position),
            ("V", _, Some(position)) => new.checks[position].validated = true,
            _ => {
                let message = format!(
                    "constraint \"{}\" of domain \"{}\" does not exist",
                    alter.name, old.name
                );
                return self
                    .skip_if(alter.missing_ok, Error::new(SqlState::UNDEFINED_OBJECT, message));
            }
        }
        // Each column is given the new checks as its own, for as long as it takes to verify them.
        let (mut rules, mut lent) = (new.checks.clone(), Vec::<(Oid, Oid)>::new());
        rules.retain(|it| it.validated && !old.checks.contains(it));
        for (table, column) in Vec::from_iter(
            self.catalog.columns_of_domain(old.oid).map(|it| (it.0.oid, it.1.clone())),
        ) {
            self.permitted.insert(table);
            self.jobs.extend(
                (new.value.not_null && !old.value.not_null)
                    .then_some(Job { table, task: Task::NotNull(column.id) }),
            );
            for mut check in rules.clone() {
                check.condition.sql =
                    formula::with_column_renamed(&check.condition.sql, "value", &column.name)?;
                (check.oid, check.condition.columns) = (self.catalog.new_oid()?, vec![column.id]);
                lent.push((table, check.oid));
                self.jobs.push(Job { table, task: Task::Check(check.oid) });
                self.change_table(table, |table| table.checks.push(check));
            }
        }
        self.put_domain(new);
        self.save().await?;
        lent.into_iter().for_each(|(table, check)| {
            self.change_table(table, |table| table.checks.retain(|it| it.oid != check))
        });
        Ok(())
    }
}
