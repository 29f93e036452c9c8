//! Keeping each tenant's [`Ledger`] in the directory's rows, and reporting from them.
//!
//! An entry leaves memory before it is written, so a write whose outcome is unknown may lose it,
//! but can never count it twice.

use std::time::Duration;

use super::ledger::{Entry, Ledger, Month};
use crate::api::UsageReport;
use crate::directory::Office;
use crate::directory::rows::Rows;
use crate::record::TenantRecord;
use crate::{Result, Scope};

const BOOKING_PAUSE: Duration = Duration::from_secs(30);
const LEDGERS_PER_COMMIT_MAX: usize = 128;

impl Office {
    /// Runs until the term ends.
    pub(in crate::directory) async fn keep_books(&self) {
        // The first comparison then has a result to hand on.
        self.agent().cell_time().await;
        loop {
            self.agent().compare_clocks().await;
            self.cluster().env().sleep(BOOKING_PAUSE).await;
            if let Err(error) = self.book_all().await {
                tracing::info!(%error, "some usage was not booked");
            }
        }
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

    /// The same for a tenant that is being dropped, whose ledger stays to be billed.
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
        self.usage_in(vec![ledger], month).await
    }

    pub(super) async fn all_usage(&self, month: Option<String>) -> Result<UsageReport> {
        self.book_all().await?;
        let mut rows = Rows::snapshot(&self.leader)?;
        let ledgers = rows.ledgers().await?;
        rows.conclude(self.usage_in(ledgers, month).await).await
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
            Ledger::new(record.id, record.name.clone(), record.customer.clone(), now)
        });
        let entry = self.watching().unbooked.lock().remove(&record.id);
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
