//! Doing a pass's jobs again for the rows that have changed since it read them.
//!
//! A log says only which rows those are. Each loses what was built from it, and is then read as it is now.
//! So the order of a log's entries does not matter, nor does it that the pass may have seen the change already.

use std::collections::BTreeSet;

use rookery_kv::{Access, ColumnId, ColumnSet, IndexId, Pair, Read, Sees, cells};
use rookery_value::{Result, Value};

use crate::Context;
use crate::catalog::{Oid, row};
use crate::ddl::job::{Conversion, Job, Pass, RowTest, Task, assert_is_shown, duplicated};
use crate::ddl::reading::{ParentSearch, Rows, fetch};
use crate::error::KvResult;
use crate::write::{IndexWriter, Link, LoggedChange, TableWriter, WRITE_STEPS};

const BATCH_CHANGES: usize = 512;

pub struct Replay<'a> {
    writer: &'a TableWriter,
    pass: Pass,
    conversion: Option<Conversion<'a>>,
    indexes: Vec<&'a IndexWriter>,
    tests: Vec<RowTest>,
    links: Vec<&'a Link>,
    /// No writer is left, so a duplicate is real (ONLINE-2).
    is_final: bool,
}

fn built_by<'a>(writer: &'a TableWriter, jobs: &[Job]) -> Vec<&'a IndexWriter> {
    let builds = |job: &Job, index: &IndexWriter| match job.task {
        Task::Rewrite { .. } => true,
        Task::Build(oid) => oid == index.index.oid,
        _ => false,
    };
    writer.secondary.iter().filter(|index| jobs.iter().any(|job| builds(job, index))).collect()
}

/// Reads of what the pass has built, which share their round trips.
async fn read_own(
    context: &mut Context<'_>,
    keys: impl Iterator<Item = (IndexId, &[u8])> + Clone,
) -> Result<Vec<Option<Vec<u8>>>> {
    let (access, sees) = (Access::EXCLUSIVE, Sees::Everything);
    let read = |(index, key): (_, &[u8])| Read {
        index,
        key: key.to_vec(),
        access,
        sees,
        expects_row: false,
    };
    context.prefetch_reads(keys.clone().map(read).collect()).await?;
    let mut rows = Vec::new();
    for (index, key) in keys {
        context.take_turns(WRITE_STEPS).await;
        rows.push(context.kv.get(index, key, access, sees).await.sql()?);
    }
    Ok(rows)
}

/// Those of `keys` that `index` has, with their rows.
async fn rows_among(
    context: &mut Context<'_>,
    index: IndexId,
    keys: Vec<Vec<u8>>,
) -> Result<Vec<Pair>> {
    let rows =
        read_own(context, Vec::from_iter(keys.iter().map(|it| (index, &it[..]))).into_iter())
            .await?;
    Ok(keys.into_iter().zip(rows).filter_map(|(key, row)| Some((key, row?))).collect())
}

/// One that a row has, or had.
struct Entry<'a> {
    index: &'a IndexWriter,
    key: Vec<u8>,
    row: &'a Pair,
}

impl<'a> Replay<'a> {
    /// The columns that the jobs read. By their former values it finds the entries to remove.
    /// Only a rewrite has none, since it minds every change, and has its own copy of each row.
    pub fn recorded(writer: &TableWriter, jobs: &[Job]) -> ColumnSet {
        if jobs.iter().any(|it| matches!(it.task, Task::Rewrite { .. })) {
            return ColumnSet::NONE;
        }
        let table = &*writer.table;
        let inputs = |job: &Job| -> ColumnSet {
            match job.task {
                Task::NotNull(column) => ColumnSet::of(column),
                Task::Compute(oid) => table.index(oid).iter().flat_map(|it| it.inputs()).collect(),
                Task::Bound(ref test) => test.membership.inputs,
                Task::Check(oid) => {
                    let check = table.checks.iter().filter(|it| it.oid == oid);
                    check.flat_map(|it| it.condition.columns.iter().copied()).collect()
                }
                Task::ForeignKey(oid) => {
                    let key = table.foreign_keys.iter().filter(|it| it.oid == oid);
                    key.flat_map(|it| it.columns.iter().copied()).collect()
                }
                Task::Rewrite { .. } | Task::Build(_) | Task::Unreferenced(_) => ColumnSet::NONE,
            }
        };
        let built = built_by(writer, jobs).into_iter().map(|index| index.inputs);
        let read = jobs.iter().map(inputs).chain(built).fold(ColumnSet::NONE, |all, it| all | it);
        // An index on a constant must still hear of the rows that go. No column has this id.
        if read.is_empty() { ColumnSet::of(ColumnId(0)) } else { read }
    }

    pub fn new(
        context: &mut Context<'_>,
        writer: &'a TableWriter,
        jobs: &'a [Job],
        pass: Pass,
    ) -> Result<Replay<'a>> {
        let (mut conversion, mut tests, mut links) = (None, Vec::new(), Vec::new());
        for Job { task, .. } in jobs {
            match task {
                Task::Rewrite { fill, .. } => {
                    conversion = Some(Conversion::new(writer, fill.as_deref()))
                }
                Task::ForeignKey(oid) => {
                    links.extend(writer.parents.iter().find(|it| it.key.oid == *oid))
                }
                // ONLINE-10.
                _ => tests.extend(
                    RowTest::of(context, &writer.table, task)?.filter(RowTest::is_immutable),
                ),
            }
        }
        let indexes = built_by(writer, jobs);
        Ok(Replay { writer, pass, conversion, indexes, tests, links, is_final: false })
    }

    /// Gives the number of entries in a log of `table`'s, where nobody writes any more. `is_final` if all tables are locked.
    pub async fn log(
        &mut self,
        context: &mut Context<'_>,
        (table, log): (Oid, IndexId),
        is_final: bool,
    ) -> Result<usize> {
        assert_is_shown(context, self.writer);
        if table != self.writer.table.oid {
            return self.log_of_parent(context, (table, log), is_final).await;
        }
        let mut entries =
            Rows::of(&self.writer.table, log, ColumnSet::NONE, Access::read(ColumnSet::ALL));
        let mut count = 0;
        loop {
            let (mut keys, mut formers, earlier) = (BTreeSet::new(), Vec::new(), count);
            while count < earlier + BATCH_CHANGES
                && let Some((_, entry)) = entries.next(context).await?
            {
                let LoggedChange { row_key, former } = LoggedChange::of(&entry);
                self.pass.unproven.remove(row_key);
                keys.insert(row_key.to_vec());
                formers.extend(former.map(|it| (row_key.to_vec(), it.to_vec())));
                count += 1;
            }
            if count == earlier {
                return Ok(count);
            }
            self.redo(context, keys, formers).await?;
        }
    }

    /// ONLINE-6.
    async fn log_of_parent(
        &mut self,
        context: &mut Context<'_>,
        (parent, log): (Oid, IndexId),
        is_final: bool,
    ) -> Result<usize> {
        let table = &*self.writer.table;
        let mut entries = Rows::of(table, log, ColumnSet::NONE, Access::read(ColumnSet::ALL));
        let (mut count, mut bereaved) = (0, BTreeSet::new());
        let links = Vec::from_iter(self.links.iter().filter(|it| it.key.parent == parent));
        while let Some((_, entry)) = entries.next(context).await? {
            count += 1;
            let Some(former) = LoggedChange::of(&entry).former else { continue };
            for link in &links {
                match link.lost_key(context, former).await? {
                    Some(key) if link.finds_children() => {
                        link.refuse_orphans(context, &key).await?
                    }
                    Some(_) => _ = bereaved.insert(link.key.oid),
                    None => {}
                }
            }
        }
        // Without an index, only another pass tells whether those keys have children.
        for link in links.into_iter().filter(|it| bereaved.contains(&it.key.oid)) {
            let job = Job { table: table.oid, task: Task::ForeignKey(link.key.oid) };
            match is_final {
                true => link.verify(context).await?,
                false => job.run(context, self.writer, &mut self.pass).await?,
            }
        }
        Ok(count)
    }

    /// ONLINE-2 and ONLINE-10, once a log has been replayed.
    pub async fn retry(&mut self, context: &mut Context<'_>, is_final: bool) -> Result<()> {
        if let Some((_, error)) = self.pass.unproven.pop_first() {
            return Err(error);
        }
        self.is_final = is_final;
        let unplaced = Vec::from_iter(std::mem::take(&mut self.pass.unplaced));
        for keys in unplaced.chunks(BATCH_CHANGES) {
            self.redo(context, keys.iter().cloned().collect(), Vec::new()).await?;
        }
        let unentered = Vec::from_iter(std::mem::take(&mut self.pass.unentered));
        for keys in unentered.chunks(BATCH_CHANGES) {
            let rows = match self.conversion {
                Some(_) => rows_among(context, self.writer.table.rows, keys.to_vec()).await?,
                None => self.present(context, keys.iter().cloned().collect()).await?,
            };
            self.add_entries(context, &rows).await?;
        }
        Ok(())
    }

    /// Under the table's lock, once the last log has been replayed.
    pub async fn finish(mut self, context: &mut Context<'_>) -> Result<()> {
        self.retry(context, true).await?;
        self.pass.places.into_iter().for_each(|store| context.kv.discard(store));
        Ok(())
    }

    async fn redo(
        &mut self,
        context: &mut Context<'_>,
        keys: BTreeSet<Vec<u8>>,
        mut formers: Vec<Pair>,
    ) -> Result<()> {
        if self.conversion.is_some() {
            formers = self.remove_copies(context, &keys).await?;
        }
        self.remove_entries(context, &formers).await?;
        let mut rows = self.present(context, keys).await?;
        if self.conversion.is_some() {
            rows = self.add_copies(context, rows).await?;
        }
        let table = &*self.writer.table;
        let mut values = vec![Value::Null; table.columns.len()];
        for test in &self.tests {
            for (_, stored) in &rows {
                context.take_turns(WRITE_STEPS).await;
                row::decode(table, stored, test.inputs, &mut values)?;
                test.require(context, table, &values)?;
            }
        }
        for link in &self.links {
            let mut search = ParentSearch::new(context, table, link);
            for (key, stored) in &rows {
                row::decode(table, stored, link.child_columns, &mut values)?;
                search.add(context, key, &values).await?;
            }
            search.finish(context).await?;
        }
        self.add_entries(context, &rows).await
    }

    async fn present(
        &self,
        context: &mut Context<'_>,
        keys: BTreeSet<Vec<u8>>,
    ) -> Result<Vec<Pair>> {
        Ok(Vec::from_iter(fetch(context, self.pass.source(), Vec::from_iter(keys)).await?))
    }

    /// Gives the rows that had been made of those with these keys.
    async fn remove_copies(
        &self,
        context: &mut Context<'_>,
        keys: &BTreeSet<Vec<u8>>,
    ) -> Result<Vec<Pair>> {
        let (rows, mut keys) = (self.writer.table.rows, Vec::from_iter(keys.iter().cloned()));
        if let Some(places) = self.pass.places {
            for (key, place) in rows_among(context, places, std::mem::take(&mut keys)).await? {
                context.kv.delete(places, &key, &place).await.sql()?;
                keys.push(cells::first(&place).to_vec());
            }
        }
        let copies = rows_among(context, rows, keys).await?;
        for (key, stored) in &copies {
            context.kv.delete(rows, key, stored).await.sql()?;
        }
        Ok(copies)
    }

    /// Gives the rows that it has made of `sources`.
    async fn add_copies(
        &mut self,
        context: &mut Context<'_>,
        sources: Vec<Pair>,
    ) -> Result<Vec<Pair>> {
        let (writer, mut copies) = (self.writer, Vec::new());
        let conversion = self.conversion.as_mut().expect("the table is being rewritten");
        let mut values = vec![Value::Null; conversion.source().columns.len()];
        let mut converted = Vec::new();
        for (source_key, mut stored) in sources {
            context.take_turns(WRITE_STEPS).await;
            row::decode(conversion.source(), &stored, conversion.inputs(), &mut values)?;
            conversion.apply(context, &mut values, &mut stored).await?;
            let mut key = source_key.clone();
            if self.pass.places.is_some() {
                writer.place(context, &values, &mut key)?;
            }
            converted.push((source_key, key, stored));
        }
        let (table, mut taken) = (&*writer.table, BTreeSet::new());
        if self.pass.places.is_some() {
            let keys = Vec::from_iter(converted.iter().map(|it| it.1.clone()));
            taken.extend(rows_among(context, table.rows, keys).await?.into_iter().map(|it| it.0));
        }
        for (source_key, key, stored) in converted {
            if taken.insert(key.clone()) {
                if let Some(places) = self.pass.places {
                    context.kv.insert(places, &source_key, cells::single(&key)).await.sql()?;
                }
                context.kv.insert(table.rows, &key, stored.clone()).await.sql()?;
                copies.push((key, stored));
            } else if let Some(clustered) = writer.clustered.as_ref().filter(|_| self.is_final) {
                row::decode(table, &stored, clustered.inputs, &mut values)?;
                return Err(duplicated(context, table, clustered, &values)?);
            } else {
                self.pass.unplaced.insert(source_key);
            }
        }
        Ok(copies)
    }

    /// A former version for which an index fails was never read by the pass, and so has no entries.
    async fn entries<'r>(
        &self,
        context: &mut Context<'_>,
        rows: &'r [Pair],
        are_former: bool,
    ) -> Result<Vec<(Entry<'r>, Option<Vec<u8>>)>>
    where
        'a: 'r,
    {
        let (table, mut entries) = (&*self.writer.table, Vec::new());
        let mut values = vec![Value::Null; table.columns.len()];
        for (row, &index) in rows
            .iter()
            .flat_map(|row| self.indexes.iter().map(move |it| (row, it)))
            .collect::<Vec<_>>()
        {
            context.take_turns(WRITE_STEPS).await;
            row::decode(table, &row.1, index.inputs, &mut values)?;
            let owner = context.restricted_to(context.catalog().owner(table.oid));
            match index.keys(owner.context, &values, &row.0) {
                Ok(keys) => entries.extend(keys.into_iter().map(|key| Entry { index, key, row })),
                Err(error) if are_former && crate::may_show_catalog(&error) => {}
                Err(error) => return Err(error),
            }
        }
        let keys = Vec::from_iter(entries.iter().map(|it| (it.index.index.entries, &it.key[..])));
        let stored = read_own(context, keys.into_iter()).await?;
        Ok(entries.into_iter().zip(stored).collect())
    }

    async fn remove_entries(&self, context: &mut Context<'_>, rows: &[Pair]) -> Result<()> {
        let mut removed = BTreeSet::new();
        for (Entry { index, key, row }, stored) in self.entries(context, rows, true).await? {
            if let Some(stored) = stored.filter(|it| row::pointer(it) == row.0)
                && removed.insert((index.index.entries, key.clone()))
            {
                context.kv.delete(index.index.entries, &key, &stored).await.sql()?;
            }
        }
        Ok(())
    }

    async fn add_entries(&mut self, context: &mut Context<'_>, rows: &[Pair]) -> Result<()> {
        let (table, mut added) = (&*self.writer.table, BTreeSet::new());
        for (Entry { index, key, row }, stored) in self.entries(context, rows, false).await? {
            match stored {
                None if added.insert((index.index.entries, key.clone())) => {
                    context
                        .kv
                        .insert(index.index.entries, &key, cells::single(&row.0))
                        .await
                        .sql()?;
                }
                Some(stored) if row::pointer(&stored) == row.0 => {}
                _ if self.is_final => {
                    let mut values = vec![Value::Null; table.columns.len()];
                    row::decode(table, &row.1, index.inputs, &mut values)?;
                    return Err(duplicated(context, table, index, &values)?);
                }
                _ => _ = self.pass.unentered.insert(row.0.clone()),
            }
        }
        Ok(())
    }
}
