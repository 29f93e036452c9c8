//! A local cluster on free ports, which is killed and removed however the test ends.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use postgres::{NoTls, SimpleQueryMessage};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// How long anything that must happen may take. It guards against hangs, and measures nothing.
const PATIENCE: Duration = Duration::from_secs(60);
/// For a job that takes half a minute on an idle machine, and several times that beside the other tests.
pub const LONG_JOB_PATIENCE: Duration = Duration::from_secs(600);
const PORTS_PER_BLOCK: u16 = 50;

pub struct Cluster {
    pub dir: TempDir,
    pub ports: Ports,
    pub api: String,
    pub token: String,
}

impl Cluster {
    /// Three nodes.
    pub fn start() -> Cluster {
        Cluster::start_with("")
    }

    /// With more options for `rookery local up`, such as `--nodes 4 --disk fsync=2ms`.
    pub fn start_with(options: &str) -> Cluster {
        Cluster::start_in(TempDir::new().unwrap(), Ports::claim(), options)
    }

    /// In a directory that may hold a cluster already.
    pub fn start_in(dir: TempDir, ports: Ports, options: &str) -> Cluster {
        let mut cluster = Cluster { dir, ports, api: String::new(), token: String::new() };
        let port = cluster.ports.first;
        let cores = if options.contains("--node-cores") { "" } else { "--node-cores 2" };
        let status = cluster.json(&format!("local up --port {port} {cores} {options}"));
        (cluster.api, cluster.token) = (text(&status["api"]), text(&status["token"]));
        cluster
    }

    /// In a directory that holds copies of a cluster's disks. Unless this machine proves that they are its
    /// latest, it waits until an operator has accepted a majority of them.
    pub fn start_on_copies(dir: TempDir, ports: Ports) -> Cluster {
        let mut cluster = Cluster { dir, ports, api: String::new(), token: String::new() };
        for node in 0..3 {
            success(
                cluster
                    .command(&format!("local start --node {node}"))
                    .env("ROOKERY_ALL_STOPPED", "1"),
            );
        }
        let status = cluster.json("local status");
        (cluster.api, cluster.token) = (text(&status["api"]), text(&status["token"]));
        eventually("every node up", || {
            let nodes = [0, 1, 2].map(|node| cluster.node(node));
            for (index, node) in nodes.iter().enumerate() {
                if node["waiting_for"].as_str().is_some_and(|it| it.contains("the latest disks")) {
                    let words =
                        format!("fleet forget {index} --accept-loss --api {}", text(&node["api"]));
                    finish(&mut cluster.command(&words));
                }
            }
            nodes.iter().all(|node| node["up"] == true).then_some(())
        });
        cluster
    }

    /// `rookery` with these words, aimed at this cluster.
    pub fn command(&self, words: &str) -> Command {
        let mut command = rookery(words);
        if words.starts_with("local") {
            command.arg("--dir").arg(self.dir.path());
        }
        command.env("ROOKERY_API", &self.api).env("ROOKERY_TOKEN", &self.token);
        command
    }

    /// What a command that must succeed prints.
    pub fn run(&self, words: &str) -> String {
        success(&mut self.command(words))
    }

    pub fn json(&self, words: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{words} --json"))).unwrap()
    }

    /// The status and body of a GET at one node's own API, with the token or without.
    pub fn get(&self, index: usize, path: &str, token: Option<&str>) -> (u16, String) {
        let mut request = ureq::get(text(&self.node(index)["api"]) + path);
        if let Some(token) = token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let mut reply = request.config().http_status_as_error(false).build().call().unwrap();
        (reply.status().as_u16(), reply.body_mut().read_to_string().unwrap())
    }

    /// Checks that a command fails with one line, which gives `reason`.
    pub fn refuses(&self, words: &str, reason: &str) {
        refusal(&mut self.command(words), reason);
    }

    /// Creates a database, and returns its URL.
    pub fn create(&self, name: &str) -> String {
        self.run(&format!("db create {name} --size 10GB --tps 200"))
    }

    /// The words that split a database in three, as `layout` declares.
    pub fn split_command(&self, name: &str, layout: &Value) -> String {
        let file = self.dir.path().join(format!("{name}.json"));
        fs::write(&file, layout.to_string()).unwrap();
        format!("db split {name} --partitions 3 --layout {} --wait", file.display())
    }

    /// The same, with its rows hashed over three partitions.
    pub fn create_split(&self, name: &str) -> String {
        let url = self.create(name);
        self.run(&format!("db split {name} --partitions 3 --by hash --wait"));
        url
    }

    /// A node's entry in `rookery local status`.
    pub fn node(&self, index: usize) -> Value {
        self.json("local status")["nodes"][index].take()
    }

    pub fn data_dir(&self, index: usize) -> PathBuf {
        text(&self.node(index)["data_dir"]).into()
    }

    /// `url`, through one node's own address.
    pub fn url_at(&self, url: &str, index: usize) -> String {
        let status = self.json("local status");
        url.replace(&text(&status["address"]), &text(&status["nodes"][index]["sql"]))
    }

    /// `db show`, once every partition has a leader.
    pub fn show(&self, name: &str) -> Value {
        eventually(&format!("leaders for {name}"), || {
            let Output { stdout, stderr, .. } =
                finish(&mut self.command(&format!("db show {name} --json")));
            let said = String::from_utf8_lossy(&stderr);
            (!said.contains("has no leader")).then(|| serde_json::from_slice(&stdout).expect(&said))
        })
    }

    /// The nodes that hold a database, in order.
    pub fn replicas(&self, name: &str) -> Vec<usize> {
        let replicas = self.show(name)["partitions"][0]["replicas"].take();
        serde_json::from_value(replicas).unwrap()
    }

    pub fn leader(&self, name: &str) -> usize {
        self.show(name)["partitions"][0]["leader"].as_u64().unwrap() as usize
    }

    /// How many replicas each node holds, the directory's included.
    pub fn loads(&self) -> Vec<u64> {
        let fleet = self.json("fleet status");
        let nodes = fleet["nodes"].as_array().unwrap();
        nodes.iter().map(|node| node["replicas"].as_u64().unwrap()).collect()
    }

    pub fn signal(&self, index: usize, signal: Signal) {
        deliver(pid(&self.node(index)).expect("the node runs"), signal);
    }

    /// `kill -9`. Returns once the process is gone.
    pub fn kill(&self, index: usize) {
        self.signal(index, Signal::KILL);
        eventually("the node's death", || self.node(index)["pid"].is_null().then_some(()));
    }

    /// Returns once the process runs, which is before it is up.
    pub fn restart(&self, index: usize) {
        self.run(&format!("local start --node {index}"));
    }

    pub fn await_up(&self, index: usize) {
        eventually(&format!("node {index} up"), || (self.node(index)["up"] == true).then_some(()));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let Ok(status) = self.command("local status --json").output() else { return };
        let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
        for node in status["nodes"].as_array().into_iter().flatten() {
            if thread::panicking() {
                let log = fs::read_to_string(text(&node["log"])).unwrap_or_default();
                let tail: Vec<&str> = log.lines().rev().take(30).collect();
                eprintln!("{node}");
                tail.iter().rev().for_each(|line| eprintln!("    {line}"));
            }
            _ = pid(node).map(|pid| kill_process(pid, Signal::KILL));
        }
        _ = self.command("local down").output();
    }
}

/// A block of ports that no other test, in this process or another, will take.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

impl Ports {
    /// They lie below the ports that the kernel gives to outgoing connections.
    pub fn claim() -> Ports {
        let mut blocks = (10_000..20_000).step_by(PORTS_PER_BLOCK.into());
        let free = blocks.find_map(|block: u16| {
            let claim = TcpListener::bind(("127.0.0.1", block)).ok()?;
            // Not tried by listening: a child that another test forks would keep the port a while.
            let is_unused = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
            let is_free = (block + 1..block + PORTS_PER_BLOCK).all(is_unused);
            is_free.then_some(Ports { first: block + 1, _claim: claim })
        });
        free.expect("a free block of ports")
    }
}

/// `make test-shipped` names the shipped binary in `ROOKERY_BIN`.
pub fn rookery(words: &str) -> Command {
    let program = std::env::var_os("ROOKERY_BIN").unwrap_or(env!("CARGO_BIN_EXE_rookery").into());
    let mut command = Command::new(program);
    command.args(words.split_whitespace()).env_remove("ROOKERY_API").env_remove("ROOKERY_TOKEN");
    command
}

/// Runs a command to its end, and kills it if it hangs.
pub fn finish(command: &mut Command) -> Output {
    finish_within(PATIENCE, command)
}

fn finish_within(patience: Duration, command: &mut Command) -> Output {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (id, (sender, output)) = (Pid::from_child(&child), mpsc::channel());
    thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
    output.recv_timeout(patience).unwrap_or_else(|_| {
        _ = kill_process(id, Signal::KILL);
        panic!("gave up waiting for {command:?}")
    })
}

pub fn success(command: &mut Command) -> String {
    success_within(PATIENCE, command)
}

pub fn success_of_a_long_job(command: &mut Command) -> String {
    success_within(LONG_JOB_PATIENCE, command)
}

fn success_within(patience: Duration, command: &mut Command) -> String {
    let Output { status, stdout, stderr } = finish_within(patience, command);
    assert!(status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap().trim_end().to_owned()
}

pub fn refusal(command: &mut Command, reason: &str) {
    let Output { status, stdout, stderr } = finish(command);
    let said = String::from_utf8(stderr).unwrap();
    assert!(!status.success() && stdout.is_empty(), "{command:?} was not refused");
    assert!(said.lines().count() == 1 && said.contains(reason), "{command:?} said {said:?}");
}

/// After `STOP` it returns once the pause has begun, since that signal takes a moment to stop every thread.
pub fn deliver(process: Pid, signal: Signal) {
    kill_process(process, signal).unwrap();
    if signal == Signal::STOP {
        let threads = format!("/proc/{}/task", process.as_raw_nonzero());
        let stat = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("stat"));
        eventually("the pause to begin", || {
            let mut stats = fs::read_dir(&threads).unwrap().flatten().flat_map(stat);
            stats.all(|stat| stat.contains(") T ")).then_some(())
        });
    }
}

/// Asks until there is an answer.
pub fn eventually<T>(what: &str, mut answer: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(answer) = answer() {
            return answer;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        sleep(Duration::from_millis(50));
    }
}

/// The sessions of this address change every table beside its writers, however small it is.
pub fn with_large_tables(url: &str) -> String {
    let joint = if url.contains('?') { '&' } else { '?' };
    format!("{url}{joint}options=-c%20rookery_test.large_table_rows%3D0")
}

pub fn connect(url: &str) -> Result<postgres::Client, postgres::Error> {
    postgres::Client::connect(url, NoTls)
}

/// A session that has made this write and not committed it. A handover waits some seconds for that, so a
/// move that would otherwise end within a fraction of one is still running when the test acts on it.
pub fn open_write(url: &str, write: &str) -> postgres::Client {
    let mut client = connect(url).unwrap();
    client.batch_execute(&format!("BEGIN; {write}")).unwrap();
    client
}

/// Runs statements on a new connection, and returns the rows as lines of `a|b`.
pub fn try_sql(url: &str, statements: &str) -> Result<String, postgres::Error> {
    let messages = connect(url)?.simple_query(statements)?;
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            let cells = (0..row.len()).map(|column| row.get(column).unwrap_or("NULL"));
            Some(cells.collect::<Vec<_>>().join("|"))
        }
        _ => None,
    });
    Ok(rows.collect::<Vec<_>>().join("\n"))
}

/// [`try_sql`], repeated only after the error that says to retry.
pub fn sql(url: &str, statements: &str) -> String {
    eventually(statements, || match try_sql(url, statements) {
        Err(error) if error.code().is_some_and(|state| state.code() == "40001") => None,
        rows => Some(rows.unwrap_or_else(|error| panic!("{statements}: {error:?}"))),
    })
}

/// Replaces the directory `to` with a copy of `from`.
/// A copy of a folder of `tests/backups`, since a restore leaves notes beside what it reads.
pub fn pinned_backup(cluster: &Cluster, name: &str) -> PathBuf {
    let (pinned, copy) = (
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/backups"),
        cluster.dir.path().join(name),
    );
    copy_dir(&Path::new(pinned).join(name), &copy);
    copy
}

pub fn copy_dir(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    success(Command::new("cp").arg("-a").arg(from).arg(to));
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is not text")).to_owned()
}

pub fn pid(node: &Value) -> Option<Pid> {
    Pid::from_raw(node["pid"].as_i64()?.try_into().ok()?)
}
