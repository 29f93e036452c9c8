//! Copying tables, and comparing them.

use std::io::{BufRead, Write};
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result};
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
    table: &Table,
    bar: &ProgressBar,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let (mut rows, mut row) =
        (client.copy_out(&format!("{} TO STDOUT", table.copy()))?, Vec::new());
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
            let copied = copy_table((&mut source, &mut target), table, &bar);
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
    table: &Table,
    bar: &ProgressBar,
) -> Result<()> {
    let snapshot = Snapshot::take(std::slice::from_ref(table), source)?;
    target.batch_execute("BEGIN")?;
    Progress::note_copied(target, table, &snapshot)?;
    let mut rows = target.copy_in(&format!("{} FROM STDIN", table.copy()))?;
    each_row(source, table, bar, |row| Ok(rows.write_all(row)?))?;
    rows.finish()?;
    target.batch_execute("COMMIT")?;
    Ok(source.batch_execute("COMMIT")?)
}

/// It does not depend on the order of the rows.
fn checksum(client: &mut Client, table: &Table, bar: &ProgressBar) -> Result<u128> {
    let mut sum = 0u128;
    let add = |row: &[u8]| {
        sum = sum.wrapping_add(xxh3_128(row));
        Ok(())
    };
    each_row(client, table, bar, add).map(|()| sum)
}

/// The names of the tables whose rows are not the same, as these two sessions see them.
pub fn differing(
    source: &mut Client,
    target: &mut Client,
    tables: &[Table],
) -> Result<Option<String>> {
    let checksums = |client: &mut Client, bar: ProgressBar| -> Result<Vec<_>> {
        tables.iter().map(|table| checksum(client, table, &bar)).collect()
    };
    let (theirs, ours) = thread::scope(|scope| {
        let theirs = scope.spawn(|| checksums(source, ProgressBar::hidden()));
        let ours = checksums(target, bar_for("comparing both sides", tables.iter()));
        (theirs.join().expect("it does not panic"), ours)
    });
    let pairs = tables.iter().zip(theirs?.into_iter().zip(ours?));
    let names =
        Vec::from_iter(pairs.filter(|(_, (theirs, ours))| theirs != ours).map(|it| &*it.0.name));
    Ok((!names.is_empty()).then(|| names.join(", ")))
}
