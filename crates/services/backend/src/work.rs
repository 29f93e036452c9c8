//! What a step asks of SQL.

use std::sync::Arc;

use rookery_layout::LayoutVersion;
use rookery_runtime::NodeId;
use rookery_sql::{self as sql, Outcome, Prepared, kv_error};
use rookery_value::{self as value, Error, ErrorKind, Result, SqlState, Type, Value};

use crate::hint::{Hint, Recipe};
use crate::protocol::{
    self, Arguments, Backlog, Description, Encoded, Output, PortalId, Progress, Query, Then, Work,
};
use crate::rows::{Portal, Stream};
use crate::session::Session;
use crate::step::{Open, Savepoint};
use crate::wire::{self, Column, Formats, Preface};

/// A COPY looks this often whether a cursor has too many before-images of its rows.
const COPY_SLICE_BYTES: usize = 16 << 10;

pub(crate) struct Worker<'a, 's, 'k> {
    pub open: &'a mut Open,
    pub session: &'a mut Session<'s, 'k>,
    pub wire: &'a mut Vec<u8>,
    /// This is the transaction's first statement.
    pub begins: bool,
    /// Since the step was sent, or it will be before the step is answered, as a first one always is.
    pub is_leader_confirmed: bool,
    /// The gateway's node, and the latest term of the anchor that it had seen when it sent the step.
    pub witness: Option<(NodeId, u64)>,
    pub known_layout: Option<LayoutVersion>,
}

impl<'a, 's, 'k> Worker<'a, 's, 'k> {
    pub fn new(
        open: &'a mut Open,
        session: &'a mut Session<'s, 'k>,
        wire: &'a mut Vec<u8>,
        step: &protocol::Step<'_>,
        gateway: NodeId,
    ) -> Self {
        let (begins, witness) =
            (step.transaction.is_none(), step.witness.map(|term| (gateway, term)));
        Worker {
            open,
            session,
            wire,
            begins,
            is_leader_confirmed: begins,
            witness,
            known_layout: step.layout,
        }
    }

    pub fn sql(&mut self) -> (sql::Context<'_>, &mut Vec<u8>) {
        let Open { kv, attachment, state, .. } = &mut *self.open;
        let cache = &attachment.cache;
        (sql::Context { kv: kv.kv(), cache, state, session: self.session }, self.wire)
    }

    /// `then` is `None` if more work follows in the same step.
    pub async fn work(&mut self, work: &Work<'_>, then: Option<Then>) -> Result<Progress> {
        let (is_followed, then) = (then.is_none(), then.unwrap_or(Then::Stay));
        let commits = matches!(then, Then::Commit(_));
        self.open.may_be_adopted = false;
        // The gateway times such a step's waits, and would miss one that ends at once.
        let is_timed_here = !matches!(work, Work::DdlContinuation(it, _) if !it.times_its_waits());
        let lock_timeout = self.session.undoable.summary.lock_timeout;
        self.open.kv.set_lock_timeout(lock_timeout.filter(|_| is_timed_here));
        self.open.kv.open_statement().await.map_err(kv_error)?;
        // Under a savepoint, READ ONLY could still be undone.
        // And an idempotency key is a row, which a transaction on a snapshot could not write.
        if self.begins
            && self.open.savepoints.is_empty()
            && self.session.undoable.summary.is_read_only
            && !matches!(work, Work::ClaimIdempotencyKey(_))
        {
            self.open.kv.declare_read_only();
        }
        if let Work::Execute(query, _) | Work::Open(query, _) = work {
            // Afterwards would be too late for its signals, and for the rows of one that is stopped.
            if self.session.undoable.summary.has_role && !self.begins {
                Box::pin(self.confirm_privileges(false)).await?;
            }
            self.session.begin_planning(query.arguments.bound_under())?;
        }
        let earlier_bytes = self.wire.len();
        let mut progress = self.perform(work, then).await;
        self.session.is_planning = false;
        self.open.may_be_adopted &= matches!((work, then), (Work::Execute(..), Then::Stay))
            && !self.session.has_held_locks();
        if self.session.undoable.summary.has_role
            && !matches!(work, Work::Nothing)
            && progress.as_ref().err().is_none_or(sql::may_show_catalog)
        {
            progress = Box::pin(self.confirm_role(work, &progress)).await.and(progress);
        }
        if let Err(error) = &progress
            && self.open.state.has_searches()
        {
            Box::pin(self.vouch_for_failure(error, earlier_bytes)).await?;
        }
        self.sql().0.lock_lookups(progress.as_ref().err()).await?;
        self.confirm_again(&progress).await?;
        let progress = progress?;
        // B8. Nothing that is deferred is due, and the procedure goes on with what it has read.
        let goes_on = !self.session.effects.rolls_back();
        let (commits, is_followed) = (commits && goes_on, is_followed && goes_on);
        self.claim_idempotency_key(commits).await?;
        if commits && matches!(progress, Progress::Done { .. } | Progress::Suspended { .. }) {
            self.open.portals.clear();
            // As in PostgreSQL, they are no part of any statement.
            if self.open.state.has_deferred() {
                self.open.budget.stop_clock();
            }
            self.sql().0.run_deferred().await?;
            self.session.is_committing = true;
            self.claim_idempotency_key(commits).await?;
            if self.open.state.session_has_waited {
                self.open.kv.note_session_wait();
            }
            self.sql().0.before_commit().await?;
        } else {
            self.sql().0.before_answer().await?;
        }
        self.open.kv.close_statement(commits || is_followed).await.map_err(kv_error)?;
        let has_crossed = self.open.kv.has_read_elsewhere();
        let has_met = has_crossed && self.open.kv.has_waited_elsewhere();
        self.open.kv.scheduling.iter_mut().for_each(|it| it.end_statement(has_crossed, has_met));
        if commits && matches!(progress, Progress::Done { .. } | Progress::Suspended { .. }) {
            self.open.kv.certify().await.map_err(kv_error)?;
            // It has all its locks, so the next in the queue need not wait for its flush.
            self.open.kv.scheduling = None;
        }
        Ok(progress)
    }

    /// R3. An error, and the rows before it, may show that SKIP LOCKED has missed a row. Rows that
    /// cannot be validated are taken back.
    async fn vouch_for_failure(&mut self, error: &Error, earlier_bytes: usize) -> Result<()> {
        let messages = self.wire.split_off(earlier_bytes);
        if sql::may_show_catalog(error) {
            self.sql().0.before_answer().await?;
            self.wire.extend(messages);
        }
        Ok(())
    }

    /// If one has been set, and not undone since.
    async fn claim_idempotency_key(&mut self, commits: bool) -> Result<()> {
        let Some(key) = self.session.undoable.idempotency_key.take() else { return Ok(()) };
        if self.begins && commits && !self.open.kv.has_writes() {
            let message = "an idempotency key can only be used in transaction blocks";
            return Err(Error::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        Box::pin(self.open.kv.claim_idempotency_key(&key)).await.map_err(kv_error)
    }

    async fn perform(&mut self, work: &Work<'_>, then: Then) -> Result<Progress> {
        let midway = self.open.stream.take();
        // Rare work is boxed, to keep the future of every step small.
        Ok(match (work, midway) {
            (Work::Nothing | Work::Inherit(_), _) => done(""),
            (Work::Adopt(_), _) => return Err(kv_error(rookery_kv::Error::StaleRead(None))),
            (Work::Describe { text, declared }, _) => {
                Progress::Described(Box::pin(self.describe(text, declared, then)).await?)
            }
            (Work::Execute(query, output), _) => {
                let progress = self.execute(query, output, matches!(then, Then::Commit(_))).await;
                self.session.effects.is_relocatable &= self.has_only_sent_rows();
                if self.open.kv.has_detour() {
                    self.session.effects.hint = Box::pin(self.hint(query)).await;
                }
                progress?
            }
            (Work::Open(query, portal), _) => Box::pin(self.open_portal(query, *portal)).await?,
            (Work::Fetch(output), _) => {
                self.open.has_run_statement = true;
                Box::pin(self.fetch(output.clone())).await?
            }
            (Work::Continue, Some(stream)) => Box::pin(self.pump(stream)).await?,
            (Work::Copy { data, last }, Some(Stream::CopyIn(copy))) => {
                Box::pin(self.copy(copy, data, *last)).await?
            }
            (Work::DdlContinuation(sequel, failures), _) => {
                Box::pin(sequel.clone().run(&mut self.sql().0, *failures))
                    .await
                    .map(|()| done(""))?
            }
            (Work::ImportSnapshot(id), _) => Box::pin(self.import_snapshot(id, work)).await?,
            (Work::SnapshotForSlot, _) => Box::pin(self.snapshot_for_slot()).await?,
            (Work::ClaimIdempotencyKey(key), _) => {
                self.session.undoable.idempotency_key = Some((*key).to_owned());
                done("")
            }
            (Work::Continue | Work::Copy { .. }, _) => {
                return Err(Error::internal("there is no statement to go on with"));
            }
        })
    }

    async fn import_snapshot(&mut self, id: &str, work: &Work<'_>) -> Result<Progress> {
        match work.snapshot_to_import() {
            Some(id) if self.open.has_imported || self.open.kv.import_snapshot(id).await.map_err(kv_error)? => Ok(done("")),
            _ => Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid snapshot identifier: \"{id}\""))
                .with_hint("A snapshot ends with the transaction that exported it, and with the nodes that it was taken at.")),
        }
    }

    async fn snapshot_for_slot(&mut self) -> Result<Progress> {
        let snapshot = self.open.kv.snapshot_for_stream().await.map_err(kv_error)?;
        let id = self.open.kv.kv().export_snapshot().await.map_err(kv_error)?;
        let id = id
            .filter(|_| self.begins)
            .ok_or_else(|| Error::internal("a slot's snapshot comes too late"))?;
        Ok(Progress::Snapshot(Box::new((snapshot, id))))
    }

    /// R1. A transaction's first step confirms its leader, and that is enough for rows. A sequence
    /// or an advisory lock must be right as of the statement that uses it.
    async fn confirm_again(&mut self, progress: &Result<Progress>) -> Result<()> {
        // A value that has only been written can wait: to commit it is to confirm the leader.
        let is_silent =
            matches!(progress, Ok(Progress::Done { rows: 0, .. } | Progress::AwaitsCopyData));
        if !(is_silent && self.open.kv.has_writes()) {
            self.open.kv.confirm_sequences(self.witness).await;
        }
        if std::mem::take(&mut self.open.state.asked_for_lock) && !self.begins && progress.is_ok() {
            Box::pin(self.open.kv.reconfirm()).await.map_err(kv_error)?;
        }
        Ok(())
    }

    /// Call it before anything that could stop the step: the gateway sends a backlog only once.
    /// So it is never interrupted, and takes little time and memory whatever the transaction holds.
    pub fn catch_up(&mut self, backlog: &Backlog) -> Result<()> {
        let known = backlog.rollback_to.map_or(0, |depth| depth + 1).max(backlog.savepoints_kept);
        if known > self.open.savepoints.len() {
            return Err(Error::internal("the transaction has lost its savepoints"));
        }
        for portal in &backlog.closed {
            self.open.portals.remove(portal);
        }
        let mut savepoints = std::mem::take(&mut self.open.savepoints);
        if let Some(depth) = backlog.rollback_to {
            savepoints[depth].free_prolonged(self.session.prolonged());
        }
        let prolonged_locks = self.session.prolonged().len();
        let (mut sql, _) = self.sql();
        let restored = backlog.rollback_to.map(|depth| {
            sql.rollback_to(&savepoints[depth].sql);
            savepoints.truncate(depth + 1);
            savepoints[depth].sql.clone()
        });
        if let Some(released) = savepoints.get(backlog.savepoints_kept) {
            sql.release(&released.sql);
            savepoints.truncate(backlog.savepoints_kept);
        }
        let count = backlog.savepoints.saturating_sub(savepoints.len());
        let made = sql.savepoints(count, restored).into_iter();
        savepoints.extend(made.map(|sql| Savepoint { sql, prolonged_locks }));
        self.open.savepoints = savepoints;
        Ok(())
    }

    async fn prepare(&mut self, text: &str, declared: &[Option<Type>]) -> Result<Arc<Prepared>> {
        if let Some(prepared) = self.sql().0.recall(text, declared).await? {
            return Ok(prepared);
        }
        let statement = rookery_syntax::parse(text)?;
        let prepared = Box::pin(self.sql().0.prepare_afresh(&statement, declared)).await;
        self.session.effects.rejected = prepared.is_err();
        prepared
    }

    async fn prepare_query(&mut self, query: &Query<'_>) -> Result<Arc<Prepared>> {
        match query.arguments.labels() {
            Some(labels) => Box::pin(self.prepare_relabeled(query, labels)).await,
            None => self.prepare(query.text, &query.declared).await,
        }
    }

    async fn prepare_relabeled(
        &mut self,
        query: &Query<'_>,
        labels: &str,
    ) -> Result<Arc<Prepared>> {
        loop {
            let text = self.sql().0.relabel(query.text, labels).await?;
            let prepared =
                self.prepare(text.as_deref().unwrap_or(query.text), &query.declared).await;
            // Another rename may have come in between.
            if prepared.as_ref().is_err_and(|it| !sql::may_show_catalog(it))
                || text == self.sql().0.relabel(query.text, labels).await?
            {
                return prepared;
            }
            self.session.effects.rejected = false;
        }
    }

    fn labels_of(&mut self, prepared: &Prepared) -> Option<String> {
        self.sql().0.labels_of(prepared)
    }

    /// Has the session know, or the gateway learn, what the labels of a prepared statement mean.
    fn keep_labels(&mut self, query: &Query<'_>, prepared: &Prepared) {
        let kept = query.arguments.labels();
        if kept.is_some_and(|it| self.sql().0.labels_hold(it)) {
            self.session.labels = kept.map(String::from);
        } else if self.session.prepared.is_some() {
            self.session.labels = self.labels_of(prepared);
            // One with a basis is noted when its literals are next read.
            if prepared.basis().is_none() && self.session.labels.as_deref() != kept {
                self.session.note_reading(0);
            }
        }
    }

    async fn describe(
        &mut self,
        text: &str,
        declared: &[Option<Type>],
        then: Then,
    ) -> Result<Description> {
        let schema = self.open.kv.kv().schema_version().map_err(kv_error)?;
        let mut prepared = self.prepare(text, declared).await?;
        crate::waking::reserve_sequences(&self.open.leader, &prepared, schema);
        // A description is a read of the catalog, which must stay true if the transaction goes on.
        // And the types that it infers are kept, so it waits for a change of its tables that is under way.
        let infers = prepared.parameters().len() > declared.iter().flatten().count();
        if matches!(then, Then::Stay) || infers {
            prepared = self.sql().0.secure(&prepared).await?.unwrap_or(prepared);
        }
        self.session.labels = self.labels_of(&prepared);
        if prepared.basis().is_some() || self.session.labels.is_some() {
            self.session.note_reading(prepared.basis().unwrap_or_default());
        }
        self.session.labels = None;
        let columns = prepared.columns().map(<[_]>::to_vec);
        Ok(Description { parameters: prepared.parameters().to_vec(), columns })
    }

    async fn execute(
        &mut self,
        query: &Query<'_>,
        output: &Output,
        lone: bool,
    ) -> Result<Progress> {
        let is_computed = matches!(query.arguments.bare(), Arguments::Selected(_));
        let earlier = is_computed.then(|| self.sql().0.keep_rows());
        let (mut prepared, mut arguments) = self.bind(query).await?;
        if self.is_read_before_its_fetch(output)
            && prepared.minds_reading_ahead()
            && !prepared.is_pure_read()
        {
            let what = "in a block, a cursor with SCROLL or WITH HOLD whose functions may write";
            return Err(Error::unsupported(what)
                .with_hint("Declare the functions STABLE if they write nothing, or the cursor without these options."));
        }
        if self.begins && lone && prepared.is_pure_read() {
            self.open.begin_lone_query(prepared.id());
        }
        if !prepared.is_pure_read() && !self.open.portals.is_empty() {
            Box::pin(self.finish_portals(Some(&prepared))).await?;
        }
        self.session.effects.is_relocatable = prepared.is_pure_read();
        // Only after its first INSERT, or a pipeline of them would be cut after each.
        self.open.may_be_adopted = match self.open.kv.has_writes() {
            true => prepared.is_pure_read(),
            false => prepared.is_insert(),
        };
        self.open.kv.name_statement(query.text);
        self.schedule(&prepared, &arguments, self.begins && lone).await?;
        let mut outcome = self.run_bound(query, earlier, &prepared, arguments).await;
        // It has done nothing but wait for a change of its tables, which it has locked now.
        while self.open.state.must_bind_again && !is_computed {
            self.session.effects.rejected = false;
            (prepared, arguments) = Box::pin(self.bind(query)).await?;
            outcome = Box::pin(self.run_bound(query, None, &prepared, arguments)).await;
        }
        let outcome = match outcome? {
            Outcome::Aside(rows)
                if output.preface == Preface::Description && query.shape.is_none() =>
            {
                Outcome::Rows(rows)
            }
            outcome => outcome,
        };
        self.count_statement()?;
        // Not the plan's columns: the schema may have changed while the statement waited for it.
        let columns = if let Outcome::Rows(rows) = &outcome { Some(rows.columns()) } else { None };
        preface(self.wire, columns, query.shape, output)?;
        let encoding = self.session.undoable.for_values.encoding;
        let stream = match outcome {
            Outcome::Done(tag) => return Ok(done(tag)),
            Outcome::Aside(rows) => return Ok(done(rows.tag(0))),
            Outcome::Rows(mut rows) => {
                if output.limit.is_some_and(|it| it != Output::HELD) {
                    rows.make_cursor(&prepared, &mut self.sql().0);
                }
                Stream::Rows(Portal::new(rows, prepared.reads_relations()), output.clone(), 0)
            }
            Outcome::CopyIn(copy) => {
                if copy.is_binary() {
                    encoding.require_utf8("COPY in the binary format")?;
                }
                wire::start_copy(self.wire, b'G', copy.is_binary(), copy.width());
                Stream::CopyIn(copy)
            }
            Outcome::CopyOut(copy) => {
                if copy.is_binary() {
                    encoding.require_utf8("COPY in the binary format")?;
                }
                wire::start_copy(self.wire, b'H', copy.is_binary(), copy.width());
                Stream::CopyOut(copy)
            }
        };
        self.pump(stream).await
    }

    async fn run_bound(
        &mut self,
        query: &Query<'_>,
        earlier: Option<sql::EarlierRows>,
        prepared: &Arc<Prepared>,
        arguments: Vec<Value>,
    ) -> Result<Outcome> {
        self.session.prepared = match &query.arguments {
            Arguments::Prepared(reading, _) => Some(Some(reading.clone())),
            _ => query.shape.map(|_| None),
        };
        self.keep_labels(query, prepared);
        self.open.state.must_bind_again = false;
        let outcome = self.sql().0.execute_on(earlier, prepared, arguments).await;
        (self.session.prepared, self.session.labels) = (None, None);
        self.session.start_chore(&self.open.attachment);
        self.session.effects.rejected |= std::mem::take(&mut self.open.state.has_failed_to_plan);
        outcome
    }

    fn count_statement(&mut self) -> Result<()> {
        match self.open.state.stands_alone.take() {
            // A sequel would commit all that came before it, and its pipeline may yet fail.
            Some(command) if self.open.has_run_statement || self.session.follows_command() => {
                let message = format!("{command} cannot be executed within a pipeline");
                return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
            }
            Some(_) => {}
            None => self.open.has_run_statement = true,
        }
        Ok(())
    }

    /// Whether these are the rows of a held cursor, and other statements may come before its FETCH.
    pub fn is_read_before_its_fetch(&mut self, output: &Output) -> bool {
        output.limit == Some(Output::HELD) && self.sql().0.session.in_block()
    }

    async fn open_portal(&mut self, query: &Query<'_>, portal: PortalId) -> Result<Progress> {
        if !self.prepare_query(query).await?.is_lazy() {
            return Ok(done(""));
        }
        let (formats, preface) = (Formats::default(), Preface::Nothing);
        let output = Output { portal, limit: Some(0), formats, preface, skip: false };
        // It counts as having run only once it is fetched from.
        let has_run_statement = self.open.has_run_statement;
        let progress = self.execute(query, &output, false).await;
        self.open.has_run_statement = has_run_statement;
        progress
    }

    /// For a query that is better begun at another partition.
    async fn hint(&mut self, query: &Query<'_>) -> Option<Box<Hint>> {
        let detour = self.open.kv.detour().await?;
        if let Arguments::Selected(_) = query.arguments.bare() {
            return None;
        }
        let (prepared, arguments) = self.bind(query).await.ok()?;
        let recipe =
            Recipe::learn(detour.index, &detour.locator, prepared.parameters(), &arguments)?;
        let layout = Some(detour.layout).filter(|layout| Some(layout.version) != self.known_layout);
        Some(Box::new(Hint { partition: detour.partition, recipe, layout, neighbours: Vec::new() }))
    }

    async fn bind(&mut self, query: &Query<'_>) -> Result<(Arc<Prepared>, Vec<Value>)> {
        let prepared = self.prepare_query(query).await;
        let (mut arguments, mut earlier) = (&query.arguments, None);
        while let Arguments::Prepared(_, inner) | Arguments::BoundUnder(_, inner) = arguments {
            if let Arguments::BoundUnder(settings, _) = arguments {
                earlier =
                    Some(Box::new(settings.for_values(self.session.undoable.for_values.now)?));
            }
            arguments = inner;
        }
        let settings = earlier.as_deref().unwrap_or(&self.session.undoable.for_values);
        match arguments {
            Arguments::Prepared(..) | Arguments::BoundUnder(..) => {
                unreachable!("they were opened above")
            }
            Arguments::Bound(encoded, formats) => {
                Self::decode(prepared?, (encoded, settings.encoding), formats, settings)
            }
            Arguments::Lifted { literals, original } => {
                // A column's fields steer how the literal of an interval is read, but not a parameter.
                let plan =
                    prepared.ok().filter(|it| !it.parameters().contains(&value::Type::Interval));
                match plan.and_then(|plan| {
                    Self::decode(
                        plan,
                        (literals, value::Encoding::Utf8),
                        &Formats::default(),
                        settings,
                    )
                    .ok()
                }) {
                    Some(bound) => Ok(bound),
                    None => Ok((Box::pin(self.prepare(original, &[])).await?, Vec::new())),
                }
            }
            Arguments::Selected(text) => Ok((prepared?, Box::pin(self.select_row(text)).await?)),
        }
    }

    pub fn decode(
        prepared: Arc<Prepared>,
        (encoded, encoding): (&Encoded, value::Encoding),
        formats: &Formats,
        settings: &value::Settings,
    ) -> Result<(Arc<Prepared>, Vec<Value>)> {
        if let Some(index) = (encoded.len()..prepared.parameters().len()).last() {
            let message = format!("there is no parameter ${}", index + 1);
            return Err(Error::new(SqlState::UNDEFINED_PARAMETER, message));
        }
        let mut values = Vec::with_capacity(encoded.len());
        for (index, (bytes, ty)) in encoded.iter().zip(prepared.parameters()).enumerate() {
            let value = match bytes {
                None => Ok(Value::Null),
                Some(bytes) if formats.is_binary(index) && ty.is_binary_converted(encoding)? => {
                    value::binary::parse(encoding.decode(bytes)?.as_bytes(), *ty)
                }
                Some(bytes) if formats.is_binary(index) => value::binary::parse(bytes, *ty),
                Some(bytes) if sql::is_named(*ty) => encoding.decode(bytes).map(Value::text),
                Some(bytes) => {
                    encoding.decode(bytes).and_then(|text| value::text::parse(&text, *ty, settings))
                }
            };
            values.push(value.map_err(|error| {
                error.with_context(format!("{}{}", protocol::IN_PARAMETER, index + 1))
            })?);
        }
        Ok((prepared, values))
    }

    async fn select_row(&mut self, text: &str) -> Result<Vec<Value>> {
        // The client never saw this text, so a position in it would mislead.
        let unplaced = |mut error: Error| {
            error.position = None;
            error
        };
        let prepared = self.prepare(text, &[]).await.map_err(unplaced)?;
        self.sql().0.admit_arguments(&prepared).await.map_err(unplaced)?;
        if !prepared.is_pure_read() {
            Box::pin(self.finish_portals(Some(&prepared))).await?;
        }
        let (mut sql, _) = self.sql();
        let row = match sql.execute(&prepared, Vec::new()).await? {
            Outcome::Rows(mut rows) => rows.next(&mut sql).await?,
            _ => None,
        };
        row.ok_or_else(|| Error::unsupported("a set-returning function in an EXECUTE parameter"))
    }

    async fn copy(
        &mut self,
        mut copy: Box<sql::CopyIn>,
        data: &[u8],
        last: bool,
    ) -> Result<Progress> {
        let encoding = copy
            .encoding()
            .or(Some(self.session.undoable.for_values.encoding))
            .filter(|it| *it != value::Encoding::Utf8);
        let converted = encoding.map(|it| it.decode(data)).transpose()?;
        let mut data = converted.as_ref().map_or(data, |it| it.as_bytes());
        while self.open.portals.values().any(|it| it.may_need_finishing()) && !data.is_empty() {
            Box::pin(self.finish_portals(None)).await?;
            let slice;
            (slice, data) = data.split_at(data.len().min(COPY_SLICE_BYTES));
            Box::pin(copy.feed(&mut self.sql().0, slice)).await?;
        }
        let (mut sql, _) = self.sql();
        copy.feed(&mut sql, data).await?;
        if last {
            return Ok(done(copy.finish(&mut sql).await?));
        }
        self.pump(Stream::CopyIn(copy)).await
    }
}

/// Describes the rows to come, or checks that they are as they were described.
fn preface(
    wire: &mut Vec<u8>,
    columns: Option<&[Column]>,
    shape: Option<u64>,
    output: &Output,
) -> Result<()> {
    if shape.is_some_and(|shape| shape != protocol::shape(columns.unwrap_or_default())) {
        let message = "cached plan must not change result type";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_kind(ErrorKind::ChangeOfShape));
    }
    if let Some(columns) = columns {
        output.formats.check(columns.len(), "columns")?;
    }
    wire::preface(wire, output.preface, columns, &output.formats);
    Ok(())
}

pub(crate) fn done(tag: impl std::fmt::Display) -> Progress {
    Progress::Done { tag: smol_str::format_smolstr!("{tag}"), rows: 0 }
}

impl Work<'_> {
    pub fn snapshot_to_import(&self) -> Option<u128> {
        let Work::ImportSnapshot(id) = self else { return None };
        u128::from_str_radix(id, 16).ok()
    }
}
