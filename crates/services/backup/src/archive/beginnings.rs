//! When each branch began. A copy's original goes on, and its moments from then on are none of the copy's.
//!
//! ```text
//! ARCHIVE/branch/began
//! ```
//!
//! A branch's first backup shows that too, but it comes later, and is removed in time.

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_runtime::format::{self, Format};
use rookery_runtime::{Moment, UnixMicros};
use serde::{Deserialize, Serialize};

use super::archive_of;
use crate::former_keys::unless_of_former_key;
use crate::manifest::checksum;
use crate::series::Name;
use crate::{Address, Backups, Entry, Result};

const FOLDER: &str = "branch";
pub(super) const FILE: &str = "began";
/// Within so long, a node hears of a new branch, and a cell attests to its archive.
const LAG_MAX: Duration = Duration::from_secs(15);
const CLOCKS_DIFFER_MAX: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Beginning {
    at: UnixMicros,
    /// The names of the archives of its cluster's branches until then.
    earlier: Vec<String>,
}

/// What a node knows of its cluster's last branch.
pub(super) struct Sighting {
    archive: Option<Address>,
    /// By then the nodes had left the earlier ones. At first it is when this one started.
    began: Moment,
    is_noted: bool,
}

impl Sighting {
    pub fn new(now: Moment) -> Sighting {
        Sighting { archive: None, began: now, is_noted: false }
    }

    /// Returns when the `present` one began, unless that is known to be noted there.
    fn update(&mut self, present: &Address, now: Moment) -> Option<Moment> {
        match self.archive.replace(present.clone()) {
            None => self.began = self.began + (now - self.began).saturating_sub(LAG_MAX),
            Some(former) if former.name() != present.name() => {
                (self.began, self.is_noted) = (now + LAG_MAX, false)
            }
            Some(former) => self.is_noted &= former == *present,
        }
        (!self.is_noted).then_some(self.began)
    }
}

fn file_in(archive: &Address) -> Address {
    archive.join(FOLDER).join(FILE)
}

impl Backups {
    pub(super) async fn note_beginning(&self, present: &Address) -> Result<()> {
        let (env, sighting) = (self.cluster.env(), &self.archiver.sighting);
        let Some(began) = sighting.lock().update(present, env.now()) else { return Ok(()) };
        let mut earlier = self.archiver.policy.branch_folders();
        earlier.truncate(earlier.iter().position(|it| it == present).unwrap_or(0));
        let file = file_in(present);
        if !earlier.is_empty() && !self.backup_store.has(&file).await? {
            self.check_mount(present).await?;
            let mut attested_at = None;
            for archive in earlier.iter().rev() {
                if attested_at.is_none() {
                    attested_at = self.last_attested(archive).await?;
                }
            }
            let now = self.now().await;
            // The clocks may have gone back.
            let at = match attested_at.filter(|&it| it - CLOCKS_DIFFER_MAX > now) {
                Some(attested_at) => after(attested_at, LAG_MAX),
                None => after(now, began - env.now()) - (env.now() - began),
            };
            // Without a schedule they have no moments, and no archive is begun.
            if attested_at.is_some() {
                let earlier = earlier.iter().map(|it| it.name().to_owned()).collect();
                let mut bytes = format::encode_in(Format::FIFTEEN, &Beginning { at, earlier });
                bytes.extend(checksum(&bytes));
                self.put_signed(&file, bytes.into(), |it| self.backup_store.put(&file, it)).await?;
            }
        }
        sighting.lock().is_noted = true;
        Ok(())
    }

    /// One that is missing, damaged or a stranger's says nothing.
    async fn read_beginning(&self, archive: &Address) -> Result<Option<Beginning>> {
        let (file, bytes) = (file_in(archive), self.get_if_legible(&file_in(archive)).await?);
        let body = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
        let Some(beginning) = body.and_then(|it| format::decode(it.0).ok()) else {
            return Ok(None);
        };
        let is_believed = self.believes(&file, &bytes).await.or_else(unless_of_former_key)?;
        Ok(is_believed.then_some(beginning))
    }

    /// Gives those of one database's backups that are of former branches the time at which it left them.
    pub async fn date_departures(&self, backups: &mut [Entry]) -> Result<()> {
        let archives = BTreeSet::from_iter(backups.iter().filter_map(|it| archive_of(&it.address)));
        let own = self.archiver.policy.branch_folders().into_iter();
        let mut unread = Vec::from_iter(own.skip_while(|it| !archives.contains(it)).skip(1));
        // Those of lost clusters.
        let branched =
            backups.iter().filter(|it| Name::parse(&it.name).is_some_and(|it| it.branch.is_some()));
        unread.extend(branched.filter_map(|it| archive_of(&it.address)));
        for archive in BTreeSet::from_iter(unread) {
            let Some(Beginning { at, earlier }) = self.read_beginning(&archive).await? else {
                continue;
            };
            for entry in backups.iter_mut() {
                if archive_of(&entry.address)
                    .is_some_and(|it| earlier.iter().any(|name| name == it.name()))
                {
                    entry.left_at = Some(entry.left_at.map_or(at, |it| it.min(at)));
                }
            }
        }
        Ok(())
    }
}

fn after(time: UnixMicros, span: Duration) -> UnixMicros {
    UnixMicros(time.0.saturating_add(span.as_micros() as i64))
}
