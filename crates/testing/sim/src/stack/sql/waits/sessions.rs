//! What a session keeps at a leader, while that leader or the layout changes.

use futures::future::{join, join_all, poll_fn};
use rookery_kv::IndexId;
use rookery_layout::Scheme;
use rookery_transaction::MovePriority;
use tokio::sync::mpsc;
use tokio_postgres::{AsyncMessage, Client, NoTls};

use super::{Story, play, text};

impl Story {
    async fn change_layout(&self, scheme: Scheme, order: u64, insistence: MovePriority) {
        let coordinator = self.stack.listing.nodes.lock()[&0].coordinator.clone();
        let change = self.fleet.on(0, move |node| async move {
            while !coordinator.relayout(&scheme, order, insistence, &[]).await.unwrap().done {
                node.cluster.env().sleep(std::time::Duration::from_millis(100)).await;
            }
        });
        change.await.unwrap();
    }

    /// With the payloads that it hears.
    async fn listen(&self, machine: usize) -> (Client, mpsc::UnboundedReceiver<String>) {
        let (listing, (hear, heard)) = (&self.stack.listing, mpsc::unbounded_channel());
        let stream = listing.dial(&self.fleet, machine).unwrap();
        let (client, mut traffic) =
            listing.credentials(0).connect_raw(stream, NoTls).await.unwrap();
        self.fleet.outside.spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| traffic.poll_message(context)).await {
                if let AsyncMessage::Notification(it) = message {
                    _ = hear.send(it.payload().to_owned());
                }
            }
        });
        client.batch_execute("LISTEN news").await.unwrap();
        (client, heard)
    }
}

/// N4. One of the listeners is in a transaction throughout, so its notifications wait at the hub.
#[test]
fn listeners_hear_each_commit_once_and_in_order_while_their_leader_is_moved() {
    const COMMITS_EACH: usize = 40;
    for is_split in [false, true] {
        play(|it| async move {
            if is_split {
                it.split().await;
            }
            let (holders, mut listeners) =
                (it.holders(it.home()).await, [it.listen(0).await, it.listen(1).await]);
            listeners[1].0.batch_execute("BEGIN").await.unwrap();
            let notifiers = (2..6).map(async |id| {
                let client = it.log_in(id).await;
                let count = format!(
                    "BEGIN; UPDATE t SET v = v + 1 WHERE id = {id};
                    UPDATE t SET v = v + 1 WHERE id = 1 RETURNING pg_notify('news', v::text)"
                );
                for _ in 0..COMMITS_EACH {
                    client.batch_execute(&count).await.unwrap();
                    it.rest(10).await;
                    client.batch_execute("COMMIT").await.unwrap();
                }
            });
            let moving = async {
                for &machine in holders.iter().cycle().take(12) {
                    it.lead(it.home(), machine).await;
                    it.rest(70).await;
                }
            };
            join(join_all(Vec::from_iter(notifiers)), moving).await;
            listeners[1].0.batch_execute("COMMIT; NOTIFY news, 'end'").await.unwrap();
            for (_, heard) in &mut listeners {
                for expected in
                    (1..=4 * COMMITS_EACH).map(|it| it.to_string()).chain(["end".into()])
                {
                    assert_eq!(heard.recv().await, Some(expected));
                }
            }
            it.fleet.crash(holders[2]);
            assert_eq!(listeners[0].1.recv().await, None, "a failover cuts it off");
        });
    }
}

/// A6. A scheme that an earlier build has ordered hashes the keys.
#[test]
fn a_change_of_layout_that_takes_a_lock_to_another_partition_ends_its_session() {
    const LOCK: &str = "SELECT pg_advisory_lock(n) FROM generate_series(1, 16) AS n";
    const IS_ANY_FREE: &str =
        "SELECT bool_or(pg_try_advisory_xact_lock(n)) FROM generate_series(1, 16) AS n";
    play(async |it| {
        it.split().await;
        let present = it.fleet.leader_of(it.home()).unwrap().1.layout();
        let mut hashed = present.scheme.clone();
        hashed.placements.remove(&IndexId::ADVISORY_LOCKS).unwrap();
        for (scheme, order) in [hashed, present.scheme.clone()].into_iter().zip(present.order + 1..)
        {
            let holder = it.log_in(0).await;
            holder.batch_execute(LOCK).await.unwrap();
            it.change_layout(scheme, order, MovePriority::Firm).await;
            assert_eq!(text(&it.log_in(1).await, IS_ANY_FREE).await, "t");
            assert_eq!(it.within(5, &holder, "UPDATE t SET v = 1").await, "57P01");
        }
    });
}

/// A6.
#[test]
fn the_autopilots_cut_does_not_wait_for_a_lock_that_outlasts_it() {
    play(async |it| {
        it.split().await;
        let (holder, present) =
            (it.log_in(0).await, it.fleet.leader_of(it.home()).unwrap().1.layout());
        holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
        let cut =
            it.change_layout(present.scheme.clone(), present.order + 1, MovePriority::Sparing);
        it.fleet.outside.timeout(std::time::Duration::from_secs(10), cut).await.expect("it waits");
        assert_eq!(text(&holder, "SELECT pg_advisory_unlock(1)").await, "t");
    });
}
