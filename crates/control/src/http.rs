//! [`Control`]'s calls over HTTP and JSON. Every failure is a [`Failure`] with a fitting status.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::api::{Failure, REQUEST_KEY_HEADER, SwitchAutopilot};
use crate::{Control, Error, Result};

const BODY_BYTES_MAX: usize = 64 << 10;
const LAYOUT_BYTES_MAX: usize = 32 << 20;

type Shared = State<Arc<Control>>;

pub fn router(control: Arc<Control>) -> Router {
    Router::new()
        .route("/v1/init", post(init))
        .route("/v1/databases", get(list).post(create))
        .route("/v1/databases/{name}", get(show).patch(resize).delete(drop_database))
        .route("/v1/databases/{name}/explanation", get(explain))
        .route("/v1/databases/{name}/moves", post(move_partition))
        .route(
            "/v1/databases/{name}/splits",
            post(split).layer(DefaultBodyLimit::max(LAYOUT_BYTES_MAX)),
        )
        .route("/v1/databases/{name}/profile", get(profile))
        .route("/v1/node", get(node_status))
        .route("/v1/fleet", get(fleet_status))
        .route("/v1/fleet/plan", get(fleet_plan))
        .route("/v1/fleet/autopilot", get(autopilot).put(switch_autopilot))
        .route("/v1/fleet/{node}/drain", post(drain).delete(undrain))
        .route("/v1/fleet/{node}/forget", post(forget))
        .fallback(async || Error::NotFound("there is no such call".into()))
        .layer(from_fn_with_state(control.clone(), require_token))
        // Says only that this connection reached a process that is not paused.
        .route("/ping", get(async || StatusCode::NO_CONTENT))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(control)
}

async fn require_token(State(control): Shared, request: Request, next: Next) -> Response {
    let header = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    let bearer = header.and_then(|it| it.split_once(' '));
    let token = bearer.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    if token.is_some_and(|(_, token)| control.keys.accepts_token(token.trim())) {
        return next.run(request).await;
    }
    let error = "the token is missing, or is not this cluster's".into();
    let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
    (StatusCode::UNAUTHORIZED, challenge, Json(Failure { error })).into_response()
}

async fn init(State(control): Shared) -> Response {
    json(control.init().await)
}

async fn create(State(control): Shared, headers: HeaderMap, body: Bytes) -> Result<Response> {
    let request_key = headers.get(REQUEST_KEY_HEADER).map(|key| key.as_bytes());
    Ok(json(control.create_database(parse(&body)?, request_key).await))
}

async fn list(State(control): Shared) -> Response {
    json(control.list_databases().await)
}

async fn show(State(control): Shared, Path(name): Path<String>) -> Response {
    json(control.show_database(&name).await)
}

async fn explain(State(control): Shared, Path(name): Path<String>) -> Response {
    json(control.explain_database(&name).await)
}

async fn resize(State(control): Shared, Path(name): Path<String>, body: Bytes) -> Result<Response> {
    Ok(json(control.resize_database(&name, parse(&body)?).await))
}

async fn drop_database(State(control): Shared, Path(name): Path<String>) -> Response {
    json(control.drop_database(&name).await)
}

async fn move_partition(
    State(control): Shared,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Response> {
    Ok(json(control.move_partition(&name, parse(&body)?).await))
}

async fn split(State(control): Shared, Path(name): Path<String>, body: Bytes) -> Result<Response> {
    Ok(json(control.split_database(&name, parse(&body)?).await))
}

async fn profile(State(control): Shared, Path(name): Path<String>) -> Response {
    json(control.profile(&name).await)
}

async fn node_status(State(control): Shared) -> Response {
    json(Ok(control.node_status().await))
}

async fn fleet_status(State(control): Shared) -> Response {
    json(Ok(control.fleet_status().await))
}

async fn fleet_plan(State(control): Shared) -> Response {
    json(control.fleet_plan().await)
}

async fn autopilot(State(control): Shared) -> Response {
    json(control.autopilot(None).await)
}

async fn switch_autopilot(State(control): Shared, body: Bytes) -> Result<Response> {
    let SwitchAutopilot { on } = parse(&body)?;
    Ok(json(control.autopilot(Some(on)).await))
}

async fn drain(State(control): Shared, Path(node): Path<String>) -> Response {
    json(control.set_draining(&node, true).await)
}

async fn undrain(State(control): Shared, Path(node): Path<String>) -> Response {
    json(control.set_draining(&node, false).await)
}

async fn forget(State(control): Shared, Path(node): Path<String>) -> Response {
    json(control.forget(&node).await)
}

/// Whatever the content type says, since `curl -d` says the wrong one.
fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    Json::from_bytes(body).map(|Json(value)| value).map_err(|it| Error::Invalid(it.body_text()))
}

fn json(answer: Result<impl Serialize>) -> Response {
    answer.map(Json).into_response()
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Error::Invalid(_) => StatusCode::BAD_REQUEST,
            Error::NotFound(_) => StatusCode::NOT_FOUND,
            Error::Refused(_) => StatusCode::CONFLICT,
            Error::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(Failure { error: self.to_string() })).into_response()
    }
}
