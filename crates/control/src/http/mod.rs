//! [`Control`]'s calls over HTTP and JSON. Every failure is a [`Failure`] with a fitting status.
//!
//! `routes` is the one table of calls. The `openapi` description is made from that table and from
//! its handlers' types, so the two cannot disagree.

mod body;
mod openapi;
mod routes;

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};

pub use openapi::description;

use crate::api::Failure;
use crate::{Control, Error};

const BODY_BYTES_MAX: usize = 64 << 10;

type Shared = State<Arc<Control>>;

pub fn router(control: Arc<Control>) -> Router {
    Router::from(routes::guarded())
        .fallback(async || Error::NotFound("there is no such call".into()))
        .layer(from_fn_with_state(control.clone(), require_token))
        .merge(routes::open())
        .route("/openapi.json", get(async || Json(description())))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(control)
}

async fn require_token(State(control): Shared, mut request: Request, next: Next) -> Response {
    let header = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    let bearer = header.and_then(|it| it.split_once(' '));
    let token = bearer.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    if let Some(bearer) = token.and_then(|(_, token)| control.recognize(token.trim())) {
        request.extensions_mut().insert(bearer.clone());
        return (axum::Extension(bearer), next.run(request).await).into_response();
    }
    let error = "the token is missing, or is not this cluster's".into();
    let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
    (StatusCode::UNAUTHORIZED, challenge, Json(Failure { error })).into_response()
}
