//! The sessions that play one attack on one database, and what they make of their answers.

use std::collections::BTreeMap;
use std::future::pending;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::cluster::{Cluster, Tenant};
use super::connection::{Connection, Failure, Pieces, dial, terminated};
use super::grammar::Grammar;
use super::script::{Attack, Step, Stranger, Via};
use crate::database::Database;
use crate::repetition::expand;

const CLEAR_REFUSALS: [&str; 3] = ["53", "54", "57014"];
/// The interface promises 40001 to a tenant that is beyond its rate, with a message of its own.
const OVERLOADED: &str = "the database is overloaded";
/// For a cancelled statement to end, and then for ordinary work to succeed.
const PATIENCE: Duration = Duration::from_secs(15);
const SETUP_PATIENCE: Duration = Duration::from_secs(120);
const REFUSAL_PAUSE: Duration = Duration::from_millis(10);
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
const ORDINARY_WORK: &str = "create table ordinary (id int primary key, a text);
    insert into ordinary values (1, 'a'), (2, 'b'); select string_agg(a, '' order by id) from ordinary";

pub struct Offender {
    attack: Attack,
    steps: Vec<Step<Text>>,
    /// At the leader, and at a follower.
    databases: [Database; 2],
    api_address: String,
    token: String,
    grammar: Option<Grammar>,
    rounds: AtomicU64,
    pub tally: Mutex<Tally>,
}

#[derive(Default)]
pub struct Tally {
    /// How many times each SQLSTATE or HTTP status came, or "ok".
    pub answers: BTreeMap<String, u64>,
    /// The first of each kind.
    pub harms: BTreeMap<String, String>,
    /// Each generated statement, with when it began and ended.
    pub generated: Vec<(Instant, Instant, String)>,
}

/// Expanded text, cut wherever a session puts in the number of its round.
#[derive(Clone)]
struct Text(Pieces);

struct Session {
    offender: Arc<Offender>,
    database: Database,
    connection: Option<Connection>,
    end: Instant,
    round: u64,
    last_value: String,
}

impl Offender {
    pub async fn prepare(cluster: &Cluster, tenant: &Tenant, attack: Attack) -> Result<Offender> {
        let [leader, follower] = [&cluster.status.nodes[0], &cluster.status.nodes[1]];
        let databases = [tenant.database.at(&leader.sql)?, tenant.database.at(&follower.sql)?];
        for sql in &attack.setup {
            insist(&databases[0], &expand(sql), SETUP_PATIENCE).await?;
        }
        let grammar = match attack.steps.iter().any(|step| matches!(step, Step::Generated)) {
            true => Some(Grammar::with_functions_of(&databases[0]).await?),
            false => None,
        };
        let text = |form: &str| Text::of(&form.replace("{database}", &tenant.name));
        Ok(Offender {
            steps: attack.steps.iter().map(|step| step.map(text)).collect(),
            api_address: leader.api.trim_start_matches("http://").to_owned(),
            token: cluster.customer_token.clone(),
            rounds: AtomicU64::new(0),
            tally: Mutex::default(),
            attack,
            databases,
            grammar,
        })
    }

    /// Returns when every session has hung up.
    pub async fn attack(self: Arc<Self>) {
        let (end, mut sessions) = (Instant::now() + self.attack.duration, JoinSet::new());
        for number in 0..self.attack.sessions {
            let database = match self.attack.via {
                Via::Leader => self.databases[0].clone(),
                Via::Follower => self.databases[1].clone(),
                Via::Both => self.databases[number % 2].clone(),
            };
            let (offender, last_value) = (self.clone(), String::new());
            let session =
                Session { offender, database, connection: None, end, round: 0, last_value };
            sessions.spawn(timeout_at(end + PATIENCE, session.run()));
        }
        if sessions.join_all().await.iter().any(Result::is_err) {
            let generated = self.tally.lock().generated.clone();
            let stuck = generated.iter().find(|(_, ended, _)| *ended == end + PATIENCE);
            let stuck = stuck.map_or(&self.attack.name, |(.., statement)| statement);
            self.harm("stuck", format!("this was not cancelled within {PATIENCE:?}: {stuck}"));
        }
    }

    pub async fn do_ordinary_work(&self) {
        if self.attack.must_fill && !self.tally.lock().answers.contains_key("53100") {
            self.harm("room", format!("{} was never refused for lack of room", self.attack.name));
        }
        if self.attack.fills_disks()
            && let Err(error) = insist(&self.databases[0], "drop table t", PATIENCE).await
        {
            self.harm("after", format!("it could not drop its table: {error}"));
        }
        match insist(&self.databases[0], ORDINARY_WORK, PATIENCE).await {
            Ok(answer) if answer == "ab" => {}
            Ok(answer) => self.harm("after", format!("ordinary work gave {answer:?}")),
            Err(error) => self.harm("after", format!("ordinary work then failed: {error}")),
        }
    }

    fn count(&self, answer: &str) {
        *self.tally.lock().answers.entry(answer.to_owned()).or_default() += 1;
    }

    fn harm(&self, kind: &str, harm: String) {
        self.tally.lock().harms.entry(kind.to_owned()).or_insert(harm);
    }

    fn judge(&self, failure: &Failure) {
        let (state, is_clear) = match failure {
            Failure::Lost(_) => ("lost", false),
            Failure::Refused { state, message, .. } => {
                let mut allowed = CLEAR_REFUSALS.iter().chain(&self.attack.allowed);
                let is_allowed = allowed.any(|start| state.starts_with(start));
                (&state[..], is_allowed || message.starts_with(OVERLOADED))
            }
        };
        self.count(state);
        if self.attack.is_honest || !is_clear {
            self.harm(state, format!("{} got {failure}", self.attack.name));
        }
    }
}

/// Runs statements on a new connection, again and again while they are refused for now.
async fn insist(database: &Database, sql: &str, patience: Duration) -> Result<String> {
    let (deadline, mut last) = (Instant::now() + patience, "no answer".to_owned());
    let attempt = async || Connection::open(database).await?.ask(sql).await;
    loop {
        match timeout_at(deadline, attempt()).await.map_err(|_| anyhow!("{last}"))? {
            Ok(answer) => return Ok(answer),
            Err(ref failure @ Failure::Refused { ref state, .. })
                if state == "40001" || state.starts_with("53") =>
            {
                last = failure.to_string();
            }
            Err(failure) => bail!("{failure}"),
        }
        sleep(10 * REFUSAL_PAUSE).await;
    }
}

impl Text {
    fn of(form: &str) -> Text {
        let text = expand(form).replace('⏎', "\n");
        Text(text.split("{n}").map(|piece| Bytes::copy_from_slice(piece.as_bytes())).collect())
    }

    fn fill(&self, round: u64) -> Pieces {
        let number = Bytes::from(round.to_string());
        self.0.iter().flat_map(|piece| [number.clone(), piece.clone()]).skip(1).collect()
    }
}

impl Session {
    /// After a refusal it starts the loop again, or the whole script if its transaction is gone.
    async fn run(mut self) {
        let (offender, mut start) = (self.offender.clone(), 0);
        while Instant::now() < self.end {
            self.round = offender.rounds.fetch_add(1, Relaxed);
            let mut result = Ok(());
            for step in &offender.steps[start..] {
                if result.is_ok() && Instant::now() < self.end {
                    result = self.take(step).await;
                }
            }
            start = offender.attack.loop_start;
            if let Err(failure) = result {
                offender.judge(&failure);
                if !self.recover(&failure).await {
                    start = 0;
                }
                sleep(REFUSAL_PAUSE).await;
            }
            if offender.attack.is_honest {
                if Instant::now() >= self.end {
                    offender.harm("slow", "honest work did not end in time".to_owned());
                }
                return;
            }
        }
    }

    /// Whether the session is as the failed statement found it.
    async fn recover(&mut self, failure: &Failure) -> bool {
        let is_open = matches!(failure, Failure::Refused { is_fatal: false, .. });
        let Some(mut connection) = self.connection.take().filter(|_| is_open) else { return false };
        let is_intact = !connection.is_in_failed_transaction;
        if is_intact || connection.ask("rollback").await.is_ok() {
            self.connection = Some(connection);
        }
        is_intact
    }

    async fn take(&mut self, step: &Step<Text>) -> Result<(), Failure> {
        let (end, round) = (self.end, self.round);
        match step {
            Step::Query(_) | Step::Copy { .. } | Step::Sync => {
                queue(self.connect().await?, step, round);
                self.exchange().await?;
            }
            Step::Parse { .. } | Step::Bind { .. } | Step::Execute { .. } => {
                queue(self.connect().await?, step, round);
            }
            Step::Unread(_) | Step::Unfinished(_) => {
                let connection = self.connect().await?;
                queue(connection, step, round);
                // A client that does not read cannot be told why it is hung up on.
                let is_sent = timeout_at(end, connection.flush()).await.is_ok_and(|it| it.is_ok());
                self.offender.count(if is_sent { "sent" } else { "not taken" });
                self.connection.take_if(|_| !is_sent);
            }
            Step::Generated => self.send_generated().await?,
            Step::Expect(value) if *value != self.last_value => {
                self.offender.harm("wrong", format!("it got {:?}, not {value:?}", self.last_value));
            }
            Step::Expect(_) => {}
            Step::Pause(duration) => sleep_until(end.min(Instant::now() + *duration)).await,
            Step::Hold => sleep_until(end).await,
            Step::HangUp => self.connection = None,
            Step::Http { call, body } => self.call(call.fill(round), body.fill(round)).await?,
            Step::Stranger(stranger) => {
                let is_answered = timeout_at(end, self.intrude(*stranger)).await;
                self.offender.count(if matches!(is_answered, Ok(Ok(()))) {
                    "ok"
                } else {
                    "not taken"
                });
            }
        }
        Ok(())
    }

    async fn connect(&mut self) -> Result<&mut Connection, Failure> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => Connection::open(&self.database).await?,
        };
        Ok(self.connection.insert(connection))
    }

    /// Once the attack is over, it cancels the statement.
    async fn exchange(&mut self) -> Result<(), Failure> {
        let end = self.end;
        let connection = self.connect().await?;
        let canceller = connection.canceller();
        let cancel = async {
            sleep_until(end).await;
            canceller.insist().await;
            pending().await
        };
        self.last_value = tokio::select! { it = connection.exchange() => it?, it = cancel => it };
        self.offender.count("ok");
        Ok(())
    }

    async fn send_generated(&mut self) -> Result<(), Failure> {
        let offender = self.offender.clone();
        let grammar = offender.grammar.as_ref().expect("it was prepared with a grammar");
        let form = grammar.statement(offender.attack.seed, self.round);
        self.connect().await?.queue_query(vec![expand(&form).into()]);
        let index = {
            let generated = &mut offender.tally.lock().generated;
            generated.push((Instant::now(), self.end + PATIENCE, form.clone()));
            generated.len() - 1
        };
        let result = self.exchange().await;
        offender.tally.lock().generated[index].1 = Instant::now();
        result.map_err(|failure| match failure {
            Failure::Refused { state, message, is_fatal } => {
                Failure::Refused { state, message: format!("{message}, from: {form}"), is_fatal }
            }
            Failure::Lost(error) => io::Error::other(format!("{error}, from: {form}")).into(),
        })
    }

    async fn call(&self, call: Pieces, body: Pieces) -> io::Result<()> {
        let Offender { api_address, token, .. } = &*self.offender;
        let head = format!(
            "{} HTTP/1.1\r\nhost: a\r\nconnection: close\r\nauthorization: Bearer {token}\r\n\
             if-match: *\r\n\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n",
            String::from_utf8_lossy(&call.concat()),
            body.iter().map(Bytes::len).sum::<usize>()
        );
        let mut stream = dial(api_address).await?;
        let (mut reader, mut writer) = stream.split();
        let send = async {
            for piece in [head.into()].iter().chain(&body) {
                writer.write_all(piece).await?;
            }
            io::Result::Ok(())
        };
        let mut line = [0; "HTTP/1.1 200".len()];
        let answer = async { tokio::join!(reader.read_exact(&mut line), send).0 };
        // A server may hang up on a body that it does not want, before its answer has been read.
        let is_answered = timeout_at(self.end, answer).await.is_ok_and(|it| it.is_ok());
        let status = if is_answered { String::from_utf8_lossy(&line[9..]) } else { "none".into() };
        self.offender.count(&status);
        if status == "500" {
            self.offender.harm("500", format!("{} got status 500", self.offender.attack.name));
        }
        Ok(())
    }

    /// Each part is sent once the last has been answered.
    async fn intrude(&self, stranger: Stranger) -> Result<()> {
        let (sql, api) = (self.database.address(), self.offender.api_address.clone());
        let (address, parts) = match stranger {
            Stranger::Handshake => (sql, vec![TLS_REQUEST.to_vec(), CLIENT_HELLO.clone()]),
            Stranger::Rubbish => (sql, vec![vec![0; 4]]),
            Stranger::Silence => (sql, vec![Vec::new()]),
            Stranger::SilenceAtApi => (api, vec![Vec::new()]),
            Stranger::Login => (sql, vec![b"\0\0\0\x10\0\x03\0\0user\0x\0\0".to_vec()]),
            Stranger::Request(call) => {
                let request = format!("{call} HTTP/1.1\r\nauthorization: Bearer guess\r\n\r\n");
                (api, vec![request.into_bytes()])
            }
        };
        let mut stream = dial(&address).await?;
        for part in parts {
            stream.write_all(&part).await?;
            timeout(PATIENCE, stream.read(&mut [0; 4096])).await??;
        }
        Ok(())
    }
}

fn queue(connection: &mut Connection, step: &Step<Text>, round: u64) {
    let string = |text: &Text| terminated(text.fill(round));
    let bytes = |bytes: &[u8]| vec![Bytes::copy_from_slice(bytes)];
    match step {
        Step::Query(sql) | Step::Unread(sql) => connection.queue_query(sql.fill(round)),
        Step::Unfinished(sql) => {
            connection.queue_query(sql.fill(round));
            connection.withhold_terminator();
        }
        Step::Parse { name, sql } => {
            connection.queue(b'P', [string(name), string(sql), bytes(&[0; 2])].concat());
        }
        Step::Bind { portal, statement, values } => {
            let count = u32::try_from(values.len()).expect("there are few values").to_be_bytes();
            let values = values.iter().flat_map(|value| {
                let value = value.fill(round);
                let length = value.iter().map(Bytes::len).sum::<usize>() as u32;
                [bytes(&length.to_be_bytes()), value].concat()
            });
            let body = [string(portal), string(statement), bytes(&count), values.collect()];
            connection.queue(b'B', [body.concat(), bytes(&[0; 2])].concat());
        }
        Step::Execute { portal, rows } => {
            connection.queue(b'E', [string(portal), bytes(&rows.to_be_bytes())].concat());
        }
        Step::Sync => connection.queue(b'S', []),
        Step::Copy { sql, data, times } => {
            connection.queue_query(sql.fill(round));
            (0..*times).for_each(|_| connection.queue(b'd', data.fill(round)));
            connection.queue(b'c', []);
        }
        _ => unreachable!("the step sends no message"),
    }
}

/// It is replayed, so that a handshake costs the stranger nothing.
static CLIENT_HELLO: LazyLock<Vec<u8>> = LazyLock::new(|| {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, as the server does")]
    let cryptography = rustls::crypto::ring::default_provider().into();
    let config = rustls::ClientConfig::builder_with_provider(cryptography)
        .with_safe_default_protocol_versions()
        .expect("the defaults work")
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let name = "localhost".try_into().expect("it is a name");
    let mut client = rustls::ClientConnection::new(config.into(), name).expect("the defaults work");
    let mut hello = Vec::new();
    client.write_tls(&mut hello).expect("memory can be written");
    hello
});
