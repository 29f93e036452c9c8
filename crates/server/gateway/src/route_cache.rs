//! What this node has been told of where split tenants' statements should start.
//!
//! All of it is a hint (R5): a statement that is sent to the wrong partition is sent on from there.
//! So nothing is ever refreshed, and whatever misleads or does not fit is simply forgotten.
//!
//! A floating row's key says nothing of where it is, so where such rows turned up is noted too, in
//! one byte each. The key itself is not kept: another key's note is no worse than none. One detour
//! brings notes for hundreds of neighbouring keys, so a table is learnt long before each row is met.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use rookery_backend::hint::{Hint, Recipe};
use rookery_backend::protocol::Query;
use rookery_kv::IndexId;
use rookery_layout::{KeyHash, Layout, LayoutVersion, PartitionId, TenantId};
use rookery_runtime::format;
use rustc_hash::{FxBuildHasher, FxHashMap};

const TENANTS_MAX: usize = 1024;
const LAYOUTS_BYTES_MAX: usize = 64 << 20;
const RECIPES_PER_TENANT_MAX: usize = 512;
const SIGHTINGS: usize = 1 << 22;

#[derive(Default)]
pub struct RouteCache {
    charts: RwLock<FxHashMap<TenantId, TenantRoutes>>,
    /// By a hash of tenant, index and key: the place of its partition in the scheme, from one.
    sightings: OnceLock<Box<[AtomicU8]>>,
}

struct TenantRoutes {
    layout: Arc<Layout>,
    layout_bytes: usize,
    /// By a hash of the statement's text.
    recipes: FxHashMap<u64, Recipe>,
}

/// Where to send a query.
pub struct Route {
    pub partition: PartitionId,
    /// Its first row floats, and so may well be elsewhere.
    pub is_guess: bool,
    /// Its arguments name its first row.
    pub names_row: bool,
    /// The version that is known here.
    pub layout: Option<LayoutVersion>,
}

impl Route {
    pub fn towards(partition: PartitionId) -> Route {
        Route { partition, is_guess: false, names_row: false, layout: None }
    }
}

fn name(query: &Query<'_>) -> u64 {
    FxBuildHasher.hash_one(query.text)
}

fn note(sighting: &AtomicU8, layout: &Layout, partition: PartitionId) {
    let place = layout.scheme.partitions.iter().position(|&it| it == partition);
    sighting.store(place.map_or(0, |place| place as u8 + 1), Ordering::Relaxed);
}

impl RouteCache {
    /// Unless it is corrected, a row that was never seen is taken to be where the query goes
    /// `otherwise`.
    pub fn consult(&self, tenant: TenantId, query: &Query<'_>, otherwise: PartitionId) -> Route {
        let charts = self.charts.read();
        let Some(TenantRoutes { layout, recipes, .. }) = charts.get(&tenant) else {
            return Route::towards(otherwise);
        };
        let mut bearing = Route { layout: Some(layout.version), ..Route::towards(otherwise) };
        let first = recipes.get(&name(query)).and_then(|it| it.follow(&query.arguments));
        let Some((index, locator)) = first else { return bearing };
        let likely = layout.scheme.locate(index, &locator).or_else(|| {
            bearing.is_guess = true;
            let sighting = self.sighting(tenant, index, KeyHash::of(&locator));
            let Some(place) = sighting.load(Ordering::Relaxed).checked_sub(1) else {
                note(sighting, layout, otherwise);
                return None;
            };
            layout.scheme.partitions.get(usize::from(place)).copied()
        });
        Route { partition: likely.unwrap_or(otherwise), names_row: true, ..bearing }
    }

    fn sighting(&self, tenant: TenantId, index: IndexId, key: KeyHash) -> &AtomicU8 {
        let all = self.sightings.get_or_init(|| (0..SIGHTINGS).map(|_| AtomicU8::new(0)).collect());
        &all[FxBuildHasher.hash_one((key, index, tenant)) as usize % SIGHTINGS]
    }

    /// For a query whose first row was elsewhere. Without a hint, any recipe that it had is wrong.
    pub fn correct(&self, tenant: TenantId, query: &Query<'_>, hint: Option<Hint>) {
        let Some(Hint { partition, recipe, layout, neighbours }) = hint else {
            if self
                .charts
                .read()
                .get(&tenant)
                .is_some_and(|it| it.recipes.contains_key(&name(query)))
            {
                self.charts.write().get_mut(&tenant).map(|it| it.recipes.remove(&name(query)));
            }
            return;
        };
        if let Some(layout) = layout {
            self.chart(tenant, layout);
        }
        if let Some(TenantRoutes { recipes, layout, .. }) = self.charts.write().get_mut(&tenant) {
            if let Some((index, key)) = recipe.follow(&query.arguments)
                && layout.scheme.placement(index).floats()
            {
                for key in neighbours.into_iter().chain([KeyHash::of(&key)]) {
                    note(self.sighting(tenant, index, key), layout, partition);
                }
            }
            if recipes.len() >= RECIPES_PER_TENANT_MAX {
                recipes.clear();
            }
            recipes.insert(name(query), recipe);
        }
    }

    pub fn forget(&self, tenant: TenantId) {
        self.charts.write().remove(&tenant);
    }

    fn chart(&self, tenant: TenantId, layout: Arc<Layout>) {
        let layout_bytes = format::encode(&layout).len();
        let mut charts = self.charts.write();
        let recipes = charts.remove(&tenant).map(|old| old.recipes).unwrap_or_default();
        let bytes: usize = charts.values().map(|chart| chart.layout_bytes).sum();
        if charts.len() >= TENANTS_MAX || bytes + layout_bytes > LAYOUTS_BYTES_MAX {
            charts.clear();
        }
        charts.insert(tenant, TenantRoutes { layout, layout_bytes, recipes });
    }
}
