//! The passes over a table's rows that a change of its schema calls for.
//!
//! The table is locked through the catalog, or else its changes are logged (`online`). A new index is
//! locked whole. So no row needs a lock of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{Access, ColumnId, ColumnSet, IndexId, KeyRange, PackedRows, Read, Sees, cells};
use rookery_value::{Error, Result, SqlState, Value};

use super::former_table::FormerTable;
use super::online::{await_writers, has_many_rows};
use super::reading::{ParentSearch, Rows, UnorderedRows};
use super::subtable::BoundTest;
use crate::bind::Clause;
use crate::catalog::{Check, Oid, Table, row};
use crate::error::KvResult;
use crate::execute::{ByteSorter, Frame, Shape};
use crate::expr::Expr;
use crate::plan::TableRow;
use crate::write::{IndexWriter, Link, TableWriter, Uniqueness, describe_key, on_table};
use crate::{Context, may_show_catalog};

/// A duplicate that a later change resolves has an entry in the log. So many more than it has are real.
const DOUBTFUL_DUPLICATES_MAX: usize = 10_000;
/// Fewer rows than this are not worth a log entry of their own.
const ASCENDING_ROWS_MIN: i64 = 16;
/// Partitions may share a node, where commits wait behind all of their batches.
const SHARES_MAX: usize = 2;

pub struct Job {
    pub table: Oid,
    pub task: Task,
}

pub enum Task {
    /// Copies the rows to the table's new `rows`, and builds its other indexes.
    Rewrite {
        from: IndexId,
        fill: Option<Box<Fill>>,
    },
    Build(Oid),
    /// Computes the formulas of an index that has no entries.
    Compute(Oid),
    NotNull(ColumnId),
    Check(Oid),
    ForeignKey(Oid),
    Bound(BoundTest),
    /// No row may have a parent by this link.
    Unreferenced(Box<Link>),
}

/// New values for some columns, computed from the row as it was.
pub struct Fill {
    /// By ascending position.
    pub values: Vec<(usize, Expr)>,
    /// In place of those: the positions of values to [`crate::catalog::Catalog::conform`], ascending.
    pub conformed: Vec<usize>,
    pub row: TableRow,
    pub shape: Shape,
}

/// What the jobs of one statement share. By default their table is locked.
#[derive(Default)]
pub struct Pass {
    /// The rows that writers go on changing, and the log in which they note that.
    beside: Option<(IndexId, IndexId)>,
    /// If such rows are copied under other keys: the new key of each, by its old one.
    pub places: Option<IndexId>,
    /// The old keys of the rows that were not copied, since their new keys were taken.
    pub unplaced: BTreeSet<Vec<u8>>,
    /// The keys of the rows that lack an entry, since another row had it.
    pub unentered: BTreeSet<Vec<u8>>,
    /// ONLINE-10. The keys of the rows that have failed a check, which they may have passed when they were written since.
    pub unproven: BTreeMap<Vec<u8>, Error>,
}

impl Pass {
    /// One beside the writers of the table that was `old`. `spare` is an index that it may use.
    pub fn beside(
        old: &Table,
        writer: &TableWriter,
        jobs: &[Job],
        log: IndexId,
        spare: IndexId,
    ) -> Pass {
        let new = &*writer.table;
        let parts = |table: &Table| table.clustered().map(|it| it.parts.clone());
        let moves = |job: &Job| match &job.task {
            Task::Rewrite { fill, .. } => {
                let mut filled = fill.iter().flat_map(|it| it.positions());
                let is_in_key = |at: usize| {
                    new.clustered().is_some_and(|it| it.inputs().any(|id| id == new.columns[at].id))
                };
                parts(old) != parts(new)
                    || filled.any(is_in_key)
                    || old.clustered().is_some_and(|it| it.is_stale)
            }
            _ => false,
        };
        let places = jobs.iter().any(moves).then_some(spare);
        Pass { beside: Some((old.rows, log)), places, ..Pass::default() }
    }

    pub fn source(&self) -> IndexId {
        self.beside.expect("it is beside writers").0
    }

    fn rows<'a>(&self, table: &'a Table, index: IndexId, wanted: ColumnSet) -> Rows<'a> {
        let is_shared = self.beside.is_some_and(|it| it.0 == index);
        let access = if is_shared { Access::UNLOCKED } else { Access::read(ColumnSet::ALL) };
        Rows::of(table, index, wanted, access)
    }

    /// Whether one more duplicate or flaw may yet prove to be none.
    async fn has_doubts(&self, context: &mut Context<'_>) -> bool {
        let Some((_, log)) = self.beside else { return false };
        let count = self.unplaced.len() + self.unentered.len() + self.unproven.len();
        if count == 0 || !count.is_multiple_of(DOUBTFUL_DUPLICATES_MAX) {
            return true;
        }
        if let Some(spread) = context.kv.spread() {
            spread.recount().await;
        }
        count < DOUBTFUL_DUPLICATES_MAX + 2 * context.kv.size(log).rows.max(0) as usize
    }
}

impl Fill {
    fn positions(&self) -> impl Iterator<Item = usize> {
        self.values.iter().map(|it| it.0).chain(self.conformed.iter().copied())
    }
}

impl Job {
    /// Makes the jobs of several commands fit for the table as the last has left it. One rewrite, which comes first, does
    /// for all, and builds every index. No more than one of them has a fill.
    pub fn combine(jobs: &mut Vec<Job>, table: Oid) {
        let is_rewrite =
            |job: &mut Job| job.table == table && matches!(job.task, Task::Rewrite { .. });
        let rewrites = jobs.extract_if(.., is_rewrite).map(|job| job.task);
        let task = rewrites.reduce(|first, next| match (first, next) {
            (Task::Rewrite { from, fill }, Task::Rewrite { fill: other, .. }) => {
                assert!(fill.is_none() || other.is_none(), "two fills were put off");
                Task::Rewrite { from, fill: fill.or(other) }
            }
            _ => unreachable!("they are rewrites"),
        });
        if let Some(task) = task {
            jobs.retain(|job| job.table != table || !matches!(job.task, Task::Build(_)));
            jobs.insert(0, Job { table, task });
        }
    }

    /// `writer` is that of its table, as that is to be.
    pub async fn run(
        &self,
        context: &mut Context<'_>,
        writer: &TableWriter,
        pass: &mut Pass,
    ) -> Result<()> {
        assert_is_shown(context, writer);
        let table = &writer.table;
        match &self.task {
            Task::Rewrite { from, fill } => {
                let calling = fill
                    .as_ref()
                    .filter(|it| it.values.iter().any(|it| !it.1.routines().is_empty()));
                let former = calling.map(|fill| FormerTable::show(context, &fill.row.table));
                rewrite(context, Conversion::new(writer, fill.as_deref()), *from, pass).await?;
                former.map_or(Ok(()), |former| former.withdraw(context))?;
                for index in &writer.secondary {
                    build(context, table, index, pass).await?;
                }
            }
            Task::Build(oid) => {
                for index in writer.secondary.iter().filter(|index| index.index.oid == *oid) {
                    build(context, table, index, pass).await?;
                }
            }
            task @ (Task::NotNull(_) | Task::Check(_) | Task::Bound(_) | Task::Compute(_)) => {
                let Some(test) = RowTest::of(context, table, task)? else { return Ok(()) };
                let mut rows = UnorderedRows::from(pass.rows(table, table.rows, test.inputs));
                let may_be_later = pass.beside.is_some() && !test.is_immutable();
                while let Some((key, values)) = rows.next(context).await? {
                    let Err(error) = test.require(context, table, values) else { continue };
                    if !(may_be_later && may_show_catalog(&error) && pass.has_doubts(context).await)
                    {
                        return Err(error);
                    }
                    pass.unproven.insert(key.to_vec(), error);
                }
            }
            Task::Unreferenced(link) => {
                let mut rows =
                    UnorderedRows::from(pass.rows(table, table.rows, link.child_columns));
                while let Some((_, values)) = rows.next(context).await? {
                    link.refuse_if_found(context, values).await?;
                }
            }
            Task::ForeignKey(oid) => {
                let Some(link) = writer.parents.iter().find(|it| it.key.oid == *oid) else {
                    return Ok(());
                };
                let is_large = has_many_rows(context, table);
                match pass.beside {
                    Some(_) => {}
                    None if is_large && link.has_plain_parent() => {
                        await_writers(context, link.parent_entries()).await?;
                    }
                    None => return link.verify(context).await,
                }
                let mut rows =
                    UnorderedRows::from(pass.rows(table, table.rows, link.child_columns));
                let mut search = ParentSearch::new(context, table, link);
                while let Some((key, values)) = rows.next(context).await? {
                    search.add(context, key, values).await?;
                }
                search.finish(context).await?;
            }
        }
        Ok(())
    }
}

pub fn assert_is_shown(context: &Context<'_>, writer: &TableWriter) {
    let shown = context.catalog().table(writer.table.oid);
    assert!(*shown == writer.table, "ONLINE-9: a job sees another catalog than its writer's");
}

/// What each row must pass by itself.
pub struct RowTest {
    pub inputs: ColumnSet,
    rule: Rule,
}

enum Rule {
    NotNull(usize),
    Check(Check, Expr),
    Bound(BoundTest),
    Compute(Box<IndexWriter>),
}

impl RowTest {
    /// If the task is such a test.
    pub fn of(context: &Context<'_>, table: &Arc<Table>, task: &Task) -> Result<Option<RowTest>> {
        Ok(match *task {
            Task::NotNull(id) => {
                Some(RowTest { inputs: ColumnSet::of(id), rule: Rule::NotNull(table.position(id)) })
            }
            Task::Bound(ref test) => {
                Some(RowTest { inputs: test.membership.inputs, rule: Rule::Bound(test.clone()) })
            }
            Task::Check(oid) if let Some(check) = table.checks.iter().find(|it| it.oid == oid) => {
                let mut binder = context.formula_binder();
                let row = binder.add_table(table, None);
                let condition =
                    binder.guarded(|it| it.formula(&check.condition.sql, &row, Clause::Check))?;
                let inputs = check.condition.columns.iter().copied().collect();
                Some(RowTest { inputs, rule: Rule::Check(check.clone(), condition) })
            }
            Task::Compute(oid) if let Some(index) = table.index(oid) => {
                let mut binder = context.formula_binder();
                let row = binder.add_table(table, None);
                let index = Box::new(IndexWriter::new(&mut binder, &row, index)?);
                Some(RowTest { inputs: index.inputs, rule: Rule::Compute(index) })
            }
            _ => None,
        })
    }

    /// Whether a row that has passed it once always will.
    pub fn is_immutable(&self) -> bool {
        !matches!(&self.rule, Rule::Check(_, it) if super::formula::require_immutable(it, "").is_err())
    }

    pub fn require(
        &self,
        context: &mut Context<'_>,
        table: &Table,
        values: &[Value],
    ) -> Result<()> {
        let (check, condition) = match &self.rule {
            Rule::NotNull(position) => return refuse_null(context, table, *position, values),
            Rule::Check(check, condition) => (check, condition),
            Rule::Compute(index) => {
                let owner = context.catalog().owner(table.oid);
                return index.compute(context.restricted_to(owner).context, values);
            }
            Rule::Bound(test) if test.membership.admits(context, values)? => return Ok(()),
            Rule::Bound(test) => return Err(on_table(test.violation(table), context, table)),
        };
        if condition.eval_row(context, values)?.as_bool() != Some(false) {
            return Ok(());
        }
        let message = format!(
            "check constraint \"{}\" of relation \"{}\" is violated by some row",
            check.name, table.name
        );
        let error = Error::new(SqlState::CHECK_VIOLATION, message).with_constraint(&check.name);
        Err(on_table(error, context, table))
    }
}

/// Makes the rows of a table that is rewritten.
pub struct Conversion<'a> {
    writer: &'a TableWriter,
    filling: Option<(&'a Fill, Frame)>,
    /// The positions of the values that are new, or newly in the key, and may not be NULL.
    required: Vec<usize>,
    encoder: row::Encoder,
}

impl<'a> Conversion<'a> {
    pub fn new(writer: &'a TableWriter, fill: Option<&'a Fill>) -> Conversion<'a> {
        let table = &*writer.table;
        let key_columns = writer.clustered.iter().flat_map(|key| key.index.inputs());
        let positions = key_columns
            .map(|id| table.position(id))
            .chain(fill.into_iter().flat_map(Fill::positions));
        let required = positions.filter(|&at| table.columns[at].not_null).collect();
        let filling = fill.map(|fill| (fill, Frame::new(&fill.shape, Vec::new())));
        Conversion { writer, filling, required, encoder: row::Encoder::default() }
    }

    /// The table by which the old rows are decoded.
    pub fn source(&self) -> &'a Table {
        self.filling.as_ref().map_or(&self.writer.table, |it| &it.0.row.table)
    }

    pub fn inputs(&self) -> ColumnSet {
        match (&self.filling, &self.writer.clustered) {
            (Some(_), _) => ColumnSet::ALL,
            (None, key) => key.as_ref().map_or(ColumnSet::NONE, |key| key.inputs),
        }
    }

    /// Turns an old row, and its values, into the new.
    pub async fn apply(
        &mut self,
        context: &mut Context<'_>,
        values: &mut [Value],
        stored: &mut Vec<u8>,
    ) -> Result<()> {
        let table = &*self.writer.table;
        if let Some((fill, frame)) = &mut self.filling {
            frame.row_mut(&fill.row).clone_from_slice(values);
            for (position, expr) in &fill.values {
                values[*position] = expr.value(context, frame).await?;
            }
            for &position in &fill.conformed {
                values[position] =
                    context.catalog().conform(&values[position], table.columns[position].ty)?;
            }
            let cells = fill.positions().map(|at| (&table.columns[at], &values[at]));
            *stored = cells::merge(stored, self.encoder.cells(cells));
        }
        self.required.iter().try_for_each(|&at| refuse_null(context, table, at, values))
    }
}

/// An index that starts empty and that nobody else can see.
struct Fresh {
    index: IndexId,
    greatest: Vec<u8>,
    /// Not yet inserted. Each had the greatest key so far.
    ascending: PackedRows,
    /// They are dealt out to so many partitions.
    shares: usize,
}

impl Fresh {
    async fn open(context: &mut Context<'_>, index: IndexId) -> Result<Fresh> {
        context.kv.lock_range(index, &KeyRange::ALL, Access::EXCLUSIVE).await.sql()?;
        let shares = context.kv.spread().map_or(1, |it| it.partition_count().min(SHARES_MAX));
        Ok(Fresh { index, greatest: Vec::new(), ascending: PackedRows::default(), shares })
    }

    /// Whether `key` is about to be added a second time. Rows were often loaded in the order of
    /// their key, and a key that is greater than all before it needs no read.
    async fn repeats(&mut self, context: &mut Context<'_>, key: &[u8]) -> Result<bool> {
        if key > &self.greatest[..] {
            return Ok(false);
        }
        self.flush(context).await?;
        let holder = context.kv.get(self.index, key, Access::EXCLUSIVE, Sees::Everything);
        Ok(holder.await.sql()?.is_some())
    }

    async fn add(&mut self, context: &mut Context<'_>, key: &[u8], row: &[u8]) -> Result<()> {
        if key <= &self.greatest[..] {
            return context.kv.insert(self.index, key, row.to_vec()).await.sql();
        }
        key.clone_into(&mut self.greatest);
        self.ascending.push(key, row);
        if self.ascending.fills(self.shares) { self.flush(context).await } else { Ok(()) }
    }

    /// Must precede a read of the index.
    async fn flush(&mut self, context: &mut Context<'_>) -> Result<()> {
        let is_worth_it = self.ascending.size().rows >= ASCENDING_ROWS_MIN;
        if !(is_worth_it && context.kv.insert_together(self.index, &self.ascending).await.sql()?) {
            for (key, row) in self.ascending.iter() {
                context.kv.insert(self.index, key, row.to_vec()).await.sql()?;
            }
        }
        self.ascending.clear();
        Ok(())
    }
}

/// What [`Fresh::repeats`] will read for each row in turn, if they get entries in `index`.
fn repeat_checks(index: &IndexWriter) -> impl FnMut(&mut Context<'_>, &[Value]) -> Option<Read> {
    let mut greatest = Vec::new();
    move |context, values| {
        let read = index.claim_for(context, values)?;
        if read.key > greatest {
            greatest = read.key;
            return None;
        }
        Some(read)
    }
}

async fn rewrite(
    context: &mut Context<'_>,
    mut conversion: Conversion<'_>,
    from: IndexId,
    pass: &mut Pass,
) -> Result<()> {
    let writer = conversion.writer;
    let table = &*writer.table;
    let mut rows = pass.rows(conversion.source(), from, conversion.inputs());
    let mut fresh = Fresh::open(context, table.rows).await?;
    let mut places = match pass.places {
        Some(places) => Some(Fresh::open(context, places).await?),
        None => None,
    };
    let keeps_keys = pass.beside.is_some() && places.is_none();
    let mut checks =
        writer.clustered.as_ref().filter(|_| conversion.filling.is_none()).map(repeat_checks);
    let mut key = Vec::new();
    while let Some((old_key, mut stored)) = rows.next_with(context, checks.as_mut()).await? {
        let values = &mut rows.values;
        conversion.apply(context, values, &mut stored).await?;
        if keeps_keys {
            fresh.add(context, &old_key, &stored).await?;
            continue;
        }
        writer.place(context, values, &mut key)?;
        if let Some(clustered) = &writer.clustered
            && fresh.repeats(context, &key).await?
        {
            if !pass.has_doubts(context).await {
                return Err(duplicated(context, table, clustered, values)?);
            }
            pass.unplaced.insert(old_key);
            continue;
        }
        fresh.add(context, &key, &stored).await?;
        if let Some(places) = &mut places {
            places.add(context, &old_key, &cells::single(&key)).await?;
        }
    }
    if let Some(places) = &mut places {
        places.flush(context).await?;
    }
    fresh.flush(context).await
}

/// The index's functions are its owner's to choose, so they do not run with the privileges of whoever rebuilds it.
async fn build(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    pass: &mut Pass,
) -> Result<()> {
    let owner = context.catalog().owner(table.oid);
    fill_index(context.restricted_to(owner).context, table, index, pass).await?;
    if index.index.exclusion.is_some() {
        index.verify_exclusion(context, table).await
    } else {
        Ok(())
    }
}

/// The entries are sorted first, so that they go in together, and so that a duplicate follows its twin.
async fn fill_index(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    pass: &mut Pass,
) -> Result<()> {
    let mut rows = UnorderedRows::from(pass.rows(table, table.rows, index.inputs));
    let mut fresh = Fresh::open(context, index.index.entries).await?;
    let (mut key, mut sorter) = (Vec::new(), ByteSorter::new(context));
    while let Some((row_key, values)) = rows.next(context).await? {
        index.require_executable(context, values)?;
        let terms = index.term_entries(context, values, row_key)?;
        let unique_bytes = index.entry(context, values, row_key, &mut key)?.map(|entry| {
            if matches!(entry.uniqueness, Uniqueness::Free | Uniqueness::Exclusive) {
                0
            } else {
                entry.parts_bytes
            }
        });
        for key in terms.iter().chain(unique_bytes.is_some().then_some(&key)) {
            let entry = NewEntry { key, row_key, unique_bytes: unique_bytes.unwrap_or(0) };
            sorter.push(&[key, row_key, &entry.lengths()], context).await?;
        }
    }
    let mut pointer = Vec::new();
    while let Some(record) = sorter.pop(context).await? {
        let NewEntry { key, row_key, unique_bytes } = NewEntry::of(record);
        if unique_bytes == 0 || !fresh.greatest.starts_with(&key[..unique_bytes]) {
            pointer.clear();
            cells::push(&mut pointer, (ColumnId(0), Some(row_key)));
            fresh.add(context, key, &pointer).await?;
        } else if pass.has_doubts(context).await {
            pass.unentered.insert(row_key.to_vec());
        } else {
            let stored =
                context.kv.get(table.rows, row_key, Access::read(index.inputs), Sees::Everything);
            let stored = stored.await.sql()?.unwrap_or_default();
            row::decode(table, &stored, index.inputs, &mut rows.values)?;
            return Err(duplicated(context, table, index, &rows.values)?);
        }
    }
    fresh.flush(context).await
}

struct NewEntry<'a> {
    key: &'a [u8],
    row_key: &'a [u8],
    /// No other's key may begin with so many bytes of this one's, unless that is zero.
    unique_bytes: usize,
}

impl NewEntry<'_> {
    fn lengths(&self) -> [u8; 8] {
        ((self.key.len() as u64) << 32 | self.unique_bytes as u64).to_le_bytes()
    }

    /// From its key, its row's and its lengths, one after another.
    fn of(record: &[u8]) -> NewEntry<'_> {
        let (keys, lengths) = record.split_last_chunk().expect("it ends with its lengths");
        let lengths = u64::from_le_bytes(*lengths);
        let (key, row_key) = keys.split_at((lengths >> 32) as usize);
        NewEntry { key, row_key, unique_bytes: lengths as u32 as usize }
    }
}

fn refuse_null(
    context: &Context<'_>,
    table: &Table,
    position: usize,
    values: &[Value],
) -> Result<()> {
    if !values[position].is_null() {
        return Ok(());
    }
    let name = &table.columns[position].name;
    let message = format!("column \"{name}\" of relation \"{}\" contains null values", table.name);
    let error = Error::new(SqlState::NOT_NULL_VIOLATION, message).with_column(name);
    Err(on_table(error, context, table))
}

pub fn duplicated(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    values: &[Value],
) -> Result<Error> {
    let name = &index.index.name;
    let message = format!("could not create unique index \"{name}\"");
    let detail = format!("{} is duplicated.", describe_key(context, table, index, values)?);
    let error = Error::new(SqlState::UNIQUE_VIOLATION, message).with_detail(detail);
    Ok(on_table(error.with_constraint(name), context, table))
}
