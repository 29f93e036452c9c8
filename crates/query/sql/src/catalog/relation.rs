//! The catalog's entries other than tables, and what a name can stand for.

use std::sync::Arc;

use rookery_kv::{ColumnId, SequenceId, SequenceRule};
use rookery_value::{Error, SqlState, Type, Typmod};
use serde::{Deserialize, Serialize};

use super::{Enumeration, Index, InstalledExtension, Object, Oid, Routine, Table, Trigger};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub ty: Type,
    pub counter: SequenceId,
    pub rule: SequenceRule,
    pub cache: i64,
    /// The table and column that it is dropped with.
    pub owner: Option<(Oid, ColumnId)>,
    pub comment: Option<String>,
    /// What was said of it, from format 10. It is kept only to be shown again. `None` follows its table.
    #[serde(skip)]
    pub is_unlogged: Option<bool>,
}

/// To use a view, bind `sql` against [`super::Catalog::as_seen_by`] it, with its `search_path`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub sql: String,
    pub search_path: Vec<String>,
    pub columns: Vec<ViewColumn>,
    pub sources: Vec<ViewSource>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewColumn {
    pub name: String,
    pub ty: Type,
    pub typmod: Typmod,
    pub comment: Option<String>,
}

/// What CREATE TYPE AS makes: a relation that has a row type, and no rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Composite {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub columns: Vec<ViewColumn>,
    pub comment: Option<String>,
}

/// A relation that a view's query names, and what it was called when the view was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSource {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    /// Its columns then. Those of a view are numbered from one.
    pub columns: Vec<(ColumnId, String)>,
    /// Those of them that the query may use, which cannot be dropped or retyped under it.
    pub used: Vec<ColumnId>,
}

/// One row of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Schema(Arc<Schema>),
    Table(Arc<Table>),
    Sequence(Arc<Sequence>),
    View(Arc<View>),
    Enumeration(Arc<Enumeration>),
    // From format 6 on.
    Composite(Arc<Composite>),
    Routine(Arc<Routine>),
    Extension(Arc<InstalledExtension>),
    // From format 7 on.
    Roles(Arc<super::Roles>),
    Security(Arc<super::Security>),
    Collation(Arc<super::DefinedCollation>),
    Domain(Arc<super::Domain>),
    /// From format 13 on.
    Replication(Arc<super::Replication>),
}

/// Whatever has a name within a schema.
#[derive(Clone, Copy, Debug)]
pub enum Relation<'a> {
    Table(&'a Arc<Table>),
    Index(&'a Arc<Table>, &'a Index),
    Sequence(&'a Arc<Sequence>),
    View(&'a Arc<View>),
    Composite(&'a Arc<Composite>),
}

impl ViewSource {
    /// `entry` as it was when the view was made. Newer columns stay, since indexes may refer to
    /// them, but lose their names: see [`super::Column::is_hidden`].
    pub(super) fn recall(&self, entry: &Entry, schema: Oid) -> Entry {
        let name = self.name.clone();
        let name_then = |id: ColumnId| {
            let found = self.columns.iter().find(|column| column.0 == id);
            found.map(|column| column.1.clone()).unwrap_or_default()
        };
        match entry {
            Entry::Table(table) => {
                let mut table = Table { schema, name, ..Table::clone(table) };
                table.columns.iter_mut().for_each(|column| column.name = name_then(column.id));
                // Formulas speak of the present names, and a read can do without them.
                table
                    .indexes
                    .retain(|index| index.predicate.is_none() && index.plain_columns().is_some());
                table.indexes.iter_mut().for_each(|index| index.name.clear());
                Entry::Table(Arc::new(table))
            }
            Entry::View(view) => {
                let mut view = View { schema, name, ..View::clone(view) };
                view.columns.truncate(self.columns.len());
                for (column, then) in view.columns.iter_mut().zip(&self.columns) {
                    column.name.clone_from(&then.1);
                }
                Entry::View(Arc::new(view))
            }
            Entry::Sequence(sequence) => {
                Entry::Sequence(Arc::new(Sequence { schema, name, ..Sequence::clone(sequence) }))
            }
            _ => entry.clone(),
        }
    }
}

impl Entry {
    /// The entries that must go on existing, as they are, for this one to be valid.
    pub fn supports(&self) -> Vec<Oid> {
        let mut all = match self {
            Entry::Schema(_) | Entry::Roles(_) => Vec::new(),
            Entry::Replication(it) => {
                it.publications.values().flat_map(|it| it.members.keys().copied()).collect()
            }
            Entry::Security(it) => vec![it.object, super::Roles::ENTRY],
            Entry::Enumeration(it) => vec![it.schema],
            Entry::Extension(it) => vec![it.schema],
            Entry::Routine(it) => it.parts().chain([it.schema]).collect(),
            Entry::Composite(it) => vec![it.schema],
            Entry::View(it) => vec![it.schema],
            Entry::Domain(it) => [it.value.sequences(), &[it.schema]].concat(),
            Entry::Collation(it) => {
                Vec::from_iter((it.oid >= Oid::FIRST_USER).then_some(it.schema))
            }
            Entry::Sequence(it) => {
                it.owner.iter().map(|owner| owner.0).chain([it.schema]).collect()
            }
            Entry::Table(table) => {
                let of_columns =
                    table.columns.iter().flat_map(|it| it.sequences().iter().chain(&it.domain));
                of_columns
                    .copied()
                    .chain(table.triggers.iter().flat_map(Trigger::uses))
                    .chain([table.schema])
                    .collect()
            }
        };
        all.extend(self.typed_parts().into_iter().filter_map(|(_, ty)| ty.definition().map(Oid)));
        for stored in self.stored_sql() {
            all.extend(stored.pinned().chain(stored.sources().iter().map(|source| source.oid)));
        }
        all
    }

    /// The types that it is declared with, each with what must be dropped if that type is.
    pub fn typed_parts(&self) -> Vec<(Object, Type)> {
        let oid = self.oid();
        match self {
            Entry::Table(table) if table.materialized.is_some() => {
                table.columns.iter().map(|it| (Object::Table(oid), it.ty)).collect()
            }
            Entry::Table(table) => {
                table.columns.iter().map(|it| (Object::Column(oid, it.id), it.ty)).collect()
            }
            Entry::View(view) => view.columns.iter().map(|it| (Object::View(oid), it.ty)).collect(),
            Entry::Composite(own) => own
                .columns
                .iter()
                .enumerate()
                .map(|(at, it)| (Object::Attribute(oid, at), it.ty))
                .collect(),
            Entry::Domain(domain) => vec![(Object::Domain(oid), domain.value.ty)],
            Entry::Routine(routine) => routine
                .types()
                .filter_map(|ty| Some((Object::Routine(oid), ty.concrete()?)))
                .collect(),
            _ => Vec::new(),
        }
    }

    /// The names that it takes, each with the schema that it is in.
    pub fn names(&self) -> Vec<(Oid, &str)> {
        match self {
            Entry::Schema(schema) => vec![(Oid::HEAD, &schema.name)],
            Entry::Enumeration(it) => vec![(it.schema, &it.name)],
            Entry::Routine(it) => vec![(it.schema, &it.name)],
            Entry::Extension(it) => vec![(Oid::HEAD, &it.name)],
            Entry::Domain(it) => vec![(it.schema, &it.name)],
            Entry::Collation(it) => vec![(Oid::HEAD, &it.name)],
            _ => self.relations().map(|it| (it.schema(), it.name())).collect(),
        }
    }

    pub fn oid(&self) -> Oid {
        match self {
            Entry::Schema(schema) => schema.oid,
            Entry::Table(table) => table.oid,
            Entry::Sequence(sequence) => sequence.oid,
            Entry::View(view) => view.oid,
            Entry::Enumeration(enumeration) => enumeration.oid,
            Entry::Composite(composite) => composite.oid,
            Entry::Routine(routine) => routine.oid,
            Entry::Extension(extension) => extension.oid,
            Entry::Domain(it) => it.oid,
            Entry::Collation(it) => it.oid,
            Entry::Roles(_) => super::Roles::ENTRY,
            Entry::Replication(_) => super::Replication::ENTRY,
            Entry::Security(it) => super::Security::entry_of(it.object),
        }
    }

    /// Those that the system's tables list.
    pub fn shown_relations(&self) -> impl Iterator<Item = Relation<'_>> {
        self.relations().filter(
            |it| !matches!(it, Relation::Index(_, index) if index.sort_key_version.is_some()),
        )
    }

    /// The relation that it is, if any, and then its indexes.
    pub fn relations(&self) -> impl Iterator<Item = Relation<'_>> {
        let (own, table) = match self {
            Entry::Schema(_)
            | Entry::Enumeration(_)
            | Entry::Roles(_)
            | Entry::Replication(_)
            | Entry::Security(_)
            | Entry::Domain(_)
            | Entry::Collation(_)
            | Entry::Routine(_)
            | Entry::Extension(_) => (None, None),
            Entry::Composite(composite) => (Some(Relation::Composite(composite)), None),
            Entry::Table(table) => (Some(Relation::Table(table)), Some(table)),
            Entry::Sequence(sequence) => (Some(Relation::Sequence(sequence)), None),
            Entry::View(view) => (Some(Relation::View(view)), None),
        };
        let indexes = table
            .into_iter()
            .flat_map(|table| table.indexes.iter().map(move |index| Relation::Index(table, index)));
        own.into_iter().chain(indexes)
    }
}

impl<'a> Relation<'a> {
    pub fn oid(self) -> Oid {
        match self {
            Relation::Index(_, index) => index.oid,
            _ => self.entry(),
        }
    }

    /// The entry that holds it, which is the one to lock.
    pub fn entry(self) -> Oid {
        match self {
            Relation::Table(table) | Relation::Index(table, _) => table.oid,
            Relation::Sequence(sequence) => sequence.oid,
            Relation::View(view) => view.oid,
            Relation::Composite(composite) => composite.oid,
        }
    }

    pub fn schema(self) -> Oid {
        match self {
            Relation::Table(table) | Relation::Index(table, _) => table.schema,
            Relation::Sequence(sequence) => sequence.schema,
            Relation::View(view) => view.schema,
            Relation::Composite(composite) => composite.schema,
        }
    }

    pub fn name(self) -> &'a str {
        match self {
            Relation::Table(table) => &table.name,
            Relation::Index(_, index) => &index.name,
            Relation::Sequence(sequence) => &sequence.name,
            Relation::View(view) => &view.name,
            Relation::Composite(composite) => &composite.name,
        }
    }

    /// The query that defines it, if it is a view or a materialized one.
    pub fn view(self) -> Option<&'a Arc<View>> {
        match self {
            Relation::View(view) => Some(view),
            Relation::Table(table) => table.materialized.as_ref().map(|own| &own.view),
            _ => None,
        }
    }

    /// The error for using it where `wanted`, such as "a table", is needed.
    pub fn is_not(self, wanted: &str) -> Error {
        Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not {wanted}", self.name()))
    }

    /// The word for it in messages.
    pub fn kind(self) -> &'static str {
        match self {
            Relation::Table(table) if table.materialized.is_some() => "materialized view",
            Relation::Table(_) => "table",
            Relation::Index(..) => "index",
            Relation::Sequence(_) => "sequence",
            Relation::View(_) => "view",
            Relation::Composite(_) => "type",
        }
    }
}
