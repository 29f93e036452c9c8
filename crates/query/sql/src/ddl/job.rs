//! The passes over a table's rows that a change of its schema calls for.
//!
//! The table is locked through the catalog, and a new index is
//! locked whole, so no row needs a lock of its own.

use std::sync::Arc;

use rookery_kv::{
    Access, ColumnId, ColumnSet, Direction, IndexId, KeyRange, PackedRows, Pair, Read, Scan, Sees,
    cells,
};
use rookery_value::{Error, Result, SqlState, Value};

use super::former_table::FormerTable;
use crate::Context;
use crate::bind::Clause;
use crate::catalog::{Oid, Table, row};
use crate::error::KvResult;
use crate::execute::{ByteSorter, Frame, Shape};
use crate::expr::Expr;
use crate::plan::TableRow;
use crate::write::{IndexWriter, TableWriter, Uniqueness, WRITE_STEPS, describe_key, on_table};

/// Fewer rows than this are not worth a log entry of their own.
const ASCENDING_ROWS_MIN: i64 = 16;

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
    NotNull(ColumnId),
    Check(Oid),
    ForeignKey(Oid),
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

impl Job {
    pub async fn run(self, context: &mut Context<'_>) -> Result<()> {
        let writer = &*context.generation().writer(self.table)?;
        let table = &writer.table;
        match self.task {
            Task::Rewrite { from, fill } => {
                let calling = fill
                    .as_ref()
                    .filter(|it| it.values.iter().any(|it| !it.1.routines().is_empty()));
                let former = calling.map(|fill| FormerTable::show(context, &fill.row.table));
                rewrite(context, writer, from, fill.as_deref()).await?;
                former.map_or(Ok(()), |former| former.withdraw(context))?;
                for index in &writer.secondary {
                    build(context, table, index).await?;
                }
            }
            Task::Build(oid) => {
                for index in writer.secondary.iter().filter(|index| index.index.oid == oid) {
                    build(context, table, index).await?;
                }
            }
            Task::NotNull(id) => {
                let mut rows = Rows::of(table, table.rows, ColumnSet::of(id));
                while rows.next(context).await?.is_some() {
                    refuse_null(context, table, table.position(id), &rows.values)?;
                }
            }
            Task::Check(oid) => verify_check(context, table, oid).await?,
            Task::ForeignKey(oid) => {
                for link in writer.parents.iter().filter(|link| link.key.oid == oid) {
                    link.verify(context).await?;
                }
            }
        }
        Ok(())
    }
}

/// Every row of a table, with some of its columns decoded.
struct Rows<'a> {
    table: &'a Table,
    wanted: ColumnSet,
    scan: Scan,
    batch: std::vec::IntoIter<Pair>,
    values: Vec<Value>,
}

impl<'a> Rows<'a> {
    fn of(table: &'a Table, index: IndexId, wanted: ColumnSet) -> Rows<'a> {
        let scan = Scan {
            index,
            range: KeyRange::ALL,
            direction: Direction::Forward,
            access: Access::read(ColumnSet::ALL),
            sees: Sees::Everything,
            limit: None,
        };
        let values = vec![Value::Null; table.columns.len()];
        Rows { table, wanted, scan, batch: Default::default(), values }
    }

    async fn next(&mut self, context: &mut Context<'_>) -> Result<Option<Pair>> {
        self.next_with(context, |_, _| None).await
    }

    /// `read_for` says what will be read for a row, so that it can be announced a batch at a time.
    async fn next_with(
        &mut self,
        context: &mut Context<'_>,
        mut read_for: impl FnMut(&mut Context<'_>, &[Value]) -> Option<Read>,
    ) -> Result<Option<Pair>> {
        context.take_turns(WRITE_STEPS).await;
        if self.batch.len() == 0 {
            self.batch = context.kv.scan(&mut self.scan).await.sql()?.into_iter();
            if context.kv.spread().is_some() {
                let mut reads = Vec::new();
                for (_, stored) in self.batch.as_slice() {
                    context.take_turns(0).await;
                    row::decode(self.table, stored, self.wanted, &mut self.values)?;
                    reads.extend(read_for(context, &self.values));
                }
                context.prefetch_reads(reads).await?;
            }
        }
        let Some(pair) = self.batch.next() else { return Ok(None) };
        row::decode(self.table, &pair.1, self.wanted, &mut self.values)?;
        Ok(Some(pair))
    }
}

/// An index that starts empty and that nobody else can see.
struct Fresh {
    index: IndexId,
    greatest: Vec<u8>,
    /// Not yet inserted. Each had the greatest key so far.
    ascending: PackedRows,
}

impl Fresh {
    async fn open(context: &mut Context<'_>, index: IndexId) -> Result<Fresh> {
        context.kv.lock_range(index, &KeyRange::ALL, Access::EXCLUSIVE).await.sql()?;
        Ok(Fresh { index, greatest: Vec::new(), ascending: PackedRows::default() })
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
        if self.ascending.is_full() { self.flush(context).await } else { Ok(()) }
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
fn repeat_checks(
    index: Option<&IndexWriter>,
) -> impl FnMut(&mut Context<'_>, &[Value]) -> Option<Read> {
    let mut greatest = Vec::new();
    move |context, values| {
        let read = index?.claim_for(context, values)?;
        if read.key > greatest {
            greatest = read.key;
            return None;
        }
        Some(read)
    }
}

async fn rewrite(
    context: &mut Context<'_>,
    writer: &TableWriter,
    from: IndexId,
    fill: Option<&Fill>,
) -> Result<()> {
    let table = &*writer.table;
    let key_columns = writer.clustered.iter().flat_map(|key| key.index.inputs());
    let filled = || {
        fill.iter().flat_map(|fill| {
            fill.values.iter().map(|it| it.0).chain(fill.conformed.iter().copied())
        })
    };
    let positions = key_columns.map(|id| table.position(id)).chain(filled());
    let required: Vec<usize> = positions.filter(|&at| table.columns[at].not_null).collect();
    let mut rows = match (fill, &writer.clustered) {
        (Some(fill), _) => Rows::of(&fill.row.table, from, ColumnSet::ALL),
        (None, key) => {
            Rows::of(table, from, key.as_ref().map_or(ColumnSet::NONE, |key| key.inputs))
        }
    };
    let mut filling = fill.map(|fill| (fill, Frame::new(&fill.shape, Vec::new())));
    let mut fresh = Fresh::open(context, table.rows).await?;
    let (mut key, mut encoder) = (Vec::new(), row::Encoder::default());
    let mut checks = repeat_checks(writer.clustered.as_ref().filter(|_| fill.is_none()));
    while let Some((_, mut stored)) = rows.next_with(context, &mut checks).await? {
        let values = &mut rows.values;
        if let Some((fill, frame)) = &mut filling {
            frame.row_mut(&fill.row).clone_from_slice(values);
            for (position, expr) in &fill.values {
                values[*position] = expr.value(context, frame).await?;
            }
            for &position in &fill.conformed {
                values[position] =
                    context.catalog().conform(&values[position], table.columns[position].ty)?;
            }
            let cells = filled().map(|position| (&table.columns[position], &values[position]));
            stored = cells::merge(&stored, encoder.cells(cells));
        }
        required.iter().try_for_each(|&position| refuse_null(context, table, position, values))?;
        writer.place(context, values, &mut key)?;
        if let Some(clustered) = &writer.clustered
            && fresh.repeats(context, &key).await?
        {
            return Err(duplicated(context, table, clustered, values)?);
        }
        fresh.add(context, &key, &stored).await?;
    }
    fresh.flush(context).await
}

/// The index's functions are its owner's to choose, so they do not run with the privileges of whoever rebuilds it.
async fn build(context: &mut Context<'_>, table: &Table, index: &IndexWriter) -> Result<()> {
    let owner = context.catalog().owner(table.oid);
    fill_index(context.restricted_to(owner).context, table, index).await?;
    if index.index.exclusion.is_some() {
        index.verify_exclusion(context, table).await
    } else {
        Ok(())
    }
}

/// In a whole tenant the entries are sorted first, so that they go in together. In a split one each goes
/// beside its row, whose partition is known only while the scan is at it.
async fn fill_index(context: &mut Context<'_>, table: &Table, index: &IndexWriter) -> Result<()> {
    let mut rows = Rows::of(table, table.rows, index.inputs);
    let mut fresh = Fresh::open(context, index.index.entries).await?;
    let (mut key, mut checks) = (Vec::new(), repeat_checks(Some(index)));
    let mut sorter = context.kv.spread().is_none().then(|| ByteSorter::new(context));
    while let Some((row_key, _)) = rows.next_with(context, &mut checks).await? {
        index.require_executable(context, &rows.values)?;
        let terms = index.term_entries(context, &rows.values, &row_key)?;
        let unique_bytes = index.entry(context, &rows.values, &row_key, &mut key)?.map(|entry| {
            if matches!(entry.uniqueness, Uniqueness::Free | Uniqueness::Exclusive) {
                0
            } else {
                entry.parts_bytes
            }
        });
        for key in terms.iter().chain(unique_bytes.is_some().then_some(&key)) {
            let entry =
                NewEntry { key, row_key: &row_key, unique_bytes: unique_bytes.unwrap_or(0) };
            match &mut sorter {
                Some(sorter) => sorter.push(&[key, &row_key, &entry.lengths()], context).await?,
                None => entry.add(context, table, index, &mut fresh).await?,
            }
        }
    }
    while let Some(sorter) = &mut sorter
        && let Some(record) = sorter.pop(context).await?
    {
        NewEntry::of(record).add(context, table, index, &mut fresh).await?;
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

    async fn add(
        &self,
        context: &mut Context<'_>,
        table: &Table,
        index: &IndexWriter,
        fresh: &mut Fresh,
    ) -> Result<()> {
        let repeats = match self.unique_bytes {
            0 => false,
            bytes if bytes == self.key.len() => fresh.repeats(context, self.key).await?,
            bytes => {
                fresh.flush(context).await?;
                index.count(context, &self.key[..bytes], 1).await? > 0
            }
        };
        if repeats {
            let stored = context.kv.get(
                table.rows,
                self.row_key,
                Access::read(index.inputs),
                Sees::Everything,
            );
            let mut values = vec![Value::Null; table.columns.len()];
            row::decode(
                table,
                &stored.await.sql()?.unwrap_or_default(),
                index.inputs,
                &mut values,
            )?;
            return Err(duplicated(context, table, index, &values)?);
        }
        fresh.add(context, self.key, &cells::single(self.row_key)).await
    }
}

async fn verify_check(context: &mut Context<'_>, table: &Arc<Table>, oid: Oid) -> Result<()> {
    let Some(check) = table.checks.iter().find(|check| check.oid == oid) else { return Ok(()) };
    let condition = {
        let mut binder = context.formula_binder();
        let row = binder.add_table(table, None);
        binder.guarded(|it| it.formula(&check.condition.sql, &row, Clause::Check))?
    };
    let mut rows = Rows::of(table, table.rows, check.condition.columns.iter().copied().collect());
    while rows.next(context).await?.is_some() {
        if condition.eval_row(context, &rows.values)?.as_bool() == Some(false) {
            let message = format!(
                "check constraint \"{}\" of relation \"{}\" is violated by some row",
                check.name, table.name
            );
            let error = Error::new(SqlState::CHECK_VIOLATION, message).with_constraint(&check.name);
            return Err(on_table(error, context, table));
        }
    }
    Ok(())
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
