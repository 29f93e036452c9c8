//! Running one statement, however it arrived: here if it is about the session, else at the leader.

use std::pin::pin;
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use futures::future::{OptionFuture, maybe_done, pending, poll_fn};
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::EmptyQueryResponse;
use rookery_backend::protocol::{
    self, Arguments, DdlContinuation, Effects, PortalId, Progress, Query, Reply, SessionView, Step,
    TxnOutcome, Work,
};
use rookery_backend::resend::{is_among, words};
use rookery_backend::wire::{self, Column, Formats, Preface};
use rookery_syntax::{Class, Discard, Piece, TransactionControl};
use rookery_transaction::NOTE_BYTES_MAX;
use rookery_value::{AbortCause, Error, ErrorKind, Result, SqlState, Type};

use crate::blockers::Blockers;
use crate::lanes::seems_to_write;
use crate::outcome::{Ending, RETRY_LIMIT, is_retryable};
use crate::session::Session;
use crate::statements::held::Held;
use crate::watch::Watch;
use crate::wire::client::{Frame, violation};
use crate::wire::message::{self, Output};

/// COPY data goes to the leader once this much has gathered.
const COPY_BYTES: usize = 512 << 10;
/// A client's larger message takes several steps.
const COPY_BYTES_MAX: usize = 960 << 10;
/// After one of these errors, the rest of a statement is tried again when others have had a while.
const PASSING: [SqlState; 3] =
    [SqlState::LOCK_NOT_AVAILABLE, SqlState::SERIALIZATION_FAILURE, SqlState::DEADLOCK_DETECTED];
const SEQUEL_PAUSE: Duration = Duration::from_millis(200);

/// How the client wants a statement's rows.
#[derive(Clone)]
pub struct Wanted {
    pub formats: Formats,
    pub preface: Preface,
    pub limit: Option<u64>,
}

impl Wanted {
    pub fn in_simple_query() -> Wanted {
        Wanted { formats: Formats::default(), preface: Preface::Description, limit: None }
    }

    pub fn of(self, portal: PortalId) -> protocol::Output {
        let Wanted { formats, preface, limit } = self;
        protocol::Output { portal, limit, formats, preface, skip: false }
    }
}

/// Whether the leader runs it.
pub fn is_remote(class: &Class) -> bool {
    matches!(class, Class::Run | Class::CreateTemporary | Class::CopyIn | Class::CopyOut)
}

pub fn lifted<'a>(piece: &'a Piece<'_>) -> Query<'a> {
    let literals = piece.literals.iter();
    let declared = literals.clone().map(|literal| Type::from_oid(literal.kind.oid())).collect();
    let literals: protocol::Encoded =
        literals.map(|literal| Some(serde_bytes::Bytes::new(literal.text.as_bytes()))).collect();
    let arguments = match literals.is_empty() {
        true => Arguments::Bound(literals, Formats::default()),
        false => Arguments::Lifted { literals, original: &piece.text },
    };
    Query { text: &piece.statement.text, declared, arguments, shape: None }
}

/// The rows that were returned or changed, with which a tag ends.
pub fn rows_in_tag(tag: &str) -> u64 {
    tag.rsplit_once(' ').and_then(|(_, count)| count.parse().ok()).unwrap_or(0)
}

fn row_count(progress: &Progress) -> u64 {
    match progress {
        Progress::Done { tag, .. } => rows_in_tag(tag),
        Progress::Suspended { rows } => *rows,
        _ => 0,
    }
}

/// What to tell the client, if a sequel has failed for want of a leader.
fn as_outage(error: Error) -> Option<Error> {
    match error.abort_cause()? {
        AbortCause::Failover => Some(error),
        // It stopped waiting for another partition, which then did not answer at all.
        AbortCause::Cancellation => Some(Error::aborted(
            AbortCause::Failover,
            "a partition of the database does not answer",
        )),
        _ => None,
    }
}

/// An error that invites a retry says that nothing was applied, which is false once a sequel has
/// committed. The retry would find the invalid index, and under IF NOT EXISTS be content with it.
fn as_half_done(error: Error) -> Error {
    if !is_retryable(&error) {
        return error;
    }
    Error::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, "the index was left half built, and invalid")
        .with_detail(&error.message)
        .with_hint("Drop the index, and create it again.")
}

impl Session {
    /// Runs a statement and answers the client. Returns the portal that holds any remaining rows.
    /// Outside a block, the transaction commits along with its `last` statement.
    pub async fn run(
        &mut self,
        class: &Class,
        query: Query<'_>,
        as_written: &str,
        wanted: Wanted,
        last: bool,
    ) -> Result<Option<PortalId>> {
        let (text, began) = (query.text, self.gateway.env.now());
        self.rows = 0;
        self.retire_at_check(class, as_written)?;
        let mut rest = self.dispatch(class, query, wanted, last).await;
        if let Err(error) = &mut rest {
            self.note_failure(error, as_written);
        }
        let rest = rest?;
        self.note_success(class, (text, as_written), self.gateway.env.now() - began);
        Ok(rest)
    }

    pub fn note_success(
        &mut self,
        class: &Class,
        (text, as_written): (&str, &str),
        took: Duration,
    ) {
        if let Some(retirement) = &mut self.retirement {
            retirement.note_statement(class, text, as_written, self.settings.lasting());
        }
        self.has_applied_part = false;
        self.log_if_ddl(class, as_written);
        if *class != Class::Empty {
            self.recorder.record(text, as_written, took, self.rows);
        }
    }

    pub fn note_failure(&mut self, error: &mut Error, as_written: &str) {
        self.recorder.record_abort(error, as_written);
        if std::mem::take(&mut self.has_applied_part)
            || error.state == SqlState::STATEMENT_COMPLETION_UNKNOWN
        {
            self.log_if_ddl(&Class::Run, as_written);
        }
    }

    fn log_if_ddl(&self, class: &Class, as_written: &str) {
        // A DO is taken to create something temporary if it so much as has the word.
        let is_block = || words(as_written).any(|word| is_among(word, &["do"]));
        if (*class == Class::Run || *class == Class::CreateTemporary && is_block())
            && let Some(statement) = rookery_syntax::as_logged_ddl(as_written)
        {
            self.visitor.log(&self.gateway, rookery_control::api::EventKind::Ddl, &statement);
        }
    }

    async fn dispatch(
        &mut self,
        class: &Class,
        query: Query<'_>,
        wanted: Wanted,
        last: bool,
    ) -> Result<Option<PortalId>> {
        if is_remote(class) {
            self.provide_for(class);
            return self.run_at_leader(query, wanted, last).await;
        }
        // These must take effect first, or a failure would leave the client in its block or savepoint.
        if !matches!(class, Class::Transaction(it) if !matches!(it, TransactionControl::Begin { .. }))
        {
            self.confirm_locks().await?;
        }
        match class {
            Class::Transaction(control) => {
                if let TransactionControl::Begin { .. } = control {
                    self.retire_before_work()?;
                }
                self.send_preface(None, &wanted);
                let tag = self.control(control).await?;
                self.client.output.complete(tag);
                Ok(None)
            }
            Class::Execute { name, arguments } => {
                Box::pin(self.execute_prepared(name, None, arguments, wanted, last)).await
            }
            Class::ExplainExecute { preamble, name, arguments, .. } => {
                Box::pin(self.execute_prepared(name, Some(preamble), arguments, wanted, last)).await
            }
            _ => {
                Box::pin(self.run_here(class, query, wanted, last)).await?;
                // DISCARD ALL has ended its transaction.
                self.block.has_run_command |= self.block.is_under_way() && *class != Class::Empty;
                Ok(None)
            }
        }
    }

    /// For what needs no leader. A client takes any answer to mean that it still has its advisory locks.
    pub async fn confirm_locks(&mut self) -> Result<()> {
        if !self.remote.holds_locks() {
            return Ok(());
        }
        let mut confirmed = Box::pin(self.step(Work::Nothing, Ending::AsFound)).await;
        // They may outlast the transaction, whose next statement says that it is lost.
        if !confirmed.as_ref().is_err_and(|it| it.is(ErrorKind::LocksLost))
            && let Some(lost) = self.remote.set_lost_aside()
        {
            confirmed = Box::pin(self.step(Work::Nothing, Ending::AsFound)).await;
            self.remote.put_lost_back(lost);
        }
        confirmed.map(drop)
    }

    async fn run_here(
        &mut self,
        class: &Class,
        query: Query<'_>,
        mut wanted: Wanted,
        last: bool,
    ) -> Result<()> {
        // A simple query names no format, so a cursor's own holds.
        if let (Class::Fetch { cursor, .. }, Preface::Description) = (class, wanted.preface) {
            wanted.formats = self.portals.get(cursor)?.formats.clone();
        }
        self.send_preface(self.own_columns(class)?.as_deref(), &wanted);
        let tag = match class {
            Class::Set { setting, local } => self.set(setting, *local, last).await?,
            Class::Show(name) => self.show(name.as_deref()),
            Class::Discard(what) => self.discard(*what, last).await?,
            Class::Prepare { name, parameter_types, query } => {
                self.prepare(name, parameter_types, query).await?
            }
            Class::Deallocate(name) => self.statements.deallocate(name.as_deref())?,

            Class::DeclareCursor { name, binary, scroll, hold, query: excerpt } => {
                if !hold {
                    self.block.require_shared("DECLARE CURSOR")?;
                }
                let scrolls = *scroll == Some(true);
                let held = (scrolls || *hold)
                    .then(|| Held::new(scrolls, *hold, self.settings.current().clone()));
                let tag = self.declare(name, excerpt, query, *binary, held).await?;
                self.portals.get_mut(name)?.is_no_scroll = *scroll == Some(false);
                tag
            }
            Class::Fetch { cursor, direction, count, returns_rows } => {
                let rows =
                    self.fetch(cursor, *direction, *count, wanted.formats, !returns_rows).await?;
                self.rows = rows;
                &format!("{} {rows}", if *returns_rows { "FETCH" } else { "MOVE" })
            }
            Class::CloseCursor(name) => self.close_cursor(name.as_deref())?,
            Class::Listen(channel) => self.listen(channel).await?,
            Class::Unlisten(channel) => self.unlisten(channel.clone())?,
            Class::Unsupported(feature) => return Err(Error::unsupported(feature)),
            _ => {
                self.client.output.send(EmptyQueryResponse::new());
                return Ok(());
            }
        };
        self.client.output.complete(tag);
        Ok(())
    }

    pub fn send_preface(&mut self, columns: Option<&[Column]>, wanted: &Wanted) {
        wire::preface(&mut self.client.output, wanted.preface, columns, &wanted.formats);
    }

    async fn discard(&mut self, what: Discard, last: bool) -> Result<&'static str> {
        Ok(match what {
            Discard::All if self.block.is_shared() => {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
            }
            Discard::All
                if self.block.has_run_command
                    || self.block.has_run_statement && self.remote.is_begun() =>
            {
                let message = "DISCARD ALL cannot be executed within a pipeline";
                return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
            }
            Discard::All => {
                self.close_cursor(None)?;
                self.statements.deallocate(None)?;
                self.settings.discard()?;
                self.unlisten(None)?;
                self.remote.unlock().await;
                self.discard_temporary(true).await?;
                // As in PostgreSQL, it commits at once, or a later error would bring the settings back.
                self.end_implicit().await?;
                self.drawn = Default::default();
                "DISCARD ALL"
            }
            Discard::Sequences => {
                self.drawn = Default::default();
                "DISCARD SEQUENCES"
            }
            // Plans belong to the leader and are always current.
            Discard::Plans => {
                self.statements.forget_readings();
                "DISCARD PLANS"
            }
            Discard::Temporary => self.discard_temporary(last).await.map(|()| "DISCARD TEMP")?,
        })
    }

    pub async fn run_at_leader(
        &mut self,
        query: Query<'_>,
        wanted: Wanted,
        last: bool,
    ) -> Result<Option<PortalId>> {
        self.open_bound_portals(|_| true).await?;
        let portal = self.portals.new_id();
        self.deliver(Work::Execute(query, wanted.of(portal)), portal, last).await
    }

    /// Does `work` to its end or its limit, commits if it is the last, and only then says so.
    pub async fn deliver(
        &mut self,
        work: Work<'_>,
        portal: PortalId,
        last: bool,
    ) -> Result<Option<PortalId>> {
        let progress = self.step(work, self.ending(last)).await?;
        self.deliver_rest(progress, portal, last).await
    }

    fn ending(&self, last: bool) -> Ending {
        if last && !self.block.is_explicit() { Ending::Commit } else { Ending::Stay }
    }

    /// All that follows a statement's first step.
    pub async fn deliver_rest(
        &mut self,
        mut progress: Progress,
        portal: PortalId,
        last: bool,
    ) -> Result<Option<PortalId>> {
        let ending = self.ending(last);
        let mut commits = ending == Ending::Commit;
        if matches!(progress, Progress::BatchFull | Progress::AwaitsCopyData) {
            let is_copy = matches!(progress, Progress::AwaitsCopyData);
            progress = Box::pin(self.stream(progress, ending)).await?;
            // Only now can a COPY's Sync be seen. Some drivers read no further than its completion.
            let syncs_next = matches!(self.client.ahead().next(), Some((b'S', _)));
            commits |= is_copy && self.is_extended && syncs_next && !self.block.is_explicit();
        }
        if let Some(DdlContinuation::Resume(_)) = self.sequel.as_deref() {
            Box::pin(self.follow_procedure(commits)).await?;
        } else if self.sequel.is_some() {
            Box::pin(self.follow_sequels()).await?;
        }
        if commits {
            self.commit().await?;
        }
        self.rows = row_count(&progress);
        if let Progress::Done { tag, .. } = progress {
            self.client.output.complete(&tag);
            self.tag = Some(tag);
            return Ok(None);
        }
        self.client.output.send(PortalSuspended::new());
        Ok(Some(portal))
    }

    /// Commits, and takes the rest of a statement that is many transactions.
    async fn follow_sequels(&mut self) -> Result<()> {
        let mut next = self.commit_part().await?;
        while let Some(sequel) = next {
            let part = match self.take_sequel(sequel.clone()).await {
                Ok(()) => self.commit_part().await,
                Err(error) => {
                    // The client is told why the statement failed, even if this fails too.
                    if let Some(last) = sequel.after_failure(&error)
                        && self.take_sequel(Box::new(last)).await.is_ok()
                    {
                        _ = self.commit_part().await;
                    }
                    Err(error)
                }
            };
            next = part.map_err(|it| if self.has_applied_part { as_half_done(it) } else { it })?;
            self.has_applied_part = true;
        }
        Ok(())
    }

    /// Takes the rest of a procedure that has come to a COMMIT or a ROLLBACK. Its last transaction is left open unless it `commits`.
    async fn follow_procedure(&mut self, commits: bool) -> Result<()> {
        let ending = if commits { Ending::Commit } else { Ending::Stay };
        while let Some(sequel) = self.sequel.take() {
            self.begin_anew().await?;
            self.flush_if_full().await?;
            self.watch().check()?;
            self.step(Work::DdlContinuation(sequel, 0), ending).await?;
        }
        Ok(())
    }

    /// Commits what the last step has left open, and returns that step's sequel.
    async fn commit_part(&mut self) -> Result<Option<Box<DdlContinuation>>> {
        let sequel = self.sequel.take();
        self.commit().await?;
        Ok(sequel)
    }

    /// Until it succeeds, has found no leader for as long as any other statement looks for one, or
    /// has found one transaction in its way for `lock_timeout`.
    async fn take_sequel(&mut self, sequel: Box<DdlContinuation>) -> Result<()> {
        let (mut leaderless_since, mut failures) = (None, 0);
        let lock_timeout = self.settings.summary().lock_timeout;
        let (mut blockers, mut last_wait) = (Blockers::default(), None::<Duration>);
        loop {
            let fatal_panics = self.gateway.registry.fatal_panics();
            self.remote.reset().await;
            self.watch().check()?;
            let (began, work) =
                (self.gateway.env.now(), Work::DdlContinuation(sequel.clone(), failures));
            // This attempt will wait about as long as the last one did.
            let survey = lock_timeout.and(last_wait).map(|wait| self.survey_blockers(wait / 2));
            let mut survey = pin!(maybe_done(OptionFuture::from(survey)));
            let attempt = tokio::select! {
                biased;
                attempt = self.step(work, Ending::Commit) => attempt,
                never = survey.as_mut().then(|()| pending()) => never,
            };
            let error = match attempt {
                Ok(_) => return Ok(()),
                Err(error) if !PASSING.contains(&error.state) => return Err(error),
                Err(error)
                    if error.state == SqlState::LOCK_NOT_AVAILABLE && sequel.times_its_waits() =>
                {
                    return Err(error);
                }
                // O5.
                Err(error)
                    if is_retryable(&error)
                        && fatal_panics != self.gateway.registry.fatal_panics() =>
                {
                    return Err(error);
                }
                Err(error) => error,
            };
            let has_waited = error.state == SqlState::LOCK_NOT_AVAILABLE;
            last_wait = has_waited.then(|| self.gateway.env.now() - began);
            tokio::select! {
                biased;
                () = survey.as_mut() => {}
                error = self.watch().alarm() => return Err(error),
            }
            let sighting = survey.take_output().flatten().flatten();
            if let Some((sighting, lock_timeout)) = sighting.zip(lock_timeout) {
                blockers.note(sighting, lock_timeout)?;
            }
            let outage = as_outage(error);
            leaderless_since = outage.as_ref().map(|_| leaderless_since.unwrap_or(began));
            let has_lasted = |since| self.gateway.env.now() - since >= RETRY_LIMIT;
            if let Some(outage) = outage.filter(|_| leaderless_since.is_some_and(has_lasted)) {
                return Err(outage);
            }
            self.gateway.env.sleep(SEQUEL_PAUSE).await;
            failures += 1;
        }
    }

    /// Takes the further steps of a statement that sends or receives more than one batch.
    pub async fn stream(&mut self, mut progress: Progress, ending: Ending) -> Result<Progress> {
        let (mut data, mut is_done) = (BytesMut::new(), false);
        while let Progress::BatchFull | Progress::AwaitsCopyData = progress {
            match self.withholds_rows {
                true => self.portals.check_size(self.client.output.len())?,
                false => self.client.flush().await?,
            }
            progress = if let Progress::BatchFull = progress {
                self.watch().check()?;
                self.step(Work::Continue, ending).await?
            } else {
                if data.is_empty() {
                    (data, is_done) = self.gather_copy_data().await?;
                }
                // Only now, when the Sync that came with the statement has been passed over.
                self.watch().check()?;
                let piece = data.split_to(data.len().min(COPY_BYTES_MAX));
                let last = is_done && data.is_empty();
                // With a ticket, its loss would be that of a commit.
                let ending = if last { ending } else { Ending::Stay };
                self.step(Work::Copy { data: &piece, last }, ending).await?
            };
        }
        Ok(progress)
    }

    /// Returns some of the data, and whether it is the last.
    async fn gather_copy_data(&mut self) -> Result<(BytesMut, bool)> {
        let (env, signal) = (&*self.gateway.env, &*self.seat.signal);
        let watch = Watch { env, signal, deadline: self.statement_deadline };
        let mut data = BytesMut::new();
        while data.len() < COPY_BYTES {
            let Frame { tag, body } = tokio::select! {
                biased;
                frame = poll_fn(|context| self.client.poll_frame(context)) => frame?,
                error = watch.alarm() => return Err(error),
            };
            let body = body?;
            match tag {
                b'd' if data.is_empty() && body.len() > COPY_BYTES => return Ok((body, false)),
                b'd' => {
                    data.extend_from_slice(&body);
                    self.client.take_copy_data(&mut data);
                }
                b'c' => return Ok((data, true)),
                b'f' => {
                    let message = format!("COPY from stdin failed: {}", message::string(&body)?.0);
                    return Err(Error::new(SqlState::QUERY_CANCELED, message));
                }
                // Drivers send these without knowing that their statement was a COPY.
                b'H' | b'S' => {}
                _ => {
                    return Err(violation(format!(
                        "unexpected message type {tag:#04X} during COPY"
                    )));
                }
            }
        }
        Ok((data, false))
    }

    /// One round trip to the leader. Its rows and notices go to the output.
    pub async fn step(&mut self, work: Work<'_>, ending: Ending) -> Result<Progress> {
        let reply = self.ask_leader(work, Vec::new(), ending).await?;
        self.absorb(reply)
    }

    pub async fn ask_leader(
        &mut self,
        work: Work<'_>,
        following: Vec<Work<'_>>,
        ending: Ending,
    ) -> Result<Reply> {
        // One message can hold any number of steps.
        if !self.has_parted {
            self.check_login().await?;
            if self.checkout.may_be_open() && (self.checkout.only_reads() || seems_to_write(&work))
            {
                self.retire_before_work()?;
            }
        }
        for work in std::iter::once(&work).chain(&following) {
            if let Work::Execute(query, _) | Work::Open(query, _) = work {
                self.block.note_query(query.text);
            }
        }
        if matches!(work, Work::Execute(..) | Work::Open(..) | Work::Describe { .. }) {
            self.reading = None;
        }
        let view = SessionView {
            database: &self.database,
            user: &self.user,
            password: self.remote.login.map(|it| it.password),
            pid: self.seat.pid,
            settings: self.settings.current().borrowed(),
            in_block: self.block.is_shared(),
            follows_command: self.block.has_run_command,
            drawn: std::mem::take(&mut self.drawn),
            holds_locks: self.remote.holds_locks(),
            temporary_schema: self.temporary_schema.as_deref(),
            transaction_start: self.block.start.unwrap_or(self.statement_start),
            statement_start: self.statement_start,
        };
        let (env, signal) = (&*self.gateway.env, &*self.seat.signal);
        let watch = Watch { env, signal, deadline: self.statement_deadline };
        let client = (!self.has_parted).then_some(&mut self.client);
        let login = &self.seat.credentials;
        let mut step = Step::new(view, work, following);
        let reply = tokio::select! {
            biased;
            reply = self.remote.step(&mut step, ending, watch, client) => reply,
            never = login.enforce(&self.gateway, &self.seat.signal), if !self.has_parted => match never {},
        };
        self.drawn = std::mem::take(&mut step.session.drawn);
        if let Ok(Reply { result: Err(error), .. }) = &reply {
            login.heed(&self.gateway, signal, error);
        }
        reply
    }

    pub fn absorb(&mut self, mut reply: Reply) -> Result<Progress> {
        if let Some((basis, labels)) = reply.effects.take_reading() {
            self.reading = Some(Box::new(self.present_reading(basis, labels.as_deref())));
        }
        let Effects { rejected, notices, settings, drawn, sequel, .. } = reply.effects;
        self.block.has_run_statement = reply.effects.has_run_statement;
        self.sequel = sequel.filter(|_| reply.result.is_ok());
        self.block.is_undone = self.sequel.is_some() && reply.fate == TxnOutcome::RolledBack;
        if let Some(parse_complete) = self.unvouched_parse.take().filter(|_| rejected) {
            self.client.output.truncate(parse_complete);
            self.statements.remove("");
        }
        // By this a driver knows a prepared statement that a change of the schema has left stale.
        if reply.result.as_ref().is_err_and(|it| rejected || protocol::is_fault_of_bind(it))
            && self.is_extended
        {
            message::retract_bind(&mut self.client.output);
        }
        notices.iter().for_each(|notice| self.notice(notice));
        if let Some(drawn) = drawn {
            self.drawn = drawn;
        }
        // Only a small reply can be that of a commit that wrote, which must never be refused (R4).
        if reply.wire.len() > NOTE_BYTES_MAX {
            rookery_budget::reserve(reply.wire.len())?;
        }
        self.client.output.extend_from_slice(&reply.wire);
        self.settings.adopt(settings, reply.result.is_ok());
        reply.result
    }
}
