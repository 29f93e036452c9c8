//! What a catalog's entries imply and do not store: the collations and domains of a view's columns, and a
//! domain's bound checks. Each is memoized when it is first asked for, until the catalog changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rookery_value::Result;

use super::{Field, Names};
use crate::bind::Binder;
use crate::catalog::{Catalog, Domain, Oid, View};
use crate::expr::{Collation, Expr, Slot};

#[derive(Default)]
pub struct Derived {
    view_fields: Mutex<BTreeMap<Oid, Vec<Field>>>,
    domain_rules: Mutex<BTreeMap<Oid, Arc<Expr>>>,
    pub(crate) has_immutable_caller_of_id: std::sync::OnceLock<bool>,
    pub(crate) words_beneath_formulas: std::sync::OnceLock<std::collections::BTreeSet<String>>,
    parents: std::sync::OnceLock<std::collections::BTreeSet<Oid>>,
    /// In a copy that was made to bind a view, how many views are being bound.
    depth: u32,
}

impl Clone for Derived {
    fn clone(&self) -> Derived {
        Derived::default()
    }
}

impl std::fmt::Debug for Derived {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Derived").finish_non_exhaustive()
    }
}

impl Catalog {
    /// Whether a foreign key refers to the table.
    pub(super) fn has_children(&self, table: Oid) -> bool {
        let all = || self.tables().flat_map(|it| &it.foreign_keys).map(|key| key.parent).collect();
        self.derived.parents.get_or_init(all).contains(&table)
    }

    /// Completes the `stored` fields. If the view cannot be bound, ordering by one of them is an error.
    pub(super) fn view_fields(&self, view: &View, stored: Vec<Field>) -> Vec<Field> {
        if let Some(known) = self.derived.view_fields.lock().get(&view.oid) {
            return known.clone();
        }
        // A view may use its own row type, which the copy takes as it is stored.
        let (mut copy, mut fields) = (self.clone(), stored.clone());
        copy.derived.depth = self.derived.depth + 1;
        copy.derived.view_fields.get_mut().clone_from(&self.derived.view_fields.lock());
        copy.derived.view_fields.get_mut().insert(view.oid, stored);
        let binder = Binder::new(Names::of_stored_text(&copy, &[]), &[]);
        let outputs =
            binder.within_binders(copy.derived.depth).view_outputs(view).unwrap_or_default();
        for (at, field) in fields.iter_mut().enumerate() {
            field.collation =
                outputs.get(at).map_or(Collation::UNKNOWN, |it| it.expr.collation).carried();
            field.domain = outputs.get(at).and_then(|it| it.expr.domain());
        }
        self.derived.view_fields.lock().insert(view.oid, fields.clone());
        fields
    }

    /// What fails unless the first slot's value is of the domain.
    pub(crate) fn domain_rules(&self, domain: &Domain) -> Result<Arc<Expr>> {
        if let Some(known) = self.derived.domain_rules.lock().get(&domain.oid) {
            return Ok(known.clone());
        }
        let mut binder = Binder::new(Names::of_stored_text(self, &[]), &[]);
        let value = Expr::slot(Slot(0), domain.value.ty);
        let rules = Arc::new(binder.in_domain(value, Some(domain.oid))?);
        self.derived.domain_rules.lock().insert(domain.oid, rules.clone());
        Ok(rules)
    }
}
