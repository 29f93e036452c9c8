//! The default search path, `"$user", public`, for the database's owner.
//!
//! Few databases have a schema with their owner's name. To look for one would cost every transaction a lock on that name, so the path
//! leaves it out unless it exists. Whoever gives a schema that name holds `public` instead, which those transactions have locked.

use std::sync::{Arc, LazyLock};

use rustc_hash::FxHashMap;

use crate::Context;
use crate::catalog::{Catalog, Oid, UNRECORDED, is_temporary};

const PUBLIC: &str = "public";

/// A session gives this very one to say that it has the default.
pub static DEFAULT_PATH: LazyLock<Arc<[String]>> = LazyLock::new(|| Arc::new([PUBLIC.to_owned()]));

/// For each schema, the default of an owner with its name.
pub(crate) type OwnPaths = FxHashMap<String, Arc<[String]>>;

impl Context<'_> {
    /// What a path that the session has given stands for.
    #[inline]
    pub(crate) fn path_meant<'p>(&'p self, path: &'p Arc<[String]>) -> &'p Arc<[String]> {
        if !Arc::ptr_eq(path, &DEFAULT_PATH) || !self.has_catalog() {
            return path;
        }
        let generation = self.generation();
        match generation.own_paths.get_or_init(|| own_paths(&generation.catalog)) {
            all if all.is_empty() => path,
            all => all.get(self.session.user()).unwrap_or(path),
        }
    }

    /// What a change from one catalog to the other must hold for that.
    pub(crate) fn overtaken_schema(&self, before: &Catalog, after: &Catalog) -> Option<Oid> {
        let has_own = |it: &Catalog| it.schema_named(self.session.user(), &UNRECORDED).is_some();
        before.schema_named(PUBLIC, &UNRECORDED).filter(|_| !has_own(before) && has_own(after))
    }
}

fn own_paths(catalog: &Catalog) -> OwnPaths {
    let names =
        catalog.schemas().map(|it| &it.name).filter(|it| *it != PUBLIC && !is_temporary(it));
    names.map(|it| (it.clone(), [it.clone(), PUBLIC.to_owned()].into())).collect()
}
