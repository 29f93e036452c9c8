//! Logins that end behind the back of a gateway.

use std::sync::Arc;
use std::time::Duration;

use rookery_backend::channels::{ChannelAction, HubRoute};
use rookery_backend::protocol::StepId;
use rookery_backend::rights::{Login, Oid, Roles, withdrawal_in};
use rookery_backend::stream::{Lease, Route};
use rookery_control::api::{AllowedAddresses, Cut, SplitDatabase};
use rookery_control::{Control, Scope};
use rookery_layout::PartitionId;
use rookery_sql::Notification;
use rookery_transaction::{PasswordId, Revocation, Revocations, Suspension, Whereabouts};

use super::name;
use super::orders::{Scene, play_on};
use crate::world::Wires;

const MACHINES: usize = 7;

impl Scene {
    async fn partitions(&self) -> Vec<PartitionId> {
        let show = async |it: Arc<Control>| it.show_database(&Scope::Operator, &name(0)).await;
        self.at(0, show).await.partitions.iter().map(|it| PartitionId(it.id)).collect()
    }

    async fn can_read(&self, machine: usize) -> bool {
        let listing = &self.stack.listing;
        match listing.log_in(&self.fleet, &listing.credentials(0), machine).await {
            Ok(session) => session.batch_execute("SELECT n FROM secrets").await.is_ok(),
            Err(_) => false,
        }
    }

    async fn furnish(&self) {
        let listing = &self.stack.listing;
        let session = listing.log_in(&self.fleet, &listing.credentials(0), 0).await.unwrap();
        session.batch_execute("CREATE TABLE secrets AS SELECT 42 AS n").await.unwrap();
    }
}

/// The gateway is cut off, and then reaches the database's leader before it hears any news.
#[test]
fn a_gateway_that_cannot_know_of_the_end_of_a_login_is_refused_by_the_leader() {
    for right in ["password", "suspension", "address"] {
        play_on(1, MACHINES, async move |scene: Scene| {
            let (fleet, home) = (&*scene.fleet, scene.partitions().await[0]);
            scene.furnish().await;
            let shown = scene.at(0, async |it| Ok(it.fleet_status().await.nodes)).await;
            let away = shown.iter().rposition(|it| it.replicas == 0).unwrap();
            assert!(scene.can_read(away).await);
            scene.isolate(away, Wires::cut);
            fleet.outside.sleep(Duration::from_secs(5)).await;
            let end = move |it: Arc<Control>| async move {
                if right == "suspension" {
                    return it.set_suspended(&name(0), true).await.map(drop);
                } else if right == "address" {
                    let allowed =
                        AllowedAddresses { allowed: Some(vec!["203.0.113.9".parse().unwrap()]) };
                    return it.allow_addresses(&Scope::Operator, &name(0), allowed).await.map(drop);
                }
                it.add_password(&Scope::Operator, &name(0)).await?;
                it.retire_passwords(&Scope::Operator, &name(0)).await.map(drop)
            };
            scene.at((away + 1) % MACHINES, end).await;
            let (leader, _) = fleet.leader_of(home).unwrap();
            fleet.wires.mend(away, leader);
            fleet.wires.mend(leader, away);
            for _ in 0..200 {
                let attempts = [(); 4].map(|()| scene.can_read(away));
                assert!(!futures::future::join_all(attempts).await.contains(&true));
                fleet.outside.sleep(Duration::from_millis(20)).await;
            }
        });
    }
}

#[test]
fn the_partitions_that_a_split_makes_know_which_logins_have_ended() {
    play_on(1, 3, async |scene: Scene| {
        scene.furnish().await;
        scene.at(0, async |it| it.set_suspended(&name(0), true).await).await;
        let split = async |it: Arc<Control>| {
            let order = SplitDatabase { partitions: 3, by: Cut::Hash };
            it.split_database(&name(0), order).await
        };
        scene.at(0, split).await;
        scene.fleet.outside.sleep(Duration::from_secs(5)).await;
        for expected in [Some(Revocation::Suspension), None] {
            let partitions = scene.partitions().await;
            assert_eq!(partitions.len(), 3);
            for partition in partitions {
                let (_, leader) = scene.fleet.leader_of(partition).unwrap();
                assert_eq!(leader.withdrawal(PasswordId(0), None), expected);
            }
            scene.at(0, async |it| it.set_suspended(&name(0), false).await).await;
        }
    });
}

/// So it is after a call to resume it that the root has recorded, and that has then failed.
#[test]
fn a_suspension_that_only_a_partition_still_has_is_lifted() {
    play_on(1, 3, async |scene: Scene| {
        scene.furnish().await;
        let (machine, leader) = scene.fleet.leader_of(scene.partitions().await[0]).unwrap();
        let suspension = Suspension { as_of: 1, is_in_force: true };
        let stale = Revocations { suspension, ..Revocations::default() };
        scene
            .fleet
            .on(machine, async move |_| leader.withdraw(&stale).await)
            .await
            .unwrap()
            .unwrap();
        assert!(!scene.can_read(0).await);
        scene.fleet.outside.sleep(Duration::from_secs(1)).await;
        assert!(scene.can_read(0).await);
    });
}

/// Asks as a gateway would that has heard of nothing. Returns what ended each request, if the leader has said.
async fn ask_everything(route: Route, slot: &str) -> Vec<Option<Revocation>> {
    let holder = || route.holder(1, Roles::OWNER);
    let made = async { Lease::reserve(&route, slot, holder(), false).await.map(drop) };
    let outcomes = [
        route.present().await.map(drop),
        made.await,
        Lease::new(&route, "kept", holder()).resume(Vec::new()).await.map(drop),
        route.drop_slot("spare", holder()).await,
    ];
    Vec::from_iter(outcomes.map(|it| it.err().as_ref().and_then(withdrawal_in)))
}

async fn notify(hub: HubRoute) -> Option<()> {
    let transaction = StepId { session: 1, number: 1 };
    let notifications = vec![Notification { channel: "news".into(), payload: "late".into() }];
    hub.ask(ChannelAction::Announce { transaction, pid: 1, notifications }).await?;
    let is_committed = Some(true);
    hub.ask(ChannelAction::Settle { transaction, is_committed, is_at_home: true }).await.map(drop)
}

#[test]
fn a_leader_does_nothing_for_a_login_that_has_ended_and_tells_it_nothing_that_it_was_waiting_for() {
    use Revocation::*;
    for right in [Retirement, Suspension, Address, Role, Replication] {
        play_on(1, 3, async move |scene: Scene| {
            let (fleet, listing) = (&*scene.fleet, &scene.stack.listing);
            let owner = listing.log_in(fleet, &listing.credentials(0), 0).await.unwrap();
            let setup = "CREATE ROLE ann REPLICATION; SELECT pg_create_logical_replication_slot(name, 'pgoutput')
                FROM unnest('{kept,spare}'::text[]) name";
            for statement in setup.split(';') {
                owner.batch_execute(statement).await.unwrap();
            }
            let role = owner.query_one("SELECT 'ann'::regrole::oid", &[]).await.unwrap().get(0);
            let address = [203, 0, 113, 9].into();
            let login =
                Some(Login { password: PasswordId(1), role: Oid(role), address, replicates: true });
            let node = listing.nodes.lock()[&0].clone();
            let tenant = node.control.tenants().get(&name(0)).unwrap();
            let (cluster, account, home) = (node.cluster.clone(), tenant.account, tenant.home);
            let hints = tenant.replicas[&home].clone();
            let hub =
                HubRoute { cluster: cluster.clone(), account, home, hints: hints.clone(), login };
            let ask = |action| {
                let hub = hub.clone();
                async move { fleet.on(0, async move |_| hub.ask(action).await).await.unwrap() }
            };
            let subscribe = |listener| {
                ask(ChannelAction::Subscribe {
                    listener,
                    is_new: true,
                    channels: ["news".into()].into(),
                })
            };
            let (route, other) = (Route { cluster, account, home, hints, login }, hub.clone());
            let present = route.clone();
            assert!(fleet.on(0, async move |_| present.present().await).await.unwrap().is_ok());
            assert!(subscribe(1).await.is_some());
            let end = async {
                fleet.outside.sleep(Duration::from_secs(1)).await;
                let mut more = Revocations::default();
                match right {
                    Retirement => more.retired.push(PasswordId(1)),
                    Suspension => {
                        more.suspension =
                            rookery_transaction::Suspension { as_of: 1, is_in_force: true }
                    }
                    Address => {
                        more.whereabouts = Whereabouts { as_of: 1, ranges: Some(Vec::new()) }
                    }
                    Role => owner.batch_execute("DROP ROLE ann").await.unwrap(),
                    Replication => {
                        owner.batch_execute("ALTER ROLE ann NOREPLICATION").await.unwrap()
                    }
                }
                let (machine, leader) = fleet.leader_of(home).unwrap();
                fleet
                    .on(machine, async move |_| leader.withdraw(&more).await)
                    .await
                    .unwrap()
                    .unwrap();
                let notify = |_| notify(HubRoute { login: None, ..other });
                fleet.on(0, notify).await.unwrap().unwrap();
            };
            let (heard, ()) = futures::join!(ask(ChannelAction::Poll { listener: 1 }), end);
            assert!(heard.is_none() && subscribe(2).await.is_none(), "{right:?}");
            let refusals = fleet.on(0, |_| ask_everything(route, "new")).await.unwrap();
            assert_eq!(refusals, [Some(right); 4]);
        });
    }
}

#[test]
fn a_role_is_shown_nothing_by_a_leader_that_may_have_missed_a_revocation() {
    play_on(1, 3, async |scene: Scene| {
        let (fleet, listing) = (&*scene.fleet, &scene.stack.listing);
        scene.furnish().await;
        let (machine, _) = fleet.leader_of(scene.partitions().await[0]).unwrap();
        let session = listing.log_in(fleet, &listing.credentials(0), machine).await.unwrap();
        for statement in [
            "CREATE ROLE ann; GRANT ALL ON secrets TO ann",
            "SET ROLE ann",
            "BEGIN READ ONLY",
            "SELECT 1",
        ] {
            session.batch_execute(statement).await.unwrap();
        }
        scene.isolate(machine, Wires::cut);
        assert!(session.batch_execute("SELECT n FROM secrets").await.is_err());
    });
}

#[test]
fn a_transaction_whose_leader_has_moved_ends_with_its_login() {
    for (begin, next) in [
        ("BEGIN READ ONLY; TABLE secrets", "TABLE secrets"),
        ("BEGIN; DELETE FROM secrets", "COMMIT"),
    ] {
        play_on(1, 3, async move |it: Scene| {
            let (fleet, listing) = (&*it.fleet, &it.stack.listing);
            let session = listing.log_in(fleet, &listing.credentials(0), 0).await.unwrap();
            session.batch_execute("CREATE TABLE secrets AS SELECT 42 AS n").await.unwrap();
            session.batch_execute(begin).await.unwrap();
            it.stack.move_leaders(fleet).await;
            session.batch_execute("SELECT 1").await.unwrap();
            let (machine, leader) = fleet.leader_of(fleet.stack.partitions(0)[0]).unwrap();
            let whereabouts = Whereabouts { as_of: 1, ranges: Some(Vec::new()) };
            let more = Revocations { whereabouts, ..Revocations::default() };
            fleet.on(machine, async move |_| leader.withdraw(&more).await).await.unwrap().unwrap();
            assert!(session.batch_execute(next).await.is_err(), "{begin}");
        });
    }
}
