//! Each workload, briefly, on a local cluster. The `rookery` command must have been built.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

const BENCH: &str = env!("CARGO_BIN_EXE_rookery-bench");
const RECORDS: &str = concat!("--records ", env!("CARGO_TARGET_TMPDIR"), "/chaos-records");
const PORTS_PER_BLOCK: u16 = 50;

#[test]
fn tpcc_passes_its_checks_until_the_data_is_tampered_with() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    passes(&format!("tpcc load --url {url} --warehouses 1"));
    let run = format!("tpcc run --url {url} --clients 8 --seconds 2 --warmup-seconds 0");
    passes(&run);

    // A change that no terminal made, repeated so that one falls within the run.
    let mut tampered = bench(&format!("{run} --rate 20 --skip-conditions")).spawn().unwrap();
    while tampered.try_wait().unwrap().is_none() {
        psql(&url, "UPDATE stock SET s_ytd = s_ytd + 1 WHERE s_w_id = 1 AND s_i_id = 1");
    }
    let complaints = wrong(&tampered.wait_with_output().unwrap());
    assert!(matches!(&complaints[..], [one] if one.starts_with("the stock of warehouse 1 has")));

    psql(&url, "UPDATE district SET d_ytd = d_ytd + 1 WHERE d_id = 1");
    psql(&url, "DELETE FROM order_line WHERE ol_d_id = 2 AND ol_o_id = 5 AND ol_number = 1");
    let complaints = wrong(&bench(&format!("tpcc check --url {url}")).output().unwrap());
    let numbers: Vec<_> = complaints.iter().map(|it| it.split(' ').nth(1).unwrap()).collect();
    assert_eq!(numbers, ["1", "4", "6", "9"]);
}

#[test]
fn tpcc_stays_consistent_when_split_by_hash_and_by_warehouse() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    passes(&format!("tpcc load --url {url} --warehouses 4 --shrink 100"));
    let run = format!("tpcc run --url {url} --clients 4 --seconds 1 --warmup-seconds 0");
    let share_that_crosses = || {
        let counts = || {
            let shown: Value = serde_json::from_str(&cluster.run("db show shop --json")).unwrap();
            ["committed_cross_partition", "committed"].map(|it| shown[it].as_f64().unwrap())
        };
        let (before, _, after) = (counts(), passes(&run), counts());
        (after[0] - before[0]) / (after[1] - before[1])
    };
    cluster.run("db split shop --partitions 4 --by hash --wait");
    let by_hash = share_that_crosses();
    passes(&format!("tpcc split --name shop --warehouses 4 {}", cluster.dir()));
    assert!(share_that_crosses() < by_hash);
    passes(&format!("{run} --batched"));
}

#[test]
fn moves_finish_and_lose_nothing_though_nodes_are_killed_in_the_middle() {
    let cluster = Cluster::start();
    success(&mut rookery(&format!("local add {}", cluster.dir())));
    let small = "--megabytes 4 --rate 200 --clients 8 --rest-seconds 0";
    let report = passes(&format!("moves {small} --orders hash,merge --kill {}", cluster.dir()));
    assert!(report["orders"].as_array().unwrap().iter().any(|order| order["kills"] != 0));
}

#[test]
fn a_schema_with_a_chain_of_foreign_keys_is_split_and_merged_and_every_row_is_checked() {
    let cluster = Cluster::start();
    let small = "--megabytes 2 --rate 200 --clients 4 --rest-seconds 0";
    let report = passes(&format!("split {small} --partitions 3,1 {}", cluster.dir()));
    assert_eq!(report["orders"].as_array().unwrap().len(), 2);
}

#[test]
fn pgbench_fails_no_transaction_and_its_balances_agree() {
    let cluster = Cluster::start();
    let url = cluster.create("bank");
    let size = "--scale 1 --clients 64 --transactions 50";
    let report = passes(&format!("pgbench --url {url} {size} {}", cluster.dir()));
    let counts = report["runs"].as_array().unwrap().iter().map(|run| &run["transactions"]);
    assert_eq!(Vec::from_iter(counts), [64 * 50; 9]);
}

#[test]
fn sleeping_tenants_keep_their_own_rows_across_a_restart() {
    let cluster = Cluster::start();
    let report = passes(&format!("tenants --tenants 40 --idle-seconds 1 {}", cluster.dir()));
    assert_eq!(report["after_restart"]["waking"]["query"]["count"], 20);
}

#[test]
fn a_fleet_finds_its_tenants_by_their_names() {
    let cluster = Cluster::start_with("--node-cores 2 --dns-zone db.invalid");
    let run = "fleet run --mix steady=3@50 --seconds 1 --warmup-seconds 0";
    let report = passes(&format!("{run} {}", cluster.dir()));
    assert_eq!(report["classes"][0]["active"], 3);
    assert!(report["tenants"][0]["leader"].is_string(), "{report}");
}

#[test]
fn the_parts_of_a_fleet_check_their_tenants_and_make_one_report() {
    let cluster = Cluster::start();
    let mix = "--tenants 30 --mix orders=0,flooding=0,steady=2@50,sorting=1 --bulk-rows 2000";
    let run = format!("fleet run {mix} --seconds 1 --warmup-seconds 0 {}", cluster.dir());
    let files = [0, 1].map(|part| {
        let file = format!("{}/part{part}.json", cluster.dir.path().display());
        passes(&format!("{run} --part {part}/2 --save {file}"));
        file
    });
    let report = passes(&format!("fleet merge {}", files.join(" ")));
    assert_eq!(report["tenants"].as_array().unwrap().len(), 29);
    assert_eq!(report["classes"][0]["active"], 2);

    let url = cluster.obtain("lark_steady_0");
    let mut tampered = bench(&run).spawn().unwrap();
    while tampered.try_wait().unwrap().is_none() {
        psql(&url, "UPDATE accounts SET balance = balance + 1 WHERE id = 7");
    }
    let complaints = wrong(&tampered.wait_with_output().unwrap());
    assert!(matches!(&complaints[..], [one] if one.starts_with("lark_steady_0: account 7 is")));
}

#[test]
fn killing_nodes_loses_and_doubles_nothing() {
    let cluster = Cluster::start();
    let report = passes(&format!("failover --leader-kills 1 {}", cluster.dir()));
    assert_eq!(report["kills"].as_array().unwrap().len(), 2);
}

#[test]
fn faults_under_load_break_no_promise() {
    let cluster = Cluster::start();
    let dir = cluster.dir();
    let faults = "--faults kill,kill-two,kill-all,pause,pause-in-turn,terminate,empty-disk,\
                  old-disk,smeared-disk,old-disk-meets-laggard";
    let report = passes(&format!(
        "chaos --seed 1 --strikes 10 --seconds 3600 --tenants 4 --clients 4 {faults} {dir} {RECORDS}"
    ));
    assert_eq!(report["faults"].as_object().unwrap().len(), 10, "each strikes once");
    assert!(report["changes"]["restore"].as_u64() >= Some(4), "{}", report["changes"]);
    assert!(
        report["changes"]["load"].is_number() && report["effects"]["usage was checked"].is_number()
    );
}

#[test]
fn cut_links_lost_power_and_rot_break_no_promise() {
    let cluster = Cluster::start();
    let faults = "--faults cut-one-link,power-loss-everywhere,rotten-store,full-disk";
    let dir = cluster.dir();
    let report = passes(&format!(
        "chaos --seed 1 --strikes 4 --tenants 2 --clients 3 {faults} {dir} {RECORDS}"
    ));
    assert_eq!(report["faults"].as_object().unwrap().len(), 4);
    assert!(report["effects"]["all tenants were served during a fault"].is_number());
}

#[test]
fn chaos_on_a_bare_url_notices_data_that_is_tampered_with() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let run = format!("chaos --seed 1 --seconds 2 --url {url} {RECORDS}");
    passes(&run);

    let mut tampered = bench(&run).spawn().unwrap();
    while tampered.try_wait().unwrap().is_none() {
        // These may lose a conflict, and are then repeated by the loop.
        let lose_commits = "DELETE FROM chaos_witnesses";
        let break_a_key = "UPDATE chaos_birds SET ring = 2000 WHERE ring = 0";
        let psql = ["-X", &url, "-c", lose_commits, "-c", break_a_key];
        Command::new("psql").args(psql).output().unwrap();
    }
    let complaints = wrong(&tampered.wait_with_output().unwrap());
    for sign in ["LostWrite", "FROM chaos_birds"] {
        assert!(complaints.iter().any(|it| it.contains(sign)), "{sign}: {complaints:?}");
    }
}

fn bench(words: &str) -> Command {
    let mut command = Command::new(BENCH);
    command.args(words.split(' ')).arg("--json");
    command.stdout(std::process::Stdio::piped()).stderr(std::process::Stdio::piped());
    command
}

fn passes(words: &str) -> Value {
    serde_json::from_str(&success(&mut bench(words))).unwrap()
}

fn wrong(output: &Output) -> Vec<String> {
    assert!(!output.status.success(), "a wrong answer must fail the command");
    let report: Result<Value, _> = serde_json::from_slice(&output.stdout);
    let mut report = report.unwrap_or_else(|_| panic!("no report: {output:?}"));
    serde_json::from_value(report["wrong"].take()).unwrap()
}

fn psql(url: &str, statement: &str) {
    success(Command::new("psql").args(["-X", url, "-c", statement]));
}

fn success(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().to_owned()
}

fn rookery(words: &str) -> Command {
    let beside = Path::new(BENCH).with_file_name("rookery");
    let mut command = Command::new(std::env::var_os("ROOKERY_BIN").unwrap_or(beside.into()));
    command.args(words.split(' '));
    command
}

struct Cluster {
    dir: TempDir,
    /// Holding a block's first port keeps other tests off the rest.
    _claim: TcpListener,
}

impl Cluster {
    fn start() -> Cluster {
        Cluster::start_with("--node-cores 2")
    }

    fn start_with(flags: &str) -> Cluster {
        let claim = |block: u16| {
            let claim = TcpListener::bind(("127.0.0.1", block)).ok()?;
            let is_unused = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
            (block + 1..block + PORTS_PER_BLOCK).all(is_unused).then_some((block + 1, claim))
        };
        let blocks = (10_000..20_000).step_by(PORTS_PER_BLOCK.into());
        let (port, claim) = blocks.rev().find_map(claim).expect("a free block of ports");
        let cluster = Cluster { dir: TempDir::new().unwrap(), _claim: claim };
        success(&mut rookery(&format!("local up --port {port} --rtt 0 {flags} {}", cluster.dir())));
        cluster
    }

    /// As an option, which both programs take.
    fn dir(&self) -> String {
        format!("--dir {}", self.dir.path().display())
    }

    fn status(&self) -> Value {
        let status = success(&mut rookery(&format!("local status --json {}", self.dir())));
        serde_json::from_str(&status).unwrap()
    }

    /// The URL of a small tenant that `fleet` has made.
    fn obtain(&self, name: &str) -> String {
        let status = self.status();
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let request = agent.post(format!("{}/v1/databases", status["api"].as_str().unwrap()));
        let token = format!("Bearer {}", status["token"].as_str().unwrap());
        let request = request.header("authorization", token);
        let order = serde_json::json!({ "name": name, "size_bytes": 1_000_000_000, "tps": 50 });
        let answer = request.header("idempotency-key", "rookery-bench").send(order.to_string());
        let answer = answer.unwrap().body_mut().read_to_string().unwrap();
        serde_json::from_str::<Value>(&answer).unwrap()["url"].as_str().unwrap().to_owned()
    }

    fn create(&self, name: &str) -> String {
        self.run(&format!("db create {name} --size 10GB --tps 100000"))
    }

    fn run(&self, words: &str) -> String {
        let (status, mut command) = (self.status(), rookery(words));
        command.env("ROOKERY_API", status["api"].as_str().unwrap());
        success(command.env("ROOKERY_TOKEN", status["token"].as_str().unwrap()))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        _ = rookery(&format!("local down {}", self.dir())).output();
    }
}
