//! Recording a published table's changes for the change stream, while the database has a slot.
//!
//! The log has only the columns that an update sets, and no log is in the stream's order. So whole rows are formed
//! here, where they are locked. An update of such a table therefore reads every column, and so waits for a writer of any.

use std::sync::Arc;

use rookery_kv::{ColumnSet, cells};
use rookery_runtime::format::{self, Format};
use rookery_value::{Error, Result, SqlState, Type, Value, cell};
use serde_bytes::Bytes;

use super::{TableWriter, columns_at};
use crate::Context;
use crate::catalog::{Actions, Catalog, Oid, ReplicaIdentity, Table};
use crate::error::KvResult;
use crate::expr::is_identical;
use crate::stream::{Column, FAREWELL, Message, Relation, StandIn, cell_id};
use crate::system::{Names, has_names};

/// PostgreSQL describes the types from this oid on to a consumer.
const FIRST_DESCRIBED_TYPE: u32 = 10_000;

/// What a table's publications ask of its writers.
#[derive(Default)]
pub struct Publishing {
    actions: Actions,
    has_identity: bool,
    capture: Option<Box<Capture>>,
}

struct Capture {
    table: Oid,
    /// An encoded [`Relation`], before format 15 and from then on.
    relations: [Arc<[u8]>; 2],
    /// The position and the type of each of its columns, and whether that is in the identity.
    columns: Vec<(usize, Type, bool)>,
    has_full_identity: bool,
}

/// The relations that a transaction's messages have described so far.
#[derive(Default)]
pub struct Described {
    relations: Vec<(Oid, Arc<[u8]>)>,
    pub has_recorded: bool,
}

impl Described {
    /// After a rollback to a savepoint.
    pub fn forget(&mut self) {
        self.relations.clear();
    }
}

impl Publishing {
    pub fn of(catalog: &Catalog, table: &Table) -> Publishing {
        let publications = catalog.publications_of(table);
        let is_captured = !publications.is_empty() && catalog.replication().capture.is_some();
        Publishing {
            actions: publications.iter().map(|it| it.publication.actions).collect(),
            has_identity: table.is_partitioned()
                || table.clauses.replica_identity == ReplicaIdentity::Full
                || table.identity_index().is_some(),
            capture: is_captured.then(|| Box::new(Capture::of(catalog, table))),
        }
    }

    fn capture(&self, action: Actions) -> Option<&Capture> {
        self.capture.as_deref().filter(|_| self.actions.has(action))
    }

    /// They are recorded, or refused.
    pub fn heeds_updates(&self) -> bool {
        self.actions.has(Actions::UPDATE) && (self.capture.is_some() || !self.has_identity)
    }

    pub fn captures(&self, action: Actions) -> bool {
        self.capture(action).is_some()
    }
}

impl Capture {
    fn of(catalog: &Catalog, table: &Table) -> Capture {
        let has_full_identity = table.clauses.replica_identity == ReplicaIdentity::Full;
        let (key, names) = (table.identity_index(), Names::of_stored_text(catalog, &[]));
        let (mut columns, mut described) = (Vec::new(), Vec::new());
        let root = catalog.table(catalog.root_of(table.oid));
        let mut ordered = Vec::from_iter(
            table.columns.iter().enumerate().filter(|it| it.1.generation().is_none()),
        );
        if root.oid != table.oid {
            ordered
                .sort_by_cached_key(|own| root.columns.iter().position(|it| it.name == own.1.name));
        }
        for (at, column) in ordered {
            let is_identity =
                has_full_identity || key.is_some_and(|it| it.inputs().any(|id| id == column.id));
            let type_oid = column.domain.map_or(column.ty.oid(), |it| it.0);
            let type_path = (type_oid >= FIRST_DESCRIBED_TYPE).then(|| {
                let (schema, name) = names.type_path(column.ty);
                let own = catalog.entry(schema).map(|_| catalog.schema(schema).name.clone());
                (own.unwrap_or_default(), name)
            });
            let typmod = if column.domain.is_some() { Default::default() } else { column.typmod };
            let (name, ty) = (column.name.clone(), column.ty);
            described.push(Column { name, is_identity, type_oid, typmod, type_path, ty });
            columns.push((at, ty, is_identity));
        }
        let stand_in = |(height, it): (usize, &Table)| {
            let (schema, name) = (catalog.schema(it.schema).name.clone(), it.name.clone());
            StandIn { height: height as u32, oid: it.oid, schema, name }
        };
        let publications = catalog.publications_of(table);
        let publications =
            publications.iter().filter(|it| it.lists(table) || !table.is_partitioned());
        let ids = Vec::from_iter(publications.clone().map(|it| it.publication.oid));
        let relation = Relation {
            schema: catalog.schema(table.schema).name.clone(),
            name: table.name.clone(),
            identity: match table.clauses.replica_identity {
                ReplicaIdentity::Default => b'd',
                ReplicaIdentity::Nothing => b'n',
                ReplicaIdentity::Full => b'f',
                ReplicaIdentity::Index(_) => b'i',
            },
            columns: described,
            publications: publications
                .map(|it| (it.name.to_owned(), it.publication.actions, it.stand_in.map(stand_in)))
                .collect(),
        };
        let relations = [
            format::encode_in(Format::THIRTEEN, &relation).into(),
            format::encode_in(Format::FIFTEEN, &(relation, ids)).into(),
        ];
        Capture { table: table.oid, relations, columns, has_full_identity }
    }

    fn row(&self, context: &Context<'_>, values: &[Value], only_identity: bool) -> Vec<u8> {
        let (mut row, mut bytes) = (Vec::new(), Vec::new());
        for (place, &(at, ty, is_identity)) in self.columns.iter().enumerate() {
            if values[at].is_null() || only_identity && !is_identity {
                continue;
            }
            bytes.clear();
            let is_text = has_names(&values[at], ty);
            match is_text {
                true => context.write_portable_text(&values[at], ty, &mut bytes),
                false => cell::encode(&values[at], &mut bytes),
            }
            cells::push(&mut row, (cell_id(place, is_text), Some(&bytes)));
        }
        row
    }

    async fn describe(&self, context: &mut Context<'_>) -> Result<()> {
        let relation = &self.relations[usize::from(context.session.format() >= Format::FIFTEEN)];
        let known = &mut context.state.described.relations;
        match known.binary_search_by_key(&self.table, |it| it.0) {
            Ok(at) if known[at].1 == *relation => return Ok(()),
            Ok(at) => known[at].1 = relation.clone(),
            Err(at) => known.insert(at, (self.table, relation.clone())),
        }
        record(context, &Message::Relation(self.table, Bytes::new(relation))).await
    }
}

async fn record(context: &mut Context<'_>, message: &Message<'_>) -> Result<()> {
    context.state.described.has_recorded = true;
    context.kv.record_change(format::encode_in(Format::THIRTEEN, message)).await.sql()
}

impl TableWriter {
    /// The columns that must be read in order to record such a change of a row.
    pub(super) fn captured_inputs(&self, action: Actions) -> ColumnSet {
        let columns = self.publishing.capture(action).into_iter().flat_map(|it| &it.columns);
        columns_at(
            &self.table,
            columns.filter(|it| it.2 || action != Actions::DELETE).map(|it| it.0),
        )
    }

    /// As in PostgreSQL, whether or not there is a slot.
    pub(super) fn require_identity(&self, action: Actions) -> Result<()> {
        if self.publishing.has_identity || !self.publishing.actions.has(action) {
            return Ok(());
        }
        let (verb, noun, doing) = match action {
            Actions::UPDATE => ("update", "updates", "updating"),
            _ => ("delete from", "deletes", "deleting from"),
        };
        let message = format!(
            "cannot {verb} table \"{}\" because it does not have a replica identity and publishes {noun}",
            self.table.name
        );
        Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(format!(
            "To enable {doing} the table, set REPLICA IDENTITY using ALTER TABLE."
        )))
    }

    /// Call it once the row has been written, and before anything that follows from that.
    pub(super) async fn capture(
        &self,
        context: &mut Context<'_>,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        let capture = self.publishing.capture.as_deref().expect("its changes are captured");
        capture.describe(context).await?;
        let is_needed = |old: &&[Value]| {
            let mut identity = capture.columns.iter().filter(|it| it.2);
            capture.has_full_identity
                || new.is_none_or(|new| identity.any(|it| !is_identical(&old[it.0], &new[it.0])))
        };
        let old_row = old.filter(is_needed).map(|it| capture.row(context, it, true));
        let new_row = new.map(|it| capture.row(context, it, false));
        let [old_row, new_row] = [&old_row, &new_row].map(|it| it.as_deref().map(Bytes::new));
        let table = capture.table;
        let message = match (old_row, new_row) {
            (_, Some(new)) if old.is_none() => Message::Insert { table, new },
            (old, Some(new)) => Message::Update { table, old, new },
            (Some(old), None) => Message::Delete { table, old },
            (None, None) => unreachable!("a change has a row"),
        };
        record(context, &message).await
    }
}

impl Context<'_> {
    /// Records the names that publications have had until now, by which alone an earlier format has recorded changes.
    pub(crate) async fn capture_farewells(&mut self, before: &Catalog) -> Result<()> {
        let (old, new) = (before.replication(), self.catalog().replication());
        let given_up = old.publications.iter().filter(|(name, publication)| {
            new.publications.get(*name).is_none_or(|it| it.oid != publication.oid)
        });
        let (publications, ids): (Vec<_>, Vec<_>) =
            given_up.map(|(name, it)| ((name.clone(), it.actions, None), it.oid)).unzip();
        if ids.is_empty() || old.capture.is_none() || self.session.format() < Format::FIFTEEN {
            return Ok(());
        }
        let (schema, name, identity, columns) = Default::default();
        let relation = Relation { schema, name, identity, columns, publications };
        let encoded = format::encode_in(Format::FIFTEEN, &(relation, ids));
        record(self, &Message::Relation(FAREWELL, Bytes::new(&encoded))).await
    }

    /// For tables that it holds.
    pub(crate) async fn capture_truncation(
        &mut self,
        truncated: impl IntoIterator<Item = Oid>,
        cascades: bool,
        restarts: bool,
    ) -> Result<()> {
        let (catalog, mut tables) = (self.catalog().clone(), Vec::new());
        for oid in Vec::from_iter(truncated) {
            if let Some(capture) =
                Publishing::of(&catalog, catalog.table(oid)).capture(Actions::TRUNCATE)
            {
                capture.describe(self).await?;
                tables.push(oid);
            }
        }
        if tables.is_empty() {
            return Ok(());
        }
        record(self, &Message::Truncate { tables, cascades, restarts }).await
    }
}
