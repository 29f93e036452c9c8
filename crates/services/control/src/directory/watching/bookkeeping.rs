//! Keeping each tenant's [`Ledger`] in the directory's rows, and reporting from them.
//!
//! An entry leaves memory before it is written, so a write whose outcome is unknown may lose it,
//! but can never count it twice. A size that is lost so would leave the one before it on the bill for as
//! long as its tenant is idle, so after any loss the sizes are compared with what the replicas hold.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;

use super::ledger::{Entry, Ledger, Month};
use crate::api::{Totals, UsageReport};
use crate::calls::REPORT_PATIENCE;
use crate::credentials::Inheritance;
use crate::directory::roles::Monitoring;
use crate::directory::rows::Rows;
use crate::node::agent;
use crate::node::machine::Size;
use crate::record::TenantRecord;
use crate::{Result, Scope};

const BOOKING_PAUSE: Duration = Duration::from_secs(30);
const LEDGERS_PER_COMMIT_MAX: usize = 128;
const SIZES_PATIENCE: Duration = Duration::from_secs(20);

impl Monitoring {
    /// Runs until the term ends.
    pub(in crate::directory) async fn keep_books(&self) {
        // The first comparison then has a result to hand on.
        self.agent().cell_time().await;
        loop {
            self.agent().compare_clocks().await;
            self.cluster().env().sleep(BOOKING_PAUSE).await;
            if let Err(error) = self.book_all().await {
                tracing::info!(%error, "some usage was not booked");
                self.doubt_sizes();
            }
            if !self.watching().are_sizes_current.swap(true, Ordering::Relaxed)
                && let Err(error) = self.correct_sizes().await
            {
                tracing::info!(%error, "the sizes that are billed were not checked");
                self.doubt_sizes();
            }
        }
    }

    /// It only lowers them, and leaves alone a ledger that has had a reading since the nodes were asked.
    async fn correct_sizes(&self) -> Result<()> {
        let mut snapshot = Rows::snapshot(&self.leader)?;
        // Its first read fixes what it sees.
        snapshot.floor().await?;
        let answers =
            self.agent().ask_all::<Vec<Size>>(&agent::Request::Sizes, SIZES_PATIENCE).await;
        let mut sizes = Vec::from_iter(answers.into_iter().flat_map(|(_, it)| it).flatten());
        sizes.sort_by_key(|size| size.applied);
        let latest = BTreeMap::from_iter(sizes.iter().map(|it| (it.partition, it.used_bytes)));
        let overstated = snapshot.ledgers_that(|ledger| ledger.overstates(&latest)).await?;
        drop(snapshot);
        for before in &overstated {
            let mut rows = Rows::locking(&self.leader).await?;
            let record = rows.record(&before.name).await?;
            let is_ours = |it: &TenantRecord| it.id == before.tenant && it.leaving_for().is_none();
            let Some(record) = record.filter(is_ours) else { continue };
            let mut ledger = self.take_booked(&mut rows, &record).await?;
            ledger.lower_sizes(before, &latest);
            rows.put_ledger(&ledger).await?;
            rows.commit().await?;
        }
        Ok(())
    }

    /// Brings a tenant's ledger up to date, in a transaction that holds the lock on its `record`.
    /// Whoever creates a tenant or changes its quota calls this with the new record.
    pub(in crate::directory) async fn book(
        &self,
        rows: &mut Rows,
        record: &TenantRecord,
    ) -> Result<()> {
        let ledger = self.take_booked(rows, record).await?;
        rows.put_ledger(&ledger).await
    }

    /// The same for a tenant that is being purged, whose ledger stays to be billed.
    pub(in crate::directory) async fn close_ledger(
        &self,
        rows: &mut Rows,
        record: &TenantRecord,
    ) -> Result<()> {
        let mut ledger = self.take_booked(rows, record).await?;
        ledger.close();
        rows.put_ledger(&ledger).await
    }

    /// Only what is durable is reported, so no count that anyone has seen ever falls.
    pub(super) async fn usage(
        &self,
        scope: &Scope,
        name: &str,
        month: Option<String>,
    ) -> Result<UsageReport> {
        let (mut rows, record) = self.lock_tenant(name, |it| scope.reaches(it)).await?;
        let ledger = self.take_booked(&mut rows, &record).await?;
        rows.put_ledger(&ledger).await?;
        rows.commit().await?;
        let (mut rows, mut ledgers) = (Rows::snapshot(&self.leader)?, vec![ledger]);
        for former in record.inherited(Inheritance::History) {
            ledgers.extend(rows.ledger(former).await?);
        }
        self.usage_in(ledgers, month).await
    }

    pub(super) async fn all_usage(&self, month: Option<String>) -> Result<UsageReport> {
        self.book_all().await?;
        let mut rows = Rows::snapshot(&self.leader)?;
        let ledgers = rows.ledgers().await?;
        rows.conclude(self.usage_in(ledgers, month).await).await
    }

    /// The readings say which to count, so no other is woken. They lag by a round of the census, and
    /// stand in for a count that fails.
    pub(super) async fn outgrown(&self, customer: &str) -> Result<Vec<(String, Totals)>> {
        let (mut tenants, mut suspects) = (self.agent().mirror.served(), Vec::new());
        tenants.retain(|it| it.customer.as_deref() == Some(customer));
        let mut rows = Rows::snapshot(&self.leader)?;
        for record in tenants {
            let Some(ledger) = rows.ledger(record.id).await? else { continue };
            let terms = (&*record).into();
            let bytes = ledger.held_bytes(&terms, self.watching().unbooked.lock().get(&record.id));
            if bytes > record.quota.size_bytes {
                suspects.push((record, bytes));
            }
        }
        drop(rows);
        let counts = suspects.into_iter().map(|(record, read_bytes)| async move {
            let (home, hints) = (record.home().id, Vec::from_iter(record.home().holders()));
            let report = self.directory.coordinator.report(home, &hints, REPORT_PATIENCE).await;
            let size_bytes = report.and_then(|it| it.counted_bytes().ok()).unwrap_or(read_bytes);
            let totals = Totals { databases: 1, size_bytes, tps: record.quota.tps.into() };
            (size_bytes > record.quota.size_bytes).then(|| (record.name.to_string(), totals))
        });
        Ok(join_all(counts).await.into_iter().flatten().collect())
    }

    async fn usage_in(&self, ledgers: Vec<Ledger>, month: Option<String>) -> Result<UsageReport> {
        let now = self.agent().cell_time().await;
        let month = month.map_or(Ok(Month::of(now)), |text| text.parse())?;
        let databases = ledgers.into_iter().filter_map(|ledger| ledger.report(month, now));
        Ok(UsageReport { month: month.to_string(), databases: databases.collect() })
    }

    async fn take_booked(&self, rows: &mut Rows, record: &TenantRecord) -> Result<Ledger> {
        let now = self.agent().cell_time().await;
        let ledger = rows.take_ledger(record.id).await?;
        let mut ledger = ledger.unwrap_or_else(|| {
            Ledger::new(record.id, record.given_name().into(), record.customer.clone(), now)
        });
        ledger.name = record.given_name().into();
        let entry = self.watching().unbooked.lock().remove(&record.id);
        // An order that is refused after this, or given up, would take the smaller size along.
        if self.leader.order.is_some()
            && entry.as_ref().is_some_and(|it| ledger.overstates(&it.sizes()))
        {
            self.doubt_sizes();
        }
        ledger.book(&record.into(), entry.unwrap_or_else(|| Entry::new(record)), now);
        Ok(ledger)
    }

    async fn book_all(&self) -> Result<()> {
        let (_alone, unbooked) = (self.watching().booking.lock().await, &self.watching().unbooked);
        let due = Vec::from_iter(unbooked.lock().iter().map(|(&id, it)| (id, it.name.clone())));
        for due in due.chunks(LEDGERS_PER_COMMIT_MAX) {
            let mut rows = Rows::locking(&self.leader).await?;
            for (id, name) in due {
                let is_ours =
                    |record: &TenantRecord| record.id == *id && record.leaving_for().is_none();
                match rows.record(name).await?.filter(is_ours) {
                    Some(record) => self.book(&mut rows, &record).await?,
                    None => drop(unbooked.lock().remove(id)),
                }
            }
            rows.commit().await?;
        }
        Ok(())
    }
}
