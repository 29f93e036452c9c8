//! What SQL has to do with the change stream: the messages that writers record for it (`write/capture.rs`), and
//! what a statement can ask of its slots. How those are kept is the business of whoever implements [`Slots`].

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use rookery_kv::{ColumnId, Transaction, cells};
use rookery_runtime::format::{self, Format, FormatError};
use rookery_value::{Error, Lsn, Result, SqlState, Type, Typmod, Value, cell};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::Cache;
pub use crate::catalog::Actions;
use crate::catalog::{Catalog, Oid, Replication};
pub use crate::ddl::CaptureStep;

pub const PLUGIN: &str = "pgoutput";
const SLOT_NAME_BYTES_MAX: usize = 63;
/// The [`Relation`] of this oid is no table's, and has no changes. It lists publications that are giving up their names.
pub const FAREWELL: Oid = Replication::ENTRY;

/// By publication, its tables. Each has the oid that was drawn as it became a member, and a later one has a higher oid.
pub type Memberships = BTreeMap<String, BTreeMap<Oid, Oid>>;

/// From format 13. A transaction's messages need nothing else to be understood, so no former catalog is kept.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
pub enum Message<'a> {
    /// An encoded [`Relation`]. It comes before the transaction's first change of that table, and again if it has changed.
    Relation(Oid, &'a Bytes),
    /// Each row is read by [`Relation::values`].
    Insert {
        table: Oid,
        new: &'a Bytes,
    },
    /// There is no old row if the identity's columns are as they were.
    Update {
        table: Oid,
        old: Option<&'a Bytes>,
        new: &'a Bytes,
    },
    Delete {
        table: Oid,
        old: &'a Bytes,
    },
    Truncate {
        tables: Vec<Oid>,
        cascades: bool,
        restarts: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Relation {
    pub schema: String,
    pub name: String,
    /// `pg_class.relreplident`.
    pub identity: u8,
    /// As in PostgreSQL 15, generated ones are left out.
    pub columns: Vec<Column>,
    pub publications: Vec<(String, Actions, Option<StandIn>)>,
}

/// The partitioned table as whose a subtable's changes go out. All of a tree have their columns in the order of its root.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StandIn {
    /// If a consumer's publications differ, the highest counts.
    pub height: u32,
    pub oid: Oid,
    pub schema: String,
    pub name: String,
}

#[derive(Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub is_identity: bool,
    /// That of its domain, if it has one.
    pub type_oid: u32,
    pub typmod: Typmod,
    /// The schema and the name of a type that is not built in. Of a domain, those of the type beneath it.
    pub type_path: Option<(String, String)>,
    pub ty: Type,
}

/// The cell of a row's value at this position. A second one says that the value is only known as text.
pub(crate) fn cell_id(position: usize, is_text: bool) -> ColumnId {
    ColumnId(2 * position as u16 + u16::from(is_text))
}

impl Relation {
    /// From format 15 on, it is followed by the id of each of its publications, which no rename changes.
    pub fn decode(bytes: &[u8]) -> std::result::Result<(Relation, Vec<Oid>), FormatError> {
        match Format::of(bytes)? >= Format::FIFTEEN {
            true => format::decode(bytes),
            false => Ok((format::decode(bytes)?, Vec::new())),
        }
    }

    /// One for each column, with its type. That is `None` for one that was recorded as text, since it has names in it.
    pub fn values<'a>(
        &'a self,
        row: &'a [u8],
    ) -> impl Iterator<Item = Result<(Value, Option<Type>)>> + 'a {
        let mut cells = cells::Finder::new(row);
        self.columns.iter().enumerate().map(move |(at, column)| {
            Ok(match [false, true].map(|is_text| cells.find(cell_id(at, is_text)).flatten()) {
                [Some(bytes), _] => (cell::decode(bytes, column.ty)?, Some(column.ty)),
                [_, Some(text)] => (cell::decode(text, Type::Text)?, None),
                _ => (Value::Null, None),
            })
        })
    }
}

/// The slots of one database. No rollback undoes what is done to them.
pub trait Slots {
    fn slots(&mut self) -> BoxFuture<'_, Result<Vec<SlotStatus>>>;

    /// Gives the position at which it begins.
    fn create_slot<'a>(&'a mut self, name: &'a str, role: Oid) -> BoxFuture<'a, Result<Lsn>>;

    fn drop_slot<'a>(&'a mut self, name: &'a str, role: Oid) -> BoxFuture<'a, Result<()>>;

    /// Gives the position that it then has.
    fn advance_slot<'a>(
        &'a mut self,
        name: &'a str,
        role: Oid,
        to: Lsn,
    ) -> BoxFuture<'a, Result<Lsn>>;

    /// It is after every commit that has been acknowledged, and before any that has yet to begin.
    fn present_position(&mut self, role: Oid) -> BoxFuture<'_, Result<Lsn>>;
}

#[derive(Serialize, Deserialize)]
pub struct SlotStatus {
    pub name: String,
    pub is_temporary: bool,
    pub active_pid: Option<i32>,
    /// Both are `None` while it is being made. The first is, too, once it is lost.
    pub restart: Option<Lsn>,
    pub confirmed: Option<Lsn>,
    pub is_lost: bool,
    /// How much more the backlog may take.
    pub safe_bytes: u64,
}

pub fn admit_slot(name: &str, plugin: &str) -> Result<()> {
    let is_plain = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_';
    let (state, fault) = match name.len() {
        0 => (SqlState::INVALID_NAME, "is too short"),
        length if length > SLOT_NAME_BYTES_MAX => (SqlState::NAME_TOO_LONG, "is too long"),
        _ if !name.bytes().all(is_plain) => (SqlState::INVALID_NAME, "contains invalid character"),
        _ if plugin == PLUGIN => return Ok(()),
        _ => {
            let refusal = Error::unsupported(format!("the output plugin \"{plugin}\""));
            return Err(refusal.with_hint("Use pgoutput."));
        }
    };
    Err(Error::new(state, format!("replication slot name \"{name}\" {fault}")))
}

impl Cache {
    /// Fails unless the role may replicate, and these publications exist.
    pub async fn admit_consumer(
        &self,
        kv: &mut dyn Transaction,
        role: Oid,
        publications: &[String],
    ) -> Result<()> {
        let catalog = &self.current(kv).await?.catalog;
        if !catalog.may_replicate(role) {
            return Err(crate::role::denied(
                "must be the database's owner or a replication role to use replication slots",
            ));
        }
        require_publications(catalog, publications)
    }

    /// All that there are. It fails unless the `wanted` ones are among them.
    pub async fn publications(
        &self,
        kv: &mut dyn Transaction,
        wanted: &[String],
    ) -> Result<Vec<(String, Oid)>> {
        let catalog = &self.current(kv).await?.catalog;
        require_publications(catalog, wanted)?;
        Ok(catalog.replication().publications.iter().map(|it| (it.0.clone(), it.1.oid)).collect())
    }

    /// Those of the `wanted` publications, and of those that are empty.
    pub async fn memberships(
        &self,
        kv: &mut dyn Transaction,
        wanted: &[String],
    ) -> Result<Memberships> {
        let catalog = &self.current(kv).await?.catalog;
        let all = catalog.replication().publications.iter();
        let empty = all.filter(|it| !it.1.has_all_tables && it.1.members.is_empty());
        let mut memberships = Memberships::from_iter(empty.map(|it| (it.0.clone(), [].into())));
        for table in catalog.tables() {
            let line = catalog.ancestors(table.oid).map(|it| &**it).chain([&**table]);
            let line = Vec::from_iter(line.flat_map(|it| [it.oid, it.schema]));
            for it in catalog.publications_of(table) {
                if let Some(name) = wanted.iter().find(|name| *name == it.name) {
                    let since = line.iter().filter_map(|oid| it.publication.members.get(oid)).min();
                    let since = *since.unwrap_or(&it.publication.oid);
                    memberships.entry(name.clone()).or_default().insert(table.oid, since);
                }
            }
        }
        Ok(memberships)
    }

    /// See [`crate::catalog::Replication::capture`].
    pub async fn capture(&self, kv: &mut dyn Transaction) -> Result<Option<u64>> {
        Ok(self.current(kv).await?.catalog.replication().capture)
    }
}

fn require_publications(catalog: &Catalog, wanted: &[String]) -> Result<()> {
    let missing = wanted.iter().find(|it| !catalog.replication().publications.contains_key(*it));
    missing.map_or(Ok(()), |name| Err(no_such_publication(name)))
}

pub fn no_such_publication(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("publication \"{name}\" does not exist"))
}
