//! Reading each tenant's backups and archive through now and then, and backing it up anew if they are damaged.

use std::time::Duration;

use super::{Archive, DirectoryLeader};
use crate::Result;

/// The rest between two passes keeps the average to this, unless that would be over a day.
const AVERAGE_BYTES_PER_SECOND: u64 = 32 << 10;
const REST_MIN: Duration = Duration::from_secs(60);
const REST_MAX: Duration = Duration::from_secs(24 * 3600);
/// What the requests for one tenant count as, however small it is.
const OVERHEAD_BYTES: u64 = 256 << 10;
const TENANT_PAUSE: Duration = Duration::from_millis(250);

impl DirectoryLeader {
    /// Runs until the term ends.
    pub(super) async fn keep_scrubbing(&self) {
        let (controller, env, mut bytes) = (self.on_own_authority(), self.cluster().env(), 0);
        loop {
            let rest = Duration::from_secs(std::mem::take(&mut bytes) / AVERAGE_BYTES_PER_SECOND);
            env.sleep(rest.clamp(REST_MIN, REST_MAX)).await;
            let mut names =
                Vec::from_iter(self.agent().mirror.served().iter().map(|it| it.name.clone()));
            // Or terms that are shorter than a pass would never reach the last.
            let first = env.random_u64() as usize % names.len().max(1);
            names.rotate_left(first);
            for name in names {
                if !self.agent().mirror.read().fleet_settings.archives_logs() {
                    break;
                }
                match Box::pin(controller.scrub(&name)).await {
                    Ok(bytes_read) => bytes += bytes_read + OVERHEAD_BYTES,
                    Err(error) => tracing::info!(%error, "a backup will be read through later"),
                }
                env.sleep(TENANT_PAUSE).await;
            }
        }
    }

    /// Returns how many bytes it has read.
    async fn scrub(&self, name: &str) -> Result<u64> {
        let record = self.agent().mirror.tenant(name).filter(|it| it.can_be_backed_up());
        let archive = Archive::of(&self.agent().mirror.read());
        let Some((record, archive)) = record.zip(archive) else { return Ok(0) };
        let scrub = self.directory.backups.scrub(&archive.series(&record)).await?;
        if let Some(damage) = scrub.damage {
            tracing::warn!(tenant = %record.id, "a database is backed up anew, since {damage}");
            self.mend_gap(name, record.id).await?;
        }
        Ok(scrub.bytes_read)
    }
}
