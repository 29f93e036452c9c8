//! Inserting a new id into a floating index without asking every partition whether it is there.
//!
//! A sequence gives no value twice within a [`Streak`]. So a value that a transaction has just drawn
//! is free, unless it was used before that streak or by someone who did not draw it (hazard H8).
//! Each anchor keeps a *ceiling* over all such keys, and a drawn value above it is *fresh*.
//!
//! FRESH-1. Whoever puts a key in a partition has first locked it either at every partition, or as
//!          fresh at its anchor. The first kind raises every ceiling as it goes by.
//! FRESH-2. A fresh key is locked before it is compared with the ceiling, so it meets the first kind
//!          either at the lock or at the ceiling.
//! FRESH-3. A ceiling is in memory, and for one streak and one layout. It starts from a *survey* of the
//!          last key that each partition has or has locked, which ends their ceilings for other
//!          streaks.
//! FRESH-4. A survey goes round twice. A key may have been on its way from its anchor to a partition
//!          that the first round had passed, but then the second finds it there.
//! FRESH-5. A partition answers a survey under the asker's layout. Until it has applied a handover, the
//!          rows that it is about to own are in a shadow, and under no lock.
//! FRESH-6. The partition that is to have the row still looks for its key, so that no mistake in all
//!          this can replace a row.
//! FRESH-7. A partition that has a ceiling for the same streak and layout answers with no more than that. Its keys
//!          above it were fresh, and will not be drawn again.
//! FRESH-8. A key may be absent because a commit has deleted it. So whoever has found what is absent then hears
//!          every partition's clock, and a commit that puts the key anew has the greater timestamp (TIME-1).
//!
//! A key of random bits is fresh whatever the ceiling. It needs the survey only for KEYS-2. A key that a
//! client chose is fresh if a `key_map` proves it new.
//!
//! Left out: after an id far ahead of the sequence, no drawn value is fresh until that row is gone.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use rookery_kv::{self as kv, Access, IndexId, KeyRange, Sees, Transaction};
use rookery_layout::{Layout, LayoutVersion, PartitionId};
use rookery_runtime::format::Format;
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Moment, SharedEnv};
use rookery_transaction::{Leader, LocalTransaction, Streak};
use rookery_value::Value;
use rookery_value::key::{self, Order};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::Coordinator;
use crate::route::key_map::{KeyMaps, MapGeneration};
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Lookup, Op};
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;

/// Several batches of rows' worth. Those that are forgotten are claimed the slow way.
const VOUCHERS_MAX: usize = 4096;
/// A ceiling that lets nothing pass for this long is surveyed again, since its key may have gone.
/// Doing so sooner would keep itself going, as the slow claims meanwhile raise the other ceilings.
const SURVEY_PAUSE: Duration = Duration::from_secs(1);
/// A survey that is older may have been given up.
const SURVEY_WAIT_MAX: Duration = Duration::from_millis(250);

/// The values that a transaction has made and not yet used as keys.
#[derive(Default)]
pub(crate) struct FreshKeys(FxHashMap<Vec<u8>, SmallVec<[Origin; 1]>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    Chance,
    Sequence(Streak),
    Registered(MapGeneration),
}

impl Origin {
    fn streak(self) -> Option<Streak> {
        match self {
            Origin::Chance => Some(Streak::CHANCE),
            Origin::Sequence(streak) => Some(streak),
            Origin::Registered(_) => None,
        }
    }
}

/// What a partition knows of the keys that are in use: for each floating index a ceiling, a key map, or neither.
#[derive(Default)]
pub(crate) struct Ceilings {
    all: Mutex<BTreeMap<IndexId, Ceiling>>,
    survey_ended: Notify,
    pub maps: KeyMaps,
}

struct Ceiling {
    streak: Streak,
    version: LayoutVersion,
    key: Vec<u8>,
    /// When its survey began, which also tells it from any that takes its place.
    since: Moment,
    is_surveyed: bool,
    in_the_way_since: Option<Moment>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Survey {
    index: IndexId,
    /// An entry here may be waiting for a parent with its key.
    under: Vec<IndexId>,
    streak: Streak,
    version: LayoutVersion,
}

impl FreshKeys {
    pub fn add(&mut self, key: Vec<u8>, origin: Origin) {
        if self.0.len() >= VOUCHERS_MAX {
            self.0.clear();
        }
        let origins = self.0.entry(key).or_default();
        origins.truncate(origins.inline_size());
        origins.insert(0, origin);
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.0.contains_key(key)
    }

    /// The latest first.
    pub fn origins(&self, key: &[u8]) -> &[Origin] {
        self.0.get(key).map_or(&[], |it| it)
    }

    /// Of a key that the transaction has made itself.
    pub fn streak(&self, key: &[u8]) -> Option<Streak> {
        self.0.get(key)?.iter().find_map(|it| it.streak())
    }

    pub fn spend(&mut self, key: &[u8]) {
        self.0.remove(key);
    }

    /// For when a statement's rows may have reached the client, who could use them elsewhere.
    pub fn forget_chance(&mut self) {
        self.0.retain(|_, origins| !origins.contains(&Origin::Chance));
    }
}

pub(crate) fn key_of(value: i64) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::encode(&Value::Int(value), Order::ASCENDING, &mut bytes);
    bytes
}

impl Ceilings {
    /// FRESH-1, for a lookup that has locked its key here and found nothing.
    fn raise(&self, Lookup { index, key, access, .. }: &Lookup) {
        if *access == Access::EXCLUSIVE
            && let Some(ceiling) = self.all.lock().get_mut(index).filter(|it| it.key[..] < key[..])
        {
            ceiling.key = key.to_vec();
        }
    }

    /// For a lookup that has locked its key here.
    pub fn note(&self, lookup: &Lookup, has_found: bool) {
        self.maps.note_claim(lookup);
        if !has_found {
            self.raise(lookup);
        }
    }

    /// For a range that has been locked here, and whose keys may be inserted without another word. The next
    /// survey or key map meets its lock.
    pub fn note_range(&self, index: IndexId, access: Access) {
        if access.covers(Access::EXCLUSIVE) {
            self.end(index);
            self.maps.end_generation(index);
        }
    }

    pub fn end(&self, index: IndexId) {
        self.all.lock().remove(&index);
    }

    /// Has the next fresh keys wait for new surveys.
    pub fn distrust(&self) {
        self.all.lock().retain(|_, it| !it.is_surveyed);
    }

    fn admit(&self, lookup: &Lookup, origins: &[Origin], version: LayoutVersion) -> bool {
        let is_proved = |origin: &Origin| match *origin {
            Origin::Registered(it) => {
                it.is_for(lookup.index, version) && self.maps.admits(it, &lookup.key)
            }
            _ => false,
        };
        if origins.iter().any(is_proved) {
            return true;
        }
        let mut ceilings = self.all.lock();
        let passed = ceilings.get_mut(&lookup.index).filter(|it| {
            it.is_surveyed
                && it.version == version
                && origins.iter().any(|origin| origin.streak() == Some(it.streak))
                && (it.streak == Streak::CHANCE || it.key[..] < lookup.key[..])
        });
        passed.map(|it| it.in_the_way_since = None).is_some()
    }

    /// Says whether a survey is due. Ceilings are raised from now on, and used once it is done.
    fn open(&self, index: IndexId, streak: Streak, version: LayoutVersion, now: Moment) -> bool {
        let mut ceilings = self.all.lock();
        let is_due = ceilings.get_mut(&index).is_none_or(|it| {
            now - *it.in_the_way_since.get_or_insert(now) >= SURVEY_PAUSE
                || it.is_surveyed && now > it.since && (it.streak, it.version) != (streak, version)
        });
        if is_due {
            let key = Vec::new();
            ceilings.insert(
                index,
                Ceiling {
                    streak,
                    version,
                    key,
                    since: now,
                    is_surveyed: false,
                    in_the_way_since: None,
                },
            );
        }
        is_due
    }

    fn close(&self, survey: &Survey, since: Moment, last: Vec<u8>) {
        let is_ours = |it: &&mut Ceiling| (it.streak, it.since) == (survey.streak, since);
        if let Some(ceiling) = self.all.lock().get_mut(&survey.index).filter(is_ours) {
            (ceiling.key, ceiling.is_surveyed) = (last.max(ceiling.key.clone()), true);
        }
        self.survey_ended.notify_waiters();
    }

    /// For another's survey. That is two rounds at most, and a slow claim is one for each partition.
    async fn await_survey(&self, index: IndexId, env: &SharedEnv) {
        loop {
            let ended = self.survey_ended.notified();
            let since = self.all.lock().get(&index).filter(|it| !it.is_surveyed).map(|it| it.since);
            let Some(left) = since.and_then(|it| SURVEY_WAIT_MAX.checked_sub(env.now() - it))
            else {
                return;
            };
            if env.timeout(left, ended).await.is_err() {
                return;
            }
        }
    }
}

/// FRESH-6. Its error ends the transaction, and with it the anchor's ceilings.
pub(crate) async fn check_absent(
    at: &mut LocalTransaction,
    index: IndexId,
    key: &[u8],
) -> kv::Result<()> {
    if at.get(index, key, Access::EXCLUSIVE, Sees::Everything).await?.is_none() {
        return Ok(());
    }
    let partition = at.leader().partition();
    tracing::warn!(%partition, ?index, "a key that was taken for fresh is in use");
    Err(kv::Error::StaleLayout)
}

impl CoordinatorState {
    /// FRESH-3, at one partition.
    pub async fn answer_survey(&self, survey: Survey) -> kv::Result<Vec<u8>> {
        let is_rival =
            |index: &IndexId, it: &Ceiling| *index == survey.index && it.streak != survey.streak;
        self.ceilings.all.lock().retain(|index, it| !is_rival(index, it));
        self.ceilings.maps.end_generation(survey.index);
        let mut transaction = self.leader.begin_under(survey.version).await?; // FRESH-5
        let mut last = Vec::new();
        let integers =
            KeyRange { start: Vec::new(), end: KeyRange::prefixed(&key_of(i64::MAX)).end };
        for index in survey.under.iter().copied().chain([survey.index]) {
            last = last.max(transaction.last_key(index, integers.clone()).await?);
        }
        // FRESH-7.
        let is_alike = |it: &&Ceiling| {
            it.is_surveyed && (it.streak, it.version) == (survey.streak, survey.version)
        };
        if let Some(own) = self.ceilings.all.lock().get(&survey.index).filter(is_alike) {
            last = last.min(own.key.clone());
        }
        transaction.confirm().await.map(|()| last)
    }
}

impl Coordinator {
    /// FRESH-8.
    pub(crate) async fn exchange_clocks(
        &self,
        here: &Leader,
        all: &[PartitionId],
    ) -> kv::Result<()> {
        if self.format() >= Format::TWELVE {
            let request = Request::ExchangeClocks(here.clock());
            let clocks = try_join_all(all.iter().map(|&it| self.ask(it, &request))).await?;
            clocks.into_iter().for_each(|it| here.hear_clock(it));
        }
        Ok(())
    }
}

impl Branches {
    /// Whether the key is known to be absent, and is locked, with no partition asked but the anchor.
    pub async fn claim_fresh(&mut self, lookup: &Lookup, vouchers: &FreshKeys) -> kv::Result<bool> {
        let Some(origins) = vouchers.0.get(&lookup.key[..]) else { return Ok(false) };
        let (site, version) = (self.terms.site.clone(), self.layout.version);
        // A leader that has handed over no longer sees the keys that go by.
        let admitted =
            || !site.leader.is_deposed() && site.ceilings.admit(lookup, origins, version);
        if let Some(streak) = vouchers.streak(&lookup.key)
            && (lookup.access == Access::EXCLUSIVE || streak == Streak::CHANCE)
            && !admitted()
            && !site.ceilings.maps.spares_generation(lookup.index)
        {
            // Without a ceiling the key is claimed the slow way, which meets the same trouble.
            Box::pin(self.survey(lookup.index, streak)).await.ok();
        }
        if !admitted() {
            return Ok(false);
        }
        let found = self.call(self.anchor(), Op::GetFresh(lookup.clone())).await?.into_row();
        Ok(found.is_none() && admitted())
    }

    async fn survey(&mut self, index: IndexId, streak: Streak) -> kv::Result<()> {
        let (site, coordinator) = (&self.terms.site, &self.terms.coordinator);
        let (Layout { version, scheme, .. }, now) = (&*self.layout, coordinator.env.now());
        if !site.ceilings.open(index, streak, *version, now) {
            site.ceilings.await_survey(index, &coordinator.env).await;
            return Ok(());
        }
        let (version, under) = (*version, || scheme.under(index).collect());
        let survey = || Survey { index, under: under(), streak, version };
        let (request, mut last) = (Request::Survey(survey()), Vec::new());
        for _ in 0..2 {
            let asks = scheme.partitions.iter().map(|&it| coordinator.ask::<Vec<u8>>(it, &request));
            last = try_join_all(asks).await?.into_iter().fold(last, Vec::max);
        }
        coordinator.exchange_clocks(&site.leader, &scheme.partitions).await?;
        site.ceilings.close(&survey(), now, last);
        Ok(())
    }
}
