//! CREATE INDEX CONCURRENTLY, which takes several transactions, none of which keeps a writer waiting long.
//!
//! The first adds the index, as not valid. On a large table the second builds it, in one pass (`online`).
//! Where that cannot be, as for an index that calls a function of the tenant's own:
//!
//! 1. From the first on, writers keep the index up, and queries ignore it.
//! 2. Each of the next reads a batch of rows under locks, and adds the entries that are missing.
//!    A row that is written later, ahead of the batch or behind it, gets its entry from its writer.
//! 3. The last makes it valid.
//!
//! Each leaves a [`DdlContinuation`] for the gateway to send back once it has committed, so the work outlives
//! a failover or a move. If it fails or is cancelled, the index stays invalid, as in PostgreSQL.
//! If a row was at fault, one more step abandons the index, so that it refuses no later write.
//!
//! Whoever waits for a lock holds up all who come later. So a step that takes more than a moment
//! gives up with 55P03, and the gateway tries it again after a pause. So it is the gateway that
//! heeds `lock_timeout` (`gateway/src/blockers.rs`).

use std::time::Duration;

use futures::future::{BoxFuture, Either, pending, select};
use rookery_kv::{Access, Direction, KeyRange, Read, Scan, Sees, cells};
use rookery_syntax::Statement;
use rookery_value::{Error, Result, SqlState, Value};
use serde::{Deserialize, Serialize};

use super::audit::AuditStep;
use super::editor::Editor;
use super::generated::ColumnComparison;
use super::inversion::Inversion;
use super::job::duplicated;
use super::maintenance::refuse_in_block;
use super::online::{LogStep, refresh_sizes};
use super::orphans::OrphanSearch;
use super::verification::Verification;
use super::{Arguments, change_schema};
use crate::Context;
use crate::catalog::{Oid, Relation, row};
use crate::error::KvResult;
use crate::write::WRITE_STEPS;

const BATCH_ROWS: usize = 512;
const PATIENCE: Duration = Duration::from_millis(40);
/// So that it ends even if the table always has a transaction that is longer than that.
const PATIENCE_PER_FAILURE: Duration = Duration::from_millis(5);

/// What is still to be done of a statement that takes several transactions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DdlContinuation {
    Define {
        text: String,
    },
    Fill {
        index: Oid,
        rest: KeyRange,
    },
    Validate {
        index: Oid,
    },
    Abandon {
        index: Oid,
    },
    Invert(Inversion),
    Verify(Verification),
    FindOrphans(OrphanSearch),
    /// From format 12.
    CompareColumns(ColumnComparison),
    Log(LogStep),
    Build {
        index: Oid,
    },
    /// From format 13.
    Capture(super::CaptureStep),
    /// From format 13. It is no DDL, and is sent as a statement is.
    Resume(Box<crate::routine::Suspension>),
    /// From format 15.
    Audit(Box<AuditStep>),
}

pub fn begin(context: &mut Context<'_>, statement: &Statement) -> Result<()> {
    context.refuse_if_read_only("CREATE INDEX")?;
    refuse_in_block(context, "CREATE INDEX CONCURRENTLY")?;
    context.session.leave(DdlContinuation::Define { text: statement.text.to_string() });
    Ok(())
}

impl DdlContinuation {
    /// The step that cleans up after this one has failed for good.
    pub fn after_failure(&self, error: &Error) -> Option<DdlContinuation> {
        // The client would not wait for one more lock.
        let is_given_up = is_interruption(error);
        match *self {
            DdlContinuation::Fill { index, .. } if !is_given_up => {
                Some(DdlContinuation::Abandon { index })
            }
            DdlContinuation::Invert(ref step) if !is_given_up => {
                step.undoing().map(DdlContinuation::Invert)
            }
            _ => None,
        }
    }

    /// Whether it sees to its own waits, so that its 55P03 means that `lock_timeout` has passed.
    pub fn times_its_waits(&self) -> bool {
        matches!(self, DdlContinuation::Build { .. } | DdlContinuation::Resume(_))
    }

    /// Takes one step, in a transaction of its own. `failures` counts the attempts at this one.
    pub async fn run(self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        context.kv.begin_statement();
        // It holds nobody up, and so is not counted against the patience.
        if let DdlContinuation::Define { .. } = self {
            refresh_sizes(context).await;
        }
        let patience: BoxFuture<()> = match self {
            DdlContinuation::Log(_)
            | DdlContinuation::Build { .. }
            | DdlContinuation::Capture(_)
            | DdlContinuation::Resume(_) => Box::pin(pending()),
            _ => context.session.sleep(PATIENCE + PATIENCE_PER_FAILURE * failures),
        };
        let step = Box::pin(async move {
            match self {
                DdlContinuation::Define { text } => define(context, &text).await,
                DdlContinuation::Fill { index, rest } => fill(context, index, rest, failures).await,
                DdlContinuation::Invert(step) => step.run(context, failures).await,
                DdlContinuation::FindOrphans(step) => step.run(context, failures).await,
                DdlContinuation::CompareColumns(step) => step.run(context, failures).await,
                DdlContinuation::Verify(step) => step.run(context, failures).await,
                DdlContinuation::Audit(step) => step.run(context, failures).await,
                DdlContinuation::Log(step) => step.run(context, failures).await,
                DdlContinuation::Capture(step) => step.run(context).await,
                DdlContinuation::Build { index } => build(context, index).await,
                DdlContinuation::Resume(suspension) => suspension.resume(context).await,
                DdlContinuation::Validate { index } => validate(context, index).await,
                DdlContinuation::Abandon { index } => abandon(context, index).await,
            }
        });
        match select(step, patience).await {
            Either::Left((done, _)) => done,
            Either::Right(_) => Err(Error::new(SqlState::LOCK_NOT_AVAILABLE, "the table is busy")),
        }
    }
}

/// An outage, a conflict, a timeout or a cancel.
pub(super) fn is_interruption(error: &Error) -> bool {
    ["08", "40", "55", "57"].iter().any(|class| error.state.as_str().starts_with(class))
}

/// The editor leaves the sequel, unless the index is there already.
async fn define(context: &mut Context<'_>, text: &str) -> Result<()> {
    let (statement, arguments) = (
        rookery_syntax::parse(text)?,
        Arguments { types: &[], variables: None, values: Vec::new() },
    );
    let editor = Editor::open(context, "CREATE INDEX").await?;
    change_schema(editor, &statement, arguments).await.map(drop)
}

async fn build(context: &mut Context<'_>, index: Oid) -> Result<()> {
    let mut editor = Editor::open(context, "CREATE INDEX").await?;
    let table = table_of(editor.context, index)?;
    // Another session may have built it meanwhile.
    if editor.table(table).index(index).is_some_and(|it| it.is_valid) {
        return Ok(());
    }
    editor.may_go_online = true;
    editor.rebuild(table, index)?;
    editor.save().await
}

async fn fill(context: &mut Context<'_>, index: Oid, rest: KeyRange, failures: u32) -> Result<()> {
    secure(context, index).await?;
    let rest = fill_batch(context, index, rest, failures).await?;
    context.session.leave(match rest.is_empty() {
        true => DdlContinuation::Validate { index },
        false => DdlContinuation::Fill { index, rest },
    });
    Ok(())
}

pub(super) async fn secure(context: &mut Context<'_>, index: Oid) -> Result<()> {
    context.kv.intend_to_write().await.sql()?;
    context.refresh().await?;
    context.rely_on(&[table_of(context, index)?]).await.map(drop)
}

pub(super) fn batch_rows(failures: u32) -> usize {
    BATCH_ROWS.unbounded_shr(failures).max(1)
}

/// Returns the rows that are left.
pub(super) async fn fill_batch(
    context: &mut Context<'_>,
    index: Oid,
    rest: KeyRange,
    failures: u32,
) -> Result<KeyRange> {
    let writer = context.writer(table_of(context, index)?)?;
    let (table, mut indexes) = (&*writer.table, writer.secondary.iter());
    let own = indexes.find(|it| it.index.oid == index).ok_or_else(dropped)?;
    let (access, sees) = (Access::read(own.inputs), Sees::Everything);
    let limit = Some(batch_rows(failures));
    let mut scan =
        Scan { index: table.rows, range: rest, direction: Direction::Forward, access, sees, limit };
    let (entries, mut wanted) = (own.index.entries, Vec::new());
    let rows = context.kv.scan(&mut scan).await.sql()?;
    for (row_key, stored) in &rows {
        context.take_turns(WRITE_STEPS).await;
        let (mut values, mut key) = (vec![Value::Null; table.columns.len()], Vec::new());
        row::decode(table, stored, own.inputs, &mut values)?;
        // As its owner, like any build of an index.
        let owner = context.restricted_to(context.catalog().owner(table.oid));
        own.require_executable(owner.context, &values)?;
        let terms = own.term_entries(owner.context, &values, row_key);
        let entry = own.entry(owner.context, &values, row_key, &mut key);
        wanted.extend(terms?.into_iter().map(|key| (key, row_key, Vec::new())));
        wanted.extend(entry?.map(|_| (key, row_key, values)));
    }
    let access = Access::EXCLUSIVE;
    let read =
        |key: &Vec<u8>| Read { index: entries, key: key.clone(), access, sees, expects_row: false };
    context.prefetch_reads(wanted.iter().map(|(key, ..)| read(key)).collect()).await?;
    for (key, row_key, values) in wanted {
        match context.kv.get(entries, &key, access, sees).await.sql()? {
            None => context.kv.insert(entries, &key, cells::single(row_key)).await.sql()?,
            Some(entry) if row::pointer(&entry) == &row_key[..] => {}
            Some(_) => return Err(duplicated(context, table, own, &values)?),
        }
    }
    Ok(if rows.is_empty() { KeyRange::EMPTY } else { scan.range })
}

async fn validate(context: &mut Context<'_>, index: Oid) -> Result<()> {
    let mut editor = Editor::open(context, "CREATE INDEX").await?;
    let table = table_of(editor.context, index)?;
    editor.change_table(table, |table| {
        let index = table.index_mut(index);
        index.is_valid = !index.is_abandoned;
    });
    editor.is_concurrent = true;
    editor.save().await
}

async fn abandon(context: &mut Context<'_>, index: Oid) -> Result<()> {
    let mut editor = Editor::open(context, "CREATE INDEX").await?;
    let table = table_of(editor.context, index)?;
    editor.change_table(table, |table| {
        // Another session may have built it meanwhile.
        let index = table.index_mut(index);
        index.is_abandoned = !index.is_valid;
    });
    editor.save().await
}

pub(super) fn table_of(context: &Context<'_>, index: Oid) -> Result<Oid> {
    match context.catalog().relation(index) {
        Some(Relation::Index(table, _)) => Ok(table.oid),
        _ => Err(dropped()),
    }
}

fn dropped() -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, "the index was dropped while it was being built")
}
