//! When a key map is built, and how.
//!
//! It is the ski rental problem. Each anchor adds up what asking all partitions has cost it, and once that
//! equals the cost of reading its share of the index, it asks the home for a map. So a tenant never spends
//! much more than twice what it had to, however often its leaders change.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, Scan, Sees, Transaction};
use rookery_layout::{PartitionId, Slot};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::entries::Entries;
use super::table::Fingerprint;
use super::{KeyMap, MapAsk, MapGeneration, State};
use crate::Coordinator;
use crate::two_phase::branches::Branches;
use crate::two_phase::member::Terms;
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;

/// A request costs about as much as scanning this many rows, or this many bytes.
const ROWS_PER_REQUEST: i64 = 32;
const BYTES_PER_REQUEST: i64 = 16 << 10;
/// What a build costs each partition however few rows there are.
const REQUESTS_MIN: i64 = 24;
/// A map may grow by half, and by this many keys.
const SPARE_KEYS: u64 = 1 << 16;
/// All maps together may have one part in so many of a node's memory.
const MEMORY_PARTS: u64 = 16;
/// A request that comes this soon after its map was made without it. Another build would only end that map.
const LATE_REQUEST_MAX: Duration = Duration::from_millis(500);
const WRITERS_WAIT_MAX: Duration = Duration::from_secs(3);
const WRITERS_POLL: Duration = Duration::from_millis(10);
const SPILL_POLL: Duration = Duration::from_millis(10);
const KEYS_PER_BATCH: usize = 4096;
/// A scan rests this many times as long as it has worked.
const REST_FACTOR: u32 = 3;

#[derive(Default)]
pub(super) struct Rent {
    requests: i64,
    wants_proof: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum BuildStep {
    /// To the home, which then has every partition take the others in turn.
    Request {
        index: IndexId,
        proves: bool,
    },
    Open {
        generation: MapGeneration,
        proves: bool,
        keys_max: u64,
    },
    AwaitWriters(MapGeneration),
    /// Sends the next keys of this index to their registrars, and says where to go on.
    Scan(MapGeneration, IndexId, ByteBuf),
    Fill(MapGeneration, Slot, Vec<Fingerprint>),
    Complete(MapGeneration),
}

impl Branches {
    /// Counts `requests` that a map would have saved.
    pub(super) fn pay_rent(&self, index: IndexId, requests: usize, wants_proof: bool) {
        let Terms { coordinator, site, account, .. } = &self.terms;
        if account.is_none() {
            return;
        }
        let scheme = &self.layout.scheme;
        let sizes =
            scheme.under(index).filter(|_| wants_proof).chain([index]).map(|it| site.size(it));
        let scans: i64 =
            sizes.map(|it| it.rows / ROWS_PER_REQUEST + it.bytes / BYTES_PER_REQUEST).sum();
        let mut state = site.ceilings.maps.0.lock();
        let rent = rookery_budget::uncharged(|| state.rents.entry(index).or_default());
        rent.requests += requests as i64;
        rent.wants_proof |= wants_proof;
        if rent.requests >= REQUESTS_MIN + scans / scheme.partitions.len() as i64 {
            let proves = std::mem::take(rent).wants_proof;
            drop(state);
            let request = MapAsk::Build(BuildStep::Request { index, proves });
            coordinator.tell_map(self.layout.home(), request);
        }
    }
}

impl State {
    pub(super) fn of(&mut self, generation: MapGeneration) -> kv::Result<&mut KeyMap> {
        let map = self.maps.get_mut(&generation.index).filter(|it| it.generation == generation);
        map.ok_or(kv::Error::LeaderLost)
    }

    /// Returns false if the rest must wait for entries to be spilled.
    fn fill(
        &mut self,
        generation: MapGeneration,
        slot: Slot,
        keys: &mut impl Iterator<Item = Fingerprint>,
    ) -> kv::Result<bool> {
        while !self.of(generation)?.entries.is_due_to_spill() {
            let Some(key) = keys.next() else { return Ok(true) };
            self.set(generation.index, key, slot.0);
        }
        Ok(false)
    }
}

impl BuildStep {
    pub(super) async fn take(
        self,
        coordinator: &Arc<Coordinator>,
        site: &Arc<CoordinatorState>,
    ) -> kv::Result<Option<ByteBuf>> {
        let state = || site.ceilings.maps.0.lock();
        match self {
            BuildStep::Request { index, proves } => coordinator.begin_key_map(site, index, proves),
            BuildStep::Open { generation, proves, keys_max } => {
                // KEYS-1.
                if state().of(generation).is_ok() {
                    return Err(kv::Error::LeaderLost);
                }
                state().maps.remove(&generation.index);
                let (entries, partitions) =
                    (coordinator.allot(keys_max)?, site.leader.layout().scheme.partitions.clone());
                let (is_complete, fresh_run) = Default::default();
                let map =
                    KeyMap { generation, partitions, entries, proves, is_complete, fresh_run };
                state().maps.insert(generation.index, map);
                // KEYS-2. In this order, a survey either loses its ceiling or ends the generation.
                if proves {
                    site.ceilings.end(generation.index);
                }
            }
            BuildStep::AwaitWriters(generation) => {
                coordinator.await_writers(site, generation).await?;
                // If a survey has come by, it may have passed other partitions before they were opened.
                state().of(generation)?.proves.then_some(()).ok_or(kv::Error::StaleLayout)?;
            }
            BuildStep::Scan(generation, index, start) => {
                state().of(generation)?;
                return coordinator.scan_keys(site, generation, index, start.into_vec()).await;
            }
            BuildStep::Fill(generation, slot, keys) => {
                let mut keys = keys.into_iter();
                while !state().fill(generation, slot, &mut keys)? {
                    coordinator.spill_key_maps(site);
                    coordinator.env.sleep(SPILL_POLL).await;
                }
            }
            BuildStep::Complete(generation) => {
                let mut state = state();
                state.of(generation)?.is_complete = true;
                state.rents.remove(&generation.index);
            }
        }
        Ok(None)
    }
}

impl Coordinator {
    /// A tenant builds one at a time. Whoever is turned away asks again when it has paid again.
    fn begin_key_map(self: &Arc<Self>, home: &Arc<CoordinatorState>, index: IndexId, proves: bool) {
        let mut state = home.ceilings.maps.0.lock();
        let is_answered = state.last_built.is_some_and(|(built, has_proof, at)| {
            built == index && (has_proof || !proves) && self.env.now() - at < LATE_REQUEST_MAX
        });
        if is_answered || std::mem::replace(&mut state.is_building, true) {
            return;
        }
        drop(state);
        let (coordinator, home) = (self.clone(), home.clone());
        self.env.spawn(async move {
            let partition = home.leader.partition();
            match coordinator.build_key_map(&home, index, proves).await {
                Ok(()) => tracing::debug!(%partition, ?index, proves, "built a key map"),
                Err(error) => tracing::debug!(%partition, ?index, %error, "gave up a key map"),
            }
            home.ceilings.maps.0.lock().is_building = false;
        });
    }

    async fn build_key_map(
        self: &Arc<Self>,
        home: &Arc<CoordinatorState>,
        index: IndexId,
        proves: bool,
    ) -> kv::Result<()> {
        home.recount(self).await;
        let (layout, number) = (home.leader.layout(), home.leader.reserve_ids(1)?.start);
        let (generation, all) =
            (MapGeneration { number, version: layout.version, index }, &layout.scheme.partitions);
        let share = home.size(index).rows.max(0) as u64 / all.len() as u64;
        let keys_max = share + share / 2 + SPARE_KEYS;
        self.step_each(all, || BuildStep::Open { generation, proves, keys_max }).await?;
        // KEYS-3. Twice, as in FRESH-4: a key may have been on its way from its anchor to its partition.
        for _ in 0..if proves { 2 } else { 0 } {
            self.step_each(all, || BuildStep::AwaitWriters(generation)).await?;
        }
        // Parents first, since one that is deleted meanwhile leaves orphans.
        let under = layout.scheme.under(index).filter(|_| proves);
        for scanned in Vec::from_iter([index].into_iter().chain(under)) {
            try_join_all(all.iter().map(|&it| self.have_scanned(it, generation, scanned))).await?;
        }
        // FRESH-8. The first time the home hears every clock, and the second all hear the home's.
        for _ in 0..if proves { 2 } else { 0 } {
            self.exchange_clocks(&home.leader, all).await?;
        }
        self.step_each(all, || BuildStep::Complete(generation)).await?;
        home.ceilings.maps.0.lock().last_built = Some((index, proves, self.env.now()));
        Ok(())
    }

    async fn step(&self, partition: PartitionId, step: BuildStep) -> kv::Result<Option<ByteBuf>> {
        self.ask(partition, &Request::KeyMap(MapAsk::Build(step))).await
    }

    async fn step_each(&self, all: &[PartitionId], step: impl Fn() -> BuildStep) -> kv::Result<()> {
        try_join_all(all.iter().map(|&it| self.step(it, step()))).await.map(drop)
    }

    async fn have_scanned(
        &self,
        partition: PartitionId,
        generation: MapGeneration,
        index: IndexId,
    ) -> kv::Result<()> {
        let (mut next, mut rest) = (Some(ByteBuf::new()), Duration::ZERO);
        while let Some(start) = next {
            self.env.sleep(rest).await;
            let began = self.env.now();
            next = self.step(partition, BuildStep::Scan(generation, index, start)).await?;
            rest = REST_FACTOR * (self.env.now() - began);
        }
        Ok(())
    }

    fn allot(&self, keys_max: u64) -> kv::Result<Entries> {
        let memory = self.shares.get().map_or(u64::MAX, |it| it.resources().memory_bytes);
        let refusal = || kv::Error::Overloaded("there is no memory for another key map".into());
        self.key_map_memory.allot(keys_max, memory / MEMORY_PARTS).ok_or_else(refusal)
    }

    /// Returns once those who are writing the index here now have ended, and their rows can be read.
    async fn await_writers(
        &self,
        site: &CoordinatorState,
        generation: MapGeneration,
    ) -> kv::Result<()> {
        let mut here = site.leader.begin_under(generation.version).await?;
        let (index, give_up) = (generation.index, self.env.now() + WRITERS_WAIT_MAX);
        let mut awaited = here.holders(index, KeyRange::ALL, Access::EXISTS)?;
        while !awaited.is_empty() {
            if self.env.now() >= give_up {
                return Err(kv::Error::LockTimeout);
            }
            self.env.sleep(WRITERS_POLL).await;
            awaited = &awaited & &here.holders(index, KeyRange::ALL, Access::EXISTS)?;
        }
        site.leader.await_rows().await?;
        here.confirm().await
    }

    async fn scan_keys(
        &self,
        site: &CoordinatorState,
        generation: MapGeneration,
        index: IndexId,
        start: Vec<u8>,
    ) -> kv::Result<Option<ByteBuf>> {
        let (layout, mut here) =
            (site.leader.layout(), site.leader.begin_under(generation.version).await?);
        let (all, placement) = (&layout.scheme.partitions, layout.scheme.placement(index));
        let slot = all.iter().position(|&it| it == site.leader.partition());
        let slot =
            slot.filter(|_| layout.version == generation.version).ok_or(kv::Error::StaleLayout)?;
        let mut scan = Scan {
            index,
            range: KeyRange { start, end: None },
            direction: Direction::Forward,
            access: Access::UNLOCKED,
            sees: Sees::Everything,
            limit: None,
        };
        let (mut shares, mut count) = (vec![Vec::new(); all.len()], 0);
        while count < KEYS_PER_BATCH && !scan.range.is_empty() {
            for (key, _) in here.scan(&mut scan).await? {
                let own = (index == generation.index).then_some(&key[..]);
                let key = own.or_else(|| Some(placement.parent_of_key(&key)?.1));
                key.map(Fingerprint::of).inspect(|&it| shares[it.registrar(all.len())].push(it));
                count += 1;
            }
            self.env.yield_now().await;
        }
        drop(here);
        let fill = |(&registrar, mut keys): (&PartitionId, Vec<Fingerprint>)| {
            keys.dedup();
            self.step(registrar, BuildStep::Fill(generation, Slot(slot as u8), keys))
        };
        try_join_all(Vec::from_iter(all.iter().zip(shares).map(fill))).await?;
        Ok((!scan.range.is_empty()).then(|| scan.range.start.into()))
    }
}
