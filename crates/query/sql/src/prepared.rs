//! A statement's way from its tree to its outcome: plan, lock what the plan uses, and run.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use rookery_budget::prefetch::{Lines, PrefetchList, Recording};
use rookery_kv::{ColumnId, IndexId, QueryId, Transaction};
use rookery_runtime::format::Format;
use rookery_syntax::Statement;
use rookery_syntax::ast::NodeEnum;
use rookery_value::{Error, Notice, Result, SqlState, Type, Typmod, Value};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::bind::{Binder, Bound, Variables};
use crate::catalog::{Catalog, Entry, Lookups, Oid, Reads, Roles, Routine, Table};
use crate::domain::Checked;
use crate::error::KvResult;
use crate::execute::{EarlierRows, Footprint, Frame};
use crate::explain::Explain;
use crate::expr::Expr;
use crate::plan::{Doubts, Evidence, Feedback, Output, Query};
use crate::system::{Field, Names, is_named};
use crate::variants::Variants;
use crate::write::{self, Write};
use crate::{Context, DdlContinuation, Outcome, Portal, Tag, copy, ddl, routine, tree};

/// A plan is remade once one of its tables has grown or shrunk by this factor,
const DRIFT_FACTOR: i64 = 4;
/// among sizes above this, below which any plan will do.
const DRIFT_ROWS_MIN: i64 = 16;
const BULK_ROWS_MIN: f64 = 100_000.0;
const PREFETCHED_BLOCKS_MAX: usize = 48;
const PREFETCHED_COLUMNS_MAX: usize = 8;
const USES_BETWEEN_DRIFT_CHECKS: u32 = 32;

/// A statement bound and planned against one catalog. Any transaction of the tenant may run it.
pub struct Prepared {
    statement: Arc<Statement>,
    id: QueryId,
    outline: Option<u64>,
    basis: Option<u64>,
    declared: Vec<Option<Type>>,
    /// Only a statement within a function has them.
    variables: Option<Arc<Variables>>,
    role: Oid,
    pub(crate) search_path: Arc<[String]>,
    pub(crate) catalog: Arc<Catalog>,
    /// The rows that each table had when it was planned.
    sizes: Vec<(IndexId, i64)>,
    /// The tables that it may write, and that have an index that needs building.
    stale: Vec<Oid>,
    /// An index, a foreign key or a generated column of its tables that awaits verification.
    unverified: Option<Box<DdlContinuation>>,
    /// Of generated columns that differ from their formulas.
    warnings: Vec<Notice>,
    /// The table in which it computes such a column again.
    mends: Option<Oid>,
    /// The one that was in force.
    format: Format,
    uses: AtomicU32,
    pub(crate) bound: Bound,
    /// What its lookups read besides its relations: their schemas, and the names that were missed.
    reads: Reads,
    columns: Option<Arc<[OutputColumn]>>,
    pub(crate) collations: routine::Collations,
    action: Action,
    pub(crate) variants: Variants,
    blocks: PrefetchList<PREFETCHED_BLOCKS_MAX>,
}

enum Action {
    Query(Arc<Query>),
    Write(Write),
    /// `UPDATE pg_settings`, as the query that calls `set_config`.
    Configure(Arc<Query>),
    /// Of a procedure.
    Call(Expr),
    CopyIn(Arc<copy::Load>),
    CopyOut(copy::Dump),
    Explain(Box<Explain>),
    /// Bound as it runs, once it holds the catalog still.
    Utility,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputColumn {
    pub name: String,
    pub ty: Type,
    pub typmod: Typmod,
    /// The oid and attribute number of the table column that it shows, or zeros.
    pub table: u32,
    pub attribute: i16,
}

impl OutputColumn {
    pub(crate) fn domain(&self, catalog: &Catalog) -> Option<Oid> {
        catalog.domain_of_column((Oid(self.table), ColumnId(self.attribute as u16)))
    }
}

impl Action {
    fn bind(binder: &mut Binder<'_>, statement: &Statement, is_nested: bool) -> Result<Action> {
        Ok(match tree::given(statement.tree.as_ref())? {
            NodeEnum::SelectStmt(select) if ddl::destination(select).is_none() => {
                let mut query = binder.query(select, &[])?;
                if !is_nested && !select.locking_clause.is_empty() {
                    binder.show_tids(&mut query.outputs);
                }
                binder.order_writes(select.larg.is_some());
                Action::Query(Arc::new(query))
            }
            NodeEnum::UpdateStmt(update)
                if let Some(query) = binder.update_of_settings(update)? =>
            {
                Action::Configure(Arc::new(query))
            }
            tree @ (NodeEnum::InsertStmt(_)
            | NodeEnum::UpdateStmt(_)
            | NodeEnum::DeleteStmt(_)
            | NodeEnum::MergeStmt(_)) => Action::Write(write::bind(binder, tree)?),
            NodeEnum::CallStmt(call) => Action::Call(binder.procedure_call(call)?),
            NodeEnum::VariableShowStmt(show) => {
                let text = format!(
                    "SELECT pg_catalog.current_setting({})",
                    ddl::formula::quoted(&show.name)
                );
                let query =
                    binder.query(ddl::formula::select_in(&*rookery_syntax::parse(&text)?)?, &[])?;
                Action::Query(Arc::new(query))
            }
            NodeEnum::CopyStmt(copy) if copy.is_from => {
                Action::CopyIn(Arc::new(copy::Load::bind(binder, copy)?))
            }
            NodeEnum::CopyStmt(copy) => Action::CopyOut(copy::Dump::bind(binder, copy)?),
            NodeEnum::ExplainStmt(explain) => {
                Action::Explain(Box::new(Explain::bind(binder, explain)?))
            }
            tree => {
                if statement.parameter_count > 0 && !is_nested {
                    ddl::type_parameters(binder, tree)?;
                }
                Action::Utility
            }
        })
    }
}

impl Prepared {
    /// The first that its text names.
    pub(crate) fn domain<'a>(
        &self,
        catalog: &'a crate::catalog::Catalog,
    ) -> Option<&'a Arc<crate::catalog::Domain>> {
        self.bound.relations.iter().find_map(|&it| catalog.domain(it))
    }

    pub fn id(&self) -> QueryId {
        self.id
    }

    /// A digest of its command, its tables and its width, which unlike its id is the same for lists
    /// of any length. `None` unless it reads or writes the rows of a table.
    pub fn outline(&self) -> Option<u64> {
        self.outline
    }

    /// If it has literals that depend on the session: a digest of all that makes PostgreSQL analyse a prepared
    /// statement again when it changes, and so read those again.
    pub fn basis(&self) -> Option<u64> {
        self.basis
    }

    /// Those of all its tables.
    pub fn indexes(&self) -> impl Iterator<Item = IndexId> {
        tables(&self.catalog, &self.bound).flat_map(|table| {
            std::iter::once(table.rows).chain(table.secondary().map(|index| index.entries))
        })
    }

    /// The counters that its columns' defaults draw from.
    pub fn default_sequences(
        &self,
    ) -> impl Iterator<Item = (rookery_kv::SequenceId, rookery_kv::SequenceRule)> {
        self.bound.default_sequences.iter().filter_map(|&oid| match self.catalog.relation(oid)? {
            crate::catalog::Relation::Sequence(it) => Some((it.counter, it.rule)),
            _ => None,
        })
    }

    pub fn parameters(&self) -> &[Type] {
        &self.bound.parameters
    }

    /// `None` if the statement returns no rows.
    pub fn columns(&self) -> Option<&[OutputColumn]> {
        self.columns.as_deref()
    }

    /// Whether it neither writes, locks rows nor has effects, and so can run on a snapshot.
    pub fn is_pure_read(&self) -> bool {
        self.writing_command().is_none()
            && !self.bound.effects
            && !matches!(self.action, Action::Utility)
    }

    pub fn is_insert(&self) -> bool {
        self.writing_command() == Some("INSERT")
    }

    /// Whether it locks rows with NOWAIT or SKIP LOCKED.
    pub fn declines_to_wait(&self) -> bool {
        self.bound.declines_to_wait
    }

    /// Whether it does nothing until its first row is asked for.
    pub fn is_lazy(&self) -> bool {
        matches!(self.action, Action::Query(_)) && self.bound.shape.writes.is_empty()
    }

    pub(crate) fn is_utility(&self) -> bool {
        matches!(self.action, Action::Utility)
    }

    fn may_use(&self, table: Oid) -> bool {
        self.is_utility()
            || self.bound.relations.contains(&table)
            || self.bound.subtables.contains(&table)
    }

    pub fn reads_relations(&self) -> bool {
        !self.bound.relations.is_empty()
    }

    /// Whether reading its rows before they are fetched could do what a client would notice.
    pub fn minds_reading_ahead(&self) -> bool {
        self.is_lazy() && self.bound.is_volatile
    }

    pub(crate) fn locks_rows(&self) -> bool {
        self.bound.writes
    }

    /// The rows of a table of which it may be about to write very many, and how many.
    pub(crate) fn bulk_target(&self) -> Option<(IndexId, usize)> {
        let Action::Write(write) = &self.action else { return None };
        let (table, plan) = write.source();
        plan.filter(|plan| plan.rows >= BULK_ROWS_MIN).map(|plan| (table.rows, plan.rows as usize))
    }

    pub(crate) fn doubts(&self) -> &Doubts {
        &self.bound.doubts
    }

    pub(crate) fn feedback(&self) -> &Feedback {
        &self.bound.feedback
    }

    pub(crate) fn table(&self, oid: Oid) -> &Table {
        self.catalog.table(oid)
    }

    pub(crate) fn is_explain(&self) -> bool {
        matches!(self.action, Action::Explain(_))
    }

    pub(crate) fn text(&self) -> &Arc<str> {
        &self.statement.text
    }

    pub(crate) fn statement(&self) -> &Statement {
        &self.statement
    }

    /// That of a cursor over it.
    pub(crate) fn footprint(&self) -> Footprint {
        Footprint {
            tables: self.bound.tables_read.iter().copied().collect(),
            is_cursor: true,
            indexes: self.indexes().collect(),
            has_all_indexes: self.calls_routines(),
        }
    }

    pub(crate) fn calls_routines(&self) -> bool {
        self.bound.relations.iter().any(|&oid| self.catalog.routine(oid).is_some())
    }

    /// The one that it calls, if it is a CALL.
    pub(crate) fn procedure(&self) -> Option<&Arc<Routine>> {
        let Action::Call(call) = &self.action else { return None };
        Some(&call.as_invocation()?.routine)
    }

    pub(crate) fn first_output(&self) -> Option<&Expr> {
        let Action::Query(query) = &self.action else { return None };
        Some(&query.outputs.first()?.expr)
    }

    /// If it only selects one value, which is computed from its parameters without waiting.
    pub(crate) fn as_expression(&self) -> Option<&Expr> {
        let Action::Query(query) = &self.action else { return None };
        query.as_expression(&self.bound)
    }

    /// What a read-only transaction calls it, if it writes or locks rows.
    fn writing_command(&self) -> Option<&'static str> {
        let own = match &self.action {
            Action::Write(write) => Some(write.command()),
            Action::CopyIn(_) => Some("COPY FROM"),
            Action::CopyOut(dump) => dump.write().map(Write::command),
            Action::Explain(explain) if !explain.analyze => return None,
            Action::Explain(explain) => explain.write().map(Write::command),
            Action::Query(_) | Action::Configure(_) | Action::Call(_) | Action::Utility => None,
        };
        own.or(self.bound.writes.then_some("SELECT FOR UPDATE"))
    }

    pub(crate) fn prefetch(self: &Arc<Self>) {
        Lines::of_arc(self).prefetch();
        self.blocks.prefetch();
    }

    /// Its tables' blocks, and those that were `made` while it was planned.
    fn list_blocks(&self, made: &Recording) {
        let tables = tables(&self.catalog, &self.bound).flat_map(|table| {
            let key = table.indexes.first().map_or(&[][..], |index| &index.parts);
            let columns = &table.columns[..table.columns.len().min(PREFETCHED_COLUMNS_MAX)];
            let indexes = table.indexes.get(..1).unwrap_or_default();
            [Lines::of(table), Lines::of(columns), Lines::of(indexes), Lines::of(key)]
        });
        self.blocks.fill(tables.chain(made.lines()));
    }

    fn has_drifted(&self, kv: &dyn Transaction) -> bool {
        let uses = self.uses.fetch_add(1, Ordering::Relaxed);
        (uses < USES_BETWEEN_DRIFT_CHECKS || uses.is_multiple_of(USES_BETWEEN_DRIFT_CHECKS))
            && self.sizes.iter().any(|&(index, then)| {
                let (then, now) =
                    (then.max(DRIFT_ROWS_MIN), kv.size(index).rows.max(DRIFT_ROWS_MIN));
                then.max(now) / DRIFT_FACTOR >= then.min(now)
            })
    }
}

impl Context<'_> {
    /// The plan that [`Context::prepare_afresh`] has made of this text, if it is still good.
    pub async fn recall(
        &mut self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<Option<Arc<Prepared>>> {
        self.refresh().await?;
        Ok(self.plan_at_hand(text, declared))
    }

    /// The same, by the catalog as the transaction last saw it, if it has.
    pub fn plan_at_hand(&self, text: &str, declared: &[Option<Type>]) -> Option<Arc<Prepared>> {
        let suits = |plan: &Prepared| plan.declared == declared && plan.variables.is_none();
        self.has_catalog().then(|| self.cached(text, suits))?
    }

    fn cached(&self, text: &str, suits: impl Fn(&Prepared) -> bool) -> Option<Arc<Prepared>> {
        let (path, role, format) = (self.search_path(), self.role(), self.session.format());
        let cached = self.generation().plan(text, |plan| {
            suits(plan) && (plan.role, plan.format) == (role, format) && plan.search_path == *path
        });
        cached.filter(|prepared| prepared.sizes.is_empty() || !prepared.has_drifted(self.kv))
    }

    /// [`Context::recall`], for a statement within a function.
    pub(crate) fn recall_nested(
        &self,
        text: &str,
        suits: impl Fn(&Variables) -> bool,
    ) -> Option<Arc<Prepared>> {
        self.cached(text, |plan| plan.variables.as_deref().is_some_and(&suits))
    }

    pub(crate) async fn prepare_nested(
        &mut self,
        statement: &Arc<Statement>,
        variables: Arc<Variables>,
    ) -> Result<Arc<Prepared>> {
        if let Some(prepared) = self.recall_nested(&statement.text, |known| *known == *variables) {
            return Ok(prepared);
        }
        let prepared = Arc::new(self.plan(statement, &[], Some(variables)).await?);
        self.generation().keep(&prepared);
        Ok(prepared)
    }

    pub(crate) async fn prepare(
        &mut self,
        statement: &Arc<Statement>,
        declared: &[Option<Type>],
    ) -> Result<Arc<Prepared>> {
        match self.recall(&statement.text, declared).await? {
            Some(prepared) => Ok(prepared),
            None => self.prepare_afresh(statement, declared).await,
        }
    }

    /// Plans a statement. It takes no lock unless it fails, and reads no rows.
    /// `declared` has the types that the client gave its parameters, and may stop short.
    pub async fn prepare_afresh(
        &mut self,
        statement: &Arc<Statement>,
        declared: &[Option<Type>],
    ) -> Result<Arc<Prepared>> {
        self.refresh().await?;
        let prepared = Arc::new(self.plan(statement, declared, None).await?);
        if !matches!(prepared.action, Action::Utility) {
            self.generation().keep(&prepared);
        }
        Ok(prepared)
    }

    /// The same statement, which is secured, as it is best run given `evidence`.
    pub(crate) fn plan_again(&self, general: &Prepared, evidence: Evidence) -> Option<Prepared> {
        if !Arc::ptr_eq(self.catalog(), &general.catalog) {
            return None;
        }
        let lookups = Lookups::default();
        let names = Names { lookups: &lookups, ..self.names() };
        self.bind(names, &general.statement, &general.declared, general.variables.clone(), evidence)
            .ok()
    }

    /// Runs a statement with values of the types that [`Prepared::parameters`] gave. One whose type
    /// [`is_named`] may also be given as its text.
    pub fn execute(
        &mut self,
        prepared: &Arc<Prepared>,
        parameters: Vec<Value>,
    ) -> impl Future<Output = Result<Outcome>> {
        self.execute_on(None, prepared, parameters)
    }

    /// The same. As in PostgreSQL, a query does not see what was written since `earlier`, and a write does.
    pub async fn execute_on(
        &mut self,
        earlier: Option<EarlierRows>,
        prepared: &Arc<Prepared>,
        mut parameters: Vec<Value>,
    ) -> Result<Outcome> {
        let earlier = earlier.map(|it| it.0).filter(|it| prepared.is_lazy() && it.has_images());
        if parameters.len() != prepared.parameters().len() {
            let (given, needed) = (parameters.len(), prepared.parameters().len());
            let message = format!("{given} parameters were given, but the statement has {needed}");
            return Err(Error::new(SqlState::PROTOCOL_VIOLATION, message));
        }
        self.begin(prepared).await?;
        let replanned = self.secure(prepared).await?;
        let prepared = replanned.as_ref().map_or(Ok(prepared), |it| self.replace(prepared, it))?;
        prepared.bound.require_access(self)?;
        if let Some(first) = prepared.unverified.as_deref() {
            self.cache.note_chore(first.clone());
        }
        prepared.warnings.iter().for_each(|it| self.session.notify(it.clone()));
        if !self.state.searches.is_empty() {
            Box::pin(self.validate_searches_before(|table| prepared.may_use(table))).await?;
        }
        self.tell_searches_of(prepared);
        if let Some(command) = prepared.writing_command() {
            self.begin_writing(prepared, command).await?;
        }
        for &rows in &prepared.bound.searched {
            Box::pin(self.prepare_search(rows)).await?;
        }
        if prepared.bound.shows_sizes
            && prepared.is_pure_read()
            && let Some(spread) = self.kv.spread()
        {
            spread.recount().await;
        }
        self.resolve_names(prepared, &mut parameters).await?;
        self.session.end_planning();
        if let Action::Utility = prepared.action {
            let (types, variables) = (prepared.parameters(), prepared.variables.clone());
            let arguments = ddl::Arguments { types, variables, values: parameters };
            let done = Box::pin(ddl::run(self, &prepared.statement, arguments)).await;
            return done.map(Outcome::Done).map_err(|error| self.polish(error, prepared.text()));
        }
        self.add_literals(prepared, &mut parameters)?;
        let is_in_doubt = prepared.doubts().may_matter(prepared.feedback());
        let variant =
            if is_in_doubt { Box::pin(self.variant(prepared, &parameters)).await? } else { None };
        let prepared = variant.as_ref().unwrap_or(prepared);
        let mut frame = Frame::new(&prepared.bound.shape, parameters).counted_in(self);
        frame.snapshot = earlier;
        let columns = || prepared.columns.clone().unwrap_or_default();
        if let Action::Explain(explain) = &prepared.action {
            let lines = Box::pin(explain.run(self, &prepared.bound, frame)).await?;
            return Ok(Outcome::Rows(Portal::ready("EXPLAIN", columns(), lines)));
        }
        prepared.bound.shape.begin(self, &mut frame).await?;
        Ok(match &prepared.action {
            Action::Query(query) => Outcome::Rows(Portal::running(columns(), query.clone(), frame)),
            Action::Write(write) => {
                let mut returned = Vec::new();
                let count = write.run(self, &mut frame, &mut returned).await?;
                self.settle().await?;
                match prepared.columns {
                    Some(_) => Outcome::Rows(Portal::ready(write.command(), columns(), returned)),
                    None => Outcome::Done(Tag::counted(write.command(), count)),
                }
            }
            Action::Configure(query) => Box::pin(configure(query, self, frame)).await?,
            Action::Call(call) => Box::pin(call_procedure(call, prepared, self, frame)).await?,
            Action::CopyIn(load) => Outcome::CopyIn(Box::pin(load.start(self, frame)).await?),
            Action::CopyOut(dump) => Outcome::CopyOut(Box::pin(dump.start(self, frame)).await?),
            Action::Explain(_) | Action::Utility => unreachable!("it was run above"),
        })
    }

    /// What a run would read first, for [`rookery_kv::Transaction::preload`]. It takes no lock, and has no effect.
    pub async fn preloads(
        &mut self,
        prepared: &Prepared,
        parameters: Vec<Value>,
    ) -> Vec<rookery_kv::Preload> {
        let plan = match &prepared.action {
            Action::Query(query) => Some(&query.plan),
            Action::Write(write) => write.search(),
            _ => None,
        };
        let is_plain = prepared.bound.literals.is_empty()
            && parameters.len() == prepared.parameters().len()
            && !prepared.parameters().iter().any(|&it| is_named(it));
        let Some(plan) = plan.filter(|_| is_plain) else { return Vec::new() };
        let mut frame = Frame::new(&prepared.bound.shape, parameters).counted_in(self);
        plan.preloads(self, &mut frame).await
    }

    /// For a statement that may compute an index, which cannot wait for an id that another node gives out.
    pub(crate) async fn take_id_early(&mut self) -> Result<()> {
        self.kv.id().await.sql().map(drop)
    }

    async fn begin_writing(&mut self, prepared: &Prepared, command: &str) -> Result<()> {
        if let Action::Write(write) = &prepared.action {
            self.refuse_temporary_if_read_only(write.source().0.oid)?;
        }
        self.refuse_if_read_only(command)?;
        self.session.refuse_if_reading_ahead()?;
        self.state.has_written = true;
        let shape = &prepared.bound.shape;
        self.state.rechecks_children |=
            shape.may_cascade && (command == "MERGE" || shape.targets.len() > 1);
        self.state.writing_statements += 1;
        self.state.nesting.statement = self.state.writing_statements;
        if prepared.catalog.has_immutable_caller_of_id() {
            Box::pin(self.take_id_early()).await?;
        }
        Ok(())
    }

    /// Beneath a function that is not VOLATILE no statement begins, and none may write (NEST-2).
    async fn begin(&mut self, prepared: &Prepared) -> Result<()> {
        // PostgreSQL looks at these only as they run.
        if matches!(prepared.action, Action::CopyIn(_) | Action::CopyOut(_)) {
            self.session.end_planning();
        }
        if !self.state.nesting.is_read_only {
            self.state.nesting.forget_unbuilt();
            if !prepared.stale.is_empty() {
                Box::pin(self.rebuild_stale(prepared)).await?;
            }
            if let Some(table) = prepared.mends.filter(|_| !self.session.is_read_only()) {
                self.kv.begin_statement();
                Box::pin(ddl::compare_again(self, table)).await?;
            }
            self.kv.begin_statement();
        } else if self.state.nesting.never_waits && !prepared.sizes.is_empty() {
            return Err(routine::cannot_wait());
        } else if prepared.writing_command().is_some() || matches!(prepared.action, Action::Utility)
        {
            let command = prepared
                .writing_command()
                .map_or_else(|| ddl::leading_words(prepared.text()), String::from);
            let message = format!("{command} is not allowed in a non-volatile function");
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok(())
    }

    async fn resolve_names(&mut self, prepared: &Prepared, parameters: &mut [Value]) -> Result<()> {
        for (at, (value, &ty)) in parameters.iter_mut().zip(prepared.parameters()).enumerate() {
            if let (true, Some(text)) = (is_named(ty), value.as_str()) {
                *value = Box::pin(self.read_names(text, ty)).await?;
            } else if ty == Type::Jsonpath {
                rookery_function::check_json_path(value)?;
            } else if ty == Type::Record {
                self.catalog().update_within(value);
            } else if ty.relation().is_some() && prepared.variables.is_some() {
                // The plan is for the fields that a variable has.
                if self.catalog().has_present_fields(value, ty) {
                    *value = self.catalog().up_to_date(value, ty)?;
                }
            } else if ty.definition().is_some() {
                *value =
                    self.catalog().complete(std::mem::take(value), ty, self.session.settings())?;
                if prepared.variables.is_none() {
                    self.check_fields(value, ty, &Checked::None)?;
                }
            }
            if let Some(&Some(declared)) = prepared.declared.get(at).filter(|it| **it != Some(ty)) {
                self.check_declared(value, declared)?;
            }
        }
        Ok(())
    }

    fn add_literals(&mut self, prepared: &Prepared, parameters: &mut Vec<Value>) -> Result<()> {
        if !prepared.bound.literals.is_empty() {
            let settings = match prepared.basis {
                Some(basis) => self.session.literal_settings(basis)?,
                None => self.session.settings().clone(),
            };
            for literal in &prepared.bound.literals {
                parameters.push(literal.read(&settings)?);
            }
        }
        Ok(())
    }

    fn tell_searches_of(&mut self, prepared: &Prepared) {
        if matches!(prepared.action, Action::Query(_)) && !prepared.sizes.is_empty() {
            self.note_query_after_searches();
        }
        self.state.searches.has_read_on |= !prepared.sizes.is_empty();
        let is_beside_others = self.state.nesting.is_nested() && self.state.searches.has_used_table;
        self.state.searches.has_used_table = is_beside_others || !prepared.sizes.is_empty();
        self.state.searches.stand_alone = !self.state.has_written
            && !is_beside_others
            && prepared.bound.shape.targets.is_empty()
            && matches!(prepared.action, Action::Query(_))
            && prepared.sizes.len() == 1;
    }

    /// For a write, as if REINDEX had been the statement before. It comes before the write's own lock on each
    /// table, which two writers could not both upgrade.
    async fn rebuild_stale(&mut self, prepared: &Prepared) -> Result<()> {
        if prepared.writing_command().is_none() || self.session.is_read_only() {
            return Ok(());
        }
        // A DELETE does without, since it may be what lets the index be built.
        let spared = match (&prepared.action, &prepared.bound.tables_written[..]) {
            (Action::Write(write), &[table]) if write.command() == "DELETE" => {
                Some(table).filter(|_| {
                    prepared.bound.shape.targets.len() == 1
                        && write.source().0.can_lose_rows_unbuilt()
                })
            }
            _ => None,
        };
        let tables =
            Vec::from_iter(prepared.stale.iter().copied().filter(|it| Some(*it) != spared));
        self.state.nesting.note_unbuilt(spared, &tables)?;
        if tables.is_empty() {
            return Ok(());
        }
        self.kv.begin_statement();
        ddl::rebuild_stale(self, &tables).await
    }

    /// Locks what a plan relies on, and gives another plan if that one has gone stale. The parameters that have no declared
    /// type may get other types there.
    pub async fn secure(&mut self, original: &Arc<Prepared>) -> Result<Option<Arc<Prepared>>> {
        if let Action::Utility = original.action {
            return self.refresh().await.map(|()| None);
        }
        let mut replanned: Option<Arc<Prepared>> = None;
        loop {
            let prepared = replanned.as_ref().unwrap_or(original);
            let writes = prepared.writing_command().is_some() || prepared.bound.moves_sequences;
            if writes && !self.session.is_read_only() {
                self.kv.intend_to_write().await.sql()?;
            }
            // ROLE-3.
            if prepared.role != Roles::OWNER || self.session.identity().is_some() {
                Box::pin(self.rely_on(&[Roles::ENTRY])).await?;
            }
            self.rely_on_both(&prepared.bound.relations, &prepared.reads).await?;
            if Arc::ptr_eq(self.catalog(), &prepared.catalog)
                && self.try_role()? == prepared.role
                && *self.search_path() == prepared.search_path
            {
                return Ok(replanned);
            }
            let kept = |(at, &ty): (usize, &Type)| {
                let declared = original.declared.get(at).copied().flatten()?;
                Some(if original.catalog.domain_of(declared).is_some() { declared } else { ty })
            };
            let types: Vec<_> = original.parameters().iter().enumerate().map(kept).collect();
            let again = match original.variables.clone() {
                Some(variables) => {
                    Box::pin(self.prepare_nested(&original.statement, variables)).await
                }
                None => Box::pin(self.prepare_again(original, &types)).await,
            };
            self.state.has_failed_to_plan = again.is_err() && original.variables.is_none();
            // Its literals may yet make sense where they stood, if they were lifted.
            self.state.must_bind_again = self.state.has_failed_to_plan
                && types.contains(&None)
                && again.as_ref().is_err_and(crate::may_show_catalog);
            replanned = Some(again?);
        }
    }

    /// The values were read as the types of the `original`. A cast of them is not what the statement means now.
    fn replace<'p>(
        &mut self,
        original: &Prepared,
        replanned: &'p Arc<Prepared>,
    ) -> Result<&'p Arc<Prepared>> {
        if original.variables.is_none() && replanned.parameters() != original.parameters() {
            self.state.must_bind_again = true;
            return Err(crate::context::overtaken());
        }
        Ok(replanned)
    }

    async fn prepare_again(
        &mut self,
        original: &Prepared,
        types: &[Option<Type>],
    ) -> Result<Arc<Prepared>> {
        if self.session.keeps_labels()
            && let Some(labels) = self.labels_of(original)
            && let Some(text) = self.relabel(original.text(), &labels).await?
        {
            return self.prepare(&rookery_syntax::parse(&text)?, types).await;
        }
        self.prepare(&original.statement, types).await
    }

    /// Makes an error fit for the client that sent `text`.
    pub(crate) fn polish(&self, mut error: Error, text: &str) -> Error {
        let (report, names) = (&mut *error, self.names());
        for words in
            [&mut report.message].into_iter().chain(&mut report.detail).chain(&mut report.hint)
        {
            *words = names.with_type_names(words);
        }
        locate(error, text)
    }

    /// An error too tells of the catalog, so it stands only once what it read is locked (C4).
    async fn plan(
        &mut self,
        statement: &Arc<Statement>,
        declared: &[Option<Type>],
        variables: Option<Arc<Variables>>,
    ) -> Result<Prepared> {
        loop {
            let (catalog, mut lookups) = (self.catalog().clone(), Lookups::default());
            let names = Names { lookups: &lookups, ..self.names() };
            let (mut made, variables) = (Recording::default(), variables.clone());
            let planned = made
                .during(|| self.bind(names, statement, declared, variables, Evidence::default()));
            let mut reads = lookups.take();
            let error = match planned {
                Ok(prepared) => {
                    reads
                        .entries
                        .retain(|entry| prepared.bound.relations.binary_search(entry).is_err());
                    prepared.list_blocks(&made);
                    return Ok(Prepared { reads, ..prepared });
                }
                Err(error) => error,
            };
            self.rely_on_both(&[], &reads).await?;
            if Arc::ptr_eq(&catalog, self.catalog()) {
                return Err(self.polish(error, &statement.text));
            }
        }
    }

    fn bind(
        &self,
        names: Names<'_, '_>,
        statement: &Arc<Statement>,
        declared: &[Option<Type>],
        variables: Option<Arc<Variables>>,
        evidence: Evidence,
    ) -> Result<Prepared> {
        let (catalog, search_path) = (self.catalog(), self.search_path());
        let parameter_count = declared.len().max(statement.parameter_count);
        let binder =
            Binder::new(names, declared).knowing(&*self.kv, self.cache).given(evidence, statement);
        let mut binder =
            binder.with_literals_after(parameter_count).with_variables(variables.clone());
        let action = Action::bind(&mut binder, statement, variables.is_some())?;
        let bound = binder.finish()?;
        bound.require_populated()?;
        let columns = match &action {
            Action::Query(query) => Some(describe(&query.outputs)),
            Action::Write(write) if !write.outputs().is_empty() => Some(describe(write.outputs())),
            Action::Explain(explain) => Some(describe(&[explain.output()])),
            Action::Call(call) => {
                call.as_invocation().and_then(|it| it.fields.as_ref()).map(|fields| {
                    let output = |it: &Field| Output {
                        name: it.name.to_string(),
                        expr: Expr::null(it.ty),
                        origin: None,
                    };
                    describe(&Vec::from_iter(fields.iter().map(output)))
                })
            }
            _ => None,
        };
        let outputs = match &action {
            Action::Query(query) => &query.outputs[..],
            Action::Write(write) => write.outputs(),
            _ => &[],
        };
        crate::bind::refuse_domain_parameters(outputs)?;
        let sizes =
            tables(catalog, &bound).map(|table| (table.rows, self.kv.size(table.rows).rows));
        let command = match &action {
            Action::Query(_) => Some("SELECT"),
            Action::Write(write) => Some(write.command()),
            _ => None,
        };
        let outline = command.filter(|_| tables(catalog, &bound).next().is_some()).map(|command| {
            let width = columns.as_ref().map(|columns| columns.len());
            FxBuildHasher.hash_one((command, &bound.relations, bound.writes, width))
        });
        // PostgreSQL analyses these anew for each run.
        let keeps_literals = !bound.literals.is_empty()
            && !matches!(action, Action::Utility | Action::CopyIn(_) | Action::CopyOut(_));
        let used = bound.relations.iter().filter_map(|&oid| catalog.entry(oid).cloned());
        Ok(Prepared {
            basis: keeps_literals.then(|| basis(catalog, used, search_path)),
            statement: statement.clone(),
            id: QueryId(rookery_syntax::normalize(&statement.text).id),
            outline,
            declared: declared.to_vec(),
            variables,
            search_path: search_path.clone(),
            role: names.role,
            catalog: catalog.clone(),
            sizes: sizes.collect(),
            stale: stale_tables(catalog, &bound, &action),
            unverified: first_verification(catalog, &bound, names.format),
            warnings: warnings(catalog, &bound),
            mends: mended_table(catalog, &bound, statement),
            format: names.format,
            uses: AtomicU32::new(0),
            bound,
            reads: Reads::default(),
            columns,
            collations: routine::Collations::of(outputs.iter().map(|it| &it.expr)),
            action,
            variants: Variants::default(),
            blocks: PrefetchList::default(),
        })
    }
}

fn tables<'a>(catalog: &'a Catalog, bound: &'a Bound) -> impl Iterator<Item = &'a Table> {
    bound.relations.iter().chain(&bound.subtables).filter_map(|&oid| match catalog.entry(oid)? {
        Entry::Table(table) => Some(&**table),
        _ => None,
    })
}

fn warnings(catalog: &Catalog, bound: &Bound) -> Vec<Notice> {
    let of = |it: &Table| [it.warning_of_differences(catalog), it.warning_of_flaws(catalog)];
    tables(catalog, bound).flat_map(of).flatten().collect()
}

fn mended_table(catalog: &Catalog, bound: &Bound, statement: &Statement) -> Option<Oid> {
    let mut written = tables(catalog, bound).filter(|it| bound.tables_written.contains(&it.oid));
    written.find(|it| it.is_mended_by(&statement.tree)).map(|it| it.oid)
}

fn stale_tables(catalog: &Catalog, bound: &Bound, action: &Action) -> Vec<Oid> {
    let mut stale = catalog.stale_tables(&bound.tables_written);
    if !matches!(action, Action::Write(write) if write.command() == "DELETE") {
        stale.extend(catalog.stale_parents(&bound.tables_written));
    }
    stale
}

fn first_verification(
    catalog: &Catalog,
    bound: &Bound,
    in_force: Format,
) -> Option<Box<DdlContinuation>> {
    tables(catalog, bound).find_map(|table| ddl::next_check(table, in_force)).map(Box::new)
}

/// The schemas that exist, those of them that are searched, and the definitions of the relations that it uses.
pub(crate) fn basis(
    catalog: &Catalog,
    used: impl Iterator<Item = Entry>,
    search_path: &[String],
) -> u64 {
    let schemas = Vec::from_iter(catalog.entries().filter_map(|entry| match entry {
        Entry::Schema(schema) => Some(&schema.name),
        _ => None,
    }));
    let exists = |name: &&String| {
        schemas.contains(name) || matches!(&***name, "pg_catalog" | "information_schema")
    };
    // It comes first unless it is given another place.
    let searched =
        Vec::from_iter(search_path.iter().filter(exists).skip_while(|name| *name == "pg_catalog"));
    let used = Vec::from_iter(used.filter(|entry| entry.relations().next().is_some()));
    xxhash_rust::xxh3::xxh3_64(&rookery_runtime::format::encode(&(schemas, searched, used)))
}

/// Its outputs, if it has any, are one row.
async fn call_procedure(
    call: &Expr,
    prepared: &Prepared,
    context: &mut Context<'_>,
    mut frame: Frame,
) -> Result<Outcome> {
    Ok(match (call.value(context, &mut frame).await?, prepared.columns.clone()) {
        (_, columns) if columns.is_none() || context.state.suspension.is_some() => {
            Outcome::Done(Tag { command: "CALL", rows: None })
        }
        (Value::Record(outputs, _), Some(columns)) => {
            let row = outputs.iter().map(|output| output.1.clone()).collect();
            Outcome::Rows(Portal::ready("CALL", columns, vec![row]))
        }
        _ => return Err(Error::new(SqlState::DATA_EXCEPTION, "procedure returned null record")),
    })
}

/// As in PostgreSQL, it gives the new values as rows, and says that it has updated none.
async fn configure(query: &Arc<Query>, context: &mut Context<'_>, frame: Frame) -> Result<Outcome> {
    context.refuse_if_read_only("UPDATE")?;
    let (columns, mut rows) = (describe(&query.outputs), Vec::new());
    let mut calls = Portal::running(columns.clone(), query.clone(), frame);
    while let Some(row) = calls.next(context).await? {
        rows.push(row);
    }
    Ok(Outcome::Aside(Portal::ready("UPDATE 0", columns, rows)))
}

/// The binder counts a position in bytes, and a client in characters.
fn locate(mut error: Error, text: &str) -> Error {
    let before =
        error.position.and_then(|position| text.get(..(position as usize).checked_sub(1)?));
    error.position = before.map(|before| before.chars().count() as u32 + 1);
    error
}

pub(crate) fn describe(outputs: &[Output]) -> Arc<[OutputColumn]> {
    let column = |output: &Output| OutputColumn {
        name: output.name.clone(),
        ty: output.expr.ty,
        typmod: output.expr.typmod,
        table: output.origin.map_or(0, |(table, _)| table.0),
        attribute: output.origin.map_or(0, |(_, column)| column.0 as i16),
    };
    outputs.iter().map(column).collect()
}
