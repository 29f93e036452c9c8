//! The table of calls, and their handlers, each of which only hands over to [`Control`].

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{delete_with, get_with, patch_with, post_with, put_with};
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, NoContent, Response};
use axum::{Extension, Json};

use super::body::Body;
use super::openapi::does;
use super::precondition::IfMatch;
use super::request_key::RequestKey;
use super::{LAYOUT_BYTES_MAX, Shared};
use crate::api::*;
use crate::orders::MEANT;
use crate::{Control, Error, Result, Scope};

const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Routes = ApiRouter<Arc<Control>>;
type Name = Path<String>;
type Within = Extension<Scope>;
type Answer<T> = Result<Json<T>>;

/// The calls that need a token.
pub fn guarded() -> Routes {
    databases().merge(backups()).merge(fleet()).merge(watching()).merge(access())
}

/// The calls that anyone may make.
#[rustfmt::skip]
pub fn open() -> Routes {
    Routes::new()
        .api_route("/ping", get_with(async || NoContent, does("Show that this process is not paused")))
        .api_route("/healthz", get_with(health, does("Fail if this process should be started again")))
        .api_route("/readyz", get_with(readiness, does("Fail if clients should be sent to other nodes")))
}

#[rustfmt::skip]
fn databases() -> Routes {
    let large = DefaultBodyLimit::max(LAYOUT_BYTES_MAX);
    Routes::new()
        .api_route("/v1/databases", get_with(list, does("List the databases")))
        .api_route("/v1/databases", post_with(create, does("Create a database, once for each Idempotency-Key")))
        .api_route("/v1/databases/{name}", get_with(show, does("Show a database and its partitions")))
        .api_route("/v1/databases/{name}", patch_with(resize, does("Change a database's size or rate")))
        .api_route("/v1/databases/{name}", delete_with(drop_database, does("Drop a database, which is kept for a day unless it is purged")))
        .api_route("/v1/databases/{name}/undrop", post_with(undrop, does("Bring a dropped database back")))
        .api_route("/v1/dropped", get_with(list_dropped, does("List the dropped databases that can be brought back")))
        .api_route("/v1/databases/{name}/explanation", get_with(explain, does("Say how rows are placed, and why")))
        .api_route("/v1/databases/{name}/moves", post_with(move_partition, does("Move a partition's leader")))
        .api_route("/v1/databases/{name}/passages", post_with(change_cell, does("Move a database to another cell")))
        .api_route("/v1/databases/{name}/splits", post_with(split, does("Split or merge a database")).layer(large))
        .api_route("/v1/databases/{name}/splits", get_with(split_state, does("Show what has become of the latest split")))
        .api_route("/v1/databases/{name}/splits", delete_with(cancel_split, does("Cancel a split or a merge")))
        .api_route("/v1/databases/{name}/profile", get_with(profile, does("Show what a database uses")))
}

#[rustfmt::skip]
fn backups() -> Routes {
    Routes::new()
        .api_route("/v1/databases/{name}/backups", get_with(backups_of, does("List a database's backups, the latest first")))
        .api_route("/v1/databases/{name}/backups", post_with(back_up, does("Order a backup, which is durable once `backing_up` ends without a `failure`")))
        .api_route("/v1/databases/{name}/state", get_with(state_of, does("Show whether a database is being backed up or restored, without waking it")))
        .api_route("/v1/backups/{place}", get_with(backups_at, does("List all backups under a name or an address")))
        .api_route("/v1/restores", post_with(restore, does("Make a new database from a backup, or as another was at a moment, once for each Idempotency-Key")))
        .api_route("/v1/databases/{name}/rewind", post_with(rewind, does("Take a database back to a moment, which is done once it has the `id` in the answer")))
        .api_route("/v1/fleet/restore", post_with(restore_fleet, does("Restore the next few databases of a cluster that was lost, and with the first its tokens and quotas")))
        .api_route("/v1/fleet/backups", get_with(backup_schedule, does("Show where and when backups are taken, and which fail")))
        .api_route("/v1/fleet/backups", patch_with(schedule_backups, does("Change where and when backups are taken")))
}

#[rustfmt::skip]
fn fleet() -> Routes {
    Routes::new()
        .api_route("/v1/init", post_with(init, does("Turn freshly started nodes into a cluster")))
        .api_route("/v1/node", get_with(node_status, does("Show the node that answers")))
        .api_route("/v1/fleet", get_with(fleet_status, does("Show every node")))
        .api_route("/v1/fleet/format", get_with(fleet_format, does("Show the format in force, and what each node reads")))
        .api_route("/v1/fleet/upgrade", post_with(upgrade, does("Put the newest format in force, if every node reads it")))
        .api_route("/v1/fleet/verification", post_with(verify_directory, does("Compare the replicas of a cell's directory")))
        .api_route("/v1/databases/{name}/verification", post_with(verify_database, does("Compare a database's replicas")))
        .api_route("/v1/fleet/plan", get_with(fleet_plan, does("Show what the autopilot would do next")))
        .api_route("/v1/fleet/autopilot", get_with(autopilot, does("Show the autopilot's latest decisions")))
        .api_route("/v1/fleet/autopilot", put_with(switch_autopilot, does("Switch the autopilot on or off")))
        .api_route("/v1/fleet/set-aside", get_with(list_set_aside, does("List the replicas that nodes keep in files")))
        .api_route("/v1/fleet/set-aside/restores", post_with(restore_set_aside, does("Make a new database from one, once for each Idempotency-Key")))
        .api_route("/v1/fleet/{node}/set-aside/{file}", delete_with(remove_set_aside, does("Remove a replica that was set aside, for good")))
        .api_route("/v1/fleet/{node}/drain", post_with(drain, does("Start to empty a node")))
        .api_route("/v1/fleet/{node}/drain", delete_with(undrain, does("Let a node hold replicas again")))
        .api_route("/v1/fleet/{node}/forget", post_with(forget, does("Stop waiting for a node that is gone")))
        .api_route("/v1/fleet/{node}/forget", put_with(forget_if_safe, does("Stop waiting for a node unless commits may be lost, whichever release answers")))
}

#[rustfmt::skip]
fn watching() -> Routes {
    Routes::new()
        .api_route("/v1/overview", get_with(overview, does("Show how a cell is packed, and what is moving")))
        .api_route("/v1/search", get_with(search, does("Find databases by name, the busiest first")))
        .api_route("/v1/usage", get_with(all_usage, does("Show what every database used in a month")))
        .api_route("/v1/databases/{name}/usage", get_with(usage, does("Show what a database used in a month")))
        .api_route("/v1/databases/{name}/activity", get_with(activity, does("Show a database's rate and latency over time")))
        .api_route("/v1/databases/{name}/aborts", get_with(aborts, does("Say why a database's transactions had to be retried")))
        .api_route("/v1/databases/{name}/sessions", get_with(sessions, does("Show a database's sessions on all nodes, without waking it")))
        .api_route("/v1/databases/{name}/log", get_with(database_log, does("Show a database's latest logins, failed logins and DDL")))
        .api_route("/v1/databases/{name}/metrics", get_with(database_metrics, |it| it.with(does("Show a database's metrics")).response::<200, String>()))
        .api_route("/metrics", get_with(metrics, |it| it.with(does("Show metrics")).response::<200, String>()))
}

#[rustfmt::skip]
fn access() -> Routes {
    Routes::new()
        .api_route("/v1/databases/{name}/passwords", post_with(add_password, does("Add a password, beside the present ones")))
        .api_route("/v1/databases/{name}/passwords", delete_with(retire_passwords, does("Retire all passwords but the latest")))
        .api_route("/v1/databases/{name}/connections", put_with(change_connections, does("Say whether a database's connections are retired when its leader moves")))
        .api_route("/v1/databases/{name}/addresses", get_with(allowed_addresses, does("Show the addresses from which a database takes logins")))
        .api_route("/v1/databases/{name}/addresses", put_with(allow_addresses, does("Replace the addresses from which a database takes logins")))
        .api_route("/v1/databases/{name}/suspension", put_with(suspend, does("End a database's sessions, and refuse new ones")))
        .api_route("/v1/databases/{name}/suspension", delete_with(resume, does("Let a suspended database's clients in again")))
        .api_route("/v1/quota", get_with(own_quota, does("Show the caller's quota, or the default")))
        .api_route("/v1/quota", patch_with(set_quota, does("Change a customer's quota, or the default")))
        .api_route("/v1/quota/{customer}", get_with(quota_of, does("Show a customer's quota, and what it has")))
        .api_route("/v1/tokens", get_with(list_tokens, does("List the tokens that were issued")))
        .api_route("/v1/tokens", post_with(issue_token, does("Issue a token")))
        .api_route("/v1/tokens/{id}", delete_with(revoke_token, does("Revoke a token")))
        .api_route("/v1/audit", get_with(audit_log, does("Show the latest calls that any node took")))
}

async fn list(State(control): Shared, Extension(scope): Within) -> Answer<Vec<Database>> {
    control.list_databases(&scope).await.map(Json)
}

async fn create(
    State(control): Shared,
    Extension(scope): Within,
    key: RequestKey,
    Body(order): Body<CreateDatabase>,
) -> Answer<CreatedDatabase> {
    control.create_database(&scope, order, key.bytes()).await.map(Json)
}

async fn show(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<DatabaseDetail> {
    control.show_database(&scope, &name).await.map(Json)
}

async fn resize(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Body(order): Body<ResizeDatabase>,
) -> Answer<Database> {
    control.resize_database(&scope, &name, order).await.map(Json)
}

async fn drop_database(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Query(query): Query<DropQuery>,
    _: IfMatch,
) -> Answer<Dropped> {
    if !query.purge {
        let database = control.drop_database(&scope, &name).await?;
        return Ok(Json(Dropped { database, remains: Vec::new(), pending: Vec::new() }));
    }
    if MEANT.try_with(|_| ()).is_err() {
        return Err(Error::Unidentified(
            "a purge cannot be undone, so it needs the database's `id` in If-Match".into(),
        ));
    }
    Ok(Json(control.purge_and_look(&scope, &name).await?))
}

async fn undrop(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<Database> {
    control.undrop_database(&scope, &name).await.map(Json)
}

async fn list_dropped(
    State(control): Shared,
    Extension(scope): Within,
    Query(query): Query<DroppedQuery>,
) -> Answer<Vec<DroppedDatabase>> {
    control.list_dropped(&scope, query.name.as_deref()).await.map(Json)
}

async fn change_connections(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Body(order): Body<ChangeConnections>,
) -> Answer<Propagated<Database>> {
    control.set_retire_policy(&scope, &name, order.retire).await.map(Json)
}

async fn allowed_addresses(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<AllowedAddresses> {
    control.allowed_addresses(&scope, &name).await.map(Json)
}

async fn allow_addresses(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Body(order): Body<AllowedAddresses>,
) -> Answer<Propagated<AllowedAddresses>> {
    control.allow_addresses(&scope, &name, order).await.map(Json)
}

async fn suspend(State(control): Shared, Path(name): Name) -> Answer<Propagated<Database>> {
    control.set_suspended(&name, true).await.map(Json)
}

async fn resume(State(control): Shared, Path(name): Name) -> Answer<Propagated<Database>> {
    control.set_suspended(&name, false).await.map(Json)
}

async fn own_quota(State(control): Shared, Extension(scope): Within) -> Answer<CustomerQuota> {
    control.show_quota(&scope, None).await.map(Json)
}

async fn quota_of(
    State(control): Shared,
    Extension(scope): Within,
    Path(customer): Name,
) -> Answer<CustomerQuota> {
    control.show_quota(&scope, Some(customer)).await.map(Json)
}

async fn set_quota(
    State(control): Shared,
    Body(order): Body<SetQuota>,
) -> Answer<Propagated<CustomerQuota>> {
    control.set_quota(order).await.map(Json)
}

async fn explain(State(control): Shared, Path(name): Name) -> Answer<Explained> {
    control.explain_database(&name).await.map(Json)
}

async fn move_partition(
    State(control): Shared,
    Path(name): Name,
    Body(order): Body<MovePartition>,
) -> Answer<Database> {
    control.move_partition(&name, order).await.map(Json)
}

async fn change_cell(
    State(control): Shared,
    Path(name): Name,
    Body(order): Body<ChangeCell>,
) -> Answer<Database> {
    control.change_cell(&name, order).await.map(Json)
}

async fn split(
    State(control): Shared,
    Path(name): Name,
    Body(order): Body<SplitDatabase>,
) -> Answer<StartedSplit> {
    control.split_database(&name, order).await.map(Json)
}

async fn split_state(State(control): Shared, Path(name): Name) -> Answer<SplitState> {
    control.split_state(&name).await.map(Json)
}

async fn cancel_split(State(control): Shared, Path(name): Name) -> Answer<Database> {
    control.cancel_split(&name).await.map(Json)
}

async fn profile(State(control): Shared, Path(name): Name) -> Answer<DatabaseProfile> {
    control.profile(&name).await.map(Json)
}

async fn backups_of(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Query(query): Query<BackupsQuery>,
) -> Answer<Vec<Backup>> {
    match query.earlier {
        true => control.backups_before_rewinds(&scope, &name).await.map(Json),
        false => control.backups_of(&scope, &name).await.map(Json),
    }
}

async fn back_up(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Body(order): Body<OrderBackup>,
) -> Answer<Database> {
    control.back_up(&scope, &name, order).await.map(Json)
}

async fn state_of(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<Database> {
    control.state_of(&scope, &name).await.map(Json)
}

async fn backups_at(State(control): Shared, Path(place): Name) -> Answer<Vec<Backup>> {
    control.backups_at(&place).await.map(Json)
}

async fn restore(
    State(control): Shared,
    Extension(scope): Within,
    key: RequestKey,
    Body(order): Body<RestoreDatabaseAt>,
) -> Answer<CreatedDatabase> {
    control.restore_database_at(&scope, order, key.bytes()).await.map(Json)
}

async fn rewind(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    _: IfMatch,
    key: RequestKey,
    Body(order): Body<RewindDatabase>,
) -> Answer<Database> {
    control.rewind_database(&scope, &name, order, key.bytes()).await.map(Json)
}

async fn restore_fleet(
    State(control): Shared,
    Query(query): Query<RestoreFleetQuery>,
    Body(order): Body<RestoreFleet>,
) -> Answer<FleetRestore> {
    match query.partial {
        true => control.restore_fleet_partly(order).await.map(Json),
        false => control.restore_fleet(order).await.map(Json),
    }
}

async fn backup_schedule(State(control): Shared) -> Answer<FleetBackups> {
    control.schedule_backups(BackupSchedule::default()).await.map(|it| Json(it.outcome))
}

async fn schedule_backups(
    State(control): Shared,
    Body(order): Body<BackupSchedule>,
) -> Answer<Propagated<FleetBackups>> {
    control.schedule_backups(order).await.map(Json)
}

async fn init(State(control): Shared) -> Answer<()> {
    control.init().await.map(Json)
}

async fn node_status(State(control): Shared) -> Json<NodeStatus> {
    Json(control.node_status().await)
}

async fn fleet_status(State(control): Shared) -> Json<FleetStatus> {
    Json(control.fleet_status().await)
}

async fn fleet_format(State(control): Shared) -> Answer<FleetFormat> {
    control.fleet_format().await.map(Json)
}

async fn upgrade(State(control): Shared) -> Answer<Propagated<FleetFormat>> {
    control.upgrade().await.map(Json)
}

async fn verify_directory(
    State(control): Shared,
    Body(order): Body<Verify>,
) -> Answer<Verification> {
    control.verify_directory(order).await.map(Json)
}

async fn verify_database(
    State(control): Shared,
    Path(name): Name,
    Body(order): Body<Verify>,
) -> Answer<Verification> {
    control.verify_database(&name, order).await.map(Json)
}

async fn fleet_plan(State(control): Shared) -> Answer<FleetPlan> {
    control.fleet_plan().await.map(Json)
}

async fn autopilot(State(control): Shared) -> Answer<Autopilot> {
    control.autopilot(None).await.map(Json)
}

async fn switch_autopilot(
    State(control): Shared,
    Body(switch): Body<SwitchAutopilot>,
) -> Answer<Autopilot> {
    control.autopilot(Some(switch.on)).await.map(Json)
}

async fn drain(State(control): Shared, Path(node): Name) -> Answer<()> {
    control.set_draining(&node, true).await.map(Json)
}

async fn undrain(State(control): Shared, Path(node): Name) -> Answer<()> {
    control.set_draining(&node, false).await.map(Json)
}

async fn forget(
    State(control): Shared,
    Path(node): Name,
    Query(consent): Query<Consent>,
) -> Answer<Forgotten> {
    control.forget(&node, consent).await.map(Json)
}

/// Release 0.2.0 takes every POST for consent, and refuses this method.
async fn forget_if_safe(State(control): Shared, Path(node): Name) -> Answer<Forgotten> {
    control.forget(&node, Consent::WITHHELD).await.map(Json)
}

async fn list_set_aside(State(control): Shared) -> Answer<SetAside> {
    control.list_set_aside().await.map(Json)
}

async fn restore_set_aside(
    State(control): Shared,
    Query(consent): Query<Consent>,
    key: RequestKey,
    Body(order): Body<RestoreSetAside>,
) -> Answer<RestoredSetAside> {
    control.restore_set_aside(order, consent, key.bytes()).await.map(Json)
}

async fn remove_set_aside(
    State(control): Shared,
    Path((node, file)): Path<(String, String)>,
) -> Answer<SetAsideReplica> {
    control.remove_set_aside(&format!("{node}/{file}")).await.map(Json)
}

async fn health(State(control): Shared) -> Result<&'static str> {
    control.check_health().await.map(|()| "healthy\n")
}

async fn readiness(State(control): Shared) -> Result<&'static str> {
    control.check_readiness().await.map(|()| "ready\n")
}

async fn overview(State(control): Shared) -> Answer<Overview> {
    control.overview().await.map(Json)
}

async fn search(
    State(control): Shared,
    Extension(scope): Within,
    Query(search): Query<Search>,
) -> Answer<SearchAnswer> {
    control.search_databases(scope, search.name).await.map(Json)
}

async fn all_usage(State(control): Shared, Query(billing): Query<Billing>) -> Answer<UsageReport> {
    control.all_usage(billing.month).await.map(Json)
}

async fn usage(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Query(billing): Query<Billing>,
) -> Answer<UsageReport> {
    control.usage(scope, name, billing.month).await.map(Json)
}

async fn activity(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<ActivityAnswer> {
    control.activity(scope, &name).await.map(Json)
}

async fn aborts(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<Vec<crate::api::Aborts>> {
    control.aborts(&scope, &name).await.map(Json)
}

async fn sessions(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<DatabaseSessions> {
    control.sessions(&scope, &name).await.map(Json)
}

async fn database_log(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
    Query(query): Query<DatabaseLogQuery>,
) -> Answer<DatabaseLog> {
    control.database_log(&scope, &name, query).await.map(Json)
}

async fn database_metrics(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Response {
    let page = control.database_metrics(&scope, &name).await;
    page.map(|it| ([(header::CONTENT_TYPE, OPENMETRICS)], it)).into_response()
}

async fn metrics(State(control): Shared) -> Response {
    ([(header::CONTENT_TYPE, OPENMETRICS)], control.metrics().await).into_response()
}

async fn add_password(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<CreatedDatabase> {
    control.add_password(&scope, &name).await.map(Json)
}

async fn retire_passwords(
    State(control): Shared,
    Extension(scope): Within,
    Path(name): Name,
) -> Answer<Database> {
    control.retire_passwords(&scope, &name).await.map(Json)
}

async fn list_tokens(State(control): Shared, Extension(scope): Within) -> Answer<Vec<Token>> {
    control.list_tokens(&scope).await.map(Json)
}

async fn issue_token(
    State(control): Shared,
    Extension(scope): Within,
    Body(order): Body<IssueToken>,
) -> Answer<Propagated<IssuedToken>> {
    control.issue_token(&scope, order).await.map(Json)
}

async fn revoke_token(
    State(control): Shared,
    Extension(scope): Within,
    Path(id): Name,
) -> Answer<Propagated<Token>> {
    control.revoke_token(&scope, &id).await.map(Json)
}

async fn audit_log(State(control): Shared, Query(query): Query<AuditQuery>) -> Json<AuditLog> {
    Json(control.audit_log(query).await)
}
