//! A transaction that notes what it touches, if it was sampled. If not, SQL never passes through here.

use std::ops::{Deref, DerefMut};

use std::time::Duration;

use futures::future::BoxFuture;
use rookery_coordinator::TenantTransaction;
use rookery_kv::{
    Access, IndexId, IndexSize, KeyRange, PackedRows, Pair, Result, Savepoint, Scan, SchemaVersion,
    Sees, SequenceId, SequenceRule, SequenceState, Spread, Stretch, Transaction, TransactionId,
    TransactionStatus, Wait,
};
use rookery_partitioner::trace::Act;
use rookery_sql::TransactionState;
use rookery_transaction::ReadyCommit;
use rookery_value::Value;
use rookery_value::key::{self, Order};

use super::Sample;
use crate::contention::{Accesses, Reconnaissance, Scheduling};

/// Of each batch that a scan returns.
const SCANNED_ROWS_MAX: usize = 16;

pub(crate) struct Traced {
    inner: TenantTransaction,
    sample: Option<Box<Sample>>,
    /// Only a transaction of several statements has it.
    pub scheduling: Option<Box<Scheduling>>,
    /// While this is set, it only peeks at some indexes.
    pub reconnaissance: Option<Box<Reconnaissance>>,
}

impl Traced {
    pub fn new(inner: TenantTransaction, sample: Option<Box<Sample>>) -> Traced {
        Traced { inner, sample, scheduling: None, reconnaissance: None }
    }

    pub fn kv(&mut self) -> &mut dyn Transaction {
        let records = self.sample.as_ref().is_some_and(|sample| !sample.recording.is_bulk());
        if records || self.reconnaissance.is_some() || self.accesses().is_some() {
            self
        } else {
            self.inner.kv()
        }
    }

    pub fn unrecorded(&mut self) -> &mut dyn Transaction {
        self.inner.kv()
    }

    fn accesses(&mut self) -> Option<&mut Accesses> {
        self.scheduling.as_mut()?.accesses.as_mut().filter(|accesses| !accesses.is_full())
    }

    fn note_key_lock(&mut self, index: IndexId, key: &[u8], access: Access, is_absent: bool) {
        self.accesses().into_iter().for_each(|it| it.note_key(index, key, access, is_absent));
    }

    fn note_inserts(&mut self, index: IndexId, rows: &PackedRows, were_made: bool) {
        for (key, row) in rows.iter().take_while(|_| were_made) {
            self.note(Act::Insert, index, key, row);
            self.note_key_lock(index, key, Access::EXCLUSIVE, true);
        }
    }

    fn note_scan(&mut self, scan: &Scan) {
        self.note_range(scan.index, &scan.range);
        self.accesses()
            .into_iter()
            .for_each(|it| it.note_range(scan.index, &scan.range, scan.access));
    }

    /// For a key that no client chose.
    pub fn note_made_up(&mut self, key: &[u8]) {
        self.sample.iter_mut().for_each(|sample| sample.recording.make_up(key));
    }

    pub fn name_statement(&mut self, text: &str) {
        if let Some(sample) = &mut self.sample {
            sample.name_statement(text);
        }
    }

    /// One that writes has been made `ready`.
    pub async fn commit(
        &mut self,
        ready: Option<ReadyCommit>,
        state: &TransactionState,
    ) -> Result<()> {
        match ready {
            Some(ready) => self.inner.commit_ready(ready).await?,
            None => self.inner.commit(None).await?,
        }
        if let Some((sample, (version, catalog))) =
            self.sample.take().zip(state.committed_catalog())
        {
            sample.keep(version, catalog);
        }
        Ok(())
    }

    fn note(&mut self, act: Act, index: IndexId, key: &[u8], row: &[u8]) {
        if let Some(Sample { recording, lens: Some((_, lens)), .. }) = self.sample.as_deref_mut() {
            recording.touch(lens, act, index, key, row);
        }
    }

    fn note_range(&mut self, index: IndexId, range: &KeyRange) {
        if let Some(Sample { recording, lens: Some((_, lens)), .. }) = self.sample.as_deref_mut()
            && !range.is_empty()
        {
            recording.scan(lens, index, range);
        }
    }

    fn note_rows(&mut self, scan: &Scan, rows: &[Pair]) {
        for (key, row) in rows.iter().take(SCANNED_ROWS_MAX) {
            self.note_read(scan.index, key, row, scan.access);
        }
    }

    fn inner_spread(&mut self) -> &mut dyn Spread {
        self.inner.kv().spread().expect("only a split tenant's is offered")
    }

    /// A write lock on a copied row is taken at every copy, whether or not a write follows.
    fn note_read(&mut self, index: IndexId, key: &[u8], row: &[u8], access: Access) {
        let act = if access.writes().is_empty() { Act::Read } else { Act::Update };
        self.note(act, index, key, row);
    }
}

impl Deref for Traced {
    type Target = TenantTransaction;

    fn deref(&self) -> &TenantTransaction {
        &self.inner
    }
}

impl DerefMut for Traced {
    fn deref_mut(&mut self) -> &mut TenantTransaction {
        &mut self.inner
    }
}

impl Spread for Traced {
    fn is_remote(&self, index: IndexId, range: &KeyRange) -> bool {
        self.inner.spread_ref().is_some_and(|spread| spread.is_remote(index, range))
    }

    fn expects_here(&self, index: IndexId) -> bool {
        self.inner.spread_ref().is_some_and(|spread| spread.expects_here(index))
    }

    fn partitions_for(&self, index: IndexId, stretch: &Stretch) -> Vec<u64> {
        self.inner.spread_ref().map_or(Vec::new(), |spread| spread.partitions_for(index, stretch))
    }

    fn partitions_touched(&mut self) -> BoxFuture<'_, Result<Vec<u64>>> {
        Box::pin(async move { self.inner_spread().partitions_touched().await })
    }

    fn partition_count(&self) -> usize {
        self.inner.spread_ref().map_or(1, Spread::partition_count)
    }

    fn recount(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.inner_spread().recount().await;
        })
    }

    fn flush_writes(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.inner_spread().flush_writes().await })
    }

    fn lock_copies(&mut self, index: IndexId, keys: Vec<Vec<u8>>) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.inner_spread().lock_copies(index, keys).await })
    }

    fn prefetch_reads(&mut self, reads: Vec<rookery_kv::Read>) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.inner_spread().prefetch_reads(reads).await })
    }

    fn prefetch_scans(
        &mut self,
        scans: Vec<Scan>,
        rows: Option<(IndexId, Access)>,
    ) -> BoxFuture<'_, Result<Vec<Vec<u8>>>> {
        Box::pin(async move { self.inner_spread().prefetch_scans(scans, rows).await })
    }

    fn claim_rows<'a>(
        &'a mut self,
        index: IndexId,
        keys: &'a [&'a [u8]],
        access: Access,
        wanted: usize,
    ) -> BoxFuture<'a, Result<usize>> {
        Box::pin(async move { self.inner_spread().claim_rows(index, keys, access, wanted).await })
    }

    fn expect_claims(&mut self, index: IndexId, table: IndexId, access: Option<Access>) {
        self.inner_spread().expect_claims(index, table, access);
    }

    fn is_taken(&self, index: IndexId, key: &[u8], access: Access) -> bool {
        self.inner.spread_ref().is_some_and(|spread| spread.is_taken(index, key, access))
    }

    fn pass_if_taken(&mut self, index: IndexId, key: &[u8], access: Access) -> bool {
        self.inner_spread().pass_if_taken(index, key, access)
    }

    fn set_validating(&mut self, is_validating: bool) {
        self.inner_spread().set_validating(is_validating);
    }

    fn allow_cache(&mut self, id: SequenceId, values: u32) {
        self.inner_spread().allow_cache(id, values);
    }

    fn outdate_draws(&mut self) {
        self.inner_spread().outdate_draws();
    }

    fn sift<'a>(
        &'a mut self,
        scan: &'a mut Scan,
        fragment: &'a [u8],
    ) -> BoxFuture<'a, Result<Vec<Pair>>> {
        Box::pin(async move {
            self.note_scan(scan);
            let rows = self.inner_spread().sift(scan, fragment).await?;
            self.note_rows(scan, &rows);
            Ok(rows)
        })
    }

    fn fold<'a>(
        &'a mut self,
        scan: &'a Scan,
        fragment: &'a [u8],
        rests: &'a mut Vec<(u64, KeyRange)>,
    ) -> BoxFuture<'a, Result<Vec<Pair>>> {
        Box::pin(async move {
            self.note_scan(scan);
            self.inner_spread().fold(scan, fragment, rests).await
        })
    }
}

impl Traced {
    fn note_lookup(
        &mut self,
        index: IndexId,
        key: &[u8],
        access: Access,
        found: &Result<Option<Vec<u8>>>,
    ) {
        self.note_key_lock(index, key, access, *found == Ok(None));
        match found {
            Ok(Some(row)) => self.note_read(index, key, row, access),
            Ok(None) => self.note(Act::Miss, index, key, &[]),
            Err(_) => {}
        }
    }
}

impl Transaction for Traced {
    fn get<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        sees: Sees,
    ) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        Box::pin(async move {
            if let Some(reconnaissance) = &mut self.reconnaissance {
                let access = reconnaissance.peek_key(index, key, access);
                return self.inner.kv().get(index, key, access, sees).await;
            }
            let found = self.inner.kv().get(index, key, access, sees).await;
            self.note_lookup(index, key, access, &found);
            found
        })
    }

    fn claim_new<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
    ) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        if self.reconnaissance.is_some() {
            return self.get(index, key, access, Sees::Everything);
        }
        Box::pin(async move {
            let found = self.inner.kv().claim_new(index, key, access).await;
            self.note_lookup(index, key, access, &found);
            found
        })
    }

    fn scan<'a>(&'a mut self, scan: &'a mut Scan) -> BoxFuture<'a, Result<Vec<Pair>>> {
        Box::pin(async move {
            if let Some(reconnaissance) = &mut self.reconnaissance {
                return reconnaissance.scan(self.inner.kv(), scan).await;
            }
            self.note_scan(scan);
            let rows = self.inner.kv().scan(scan).await?;
            self.note_rows(scan, &rows);
            Ok(rows)
        })
    }

    /// The scan has been noted at its first step.
    fn share<'a>(
        &'a mut self,
        scan: &'a Scan,
    ) -> BoxFuture<'a, Result<Option<std::sync::Arc<dyn rookery_kv::RangeReader>>>> {
        Box::pin(async move {
            if self.reconnaissance.is_some() { Ok(None) } else { self.inner.kv().share(scan).await }
        })
    }

    fn set_plain_read(&mut self, is_plain: bool) {
        self.inner.kv().set_plain_read(is_plain);
    }

    fn change_lock_timeout(&mut self, limit: Option<Duration>) {
        self.inner.kv().change_lock_timeout(limit);
    }

    fn declare_random(&mut self, key: &[u8]) {
        self.note_made_up(key);
        self.inner.kv().declare_random(key);
    }

    fn spread(&mut self) -> Option<&mut dyn Spread> {
        // A reconnaissance must see each read, so nothing is read ahead or left to other partitions.
        if self.inner.is_split() && self.reconnaissance.is_none() { Some(self) } else { None }
    }

    fn lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            self.note_range(index, range);
            self.accesses().into_iter().for_each(|it| it.note_range(index, range, access));
            self.inner.kv().lock_range(index, range, access).await
        })
    }

    fn try_lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            self.note_range(index, range);
            self.accesses().into_iter().for_each(|it| it.note_range(index, range, access));
            self.inner.kv().try_lock_range(index, range, access).await
        })
    }

    fn insert<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        row: Vec<u8>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            self.note(Act::Insert, index, key, &row);
            self.note_key_lock(index, key, Access::EXCLUSIVE, true);
            self.inner.kv().insert(index, key, row).await
        })
    }

    fn insert_together<'a>(
        &'a mut self,
        index: IndexId,
        rows: &'a PackedRows,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let inserted = self.inner.kv().insert_together(index, rows).await?;
            self.note_inserts(index, rows, inserted);
            Ok(inserted)
        })
    }

    fn insert_absent_together<'a>(
        &'a mut self,
        index: IndexId,
        rows: &'a PackedRows,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let inserted = self.inner.kv().insert_absent_together(index, rows).await?;
            self.note_inserts(index, rows, inserted);
            Ok(inserted)
        })
    }

    fn delete<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            self.note(Act::Delete, index, key, old);
            self.note_key_lock(index, key, Access::EXCLUSIVE, false);
            self.inner.kv().delete(index, key, old).await
        })
    }

    /// Its row was read with a write lock, and noted then.
    fn update<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
        patch: Vec<u8>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.inner.kv().update(index, key, old, patch).await })
    }

    /// A row that is locked by itself is read next, and noted then.
    fn lock<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        wait: Wait,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            self.note_key_lock(index, key, access, false);
            self.inner.kv().lock(index, key, access, wait).await
        })
    }

    fn unclaim<'a>(&'a mut self, index: IndexId, key: &'a [u8]) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.inner.kv().unclaim(index, key).await })
    }

    fn claims<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        delay: Duration,
    ) -> BoxFuture<'a, Result<Vec<(KeyRange, Access)>>> {
        Box::pin(async move { self.inner.kv().claims(index, range, delay).await })
    }

    fn watch(&mut self, index: IndexId, range: &KeyRange) -> bool {
        self.inner.kv().watch(index, range)
    }

    fn meanwhile<'a>(
        &'a mut self,
        tables: &'a [IndexId],
    ) -> BoxFuture<'a, Result<rookery_kv::Meanwhile>> {
        self.inner.kv().meanwhile(tables)
    }

    fn renew_watch(&mut self) {
        self.inner.kv().renew_watch();
    }

    fn come_first<'a>(&'a mut self, produced: &'a [IndexId]) -> BoxFuture<'a, Result<bool>> {
        self.inner.kv().come_first(produced)
    }

    fn complete_locks(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.inner.kv().complete_locks().await })
    }

    fn is_cold(&self) -> bool {
        self.inner.kv_ref().is_cold()
    }

    fn preload(&mut self, wanted: Vec<rookery_kv::Preload>) -> BoxFuture<'_, ()> {
        self.inner.kv().preload(wanted)
    }

    fn needs_no_locks(&self) -> bool {
        self.inner.kv_ref().needs_no_locks()
    }

    fn rivals(&self, index: IndexId, key: &[u8]) -> &[Vec<u8>] {
        self.inner.kv_ref().rivals(index, key)
    }

    fn vouch(&mut self, index: IndexId, key: &[u8]) {
        self.inner.kv().vouch(index, key);
    }

    fn begin_statement(&mut self) {
        self.inner.kv().begin_statement();
    }

    fn intend_to_write(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.inner.kv().intend_to_write().await })
    }

    fn discard(&mut self, index: IndexId) {
        self.inner.kv().discard(index);
    }

    fn savepoint(&mut self) -> Savepoint {
        self.inner.kv().savepoint()
    }

    fn rollback_to(&mut self, savepoint: Savepoint) {
        self.inner.kv().rollback_to(savepoint);
    }

    fn release(&mut self, savepoint: Savepoint) {
        self.inner.kv().release(savepoint);
    }

    fn schema_version(&mut self) -> Result<SchemaVersion> {
        self.inner.kv().schema_version()
    }

    fn read_catalog(&mut self) -> BoxFuture<'_, Result<(SchemaVersion, Vec<Pair>)>> {
        Box::pin(async move { self.inner.kv().read_catalog().await })
    }

    fn sample(
        &mut self,
        index: IndexId,
        everywhere: bool,
    ) -> BoxFuture<'_, rookery_kv::sample::Sample> {
        Box::pin(async move { self.inner.kv().sample(index, everywhere).await })
    }

    fn size(&self, index: IndexId) -> IndexSize {
        self.inner.kv_ref().size(index)
    }

    fn unique_id(&mut self) -> Result<u64> {
        self.inner.kv().unique_id()
    }

    fn sequence_next<'a>(
        &'a mut self,
        id: SequenceId,
        rule: &'a SequenceRule,
    ) -> BoxFuture<'a, Result<Option<i64>>> {
        Box::pin(async move {
            let drawn = self.inner.kv().sequence_next(id, rule).await?;
            if let Some((value, sample)) = drawn.zip(self.sample.as_mut()) {
                let mut bytes = Vec::new();
                key::encode(&Value::Int(value), Order::ASCENDING, &mut bytes);
                sample.recording.make_up(&bytes);
            }
            Ok(drawn)
        })
    }

    fn sequence_state(&mut self, id: SequenceId) -> BoxFuture<'_, Result<Option<SequenceState>>> {
        Box::pin(async move { self.inner.kv().sequence_state(id).await })
    }

    fn sequence_set(&mut self, id: SequenceId, state: SequenceState) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.inner.kv().sequence_set(id, state).await })
    }

    fn sequence_discard(&mut self, id: SequenceId) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.inner.kv().sequence_discard(id).await })
    }

    fn id(&mut self) -> BoxFuture<'_, Result<TransactionId>> {
        Box::pin(async move { self.inner.kv().id().await })
    }

    fn id_if_assigned(&self) -> Option<TransactionId> {
        self.inner.kv_ref().id_if_assigned()
    }

    fn has_writes(&self) -> bool {
        self.inner.has_writes()
    }

    fn record_change(&mut self, message: Vec<u8>) -> BoxFuture<'_, Result<()>> {
        self.inner.kv().record_change(message)
    }

    fn export_snapshot(&mut self) -> BoxFuture<'_, Result<Option<u128>>> {
        Box::pin(async move { self.inner.kv().export_snapshot().await })
    }

    fn status_of(&mut self, id: TransactionId) -> BoxFuture<'_, Result<TransactionStatus>> {
        Box::pin(async move { self.inner.kv().status_of(id).await })
    }

    fn yield_now(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.inner.kv().yield_now().await;
        })
    }
}
