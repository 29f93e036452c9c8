//! What this node has been told of where split tenants' statements should start.
//!
//! All of it is a hint (R5): a statement that is sent to the wrong partition is sent on from there.
//! So nothing is ever refreshed, and whatever misleads or does not fit is simply forgotten.
//!
//! A floating row's key says nothing of where it is, so those are left to [`crate::sightings`].

use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::RwLock;
use rookery_backend::hint::{Hint, Recipe};
use rookery_backend::protocol::Query;
use rookery_layout::{Layout, LayoutVersion, PartitionId, TenantId};
use rookery_runtime::format;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::sightings::{FloatingRow, Sightings};

const TENANTS_MAX: usize = 1024;
const LAYOUTS_BYTES_MAX: usize = 64 << 20;
const RECIPES_PER_TENANT_MAX: usize = 512;

#[derive(Default)]
pub struct RouteCache {
    tenants: RwLock<FxHashMap<TenantId, TenantRoutes>>,
    pub sightings: Sightings,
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
    /// That row, if this node has not seen it.
    pub unsighted: Option<Box<FloatingRow>>,
    /// Its arguments name its first row.
    pub names_row: bool,
    /// The version that is known here.
    pub layout: Option<LayoutVersion>,
}

impl Route {
    pub fn towards(partition: PartitionId) -> Route {
        Route { partition, is_guess: false, unsighted: None, names_row: false, layout: None }
    }
}

fn name(query: &Query<'_>) -> u64 {
    FxBuildHasher.hash_one(query.text)
}

impl RouteCache {
    pub fn consult(&self, tenant: TenantId, query: &Query<'_>, otherwise: PartitionId) -> Route {
        let tenants = self.tenants.read();
        let Some(TenantRoutes { layout, recipes, .. }) = tenants.get(&tenant) else {
            return Route::towards(otherwise);
        };
        let mut route = Route { layout: Some(layout.version), ..Route::towards(otherwise) };
        let first = recipes.get(&name(query)).and_then(|it| it.follow(&query.arguments));
        let Some((index, locator)) = first else { return route };
        let mut likely = layout.scheme.locate(index, &locator);
        if likely.is_none() {
            let row = FloatingRow { tenant, layout: layout.clone(), index, key: locator };
            (route.is_guess, likely) = (true, self.sightings.recall(&row));
            route.unsighted = likely.is_none().then(|| Box::new(row));
        }
        Route { partition: likely.unwrap_or(otherwise), names_row: true, ..route }
    }

    /// For a query whose first row was elsewhere. Without a hint, any recipe that it had is wrong.
    /// Returns that row if it floats, and where it was.
    pub fn correct(
        &self,
        tenant: TenantId,
        query: &Query<'_>,
        hint: Option<Hint>,
    ) -> Option<(FloatingRow, PartitionId)> {
        let Some(Hint { partition, recipe, layout, .. }) = hint else {
            if self
                .tenants
                .read()
                .get(&tenant)
                .is_some_and(|it| it.recipes.contains_key(&name(query)))
            {
                self.tenants.write().get_mut(&tenant).map(|it| it.recipes.remove(&name(query)));
            }
            return None;
        };
        if let Some(layout) = layout {
            self.store_layout(tenant, layout);
        }
        let mut tenants = self.tenants.write();
        let TenantRoutes { recipes, layout, .. } = tenants.get_mut(&tenant)?;
        let first = recipe.follow(&query.arguments);
        if recipes.len() >= RECIPES_PER_TENANT_MAX {
            recipes.clear();
        }
        recipes.insert(name(query), recipe);
        let (index, key) = first.filter(|it| layout.scheme.placement(it.0).floats())?;
        Some((FloatingRow { tenant, layout: layout.clone(), index, key }, partition))
    }

    pub fn layout(&self, tenant: TenantId) -> Option<Arc<Layout>> {
        Some(self.tenants.read().get(&tenant)?.layout.clone())
    }

    pub fn forget(&self, tenant: TenantId) {
        self.tenants.write().remove(&tenant);
    }

    fn store_layout(&self, tenant: TenantId, layout: Arc<Layout>) {
        let layout_bytes = format::encode(&layout).len();
        let mut tenants = self.tenants.write();
        let recipes = tenants.remove(&tenant).map(|old| old.recipes).unwrap_or_default();
        let bytes: usize = tenants.values().map(|it| it.layout_bytes).sum();
        if tenants.len() >= TENANTS_MAX || bytes + layout_bytes > LAYOUTS_BYTES_MAX {
            tenants.clear();
        }
        tenants.insert(tenant, TenantRoutes { layout, layout_bytes, recipes });
    }
}
