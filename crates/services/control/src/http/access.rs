//! What stands before every call that needs a token: who calls, whether they may, and the record of it.
//!
//! A call is the operator's unless it is listed in [`FOR_CUSTOMERS`], and the handler of each that is
//! takes the caller's [`Scope`].

use std::collections::BTreeMap;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use percent_encoding::percent_decode_str;
use rookery_auth::Origin;
use serde_json::Value;
use serde_json::value::RawValue;

use super::{BODY_BYTES_MAX, LAYOUT_BYTES_MAX, Shared};
use crate::api::{AuditEntry, Consent, DropQuery, Failure, RestoreFleetQuery};
use crate::calls::{CHANGE_PATIENCE, CHECK_PATIENCE};
use crate::{Bearer, Control, Error, Result, Scope};

const FOR_CUSTOMERS: &[(&str, &str)] = &[
    ("GET", "/v1/databases"),
    ("POST", "/v1/databases"),
    ("GET", "/v1/databases/{name}"),
    ("PATCH", "/v1/databases/{name}"),
    ("DELETE", "/v1/databases/{name}"),
    ("POST", "/v1/databases/{name}/undrop"),
    ("GET", "/v1/dropped"),
    ("POST", "/v1/databases/{name}/passwords"),
    ("DELETE", "/v1/databases/{name}/passwords"),
    ("PUT", "/v1/databases/{name}/connections"),
    ("GET", "/v1/databases/{name}/addresses"),
    ("PUT", "/v1/databases/{name}/addresses"),
    ("GET", "/v1/databases/{name}/log"),
    ("GET", "/v1/databases/{name}/metrics"),
    ("GET", "/v1/databases/{name}/activity"),
    ("GET", "/v1/databases/{name}/sessions"),
    ("GET", "/v1/databases/{name}/aborts"),
    ("GET", "/v1/databases/{name}/usage"),
    ("GET", "/v1/search"),
    ("GET", "/v1/databases/{name}/state"),
    ("GET", "/v1/databases/{name}/backups"),
    ("POST", "/v1/databases/{name}/backups"),
    ("POST", "/v1/restores"),
    ("POST", "/v1/databases/{name}/rewind"),
    ("GET", "/v1/quota"),
    ("GET", "/v1/quota/{customer}"),
    ("GET", "/v1/tokens"),
    ("POST", "/v1/tokens"),
    ("DELETE", "/v1/tokens/{id}"),
];
/// All that the audit log keeps of a body. The rest may be a tenant's keys, or somebody's secret.
const AUDITED_FIELDS: &[&str] = &[
    "name",
    "customer",
    "operator",
    "databases",
    "size_bytes",
    "tps",
    "partition",
    "partitions",
    "to",
    "cell",
    "on",
    "from",
    "at",
    "every_seconds",
    "keep",
    "read_only",
    "adopted",
    "force",
    "retire",
    "allowed",
];
/// All that the token for metrics opens.
const FOR_METRICS: [&str; 2] = ["/metrics", "/v1/node"];
const AUDITED_CHARACTERS_MAX: usize = 200;
const NEEDS_TLS: &str = "this API needs TLS: use https:// on the same port, or the `rookery` command. \
                         The token that you sent was not looked at, but others may have seen it";

pub async fn guard(State(control): Shared, request: Request, next: Next) -> Response {
    let origin = request.extensions().get::<Origin>().copied();
    let mut entry = AuditEntry {
        unix_micros: control.cluster.env().wall_clock().0,
        node: control.agent.me().name,
        address: origin.map(|origin| origin.address.to_string()).unwrap_or_default(),
        token: None,
        customer: None,
        method: abridge(request.method().as_str()),
        path: abridge(&percent_decode_str(request.uri().path()).decode_utf8_lossy()),
        details: String::new(),
        status: None,
    };
    let response = if origin.is_some_and(|origin| origin.needs_tls) {
        Error::Forbidden(NEEDS_TLS.into()).into_response()
    } else if let Some(bearer) = token(&request).and_then(|token| control.recognize(token)) {
        entry.token = Some(bearer.token.to_string());
        entry.customer = bearer.scope.customer().map(str::to_owned);
        let response = serve(&control, &bearer, request, next, &mut entry).await;
        (Extension(bearer), response).into_response()
    } else {
        unauthorized()
    };
    record(&control, AuditEntry { status: Some(response.status().as_u16()), ..entry }).await;
    response
}

async fn serve(
    control: &Control,
    bearer: &Bearer,
    mut request: Request,
    next: Next,
    entry: &mut AuditEntry,
) -> Result<Response> {
    if control.is_too_eager(&bearer.scope) {
        let error = "this customer is calling too often; try again in a second".into();
        return Ok((StatusCode::TOO_MANY_REQUESTS, Json(Failure { error })).into_response());
    }
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    if bearer.scope != Scope::Operator
        && !FOR_CUSTOMERS.contains(&(request.method().as_str(), route))
    {
        return Err(Error::not_for_customers());
    }
    if bearer.is_for_metrics && !FOR_METRICS.contains(&route) {
        return Err(Error::Forbidden("this token opens only /metrics and /v1/node".into()));
    }
    if !request.method().is_safe() {
        if bearer.read_only {
            return Err(Error::Forbidden("this token may only read".into()));
        }
        // The body comes first, or one that is held back would outlast its token's revocation.
        let (head, body) = request.into_parts();
        let bytes_max =
            if bearer.scope == Scope::Operator { LAYOUT_BYTES_MAX } else { BODY_BYTES_MAX };
        let Ok(body) = to_bytes(body, bytes_max).await else {
            let error = format!("the body was cut short, or has more than {bytes_max} bytes");
            return Ok((StatusCode::PAYLOAD_TOO_LARGE, Json(Failure { error })).into_response());
        };
        entry.details = details(&head.uri, &body);
        if !control.is_still_valid(bearer, CHANGE_PATIENCE).await? {
            return Ok(unauthorized());
        }
        // The caller may hang up, or this node die, with the change made and no answer to record.
        record(control, entry.clone()).await;
        request = Request::from_parts(head, Body::from(body));
    } else if !control.is_still_valid(bearer, CHECK_PATIENCE).await? {
        return Ok(unauthorized());
    }
    request.extensions_mut().insert(bearer.scope.clone());
    Ok(next.run(request).await)
}

/// A call that comes from no address was passed on by another node, which records it.
async fn record(control: &Control, entry: AuditEntry) {
    if !entry.address.is_empty() {
        control.audit(entry).await;
    }
}

fn token(request: &Request) -> Option<&str> {
    let header = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, token) = header.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

fn unauthorized() -> Response {
    let error = "the token is missing, or is not this cluster's".into();
    let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
    (StatusCode::UNAUTHORIZED, challenge, Json(Failure { error })).into_response()
}

fn details(uri: &Uri, body: &[u8]) -> String {
    let purge = Query::<DropQuery>::try_from_uri(uri).is_ok_and(|it| it.purge);
    let partial = Query::<RestoreFleetQuery>::try_from_uri(uri).is_ok_and(|it| it.partial);
    let accept_loss = Query::<Consent>::try_from_uri(uri).is_ok_and(|it| it.accept_loss);
    let flags = [("purge", purge), ("partial", partial), ("accept_loss", accept_loss)];
    let flags = flags.map(|(name, is_set)| is_set.then(|| format!("{name}=true")));
    let fields: BTreeMap<String, &RawValue> = serde_json::from_slice(body).unwrap_or_default();
    let detail = |&name: &&str| {
        let value = serde_json::from_str::<Option<Value>>(fields.get(name)?.get()).ok()??;
        Some(format!("{name}={}", abridge(&value.to_string())))
    };
    Vec::from_iter(flags.into_iter().chain(AUDITED_FIELDS.iter().map(detail)).flatten()).join(" ")
}

/// Short, and safe to show on a terminal. A token that was given in place of an id is left out.
fn abridge(text: &str) -> String {
    let shown = |character: char| if character.is_ascii_graphic() { character } else { '?' };
    let hide = |part: &str| match part.len() > 64 && part.starts_with("rk_") {
        true => "rk_...".to_owned(),
        false => part.to_owned(),
    };
    let text = Vec::from_iter(text.split('/').map(hide)).join("/");
    text.chars().take(AUDITED_CHARACTERS_MAX).map(shown).collect()
}
