//! Transactions that come near a deadlock, in a database that is cut so that none of them crosses.

use futures::future::join_all;
use rookery_control::api::Cut;
use rookery_layout::{Declaration, DeclaredPlacement};
use rookery_transaction::WaitKind;
use tokio_postgres::Client;

use super::{Story, ask, play};
use crate::stack::Stack;

const CLIENTS: usize = 48;

/// Each reads one end of a cable and writes both, so two collide if they start at opposite ends of one.
struct Cables {
    story: Story,
    crowd: Vec<Client>,
    count: usize,
}

impl Cables {
    async fn lay(story: Story, count: usize, partitions: usize) -> Cables {
        let crowd = join_all((0..CLIENTS).map(|_| story.connect())).await;
        let script = format!(
            "CREATE TABLE t (cable int, side int, n int, PRIMARY KEY (cable, side));
            INSERT INTO t SELECT id / 2, id % 2, 0 FROM generate_series(0, 2 * {count} - 1) id"
        );
        ask(&crowd[0], &script).await.unwrap();
        let by_cable = DeclaredPlacement::By { columns: vec!["cable".into()], map: None };
        let tables = [("t".into(), by_cable)].into_iter().collect();
        let layout = Cut::Layout(Declaration { tables, ..Declaration::default() });
        story.split_into(partitions, layout).await;
        Cables { story, crowd, count }
    }

    /// Returns how many have failed.
    async fn test(&self, each: usize) -> usize {
        let work = self.crowd.iter().map(async |client| {
            let mut failed = 0;
            for _ in 0..each {
                let [cable, side] = [self.count, 2].map(|it| self.story.fleet.dice().below(it));
                let read =
                    format!("BEGIN; SELECT n FROM t WHERE cable = {cable} AND side = {side}");
                // Its arguments do not name the cable, so no key foretells a collision.
                let write =
                    format!("UPDATE t SET n = n + 1 WHERE cable = {} - 1; COMMIT", cable + 1);
                if ask(client, &read).await.is_err() || ask(client, &write).await.is_err() {
                    failed += 1;
                    ask(client, "ROLLBACK").await.unwrap();
                }
            }
            failed
        });
        join_all(work).await.into_iter().sum()
    }

    /// For a serial lock of any kind, at each partition.
    fn waits(&self) -> Vec<u64> {
        use WaitKind::{SerialKey, SerialSlot, SerialTables, SerialUnknown};
        let Story { fleet, stack } = &self.story;
        let of = |partition| {
            let counts = fleet.leader_of(partition).unwrap().1.meter().waits.read().into_iter();
            let kinds = [SerialKey, SerialSlot, SerialTables, SerialUnknown];
            counts.filter(|it| kinds.contains(&it.kind)).map(|it| it.count).sum()
        };
        stack.partitions(0).into_iter().map(of).collect()
    }
}

#[test]
fn those_that_keep_to_their_partition_take_turns_there_and_ask_nothing_of_the_home() {
    play(0, |story| async {
        let cables = Cables::lay(story, 24, 4).await;
        assert_eq!(cables.test(10).await, 0);
        let (requests, waits) = (cables.story.requests(&["serial_lock"]), cables.waits());
        assert_eq!(cables.test(10).await, 0);
        let requests = cables.story.requests(&["serial_lock"]) - requests;
        assert!(requests < CLIENTS as u64, "{requests} requests");
        let queues = cables.waits().into_iter().zip(waits).filter(|(now, then)| now > then);
        assert!(queues.count() > 1);
    });
}

/// One pair in 20,000 collides, and one in 2,500 of those at one partition.
#[test]
fn a_good_cut_does_not_make_rare_collisions_look_frequent() {
    play(0, |story| async {
        let cables = Cables::lay(story, 10_000, 8).await;
        cables.test(250).await;
        let before = cables.waits().into_iter().sum::<u64>();
        cables.test(50).await;
        let waits = cables.waits().into_iter().sum::<u64>() - before;
        assert!(waits < 50 * CLIENTS as u64 / 10, "{waits} waits");
    });
}

/// One transfer in seven is to the other branch, whose few accounts are always busy.
#[test]
fn those_that_seldom_cross_and_then_meet_others_take_turns_at_the_home() {
    play(0, |story| async move {
        let crowd = join_all((0..12).map(|_| story.connect())).await;
        let script = "CREATE TABLE t (branch int, id int, n int, PRIMARY KEY (branch, id));
            INSERT INTO t SELECT id / 3, id % 3, 0 FROM generate_series(0, 5) id";
        ask(&crowd[0], script).await.unwrap();
        let by_branch = DeclaredPlacement::By { columns: vec!["branch".into()], map: None };
        let tables = [("t".into(), by_branch)].into_iter().collect();
        story.split(Cut::Layout(Declaration { tables, ..Declaration::default() })).await;
        let transfer = async |client: &Client| {
            let [branch, one, step, odds] = [2, 3, 2, 7].map(|it| story.fleet.dice().below(it));
            let ends = [(branch, one), (branch ^ usize::from(odds == 0), (one + 1 + step) % 3)];
            let ends = ends.map(|(branch, id)| format!("WHERE branch = {branch} AND id = {id}"));
            ask(client, "BEGIN").await?;
            for statement in ["SELECT n FROM t", "UPDATE t SET n = n + 1"] {
                for end in &ends {
                    ask(client, &format!("{statement} {end}")).await?;
                }
            }
            ask(client, "COMMIT").await
        };
        let requests = async |each| {
            let before = story.requests(&["serial_lock"]);
            let work = crowd.iter().map(async |client| {
                for _ in 0..each {
                    transfer(client).await.unwrap();
                }
            });
            join_all(work).await;
            story.requests(&["serial_lock"]) - before
        };
        requests(40).await;
        assert!(requests(40).await >= 12 * 40 / 3);
    });
}
