//! The simulated network across which a benchmark runs. Loopback hides round trips, so it has one by default.

use std::time::Duration;

use anyhow::Result;
use jiff::SignedDuration;

use crate::local::{LocalCluster, Status};

const USUAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, clap::Args)]
pub struct RoundTrip {
    /// The round trip of every link, or 0 for loopback [default: what the cluster was given, or else 1ms]
    #[arg(long, value_name = "TIME", value_parser = parse)]
    rtt: Option<Duration>,
}

fn parse(text: &str) -> Result<Duration> {
    Ok(if text == "0" { Duration::ZERO } else { text.parse::<SignedDuration>()?.try_into()? })
}

impl RoundTrip {
    /// For servers that the benchmark starts.
    pub fn time(self) -> Duration {
        self.rtt.unwrap_or(USUAL)
    }

    /// Restarts the cluster if it has another, and waits until all its nodes are up.
    pub async fn impose_on(self, cluster: &LocalCluster) -> Result<Status> {
        let present = cluster.status().await?.round_trip_micros.map(Duration::from_micros);
        let wanted = self.rtt.or(present).unwrap_or(USUAL);
        if wanted != present.unwrap_or_default() {
            eprintln!("restarting the cluster with a round trip of {wanted:?}");
            cluster.down().await?;
            cluster.local(&["up", "--rtt", &format!("{}us", wanted.as_micros())]).await?;
        }
        cluster.all_up().await
    }
}
