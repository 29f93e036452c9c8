//! A gateway's word of a rollback to a savepoint may be lost, repeated or late. The story plays the gateway.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rookery_backend::protocol::{
    Action, Arguments, Backlog, Need, Output, PortalId, Query, Reply, Request, SessionView, Step,
    StepId, Then, TxnOutcome, Work,
};
use rookery_backend::wire::Preface;
use rookery_layout::{Account, PartitionId, Quota, TenantId};
use rookery_runtime::{Env, ServiceId, format};
use rookery_transaction::CommitToken;

use super::inside::once;
use super::split;
use super::unlocked::connect;
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::Cut;

struct Gateway {
    fleet: Arc<Fleet>,
    home: PartitionId,
    last_step: StepId,
}

impl Gateway {
    fn transaction(&self) -> StepId {
        StepId { number: 1, ..self.last_step }
    }

    async fn call(&self, action: Action<Step<'_>>) -> Bytes {
        let (home, (machine, leader)) = (self.home, self.fleet.leader_of(self.home).unwrap());
        let quota = Quota { size_bytes: 1 << 30, tps: 1000 };
        let account = Account { tenant: TenantId(home.0), nonce: leader.tenant().unwrap(), quota };
        let (at, request) = (self.fleet.id(machine), format::encode(&Request { account, action }));
        let reply = self.fleet.on(3, move |node| async move {
            node.cluster.call_at(at, home, ServiceId::Backend, request.into()).await
        });
        reply.await.unwrap().unwrap()
    }

    async fn undo(&self, number: u64, depth: usize) {
        let last_step = StepId { number, ..self.last_step };
        self.call(Action::Undo { transaction: self.transaction(), last_step, depth }).await;
    }

    async fn step(&mut self, backlog: Backlog, text: &str, commits: bool) {
        self.last_step.number += 1;
        let (id, now) = (self.last_step, self.fleet.node(3).unwrap().process.wall_clock());
        let arguments = Arguments::Bound(Vec::new(), Default::default());
        let query = Query { text, declared: Default::default(), arguments, shape: None };
        let (portal, formats, preface) = (PortalId(0), Default::default(), Preface::Nothing);
        let ticket = CommitToken { gateway: id.session, lane: 0, sequence: 0, issued: now };
        let step = Step {
            id,
            transaction: Some(self.transaction()).filter(|&it| it != id),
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
                in_block: true,
                follows_command: false,
                drawn: Default::default(),
                holds_locks: false,
                temporary_schema: None,
                transaction_start: now,
                statement_start: now,
            },
            backlog,
            work: Work::Execute(
                query,
                Output { portal, limit: None, formats, preface, skip: false },
            ),
            following: Vec::new(),
            then: if commits { Then::Commit(Some(ticket)) } else { Then::Stay },
        };
        let Reply { result, fate, .. } =
            Reply::decode(self.call(Action::Step(step)).await).unwrap();
        result.unwrap();
        assert_eq!(fate, if commits { TxnOutcome::Committed } else { TxnOutcome::Open });
    }
}

#[test]
fn an_undo_that_is_lost_repeated_or_late_undoes_nothing_else() {
    const JOBS: &str =
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 40)";
    let delete = |tens: u32| format!("DELETE FROM jobs WHERE id >= {tens}1 AND id <= {tens}9");
    let backlog = |rollback_to, savepoints_kept, savepoints| Backlog {
        rollback_to,
        savepoints_kept,
        savepoints,
        closed: Vec::new(),
    };
    for (is_split, repeats) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        once((Workload::Sql, 0), async move |fleet| {
            let mut owner = connect(&fleet, 3, JOBS).await;
            if is_split {
                split(&fleet, Cut::by_row(vec![0, 1, 2])).await;
            }
            assert_eq!(owner.count("jobs").await, Some(40));
            let (home, last_step) =
                (fleet.stack.partitions(0)[0], StepId { session: 7, number: 0 });
            let mut gateway = Gateway { fleet: fleet.clone(), home, last_step };
            gateway.step(backlog(None, 0, 0), &delete(0), false).await;
            gateway.step(backlog(None, 0, 1), &delete(1), false).await;
            gateway.step(backlog(None, 1, 2), &delete(2), false).await;
            for _ in 0..repeats {
                gateway.undo(3, 1).await;
                gateway.undo(3, 0).await;
            }
            gateway.step(backlog(Some(0), 1, 2), &delete(3), false).await;
            gateway.undo(3, 1).await;
            gateway.undo(3, 0).await;
            gateway.step(backlog(None, 2, 2), "SELECT", true).await;
            gateway.undo(5, 0).await;
            fleet.outside.sleep(Duration::from_secs(1)).await;
            let left =
                owner.query("SELECT id / 10, count(*) FROM jobs GROUP BY 1 ORDER BY 1", false);
            let left = left.await.unwrap().concat().into_iter().flatten();
            assert_eq!(Vec::from_iter(left), ["1", "10", "2", "10", "3", "1", "4", "1"]);
            owner.run_script("DROP TABLE jobs").await.unwrap();
        });
    }
}
