//! Taking a call to the cell that can answer it.
//!
//! A call about one database goes, whole, to a node of that database's cell, and so does any call
//! with `?cell=N`. That node treats it like one of its own, token and all. So no handler need know
//! that there are other cells, and one that finds its database gone is simply run again elsewhere.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::Response;
use rookery_runtime::{CallError, CellId, ServiceId, format};
use serde::{Deserialize, Serialize};
use tower::ServiceExt;

use super::{BODY_BYTES_MAX, LAYOUT_BYTES_MAX, Shared};
use crate::calls::{CHANGE_PATIENCE, REPORT_PATIENCE};
use crate::cells::CellRequest;
use crate::orders::{BACKLOG_TIME, Call};
use crate::{Control, Error, Result};

const RESPONSE_BYTES_MAX: usize = 128 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The calls that a node answers before it knows the fleet. They say what they leave out.
const NEED_NO_ROSTER: [&str; 6] =
    ["/v1/init", "/v1/node", "/v1/fleet", "/v1/fleet/{node}/forget", "/v1/audit", "/metrics"];

/// A request or a response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardedHttp {
    /// The method, or the status.
    verb: String,
    uri: String,
    headers: Vec<(String, Vec<u8>)>,
    body: Vec<u8>,
}

/// Marks a request that has come from another node, and goes no further.
#[derive(Clone)]
struct Relayed(Option<Call>);

/// ORDER-1. A call is open from when its head is read until it is answered, or its caller hangs up.
pub async fn keep_open(State(control): Shared, request: Request, next: Next) -> Response {
    if let Some(Relayed(Some(call))) = request.extensions().get().cloned() {
        return call.scope(next.run(request)).await;
    } else if request.method().is_safe() {
        return next.run(request).await;
    }
    let open = control.agent.take_call(request.extensions().get().copied());
    let mut response = open.call.clone().scope(next.run(request)).await;
    if response.status() == StatusCode::SERVICE_UNAVAILABLE && open.is_void() {
        response.headers_mut().insert(header::RETRY_AFTER, BACKLOG_TIME.as_secs().into());
    }
    response
}

pub async fn relay(State(control): Shared, request: Request, next: Next) -> Result<Response> {
    let (name, cell) = (database_in(request.uri()), cell_in(request.uri()));
    let route = request.extensions().get().map(MatchedPath::as_str);
    if route.is_some_and(|route| !NEED_NO_ROSTER.contains(&route)) {
        control.await_roster().await?;
    }
    if request.extensions().get::<Relayed>().is_some() || name.is_none() && cell.is_none() {
        return Ok(next.run(request).await);
    }
    let (head, body) = request.into_parts();
    let bytes_max = if head.method.is_safe() { BODY_BYTES_MAX } else { LAYOUT_BYTES_MAX };
    let body = to_bytes(body, bytes_max).await.map_err(|it| Error::Invalid(it.to_string()))?;
    let run_in = async |cell: Option<CellId>| match cell.filter(|&it| Some(it) != control.cell()) {
        None => Ok(next.clone().run(Request::from_parts(head.clone(), body.clone().into())).await),
        Some(cell) => {
            let (verb, uri) = (head.method.to_string(), head.uri.to_string());
            ForwardedHttp { verb, uri, headers: list(&head.headers), body: body.to_vec() }
                .send(&control, cell)
                .await
        }
    };
    let Some(name) = name else { return run_in(cell).await };
    let env = control.cluster.env();
    let deadline = env.now() + CHANGE_PATIENCE;
    let mut cell = match control.agent.is_alone() || control.mirror.tenant(&name).is_some() {
        true => Ok(control.cell()),
        false => control.cell_of_tenant(&name).await,
    };
    // A mirror that is behind may not have heard of the other cells.
    let is_alone = async || {
        if control.agent.is_alone() {
            _ = control.mirror.catch_up(REPORT_PATIENCE).await;
        }
        control.agent.is_alone()
    };
    while env.now() < deadline {
        if !matches!(cell, Err(Error::Moved(_))) {
            let asked = cell?;
            let response = run_in(asked).await?;
            let is_missing = response.status() == StatusCode::NOT_FOUND;
            // Something else may be missing, such as a node that the call names.
            let is_final = async || {
                asked.is_none()
                    || is_alone().await
                    || control.cell_of_tenant(&name).await == Ok(asked)
            };
            if response.status() != StatusCode::MISDIRECTED_REQUEST
                && (!is_missing || is_final().await)
            {
                return Ok(response);
            }
        }
        env.sleep(RETRY_PAUSE).await;
        cell = control.cell_of_tenant(&name).await;
    }
    Err(Error::Unavailable(Error::changing_cells(&name).to_string()))
}

/// The dot in the name of a rewind is all that a name can have escaped.
pub fn database_in(uri: &Uri) -> Option<String> {
    uri.path()
        .strip_prefix("/v1/databases/")?
        .split('/')
        .next()
        .map(|name| percent_encoding::percent_decode_str(name).decode_utf8_lossy().into_owned())
}

fn cell_in(uri: &Uri) -> Option<CellId> {
    uri.query()?.split('&').find_map(|pair| pair.strip_prefix("cell=")?.parse().ok()).map(CellId)
}

fn list(headers: &HeaderMap) -> Vec<(String, Vec<u8>)> {
    headers.iter().map(|(name, value)| (name.to_string(), value.as_bytes().to_vec())).collect()
}

fn garbled(error: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("a call could not be passed on: {error}"))
}

impl ForwardedHttp {
    /// Tries the next contact only if the call changes nothing, or has certainly not been made.
    async fn send(self, control: &Control, cell: CellId) -> Result<Response> {
        if !control.agent.cells().contains(&cell) {
            return Err(Error::no_cell(cell));
        }
        let only_reads = self.verb.parse().is_ok_and(|it: Method| it.is_safe());
        let cell_rpc = format::encode(&CellRequest::Call(self, Call::current()));
        let network = control.cluster.network();
        for contact in control.agent.ways_into(cell) {
            network.introduce(&contact);
            let answer: ForwardedHttp =
                match network.call(contact.id, ServiceId::Cell, cell_rpc.clone().into()).await {
                    Err(CallError::NotSent) => continue,
                    Err(CallError::Lost) if only_reads => continue,
                    Err(CallError::Lost) => return Err(Error::silent(&contact)),
                    Ok(reply) => format::decode::<Result<_>>(&reply)??,
                };
            let status: StatusCode = answer.verb.parse().map_err(garbled)?;
            let (headers, mut response) = (answer.header_map()?, Response::new(answer.body.into()));
            (*response.status_mut(), *response.headers_mut()) = (status, headers);
            return Ok(response);
        }
        Err(Error::silent_cell(cell))
    }

    pub async fn deliver(self, control: Arc<Control>, call: Option<Call>) -> Result<ForwardedHttp> {
        let (headers, head) =
            (self.header_map()?, Request::builder().method(&*self.verb).uri(self.uri));
        let mut request =
            head.extension(Relayed(call)).body(Body::from(self.body)).map_err(garbled)?;
        *request.headers_mut() = headers;
        let Ok(response) = super::router(control).oneshot(request).await;
        let (head, body) = response.into_parts();
        let body = to_bytes(body, RESPONSE_BYTES_MAX).await.map_err(garbled)?.to_vec();
        Ok(ForwardedHttp {
            verb: head.status.as_str().into(),
            uri: String::new(),
            headers: list(&head.headers),
            body,
        })
    }

    fn header_map(&self) -> Result<HeaderMap> {
        let parse = |(name, value): &(String, Vec<u8>)| {
            let name: HeaderName = name.parse().map_err(garbled)?;
            Ok((name, HeaderValue::from_bytes(value).map_err(garbled)?))
        };
        self.headers.iter().map(parse).collect()
    }
}
