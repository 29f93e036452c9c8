//! Attacks as data. `attacks.txt` opens with the language.

use std::sync::Arc;
use std::time::Duration;

const DURATION: Duration = Duration::from_secs(5);
const HONEST_DURATION_MAX: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub struct Attack {
    pub name: String,
    /// In each database.
    pub sessions: usize,
    pub databases: usize,
    pub duration: Duration,
    pub via: Via,
    /// Beginnings of the SQLSTATEs that it may get, besides the clear refusals.
    pub allowed: Vec<&'static str>,
    /// It runs once, and must succeed.
    pub is_honest: bool,
    /// Another tenant overwrites its rows quickly meanwhile, and the stores must stay small.
    pub has_churn: bool,
    /// It proves nothing unless it is refused for lack of room.
    pub must_fill: bool,
    /// Afterwards, none of its customer's databases may hold more than its size.
    pub evades_quota: bool,
    pub setup: Vec<&'static str>,
    pub steps: Vec<Step<&'static str>>,
    /// Where the steps start again when they have run out.
    pub loop_start: usize,
    pub seed: u64,
}

/// The nodes to which sessions connect.
#[derive(Clone, Copy)]
pub enum Via {
    Leader,
    Follower,
    Both,
}

/// `T` is text as it is written, or as it is sent.
#[derive(Clone)]
pub enum Step<T> {
    Query(T),
    Parse { name: T, sql: T },
    Bind { portal: T, statement: T, values: Arc<[T]> },
    Execute { portal: T, rows: i32 },
    Sync,
    Copy { sql: T, data: T, times: usize },
    Unread(T),
    Unfinished(T),
    Generated,
    Expect(&'static str),
    Pause(Duration),
    Hold,
    HangUp,
    Http { call: T, body: T },
    Stranger(Stranger),
}

/// What someone with no credential says on one connection.
#[derive(Clone, Copy)]
pub enum Stranger {
    Handshake,
    Rubbish,
    Silence,
    SilenceAtApi,
    /// To a database that does not exist.
    Login,
    Request(&'static str),
}

impl Attack {
    /// Panics on a malformed script, and shows the line.
    pub fn parse_all(text: &'static str) -> Vec<Attack> {
        let mut attacks = Vec::new();
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            if let Some(heading) = line.strip_prefix("== ") {
                attacks.push(Attack::headed(heading));
                continue;
            }
            let attack = attacks.last_mut().expect("a heading comes first");
            match line.split_once(' ').unwrap_or((line, "")) {
                ("\\given", sql) => attack.setup.push(sql),
                ("\\loop", _) => attack.loop_start = attack.steps.len(),
                (word, rest) if word.starts_with('\\') => {
                    attack.steps.push(Step::parse(&word[1..], rest).expect(line));
                }
                _ => attack.steps.push(Step::Query(line)),
            }
        }
        attacks
    }

    /// It is played only on small disks, and fills them through its table `t`.
    pub fn fills_disks(&self) -> bool {
        self.name.starts_with("disk.")
    }

    fn headed(heading: &'static str) -> Attack {
        let mut words = heading.split_whitespace();
        let name = words.next().expect("an attack has a name");
        let is_honest = name.starts_with("honest.");
        let mut attack = Attack {
            name: name.to_owned(),
            sessions: if is_honest { 1 } else { 2 },
            databases: 1,
            duration: if is_honest { HONEST_DURATION_MAX } else { DURATION },
            via: Via::Both,
            allowed: Vec::new(),
            is_honest,
            has_churn: false,
            must_fill: false,
            evades_quota: false,
            setup: Vec::new(),
            steps: Vec::new(),
            loop_start: 0,
            seed: 0,
        };
        for word in words {
            match word.split_once('=').unwrap_or((word, "")) {
                ("sessions", count) => attack.sessions = count.parse().expect(heading),
                ("databases", count) => attack.databases = count.parse().expect(heading),
                ("seconds", it) => {
                    attack.duration = Duration::from_secs(it.parse().expect(heading))
                }
                ("via", "leader") => attack.via = Via::Leader,
                ("via", "follower") => attack.via = Via::Follower,
                ("allow", states) => attack.allowed = states.split(',').collect(),
                ("fill", _) => attack.must_fill = true,
                ("quota", _) => attack.evades_quota = true,
                ("churn", _) => attack.has_churn = true,
                _ => panic!("unknown option in {heading}"),
            }
        }
        attack
    }
}

impl Step<&'static str> {
    fn parse(command: &str, rest: &'static str) -> Option<Self> {
        let fields = Vec::from_iter(rest.split('¦').map(str::trim));
        Some(match (command, &fields[..]) {
            ("parse", &[name, sql]) => Step::Parse { name, sql },
            ("bind", &[portal, statement, ref values @ ..]) => {
                Step::Bind { portal, statement, values: values.into() }
            }
            ("execute", &[portal, rows]) => Step::Execute { portal, rows: rows.parse().ok()? },
            ("sync", _) => Step::Sync,
            ("copy", &[sql, times, data]) => Step::Copy { sql, data, times: times.parse().ok()? },
            ("unread", &[sql]) => Step::Unread(sql),
            ("unfinished", &[sql]) => Step::Unfinished(sql),
            ("generated", _) => Step::Generated,
            ("expect", &[value]) => Step::Expect(value),
            ("pause", &[ms]) => Step::Pause(Duration::from_millis(ms.parse().ok()?)),
            ("hold", _) => Step::Hold,
            ("hangup", _) => Step::HangUp,
            ("http", &[call]) => Step::Http { call, body: "" },
            ("http", &[call, body]) => Step::Http { call, body },
            ("stranger", ["handshake"]) => Step::Stranger(Stranger::Handshake),
            ("stranger", ["rubbish"]) => Step::Stranger(Stranger::Rubbish),
            ("stranger", ["silence"]) => Step::Stranger(Stranger::Silence),
            ("stranger", ["silence at the API"]) => Step::Stranger(Stranger::SilenceAtApi),
            ("stranger", ["login"]) => Step::Stranger(Stranger::Login),
            ("stranger", &[call]) => Step::Stranger(Stranger::Request(call)),
            _ => return None,
        })
    }

    pub fn map<T>(&self, f: impl Fn(&str) -> T) -> Step<T> {
        match *self {
            Step::Query(sql) => Step::Query(f(sql)),
            Step::Parse { name, sql } => Step::Parse { name: f(name), sql: f(sql) },
            Step::Bind { portal, statement, ref values } => {
                let values = values.iter().map(|value| f(value)).collect();
                Step::Bind { portal: f(portal), statement: f(statement), values }
            }
            Step::Execute { portal, rows } => Step::Execute { portal: f(portal), rows },
            Step::Sync => Step::Sync,
            Step::Copy { sql, data, times } => Step::Copy { sql: f(sql), data: f(data), times },
            Step::Unread(sql) => Step::Unread(f(sql)),
            Step::Unfinished(sql) => Step::Unfinished(f(sql)),
            Step::Generated => Step::Generated,
            Step::Expect(value) => Step::Expect(value),
            Step::Pause(duration) => Step::Pause(duration),
            Step::Hold => Step::Hold,
            Step::HangUp => Step::HangUp,
            Step::Http { call, body } => Step::Http { call: f(call), body: f(body) },
            Step::Stranger(stranger) => Step::Stranger(stranger),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_attack_parses_and_has_a_name_of_its_own() {
        let attacks = Attack::parse_all(include_str!("attacks.txt"));
        let names = std::collections::BTreeSet::from_iter(attacks.iter().map(|it| &it.name));
        assert_eq!(names.len(), attacks.len());
        assert!(attacks.iter().all(|attack| attack.loop_start < attack.steps.len()));
    }
}
