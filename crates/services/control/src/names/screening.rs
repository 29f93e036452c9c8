//! Telling the labels of other cells' tenants from made-up ones, however many are asked for.
//!
//! Labels are gathered for a moment, and put to each other cell in one message, which a contact answers from
//! its mirror. So a flood costs each cell a bounded number of messages, and crowds no real name out.
//! A cell that did not answer last time is still asked, but no label keeps its place to wait for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rookery_runtime::CellId;
use tokio::sync::{Semaphore, oneshot};

use super::{CELL_PATIENCE, Label};
use crate::cells::CellRequest;
use crate::node::agent::Agent;

const GATHERING: Duration = Duration::from_millis(5);
/// Half of the queries that a name server has in progress, so that a cell which is down holds up no known name.
const WAITING_MAX: usize = 1024;

type Batch = Vec<(Label, Option<oneshot::Sender<CellId>>)>;

pub struct Screening {
    gathered: Arc<Mutex<Batch>>,
    silent: Arc<Mutex<BTreeSet<CellId>>>,
    room: Semaphore,
}

impl Screening {
    pub fn new() -> Screening {
        Screening {
            gathered: Arc::default(),
            silent: Arc::default(),
            room: Semaphore::new(WAITING_MAX),
        }
    }

    /// The other cell that has a tenant with this label, if any says so.
    pub async fn cell_of(&self, label: Label, agent: &Arc<Agent>) -> Option<CellId> {
        if agent.is_alone() {
            return None;
        }
        let (_place, (sender, found)) = (self.room.try_acquire().ok()?, oneshot::channel());
        let is_first = {
            let mut gathered = self.gathered.lock();
            gathered.push((label, Some(sender)));
            gathered.len() == 1
        };
        if is_first {
            agent.cluster.env().spawn(screen(
                self.gathered.clone(),
                self.silent.clone(),
                agent.clone(),
            ));
        }
        found.await.ok()
    }
}

async fn screen(
    gathered: Arc<Mutex<Batch>>,
    silent: Arc<Mutex<BTreeSet<CellId>>>,
    agent: Arc<Agent>,
) {
    agent.cluster.env().sleep(GATHERING).await;
    let mut batch = std::mem::take(&mut *gathered.lock());
    let (request, agent) = (&CellRequest::Screen(batch.iter().map(|it| it.0).collect()), &agent);
    let mut answers = FuturesUnordered::new();
    let cells = BTreeSet::from_iter(agent.other_cells());
    let mut awaited = &cells - &*silent.lock();
    for cell in cells {
        answers.push(async move {
            (cell, agent.ask_cell::<Vec<bool>>(cell, request, CELL_PATIENCE).await)
        });
    }
    loop {
        if awaited.is_empty() {
            batch.clear();
        }
        let Some((cell, answer)) = answers.next().await else { return };
        awaited.remove(&cell);
        _ = if answer.is_ok() { silent.lock().remove(&cell) } else { silent.lock().insert(cell) };
        for ((_, asker), is_there) in batch.iter_mut().zip(answer.unwrap_or_default()) {
            if let Some(asker) = asker.take_if(|_| is_there) {
                _ = asker.send(cell);
            }
        }
    }
}
