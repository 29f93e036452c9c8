//! [`Control`]'s calls over HTTP and JSON. Every failure is a `Failure` with a fitting status.
//!
//! `routes` is the one table of calls. The `openapi` description is made from that table and from
//! its handlers' types, so the two cannot disagree.

mod access;
mod body;
mod openapi;
mod precondition;
mod relay;
mod request_key;
mod routes;

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use axum::{Json, Router};

pub use openapi::description;
pub(crate) use relay::ForwardedHttp;

pub use crate::orders::Arrival;
use crate::{Control, Error};

const BODY_BYTES_MAX: usize = 64 << 10;
const LAYOUT_BYTES_MAX: usize = 32 << 20;

type Shared = State<Arc<Control>>;

pub fn router(control: Arc<Control>) -> Router {
    Router::from(routes::guarded())
        .fallback(async || Error::NotFound("there is no such call".into()))
        .layer(from_fn(precondition::heed))
        .layer(from_fn_with_state(control.clone(), relay::relay))
        .layer(from_fn_with_state(control.clone(), access::guard))
        .layer(from_fn_with_state(control.clone(), relay::keep_open))
        .merge(routes::open())
        .route("/openapi.json", get(async || Json(description())))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(control)
}
