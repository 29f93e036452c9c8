//! Stories that reach inside a leader or begin before a stage is set, for which scripts have no words.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rookery_backend::resolve_layout;
use rookery_checker::{Answer, Counter, Step};
use rookery_cluster::Shape;
use rookery_cluster::Zones;
use rookery_kv::{Access, Error, IndexId, Sees, Transaction, TransactionStatus, Wait, cells};
use rookery_layout::{Account, PartitionId, Quota, TenantId};
use rookery_transaction::{
    CommitRecord, CommitToken, Counters, Fill, FillPart, Leader, MovePriority, ReadyCommit,
    ShadowStep, Shadowing, Tally,
};

use super::{HOME, Schedule, Stage, perform, reshape, schedules, split, spread, with_crowd};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::{Cut, Manner, Place};
use crate::{remains, run};

const CLOSURE: Duration = Duration::from_millis(200);

pub async fn create(fleet: &Fleet, partition: PartitionId) {
    let voters = [0, 1, 2].map(|machine| fleet.id(machine));
    let zones = Zones { of: fleet.redundancy.zones(), ..Zones::default() };
    let created = fleet.on(0, |node| async move {
        node.cluster.create(partition, &voters, &zones, Duration::from_secs(1)).await
    });
    assert_eq!(created.await, Some(Ok(())));
}

/// Machine 2 hears nothing of a new partition, and the founder's disk is lost before it does.
#[test]
fn founder_is_lost() {
    with_crowd((Workload::Kv, 0), |outside, crowd| {
        let (stagehand, crowd) = (outside.clone(), crowd.clone());
        outside.world.block_on(outside, async move {
            let fleet = &crowd.fleet;
            run::start(fleet).await;
            for partition in fleet.stack.partitions(0) {
                fleet.wires.cut(0, 2);
                create(fleet, partition).await;
            }
            let gone = fleet.wipe(0);
            fleet.wires.mend(0, 2);
            fleet.start(0);
            fleet.stack.forget(fleet, gone).await;
            fleet.insist("find a leader", || fleet.stack.voters(fleet, HOME)).await;
            fleet.insist("repair", || fleet.stack.repair(fleet, 0)).await;
            Stage::fill(stagehand, crowd).await;
        });
    });
}

fn on_stage<F: Future<Output = ()> + 'static>(act: impl Fn(Arc<Fleet>) -> F) {
    schedules().for_each(|seed| once((Workload::Kv, seed), &act));
}

pub fn once<F: Future<Output = ()> + 'static>(
    schedule: Schedule,
    act: impl FnOnce(Arc<Fleet>) -> F,
) {
    perform(schedule, |runner| {
        let fleet = runner.stage.blocking_lock().crowd.fleet.clone();
        runner.outside.world.block_on(&runner.outside, act(fleet));
    });
}

/// The home's leader, elected now if need be.
async fn leader(fleet: &Fleet) -> Arc<Leader> {
    fleet.insist("find a leader", || fleet.stack.voters(fleet, HOME)).await;
    fleet.leader_of(HOME).unwrap().1
}

fn mute(fleet: &Fleet, machine: usize) {
    fleet.machines().for_each(|other| fleet.wires.cut(machine, other));
}

fn mend(fleet: &Fleet, machine: usize) {
    fleet.machines().for_each(|other| fleet.wires.mend(machine, other));
}

/// A prepared commit holds its ticket's lane by a transaction of its own.
#[test]
fn a_commit_does_not_wait_for_ever_for_a_lane_that_is_stuck() {
    on_stage(async |fleet| {
        let leader = leader(&fleet).await;
        let receipt = |sequence| {
            let issued = fleet.outside.wall_clock();
            Some(CommitRecord {
                ticket: CommitToken { gateway: 1, lane: 1, sequence, issued },
                note: vec![],
            })
        };
        let (mut stuck, _anchorage) = leader.anchor(None).await.unwrap();
        let mut next = leader.begin(None).unwrap();
        next.insert(IndexId(99), b"next", cells::single(b"row")).await.unwrap();
        stuck.insert(IndexId(99), b"stuck", cells::single(b"row")).await.unwrap();
        let owner = stuck.owner();
        stuck
            .prepare(
                ReadyCommit::received(None, Tally::default(), receipt(1)),
                vec![HOME, PartitionId(99)],
            )
            .await
            .unwrap();
        let commit = fleet.outside.timeout(Duration::from_secs(12), next.commit(receipt(2)));
        assert!(matches!(commit.await, Ok(Err(rookery_kv::Error::LeaderLost))));
        leader.decide(owner, false).await.unwrap();
    });
}

/// H4. The commit's other writer cannot be reached, so it stays in doubt for as long as we like.
#[test]
fn a_new_leader_starts_with_unfinished_commits_inside_its_gate() {
    on_stage(async |fleet| {
        let (index, key) = (IndexId(99), b"key");
        let mut writer = leader(&fleet).await.begin(None).unwrap();
        let owner = writer.owner();
        writer.insert(index, key, cells::single(b"row")).await.unwrap();
        writer
            .prepare(
                ReadyCommit::received(None, Tally::default(), None),
                vec![HOME, PartitionId(99)],
            )
            .await
            .unwrap();
        fleet.crash(0);

        let heir = leader(&fleet).await;
        let mut reader = heir.begin(None).unwrap();
        assert_eq!(reader.close_gate(CLOSURE).await, Ok(false), "a snapshot opened over a prepare");
        assert_eq!(reader.try_lock(index, key, Access::EXISTS).await, Ok(false));
        heir.decide(owner, false).await.unwrap();
        assert_eq!(reader.close_gate(CLOSURE).await, Ok(true));
        fleet.start(0);
    });
}

/// H4.
#[test]
fn a_snapshot_is_void_if_a_gate_gave_way_or_its_leader_may_have_been_replaced() {
    on_stage(async |fleet| {
        let leader = leader(&fleet).await;
        let mut reader = leader.begin(None).unwrap();
        assert_eq!(reader.close_gate(CLOSURE).await, Ok(true));
        assert_eq!(reader.reopen_gate().await, Ok(true));

        assert_eq!(reader.close_gate(CLOSURE).await, Ok(true));
        let (_, committing) = leader.anchor(None).await.unwrap();
        committing.pass_gate().await.unwrap();
        drop(committing);
        assert_eq!(reader.reopen_gate().await, Ok(false));

        assert_eq!(reader.close_gate(CLOSURE).await, Ok(true));
        mute(&fleet, 0);
        assert!(reader.reopen_gate().await.is_err());
        mend(&fleet, 0);
    });
}

/// R1. A leader that nobody hears can confirm a read only on the word that came with it.
#[test]
fn only_a_voter_that_has_seen_no_later_term_is_a_witness() {
    on_stage(async |fleet| {
        let leader = leader(&fleet).await;
        let sworn = |machine| fleet.node(machine).unwrap().cluster.witness(HOME);
        fleet.outside.sleep(Duration::from_millis(200)).await;
        // A follower swears when it is asked to confirm a term that it knows already.
        leader.confirm().await.unwrap();
        fleet.outside.sleep(Duration::from_millis(200)).await;
        let (word, term) = (sworn(1).unwrap(), leader.term());
        assert_eq!(sworn(3), None);
        mute(&fleet, 0);
        let (of_next_term, of_other_run) = (word ^ term ^ (term + 1), sworn(2).unwrap());
        let cases = [
            (1, word, true),
            (1, of_next_term, false),
            (1, of_other_run, false),
            (0, word, false),
            (3, word, false),
        ];
        for (machine, word, suffices) in cases {
            let mut reader = leader.begin(None).unwrap();
            reader.hear_witness(fleet.id(machine), word);
            let confirmed = fleet.outside.timeout(Duration::from_millis(50), reader.confirm());
            assert_eq!(confirmed.await.is_ok(), suffices, "machine {machine} with {word}");
        }

        // A follower that restarts swears nothing until it knows what it has voted for.
        fleet.crash(1);
        fleet.start(1);
        fleet.outside.sleep(Duration::from_secs(3)).await;
        assert_eq!(sworn(1), None);
        mend(&fleet, 0);
    });
}

/// Machine 1 is alive, and its replica waits to hear from machine 2 before it takes part.
#[test]
fn a_leader_whose_follower_takes_no_part_does_not_keep_requests_waiting() {
    on_stage(async |fleet| {
        let leader = leader(&fleet).await;
        fleet.cut_power(1);
        fleet.start(1);
        fleet.wires.cut(2, 1);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        fleet.crash(2);
        let confirmed = fleet.outside.timeout(Duration::from_secs(15), leader.confirm()).await;
        assert!(matches!(confirmed, Ok(Err(_))), "{confirmed:?}");
        fleet.wires.mend(2, 1);
        fleet.start(2);
    });
}

/// R1. The home's leader hears no follower, so it may have an heir that has drawn further.
/// Neither the home nor the anchor reaches a follower of the home, whose word would show that it has not been.
#[test]
fn a_sequence_is_not_drawn_from_at_a_leader_that_may_have_been_replaced() {
    on_stage(async |fleet| {
        spread(&fleet, Place::ByKey).await;
        let anchor = fleet.stack.partitions(0)[1];
        reshape(&fleet, anchor, &[3, 0, 1]).await;
        let mut session = fleet.stack.session(&fleet, 0);
        let (get, draw) = (Step::Get { key: 1, lists: [true; 2] }, Step::Draw(Counter::Sequence));
        // A session comes to start where its rows are, and a sequence to be reserved ahead.
        for step in [[&get; 8], [&draw; 8]].concat() {
            session.step_alone(step, Manner::Plain).await.unwrap();
        }
        for follower in 1..3 {
            fleet.wires.cut(0, follower);
            fleet.wires.cut(3, follower);
        }
        let drawn = session.step_alone(&draw, Manner::Plain);
        let drawn = fleet.outside.timeout(Duration::from_millis(300), drawn).await;
        assert!(drawn.is_err(), "{drawn:?}");
        mend(&fleet, 0);
        mend(&fleet, 3);
    });
}

/// The anchor still reaches that leader, which has heard of no heir and has values left.
#[test]
fn a_sequence_is_not_drawn_from_at_a_leader_that_has_been_replaced() {
    static OVERLAPS: AtomicUsize = AtomicUsize::new(0);
    on_stage(async |fleet| {
        spread(&fleet, Place::ByKey).await;
        reshape(&fleet, fleet.stack.partitions(0)[1], &[3, 0, 1]).await;
        let mut session = fleet.stack.session(&fleet, 0);
        let (get, draw) = (Step::Get { key: 1, lists: [true; 2] }, Step::Draw(Counter::Sequence));
        let mut last = None;
        for step in [[&get; 8], [&draw; 8]].concat() {
            last = session.step_alone(step, Manner::Plain).await.ok();
        }
        let Some(Answer::Number(last)) = last else { panic!("{last:?}") };
        // Each side gives the other up after a second. So it must be the later to notice, and not be told.
        (1..3).for_each(|follower| fleet.wires.cut(0, follower));
        fleet.outside.sleep(Duration::from_millis(750)).await;
        (1..3).for_each(|follower| fleet.wires.cut(follower, 0));
        let heir = loop {
            let moment = Duration::from_millis(10);
            let asking = fleet.outside.timeout(moment, fleet.stack.voters(&fleet, HOME));
            _ = futures::join!(asking, fleet.outside.sleep(moment));
            if let Some((1.., heir)) = fleet.leader_of(HOME) {
                break heir;
            }
        };
        // Its follower then has a word to give, though not the one that the old leader names.
        _ = heir.confirm().await;
        OVERLAPS.fetch_add(fleet.node(0).unwrap().cluster.leader(HOME).is_some().into(), Relaxed);
        let drawn = session.step_alone(&draw, Manner::Plain);
        let drawn = fleet.outside.timeout(Duration::from_millis(300), drawn).await;
        // The heir begins beyond all that the first had reserved.
        assert!(!matches!(drawn, Ok(Ok(Answer::Number(it))) if it <= last + 1), "{drawn:?}");
        (0..3).for_each(|machine| mend(&fleet, machine));
    });
    assert!(OVERLAPS.load(Relaxed) > 0, "the old leader had always stepped down");
}

/// LOCAL-3. The commit keeps to its partition, and is in flight throughout.
#[test]
fn a_local_view_does_not_stand_beside_a_commit_that_a_snapshot_may_hold() {
    on_stage(async |fleet| {
        let (leader, index) = (leader(&fleet).await, IndexId::FIRST_USER);
        let enlisted = async || {
            let (mut transaction, guard) = leader.anchor(None).await.unwrap();
            transaction.enlist(Arc::new(|| {})).unwrap();
            (transaction, guard)
        };
        let stands = async |key: &[u8]| {
            let (mut reader, _guard) = enlisted().await;
            reader.read_local_view().unwrap();
            let read = reader.get(index, key, Access::EXISTS, Sees::EarlierStatements).await;
            read == Ok(None)
                && reader.judge_local_view() == rookery_transaction::ViewVerdict::Stands
        };
        let (mut writer, guard) = enlisted().await;
        writer.insert(index, b"written", cells::single(b"row")).await.unwrap();
        let clock = Some(leader.clock());
        let ready = ReadyCommit::at_anchor(&leader, Some(&guard), clock, Tally::default(), None);
        let ready = ready.await.unwrap();
        writer.note_commit_is_alone();
        writer.pin_anchor(guard);
        let mut commit = Box::pin(writer.commit_ready(ready));
        assert!(futures::poll!(&mut commit).is_pending());
        assert!(stands(b"written").await);
        let mut snapshot = leader.begin(None).unwrap();
        let at = snapshot.timestamp_after(CLOSURE);
        assert_eq!(snapshot.begin_capture(at, CLOSURE), Ok(true));
        assert!(!stands(b"written").await);
        assert!(stands(b"other").await);
        drop(snapshot);
        commit.await.unwrap();
        let mut sweeper = leader.begin(None).unwrap();
        sweeper.delete(index, b"written", &cells::single(b"row")).await.unwrap();
        sweeper.commit(None).await.unwrap();
    });
}

/// The audit finds copies that only some partitions have.
#[test]
fn an_index_that_is_dropped_during_a_split_is_not_copied() {
    once((Workload::Sql, 0), async |fleet| {
        let run = |script| fleet.stack.operator().unwrap().run_script(&fleet, 0, script);
        run("CREATE INDEX doomed ON items (twin)").await.unwrap();
        let dropping = run("BEGIN; DROP INDEX doomed; SELECT pg_sleep(0.5); COMMIT");
        let splitting = async {
            fleet.outside.sleep(Duration::from_millis(100)).await;
            spread(&fleet, Place::Copied).await;
        };
        futures::future::join(dropping, splitting).await.0.unwrap();
    });
}

#[test]
fn the_count_of_moves_that_is_told_does_not_fall_with_a_mirror_that_is_behind() {
    on_stage(async |fleet| {
        let moves = |moves_done| Counters { moves_done, ..Counters::default() };
        assert_eq!(leader(&fleet).await.raise_counters(moves(5)).await, Ok(moves(5)));
        fleet.crash(0);
        assert_eq!(leader(&fleet).await.raise_counters(moves(3)).await, Ok(moves(5)));
        fleet.start(0);
    });
}

#[test]
fn partitions_that_were_merged_away_are_erased_though_the_clocks_were_a_year_ahead() {
    once((Workload::Sql, 0), async |fleet| {
        let set_clocks = |micros| fleet.machines().for_each(|it| fleet.set_clock_error(it, micros));
        spread(&fleet, Place::ByKey).await;
        set_clocks(365 * 86_400_000_000);
        split(&fleet, Cut::by_row(vec![0])).await;
        set_clocks(0);
        remains::await_erasure(&fleet, 1).await;
    });
}

/// Each leader of the directory may have a clock of its own, and each clock may jump.
#[test]
fn no_clock_hastens_or_puts_off_the_erasure_of_partitions_that_were_merged_away() {
    const DAY_MICROS: i64 = 86_400_000_000;
    once((Workload::Sql, 0), async |fleet| {
        spread(&fleet, Place::ByKey).await;
        let retired = fleet.stack.partitions(0)[1];
        split(&fleet, Cut::by_row(vec![0])).await;
        let jump = async |days| {
            fleet.machines().for_each(|it| fleet.set_clock_error(it, days * DAY_MICROS));
            fleet.outside.sleep(Duration::from_secs(50)).await;
            let hosted = futures::future::join_all(fleet.machines().map(|it| fleet.hosted(it)));
            hosted.await.iter().flatten().flatten().any(|&it| it == retired)
        };
        assert_eq!([jump(-1).await, jump(-2).await, jump(-3).await], [true, true, false]);
        spread(&fleet, Place::ByKey).await;
        let retired = fleet.stack.partitions(0)[1];
        split(&fleet, Cut::by_row(vec![0])).await;
        fleet.machines().for_each(|it| fleet.set_clock_error(it, 0));
        fleet.outside.sleep(Duration::from_secs(50)).await;
        assert!(fleet.machines().any(|machine| fleet.stored(machine).contains(&retired)));
    });
}

/// R1. The partition may have moved, and the directory would then note that it had moved back.
#[test]
fn a_leader_that_may_have_been_replaced_does_not_say_that_a_move_is_done() {
    on_stage(async |fleet| {
        let voters = leader(&fleet).await.voters();
        let shape = Shape { voters, lead: None, insistence: MovePriority::Firm, zones: [].into() };
        mute(&fleet, 0);
        let moved = fleet.on(0, |node| async move {
            node.cluster.reshape(HOME, &[], &shape, Duration::from_millis(300)).await
        });
        assert!(moved.await.unwrap().is_err());
        mend(&fleet, 0);
    });
}

/// Its move is called off first, so that nothing but the learner itself is left to say that it is there.
#[test]
fn a_learner_of_the_directory_whose_disk_is_lost_does_not_stay_a_member() {
    once((Workload::Sql, 0), async |fleet| {
        let operator = fleet.stack.operator().unwrap();
        let members = || Some(fleet.leader_of(PartitionId::ROOT)?.1.state().members.clone());
        let holds = |&machine: &usize| members().unwrap().contains(fleet.id(machine));
        let holder = fleet.machines().find(holds).unwrap();
        let learner = fleet.machines().find(|machine| !holds(machine)).unwrap();
        fleet.node(learner).unwrap().process.set_job_time_max(Duration::from_secs(600));
        operator.set_draining(&fleet, holder, true).await.unwrap();
        fleet
            .insist("invite a learner", async || members().filter(|it| !it.learners.is_empty()))
            .await;
        operator.set_draining(&fleet, holder, false).await.unwrap();
        // Each mirror must have heard, or the steward would begin another move.
        fleet.outside.sleep(Duration::from_secs(2)).await;
        assert_eq!(members().unwrap().learners.len(), 1);
        fleet.wipe(learner);
        fleet.start(learner);
        fleet.outside.sleep(Duration::from_secs(12)).await;
        assert_eq!(members().unwrap().learners, []);
    });
}

/// FILL-1. After a failure a builder sends a batch again, and old ones may yet arrive.
#[test]
fn a_target_takes_each_batch_once_in_turn_and_only_in_its_move() {
    on_stage(async |fleet| {
        let (leader, index, shadowing) = (leader(&fleet).await, IndexId(99), Shadowing::new(1));
        let step = async |step| {
            let mut transaction = leader.begin(None).unwrap();
            transaction.enter_move().await.unwrap();
            transaction.set_shadow_step(&step);
            transaction.commit(None).await.unwrap();
        };
        let send = async |at: Shadowing, key: u8| {
            let mut part = FillPart::new(index);
            part.changes.push(&[key], rookery_transaction::Change::Put(&cells::single(b"row")));
            part.growth.rows = 1;
            let taken = leader.fill(Fill { at, parts: vec![part] }, true).await;
            (taken.is_ok(), leader.state().sizes.get(&index.shadow()).map_or(0, |it| it.rows))
        };
        let second = shadowing.next();
        step(ShadowStep::Begin(shadowing)).await;
        assert_eq!(send(shadowing, 0).await, (true, 1));
        assert_eq!(futures::join!(send(second, 1), send(second, 1)), ((true, 2), (true, 2)));
        assert_eq!(send(shadowing, 0).await, (true, 2));
        assert_eq!(send(second.next().next(), 3).await, (false, 2));
        step(ShadowStep::Begin(Shadowing::new(2))).await;
        assert_eq!(send(shadowing, 0).await, (false, 0));
        step(ShadowStep::Abandon).await;
    });
}

/// Its client is told once all have prepared, and it is counted with the decision.
#[test]
fn a_report_counts_a_commit_that_is_prepared_and_about_to_be_decided() {
    on_stage(async |fleet| {
        let leader = leader(&fleet).await;
        let before = leader.settled_state().await.unwrap().0.tally.committed;
        let (writer, tally) =
            (leader.begin(None).unwrap(), Tally { committed: 1, ..Tally::default() });
        let owner = writer.owner();
        writer.prepare(ReadyCommit::received(None, tally, None), vec![HOME]).await.unwrap();
        let deciding = async {
            fleet.outside.sleep(Duration::from_millis(50)).await;
            leader.decide(owner, true).await.unwrap();
        };
        let (report, ()) = futures::future::join(leader.settled_state(), deciding).await;
        assert_eq!(report.unwrap().0.tally.committed, before + 1);
    });
}

/// Its client may have been told that it committed, so "in progress" would be wrong.
#[test]
fn the_status_of_a_prepared_transaction_waits_for_its_decision() {
    on_stage(async |fleet| {
        let leader = leader(&fleet).await;
        let mut writer = leader.begin(None).unwrap();
        let (owner, id) = (writer.owner(), writer.id().await.unwrap());
        writer
            .prepare(ReadyCommit::received(None, Tally::default(), None), vec![HOME])
            .await
            .unwrap();
        let deciding = async {
            fleet.outside.sleep(Duration::from_millis(50)).await;
            leader.decide(owner, true).await.unwrap();
        };
        let (status, ()) = futures::future::join(leader.status_of(id), deciding).await;
        assert_eq!(status, Ok(TransactionStatus::Committed));
    });
}

/// Its other partition cannot be reached. Its client may have been told that it committed, and so that
/// it holds no lock.
#[test]
fn nowait_takes_no_stuck_commit_for_a_holder() {
    once((Workload::Kv, 0), async |fleet| {
        const ROWS: IndexId = IndexId::FIRST_USER;
        let mut writer = leader(&fleet).await.begin(None).unwrap();
        let owner = writer.owner();
        writer.insert(ROWS, b"stuck", cells::single(b"row")).await.unwrap();
        writer
            .prepare(
                ReadyCommit::received(None, Tally::default(), None),
                vec![HOME, PartitionId(99)],
            )
            .await
            .unwrap();
        let try_lock = async || {
            let leader = leader(&fleet).await;
            leader.open().await.unwrap();
            leader.begin(None).unwrap().lock(ROWS, b"stuck", Access::EXCLUSIVE, Wait::No).await
        };
        assert_eq!(try_lock().await, Err(Error::LeaderLost));
        let former = fleet.leader_of(HOME).unwrap().0;
        fleet.crash(former);
        fleet.outside.sleep(Duration::from_secs(5)).await;
        assert_eq!(try_lock().await, Err(Error::LeaderLost));
        fleet.start(former);
        leader(&fleet).await.decide(owner, false).await.unwrap();
        assert_eq!(try_lock().await, Ok(true));
    });
}

/// The operator may already have been told that the table which the layout names was created.
#[test]
fn a_layout_is_not_resolved_while_a_change_of_schema_is_prepared() {
    once((Workload::Sql, 0), async |fleet| {
        let home = fleet.stack.partitions(0)[0];
        let voters = fleet.insist("find a leader", || fleet.stack.voters(&fleet, home)).await;
        let leader = fleet.leader_of(home).unwrap().1;
        let mut writer = leader.begin(None).unwrap();
        let owner = writer.owner();
        writer.insert(IndexId::CATALOG, b"table", cells::single(b"entry")).await.unwrap();
        writer
            .prepare(
                ReadyCommit::received(None, Tally::default(), None),
                vec![home, PartitionId(99)],
            )
            .await
            .unwrap();
        let resolve = || {
            let (voters, nonce) = (voters.clone(), leader.tenant().unwrap());
            let resolved = fleet.on(3, move |node| async move {
                let quota = Quota { size_bytes: 1, tps: 1 };
                let (account, layout) =
                    (Account { tenant: TenantId(home.0), nonce, quota }, Default::default());
                resolve_layout(&node.cluster, account, home, &voters, &layout, vec![home]).await
            });
            fleet.outside.timeout(Duration::from_millis(200), resolved)
        };
        assert!(resolve().await.is_err(), "it did not wait");
        leader.decide(owner, false).await.unwrap();
        assert!(matches!(resolve().await, Ok(Some(Some(Ok(_))))));
    });
}

#[test]
fn a_layout_is_not_called_invalid_because_its_tenant_has_no_leader() {
    once((Workload::Kv, 0), async |fleet| {
        (0..3).for_each(|machine| fleet.crash(machine));
        let resolved = fleet.on(3, |node| async move {
            let account = Account {
                tenant: TenantId(1),
                nonce: Default::default(),
                quota: Quota { size_bytes: 1, tps: 1 },
            };
            let layout = Default::default();
            resolve_layout(&node.cluster, account, HOME, &[], &layout, vec![HOME]).await
        });
        assert_eq!(resolved.await, Some(None));
        run::start(&fleet).await;
    });
}

/// Nobody that machine 2 knows of will ever answer it, so it has to ask strangers (P7).
#[test]
fn a_node_that_missed_its_removal_outlives_all_the_members_that_it_knew() {
    on_stage(async |fleet| {
        fleet.crash(2);
        for lost in [None, Some(0), Some(1)] {
            if let Some(machine) = lost {
                fleet.wipe(machine);
                fleet.start(machine);
            }
            for partition in fleet.stack.partitions(0) {
                reshape(&fleet, partition, &[3, 0, 1]).await;
            }
        }
        fleet.start(2);
        let status = || fleet.on(2, |node| async move { node.cluster.status().await });
        let is_free = async || status().await.filter(|it| it.caught_up && it.replicas == 0);
        fleet.insist("learn of its removal", is_free).await;
    });
}

/// Each new leader's clock is two hours ahead of the last one's, and it leads until it has swept.
#[test]
fn clocks_that_jump_do_not_expire_an_idempotency_key() {
    const HOUR_MICROS: i64 = 3_600_000_000;
    once((Workload::Kv, 0), async |fleet| {
        let mut payer = leader(&fleet).await.begin(None).unwrap();
        payer.claim_idempotency_key("order").await.unwrap();
        payer.commit(None).await.unwrap();
        for turn in 1..=30 {
            let machines = if turn % 2 == 0 { [0, 1, 2] } else { [1, 0, 2] };
            fleet.set_clock_error(machines[0], turn * 2 * HOUR_MICROS);
            reshape(&fleet, HOME, &machines).await;
            let _busy = leader(&fleet).await.begin(None).unwrap();
            fleet.outside.sleep(Duration::from_secs(60)).await;
        }
        let mut payer = leader(&fleet).await.begin(None).unwrap();
        let claimed = payer.claim_idempotency_key("order").await;
        assert_eq!(claimed, Err(rookery_kv::Error::AlreadyCommitted));
        fleet.machines().for_each(|machine| fleet.set_clock_error(machine, 0));
    });
}
