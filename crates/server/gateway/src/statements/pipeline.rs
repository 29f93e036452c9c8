//! Statements that a client sent without waiting go to the leader in one step.
//!
//! In the extended protocol an Execute is *queued* if the next statement has arrived already, and the
//! messages of that one are answered meanwhile. Those answers are held back, and go out between the
//! results. The statements of a simple query are all at hand. A commit goes along, whether a Sync,
//! the end of the query or COMMIT asks for it.
//!
//! PIPE-1. The queue is run before anything else reaches the leader or the client, an error included.
//! PIPE-2. After a statement that fails, the client hears nothing of those behind it, and the
//!         session is as if their messages had been skipped.
//! PIPE-3. Nothing that can fail lies between a commit and the telling of it (R4).
//!
//! Left out: statements with a Sync or a Flush between them, since the client may be waiting there.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use rookery_backend::protocol::{Finished, PortalId, Query, Reply, TxnOutcome, Work};
use rookery_syntax::{Class, Piece, TransactionControl};
use rookery_transaction::NOTE_BYTES_MAX;
use rookery_value::{Error, Result};

use crate::outcome::Ending;
use crate::session::Session;
use crate::statements::command::{Wanted, lifted, rows_in_tag};
use crate::statements::portal::Binding;
use crate::statements::prepared::Prepared;
use crate::wire::message::Output;

/// A step is sent again from wherever the leader stopped, so these also bound that waste.
const STATEMENTS_MAX: usize = 256;
const BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Pipeline<'a> {
    statements: Vec<Queued<'a>>,
    bytes: usize,
}

struct Queued<'a> {
    source: Source<'a>,
    wanted: Wanted,
    portal: PortalId,
    /// The answers to the messages between the statement before and this one.
    answers: BytesMut,
    /// Where among them [`Session::unvouched_parse`] points.
    unvouched_parse: Option<usize>,
    /// The unnamed statement, as it was then.
    unnamed: Option<Arc<Prepared>>,
}

pub enum Source<'a> {
    Bound(Arc<Prepared>, Binding),
    /// With the simple query that it is part of.
    Piece(&'a Piece<'a>, &'a str),
}

/// What comes after the last statement of a pipeline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Next {
    /// More of the same transaction.
    More,
    /// A Sync, or the end of a simple query.
    End,
    /// A COMMIT that ends a block. Its caller answers it, and finds nothing left to commit.
    Commit,
}

impl Source<'_> {
    fn query(&self) -> Query<'_> {
        match self {
            Source::Bound(prepared, binding) => prepared.query(binding.arguments()),
            Source::Piece(piece, _) => lifted(piece),
        }
    }

    /// Its text as the leader gets it, and as the client wrote it.
    fn texts(&self) -> (&str, &str) {
        match self {
            Source::Bound(prepared, ..) => (&prepared.text, &prepared.text),
            Source::Piece(piece, _) => (&piece.statement.text, &piece.text),
        }
    }

    fn bytes(&self) -> usize {
        let Source::Bound(_, binding) = self else { return self.texts().1.len() };
        self.texts().1.len() + binding.bytes()
    }

    fn locate(&self, error: Error) -> Error {
        if let Source::Piece(piece, script) = self { piece.locate(script, error) } else { error }
    }
}

impl Queued<'_> {
    fn work(&self) -> Work<'_> {
        Work::Execute(self.source.query(), self.wanted.clone().of(self.portal))
    }
}

impl Pipeline<'_> {
    pub fn is_empty(&self) -> bool {
        self.statements.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.statements.len() == STATEMENTS_MAX || self.bytes >= BYTES_MAX
    }

    /// Whether a statement of this class and size may join it. A large one goes by itself.
    pub fn takes(&self, class: &Class, bytes: usize) -> bool {
        *class == Class::Run && bytes <= BYTES_MAX && !self.is_full()
    }
}

impl Session {
    /// Whether a statement of this class is a COMMIT that can go along with those before it.
    pub fn is_plain_commit(&self, class: &Class) -> bool {
        matches!(class, Class::Transaction(TransactionControl::Commit { chain: false }))
            && self.block.is_explicit()
            // It may end READ ONLY, which those must still obey.
            && !(self.block.depth() > 0 && self.settings.current().is_read_only())
    }

    pub fn enqueue<'a>(&mut self, pipeline: &mut Pipeline<'a>, source: Source<'a>, wanted: Wanted) {
        self.provide_for(&Class::Run);
        pipeline.bytes += source.bytes();
        pipeline.statements.push(Queued {
            source,
            wanted,
            portal: self.portals.new_id(),
            answers: self.client.output.split(),
            unvouched_parse: self.unvouched_parse.take(),
            unnamed: self.statements.unnamed(),
        });
    }

    /// PIPE-1.
    pub async fn run_queued(&mut self, next: Next) -> Result<Option<PortalId>> {
        if self.queued.is_empty() {
            return Ok(None);
        }
        let queued = std::mem::take(&mut self.queued);
        Box::pin(self.run_pipeline(queued, next)).await
    }

    /// Returns the portal that holds any remaining rows of the last statement.
    pub async fn run_pipeline(
        &mut self,
        pipeline: Pipeline<'_>,
        next: Next,
    ) -> Result<Option<PortalId>> {
        let (answers, unvouched_parse) = (self.client.output.split(), self.unvouched_parse.take());
        let unnamed = self.statements.unnamed();
        // The unnamed portal was bound after these statements.
        let opened = self.open_bound_portals(|name| !name.is_empty()).await;
        // What came before them is still to be told, and may include a commit (PIPE-3).
        opened.inspect_err(|_| self.resume_at(&pipeline.statements[0]))?;
        let (mut rest, mut portal) = (&pipeline.statements[..], None);
        while !rest.is_empty() {
            // The next Bind has closed it.
            self.remote.backlog.closed.extend(portal);
            portal = self.run_some(&mut rest, next).await?;
            if !rest.is_empty() {
                self.watch().check()?;
                self.flush_if_full().await?;
            }
        }
        self.statements.set_unnamed(unnamed);
        self.unvouched_parse = unvouched_parse.map(|offset| self.client.output.len() + offset);
        self.client.output.extend_from_slice(&answers);
        Ok(portal)
    }

    /// Offers the leader all of `rest`, and takes off it those that the leader ran.
    async fn run_some(&mut self, rest: &mut &[Queued<'_>], next: Next) -> Result<Option<PortalId>> {
        let commits = next == Next::Commit || next == Next::End && !self.block.is_explicit();
        let commit = (next == Next::Commit).then_some(Work::Nothing);
        let following = Vec::from_iter(rest[1..].iter().map(Queued::work).chain(commit));
        if let Source::Bound(prepared, ..) = &rest[0].source {
            self.show_running(&prepared.text);
        }
        self.start_statement();
        if !following.is_empty() {
            self.allow_for_earlier_statements();
        }
        let mut began = self.gateway.env.now();
        let ending = if commits { Ending::Commit } else { Ending::Stay };
        let reply = self.ask_leader(rest[0].work(), following, ending).await;
        let mut reply = reply.unwrap_or_else(Reply::failure);
        for finished in std::mem::take(&mut reply.effects.finished) {
            let statement = rest.split_off_first().ok_or_else(miscounted)?;
            began = began + finished.took;
            self.tell_finished(statement, finished, &mut reply.wire)?;
        }
        let is_over = rest.is_empty() || reply.fate == TxnOutcome::Unknown;
        let Some(statement) = rest.split_off_first() else {
            return self.absorb(reply).map(|_| None).inspect_err(|_| self.block.end_in_failure());
        };
        if is_over {
            self.block.end_in_failure();
        }
        self.resume_at(statement);
        let last = rest.is_empty() && next == Next::End;
        let progress = self.absorb(reply);
        if let Source::Bound(prepared, _) = &statement.source {
            prepared.keep_reading(self.reading.take());
        }
        // It is a later statement's, and so outlasts the transactions that this one ends.
        let later = self.sequel.as_ref().and_then(|_| self.portals.take_unnamed());
        let delivered = match progress {
            Ok(progress) => self.deliver_rest(progress, statement.portal, last).await,
            Err(error) => Err(error),
        };
        later.into_iter().for_each(|it| self.portals.put_back_unnamed(*it));
        let portal = delivered.map_err(|mut error| {
            self.note_failure(&mut error, statement.source.texts().1);
            statement.source.locate(error)
        })?;
        self.note_success(&Class::Run, statement.source.texts(), self.gateway.env.now() - began);
        Ok(portal)
    }

    /// Puts the session where it was when the statement was queued (PIPE-2).
    fn resume_at(&mut self, statement: &Queued<'_>) {
        let output = &mut self.client.output;
        self.unvouched_parse = statement.unvouched_parse.map(|offset| output.len() + offset);
        output.extend_from_slice(&statement.answers);
        self.statements.set_unnamed(statement.unnamed.clone());
    }

    fn tell_finished(
        &mut self,
        statement: &Queued<'_>,
        finished: Finished,
        wire: &mut Bytes,
    ) -> Result<()> {
        self.client.output.extend_from_slice(&statement.answers);
        finished.notices.iter().for_each(|notice| self.notice(notice));
        if finished.wire_bytes > NOTE_BYTES_MAX {
            rookery_budget::reserve(finished.wire_bytes)?;
        }
        self.client
            .output
            .extend_from_slice(wire.get(..finished.wire_bytes).ok_or_else(miscounted)?);
        wire.advance(finished.wire_bytes);
        self.client.output.complete(&finished.tag);
        self.rows = rows_in_tag(&finished.tag);
        self.note_success(&Class::Run, statement.source.texts(), finished.took);
        Ok(())
    }
}

fn miscounted() -> Error {
    Error::internal("the leader answered for statements that it was not sent")
}
