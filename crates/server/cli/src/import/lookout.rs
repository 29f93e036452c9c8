//! Taking a table out of the import's publication as soon as it loses its key (IMPORT-7).
//!
//! The source would refuse every UPDATE and DELETE of it. The import cannot go on after such a change anyway.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use postgres::Client;

use super::footprint::lacks_identity;
use super::source::{NAME, RELATIONS, Source};

const PAUSE: Duration = Duration::from_millis(200);

/// It looks on a thread of its own until it is dropped, since one table's copy can take hours.
pub struct Lookout {
    _until_dropped: Sender<()>,
}

impl Lookout {
    pub fn post(source: &mut Source) -> Result<Lookout> {
        release_keyless(&mut source.client, &source.slot)?;
        let (server, publication) = (source.server.clone(), source.slot.clone());
        let (_until_dropped, end) = mpsc::channel();
        thread::spawn(move || {
            let look = |client: Option<Client>| {
                let mut client = client.map_or_else(|| server.connect(), Ok)?;
                release_keyless(&mut client, &publication).map(|()| client)
            };
            let mut client = None;
            while end.recv_timeout(PAUSE) == Err(RecvTimeoutError::Timeout) {
                // The import itself tells of a source that is away.
                client = look(client).ok();
            }
        });
        Ok(Lookout { _until_dropped })
    }
}

fn release_keyless(client: &mut Client, publication: &str) -> Result<()> {
    let query = format!(
        "SELECT {NAME} FROM {RELATIONS} JOIN pg_publication_rel ON prrelid = c.oid
             JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $1 AND {}",
        lacks_identity()
    );
    for row in client.query(&query, &[&publication])? {
        let table: &str = row.get(0);
        client.batch_execute(&format!(
            "SET LOCAL synchronous_commit = local; ALTER PUBLICATION {publication} DROP TABLE {table}"
        ))?;
    }
    Ok(())
}
