//! Dropping the temporary objects that a backup had to keep, as the end of their sessions would have.
//!
//! A backup copies rows under their keys, so it keeps a temporary type that a table's key needs.
//! To drop that rewrites the table, which takes a transaction in the restored database.
//!
//! What cannot be dropped is made permanent before anyone is let in. No session will end and take it
//! along, so clients would go on writing to its columns, and the next backup would leave those out.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Cluster;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::{Caller, NodeId, ServiceId, format};
use rookery_sql::Leftover;
use rookery_transaction::{CommitToken, GlobalTxnId, Leader};
use rookery_value::{Error, SqlState};

use crate::Backend;
use crate::protocol::{
    Action, Arguments, Need, Output, PortalId, Query, Reply, Request, SessionView, Step, StepId,
    Then, TxnOutcome, Work,
};
use crate::wire::Preface;

const SEARCH_MAX: Duration = Duration::from_secs(10);

/// From any node, once a restored tenant has all its rows. An error says in one line why
/// something has stayed. `None` means that it should be tried again.
pub async fn discard_leftovers(
    cluster: &Cluster,
    account: Account,
    home: PartitionId,
    hints: &[NodeId],
) -> Option<Result<(), String>> {
    let request = format::encode(&Request { account, action: Action::<()>::DiscardLeftovers });
    let reply = cluster.call(home, hints, ServiceId::Backend, request.into(), SEARCH_MAX).await;
    format::decode(&reply.ok()?.1).ok()?
}

async fn leftover_schemas(leader: &Arc<Leader>, account: Account) -> Option<Vec<Leftover>> {
    leader.await_schema().await.ok()?;
    let mut transaction = leader.begin(Some(account)).ok()?;
    let schemas = rookery_sql::leftover_schemas(&mut transaction).await.ok()?;
    transaction.confirm().await.ok()?;
    Some(schemas)
}

impl Backend {
    pub(crate) async fn discard_leftovers(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        mut account: Account,
    ) -> Option<Result<(), String>> {
        let mut listing = Box::pin(leftover_schemas(leader, account));
        let schemas = match self.examine(account, listing.as_mut()).await {
            Ok(schemas) => schemas?,
            Err(bug) => return Some(Err(bug)),
        };
        // The rows were within their size, but those that lose their key are given a longer one.
        account.quota.size_bytes = account.quota.size_bytes.saturating_mul(2);
        let mut kept = Vec::new();
        for Leftover { name, permanent_name } in &schemas {
            let discard = self.step_in(name, "DISCARD TEMP");
            if let Err(error) = self.commit_step(leader, caller, account, discard).await? {
                let rename = format!("ALTER SCHEMA {name} RENAME TO {permanent_name}");
                self.commit_step(leader, caller, account, self.step_in(name, &rename))
                    .await?
                    .ok()?;
                kept.push(format!("{permanent_name}: {}", error.message));
            }
        }
        Some(if kept.is_empty() { Ok(()) } else { Err(kept.join("; ")) })
    }

    /// `None` means that it should be tried again.
    async fn commit_step(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        step: Step<'_>,
    ) -> Option<Result<(), Error>> {
        match self.take_own_step(leader, caller, account, &step, None).await.result {
            Err(error) if is_passing(error.state) => None,
            result => Some(result.map(drop)),
        }
    }

    /// Takes an [`Backend::own_step`]. It has committed if it succeeds, and leaves no lock either way.
    pub(crate) async fn take_own_step(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        step: &Step<'_>,
        awaited_by: Option<GlobalTxnId>,
    ) -> Reply {
        let reply = Box::pin(self.answer_step(leader, caller, &account, step, awaited_by)).await;
        drop((self.withdraw(step.id), self.open_txns.take_locks(step.id.session)));
        if reply.result.is_ok() && reply.fate != TxnOutcome::Committed {
            return Error::internal("a transaction of one step did not end with it").into();
        }
        reply
    }

    /// One statement, of a session that has this temporary schema.
    fn step_in<'a>(&self, schema: &'a str, text: &'a str) -> Step<'a> {
        let arguments = Arguments::Bound(Vec::new(), Default::default());
        let query = Query { text, declared: Default::default(), arguments, shape: None };
        let output = Output {
            portal: PortalId(0),
            limit: None,
            formats: Default::default(),
            preface: Preface::Nothing,
            skip: false,
        };
        self.own_step(Some(schema), Work::Execute(query, output))
    }

    /// A transaction of one step, of no client's session.
    pub(crate) fn own_step<'a>(
        &self,
        temporary_schema: Option<&'a str>,
        work: Work<'a>,
    ) -> Step<'a> {
        let (session, now) = (self.env.random_u64(), self.env.wall_clock());
        Step {
            id: StepId { session, number: 0 },
            transaction: None,
            loose: false,
            layout: None,
            witness: None,
            arrived_by: None,
            address: None,
            adoption: None,
            is_resent: false,
            is_sent_once: false,
            needs_consent: Need::Never,
            replay_log: Vec::new(),
            session: SessionView {
                database: "",
                user: "",
                password: None,
                pid: 0,
                settings: Default::default(),
                in_block: false,
                follows_command: false,
                drawn: Default::default(),
                holds_locks: false,
                temporary_schema,
                transaction_start: now,
                statement_start: now,
            },
            backlog: Default::default(),
            work,
            following: Vec::new(),
            // Nobody resolves it: the next try sees in the catalog whether this one committed.
            then: Then::Commit(Some(CommitToken {
                gateway: session,
                lane: 0,
                sequence: 0,
                issued: now,
            })),
        }
    }
}

/// A lost leader, a conflict, or a node that is short of something just now.
pub(crate) fn is_passing(state: SqlState) -> bool {
    ["08", "40", "53000", "57"].iter().any(|prefix| state.as_str().starts_with(prefix))
}
