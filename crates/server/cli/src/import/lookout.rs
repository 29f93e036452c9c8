//! Giving a published table another identity as soon as it loses its key (IMPORT-7).
//!
//! Until then the source refuses every UPDATE and DELETE of it.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use postgres::Client;

use super::source::Source;

const PAUSE: Duration = Duration::from_millis(200);

/// It looks on a thread of its own until it is dropped, since one table's copy can take hours.
pub struct Lookout(Option<(Sender<()>, JoinHandle<()>)>);

impl Lookout {
    pub fn post(source: &mut Source) -> Result<Lookout> {
        source.replace_lost_keys()?;
        let (server, slot) = (source.server.clone(), source.slot.clone());
        let (until_dropped, end) = mpsc::channel();
        let thread = thread::spawn(move || {
            let look = |client: Option<Client>| {
                let client = client.map_or_else(|| server.connect(), Ok)?;
                let mut source = Source {
                    early_schemas: Vec::new(),
                    server: &server,
                    client,
                    slot: slot.clone(),
                    usual_path: String::new(),
                };
                source.replace_lost_keys().map(|()| source.client)
            };
            let mut client = None;
            while end.recv_timeout(PAUSE) == Err(RecvTimeoutError::Timeout) {
                // The import itself tells of a source that is away.
                client = look(client).ok();
            }
        });
        Ok(Lookout(Some((until_dropped, thread))))
    }
}

/// It changes the import's note at the source, which only one may do at a time.
impl Drop for Lookout {
    fn drop(&mut self) {
        let (until_dropped, thread) = self.0.take().expect("it is dropped once");
        drop(until_dropped);
        _ = thread.join();
    }
}
