//! What a tenant waits for when it returns after a pause, and what that leaves of its sequences.

use std::sync::Arc;
use std::time::Duration;

use rookery_transaction::Leader;
use tokio_postgres::Client;

use super::SqlStack;
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Stack;
use crate::world::{Process, World};

const INSERT: &str = "INSERT INTO orders DEFAULT VALUES RETURNING id";

struct Story {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

impl Story {
    fn leader(&self, tenant: usize) -> Option<(usize, Arc<Leader>)> {
        self.fleet.leader_of(self.stack.partitions(tenant)[0])
    }

    async fn log_in(&self, tenant: usize, machine: usize) -> Client {
        let listing = &self.stack.listing;
        listing.log_in(&self.fleet, &listing.credentials(tenant), machine).await.unwrap()
    }

    async fn order(&self, tenant: usize) -> i32 {
        self.log_in(tenant, 0).await.query_one(INSERT, &[]).await.unwrap().get(0)
    }

    async fn pause(&self, seconds: u64) {
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
    }
}

/// The directory's replica is one of those that a node has in memory.
fn play<F: Future<Output = ()>>(
    loaded_replicas_max: usize,
    tell: impl FnOnce(Story) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(0), SqlStack::new(3, 3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    fleet.loaded_replicas_max.get_or_init(|| loaded_replicas_max);
    let story = Story { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        run::start(&story.fleet).await;
        story.stack.found(&story.fleet).await;
        for tenant in 0..3 {
            let table = "CREATE TABLE orders (id serial PRIMARY KEY)";
            story.log_in(tenant, 0).await.batch_execute(table).await.unwrap();
        }
        tell(story).await
    });
    run::end(&fleet);
}

#[test]
fn a_tenant_that_returns_needs_no_election_and_logs_only_its_commit() {
    play(1000, async |it| {
        it.order(0).await;
        let (_, leader) = it.leader(0).unwrap();
        it.pause(40).await;
        it.order(0).await;
        it.pause(5).await;
        let entries = leader.meter().usage().entries;
        it.pause(400).await;
        assert_eq!(it.order(0).await, 3);
        assert!(!leader.is_deposed());
        assert_eq!(leader.meter().usage().entries, entries + 1);
    });
}

#[test]
fn the_longest_idle_tenant_is_evicted_when_memory_is_short_and_skips_no_id() {
    play(3, async |it| {
        it.order(1).await;
        for _ in 0..8 {
            it.pause(40).await;
            it.order(0).await;
            it.order(2).await;
        }
        it.pause(400).await;
        assert_eq!([0, 1, 2].map(|tenant| it.leader(tenant).is_some()), [true, false, true]);
        assert_eq!(it.order(1).await, 2);
    });
}

#[test]
fn a_login_elects_a_leader_before_any_statement_is_sent() {
    play(0, async |it| {
        for machine in 0..3 {
            it.pause(400).await;
            assert!(it.leader(0).is_none());
            let _client = it.log_in(0, machine).await;
            it.pause(1).await;
            assert!(it.leader(0).is_some());
        }
    });
}

#[test]
fn ids_are_reserved_when_an_insert_is_prepared_and_the_sequence_does_not_show_it() {
    play(0, async |it| {
        let client = it.log_in(0, 0).await;
        let state = async || {
            let query = "SELECT last_value, is_called FROM orders_id_seq";
            let row = client.query_one(query, &[]).await.unwrap();
            (row.get::<_, i64>(0), row.get::<_, bool>(1))
        };
        let entries = || it.leader(0).unwrap().1.meter().usage().entries;
        for (id, before) in [(1, (1, false)), (2, (1, true))] {
            // These are given back unused.
            client.prepare(INSERT).await.unwrap();
            it.pause(30).await;
            assert_eq!(state().await, before);

            let insert = client.prepare(INSERT).await.unwrap();
            it.pause(2).await;
            assert_eq!(state().await, before);
            let logged = entries();
            assert_eq!(client.query_one(&insert, &[]).await.unwrap().get::<_, i32>(0), id);
            assert_eq!(entries(), logged + 1);
            it.pause(30).await;
        }
    });
}

#[test]
fn a_handover_skips_no_id_and_a_failover_less_than_a_block() {
    play(1000, async |it| {
        it.order(0).await;
        let (machine, leader) = it.leader(0).unwrap();
        let mut heirs = leader.voters();
        heirs.retain(|&node| node != it.fleet.id(machine));
        let cluster = it.fleet.node(machine).unwrap().cluster;
        it.fleet.on(machine, |_| async move { cluster.hand_all_to(&heirs).await }).await;
        it.pause(5).await;
        assert!(leader.is_deposed());
        assert_eq!(it.order(0).await, 2);

        let (machine, _) = it.leader(0).unwrap();
        it.fleet.crash(machine);
        it.fleet.start(machine);
        it.pause(10).await;
        assert_eq!(it.order(0).await, 34);
    });
}

#[test]
fn a_slow_node_hands_over_the_idle_leaders_that_it_has_in_memory() {
    play(1000, async |it| {
        it.pause(200).await;
        let (slow, _) = it.leader(0).unwrap();
        it.fleet.wires.set_lag(slow, Duration::from_millis(10));
        let client = it.log_in(1, (slow + 1) % 3).await;
        for _ in 0..30 {
            // One that meets a handover may be refused.
            _ = client.batch_execute(INSERT).await;
            it.pause(1).await;
        }
        assert_ne!(it.leader(0).unwrap().0, slow);
    });
}

#[test]
fn a_listener_that_is_in_a_block_keeps_its_tenant_in_memory() {
    play(1, async |it| {
        let listener = it.log_in(0, 0).await;
        listener.batch_execute("LISTEN news").await.unwrap();
        listener.batch_execute("BEGIN").await.unwrap();
        it.log_in(0, 1).await.batch_execute("NOTIFY news").await.unwrap();
        it.pause(400).await;
        assert_eq!([0, 1].map(|tenant| it.leader(tenant).is_some()), [true, false]);
        listener.batch_execute("COMMIT").await.unwrap();
        it.pause(10).await;
        listener.batch_execute("SELECT").await.unwrap();
    });
}

#[test]
fn followers_that_are_short_of_memory_do_not_unseat_the_leader_of_a_silent_transaction() {
    play(0, async |it| {
        let client = it.log_in(0, 0).await;
        client.batch_execute(&format!("BEGIN; {INSERT}")).await.unwrap();
        let (machine, leader) = it.leader(0).unwrap();
        it.pause(200).await;
        // The leader's objection would come too late.
        let process = it.fleet.node(machine).unwrap().process;
        process.set_paused(true);
        for follower in (0..3).filter(|&follower| follower != machine) {
            let cluster = it.fleet.node(follower).unwrap().cluster;
            cluster.ask_itself_first(leader.partition());
            cluster.wake(leader.partition());
            it.fleet.outside.sleep(Duration::from_millis(150)).await;
        }
        process.set_paused(false);
        it.pause(2).await;
        assert!(!leader.is_deposed());
        client.batch_execute("COMMIT").await.unwrap();
    });
}

#[test]
fn a_session_that_began_without_a_leader_has_its_databases_settings_before_its_first_statement() {
    play(1000, async |it| {
        let name = it.stack.listing.credentials(0).get_dbname().unwrap().to_owned();
        let alter = format!("ALTER DATABASE \"{name}\" SET TimeZone = 'Asia/Tokyo'");
        it.log_in(0, 0).await.batch_execute(&alter).await.unwrap();
        let greeting = async |machine| {
            let (listing, credentials) = (&it.stack.listing, it.stack.listing.credentials(0));
            let stream = listing.dial(&it.fleet, machine).unwrap();
            let (_client, connection) =
                credentials.connect_raw(stream, tokio_postgres::NoTls).await.unwrap();
            connection.parameter("TimeZone").unwrap().to_owned()
        };
        for machine in 0..3 {
            assert_eq!(greeting(machine).await, "Asia/Tokyo");
        }
        let others = [1, 2].map(|machine| it.fleet.node(machine).unwrap().process);
        others.iter().for_each(|process| process.set_paused(true));
        let client = it.log_in(0, 0).await;
        let refusal = client.batch_execute("SHOW TimeZone").await.unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), "40001");
        others.iter().for_each(|process| process.set_paused(false));
        it.pause(10).await;
        let zone = client.query_one("SHOW TimeZone", &[]).await.unwrap();
        assert_eq!(zone.get::<_, &str>(0), "Asia/Tokyo");
    });
}
