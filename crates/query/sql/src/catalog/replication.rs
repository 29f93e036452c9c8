//! What a database says about its change stream. All of it is one entry, from format 13.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Catalog, Entry, Index, Oid, ReplicaIdentity, Roles, Table, Timing, is_temporary};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replication {
    pub publications: BTreeMap<String, Publication>,
    /// The roles that have REPLICATION, besides the database's owner.
    pub replicators: BTreeSet<Oid>,
    /// Set while writers record their changes of published tables. Each new slot gives it another value.
    pub capture: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub oid: Oid,
    pub owner: Oid,
    pub actions: Actions,
    pub has_all_tables: bool,
    pub is_via_root: bool,
    /// Its tables and its schemas, each with the oid of its membership.
    pub members: BTreeMap<Oid, Oid>,
    pub comment: Option<String>,
}

/// How a publication has a table.
pub(crate) struct Coverage<'a> {
    pub name: &'a str,
    pub publication: &'a Publication,
    /// The partitioned table as whose its changes go out, after the number of those between them.
    pub stand_in: Option<(usize, &'a Table)>,
}

impl Coverage<'_> {
    /// Whether a consumer hears the table's name.
    pub fn lists(&self, table: &Table) -> bool {
        self.stand_in.is_none() && (self.publication.is_via_root || !table.is_partitioned())
    }
}

/// A set of the kinds of change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actions(u8);

impl Actions {
    pub const INSERT: Actions = Actions(1);
    pub const UPDATE: Actions = Actions(2);
    pub const DELETE: Actions = Actions(4);
    pub const TRUNCATE: Actions = Actions(8);
    pub const NAMED: [(&str, Actions); 4] = [
        ("insert", Actions::INSERT),
        ("update", Actions::UPDATE),
        ("delete", Actions::DELETE),
        ("truncate", Actions::TRUNCATE),
    ];

    pub fn has(self, action: Actions) -> bool {
        self.0 & action.0 != 0
    }
}

impl FromIterator<Actions> for Actions {
    fn from_iter<I: IntoIterator<Item = Actions>>(all: I) -> Actions {
        Actions(all.into_iter().fold(0, |set, it| set | it.0))
    }
}

impl Replication {
    pub const ENTRY: Oid = Oid(6104);
}

static NONE: Replication =
    Replication { publications: BTreeMap::new(), replicators: BTreeSet::new(), capture: None };

impl Table {
    /// The index whose columns name a row in the stream, unless all of them do, or none.
    pub fn identity_index(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| match self.clauses.replica_identity {
            ReplicaIdentity::Default => {
                index.is_primary() && index.timing() == Timing::NotDeferrable
            }
            ReplicaIdentity::Index(oid) => index.oid == oid,
            ReplicaIdentity::Nothing | ReplicaIdentity::Full => false,
        })
    }
}

impl Catalog {
    pub fn replication(&self) -> &Replication {
        if let Some(Entry::Replication(it)) = self.entry(Replication::ENTRY) { it } else { &NONE }
    }

    pub fn may_replicate(&self, role: Oid) -> bool {
        role == Roles::OWNER || self.replication().replicators.contains(&role)
    }

    pub(crate) fn is_publishable(&self, table: &Table) -> bool {
        table.materialized.is_none()
            && !table.clauses.is_unlogged
            && !is_temporary(&self.schema(table.schema).name)
    }

    /// Those that cover the table, or one above it.
    pub(crate) fn publications_of(&self, table: &Table) -> Vec<Coverage<'_>> {
        let all = self.replication().publications.iter().filter(|_| self.is_publishable(table));
        all.filter_map(|(name, publication)| {
            let covers = |it: &Table| {
                let is_member = |oid| publication.members.contains_key(oid);
                publication.has_all_tables || is_member(&it.oid) || is_member(&it.schema)
            };
            let above = self.ancestors(table.oid).map(|it| &**it).enumerate();
            let top = above.filter(|it| covers(it.1)).last();
            let stand_in = top.filter(|_| publication.is_via_root);
            (top.is_some() || covers(table)).then_some(Coverage { name, publication, stand_in })
        })
        .collect()
    }

    /// The tables whose writers record something else in `after`.
    pub(crate) fn captured_differently(&self, after: &Catalog) -> Vec<Oid> {
        let captured = |catalog: &Catalog, oid| match catalog.entry(oid) {
            Some(Entry::Table(table)) if catalog.replication().capture.is_some() => {
                let all = catalog.publications_of(table).into_iter();
                all.map(|it| {
                    (
                        it.name.to_owned(),
                        it.publication.actions,
                        it.publication.is_via_root,
                        it.stand_in.map(|it| it.0),
                    )
                })
                .collect()
            }
            _ => Vec::new(),
        };
        let tables = self.tables().map(|table| table.oid);
        tables.filter(|&oid| captured(self, oid) != captured(after, oid)).collect()
    }

    /// Takes what has been dropped out of the publications.
    pub(crate) fn forget_unpublished(&mut self) {
        let is_gone = |member: &Oid| self.entry(*member).is_none();
        if self.replication().publications.values().any(|it| it.members.keys().any(is_gone)) {
            let mut rest = self.replication().clone();
            rest.publications.values_mut().for_each(|it| it.members.retain(|oid, _| !is_gone(oid)));
            self.put(Entry::Replication(Arc::new(rest)));
        }
    }
}
