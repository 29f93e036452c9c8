//! Every wait of a statement ends, for a true reason, and heeds its timeout until the commit begins.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::poll_fn;
use futures::join;
use parking_lot::Mutex;
use rookery_backend::survey::{Extent, Interruption, SurveyQuestion, SurveyRequest};
use rookery_budget::Budget;
use rookery_control::api::{Cut, SplitDatabase};
use rookery_layout::PartitionId;
use rookery_runtime::{Env, ServiceId, format};
use tokio::io::{AsyncRead, DuplexStream, ReadBuf, ReadHalf};
use tokio_postgres::{AsyncMessage, Client, NoTls, SimpleQueryMessage};

use super::{STREAM_BYTES, SqlStack, name, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Stack;
use crate::world::{Process, World};

mod readers;
mod sessions;

const MACHINES: usize = 6;
const ROWS: usize = 40;

/// One tenant, with a table `t (id, v)`.
struct Story {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

impl Story {
    async fn found(&self) {
        let Story { fleet, stack } = self;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        stack.control(fleet, |it| async move { it.autopilot(Some(false)).await.unwrap() }).await;
        let script = format!(
            "CREATE TABLE t (id int PRIMARY KEY, v int); \
             INSERT INTO t SELECT generate_series(1, {ROWS}), 0"
        );
        self.log_in(0).await.batch_execute(&script).await.unwrap();
    }

    async fn log_in(&self, machine: usize) -> Client {
        let listing = &self.stack.listing;
        listing.log_in(&self.fleet, &listing.credentials(0), machine).await.unwrap()
    }

    /// Also returns the budget of the session, which is the one that its connection is polled on.
    async fn log_in_and_find_budget(&self, machine: usize) -> (Client, Budget) {
        let (listing, found) = (&self.stack.listing, Arc::new(Mutex::new(None)));
        let (near, far) = tokio::io::duplex(STREAM_BYTES);
        let (reader, writer) = tokio::io::split(far);
        let far = tokio::io::join(BudgetFinder(reader, found.clone()), writer);
        listing.serve(&self.fleet, machine, far).unwrap();
        let (client, traffic) = listing.credentials(0).connect_raw(near, NoTls).await.unwrap();
        self.fleet.outside.spawn(async { drop(traffic.await) });
        client.batch_execute("SELECT").await.unwrap();
        (client, found.lock().take().unwrap())
    }

    /// "ok", the SQLSTATE of its error, or "no answer" if that takes over `seconds`.
    async fn within(&self, seconds: u64, client: &Client, script: &str) -> String {
        let answer = client.batch_execute(script);
        match self.fleet.outside.timeout(Duration::from_secs(seconds), answer).await {
            Ok(Ok(())) => "ok".into(),
            Ok(Err(error)) => error.code().map_or("closed", |state| state.code()).into(),
            Err(_) => "no answer".into(),
        }
    }

    async fn rest(&self, millis: u64) {
        self.fleet.outside.sleep(Duration::from_millis(millis)).await;
    }

    fn home(&self) -> PartitionId {
        self.stack.partitions(0)[0]
    }

    async fn holders(&self, partition: PartitionId) -> Vec<usize> {
        let voters = self.fleet.insist("find the voters", || voters_of(&self.fleet, partition));
        voters.await.into_iter().map(|voter| self.fleet.machine_of(voter).unwrap()).collect()
    }

    async fn lead(&self, partition: PartitionId, machine: usize) {
        let Story { fleet, stack } = self;
        let lead = || stack.reshape(fleet, partition, vec![fleet.id(machine)], None);
        fleet.insist("move the lead", lead).await;
    }

    /// In two. Returns the ids of the rows at the home, and at the other partition.
    async fn split(&self) -> [Vec<usize>; 2] {
        let Story { fleet, stack } = self;
        let order = stack.control(fleet, |it| async move {
            it.split_database(&name(0), SplitDatabase { partitions: 2, by: Cut::Hash }).await
        });
        order.await.unwrap().unwrap();
        fleet.insist("split", || stack.settled(fleet, 0)).await;
        let (client, mut ids) = (self.log_in(0).await, [Vec::new(), Vec::new()]);
        for id in 1..=ROWS {
            let explain = format!("EXPLAIN ANALYZE SELECT * FROM t WHERE id = {id}");
            let plan = text(&client, &explain);
            let is_at_home = plan.await.contains(&format!("of 2 ({})", self.home().0));
            ids[usize::from(!is_at_home)].push(id);
        }
        assert!(ids.iter().all(|ids| ids.len() >= 8));
        ids
    }

    /// Returns the home's leader, and two machines whose loss takes only the other partition down.
    async fn part_the_leaders(&self) -> (usize, [usize; 2]) {
        let other = self.stack.partitions(0)[1];
        let (home, mut others) = (self.holders(self.home()).await, self.holders(other).await);
        others.sort_by_key(|machine| home.contains(machine));
        let doomed = [others[0], others[1]];
        assert!(!home.contains(&doomed[0]));
        let spared = *home.iter().find(|machine| !doomed.contains(machine)).unwrap();
        self.lead(self.home(), spared).await;
        self.lead(other, doomed[0]).await;
        (spared, doomed)
    }

    /// Returns a machine with no replica, and two whose loss takes the home down, its leader first.
    async fn outsider_and_majority(&self) -> (usize, [usize; 2]) {
        let holders = self.holders(self.home()).await;
        self.lead(self.home(), holders[0]).await;
        (self.fleet.machines().find(|it| !holders.contains(it)).unwrap(), [holders[0], holders[1]])
    }

    /// Its gateway will send the next step to a leader that never answers, and then find no other.
    async fn lose_unnoticed(&self, client: &Client, [leader, follower]: [usize; 2]) {
        client.batch_execute("TABLE t").await.unwrap();
        self.fleet.node(leader).unwrap().process.set_paused(true);
        self.fleet.crash(follower);
    }

    /// As `pg_cancel_backend` or `pg_terminate_backend` would ask, if it had a leader to run at.
    async fn interrupt(&self, machine: usize, pid: i32, how: Interruption) {
        let control = self.stack.listing.nodes.lock()[&machine].control.clone();
        let tenant = control.tenants().get(&name(0)).unwrap().account.tenant;
        let question = SurveyQuestion::Interrupt(pid, how);
        let request = format::encode(&SurveyRequest { tenant, question, extent: Extent::Node });
        let interrupt = self.fleet.on(machine, |node| async move {
            let network = node.cluster.network();
            network.call(network.me(), ServiceId::Survey, request.into()).await
        });
        interrupt.await.unwrap().unwrap();
    }

    /// At the home, as a commit does that takes so long.
    fn occupy_the_gate(&self, duration: Duration) {
        let (machine, leader) = self.fleet.leader_of(self.home()).unwrap();
        let node = self.fleet.node(machine).unwrap();
        node.process.clone().run(async move {
            let (_transaction, anchor_guard) = leader.anchor(None).await.unwrap();
            anchor_guard.pass_gate().await.unwrap();
            node.process.sleep(duration).await;
        });
    }

    /// A session that has read row `id` and is trying to give way to one that updates it, in vain,
    /// since the home's gate does not empty for a minute.
    async fn while_a_reader_cannot_give_way(&self, id: usize, story: impl AsyncFnOnce(&Client)) {
        self.occupy_the_gate(Duration::from_secs(60));
        let (reader, writer) = (self.log_in(0).await, self.log_in(1).await);
        reader.batch_execute(&format!("BEGIN; SELECT v FROM t WHERE id = {id}")).await.unwrap();
        let update = format!("BEGIN; UPDATE t SET v = 1 WHERE id = {id}");
        let reading = async {
            self.rest(2000).await;
            story(&reader).await;
        };
        assert_eq!(join!(self.within(10, &writer, &update), reading).0, "ok");
    }
}

struct BudgetFinder(ReadHalf<DuplexStream>, Arc<Mutex<Option<Budget>>>);

impl AsyncRead for BudgetFinder {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        *self.1.lock() = Budget::current();
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

async fn text(client: &Client, query: &str) -> String {
    let messages = client.simple_query(query).await.unwrap();
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    Vec::from_iter(rows).join("\n")
}

fn play<F: Future<Output = ()> + 'static>(story: impl Fn(Story) -> F) {
    play_on(SqlStack::new(1, MACHINES), story);
}

fn play_on<F: Future<Output = ()> + 'static>(stack: SqlStack, story: impl Fn(Story) -> F) {
    let world = World::new(0);
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let founder = Story { fleet: fleet.clone(), stack: stack.clone() };
    world.block_on(&outside, async move { founder.found().await });
    world.block_on(&outside, story(Story { fleet: fleet.clone(), stack }));
    run::end(&fleet);
}

#[test]
fn a_reader_that_ends_while_it_gives_way_takes_its_locks_along() {
    play(async |it| {
        let [here, _] = it.split().await;
        let leave = async |reader: &Client| reader.batch_execute("ROLLBACK").await.unwrap();
        it.while_a_reader_cannot_give_way(here[0], leave).await;
    });
}

#[test]
fn a_reader_that_is_giving_way_heeds_its_timeout() {
    play(async |it| {
        let [here, _] = it.split().await;
        it.while_a_reader_cannot_give_way(here[0], async |reader| {
            let script = "SET statement_timeout = '1s'; SELECT count(*) FROM t";
            assert_eq!(it.within(5, reader, script).await, "57014");
        })
        .await;
    });
}

#[test]
fn a_reader_gives_way_however_long_a_commit_takes() {
    play(async |it| {
        let [here, _] = it.split().await;
        let committing = async {
            for _ in 0..200 {
                it.occupy_the_gate(Duration::from_secs(1));
                it.rest(100).await;
            }
        };
        let story = async {
            let (reader, writer) = (it.log_in(0).await, it.log_in(1).await);
            let read = format!("SELECT v FROM t WHERE id = {}", here[0]);
            reader.batch_execute(&format!("BEGIN; {read}")).await.unwrap();
            let update = format!("UPDATE t SET v = 1 WHERE id = {}", here[0]);
            assert_eq!(it.within(10, &writer, &update).await, "ok");
            assert_eq!(text(&reader, &read).await, "0");
        };
        join!(committing, story);
    });
}

#[test]
fn a_query_heeds_its_timeout_at_a_former_leader() {
    play(async |it| {
        let (outsider, [_, heir]) = it.outsider_and_majority().await;
        let client = it.log_in(outsider).await;
        client.batch_execute("SET statement_timeout = '20s'; BEGIN READ ONLY").await.unwrap();
        let moving = async {
            it.rest(500).await;
            it.lead(it.home(), heir).await;
        };
        let query = it.within(22, &client, "SELECT pg_sleep(600) FROM t");
        assert_eq!(join!(query, moving).0, "57014");
    });
}

#[test]
fn a_statement_heeds_its_timeout_behind_a_fence() {
    play(async |it| {
        let client = it.log_in(0).await;
        client.batch_execute("SET statement_timeout = '1s'").await.unwrap();
        let (machine, leader) = it.fleet.leader_of(it.home()).unwrap();
        let node = it.fleet.node(machine).unwrap();
        node.process.clone().run(async move {
            let mut mover = leader.begin(None).unwrap();
            mover.raise_fence(Duration::ZERO, false).await.unwrap();
            node.process.sleep(Duration::from_secs(60)).await;
        });
        it.rest(100).await;
        assert_eq!(it.within(2, &client, "TABLE t").await, "57014");
    });
}

#[test]
fn a_commit_that_waits_at_a_closed_gate_can_be_stopped_and_leaves_nothing() {
    for is_split in [false, true] {
        play(|it| async move {
            if is_split {
                it.split().await;
            }
            let (client, other) = (it.log_in(0).await, it.log_in(1).await);
            let pid = text(&client, "SELECT pg_backend_pid()").await;
            for partition in it.stack.partitions(0) {
                it.holders(partition).await;
                let (machine, leader) = it.fleet.leader_of(partition).unwrap();
                let node = it.fleet.node(machine).unwrap();
                node.process.clone().run(async move {
                    let (mut reader, closure) =
                        (leader.begin(None).unwrap(), Duration::from_secs(10));
                    assert!(reader.close_gate(closure).await.unwrap());
                    node.process.sleep(closure).await;
                });
            }
            it.rest(100).await;
            client.batch_execute("SET statement_timeout = '1s'").await.unwrap();
            assert_eq!(it.within(2, &client, "UPDATE t SET v = 1").await, "57014");
            client.batch_execute("RESET statement_timeout").await.unwrap();
            for (function, state) in [("cancel", "57014"), ("terminate", "57P01")] {
                client.batch_execute("BEGIN; UPDATE t SET v = 1").await.unwrap();
                let stopping = async {
                    it.rest(500).await;
                    text(&other, &format!("SELECT pg_{function}_backend({pid})")).await
                };
                assert_eq!(join!(it.within(2, &client, "COMMIT"), stopping).0, state);
            }
            it.rest(10_000).await;
            assert_eq!(text(&other, "SELECT sum(v) FROM t").await, "0");
        });
    }
}

#[test]
fn advisory_locks_go_with_their_session_while_the_leader_drains() {
    play(async |it| {
        let (holder, heir) = (it.log_in(0).await, it.log_in(1).await);
        holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
        let (machine, leader) = it.fleet.leader_of(it.home()).unwrap();
        let node = it.fleet.node(machine).unwrap();
        node.process.clone().run(async move {
            let _draining = leader.drain();
            node.process.sleep(Duration::from_secs(8)).await;
        });
        it.rest(100).await;
        drop(holder);
        it.rest(10_000).await;
        assert_eq!(text(&heir, "SELECT pg_try_advisory_lock(1)").await, "t");
    });
}

#[test]
fn a_commit_that_is_stuck_at_one_partition_holds_up_no_later_one_of_its_gateway() {
    play(async |it| {
        let [here, there] = it.split().await;
        let (spared, doomed) = it.part_the_leaders().await;
        let (first, second) = (it.log_in(spared).await, it.log_in(spared).await);
        let update = |id: usize| format!("UPDATE t SET v = v + 1 WHERE id = {id}");
        let script = format!("BEGIN; {}; {}", update(here[0]), update(there[0]));
        first.batch_execute(&script).await.unwrap();
        doomed.into_iter().for_each(|machine| it.fleet.crash(machine));
        it.rest(3000).await;
        assert_eq!(it.within(5, &first, "COMMIT").await, "40001");
        // More than it takes for a lane that only rests to be used again.
        for _ in 0..200 {
            assert_eq!(it.within(5, &second, &update(here[1])).await, "ok");
        }
    });
}

#[test]
fn a_long_wait_for_a_lock_outlasts_its_holders_commit_across_partitions() {
    play(async |it| {
        let [here, there] = it.split().await;
        it.fleet.wires.set_round_trip(Some(Duration::from_millis(50)));
        let (holder, waiter) = (it.log_in(0).await, it.log_in(1).await);
        let update = |id: usize| format!("UPDATE t SET v = v + 1 WHERE id = {id};");
        let script = format!("BEGIN; {} {}", update(here[0]), update(there[0]));
        holder.batch_execute(&script).await.unwrap();
        waiter.batch_execute(&format!("BEGIN; {}", update(here[1]))).await.unwrap();
        let committing = async {
            it.rest(12_000).await;
            holder.batch_execute("COMMIT").await.unwrap();
        };
        let update = update(here[0]);
        assert_eq!(join!(it.within(20, &waiter, &update), committing).0, "ok");
    });
}

#[test]
fn a_query_that_loses_its_leader_for_good_has_no_unknown_outcome() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let (patient, hasty) = (it.log_in(outsider).await, it.log_in(outsider).await);
        hasty.batch_execute("SET statement_timeout = '3s'").await.unwrap();
        let crashing = async {
            it.rest(500).await;
            doomed.into_iter().for_each(|machine| it.fleet.crash(machine));
        };
        let query = "/* report */ WITH a AS (TABLE t) SELECT pg_sleep(2) FROM a";
        let answers = join!(it.within(15, &patient, query), it.within(5, &hasty, query), crashing);
        assert_eq!(answers.0, "40001");
        // It gets that too if it is sent again to the other node that has died.
        assert!(["57014", "40001"].contains(&&*answers.1), "{answers:?}");
    });
}

/// No leader says that it takes long, so a ticket could not be settled by refusing consent.
#[test]
fn a_query_whose_leader_never_answers_has_no_unknown_outcome() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let client = it.log_in(outsider).await;
        it.lose_unnoticed(&client, doomed).await;
        let query = "/* report */ WITH a AS (TABLE t) SELECT FROM a";
        assert_eq!(it.within(15, &client, query).await, "40001");
    });
}

#[test]
fn a_lone_write_that_has_waited_long_for_a_lock_has_no_unknown_outcome() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let (holder, waiter) = (it.log_in(outsider).await, it.log_in(outsider).await);
        holder.batch_execute("BEGIN; UPDATE t SET v = 2").await.unwrap();
        let crashing = async {
            it.rest(500).await;
            doomed.into_iter().for_each(|machine| it.fleet.crash(machine));
        };
        assert_eq!(join!(it.within(15, &waiter, "UPDATE t SET v = 3"), crashing).0, "40001");
    });
}

#[test]
fn a_lone_write_that_is_sent_again_to_a_dead_node_has_no_unknown_outcome() {
    play(async |it| {
        let (outsider, [leader, follower]) = it.outsider_and_majority().await;
        let (holder, waiter) = (it.log_in(outsider).await, it.log_in(outsider).await);
        holder.batch_execute("BEGIN; UPDATE t SET v = 2").await.unwrap();
        let crashing = async {
            it.rest(500).await;
            it.fleet.node(follower).unwrap().process.set_paused(true);
            it.fleet.crash(leader);
            it.fleet.wires.reset(leader, outsider);
        };
        assert_eq!(join!(it.within(15, &waiter, "UPDATE t SET v = 3"), crashing).0, "40001");
    });
}

#[test]
fn a_lone_write_heeds_its_timeout_though_its_leader_never_answers() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let client = it.log_in(outsider).await;
        client.batch_execute("SET statement_timeout = '3s'").await.unwrap();
        it.lose_unnoticed(&client, doomed).await;
        assert_eq!(it.within(5, &client, "UPDATE t SET v = 3").await, "57014");
    });
}

#[test]
fn a_cancelled_write_that_may_have_committed_says_so_and_only_a_commit_waits_on() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let (lone, block) = (it.log_in(outsider).await, it.log_in(outsider).await);
        block.batch_execute("BEGIN; INSERT INTO t VALUES (0, 0)").await.unwrap();
        let mut pids = Vec::new();
        for client in [&lone, &block] {
            pids.push(text(client, "SELECT pg_backend_pid()").await.parse().unwrap());
        }
        it.lose_unnoticed(&lone, doomed).await;
        let cancelling = async {
            it.rest(2000).await;
            for pid in pids {
                it.interrupt(outsider, pid, Interruption::Cancel).await;
            }
        };
        let update = it.within(8, &lone, "UPDATE t SET v = 3");
        let answers = join!(update, it.within(25, &block, "COMMIT"), cancelling);
        assert_eq!((&*answers.0, &*answers.1), ("40003", "no answer"));
    });
}

#[test]
fn the_commit_of_a_transaction_that_only_read_has_no_unknown_outcome() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let client = it.log_in(outsider).await;
        client.batch_execute("BEGIN").await.unwrap();
        it.lose_unnoticed(&client, doomed).await;
        assert_eq!(it.within(5, &client, "COMMIT").await, "40001");
    });
}

/// The link breaks at every stage of the notice, the asking and the commit.
#[test]
fn a_write_that_needs_consent_is_applied_just_as_often_as_it_succeeds() {
    play(async |it| {
        let (outsider, [leader, _]) = it.outsider_and_majority().await;
        it.fleet.wires.set_round_trip(Some(Duration::from_millis(20)));
        let (client, mut successes) = (it.log_in(outsider).await, 0);
        for timeout in ["0", "1min"] {
            client.batch_execute(&format!("SET statement_timeout = '{timeout}'")).await.unwrap();
            for millis in (240..400).step_by(4) {
                let breaking = async {
                    it.rest(millis).await;
                    it.fleet.wires.reset(outsider, leader);
                    it.rest(2000).await;
                };
                let update = "UPDATE t SET v = v + 1 FROM pg_sleep(0.3) WHERE id = 1";
                let answer = join!(it.within(20, &client, update), breaking).0;
                assert!(["ok", "40001"].contains(&&*answer), "{answer}");
                successes += usize::from(answer == "ok");
            }
        }
        assert!(successes > 40);
        assert_eq!(text(&client, "SELECT v FROM t WHERE id = 1").await, successes.to_string());
    });
}

#[test]
fn a_query_that_writes_after_all_is_committed() {
    play(async |it| {
        let client = it.log_in(0).await;
        client.batch_execute("CREATE VIEW hidden AS SELECT txid_current()").await.unwrap();
        let extended: i64 = client.query_one("TABLE hidden", &[]).await.unwrap().get(0);
        let mut ids = vec![extended.to_string()];
        for script in
            ["TABLE hidden", "BEGIN; TABLE hidden; COMMIT", "TABLE hidden; SELECT LIMIT 0"]
        {
            ids.push(text(&client, script).await);
        }
        for id in ids {
            assert_eq!(text(&client, &format!("SELECT txid_status({id})")).await, "committed");
        }
    });
}

#[test]
fn a_terminated_session_does_not_wait_for_its_outcome() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let client = it.log_in(outsider).await;
        let pid = text(&client, "SELECT pg_backend_pid()").await.parse().unwrap();
        it.lose_unnoticed(&client, doomed).await;
        let terminating = async {
            it.rest(3500).await;
            it.interrupt(outsider, pid, Interruption::Terminate).await;
        };
        let insert = it.within(7, &client, "INSERT INTO t SELECT 0, 0 FROM pg_sleep(2)");
        assert_eq!(join!(insert, terminating).0, "57P01");
    });
}

#[test]
fn an_index_is_not_built_for_ever_while_a_partition_has_no_leader() {
    for is_split in [false, true] {
        play(|it| async move {
            // The anchor's node stays, so that no step is lost, and no commit is in doubt.
            let (machine, doomed) = if is_split {
                it.split().await;
                it.part_the_leaders().await
            } else {
                let holders = it.holders(it.home()).await;
                it.lead(it.home(), holders[0]).await;
                (holders[0], [holders[1], holders[2]])
            };
            let (blocker, indexer) = (it.log_in(machine).await, it.log_in(machine).await);
            blocker.batch_execute("BEGIN; UPDATE t SET v = 2").await.unwrap();
            let crashing = async {
                it.rest(150).await;
                doomed.into_iter().for_each(|machine| it.fleet.crash(machine));
                it.rest(3000).await;
                drop(blocker);
            };
            let index = it.within(25, &indexer, "CREATE INDEX CONCURRENTLY ON t (v)");
            assert_eq!(join!(index, crashing).0, "40001");
        });
    }
}

#[test]
fn an_index_is_given_up_once_one_transaction_has_been_in_its_way_for_lock_timeout() {
    const INDEX: &str = "CREATE INDEX CONCURRENTLY ON t (v)";
    for is_split in [false, true] {
        play(|it| async move {
            let ids = if is_split { it.split().await.map(|ids| ids[0]) } else { [1, 2] };
            let (holder, indexer) = (it.log_in(0).await, it.log_in(1).await);
            for (id, millis) in [(ids[0], 1000), (ids[1], 1000), (ids[0], 1), (ids[1], 3000)] {
                let hold = format!("BEGIN; UPDATE t SET v = 2 WHERE id = {id}");
                holder.batch_execute(&hold).await.unwrap();
                let limits = format!("SET lock_timeout = {millis}; SET statement_timeout = '6s'");
                indexer.batch_execute(&limits).await.unwrap();
                let began = it.fleet.outside.now();
                assert_eq!(it.within(7, &indexer, INDEX).await, "55P03", "{id}, {millis} ms");
                let waited = (it.fleet.outside.now() - began).as_millis();
                assert!((millis..millis + 1000).contains(&waited), "{waited} for {millis} ms");
                holder.batch_execute("COMMIT").await.unwrap();
            }
            assert_eq!(it.within(7, &indexer, INDEX).await, "ok");
        });
    }
}

/// They overlap, so that the table is not free for several times `lock_timeout`.
#[test]
fn short_transactions_do_not_add_up_to_the_lock_timeout_of_an_index() {
    play(async |it| {
        let write = async |id: usize| {
            let writer = it.log_in(id).await;
            it.rest(300 * id as u64).await;
            for _ in 0..8 {
                let update = format!("COMMIT; BEGIN; UPDATE t SET v = v + 1 WHERE id = {id}");
                assert_eq!(it.within(1, &writer, &update).await, "ok");
                it.rest(700).await;
            }
            writer.batch_execute("COMMIT").await.unwrap();
        };
        let index = async {
            let indexer = it.log_in(0).await;
            indexer.batch_execute("SET lock_timeout = '1s'").await.unwrap();
            it.rest(700).await;
            let began = it.fleet.outside.now();
            assert_eq!(it.within(20, &indexer, "CREATE INDEX CONCURRENTLY ON t (v)").await, "ok");
            assert!(it.fleet.outside.now() - began > Duration::from_secs(3));
        };
        join!(write(1), write(2), index);
    });
}

/// They all have the query's arrival for their start.
#[test]
fn transactions_of_one_query_do_not_add_up_to_the_lock_timeout_of_an_index() {
    for end in ["COMMIT; BEGIN", "COMMIT AND CHAIN"] {
        play(|it| async move {
            let write = async |id: usize| {
                let writer = it.log_in(id).await;
                it.rest(300 * id as u64).await;
                let one =
                    format!("UPDATE t SET v = v + 1 WHERE id = {id}; SELECT pg_sleep(0.7); {end};");
                let query = format!("BEGIN; {} COMMIT", one.repeat(8));
                assert_eq!(it.within(20, &writer, &query).await, "ok");
            };
            let index = async {
                let indexer = it.log_in(0).await;
                indexer.batch_execute("SET lock_timeout = '1s'").await.unwrap();
                it.rest(700).await;
                let began = it.fleet.outside.now();
                let state = it.within(20, &indexer, "CREATE INDEX CONCURRENTLY ON t (v)").await;
                assert_eq!(state, "ok", "{end}");
                assert!(it.fleet.outside.now() - began > Duration::from_secs(3));
            };
            join!(write(1), write(2), index);
        });
    }
}

/// A client would retry 40001, and `IF NOT EXISTS` would then take the invalid index for a good one.
#[test]
fn an_index_that_is_left_half_built_is_not_reported_as_rolled_back() {
    play(async |it| {
        let holders = it.holders(it.home()).await;
        it.lead(it.home(), holders[0]).await;
        let (blocker, indexer) = (it.log_in(holders[0]).await, it.log_in(holders[0]).await);
        blocker.batch_execute("INSERT INTO t SELECT generate_series(101, 9000), 0").await.unwrap();
        let crashing = async {
            while text(&blocker, "SELECT 1 FROM pg_class WHERE relname = 'i'").await.is_empty() {}
            // No part of the building is then committing when the majority is lost.
            blocker.batch_execute("BEGIN; UPDATE t SET v = 2 WHERE id = 2000").await.unwrap();
            it.rest(2000).await;
            holders[1..].iter().for_each(|&machine| it.fleet.crash(machine));
        };
        let index = it.within(25, &indexer, "CREATE INDEX CONCURRENTLY i ON t (v)");
        assert_eq!(join!(index, crashing).0, "40003");
    });
}

#[test]
fn a_session_that_is_evicted_while_its_outcome_is_unknown_says_that_it_is_unknown() {
    play(async |it| {
        let (outsider, doomed) = it.outsider_and_majority().await;
        let (client, budget) = it.log_in_and_find_budget(outsider).await;
        it.lose_unnoticed(&client, doomed).await;
        let evicting = async {
            it.rest(3500).await;
            budget.evict();
        };
        let insert = it.within(40, &client, "INSERT INTO t SELECT 0, 0 FROM pg_sleep(2)");
        assert_eq!(join!(insert, evicting).0, "40003");
    });
}

#[test]
fn a_survey_that_leaves_out_a_node_says_so() {
    play(async |it| {
        let (outsider, [leader, _]) = it.outsider_and_majority().await;
        let (listing, warnings) = (&it.stack.listing, Arc::new(Mutex::new(0)));
        let stream = listing.dial(&it.fleet, leader).unwrap();
        let (client, mut traffic) =
            listing.credentials(0).connect_raw(stream, NoTls).await.unwrap();
        let heard = warnings.clone();
        it.fleet.outside.spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| traffic.poll_message(context)).await {
                *heard.lock() += usize::from(matches!(message, AsyncMessage::Notice(_)));
            }
        });
        let pid = text(&it.log_in(outsider).await, "SELECT pg_backend_pid()").await;
        let cancel = format!("SELECT pg_cancel_backend({pid})");
        let warnings_of = async |query| {
            client.batch_execute(query).await.unwrap();
            std::mem::take(&mut *warnings.lock())
        };
        let queries =
            ["TABLE pg_stat_activity", "TABLE pg_locks", "TABLE pg_stat_statements", &cancel];
        let mut expected = Vec::new();
        for query in queries {
            expected.push(warnings_of(query).await + 1);
        }
        assert_eq!(expected[..3], [1; 3]);
        it.fleet.node(outsider).unwrap().process.set_paused(true);
        // At first it is slow to answer, and then it has no link.
        for (query, expected) in queries.into_iter().zip(expected) {
            assert_eq!(warnings_of(query).await, expected, "{query}");
            it.rest(2000).await;
        }
    });
}
