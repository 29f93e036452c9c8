//! What the autopilot does during a run, going by its own list of decisions.
//!
//! A run says something of the autopilot only if that acted, so each kind of deed is counted.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;

use super::logbook::Logbook;
use crate::local::{LocalCluster, Status};

/// The list keeps only its last few dozen.
const POLL_PAUSE: Duration = Duration::from_secs(3);
/// How each action begins that moves something, and what it is counted as.
const DEEDS: [(&str, &str); 6] = [
    ("split ", "split"),
    ("cut ", "cut again"),
    ("merge ", "merge"),
    ("relieve ", "moves that relieve a node"),
    ("empty ", "moves that empty a node"),
    ("gather ", "moves that gather leaders"),
];

/// Until it is dropped.
pub async fn follow(cluster: &LocalCluster, status: &Status, logbook: &Logbook) {
    let mut seen = BTreeSet::new();
    loop {
        let told = cluster.operate(status, "fleet autopilot").await.unwrap_or_default();
        for decision in told["decisions"].as_array().into_iter().flatten() {
            let action = decision["action"].as_str().unwrap_or_default();
            let deed = DEEDS.iter().find(|(beginning, _)| action.starts_with(beginning));
            if let Some((_, deed)) = deed.filter(|_| seen.insert(decision.to_string())) {
                logbook.note(format_args!("the autopilot sets out to {action}"));
                logbook.count_deed(deed);
            }
        }
        sleep(POLL_PAUSE).await;
    }
}
