//! What running a statement gives. All of it is owned, so it can wait between requests.

use std::fmt;
use std::sync::Arc;

use rookery_value::{Result, Value};

use crate::execute::{Cursor, Frame, Snapshot};
use crate::plan::Query;
use crate::{Context, CopyIn, CopyOut, OutputColumn, Prepared};

/// Each keeps a copy of every row that is written.
const CURSORS_WITH_IMAGES_MAX: usize = 4;

pub enum Outcome {
    Done(Tag),
    Rows(Box<Portal>),
    /// Rows that were not described, and that only a simple query shows.
    Aside(Box<Portal>),
    CopyIn(Box<CopyIn>),
    CopyOut(Box<CopyOut>),
}

/// Displays as the text of CommandComplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag {
    pub command: &'static str,
    pub rows: Option<u64>,
}

impl Tag {
    pub(crate) fn counted(command: &'static str, rows: u64) -> Tag {
        Tag { command, rows: Some(rows) }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.command, self.rows) {
            ("INSERT", Some(rows)) => write!(f, "INSERT 0 {rows}"),
            (command, Some(rows)) => write!(f, "{command} {rows}"),
            (command, None) => f.write_str(command),
        }
    }
}

/// A statement's rows. A query does its work as they are asked for; a write has done it all.
pub struct Portal {
    command: &'static str,
    columns: Arc<[OutputColumn]>,
    rows: Rows,
    /// A cursor's. Reading through it is slower, so most begin to only once it has images.
    snapshot: Option<Arc<Snapshot>>,
    minds_reading_ahead: bool,
}

enum Rows {
    Running { query: Arc<Query>, cursor: Cursor, frame: Frame },
    Ready(std::vec::IntoIter<Vec<Value>>),
}

impl Portal {
    pub(crate) fn running(
        columns: Arc<[OutputColumn]>,
        query: Arc<Query>,
        frame: Frame,
    ) -> Box<Portal> {
        let cursor = query.plan.open();
        let rows = Rows::Running { query, cursor, frame };
        Box::new(Portal {
            command: "SELECT",
            columns,
            rows,
            snapshot: None,
            minds_reading_ahead: false,
        })
    }

    pub(crate) fn ready(
        command: &'static str,
        columns: Arc<[OutputColumn]>,
        rows: Vec<Vec<Value>>,
    ) -> Box<Portal> {
        Box::new(Portal {
            command,
            columns,
            rows: Rows::Ready(rows.into_iter()),
            snapshot: None,
            minds_reading_ahead: false,
        })
    }

    /// These differ from the plan's if the schema changed while the statement waited for it.
    pub fn columns(&self) -> &[OutputColumn] {
        &self.columns
    }

    pub(crate) fn shared_columns(&self) -> Arc<[OutputColumn]> {
        self.columns.clone()
    }

    /// Call it before the first row, if other statements may come between its rows.
    pub fn make_cursor(&mut self, prepared: &Prepared, context: &mut Context<'_>) {
        let Rows::Running { query, cursor, frame } = &mut self.rows else { return };
        frame.catalog = Some(Box::new(context.keep_catalog()));
        if !prepared.is_lazy() {
            return;
        }
        let take = || Some(context.state.snapshots.take(&prepared.footprint()));
        self.snapshot = frame.snapshot.clone().or_else(take);
        self.minds_reading_ahead = prepared.minds_reading_ahead();
        if self.minds_reading_ahead {
            frame.snapshot.clone_from(&self.snapshot);
            if prepared.locks_rows() {
                (*cursor, frame.rows_to_fetch) = (query.plan.open_for_fetches(), Some(1));
                // Any other calls its functions for such a row first, as PostgreSQL does.
                frame.skips_changed_rows = prepared.bound.shape.has_untested_claims;
            }
        }
    }

    /// Call it before each row.
    fn heed_images(&mut self) -> Result<()> {
        let Rows::Running { frame, .. } = &mut self.rows else { return Ok(()) };
        if frame.snapshot.is_none() && self.snapshot.as_ref().is_some_and(|it| it.has_images()) {
            frame.snapshot.clone_from(&self.snapshot);
        }
        frame.snapshot.as_ref().map_or(Ok(()), |snapshot| snapshot.check())
    }

    /// Says how many more rows the client has asked for.
    pub fn expect(&mut self, count: usize) {
        if let Rows::Running { frame, .. } = &mut self.rows {
            frame.rows_to_fetch.iter_mut().for_each(|rows| *rows = count);
        }
    }

    /// Whether it is a cursor whose rows are to be made only as they are fetched.
    pub fn is_lazy(&self) -> bool {
        self.snapshot.is_some()
    }

    fn locks_rows(&self) -> bool {
        matches!(&self.rows, Rows::Running { frame, .. } if frame.rows_to_fetch.is_some())
    }

    /// Whether it can be read on after `statement`, which may write, and still show what it would now.
    /// With none, that is after a further slice of a COPY's data. So many `others` do already.
    pub fn outlasts(
        &self,
        statement: Option<&Prepared>,
        others: usize,
        context: &Context<'_>,
    ) -> bool {
        let Some(snapshot) = &self.snapshot else { return false };
        let target = statement.and_then(Prepared::bulk_target).filter(|it| snapshot.covers(it.0));
        let coming = target.map_or((0, 0), |(index, rows)| {
            let size = context.kv.size(index);
            (rows, (size.bytes / size.rows.max(1)).max(0) as usize)
        });
        // Its functions would be planned by the new schema.
        let is_better_read = others >= CURSORS_WITH_IMAGES_MAX
            || snapshot.is_whole() && statement.is_some_and(Prepared::is_utility);
        // It would claim rows that nobody has fetched, so it rather fails once its images have no room.
        self.locks_rows()
            || !(snapshot.is_full(coming) || is_better_read && !self.minds_reading_ahead)
    }

    /// For one that has been read to its end, and so needs no more before-images.
    pub fn forget_snapshot(&mut self) {
        self.snapshot.take().inspect(|snapshot| snapshot.close());
        if let Rows::Running { frame, .. } = &mut self.rows {
            frame.snapshot.take().inspect(|snapshot| snapshot.close());
        }
    }

    pub async fn next(&mut self, context: &mut Context<'_>) -> Result<Option<Vec<Value>>> {
        self.heed_images()?;
        let (query, cursor, frame) = match &mut self.rows {
            Rows::Ready(rows) => return Ok(rows.next()),
            Rows::Running { query, cursor, frame } => (query, cursor, frame),
        };
        let found = cursor.next(context, frame).await?;
        // The query's WITH may have written. A cursor's has not, and what is due may be a COPY's.
        if frame.has_writes {
            context.settle().await?;
        }
        if !found {
            (self.rows, self.snapshot) = (Rows::Ready(Default::default()), None);
            return Ok(None);
        }
        let mut row = Vec::with_capacity(self.columns.len());
        query.row(context, frame, &mut row).await?;
        Ok(Some(row))
    }

    /// For reading ahead of a write. The row lacks the outputs that have effects, such as `nextval`,
    /// until it is given to `complete`. Call neither this after its last row, nor `next` after this.
    pub async fn next_partial(&mut self, context: &mut Context<'_>) -> Result<Option<Vec<Value>>> {
        self.heed_images()?;
        match &mut self.rows {
            Rows::Running { query, cursor, frame } if query.postpones() => {
                let found = cursor.next(context, frame).await?;
                if frame.has_writes {
                    context.settle().await?;
                }
                if found { query.partial_row(context, frame).await.map(Some) } else { Ok(None) }
            }
            _ => self.next(context).await,
        }
    }

    pub async fn complete(
        &mut self,
        row: &mut Vec<Value>,
        context: &mut Context<'_>,
    ) -> Result<()> {
        match &mut self.rows {
            Rows::Running { query, frame, .. } => query.complete_row(context, frame, row).await,
            Rows::Ready(_) => Ok(()),
        }
    }

    pub fn tag(&self, rows_sent: u64) -> Tag {
        Tag {
            command: self.command,
            rows: (!matches!(self.command, "EXPLAIN" | "UPDATE 0" | "CALL")).then_some(rows_sent),
        }
    }
}
