//! Copying tables, and comparing them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, Write};
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use postgres::Client;
use xxhash_rust::xxh3::xxh3_128;

use super::connection::Server;
use super::progress::Progress;
use super::source::{Snapshot, Table};
use crate::output::progress_bar;

const TABLES_AT_ONCE: usize = 4;
const ROWS_PER_REDRAW: u64 = 1024;

fn bar_for<'a>(doing: &str, tables: impl Iterator<Item = &'a Table>) -> ProgressBar {
    let bar = progress_bar(doing.into());
    bar.set_length(tables.map(|it| it.estimated_rows).sum());
    bar
}

/// Each as a line of COPY's text.
fn each_row(
    client: &mut Client,
    table_or_query: &str,
    bar: &ProgressBar,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let (mut rows, mut row) =
        (client.copy_out(&format!("COPY {table_or_query} TO STDOUT"))?, Vec::new());
    for count in 1u64.. {
        row.clear();
        if rows.read_until(b'\n', &mut row)? == 0 {
            break;
        } else if count.is_multiple_of(ROWS_PER_REDRAW) {
            bar.inc(ROWS_PER_REDRAW);
        }
        take(&row)?;
    }
    Ok(())
}

/// Those that have not been copied yet.
pub fn copy(
    (source, target): (&Server, &Server),
    usual_settings: &str,
    tables: &[Table],
    progress: &Progress,
) -> Result<()> {
    let left = tables.iter().filter(|it| !progress.copied.contains_key(&it.oid));
    let (workers, bar) = (left.clone().take(TABLES_AT_ONCE), bar_for("copying rows", left.clone()));
    let left = Mutex::new(left);
    let next = || left.lock().expect("no worker panics").next();
    let work = || {
        let (mut source, mut target) = (source.connect()?, target.connect()?);
        while let Some(table) = next() {
            let copied = copy_table((&mut source, &mut target), usual_settings, table, &bar);
            copied.with_context(|| format!("cannot copy {}", table.name))?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter(workers.map(|_| scope.spawn(work)));
        workers.into_iter().try_for_each(|it| it.join().expect("no worker panics"))
    })
}

/// IMPORT-1 and IMPORT-2.
fn copy_table(
    (source, target): (&mut Client, &mut Client),
    usual_settings: &str,
    table: &Table,
    bar: &ProgressBar,
) -> Result<()> {
    let snapshot = Snapshot::take(std::slice::from_ref(table), source)?;
    target.batch_execute(&format!("BEGIN; {usual_settings}"))?;
    Progress::note_copied(target, table, &snapshot)?;
    let written = format!("{} {}", table.name, table.written_columns());
    let mut rows = target.copy_in(&format!("COPY {written} FROM STDIN"))?;
    each_row(source, &written, bar, |row| Ok(rows.write_all(row)?))?;
    rows.finish()?;
    target.batch_execute("COMMIT")?;
    Ok(source.batch_execute("COMMIT")?)
}

/// It covers generated columns too, and does not depend on the order of the rows.
fn checksum(client: &mut Client, table: &Table, bar: &ProgressBar) -> Result<u128> {
    let mut sum = 0u128;
    let add = |row: &[u8]| {
        sum = sum.wrapping_add(xxh3_128(row));
        Ok(())
    };
    let columns = table.columns.iter().map(|it| &*it.name).chain(table.compared_generated());
    let columns = Vec::from_iter(columns).join(", ");
    each_row(client, &format!("(SELECT {columns} FROM {})", table.name), bar, add).map(|()| sum)
}

/// By the name of each table.
pub type Checksums = BTreeMap<String, u128>;

fn checksums_under(bar: &ProgressBar, client: &mut Client, tables: &[Table]) -> Result<Checksums> {
    tables.iter().map(|table| Ok((table.name.clone(), checksum(client, table, bar)?))).collect()
}

pub fn checksums(doing: &str, client: &mut Client, tables: &[Table]) -> Result<Checksums> {
    checksums_under(&bar_for(doing, tables.iter()), client, tables)
}

/// The names of those that are not the same in both.
pub fn differing<T: PartialEq>(
    one: &BTreeMap<String, T>,
    other: &BTreeMap<String, T>,
) -> Option<String> {
    let names = BTreeSet::from_iter(one.keys().chain(other.keys()).map(String::as_str));
    let names = Vec::from_iter(names.into_iter().filter(|&it| one.get(it) != other.get(it)));
    (!names.is_empty()).then(|| names.join(", "))
}

/// Fails unless these two sessions see the same rows.
pub fn compare(source: &mut Client, target: &mut Client, tables: &[Table]) -> Result<Checksums> {
    let (theirs, ours) = thread::scope(|scope| {
        let theirs = scope.spawn(|| checksums_under(&ProgressBar::hidden(), source, tables));
        let ours = checksums("comparing both sides", target, tables);
        (theirs.join().expect("it does not panic"), ours)
    });
    let (theirs, ours) = (theirs?, ours?);
    if let Some(names) = differing(&theirs, &ours) {
        let suspects = tables.iter().filter(|it| theirs.get(&it.name) != ours.get(&it.name));
        let generated = Vec::from_iter(suspects.flat_map(Table::compared_generated)).join(", ");
        let caveat = if generated.is_empty() {
            generated
        } else {
            format!(
                ". If Rookery computes the generated {generated} otherwise, first use ALTER TABLE ... DROP EXPRESSION, or move with pg_dump"
            )
        };
        bail!(
            "the rows of {names} are not as the source has them; give --cancel, and begin again{caveat}"
        );
    }
    Ok(ours)
}
