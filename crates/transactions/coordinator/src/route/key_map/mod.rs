//! Asking one partition, and not all, where a floating key is or whether it is new.
//!
//! A *key map* is a distributed hash table over one floating index. Each key has a *registrar*, the
//! partition that its fingerprint hashes to, whose leader keeps where the key was last seen (`entries`).
//! Nothing is logged, so an insert still commits at one partition. A map is lost with its leader, and is
//! built once going without has cost as much as building would (`build`). See `journal/key-maps.md`.
//!
//! Where a key is, is a hint. That a unique key is new is a proof (hazard H8), within one *generation*:
//!
//! KEYS-1. A generation is opened once at one leader of each partition, for one layout.
//! KEYS-2. From then on, whoever inserts a unique key has *registered* it, or has locked it at every partition,
//!         each of which marks it as *claimed*. Fresh keys do neither, so opening ends their ceilings,
//!         and the survey for a new ceiling ends the generation. So does a range that is locked to be filled.
//! KEYS-3. It is *complete* once the writers from before have ended, and all keys have then been read.
//!         An orphan counts for its parent's key (PARENT-3).
//! KEYS-4. A key is new to the first who registers it with a complete registrar, if it then locks it at an
//!         anchor that still has that generation, and finds it not claimed there.
//! KEYS-5. Other keys are inserted unannounced, so only [`kv::Transaction::claim_new`] asks for a proof.
//! KEYS-6. An entry is in memory until it can be read from disk. A registrar looks in both as of one instant, and
//!         an anchor does once the key is locked there, after which any new claim is in memory.
//!
//! A registrar need not confirm that it leads. One that was deposed is still the only one of its
//! generation, and whatever has passed it by has also come by the anchor.

mod build;
mod entries;
mod spill;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_kv::{self as kv, Access, IndexId, Sees};
use rookery_layout::{Layout, LayoutVersion, PartitionId, Scheme, Slot};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Moment, SharedEnv};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::build::Rent;
use self::entries::Entries;
pub(crate) use self::entries::KeyMapMemory;
use self::table::{CLAIMED, Fingerprint, REGISTERED, over};
use crate::Coordinator;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::Lookup;
use crate::two_phase::participant::{Notice, Request, reply};
use crate::two_phase::site::CoordinatorState;

/// A generation is ended in favour of a ceiling once an anchor has had so many fresh keys in a row.
const FRESH_RUN_MAX: u32 = 32;
const UNSENT_PLACES_MAX: usize = 1 << 16;
/// Whoever gets no answer by then goes on as if there were no map.
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MapGeneration {
    number: u64,
    version: LayoutVersion,
    index: IndexId,
}

/// One partition's part of its tenant's key maps.
#[derive(Default)]
pub(crate) struct KeyMaps(Mutex<State>);

#[derive(Default)]
struct State {
    maps: BTreeMap<IndexId, KeyMap>,
    rents: BTreeMap<IndexId, Rent>,
    /// For their registrars to hear of.
    unsent: Vec<KeyPlace>,
    /// At the home, as is the next.
    is_building: bool,
    /// With whether it proves.
    last_built: Option<(IndexId, bool, Moment)>,
}

struct KeyMap {
    generation: MapGeneration,
    partitions: Vec<PartitionId>,
    entries: Entries,
    /// KEYS-2 holds.
    proves: bool,
    is_complete: bool,
    fresh_run: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KeyPlace(IndexId, Fingerprint, Slot);

#[derive(Serialize, Deserialize)]
pub(crate) enum MapAsk {
    /// `Option<Option<Slot>>`: nothing if there is no map, and no slot if the key is not in it.
    Locate(IndexId, Fingerprint),
    /// `Option<Vec<bool>>`: which are new, unless the generation is over.
    Register(MapGeneration, Vec<Fingerprint>),
    /// This and the next: `Option<ByteBuf>`, which only a scan fills.
    Note(Vec<KeyPlace>),
    Build(build::BuildStep),
}

impl MapGeneration {
    pub fn is_for(self, index: IndexId, version: LayoutVersion) -> bool {
        (self.index, self.version) == (index, version)
    }
}

impl State {
    fn proving(&mut self, generation: MapGeneration) -> Option<&mut KeyMap> {
        let map = self.maps.get_mut(&generation.index)?;
        (map.generation == generation && map.proves && map.is_complete).then_some(map)
    }

    fn complete(&self, index: IndexId) -> Option<&KeyMap> {
        self.maps.get(&index).filter(|it| it.is_complete)
    }

    fn set(&mut self, index: IndexId, key: Fingerprint, value: u8) {
        let Some(map) = self.maps.get_mut(&index) else { return };
        if !map.entries.set(key, value) {
            self.maps.remove(&index);
        }
    }
}

impl KeyMaps {
    /// KEYS-2, for a lookup that has locked its key here. A row that it found may be about to move.
    pub fn note_claim(&self, Lookup { index, key, access, .. }: &Lookup) {
        if *access != Access::EXCLUSIVE {
            return;
        }
        let mut state = self.0.lock();
        let Some(map) = state.maps.get(index).filter(|it| it.proves) else { return };
        let key = Fingerprint::of(key);
        if map.entries.get_resident(key).is_none_or(|it| it == REGISTERED) {
            state.set(*index, key, CLAIMED);
        }
    }

    pub fn has(&self, index: IndexId) -> bool {
        self.0.lock().maps.contains_key(&index)
    }

    /// KEYS-2. The hints stay.
    pub fn end_generation(&self, index: IndexId) {
        self.0.lock().maps.entry(index).and_modify(|map| map.proves = false);
    }

    /// Whether a fresh key should be registered, since a survey would end a generation that is in use.
    pub fn spares_generation(&self, index: IndexId) -> bool {
        self.0.lock().maps.get(&index).is_some_and(|it| it.proves && it.fresh_run < FRESH_RUN_MAX)
    }

    pub fn count_insert(&self, index: IndexId, was_made_here: bool) {
        if let Some(KeyMap { fresh_run, .. }) = self.0.lock().maps.get_mut(&index) {
            *fresh_run = if was_made_here { fresh_run.saturating_add(1) } else { 0 };
        }
    }

    /// KEYS-4, at the anchor, which has looked on disk already (KEYS-6).
    pub fn admits(&self, generation: MapGeneration, key: &[u8]) -> bool {
        let mut state = self.0.lock();
        let Some(map) = state.proving(generation) else { return false };
        map.entries.get_resident(Fingerprint::of(key)).is_none_or(|it| it == REGISTERED)
    }

    fn generation(&self, index: IndexId, version: LayoutVersion) -> Option<MapGeneration> {
        let mut state = self.0.lock();
        let generation = state.maps.get(&index)?.generation;
        state.proving(generation).map(|_| generation).filter(|it| it.version == version)
    }

    fn is_complete(&self, index: IndexId) -> bool {
        self.0.lock().complete(index).is_some()
    }

    /// KEYS-6. Hands `act` the keys' values in a complete map, before anything else can change that.
    async fn read<T>(
        &self,
        env: &SharedEnv,
        index: IndexId,
        keys: &[Fingerprint],
        act: impl FnOnce(&mut State, Vec<Option<u8>>) -> Option<T>,
    ) -> Option<T> {
        loop {
            let runs = self.0.lock().complete(index)?.entries.runs.clone();
            let mut values = vec![None; keys.len()];
            if runs.keys() > 0 && !keys.is_empty() {
                let (runs, keys) = (runs.clone(), keys.to_vec());
                let read = move || keys.iter().map(|&it| runs.get(it).ok()).collect::<Option<_>>();
                values = env.offload(read).await?;
            }
            let mut state = self.0.lock();
            let entries = &state.complete(index)?.entries;
            if Arc::ptr_eq(&runs, &entries.runs) {
                let resident = keys.iter().map(|&it| entries.get_resident(it));
                values.iter_mut().zip(resident).for_each(|(it, newer)| *it = over(newer, *it));
                return act(&mut state, values);
            }
        }
    }

    async fn register(
        &self,
        env: &SharedEnv,
        generation: MapGeneration,
        keys: &[Fingerprint],
    ) -> Option<Vec<bool>> {
        let register_all = |state: &mut State, values: Vec<Option<u8>>| {
            let register = |(&key, value): (&Fingerprint, Option<u8>)| {
                // It may be among the keys twice.
                let is_new =
                    value.or(state.proving(generation)?.entries.get_resident(key)).is_none();
                if is_new {
                    state.set(generation.index, key, REGISTERED);
                }
                Some(is_new)
            };
            keys.iter().zip(values).map(register).collect()
        };
        self.read(env, generation.index, keys, register_all).await
    }

    async fn locate(
        &self,
        env: &SharedEnv,
        index: IndexId,
        key: Fingerprint,
    ) -> Option<Option<Slot>> {
        let value = self.read(env, index, &[key], |_, values| Some(values[0])).await?;
        Some(value.filter(|&it| it < REGISTERED).map(Slot))
    }

    pub fn note_places(&self, places: &[KeyPlace]) {
        let mut state = self.0.lock();
        for &KeyPlace(index, key, slot) in places {
            if state.maps.get(&index).is_some_and(|it| it.entries.has_room_for_hints()) {
                state.set(index, key, slot.0);
            }
        }
    }

    /// Has a key's registrar hear, before long, where the key has been put or found.
    pub fn report(&self, layout: &Layout, (index, key): (IndexId, &[u8]), at: PartitionId) {
        let mut state = self.0.lock();
        if state.maps.contains_key(&index)
            && state.unsent.len() < UNSENT_PLACES_MAX
            && let Some(slot) = layout.scheme.partitions.iter().position(|&it| it == at)
        {
            let place = KeyPlace(index, Fingerprint::of(key), Slot(slot as u8));
            rookery_budget::uncharged(|| state.unsent.push(place));
        }
    }
}

impl MapAsk {
    pub async fn answer(
        self,
        coordinator: &Arc<Coordinator>,
        site: &Arc<CoordinatorState>,
    ) -> bytes::Bytes {
        let maps = &site.ceilings.maps;
        match self {
            MapAsk::Locate(index, key) => {
                reply(Ok(maps.locate(&coordinator.env, index, key).await))
            }
            MapAsk::Register(generation, keys) => {
                let are_new = maps.register(&coordinator.env, generation, &keys).await;
                coordinator.spill_key_maps(site);
                reply(Ok(are_new))
            }
            MapAsk::Note(places) => {
                maps.note_places(&places);
                reply(Ok(None::<serde_bytes::ByteBuf>))
            }
            MapAsk::Build(step) => reply(Box::pin(step.take(coordinator, site)).await),
        }
    }
}

impl Coordinator {
    /// Sends what has been reported, and drops the maps that were dealt out among other partitions.
    pub(crate) fn tend_key_maps(self: &Arc<Self>, site: &Arc<CoordinatorState>) {
        self.spill_key_maps(site);
        let (layout, mut shares) = (site.leader.layout(), BTreeMap::<_, Vec<_>>::new());
        let (partitions, mut state) = (&layout.scheme.partitions, site.ceilings.maps.0.lock());
        state.maps.retain(|&index, map| {
            map.partitions == *partitions && layout.scheme.placement(index).can_be_parent()
        });
        for place in std::mem::take(&mut state.unsent) {
            shares.entry(partitions[place.1.registrar(partitions.len())]).or_default().push(place);
        }
        drop(state);
        for (registrar, places) in shares {
            match self.cluster.likely_leader(registrar) {
                Some(node) => self.notify(node, &Notice::KeyPlaces(registrar, places)),
                None => self.tell_map(registrar, MapAsk::Note(places)),
            }
        }
    }

    /// Has key maps keep at most so many keys in memory, so that a few rows try all that billions would.
    pub fn limit_key_maps(&self, keys_max: u64) {
        self.key_map_memory.resident_keys_max.store(keys_max, std::sync::atomic::Ordering::Relaxed);
    }

    /// Begins to write out the entries that are due. A map whose entries find no room is dropped.
    fn spill_key_maps(&self, site: &Arc<CoordinatorState>) {
        let begin = |map: &mut KeyMap| Some((map.generation, map.entries.begin_spill()?));
        let spills =
            Vec::from_iter(site.ceilings.maps.0.lock().maps.values_mut().filter_map(begin));
        for (generation, spill) in spills {
            let (site, store) = (site.clone(), self.cluster.store());
            let written = self.env.offload(move || spill(&*store));
            self.env.spawn(async move {
                let (runs, mut state) = (written.await, site.ceilings.maps.0.lock());
                match (state.of(generation), runs) {
                    (Ok(map), Ok(runs)) => map.entries.end_spill(runs), // KEYS-6
                    (Ok(_), Err(error)) => {
                        tracing::debug!(%error, "gave up a key map");
                        state.maps.remove(&generation.index);
                    }
                    (Err(_), _) => {}
                }
            });
        }
    }

    /// For a gateway: where a floating row's registrar last saw it. The outer `None` means that it has no map.
    pub async fn ask_registrar(
        &self,
        scheme: &Scheme,
        index: IndexId,
        key: &[u8],
    ) -> Option<Option<PartitionId>> {
        let (registrar, key) = registrar_to_ask(scheme, index, key)?;
        let slot: Option<Slot> =
            self.ask_map::<Option<_>>(registrar, MapAsk::Locate(index, key)).await??;
        Some(slot.and_then(|it| scheme.partitions.get(usize::from(it.0)).copied()))
    }

    async fn ask_map<T: DeserializeOwned>(&self, partition: PartitionId, ask: MapAsk) -> Option<T> {
        let request = Request::KeyMap(ask);
        self.env.timeout(ANSWER_WAIT_MAX, self.ask(partition, &request)).await.ok()?.ok()
    }

    fn tell_map(self: &Arc<Self>, partition: PartitionId, ask: MapAsk) {
        let (coordinator, request) = (self.clone(), Request::KeyMap(ask));
        self.env.spawn(async move {
            _ = coordinator.ask::<Option<serde_bytes::ByteBuf>>(partition, &request).await;
        });
    }
}

fn registrar_to_ask(
    scheme: &Scheme,
    index: IndexId,
    key: &[u8],
) -> Option<(PartitionId, Fingerprint)> {
    let (count, key) = (scheme.partitions.len(), Fingerprint::of(key));
    // With so few, asking all the others costs no more.
    (count > 3 && scheme.placement(index).can_be_parent())
        .then(|| (scheme.partitions[key.registrar(count)], key))
}

impl Branches {
    /// The other partition that is likely to have a floating row which the anchor lacks.
    pub async fn guess_holder(&mut self, index: IndexId, key: &[u8]) -> Option<PartitionId> {
        let scheme = &self.layout.scheme;
        let (maps, count) = (&self.terms.site.ceilings.maps, scheme.partitions.len());
        let (registrar, key) = registrar_to_ask(scheme, index, key)?;
        let located = match registrar != self.anchor() && maps.is_complete(index) {
            true => self.terms.coordinator.ask_map(registrar, MapAsk::Locate(index, key)).await?,
            false => maps.locate(&self.terms.coordinator.env, index, key).await,
        };
        if located.is_none() {
            self.pay_rent(index, count, false);
        }
        scheme.partitions.get(usize::from(located??.0)).copied().filter(|&it| it != self.anchor())
    }

    /// KEYS-4: those of the keys that it was the first to register, and has locked at the anchor.
    pub async fn register<'k>(
        &mut self,
        index: IndexId,
        keys: &[&'k [u8]],
    ) -> kv::Result<Vec<(&'k [u8], MapGeneration)>> {
        let (layout, site, mut proved) = (self.layout.clone(), self.terms.site.clone(), Vec::new());
        let Some(generation) = site.ceilings.maps.generation(index, layout.version) else {
            return Ok(proved);
        };
        let (partitions, mut shares) = (&layout.scheme.partitions, BTreeMap::<_, Vec<_>>::new());
        for &key in keys {
            if !self.here()?.has(index, key, Sees::Everything).await? {
                let registrar = partitions[Fingerprint::of(key).registrar(partitions.len())];
                shares.entry(registrar).or_default().push(key);
            }
        }
        let mut asks = Vec::new();
        for (&registrar, keys) in &shares {
            let keys = keys.iter().map(|key| Fingerprint::of(key)).collect();
            let ask = MapAsk::Register(generation, keys);
            asks.push(self.terms.coordinator.ask_map::<Option<Vec<bool>>>(registrar, ask));
        }
        for (keys, answer) in shares.into_values().zip(join_all(asks).await) {
            if answer == Some(None) {
                site.ceilings
                    .maps
                    .0
                    .lock()
                    .proving(generation)
                    .into_iter()
                    .for_each(|it| it.proves = false);
            }
            for (key, is_new) in keys.into_iter().zip(answer.flatten().unwrap_or_default()) {
                // To wait here would be to take its locks in another order than a rival does.
                if is_new && self.here()?.try_lock(index, key, Access::EXCLUSIVE).await? {
                    proved.push((key, generation));
                }
            }
        }
        let unclaimed =
            self.are_unclaimed(index, &Vec::from_iter(proved.iter().map(|it| it.0))).await;
        Ok(proved
            .into_iter()
            .zip(unclaimed)
            .filter_map(|(it, is_unclaimed)| is_unclaimed.then_some(it))
            .collect())
    }

    /// KEYS-6, for keys that are locked at the anchor. It is empty if the map cannot tell.
    pub async fn are_unclaimed(&mut self, index: IndexId, keys: &[&[u8]]) -> Vec<bool> {
        let (env, maps) = (&self.terms.coordinator.env, &self.terms.site.ceilings.maps);
        let keys = Vec::from_iter(keys.iter().map(|it| Fingerprint::of(it)));
        let values = maps.read(env, index, &keys, |_, it| Some(it)).await.unwrap_or_default();
        values.into_iter().map(|it| it.is_none_or(|it| it == REGISTERED)).collect()
    }

    /// For a key that a client chose, and that had to be locked at every partition.
    pub fn note_unproved(&self, index: IndexId) {
        let Layout { version, scheme, .. } = &*self.layout;
        if self.terms.site.ceilings.maps.generation(index, *version).is_none() {
            // A lock, and a confirmation after the statement and at the commit.
            self.pay_rent(index, 3 * scheme.partitions.len(), true);
        }
    }
}
