//! Holding the bodies of the archive's sections against their checksums.

use rookery_layout::TenantId;

use super::file::Section;
use super::index::{Incoming, Index};
use super::plan::index_of;
use crate::verify::Verifier;
use crate::{Error, Manifest, Replay, Result, Series};

impl Verifier<'_> {
    /// Takes those out of `index` that are needed and damaged, and says what is wrong with one of them.
    pub(super) async fn weed(
        &mut self,
        index: &mut Index,
        is_needed: impl Fn(&Section) -> bool,
    ) -> Result<Option<String>> {
        let (mut file, mut flaw) = (None, None);
        for log in index.logs.values_mut() {
            for (section, body) in std::mem::take(log).sections {
                if !section.is_mark() && is_needed(&section) {
                    let bytes = self.backups.body_of(&section, &body, &mut file).await?;
                    if !self.matches(bytes, section.checksum).await {
                        flaw = Some(format!("{} has the wrong checksum", body.0));
                        continue;
                    }
                }
                log.sections.push((section, body));
            }
            log.arrange();
        }
        Ok(flaw)
    }

    /// In the sorted files that continue a backup. Sorting keeps whatever damage the others have.
    pub async fn flaw_after(&mut self, series: &Series, base: &Manifest) -> Result<Option<String>> {
        let Some(start) = &base.log_start else { return Ok(None) };
        let (archive, tenant) =
            (series.writer.archive(&series.root), TenantId(base.layout.home().0));
        let (none, is_wanted) = (Incoming::default(), |it, entries| start.needs(it, &entries));
        let mut index = self.backups.read_index_after(&none, &archive, tenant, is_wanted).await?;
        let is_needed = |it: &Section| match index_of(&start.after, it.partition) {
            Some(after) => it.last.index > after,
            None => it.applied_by > start.time,
        };
        self.weed(&mut index, is_needed).await
    }

    pub async fn flaw_of_own_log(
        &mut self,
        manifest: &Manifest,
        replay: &Replay,
    ) -> Result<Option<String>> {
        match self.backups.outline(manifest.clone(), replay, &replay.archive).await {
            Ok(mut outline) => self.weed(&mut outline.index, |_| true).await,
            Err(Error::Refused(_)) => Ok(Some("its log has a gap".into())),
            Err(error) => Err(error),
        }
    }
}
