//! Calls to a cluster's HTTP API.
//!
//! One address may stand for many nodes, of which some are paused or dying. So each call first
//! pings over the connection that it will use, and takes another if that stays silent.
//!
//! Every connection is TLS, whichever scheme the URL names, so there is nothing to downgrade to.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Args;
use rookery_auth::TokenHash;
use rookery_control::api::{Database, Failure, REQUEST_KEY_HEADER};
use rustls::ClientConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::Agent;
use ureq::http::{Method, Request, StatusCode, Uri, header};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, TcpConnector};

use crate::tls::{self, Tls};

const PING_TIMEOUT_FIRST: Duration = Duration::from_millis(200);
const PING_TIMEOUT_STEP: Duration = Duration::from_millis(50);
const PINGS_MAX: u32 = 20;
/// A node may not yet have heard of a token that is new, so a few others are tried.
const UNPROVEN_PINGS_MAX: u32 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Longer than a node takes to give up on the directory, so that it can say why.
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
const REPLY_BYTES_MAX: u64 = 1 << 30;
const SENDS_MAX: u32 = 5;
const POLL_PAUSE: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Endpoint {
    /// The cluster's API, such as http://127.0.0.1:6544
    #[arg(long, global = true, env = "ROOKERY_API", value_name = "URL")]
    api: Option<String>,
    /// An operator's token, or a customer's
    #[arg(long, global = true, env = "ROOKERY_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

impl Endpoint {
    pub fn client(&self) -> Result<Client> {
        self.client_with(self.token.as_deref().context("give --token, or set ROOKERY_TOKEN")?)
    }

    pub fn client_with(&self, token: &str) -> Result<Client> {
        let api = self.api.as_deref().context("give --api, or set ROOKERY_API")?;
        let api = if api.contains("://") { api.to_owned() } else { format!("http://{api}") };
        let uri = api.parse().unwrap_or_else(|_| Uri::default());
        let (Some(host), Some(scheme @ ("http" | "https"))) = (uri.host(), uri.scheme_str()) else {
            bail!("{api:?} is not the URL of an API, such as http://127.0.0.1:6544");
        };
        let port = uri.port_u16().unwrap_or(if scheme == "http" { 80 } else { 443 });
        let api = format!("https://{host}:{port}{}", uri.path());
        Ok(Client::new(&api, token.trim()))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot reach the API at {api}: {cause}")]
    NotSent { api: String, cause: ureq::Error },
    #[error(
        "{0} does not know this token, so it was not sent: either it is not that cluster's, or something else answers there"
    )]
    Unproven(String),
    #[error("lost the API's reply ({0}), so the request may or may not have been carried out")]
    Lost(ureq::Error),
    #[error("{message}")]
    Answered { status: StatusCode, message: String },
}

impl Error {
    pub fn is_about_the_token(&self) -> bool {
        let statuses = [StatusCode::UNAUTHORIZED, StatusCode::TOO_MANY_REQUESTS];
        matches!(self, Error::Unproven(_)) || statuses.into_iter().any(|it| self.has_status(it))
    }

    pub fn has_status(&self, wanted: StatusCode) -> bool {
        matches!(self, Error::Answered { status, .. } if *status == wanted)
    }
}

pub struct Client {
    api: String,
    token: String,
    tls: Arc<ClientConfig>,
}

impl Client {
    pub fn new(api: &str, token: &str) -> Client {
        let tls = TokenHash::of(token).api_client();
        Client { api: api.trim_end_matches('/').to_owned(), token: token.to_owned(), tls }
    }

    /// Whether its URL names this host.
    pub fn is_at(&self, host: &str) -> bool {
        self.api.parse::<ureq::http::Uri>().is_ok_and(|url| url.host() == Some(host))
    }

    pub fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T, Error> {
        self.call(Method::GET, path, &())
    }

    /// The same, with names and values after the `?`.
    pub fn get_where<'a, T: DeserializeOwned>(
        &self,
        path: &[&str],
        query: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<T, Error> {
        let mut request = self.request(Method::GET, path, &());
        let query = query.into_iter().map(|(name, value)| format!("{name}={}", escape(value)));
        let uri = format!("{}?{}", request.uri(), Vec::from_iter(query).join("&"));
        *request.uri_mut() = uri.parse().expect("the values are escaped");
        self.repeat(request)
    }

    /// For calls that are safe to repeat, which it does if a connection breaks.
    pub fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T, Error> {
        self.repeat(self.pin(self.request(method, path, body), path)?)
    }

    /// The same, for a call that a later command may repeat with this key.
    pub fn call_with_key<T: DeserializeOwned>(
        &self,
        key: &str,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let mut request = self.request(method, path, body);
        request
            .headers_mut()
            .insert(REQUEST_KEY_HEADER, escape(key).parse().expect("it is escaped"));
        self.repeat(request)
    }

    /// The same, for a call that a node of this cell must answer.
    pub fn post_in_cell<T: DeserializeOwned>(
        &self,
        cell: u16,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T, Error> {
        self.post_where(&format!("cell={cell}"), path, body)
    }

    /// `query` follows the `?`, and is escaped already.
    pub fn post_where<T: DeserializeOwned>(
        &self,
        query: &str,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let mut request = self.request(Method::POST, path, body);
        *request.uri_mut() = format!("{}?{query}", request.uri()).parse().expect("it is escaped");
        self.repeat(request)
    }

    fn repeat<T: DeserializeOwned>(&self, request: Request<Vec<u8>>) -> Result<T, Error> {
        for _ in 1..SENDS_MAX {
            match send(&self.connect()?, &request, REPLY_TIMEOUT) {
                Err(Error::Lost(_)) => sleep(RETRY_PAUSE),
                answer => return answer,
            }
        }
        send(&self.connect()?, &request, REPLY_TIMEOUT)
    }

    pub fn call_once<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
    ) -> Result<T, Error> {
        let request = self.pin(self.request(method, path, &()), path)?;
        send(&self.connect()?, &request, REPLY_TIMEOUT)
    }

    /// For a call about the database with this id, which may have been dropped. `query` needs no escaping.
    pub fn call_for<T: DeserializeOwned>(
        &self,
        id: &str,
        method: Method,
        path: &[&str],
        query: &str,
    ) -> Result<T, Error> {
        let mut request = self.request(method, path, &());
        *request.uri_mut() = format!("{}{query}", request.uri()).parse().expect("it is escaped");
        self.repeat(with_id(request, id))
    }

    /// Has a change name the database that it is for, so that it reaches no later one of that name,
    /// wherever it is held up.
    fn pin(&self, request: Request<Vec<u8>>, path: &[&str]) -> Result<Request<Vec<u8>>, Error> {
        if let (false, ["databases", name, ..]) = (request.method().is_safe(), path) {
            let id = match self.get::<Database>(&["databases", name, "state"]) {
                // It is sent all the same, for the audit log, and then fits no database.
                Err(error) if error.has_status(StatusCode::NOT_FOUND) => String::new(),
                found => found?.id,
            };
            return Ok(with_id(request, &id));
        }
        Ok(request)
    }

    /// One try, for a node that may well be paused or dead.
    pub fn probe<T: DeserializeOwned>(&self, path: &[&str], limit: Duration) -> Result<T, Error> {
        send(&self.agent(), &self.request(Method::GET, path, &()), limit)
    }

    /// Gets `path` until `outcome` has one, sitting out times when the cluster is unavailable.
    pub fn poll<T: DeserializeOwned, U>(
        &self,
        path: &[&str],
        mut outcome: impl FnMut(T) -> Option<U>,
    ) -> Result<U, Error> {
        loop {
            let asked = Instant::now();
            match self.get(path).map(&mut outcome) {
                Ok(Some(outcome)) => return Ok(outcome),
                Err(error) if !error.has_status(StatusCode::SERVICE_UNAVAILABLE) => {
                    return Err(error);
                }
                Ok(None) | Err(_) => sleep(POLL_PAUSE.saturating_sub(asked.elapsed())),
            }
        }
    }

    /// An agent whose one pooled connection has just been answered.
    fn connect(&self) -> Result<Agent, Error> {
        let mut pings = 0;
        loop {
            let (agent, limit) = (self.agent(), PING_TIMEOUT_FIRST + PING_TIMEOUT_STEP * pings);
            let ping = agent.get(format!("{}/ping", self.api)).config().timeout_global(Some(limit));
            pings += 1;
            match ping.build().call() {
                Ok(_) => return Ok(agent),
                Err(error) if tls::is_unproven(&error) && pings >= UNPROVEN_PINGS_MAX => {
                    return Err(Error::Unproven(self.api.clone()));
                }
                Err(_) if pings < PINGS_MAX => sleep(RETRY_PAUSE),
                Err(cause) => return Err(Error::NotSent { api: self.api.clone(), cause }),
            }
        }
    }

    fn agent(&self) -> Agent {
        let config =
            Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        let connector = ().chain(TcpConnector::default()).chain(Tls(self.tls.clone()));
        Agent::with_parts(config.build(), connector, DefaultResolver::default())
    }

    fn request(&self, method: Method, path: &[&str], body: &impl Serialize) -> Request<Vec<u8>> {
        let path: Vec<String> = path.iter().map(|segment| escape(segment)).collect();
        let body = match method {
            Method::GET | Method::DELETE => Vec::new(),
            _ => serde_json::to_vec(body).expect("our own types are valid JSON"),
        };
        Request::builder()
            .method(method)
            .uri(format!("{}/v1/{}", self.api, path.join("/")))
            .header(header::AUTHORIZATION, format!("Bearer {}", escape(&self.token)))
            .header(header::CONTENT_TYPE, "application/json")
            .header(REQUEST_KEY_HEADER, format!("{:032x}", rand::random::<u128>()))
            .body(body)
            .expect("the URL was checked, and all else is escaped")
    }
}

fn with_id(mut request: Request<Vec<u8>>, id: &str) -> Request<Vec<u8>> {
    let tag = format!("\"{}\"", escape(id)).parse().expect("it is escaped");
    request.headers_mut().insert(header::IF_MATCH, tag);
    request
}

fn send<T: DeserializeOwned>(
    agent: &Agent,
    request: &Request<Vec<u8>>,
    limit: Duration,
) -> Result<T, Error> {
    let run = || {
        let request = agent.configure_request(request.clone()).timeout_global(Some(limit)).build();
        agent.run(request).map_err(Error::Lost)
    };
    let mut reply = run()?;
    // A node that has stood still does nothing for a call until it knows that the caller still waits.
    for _ in 1..SENDS_MAX {
        let seconds = reply.headers().get(header::RETRY_AFTER);
        let Some(seconds) = seconds.and_then(|it| it.to_str().ok()?.parse().ok()) else { break };
        reply.body_mut().read_to_vec().map_err(Error::Lost)?;
        sleep(Duration::from_secs(seconds).min(limit));
        reply = run()?;
    }
    let status = reply.status();
    let body = reply.body_mut().with_config().limit(REPLY_BYTES_MAX).read_to_vec();
    let body = body.map_err(Error::Lost)?;
    let message = match serde_json::from_slice(&body) {
        Ok(answer) if status.is_success() => return Ok(answer),
        _ => serde_json::from_slice(&body).map_or_else(
            |_| format!("the answer ({status}) is not one of Rookery's API; check --api"),
            |failure: Failure| failure.error,
        ),
    };
    Err(Error::Answered { status, message })
}

fn escape(text: &str) -> String {
    let escape = |byte: u8| match byte {
        b'_' | b'-' | b'0'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    text.bytes().map(escape).collect()
}
