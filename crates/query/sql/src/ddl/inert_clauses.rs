//! UNLOGGED, REPLICA IDENTITY, CLUSTER ON and NO INHERIT. They change nothing here but the change stream, and are
//! held to PostgreSQL's rules, so that a dump with them restores there.

use std::collections::BTreeSet;

use rookery_syntax::ast::{self, AlterTableType as Kind, NodeEnum};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use crate::catalog::{
    Entry, Index, InertClauses, Method, Oid, Relation, ReplicaIdentity, Table, Timing,
};
use crate::tree;

impl Editor<'_, '_> {
    /// Does a command if it sets one of these, and says whether it did.
    pub(super) fn set_inert_clause(
        &mut self,
        oid: Oid,
        command: &ast::AlterTableCmd,
    ) -> Result<bool> {
        let kind = command.subtype();
        let is_of_log = matches!(kind, Kind::AtSetLogged | Kind::AtSetUnLogged);
        let is_of_order = matches!(kind, Kind::AtClusterOn | Kind::AtDropCluster);
        let mut clauses = match self.relation(oid) {
            _ if !is_of_log && !is_of_order && kind != Kind::AtReplicaIdentity => return Ok(false),
            other if is_of_log && self.is_temporary(other.schema()) => {
                let message = format!(
                    "cannot change logged status of table \"{}\" because it is temporary",
                    other.name()
                );
                return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
            Relation::Sequence(_) if is_of_log => {
                self.set_sequence_unlogged(oid, Some(kind == Kind::AtSetUnLogged));
                return Ok(true);
            }
            Relation::Table(table) if is_of_order || table.materialized.is_none() => {
                table.clauses.clone()
            }
            other => return Err(other.is_not("a table")),
        };
        match (kind, tree::inner(&command.def)) {
            (_, Some(NodeEnum::ReplicaIdentityStmt(identity))) => {
                clauses.replica_identity = match &*identity.identity_type {
                    "d" => ReplicaIdentity::Default,
                    "n" => ReplicaIdentity::Nothing,
                    "f" => ReplicaIdentity::Full,
                    _ => {
                        let (table, index) = self.index_of(oid, &identity.name)?;
                        admit_replica_identity(table, index)?;
                        ReplicaIdentity::Index(index.oid)
                    }
                }
            }
            (Kind::AtClusterOn, _) => {
                let (_, index) = self.index_of(oid, &command.name)?;
                admit_clustering(index)?;
                clauses.clustered_on = Some(index.oid);
            }
            (Kind::AtDropCluster, _) => clauses.clustered_on = None,
            _ if clauses.is_unlogged == (kind == Kind::AtSetUnLogged) => {}
            _ if self
                .catalog
                .replication()
                .publications
                .values()
                .any(|it| it.members.contains_key(&oid)) =>
            {
                let message = format!(
                    "cannot change table \"{}\" to unlogged because it is part of a publication",
                    self.relation(oid).name()
                );
                return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
            _ => {
                clauses.is_unlogged = !clauses.is_unlogged;
                let owned =
                    self.catalog.sequences().filter(|it| it.owner.is_some_and(|it| it.0 == oid));
                for sequence in Vec::from_iter(owned.map(|it| it.oid)) {
                    self.set_sequence_unlogged(sequence, None);
                }
            }
        }
        self.change_clauses(oid, |it| *it = clauses);
        Ok(true)
    }

    pub(super) fn set_sequence_unlogged(&mut self, sequence: Oid, is_unlogged: Option<bool>) {
        self.change_sequence(sequence, |it| it.is_unlogged = is_unlogged);
    }

    pub(super) fn change_clauses(&mut self, table: Oid, change: impl FnOnce(&mut InertClauses)) {
        self.change_table(table, |table| change(&mut table.clauses));
    }

    pub(super) fn admit_inert_clauses(&self, changed: &BTreeSet<Oid>) -> Result<()> {
        let invalid = |message| Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        for &oid in changed {
            let Some(Entry::Table(table)) = self.catalog.entry(oid) else { continue };
            let children = table
                .clauses
                .is_unlogged
                .then(|| self.catalog.references_to(oid))
                .into_iter()
                .flatten();
            for (child, key) in children.chain(table.foreign_keys.iter().map(|key| (table, key))) {
                let parent = self.catalog.table(key.parent);
                if parent.clauses.is_unlogged && !child.clauses.is_unlogged {
                    return invalid(format!(
                        "logged table \"{}\" cannot reference unlogged table \"{}\"",
                        child.name, parent.name
                    ));
                }
            }
            let identity = table
                .indexes
                .iter()
                .filter(|it| table.clauses.replica_identity == ReplicaIdentity::Index(it.oid));
            if let Some(column) =
                identity.flat_map(Index::inputs).map(|id| table.column(id)).find(|it| !it.not_null)
            {
                return invalid(format!(
                    "column \"{}\" is in index used as replica identity",
                    column.name
                ));
            }
        }
        Ok(())
    }

    fn index_of(&self, table: Oid, name: &str) -> Result<(&Table, &Index)> {
        let relation = self.relation(table);
        match self.relation_in(relation.schema(), name) {
            Some(Relation::Index(owner, index)) if owner.oid == table => Ok((owner, index)),
            Some(other) => {
                Err(other.is_not(&format!("an index for table \"{}\"", relation.name())))
            }
            None => {
                let message =
                    format!("index \"{name}\" for table \"{}\" does not exist", relation.name());
                Err(Error::new(SqlState::UNDEFINED_OBJECT, message))
            }
        }
    }
}

fn admit_clustering(index: &Index) -> Result<()> {
    if index.method != Method::Btree || index.predicate.is_some() {
        return Err(Error::unsupported("clustering on this kind of index"));
    }
    Ok(())
}

fn admit_replica_identity(table: &Table, index: &Index) -> Result<()> {
    let is_total = index.predicate.is_none() && index.timing() == Timing::NotDeferrable;
    match index.plain_columns().filter(|_| is_total) {
        Some(columns) if index.unique && columns.iter().all(|&id| table.column(id).not_null) => {
            Ok(())
        }
        None if index.unique => {
            Err(Error::unsupported("a partial, deferrable or expression index as replica identity"))
        }
        _ => {
            let message = format!(
                "index \"{}\" cannot be a replica identity: it must be unique, and its columns NOT NULL",
                index.name
            );
            Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
        }
    }
}
