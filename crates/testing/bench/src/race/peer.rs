//! The peer: PostgreSQL with two standbys and quorum commit, and PgBouncer in front of it.
//!
//! PgBouncer pools transactions, as a host would need, for the databases that pgbench runs on. Its
//! clients can then keep no prepared statements. It pools whole sessions for any other, which is
//! kinder to it.
//!
//! Clients and standbys are a round trip away, as Rookery's are. PgBouncer is beside the primary.

use std::fs;
use std::path::Path;
use std::process::Child;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::Stage;
use crate::disk::Caps;
use crate::postgres::{self, STANDBYS, Servers};

const BOUNCERS: usize = 4;
pub const POOLED_BY_TRANSACTION: [&str; 2] = ["bank", "till"];

/// Dropping it stops every server.
pub struct Peer {
    servers: Servers,
    pooled_port: u16,
    /// The addresses of the primary and of PgBouncer, a round trip away.
    remote: [String; 2],
    bouncers: Vec<Child>,
}

impl Peer {
    /// Takes four ports from `port` on.
    pub fn start(stage: &Stage, port: u16, pools: bool) -> Result<Peer> {
        let (dir, cores) = (stage.dir.join("peer"), Some(stage.server_cores.clone()));
        let caps = Caps::of_flushes(stage.flush_micros);
        let servers = Servers::new(dir, cores, caps, "listen_addresses = '127.0.0.1'")?;
        let distant =
            |port| postgres::delayed(format!("127.0.0.1:{port}"), stage.round_trip.time());
        let remote = [distant(port + 1)?, distant(port)?];
        let mut peer = Peer { servers, pooled_port: port, remote, bouncers: Vec::new() };
        peer.servers.start_primary(port + 1)?;
        for (name, port) in STANDBYS.into_iter().zip(port + 2..) {
            peer.servers.start_standby(name, &peer.address(false), port)?;
        }
        if pools {
            peer.start_bouncers()?;
        }
        Ok(peer)
    }

    pub fn create(&self, name: &str) -> Result<()> {
        postgres::execute(&self.address(false), &format!("CREATE DATABASE {name}"))
    }

    pub fn url(&self, name: &str, pooled: bool) -> String {
        postgres::url(&self.address(pooled), name)
    }

    pub fn pids(&self) -> Vec<i32> {
        let bouncers = self.bouncers.iter().map(|bouncer| Pid::from_child(bouncer).as_raw_pid());
        self.servers.pids().chain(bouncers).collect()
    }

    fn address(&self, pooled: bool) -> String {
        self.remote[usize::from(pooled)].clone()
    }

    fn start_bouncers(&mut self) -> Result<()> {
        let (port, primary) = (self.pooled_port, self.pooled_port + 1);
        let server = format!("host=127.0.0.1 port={primary} user=postgres");
        let pool = |name| format!("{name} = {server} pool_mode=transaction pool_size=64\n");
        let pools = POOLED_BY_TRANSACTION.map(pool).concat();
        let settings = format!(
            "[databases]\n{pools}* = {server}\n[pgbouncer]\n\
             listen_addr = 127.0.0.1\nlisten_port = {port}\nso_reuseport = 1\nunix_socket_dir =\n\
             auth_type = any\npool_mode = session\ndefault_pool_size = 128\n\
             server_idle_timeout = 1\nmax_client_conn = 1000\n"
        );
        fs::write(self.servers.dir().join("pgbouncer.ini"), settings)?;
        for _ in 0..BOUNCERS {
            let mut bouncer = self.servers.command(Path::new("/usr/sbin/pgbouncer"));
            self.bouncers.push(bouncer.args(["--quiet", "pgbouncer.ini"]).spawn()?);
        }
        postgres::await_server(&self.address(true)).context("is pgbouncer installed?")
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        for bouncer in &mut self.bouncers {
            let _ = kill_process(Pid::from_child(bouncer), Signal::TERM);
            let _ = bouncer.wait();
        }
    }
}
