//! Adding, validating and changing constraints.

use std::collections::BTreeSet;
use std::mem::replace;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_syntax::ast::{self, ConstrType, Node};
use rookery_value::{Error, Result, SqlState, Type};

use super::editor::Editor;
use super::job::{Job, Task};
use super::table::admit_tablespace;
use crate::bind::Clause;
use crate::catalog::{
    Action, Check, Exclusion, ForeignKey, Formula, Index, IndexPart, KeyConstraint, Method, Oid,
    PartSource, ReplicaIdentity, Table, Timing,
};
use crate::tree;
use crate::write::Link;

/// Constraints and indexes of one table. Adding each one copies those before it.
pub const RULES_MAX: usize = 1000;

impl Editor<'_, '_> {
    pub fn add_constraint(&mut self, table: Oid, constraint: &ast::Constraint) -> Result<()> {
        if constraint.without_overlaps || constraint.fk_with_period || constraint.pk_with_period {
            return Err(Error::unsupported("a temporal constraint"));
        }
        admit_tablespace(&constraint.indexspace)?;
        admit_one_more(self.catalog.table(table))?;
        match constraint.contype() {
            ConstrType::ConstrCheck | ConstrType::ConstrForeign if !constraint.is_enforced => {
                Err(Error::unsupported("NOT ENFORCED"))
            }
            ConstrType::ConstrCheck => self.add_check(table, constraint),
            ConstrType::ConstrPrimary | ConstrType::ConstrUnique => self.add_key(table, constraint),
            ConstrType::ConstrForeign => self.add_foreign_key(table, constraint),
            ConstrType::ConstrExclusion => self.add_exclusion(table, constraint),
            _ => Err(Error::unsupported("NOT NULL as a constraint of a table")),
        }
    }

    pub fn check_condition(&mut self, table: &Arc<Table>, node: &Node) -> Result<Formula> {
        let (condition, expr) =
            self.formula(table, node, |binder, node| binder.condition(node, Clause::Check))?;
        self.admit_immediate(&expr)?;
        if !expr.is_pure_but_for_routines() {
            return Err(Error::unsupported("a check that reads or changes the database"));
        }
        Ok(condition)
    }

    fn add_check(&mut self, oid: Oid, constraint: &ast::Constraint) -> Result<()> {
        let table = self.table(oid);
        let condition =
            self.check_condition(&table, tree::given(constraint.raw_expr.as_deref())?)?;
        // A new subtable may repeat a check of its parent's.
        let is_repeated = |it: &Check| {
            it.name == constraint.conname
                && table.inherited_from(it.oid).is_some()
                && self.mean_the_same(&table, &it.condition, &condition)
        };
        if self.base.entry(oid).is_none()
            && !constraint.is_no_inherit
            && table.checks.iter().any(is_repeated)
        {
            self.remark(format!(
                "merging constraint \"{}\" with inherited definition",
                constraint.conname
            ));
            return Ok(());
        }
        let only = match condition.columns[..] {
            [id] => vec![&*table.column(id).name],
            _ => Vec::new(),
        };
        let check = Check {
            name: self.constraint_name(&table, &constraint.conname, &only, "check")?,
            oid: self.catalog.new_oid()?,
            condition,
            validated: !constraint.skip_validation,
            comment: None,
        };
        if constraint.is_no_inherit && table.is_partitioned() {
            let message =
                format!("cannot add NO INHERIT constraint to partitioned table \"{}\"", table.name);
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        self.change_clauses(oid, |it| {
            it.uninherited.retain(|&oid| table.checks.iter().any(|it| it.oid == oid));
            it.uninherited.extend(constraint.is_no_inherit.then_some(check.oid));
        });
        self.put_check(oid, check)
    }

    fn add_key(&mut self, oid: Oid, constraint: &ast::Constraint) -> Result<()> {
        let table = self.table(oid);
        let primary = constraint.contype() == ConstrType::ConstrPrimary;
        let timing = timing(constraint.deferrable, constraint.initdeferred);
        let key = Some(KeyConstraint { oid: Oid::HEAD, primary, timing, comment: None });
        if !constraint.indexname.is_empty() {
            let index = self.take_index(&table, constraint)?;
            let index = Index { constraint: key, ..index };
            return match !primary && timing == Timing::NotDeferrable && index.is_readable() {
                true => self.keep_index(oid, index),
                false => self.renew_index(oid, index),
            };
        }
        let columns = columns_named(&table, &constraint.keys, "named in key")?;
        if let Some(id) = repeated(&columns) {
            let (name, kind) =
                (&table.column(id).name, if primary { "primary key" } else { "unique" });
            let message = format!("column \"{name}\" appears twice in {kind} constraint");
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        let part = |id| IndexPart::ascending(PartSource::Column(id));
        let index = Index {
            include: columns_named(&table, &constraint.including, "named in key")?,
            options: super::storage_options::admit_storage_options(&constraint.options)?,
            unique: true,
            nulls_distinct: !constraint.nulls_not_distinct,
            constraint: key,
            ..Index::new(&constraint.conname, columns.into_iter().map(part).collect())
        };
        self.add_index(oid, index)
    }

    fn add_exclusion(&mut self, oid: Oid, constraint: &ast::Constraint) -> Result<()> {
        let (table, method) = (self.table(oid), self.method_named(&constraint.access_method)?);
        let (mut parts, mut range) = (Vec::new(), None);
        for pair in tree::each!(List in constraint.exclusions) {
            let element = tree::given(tree::each!(IndexElem in pair.items).next())?;
            let part = self.part(&table, method, element)?;
            match (tree::dotted(tree::given(pair.items.last())?).pop(), method) {
                _ if part.descending || part.nulls_first => {
                    return Err(Error::unsupported("an order in an exclusion constraint"));
                }
                (Some("="), Method::Btree | Method::Hash | Method::Gist) => parts.push(part),
                (Some("&&"), Method::Gist) if range.is_none() => {
                    range = Some((parts.len() as u8, part))
                }
                _ => {
                    return Err(Error::unsupported(
                        "in an exclusion constraint, any operator but = and one &&",
                    ));
                }
            }
        }
        let (range_position, range) = range.unzip();
        parts.extend(range);
        let timing = timing(constraint.deferrable, constraint.initdeferred);
        let index = Index {
            method,
            options: super::storage_options::admit_storage_options(&constraint.options)?,
            include: columns_named(&table, &constraint.including, "named in key")?,
            predicate: constraint
                .where_clause
                .as_ref()
                .map(|it| self.index_predicate(&table, it))
                .transpose()?,
            constraint: Some(KeyConstraint {
                oid: Oid::HEAD,
                primary: false,
                timing,
                comment: None,
            }),
            exclusion: Some(Exclusion { range_position }),
            ..Index::new(&constraint.conname, parts)
        };
        self.add_index(oid, index)
    }

    /// USING INDEX: removes the index, to be added again as the constraint's.
    fn take_index(&mut self, table: &Table, constraint: &ast::Constraint) -> Result<Index> {
        let name = &constraint.indexname;
        let Some(index) = table.indexes.iter().find(|index| index.name == *name) else {
            let message = format!("index \"{name}\" does not exist");
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
        };
        if table.inherited_from(index.oid).is_some() {
            return Err(Error::unsupported("USING an index that is attached to a partitioned one"));
        }
        if index.constraint.is_some() {
            let message = format!("index \"{name}\" is already associated with a constraint");
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        if !index.is_valid {
            let message = format!("index \"{name}\" is not valid");
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        if !index.unique || index.predicate.is_some() || index.plain_columns().is_none() {
            let message = format!("\"{name}\" is not a unique index of whole columns and all rows");
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let is_default = |part: &IndexPart| {
            let own = part.column().and_then(|id| table.column(id).collation.as_ref());
            !part.descending
                && !part.nulls_first
                && part.class.is_none()
                && part.collation.as_ref().is_none_or(|it| Some(it) == own)
        };
        if !index.parts.iter().all(is_default) {
            let message = format!("index \"{name}\" does not have default sorting behavior");
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        if self.catalog.references_to(table.oid).any(|(_, key)| key.parent_index == index.oid) {
            return Err(Error::unsupported("USING an index that a foreign key relies on"));
        }
        self.change_table(table.oid, |table| table.indexes.retain(|other| other.oid != index.oid));
        let name = if constraint.conname.is_empty() { name } else { &constraint.conname };
        Ok(Index { name: name.clone(), ..index.clone() })
    }

    /// It gets other entries and another oid, and keeps what its table says of it.
    fn renew_index(&mut self, oid: Oid, index: Index) -> Result<()> {
        let former = index.oid;
        self.add_index(oid, index)?;
        let new = self.table(oid).indexes.last().expect("it was just added").oid;
        self.change_clauses(oid, |it| {
            if it.replica_identity == ReplicaIdentity::Index(former) {
                it.replica_identity = ReplicaIdentity::Index(new);
            }
            it.clustered_on = it.clustered_on.map(|it| if it == former { new } else { it });
        });
        Ok(())
    }

    /// Its entries are those that its new constraint needs.
    fn keep_index(&mut self, oid: Oid, mut index: Index) -> Result<()> {
        let table = self.table(oid);
        self.admit_relation_name(table.schema, &index.name)?;
        super::naming::admit_constraint_name(&table, &index.name)?;
        if let Some(constraint) = &mut index.constraint {
            constraint.oid = self.catalog.new_oid()?;
        }
        self.change_table(oid, |table| table.indexes.push(index));
        Ok(())
    }

    fn add_foreign_key(&mut self, oid: Oid, constraint: &ast::Constraint) -> Result<()> {
        const ROLE: &str = "referenced in foreign key constraint";
        let table = self.table(oid);
        let parent = self.find_table(tree::given(constraint.pktable.as_ref())?)?;
        if self.is_temporary(table.schema) != self.is_temporary(parent.schema) {
            let kind = if self.is_temporary(table.schema) { "temporary" } else { "permanent" };
            let message = format!("constraints on {kind} tables may reference only {kind} tables");
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let columns = columns_named(&table, &constraint.fk_attrs, ROLE)?;
        let (parent_index, parent_columns) =
            referenced_key(&parent, columns_named(&parent, &constraint.pk_attrs, ROLE)?)?;
        if columns.len() != parent_columns.len() {
            let message = "number of referencing and referenced columns for foreign key disagree";
            return Err(Error::new(SqlState::INVALID_FOREIGN_KEY, message));
        }
        let names = tree::names(&constraint.fk_attrs);
        let (mut delete_sets, mut seen) =
            (columns_named(&table, &constraint.fk_del_set_cols, ROLE)?, BTreeSet::new());
        delete_sets.retain(|&id| seen.insert(id));
        let key = ForeignKey {
            name: self.constraint_name(&table, &constraint.conname, &names, "fkey")?,
            oid: self.catalog.new_oid()?,
            columns,
            parent: parent.oid,
            parent_columns,
            parent_index,
            match_full: constraint.fk_matchtype == "f",
            on_update: action(&constraint.fk_upd_action),
            on_delete: action(&constraint.fk_del_action),
            delete_sets,
            timing: timing(constraint.deferrable, constraint.initdeferred),
            validated: !constraint.skip_validation,
            comment: None,
        };
        admit_types(&table, &key, &parent)?;
        admit_actions(&table, &key)?;
        self.put_foreign_key(oid, key)
    }

    pub fn validate_constraint(&mut self, oid: Oid, name: &str) -> Result<()> {
        let (task, was_valid) = self.change_table(oid, |table| {
            if let Some(check) = table.checks.iter_mut().find(|check| check.name == name) {
                return Ok((Task::Check(check.oid), replace(&mut check.validated, true)));
            }
            let key = foreign_key_named(table, name, "a foreign key or check constraint")?;
            Ok::<_, Error>((Task::ForeignKey(key.oid), replace(&mut key.validated, true)))
        })?;
        self.jobs.extend((!was_valid).then_some(Job { table: oid, task }));
        self.heirs_of_constraint(oid, name)
            .iter()
            .try_for_each(|(table, name)| self.validate_constraint(*table, name))
    }

    /// Those in the table's own subtables, by their tables and their names.
    pub fn heirs_of_constraint(&self, oid: Oid, name: &str) -> Vec<(Oid, String)> {
        let own = self.catalog.table(oid).constraints().find(|it| it.name() == name);
        let named = |(table, heir)| {
            let found = self.catalog.table(table).constraints().find(|it| it.part() == heir)?;
            Some((table, found.name().to_owned()))
        };
        own.into_iter()
            .flat_map(|it| self.catalog.heirs(oid, it.part()))
            .filter_map(named)
            .collect()
    }

    pub fn alter_constraint(&mut self, oid: Oid, alter: &ast::AtAlterConstraint) -> Result<()> {
        if alter.alter_enforceability || alter.alter_inheritability {
            return Err(Error::unsupported(
                "altering more of a constraint than when it is checked",
            ));
        }
        let mut table = Table::clone(&self.table(oid));
        let key = foreign_key_named(&mut table, &alter.conname, "a foreign key constraint")?.oid;
        if table.inherited_from(key).is_some() {
            let message = format!(
                "cannot alter constraint \"{}\" on relation \"{}\"",
                alter.conname, table.name
            );
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("You may alter the constraint it derives from, instead."));
        }
        for (table, key) in self.catalog.all_heirs(oid, key).into_iter().chain([(oid, key)]) {
            self.change_table(table, |table| {
                let meant = table.foreign_keys.iter_mut().filter(|it| it.oid == key);
                meant.for_each(|it| it.timing = timing(alter.deferrable, alter.initdeferred));
            });
        }
        Ok(())
    }
}

pub fn admit_one_more(table: &Table) -> Result<()> {
    if table.indexes.len() + table.checks.len() + table.foreign_keys.len() >= RULES_MAX {
        return Err(too_many_rules());
    }
    Ok(())
}

pub fn too_many_rules() -> Error {
    let message = format!("tables can have at most {RULES_MAX} constraints and indexes");
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

pub fn no_such_constraint(table: &Table, name: &str) -> Error {
    let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
    Error::new(SqlState::UNDEFINED_OBJECT, message)
}

fn foreign_key_named<'a>(
    table: &'a mut Table,
    name: &str,
    wanted: &str,
) -> Result<&'a mut ForeignKey> {
    if !table.constraint_names().any(|other| other == name) {
        return Err(no_such_constraint(table, name));
    }
    let message = format!("constraint \"{name}\" of relation \"{}\" is not {wanted}", table.name);
    let found = table.foreign_keys.iter_mut().find(|key| key.name == name);
    found.ok_or_else(|| Error::new(SqlState::WRONG_OBJECT_TYPE, message))
}

/// The parent's unique index on `columns`, or its primary key if none are given.
fn referenced_key(parent: &Table, columns: Vec<ColumnId>) -> Result<(Oid, Vec<ColumnId>)> {
    let of_parent = format!("for referenced table \"{}\"", parent.name);
    if repeated(&columns).is_some() {
        let message = "foreign key referenced-columns list must not contain duplicates";
        return Err(Error::new(SqlState::INVALID_FOREIGN_KEY, message));
    }
    let fits = |index: &&Index| match index.plain_columns() {
        _ if columns.is_empty() => index.is_primary(),
        Some(own) => own.len() == columns.len() && columns.iter().all(|id| own.contains(id)),
        None => false,
    };
    let unique = parent.valid_indexes().filter(|index| index.unique && index.predicate.is_none());
    match unique.filter(fits).min_by_key(|index| index.timing() != Timing::NotDeferrable) {
        Some(index) if index.timing() != Timing::NotDeferrable => {
            let kind = if columns.is_empty() { "primary key" } else { "unique constraint" };
            let message = format!("cannot use a deferrable {kind} {of_parent}");
            Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message))
        }
        Some(index) if columns.is_empty() => Ok((index.oid, index.inputs().collect())),
        Some(index) => Ok((index.oid, columns)),
        None if columns.is_empty() => {
            let message = format!("there is no primary key {of_parent}");
            Err(Error::new(SqlState::UNDEFINED_OBJECT, message))
        }
        None => {
            let message = format!("there is no unique constraint matching given keys {of_parent}");
            Err(Error::new(SqlState::INVALID_FOREIGN_KEY, message))
        }
    }
}

pub fn admit_types(child: &Table, key: &ForeignKey, parent: &Table) -> Result<()> {
    for (&own, &theirs) in key.columns.iter().zip(&key.parent_columns) {
        let (own, theirs) = (child.column(own), parent.column(theirs));
        if !Link::can_join(own.ty, theirs.ty) {
            // PostgreSQL compares these with each other, and needs no cast.
            let is_dated = |ty| matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz);
            if is_dated(own.ty) && is_dated(theirs.ty) {
                let key = format!("a foreign key from {} to {}", own.ty, theirs.ty);
                return Err(Error::unsupported(key));
            }
            let message = format!("foreign key constraint \"{}\" cannot be implemented", key.name);
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_detail(format!(
                "Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
                own.name, theirs.name, own.ty, theirs.ty
            )));
        }
    }
    Ok(())
}

fn admit_actions(table: &Table, key: &ForeignKey) -> Result<()> {
    if let Some(&id) = key.delete_sets.iter().find(|id| !key.columns.contains(id)) {
        let message = format!(
            "column \"{}\" referenced in ON DELETE SET action must be part of foreign key",
            table.column(id).name
        );
        return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    let sets = |action| matches!(action, Action::SetNull | Action::SetDefault);
    let writes = sets(key.on_delete) || sets(key.on_update) || key.on_update == Action::Cascade;
    if writes && key.columns.iter().any(|&id| table.column(id).generation().is_some()) {
        let message = "invalid action for foreign key constraint containing generated column";
        return Err(Error::new(SqlState::SYNTAX_ERROR, message));
    }
    Ok(())
}

fn columns_named(table: &Table, names: &[Node], role: &str) -> Result<Vec<ColumnId>> {
    let find = |name| match table.position_of(name) {
        Some(position) => Ok(table.columns[position].id),
        None => {
            let message = format!("column \"{name}\" {role} does not exist");
            Err(Error::new(SqlState::UNDEFINED_COLUMN, message))
        }
    };
    tree::names(names).into_iter().map(find).collect()
}

fn repeated(columns: &[ColumnId]) -> Option<ColumnId> {
    let mut seen = BTreeSet::new();
    columns.iter().copied().find(|&id| !seen.insert(id))
}

fn timing(deferrable: bool, initially_deferred: bool) -> Timing {
    match (deferrable, initially_deferred) {
        (_, true) => Timing::InitiallyDeferred,
        (true, false) => Timing::InitiallyImmediate,
        (false, false) => Timing::NotDeferrable,
    }
}

fn action(code: &str) -> Action {
    match code {
        "r" => Action::Restrict,
        "c" => Action::Cascade,
        "n" => Action::SetNull,
        "d" => Action::SetDefault,
        _ => Action::Refuse,
    }
}
