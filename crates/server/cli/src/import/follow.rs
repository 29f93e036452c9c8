//! Applying the source's commits to the new database, in their order.
//!
//! They are only peeked at in the slot, which is advanced once they have been committed here (IMPORT-2).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::Client;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::{PgLsn, ToSql};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use super::Import;
use super::changes::Script;
use super::connection::{SETTINGS, Server};
use super::pgoutput::Message;
use super::progress::{COMMITTED_LATE, Phase, Progress, SCHEMA, SCHEMA_CHANGED};
use super::rows::{Checksums, compare};
use super::rules::Omissions;
use super::schema::{Schema, Stage};
use super::source::{Snapshot, Source, Table};
use crate::output::{size, spinner};

/// One transaction here takes about so many, and always whole ones of the source.
const MESSAGES_PER_COMMIT: i32 = 20_000;
/// The least that PostgreSQL can be built with.
const LOG_PAGE_BYTES: u64 = 1024;
/// It has caught up once it applies all that the source has in this time.
const LAG_MAX: Duration = Duration::from_secs(2);

pub struct Follower<'a, 'b> {
    pub source: &'a mut Source<'b>,
    target: &'a mut Client,
    pub tables: &'a [Table],
    schema: &'a Schema,
    progress: Progress,
    /// How far the slot has been read.
    slot_lsn: u64,
}

impl<'a, 'b> Follower<'a, 'b> {
    /// All the `tables` must have been copied.
    pub fn new(
        source: &'a mut Source<'b>,
        target: &'a mut Client,
        tables: &'a [Table],
        schema: &'a Schema,
    ) -> Result<Self> {
        let progress =
            Progress::read(target)?.context("the import's own tables have been dropped")?;
        Ok(Follower { source, target, tables, schema, progress, slot_lsn: 0 })
    }

    /// Applies the next commits before `end` in the open transaction, or else all that a snapshot has.
    /// Returns where the last ends, and whether more may follow.
    fn apply(&mut self, end: u64, within: Option<&Snapshot>) -> Result<(u64, bool)> {
        let Follower { source, target, tables, progress, .. } = self;
        let query = "SELECT data FROM pg_logical_slot_peek_binary_changes($1::text::name, $2, $3,
            'proto_version', '1', 'publication_names', $1)";
        let (limit, end) = (within.is_none().then_some(MESSAGES_PER_COMMIT), PgLsn::from(end));
        let mut rows =
            source.client.query_raw(query, [&source.slot as &(dyn ToSql + Sync), &end, &limit])?;
        let (mut script, mut commit, mut last, mut count) =
            (Script::default(), None, progress.lsn, 0);
        let find = |oid| tables.iter().find(|it| it.oid == oid).context(SCHEMA_CHANGED);
        // By table, which of the columns that are sent are not generated.
        let mut written = BTreeMap::<u32, Vec<bool>>::new();
        while let Some(row) = rows.next()? {
            let is_new = |table| {
                commit.is_some_and(|(xid, lsn)| {
                    progress.copied.get(&table).is_none_or(|it| !it.has(xid, lsn))
                })
            };
            match Message::parse(row.get(0))
                .context("the source has sent a change that cannot be read")?
            {
                Message::Begin { commit_lsn, xid } => {
                    let is_due = commit_lsn >= progress.lsn
                        && within.is_none_or(|it| it.has(xid, commit_lsn));
                    commit = is_due.then_some((xid, commit_lsn));
                }
                Message::Commit { end_lsn } => last = last.max(end_lsn),
                Message::Relation { table, columns } => {
                    let Table { columns: known, generated, .. } = find(table)?;
                    let sent = columns.into_iter().map(escape_identifier);
                    let is_written = |name: &String| !generated.contains(name);
                    written.insert(table, sent.clone().map(|it| is_written(&it)).collect());
                    let known = known.iter().map(|it| it.name.clone());
                    ensure!(known.eq(sent.filter(is_written)), SCHEMA_CHANGED);
                }
                Message::Change { table, mut change } if is_new(table) => {
                    change.keep_columns(written.get(&table).context(SCHEMA_CHANGED)?);
                    script.add(target, find(table)?, change)?
                }
                Message::Truncate(emptied) => {
                    for table in emptied.into_iter().filter(|&it| is_new(it)) {
                        script.empty(target, find(table)?)?;
                    }
                }
                Message::Change { .. } | Message::Other => {}
            }
            count += 1;
        }
        script.run(target)?;
        Ok((last, count >= MESSAGES_PER_COMMIT))
    }

    fn begin(&mut self) -> Result<()> {
        // A row without a key is found by its text, which must tell floats apart.
        let begin = format!(
            "BEGIN; SET CONSTRAINTS ALL DEFERRED; {}; SET LOCAL extra_float_digits = 3",
            self.schema.usual_settings
        );
        Ok(self.target.batch_execute(&begin)?)
    }

    /// Applies every commit before `end`.
    fn advance_to(&mut self, end: u64) -> Result<()> {
        while self.slot_lsn < end {
            self.begin()?;
            // It waits for an earlier attempt's commit, whose outcome may not have been known.
            let claim =
                format!("UPDATE {SCHEMA}.progress SET lsn = lsn WHERE lsn = {}", self.progress.lsn);
            ensure!(self.target.execute(&claim, &[])? == 1, COMMITTED_LATE);
            let (lsn, has_more) = self.apply(end, None)?;
            self.target
                .batch_execute(&format!("UPDATE {SCHEMA}.progress SET lsn = {lsn}; COMMIT"))?;
            (self.progress.lsn, self.slot_lsn) = (lsn, if has_more { lsn } else { lsn.max(end) });
            // The log is flushed by pages, so at the edge of one it may end in the midst of a commit.
            let passed =
                if self.slot_lsn.is_multiple_of(LOG_PAGE_BYTES) { lsn } else { self.slot_lsn };
            let advance =
                "SELECT pg_replication_slot_advance(slot_name, $2) FROM pg_replication_slots
                WHERE slot_name = $1 AND confirmed_flush_lsn < $2";
            self.source.client.execute(advance, &[&self.source.slot, &PgLsn::from(passed)])?;
        }
        Ok(())
    }

    fn flushed_lsn(&mut self) -> Result<u64> {
        Ok(self
            .source
            .client
            .query_one("SELECT pg_current_wal_flush_lsn()", &[])?
            .get::<_, PgLsn>(0)
            .into())
    }

    /// Only what the source has flushed can be read, and its clients need not wait for that.
    fn flush(&mut self) -> Result<u64> {
        let commit = "SET LOCAL synchronous_commit = local; SELECT pg_logical_emit_message(true, 'rookery', '')";
        self.source.client.batch_execute(commit)?;
        self.flushed_lsn()
    }

    /// Returns once it is only a moment behind.
    pub fn catch_up(&mut self) -> Result<()> {
        let mut behind = None;
        loop {
            let (began, end) = (Instant::now(), self.flushed_lsn()?);
            if let Some(bar) = &behind {
                let bytes = size(end.saturating_sub(self.progress.lsn));
                indicatif::ProgressBar::set_message(
                    bar,
                    format!("catching up with {bytes} of the source's log"),
                );
            }
            self.advance_to(end)?;
            if began.elapsed() <= LAG_MAX {
                return Ok(());
            }
            behind.get_or_insert_with(|| spinner(String::new()));
        }
    }

    /// The first comparison is made while the source is still in use. The new database takes just the commits of
    /// one snapshot there, in a transaction that it then rolls back.
    pub fn catch_up_and_compare(&mut self, server: &Server) -> Result<()> {
        if self.progress.phase == Phase::Copying {
            let copied_by = self.flush()?;
            let catching_up = spinner("catching up".into());
            self.advance_to(copied_by)?;
            drop(catching_up);
            self.catch_up()?;
            let mut reader = server.connect()?;
            let (snapshot, end) = (Snapshot::take(self.tables, &mut reader)?, self.flush()?);
            self.begin()?;
            self.apply(end, Some(&snapshot))?;
            self.target.batch_execute(SETTINGS)?;
            compare(&mut reader, self.target, self.tables)?;
            self.target.batch_execute("ROLLBACK")?;
            self.schema.try_foreign_keys(self.target)?;
            self.target.batch_execute("BEGIN")?;
            self.progress.advance(self.target, Phase::Following)?;
        }
        self.catch_up()
    }

    /// After this, clients may use the new database. Returns the rows that both sides then have.
    pub fn take_the_rest(&mut self, import: &Import) -> Result<Checksums> {
        self.source.refuse_writes()?; // IMPORT-4
        let (schema, end) = (Schema::dump(self.source, import)?, self.flush()?);
        self.progress.check_schema(&schema)?;
        Omissions { faults: self.source.faults()?, notes: Vec::new() }.forbid_faults()?;
        self.advance_to(end)?;
        let checksums = compare(&mut self.source.client, self.target, self.tables)?; // IMPORT-5
        let sequences = self.source.sequences()?;
        let set = sequences.iter().map(|(name, (value, is_called))| {
            format!("SELECT pg_catalog.setval({}, {value}, {is_called});", escape_literal(name))
        });
        self.target.batch_execute(&format!("BEGIN; {}", String::from_iter(set)))?;
        Progress::note_sequences(self.target, &sequences)?;
        schema.create(Stage::Last, self.target)?;
        let omissions = schema.complete(self.source, self.target)?;
        omissions.forbid_faults()?;
        self.progress.advance(self.target, Phase::Switched(checksums.clone()))?;
        omissions.notes.iter().for_each(|note| eprintln!("{note}"));
        Ok(checksums)
    }
}
