//! What the directory knows, as it is stored, sent down the feed and kept in mirrors.

use std::sync::Arc;
use std::time::Duration;

use rookery_auth::{TokenHash, TokenId};
use rookery_backup::{
    Address, Branches, Hold, Placed, Replay, Retention, SetAsidePart, Signing, Source,
};
use rookery_cluster::Members;
use rookery_layout::{Account, PartitionId, Quota, TenantId, TenantNonce};
use rookery_partitioner::Explanation;
use rookery_runtime::format::Format;
use rookery_runtime::{CellId, NodeId, NodeInfo, UnixMicros};
use rookery_transaction::Tally;
use serde::{Deserialize, Serialize};

use crate::api::{AddressRange, RetirePolicy, Totals};
use crate::credentials::{Inheritance, Verifier};
use crate::directory::{Destination, NameOwnership};

/// How long the autopilot leaves a tenant as an operator has put it, unless it is switched on again.
const HOLD: Duration = Duration::from_secs(3600);

/// Until an operator sets another.
pub const CUSTOMER_QUOTA_DEFAULT: Totals =
    Totals { databases: 100, size_bytes: 1_000_000_000_000, tps: 10_000 };

/// No name that a customer can give has it.
const DROPPED_MARK: char = '~';

/// It is the same for all tenants that have had one URL.
pub type LoginKey = (TenantId, TenantNonce);

/// What a tenant is called while it is dropped (DROP-1).
pub fn dropped_name(name: &str, id: TenantId) -> String {
    format!("{name}{DROPPED_MARK}{id}")
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRecord {
    pub name: Arc<str>,
    pub id: TenantId,
    pub quota: Quota,
    pub customer: Option<Arc<str>>,
    /// Of its latest password.
    pub verifier: Verifier,
    /// [`TenantRecord::former_passwords`], and [`TenantRecord::inherited`].
    pub former_verifiers: Vec<Verifier>,
    /// The home comes first.
    pub partitions: Vec<PartitionRecord>,
    /// Its rows are on their way to a new scheme, which is too large to go down the feed.
    pub splitting: bool,
    /// Numbers its schemes. It is counted here, so that it grows in whichever cell the tenant is.
    pub schemes_ordered: u64,
    pub moves_done: u64,
    /// When an operator last moved or split it.
    pub ordered_at: UnixMicros,
    pub migration: Option<Box<CellMigration>>,
    pub backup_job: Option<Box<BackupJob>>,
}

/// A tenant's way from one cell to another, as each has it. The `offer` names the old cell, and
/// tells this passage from any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellMigration {
    /// The rest of the record is as it was when this directory gave the tenant up.
    Leaving { to: Destination, offer: NameOwnership },
    /// Some of its replicas may still be on `visitors`.
    Arriving { offer: NameOwnership, visitors: Vec<NodeInfo> },
}

/// What is to be done between a tenant and a backup, or why that could not be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupJob {
    /// `order` tells it from an earlier one, whose backup may lack later commits.
    Backup {
        order: u64,
        is_fresh: bool,
    },
    FailedBackup(String),
    /// Ordered by a build that took no holds.
    UnheldRestore {
        source: Source,
        partitions: usize,
    },
    FailedRestore(String),
    Restore {
        source: Source,
        partitions: usize,
        hold: Hold,
    },
    /// From format 5 on.
    RestoreSetAside(Vec<SetAsidePart>),
    /// Why its older backups could not be removed. From format 6 on.
    FailedPruning(String),
    /// From format 6 on.
    RestoreAt {
        source: Source,
        partitions: usize,
        hold: Hold,
        replay: Option<Replay>,
        /// The tenant whose name and logins it is to take, which is then dropped.
        replaces: Option<TenantId>,
    },
    /// It has gone on from older disks, and lets nobody in (WITNESS-2). From format 6 on.
    LacksArchivedCommits,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionRecord {
    pub id: PartitionId,
    /// The voters, as of its last finished move. In a split tenant, the first is meant to lead.
    pub replicas: Vec<NodeId>,
    /// Written before the move starts, so that whoever leads the directory next can finish it.
    pub moving: Option<Box<Move>>,
    /// Nodes that the move has been turned away from, or that a late order brought in. They may be voters.
    pub abandoned: Vec<NodeId>,
    /// When its last row left.
    pub retired_at: Option<UnixMicros>,
}

impl TenantRecord {
    #[cfg(test)]
    pub(crate) fn example(name: &str, id: u64, node: NodeId) -> TenantRecord {
        let home = PartitionRecord {
            id: PartitionId(id),
            replicas: vec![node],
            moving: None,
            abandoned: Vec::new(),
            retired_at: None,
        };
        TenantRecord {
            name: name.into(),
            id: TenantId(id),
            quota: Quota { size_bytes: 100 << 20, tps: 1 },
            customer: None,
            verifier: Verifier::default(),
            former_verifiers: Vec::new(),
            partitions: vec![home],
            splitting: false,
            schemes_ordered: 0,
            moves_done: 0,
            ordered_at: UnixMicros::default(),
            migration: None,
            backup_job: None,
        }
    }

    /// A new one for every tenant, so a name that was dropped and created again is told apart
    /// from its former self before any password is checked.
    pub fn user(&self) -> String {
        self.login_id().to_string()
    }

    /// The id in its URL. That is its own, unless it has taken another tenant's place.
    pub fn login_id(&self) -> TenantId {
        self.inherited(Inheritance::Login).next().unwrap_or(self.id)
    }

    pub(crate) fn login_key(&self) -> LoginKey {
        (self.login_id(), self.verifier.nonce())
    }

    /// The ids that it has noted so, the earliest first.
    pub(crate) fn inherited(&self, kind: Inheritance) -> impl Iterator<Item = TenantId> {
        self.former_verifiers.iter().filter_map(move |it| it.inherited(kind))
    }

    /// Its notes of [`Inheritance::Lineage`], with their dates.
    pub(crate) fn lost_lineages(&self) -> impl Iterator<Item = &Verifier> {
        self.former_verifiers.iter().filter(|it| it.inherited(Inheritance::Lineage).is_some())
    }

    /// The tenant whose archive has the last commits at its URL.
    pub(crate) fn latest_state(&self) -> TenantId {
        self.inherited(Inheritance::Successor).last().unwrap_or(self.id)
    }

    /// Whether its disks are from before its drop (BEHIND-4).
    pub(crate) fn has_ended_in_archive(&self) -> bool {
        self.inherited(Inheritance::Ended).next().is_some()
    }

    /// Oldest first.
    pub(crate) fn passwords(&self) -> Vec<Verifier> {
        self.former_passwords().chain([&self.verifier]).cloned().collect()
    }

    /// The other tenants that have had its URL, the latest last.
    pub(crate) fn other_states(&self) -> impl Iterator<Item = TenantId> {
        self.inherited(Inheritance::History).chain(self.inherited(Inheritance::Successor))
    }

    /// Of the passwords that have been replaced and not yet retired, oldest first.
    pub(crate) fn former_passwords(&self) -> impl Iterator<Item = &Verifier> {
        self.former_verifiers.iter().filter(|it| !it.is_note())
    }

    /// Whether it is only kept so that it can be brought back.
    pub fn is_dropped(&self) -> bool {
        self.name.contains(DROPPED_MARK)
    }

    /// All but what says which of its replicas lead.
    pub(crate) fn without_leaders(&self) -> TenantRecord {
        let mut record = TenantRecord { moves_done: 0, ..self.clone() };
        for PartitionRecord { replicas, moving, .. } in &mut record.partitions {
            replicas.sort_unstable();
            moving.take_if(|it| {
                it.voters.sort_unstable();
                it.voters == *replicas
            });
        }
        record
    }

    /// Its name, or the one that it had until it was dropped.
    pub fn given_name(&self) -> &str {
        self.name.split_once(DROPPED_MARK).map_or(&self.name, |(given, _)| given)
    }

    pub fn account(&self) -> Account {
        Account { tenant: self.id, nonce: self.verifier.nonce(), quota: self.quota }
    }

    pub fn home(&self) -> &PartitionRecord {
        &self.partitions[0]
    }

    pub fn serving(&self) -> impl Iterator<Item = &PartitionRecord> {
        self.partitions.iter().filter(|partition| partition.retired_at.is_none())
    }

    pub fn is_split(&self) -> bool {
        self.serving().nth(1).is_some()
    }

    pub fn retired(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions.iter().filter(|it| it.retired_at.is_some()).map(|it| it.id)
    }

    pub fn partition(&self, id: PartitionId) -> Option<&PartitionRecord> {
        self.partitions.iter().find(|partition| partition.id == id)
    }

    /// `None` for a tenant that is leaving. Its record is frozen, and names replicas that have gone.
    fn current(&self, id: PartitionId) -> Option<&PartitionRecord> {
        self.partition(id).filter(|_| self.leaving_for().is_none())
    }

    /// Whether `node` is meant to hold a replica both now and after any move.
    pub fn relies_on(&self, id: PartitionId, node: NodeId) -> bool {
        self.current(id)
            .is_some_and(|it| it.replicas.contains(&node) && it.destined().contains(&node))
    }

    /// Whether the record cannot account for a partition's having these members.
    pub fn disagrees(&self, id: PartitionId, members: &Members) -> bool {
        self.current(id).is_some_and(|it| it.disagrees(members))
    }

    pub fn partition_mut(&mut self, id: PartitionId) -> Option<&mut PartitionRecord> {
        self.partitions.iter_mut().find(|partition| partition.id == id)
    }

    pub fn moves_running(&self) -> usize {
        let moving = self.serving().filter(|it| it.moving.is_some()).count();
        usize::from(self.splitting) + usize::from(self.migration.is_some()) + moving
    }

    /// Whether it needs the steward even if all its nodes are well.
    pub fn is_restless(&self) -> bool {
        self.is_moving() || self.has_chore_to_do() || self.retired().next().is_some()
    }

    pub fn leaving_for(&self) -> Option<CellId> {
        match self.migration.as_deref()? {
            CellMigration::Leaving { to, .. } => Some(to.cell),
            CellMigration::Arriving { .. } => None,
        }
    }

    pub fn arriving_from(&self) -> Option<CellId> {
        match self.migration.as_deref()? {
            CellMigration::Arriving { offer, .. } => Some(offer.cell),
            CellMigration::Leaving { .. } => None,
        }
    }

    pub fn is_on_visitors(&self) -> bool {
        self.holders().any(|node| self.visitors().iter().any(|visitor| visitor.id == node))
    }

    /// The nodes of the cell that it is arriving from.
    pub fn visitors(&self) -> &[NodeInfo] {
        match self.migration.as_deref() {
            Some(CellMigration::Arriving { visitors, .. }) => visitors,
            _ => &[],
        }
    }

    /// Whether the autopilot must leave it alone.
    pub fn is_held(&self, now: UnixMicros) -> bool {
        self.ordered_at > now - HOLD
    }

    /// Whether it lacks some of its rows, and so must not be served.
    pub fn is_restoring(&self) -> bool {
        self.backup_job.as_deref().is_some_and(|it| {
            !matches!(
                it,
                BackupJob::Backup { .. }
                    | BackupJob::FailedBackup(_)
                    | BackupJob::FailedPruning(_)
                    | BackupJob::LacksArchivedCommits
            )
        })
    }

    /// The one that its restore has on a backup.
    pub fn hold(&self) -> Option<Hold> {
        self.held().map(|it| it.1)
    }

    /// The same, with that backup.
    pub fn held(&self) -> Option<(&Source, Hold)> {
        match self.backup_job.as_deref()? {
            BackupJob::Restore { source, hold, .. } | BackupJob::RestoreAt { source, hold, .. } => {
                Some((source, *hold))
            }
            _ => None,
        }
    }

    pub fn has_chore_to_do(&self) -> bool {
        self.backup_job.is_some() && self.failure().is_none() && self.pruning_failure().is_none()
    }

    pub fn lacks_archived_commits(&self) -> bool {
        self.backup_job.as_deref() == Some(&BackupJob::LacksArchivedCommits)
    }

    pub fn can_be_backed_up(&self) -> bool {
        !self.is_restoring() && !self.lacks_archived_commits()
    }

    pub fn pruning_failure(&self) -> Option<&str> {
        match self.backup_job.as_deref()? {
            BackupJob::FailedPruning(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn failure(&self) -> Option<&str> {
        match self.backup_job.as_deref()? {
            BackupJob::FailedBackup(reason) | BackupJob::FailedRestore(reason) => Some(reason),
            BackupJob::LacksArchivedCommits if self.has_ended_in_archive() => Some(
                "it has gone on from disks that are older than its drop, and is stopped; \
                 `rookery db drop NAME` ends it again, and `rookery db rewind NAME --to present` keeps it",
            ),
            BackupJob::LacksArchivedCommits => Some(
                "it has gone on from older disks, lacks commits that its archive has, and is stopped; \
                 `rookery db rewind NAME --to latest` brings those back, and `--to present` goes on without them",
            ),
            BackupJob::Backup { .. }
            | BackupJob::FailedPruning(_)
            | BackupJob::RestoreAt { .. }
            | BackupJob::UnheldRestore { .. }
            | BackupJob::Restore { .. }
            | BackupJob::RestoreSetAside(_) => None,
        }
    }

    pub fn is_moving(&self) -> bool {
        self.moves_running() > 0
    }

    /// A node for each replica that it may hold.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.partitions.iter().flat_map(PartitionRecord::holders)
    }
}

impl PartitionRecord {
    pub fn placed(&self) -> Placed {
        (self.id, self.holders().collect())
    }

    pub fn put_first(&mut self, leader: NodeId) {
        self.replicas.sort_by_key(|&node| node != leader);
    }

    /// The voters that it will have.
    pub fn destined(&self) -> &[NodeId] {
        self.moving.as_ref().map_or(&self.replicas, |moving| &moving.voters)
    }

    /// The nodes that may hold a replica.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        let voters = self.moving.iter().flat_map(|moving| &moving.voters).chain(&self.abandoned);
        self.replicas.iter().chain(voters.filter(|node| !self.replicas.contains(node))).copied()
    }

    pub fn disagrees(&self, members: &Members) -> bool {
        let is_complete = self.replicas.iter().all(|node| members.voters.contains(node));
        members.all().any(|member| self.holders().all(|holder| holder != member))
            || self.moving.is_none() && !is_complete
    }

    /// Starts a move, or gives the one that is under way another goal.
    pub fn steer(&mut self, to: Move) {
        let is_left = |node: &NodeId| !to.voters.contains(node) && !self.replicas.contains(node);
        self.abandoned = self.holders().filter(is_left).collect();
        self.moving = Some(Box::new(to));
    }
}

/// How a tenant came by its latest scheme. Like the scheme, it does not go down the feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Provenance {
    pub author: Author,
    /// `None` for a scheme that the cutter did not make.
    pub explanation: Option<Explanation>,
    /// The tenant's counters when the last row was in place.
    pub baseline: Option<Tally>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    Operator,
    /// With the time of the last order by an operator that it knew of.
    Autopilot {
        ordered_at: UnixMicros,
    },
}

/// Where a partition is going.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub voters: Vec<NodeId>,
    pub lead: Option<NodeId>,
}

/// One disk of the fleet. A machine whose disk was replaced is two members until repair is done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub info: NodeInfo,
    /// Larger for a member that registered later.
    pub arrival: u64,
    pub draining: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    pub hash: TokenHash,
    /// `None` for an operator's.
    pub customer: Option<Arc<str>>,
    pub read_only: bool,
    pub label: String,
    pub issued_at: UnixMicros,
}

impl TokenRecord {
    pub fn subject(&self) -> Subject {
        Subject::Token { customer: self.customer.clone(), id: self.hash.id() }
    }
}

/// All that a node knows of another cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRecord {
    pub id: CellId,
    /// A few of its nodes, in several zones.
    pub contacts: Vec<NodeInfo>,
}

/// Which cell's directory is the root. A later one is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Succession {
    /// How many roots were given up before it.
    pub count: u16,
    pub root: CellId,
}

impl Succession {
    pub fn among(records: &[Change]) -> Succession {
        let found = records.iter().find_map(|record| match record {
            Change::Succession(succession) => Some(*succession),
            _ => None,
        });
        found.unwrap_or_default()
    }
}

impl Default for Succession {
    fn default() -> Succession {
        Succession { count: 0, root: CellId::FIRST }
    }
}

/// What an operator has decided for the whole fleet, and every node must know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetSettings {
    /// The one that is in force, unless it is older than [`Format::BASE`].
    pub format: Format,
    pub backups: Option<BackupPolicy>,
}

impl FleetSettings {
    /// Without a schedule nothing would bound the archive, or the time that a restore takes.
    pub fn archives_logs(&self) -> bool {
        self.backups.as_ref().is_some_and(|it| it.period.is_some())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPolicy {
    pub root: Address,
    /// `None` if they are taken only on demand.
    pub period: Option<Duration>,
    pub keep: u32,
    /// Drawn once, to tell this cluster's backups from another's in the same place.
    pub cluster: u32,
}

impl BackupPolicy {
    /// A new policy's.
    pub const PERIOD_DEFAULT: Duration = Duration::from_secs(24 * 3600);

    /// As far back as the schedule alone would reach. Without one, as the default schedule would.
    pub fn retention(&self) -> Retention {
        let period = self.period.unwrap_or(BackupPolicy::PERIOD_DEFAULT);
        Retention { count: self.keep, age: period.saturating_mul(self.keep) }
    }
}

/// A change to the [`FleetSettings`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SettingsChange {
    /// Every node must require it already. An older one changes nothing.
    Format(Format),
    /// What is left out stays as it is. A period of zero is none.
    Backups { root: Option<Address>, period: Option<Duration>, keep: Option<u32> },
}

/// A place in the feed. Later changes have larger versions, and zero is before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    pub fn key(self) -> [u8; 8] {
        self.0.to_be_bytes()
    }
}

/// What a change is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    Tenant(Arc<str>),
    Member(NodeId),
    Token {
        customer: Option<Arc<str>>,
        id: TokenId,
    },
    Cell(CellId),
    FleetSettings,
    /// Of one customer, or of all that have none of their own.
    Quota(Option<Arc<str>>),
    Suspension(TenantId),
    RetirePolicy(TenantId),
    Branches,
    Succession,
    /// From format 13.
    AllowedAddresses(LoginKey),
    /// From format 16.
    Signing,
}

impl Subject {
    pub const MEMBER_PREFIX: &[u8] = b"m";
    /// Of the records that are written at the root alone, and that every other directory copies.
    pub const FLEET_WIDE_PREFIXES: &[&[u8]] =
        &[b"a", b"b", b"c", b"f", b"k", b"o", b"q", b"r", b"s"];

    pub fn is_fleet_wide(&self) -> bool {
        let key = self.key();
        Subject::FLEET_WIDE_PREFIXES.iter().any(|prefix| key.starts_with(prefix))
    }

    pub fn key(&self) -> Vec<u8> {
        match self {
            Subject::Tenant(name) => [b"t", name.as_bytes()].concat(),
            Subject::Member(id) => [Subject::MEMBER_PREFIX, &id.0.to_be_bytes()].concat(),
            Subject::Token { customer, id } => {
                [Subject::token_prefix(customer.as_deref()), id.0.to_be_bytes().into()].concat()
            }
            Subject::Cell(id) => [&b"c"[..], &id.0.to_be_bytes()].concat(),
            Subject::AllowedAddresses((tenant, nonce)) => {
                [&b"a"[..], &tenant.0.to_be_bytes(), &nonce.0].concat()
            }
            Subject::Branches => b"b".to_vec(),
            // Other cells copy it before the settings, with which it first comes.
            Subject::Signing => b"bs".to_vec(),
            Subject::FleetSettings => b"f".to_vec(),
            Subject::Succession => b"o".to_vec(),
            Subject::Quota(customer) => {
                [b"q", customer.as_deref().unwrap_or("").as_bytes()].concat()
            }
            Subject::RetirePolicy(tenant) => [&b"r"[..], &tenant.0.to_be_bytes()].concat(),
            Subject::Suspension(tenant) => [&b"s"[..], &tenant.0.to_be_bytes()].concat(),
        }
    }

    /// What the keys of one customer's tokens begin with, or of the operators'.
    pub fn token_prefix(customer: Option<&str>) -> Vec<u8> {
        [b"k", customer.unwrap_or_default().as_bytes(), b"\0"].concat()
    }
}

/// The whole new state of one subject, so applying a change twice does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Tenant(TenantRecord),
    Member(Member),
    Removed {
        subject: Subject,
        at: UnixMicros,
    },
    Token(TokenRecord),
    Cell(CellRecord),
    FleetSettings(FleetSettings),
    Quota {
        customer: Option<Arc<str>>,
        limit: Totals,
    },
    Suspension(TenantId),
    RetirePolicy(TenantId, RetirePolicy),
    Branches(Branches),
    Succession(Succession),
    /// From format 13. No list is empty.
    AllowedAddresses(LoginKey, Arc<[AddressRange]>),
    /// From format 16.
    Signing(Signing),
}

impl Change {
    pub fn subject(&self) -> Subject {
        match self {
            Change::Tenant(record) => Subject::Tenant(record.name.clone()),
            Change::Member(member) => Subject::Member(member.info.id),
            Change::Token(record) => record.subject(),
            Change::Removed { subject, .. } => subject.clone(),
            Change::Cell(cell) => Subject::Cell(cell.id),
            Change::Branches(_) => Subject::Branches,
            Change::Signing(_) => Subject::Signing,
            Change::FleetSettings(_) => Subject::FleetSettings,
            Change::Succession(_) => Subject::Succession,
            Change::Quota { customer, .. } => Subject::Quota(customer.clone()),
            Change::Suspension(tenant) => Subject::Suspension(*tenant),
            Change::RetirePolicy(tenant, _) => Subject::RetirePolicy(*tenant),
            Change::AllowedAddresses(login, _) => Subject::AllowedAddresses(*login),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_a_move_is_turned_away_from_still_counts_as_a_holder() {
        let to = |voters: [u64; 3]| Move { voters: voters.map(NodeId).into(), lead: None };
        let (id, replicas) = (PartitionId(1), to([1, 2, 3]).voters);
        let mut record =
            PartitionRecord { id, replicas, moving: None, abandoned: Vec::new(), retired_at: None };
        for goal in [[1, 2, 4], [1, 2, 5], [1, 2, 6], [1, 2, 5]] {
            record.steer(to(goal));
        }
        assert_eq!(Vec::from_iter(record.holders()), [1, 2, 3, 5, 6, 4].map(NodeId));
    }
}
