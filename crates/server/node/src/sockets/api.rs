//! One connection to the API: TLS or not, by its first byte, and then HTTP.
//!
//! Plain HTTP from outside the operator's chosen circle gets health checks answered, and nothing
//! else. A caller that sent a token is refused rather than redirected: if following the redirect
//! made its script work, it would go on sending the token in the clear, and nobody would notice.

use std::convert::Infallible;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::http::{HeaderValue, Request, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Json, Router};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rookery_auth::{Certificates, Origin, PreAuthLimiter, PreAuthSlot, Purpose, TokenHash};
use rookery_control::api::Failure;
use rookery_control::{Bearer, http};
use rookery_runtime::{Moment, SharedEnv};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::Node;
use crate::latency::Latency;
use crate::sockets::port::time_since_data;

const CONNECTIONS_MAX: usize = 2048;
/// For the first byte, for the handshake, and for the head of each request.
const PATIENCE: Duration = Duration::from_secs(30);
const HEAD_BYTES_MAX: usize = 32 << 10;
/// Enough for the method and the path of a health check.
const OPENING_BYTES: usize = 16;
const TLS_FIRST_BYTE: u8 = 0x16;
const HEALTH_CHECKS: [&str; 3] = ["/ping", "/healthz", "/readyz"];

pub struct Api {
    router: TowerToHyperService<Router>,
    tls: TlsAcceptor,
    preauth: Arc<PreAuthLimiter>,
    env: SharedEnv,
}

impl Api {
    pub fn new(node: &Node, certificates: Certificates) -> Api {
        let (control, env) = (node.control.clone(), node.cluster.env());
        let router = http::router(control.clone()).merge(rookery_console::router());
        Api {
            router: TowerToHyperService::new(router),
            tls: TokenHash::api_server(certificates, move |id| control.token_hash(id)).into(),
            preauth: PreAuthLimiter::new(env.clone(), CONNECTIONS_MAX, env.random_u64()),
            env: env.clone(),
        }
    }

    /// A connection stays in the lobby to its end, since each request has to bear a token anew.
    pub async fn serve(&self, stream: TcpStream, origin: Origin, latency: &Latency) {
        let (visit, socket) = (self.preauth.enter(origin.address), stream.as_raw_fd());
        let conversation = async {
            let mut opening = [0; OPENING_BYTES];
            timeout(PATIENCE, stream.peek(&mut opening)).await.ok()?.ok()?;
            let (stream, purpose) = (latency.to_client(stream), purpose(&opening));
            visit.declare(purpose);
            if purpose != Purpose::Handshake {
                visit.await_turn().await;
                return self.converse(stream, socket, origin, &visit).await;
            }
            visit.take_turn().await;
            let stream = timeout(PATIENCE, self.tls.accept(stream)).await.ok()?.ok()?;
            self.converse(stream, socket, Origin { needs_tls: false, ..origin }, &visit).await
        };
        visit.host_at_once(conversation).await;
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        socket: RawFd,
        origin: Origin,
        visit: &PreAuthSlot,
    ) -> Option<()> {
        let is_first = AtomicBool::new(true);
        let answer = |mut request: Request<Incoming>| {
            let waited = time_since_data(socket);
            let arrived_at = Moment(self.env.now().0.saturating_sub(waited));
            request.extensions_mut().insert(http::Arrival(arrived_at));
            let answer =
                self.answer(request, origin, visit, is_first.swap(false, Ordering::Relaxed));
            async { Ok::<_, Infallible>(answer.await) }
        };
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(HEAD_BYTES_MAX);
        http.serve_connection(TokioIo::new(stream), service_fn(answer)).await.ok()
    }

    async fn answer(
        &self,
        mut request: Request<Incoming>,
        origin: Origin,
        visit: &PreAuthSlot,
        is_first: bool,
    ) -> Response {
        // The command begins every call with one.
        let is_greeting = is_first && request.uri().path() == "/ping";
        let bears_token = request.headers().contains_key(header::AUTHORIZATION);
        if bears_token {
            visit.take_turn().await;
        } else if !is_greeting {
            visit.browse().await;
        }
        if !bears_token && origin.needs_tls && !HEALTH_CHECKS.contains(&request.uri().path()) {
            return last(redirect(&request));
        }
        request.extensions_mut().insert(origin);
        let Ok(response) = self.router.call(request).await;
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            visit.rebuke().await;
            return last(response);
        } else if response.extensions().get::<Bearer>().is_some() {
            visit.welcome();
        }
        if response.status() == StatusCode::UNAUTHORIZED && bears_token && visit.rebuke().await {
            let error = "the token is wrong, as too many from your address have been".into();
            return last((StatusCode::TOO_MANY_REQUESTS, Json(Failure { error })).into_response());
        }
        let is_turned_away = origin.needs_tls || response.status() == StatusCode::UNAUTHORIZED;
        if is_turned_away { last(response) } else { response }
    }
}

fn purpose(opening: &[u8; OPENING_BYTES]) -> Purpose {
    let path = opening.split(|&byte| byte == b' ').nth(1).unwrap_or_default();
    match opening[0] {
        TLS_FIRST_BYTE => Purpose::Handshake,
        _ if HEALTH_CHECKS.iter().any(|check| check.as_bytes() == path) => Purpose::HealthCheck,
        _ => Purpose::Other,
    }
}

fn redirect(request: &Request<Incoming>) -> Response {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok());
    let (Some(host), Some(path)) = (host, request.uri().path_and_query()) else {
        return StatusCode::BAD_REQUEST.into_response();
    };
    Redirect::temporary(&format!("https://{host}{path}")).into_response()
}

/// Closes the connection after `response`.
fn last(mut response: Response) -> Response {
    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    response
}
