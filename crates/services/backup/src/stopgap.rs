//! The backup that a rewound state has before it is served, so that the archive has something to go on from.
//!
//! It lies under the name that the state had until then. Among the database's own backups it would pass for the
//! latest while the former state still serves, and for good if the rewind is called off.

use rookery_layout::TenantId;

use crate::series::Name;
use crate::{Address, Backups, Entry, Result, Series, Writer};

/// No name that a customer can give has a dot.
pub const REWINDING_SUFFIX: &str = ".rewinding";

fn stopgaps_of(folder: &Address) -> Address {
    folder.parent().unwrap_or(folder.clone()).join(&format!("{}{REWINDING_SUFFIX}", folder.name()))
}

impl Backups {
    /// Like [`Backups::list`], for the latest moment of one state that has been served.
    pub async fn list_or_stopgaps(
        &self,
        folder: &Address,
        writer: Option<&Writer>,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        // A stopgap is removed only once there is another.
        for folder in [folder.clone(), stopgaps_of(folder), folder.clone()] {
            if entries.is_empty() {
                entries = self.list(&folder, writer, &wanted).await?;
            }
        }
        Ok(entries)
    }

    /// Those under the series' name that its cluster may remove, each with its tenant.
    pub async fn stopgaps(&self, series: &Series) -> Result<Vec<(TenantId, Address)>> {
        let folder = stopgaps_of(&series.folder());
        let own = |name: String| {
            let tenant = Name::parse(&name)?.tenant;
            let is_own = Series { tenant, ..series.clone() }.may_remove(&name);
            is_own.then(|| (tenant, folder.join(&name)))
        };
        Ok(self.names(&folder, None).await?.into_iter().filter_map(own).collect())
    }

    pub async fn remove_stopgap(&self, backup: &Address) -> Result<()> {
        self.discard(backup).await.map(drop)
    }
}
