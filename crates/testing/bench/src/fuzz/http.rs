//! Requests to the API, with odd names and numbers, and spoiled.

use anyhow::{Result, ensure};
use rand::Rng;

use super::bytes::{last_words, show};
use super::{Attack, TENANT_BYTES, TENANT_TPS};
use crate::wire::Wire;

const REQUESTS_PER_SEED: usize = 100;

/// `N` stands for a name and `V` for any value. No node has any of the names.
const REQUESTS: [(&str, &str); 13] = [
    ("GET /v1/databases", ""),
    ("GET /v1/databases/N", ""),
    ("POST /v1/databases", r#"{"name": "N", "size_bytes": V, "tps": V}"#),
    ("PATCH /v1/databases/N", r#"{"size_bytes": V, "tps": V}"#),
    ("DELETE /v1/databases/N.", ""),
    ("POST /v1/databases/N/moves", r#"{"partition": V, "to": V}"#),
    ("POST /v1/databases/N/splits", r#"{"partitions": V, "by": "hash"}"#),
    ("POST /v1/databases/N/splits", r#"{"partitions": V, "by": "workload"}"#),
    (
        "POST /v1/databases/N/splits",
        r#"{"partitions": 2, "by": {"layout": {"tables": {"t": {"whole": V}, "N": "copied"}}}}"#,
    ),
    (
        "POST /v1/databases/N/splits",
        r#"{"partitions": 3, "by": {"layout": {"tables": {"t": {"by": {"columns": ["a"], "map": "m"}}},
            "maps": {"m": {"rule": {"buckets": L}, "families": [{"values": L, "partition": V}]}}}}}"#,
    ),
    (
        "POST /v1/databases/N/splits",
        r#"{"partitions": 3, "by": {"layout": {"tables": {"t": {"by": {"columns": ["a"], "map": "m"}}},
            "maps": {"m": {"rule": {"ranges": [R]}}}}}}"#,
    ),
    ("POST /v1/fleet/N./drain", ""),
    ("POST /v1/fleet/N./forget", ""),
];
const VALUES: [&str; 14] = [
    "0",
    "1",
    "1",
    "2",
    "2",
    "-1",
    "255",
    "4294967295",
    "9223372036854775808",
    "18446744073709551615",
    "1e400",
    "null",
    r#""\ud800""#,
    "[[[[]]]]",
];

impl Attack<'_> {
    pub fn spoil_http(&mut self) -> Result<usize> {
        let name = format!("fuzz_api_{}_{}", std::process::id(), self.seed);
        let mut wire = Wire::connect(&self.api.create(&name, TENANT_BYTES, TENANT_TPS)?)?;
        wire.rows("create table t (a int primary key); insert into t values (1), (2), (3)")?;
        for _ in 0..REQUESTS_PER_SEED {
            let request = self.request(&name);
            let address = self.status.api.trim_start_matches("http://");
            let mut stream = Wire::dial(address)?.into_stream();
            // The server drops a request whose client has left, so wait for a whole one's answer.
            let answer = if self.dice.random_bool(0.3) {
                let mut spoiled = request.clone();
                self.spoil(&mut spoiled);
                last_words(stream, &spoiled)?
            } else {
                _ = std::io::Write::write_all(&mut stream, &request);
                let mut answer = Vec::new();
                _ = std::io::Read::read_to_end(&mut stream, &mut answer);
                ensure!(answer.starts_with(b"HTTP/1.1"), "no answer to {}", show(&request));
                answer
            };
            ensure!(
                !answer.starts_with(b"HTTP/1.1 500"),
                "{} to {}",
                show(&answer),
                show(&request)
            );
        }
        let rows = (0..100).find_map(|_| wire.rows("select sum(a) from t").ok());
        ensure!(rows == Some(vec![vec![Some("6".into())]]), "the rows now add up to {rows:?}");
        self.api.drop_database(&name).map(|()| REQUESTS_PER_SEED)
    }

    fn request(&mut self, name: &str) -> Vec<u8> {
        let (line, body) = *self.choose(&REQUESTS);
        let (method, path) = line.split_once(' ').expect("a request has a method");
        let (path, mut body) = (self.fill(path, name), self.fill(body, name).into_bytes());
        if !body.is_empty() && self.dice.random_bool(0.2) {
            self.spoil(&mut body);
        }
        let (token, length) = (&self.status.token, body.len());
        let head = format!(
            "{method} {path} HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\
            authorization: Bearer {token}\r\nif-match: *\r\ncontent-length: {length}\r\n\r\n"
        );
        [head.into_bytes(), body].concat()
    }

    fn fill(&mut self, form: &str, name: &str) -> String {
        let mut fill = |symbol: char| match symbol {
            'N' if self.dice.random_bool(0.8) => name.to_owned(),
            'N' => self
                .choose(&["", "%00", "%ff", "..", "a%2fb", "%22t"])
                .repeat(self.dice.random_range(1..99)),
            'V' => self.choose(&VALUES).to_string(),
            'L' => {
                let form = *self.choose(&["[]", "[V]", "[0, 1]", "[V, V]"]);
                self.fill(form, name)
            }
            'R' => {
                let ranges = vec![r#"{"values": L, "partition": V}"#; self.dice.random_range(0..3)];
                self.fill(&ranges.join(", "), name)
            }
            _ => symbol.to_string(),
        };
        form.chars().map(&mut fill).collect()
    }
}
