//! What a move asks of its partitions' leaders: inside the home's transactions, and from its builder.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{PartitionId, Transition};
use rookery_runtime::NodeId;
use rookery_runtime::format::Retired;
use rookery_transaction::{
    FileStep, Fill, FillPart, Leader, LocalTransaction, ShadowStep, Shadowing, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::Coordinator;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};
use crate::two_phase::participant::reply;
use crate::two_phase::site::CoordinatorState;

/// Why a build before format 12 cannot move rows beside this one, nor this one beside it.
pub const NEEDS_UPGRADE: &str = "no rows can be moved in the middle of an upgrade; restart every \
    node on the new build, and run `rookery fleet upgrade`";

/// What a move's transaction asks of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    Enter,
    Step(ShadowStep),
    Changes(Retired),
    ChangedKeys(Retired),
    CountChangedKeys(Retired),
    CountShadowRows(Retired),
    CountShadowBytes(Retired),
    Rows(Retired),
    Has(Retired),
    StillHas(Retired),
    Assign(Retired),
    TakePrefixed(Retired),
    Pieces(Retired),
    AssignPieces(Retired),
    /// Only a build before format 12 sends it, and is refused.
    Begin(Shadowing, Arc<Transition>),
    Presences(Retired),
    KeysUnder(Retired),
    Hashes(Retired),
    /// From format 12, like the rest.
    Pin,
    LogEnd,
    HandOver(Handover),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    /// With how often the partition has been salvaged.
    Entered(Option<Shadowing>, u64),
    Changes(Retired),
    Keys(Retired),
    Counts(Retired),
    Rows(Retired),
    Has(Retired),
    Taken(Retired),
    Presences(Retired),
    Sifted(Retired),
    Hashes(Retired),
    Pinned(PinEntry),
    LogEnd(u64),
    Differs(IndexId),
}

/// One partition's part in the commit that changes the layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// Where the builder's last batch has left it.
    pub filled: Shadowing,
    /// These get the rows of their shadows, or none.
    pub replaced: Vec<IndexId>,
    /// The rows of a small move.
    pub leaving: Vec<FillPart>,
    pub arriving: Vec<FillPart>,
}

/// An entry at which each replica keeps its view for a moment.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PinEntry {
    pub partition: PartitionId,
    pub id: u64,
    pub leader: NodeId,
    /// Those that may be read (PIN-1).
    pub voters: Vec<NodeId>,
}

/// From a builder. Each is refused with [`kv::Error::StaleLayout`] once the move is over.
#[derive(Serialize, Deserialize)]
pub(crate) enum BuilderAsk {
    /// To the home, which pins all sources at one cut. It may keep their gates closed for so long.
    Cut(Shadowing, Duration),
    Pin(Shadowing),
    Close(Timestamp),
    LogEnd(Shadowing),
    /// For the last entries, which its followers have yet to apply.
    Log {
        at: Shadowing,
        after: u64,
        through: Option<u64>,
    },
    Fill {
        fill: Fill,
        has_new_rows: bool,
    },
    /// From format 13.
    FillFile(Shadowing, FileStep),
}

impl From<Ask> for Op {
    fn from(ask: Ask) -> Op {
        Op::Move(Box::new(ask))
    }
}

impl Ask {
    pub async fn answer(self, at: &mut LocalTransaction, me: NodeId) -> kv::Result<Reply> {
        let leader = at.leader().clone();
        Ok(match self {
            Ask::Enter => {
                // SHADOW-6. An earlier build then tries to begin again, and hears why it cannot.
                let entered = at.enter_move().await?.filter(|it| !it.is_earlier());
                Reply::Entered(entered, leader.state().applied.salvages())
            }
            Ask::Step(step @ (ShadowStep::Begin(_) | ShadowStep::Abandon)) => {
                at.set_shadow_step(&step);
                Reply::Done
            }
            Ask::Step(_) | Ask::Begin(..) => return Err(kv::Error::TooLarge(NEEDS_UPGRADE.into())),
            Ask::Pin => Reply::Pinned(pin(&leader, me).await?),
            Ask::LogEnd => Reply::LogEnd(leader.state().applied.index),
            Ask::HandOver(Handover { filled, replaced, leaving, arriving }) => {
                if leader.state().shadowing != Some(filled) {
                    return Err(kv::Error::StaleLayout); // MOVE-3
                }
                at.set_shadow_step(&ShadowStep::Promote(replaced));
                if leaving.is_empty() && arriving.is_empty() {
                    return Ok(Reply::Done);
                }
                at.exchange_rows(leaving, arriving).await?.map_or(Reply::Done, Reply::Differs)
            }
        })
    }
}

async fn pin(leader: &Leader, me: NodeId) -> kv::Result<PinEntry> {
    let (id, voters) = try_join(leader.propose_checksum(), leader.sound_voters()).await?;
    Ok(PinEntry { partition: leader.partition(), id, leader: me, voters })
}

/// What the one true leader has applied, if the move is still under way.
async fn log_end(leader: &Leader, at: Shadowing) -> kv::Result<u64> {
    let is_moving = || leader.state().shadowing.is_some_and(|it| it.is_same_move(at));
    if !is_moving() {
        leader.await_rows().await?;
    }
    leader.confirm().await?;
    is_moving().then(|| leader.state().applied.index).ok_or(kv::Error::StaleLayout)
}

impl BuilderAsk {
    pub async fn answer(
        self,
        coordinator: &Arc<Coordinator>,
        site: &Arc<CoordinatorState>,
        sender: NodeId,
    ) -> Bytes {
        let (leader, me) = (&site.leader, coordinator.me());
        match self {
            BuilderAsk::Log { at, after, through } => {
                reply(coordinator.read_log(leader.partition(), at, after, through).await)
            }
            BuilderAsk::LogEnd(at) => reply(log_end(leader, at).await),
            // A leader that is handing over needs a lull.
            _ if leader.is_draining() => reply(Err::<(), _>(kv::Error::LeaderLost)),
            BuilderAsk::Cut(at, closure) => reply(coordinator.cut(site, at, closure).await),
            BuilderAsk::Pin(at) => {
                reply(async { log_end(leader, at).await.and(pin(leader, me).await) }.await)
            }
            BuilderAsk::Close(timestamp) => reply(leader.close(timestamp).await),
            BuilderAsk::Fill { fill, has_new_rows } => {
                let (began, cost) =
                    (coordinator.env.now(), super::shadows::cost_bytes(&fill.parts));
                let filled = leader.fill(fill, has_new_rows).await;
                // The builder's node has paid for reading them. A replay is never held back.
                if has_new_rows && sender != me {
                    coordinator.cluster.rest_after_copying(began, cost).await;
                }
                reply(filled)
            }
            BuilderAsk::FillFile(at, step) => {
                let began = coordinator.env.now();
                let cost = if let FileStep::Piece(_, piece) = &step { piece.len() } else { 0 };
                let filled = leader.fill_file(at, step).await;
                if cost > 0 && sender != me {
                    coordinator.cluster.rest_after_copying(began, cost).await;
                }
                reply(filled)
            }
        }
    }
}

impl Coordinator {
    /// BUILD-1. Any entry is a cut of a whole tenant. A split one's writers pause for about two commits.
    async fn cut(
        self: &Arc<Self>,
        site: &Arc<CoordinatorState>,
        at: Shadowing,
        closure: Duration,
    ) -> kv::Result<Vec<PinEntry>> {
        log_end(&site.leader, at).await?;
        if site.leader.layout().is_whole() {
            return Ok(vec![pin(&site.leader, self.me()).await?]);
        }
        let cell = self.own_party(site).await?.enrol();
        let mut branches = cell.branches.lock().await;
        let (all, mut pins) = (branches.layout.partitions(), Vec::new());
        // Leaders are found and woken before any commit waits for them.
        branches.broadcast(&all, Op::Flush).await?;
        if branches.broadcast(&all, Op::CloseGate(closure)).await?.iter().all(Answer::is_true) {
            for reply in branches.ask_all(&all, Ask::Pin).await? {
                let Reply::Pinned(pin) = reply else { unreachable!("it was asked for") };
                pins.push(pin);
            }
        }
        let has_held = branches.broadcast(&all, Op::ReopenGate).await?.iter().all(Answer::is_true);
        if has_held && !pins.is_empty() { Ok(pins) } else { Err(kv::Error::LockTimeout) }
    }
}

impl Branches {
    pub async fn ask_all(&mut self, all: &[PartitionId], ask: Ask) -> kv::Result<Vec<Reply>> {
        self.ask_each(all.iter().map(|&it| (it, ask.clone())).collect()).await
    }

    pub async fn ask_each(&mut self, asks: Vec<(PartitionId, Ask)>) -> kv::Result<Vec<Reply>> {
        let answers = self.call_each(asks.into_iter().map(|it| (it.0, it.1.into())).collect());
        let reply = |answer| match answer {
            Answer::Move(reply) => *reply,
            _ => unreachable!("a move asked"),
        };
        Ok(answers.await?.into_iter().map(reply).collect())
    }
}
