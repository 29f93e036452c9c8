//! What a gateway asks of a leader, and what it hears back.
//!
//! A transaction is a series of [`Step`]s, one at a time. A step carries all that its statement
//! needs, because a leader remembers nothing of a session. Whatever need not be answered (BEGIN,
//! savepoints, closing a portal) rides on the next step, and a commit may ride on the last.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use rookery_layout::{Account, Declaration, LayoutVersion, PartitionId};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::{self, FormatError};
pub use rookery_sql::{DdlContinuation, Drawn};
use rookery_transaction::{CommitToken, GlobalTxnId, PasswordId, Timestamp};
use rookery_value::{Error, ErrorKind, Notice, Result, Text, Type};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::adoption::{Adoption, Version};
pub use crate::advisory::HeldLock;
use crate::hint::Hint;
use crate::replay_log::ReplayedStep;
use crate::rights::Login;
use crate::settings::Settings;
use crate::wire::{Column, Formats, Preface};
use rookery_coordinator::{Draws, MadeRows};

#[derive(Serialize, Deserialize)]
pub struct Request<A> {
    pub account: Account,
    pub action: A,
}

/// `S` is a [`Step`], or a reference to one for sending.
#[derive(Serialize, Deserialize)]
pub enum Action<S> {
    Step(S),
    /// Stops a step if it is running, and not yet committing. It may overtake its step, so the
    /// gateway repeats it until the step is answered. The reply is empty.
    Cancel(StepId),
    /// The reply is empty.
    Rollback(StepId),
    /// Gives up a transaction's locks since the savepoint at `depth`. Its next step's [`Backlog`] still
    /// rolls back that far or further, so this may be lost, and is ignored if it comes later. The reply is empty.
    Undo {
        transaction: StepId,
        last_step: StepId,
        depth: usize,
    },
    /// Answered with a `kv::Result<Verdict>`.
    Resolve(CommitToken),
    /// Frees a session's advisory locks. The reply is empty.
    Unlock {
        session: u64,
    },
    /// From the control plane: see [`crate::resolve_layout`].
    ResolveLayout(Declaration, Vec<PartitionId>),
    /// From the control plane: see [`crate::cut_by_workload`].
    Cut(rookery_partitioner::Goal),
    /// From the control plane: see [`crate::discard_leftovers`].
    DiscardLeftovers,
    /// From format 6 on.
    Channels(crate::channels::ChannelAction),
    /// Only builds up to format 11 send it, to have a leader elected. The reply is empty.
    Wake,
    /// From format 6, to the node that has a session's advisory locks. It is answered with those
    /// [`HeldLock`]s if their leader has handed over, and otherwise with none.
    ListMovedLocks {
        session: u64,
    },
    /// From format 6, to the successor. It is answered with whether the session now has them there too.
    AdoptLocks {
        session: u64,
        pid: i32,
        locks: Vec<HeldLock>,
    },
    /// From format 7: see [`crate::logins`].
    FindLogin {
        role: String,
        owner: String,
    },
    /// From format 9. Like [`Action::Cancel`], for `statement_timeout`. It does nothing once the deferred checks and triggers have begun.
    TimeOut(StepId),
    /// From format 9, for a split tenant: a step that commits, if at all, after this timestamp. It is answered with [`Reply::encode_at`].
    StepAfter(Timestamp, S),
    /// From format 13, to a tenant's home.
    Stream(crate::stream::StreamAsk),
    /// From format 15: a step of the backend's own, which this transaction waits for. It is answered as any step.
    StepApart(GlobalTxnId, S),
    /// From format 15: any other, for a session. See [`crate::rights`].
    For(Login, Box<Action<S>>),
    /// From format 15, to a tenant's home: see [`crate::rights::review`].
    Review(Vec<Login>),
    /// From format 16: a [`Action::StepAfter`] whose transaction has yet to adopt another. See [`crate::adoption`].
    Adopt(Box<Adoption>, Timestamp, S),
    /// From format 16, with the sender's witness: ends a transaction that has been adopted, if it is as it was (ADOPT-3).
    /// It is answered with whether it has.
    GiveUp(Version, Option<u64>),
}

/// A transaction goes by the id of its first step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StepId {
    /// Drawn at random for each connection.
    pub session: u64,
    pub number: u64,
}

impl StepId {
    /// For its budget. Sessions are random, so no two steps have the same.
    pub(crate) fn label(self) -> u64 {
        self.session.wrapping_add(self.number)
    }
}

/// Unique within a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PortalId(pub u64);

#[derive(Serialize, Deserialize)]
pub struct Step<'a> {
    pub id: StepId,
    /// `None` begins one.
    pub transaction: Option<StepId>,
    /// The transaction may yet be begun at another partition, if its first row is there.
    pub loose: bool,
    /// The version of the layout that the gateway has, and need not be sent.
    pub layout: Option<LayoutVersion>,
    /// The latest term that the gateway's own replica had seen when it sent the step.
    pub witness: Option<u64>,
    /// When its message had arrived, if that is known of a leader on the gateway's own node.
    #[serde(skip)]
    pub arrived_by: Option<rookery_transaction::RoundMark>,
    /// Its client's, which comes in [`Action::For`].
    #[serde(skip)]
    pub address: Option<std::net::IpAddr>,
    /// It comes in [`Action::Adopt`].
    #[serde(skip)]
    pub adoption: Option<Box<Adoption>>,
    /// It was running at a leader that was lost, and may have been the cause.
    pub is_resent: bool,
    /// The gateway will not send it again if its reply is lost: see [`crate::resend`].
    pub is_sent_once: bool,
    pub needs_consent: Need,
    /// For a transaction that began elsewhere and was adrift: see [`crate::replay_log`].
    pub replay_log: Vec<ReplayedStep>,
    #[serde(borrow)]
    pub session: SessionView<'a>,
    pub backlog: Backlog,
    #[serde(borrow)]
    pub work: Work<'a>,
    /// To be done next, for as long as all goes well: see [`crate::pipeline`].
    #[serde(borrow)]
    pub following: Vec<Work<'a>>,
    /// It applies only if the last of the work is reached.
    pub then: Then,
}

/// When a step must ask its gateway before it commits writes (B7).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// Its ticket is no gateway's.
    Never,
    IfLong,
    Always,
}

impl<'a> Step<'a> {
    /// One that begins a transaction and leaves it open, and has yet to be given its id.
    #[inline]
    pub fn new(session: SessionView<'a>, work: Work<'a>, following: Vec<Work<'a>>) -> Step<'a> {
        Step {
            id: StepId { session: 0, number: 0 },
            transaction: None,
            loose: false,
            layout: None,
            witness: None,
            arrived_by: None,
            address: None,
            adoption: None,
            is_resent: false,
            is_sent_once: false,
            needs_consent: Need::IfLong,
            replay_log: Vec::new(),
            session,
            backlog: Backlog::default(),
            work,
            following,
            then: Then::Stay,
        }
    }

    /// All that it is to do, in order.
    pub fn works(&self) -> impl Iterator<Item = &Work<'a>> {
        std::iter::once(&self.work).chain(&self.following)
    }

    /// The work that the reply's result is of.
    pub fn last_begun(&self, reply: &Reply) -> &Work<'a> {
        let position = reply.effects.finished.len().checked_sub(1);
        position.and_then(|position| self.following.get(position)).unwrap_or(&self.work)
    }
}

/// The session, as a statement sees it.
#[derive(Serialize, Deserialize)]
pub struct SessionView<'a> {
    pub database: &'a str,
    pub user: &'a str,
    /// The one that it logged in with. `None` once its client has gone, and only tidying is left.
    pub password: Option<PasswordId>,
    pub pid: i32,
    #[serde(borrow)]
    pub settings: Settings<&'a str>,
    /// Between BEGIN and COMMIT, or among other statements in one query.
    pub in_block: bool,
    /// Since the last Sync, the transaction has had a statement that the gateway ran by itself.
    pub follows_command: bool,
    pub drawn: Drawn,
    pub holds_locks: bool,
    /// The schema of its temporary relations, once it has set out to create one.
    pub temporary_schema: Option<&'a str>,
    pub transaction_start: UnixMicros,
    pub statement_start: UnixMicros,
}

/// What the client did to its transaction since the last step. Savepoints go by their depth.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// First, the writes since this savepoint are undone.
    pub rollback_to: Option<usize>,
    /// Then all savepoints but this many are released.
    pub savepoints_kept: usize,
    /// Then new ones are made, until there are this many.
    pub savepoints: usize,
    pub closed: Vec<PortalId>,
}

#[derive(Serialize, Deserialize)]
pub enum Work<'a> {
    Nothing,
    Describe {
        text: &'a str,
        declared: Vec<Option<Type>>,
    },
    Execute(#[serde(borrow)] Query<'a>, Output),
    /// Begins a query and sends no row yet. Any other statement is left alone.
    Open(#[serde(borrow)] Query<'a>, PortalId),
    /// More rows from a suspended portal.
    Fetch(Output),
    /// The next batch, after [`Progress::BatchFull`].
    Continue,
    /// After [`Progress::AwaitsCopyData`].
    Copy {
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
        last: bool,
    },
    ClaimIdempotencyKey(&'a str),
    /// With the number of times that it has failed.
    DdlContinuation(Box<DdlContinuation>, u32),
    /// Only builds of formats 6 and 7 send it, in a [`ReplayedStep`] that wrote. That is refused.
    Inherit(Box<Draws>),
    /// From format 6.
    ImportSnapshot(&'a str),
    /// Only a gateway of 0.3.0 sends it, in a [`ReplayedStep`], and is refused.
    Adopt(Box<MadeRows>),
    /// From format 13. A transaction's first: it has it read the snapshot at which a new slot begins.
    SnapshotForSlot,
}

#[derive(Serialize, Deserialize)]
pub struct Query<'a> {
    pub text: &'a str,
    pub declared: SmallVec<[Option<Type>; 8]>,
    #[serde(borrow)]
    pub arguments: Arguments<'a>,
    /// The [`shape`] that the client was told of, and will read the rows by.
    pub shape: Option<u64>,
}

pub type Encoded<'a> = Vec<Option<&'a serde_bytes::Bytes>>;

#[derive(Serialize, Deserialize)]
pub enum Arguments<'a> {
    /// As they came in a Bind message.
    Bound(#[serde(borrow)] Encoded<'a>, Formats),
    /// Literals that were lifted out of `original`, which runs instead if they do not fit.
    Lifted { literals: Encoded<'a>, original: &'a str },
    /// The one row of this query, for `EXECUTE name (...)`.
    Selected(&'a str),
    /// From format 5. These arguments, for a prepared statement whose literals have been read before.
    Prepared(Box<Reading>, #[serde(borrow)] Box<Arguments<'a>>),
    /// From format 5. Those of a Bind message, with the settings at that time, which have since changed.
    BoundUnder(Settings, #[serde(borrow)] Box<Arguments<'a>>),
}

impl<'a> Arguments<'a> {
    /// The settings at the time of their Bind, if those may have changed since.
    pub fn bound_under(&self) -> Option<&Settings> {
        match self {
            Arguments::Prepared(_, inner) => inner.bound_under(),
            Arguments::BoundUnder(settings, _) => Some(settings),
            _ => None,
        }
    }

    pub(crate) fn labels(&self) -> Option<&str> {
        let Arguments::Prepared(reading, _) = self else { return None };
        reading.settings.explicit(crate::settings::LABELS)
    }

    /// Without what says how to read them.
    pub fn bare(&self) -> &Arguments<'a> {
        match self {
            Arguments::Prepared(_, inner) | Arguments::BoundUnder(_, inner) => inner.bare(),
            bare => bare,
        }
    }
}

/// How a prepared statement's literals were read, of which some may depend on the time or on a setting.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reading {
    pub settings: Settings,
    pub transaction_start: UnixMicros,
    /// [`rookery_sql::Prepared::basis`], if it is known.
    pub basis: Option<u64>,
}

/// From format 5. The name of a [`Change`] that is no setting's: the last statement's literals were read
/// by the session as it was then, and the value is their basis. From format 9, a space and its labels may follow.
const LITERALS_READ: &str = "rookery.literals_read";

impl Effects {
    pub(crate) fn note_reading(&mut self, basis: u64, labels: Option<&str>) {
        let value = labels.map_or_else(|| basis.to_string(), |labels| format!("{basis} {labels}"));
        self.settings.retain(|change| change.name != LITERALS_READ);
        self.settings.push(Change {
            name: LITERALS_READ.to_owned(),
            value: Some(value),
            local: true,
        });
    }

    /// See [`crate::settings::PINNED_ROLES`].
    pub(crate) fn pin_role(&mut self, pin: &str, value: String) {
        self.settings.retain(|change| change.name != pin);
        self.settings.push(Change { name: pin.to_owned(), value: Some(value), local: false });
    }

    /// B8.
    pub(crate) fn rolls_back(&self) -> bool {
        matches!(self.sequel.as_deref(), Some(DdlContinuation::Resume(it)) if it.rolls_back)
    }

    pub(crate) fn changes_settings(&self) -> bool {
        self.settings.iter().any(|change| change.name != LITERALS_READ)
    }

    /// The basis and the labels of a new [`Reading`]. Call it before looking at the settings.
    pub fn take_reading(&mut self) -> Option<(u64, Option<String>)> {
        let place = self.settings.iter().position(|change| change.name == LITERALS_READ)?;
        let value = self.settings.remove(place).value?;
        let mut parts = value.splitn(2, ' ');
        Some((parts.next()?.parse().ok()?, parts.next().map(String::from)))
    }
}

/// Which rows the client wants, and how.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Output {
    /// Where the rest wait, if the limit is reached.
    pub portal: PortalId,
    pub limit: Option<u64>,
    pub formats: Formats,
    pub preface: Preface,
    /// For MOVE: rows are counted and not sent.
    pub skip: bool,
}

impl Output {
    /// The `limit` of a cursor with SCROLL or WITH HOLD, which takes all its rows when it is declared.
    pub const HELD: u64 = u64::MAX;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Then {
    Stay,
    /// End the transaction, which was begun only to read the catalog.
    Leave,
    /// Commit, if the work completes and its reply fits a receipt. Otherwise stay, as must a
    /// transaction that has written and has no ticket, or whose step was slow or changed advisory
    /// locks. So only [`Reply::fate`] says whether it has committed.
    Commit(Option<CommitToken>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    /// Whole messages, for the client.
    #[serde(skip)]
    pub wire: Bytes,
    pub result: Result<Progress>,
    pub fate: TxnOutcome,
    pub effects: Effects,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Progress {
    Done {
        tag: Text,
        rows: u64,
    },
    Suspended {
        rows: u64,
    },
    BatchFull,
    AwaitsCopyData,
    Described(Description),
    /// Only builds of formats 6 and 7 send it, for a transaction that has written.
    Adrift(Box<(Progress, Draws)>),
    /// Only a leader of 0.3.0 sends it, for a transaction that has written. The gateway [takes that off](Reply::tie_writes_to_anchor).
    Made(Box<(Progress, MadeRows)>),
    /// From format 13, for [`Work::SnapshotForSlot`], with the id by which others can import it.
    Snapshot(Box<(rookery_coordinator::StreamSnapshot, u128)>),
    /// From format 16, for a transaction that could go on elsewhere. The gateway [takes that off](Reply::take_adoption).
    Adoptable(Box<Progress>, Box<Adoption>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub parameters: Vec<Type>,
    pub columns: Option<Vec<Column>>,
}

/// What has become of the transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TxnOutcome {
    Open,
    Committed,
    RolledBack,
    /// It tried to commit. Resolve its ticket.
    Unknown,
    /// Nothing was done, and it should be begun at this partition.
    Elsewhere(PartitionId),
}

/// What a statement did to its session.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Effects {
    /// The statement's text made no sense, which PostgreSQL would have said in answer to Parse or Bind.
    pub rejected: bool,
    /// The gateway should not try it again, say because it waited for its tenant's share in vain.
    pub refused: bool,
    /// If it committed, it may hold its locks, that of its ticket's lane too, a moment longer.
    /// If its commit failed, it may hold them for as long as one of its partitions is down.
    pub lingers: bool,
    /// It has needed no partition in particular so far, so its next step may begin it again at another partition.
    pub is_relocatable: bool,
    /// Whether the transaction has run a statement that PostgreSQL would not have committed at once.
    pub has_run_statement: bool,
    /// If its first row was at another partition: how to go straight there next time.
    pub hint: Option<Box<Hint>>,
    pub notices: Vec<Notice>,
    pub settings: Vec<Change>,
    pub drawn: Option<Drawn>,
    /// Whether the session now holds advisory locks, if it does or did.
    pub holds_locks: Option<bool>,
    /// To be sent back once the transaction has committed, or at once if it was rolled back (B8).
    pub sequel: Option<Box<DdlContinuation>>,
    /// The statements of the step that came before this one.
    pub finished: Vec<Finished>,
}

/// A statement that succeeded, and was not the last of its step.
#[derive(Debug, Serialize, Deserialize)]
pub struct Finished {
    /// How many of the reply's messages are its own.
    pub wire_bytes: usize,
    pub notices: Vec<Notice>,
    pub tag: Text,
    pub took: Duration,
}

/// A call of `set_config`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub name: String,
    pub value: Option<String>,
    pub local: bool,
}

/// What became of a ticket.
#[derive(Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// With the encoded [`Reply`] that was lost.
    Committed(Bytes),
    Aborted,
    Expired,
}

impl Reply {
    /// The transaction is over, and nothing of it was applied.
    pub fn failure(error: Error) -> Reply {
        let (wire, effects) = Default::default();
        Reply { wire, result: Err(error), fate: TxnOutcome::RolledBack, effects }
    }

    pub fn elsewhere(partition: PartitionId) -> Reply {
        let error = rookery_sql::kv_error(rookery_kv::Error::StaleLayout);
        Reply { fate: TxnOutcome::Elsewhere(partition), ..Reply::failure(error) }
    }

    /// Appends the reply to its messages, followed by their length, so that rows are not copied.
    pub fn append_to(&self, wire: &mut Vec<u8>) {
        let wire_bytes = wire.len() as u32;
        format::append(wire, self);
        wire.put_u32(wire_bytes);
    }

    pub fn encode(mut self) -> Bytes {
        let mut wire = std::mem::take(&mut self.wire).into();
        self.append_to(&mut wire);
        wire.into()
    }

    /// Followed by its leader's clock.
    pub fn encode_at(self, clock: Timestamp) -> Bytes {
        let mut bytes = Vec::from(self.encode());
        bytes.put_u64(clock.0);
        bytes.into()
    }

    /// Takes that off again.
    pub fn take_clock(bytes: &mut Bytes) -> Option<Timestamp> {
        let (rest, &clock) = bytes.split_last_chunk()?;
        bytes.truncate(rest.len());
        Some(Timestamp(u64::from_be_bytes(clock)))
    }

    pub fn decode(mut bytes: Bytes) -> Result<Reply, FormatError> {
        let (rest, wire_bytes) = bytes.split_last_chunk().ok_or(FormatError::Malformed)?;
        let wire_bytes = u32::from_be_bytes(*wire_bytes) as usize;
        let reply = format::decode(rest.get(wire_bytes..).ok_or(FormatError::Malformed)?)?;
        bytes.truncate(wire_bytes);
        Ok(Reply { wire: bytes, ..reply })
    }
}

impl From<Error> for Reply {
    fn from(error: Error) -> Reply {
        Reply::failure(error)
    }
}

/// Begins the context of an error in the value of a parameter.
pub(crate) const IN_PARAMETER: &str = "parameter $";

/// PostgreSQL would have said so in answer to Bind.
pub fn is_fault_of_bind(error: &Error) -> bool {
    error.is(ErrorKind::ChangeOfShape)
        || error.context.as_ref().is_some_and(|it| it.starts_with(IN_PARAMETER))
}

/// A digest of a result's columns, to tell whether a change of schema has changed them.
pub fn shape(columns: &[Column]) -> u64 {
    let mut hasher = rustc_hash::FxHasher::default();
    for column in columns {
        (&column.name, column.ty.oid(), column.typmod).hash(&mut hasher);
    }
    hasher.finish()
}
