//! One client's conversation: reading its messages in turn, and simple queries.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::poll_fn;
use pgwire::messages::response::{EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::{BackendKeyData, SecretKey};
use rookery_admission::SessionShare;
use rookery_backend::pipeline::latest_start;
use rookery_backend::protocol::{DdlContinuation, Drawn, Reading};
use rookery_backend::rights::explain_withdrawal;
use rookery_budget::prefetch::{Lines, PrefetchList};
use rookery_runtime::{Moment, UnixMicros, Waiter};
use rookery_syntax::{Class, Piece, parse_script};
use rookery_value::{Encoding, Error, Notice, Result, SqlState, Text};

use crate::Gateway;
use crate::authentication::initial_settings::Requested;
use crate::authentication::startup::Admission;
use crate::monitoring::statistics::Recorder;
use crate::outcome::RemoteTransaction;
use crate::registry::Registration;
use crate::retirement::{Checkout, Retirement};
use crate::settings::Layers;
use crate::statements::block::Block;
use crate::statements::command::{Wanted, lifted};
use crate::statements::pipeline::{Next, Pipeline, Source};
use crate::statements::portal::Portals;
use crate::statements::prepared::Statements;
use crate::watch::Watch;
use crate::wire::client::{Client, Frame, violation};
use crate::wire::message::{self, Output};
use crate::wire::tcp::TcpTuner;

/// Replies are written once this many have gathered, even if the client has not asked for them.
const OUTPUT_BYTES_MAX: usize = 64 << 10;
const LOCKS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const PREFETCHED_BLOCKS_MAX: usize = 24;

enum Event {
    Frame(Frame),
    Notifications(Vec<rookery_backend::channels::Delivery>),
}

pub struct Session {
    pub gateway: Arc<Gateway>,
    pub client: Client,
    tcp: TcpTuner,
    pub seat: Registration,
    pub share: SessionShare,
    pub database: String,
    /// The database's owner, whoever has logged in.
    pub user: String,
    pub remote: RemoteTransaction,
    /// Only if it came by the name.
    pub retirement: Option<Box<Retirement>>,
    pub checkout: Checkout,
    pub block: Block,
    pub settings: Layers,
    /// What the client asked for, until those of its database have been put beneath that.
    pub unsettled: Option<Box<Requested>>,
    pub drawn: Drawn,
    pub temporary_schema: Option<String>,
    pub listening: Option<Box<crate::listening::Listening>>,
    /// Only a replication connection has it.
    pub replication: Option<Box<crate::replication::Replication>>,
    /// The connection is closed, and only tidying is left.
    pub has_parted: bool,
    /// What the last step left to be done in another transaction.
    pub sequel: Option<Box<DdlContinuation>>,
    /// The running statement is many transactions, and one of them has committed.
    pub has_applied_part: bool,
    pub statements: Statements,
    /// How the last statement's literals were read, if that is to be kept with it.
    pub reading: Option<Box<Reading>>,
    pub portals: Portals,
    /// Statements that wait to go to the leader along with the next.
    pub queued: Pipeline<'static>,
    pub recorder: Recorder,
    pub visitor: Box<crate::monitoring::events::Visitor>,
    /// How many the last statement returned or changed.
    pub rows: u64,
    /// That of the last statement that the leader has completed.
    pub tag: Option<Text>,
    pub statement_start: UnixMicros,
    pub statement_deadline: Option<Moment>,
    /// Where in the output stands a ParseComplete that the leader has yet to vouch for.
    pub unvouched_parse: Option<usize>,
    /// The rows in the output are to be held for a portal, and must not be sent yet.
    pub withholds_rows: bool,
    /// The message in hand is of the extended protocol, where a Sync ends an implicit transaction.
    pub is_extended: bool,
    /// How often it has said that it is ready. This wraps.
    answers: u8,
}

impl Session {
    pub fn new(
        gateway: Arc<Gateway>,
        client: Client,
        tcp: TcpTuner,
        admission: Admission,
    ) -> Session {
        let Admission { tenant, settings, unsettled, seat, share, pool, visitor } = admission;
        Session {
            database: tenant.name.clone(),
            user: tenant.user.clone(),
            recorder: Recorder::new(gateway.statistics.clone(), tenant.account.tenant),
            rows: 0,
            tag: None,
            remote: RemoteTransaction::new(gateway.clone(), tenant, seat.credentials.login),
            retirement: pool.map(Retirement::new),
            checkout: Checkout::default(),
            block: Block::default(),
            settings: Layers::new(settings),
            unsettled,
            drawn: Drawn::default(),
            temporary_schema: None,
            listening: None,
            replication: seat.credentials.login.replicates.then(Box::default),
            has_parted: false,
            withholds_rows: false,
            sequel: None,
            has_applied_part: false,
            reading: None,
            statements: Statements::default(),
            portals: Portals::default(),
            queued: Pipeline::default(),
            statement_start: UnixMicros::default(),
            statement_deadline: None,
            unvouched_parse: None,
            is_extended: false,
            answers: 0,
            gateway,
            client,
            tcp,
            seat,
            share,
            visitor,
        }
    }

    /// Returns when the client says goodbye, or with the error that ends the connection.
    /// It keeps `blocks` filled with what each of its polls will touch.
    pub async fn converse(&mut self, blocks: &PrefetchList<PREFETCHED_BLOCKS_MAX>) -> Result<()> {
        self.client.encoding = self.settings.encoding();
        self.tcp.follow(self.settings.current());
        self.show_idle();
        self.settings.report(&mut self.client.output);
        let secret = SecretKey::I32(self.seat.secret);
        self.client.output.send(BackendKeyData::new(self.seat.pid, secret));
        self.ready(blocks).await?;
        // After an error in the extended protocol, everything up to the next Sync is skipped.
        let (mut skipping, mut is_ready) = (false, true);
        let (env, tenant) = (self.gateway.env.clone(), self.remote.last_tenant().account.tenant.0);
        let waiter = Waiter::Session { tenant, pid: self.seat.pid };
        loop {
            // One that came along with the last has been checked along with that.
            let arrived = if is_ready { None } else { self.client.take_frame()? };
            let Frame { tag, body } = match arrived {
                Some(frame) => frame,
                None => {
                    let frame = match self.next_event(is_ready).await? {
                        Event::Frame(frame) => frame,
                        Event::Notifications(all) => {
                            Box::pin(self.pass_on(all)).await?;
                            continue;
                        }
                    };
                    self.retirement.iter_mut().for_each(|it| it.note_message(&*self.gateway.env));
                    self.check_login().await?;
                    frame
                }
            };
            self.is_extended = tag != b'Q';
            self.checkout.note_message();
            let mut result = match tag {
                b'X' => return Ok(()),
                // COPY data may still be on its way when the COPY fails.
                _ if tag != b'S' && (skipping || matches!(tag, b'd' | b'c' | b'f')) => continue,
                b'S' | b'Q' | b'P' | b'B' | b'D' | b'E' | b'C' | b'H' | b'F' => {
                    env.log_if_stalled(waiter, pin!(self.answer(tag, body))).await
                }
                _ => return Err(violation(format!("invalid frontend message type {tag}"))),
            };
            if result.is_ok() && !skipping && matches!(tag, b'S' | b'Q') {
                result = self.confirm_locks_once().await;
            }
            skipping = result.is_err();
            if let Err(error) = result {
                let earlier = Box::pin(self.run_queued(Next::More)).await.err();
                Box::pin(self.fail(earlier.unwrap_or(error))).await?;
            }
            is_ready = matches!(tag, b'S' | b'Q' | b'F');
            if is_ready {
                skipping = false;
                self.ready(blocks).await?;
            } else if skipping && !self.client.ahead().any(|(tag, _)| tag == b'S') {
                self.client.flush().await?;
            } else {
                self.flush_if_full().await?;
            }
        }
    }

    async fn answer(&mut self, tag: u8, body: Result<BytesMut>) -> Result<()> {
        if tag == b'S' {
            return self.end_implicit().await;
        }
        self.settle().await?;
        let body = self.admit_message(tag, body)?;
        if self.replication.is_some() && Box::pin(self.answer_replication(tag, &body)).await? {
            return Ok(());
        }
        match tag {
            b'Q' => self.query(body).await,
            b'P' => self.parse(body).await,
            b'B' => self.bind(body),
            b'D' => self.describe(body).await,
            b'E' => self.execute(body).await,
            b'C' => self.close(body),
            b'H' => self.client.flush().await,
            _ => Err(Error::unsupported("the fast-path function call")),
        }
    }

    /// Before a client is told that all went well.
    async fn confirm_locks_once(&mut self) -> Result<()> {
        if !self.remote.are_locks_unconfirmed() {
            return Ok(());
        }
        self.start_watch();
        self.confirm_locks().await
    }

    /// Whatever the session has kept of earlier messages is held against the next that may add to it.
    fn admit_message(&mut self, tag: u8, body: Result<BytesMut>) -> Result<BytesMut> {
        self.share.budget().resume();
        if matches!(tag, b'Q' | b'P' | b'B' | b'E') {
            rookery_budget::check()?;
        }
        // A change holds from the next message, though the client is told of it later.
        match self.settings.encoding() {
            Encoding::Utf8 => body,
            other => crate::wire::transcoding::incoming(other, tag, body?),
        }
    }

    pub async fn end(mut self, reason: Option<Error>) {
        let reason = self.seat.signal.termination().or(reason);
        reason.iter().for_each(|error| self.gateway.note_error(&self.database, error));
        let free = || (self.statements, self.portals) = Default::default();
        self.gateway.shares.free(self.share.budget(), free).await;
        (self.remote.was_reset, self.remote.login) = (None, None);
        self.remote.reset().await;
        self.remote.unlock().await;
        self.seat.status.withdraw();
        let reason = reason.filter(|_| !self.checkout.wants_silence());
        self.client.part(&*self.gateway.env, reason).await;
        if self.temporary_schema.is_some() {
            Box::pin(self.clean_up()).await;
        }
        // The reason stands behind notifications that the client did not ask for, so it may be sending.
        if self.listening.take().is_some_and(|it| it.is_cut_off) {
            tokio::select! {
                biased;
                () = self.seat.signal.terminated() => {}
                () = poll_fn(|context| self.seat.signal.poll_closed(context)) => {}
                () = Box::pin(self.client.linger(&*self.gateway.env)) => {}
            }
        }
    }

    /// Whoever stole a password must not outstay it, nor a login that raced with a suspension.
    pub async fn check_login(&mut self) -> Result<()> {
        self.remote.tenant().await;
        if self.remote.is_login_checked {
            return Ok(());
        }
        if let Some(withdrawal) = self.seat.credentials.withdrawal(self.remote.last_tenant()) {
            self.seat.signal.terminate(explain_withdrawal(withdrawal));
            return Err(rookery_budget::Stop::Evicted.into());
        }
        self.remote.is_login_checked = true;
        Ok(())
    }

    /// Unless it `is_ready`, the client is waiting to hear that, perhaps after a commit.
    async fn next_event(&mut self, is_ready: bool) -> Result<Event> {
        let summary = self.settings.summary();
        let (limit, state, idle) = match self.block.is_under_way() {
            true => (
                summary.idle_in_transaction_session_timeout,
                SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                "idle-in-transaction",
            ),
            false => (summary.idle_session_timeout, SqlState::IDLE_SESSION_TIMEOUT, "idle-session"),
        };
        // A client that has yet to send its Sync is not idle.
        let limit = limit.filter(|_| is_ready);
        let (limit, state, idle) = match self.transaction_time_left() {
            Some(left) if self.block.is_under_way() && limit.is_none_or(|limit| left < limit) => {
                (Some(left), SqlState::TRANSACTION_TIMEOUT, "transaction")
            }
            _ => (limit, state, idle),
        };
        let elapsed = || Error::new(state, format!("terminating connection due to {idle} timeout"));
        if self.remote.holds_locks() && !self.remote.is_begun() {
            return Box::pin(self.await_frame_with_locks(is_ready, limit))
                .await
                .unwrap_or_else(|| Err(elapsed()));
        }
        let env = limit.map(|_| self.gateway.env.clone());
        let Some((limit, env)) = limit.zip(env) else { return self.await_frame(is_ready).await };
        env.timeout(limit, self.await_frame(is_ready)).await.map_err(|_| elapsed())?
    }

    /// The locks of an idle session follow their leader, whose former node may be about to stop.
    async fn await_frame_with_locks(
        &mut self,
        is_ready: bool,
        limit: Option<Duration>,
    ) -> Option<Result<Event>> {
        let env = self.gateway.env.clone();
        let deadline = limit.map(|limit| env.now() + limit);
        while deadline.is_none_or(|it| env.now() < it) {
            let wait = deadline
                .map_or(LOCKS_CHECK_INTERVAL, |it| LOCKS_CHECK_INTERVAL.min(it - env.now()));
            if let Ok(frame) = env.timeout(wait, self.await_frame(is_ready)).await {
                return Some(frame);
            }
            self.remote.follow_locks(self.seat.pid).await;
        }
        None
    }

    fn await_frame(&mut self, is_ready: bool) -> impl Future<Output = Result<Event>> {
        poll_fn(move |context| {
            if is_ready
                && !self.block.is_under_way()
                && self.seat.signal.poll_closed(context).is_ready()
                && self.checkout.poll_over(&*self.gateway.env, context).is_ready()
            {
                return Err(crate::shutting_down()).into();
            }
            let mut listening =
                self.listening.as_mut().filter(|_| is_ready && !self.block.is_under_way());
            // They take turns, so that neither a busy client nor a busy channel shuts the other out.
            if let Some(it) = listening.take_if(|it| std::mem::replace(&mut it.goes_first, true))
                && let Poll::Ready(all) = it.poll(context)
            {
                it.goes_first = false;
                return all.map(Event::Notifications).into();
            }
            let frame = self.client.poll_frame(context);
            if frame.is_pending() {
                if let Some(Poll::Ready(all)) = listening.map(|it| it.poll(context)) {
                    return all.map(Event::Notifications).into();
                }
                self.retire_when_idle()?;
            }
            frame.map_ok(Event::Frame)
        })
    }

    async fn ready(&mut self, blocks: &PrefetchList<PREFETCHED_BLOCKS_MAX>) -> Result<()> {
        self.show_idle();
        if self.client.encoding != self.settings.encoding() {
            Box::pin(self.follow_encoding()).await?;
        }
        if !self.settings.are_reported() {
            self.tcp.follow(self.settings.current());
        }
        self.settings.report(&mut self.client.output);
        self.client.output.send(ReadyForQuery::new(self.block.status()));
        self.checkout.note_answer(self.remote.may_owe_outcome());
        self.retire_when_ready()?;
        self.client.flush().await?;
        self.remote.note_ready();
        self.client.shrink();
        // Blocks move as buffers grow, and most of them early.
        self.answers = self.answers.wrapping_add(1);
        if self.answers.is_power_of_two() {
            blocks.fill(self.lines());
        }
        Ok(())
    }

    /// What was said before the change goes out in the former one.
    async fn follow_encoding(&mut self) -> Result<()> {
        self.client.flush().await?;
        self.client.encoding = self.settings.encoding();
        Ok(())
    }

    fn lines(&self) -> impl Iterator<Item = Lines> {
        let Registration { signal, status, .. } = &self.seat;
        let (budget, settings) = (self.share.budget().lines(), self.settings.current().lines());
        [budget, Lines::of(&**signal), Lines::of(&**status), settings]
            .into_iter()
            .chain(status.query_lines())
            .chain(self.statements.lines())
            .chain(self.retirement.iter().flat_map(|it| it.lines()))
            .chain(self.client.lines())
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        let is_tentative = self.unvouched_parse.is_some() || !self.queued.is_empty();
        let is_recoded = self.client.encoding != self.settings.encoding();
        if self.client.output.len() < OUTPUT_BYTES_MAX && !is_recoded || is_tentative {
            return Ok(());
        }
        self.follow_encoding().await
    }

    /// Reports an error and fails the transaction, or passes on one that ends the connection.
    async fn fail(&mut self, mut error: Error) -> Result<()> {
        if [SqlState::CONNECTION_FAILURE, SqlState::DATABASE_DROPPED, SqlState::ADMIN_SHUTDOWN]
            .contains(&error.state)
        {
            return Err(error);
        }
        if error.state == SqlState::QUERY_CANCELED
            && self.transaction_time_left() == Some(Duration::ZERO)
        {
            let message = "terminating connection due to transaction timeout";
            return Err(Error::new(SqlState::TRANSACTION_TIMEOUT, message));
        }
        if self.share.budget().is_evicted() {
            // The eviction's own error would say that nothing was applied (R4).
            let is_in_doubt = error.state == SqlState::STATEMENT_COMPLETION_UNKNOWN;
            return Err(if is_in_doubt { error } else { rookery_budget::Stop::Evicted.into() });
        }
        if error.state == SqlState::OUT_OF_MEMORY {
            self.share.budget().note_refusal();
        }
        self.gateway.note_error(&self.database, &error);
        self.recorder.record_abort(&mut error, "");
        self.unvouched_parse = None;
        self.client.output.error("ERROR", &self.block.truthful(error).unmasked());
        self.abort().await;
        Ok(())
    }

    pub fn notice(&mut self, notice: &Notice) {
        if self.settings.current().wants(notice.severity) {
            self.client.output.notice(notice);
        }
    }

    /// Starts the statement's clocks, and the transaction's if it is the first.
    pub fn start_statement(&mut self) {
        self.statement_start = self.gateway.env.wall_clock();
        self.block.start.get_or_insert(self.statement_start);
        self.start_watch();
    }

    pub fn start_watch(&mut self) {
        self.seat.signal.forget_cancel();
        let limit = self.settings.summary().statement_timeout;
        self.set_time_limit(limit);
    }

    /// A step of several statements is timed as a whole, and its last must still get all its time.
    pub fn allow_for_earlier_statements(&mut self) {
        let limit = self.settings.summary().statement_timeout;
        self.set_time_limit(limit.map(|it| it + latest_start(limit)));
    }

    fn transaction_time_left(&mut self) -> Option<Duration> {
        let limit = self.settings.summary().transaction_timeout?;
        let micros = self.gateway.env.wall_clock().0 - self.block.start?.0;
        Some(limit.saturating_sub(Duration::from_micros(micros.max(0) as u64)))
    }

    fn set_time_limit(&mut self, limit: Option<Duration>) {
        let left = self.transaction_time_left();
        self.remote.transaction_deadline = left.map(|left| self.gateway.env.now() + left);
        let limit = limit.into_iter().chain(left).min();
        self.statement_deadline = limit.map(|limit| self.gateway.env.now() + limit);
        self.share.budget().set_deadline(self.statement_deadline.map(|deadline| deadline.0));
    }

    pub fn watch(&self) -> Watch<'_> {
        let (env, signal) = (&*self.gateway.env, &*self.seat.signal);
        Watch { env, signal, deadline: self.statement_deadline }
    }

    async fn query(&mut self, body: BytesMut) -> Result<()> {
        let (script, []) = message::string(&body)? else {
            return Err(violation("invalid message format"));
        };
        self.show_running(script);
        self.checkout.note_query(script);
        self.statements.remove("");
        self.close_portal("");
        let pieces = self.parse_new(script, parse_script).await?;
        if pieces.is_empty() {
            self.retire_at_check(&Class::Empty, script)?;
            self.start_watch();
            self.confirm_locks().await?;
            let settings = self.settings.lasting();
            self.retirement
                .iter_mut()
                .for_each(|it| it.note_statement(&Class::Empty, "", script, settings));
            self.client.output.send(EmptyQueryResponse::new());
        }
        let mut rest = &pieces[..];
        while !rest.is_empty() {
            self.block.in_script = pieces.len() > 1;
            let has_run =
                pieces.len() > 1 && Box::pin(self.run_together(script, &mut rest)).await?;
            if !has_run && let Some(piece) = rest.split_off_first() {
                let ran = self.run_piece(piece, rest.is_empty()).await;
                ran.map_err(|error| piece.locate(script, error))?;
            }
            if !rest.is_empty() {
                // A COMMIT may have outlasted its timeout.
                self.set_time_limit(None);
                self.watch().check()?;
                self.flush_if_full().await?;
            }
        }
        self.end_implicit().await
    }

    /// Runs the first statements of `rest` as a pipeline, and takes them off it, if any can be.
    async fn run_together<'a>(
        &mut self,
        script: &'a str,
        rest: &mut &'a [Piece<'a>],
    ) -> Result<bool> {
        let mut pipeline = Pipeline::default();
        while let [piece, others @ ..] = *rest
            && pipeline.takes(&piece.statement.class, piece.text.len())
        {
            self.block.admit(&piece.statement.class)?;
            self.enqueue(&mut pipeline, Source::Piece(piece, script), Wanted::in_simple_query());
            *rest = others;
        }
        match rest.first() {
            _ if pipeline.is_empty() => return Ok(false),
            None => drop(self.run_pipeline(pipeline, Next::End).await?),
            Some(commit) if self.is_plain_commit(&commit.statement.class) => {
                self.run_pipeline(pipeline, Next::Commit).await?;
                *rest = &rest[1..];
                // PIPE-3.
                self.run_piece(commit, rest.is_empty()).await?;
            }
            Some(_) => drop(self.run_pipeline(pipeline, Next::More).await?),
        }
        Ok(true)
    }

    async fn run_piece(&mut self, piece: &Piece<'_>, last: bool) -> Result<()> {
        let class = &piece.statement.class;
        self.block.admit(class)?;
        self.start_statement();
        self.run(class, lifted(piece), &piece.text, Wanted::in_simple_query(), last).await.map(drop)
    }
}
