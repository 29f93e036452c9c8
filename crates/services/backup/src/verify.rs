//! Reading backups and the archive through, to find the damage that sizes and heads do not show.
//!
//! A running cluster *scrubs* its own files, slowly, while it can still take another backup. A restore of
//! whatever can be had reads all that it would use first, since it cannot choose again once it has begun.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::chunk::Chunk;
use crate::manifest::{Checksum, checksum, damaged};
use crate::{Address, Backups, Entry, Error, Manifest, Moment, Plan, Result, Series};

/// In the folder of a backup in which a scrub has found damage. That one then counts for nothing.
pub(crate) const DAMAGE_NOTE: &str = "damaged";
const SCRUB_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// How long a caller waits for a plan, and how long one waits for its caller.
const PLAN_PATIENCE: Duration = Duration::from_secs(10);
const PLAN_LIFETIME: Duration = Duration::from_secs(60);

/// Those that this node is making, by the latest of their backups.
pub(crate) type Plans = Mutex<BTreeMap<Address, watch::Receiver<Option<Result<Plan>>>>>;

pub(crate) struct Verifier<'a> {
    pub backups: &'a Backups,
    is_scrub: bool,
    bytes_read: u64,
}

pub struct Scrub {
    pub bytes_read: u64,
    /// What keeps the latest moment from being restored.
    pub damage: Option<String>,
}

impl<'a> Verifier<'a> {
    pub fn new(backups: &'a Backups) -> Verifier<'a> {
        Verifier { backups, is_scrub: false, bytes_read: 0 }
    }

    pub async fn matches(&mut self, bytes: Bytes, expected: Checksum) -> bool {
        let env = self.backups.cluster.env();
        self.bytes_read += bytes.len() as u64;
        if self.is_scrub {
            env.sleep(Duration::from_secs_f64(bytes.len() as f64 / SCRUB_BYTES_PER_SECOND)).await;
        }
        env.offload(move || checksum(&bytes) == expected).await
    }

    /// What is wrong with a backup, if anything is.
    async fn flaw_of(&mut self, folder: &Address, manifest: &Manifest) -> Result<Option<String>> {
        for (number, chunk) in manifest.chunks.iter().enumerate() {
            let name = Chunk::name(number);
            let Some(file) = self.backups.backup_store.get(&folder.join(&name)).await? else {
                self.backups.check_place(folder).await?;
                return Ok(Some(format!("{name} is missing")));
            };
            if !self.matches(file, chunk.checksum).await {
                return Ok(Some(format!("{name} has the wrong checksum")));
            }
        }
        match manifest.own_replay(folder) {
            Some(replay) => self.flaw_of_own_log(manifest, &replay).await,
            None => Ok(None),
        }
    }
}

impl Backups {
    /// Reads a series' latest backup, the archive from there on, and one of its other backups.
    pub async fn scrub(&self, series: &Series) -> Result<Scrub> {
        let (mut verifier, mut damage) = (Verifier { is_scrub: true, ..Verifier::new(self) }, None);
        let is_own = |name: &str| series.may_remove(name);
        let mut backups = self.list(&series.folder(), Some(&series.writer), is_own).await?;
        backups.retain(|it| !it.is_renamed);
        let other = 1 + self.cluster.env().random_u64() as usize % (backups.len().max(2) - 1);
        for position in [0, other] {
            let Some(Entry { address, manifest: Ok(manifest), .. }) = backups.get(position) else {
                continue;
            };
            let flaw = match verifier.flaw_of(address, manifest).await {
                // The keys were replaced while it was being written.
                Err(error) if error.is_of_former_key() => {
                    damage = damage.or((position == 0).then(|| error.to_string()));
                    continue;
                }
                flaw => flaw?,
            };
            match flaw {
                None if position == 0 => damage = verifier.flaw_after(series, manifest).await?,
                // A second look tells damage from a fault on the way here.
                Some(flaw)
                    if verifier.flaw_of(address, manifest).await?.as_ref() == Some(&flaw)
                        && !self.has_tombstone(address).await? =>
                {
                    let error = damaged(address, &flaw).to_string();
                    tracing::error!("{error}");
                    // Without the note, a later scrub finds the same.
                    _ = self.backup_store.put(&address.join(DAMAGE_NOTE), flaw.into()).await;
                    damage = damage.or((position == 0).then_some(error));
                }
                _ => {}
            }
        }
        Ok(Scrub { bytes_read: verifier.bytes_read, damage })
    }

    /// Like [`Backups::plan`], for the last moment whose files are all sound. `None` while those are still being
    /// read, which goes on for the next call.
    pub async fn plan_last_whole(self: &Arc<Self>, backups: Vec<Entry>) -> Option<Result<Plan>> {
        let (env, key) = (self.cluster.env(), backups[0].address.clone());
        let begin = || {
            let (this, key, (sender, receiver)) = (self.clone(), key.clone(), watch::channel(None));
            env.spawn(async move {
                sender.send_replace(Some(Box::pin(this.find_last_whole(backups)).await));
                this.cluster.env().sleep(PLAN_LIFETIME).await;
                let mut plans = this.turns.plans.lock();
                if plans.get(&key).is_some_and(|it| it.same_channel(&sender.subscribe())) {
                    plans.remove(&key);
                }
            });
            receiver
        };
        let mut receiver = self.turns.plans.lock().entry(key.clone()).or_insert_with(begin).clone();
        let made =
            async { receiver.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()) };
        let plan = env.timeout(PLAN_PATIENCE, made).await.ok()?;
        self.turns.plans.lock().remove(&key);
        plan
    }

    async fn find_last_whole(&self, mut backups: Vec<Entry>) -> Result<Plan> {
        let (_slot, mut damage) = (self.turns.planning_slots.acquire().await, None);
        loop {
            let (address, replay) = match self.plan(&backups, Moment::LastWhole, None).await {
                Err(refusal @ Error::Refused(_)) => return Err(damage.unwrap_or(refusal)),
                plan => plan?,
            };
            let chosen = backups.iter_mut().find(|it| it.address == address);
            let chosen = chosen.expect("it is one of them");
            let manifest = chosen.manifest.as_ref().expect("none is chosen without its manifest");
            let Some(flaw) = Verifier::new(self).flaw_of(&address, manifest).await? else {
                return Ok((address, replay));
            };
            chosen.manifest = Err(damage.insert(damaged(&address, flaw)).clone());
        }
    }
}
