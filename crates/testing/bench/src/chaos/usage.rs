//! What a tenant would be billed for. It never falls, and has no more transactions than were sent.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use super::tenant::Tenant;
use crate::local::{LocalCluster, Status};

const POLL_PAUSE: Duration = Duration::from_secs(2);
const COUNTERS: [&str; 2] = ["transactions", "log_bytes"];

/// Until it is dropped.
pub async fn follow(cluster: &LocalCluster, status: &Status, tenant: &Tenant) {
    // By counter and month, since a clock that jumps changes the month.
    let mut latest = BTreeMap::<(&str, String), u64>::new();
    loop {
        sleep(POLL_PAUSE).await;
        let asked = cluster.operate(status, &format!("db usage {}", tenant.name)).await;
        let Ok(report) = asked else { continue };
        for counter in COUNTERS {
            let count = report["databases"][0]["usage"][counter].as_u64().unwrap_or(0);
            let before = latest.insert((counter, report["month"].to_string()), count);
            if let Some(before) = before.filter(|&before| count < before) {
                tenant.wrong(format_args!("the usage of {counter} fell from {before} to {count}"));
            }
        }
        let billed: u64 = latest.iter().filter(|it| it.0.0 == COUNTERS[0]).map(|it| it.1).sum();
        let sent = tenant.commits_sent.load(Ordering::Relaxed);
        if billed > sent {
            tenant
                .wrong(format_args!("{billed} transactions are billed, of {sent} that were sent"));
        } else if billed > 0 {
            tenant.logbook.count_effect("usage was checked");
        }
    }
}
