//! `rookery node`: turns options into a node's configuration, and runs it.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::BoolishValueParser;
use clap::{ArgAction, Args};
use jiff::SignedDuration;
use rookery_auth::AddressScope;
use rookery_control::CELL_NODES_DEFAULT;
use rookery_node::{
    CertificateFiles, Config, DiskSpec, Dns, Plaintext, ROUND_TRIP_MAX, SharedPorts,
};
use rustix::process::{getpid, getsid, setsid};
use serde_json::json;

use crate::db::parse_size;
use crate::log;
use crate::output::Output;
use crate::secret::SecretFile;

/// What a database's label leaves of a name's 253 bytes.
const DNS_ZONE_BYTES_MAX: usize = 220;

#[derive(Args)]
pub struct Options {
    /// Where this node keeps its data. An empty directory makes a new node
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// State that no node of an earlier release runs any more, so that a data directory which cannot be
    /// upgraded node by node is taken over. No earlier release starts on it afterwards
    #[arg(long, env = "ROOKERY_ALL_STOPPED", value_parser = clap::builder::BoolishValueParser::new())]
    all_stopped: bool,
    /// Where other nodes connect
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7000")]
    listen: SocketAddr,
    /// HOST or HOST:PORT, as other nodes reach this one
    #[arg(long, value_name = "HOST")]
    advertise: String,
    /// Some of the cluster's nodes. All of them must run for `rookery init`
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    join: Vec<String>,
    #[command(flatten)]
    secret: SecretFile,
    // Off by default, since a node cannot find out what fails with it. With zones, a commit
    // survives the loss of a whole zone, and without them only that of one node. No effect on speed
    // was measured. Turn it on wherever machines share a rack or a site. See journal/zones.md.
    /// What fails together with this node, such as a rack. Replicas go to different zones
    #[arg(long)]
    zone: Option<String>,
    /// About how many nodes make a cell. Give every node the same
    #[arg(long, value_name = "COUNT", default_value_t = CELL_NODES_DEFAULT, value_parser = parse_cell_nodes)]
    cell_nodes: usize,
    // Off by default, since a copy looks like a cluster that has restarted on snapshots, and so has
    // lost commits. It lets a copy serve the databases that its original has changed since; that gain
    // has no figure. Give it on every node of a copy. See journal/what-a-restore-can-know.md.
    /// This cluster runs on copies of another's disks, and may lack that one's later commits
    #[arg(long, env = "ROOKERY_TEST_BED", value_parser = BoolishValueParser::new())]
    test_bed: bool,
    /// What operators call this node [default: its advertised address]
    #[arg(long)]
    name: Option<String>,
    /// Where PostgreSQL clients connect [default: one port above --listen]
    #[arg(long, value_name = "ADDRESS")]
    sql_listen: Option<SocketAddr>,
    /// Where the HTTP API is served [default: two ports above --listen]
    #[arg(long, value_name = "ADDRESS")]
    api_listen: Option<SocketAddr>,
    /// The HOST:PORT in databases' URLs, such as a load balancer's [default: this node's]
    #[arg(long, value_name = "ADDRESS")]
    public_address: Option<String>,
    // Off by default, since it needs a delegated zone, port 53, and clients that reach every node.
    // It saves the hop to the leader: a transaction of two writes takes 6 round trips in a row, and
    // not 8 or 9. A slow node then slows only the tenants that it leads. Turn it on for any real
    // fleet, as `make larkspur` does. See journal/names-that-follow-leaders.md, and
    // journal/fewer-trips.md for the counts.
    /// Be a name server for this zone, in which each database's host leads to its leader. Give every node the same
    #[arg(long, value_name = "ZONE", value_parser = parse_dns_zone)]
    dns_zone: Option<String>,
    /// Where DNS is served, over UDP and TCP
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:53", requires = "dns_zone")]
    dns_listen: SocketAddr,
    /// The address at which clients reach this node, for DNS answers [default: that of --advertise]
    #[arg(long, value_name = "IP", requires = "dns_zone")]
    sql_advertise: Option<IpAddr>,
    // Off by default, since only the operator has a certificate that clients trust. With one,
    // drivers can verify the server, and some use TLS with no other. The gain is in safety, and
    // was not measured. Turn it on before clients connect over a network that others share.
    // See journal/whom-to-trust.md.
    /// The certificate chain that clients are shown, in PEM. It is read again when it changes [default: a self-signed one]
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_chain: Option<PathBuf>,
    /// The private key of --tls-chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_chain")]
    tls_key: Option<PathBuf>,
    // Wider scopes, here and in `plain_api`, are off because they expose rows and tokens on the
    // wire. They admit clients that have no TLS; a gain in speed was not measured for clients.
    // Widen one only on a network that you trust. See journal/whom-to-trust.md.
    /// Who may use SQL without TLS: nobody, machine (this one), private (networks) or anyone
    #[arg(long, value_name = "WHO", default_value = "machine")]
    plain_sql: AddressScope,
    /// Who may use the API without TLS, likewise
    #[arg(long, value_name = "WHO", default_value = "machine")]
    plain_api: AddressScope,
    // Off by default, since whoever is named here can claim any address. Without it all clients of
    // a balancer have its address, and wait in line with one that guesses passwords. That gain was
    // not measured. Turn it on for a balancer that hides its clients' addresses. See
    // journal/limits-that-lock-nobody-out.md.
    /// The addresses or ranges of load balancers that name their clients by the PROXY protocol, version 2
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',')]
    proxies: Vec<rookery_control::api::AddressRange>,
    // Off by default, since only the host can keep a key safe, and backups are lost with it. Whoever
    // gets at the place then reads no row. Turn it on for any real fleet. See
    // journal/what-an-auditor-asks.md.
    /// Encrypt backups and the archive with the first key in this file, which has one on each line. Give every node the same
    #[arg(long, value_name = "FILE", env = "ROOKERY_BACKUP_KEY_FILE")]
    backup_key_file: Option<PathBuf>,
    // Off by default, since it only slows the node. It lets one machine stand in for a cloud's
    // disks: with fsync=2ms, a small write to the log took 2.13 to 2.18 ms. Turn it on for
    // benchmarks and tests. See journal/simulated-disk.md.
    /// Simulate a slower disk, such as fsync=2ms,iops=500,mib=100
    #[arg(long, value_name = "SPEC")]
    disk: Option<DiskSpec>,
    // Off by default, since it only slows the node. It shows the round trips that loopback hides: a
    // lone read took 2.3 of them, where an outside measurement gave 2.1. Turn it on for benchmarks
    // and tests. See journal/simulated-latency.md.
    /// Simulate a network: add this round trip, such as 1ms, to every connection. Give every node the same
    #[arg(long, value_name = "TIME", value_parser = parse_round_trip)]
    rtt: Option<Duration>,
    /// With --rtt: the round trip between two nodes of one zone, such as 200us
    #[arg(long, value_name = "TIME", value_parser = parse_round_trip, requires = "rtt")]
    zone_rtt: Option<Duration>,
    /// How many cores to use [default: all]
    #[arg(long)]
    cores: Option<NonZeroUsize>,
    /// How much memory to use, such as 2GiB [default: all]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// Whether tenants are protected from each other. Switch it off only to compare
    #[arg(long, value_name = "on|off", default_value = "on", action = ArgAction::Set)]
    #[arg(value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    fair_shares: bool,
    /// Whether layouts can be learnt from transactions. Switch it off only to compare
    #[arg(long, value_name = "on|off", default_value = "on", action = ArgAction::Set)]
    #[arg(value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    tracing: bool,
    /// How to write the log, on standard error [default: text on a terminal, else json]
    #[arg(long, value_name = "FORMAT", env = "ROOKERY_LOG_FORMAT")]
    log_format: Option<log::Format>,
    /// For `rookery local`: the SQL, API and any DNS addresses that all its nodes listen on
    #[arg(long, hide = true, num_args = 2..=3)]
    shared: Option<Vec<SocketAddr>>,
    /// For `rookery local`: how many nodes share the machine's memory
    #[arg(long, hide = true, default_value_t = 1)]
    sharers: usize,
    /// For `rookery local`: leave the caller's session, so that its signals do not come here
    #[arg(long, hide = true)]
    detach: bool,
}

pub fn parse_cell_nodes(text: &str) -> Result<usize, &'static str> {
    text.parse().ok().filter(|&nodes| nodes >= 3).ok_or("a cell has at least 3 nodes")
}

pub fn parse_dns_zone(text: &str) -> Result<String, &'static str> {
    let zone = text.strip_suffix('.').unwrap_or(text).to_ascii_lowercase();
    let is_label = |label: &str| {
        let is_plain = label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        is_plain && (1..=63).contains(&label.len()) && label.trim_matches('-') == label
    };
    let is_valid = zone.len() <= DNS_ZONE_BYTES_MAX && zone.split('.').all(is_label);
    is_valid.then_some(zone).ok_or("write a domain name, such as db.example.com")
}

pub fn parse_round_trip(text: &str) -> Result<Duration, String> {
    let round_trip = text.parse::<SignedDuration>().ok().and_then(|it| it.try_into().ok());
    let round_trip = round_trip.or((text == "0").then_some(Duration::ZERO));
    round_trip
        .filter(|&it| it <= ROUND_TRIP_MAX)
        .ok_or_else(|| format!("write a time of up to {ROUND_TRIP_MAX:?}, such as 1ms or 250us"))
}

impl Options {
    pub fn run(self) -> Result<Output> {
        // A node that starts over in the same process has one already.
        if self.detach && getsid(None) != Ok(getpid()) {
            setsid().context("cannot start a session")?;
        }
        log::start(self.log_format);
        rookery_node::run(self.config()?)?;
        Ok(Output::new(&json!({ "stopped": true }), "stopped"))
    }

    fn config(self) -> Result<Config> {
        let above_listen = |ports| {
            let port =
                self.listen.port().checked_add(ports).context("--listen's port is too high")?;
            anyhow::Ok(SocketAddr::new(self.listen.ip(), port))
        };
        let certificate = self.tls_chain.zip(self.tls_key);
        Ok(Config {
            plaintext: Plaintext { sql: self.plain_sql, api: self.plain_api },
            secret_file: self.secret.secret_file,
            sql_listen: self.sql_listen.map_or_else(|| above_listen(1), Ok)?,
            api_listen: self.api_listen.map_or_else(|| above_listen(2), Ok)?,
            shared: self.shared.map(|all| SharedPorts {
                sql: all[0],
                api: all[1],
                dns: all.get(2).copied(),
                nodes: self.sharers,
            }),
            dns: self.dns_zone.map(|zone| Dns {
                zone,
                listen: self.dns_listen,
                sql_advertise: self.sql_advertise,
            }),
            certificate: certificate.map(|(chain, key)| CertificateFiles { chain, key }),
            proxies: self.proxies,
            backup_key_file: self.backup_key_file,
            data_dir: self.data_dir,
            are_all_stopped: self.all_stopped,
            name: self.name,
            zone: self.zone,
            listen: self.listen,
            advertise: self.advertise,
            join: self.join,
            cell_nodes: self.cell_nodes,
            is_test_bed: self.test_bed,
            public_address: self.public_address,
            disk: self.disk.unwrap_or_default(),
            round_trip: self.rtt.unwrap_or_default(),
            zone_round_trip: self.zone_rtt,
            cores: self.cores,
            memory_bytes: self.memory,
            fair_shares: self.fair_shares,
            tracing: self.tracing,
        })
    }
}
