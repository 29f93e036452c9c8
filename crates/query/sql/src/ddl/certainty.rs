//! Whether what a formula makes of a row is the same in every session: AUDIT-2 in `super::audit`.
//!
//! A function that is declared IMMUTABLE may yet follow a setting. One that asks for a setting by its name is seen to do so.
//! The time zone, the styles and the search path are consulted without that, so it is tried under their other values.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use rookery_function::quote_identifier;
use rookery_value::Result;

use super::unasked_build::STRANGERS;
use crate::Context;
use crate::catalog::{Catalog, Entry, Oid, SettingList, is_temporary};
use crate::write::WRITE_STEPS;

/// With functions or types in more schemas than this, nothing is certain.
const SCHEMAS_MAX: usize = 1024;

/// Those of `settings` that a formula may follow.
fn relevant<'a>(settings: impl Iterator<Item = &'a (String, String)>) -> SettingList {
    let is_relevant = |name: &str| {
        ["search_path", "default_text_search_config"].contains(&name)
            || STRANGERS[0].iter().any(|it| it.0 == name)
    };
    settings.filter(|it| is_relevant(&it.0)).cloned().collect()
}

/// A stored one that can no longer be set is passed over, as at a login.
fn take_on(context: &mut Context<'_>, settings: &SettingList) {
    settings.iter().for_each(|it| drop(context.change_setting(&it.0, Some(&it.1), true)));
}

/// The settings that a session of `role` begins with, so that its functions find what they name.
pub(super) fn take_on_those_of(context: &mut Context<'_>, role: Oid) {
    take_on(context, &relevant(context.catalog().roles().settings_at_login(role)));
}

/// What the tenant has stored, other styles, every offset from UTC, and each schema that could hide a name.
fn others(catalog: &Catalog, search_path: &str) -> Option<Vec<SettingList>> {
    let one = |name: &str, value: String| vec![(name.to_owned(), value)];
    let stored = catalog.roles().setting_lists().into_values().map(|it| relevant(it.iter()));
    let styles = STRANGERS.map(|all| all.map(|it| (it.0.to_owned(), it.1.to_owned())).to_vec());
    let zones = (-48..=56).map(|quarters| one("timezone", (f64::from(quarters) / 4.0).to_string()));
    let callable = catalog
        .entries()
        .filter(|it| !matches!(it, Entry::Table(_) | Entry::View(_) | Entry::Sequence(_)));
    let schemas = BTreeSet::from_iter(callable.flat_map(Entry::names).map(|it| it.0));
    let schemas = Vec::from_iter(
        catalog.schemas().filter(|it| schemas.contains(&it.oid) && !is_temporary(&it.name)),
    );
    let paths = schemas
        .iter()
        .map(|it| one("search_path", format!("{}, {search_path}", quote_identifier(&it.name))));
    (schemas.len() <= SCHEMAS_MAX).then(|| stored.chain(styles).chain(zones).chain(paths).collect())
}

/// Whether something that `holds` of a row here does so whatever the session's settings.
pub(super) async fn is_certain(
    context: &mut Context<'_>,
    holds: &(dyn Fn(&mut Context<'_>) -> bool + Sync),
) -> Result<bool> {
    let search_path = context.session.setting("search_path").unwrap_or_default();
    let Some(others) = others(context.catalog(), &search_path) else { return Ok(false) };
    context.state.has_asked_for_setting.store(false, Relaxed);
    for settings in others {
        context.take_turns(WRITE_STEPS).await;
        let other = context.restricted_to(context.try_role()?);
        take_on(other.context, &settings);
        if !holds(other.context) || other.context.state.has_asked_for_setting.load(Relaxed) {
            return Ok(false);
        }
    }
    Ok(true)
}
