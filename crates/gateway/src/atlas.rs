//! What this node has been told of where split tenants' statements should start.
//!
//! All of it is a hint (R5): a statement that is sent to the wrong partition is sent on from there.
//! So nothing is ever refreshed, and whatever misleads or does not fit is simply forgotten.

use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::RwLock;
use rookery_backend::hint::{Hint, Recipe};
use rookery_backend::protocol::Query;
use rookery_layout::{Layout, LayoutVersion, PartitionId, TenantId};
use rookery_runtime::format;
use rustc_hash::{FxBuildHasher, FxHashMap};

const TENANTS_MAX: usize = 1024;
const LAYOUTS_BYTES_MAX: usize = 64 << 20;
const RECIPES_PER_TENANT_MAX: usize = 512;

#[derive(Default)]
pub struct Atlas(RwLock<FxHashMap<TenantId, Chart>>);

struct Chart {
    layout: Arc<Layout>,
    layout_bytes: usize,
    /// By a hash of the statement's text.
    recipes: FxHashMap<u64, Recipe>,
}

fn name(query: &Query<'_>) -> u64 {
    FxBuildHasher.hash_one(query.text)
}

impl Atlas {
    /// The version of the layout that is known, and the partition of the query's first row.
    pub fn consult(
        &self,
        tenant: TenantId,
        query: &Query<'_>,
    ) -> (Option<LayoutVersion>, Option<PartitionId>) {
        let charts = self.0.read();
        let Some(Chart { layout, recipes, .. }) = charts.get(&tenant) else { return (None, None) };
        let recipe = recipes.get(&name(query));
        (Some(layout.version), recipe.and_then(|it| it.follow(&layout.scheme, &query.arguments)))
    }

    /// For a query that was sent on. Without a hint, any recipe that it had is a wrong one.
    pub fn correct(&self, tenant: TenantId, query: &Query<'_>, hint: Option<Hint>) {
        let Some(Hint { recipe, layout }) = hint else {
            if self.0.read().get(&tenant).is_some_and(|it| it.recipes.contains_key(&name(query))) {
                self.0.write().get_mut(&tenant).map(|it| it.recipes.remove(&name(query)));
            }
            return;
        };
        if let Some(layout) = layout {
            self.chart(tenant, layout);
        }
        if let Some(Chart { recipes, .. }) = self.0.write().get_mut(&tenant) {
            if recipes.len() >= RECIPES_PER_TENANT_MAX {
                recipes.clear();
            }
            recipes.insert(name(query), recipe);
        }
    }

    pub fn forget(&self, tenant: TenantId) {
        self.0.write().remove(&tenant);
    }

    fn chart(&self, tenant: TenantId, layout: Arc<Layout>) {
        let layout_bytes = format::encode(&layout).len();
        let mut charts = self.0.write();
        let recipes = charts.remove(&tenant).map(|old| old.recipes).unwrap_or_default();
        let bytes: usize = charts.values().map(|chart| chart.layout_bytes).sum();
        if charts.len() >= TENANTS_MAX || bytes + layout_bytes > LAYOUTS_BYTES_MAX {
            charts.clear();
        }
        charts.insert(tenant, Chart { layout, layout_bytes, recipes });
    }
}
