//! Whether a write may build a stale index again, in the settings that its own session has.
//!
//! A function that is declared IMMUTABLE may yet read the time zone or another setting, and nothing records which
//! settings filled an index. So a write builds one only if that gives no row a new key which depends on them.

use rookery_kv::{Access, Direction, KeyRange, Pair, Scan, Sees};
use rookery_value::{Error, Result, SqlState};

use super::verification::keys_of;
use crate::Context;
use crate::catalog::{Index, Table};
use crate::error::KvResult;
use crate::write::{IndexWriter, WRITE_STEPS};

/// Whatever a session has, one of these differs from it in each setting. No instant has one date in both zones.
pub(super) const STRANGERS: [[(&str, &str); 5]; 2] = [
    [
        ("timezone", "Etc/GMT-14"),
        ("datestyle", "German, DMY"),
        ("intervalstyle", "iso_8601"),
        ("extra_float_digits", "-15"),
        ("bytea_output", "escape"),
    ],
    [
        ("timezone", "Etc/GMT+12"),
        ("datestyle", "ISO, MDY"),
        ("intervalstyle", "postgres"),
        ("extra_float_digits", "1"),
        ("bytea_output", "hex"),
    ],
];

type Keys = Option<Vec<Vec<u8>>>;

/// The table is locked.
pub(super) async fn admit_build(
    context: &mut Context<'_>,
    table: &std::sync::Arc<Table>,
    index: &Index,
) -> Result<()> {
    let writer = {
        let mut binder = context.formula_binder();
        let row = binder.add_table(table, None);
        IndexWriter::new(&mut binder, &row, &Index { is_stale: false, ..index.clone() })?
    };
    let (access, direction, sees) =
        (Access::read(writer.inputs), Direction::Forward, Sees::Everything);
    let mut scan =
        Scan { index: table.rows, range: KeyRange::ALL, direction, access, sees, limit: None };
    let owner = context.restricted_to(context.catalog().owner(table.oid));
    while let batch @ [_, ..] = &owner.context.kv.scan(&mut scan).await.sql()?[..] {
        let changing = rows_with_new_keys(owner.context, table, &writer, batch).await?;
        if !changing.is_empty()
            && depend_on_settings(owner.context, table, &writer, &changing).await?
        {
            let message = format!(
                "index \"{}\" must be built again, and its function depends on the session's settings",
                index.name
            );
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(
                "An earlier release filled it. REINDEX it, in your application's time zone and other settings.",
            ));
        }
    }
    Ok(())
}

async fn rows_with_new_keys<'a>(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    rows: &'a [Pair],
) -> Result<Vec<(&'a Pair, Keys)>> {
    let (mut all, mut changing) = (Vec::new(), Vec::new());
    for row in rows {
        context.take_turns(WRITE_STEPS).await;
        all.push((row, keys_of(context, table, index, &row.0, &row.1)?));
    }
    let keys = Vec::from_iter(all.iter().flat_map(|it| &it.1).flatten());
    index.announce(context, keys.into_iter()).await?;
    for (row, keys) in all {
        // A row that the predicate leaves out may have had an entry.
        let mut is_new = keys.as_ref().is_none_or(Vec::is_empty);
        for key in keys.iter().flatten() {
            is_new = is_new || !index.has_entry(context, key, &row.0).await?;
        }
        changing.extend(is_new.then_some((row, keys)));
    }
    Ok(changing)
}

async fn depend_on_settings(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    rows: &[(&Pair, Keys)],
) -> Result<bool> {
    for settings in STRANGERS {
        let stranger = context.restricted_to(context.catalog().owner(table.oid));
        for name in stranger.context.session.custom_settings() {
            stranger.context.change_setting(&name, None, true)?;
        }
        for (name, value) in settings {
            stranger.context.change_setting(name, Some(value), true)?;
        }
        for (row, keys) in rows {
            stranger.context.take_turns(WRITE_STEPS).await;
            if keys_of(stranger.context, table, index, &row.0, &row.1)? != *keys {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
