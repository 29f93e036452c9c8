//! What one tenant has used, month by month. It is all pure.
//!
//! Whatever is paid for by the hour is added up only when it changes or is asked for, so the ledger
//! of an idle tenant is never written (R8).
//!
//! Transactions are counted in two ways, each of which can fall short and neither of which can be
//! too high. Readings are lost in a crash. The partitions' tallies are replicated, but forget the
//! last transactions that only read when their leader goes. The ledger believes the greater.
//!
//! No month is ever erased for its age, since only a clock could tell that, and one may be years ahead.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use rookery_layout::{PartitionId, Quota, TenantId};
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::api::{DatabaseUsage, Usage};
use crate::node::machine::Reading;
use crate::record::TenantRecord;

/// A ledger counts no hours beyond this many months.
const MONTHS_MAX: usize = 1200;
const MICROS_PER_HOUR: f64 = 3600e6;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    pub tenant: TenantId,
    pub name: Arc<str>,
    customer: Option<Arc<str>>,
    months: BTreeMap<Month, Usage>,
    /// Hours have been added up to here. From here on they are those of the next two fields.
    as_of: UnixMicros,
    /// `None` while the tenant is dropped.
    quota: Option<Quota>,
    partitions: BTreeMap<PartitionId, Standing>,
    /// Since the tenant was made: by adding up readings, and as they were put in `months`.
    transactions_read: u64,
    transactions_booked: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Standing {
    committed: u64,
    used_bytes: u64,
}

/// A tenant's readings since it was last booked.
pub struct Entry {
    pub name: Arc<str>,
    usage: Usage,
    partitions: BTreeMap<PartitionId, Standing>,
}

/// What a ledger needs of its tenant's record.
pub struct Terms {
    quota: Quota,
    partitions: Vec<PartitionId>,
    splitting: bool,
    is_dropped: bool,
}

/// In UTC, counted from the first of the year zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Month(i32);

impl From<&TenantRecord> for Terms {
    fn from(record: &TenantRecord) -> Terms {
        let partitions = record.serving().map(|partition| partition.id).collect();
        Terms {
            quota: record.quota,
            partitions,
            splitting: record.splitting,
            is_dropped: record.is_dropped(),
        }
    }
}

impl Entry {
    pub fn new(record: &TenantRecord) -> Entry {
        Entry { name: record.name.clone(), usage: Usage::default(), partitions: BTreeMap::new() }
    }

    pub fn sizes(&self) -> BTreeMap<PartitionId, u64> {
        self.partitions.iter().map(|(&id, standing)| (id, standing.used_bytes)).collect()
    }

    pub fn add(&mut self, reading: &Reading) {
        self.usage.transactions += reading.latencies.transactions();
        self.usage.log_bytes += reading.usage.billed_bytes;
        self.usage.cpu_seconds += reading.usage.busy.as_secs_f64();
        let (committed, used_bytes) = (reading.tally.committed, reading.counted_bytes);
        self.partitions.insert(reading.partition, Standing { committed, used_bytes });
    }
}

impl Ledger {
    /// It counts nothing until it is first booked.
    pub fn new(
        tenant: TenantId,
        name: Arc<str>,
        customer: Option<Arc<str>>,
        now: UnixMicros,
    ) -> Ledger {
        Ledger {
            tenant,
            name,
            customer,
            months: BTreeMap::new(),
            as_of: now,
            quota: None,
            partitions: BTreeMap::new(),
            transactions_read: 0,
            transactions_booked: 0,
        }
    }

    /// `terms` hold from now on, and must not be older than `entry`.
    pub fn book(&mut self, terms: &Terms, entry: Entry, now: UnixMicros) {
        self.pass_time(now);
        self.quota = Some(terms.quota).filter(|_| !terms.is_dropped);
        self.partitions.extend(entry.partitions);
        self.partitions.retain(|id, _| terms.partitions.contains(id));

        // In the midst of a merge the home has taken over tallies that their owners still show.
        let tallies = self.partitions.values().filter(|_| !terms.splitting);
        self.transactions_read += entry.usage.transactions;
        let known = self.transactions_read.max(tallies.map(|it| it.committed).sum());
        let news = known.saturating_sub(self.transactions_booked);
        self.transactions_booked += news;

        // Not the month of `as_of`, which stays ahead if most clocks once were.
        let month = self.months.entry(Month::of(now)).or_default();
        month.transactions += news;
        month.log_bytes += entry.usage.log_bytes;
        month.cpu_seconds += entry.usage.cpu_seconds;
    }

    /// What the tenant held at its latest readings, which may be in `unbooked`.
    pub fn held_bytes(&self, terms: &Terms, unbooked: Option<&Entry>) -> u64 {
        let latest = |id| unbooked.and_then(|it| it.partitions.get(id)).or(self.partitions.get(id));
        terms.partitions.iter().filter_map(latest).map(|it| it.used_bytes).sum()
    }

    /// Whether it charges for more than one of these partitions holds.
    pub fn overstates(&self, sizes: &BTreeMap<PartitionId, u64>) -> bool {
        self.partitions
            .iter()
            .any(|(id, it)| sizes.get(id).is_some_and(|&size| size < it.used_bytes))
    }

    /// To `sizes`, where they are still as they were `before` those were measured.
    pub fn lower_sizes(&mut self, before: &Ledger, sizes: &BTreeMap<PartitionId, u64>) {
        for (id, standing) in &mut self.partitions {
            if let Some(&size) = sizes.get(id)
                && before.partitions.get(id).is_some_and(|it| it.used_bytes == standing.used_bytes)
            {
                standing.used_bytes = size.min(standing.used_bytes);
            }
        }
    }

    pub fn close(&mut self) {
        self.quota = None;
        self.partitions.clear();
    }

    /// `None` if the tenant did not exist in that month.
    pub fn report(mut self, month: Month, now: UnixMicros) -> Option<DatabaseUsage> {
        self.pass_time(now);
        Some(DatabaseUsage {
            name: self.name.to_string(),
            id: self.tenant.0,
            customer: self.customer.as_deref().map(str::to_owned),
            dropped: self.quota.is_none(),
            usage: *self.months.get(&month)?,
        })
    }

    /// A clock that steps back adds nothing until it has caught up.
    fn pass_time(&mut self, now: UnixMicros) {
        let Some(Quota { size_bytes, tps }) = self.quota else {
            return self.as_of = self.as_of.max(now);
        };
        let used_bytes: u64 = self.partitions.values().map(|it| it.used_bytes).sum();
        while self.as_of < now && self.months.len() < MONTHS_MAX {
            let month = Month::of(self.as_of);
            let until = month.end().map_or(now, |end| end.min(now));
            let hours = (until.0 - self.as_of.0) as f64 / MICROS_PER_HOUR;
            let usage = self.months.entry(month).or_default();
            usage.used_byte_hours += used_bytes as f64 * hours;
            usage.size_byte_hours += size_bytes as f64 * hours;
            usage.tps_hours += f64::from(tps) * hours;
            self.as_of = until;
        }
    }
}

impl Month {
    pub fn of(time: UnixMicros) -> Month {
        let time = Timestamp::from_microsecond(time.0).unwrap_or(Timestamp::MAX);
        TimeZone::UTC.to_datetime(time).date().into()
    }

    /// `None` at the end of the calendar.
    fn end(self) -> Option<UnixMicros> {
        let first = Date::ZERO.checked_add((self.0 + 1).months()).ok()?;
        Some(UnixMicros(first.to_zoned(TimeZone::UTC).ok()?.timestamp().as_microsecond()))
    }
}

impl From<Date> for Month {
    fn from(date: Date) -> Month {
        Month(i32::from(date.year()) * 12 + i32::from(date.month()) - 1)
    }
}

impl FromStr for Month {
    type Err = Error;

    fn from_str(text: &str) -> Result<Month, Error> {
        let invalid = |_| Error::Invalid("a month is written like 2031-04".into());
        format!("{text}-01").parse::<Date>().map(Month::from).map_err(invalid)
    }
}

impl fmt::Display for Month {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-{:02}", self.0 / 12, self.0 % 12 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(time: &str) -> UnixMicros {
        UnixMicros(format!("{time}:00Z").parse::<Timestamp>().unwrap().as_microsecond())
    }

    fn tenant(tps: u32, partitions: &[u64]) -> Terms {
        let partitions = partitions.iter().copied().map(PartitionId).collect();
        Terms {
            quota: Quota { size_bytes: 1000, tps },
            partitions,
            splitting: false,
            is_dropped: false,
        }
    }

    /// With so many transactions read, and these tallies at partitions of ten bytes each.
    fn entry(transactions: u64, tallies: &[(u64, u64)]) -> Entry {
        let standing = |&(id, committed)| (PartitionId(id), Standing { committed, used_bytes: 10 });
        let usage = Usage { transactions, ..Usage::default() };
        Entry { name: "shop".into(), usage, partitions: tallies.iter().map(standing).collect() }
    }

    fn usage(ledger: &Ledger, month: &str, now: &str) -> Option<Usage> {
        Some(ledger.clone().report(month.parse().unwrap(), at(now))?.usage)
    }

    #[test]
    fn hours_pass_unwritten_at_the_quota_of_their_time_and_end_with_the_tenant() {
        let mut ledger = Ledger::new(TenantId(1), "shop".into(), None, at("2031-12-31T20:00"));
        ledger.book(&tenant(100, &[1]), entry(0, &[]), at("2031-12-31T20:00"));
        ledger.book(&tenant(5, &[1]), entry(0, &[(1, 0)]), at("2031-12-31T22:00"));
        let december = usage(&ledger, "2031-12", "2032-03-01T00:00").unwrap();
        assert_eq!((december.tps_hours, december.used_byte_hours), (210.0, 20.0));
        assert_eq!(december.size_byte_hours, 4000.0);
        assert_eq!(usage(&ledger, "2032-02", "2032-03-01T00:00").unwrap().tps_hours, 29.0 * 120.0);
        assert_eq!(usage(&ledger, "2031-11", "2032-03-01T00:00"), None);

        ledger.book(&tenant(5, &[1]), entry(0, &[]), at("2031-12-31T21:00"));
        ledger.book(&tenant(5, &[1]), entry(0, &[]), at("2032-01-01T01:00"));
        ledger.close();
        assert_eq!(usage(&ledger, "2031-12", "2032-03-01T00:00"), Some(december));
        assert_eq!(usage(&ledger, "2032-01", "2032-03-01T00:00").unwrap().tps_hours, 5.0);
        assert_eq!(usage(&ledger, "2032-02", "2032-03-01T00:00"), None);
    }

    #[test]
    fn no_clock_erases_a_month() {
        let now = "2031-04-10T00:00";
        let mut ledger = Ledger::new(TenantId(1), "shop".into(), None, at(now));
        ledger.book(&tenant(1, &[1]), entry(30, &[]), at(now));
        ledger.book(&tenant(1, &[1]), entry(0, &[]), at("2251-04-10T00:00"));
        assert_eq!(usage(&ledger, "2031-04", now).unwrap().transactions, 30);
        assert_eq!(ledger.months.len(), MONTHS_MAX + 1, "those with hours, and the one after");
    }

    #[test]
    fn usage_is_booked_to_the_present_month_once_the_clocks_are_right_again() {
        let now = "2031-04-10T00:00";
        let mut ledger = Ledger::new(TenantId(1), "shop".into(), None, at(now));
        ledger.book(&tenant(1, &[1]), entry(30, &[]), at(now));
        ledger.book(&tenant(1, &[1]), entry(0, &[]), at("2051-04-10T00:00"));
        ledger.book(&tenant(1, &[1]), entry(5, &[]), at(now));
        assert_eq!(usage(&ledger, "2031-04", now).unwrap().transactions, 35);
    }

    #[test]
    fn transactions_are_counted_once_through_lost_readings_a_merge_and_forgotten_reads() {
        let now = "2031-04-01T00:00";
        let mut ledger = Ledger::new(TenantId(1), "shop".into(), None, at(now));
        let mut book = |terms: Terms, entry| {
            ledger.book(&terms, entry, at(now));
            usage(&ledger, "2031-04", now).unwrap().transactions
        };
        assert_eq!(book(tenant(1, &[1, 2]), entry(30, &[(1, 10), (2, 20)])), 30);
        assert_eq!(book(tenant(1, &[1, 2]), entry(1, &[(2, 25)])), 35, "four were not read");
        let merging = Terms { splitting: true, ..tenant(1, &[1, 2]) };
        assert_eq!(book(merging, entry(0, &[(1, 35)])), 35);
        assert_eq!(book(tenant(1, &[1]), entry(100, &[(1, 135)])), 135);
        assert_eq!(book(tenant(1, &[1]), entry(50, &[(1, 85)])), 181, "a hundred only read");
    }
}
