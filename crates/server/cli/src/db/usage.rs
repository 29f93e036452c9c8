//! `rookery db usage`: what a host bills by.

use anyhow::Result;
use rookery_control::api::{DatabaseUsage, UsageReport};

use crate::client::Client;
use crate::output::{Output, or_dash, size, table};

pub fn show(client: &Client, name: Option<&str>, month: Option<&str>) -> Result<Output> {
    let path = name.map_or(vec!["usage"], |name| vec!["databases", name, "usage"]);
    let report: UsageReport = client.get_where(&path, month.map(|month| ("month", month)))?;
    let row = |DatabaseUsage { name, customer, dropped, usage, .. }: &DatabaseUsage| {
        [
            if *dropped { format!("{name} (dropped)") } else { name.clone() },
            or_dash(customer.as_ref()),
            usage.transactions.to_string(),
            size(usage.log_bytes),
            format!("{:.1}", usage.cpu_seconds),
            format!("{:.3}", usage.used_byte_hours / 1e9),
            format!("{:.3}", usage.size_byte_hours / 1e9),
            format!("{:.1}", usage.tps_hours),
        ]
    };
    let headings = [
        &*report.month,
        "CUSTOMER",
        "TRANSACTIONS",
        "LOG",
        "CPU SECONDS",
        "USED GB-HOURS",
        "SIZE GB-HOURS",
        "TPS-HOURS",
    ];
    Ok(Output::new(&report, table(headings, report.databases.iter().map(row))))
}
