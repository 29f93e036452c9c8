//! TLS between nodes, in which each end proves that it knows the cluster's secret.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rookery_auth::{Keyring, Secret};
use rustls::server::Acceptor;
use tokio::io::DuplexStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::latency;

/// A socket, or a tunnel.
type Connection = Either<latency::Connection, DuplexStream>;
pub type Stream = TlsStream<Connection>;

/// A stream, and the secret that its other end has proved to know.
pub struct Secured {
    pub stream: Stream,
    pub secret: Arc<Secret>,
}

pub async fn accept(connection: Connection, keyring: &Keyring) -> io::Result<Secured> {
    let start = LazyConfigAcceptor::new(Acceptor::default(), connection).await?;
    let is_named =
        |it: &Arc<Secret>| start.client_hello().server_name() == Some(&it.server_name().to_str());
    // A caller with some other secret is answered too, so that it can tell what is wrong.
    let secret = keyring.all().into_iter().find(is_named).unwrap_or_else(|| keyring.current());
    Ok(Secured { stream: start.into_stream(secret.link_server()).await?.into(), secret })
}

/// `None` if the other end does not have `secret`.
pub async fn connect(connection: Connection, secret: Arc<Secret>) -> io::Result<Option<Secured>> {
    match TlsConnector::from(secret.link_client()).connect(secret.server_name(), connection).await {
        Ok(stream) => Ok(Some(Secured { stream: stream.into(), secret })),
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
        Err(error) => Err(error),
    }
}
