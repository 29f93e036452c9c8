//! `rookery db drop`, `undrop` and `list --dropped`.

use anyhow::{Result, bail, ensure};
use jiff::Timestamp;
use rookery_control::api::{Database, Dropped, DroppedDatabase};
use serde_json::json;
use ureq::http::{Method, StatusCode};

use crate::client::{self, Client};
use crate::output::{Output, or_dash, size, table};

pub fn list(client: &Client) -> Result<Output> {
    let dropped: Vec<DroppedDatabase> = client.get(&["dropped"])?;
    let time = |seconds| or_dash(Timestamp::from_second(seconds).ok());
    let row = |it: &DroppedDatabase| {
        let Database { name, id, .. } = it.database.clone();
        [
            name,
            id,
            size(it.held_bytes),
            time(it.dropped_unix_seconds),
            time(it.expires_unix_seconds),
        ]
    };
    let text = table(["NAME", "ID", "ROWS", "DROPPED", "KEPT UNTIL"], dropped.iter().map(row));
    Ok(Output::new(&dropped, text))
}

/// A drop is never sent twice: someone may have brought the database back in between.
pub fn drop_database(client: &Client, name: &str) -> Result<Output> {
    match client.call_once::<Database>(Method::DELETE, &["databases", name]) {
        Ok(_) => {}
        Err(lost @ client::Error::Lost(_)) => {
            let databases: Vec<Database> = client.get(&["databases"])?;
            ensure!(databases.iter().all(|database| database.name != name), lost);
        }
        Err(error) => return Err(error.into()),
    }
    Ok(Output::new(&json!({ "name": name }), format!("dropped {name}")))
}

/// Fails, with the database gone, if its rows may remain somewhere until an operator sees to that.
pub fn purge_wholly(client: &Client, name: &str, id: Option<String>) -> Result<Output> {
    let purged @ Dropped { remains, pending, .. } = &purge(client, name, id)?;
    let where_left = [&remains[..], pending].concat().join(". ");
    ensure!(remains.is_empty(), "{name} is purged, but its rows may remain on disk. {where_left}");
    let but = if pending.is_empty() { "" } else { ", but some of it may still be on disk. " };
    Ok(Output::new(purged, format!("purged {name}{but}{where_left}")))
}

pub fn purge(client: &Client, name: &str, id: Option<String>) -> Result<Dropped> {
    let id = match id {
        Some(id) => id,
        None => id_to_purge(client, name)?,
    };
    Ok(client.call_for(&id, Method::DELETE, &["databases", name], "?purge=true")?)
}

fn id_to_purge(client: &Client, name: &str) -> Result<String> {
    match client.get::<Database>(&["databases", name, "state"]) {
        Err(error) if error.has_status(StatusCode::NOT_FOUND) => {}
        found => return Ok(found?.id),
    }
    let mut ids = ids_of_dropped(client, name)?;
    if ids.len() > 1 {
        bail!(
            "{} dropped databases had that name; give --id, one of {}",
            ids.len(),
            ids.join(", ")
        );
    }
    // It is sent even if there is none, for the audit log, and then fits no database.
    Ok(ids.pop().unwrap_or_default())
}

pub fn undrop(client: &Client, name: &str, id: Option<String>) -> Result<Output> {
    let id = match id {
        Some(id) => id,
        None => ids_of_dropped(client, name)?.pop().unwrap_or_default(),
    };
    let back: Database = client.call_for(&id, Method::POST, &["databases", name, "undrop"], "")?;
    Ok(Output::new(&back, format!("{name} is back, at the same URL")))
}

/// The latest comes last.
fn ids_of_dropped(client: &Client, name: &str) -> Result<Vec<String>> {
    let dropped: Vec<DroppedDatabase> = client.get_where(&["dropped"], [("name", name)])?;
    Ok(dropped.into_iter().map(|it| it.database.id).collect())
}
