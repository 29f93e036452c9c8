//! Orders of which a copy is held up, while their callers go on.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, StatusCode, header};
use rookery_control::api::{ChangeCell, IssueToken, ResizeDatabase};
use rookery_control::{Control, Scope, http};
use rookery_layout::PartitionId;
use rookery_runtime::{CellId, Env, Moment};
use tower::ServiceExt;

use super::{SqlStack, name, secret};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, Wires, World};

const CELL_NODES: usize = 3;
/// Long enough for a node that wakes to do all that it had been asked.
const REST: Duration = Duration::from_secs(5);

pub struct Scene {
    pub fleet: Arc<Fleet>,
    pub stack: SqlStack,
}

fn play<F: Future<Output = ()> + 'static>(
    cells: usize,
    act: impl FnOnce(Scene) -> F + Send + 'static,
) {
    play_on(cells, CELL_NODES, act);
}

/// The one tenant is in the first cell.
pub fn play_on<F: Future<Output = ()> + 'static>(
    cells: usize,
    cell_nodes: usize,
    act: impl FnOnce(Scene) -> F + Send + 'static,
) {
    play_seed(0, cells, cell_nodes, act);
}

fn play_seed<F: Future<Output = ()> + 'static>(
    seed: u64,
    cells: usize,
    cell_nodes: usize,
    act: impl FnOnce(Scene) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, cell_nodes));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, cells * cell_nodes, Box::new(stack.clone()));
    let scene = Scene { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        let Scene { fleet, stack } = &scene;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        let send = |it: Arc<Control>, name: String| async move {
            it.change_cell(&name, ChangeCell { cell: CellId::FIRST.0 }).await
        };
        fleet.insist("leave", async || stack.about(fleet, name(0), send).await?.ok()).await;
        fleet.insist("arrive", || stack.is_at_home(fleet, 0)).await;
        act(scene).await;
    });
    run::end(&fleet);
}

impl Scene {
    pub async fn at<T: Send + 'static, F: Future<Output = rookery_control::Result<T>> + 'static>(
        &self,
        machine: usize,
        call: impl Fn(Arc<Control>) -> F,
    ) -> T {
        let control = self.stack.listing.nodes.lock()[&machine].control.clone();
        let attempt = async || self.fleet.on(machine, |_| call(control.clone())).await?.ok();
        self.fleet.insist("make a call", attempt).await
    }

    async fn resize(&self, machine: usize, tps: u32) {
        let resize = move |it: Arc<Control>| async move {
            let resize = ResizeDatabase { size_bytes: None, tps: Some(tps) };
            it.resize_database(&Scope::Operator, &name(0), resize).await
        };
        self.at(machine, resize).await;
    }

    /// A call of the API, which has been at the machine's socket since `arrived_at`.
    async fn resize_over_http(&self, machine: usize, tps: u32, arrived_at: Moment) -> StatusCode {
        let router = http::router(self.stack.listing.nodes.lock()[&machine].control.clone());
        let request = Request::patch(format!("/v1/databases/{}", name(0)))
            .header(header::AUTHORIZATION, format!("Bearer {}", secret().operator_token()))
            .header(header::CONTENT_TYPE, "application/json")
            .extension(http::Arrival(arrived_at))
            .body(Body::from(format!(r#"{{"tps": {tps}}}"#)));
        let call = router.oneshot(request.unwrap());
        self.fleet.on(machine, |_| call).await.unwrap().unwrap().status()
    }

    async fn tps(&self, machine: usize) -> u32 {
        self.at(machine, async |it| it.state_of(&Scope::Operator, &name(0)).await).await.tps
    }

    pub fn isolate(&self, machine: usize, change: fn(&Wires, usize, usize)) {
        for other in self.fleet.machines().filter(|&other| other != machine) {
            change(&self.fleet.wires, machine, other);
            change(&self.fleet.wires, other, machine);
        }
    }
}

#[test]
fn an_order_that_waited_at_a_paused_node_does_not_bring_a_revoked_token_back() {
    play(2, async |scene: Scene| {
        let (fleet, asked) = (&*scene.fleet, scene.fleet.machines_in(CellId(1))[0]);
        let list = async |it: Arc<Control>| it.list_tokens(&Scope::Operator).await;
        let issue = async |it: Arc<Control>| {
            let order =
                IssueToken { customer: None, operator: true, read_only: false, label: "".into() };
            it.issue_token(&Scope::Operator, order).await
        };
        for paused in fleet.machines_in(CellId::FIRST) {
            // This links the two, so that the order is sent before the pause is noticed.
            scene.at(asked, async |it| it.autopilot(None).await).await;
            fleet.node(paused).unwrap().process.set_paused(true);
            scene.at(asked, issue).await;
            for token in scene.at(asked, list).await {
                let revoke = |it: Arc<Control>| {
                    let id = token.id.clone();
                    async move { it.revoke_token(&Scope::Operator, &id).await }
                };
                scene.at(asked, revoke).await;
            }
            fleet.node(paused).unwrap().process.set_paused(false);
            fleet.outside.sleep(REST).await;
            assert!(scene.at(asked, list).await.is_empty());
        }
        // A contact that wakes has no link to pass its copy on by. The node that gave the order has time to make one.
        let (other, mut revoked) = (fleet.machines_in(CellId::FIRST)[0], 0);
        for step in 0..30 {
            scene.at(asked, async |it| it.autopilot(None).await).await;
            let control = scene.stack.listing.nodes.lock()[&asked].control.clone();
            let process = fleet.node(asked).unwrap().process;
            let issued = process.run(issue(control));
            fleet.outside.sleep(Duration::from_micros(250 * step)).await;
            let is_recorded = async || !scene.at(other, list).await.is_empty();
            scene.isolate(asked, Wires::cut);
            process.set_paused(true);
            fleet.outside.sleep(REST).await;
            let was_recorded = is_recorded().await;
            let revoke_all = async |it: Arc<Control>| {
                for token in it.list_tokens(&Scope::Operator).await? {
                    it.revoke_token(&Scope::Operator, &token.id).await?;
                }
                Ok(())
            };
            scene.at(other, revoke_all).await;
            scene.isolate(asked, Wires::mend);
            process.set_paused(false);
            _ = issued.await;
            fleet.outside.sleep(REST).await;
            assert!(!was_recorded || !is_recorded().await, "the token is back");
            revoked += usize::from(was_recorded);
            scene.at(other, revoke_all).await;
        }
        assert!(revoked > 0);
    });
}

/// No copy of it has arrived before, and its caller has been told to try again.
#[test]
fn an_order_that_was_given_up_is_never_carried_out() {
    for seed in 0..4 {
        play_seed(seed, 2, CELL_NODES, async |scene: Scene| {
            let (fleet, asked) = (&*scene.fleet, scene.fleet.machines_in(CellId(1))[0]);
            let pause = |is_paused| {
                for machine in fleet.machines_in(CellId::FIRST) {
                    fleet.node(machine).unwrap().process.set_paused(is_paused);
                }
            };
            let control = scene.stack.listing.nodes.lock()[&asked].control.clone();
            let issue = |_| async move {
                let order = IssueToken {
                    customer: None,
                    operator: true,
                    read_only: false,
                    label: "".into(),
                };
                control.issue_token(&Scope::Operator, order).await
            };
            scene.at(asked, async |it| it.autopilot(None).await).await;
            pause(true);
            assert!(fleet.on(asked, issue).await.unwrap().is_err());
            pause(false);
            fleet.outside.sleep(REST).await;
            assert!(
                scene.at(asked, async |it| it.list_tokens(&Scope::Operator).await).await.is_empty()
            );
        });
    }
}

/// The node that gave it is cut off at one moment after another, and repeats it when it is back.
#[test]
fn an_order_whose_answer_was_lost_is_not_carried_out_again_after_a_later_one() {
    play(1, async |scene: Scene| {
        let fleet = &*scene.fleet;
        let mut overtaken = 0;
        for step in 0..20 {
            scene.resize(0, 1).await;
            let (leader, _) = fleet.leader_of(PartitionId::ROOT).unwrap();
            let asked = (leader + 1) % CELL_NODES;
            let control = scene.stack.listing.nodes.lock()[&asked].control.clone();
            let first = fleet.node(asked).unwrap().process.run(async move {
                let resize = ResizeDatabase { size_bytes: None, tps: Some(2) };
                control.resize_database(&Scope::Operator, &name(0), resize).await
            });
            fleet.outside.sleep(Duration::from_micros(500 * step)).await;
            scene.isolate(asked, Wires::cut);
            fleet.outside.sleep(REST).await;
            let was_seen = scene.tps(leader).await == 2;
            scene.resize(leader, 3).await;
            scene.isolate(asked, Wires::mend);
            first.await.unwrap().unwrap();
            assert!(!was_seen || scene.tps(leader).await == 3, "it was carried out twice");
            overtaken += usize::from(was_seen);
            fleet.outside.sleep(REST).await;
        }
        assert!(overtaken > 0);
    });
}

#[test]
fn a_late_call_is_refused_by_a_new_leader_though_its_clock_or_the_last_ones_is_wrong() {
    const HOUR_MICROS: i64 = 3_600_000_000;
    for (is_the_last_wrong, error) in [(true, 1), (true, -1), (false, 1), (false, -1)] {
        play_on(1, 5, async move |scene: Scene| {
            let fleet = &*scene.fleet;
            fleet.outside.sleep(REST).await;
            let (last, _) = fleet.leader_of(PartitionId::ROOT).unwrap();
            let voters = super::voters_of(fleet, PartitionId::ROOT).await.unwrap();
            let voters = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
            for &machine in voters.iter().filter(|&&it| (it == last) == is_the_last_wrong) {
                fleet.set_clock_error(machine, error * HOUR_MICROS);
            }
            let asked = fleet.machines().find(|it| !voters.contains(it)).unwrap();
            let now = || fleet.node(asked).unwrap().process.now();
            let long_ago = now();
            fleet.outside.sleep(REST * 2).await;
            assert_eq!(scene.resize_over_http(asked, 2, now()).await, StatusCode::OK);
            fleet.crash(last);
            fleet.outside.sleep(REST * 2).await;
            let late = scene.resize_over_http(asked, 3, long_ago).await;
            assert_eq!((late, scene.tps(asked).await), (StatusCode::SERVICE_UNAVAILABLE, 2));
            assert_eq!(scene.resize_over_http(asked, 4, now()).await, StatusCode::OK);
        });
    }
}

impl Scene {
    /// The machines of the directory's leader, of its other voters, and of a node that is neither.
    async fn cast(&self) -> (usize, Vec<usize>, usize) {
        let fleet = &*self.fleet;
        fleet.outside.sleep(REST).await;
        let (leader, _) = fleet.leader_of(PartitionId::ROOT).unwrap();
        let voters = super::voters_of(fleet, PartitionId::ROOT).await.unwrap();
        let mut voters = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
        let other = fleet.machines().find(|it| !voters.contains(it)).unwrap();
        voters.retain(|&it| it != leader);
        (leader, voters, other)
    }
}

#[test]
fn a_late_call_is_refused_by_a_new_leader_however_the_clocks_differ_and_if_it_has_just_started() {
    for (error_micros, restarts) in
        [-700_000, 700_000, 3_600_000_000].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        play_on(1, 5, async move |scene: Scene| {
            let (fleet, (last, heirs, asked)) = (&*scene.fleet, scene.cast().await);
            heirs.iter().for_each(|&machine| fleet.set_clock_error(machine, error_micros));
            let now = || fleet.node(asked).unwrap().process.now();
            let just_before = now();
            fleet.outside.sleep(Duration::from_millis(100)).await;
            assert_eq!(scene.resize_over_http(asked, 2, now()).await, StatusCode::OK);
            if restarts {
                for &machine in heirs.iter().chain([&last]) {
                    fleet.crash(machine);
                    fleet.start(machine);
                }
                scene.tps(asked).await;
                if fleet.leader_of(PartitionId::ROOT).is_some_and(|(it, _)| it == last) {
                    fleet.outside.sleep(REST).await;
                    fleet.crash(last);
                }
            } else {
                fleet.crash(last);
            }
            fleet.outside.sleep(REST).await;
            let late = scene.resize_over_http(asked, 3, just_before).await;
            assert_eq!((late, scene.tps(asked).await), (StatusCode::SERVICE_UNAVAILABLE, 2));
            assert_eq!(scene.resize_over_http(asked, 4, now()).await, StatusCode::OK);
        });
    }
}

#[test]
fn a_call_that_only_waited_for_an_election_is_not_taken_for_a_late_one() {
    for error_micros in [-700_000, 700_000] {
        play_on(1, 5, async move |scene: Scene| {
            let (fleet, (last, _, asked)) = (&*scene.fleet, scene.cast().await);
            fleet.set_clock_error(last, error_micros);
            let now = || fleet.node(asked).unwrap().process.now();
            assert_eq!(scene.resize_over_http(asked, 2, now()).await, StatusCode::OK);
            fleet.outside.sleep(Duration::from_millis(100)).await;
            fleet.crash(last);
            assert_eq!(scene.resize_over_http(asked, 3, now()).await, StatusCode::OK);
        });
    }
}

/// In the root's own cell and in another, whether or not the node has restarted since.
#[test]
fn a_node_that_cannot_know_of_a_revocation_shows_an_issued_token_nothing_of_the_fleet() {
    for (cell, restarts) in [(0, false), (0, true), (1, false), (1, true)] {
        play(2, async move |scene: Scene| {
            let (fleet, root) = (&*scene.fleet, scene.fleet.machines_in(CellId::FIRST));
            let behind = match cell {
                0 => vec![root[2]],
                _ => fleet.machines_in(CellId(cell)),
            };
            let issue = async |it: Arc<Control>| {
                let order = IssueToken {
                    customer: None,
                    operator: true,
                    read_only: true,
                    label: "".into(),
                };
                it.issue_token(&Scope::Operator, order).await
            };
            let issued = scene.at(root[0], issue).await;
            let get = async |path: &str, token: &str| {
                let control = scene.stack.listing.nodes.lock()[&behind[0]].control.clone();
                let request =
                    Request::get(path).header(header::AUTHORIZATION, format!("Bearer {token}"));
                let call = http::router(control).oneshot(request.body(Body::empty()).unwrap());
                fleet.on(behind[0], |_| call).await.unwrap().unwrap().status()
            };
            fleet.outside.sleep(REST * 2).await;
            assert_eq!(get("/v1/fleet", &issued.token).await, StatusCode::OK);
            let cut = |change: fn(&Wires, usize, usize)| {
                for other in fleet.machines().filter(|it| !behind.contains(it)) {
                    for &machine in &behind {
                        change(&fleet.wires, machine, other);
                        change(&fleet.wires, other, machine);
                    }
                }
            };
            cut(Wires::cut);
            let revoke = |it: Arc<Control>| {
                let id = issued.about.id.clone();
                async move { it.revoke_token(&Scope::Operator, &id).await }
            };
            scene.at(root[0], revoke).await;
            for &machine in behind.iter().filter(|_| restarts) {
                fleet.crash(machine);
                fleet.start(machine);
            }
            fleet.outside.sleep(REST).await;
            let state = format!("/v1/databases/{}/state", name(0));
            for path in ["/v1/fleet", "/v1/audit", "/v1/search?q=t", &state, "/metrics", "/v1/node"]
            {
                assert_eq!(
                    get(path, &issued.token).await,
                    StatusCode::SERVICE_UNAVAILABLE,
                    "{path}"
                );
            }
            assert_eq!(get("/v1/fleet", &secret().operator_token()).await, StatusCode::OK);
            let for_metrics = secret().metrics_token();
            for path in ["/metrics", "/v1/node"] {
                assert_eq!(get(path, &for_metrics).await, StatusCode::OK);
            }
            for path in ["/v1/fleet", "/v1/audit", &state] {
                assert_eq!(get(path, &for_metrics).await, StatusCode::FORBIDDEN);
            }
            cut(Wires::mend);
            fleet.outside.sleep(REST * 3).await;
            assert_eq!(get("/v1/fleet", &issued.token).await, StatusCode::UNAUTHORIZED);
        });
    }
}
