//! Connections to a PostgreSQL URL, and what their errors say about a transaction.

use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::seq::SliceRandom;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
use tokio_postgres::error::SqlState;
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_postgres::{AsyncMessage, Client, Config, Connection, Error, NoTls, Notification};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::resolver::Resolver;

const DEFAULT_PORT: u16 = 5432;
/// How long a machine may leave a packet unanswered, if there are others to turn to.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

/// Carries a client's traffic until the connection ends.
async fn drive(
    mut socket: Connection<impl Stream, impl Stream>,
    mut hear: impl FnMut(Notification),
) {
    while let Some(Ok(message)) = std::future::poll_fn(|task| socket.poll_message(task)).await {
        if let AsyncMessage::Notification(notification) = message {
            hear(notification);
        }
    }
}

#[derive(Clone)]
pub struct Database {
    config: Config,
    /// The URL that the server gave for this driver's pools. Only [`Database::log_in`] looks its hosts up in turn.
    for_pools: Option<Box<Config>>,
    /// Asked for the host's address before the system is.
    resolver: Option<Arc<Resolver>>,
    tls: Option<MakeRustlsConnect>,
}

impl FromStr for Database {
    type Err = Error;

    fn from_str(url: &str) -> Result<Database, Error> {
        Ok(Database { config: url.parse()?, for_pools: None, resolver: None, tls: None })
    }
}

impl Database {
    pub fn resolved_by(self, resolver: Option<Arc<Resolver>>) -> Database {
        Database { resolver, ..self }
    }

    pub fn with_url_for_pools(self, url: Option<Config>) -> Database {
        Database { for_pools: url.map(Box::new), ..self }
    }

    /// By that URL, if it has one.
    pub fn as_pools_reach_it(&self) -> Database {
        let mut config = self.for_pools.as_deref().unwrap_or(&self.config).clone();
        self.config.get_options().inspect(|&options| _ = config.options(options));
        Database { config, ..self.clone() }
    }

    /// Where its first host leads just now, whatever has been kept.
    pub async fn present_address(&self) -> Option<IpAddr> {
        let Host::Tcp(host) = self.config.get_hosts().first()? else { return None };
        self.resolver.as_ref()?.afresh().look_up(host).await
    }

    /// Its connections insist on TLS.
    pub fn secured_by(mut self, tls: MakeRustlsConnect) -> Database {
        self.config.ssl_mode(SslMode::Require);
        Database { tls: Some(tls), ..self }
    }

    /// Its connections start with these options, such as `-c name=value`.
    pub fn with_options(mut self, options: &str) -> Database {
        self.config.options(options);
        self
    }

    /// The same database and credentials behind another `host:port`.
    pub fn at(&self, address: &str) -> Result<Database> {
        self.behind(&[address])
    }

    /// The same behind several, as if behind a load balancer: each connection goes to any that answers.
    pub fn behind(&self, addresses: &[impl AsRef<str>]) -> Result<Database> {
        let mut config = self.credentials();
        for address in addresses {
            let (host, port) =
                address.as_ref().rsplit_once(':').context("an address needs a port")?;
            config.host(host).port(port.parse()?);
        }
        if addresses.len() > 1 {
            config.load_balance_hosts(LoadBalanceHosts::Random);
        }
        let database = Database { config, for_pools: None, resolver: None, tls: None };
        Ok(if addresses.len() > 1 { database.giving_up_on_silence() } else { database })
    }

    fn credentials(&self) -> Config {
        let mut config = Config::new();
        config.user(self.config.get_user().unwrap_or_default());
        config.password(self.config.get_password().unwrap_or_default());
        config.dbname(self.config.get_dbname().unwrap_or_default());
        config
    }

    /// For a client that has other machines to turn to.
    pub fn giving_up_on_silence(mut self) -> Database {
        self.config.connect_timeout(SILENCE_MAX).tcp_user_timeout(2 * SILENCE_MAX);
        self.config.keepalives_idle(2 * SILENCE_MAX).keepalives_interval(SILENCE_MAX);
        self
    }

    /// For a bulk load, since a server that holds one back looks silent.
    pub fn waiting_out_silence(mut self) -> Database {
        self.config.tcp_user_timeout(Duration::ZERO);
        self
    }

    /// Another database of the same server, for another user with the same password.
    pub fn sibling(&self, user: &str, name: &str) -> Database {
        let mut config = self.config.clone();
        config.user(user).dbname(name);
        Database { config, ..self.clone() }
    }

    pub async fn connect(&self) -> Result<Client> {
        Ok(self.open().await.with_context(|| format!("connect to {}", self.address()))?.0)
    }

    /// A client, and the means to hang up on it at any moment.
    pub async fn open(&self) -> Result<(Client, AbortHandle), Error> {
        self.open_listening(drop).await
    }

    /// The same, with a function that is given each notification. It is dropped when the connection ends.
    pub async fn open_listening(
        &self,
        hear: impl FnMut(Notification) + Send + 'static,
    ) -> Result<(Client, AbortHandle), Error> {
        let mut config = self.config.clone();
        if let (Some(resolver), [Host::Tcp(host)]) = (&self.resolver, self.config.get_hosts())
            && let Some(address) = resolver.look_up(host).await
        {
            match resolver.forwarded(address) {
                Some(to) => {
                    config = self.credentials();
                    config.hostaddr(to.ip()).port(to.port()).connect_timeout(SILENCE_MAX);
                }
                None => _ = config.hostaddr(address),
            }
        }
        if let Some(tls) = &self.tls {
            let (client, socket) = config.connect(tls.clone()).await?;
            return Ok((client, tokio::spawn(drive(socket, hear)).abort_handle()));
        }
        let (client, socket) = config.connect(NoTls).await?;
        Ok((client, tokio::spawn(drive(socket, hear)).abort_handle()))
    }

    /// A connection that is ready for its first query, for a caller that speaks the protocol itself.
    pub async fn log_in(&self) -> Result<Box<dyn Stream>> {
        let ports = self.config.get_ports().iter().cycle().chain(std::iter::repeat(&DEFAULT_PORT));
        let mut hosts = Vec::from_iter(self.config.get_hosts().iter().zip(ports));
        if self.config.get_load_balance_hosts() == LoadBalanceHosts::Random {
            hosts.shuffle(&mut rand::rng());
        }
        let mut outcome = Err(anyhow!("the URL has no host"));
        for (host, &port) in hosts {
            let Host::Tcp(host) = host else { bail!("this load needs a URL with a TCP host") };
            outcome = self.log_in_at(host, port).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    async fn log_in_at(&self, host: &str, port: u16) -> Result<Box<dyn Stream>> {
        let mut address = (host.to_owned(), port);
        if let Some(resolver) = &self.resolver
            && let Some(answer) = resolver.look_up(host).await
        {
            let to = resolver.forwarded(answer).unwrap_or((answer, port).into());
            address = (to.ip().to_string(), to.port());
        }
        let patience = self.config.get_connect_timeout().copied().unwrap_or(Duration::MAX);
        let mut socket = tokio::time::timeout(patience, TcpStream::connect(address)).await??;
        socket.set_nodelay(true)?;
        if let Some(silence) = self.config.get_tcp_user_timeout() {
            sockopt::set_tcp_user_timeout(&socket, silence.as_millis() as u32)?;
            sockopt::set_socket_keepalive(&socket, true)?;
            sockopt::set_tcp_keepidle(&socket, self.config.get_keepalives_idle())?;
            sockopt::set_tcp_keepintvl(&socket, SILENCE_MAX)?;
        }
        let mut stream: Box<dyn Stream> = match self.tls.clone() {
            Some(mut tls) => {
                let mut request = bytes::BytesMut::new();
                postgres_protocol::message::frontend::ssl_request(&mut request);
                socket.write_all(&request).await?;
                ensure!(socket.read_u8().await? == b'S', "{host} has no TLS");
                let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls, host)?;
                Box::new(tls.connect(socket).await?)
            }
            None => Box::new(socket),
        };
        let (mut config, runtime) = (self.config.clone(), tokio::runtime::Handle::current());
        // Hashing the password takes milliseconds, in which its thread would look at no socket or timer.
        let start_up = tokio::task::spawn_blocking(move || {
            drop(
                runtime
                    .block_on(config.ssl_mode(SslMode::Disable).connect_raw(&mut stream, NoTls))?,
            );
            Ok(stream)
        });
        start_up.await?
    }

    /// The same at the address that its host has now.
    pub async fn resolved(&self) -> Result<Database> {
        let (Some(resolver), [Host::Tcp(host)]) = (&self.resolver, self.config.get_hosts()) else {
            return Ok(self.clone());
        };
        let address = resolver.look_up(host).await.with_context(|| format!("resolve {host}"))?;
        self.at(&format!("{address}:{}", self.config.get_ports().first().unwrap_or(&DEFAULT_PORT)))
    }

    /// Keeps trying, for a server that may be restarting.
    pub async fn connect_within(&self, patience: Duration) -> Result<Client> {
        let deadline = Instant::now() + patience;
        loop {
            match self.connect().await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RECONNECT_PAUSE).await,
                result => return result,
            }
        }
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn address(&self) -> String {
        let port = self.config.get_ports().first().unwrap_or(&DEFAULT_PORT);
        match self.config.get_hosts().first() {
            Some(Host::Tcp(host)) => format!("{host}:{port}"),
            Some(Host::Unix(directory)) => directory.display().to_string(),
            None => "a URL without a host".to_owned(),
        }
    }
}

/// What an error means for the transaction that met it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// It was not applied and never will be, and may succeed if it is tried again.
    Retryable,
    /// If its commit had been sent, the outcome is unknown. The connection may be gone.
    Severed,
    /// It was not applied, and trying again would not help.
    Fatal,
}

impl Setback {
    pub fn of(error: &Error) -> Setback {
        match error.code().map(SqlState::code) {
            Some(code) => Setback::of_code(code),
            None if error.is_closed() || is_io(error) => Setback::Severed,
            None => Setback::Fatal,
        }
    }

    pub fn of_code(code: &str) -> Setback {
        match code {
            "40001" | "40P01" => Setback::Retryable,
            "40003" => Setback::Severed,
            _ if code.starts_with("08") || code.starts_with("57P") => Setback::Severed,
            _ => Setback::Fatal,
        }
    }
}

impl std::fmt::Display for Setback {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Setback::Retryable => "the transaction may be tried again",
            Setback::Severed => "the connection is lost",
            Setback::Fatal => "trying again would not help",
        })
    }
}

fn is_io(error: &Error) -> bool {
    std::error::Error::source(error).is_some_and(|cause| cause.is::<std::io::Error>())
}
