//! A transaction's view of the catalog, and how it is kept true.
//!
//! C1. A statement relies on an entry only once it has locked it and then seen that its catalog
//!     is still the committed one. From then on the entry cannot change under the transaction.
//! C2. A change of the schema write-locks the entries that it changes and the names that it takes,
//!     and relies on those that they rest on. So its transaction's private catalog is any later
//!     committed one with those entries replaced. Only its commit locks the head.
//! C3. A change to a table's indexes or foreign keys also locks the tables at the other end of
//!     its foreign keys. So a table's own lock is enough to check its foreign keys.
//! C4. Every lookup of a name is recorded, and locked as in C1 before a client hears what came of
//!     it, be that an error: the entry if it found one, and otherwise the name. Whoever has locked
//!     the head needs neither.
//! C5. What a change locks, it writes, if only to raise its revision. So whoever has done without an entry's lock
//!     for a while, and finds its row as it was, knows that nothing has happened which that lock would have kept out.
//! C6. A table's writer is given out only under a lock on its entry or an ancestor's. [`Context::lock_entry`]
//!     alone takes those locks, so the transaction knows which it has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rookery_function::Effort;
use rookery_kv::{self as kv, Access, ColumnId, ColumnSet, IndexId, Transaction, Wait};
use rookery_value::{AbortCause, Error, ErrorKind, Result, SqlState};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::bind::Binder;
use crate::cache::Generation;
use crate::catalog::{Catalog, Entry, Lookups, MISSED_NAMES_MAX, Name, Oid, Reads, is_temporary};
use crate::error::KvResult;
use crate::execute::{Era, Searches, Snapshots};
use crate::routine::Nesting;
use crate::system::Names;
use crate::write::{DeferredChecks, TableWriter};
use crate::{AdvisoryLock, Cache, Session};

/// An entry's one cell. A reader that gave way, and later writes, finds out by it what has changed.
const DEFINITION: Access = Access::read(ColumnSet::of(ColumnId(0)));

pub(crate) fn overtaken() -> Error {
    let message = "could not serialize access due to a concurrent change of the schema";
    Error::aborted(AbortCause::SchemaChange, message).with_kind(ErrorKind::SchemaOvertaken)
}

/// All that one request works with.
pub struct Context<'a> {
    pub kv: &'a mut dyn Transaction,
    pub cache: &'a Cache,
    pub state: &'a mut TransactionState,
    pub session: &'a mut dyn Session,
}

#[derive(Default)]
pub struct TransactionState {
    committed: Option<Arc<Generation>>,
    private: Option<Private>,
    /// The entries that it relies on, in order. Locks for reading outlive a rollback to a savepoint.
    locked: SmallVec<[Oid; 16]>,
    /// Those that it has locked in any other way. A rollback leaves it a lock for reading on these too.
    held: BTreeSet<Oid>,
    locked_names: BTreeSet<Name>,
    /// Those that have yet to be locked.
    pub(crate) lookups: Lookups,
    pub(crate) duties: DeferredChecks,
    /// One part of a statement may have taken away the parent that another part had found for its row.
    pub(crate) rechecks_children: bool,
    pub(crate) searches: Searches,
    pub(crate) snapshots: Snapshots,
    /// Whether any statement has set out to write rows.
    pub(crate) has_written: bool,
    /// How many have, nested ones too.
    pub(crate) writing_statements: u64,
    pub(crate) nesting: Nesting,
    /// What the outermost function that is running has done so far.
    pub(crate) routine_work: u64,
    /// The fields that it has added or renamed.
    pub(crate) namings: Vec<crate::routine::Naming>,
    /// While calls return for a COMMIT, or are entered again after it.
    pub(crate) suspension: Option<Box<crate::routine::Suspension>>,
    /// For the caller to take, and send along with the commit.
    pub notifications: crate::notification::Notifications,
    pub(crate) described: crate::write::Described,
    pub(crate) tids: crate::tid::Tids,
    /// Set when a function asks for one by its name: see `crate::ddl::certainty`.
    pub(crate) has_asked_for_setting: AtomicBool,
    /// Each with how many it had taken before.
    pub(crate) advisory: BTreeMap<AdvisoryLock, usize>,
    /// Set when it asks for an advisory lock, for the caller to take and then confirm the leader.
    pub asked_for_lock: bool,
    /// The schema has changed under a statement, which then made no sense. For the caller to take.
    pub has_failed_to_plan: bool,
    /// The same, and its parameters were read as types that it no longer gives them. For the caller to take, and then bind it again.
    pub must_bind_again: bool,
    /// The latest catalog in which this role was found to have lost nothing.
    pub(crate) upheld: Option<(crate::CatalogVersion, Oid)>,
    /// It may have waited for an advisory lock of its session's.
    pub session_has_waited: bool,
    /// The name of a statement that no block may hold, for the caller to take. PostgreSQL commits such a one at once.
    pub stands_alone: Option<&'static str>,
    /// What the rows that its statements hold are counted against.
    pub allowance: Option<Arc<rookery_memory::Allowance>>,
}

impl TransactionState {
    pub fn counted_against(allowance: Arc<rookery_memory::Allowance>) -> TransactionState {
        TransactionState { allowance: Some(allowance), ..TransactionState::default() }
    }
}

/// What a transaction knows itself to have locked in the catalog, for one that adopts its locks (C6).
#[derive(Clone, Serialize, Deserialize)]
pub struct Reliance {
    entries: Vec<Oid>,
    names: Vec<Name>,
}

impl TransactionState {
    /// `None` if its statements have left anything behind but rows and locks.
    pub fn reliance(&mut self) -> Option<Reliance> {
        // Each field is named, so that a new one forces a decision.
        let TransactionState {
            locked,
            locked_names,
            private,
            held,
            lookups,
            duties,
            rechecks_children,
            searches,
            suspension,
            notifications,
            described,
            tids,
            advisory,
            asked_for_lock,
            session_has_waited,
            // Any transaction finds these for itself.
            committed: _,
            upheld: _,
            allowance: _,
            has_written: _,
            // These matter only while a statement runs, or a cursor is open.
            snapshots: _,
            writing_statements: _,
            nesting: _,
            routine_work: _,
            namings: _,
            has_asked_for_setting: _,
            has_failed_to_plan: _,
            must_bind_again: _,
            stands_alone: _,
        } = self;
        let is_all = private.is_none()
            && held.is_empty()
            && lookups.is_empty()
            && duties.is_untouched()
            && searches.is_empty()
            && suspension.is_none()
            && notifications.is_empty()
            && tids.is_empty()
            && advisory.is_empty()
            && !(*rechecks_children || described.has_recorded)
            && !(*asked_for_lock || *session_has_waited);
        let names = locked_names.iter().cloned();
        is_all.then(|| Reliance { entries: locked.to_vec(), names: names.collect() })
    }

    /// For one that has run no statement, and has been given the rows and the locks of another.
    pub fn adopt(&mut self, Reliance { entries, names }: Reliance) {
        (self.locked, self.locked_names) = (entries.into(), names.into_iter().collect());
        self.has_written = true;
    }
}

/// A committed catalog with this transaction's changes.
#[derive(Clone)]
struct Private {
    generation: Arc<Generation>,
    edits: Arc<BTreeSet<Oid>>,
    /// For the head to record.
    has_narrowed: bool,
}

impl TransactionState {
    /// Whether its commit would end sessions, by dropping their role or taking its REPLICATION.
    pub fn demotes_roles(&self) -> bool {
        let both = self.committed.as_ref().zip(self.private.as_ref());
        both.is_some_and(|(old, new)| old.catalog.has_roles_demoted_in(&new.generation.catalog))
    }
}

impl Private {
    fn unedited(generation: Arc<Generation>) -> Private {
        Private { generation, edits: Arc::default(), has_narrowed: false }
    }
}

/// The catalog as it was when a cursor was opened, or as a change is going to leave it.
pub(crate) struct OtherCatalog(Private);

/// A context that shows an [`OtherCatalog`] until this is dropped.
pub(crate) struct Showing<'a, 'c> {
    pub context: &'a mut Context<'c>,
    present: Option<(Option<Private>, Lookups)>,
}

impl Drop for Showing<'_, '_> {
    fn drop(&mut self) {
        if let Some(present) = self.present.take() {
            (self.context.state.private, self.context.state.lookups) = present;
        }
    }
}

impl<'c> Context<'c> {
    pub(crate) fn keep_catalog(&self) -> OtherCatalog {
        let unedited = || Private::unedited(self.generation().clone());
        OtherCatalog(self.state.private.clone().unwrap_or_else(unedited))
    }

    /// What [`Context::adopt`] would make of the catalog.
    pub(crate) fn foresee(&self, catalog: Catalog, changed: &BTreeSet<Oid>) -> OtherCatalog {
        let OtherCatalog(mut private) = self.keep_catalog();
        Arc::make_mut(&mut private.edits).extend(changed);
        private.generation = Generation::new(private.generation.version, catalog);
        OtherCatalog(private)
    }

    /// For making a system table's rows, or a pass over a table. What those use is locked by other means, so their lookups are dropped.
    pub(crate) fn show(&mut self, other: Option<&OtherCatalog>) -> Showing<'_, 'c> {
        let TransactionState { private, lookups, .. } = &mut *self.state;
        let present = other.map(|it| (private.replace(it.0.clone()), std::mem::take(lookups)));
        Showing { context: self, present }
    }
}

#[derive(Clone)]
pub struct Savepoint {
    kv: kv::Savepoint,
    private: Option<Private>,
    duties: Arc<DeferredChecks>,
    advisory_locks: usize,
    tid_writes: usize,
    notifications: usize,
    era: Era,
    nesting: Nesting,
}

impl Savepoint {
    /// The part of [`Context::rollback_to`] that others wait for, and that can be done ahead of it.
    pub fn undo_locks_and_writes(&self, kv: &mut dyn Transaction) {
        kv.rollback_to(self.kv);
    }
}

impl TransactionState {
    pub fn has_set_out_to_write(&self) -> bool {
        self.has_written
    }

    /// Whether it has given the change stream anything to say, even if that was undone.
    pub fn has_recorded_changes(&self) -> bool {
        self.described.has_recorded
    }

    /// Whether there is anything for [`Context::run_deferred`] to do.
    pub fn has_deferred(&self) -> bool {
        !self.duties.is_empty()
    }

    /// Whether there is anything for [`Context::before_answer`] to validate.
    pub fn has_searches(&self) -> bool {
        !self.searches.is_empty()
    }

    /// The catalog that it last ran with, unless it has changed the schema itself.
    pub fn committed_catalog(&self) -> Option<(kv::SchemaVersion, &Catalog)> {
        let committed = self.committed.as_ref().filter(|_| self.private.is_none())?;
        Some((committed.version, &committed.catalog))
    }
}

impl Context<'_> {
    /// Makes `count` savepoints. They share one copy of the pending checks, which may be large.
    /// If one has just been `restored`, as it must be after an error, they share its copy. So a
    /// transaction that has been refused memory cannot go on taking more this way.
    pub fn savepoints(&mut self, count: usize, restored: Option<Savepoint>) -> Vec<Savepoint> {
        if count == 0 {
            return Vec::new();
        }
        self.state.searches.own.has_savepoints = true;
        let duties = restored.map_or_else(|| Arc::new(self.state.duties.clone()), |it| it.duties);
        let private = &self.state.private;
        let savepoint = |_| Savepoint {
            kv: self.kv.savepoint(),
            private: private.clone(),
            duties: duties.clone(),
            advisory_locks: self.state.advisory.len(),
            tid_writes: self.state.tids.writes(),
            notifications: self.state.notifications.len(),
            era: self.state.snapshots.begin_era(),
            nesting: self.state.nesting.clone(),
        };
        (0..count).map(savepoint).collect()
    }

    /// Undoes what was done since `savepoint`, which stays. Later ones must not be used again.
    pub fn rollback_to(&mut self, savepoint: &Savepoint) {
        savepoint.undo_locks_and_writes(self.kv);
        if self.state.advisory.len() > savepoint.advisory_locks {
            self.state.advisory.retain(|_, earlier| *earlier < savepoint.advisory_locks);
        }
        self.state.tids.roll_back(savepoint.tid_writes);
        self.state.notifications.truncate(savepoint.notifications);
        self.state.described.forget();
        self.state.snapshots.undo_since(savepoint.era);
        self.state.private.clone_from(&savepoint.private);
        self.state.duties.clone_from(&savepoint.duties);
        self.state.nesting.clone_from(&savepoint.nesting);
        // Any that are left are those of a statement that was cancelled.
        self.state.lookups.take();
    }

    /// Forgets `savepoint` and those after it.
    pub fn release(&mut self, savepoint: &Savepoint) {
        self.kv.release(savepoint.kv);
    }

    /// For a transaction that goes on. Its client may see what it has read only if this succeeds.
    pub async fn before_answer(&mut self) -> Result<()> {
        if self.state.has_searches() { Box::pin(self.tend_searches()).await } else { Ok(()) }
    }

    /// Checks the deferred constraints, and fires the deferred triggers.
    pub async fn run_deferred(&mut self) -> Result<()> {
        if !self.state.duties.is_empty() {
            // The last statement may have been a query, and these checks are not.
            self.kv.set_plain_read(false);
            Box::pin(self.set_constraints(None, false)).await?;
        }
        self.state.duties.forget_passed();
        Ok(())
    }

    /// Call it after [`Context::run_deferred`]. The transaction may commit only if both succeed.
    pub async fn before_commit(&mut self) -> Result<()> {
        if (self.state.has_written || self.state.private.is_some())
            && self.search_path().iter().any(|schema| is_temporary(schema))
        {
            Box::pin(self.end_temporary()).await?;
        }
        // An id makes the commit leave a record, so that a gateway which loses the reply does not send it again.
        if !self.state.notifications.is_empty() && !self.kv.has_writes() {
            self.kv.id().await.sql()?;
        }
        if let (Some(private), Some(committed)) = (&self.state.private, &self.state.committed) {
            let (committed, edits) = (committed.catalog.clone(), private.edits.clone());
            let has_narrowed = private.has_narrowed;
            Box::pin(self.lock_changed_names(&committed, &edits)).await?;
            Box::pin(crate::ddl::write_head(self, has_narrowed)).await?;
        }
        if self.state.has_searches() {
            Box::pin(self.validate_searches()).await?;
        }
        Ok(())
    }

    pub(crate) fn has_catalog(&self) -> bool {
        self.state.committed.is_some()
    }

    pub(crate) fn generation(&self) -> &Arc<Generation> {
        let private = self.state.private.as_ref().map(|private| &private.generation);
        let current = private.or(self.state.committed.as_ref());
        current.expect("every statement begins by refreshing the catalog")
    }

    /// A binder for the formulas of a table that is locked. They name other entries by their oids.
    pub(crate) fn formula_binder(&self) -> Binder<'_> {
        Binder::new(Names::of_stored_text(self.catalog(), &[]), &[])
    }

    pub(crate) fn functions(&mut self) -> &mut dyn rookery_function::Context {
        self
    }

    /// Every change within a statement goes through here, so that its next wait for a lock heeds it.
    pub(crate) fn change_settings<T>(&mut self, change: impl FnOnce(&mut dyn Session) -> T) -> T {
        let former = self.session.lock_timeout();
        let outcome = change(self.session);
        if self.session.lock_timeout() != former {
            self.kv.change_lock_timeout(self.session.lock_timeout());
        }
        outcome
    }

    pub(crate) fn catalog(&self) -> &Arc<Catalog> {
        &self.generation().catalog
    }

    /// Catches up with the committed catalog. It is safe in the middle of a statement, since the
    /// entries that the statement has locked are the same in every later catalog.
    pub async fn refresh(&mut self) -> Result<()> {
        let version = self.kv.schema_version().sql()?;
        if self.state.nesting.never_waits {
            return Ok(());
        }
        if self.state.committed.is_some() && self.generation().version == version {
            self.follow_role_name();
            return Ok(());
        }
        let committed = match self.cache.get(version) {
            Some(generation) => generation,
            None => self.cache.load(self.kv).await?,
        };
        if let Some(Private { generation, edits, .. }) = &mut self.state.private {
            let catalog = committed.catalog.overlaid(&generation.catalog, edits);
            *generation = Generation::new(committed.version, catalog);
        }
        self.state.committed = Some(committed);
        self.follow_role_name();
        Ok(())
    }

    /// C1. Afterwards look the entries up again, or see that the catalog is the same one.
    pub(crate) async fn rely_on(&mut self, entries: &[Oid]) -> Result<()> {
        self.rely_on_both(entries, &Reads::default()).await
    }

    /// Afterwards, whatever has those names keeps them, and nothing else gets them.
    pub(crate) async fn rely_on_names(
        &mut self,
        names: impl IntoIterator<Item = Name>,
    ) -> Result<()> {
        let mut reads = Reads::default();
        reads.missed.extend(names);
        self.rely_on_both(&[], &reads).await
    }

    /// C1 for `entries`, and C4 for `reads`.
    pub(crate) async fn rely_on_both(&mut self, entries: &[Oid], reads: &Reads) -> Result<()> {
        if self.state.nesting.never_waits {
            return Ok(());
        }
        if self.kv.needs_no_locks() {
            return self.refresh().await;
        }
        for &oid in entries {
            self.lock_definition(oid).await?;
        }
        if self.state.locked_names.len() > MISSED_NAMES_MAX {
            self.lock_definition(Oid::HEAD).await?;
        }
        if !self.holds_head() {
            for &oid in &reads.entries {
                self.lock_definition(oid).await?;
            }
            for name in &reads.missed {
                if !self.state.locked_names.contains(name) {
                    let (key, access) = (name.key(), Access::EXISTS);
                    self.kv.lock(IndexId::NAMES, &key, access, Wait::Yes).await.sql()?;
                    self.state.locked_names.insert(name.clone());
                }
            }
        }
        self.refresh().await
    }

    async fn lock_definition(&mut self, oid: Oid) -> Result<()> {
        if self.state.locked.binary_search(&oid).is_err() {
            self.lock_entry(oid, DEFINITION, Wait::Yes).await?;
        }
        Ok(())
    }

    /// C6. False only under [`Wait::No`].
    pub(crate) async fn lock_entry(
        &mut self,
        oid: Oid,
        access: Access,
        wait: Wait,
    ) -> Result<bool> {
        if !self.kv.lock(IndexId::CATALOG, &oid.key(), access, wait).await.sql()? {
            return Ok(false);
        }
        if access != DEFINITION {
            self.state.held.insert(oid);
        } else if let Err(place) = self.state.locked.binary_search(&oid) {
            self.state.locked.insert(place, oid);
        }
        Ok(true)
    }

    fn locked_entries(&self) -> impl Iterator<Item = Oid> {
        self.state.locked.iter().chain(&self.state.held).copied()
    }

    /// Whether it has any lock on this entry, or on that of an ancestor (SUB-2).
    pub(crate) fn has_locked(&self, oid: Oid) -> bool {
        let has =
            |oid| self.state.locked.binary_search(&oid).is_ok() || self.state.held.contains(&oid);
        has(oid) || self.catalog().ancestors(oid).any(|it| has(it.oid))
    }

    /// Whether it has written this entry.
    pub(crate) fn has_edited(&self, oid: Oid) -> bool {
        self.state.private.as_ref().is_some_and(|it| it.edits.contains(&oid))
    }

    pub(crate) fn writer(&self, table: Oid) -> Result<Arc<TableWriter>> {
        self.writer_like(table, table)
    }

    /// For rows whose columns are in the order of the `model`, which is a relative of the table.
    pub(crate) fn writer_like(&self, table: Oid, model: Oid) -> Result<Arc<TableWriter>> {
        assert!(self.has_locked(table) || self.kv.needs_no_locks(), "C6: a writer without a lock");
        self.generation().writer_like(table, model)
    }

    /// Whether it has locked this table, or any with the same root.
    pub(crate) fn has_locked_any_of_tree(&self, table: Oid) -> bool {
        let (catalog, root) = (self.catalog(), self.catalog().root_of(table));
        self.locked_entries().any(|it| catalog.root_of(it) == root)
    }

    /// Whether it has neither written nor used a table.
    pub(crate) fn has_done_nothing(&self) -> bool {
        let is_table = |oid| matches!(self.catalog().entry(oid), Some(Entry::Table(_)));
        self.state.private.is_none()
            && !self.state.has_written
            && !self.locked_entries().any(is_table)
    }

    fn holds_head(&self) -> bool {
        self.state.locked.first() == Some(&Oid::HEAD)
    }

    /// C4. Repeats `look` until what it has read is locked and unchanged.
    pub(crate) async fn look_up<T>(
        &mut self,
        look: impl Fn(&Context<'_>, Names<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        loop {
            let (catalog, mut lookups) = (self.catalog().clone(), Lookups::default());
            let found = look(self, Names { lookups: &lookups, ..self.names() });
            self.rely_on_both(&[], &lookups.take()).await?;
            if Arc::ptr_eq(&catalog, self.catalog()) {
                return found;
            }
        }
    }

    /// C4, for the lookups that nothing else has locked. Call it before a request is answered,
    /// with its error if it failed. It is too late to look again, so a change is a 40001.
    pub async fn lock_lookups(&mut self, failure: Option<&Error>) -> Result<()> {
        if self.state.lookups.is_empty() {
            return Ok(());
        }
        let reads = self.state.lookups.take();
        if !failure.is_none_or(may_show_catalog) {
            return Ok(());
        }
        Box::pin(self.rely_on_both(&[], &reads)).await?;
        if !reads.are_of(self.catalog()) {
            return Err(overtaken());
        }
        Ok(())
    }

    /// Counts some work, and lets other tasks run if the statement has had its turn. This is also
    /// where it can be cancelled, so every loop that a client can make long must come by here.
    #[inline]
    pub(crate) async fn take_turns(&mut self, steps: usize) {
        if self.is_turn_over(steps) {
            *self.session.effort() = Effort::default();
            self.kv.yield_now().await;
        }
    }

    /// Starts `work` on another thread. If it is stopped or panics, so does whoever awaits it.
    pub(crate) fn aside<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = futures::channel::oneshot::channel();
        let work = || rookery_runtime::panic::contain_call(|| rookery_budget::interruptible(work));
        self.session.offload(Box::new(move || drop(sender.send(work()))));
        async {
            // It is dropped unrun only when the node stops.
            let Ok(outcome) = receiver.await else { return std::future::pending().await };
            outcome
                .unwrap_or_else(|panic| std::panic::resume_unwind(Box::new(panic)))
                .unwrap_or_else(|stop| stop.unwind())
        }
    }

    /// Counts work, and says whether [`Context::take_turns`] is due.
    #[inline]
    pub(crate) fn is_turn_over(&mut self, steps: usize) -> bool {
        let effort = self.session.effort();
        (effort.spend(steps).is_err() || effort.is_turn_over()) && !self.state.nesting.never_waits
    }

    /// Announces reads, which matters only where they may be at other partitions or on the disk.
    pub(crate) async fn prefetch_reads(&mut self, reads: Vec<kv::Read>) -> Result<()> {
        // A filter answers for most keys that are absent.
        let present = || reads.iter().filter(|it| it.expects_row);
        if self.kv.is_cold() && present().count() > 1 {
            let keys = present().map(|it| kv::Preload::key(it.index, it.key.clone()));
            self.kv.preload(keys.collect()).await;
        }
        match self.kv.spread() {
            Some(spread) if !reads.is_empty() => spread.prefetch_reads(reads).await.sql(),
            _ => Ok(()),
        }
    }

    /// Whether the index's keys do not say which partition has them.
    pub(crate) fn may_be_anywhere(&mut self, index: IndexId) -> bool {
        let any_key = kv::Stretch::Point(Vec::new());
        self.kv.spread().is_some_and(|it| it.partitions_for(index, &any_key).len() > 1)
    }

    /// Whether many reads are better announced than made one by one.
    pub(crate) fn gains_by_announcing(&mut self) -> bool {
        self.kv.is_cold() || self.kv.spread().is_some()
    }

    /// C2. The caller holds the `changed` entries, and has written them.
    pub(crate) fn adopt(&mut self, catalog: Catalog, changed: &BTreeSet<Oid>) {
        let before = self.generation().clone();
        self.note_namings([&before.catalog, &catalog], changed);
        let generation = Generation::new(before.version, catalog);
        let narrows =
            changed.iter().any(|&it| before.catalog.is_narrowed_in(&generation.catalog, it));
        let private = self.state.private.get_or_insert_with(|| Private::unedited(before.clone()));
        Arc::make_mut(&mut private.edits).extend(changed);
        private.has_narrowed |= narrows;
        private.generation = generation;
    }

    fn is_temporary_relation(&self, relation: Oid) -> bool {
        let relation = self.catalog().relation(relation);
        relation.is_some_and(|it| is_temporary(&self.catalog().schema(it.schema()).name))
    }

    /// PostgreSQL lets a read-only transaction write what is temporary. Here that is replicated like the rest.
    pub(crate) fn refuse_temporary_if_read_only(&self, relation: Oid) -> Result<()> {
        if self.session.is_read_only() && self.is_temporary_relation(relation) {
            return Err(Error::unsupported(
                "changing a temporary relation in a read-only transaction",
            ));
        }
        Ok(())
    }

    /// `action` is a command or a function, as the message names it.
    pub(crate) fn refuse_if_read_only(&self, action: &str) -> Result<()> {
        if self.session.is_read_only() {
            let message = format!("cannot execute {action} in a read-only transaction");
            return Err(Error::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }
}

/// False for a conflict, a timeout, a limit or a fault, after which no more locks may be asked for.
pub fn may_show_catalog(error: &Error) -> bool {
    let is_in_class = |class: &str| error.state.as_str().starts_with(class);
    error.state != SqlState::LOCK_NOT_AVAILABLE
        && !["25", "40", "53", "54", "57", "58", "XX"].into_iter().any(is_in_class)
}
