//! Rows on their way out: a batch at a time, and up to the client's limit.

use bytes::BufMut;
use rookery_sql::{self as sql};
use rookery_value::{self as value, Error, Result, SqlState, Value};
use smol_str::ToSmolStr;

use crate::protocol::{Output, Progress};
use crate::wire::{self, Column, Formats};
use crate::work::{Worker, done};

/// A batch ends with the row that takes it past this.
const BATCH_BYTES: usize = 256 << 10;
/// One row, as the client reads it. A whole batch must fit a message between nodes.
const ROW_BYTES_MAX: usize = rookery_runtime::MESSAGE_BYTES_MAX / 32 * 31;

/// A statement that takes more than one step.
pub(crate) enum Stream {
    /// With the number of rows that have gone to this output.
    Rows(Portal, Output, u64),
    CopyOut(Box<sql::CopyOut>),
    CopyIn(Box<sql::CopyIn>),
}

pub(crate) struct Portal {
    rows: Box<sql::Portal>,
    /// All that remains of `rows`, if it was finished early.
    finished: Option<Box<sql::SpillQueue>>,
    /// What the row after those came to.
    failure: Option<Error>,
    /// If not, no write can change its rows.
    reads_relations: bool,
}

impl Portal {
    pub fn new(rows: Box<sql::Portal>, reads_relations: bool) -> Portal {
        Portal { rows, finished: None, failure: None, reads_relations }
    }

    pub fn may_need_finishing(&self) -> bool {
        self.finished.is_none() && self.reads_relations
    }

    async fn next(&mut self, sql: &mut sql::Context<'_>) -> Result<Option<Vec<Value>>> {
        let Some(finished) = &mut self.finished else { return self.rows.next(sql).await };
        match finished.pop().await? {
            None => self.failure.take().map_or(Ok(None), Err),
            Some(mut row) => Box::pin(self.rows.complete(&mut row, sql)).await.map(|()| Some(row)),
        }
    }
}

impl Worker<'_, '_, '_> {
    pub async fn fetch(&mut self, output: Output) -> Result<Progress> {
        let portal = self.open.portals.remove(&output.portal).ok_or_else(|| {
            let message = "the portal cannot be run, because it has failed";
            Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        })?;
        self.pump(Stream::Rows(portal, output, 0)).await
    }

    /// Sends one batch, and keeps what remains. A stream that fails or is cancelled is dropped.
    pub async fn pump(&mut self, mut stream: Stream) -> Result<Progress> {
        let progress = match &mut stream {
            Stream::Rows(portal, output, sent) => self.send_rows(portal, output, sent).await?,
            Stream::CopyOut(copy) => Box::pin(self.send_copy(copy)).await?,
            Stream::CopyIn(_) => Progress::AwaitsCopyData,
        };
        match (&progress, stream) {
            (Progress::Done { .. }, _) => {}
            (Progress::Suspended { .. }, Stream::Rows(portal, output, _)) => {
                self.open.portals.insert(output.portal, portal);
            }
            (_, stream) => self.open.stream = Some(stream),
        }
        Ok(progress)
    }

    async fn send_rows(
        &mut self,
        portal: &mut Portal,
        output: &Output,
        sent: &mut u64,
    ) -> Result<Progress> {
        while output.limit != Some(*sent) {
            if self.wire.len() >= BATCH_BYTES {
                return Ok(Progress::BatchFull);
            }
            portal.rows.expect(output.limit.map_or(usize::MAX, |limit| (limit - *sent) as usize));
            self.session.is_reading_ahead = self.is_read_before_its_fetch(output);
            let row = portal.next(&mut self.sql().0).await;
            self.session.is_reading_ahead = false;
            let Some(row) = row? else {
                return Ok(Progress::Done {
                    tag: portal.rows.tag(*sent).to_smolstr(),
                    rows: *sent,
                });
            };
            *sent += 1;
            if !output.skip {
                let columns = portal.rows.columns();
                let (sql, wire) = self.sql();
                write_row(wire, &row, columns, &output.formats, &sql)?;
            }
        }
        Ok(Progress::Suspended { rows: *sent })
    }

    async fn send_copy(&mut self, copy: &mut sql::CopyOut) -> Result<Progress> {
        let (mut sql, wire) = self.sql();
        while wire.len() < BATCH_BYTES {
            let row_start = wire.len();
            let frame = wire::open_frame(wire, b'd');
            let (start, encoding) =
                (wire.len(), copy.encoding().unwrap_or(sql.session.settings().encoding));
            let more = copy
                .next(&mut sql, wire)
                .await
                .and_then(|more| encoding.encode_from(start, wire).map(|()| more));
            if !matches!(more, Ok(true)) {
                wire.truncate(row_start);
                more?;
                wire::frame(wire, b'c', |_| ());
                return Ok(done(copy.tag()));
            }
            check_size(wire, row_start)?;
            wire::close_frame(wire, frame);
        }
        Ok(Progress::BatchFull)
    }

    /// A portal shows the database as it was when it opened, so it must have read all that it will
    /// read before its own transaction writes again, unless it has room for before-images to read past that.
    /// The effects of its select list wait for their
    /// rows to be fetched. A row that fails, or that cannot be found without a side effect, ends it,
    /// and only a client that fetches so far hears of that.
    pub async fn finish_portals(&mut self, write: Option<&sql::Prepared>) -> Result<()> {
        let ids: Vec<_> = self.open.portals.keys().copied().collect();
        let mut others = 0;
        for id in ids {
            let Some(mut portal) = self.open.portals.remove(&id) else { continue };
            if portal.may_need_finishing() && !portal.rows.outlasts(write, others, &self.sql().0) {
                let mut finished = sql::SpillQueue::default();
                self.session.is_reading_ahead = portal.rows.is_lazy();
                portal.failure = loop {
                    portal.rows.expect(usize::MAX);
                    match portal.rows.next_partial(&mut self.sql().0).await {
                        Ok(Some(row)) => finished.push(&row, &mut self.sql().0).await?,
                        Ok(None) => break None,
                        Err(error) if sql::may_show_catalog(&error) => break Some(error),
                        Err(error) => return Err(error),
                    }
                };
                self.session.is_reading_ahead = false;
                portal.rows.forget_snapshot();
                portal.finished = Some(Box::new(finished));
            }
            others += usize::from(portal.may_need_finishing());
            self.open.portals.insert(id, portal);
        }
        Ok(())
    }
}

/// DataRow.
fn write_row(
    out: &mut Vec<u8>,
    row: &[Value],
    columns: &[Column],
    formats: &Formats,
    sql: &sql::Context<'_>,
) -> Result<()> {
    let row_start = out.len();
    let frame = wire::open_frame(out, b'D');
    out.put_u16(columns.len() as u16);
    let encoding = sql.session.settings().encoding;
    for (index, (value, column)) in row.iter().zip(columns).enumerate() {
        out.put_i32(-1);
        let start = out.len();
        // The rows before this one are still sent, so none of it may stay behind them.
        make_room(out, value, formats.is_binary(index)).inspect_err(|_| out.truncate(row_start))?;
        match value {
            Value::Null => continue,
            _ if formats.is_binary(index) => value::binary::write(value, column.ty, out),
            _ => sql.write_text(value, column.ty, out),
        }
        if encoding != value::Encoding::Utf8 {
            let is_text = if formats.is_binary(index) {
                column.ty.is_binary_converted(encoding)
            } else {
                Ok(true)
            };
            let converted =
                is_text.and_then(
                    |is_text| if is_text { encoding.encode_from(start, out) } else { Ok(()) },
                );
            converted.inspect_err(|_| out.truncate(row_start))?;
        }
        check_size(out, row_start)?;
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    wire::close_frame(out, frame);
    Ok(())
}

/// Sizes the buffer for a large value at once. Doubled, it would be charged for twice as much.
fn make_room(out: &mut Vec<u8>, value: &Value, is_binary: bool) -> Result<()> {
    let bytes = match value {
        Value::Text(text) => text.len(),
        Value::Bytea(bytes) => bytes.len() * if is_binary { 1 } else { 2 },
        _ => 0,
    };
    if bytes > BATCH_BYTES && bytes > out.len() {
        rookery_budget::reserve(bytes)?;
        out.reserve_exact(bytes + BATCH_BYTES);
    }
    Ok(())
}

fn check_size(out: &mut Vec<u8>, row_start: usize) -> Result<()> {
    if out.len() - row_start > ROW_BYTES_MAX {
        out.truncate(row_start);
        let message = format!("a row of the result takes more than {ROW_BYTES_MAX} bytes");
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}
