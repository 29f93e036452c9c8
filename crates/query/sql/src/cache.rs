//! What a tenant's transactions share: the decoded catalog, and the plans made from it.
//!
//! Nothing here is ever invalidated. A change of the schema makes a new [`Generation`], and the
//! old one goes when the last transaction that uses it ends.

use std::sync::Arc;

use parking_lot::RwLock;
use rookery_kv::{IndexId, SchemaVersion, Transaction};
use rookery_syntax::plpgsql::Program;
use rookery_value::Result;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::DdlContinuation;
use crate::Prepared;
use crate::catalog::{Catalog, Oid, Routine};
use crate::error::KvResult;
use crate::statistics::Statistics;
use crate::write::TableWriter;

const SAMPLED_TABLES_MAX: usize = 512;
/// Besides two for each table. A statement's rows may go to all subtables in turn, and must not each build a writer.
const SPARE_WRITERS_MAX: usize = 1024;
const PROGRAMS_MAX: usize = 256;
const PLANS_MAX: usize = 1024;
/// A plan's size goes with the length of its text.
const PLAN_TEXT_BYTES_MAX: usize = 512 << 10;

#[derive(Default)]
pub struct Cache {
    /// Each job of the tenant's parallel scans holds a copy while it runs.
    pub(crate) scan_jobs: Arc<()>,
    /// The first step of work on a table that a statement has lately used.
    chore: RwLock<Option<DdlContinuation>>,
    newest: RwLock<Option<Arc<Generation>>>,
    /// By where each table keeps its rows. They outlive changes of the schema.
    statistics: RwLock<FxHashMap<IndexId, Arc<Statistics>>>,
    /// Held while a table is sampled, or after a split every client would sample it at once.
    pub(crate) sampling: futures::lock::Mutex<()>,
    pub(crate) wariness: crate::execute::Wariness,
}

/// One state of the catalog, and all that was derived from it.
pub(crate) struct Generation {
    pub version: SchemaVersion,
    pub catalog: Arc<Catalog>,
    plans: RwLock<Plans>,
    /// By their tables, and those that they are ordered like.
    writers: RwLock<FxHashMap<(Oid, Oid), Arc<TableWriter>>>,
    programs: RwLock<FxHashMap<Oid, Compiled>>,
}

/// A statement that is running may still call a function that has since been replaced.
type Compiled = (Arc<Routine>, Arc<Program>);

#[derive(Default)]
struct Plans {
    by_text: FxHashMap<Arc<str>, SmallVec<[Arc<Prepared>; 1]>>,
    count: usize,
    text_bytes: usize,
}

impl Plans {
    /// Counts one more plan, unless memory is too short to keep any.
    fn make_room(&mut self, text: &str) -> bool {
        if rookery_budget::is_memory_tight() {
            *self = Plans::default();
            return false;
        }
        if self.count == PLANS_MAX || self.text_bytes + text.len() > PLAN_TEXT_BYTES_MAX {
            *self = Plans::default();
        }
        self.count += 1;
        self.text_bytes += text.len();
        true
    }
}

impl Cache {
    pub(crate) async fn current(&self, kv: &mut dyn Transaction) -> Result<Arc<Generation>> {
        match self.get(kv.schema_version().sql()?) {
            Some(generation) => Ok(generation),
            None => self.load(kv).await,
        }
    }

    pub(crate) async fn load(&self, kv: &mut dyn Transaction) -> Result<Arc<Generation>> {
        let (version, rows) = kv.read_catalog().await.sql()?;
        let generation = Generation::new(version, Catalog::decode(&rows)?);
        self.offer(&generation);
        Ok(generation)
    }

    pub(crate) fn note_unfilled(&self, index: Oid) {
        self.note_chore(DdlContinuation::Invert(crate::ddl::Inversion::Begin(index)));
    }

    pub(crate) fn note_chore(&self, first: DdlContinuation) {
        self.chore.write().get_or_insert(first);
    }

    /// The first step of work that should be done in the background.
    pub fn take_chore(&self) -> Option<DdlContinuation> {
        let is_due = self.chore.read().is_some();
        is_due.then(|| self.chore.write().take()).flatten()
    }

    pub(crate) fn get(&self, version: SchemaVersion) -> Option<Arc<Generation>> {
        self.newest.read().as_ref().filter(|newest| newest.version == version).cloned()
    }

    pub(crate) fn statistics(&self, rows: IndexId) -> Option<Arc<Statistics>> {
        self.statistics.read().get(&rows).cloned()
    }

    pub(crate) fn learn(&self, rows: IndexId, statistics: Arc<Statistics>) {
        let mut known = self.statistics.write();
        if known.len() == SAMPLED_TABLES_MAX || rookery_budget::is_memory_tight() {
            known.clear();
        }
        known.insert(rows, statistics);
    }

    pub(crate) fn forget_statistics(&self) {
        self.statistics.write().clear();
    }

    /// Keeps `generation` unless it is of an old snapshot.
    pub(crate) fn offer(&self, generation: &Arc<Generation>) {
        let mut newest = self.newest.write();
        if newest.as_ref().is_none_or(|newest| newest.version < generation.version) {
            *newest = Some(generation.clone());
        }
    }
}

impl Generation {
    pub fn new(version: SchemaVersion, mut catalog: Catalog) -> Arc<Generation> {
        catalog.derive_inner_enums();
        let (plans, writers, programs) = Default::default();
        Arc::new(Generation { version, catalog: Arc::new(catalog), plans, writers, programs })
    }

    pub fn plan(&self, text: &str, suits: impl Fn(&Prepared) -> bool) -> Option<Arc<Prepared>> {
        let plans = self.plans.read();
        plans
            .by_text
            .get(text)?
            .iter()
            .inspect(|plan| plan.prefetch())
            .find(|plan| suits(plan))
            .cloned()
    }

    /// A full cache starts afresh: plans are cheap to remake, and a hit then has nothing to record.
    pub fn keep(&self, plan: &Arc<Prepared>) {
        let text = plan.text();
        if text.len() > PLAN_TEXT_BYTES_MAX / 4 {
            return;
        }
        let mut plans = self.plans.write();
        if plans.make_room(text) {
            plans.by_text.entry(text.clone()).or_default().insert(0, plan.clone());
        }
    }

    /// It is kept within its statement's first plan, and goes with that.
    pub fn count_variant(&self, plan: &Prepared) {
        self.plans.write().make_room(plan.text());
    }

    pub fn program(&self, routine: &Arc<Routine>) -> Result<Arc<Program>> {
        let is_current = |it: &&Compiled| Arc::ptr_eq(&it.0, routine);
        if let Some((_, program)) = self.programs.read().get(&routine.oid).filter(is_current) {
            return Ok(program.clone());
        }
        let program = Arc::new(crate::routine::compile(routine)?);
        let mut programs = self.programs.write();
        if rookery_budget::is_memory_tight() || programs.len() == PROGRAMS_MAX {
            programs.clear();
        } else {
            programs.insert(routine.oid, (routine.clone(), program.clone()));
        }
        Ok(program)
    }

    /// Only for [`crate::Context::writer_like`], which asks for the table's lock (C6).
    pub fn writer_like(&self, table: Oid, model: Oid) -> Result<Arc<TableWriter>> {
        if let Some(writer) = self.writers.read().get(&(table, model)) {
            return Ok(writer.clone());
        }
        let writer = Arc::new(TableWriter::ordered_like(&self.catalog, table, model)?);
        // A short CHECK can bind to hundreds of kilobytes, so these give way as plans do.
        let mut writers = self.writers.write();
        let beyond_spare = writers.len().checked_sub(SPARE_WRITERS_MAX);
        let is_full = beyond_spare.is_some_and(|it| it >= 2 * self.catalog.tables().count());
        if rookery_budget::is_memory_tight() || is_full {
            writers.clear();
        } else {
            writers.insert((table, model), writer.clone());
        }
        Ok(writer)
    }
}
