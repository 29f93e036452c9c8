//! Drawing from sequences, which all live at the tenant's home.
//!
//! Draws share requests as commits share a flush: an anchor has one request out at a time, and those who come
//! meanwhile go together in the next. Each value is drawn while its statement waits for it, so values are in
//! the order of their draws. Only a sequence with a CACHE is drawn ahead, that many for each anchor.
//!
//! The home must show that it still leads (R1), which would take a second round trip. So an anchor without a replica of
//! the home asks one of its followers at the same time, as a *witness*.
//!
//! A statement that keeps drawing takes ever more values at a time, and gives the rest back when it
//! ends or reads on. So a bulk insert costs few round trips, and leaves a gap only if others drew meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, OptionFuture, select};
use rookery_budget::uncharged;
use rookery_kv::{self as kv, SequenceId, SequenceRule};
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use rookery_runtime::format::Format;
use rookery_runtime::panic::Mutex;
use rookery_transaction::Drawn;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::oneshot;

use crate::Coordinator;
use crate::repartition::replicas::NodeCall;
use crate::route::key_map::MapGeneration;
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;

/// A witness may be this much slower than the home.
const WITNESS_LAG_MAX: Duration = Duration::from_millis(5);
const SINGLE_DRAWS: u32 = 4;
const SPARE_VALUES_MAX: u32 = 1024;
const CACHED_SEQUENCES_MAX: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Draw {
    pub id: SequenceId,
    pub rule: SequenceRule,
    pub spare: u32,
}

/// What a transaction has drawn and registered. Builds of formats 6 and 7 send it, and nothing reads it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Draws {
    values: VecDeque<(SequenceId, Drawn)>,
    keys: Vec<(ByteBuf, MapGeneration)>,
}

type Outcome = kv::Result<Option<Drawn>>;

/// The answer to [`Request::UnconfirmedDraws`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    pub outcomes: Vec<Outcome>,
    pub term: u64,
    /// Each follower, with the word that shows this leader to lead.
    pub partners: Vec<(NodeId, u64)>,
}

/// What the transactions of one anchor share.
#[derive(Default)]
pub(crate) struct SharedDraws {
    /// One for each waiting transaction at most. It is `Some` while a request is out.
    waiting: Mutex<Option<Vec<Waiter>>>,
    cache: Mutex<Cache>,
    /// The follower of the home to ask next.
    witness: Mutex<Option<NodeId>>,
}

struct Waiter(Draw, oneshot::Sender<Outcome>);

#[derive(Default)]
struct Cache {
    values: BTreeMap<SequenceId, Drawn>,
    /// How often values were forgotten. Those that were on their way then must not be kept either.
    resets: u64,
}

/// The next of the values that were taken along.
fn next_spare(drawn: &mut Drawn, rule: &SequenceRule) -> Option<Drawn> {
    (drawn.rule == *rule && drawn.spare > 0).then(|| {
        (drawn.value, drawn.spare) = (drawn.value + rule.increment, drawn.spare - 1);
        *drawn
    })
}

impl SharedDraws {
    pub fn forget(&self, id: SequenceId) {
        let mut cache = self.cache.lock();
        cache.values.remove(&id);
        cache.resets += 1;
    }

    /// For values that have fallen below a ceiling, and so would each be locked at every partition.
    pub fn forget_streak(&self, streak: rookery_transaction::Streak) {
        self.cache.lock().values.retain(|_, drawn| drawn.streak != streak);
    }
}

impl Coordinator {
    /// For a sequence that allows `count` values to be drawn at a time.
    pub(crate) async fn draw_cached(
        self: &Arc<Self>,
        anchor: &Arc<CoordinatorState>,
        (id, rule): (SequenceId, &SequenceRule),
        count: u32,
    ) -> Outcome {
        let alone = |drawn| Drawn { spare: 0, ..drawn };
        let resets = {
            let mut cache = anchor.draws.cache.lock();
            if let Some(drawn) = cache.values.get_mut(&id).and_then(|it| next_spare(it, rule)) {
                return Ok(Some(alone(drawn)));
            }
            cache.resets
        };
        let drawn = self.draw(anchor, Draw { id, rule: *rule, spare: count - 1 }).await?;
        let mut cache = anchor.draws.cache.lock();
        if cache.values.len() >= CACHED_SEQUENCES_MAX {
            cache.values.clear();
        }
        if let Some(drawn) = drawn.filter(|_| cache.resets == resets) {
            uncharged(|| cache.values.insert(id, drawn));
        }
        Ok(drawn.map(alone))
    }

    async fn draw(self: &Arc<Self>, anchor: &Arc<CoordinatorState>, draw: Draw) -> Outcome {
        let home = anchor.leader.layout().home();
        let (sender, outcome) = oneshot::channel();
        let is_first = {
            let mut waiting = anchor.draws.waiting.lock();
            let is_first = waiting.is_none();
            uncharged(|| waiting.get_or_insert_default().push(Waiter(draw, sender)));
            is_first
        };
        if is_first {
            self.env.spawn(self.clone().keep_drawing(anchor.clone(), home));
        }
        outcome.await.unwrap_or(Err(kv::Error::LeaderLost))
    }

    async fn draw_before_a_witness(
        &self,
        shared: &SharedDraws,
        home: PartitionId,
        draws: Vec<Draw>,
    ) -> kv::Result<Vec<Outcome>> {
        let witness = *shared.witness.lock();
        let hearing = pin!(OptionFuture::from(witness.map(async |node| {
            let word = self.call_node::<Option<u64>>(node, &NodeCall::Witness(home)).await;
            Some((node, word.ok()??))
        })));
        let request = Request::UnconfirmedDraws(draws.clone());
        let (drawn, word) =
            match select(pin!(self.ask::<Unconfirmed>(home, &request)), hearing).await {
                Either::Left((drawn, hearing)) => {
                    (drawn?, self.env.timeout(WITNESS_LAG_MAX, hearing).await.ok().flatten())
                }
                Either::Right((word, drawing)) => (drawing.await?, word),
            };
        let Unconfirmed { outcomes, term, partners } = drawn;
        if word.flatten().is_some_and(|it| partners.contains(&it)) {
            return Ok(outcomes);
        }
        *shared.witness.lock() = partners.iter().map(|it| it.0).find(|&it| Some(it) != witness);
        match self.ask::<u64>(home, &Request::ConfirmedTerm).await? == term {
            true => Ok(outcomes),
            // Those values are skipped.
            false => self.ask(home, &Request::SequenceDraws(draws, None)).await,
        }
    }

    /// On a task of its own, since any of the statements may be cancelled.
    async fn keep_drawing(self: Arc<Self>, anchor: Arc<CoordinatorState>, home: PartitionId) {
        loop {
            let waiters = {
                let mut waiting = anchor.draws.waiting.lock();
                let mut waiters = waiting.take().unwrap_or_default();
                waiters.retain(|it| !it.1.is_closed());
                if waiters.is_empty() {
                    return;
                }
                *waiting = Some(Vec::new());
                waiters
            };
            let draws = waiters.iter().map(|it| it.0).collect();
            let outcomes = match self.cluster.witness(home) {
                None if self.format() >= Format::THIRTEEN => {
                    self.draw_before_a_witness(&anchor.draws, home, draws).await
                }
                word => self.ask(home, &Request::SequenceDraws(draws, word)).await,
            };
            let outcomes = outcomes.unwrap_or_else(|error| vec![Err(error); waiters.len()]);
            waiters.into_iter().zip(outcomes).for_each(|(it, outcome)| _ = it.1.send(outcome));
        }
    }
}

/// One statement's spare values, with how many it has used. A later one must not get them: it
/// would seem to have drawn before statements that had ended when it began.
#[derive(Default)]
pub(crate) struct Spares {
    values: BTreeMap<SequenceId, (Drawn, u32)>,
    are_stale: bool,
    /// How many more than one it had used before those went stale. A load draws as many for each batch.
    former_runs: BTreeMap<SequenceId, u32>,
}

impl Spares {
    /// The statement has seen something that another may have committed after drawing a later value.
    pub fn outdate(&mut self) {
        self.are_stale = true;
    }

    pub async fn draw(
        &mut self,
        (coordinator, anchor): (&Arc<Coordinator>, &Arc<CoordinatorState>),
        id: SequenceId,
        rule: &SequenceRule,
    ) -> Outcome {
        if std::mem::take(&mut self.are_stale) {
            self.former_runs = self.values.iter().map(|(&id, it)| (id, it.1)).collect();
            self.give_back(coordinator, anchor.leader.layout().home()).await;
        }
        let mut used = 0;
        if let Some((drawn, count)) = self.values.get_mut(&id) {
            *count = count.saturating_add(1);
            if let Some(drawn) = next_spare(drawn, rule) {
                return Ok(Some(drawn));
            }
            used = *count;
        }
        let run = self.former_runs.remove(&id).unwrap_or(used);
        let spare = if run < SINGLE_DRAWS { 0 } else { run.min(SPARE_VALUES_MAX) };
        let drawn = coordinator.draw(anchor, Draw { id, rule: *rule, spare }).await?;
        self.values.extend(drawn.map(|drawn| (id, (drawn, used))));
        Ok(drawn)
    }

    /// Makes a spare of the one value that was drawn, which nobody will hear of.
    pub fn take_back(&mut self, id: SequenceId, drawn: Drawn) {
        if let Some(value) = drawn.value.checked_sub(drawn.rule.increment) {
            self.values.insert(id, (Drawn { value, spare: drawn.spare + 1, ..drawn }, 0));
        }
    }

    /// If this fails, the sequence skips them.
    pub async fn give_back(&mut self, coordinator: &Coordinator, home: PartitionId) {
        for (id, (drawn, _)) in std::mem::take(&mut self.values) {
            if drawn.spare > 0 {
                coordinator.ask::<()>(home, &Request::SequenceGiveBack(id, drawn)).await.ok();
            }
        }
    }
}
