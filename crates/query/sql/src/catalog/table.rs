//! A table, with its columns, indexes and constraints. All of it is one catalog entry.

use std::sync::Arc;

use rookery_kv::{ColumnId, IndexId};
use rookery_value::{Error, Result, SqlState, Type, Typmod};
use serde::{Deserialize, Serialize};

use super::{Oid, Trigger, View};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// Where the rows are kept: by the key of [`Table::clustered`], or else by a hidden number.
    pub rows: IndexId,
    /// The live columns, by ascending id unless it is [ordered like](Table::ordered_like) another. A row in memory is their values in this order.
    pub columns: Vec<Column>,
    /// Ids start at one and double as PostgreSQL's `attnum`.
    pub next_column: ColumnId,
    pub indexes: Vec<Index>,
    /// By name, which is the order in which PostgreSQL tries them.
    pub checks: Vec<Check>,
    pub foreign_keys: Vec<ForeignKey>,
    pub comment: Option<String>,
    pub on_commit: OnCommit,
    /// Storage parameters, as `name=value`. They are kept only to be shown again.
    pub options: Vec<String>,
    /// Only a materialized view has this.
    pub materialized: Option<Materialized>,
    /// By name, which is the order in which they fire.
    #[serde(skip)]
    pub triggers: Vec<Trigger>,
    #[serde(skip)]
    pub has_row_security: bool,
    /// No earlier build has left an orphan under a foreign key that is called valid.
    #[serde(skip)]
    pub has_checked_keys: bool,
    /// From format 12. `None` until its generated columns have been compared with their formulas.
    #[serde(skip)]
    pub compared: Option<ComparedColumns>,
    /// From format 12. No formula of it has stored a result that PostgreSQL's differs from (CORRECTED-1).
    #[serde(skip)]
    pub has_present_formulas: bool,
    /// It binds the table's owner too.
    #[serde(skip)]
    pub forces_row_security: bool,
    /// By name.
    #[serde(skip)]
    pub policies: Vec<super::RowPolicy>,
    #[serde(skip)]
    pub clauses: InertClauses,
    #[serde(skip)]
    pub logging: super::Logging,
    /// From format 13.
    #[serde(skip)]
    pub partitioning: Option<Arc<super::Partitioning>>,
    /// From format 13.
    #[serde(skip)]
    pub attachment: Option<super::Attachment>,
    /// From format 16. `None` until it has begun.
    #[serde(skip)]
    pub audit: Option<super::Audit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComparedColumns {
    /// The storage that the table had then.
    pub rows: IndexId,
    pub differing: std::collections::BTreeSet<ColumnId>,
}

/// From format 9. What a table says that changes nothing here but its place in the change stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InertClauses {
    pub is_unlogged: bool,
    pub replica_identity: ReplicaIdentity,
    pub clustered_on: Option<Oid>,
    /// The checks that are NO INHERIT.
    pub uninherited: Vec<Oid>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaIdentity {
    #[default]
    Default,
    Nothing,
    Full,
    /// As in PostgreSQL, it outlasts the index.
    Index(Oid),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Materialized {
    /// What the rows are a copy of. It has the table's oid.
    pub view: Arc<View>,
    pub is_populated: bool,
}

/// What becomes of a temporary table when a transaction commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    PreserveRows,
    DeleteRows,
    Drop,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub ty: Type,
    pub typmod: Typmod,
    pub not_null: bool,
    pub default: Option<ColumnDefault>,
    /// The cell of the rows that are older than the column. `None` is NULL.
    pub missing: Option<Vec<u8>>,
    pub comment: Option<String>,
    /// The one that was named.
    pub collation: Option<String>,
    #[serde(skip)]
    pub tuning: Tuning,
    /// `ty` and `typmod` are then those beneath it.
    #[serde(skip)]
    pub domain: Option<Oid>,
    /// From format 12. Some of its rows may have a label of an enum that has been renamed since.
    #[serde(skip)]
    pub has_former_labels: bool,
    #[serde(skip)]
    pub inner_enums: super::labels::InnerEnums,
}

/// What a column says to PostgreSQL's ANALYZE. It is kept only to be shown again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    /// As `name=value`.
    pub options: Vec<String>,
    pub statistics_target: Option<i32>,
}

/// Where a column's value comes from when a statement gives none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnDefault {
    Expression(Formula),
    /// `nextval` of a sequence, as `serial` makes it.
    Sequence(Oid),
    Identity {
        sequence: Oid,
        always: bool,
    },
    /// Computed from the other columns whenever they are written.
    Generated(Formula),
}

/// An expression over one table's row, kept as SQL. Renaming a column rewrites the text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formula {
    /// Column names in it are never qualified.
    pub sql: String,
    pub columns: Vec<ColumnId>,
    /// Those that it names. The text has their oids where it had their names.
    pub sequences: Vec<Oid>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub oid: Oid,
    pub name: String,
    /// Where its entries are kept. For the clustered index, this is the table's `rows`.
    pub entries: IndexId,
    pub parts: Vec<IndexPart>,
    pub include: Vec<ColumnId>,
    pub predicate: Option<Formula>,
    pub unique: bool,
    pub nulls_distinct: bool,
    /// False until every row has its entry. Writers keep it up meanwhile, and nobody reads it.
    pub is_valid: bool,
    /// The constraint of the same name that it enforces.
    pub constraint: Option<KeyConstraint>,
    pub comment: Option<String>,
    pub method: Method,
    pub options: Vec<String>,
    /// Its entries may disagree with its formulas: see [`super::stale`]. The format of its table's row tells.
    #[serde(skip)]
    pub is_stale: bool,
    /// It was built, or has been compared with its table, by a build that computes it as this one does.
    #[serde(skip)]
    pub is_verified: bool,
    /// A concurrent build of it has failed, or is passing over the rows (`crate::ddl::online`). It is not valid, has no entries, and writers ignore it.
    /// PostgreSQL calls that "not ready".
    #[serde(skip)]
    pub is_abandoned: bool,
    /// It is a GIN index with entries: see [`crate::terms`]. Those that were made before format 6 have none.
    #[serde(skip)]
    pub has_terms: bool,
    /// Such a one is being given them. Writers keep it up, and no query reads it, but it counts as valid.
    #[serde(skip)]
    pub is_filling: bool,
    /// Only a companion has it: see `crate::ddl::collation`.
    #[serde(skip)]
    pub sort_key_version: Option<u32>,
    #[serde(skip)]
    pub exclusion: Option<Exclusion>,
}

/// No two rows may be equal in all parts, but for a last one that is a range, in which they may not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    /// Where among the parts the range was written, if there is one.
    pub range_position: Option<u8>,
}

/// What USING asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    Btree,
    /// Ordered all the same.
    Hash,
    Gin,
    /// It could only make a query faster, so it is kept in the schema and gets no entries.
    Brin,
    /// The same, unless it is that of an exclusion constraint. Since format 7.
    Gist,
    /// These two have no entries either, so every search of vectors is exact. Since format 14.
    Hnsw,
    Ivfflat,
}

impl Method {
    /// Each with its oid in `pg_am`, and its name.
    pub const ALL: [(Method, u32, &str); 7] = [
        (Method::Btree, 403, "btree"),
        (Method::Hash, 405, "hash"),
        (Method::Gin, 2742, "gin"),
        (Method::Brin, 3580, "brin"),
        (Method::Gist, 783, "gist"),
        (Method::Hnsw, 15010, "hnsw"),
        (Method::Ivfflat, 15011, "ivfflat"),
    ];

    pub fn oid(self) -> Oid {
        Oid(Method::ALL[self as usize].1)
    }

    pub fn name(self) -> &'static str {
        Method::ALL[self as usize].2
    }

    /// Whether each row has one entry, under the values of the parts.
    pub fn is_ordered(self) -> bool {
        matches!(self, Method::Btree | Method::Hash)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexPart {
    pub source: PartSource,
    pub descending: bool,
    pub nulls_first: bool,
    /// These are kept only to be shown again.
    pub collation: Option<String>,
    pub class: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartSource {
    Column(ColumnId),
    Expression(Formula),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyConstraint {
    pub oid: Oid,
    pub primary: bool,
    pub timing: Timing,
    pub comment: Option<String>,
}

/// When a constraint is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub condition: Formula,
    /// False after `NOT VALID`: older rows may break it.
    pub validated: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub oid: Oid,
    pub name: String,
    pub columns: Vec<ColumnId>,
    pub parent: Oid,
    /// In the order of `columns`.
    pub parent_columns: Vec<ColumnId>,
    /// The parent's unique index on those columns.
    pub parent_index: Oid,
    pub match_full: bool,
    pub on_update: Action,
    pub on_delete: Action,
    /// The columns that `ON DELETE SET NULL` or `SET DEFAULT` sets. Empty means all.
    pub delete_sets: Vec<ColumnId>,
    pub timing: Timing,
    pub validated: bool,
    pub comment: Option<String>,
}

impl ForeignKey {
    /// Whether a change of a parent may write its children.
    pub fn cascades(&self) -> bool {
        [self.on_update, self.on_delete]
            .iter()
            .any(|it| !matches!(it, Action::Refuse | Action::Restrict))
    }
}

/// What happens to the children when their parent's key goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Fails, unless another parent has taken the key by the time of the check.
    Refuse,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

/// A table's constraint of any kind.
#[derive(Clone, Copy)]
pub enum Constraint<'a> {
    Key(&'a Index, &'a KeyConstraint),
    Check(&'a Check),
    Foreign(&'a ForeignKey),
}

impl Table {
    /// One without columns.
    pub(crate) fn new(oid: Oid, schema: Oid, name: &str, rows: IndexId) -> Table {
        let (
            columns,
            indexes,
            checks,
            foreign_keys,
            comment,
            options,
            materialized,
            triggers,
            policies,
        ) = Default::default();
        Table {
            oid,
            schema,
            name: name.into(),
            rows,
            columns,
            next_column: ColumnId(1),
            indexes,
            checks,
            foreign_keys,
            comment,
            on_commit: OnCommit::PreserveRows,
            options,
            materialized,
            triggers,
            has_checked_keys: false,
            compared: None,
            has_present_formulas: false,
            has_row_security: false,
            forces_row_security: false,
            clauses: InertClauses::default(),
            logging: super::Logging::default(),
            partitioning: None,
            attachment: None,
            audit: None,
            policies,
        }
    }

    /// Where a live column's value stands in a row.
    pub fn position(&self, id: ColumnId) -> usize {
        let found = self.columns.binary_search_by_key(&id, |column| column.id);
        let found = found.ok().or_else(|| self.columns.iter().position(|column| column.id == id));
        found.expect("the catalog refers to live columns alone")
    }

    pub fn position_of(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// [`Table::position_of`], or the error for a column that is not there.
    pub fn require(&self, name: &str) -> Result<usize> {
        self.position_of(name).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", self.name);
            Error::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }

    pub fn column(&self, id: ColumnId) -> &Column {
        &self.columns[self.position(id)]
    }

    pub(crate) fn column_mut(&mut self, id: ColumnId) -> &mut Column {
        let position = self.position(id);
        &mut self.columns[position]
    }

    pub(crate) fn index(&self, oid: Oid) -> Option<&Index> {
        self.indexes.iter().find(|index| index.oid == oid)
    }

    pub(crate) fn index_mut(&mut self, oid: Oid) -> &mut Index {
        let found = self.indexes.iter_mut().find(|index| index.oid == oid);
        found.expect("the catalog refers to live indexes alone")
    }

    pub fn primary_key(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.is_primary())
    }

    /// The index whose entries are the rows themselves: a primary key that is not deferrable.
    pub fn clustered(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.entries == self.rows)
    }

    pub(crate) fn has_generated(&self) -> bool {
        self.columns.iter().any(|column| column.generation().is_some())
    }

    /// The indexes that hold every row that they should.
    pub fn valid_indexes(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| index.is_valid)
    }

    /// The indexes whose entries point to rows.
    pub fn secondary(&self) -> impl Iterator<Item = &Index> {
        self.buildable().filter(|index| !index.is_abandoned)
    }

    /// Those, and the abandoned ones.
    pub(crate) fn buildable(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| index.entries != self.rows && index.has_entries())
    }

    /// The indexes that have no entries, and whose formulas may yet refuse a row.
    /// An old GIN index that cannot be filled is not among them, since its table has always taken such rows.
    pub(crate) fn only_computed(&self) -> impl Iterator<Item = &Index> {
        let bare = self.indexes.iter().filter(|it| !it.has_entries() && !it.lacks_terms());
        bare.filter(|it| it.formulas().next().is_some())
    }

    /// Where its rows and its indexes' entries are kept.
    pub fn stores(&self) -> Vec<IndexId> {
        self.secondary().map(|index| index.entries).chain([self.rows]).collect()
    }

    /// Its defaults, generated columns, checks, and the expressions of its indexes and of its partition key.
    pub fn formulas(&self) -> impl Iterator<Item = &Formula> {
        let defaults = self.columns.iter().filter_map(|column| match &column.default {
            Some(ColumnDefault::Expression(formula)) => Some(formula),
            _ => column.generation(),
        });
        let conditions = self.checks.iter().map(|check| &check.condition);
        let key = self.partitioning.iter().flat_map(|it| it.formulas());
        defaults.chain(self.indexes.iter().flat_map(Index::formulas)).chain(conditions).chain(key)
    }

    pub fn constraints(&self) -> impl Iterator<Item = Constraint<'_>> {
        let keys = self
            .indexes
            .iter()
            .filter_map(|index| Some(Constraint::Key(index, index.constraint.as_ref()?)));
        keys.chain(self.checks.iter().map(Constraint::Check))
            .chain(self.foreign_keys.iter().map(Constraint::Foreign))
    }

    pub fn constraint_names(&self) -> impl Iterator<Item = &str> {
        self.constraints().map(Constraint::name)
    }

    /// Those of its indexes, its constraints and its triggers.
    pub(crate) fn part_oids(&self) -> impl Iterator<Item = Oid> {
        self.indexes
            .iter()
            .map(|index| index.oid)
            .chain(self.constraints().map(Constraint::oid))
            .chain(self.triggers.iter().map(|trigger| trigger.oid))
    }
}

impl<'a> Constraint<'a> {
    pub fn oid(self) -> Oid {
        match self {
            Constraint::Key(_, key) => key.oid,
            Constraint::Check(check) => check.oid,
            Constraint::Foreign(key) => key.oid,
        }
    }

    /// What a subtable knows it by: see [`Table::inherited_from`].
    pub fn part(self) -> Oid {
        if let Constraint::Key(index, _) = self { index.oid } else { self.oid() }
    }

    pub fn name(self) -> &'a str {
        match self {
            Constraint::Key(index, _) => &index.name,
            Constraint::Check(check) => &check.name,
            Constraint::Foreign(key) => &key.name,
        }
    }

    pub fn columns(self) -> Vec<ColumnId> {
        match self {
            Constraint::Key(index, _) => index.inputs().collect(),
            Constraint::Check(check) => check.condition.columns.clone(),
            Constraint::Foreign(key) => key.columns.clone(),
        }
    }

    pub fn timing(self) -> Timing {
        match self {
            Constraint::Key(_, key) => key.timing,
            Constraint::Check(_) => Timing::NotDeferrable,
            Constraint::Foreign(key) => key.timing,
        }
    }

    pub fn is_validated(self) -> bool {
        match self {
            Constraint::Key(..) => true,
            Constraint::Check(check) => check.validated,
            Constraint::Foreign(key) => key.validated,
        }
    }

    pub fn comment(self) -> Option<&'a str> {
        match self {
            Constraint::Key(_, key) => key.comment.as_deref(),
            Constraint::Check(check) => check.comment.as_deref(),
            Constraint::Foreign(key) => key.comment.as_deref(),
        }
    }
}

impl Column {
    /// Whether `*` skips it: it is newer than the view through which the table is seen.
    pub fn is_hidden(&self) -> bool {
        self.name.is_empty()
    }

    pub fn generation(&self) -> Option<&Formula> {
        match &self.default {
            Some(ColumnDefault::Generated(formula)) => Some(formula),
            _ => None,
        }
    }

    /// The sequences that its default draws from.
    pub fn sequences(&self) -> &[Oid] {
        match &self.default {
            Some(ColumnDefault::Sequence(sequence) | ColumnDefault::Identity { sequence, .. }) => {
                std::slice::from_ref(sequence)
            }
            Some(ColumnDefault::Expression(formula)) => &formula.sequences,
            _ => &[],
        }
    }
}

impl Index {
    /// A plain index that has no ids yet.
    pub(crate) fn new(name: &str, parts: Vec<IndexPart>) -> Index {
        Index {
            oid: Oid::HEAD,
            name: name.to_owned(),
            entries: IndexId::CATALOG,
            parts,
            include: Vec::new(),
            predicate: None,
            unique: false,
            nulls_distinct: true,
            is_valid: true,
            constraint: None,
            comment: None,
            method: Method::Btree,
            options: Vec::new(),
            is_stale: false,
            is_verified: false,
            is_abandoned: false,
            has_terms: false,
            is_filling: false,
            sort_key_version: None,
            exclusion: None,
        }
    }

    /// For one that is about to be built in full.
    pub(crate) fn set_valid(&mut self) {
        (self.is_valid, self.is_abandoned, self.is_stale) = (true, false, false);
    }

    pub fn has_entries(&self) -> bool {
        self.method.is_ordered() || self.has_terms || self.exclusion.is_some()
    }

    /// Whether every row has the entries that it should.
    pub fn is_complete(&self) -> bool {
        self.is_valid && !self.is_filling
    }

    /// Whether it is a GIN index that has yet to be given all its entries.
    pub(crate) fn lacks_terms(&self) -> bool {
        self.method == Method::Gin && (!self.has_terms || self.is_filling)
    }

    /// Whether its entries are its table's rows.
    pub(crate) fn clusters(&self) -> bool {
        self.is_primary() && self.timing() == Timing::NotDeferrable
    }

    /// For one that is getting new storage.
    pub(crate) fn adopt(&mut self) {
        self.has_terms |= self.method == Method::Gin;
        (self.is_filling, self.is_verified) = (false, true);
        self.sort_key_version = self.sort_key_version.map(|_| rookery_function::SORT_KEY_VERSION);
    }

    /// Those whose values its keys begin with.
    pub fn key_parts(&self) -> &[IndexPart] {
        if self.method.is_ordered() { &self.parts } else { &[] }
    }

    pub fn is_primary(&self) -> bool {
        self.constraint.as_ref().is_some_and(|constraint| constraint.primary)
    }

    pub fn timing(&self) -> Timing {
        self.constraint.as_ref().map_or(Timing::NotDeferrable, |constraint| constraint.timing)
    }

    /// Whether the parts alone are the key of an entry, so that one `get` finds it. If not, the
    /// row's key follows them. A deferrable constraint holds duplicates for a while.
    pub fn is_keyed_by_parts(&self, some_part_is_null: bool) -> bool {
        self.unique
            && self.timing() == Timing::NotDeferrable
            && !(some_part_is_null && self.nulls_distinct)
    }

    /// The columns of the parts, unless one is an expression.
    pub fn plain_columns(&self) -> Option<Vec<ColumnId>> {
        self.parts.iter().map(IndexPart::column).collect()
    }

    /// Its expressions and its predicate.
    pub fn formulas(&self) -> impl Iterator<Item = &Formula> {
        let computed = self.parts.iter().filter_map(|part| match &part.source {
            PartSource::Expression(formula) => Some(formula),
            PartSource::Column(_) => None,
        });
        computed.chain(&self.predicate)
    }

    /// The columns that decide whether a row has an entry, and where. Some may repeat.
    pub fn inputs(&self) -> impl Iterator<Item = ColumnId> {
        let parts = self.parts.iter().flat_map(|part| match &part.source {
            PartSource::Column(column) => std::slice::from_ref(column),
            PartSource::Expression(formula) => &formula.columns,
        });
        parts.chain(self.predicate.iter().flat_map(|predicate| &predicate.columns)).copied()
    }
}

impl Formula {
    pub fn enumerations(&self) -> impl Iterator<Item = Oid> {
        super::enumeration::named_in(&self.sql)
    }

    /// Whether it calls a function of the tenant's own, or of an extension's.
    pub fn calls_routine(&self) -> bool {
        self.sql.contains(super::Routine::PINNED_SCHEMA)
    }

    /// As an index's definition shows it: in parentheses, unless it is a call.
    pub fn as_index_part(&self) -> String {
        if self.function_name().is_some() { self.sql.clone() } else { format!("({})", self.sql) }
    }

    /// The function that it is a call of, as far as its text shows.
    pub fn function_name(&self) -> Option<&str> {
        let (name, arguments) = self.sql.strip_suffix(')')?.split_once('(')?;
        // Those of `f(a) + g(b)` are no one call's.
        let mut unquoted = arguments.split('\'').step_by(2).flat_map(str::chars);
        unquoted.try_fold(0u32, |depth, it| {
            (depth + u32::from(it == '(')).checked_sub((it == ')').into())
        })?;
        let name = match name.strip_prefix(super::Routine::PINNED_SCHEMA) {
            Some(pinned) => pinned.split_once('.')?.1,
            None => name,
        };
        let is_name = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        Some(name).filter(|_| is_name && !name.is_empty())
    }
}

impl IndexPart {
    pub(crate) fn ascending(source: PartSource) -> IndexPart {
        IndexPart { source, descending: false, nulls_first: false, collation: None, class: None }
    }

    pub fn column(&self) -> Option<ColumnId> {
        match self.source {
            PartSource::Column(column) => Some(column),
            PartSource::Expression(_) => None,
        }
    }
}
