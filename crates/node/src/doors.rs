//! The ports on which a node meets customers.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use axum::serve::Listener;
use rookery_guard::{Circle, Origin};
use tokio::net::TcpStream;

use crate::api::Api;
use crate::port::Port;
use crate::{Node, Plaintext};

pub struct Doors {
    pub sql: Port,
    pub api: Port,
}

/// What stands behind the doors, a node's own and the shared ones alike.
pub struct Reception {
    pub node: Arc<Node>,
    pub api: Api,
    pub plaintext: Plaintext,
}

impl Doors {
    /// Dropping this closes the ports, and leaves the connections that they accepted.
    pub async fn serve(self, reception: Arc<Reception>) -> Result<Infallible> {
        Ok(reception.serve(self.sql.open()?, self.api.open()?).await)
    }
}

impl Reception {
    /// Its tasks are not the `Env`'s: a panic in one ends a connection, not the process.
    pub async fn serve<L: Listener<Io = TcpStream>>(
        self: Arc<Self>,
        mut sql: L,
        mut api: L,
    ) -> Infallible {
        loop {
            tokio::select! {
                (stream, _) = sql.accept() => tokio::spawn(self.clone().serve_sql(stream)),
                (stream, _) = api.accept() => tokio::spawn(self.clone().serve_api(stream)),
            };
        }
    }

    async fn serve_sql(self: Arc<Self>, stream: TcpStream) {
        if let Some(origin) = origin(&stream, self.plaintext.sql) {
            self.node.gateway.clone().serve(stream, origin).await;
        }
    }

    async fn serve_api(self: Arc<Self>, stream: TcpStream) {
        if let Some(origin) = origin(&stream, self.plaintext.api) {
            self.api.serve(stream, origin).await;
        }
    }
}

fn origin(stream: &TcpStream, plaintext: Circle) -> Option<Origin> {
    Some(plaintext.exempting(stream.peer_addr().ok()?.ip(), stream.local_addr().ok()?.ip()))
}
